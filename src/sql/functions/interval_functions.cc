// Operators and functions on interval and time.
#include <algorithm>
#include <array>
#include <cmath>

#include "sql/functions/datetime_fields.h"
#include "sql/functions/registry.h"
#include "sql/parser/syntax.h"
#include "sql/types/datetime.h"
#include "sql/types/float.h"
#include "sql/types/interval.h"
#include "sql/types/time_of_day.h"

namespace hexad::sql {
namespace {

using enum TypeId;
using enum DatetimeField;

// A time is the interval since midnight.
Interval GetInterval(const Arguments& arguments, size_t index) {
  return arguments.GetType(index) == kTime ? Interval{arguments.GetInteger(index)} : DecodeInterval(arguments[index]);
}

// Either argument may be the interval, or the time that is added to a date.
template <bool IsSubtraction>
Value AddInterval(const Arguments& arguments) {
  const bool is_swapped =
      arguments.GetType(1) != kInterval && (arguments.GetType(1) != kTime || arguments.GetType(0) == kInterval);
  const size_t base_index = is_swapped ? 1 : 0;
  const TypeId type = arguments.GetResultType();
  Interval interval = GetInterval(arguments, 1 - base_index);
  if (type == kTime) {
    return WrapTimeOfDay(arguments.GetInteger(base_index) +
                         (IsSubtraction ? -1 : 1) * WrapTimeOfDay(interval.microseconds));
  }
  if (type == kInterval)
    return EncodeInterval(
        AddIntervals(GetInterval(arguments, base_index), IsSubtraction ? NegateInterval(interval) : interval));
  if (IsSubtraction) interval = NegateInterval(interval);
  const TimeZone& zone = arguments.context.GetTimeZone();
  int64_t timestamp = arguments.GetInteger(base_index);
  if (arguments.GetType(base_index) == kDate) timestamp = CastDatetime(kDate, type, timestamp, zone);
  return AddIntervalToTimestamp(type, timestamp, interval, zone);
}

Value Subtract(const Arguments& arguments) {
  return EncodeInterval(SubtractTimestamps(arguments.GetInteger(0), arguments.GetInteger(1)));
}

Value Negate(const Arguments& arguments) { return EncodeInterval(NegateInterval(GetInterval(arguments, 0))); }

template <ArithmeticOperator Operation>
Value Scale(const Arguments& arguments) {
  const size_t factor_index = arguments.GetType(0) == kFloat8 ? 0 : 1;
  return EncodeInterval(ScaleInterval(GetInterval(arguments, 1 - factor_index), Operation,
                                      DecodeFloat(arguments.GetInteger(factor_index))));
}

Value MakeIntervalFromFields(const Arguments& arguments) {
  const double microseconds = std::rint(DecodeFloat(arguments.GetInteger(6)) * kMicrosecondsPerSecond);
  if (!(std::abs(microseconds) < 0x1p63)) throw Error(sql_state::kDatetimeFieldOverflow, "interval out of range");
  const __int128 minutes = arguments.GetInteger(4) * 60 + arguments.GetInteger(5);
  return EncodeInterval(MakeInterval(minutes * kMicrosecondsPerMinute + static_cast<int64_t>(microseconds),
                                     arguments.GetInteger(2) * 7 + arguments.GetInteger(3),
                                     arguments.GetInteger(0) * kMonthsPerYear + arguments.GetInteger(1)));
}

// Moves whole multiples of `unit` from `minor` to `major`, and then gives both the same sign.
void Carry(__int128& major, __int128& minor, int64_t unit) {
  const __int128 total = major * unit + minor;
  major = total / unit;
  minor = total % unit;
}

template <bool JustifiesHours, bool JustifiesDays>
Value Justify(const Arguments& arguments) {
  const Interval interval = GetInterval(arguments, 0);
  __int128 microseconds = interval.microseconds;
  __int128 days = interval.days;
  __int128 months = interval.months;
  if (JustifiesHours && JustifiesDays) days += std::exchange(months, 0) * kDaysPerMonth;
  if (JustifiesHours) Carry(days, microseconds, kMicrosecondsPerDay);
  if (JustifiesDays) Carry(months, days, kDaysPerMonth);
  return EncodeInterval(MakeInterval(microseconds, days, months));
}

// Subtracts field by field. A borrowed month has the days of the earlier timestamp's month. With one argument, the
// later timestamp is today's midnight.
Value ComputeAge(const Arguments& arguments) {
  const TypeId type = arguments.GetType(0);
  const TimeZone& zone = arguments.context.GetTimeZone();
  const auto get_midnight = [&] {
    return CastDatetime(
        kDate, type,
        CastDatetime(kTimestampTz, kDate, ConvertToTimestamp(arguments.context.transaction_start_time), zone), zone);
  };
  const int64_t first = arguments.GetCount() == 2 ? arguments.GetInteger(0) : get_midnight();
  const int64_t second = arguments.GetInteger(arguments.GetCount() - 1);
  const LocalTime earlier(type, CheckFiniteDatetime(type, std::min(first, second)), zone);
  const LocalTime later(type, CheckFiniteDatetime(type, std::max(first, second)), zone);
  const auto get_time = [](const LocalTime& local) {
    return (local.time - absl::CivilSecond(local.GetDay())) * kMicrosecondsPerSecond + local.microseconds;
  };
  const absl::CivilMonth month(earlier.time);
  const int64_t microseconds = get_time(later) - get_time(earlier);
  int64_t days = later.time.day() - earlier.time.day() - (microseconds < 0 ? 1 : 0);
  int64_t months = absl::CivilMonth(later.time) - month;
  for (; days < 0; --months) days += absl::CivilDay(month + 1) - absl::CivilDay(month);
  const Interval age = MakeInterval(WrapTimeOfDay(microseconds), days, months);
  return EncodeInterval(first < second ? NegateInterval(age) : age);
}

// For each field up to kMicrosecond, its size in months or in microseconds. Zero for a week and a day.
constexpr auto kFieldSizes =
    std::to_array<int64_t>({12'000, 1200, 120, kMonthsPerYear, 3, 1, 0, 0, kMicrosecondsPerHour, kMicrosecondsPerMinute,
                            kMicrosecondsPerSecond, 1000, 1});

Value TruncateInterval(const Arguments& arguments) {
  const DatetimeField field = ParseDatetimeField(arguments.GetText(0));
  if (field >= kEpoch)
    throw Error(sql_state::kInvalidParameterValue, "date_trunc has no unit {}", arguments.GetText(0));
  if (field > kMicrosecond || field == kWeek) RejectDatetimeField(arguments);
  const Interval interval = GetInterval(arguments, 1);
  const int64_t size = kFieldSizes[static_cast<size_t>(field)];
  if (field < kDay) return EncodeInterval(MakeInterval(0, 0, interval.months / size * size));
  return EncodeInterval({field == kDay ? 0 : interval.microseconds / size * size, interval.days, interval.months});
}

Numeric ComputeField(const Interval& interval, DatetimeField field) {
  constexpr int64_t kMicrosecondsPerYear = 1461 * kMicrosecondsPerDay / 4;
  const int32_t month = interval.months % kMonthsPerYear;
  const int64_t minute_remainder = interval.microseconds % kMicrosecondsPerMinute;
  switch (field) {
    case kQuarter:
      return {month / 3 + 1};
    case kMonth:
      return {month};
    case kDay:
      return {interval.days};
    case kHour:
      return {interval.microseconds / kMicrosecondsPerHour};
    case kMinute:
      return {interval.microseconds / kMicrosecondsPerMinute % 60};
    case kSecond:
    case kMillisecond:
    case kMicrosecond:
      return {minute_remainder, field == kSecond ? 6 : field == kMillisecond ? 3 : 0};
    case kEpoch:
      return {__int128{interval.months / kMonthsPerYear} * kMicrosecondsPerYear +
                  GetIntervalSpan({interval.microseconds, interval.days, month}),
              6};
    default:
      return {interval.months / kFieldSizes[static_cast<size_t>(field)]};
  }
}

// extract returns a numeric, and date_part a float.
Value ExtractField(const Arguments& arguments) {
  const DatetimeField field = ParseDatetimeField(arguments.GetText(0));
  if ((field > kMicrosecond && field != kEpoch) || field == kWeek || (arguments.GetType(1) == kTime && field < kHour))
    RejectDatetimeField(arguments);
  const Numeric result = ComputeField(GetInterval(arguments, 1), field);
  return arguments.GetResultType() == kNumeric ? Value(result) : ConvertToFloat(kNumeric, kFloat8, result);
}

Value BinTimestamp(const Arguments& arguments) {
  const TypeId type = arguments.GetResultType();
  const Interval stride = GetInterval(arguments, 0);
  const int64_t timestamp = arguments.GetInteger(1);
  if (timestamp == GetInfinity(type, timestamp < 0)) return timestamp;
  const __int128 distance = __int128{timestamp} - CheckFiniteDatetime(type, arguments.GetInteger(2));
  RejectFeatureIf(stride.months != 0, "date_bin with a stride of months or years");
  const __int128 span = GetIntervalSpan(stride);
  if (span <= 0) throw Error(sql_state::kDatetimeFieldOverflow, "stride must be greater than zero");
  return CheckFiniteDatetime(type, timestamp - (distance % span + span) % span);
}

Value ReturnTrue(const Arguments& /*arguments*/) { return ConvertBoolean(true); }

}  // namespace

void AddIntervalFunctions(FunctionList& list) {
  using enum Volatility;
  using enum ArithmeticOperator;
  for (const TypeId type : {kDate, kTimestamp, kTimestampTz, kTime, kInterval}) {
    const TypeId result_type = type == kDate ? kTimestamp : type;
    const Volatility volatility = type == kTimestampTz ? kStable : kImmutable;
    list.push_back({"+", {type, kInterval}, result_type, AddInterval<false>, volatility});
    list.push_back({"-", {type, kInterval}, result_type, AddInterval<true>, volatility});
    if (type != kInterval) list.push_back({"+", {kInterval, type}, result_type, AddInterval<false>, volatility});
  }
  list.push_back({"+", {kDate, kTime}, kTimestamp, AddInterval<false>});
  list.push_back({"+", {kTime, kDate}, kTimestamp, AddInterval<false>});
  list.push_back({"-", {kTime, kTime}, kInterval, AddInterval<true>});
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    list.push_back({"-", {type, type}, kInterval, Subtract});
    list.push_back({"age", {type, type}, kInterval, ComputeAge, type == kTimestampTz ? kStable : kImmutable});
    list.push_back({"age", {type}, kInterval, ComputeAge, kStable});
    list.push_back({"date_bin", {kInterval, type, type}, type, BinTimestamp});
  }
  list.push_back({"-", {kInterval}, kInterval, Negate});
  list.push_back({"*", {kInterval, kFloat8}, kInterval, Scale<kMultiply>});
  list.push_back({"*", {kFloat8, kInterval}, kInterval, Scale<kMultiply>});
  list.push_back({"/", {kInterval, kFloat8}, kInterval, Scale<kDivide>});
  list.push_back(
      {"make_interval", {kInt4, kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8}, kInterval, MakeIntervalFromFields});
  list.back().argument_names = {"years", "months", "weeks", "days", "hours", "mins", "secs"};
  list.push_back({"justify_hours", {kInterval}, kInterval, Justify<true, false>});
  list.push_back({"justify_days", {kInterval}, kInterval, Justify<false, true>});
  list.push_back({"justify_interval", {kInterval}, kInterval, Justify<true, true>});
  list.push_back({"date_trunc", {kText, kInterval}, kInterval, TruncateInterval});
  list.push_back({"isfinite", {kInterval}, kBoolean, ReturnTrue});
  for (const TypeId type : {kInterval, kTime}) {
    list.push_back({"extract", {kText, type}, kNumeric, ExtractField});
    list.push_back({"date_part", {kText, type}, kFloat8, ExtractField});
  }
  list.push_back({"to_char", {kInterval, kText}, kText});
  list.push_back({"timezone", {kInterval, kTimestamp}, kTimestampTz});
  list.push_back({"timezone", {kInterval, kTimestampTz}, kTimestamp});
}

}  // namespace hexad::sql
