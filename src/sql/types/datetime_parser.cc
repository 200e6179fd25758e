// The text input of dates, timestamps and time zones.

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <optional>
#include <utility>

#include "absl/strings/ascii.h"
#include "engine/error.h"
#include "engine/sql_state.h"
#include "sql/types/conversion.h"
#include "sql/types/datetime.h"

namespace hexad::sql {
namespace {

constexpr int64_t kMaxOffsetHours = 15;
constexpr std::array<std::string_view, 12> kMonthNames = {"january",   "february", "march",    "april",
                                                          "may",       "june",     "july",     "august",
                                                          "september", "october",  "november", "december"};

template <typename Predicate>
std::string_view ConsumeWhile(std::string_view& text, Predicate predicate) {
  const std::string_view prefix(text.begin(), std::ranges::find_if_not(text, predicate));
  text.remove_prefix(prefix.size());
  return prefix;
}

// Saturates, so that a huge field fails its range check.
int64_t ConvertDigits(std::string_view digits) {
  int32_t value = INT32_MAX;
  std::from_chars(digits.begin(), digits.end(), value);
  return value;
}

bool IsZoneNameCharacter(char character) {
  return absl::ascii_isalnum(character) || std::string_view("/_+-").find(character) != std::string_view::npos;
}

struct Offset {
  [[nodiscard]] bool IsValid() const { return hours <= kMaxOffsetHours && minutes < 60 && seconds < 60; }
  [[nodiscard]] int64_t GetSeconds() const { return sign * (hours * 3600 + minutes * 60 + seconds); }

  int64_t sign = 1;
  int64_t hours = 0;
  int64_t minutes = 0;
  int64_t seconds = 0;
};

// Consumes [+-]H[:M[:S]] or [+-]HHMM.
std::optional<Offset> ConsumeOffset(std::string_view& text) {
  Offset offset;
  if (!ConsumeCharacter(text, '+') && ConsumeCharacter(text, '-')) offset.sign = -1;
  const std::string_view digits = ConsumeWhile(text, IsDigit);
  if (digits.empty()) return std::nullopt;
  offset.hours = ConvertDigits(digits);
  if (ConsumeCharacter(text, ':')) {
    offset.minutes = ConvertDigits(ConsumeWhile(text, IsDigit));
    if (ConsumeCharacter(text, ':')) offset.seconds = ConvertDigits(ConsumeWhile(text, IsDigit));
  } else if (digits.size() > 2) {
    offset.minutes = offset.hours % 100;
    offset.hours /= 100;
  }
  return offset;
}

std::optional<absl::TimeZone> FindZoneRules(std::string_view name) {
  constexpr size_t kMaxNameBytes = 64;
  if (name.empty() || name.size() > kMaxNameBytes) return std::nullopt;
  for (const std::string_view alias : {"utc", "gmt", "z", "zulu"}) {
    if (EqualsIgnoringCase(name, alias)) return absl::UTCTimeZone();
  }

  std::string_view rest = name;
  ConsumeCharacter(rest, '+');
  double hours = 0;
  if (const auto [end, error] = std::from_chars(rest.begin(), rest.end(), hours);
      error == std::errc() && end == rest.end()) {
    if (!(std::abs(hours) <= kMaxOffsetHours)) return std::nullopt;
    return absl::FixedTimeZone(static_cast<int>(hours * 3600));
  }

  rest = name;
  ConsumeWhile(rest, absl::ascii_isalpha);
  if (const std::optional<Offset> offset = ConsumeOffset(rest); offset && rest.empty() && offset->IsValid()) {
    return absl::FixedTimeZone(static_cast<int>(-offset->GetSeconds()));
  }

  // Abseil would also open absolute paths and "localtime"; the names in the IANA database start with a capital.
  absl::TimeZone rules;
  if (absl::ascii_isupper(name.front()) && std::ranges::all_of(name, IsZoneNameCharacter) &&
      absl::LoadTimeZone(std::string(name), &rules)) {
    return rules;
  }
  return std::nullopt;
}

class DatetimeParser {
 public:
  DatetimeParser(TypeId type, std::string_view text, const TimeZone& time_zone)
      : type_(type), text_(text), rest_(TrimSpaces(text)), time_zone_(time_zone) {}

