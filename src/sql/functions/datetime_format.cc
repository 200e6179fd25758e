// The templates of to_char.
#include <algorithm>
#include <array>

#include "absl/strings/ascii.h"
#include "sql/functions/datetime_fields.h"
#include "sql/parser/syntax.h"
#include "sql/types/datetime.h"
#include "sql/types/text.h"

namespace hexad::sql {
namespace {

constexpr auto kMonthNames =
    std::to_array<std::string_view>({"January", "February", "March", "April", "May", "June", "July", "August",
                                     "September", "October", "November", "December"});
constexpr auto kDayNames =
    std::to_array<std::string_view>({"Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"});
// PostgreSQL's other patterns, except those that a supported one starts with.
constexpr auto kUnsupportedPatterns = std::to_array<std::string_view>(
    {"A.D.", "A.M.", "AD", "B.C.", "BC", "CC", "FX", "IDDD", "IYY", "J", "P.M.", "RM", "TM", "Y,YYY"});

struct NumberPattern {
  std::string_view name;
  int64_t value;
  int width;
  // FM does not remove its leading zeros.
  bool is_fraction = false;
};

// A pattern is written in upper case or in lower case.
bool ConsumePattern(std::string_view& format, std::string_view name) {
  if (!format.starts_with(name) && !format.starts_with(ConvertToLowerCase(name))) return false;
  format.remove_prefix(name.size());
  return true;
}

// Appends `word` in the case in which the template spells `name`.
bool TryAppendWord(std::string_view& format, std::string_view name, std::string word, size_t width,
                   std::string& output) {
  const std::string capitalized_name = name.front() + ConvertToLowerCase(name.substr(1));
  if (format.starts_with(name)) {
    absl::AsciiStrToUpper(&word);
  } else if (format.starts_with(ConvertToLowerCase(name))) {
    absl::AsciiStrToLower(&word);
  } else if (name.ends_with('M') || !format.starts_with(capitalized_name)) {
    return false;
  }
  format.remove_prefix(name.size());
  output += fmt::format("{:<{}}", word, width);
  return true;
}

bool TryAppendName(std::string_view& format, const LocalTime& local, bool is_padded, std::string& output) {
  const std::string month(kMonthNames[local.time.month() - 1]);
  const std::string day(kDayNames[local.GetIsoWeekday() - 1]);
  const std::string meridiem = local.time.hour() < 12 ? "AM" : "PM";
  const size_t width = is_padded ? 9 : 1;
  return TryAppendWord(format, "MONTH", month, width, output) || TryAppendWord(format, "DAY", day, width, output) ||
         TryAppendWord(format, "MON", month.substr(0, 3), 1, output) ||
         TryAppendWord(format, "DY", day.substr(0, 3), 1, output) || TryAppendWord(format, "AM", meridiem, 1, output) ||
         TryAppendWord(format, "PM", meridiem, 1, output);
}

bool TryAppendNumber(std::string_view& format, const LocalTime& local, bool is_padded, std::string& output) {
  const absl::CivilSecond& time = local.time;
  const int64_t year = std::abs(SkipYearZero(time.year()));
  const int64_t hour = (time.hour() + 11) % 12 + 1;
  const int64_t second_of_day = time - absl::CivilSecond(local.GetDay());
  const int64_t fraction = local.microseconds;
  // A name precedes the names that it starts with.
  // clang-format off
  const auto patterns = std::to_array<NumberPattern>({
      {"YYYY", year, 4}, {"YYY", year % 1000, 3}, {"YY", year % 100, 2}, {"Y", year % 10, 1},
      {"IYYY", std::abs(SkipYearZero(local.GetThursday().year())), 4}, {"IW", local.GetIsoWeek(), 2},
      {"ID", local.GetIsoWeekday(), 1}, {"Q", (time.month() + 2) / 3, 1}, {"MM", time.month(), 2},
      {"WW", (absl::GetYearDay(time) + 6) / 7, 2}, {"W", (time.day() + 6) / 7, 1},
      {"DDD", absl::GetYearDay(time), 3}, {"DD", time.day(), 2}, {"D", local.GetIsoWeekday() % 7 + 1, 1},
      {"HH24", time.hour(), 2}, {"HH12", hour, 2}, {"HH", hour, 2}, {"MI", time.minute(), 2},
      {"SSSSS", second_of_day, 1}, {"SSSS", second_of_day, 1}, {"SS", time.second(), 2},
      {"MS", fraction / 1000, 3, true}, {"US", fraction, 6, true}, {"FF1", fraction / 100'000, 1, true},
      {"FF2", fraction / 10'000, 2, true}, {"FF3", fraction / 1000, 3, true}, {"FF4", fraction / 100, 4, true},
      {"FF5", fraction / 10, 5, true}, {"FF6", fraction, 6, true},
      {"TZM", std::abs(local.offset_seconds) / 60 % 60, 2, true},
  });
  // clang-format on
  return std::ranges::any_of(patterns, [&](const NumberPattern& pattern) {
    if (!ConsumePattern(format, pattern.name)) return false;
    output += fmt::format("{:0{}}", pattern.value, is_padded || pattern.is_fraction ? pattern.width : 1);
    return true;
  });
}

bool TryAppendOffset(std::string_view& format, const LocalTime& local, bool is_padded, std::string& output) {
  const bool is_hour = ConsumePattern(format, "TZH");
  if (!is_hour && !ConsumePattern(format, "OF")) return false;
  const int64_t minutes = std::abs(local.offset_seconds) / 60;
  output += fmt::format("{}{:0{}}", local.offset_seconds < 0 ? '-' : '+', minutes / 60, is_padded || is_hour ? 2 : 1);
  if (!is_hour && minutes % 60 != 0) output += fmt::format(":{:02}", minutes % 60);
  return true;
}

void RejectPattern(std::string_view format, std::string_view name) {
  if (ConsumePattern(format, name)) RejectFeature(fmt::format("template pattern {} of to_char", name));
}

// `format` follows the opening quote.
void AppendQuotedText(std::string_view& format, std::string& output) {
  for (; !format.empty() && format.front() != '"'; format.remove_prefix(1)) {
    if (format.front() == '\\' && format.size() > 1) format.remove_prefix(1);
    output += format.front();
  }
  format.remove_prefix(std::min<size_t>(format.size(), 1));
}

}  // namespace

std::string FormatLocalTime(const LocalTime& local, std::string_view format) {
  std::string output;
  while (!format.empty()) {
    CheckValueSize(output.size());
    const bool is_padded = !ConsumePattern(format, "FM");
    if (format.empty()) break;
    if (absl::ascii_isalpha(format.front())) {
      if (std::string_view rest = format; !ConsumePattern(rest, "IYYY")) {
        for (const std::string_view name : kUnsupportedPatterns) RejectPattern(format, name);
      }
      if (TryAppendName(format, local, is_padded, output) || TryAppendNumber(format, local, is_padded, output) ||
          TryAppendOffset(format, local, is_padded, output)) {
        for (const std::string_view suffix : {"TH", "SP"}) RejectPattern(format, suffix);
        continue;
      }
      for (const std::string_view name : {"I", "TZ"}) RejectPattern(format, name);
    }
    if (format.front() == '"') {
      format.remove_prefix(1);
      AppendQuotedText(format, output);
      continue;
    }
    if (format.starts_with("\\\"")) format.remove_prefix(1);
    output += format.front();
    format.remove_prefix(1);
  }
  return output;
}

}  // namespace hexad::sql
