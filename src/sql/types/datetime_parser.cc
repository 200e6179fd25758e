// The text input of dates and timestamps. It accepts a subset of PostgreSQL's forms, so it must end each field where
// PostgreSQL does, and refuse what that would read as another field.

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

// Z, zulu, UTC or GMT. The last two may have an offset of zero, as in GMT+0000.
bool IsUtcName(std::string_view word) {
  if (EqualsIgnoringCase(word, "z") || EqualsIgnoringCase(word, "zulu")) return true;
  const std::string_view name = ConsumeWhile(word, absl::ascii_isalpha);
  if (!EqualsIgnoringCase(name, "utc") && !EqualsIgnoringCase(name, "gmt")) return false;
  if (word.empty()) return true;
  const std::optional<Offset> offset = ConsumeOffset(word);
  return offset && word.empty() && offset->GetSeconds() == 0;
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

  // PostgreSQL reads these characters, if they follow a number directly, as part of the same field.
  void CheckEndOfField(std::string_view continuing_characters) const {
    if (!rest_.empty() && continuing_characters.find(rest_.front()) != std::string_view::npos) ThrowSyntaxError();
  }

  void CheckNoLetterFollows() const {
    if (!rest_.empty() && absl::ascii_isalpha(rest_.front())) ThrowSyntaxError();
  }

  // Consumes one or more of `separator`, and a number.
  std::string_view ConsumeJoinedDigits(char separator) {
    if (ConsumeWhile(rest_, [separator](char character) { return character == separator; }).empty()) ThrowSyntaxError();
    return ConsumeDigits();
  }

  void SkipFieldSeparators() {
    ConsumeWhile(rest_, [](char character) { return IsSpace(character) || character == ','; });
  }

  void ParseMonthName() {
    const std::string_view word = ConsumeWhile(rest_, absl::ascii_isalpha);
    const auto* month = std::ranges::find_if(kMonthNames, [word](std::string_view name) {
      return EqualsIgnoringCase(word, name) || EqualsIgnoringCase(word, name.substr(0, 3));
    });
    if (month == kMonthNames.end()) ThrowSyntaxError();
    month_ = month - kMonthNames.begin() + 1;
  }

  // Parses the rest of "08-Jan-1999", "Jan-08-1999" or "1999-Jan-08", from the month on.
  void ParseJoinedDateWithMonthName(std::string_view first, char separator) {
    ParseMonthName();
    const bool starts_with_month = first.empty();
    if (starts_with_month) first = ConsumeJoinedDigits(separator);
    SetDayAndYear(first, ConsumeJoinedDigits(separator));
    CheckNoLetterFollows();
    CheckEndOfField(starts_with_month ? "+-/" : std::string_view(&separator, 1));
  }

  // Parses the rest of "8 Jan 1999", "January 8, 1999", "1999 Jan 8", "1999 Jan-8" or "Jan 8-1999", from the month on.
  void ParseSeparatedDateWithMonthName(std::string_view first) {
    ParseMonthName();
    const bool starts_with_month = first.empty();
    if (starts_with_month) {
      SkipFieldSeparators();
      first = ConsumeDigits();
    }
    std::string_view second;
    if (rest_.starts_with('-')) {
      // PostgreSQL takes the first number for the day after a month, and for the year before one.
      if (starts_with_month != (first.size() <= 2)) ThrowSyntaxError();
      const bool has_repeated_separator = rest_.starts_with("--");
      second = ConsumeJoinedDigits('-');
      if (!starts_with_month || has_repeated_separator) CheckNoLetterFollows();
      if (!starts_with_month) CheckEndOfField("+/");
    } else {
      SkipFieldSeparators();
      second = ConsumeDigits();
    }
    // A longer number is a whole date or time, such as YYMMDD.
    if (std::max(first.size(), second.size()) >= 6) ThrowSyntaxError();
    SetDayAndYear(first, second);
    CheckEndOfField("-");
  }

  // The year is the first field with more than two digits. Without one, the order of the fields would be a guess.
  void SetDayAndYear(std::string_view first, std::string_view second) {
    if (first.size() <= 2) std::swap(first, second);
    if (first.size() <= 2) ThrowSyntaxError();
    year_ = ConvertDigits(first);
    day_ = ConvertDigits(second);
  }

  // Parses the rest of Y-M-D or M/D/Y, after the first separator.
  void ParseNumericDate(std::string_view first, char separator) {
    const std::string_view second = ConsumeDigits();
    if (!ConsumeCharacter(rest_, separator)) ThrowSyntaxError();
    const std::string_view third = ConsumeDigits();
    // After a year, three digits are a day of the year.
    if (second.size() > 2) ThrowSyntaxError();
    const bool is_year_first = first.size() > 2;
    month_ = ConvertDigits(is_year_first ? second : first);
    SetDayAndYear(is_year_first ? first : second, third);
    CheckEndOfField({&separator, 1});
  }

  void ParseDate() {
    const std::string_view first = ConsumeWhile(rest_, IsDigit);
    if (first.size() == 8) {
      year_ = ConvertDigits(first.substr(0, 4));
      month_ = ConvertDigits(first.substr(4, 2));
      day_ = ConvertDigits(first.substr(6));
      return CheckEndOfField("-");
    }
    std::string_view after_first = rest_;
    if (first.empty()) ConsumeWhile(after_first, absl::ascii_isalpha);
    if (!after_first.starts_with('-') && !after_first.starts_with('/')) {
      ConsumeWhile(rest_, IsSpace);
      return ParseSeparatedDateWithMonthName(first);
    }
    const char separator = after_first.front();
    if (!first.empty()) rest_.remove_prefix(1);
    if (!first.empty() && !rest_.empty() && IsDigit(rest_.front())) return ParseNumericDate(first, separator);
    ParseJoinedDateWithMonthName(first, separator);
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
      if (std::exchange(has_era_, true)) ThrowSyntaxError();
      is_before_christ_ = EqualsIgnoringCase(word, "bc");
    } else if (EqualsIgnoringCase(word, "am") || EqualsIgnoringCase(word, "pm")) {
      if (std::exchange(has_meridiem_, true)) ThrowSyntaxError();
      if (hour_ > 12) ThrowFieldOverflow();
      hour_ = hour_ % 12 + (EqualsIgnoringCase(word, "pm") ? 12 : 0);
    } else {
      // In PostgreSQL an abbreviation such as CET is a fixed offset, unlike the IANA zone of that name.
      const bool is_name = word.find('/') != std::string_view::npos;
      if ((!is_name && !IsUtcName(word)) || std::exchange(has_zone_, true)) ThrowSyntaxError();
      time_zone_ = is_name ? TimeZone::Load(word) : TimeZone();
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
      value -=
          (offset_seconds_ ? *offset_seconds_ : time_zone_.FindLocalOffset(absl::CivilSecond(day) + GetSecondOfDay())) *
          kMicrosecondsPerSecond;
    }
    return CheckFiniteDatetime(type_, value);
  }

  const TypeId type_;
  const std::string_view text_;
  std::string_view rest_;
  TimeZone time_zone_;
  bool has_zone_ = false;
  bool has_era_ = false;
  bool has_meridiem_ = false;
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

int64_t ParseDatetime(TypeId type, std::string_view text, const TimeZone& time_zone) {
  return DatetimeParser(type, text, time_zone).Parse();
}

}  // namespace hexad::sql
