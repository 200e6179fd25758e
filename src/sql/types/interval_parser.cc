// The text forms of an interval: "1 year 2 mons 3 days 04:05:06", "@ 1.5 hours ago", "1-2 3 4:05" and "P1Y2M3DT4H".
#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <optional>
#include <ranges>
#include <vector>

#include "absl/strings/ascii.h"
#include "sql/parser/syntax.h"
#include "sql/types/conversion.h"
#include "sql/types/datetime.h"
#include "sql/types/interval.h"

namespace hexad::sql {
namespace {

constexpr size_t kMaxTokenCount = 25;
// Only this many letters of a unit's name count.
constexpr size_t kSignificantLetterCount = 10;

enum UnitIndex : uint8_t { kMicrosecond, kMillisecond, kSecond, kMinute, kHour, kDay, kWeek, kMonth, kYear };

// Exactly one of the sizes is not zero.
struct Unit {
  // Each between spaces.
  std::string_view names;
  int64_t microseconds = 0;
  int32_t days = 0;
  int32_t months = 0;
};

// In the order of UnitIndex.
constexpr auto kUnits = std::to_array<Unit>({
    {.names = " microsecon us usec usecond useconds usecs ", .microseconds = 1},
    {.names = " millisecon ms msec msecond mseconds msecs ", .microseconds = 1000},
    {.names = " s sec second seconds secs ", .microseconds = kMicrosecondsPerSecond},
    {.names = " m min mins minute minutes ", .microseconds = kMicrosecondsPerMinute},
    {.names = " h hour hours hr hrs ", .microseconds = kMicrosecondsPerHour},
    {.names = " d day days ", .days = 1},
    {.names = " w week weeks ", .days = 7},
    {.names = " mon mons month months ", .months = 1},
    {.names = " y year years yr yrs ", .months = kMonthsPerYear},
    {.names = " dec decade decades decs ", .months = 10 * kMonthsPerYear},
    {.names = " c cent centuries century ", .months = 100 * kMonthsPerYear},
    {.names = " mil millennia millennium mils ", .months = 1000 * kMonthsPerYear},
});

// Sets of units, as bits.
constexpr uint32_t kSecondUnits = 1 << kMicrosecond | 1 << kMillisecond | 1 << kSecond;
constexpr uint32_t kTimeUnits = kSecondUnits | 1 << kMinute | 1 << kHour;

// Both parts have the number's sign.
struct Number {
  int64_t whole = 0;
  double fraction = 0;
};

bool IsLetter(char character) { return absl::ascii_isalpha(character); }

UnitIndex GetDefaultUnit(int32_t modifier) {
  switch (GetLastField(modifier)) {
    case IntervalField::kYear:
      return kYear;
    case IntervalField::kMonth:
      return kMonth;
    case IntervalField::kDay:
      return kDay;
    case IntervalField::kHour:
      return kHour;
    case IntervalField::kMinute:
      return kMinute;
    default:
      return kSecond;
  }
}

class IntervalParser {
 public:
  IntervalParser(std::string_view text, int32_t modifier) : text_(text), modifier_(modifier) {}

  Interval Parse() {
    text_.starts_with('P') ? ParseIsoForm() : ParseTokens();
    const int sign = is_ago_ ? -1 : 1;
    CheckFields(sign);
    return MakeInterval(sign * microseconds_, sign * days_, sign * (years_ * kMonthsPerYear + months_));
  }

 private:
  [[noreturn]] void ThrowInvalidFormat() const {
    throw Error(sql_state::kInvalidDatetimeFormat, "invalid input syntax for type interval: {}", QuoteInput(text_));
  }
  [[noreturn]] void ThrowFieldOverflow() const {
    throw Error(sql_state::kIntervalFieldOverflow, "interval field value out of range: {}", QuoteInput(text_));
  }

  void CheckFields(int sign = 1) const {
    const auto fits = [sign](__int128 field, __int128 limit) {
      return sign * field >= -limit - 1 && sign * field <= limit;
    };
    if (!fits(microseconds_, INT64_MAX) || !fits(days_, INT32_MAX) || !fits(months_, INT32_MAX) ||
        !fits(years_, INT32_MAX)) {
      ThrowFieldOverflow();
    }
  }

  void AddFractionalTime(double microseconds) {
    const double whole = std::trunc(microseconds);
    microseconds_ += static_cast<int64_t>(std::abs(microseconds - whole) > 0.5 ? std::round(microseconds) : whole);
  }