  int64_t Parse() {
    if (EqualsIgnoringCase(rest_, "infinity")) return GetInfinity(type_, false);
    if (EqualsIgnoringCase(rest_, "-infinity")) return GetInfinity(type_, true);
    for (const std::string_view keyword : {"now", "today", "tomorrow", "yesterday"}) {
      if (EqualsIgnoringCase(rest_, keyword)) {
        throw engine::Error(sql_state::kFeatureNotSupported, "date/time value \"{}\" is not supported; use now()",
                            keyword);
      }
    }
    if (EqualsIgnoringCase(rest_, "epoch")) rest_ = "1970-01-01 UTC";

    ParseDate();
    ConsumeWhile(rest_, IsSpace);
    if (ConsumeCharacter(rest_, 'T') || ConsumeCharacter(rest_, 't') || (!rest_.empty() && IsDigit(rest_.front()))) {
      ParseTime();
      if (minute_ > 59 || second_ > 60 || GetTimeOfDay() > kMicrosecondsPerDay) ThrowFieldOverflow();
    }
    while (ConsumeWhile(rest_, IsSpace), !rest_.empty()) ParseSuffix();
    return ComputeValue();
  }

 private:
  [[noreturn]] void ThrowSyntaxError() const {
    engine::Error error(sql_state::kInvalidDatetimeFormat, "invalid input syntax for type {}: {}",
                        type_ == TypeId::kTimestamp ? "timestamp" : FormatTypeName({type_}), QuoteInput(text_));
    error.detail = "Expected ISO 8601, such as 2024-12-31 or 2024-12-31 23:59:59.5+01:00.";
    throw std::move(error);
  }

  [[noreturn]] void ThrowFieldOverflow() const {
    engine::Error error(sql_state::kDatetimeFieldOverflow, "date/time field value out of range: {}", QuoteInput(text_));
    if (month_ > 12) error.detail = "The order of the fields is year-month-day, or month/day/year.";
    throw std::move(error);
  }

  std::string_view ConsumeDigits() {
    const std::string_view digits = ConsumeWhile(rest_, IsDigit);
    if (digits.empty()) ThrowSyntaxError();
    return digits;
  }

  void SkipDateSeparators() {
    ConsumeWhile(rest_, [](char character) { return IsSpace(character) || character == '-' || character == ','; });
  }

  // Parses the rest of "8 Jan 1999", "08-Jan-1999", "January 8, 1999" or "1999-Jan-08", from the month on.
  void ParseDateWithMonthName(std::string_view first) {
    const std::string_view word = ConsumeWhile(rest_, absl::ascii_isalpha);
    const auto* month = std::ranges::find_if(kMonthNames, [word](std::string_view name) {
      return EqualsIgnoringCase(word, name) || EqualsIgnoringCase(word, name.substr(0, 3));
    });
    if (month == kMonthNames.end()) ThrowSyntaxError();
    month_ = month - kMonthNames.begin() + 1;
    SkipDateSeparators();
    if (first.empty()) first = ConsumeDigits();
    SkipDateSeparators();
    SetDayAndYear(first, ConsumeDigits());
  }

  // The year is the field with more than two digits. Without one, the order of the fields would be a guess.
  void SetDayAndYear(std::string_view first, std::string_view second) {
    if (first.size() <= 2) std::swap(first, second);
    if (first.size() <= 2) ThrowSyntaxError();
    year_ = ConvertDigits(first);
    day_ = ConvertDigits(second);
  }

  void ParseDate() {
    const std::string_view first = ConsumeWhile(rest_, IsDigit);
    if (first.size() == 8) {
      year_ = ConvertDigits(first.substr(0, 4));
      month_ = ConvertDigits(first.substr(4, 2));
      day_ = ConvertDigits(first.substr(6));
      return;
    }
    const char separator = rest_.starts_with('/') ? '/' : '-';
    const bool has_separator = !first.empty() && ConsumeCharacter(rest_, separator);
    ConsumeWhile(rest_, IsSpace);
    if (!rest_.empty() && absl::ascii_isalpha(rest_.front())) return ParseDateWithMonthName(first);
    if (!has_separator) ThrowSyntaxError();
    const std::string_view second = ConsumeDigits();
    if (!ConsumeCharacter(rest_, separator)) ThrowSyntaxError();
    const std::string_view third = ConsumeDigits();
    const bool is_year_first = first.size() > 2;
    month_ = ConvertDigits(is_year_first ? second : first);
    SetDayAndYear(is_year_first ? first : second, third);
  }

