// to_char of numbers, to_date and to_timestamp. PostgreSQL's rarer patterns, and its guesses at input that differs from
// the template, are refused.
#include <array>
#include <charconv>

#include "absl/strings/str_replace.h"
#include "sql/functions/registry.h"
#include "sql/parser/syntax.h"
#include "sql/types/conversion.h"
#include "sql/types/datetime.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"

namespace hexad::sql {
namespace {

using enum TypeId;

// Digits 9 and 0 with group separators, an optional decimal point and more digits, after an optional FM.
struct NumberTemplate {
  explicit NumberTemplate(std::string_view text) {
    is_padded = !text.starts_with("FM");
    const std::string pattern =
        absl::StrReplaceAll(std::string(text.substr(is_padded ? 0 : 2)), {{"G", ","}, {"D", "."}});
    const size_t point = pattern.find('.');
    whole_part = pattern.substr(0, point);
    if (point != std::string::npos) fraction = pattern.substr(point + 1);
    RejectFeatureIf(whole_part.empty() || whole_part.front() == ',' || pattern.size() > kMaxNumericDigits ||
                        whole_part.find_first_not_of("90,") != std::string::npos ||
                        fraction.find_first_not_of("90") != std::string::npos || pattern.ends_with('.'),
                    "a number template other than FM, 9, 0, G, D, comma and period");
  }

  bool is_padded;
  std::string whole_part;
  std::string fraction;
};

void CheckNumberTemplate(const Expression& call) {
  if (const std::string* text = FindConstantText(call, 1)) static_cast<void>(NumberTemplate(*text));
}

Value FormatNumber(const Arguments& arguments) {
  const auto [is_padded, whole_part, fraction] = NumberTemplate(arguments.GetText(1));
  std::string text;
  AppendNumericText(RoundNumeric(ParseNumeric(arguments.FormatText(0)), static_cast<int32_t>(fraction.size())), text);
  std::string_view digits = text;
  const bool is_negative = ConsumeCharacter(digits, '-');
  std::string decimals(fraction.empty() ? "" : digits.substr(digits.find('.') + 1));
  std::string whole_digits(digits.substr(0, digits.find('.')));
  if (whole_digits == "0" && !fraction.empty()) whole_digits.clear();
  const auto width = static_cast<size_t>(std::ranges::count_if(whole_part, IsDigit));
  if (whole_digits.size() > width) {
    whole_digits.assign(width, '#');
    decimals.assign(decimals.size(), '#');
  }

  std::string result;
  for (size_t remaining_count = width; const char symbol : whole_part) {
    if (symbol == ',') {
      if (!result.empty()) result += symbol;
    } else if (remaining_count-- <= whole_digits.size()) {
      result += whole_digits[whole_digits.size() - remaining_count - 1];
    } else if (symbol == '0' || !result.empty()) {
      result += '0';
    }
  }
  const size_t padding = whole_part.size() - result.size() + (is_negative ? 0 : 1);
  if (!is_padded) {
    while (decimals.ends_with('0') && decimals.size() > fraction.rfind('0') + 1) decimals.pop_back();
    if (result.empty() && decimals.empty()) result = "0";
  }
  return fmt::format("{}{}{}{}{}", std::string(is_padded ? padding : 0, ' '), is_negative ? "-" : "", result,
                     fraction.empty() ? "" : ".", decimals);
}

struct InputPattern {
  std::string_view name;
  size_t width;
  int min_value;
  int max_value;
};

// In the order of the arguments of absl::CivilSecond.
constexpr auto kInputPatterns = std::to_array<InputPattern>(
    {{"YYYY", 4, 1, 9999}, {"MM", 2, 1, 12}, {"DD", 2, 1, 31}, {"HH24", 2, 0, 23}, {"MI", 2, 0, 59}, {"SS", 2, 0, 59}});

bool IsSeparator(char symbol) { return std::string_view(" -/.:,").find(symbol) != std::string_view::npos; }

// Each item is an index into kInputPatterns, or std::nullopt for a separator.
std::vector<std::optional<size_t>> ParseInputTemplate(std::string_view text) {
  std::vector<std::optional<size_t>> items;
  while (!text.empty()) {
    const auto* pattern = std::ranges::find_if(kInputPatterns, [text](const InputPattern& item) {
      return text.starts_with(item.name) || text.starts_with(ConvertToLowerCase(item.name));
    });
    const bool is_separator = pattern == kInputPatterns.end();
    const auto item = is_separator ? std::nullopt : std::optional<size_t>(pattern - kInputPatterns.begin());
    RejectFeatureIf(is_separator ? !IsSeparator(text.front()) || items.empty() || !items.back()
                                 : std::ranges::count(items, item) > 0,
                    "a template other than YYYY, MM, DD, HH24, MI and SS, each at most once, with single separators,");
    items.push_back(item);
    text.remove_prefix(is_separator ? 1 : pattern->name.size());
  }
  RejectFeatureIf(std::ranges::count(items, std::optional<size_t>(0)) == 0, "a template without YYYY");
  return items;
}

void CheckInputTemplate(const Expression& call) {
  if (const std::string* text = FindConstantText(call, 1)) ParseInputTemplate(*text);
}

Value ParseWithTemplate(const Arguments& arguments) {
  constexpr std::string_view kMismatch = "text that does not follow its template exactly";
  const std::vector<std::optional<size_t>> items = ParseInputTemplate(arguments.GetText(1));
  std::array<int, kInputPatterns.size()> fields = {1, 1, 1, 0, 0, 0};
  std::string_view text = arguments.GetText(0);
  bool is_in_range = true;
  for (size_t index = 0; index < items.size(); ++index) {
    RejectFeatureIf(text.empty() || !(items[index] ? IsDigit(text.front()) : IsSeparator(text.front())), kMismatch);
    size_t size = 1;
    if (items[index]) {
      const InputPattern& pattern = kInputPatterns[*items[index]];
      int& field = fields[*items[index]];
      const std::string digits(text.substr(0, pattern.width));
      size = std::from_chars(digits.data(), digits.data() + digits.size(), field).ptr - digits.data();
      const bool is_delimited = index + 1 == items.size() || !items[index + 1];
      RejectFeatureIf((size < pattern.width && !is_delimited) || field < pattern.min_value, kMismatch);
      is_in_range &= field <= pattern.max_value;
    }
    text.remove_prefix(size);
  }
  RejectFeatureIf(!text.empty(), kMismatch);
  const absl::CivilSecond time(fields[0], fields[1], fields[2], fields[3], fields[4], fields[5]);
  if (!is_in_range || time.day() != fields[2]) {
    throw Error(sql_state::kDatetimeFieldOverflow, "date/time field value out of range: {}",
                QuoteInput(arguments.GetText(0)));
  }
  const int64_t timestamp = (time - absl::CivilSecond(kEpochDay)) * kMicrosecondsPerSecond;
  return CastDatetime(kTimestamp, arguments.GetResultType(), timestamp, arguments.context.GetTimeZone());
}

}  // namespace

void AddTemplateFunctions(FunctionList& list) {
  for (const TypeId type : {kInt4, kInt8, kNumeric}) {
    list.push_back({"to_char", {type, kText}, kText, FormatNumber, Volatility::kStable});
    list.back().check_constants = CheckNumberTemplate;
  }
  for (const auto& [name, type] : {std::pair("to_date", kDate), std::pair("to_timestamp", kTimestampTz)}) {
    list.push_back({name, {kText, kText}, type, ParseWithTemplate, Volatility::kStable});
    list.back().check_constants = CheckInputTemplate;
  }
}

}  // namespace hexad::sql
