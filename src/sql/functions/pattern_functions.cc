// LIKE and regular expressions. RE2 matches in linear time, so backreferences and lookaround are refused.
#include <re2/re2.h>

#include <array>

#include "absl/strings/ascii.h"
#include "sql/functions/characters.h"
#include "sql/functions/legacy_regex.h"
#include "sql/functions/regex_groups.h"
#include "sql/functions/registry.h"
#include "sql/parser/syntax.h"
#include "sql/types/array.h"
#include "sql/types/conversion.h"
#include "sql/types/text.h"

namespace hexad::sql {
namespace {

using enum TypeId;

// A match takes time in proportion to the product of the two sizes at worst, and one call of RE2 cannot be interrupted.
constexpr size_t kMaxMatchSteps = size_t{1} << 28;
constexpr size_t kStepsPerInterruptCheck = size_t{1} << 14;

// Limits the work of one match, and lets it be interrupted.
class StepCounter {
 public:
  explicit StepCounter(ExecutionContext& context) : context_(context) {}

  // Throws 54000 or 57014, and may yield.
  void AddSteps(size_t step_count) {
    step_count_ += step_count;
    if (step_count_ < next_check_count_) return;
    if (step_count_ > kMaxMatchSteps) {
      throw Error(sql_state::kProgramLimitExceeded, "pattern match exceeds the limit of {} steps", kMaxMatchSteps);
    }
    next_check_count_ = step_count_ + kStepsPerInterruptCheck;
    CheckForInterruptInExpression(context_);
  }

