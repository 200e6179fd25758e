#include "sql/types/interval.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <iterator>

#include "engine/error.h"
#include "sql/types/conversion.h"
#include "sql/types/datetime.h"
#include "sql/types/integer.h"
#include "sql/types/time_of_day.h"

namespace hexad::sql {
namespace {

constexpr int32_t kAllFields = 0x7fff;
constexpr int32_t kFullPrecision = 0xffff;
constexpr int32_t kMaxPrecision = 6;
constexpr double kSecondsPerDay = 86'400;

struct NamedField {
  IntervalField field;
  std::string_view name;
};
constexpr auto kFields = std::to_array<NamedField>({{IntervalField::kYear, "year"},
                                                    {IntervalField::kMonth, "month"},
                                                    {IntervalField::kDay, "day"},
                                                    {IntervalField::kHour, "hour"},
                                                    {IntervalField::kMinute, "minute"},
                                                    {IntervalField::kSecond, "second"}});

[[noreturn]] void ThrowOutOfRange() { throw engine::Error(sql_state::kDatetimeFieldOverflow, "interval out of range"); }

template <typename Iterator>
const NamedField& FindAllowedField(int32_t modifier, const Iterator& begin, const Iterator& end) {
  const auto is_allowed = [modifier](const NamedField& named) {
    return (modifier >> 16 & static_cast<int32_t>(named.field)) != 0;
  };
  return *std::find_if(begin, std::prev(end), is_allowed);
}

uint64_t GetMagnitude(int64_t value) { return value < 0 ? -static_cast<uint64_t>(value) : value; }

void AppendPostgresText(const Interval& interval, std::string& output) {
  const size_t start = output.size();
  // A positive field after a negative one gets a sign.
  bool follows_negative = false;
  const auto append_sign = [&](int64_t number) {
    if (output.size() > start) output += ' ';
    if (number < 0 || follows_negative) output += number < 0 ? '-' : '+';
    follows_negative = number < 0;
  };
  const auto append_field = [&](int64_t number, std::string_view unit) {
    if (number == 0) return;
    append_sign(number);
    fmt::format_to(std::back_inserter(output), "{} {}{}", GetMagnitude(number), unit, number == 1 ? "" : "s");
  };
  append_field(interval.months / kMonthsPerYear, "year");
  append_field(interval.months % kMonthsPerYear, "mon");
  append_field(interval.days, "day");
  if (interval.microseconds == 0 && output.size() > start) return;
  append_sign(interval.microseconds);
  AppendTimeOfDay(GetMagnitude(interval.microseconds), output);
}

void AppendIsoText(const Interval& interval, std::string& output) {
  const auto append_field = [&](int64_t number, char unit) {
    if (number != 0) fmt::format_to(std::back_inserter(output), "{}{}", number, unit);
  };
  output += 'P';
  append_field(interval.months / kMonthsPerYear, 'Y');
  append_field(interval.months % kMonthsPerYear, 'M');
  append_field(interval.days, 'D');
  if (interval.microseconds == 0) {
    if (output.back() == 'P') output += "T0S";
    return;
  }
  output += 'T';
  append_field(interval.microseconds / kMicrosecondsPerHour, 'H');
  append_field(interval.microseconds % kMicrosecondsPerHour / kMicrosecondsPerMinute, 'M');
  const uint64_t rest = GetMagnitude(interval.microseconds % kMicrosecondsPerMinute);
  if (rest == 0) return;
  fmt::format_to(std::back_inserter(output), "{}{}.{:06}", interval.microseconds < 0 ? "-" : "",
                 rest / kMicrosecondsPerSecond, rest % kMicrosecondsPerSecond);
  output.resize(output.find_last_not_of('0') + 1);
  if (output.back() == '.') output.pop_back();
  output += 'S';
}

// Drops the fraction.
int64_t ConvertToInteger(double number) {
  if (!(number >= -0x1p63 && number < 0x1p63)) ThrowOutOfRange();
  return static_cast<int64_t>(number);
}

double RoundToSixDigits(double number) { return std::rint(number * 1e6) / 1e6; }

// A day that the resulting month lacks becomes its last day.
int64_t AddToLocalTime(int64_t local, int32_t months, int32_t days) {
  const int64_t time = WrapTimeOfDay(local);
  const absl::CivilDay day = kEpochDay + (local - time) / kMicrosecondsPerDay;
  const absl::CivilMonth month = absl::CivilMonth(day) + months;
  const absl::CivilDay result = std::min(absl::CivilDay(month) + (day.day() - 1), absl::CivilDay(month + 1) - 1) + days;
  return CheckFiniteDatetime(TypeId::kTimestamp, __int128{result - kEpochDay} * kMicrosecondsPerDay + time);
}

}  // namespace

Value EncodeInterval(const Interval& interval) {
  std::string bytes;
  AppendBigEndian(interval.microseconds, bytes);
  AppendBigEndian(interval.days, bytes);
  AppendBigEndian(interval.months, bytes);
  return bytes;
}

Interval DecodeInterval(const Value& value) { return DecodeBinaryInterval(std::get<std::string>(value)); }

Interval DecodeBinaryInterval(std::string_view bytes) {
  CheckBinarySize(TypeId::kInterval, bytes, kIntervalBytes);
  return {LoadBigEndian<int64_t>(bytes), LoadBigEndian<int32_t>(bytes.substr(8)),
          LoadBigEndian<int32_t>(bytes.substr(12))};
}

Interval MakeInterval(__int128 microseconds, __int128 days, __int128 months) {
  const Interval interval{static_cast<int64_t>(microseconds), static_cast<int32_t>(days), static_cast<int32_t>(months)};
  if (interval.microseconds != microseconds || interval.days != days || interval.months != months) ThrowOutOfRange();
  return interval;
}

void AppendIntervalText(const Interval& interval, IntervalStyle style, std::string& output) {
  style == IntervalStyle::kIso8601 ? AppendIsoText(interval, output) : AppendPostgresText(interval, output);
}

int32_t MakeIntervalModifier(std::span<const int64_t> arguments) {
  if (arguments.size() > 2 || arguments[0] <= 0 || arguments[0] > kAllFields || arguments.back() < 0) {
    throw engine::Error(sql_state::kInvalidParameterValue, "invalid INTERVAL type modifier");
  }
  const int64_t precision = arguments.size() == 2 ? std::min<int64_t>(arguments[1], kMaxPrecision) : kFullPrecision;
  return arguments[0] == kAllFields && precision == kFullPrecision
             ? -1
             : static_cast<int32_t>(arguments[0] << 16 | precision);
}

std::string FormatIntervalModifier(int32_t modifier) {
  std::string text;
  if (modifier >> 16 != kAllFields) {
    const NamedField& first = FindAllowedField(modifier, kFields.begin(), kFields.end());
    const NamedField& last = FindAllowedField(modifier, kFields.rbegin(), kFields.rend());
    text = &first == &last ? fmt::format(" {}", first.name) : fmt::format(" {} to {}", first.name, last.name);
  }
  const int32_t precision = modifier & kFullPrecision;
  return precision == kFullPrecision ? text : fmt::format("{}({})", text, precision);
}

IntervalField GetFirstField(int32_t modifier) {
  return FindAllowedField(modifier, kFields.begin(), kFields.end()).field;
}

IntervalField GetLastField(int32_t modifier) {
  return FindAllowedField(modifier, kFields.rbegin(), kFields.rend()).field;
}

Interval ApplyIntervalModifier(Interval interval, int32_t modifier) {
  switch (GetLastField(modifier)) {
    case IntervalField::kYear:
      return {.months = interval.months / kMonthsPerYear * kMonthsPerYear};
    case IntervalField::kMonth:
      return {.months = interval.months};
    case IntervalField::kDay:
      return {.days = interval.days, .months = interval.months};
    case IntervalField::kHour:
      interval.microseconds -= interval.microseconds % kMicrosecondsPerHour;
      return interval;
    case IntervalField::kMinute:
      interval.microseconds -= interval.microseconds % kMicrosecondsPerMinute;
      return interval;
    case IntervalField::kSecond:
      break;
  }
  int64_t unit = 1;
  for (int32_t digit = modifier & kFullPrecision; digit < kMaxPrecision; ++digit) unit *= 10;
  const __int128 shifted = __int128{interval.microseconds} + (interval.microseconds < 0 ? -unit : unit) / 2;
  return MakeInterval(shifted / unit * unit, interval.days, interval.months);
}

__int128 GetIntervalSpan(const Interval& interval) {
  return (__int128{interval.months} * kDaysPerMonth + interval.days) * kMicrosecondsPerDay + interval.microseconds;
}

Interval AddIntervals(const Interval& left, const Interval& right) {
  return MakeInterval(__int128{left.microseconds} + right.microseconds, __int128{left.days} + right.days,
                      __int128{left.months} + right.months);
}

Interval NegateInterval(const Interval& interval) {
  return MakeInterval(-__int128{interval.microseconds}, -__int128{interval.days}, -__int128{interval.months});
}

Interval ScaleInterval(const Interval& interval, ArithmeticOperator operation, double factor) {
  const bool is_division = operation == ArithmeticOperator::kDivide;
  if (is_division && factor == 0) ThrowDivisionByZero();
  const auto scale = [&](auto number) {
    return is_division ? static_cast<double>(number) / factor : static_cast<double>(number) * factor;
  };
  const Interval whole =
      MakeInterval(0, ConvertToInteger(scale(interval.days)), ConvertToInteger(scale(interval.months)));
  // The rounding keeps results such as 1 month * (1/3) from falling just short of a day.
  const double month_remainder_days = RoundToSixDigits((scale(interval.months) - whole.months) * kDaysPerMonth);
  double remainder_seconds = RoundToSixDigits(
      (scale(interval.days) - whole.days + month_remainder_days - std::trunc(month_remainder_days)) * kSecondsPerDay);
  const double remainder_days = std::trunc(remainder_seconds / kSecondsPerDay);
  remainder_seconds -= remainder_days * kSecondsPerDay;
  return MakeInterval(
      ConvertToInteger(std::rint(scale(interval.microseconds) + remainder_seconds * kMicrosecondsPerSecond)),
      whole.days + ConvertToInteger(remainder_days) + ConvertToInteger(month_remainder_days), whole.months);
}

int64_t AddIntervalToTimestamp(TypeId type, int64_t timestamp, const Interval& interval, const TimeZone& time_zone) {
  if (timestamp == GetInfinity(type, timestamp < 0)) return timestamp;
  const auto add_in_local_time = [&](int32_t months, int32_t days) {
    const int64_t local = AddToLocalTime(CastDatetime(type, TypeId::kTimestamp, timestamp, time_zone), months, days);
    timestamp = CastDatetime(TypeId::kTimestamp, type, local, time_zone);
  };
  if (interval.months != 0) add_in_local_time(interval.months, 0);
  if (interval.days != 0) add_in_local_time(0, interval.days);
  return CheckFiniteDatetime(type, __int128{timestamp} + interval.microseconds);
}

Interval SubtractTimestamps(int64_t left, int64_t right) {
  if (left == GetInfinity(TypeId::kTimestamp, left < 0) || right == GetInfinity(TypeId::kTimestamp, right < 0)) {
    throw engine::Error(sql_state::kDatetimeFieldOverflow, "cannot subtract infinite timestamps");
  }
  const int64_t difference = MakeInterval(__int128{left} - right, 0, 0).microseconds;
  return MakeInterval(difference % kMicrosecondsPerDay, difference / kMicrosecondsPerDay, 0);
}

}  // namespace hexad::sql
