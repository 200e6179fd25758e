// LIKE and regular expressions. RE2 matches in linear time, so backreferences and lookaround are refused.
#include <re2/re2.h>

#include <array>

#include "absl/strings/ascii.h"
#include "sql/functions/characters.h"
#include "sql/functions/registry.h"
#include "sql/parser/syntax.h"
#include "sql/types/array.h"
#include "sql/types/conversion.h"
#include "sql/types/text.h"

namespace hexad::sql {
namespace {

using enum TypeId;

constexpr char kInvalidRegularExpression[] = "2201B";
// A match cannot be interrupted, and takes time in proportion to the product of the two sizes at worst.
constexpr size_t kMaxMatchSteps = size_t{1} << 28;
// Each step also copies the extents of the parenthesized parts.
constexpr size_t kFreeGroupCount = 10;

[[noreturn]] void ThrowMatchTooComplex() {
  throw Error(sql_state::kProgramLimitExceeded, "pattern match exceeds the limit of {} steps", kMaxMatchSteps);
}

// After a mismatch, only the last % needs to consume one more character.
bool MatchesLike(std::string_view text, std::string_view pattern, bool ignores_case) {
  std::optional<std::string_view> retry_pattern;
  std::string_view retry_text;
  for (size_t step_count = 0; !text.empty(); ++step_count) {
    if (step_count == kMaxMatchSteps) ThrowMatchTooComplex();
    if (ConsumeCharacter(pattern, '%')) {
      if (pattern.empty()) return true;
      retry_pattern = pattern;
      retry_text = text;
      continue;
    }
    if (ConsumeCharacter(pattern, '_')) {
      TakeCharacter(text);
      continue;
    }
    if (ConsumeCharacter(pattern, '\\') && pattern.empty()) {
      throw Error(sql_state::kInvalidEscapeSequence, "LIKE pattern must not end with escape character");
    }
    if (!pattern.empty() &&
        (ignores_case ? absl::ascii_tolower(text[0]) == absl::ascii_tolower(pattern[0]) : text[0] == pattern[0])) {
      text.remove_prefix(1);
      pattern.remove_prefix(1);
    } else if (retry_pattern) {
      TakeCharacter(retry_text);
      text = retry_text;
      pattern = *retry_pattern;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('%') == std::string_view::npos;
}

template <bool IgnoresCase, bool Expected>
Value ApplyLike(const Arguments& arguments) {
  return ConvertBoolean(MatchesLike(arguments.GetText(0), arguments.GetText(1), IgnoresCase) == Expected);
}

// Rewrites the pattern of LIKE ... ESCAPE to use the backslash.
Value ReplaceEscapeCharacter(const Arguments& arguments) {
  const std::string_view escape = arguments.GetText(1);
  if (CountCharacters(escape) > 1)
    throw Error(sql_state::kInvalidEscapeSequence, "escape string must be empty or one character");
  std::string result;
  bool is_escaped = false;
  for (std::string_view pattern = arguments.GetText(0); !pattern.empty();) {
    const std::string_view character = TakeCharacter(pattern);
    const bool was_escaped = std::exchange(is_escaped, !is_escaped && character == escape);
    result += is_escaped ? "\\" : character == "\\" && !was_escaped ? "\\\\" : character;
  }
  CheckValueSize(result.size());
  return result;
}

// `letter` follows a backslash.
std::string TranslateEscape(char letter, bool is_in_brackets) {
  if (letter == 's') return is_in_brackets ? "[:space:]" : "[[:space:]]";
  if (letter == 'S') return is_in_brackets ? "[:^space:]" : "[^[:space:]]";
  if (!is_in_brackets && (letter == 'y' || letter == 'Y')) return letter == 'y' ? "\\b" : "\\B";
  if (!is_in_brackets && (letter == 'A' || letter == 'Z')) return letter == 'A' ? "\\A" : "\\z";
  if (absl::ascii_isalnum(letter) && std::string_view("dDwWafnrtv").find(letter) == std::string_view::npos) {
    RejectFeature(fmt::format("\\{} in a regular expression", letter));
  }
  return absl::ascii_isascii(letter) ? std::string{'\\', letter} : std::string{letter};
}

struct RegexOptions {
  bool ignores_case = false;
  // The caller uses the extent of the match, which for a non-greedy quantifier follows other rules in PostgreSQL.
  bool needs_extent = false;

  bool operator==(const RegexOptions&) const = default;
};

// From PostgreSQL's syntax to RE2's.
std::string TranslateRegex(std::string_view pattern, RegexOptions options) {
  RejectFeatureIf(pattern.starts_with("***"), "a director prefix in a regular expression");
  std::string result;
  if (pattern.starts_with("(?i)")) {
    result = "(?i)";
    options.ignores_case = true;
    pattern.remove_prefix(result.size());
  }
  RejectFeatureIf(options.ignores_case && !std::ranges::all_of(pattern, absl::ascii_isascii),
                  "a case-insensitive regular expression with characters other than ASCII");
  // Of the first item in the open brackets.
  std::optional<size_t> bracket_start;
  for (size_t index = 0; index < pattern.size(); ++index) {
    const std::string_view rest = pattern.substr(index);
    if (rest[0] == '\\' && rest.size() > 1) {
      result += TranslateEscape(pattern[++index], bracket_start.has_value());
      continue;
    }
    size_t size = 1;
    if (bracket_start) {
      RejectFeatureIf(
          rest.starts_with("[.") || rest.starts_with("[=") || rest.starts_with("[:<") || rest.starts_with("[:>"),
          "a collating element or a word constraint in a regular expression");
      if (rest.starts_with("[:")) size = std::min(rest.find(":]"), rest.size() - 2) + 2;
      if (rest[0] == ']' && index > *bracket_start) bracket_start.reset();
    } else if (rest[0] == '[') {
      bracket_start = index + (rest.starts_with("[^") ? 2 : 1);
    } else if (rest.starts_with("(?")) {
      RejectFeatureIf(!rest.starts_with("(?:"), "lookaround or an embedded option in a regular expression");
      size = 3;
    } else if (options.needs_extent && StartsWithAny(rest, "*+?}") && rest.substr(1).starts_with('?')) {
      RejectFeature("a non-greedy quantifier in a function that returns or replaces the match");
    }
    result += rest.substr(0, size);
    index += size - 1;
  }
  return result;
}

// The result is valid until the thread's next call, so the caller must not suspend.
const RE2& CompileRegex(const std::string& pattern, RegexOptions options, size_t text_bytes) {
  struct Entry {
    std::string pattern;
    RegexOptions options;
    std::unique_ptr<RE2> regex;
  };
  constexpr size_t kCachedRegexCount = 8;
  constexpr int64_t kMaxRegexBytes = 1 << 20;
  thread_local std::array<Entry, kCachedRegexCount> cache;
  thread_local size_t compilation_count = 0;
  auto* entry = std::ranges::find_if(cache, [&](const Entry& item) {
    return item.regex != nullptr && item.options == options && item.pattern == pattern;
  });
  if (entry == cache.end()) {
    RE2::Options settings(RE2::Quiet);
    settings.set_max_mem(kMaxRegexBytes);
    settings.set_longest_match(true);
    settings.set_dot_nl(true);
    settings.set_case_sensitive(!options.ignores_case);
    auto regex = std::make_unique<RE2>(TranslateRegex(pattern, options), settings);
    if (!regex->ok()) {
      throw Error(kInvalidRegularExpression, "invalid regular expression: {}", TruncateText(regex->error(), 200));
    }
    entry = &cache[compilation_count++ % kCachedRegexCount];
    *entry = {pattern, options, std::move(regex)};
  }
  if (text_bytes * entry->regex->ProgramSize() > kMaxMatchSteps) ThrowMatchTooComplex();
  return *entry->regex;
}

template <bool IgnoresCase, bool NeedsExtent>
void CheckRegex(const Expression& call) {
  if (const std::string* pattern = FindConstantText(call, 1)) TranslateRegex(*pattern, {IgnoresCase, NeedsExtent});
}

template <bool IgnoresCase, bool Expected>
Value ApplyRegex(const Arguments& arguments) {
  const std::string& text = arguments.GetText(0);
  const RE2& regex = CompileRegex(arguments.GetText(1), {.ignores_case = IgnoresCase}, text.size());
  return ConvertBoolean(RE2::PartialMatch(text, regex) == Expected);
}

// The first parenthesized part of the match, or else all of it.
Value ExtractMatch(const Arguments& arguments) {
  const std::string& text = arguments.GetText(0);
  const RE2& regex = CompileRegex(arguments.GetText(1), {.needs_extent = true}, text.size());
  const int group = std::min(regex.NumberOfCapturingGroups(), 1);
  std::array<re2::StringPiece, 2> groups;
  if (!regex.Match(text, 0, text.size(), RE2::UNANCHORED, groups.data(), group + 1)) return {};
  return groups[group].data() == nullptr ? Value() : Value(std::string(groups[group]));
}

void CheckFlags(std::string_view flags) {
  RejectFeatureIf(flags.find_first_not_of("gi") != std::string_view::npos,
                  "a flag of a regular expression other than g and i");
}

template <size_t FlagsIndex>
void CheckRegexAndFlags(const Expression& call) {
  const std::string* const flags = FindConstantText(call, FlagsIndex);
  if (flags != nullptr) CheckFlags(*flags);
  const bool ignores_case = flags != nullptr && flags->find('i') != std::string::npos;
  ignores_case ? CheckRegex<true, true>(call) : CheckRegex<false, true>(call);
}

void AppendReplacement(std::string_view replacement, std::span<const re2::StringPiece> groups, std::string& output) {
  for (size_t index = 0; index < replacement.size(); ++index) {
    const char next = replacement[index] == '\\' && index + 1 < replacement.size() ? replacement[index + 1] : '\0';
    if (next == '&' || (next >= '1' && next <= '9')) {
      const size_t group = next == '&' ? 0 : next - '0';
      if (group < groups.size()) output += std::string_view(groups[group]);
      ++index;
    } else {
      output += replacement[next == '\\' ? ++index : index];
    }
    CheckValueSize(output.size());
  }
}

std::string_view GetFlags(const Arguments& arguments, size_t index) {
  const std::string_view flags = arguments.GetCount() > index ? arguments.GetText(index) : std::string_view();
  CheckFlags(flags);
  return flags;
}

bool IsGlobal(std::string_view flags) { return flags.find('g') != std::string_view::npos; }

// Passes the first match of argument 1 in argument 0, or every match, and then its parenthesized parts.
void VisitMatches(const Arguments& arguments, std::string_view flags, bool is_global,
                  absl::FunctionRef<void(std::span<const re2::StringPiece> groups)> visit) {
  const std::string_view text = arguments.GetText(0);
  const RegexOptions options{.ignores_case = flags.find('i') != std::string_view::npos, .needs_extent = true};
  std::vector<re2::StringPiece> groups;
  for (size_t offset = 0; offset <= text.size();) {
    const RE2& regex = CompileRegex(arguments.GetText(1), options, text.size());
    groups.resize(regex.NumberOfCapturingGroups() + 1);
    if (text.size() * regex.ProgramSize() * groups.size() > kMaxMatchSteps * kFreeGroupCount) ThrowMatchTooComplex();
    if (!regex.Match(text, offset, text.size(), RE2::UNANCHORED, groups.data(), static_cast<int>(groups.size()))) break;
    visit(groups);
    if (!is_global) break;
    offset = groups[0].data() - text.data() + groups[0].size();
    if (std::string_view rest = text.substr(offset); groups[0].empty()) {
      offset += rest.empty() ? 1 : TakeCharacter(rest).size();
    }
    arguments.context.transaction.CheckForInterruptAfterWait();
  }
}

Value ReplaceMatches(const Arguments& arguments) {
  const std::string_view flags = GetFlags(arguments, 3);
  std::string_view rest = arguments.GetText(0);
  std::string result;
  VisitMatches(arguments, flags, IsGlobal(flags), [&](std::span<const re2::StringPiece> groups) {
    const size_t start = groups[0].data() - rest.data();
    result += rest.substr(0, start);
    AppendReplacement(arguments.GetText(2), groups, result);
    rest.remove_prefix(start + groups[0].size());
  });
  result += rest;
  CheckValueSize(result.size());
  return result;
}

std::string_view GetFlagsWithoutGlobal(const Arguments& arguments) {
  const std::string_view flags = GetFlags(arguments, 2);
  if (!IsGlobal(flags)) return flags;
  throw Error(sql_state::kInvalidParameterValue, R"({}() does not support the "global" option)",
              GetFunction(arguments.call.detail).name);
}

// One array for each match.
std::vector<Value> ListMatches(const Arguments& arguments, std::string_view flags) {
  std::vector<Value> matches;
  size_t total_bytes = 0;
  VisitMatches(arguments, flags, IsGlobal(flags), [&](std::span<const re2::StringPiece> groups) {
    std::vector<Value> parts;
    for (const re2::StringPiece group : groups.subspan(groups.size() > 1 ? 1 : 0)) {
      CheckValueSize(total_bytes += sizeof(uint32_t) + group.size());
      parts.push_back(group.data() == nullptr ? Value() : Value(std::string(group)));
    }
    matches.push_back(EncodeArray(GetArrayType(kText), parts));
  });
  return matches;
}

Value FindFirstMatch(const Arguments& arguments) {
  std::vector<Value> matches = ListMatches(arguments, GetFlagsWithoutGlobal(arguments));
  return matches.empty() ? Value() : std::move(matches[0]);
}

std::unique_ptr<RowGenerator> GenerateMatches(const Arguments& arguments) {
  return GenerateValues(ListMatches(arguments, GetFlags(arguments, 2)));
}

// An empty match at either end, or right after another match, separates nothing.
std::vector<Value> SplitAtMatches(const Arguments& arguments) {
  std::string_view rest = arguments.GetText(0);
  std::vector<Value> parts;
  VisitMatches(arguments, GetFlagsWithoutGlobal(arguments), /*is_global=*/true,
               [&](std::span<const re2::StringPiece> groups) {
                 const size_t start = groups[0].data() - rest.data();
                 if (groups[0].empty() && (start == 0 || start == rest.size())) return;
                 CheckValueSize(parts.size() * sizeof(uint32_t));
                 parts.emplace_back(std::string(rest.substr(0, start)));
                 rest.remove_prefix(start + groups[0].size());
               });
  parts.emplace_back(std::string(rest));
  return parts;
}

Value SplitToArray(const Arguments& arguments) {
  return EncodeArray(arguments.GetResultType(), SplitAtMatches(arguments));
}

std::unique_ptr<RowGenerator> SplitToRows(const Arguments& arguments) {
  return GenerateValues(SplitAtMatches(arguments));
}

}  // namespace

void AddPatternFunctions(FunctionList& list) {
  const auto add_regex_function = [&list](Function function, decltype(Function::check_constants) check) {
    function.check_constants = check;
    list.push_back(std::move(function));
  };
  // A char(n) value is matched with its padding.
  for (const TypeId type : {kText, kChar, kName}) {
    list.push_back({"~~", {type, kText}, kBoolean, ApplyLike<false, true>});
    list.push_back({"!~~", {type, kText}, kBoolean, ApplyLike<false, false>});
    list.push_back({"~~*", {type, kText}, kBoolean, ApplyLike<true, true>});
    list.push_back({"!~~*", {type, kText}, kBoolean, ApplyLike<true, false>});
    add_regex_function({"~", {type, kText}, kBoolean, ApplyRegex<false, true>}, CheckRegex<false, false>);
    add_regex_function({"!~", {type, kText}, kBoolean, ApplyRegex<false, false>}, CheckRegex<false, false>);
    add_regex_function({"~*", {type, kText}, kBoolean, ApplyRegex<true, true>}, CheckRegex<true, false>);
    add_regex_function({"!~*", {type, kText}, kBoolean, ApplyRegex<true, false>}, CheckRegex<true, false>);
  }
  for (const char* name : {"~~", "!~~"}) list.push_back({name, {kBytea, kBytea}, kBoolean});
  list.push_back({"like_escape", {kText, kText}, kText, ReplaceEscapeCharacter});
  add_regex_function({"substring", {kText, kText}, kText, ExtractMatch}, CheckRegex<false, true>);
  list.push_back({"substring", {kText, kText, kText}, kText});
  add_regex_function({"regexp_replace", {kText, kText, kText}, kText, ReplaceMatches}, CheckRegexAndFlags<3>);
  add_regex_function({"regexp_replace", {kText, kText, kText, kText}, kText, ReplaceMatches}, CheckRegexAndFlags<3>);
  const TypeId array_type = GetArrayType(kText);
  for (const std::vector<TypeId>& types : {std::vector{kText, kText}, std::vector{kText, kText, kText}}) {
    add_regex_function({"regexp_match", types, array_type, FindFirstMatch}, CheckRegexAndFlags<2>);
    add_regex_function({"regexp_split_to_array", types, array_type, SplitToArray}, CheckRegexAndFlags<2>);
    add_regex_function({"regexp_matches", types, array_type}, CheckRegexAndFlags<2>);
    list.back().create_generator = GenerateMatches;
    add_regex_function({"regexp_split_to_table", types, kText}, CheckRegexAndFlags<2>);
    list.back().create_generator = SplitToRows;
  }
  for (const std::vector<TypeId>& types :
       {std::vector{kText, kText, kText, kInt4}, std::vector{kText, kText, kText, kInt4, kInt4},
        std::vector{kText, kText, kText, kInt4, kInt4, kText}}) {
    list.push_back({"regexp_replace", types, kText});
  }
}

}  // namespace hexad::sql
