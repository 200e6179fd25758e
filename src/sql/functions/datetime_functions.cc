// Functions on date, timestamp and timestamptz.
#include <algorithm>
#include <array>
#include <cmath>

#include "absl/strings/ascii.h"
#include "sql/functions/datetime_fields.h"
#include "sql/functions/legacy_regex.h"
#include "sql/functions/registry.h"
#include "sql/parser/syntax.h"
#include "sql/types/conversion.h"
#include "sql/types/datetime.h"
#include "sql/types/float.h"
#include "sql/types/numeric.h"

namespace hexad::sql {
namespace {

using enum TypeId;

constexpr absl::CivilSecond kEpochSecond = kEpochDay;
constexpr int64_t kEpochUnixSeconds = kEpochSecond - absl::CivilSecond(1970);

using Field = DatetimeField;
using enum DatetimeField;

// clang-format off
constexpr auto kFieldNames = std::to_array<std::pair<std::string_view, Field>>({
    {"day", kDay}, {"month", kMonth}, {"year", kYear}, {"hour", kHour}, {"epoch", kEpoch}, {"week", kWeek},
    {"minute", kMinute}, {"second", kSecond}, {"quarter", kQuarter}, {"dow", kDayOfWeek}, {"isodow", kIsoDayOfWeek},
    {"doy", kDayOfYear}, {"isoyear", kIsoYear}, {"timezone", kTimeZone}, {"timezone_hour", kTimeZoneHour},
    {"timezone_minute", kTimeZoneMinute}, {"millennium", kMillennium}, {"millennia", kMillennium},
    {"century", kCentury}, {"centuries", kCentury}, {"decade", kDecade}, {"decades", kDecade}, {"years", kYear},
    {"yr", kYear}, {"yrs", kYear}, {"y", kYear}, {"qtr", kQuarter}, {"months", kMonth}, {"mon", kMonth},
    {"mons", kMonth}, {"weeks", kWeek}, {"w", kWeek}, {"days", kDay}, {"d", kDay}, {"hours", kHour}, {"hr", kHour},
    {"hrs", kHour}, {"h", kHour}, {"minutes", kMinute}, {"min", kMinute}, {"mins", kMinute}, {"m", kMinute},
    {"seconds", kSecond}, {"sec", kSecond}, {"secs", kSecond}, {"s", kSecond}, {"millisecond", kMillisecond},
    {"milliseconds", kMillisecond}, {"msec", kMillisecond}, {"ms", kMillisecond}, {"microsecond", kMicrosecond},
    {"microseconds", kMicrosecond}, {"usec", kMicrosecond}, {"us", kMicrosecond},
});

// The common abbreviations, in minutes east of UTC. They have no daylight saving time, unlike zones of the same name.
constexpr auto kZoneAbbreviations = std::to_array<std::pair<std::string_view, int>>({
    {"Z", 0}, {"WET", 0}, {"BST", 60}, {"CET", 60}, {"MET", 60}, {"CEST", 120}, {"EET", 120}, {"EEST", 180},
    {"HKT", 480}, {"JST", 540}, {"KST", 540}, {"AEST", 600}, {"AEDT", 660}, {"EDT", -240}, {"EST", -300},
    {"CDT", -300}, {"CST", -360}, {"MDT", -360}, {"MST", -420}, {"PDT", -420}, {"PST", -480}, {"HST", -600},
});
// clang-format on

int64_t DivideRoundingDown(int64_t dividend, int64_t divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}

// In PostgreSQL, leading spaces or dots are the abbreviation of a POSIX zone, whose offset follows.
constexpr std::string_view kZonePrefixCharacters = " \t\n\v\f\r.";

bool IsInfinite(TypeId type, int64_t value) { return value == GetInfinity(type, value < 0); }

// Unlike in the TimeZone setting, a bare number counts west of UTC.
const TimeZone& FindZone(const std::string& name) {
  thread_local std::optional<std::pair<std::string, TimeZone>> last_zone;
  if (last_zone && last_zone->first == name) return last_zone->second;
  const std::string offset = name.substr(std::min(name.find_first_not_of(kZonePrefixCharacters), name.size()));
  const bool is_offset = !offset.empty() && (IsDigit(offset[0]) || offset[0] == '+' || offset[0] == '-');
  std::string full_name = is_offset ? "UTC" + offset : name;
  for (const auto& [abbreviation, minutes] : kZoneAbbreviations) {
    if (EqualsIgnoringCase(abbreviation, name)) full_name = std::to_string(minutes / 60);
  }
  return last_zone.emplace(name, TimeZone::Load(full_name)).second;
}

int64_t ConvertToMicroseconds(TypeId type, absl::CivilSecond time, int64_t microseconds) {
  return CheckFiniteDatetime(type, __int128{time - kEpochSecond} * kMicrosecondsPerSecond + microseconds);
}

absl::CivilSecond TruncateTime(const LocalTime& local, Field field) {
  const int64_t year = local.time.year();
  switch (field) {
    case kMillennium:
      return absl::CivilYear(DivideRoundingDown(year - 1, 1000) * 1000 + 1);
    case kCentury:
      return absl::CivilYear(DivideRoundingDown(year - 1, 100) * 100 + 1);
    case kDecade:
      return absl::CivilYear(DivideRoundingDown(year, 10) * 10);
    case kYear:
      return absl::CivilYear(year);
    case kQuarter:
      return absl::CivilMonth(local.time) - (local.time.month() - 1) % 3;
    case kMonth:
      return absl::CivilMonth(local.time);
    case kWeek:
      return local.GetDay() - (local.GetIsoWeekday() - 1);
    case kDay:
      return local.GetDay();
    case kHour:
      return absl::CivilHour(local.time);
    case kMinute:
      return absl::CivilMinute(local.time);
    default:
      return local.time;
  }
}

Value TruncateTimestamp(const Arguments& arguments) {
  const TypeId type = arguments.GetType(1);
  if (IsInfinite(type, arguments.GetInteger(1))) return arguments[1];
  const TimeZone& zone = arguments.GetCount() > 2 ? FindZone(arguments.GetText(2)) : arguments.context.GetTimeZone();
  const Field field = ParseDatetimeField(arguments.GetText(0));
  if (field >= kEpoch)
    throw Error(sql_state::kInvalidParameterValue, "date_trunc has no unit {}", arguments.GetText(0));
  if (field > kMicrosecond) RejectDatetimeField(arguments);
  const LocalTime local(type, arguments.GetInteger(1), zone);
  const absl::CivilSecond time = TruncateTime(local, field);
  const int64_t unit = field == kMicrosecond ? 1 : field == kMillisecond ? 1000 : kMicrosecondsPerSecond;
  // Within a day, the offset stays that of the argument, also in a repeated hour.
  const int64_t offset = type == kTimestampTz && field <= kDay ? zone.FindLocalOffset(time) : local.offset_seconds;
  return ConvertToMicroseconds(type, time - offset, local.microseconds / unit * unit);
}

Numeric ComputeField(const LocalTime& local, Field field, bool is_date) {
  const absl::CivilSecond& time = local.time;
  const int64_t microseconds = time.second() * kMicrosecondsPerSecond + local.microseconds;
  const int64_t unix_seconds = time - kEpochSecond + kEpochUnixSeconds - local.offset_seconds;
  switch (field) {
    case kMillennium:
      return {SkipYearZero(DivideRoundingDown(time.year() - 1, 1000) + 1)};
    case kCentury:
      return {SkipYearZero(DivideRoundingDown(time.year() - 1, 100) + 1)};
    case kDecade:
      return {DivideRoundingDown(time.year(), 10)};
    case kYear:
      return {SkipYearZero(time.year())};
    case kQuarter:
      return {(time.month() + 2) / 3};
    case kMonth:
      return {time.month()};
    case kWeek:
      return {local.GetIsoWeek()};
    case kDay:
      return {time.day()};
    case kHour:
      return {time.hour()};
    case kMinute:
      return {time.minute()};
    case kSecond:
    case kMillisecond:
    case kMicrosecond:
      return {microseconds, field == kSecond ? 6 : field == kMillisecond ? 3 : 0};
    case kTimeZone:
      return {local.offset_seconds};
    case kTimeZoneHour:
      return {local.offset_seconds / 3600};
    case kTimeZoneMinute:
      return {local.offset_seconds / 60 % 60};
    case kEpoch:
      if (is_date) return {unix_seconds};
      return {__int128{unix_seconds} * kMicrosecondsPerSecond + local.microseconds, 6};
    case kDayOfWeek:
      return {local.GetIsoWeekday() % 7};
    case kIsoDayOfWeek:
      return {local.GetIsoWeekday()};
    case kDayOfYear:
      return {absl::GetYearDay(time)};
    default:
      return {SkipYearZero(local.GetThursday().year())};
  }
}

// extract returns a numeric, and date_part a float.
Value ExtractField(const Arguments& arguments) {
  const TypeId type = arguments.GetType(1);
  const int64_t value = arguments.GetInteger(1);
  const bool is_exact = arguments.GetResultType() == kNumeric;
  const Field field = ParseDatetimeField(arguments.GetText(0));
  const Field first_missing_field = type == kDate && is_exact ? kHour : type == kTimestampTz ? kEpoch : kTimeZone;
  if (field >= first_missing_field && field < kEpoch) RejectDatetimeField(arguments);
  if (IsInfinite(type, value)) {
    if (field > kYear && field != kEpoch && field != kIsoYear) return {};
    if (is_exact) throw Error(sql_state::kNumericValueOutOfRange, "type numeric has no infinity");
    return EncodeFloat(value < 0 ? -INFINITY : INFINITY);
  }
  const Numeric result = ComputeField(LocalTime(type, value, arguments.context.GetTimeZone()), field, type == kDate);
  return is_exact ? Value(result) : ConvertToFloat(kNumeric, kFloat8, result);
}

Value ChangeTimeZone(const Arguments& arguments) {
  const auto change_zone = [&](const TimeZone& zone) {
    return CastDatetime(arguments.GetType(1), arguments.GetResultType(), arguments.GetInteger(1), zone);
  };
  const std::string& name = arguments.GetText(0);
  if (name.find_first_of(kZonePrefixCharacters) == 0 && IsLegacyFunction(arguments.call.detail))
    return change_zone(TimeZone::Load(name));
  return change_zone(FindZone(name));
}

Value FormatTimestamp(const Arguments& arguments) {
  const TypeId type = arguments.GetType(0);
  if (IsInfinite(type, arguments.GetInteger(0)) || arguments.GetText(1).empty()) return {};
  return FormatLocalTime(LocalTime(type, arguments.GetInteger(0), arguments.context.GetTimeZone()),
                         arguments.GetText(1));
}

void CheckTemplate(const Expression& call) {
  if (const std::string* format = FindConstantText(call, 1)) FormatLocalTime(LocalTime(kDate, 0, TimeZone()), *format);
}

Value ConvertUnixSeconds(const Arguments& arguments) {
  constexpr double kMaxMicroseconds = 1e19;
  const double seconds = DecodeFloat(arguments.GetInteger(0));
  if (std::isinf(seconds)) return GetInfinity(kTimestampTz, seconds < 0);
  const double microseconds = std::rint((seconds - kEpochUnixSeconds) * kMicrosecondsPerSecond);
  return CheckFiniteDatetime(
      kTimestampTz, static_cast<__int128>(std::abs(microseconds) < kMaxMicroseconds ? microseconds : kMaxMicroseconds));
}

// From the first three arguments.
absl::CivilDay MakeDay(const Arguments& arguments) {
  const int64_t year = arguments.GetInteger(0);
  const absl::CivilDay day(year < 0 ? year + 1 : year, arguments.GetInteger(1), arguments.GetInteger(2));
  if (year != 0 && day.month() == arguments.GetInteger(1) && day.day() == arguments.GetInteger(2)) return day;
  throw Error(sql_state::kDatetimeFieldOverflow, "date field value out of range: {}-{:02}-{:02}", year,
              arguments.GetInteger(1), arguments.GetInteger(2));
}

Value MakeDate(const Arguments& arguments) { return CheckFiniteDatetime(kDate, MakeDay(arguments) - kEpochDay); }

Value MakeTimestamp(const Arguments& arguments) {
  const absl::CivilDay day = MakeDay(arguments);
  const int64_t hour = arguments.GetInteger(3);
  const int64_t minute = arguments.GetInteger(4);
  const double fraction = std::rint(DecodeFloat(arguments.GetInteger(5)) * kMicrosecondsPerSecond);
  const int64_t whole_minutes = (hour * 60 + minute) * 60;
  if (hour < 0 || minute < 0 || minute >= 60 || !(fraction >= 0 && fraction <= 60 * kMicrosecondsPerSecond) ||
      static_cast<double>(whole_minutes) * kMicrosecondsPerSecond + fraction > kMicrosecondsPerDay) {
    throw Error(sql_state::kDatetimeFieldOverflow, "time field value out of range");
  }
  const int64_t local =
      ConvertToMicroseconds(kTimestamp, absl::CivilSecond(day) + whole_minutes, static_cast<int64_t>(fraction));
  return CastDatetime(kTimestamp, arguments.GetResultType(), local, arguments.context.GetTimeZone());
}

Value IsFinite(const Arguments& arguments) {
  return ConvertBoolean(!IsInfinite(arguments.GetType(0), arguments.GetInteger(0)));
}

}  // namespace

DatetimeField ParseDatetimeField(std::string_view name) {
  for (const auto& [field_name, field] : kFieldNames) {
    if (field_name.size() == name.size() && EqualsIgnoringCase(field_name, name)) return field;
  }
  RejectFeatureIf(EqualsIgnoringCase(name, "julian"), "the field julian");
  throw Error(sql_state::kInvalidParameterValue, "unit {} not recognized", QuoteInput(name));
}

void RejectDatetimeField(const Arguments& arguments) {
  RejectFeature(fmt::format("unit \"{}\" for type {}", arguments.GetText(0), FormatTypeName({arguments.GetType(1)})));
}

LocalTime::LocalTime(TypeId type, int64_t value, const TimeZone& time_zone) {
  if (type == kDate) {
    time = kEpochDay + value;
    return;
  }
  const int64_t seconds = DivideRoundingDown(value, kMicrosecondsPerSecond);
  if (type == kTimestampTz) offset_seconds = time_zone.FindOffset(absl::FromUnixSeconds(seconds + kEpochUnixSeconds));
  time = kEpochSecond + (seconds + offset_seconds);
  microseconds = (value % kMicrosecondsPerSecond + kMicrosecondsPerSecond) % kMicrosecondsPerSecond;
}

void AddDatetimeFunctions(FunctionList& list) {
  using enum Volatility;
  for (const TypeId type : {kDate, kTimestamp, kTimestampTz}) {
    const Volatility volatility = type == kTimestampTz ? kStable : kImmutable;
    list.push_back({"extract", {kText, type}, kNumeric, ExtractField, volatility});
    list.push_back({"date_part", {kText, type}, kFloat8, ExtractField, volatility});
    list.push_back({"isfinite", {type}, kBoolean, IsFinite});
    if (type == kDate) continue;
    list.push_back({"date_trunc", {kText, type}, type, TruncateTimestamp, volatility});
    list.push_back({"timezone", {kText, type}, type == kTimestamp ? kTimestampTz : kTimestamp, ChangeTimeZone});
    list.push_back({"to_char", {type, kText}, kText, FormatTimestamp, kStable});
    list.back().check_constants = CheckTemplate;
    list.push_back({type == kTimestamp ? "make_timestamp" : "make_timestamptz",
                    {kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8},
                    type,
                    MakeTimestamp,
                    volatility});
  }
  list.push_back({"date_trunc", {kText, kTimestampTz, kText}, kTimestampTz, TruncateTimestamp, kStable});
  list.push_back({"to_timestamp", {kFloat8}, kTimestampTz, ConvertUnixSeconds});
  list.push_back({"make_date", {kInt4, kInt4, kInt4}, kDate, MakeDate});

  list.push_back({"to_char", {kFloat8, kText}, kText});
  list.push_back({"make_timestamptz", {kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8, kText}, kTimestampTz});
}

}  // namespace hexad::sql