  void ParseTime() {
    hour_ = ConvertDigits(ConsumeDigits());
    if (!ConsumeCharacter(rest_, ':')) ThrowSyntaxError();
    minute_ = ConvertDigits(ConsumeDigits());
    if (!ConsumeCharacter(rest_, ':')) return;
    second_ = ConvertDigits(ConsumeDigits());
    const char* fraction_start = rest_.begin();
    if (!ConsumeCharacter(rest_, '.')) return;
    ConsumeWhile(rest_, IsDigit);
    double fraction = 0;
    std::from_chars(fraction_start, rest_.begin(), fraction);
    microsecond_ = std::llrint(fraction * kMicrosecondsPerSecond);
  }

  // Parses an offset, a zone name, an era, AM or PM.
  void ParseSuffix() {
    if (rest_.starts_with('+') || rest_.starts_with('-')) {
      const std::optional<Offset> offset = ConsumeOffset(rest_);
      if (!offset || std::exchange(has_zone_, true)) ThrowSyntaxError();
      if (!offset->IsValid()) {
        throw engine::Error(sql_state::kInvalidTimeZoneDisplacement, "time zone displacement out of range: {}",
                            QuoteInput(text_));
      }
      offset_seconds_ = offset->GetSeconds();
      return;
    }
    if (!absl::ascii_isalpha(rest_.front())) ThrowSyntaxError();
    const std::string_view word = ConsumeWhile(rest_, [](char character) { return !IsSpace(character); });
    if (EqualsIgnoringCase(word, "bc") || EqualsIgnoringCase(word, "ad")) {
      is_before_christ_ = EqualsIgnoringCase(word, "bc");
    } else if (EqualsIgnoringCase(word, "am") || EqualsIgnoringCase(word, "pm")) {
      if (hour_ > 12) ThrowFieldOverflow();
      hour_ = hour_ % 12 + (EqualsIgnoringCase(word, "pm") ? 12 : 0);
    } else {
      // In PostgreSQL an abbreviation such as CET is a fixed offset, unlike the IANA zone of that name.
      const bool is_name = word.find('/') != std::string_view::npos;
      const bool is_accepted = is_name || FindZoneRules(word) == absl::UTCTimeZone();
      if (!is_accepted || std::exchange(has_zone_, true)) ThrowSyntaxError();
      time_zone_ = TimeZone::Load(word);
    }
  }

  [[nodiscard]] int64_t GetSecondOfDay() const { return hour_ * 3600 + minute_ * 60 + second_; }
  [[nodiscard]] __int128 GetTimeOfDay() const {
    return __int128{GetSecondOfDay()} * kMicrosecondsPerSecond + microsecond_;
  }

  [[nodiscard]] int64_t ComputeValue() const {
    const absl::CivilDay day(is_before_christ_ ? 1 - year_ : year_, month_, day_);
    if (year_ == 0 || day.month() != month_ || day.day() != day_) ThrowFieldOverflow();
    if (type_ == TypeId::kDate) return CheckFiniteDatetime(type_, day - kEpochDay);
    __int128 value = __int128{day - kEpochDay} * kMicrosecondsPerDay + GetTimeOfDay();
    if (type_ == TypeId::kTimestampTz) {
      value -= (offset_seconds_ ? *offset_seconds_
                                : FindLocalOffset(time_zone_, absl::CivilSecond(day) + GetSecondOfDay())) *
               kMicrosecondsPerSecond;
    }
    return CheckFiniteDatetime(type_, value);
  }

  const TypeId type_;
  const std::string_view text_;
  std::string_view rest_;
  TimeZone time_zone_;
  bool has_zone_ = false;
  std::optional<int64_t> offset_seconds_;
  bool is_before_christ_ = false;
  int64_t year_ = 0;
  int64_t month_ = 0;
  int64_t day_ = 0;
  int64_t hour_ = 0;
  int64_t minute_ = 0;
  int64_t second_ = 0;
  int64_t microsecond_ = 0;
};

}  // namespace

TimeZone TimeZone::Load(std::string_view name) {
  const std::optional<absl::TimeZone> rules = FindZoneRules(name);
  if (!rules) throw engine::Error(sql_state::kInvalidParameterValue, "time zone {} not recognized", QuoteInput(name));
  return TimeZone(*rules);
}

int64_t ParseDatetime(TypeId type, std::string_view text, const TimeZone& time_zone) {
  return DatetimeParser(type, text, time_zone).Parse();
}

}  // namespace hexad::sql