  void AddFractionalDays(double days) {
    days_ += static_cast<int64_t>(days);
    AddFractionalTime((days - std::trunc(days)) * kMicrosecondsPerDay);
  }

  void AddAmount(Number number, size_t unit_index) {
    const Unit& unit = kUnits[unit_index];
    const __int128 whole = number.whole;
    if (unit.microseconds != 0) {
      microseconds_ += whole * unit.microseconds;
      AddFractionalTime(number.fraction * static_cast<double>(unit.microseconds));
    } else if (unit.days != 0) {
      days_ += whole * unit.days;
      AddFractionalDays(number.fraction * unit.days);
    } else if (unit_index == kMonth) {
      months_ += whole;
      AddFractionalDays(number.fraction * kDaysPerMonth);
    } else {
      const int32_t years = unit.months / kMonthsPerYear;
      years_ += whole * years;
      months_ += static_cast<int64_t>(std::rint(number.fraction * years * kMonthsPerYear));
    }
    CheckFields();
  }

  // Words are in lower case, and a sign is joined to its number.
  [[nodiscard]] std::vector<std::string> SplitTokens() const {
    std::vector<std::string> tokens;
    for (std::string_view rest = text_; !rest.empty();) {
      const char first = rest.front();
      std::string token;
      if (IsLetter(first)) {
        token = ConvertToLowerCase(ConsumeWhile(rest, IsLetter));
        if (StartsWithAny(rest, "-/.")) ThrowInvalidFormat();
      } else if (IsDigit(first) || first == '.' || first == '+' || first == '-') {
        if (first == '+' || first == '-') {
          rest = TrimSpaces(rest.substr(1));
          if (rest.empty() || !IsDigit(rest.front())) ThrowInvalidFormat();
          token = first;
        }
        // Only a signed number or a time continues with a colon.
        const bool has_colons = !token.empty() || rest.find_first_not_of("0123456789") == rest.find(':');
        token += ConsumeWhile(rest, [has_colons](char byte) {
          return IsDigit(byte) || (byte == ':' && has_colons) || byte == '.' || byte == '-' || byte == '/';
        });
      } else if (IsSpace(first) || absl::ascii_ispunct(first)) {
        rest.remove_prefix(1);
        continue;
      }
      if (token.empty() || tokens.size() == kMaxTokenCount) ThrowInvalidFormat();
      tokens.push_back(std::move(token));
    }
    return tokens;
  }

  // No digits give zero.
  int64_t ConsumeInteger(std::string_view& rest) const {
    ConsumeCharacter(rest, '+');
    int64_t integer = 0;
    const auto [end, error] = std::from_chars(rest.begin(), rest.end(), integer);
    if (error == std::errc::result_out_of_range) ThrowFieldOverflow();
    rest = {end, rest.end()};
    return integer;
  }

  // `rest` is empty, or a point and digits.
  [[nodiscard]] double ParseFraction(std::string_view rest) const {
    double fraction = 0;
    if (rest.empty() || rest == ".") return fraction;
    if (rest.front() != '.' || std::from_chars(rest.begin(), rest.end(), fraction).ptr != rest.end())
      ThrowInvalidFormat();
    return fraction;
  }

  // H:M, H:M:S[.F] or M:S.F, with an optional sign.
  void AddTime(std::string_view token) {
    const bool has_sign = StartsWithAny(token, "+-");
    const int sign = ConsumeCharacter(token, '-') ? -1 : 1;
    std::vector<int64_t> parts = {ConsumeInteger(token)};
    while (parts.size() < 3 && ConsumeCharacter(token, ':')) parts.push_back(ConsumeInteger(token));
    if (parts.size() == 1) ThrowInvalidFormat();
    const bool starts_with_minutes = !token.empty() || (GetFirstField(modifier_) == IntervalField::kMinute &&
                                                        GetLastField(modifier_) == IntervalField::kSecond);
    const auto fraction = static_cast<int64_t>(std::rint(ParseFraction(token) * kMicrosecondsPerSecond));
    if (parts.size() == 2) parts.insert(starts_with_minutes ? parts.begin() : parts.end(), 0);
    if (parts[1] < 0 || parts[1] > 59 || parts[2] < 0 || parts[2] > 60)
      has_sign ? ThrowInvalidFormat() : ThrowFieldOverflow();
    microseconds_ +=
        sign * (((__int128{parts[0]} * 60 + parts[1]) * 60 + parts[2]) * kMicrosecondsPerSecond + fraction);
    CheckFields();
  }