 private:
  ExecutionContext& context_;
  size_t step_count_ = 0;
  size_t next_check_count_ = kStepsPerInterruptCheck;
};

// After a mismatch, only the last % needs to consume one more character.
bool MatchesLike(std::string_view text, std::string_view pattern, bool ignores_case, StepCounter steps) {
  std::optional<std::string_view> retry_pattern;
  std::string_view retry_text;
  while (!text.empty()) {
    steps.AddSteps(1);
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
  return ConvertBoolean(
      MatchesLike(arguments.GetText(0), arguments.GetText(1), IgnoresCase, StepCounter(arguments.context)) == Expected);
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

// Immutable.
class Regex {
 public:
  Regex(std::string_view pattern, RegexOptions options) : Regex(ParseRegex(pattern, options), options.needs_extent) {}

  // With the rules of legacy_regex.h. `translated_pattern` is a result of TranslateLegacyRegex.
  Regex(const std::string& translated_pattern, const RE2::Options& settings)
      : matcher_(translated_pattern, settings), is_legacy_(true), group_count_(matcher_.NumberOfCapturingGroups()) {
    CheckMatcher();
  }

  static std::shared_ptr<const Regex> CompileLegacyPattern(std::string_view pattern, RegexOptions options) {
    RE2::Options settings = MakeSettings();
    settings.set_dot_nl(true);
    settings.set_case_sensitive(!options.ignores_case);
    return std::make_shared<const Regex>(TranslateLegacyRegex(pattern, options), settings);
  }

  [[nodiscard]] size_t GetGroupCount() const { return group_count_; }

  [[nodiscard]] bool HasMatch(std::string_view text, ExecutionContext& context) const {
    if (can_split_characters_) return FindMatch(text, 0, context).has_value();
    CountSearchSteps(text, context);
    return RE2::PartialMatch(text, matcher_);
  }

  // The first one from `offset` on.
  std::optional<std::string_view> FindMatch(std::string_view text, size_t offset, ExecutionContext& context) const {
    for (re2::StringPiece match;; ++offset) {
      CountSearchSteps(text.substr(offset), context);
      if (!matcher_.Match(text, offset, text.size(), RE2::UNANCHORED, &match, 1)) return std::nullopt;
      offset = match.data() - text.data();
      if (is_legacy_ || offset == text.size() || IsCharacterStart(text[offset])) return std::string_view(match);
    }
  }

  // As RegexGroupFinder::FindGroups. `groups` has one item, or else one more for each group.
  void FindGroups(std::string_view text, std::span<std::string_view> groups, ExecutionContext& context) const {
    if (groups.size() == 1) return;
    StepCounter steps(context);
    if (is_legacy_) {
      constexpr size_t kFreeGroupCount = 10;
      steps.AddSteps(groups[0].size() * matcher_.ProgramSize() * groups.size() / kFreeGroupCount);
      const size_t start = groups[0].data() - text.data();
      std::vector<re2::StringPiece> parts(groups.size());
      matcher_.Match(text, start, text.size(), RE2::UNANCHORED, parts.data(), static_cast<int>(parts.size()));
      std::ranges::transform(parts, groups.begin(),
                             [](re2::StringPiece part) { return std::string_view(part.data(), part.size()); });
      return;
    }
    group_finder_->FindGroups(text, groups, [&steps](size_t step_count) { steps.AddSteps(step_count); });
  }

 private:
  Regex(RegexSyntax syntax, bool needs_groups)
      : matcher_(FormatForRe2(syntax.root), MakeSettings()),
        can_split_characters_(matcher_.pattern().find("\\B") != std::string::npos),
        group_count_(syntax.group_count) {
    CheckMatcher();
    if (needs_groups && group_count_ > 0) group_finder_.emplace(std::move(syntax.root));
  }

  void CheckMatcher() const {
    if (!matcher_.ok()) {
      throw Error(kInvalidRegularExpression, "invalid regular expression: {}", TruncateText(matcher_.error(), 200));
    }
  }

  static RE2::Options MakeSettings() {
    constexpr int64_t kMaxRegexBytes = 1 << 20;
    RE2::Options settings(RE2::Quiet);
    settings.set_max_mem(kMaxRegexBytes);
    settings.set_longest_match(true);
    return settings;
  }

  void CountSearchSteps(std::string_view text, ExecutionContext& context) const {
    StepCounter(context).AddSteps(text.size() * matcher_.ProgramSize());
  }

  RE2 matcher_;
  // For RE2 there is no word boundary between two bytes of one character, so it finds an empty match there.
  bool can_split_characters_ = false;
  bool is_legacy_ = false;
  size_t group_count_;
  std::optional<RegexGroupFinder> group_finder_;
};

// Compiles argument 1. Another session can evict it from the thread's cache while the caller yields.
std::shared_ptr<const Regex> CompileRegex(const Arguments& arguments, RegexOptions options) {
  struct Entry {
    std::string pattern;
    RegexOptions options;
    bool is_legacy;
    bool has_fallback;
    std::shared_ptr<const Regex> regex;
  };
  constexpr size_t kCachedRegexCount = 8;
  thread_local std::array<Entry, kCachedRegexCount> cache;
  thread_local size_t compilation_count = 0;
  const std::string& pattern = arguments.GetText(1);
  const bool is_legacy = IsLegacyFunction(arguments.call.detail);
  const bool has_fallback = IsFallbackFunction(arguments.call.detail);
  for (const Entry& entry : cache) {
    if (entry.regex != nullptr && entry.options == options && entry.is_legacy == is_legacy &&
        entry.has_fallback == has_fallback && entry.pattern == pattern) {
      return entry.regex;
    }
  }
  std::shared_ptr<const Regex> regex;
  try {
    if (!is_legacy) regex = std::make_shared<const Regex>(pattern, options);
  } catch (const Error&) {
    if (!has_fallback) throw;
  }
  if (regex == nullptr) regex = Regex::CompileLegacyPattern(pattern, options);
  cache[compilation_count++ % kCachedRegexCount] = {pattern, options, is_legacy, has_fallback, regex};
  CheckForInterruptInExpression(arguments.context);
  return regex;
}

template <bool IgnoresCase, bool NeedsExtent>
void CheckRegex(const Expression& call) {
  try {
    if (const std::string* pattern = FindConstantText(call, 1)) ParseRegex(*pattern, {IgnoresCase, NeedsExtent});
  } catch (const Error& error) {
    // As in PostgreSQL, an invalid pattern fails only when it is used.
    if (error.sql_state != std::string_view(kInvalidRegularExpression)) throw;
  }
}

template <bool IgnoresCase, bool Expected>
Value ApplyRegex(const Arguments& arguments) {
  const std::shared_ptr<const Regex> regex = CompileRegex(arguments, {.ignores_case = IgnoresCase});
  return ConvertBoolean(regex->HasMatch(arguments.GetText(0), arguments.context) == Expected);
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

void AppendReplacement(std::string_view replacement, std::span<const std::string_view> groups, std::string& output) {
  for (size_t index = 0; index < replacement.size(); ++index) {
    const char next = replacement[index] == '\\' && index + 1 < replacement.size() ? replacement[index + 1] : '\0';
    if (next == '&' || (next >= '1' && next <= '9')) {
      const size_t group = next == '&' ? 0 : next - '0';
      if (group < groups.size()) output += groups[group];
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

// Passes the first match of argument 1 in argument 0, or every match, and then its parenthesized parts if
// `needs_groups`.
void VisitMatches(const Arguments& arguments, std::string_view flags, bool is_global, bool needs_groups,
                  absl::FunctionRef<void(std::span<const std::string_view> groups)> visit) {
  const std::string_view text = arguments.GetText(0);
  const std::shared_ptr<const Regex> regex =
      CompileRegex(arguments, {.ignores_case = flags.find('i') != std::string_view::npos, .needs_extent = true});
  std::vector<std::string_view> groups(needs_groups ? regex->GetGroupCount() + 1 : 1);
  for (size_t offset = 0; offset <= text.size();) {
    const std::optional<std::string_view> match = regex->FindMatch(text, offset, arguments.context);
    if (!match) break;
    groups[0] = *match;
    regex->FindGroups(text, groups, arguments.context);
    visit(groups);
    if (!is_global) break;
    offset = match->data() - text.data() + match->size();
    if (std::string_view rest = text.substr(offset); match->empty()) {
      offset += rest.empty() ? 1 : TakeCharacter(rest).size();
    }
    CheckForInterruptInExpression(arguments.context);
  }
}

// The first parenthesized part of the match, or else all of it.
Value ExtractMatch(const Arguments& arguments) {
  Value result;
  VisitMatches(arguments, "", /*is_global=*/false, /*needs_groups=*/true,
               [&](std::span<const std::string_view> groups) {
                 if (const std::string_view part = groups[groups.size() > 1 ? 1 : 0]; part.data() != nullptr)
                   result = std::string(part);
               });
  return result;
}

bool HasGroupReference(std::string_view replacement) {
  return std::ranges::adjacent_find(
             replacement, [](char left, char right) { return left == '\\' && IsDigit(right); }) != replacement.end();
}

Value ReplaceMatches(const Arguments& arguments) {
  const std::string_view flags = GetFlags(arguments, 3);
  std::string_view rest = arguments.GetText(0);
  std::string result;
  VisitMatches(arguments, flags, IsGlobal(flags), HasGroupReference(arguments.GetText(2)),
               [&](std::span<const std::string_view> groups) {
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
  VisitMatches(arguments, flags, IsGlobal(flags), /*needs_groups=*/true, [&](std::span<const std::string_view> groups) {
    std::vector<Value> parts;
    for (const std::string_view group : groups.subspan(groups.size() > 1 ? 1 : 0)) {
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
  VisitMatches(arguments, GetFlagsWithoutGlobal(arguments), /*is_global=*/true, /*needs_groups=*/false,
               [&](std::span<const std::string_view> groups) {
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
