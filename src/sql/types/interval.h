// interval. A value is its binary format: microseconds, days and months, big-endian. Arithmetic throws 22008.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "sql/types.h"

namespace hexad::sql {

inline constexpr size_t kIntervalBytes = 16;
inline constexpr int32_t kDaysPerMonth = 30;
inline constexpr int32_t kMonthsPerYear = 12;
inline constexpr int64_t kMicrosecondsPerMinute = 60'000'000;
inline constexpr int64_t kMicrosecondsPerHour = 60 * kMicrosecondsPerMinute;

struct Interval {
  int64_t microseconds = 0;
  int32_t days = 0;
  int32_t months = 0;
};

// The fields of a type such as INTERVAL DAY TO MINUTE are the upper half of its modifier, as these bits.
enum class IntervalField : int32_t {
  kYear = 1 << 2,
  kMonth = 1 << 1,
  kDay = 1 << 3,
  kHour = 1 << 10,
  kMinute = 1 << 11,
  kSecond = 1 << 12,
};

Value EncodeInterval(const Interval& interval);
Interval DecodeInterval(const Value& value);
Interval DecodeBinaryInterval(std::string_view bytes);
// Throws if a field is out of range.
Interval MakeInterval(__int128 microseconds, __int128 days, __int128 months);

// Accepts PostgreSQL's and ISO 8601's forms. `modifier` gives the unit of a bare number, and is not applied.
Interval ParseInterval(std::string_view text, int32_t modifier = -1);
void AppendIntervalText(const Interval& interval, IntervalStyle style, std::string& output);

// `arguments` are the parser's: the fields, and optionally the precision.
int32_t MakeIntervalModifier(std::span<const int64_t> arguments);
std::string FormatIntervalModifier(int32_t modifier);
// The largest and the smallest field that `modifier`, which may be -1, allows.
IntervalField GetFirstField(int32_t modifier);
IntervalField GetLastField(int32_t modifier);
Interval ApplyIntervalModifier(Interval interval, int32_t modifier);

// In microseconds, with months of 30 days. Intervals are compared by this.
__int128 GetIntervalSpan(const Interval& interval);

Interval AddIntervals(const Interval& left, const Interval& right);
Interval NegateInterval(const Interval& interval);
// `operation` is kMultiply or kDivide. Fractions of months become days, and fractions of days become time.
Interval ScaleInterval(const Interval& interval, ArithmeticOperator operation, double factor);
// `type` is kTimestamp or kTimestampTz. Adds months, then days, both in local time, then the time.
int64_t AddIntervalToTimestamp(TypeId type, int64_t timestamp, const Interval& interval, const TimeZone& time_zone);
// The result has days of 24 hours, and no months.
Interval SubtractTimestamps(int64_t left, int64_t right);

}  // namespace hexad::sql