  // Returns the units that the token has set. Y-M sets `unit` to months.
  uint32_t AddNumber(std::string_view token, size_t& unit) {
    const int sign = token.starts_with('-') ? -1 : 1;
    Number number{.whole = ConsumeInteger(token)};
    if (ConsumeCharacter(token, '-')) {
      const int64_t months = ConsumeInteger(token);
      if (months < 0 || months >= kMonthsPerYear || !std::in_range<int32_t>(number.whole)) ThrowFieldOverflow();
      if (!token.empty()) ThrowInvalidFormat();
      number.whole = number.whole * kMonthsPerYear + sign * months;
      unit = kMonth;
    }
    number.fraction = sign * ParseFraction(token);
    if (unit == kUnits.size()) ThrowInvalidFormat();
    AddAmount(number, unit);
    return unit == kSecond && number.fraction != 0 ? kSecondUnits : 1U << unit;
  }

  // From the last token, because a unit follows its number, and a number before a time counts days.
  void ParseTokens() {
    const std::vector<std::string> tokens = SplitTokens();
    size_t unit = GetDefaultUnit(modifier_);
    uint32_t seen_units = 0;
    for (const std::string& token : std::views::reverse(tokens)) {
      uint32_t new_units = 0;
      if (IsLetter(token.front())) {
        const std::string name = fmt::format(" {} ", token.substr(0, kSignificantLetterCount));
        const auto has_name = [&name](const Unit& candidate) {
          return candidate.names.find(name) != std::string_view::npos;
        };
        unit = std::ranges::find_if(kUnits, has_name) - kUnits.begin();
        if (unit == kUnits.size() && token != "ago") ThrowInvalidFormat();
        is_ago_ |= token == "ago";
      } else if (token.find(':') != std::string::npos) {
        AddTime(token);
        new_units = kTimeUnits;
        unit = kDay;
      } else {
        new_units = AddNumber(token, unit);
        if (unit == kHour) unit = kDay;
      }
      if ((seen_units & new_units) != 0) ThrowInvalidFormat();
      seen_units |= new_units;
    }
    if (seen_units == 0) ThrowInvalidFormat();
  }

  Number ConsumeIsoNumber(std::string_view& rest) const {
    double number = 0;
    const auto [end, error] = std::from_chars(rest.begin(), rest.end(), number);
    if (error != std::errc() || IsLetter(rest.front())) ThrowInvalidFormat();
    if (!(std::abs(number) <= 1e15)) ThrowFieldOverflow();
    rest = {end, rest.end()};
    return {static_cast<int64_t>(number), number - std::trunc(number)};
  }

  // Either numbers that are each followed by one of `designators`, or numbers with `separator` between them.
  void ParseIsoPart(std::string_view part, std::string_view designators, std::span<const UnitIndex> units,
                    char separator) {
    const bool has_designators = part.find_first_of(designators) != std::string_view::npos;
    const size_t basic_size = separator == '-' ? 8 : 6;
    if (part.size() == basic_size && std::ranges::all_of(part, IsDigit)) {
      const int64_t digits = ConvertDigits(part);
      AddAmount({digits / 10'000}, units[0]);
      AddAmount({digits / 100 % 100}, units[1]);
      return AddAmount({digits % 100}, units[2]);
    }
    for (size_t index = 0; !part.empty(); ++index) {
      if (!has_designators && index > 0 && (index == 3 || !ConsumeCharacter(part, separator))) ThrowInvalidFormat();
      const Number number = ConsumeIsoNumber(part);
      if (has_designators) {
        index = part.empty() ? std::string_view::npos : designators.find(part.front());
        if (index == std::string_view::npos) ThrowInvalidFormat();
        part.remove_prefix(1);
      }
      AddAmount(number, units[index]);
    }
  }

  void ParseIsoForm() {
    if (text_.size() == 1) ThrowInvalidFormat();
    const size_t time_start = std::min(text_.find('T'), text_.size());
    ParseIsoPart(text_.substr(1, time_start - 1), "YMDW", std::array{kYear, kMonth, kDay, kWeek}, '-');
    if (time_start < text_.size())
      ParseIsoPart(text_.substr(time_start + 1), "HMS", std::array{kHour, kMinute, kSecond}, ':');
  }

  std::string_view text_;
  int32_t modifier_;
  bool is_ago_ = false;
  __int128 microseconds_ = 0;
  __int128 days_ = 0;
  __int128 months_ = 0;
  __int128 years_ = 0;
};

}  // namespace

Interval ParseInterval(std::string_view text, int32_t modifier) { return IntervalParser(text, modifier).Parse(); }

}  // namespace hexad::sql
