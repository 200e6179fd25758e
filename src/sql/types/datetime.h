// date, timestamp and timestamptz, in the proleptic Gregorian calendar. Each has the values infinity and -infinity.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/time/civil_time.h"
#include "sql/types.h"

namespace hexad::sql {

inline constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
inline constexpr int64_t kMicrosecondsPerDay = 86'400 * kMicrosecondsPerSecond;
inline constexpr absl::CivilDay kEpochDay(2000, 1, 1);

int64_t GetInfinity(TypeId type, bool is_negative);
// Returns `value`, or throws 22008 if it is outside PostgreSQL's range of finite values.
int64_t CheckFiniteDatetime(TypeId type, __int128 value);

// Accepts a date as Y-M-D, YYYYMMDD, M/D/YYYY (DateStyle is "ISO, MDY") or with an English month name, then
// optionally a time, a zone and BC.
int64_t ParseDatetime(TypeId type, std::string_view text, const TimeZone& time_zone);
void AppendDatetimeText(TypeId type, int64_t value, const TimeZone& time_zone, std::string& output);
int64_t DecodeBinaryDatetime(TypeId type, std::string_view bytes);

int64_t CastDatetime(TypeId source, TypeId target, int64_t value, const TimeZone& time_zone);
// Rounds to `precision` fractional digits.
int64_t RoundTimestamp(int64_t value, int32_t precision);

// Appends +HH[:MM[:SS]].
void AppendOffset(int64_t offset_seconds, std::string& output);

}  // namespace hexad::sql
