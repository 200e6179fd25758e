// What the functions on dates and timestamps share.
#pragma once

#include <cstdint>

#include "absl/time/civil_time.h"
#include "sql/types.h"

namespace hexad::sql {

struct Arguments;

// date_trunc accepts the fields up to kMicrosecond, and a date has none of those from kHour to kTimeZoneMinute.
// clang-format off
enum class DatetimeField {
  kMillennium, kCentury, kDecade, kYear, kQuarter, kMonth, kWeek, kDay, kHour, kMinute, kSecond, kMillisecond,
  kMicrosecond, kTimeZone, kTimeZoneHour, kTimeZoneMinute, kEpoch, kDayOfWeek, kIsoDayOfWeek, kDayOfYear, kIsoYear,
};
// clang-format on

// Throws 22023 for an unknown name.
DatetimeField ParseDatetimeField(std::string_view name);
// Throws 0A000 for the field and the type of the first two arguments.
[[noreturn]] void RejectDatetimeField(const Arguments& arguments);

// A finite date or timestamp as a clock in the session's time zone shows it.
struct LocalTime {
  LocalTime(TypeId type, int64_t value, const TimeZone& time_zone);

  [[nodiscard]] absl::CivilDay GetDay() const { return absl::CivilDay(time); }
  // 1 for Monday to 7 for Sunday.
  [[nodiscard]] int GetIsoWeekday() const { return static_cast<int>(absl::GetWeekday(time)) + 1; }
  // The Thursday of the week, whose year is the week's in ISO 8601.
  [[nodiscard]] absl::CivilDay GetThursday() const { return GetDay() + (4 - GetIsoWeekday()); }
  [[nodiscard]] int GetIsoWeek() const { return (absl::GetYearDay(GetThursday()) + 6) / 7; }

  absl::CivilSecond time;
  int64_t microseconds = 0;
  // East of UTC. Zero unless the type is timestamptz.
  int64_t offset_seconds = 0;
};

// Counts years as SQL does, without a year zero.
inline int64_t SkipYearZero(int64_t year) { return year <= 0 ? year - 1 : year; }

// For to_char. Throws 0A000 for an unsupported template pattern. In datetime_format.cc.
std::string FormatLocalTime(const LocalTime& local, std::string_view format);

}  // namespace hexad::sql
