#include "sql/functions/regex_syntax.h"

#include <algorithm>
#include <array>
#include <optional>

#include "absl/strings/ascii.h"
#include "sql/functions/characters.h"
#include "sql/parser/query_shape.h"
#include "sql/parser/syntax.h"
#include "sql/types/conversion.h"

namespace hexad::sql {
namespace {

using enum RegexNode::Kind;
using Ranges = std::vector<CodePointRange>;

constexpr char32_t kMaxCodePoint = 0x10ffff;
// PostgreSQL's limit.
constexpr uint32_t kMaxRepetitionCount = 255;
constexpr size_t kMaxExpandedSize = 100'000;

// Each pair of bytes is a range.
// clang-format off
constexpr auto kCharacterClasses = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"alnum", "09AZaz"}, {"alpha", "AZaz"}, {"ascii", "\x01\x7f"}, {"blank", "\t\t  "}, {"cntrl", "\x01\x1f\x7f\x9f"},
    {"digit", "09"}, {"graph", "!~"}, {"lower", "az"}, {"print", " ~"}, {"punct", "!/:@[`{~"}, {"space", "\t\r  "},
    {"upper", "AZ"}, {"word", "09AZ__az"}, {"xdigit", "09AFaf"}});
// clang-format on

[[noreturn]] void ThrowInvalidRegex(std::string_view reason) {
  throw Error(kInvalidRegularExpression, "invalid regular expression: {}", reason);
}

Ranges GetClassRanges(std::string_view name) {
  const auto* entry = std::ranges::find(kCharacterClasses, name, [](const auto& item) { return item.first; });
  if (entry == kCharacterClasses.end()) ThrowInvalidRegex("invalid character class");
  Ranges ranges;
  for (std::string_view bytes = entry->second; !bytes.empty(); bytes.remove_prefix(2)) {
    ranges.push_back({static_cast<unsigned char>(bytes[0]), static_cast<unsigned char>(bytes[1])});
  }
  return ranges;
}

Ranges MergeRanges(Ranges ranges) {
  std::ranges::sort(ranges, {}, &CodePointRange::first);
  Ranges merged_ranges;
  for (const CodePointRange& range : ranges) {
    if (merged_ranges.empty() || range.first > merged_ranges.back().last + 1) merged_ranges.push_back(range);
    merged_ranges.back().last = std::max(merged_ranges.back().last, range.last);
  }
  return merged_ranges;
}

// `ranges` are ascending and disjoint.
Ranges ComplementRanges(const Ranges& ranges) {
  Ranges complement;
  char32_t next = 0;
  for (const auto& [first, last] : ranges) {
    if (first > next) complement.push_back({next, first - 1});
    next = last + 1;
  }
  if (next <= kMaxCodePoint) complement.push_back({next, kMaxCodePoint});
  return complement;
}

Ranges AddOtherCase(const Ranges& ranges) {
  Ranges result = ranges;
  for (const auto& [first, last] : ranges) {
    for (const auto& [source, target] : {std::pair(U'A', U'a'), std::pair(U'a', U'A')}) {
      const char32_t first_letter = std::max(first, source);
      const char32_t last_letter = std::min<char32_t>(last, source + ('z' - 'a'));
      if (first_letter <= last_letter)
        result.push_back({first_letter - source + target, last_letter - source + target});
    }
  }
  return result;
}

void AddChild(RegexNode child, size_t copy_count, RegexNode& parent) {
  parent.has_groups |= child.has_groups;
  parent.expanded_size += copy_count * child.expanded_size;
  if (parent.expanded_size > kMaxExpandedSize) ThrowInvalidRegex("regular expression is too complex");
  parent.children.push_back(std::move(child));
}

RegexNode UnwrapSingleChild(RegexNode node) { return std::move(node.children.size() == 1 ? node.children[0] : node); }

class RegexParser {
 public:
  RegexParser(std::string_view pattern, RegexOptions options) : rest_(pattern), options_(options) {}

  RegexSyntax ParsePattern() {
    RejectFeatureIf(rest_.starts_with("***"), "a director prefix in a regular expression");
    options_.ignores_case |= ConsumePrefix("(?i)");
    RejectFeatureIf(options_.ignores_case && !std::ranges::all_of(rest_, absl::ascii_isascii),
                    "a case-insensitive regular expression with characters other than ASCII");
    RegexNode root = ParseAlternation(0);
    if (!rest_.empty()) ThrowInvalidRegex("parentheses () not balanced");
    return {std::move(root), group_count_};
  }

 private:
  bool ConsumePrefix(std::string_view prefix) {
    if (!rest_.starts_with(prefix)) return false;
    rest_.remove_prefix(prefix.size());
    return true;
  }

  [[nodiscard]] bool IsAtQuantifier() const {
    return StartsWithAny(rest_, "*+?") || (rest_.size() > 1 && rest_[0] == '{' && IsDigit(rest_[1]));
  }

  RegexNode ParseAlternation(size_t depth) {
    if (depth > kMaxQueryDepth) ThrowInvalidRegex("regular expression is too complex");
    RegexNode alternation{.kind = kAlternation};
    do {
      RegexNode sequence{.kind = kSequence};
      while (!rest_.empty() && !StartsWithAny(rest_, "|)")) {
        const std::optional<RegexNode::Kind> constraint = ParseConstraint();
        AddChild(constraint ? RegexNode{.kind = *constraint} : ParseQuantifier(ParseAtom(depth)), 1, sequence);
      }
      AddChild(UnwrapSingleChild(std::move(sequence)), 1, alternation);
    } while (ConsumePrefix("|"));
    return UnwrapSingleChild(std::move(alternation));
  }

  std::optional<RegexNode::Kind> ParseConstraint() {
    if (ConsumePrefix("^") || ConsumePrefix("\\A")) return kTextStart;
    if (ConsumePrefix("$") || ConsumePrefix("\\Z")) return kTextEnd;
    if (ConsumePrefix("\\y")) return kWordBoundary;
    if (ConsumePrefix("\\Y")) return kNoWordBoundary;
    return std::nullopt;
  }

  RegexNode ParseAtom(size_t depth) {
    if (IsAtQuantifier()) ThrowInvalidRegex("quantifier operand invalid");
    if (ConsumePrefix("(?:")) return ParseParenthesized(depth);
    RejectFeatureIf(rest_.starts_with("(?"), "lookaround or an embedded option in a regular expression");
    if (ConsumePrefix("(")) {
      RegexNode group{.kind = kGroup, .has_groups = true, .group_number = ++group_count_};
      AddChild(ParseParenthesized(depth), 1, group);
      return group;
    }
    if (ConsumePrefix(".")) return MakeCharacterSet({}, /*is_negated=*/true);
    if (ConsumePrefix("[")) return ParseBrackets();
    if (std::optional<Ranges> ranges = ParseClassEscape()) return MakeCharacterSet(std::move(*ranges), false);
    const char32_t character = ParseCharacter();
    return MakeCharacterSet({{character, character}}, /*is_negated=*/false);
  }

  RegexNode ParseParenthesized(size_t depth) {
    RegexNode node = ParseAlternation(depth + 1);
    if (!ConsumePrefix(")")) ThrowInvalidRegex("parentheses () not balanced");
    return node;
  }

  RegexNode ParseQuantifier(RegexNode atom) {
    if (!IsAtQuantifier()) return atom;
    const char symbol = TakeCharacter(rest_)[0];
    RegexNode repetition{.kind = kRepetition,
                         .min_count = symbol == '+' ? 1U : 0U,
                         .max_count = symbol == '?' ? 1 : RegexNode::kUnbounded};
    if (symbol == '{') {
      repetition.min_count = *ParseCount();
      repetition.max_count = ConsumePrefix(",") ? ParseCount().value_or(RegexNode::kUnbounded) : repetition.min_count;
      if (!ConsumePrefix("}") || repetition.min_count > repetition.max_count)
        ThrowInvalidRegex("invalid repetition count(s)");
    }
    RejectFeatureIf(ConsumePrefix("?") && options_.needs_extent,
                    "a non-greedy quantifier in a function that returns or replaces the match");
    const bool is_bounded = repetition.max_count != RegexNode::kUnbounded;
    AddChild(std::move(atom), is_bounded ? std::max(repetition.max_count, 1U) : repetition.min_count + 1, repetition);
    return repetition;
  }

  std::optional<uint32_t> ParseCount() {
    std::optional<uint32_t> count;
    for (const char digit : ConsumeWhile(rest_, IsDigit)) {
      count = 10 * count.value_or(0) + (digit - '0');
      if (*count > kMaxRepetitionCount) ThrowInvalidRegex("invalid repetition count(s)");
    }
    return count;
  }

  // \d, \s, \w and their complements.
  std::optional<Ranges> ParseClassEscape() {
    if (!rest_.starts_with('\\') || !StartsWithAny(rest_.substr(1), "dswDSW")) return std::nullopt;
    const char letter = rest_[1];
    rest_.remove_prefix(2);
    const char name = absl::ascii_tolower(letter);
    Ranges ranges = GetClassRanges(name == 'd' ? "digit" : name == 's' ? "space" : "word");
    return letter == name ? std::move(ranges) : ComplementRanges(ranges);
  }

  // It may be escaped. `rest_` is not empty.
  char32_t ParseCharacter() {
    if (!ConsumePrefix("\\")) return TakeCodePoint(rest_);
    if (rest_.empty()) ThrowInvalidRegex("invalid escape \\ sequence");
    if (!absl::ascii_isalnum(rest_[0])) return TakeCodePoint(rest_);
    const size_t index = std::string_view("afnrtv").find(rest_[0]);
    if (index == std::string_view::npos) RejectFeature(fmt::format("\\{} in a regular expression", rest_[0]));
    rest_.remove_prefix(1);
    return U"\a\f\n\r\t\v"[index];
  }

  // Within brackets. Returns std::nullopt if a single character follows.
  std::optional<Ranges> ParseClass() {
    if (rest_.empty()) ThrowInvalidRegex("brackets [] not balanced");
    RejectFeatureIf(
        rest_.starts_with("[.") || rest_.starts_with("[=") || rest_.starts_with("[:<") || rest_.starts_with("[:>"),
        "a collating element or a word constraint in a regular expression");
    if (!ConsumePrefix("[:")) return ParseClassEscape();
    const size_t end = rest_.find(":]");
    if (end == std::string_view::npos) ThrowInvalidRegex("brackets [] not balanced");
    return GetClassRanges(std::exchange(rest_, rest_.substr(end + 2)).substr(0, end));
  }

  [[nodiscard]] bool IsAtRangeOperator() const { return rest_.starts_with('-') && !rest_.starts_with("-]"); }

  RegexNode ParseBrackets() {
    const bool is_negated = ConsumePrefix("^");
    Ranges ranges;
    do {
      if (!ranges.empty() && IsAtRangeOperator()) ThrowInvalidRegex("invalid character range");
      if (const std::optional<Ranges> members = ParseClass()) {
        ranges.insert(ranges.end(), members->begin(), members->end());
        continue;
      }
      CodePointRange& range = ranges.emplace_back();
      range.first = range.last = ParseCharacter();
      if (!IsAtRangeOperator()) continue;
      rest_.remove_prefix(1);
      if (ParseClass()) ThrowInvalidRegex("invalid character range");
      range.last = ParseCharacter();
      if (range.last < range.first) ThrowInvalidRegex("invalid character range");
    } while (!ConsumePrefix("]"));
    return MakeCharacterSet(std::move(ranges), is_negated);
  }

  [[nodiscard]] RegexNode MakeCharacterSet(Ranges ranges, bool is_negated) const {
    ranges = MergeRanges(options_.ignores_case ? AddOtherCase(ranges) : std::move(ranges));
    // A copy of a set costs in proportion to its ranges.
    constexpr size_t kRangesPerNode = 8;
    return {.kind = kCharacterSet,
            .expanded_size = 1 + ranges.size() / kRangesPerNode,
            .ranges = is_negated ? ComplementRanges(ranges) : std::move(ranges)};
  }

  std::string_view rest_;
  RegexOptions options_;
  uint32_t group_count_ = 0;
};

// Text has no NUL, so that member changes no result. It keeps the set from being empty, and keeps RE2 from turning [Kk]
// into a literal that it folds by the rules of Unicode.
void AppendCharacterSet(const Ranges& ranges, std::string& pattern) {
  const bool is_literal = ranges.size() == 1 && ranges[0].first == ranges[0].last;
  pattern += is_literal ? "[" : "[\\x00";
  for (const auto& [first, last] : ranges) {
    pattern += fmt::format("\\x{{{:x}}}-\\x{{{:x}}}", static_cast<uint32_t>(first), static_cast<uint32_t>(last));
  }
  pattern += ']';
}

void AppendNode(const RegexNode& node, std::string& pattern);

// RE2 limits the product of nested bounds to 1,000, so only an innermost bound is left to it.
void AppendRepetition(const RegexNode& node, std::string& pattern) {
  std::string atom = "(?:";
  AppendNode(node.children[0], atom);
  atom += ')';
  const bool is_bounded = node.max_count != RegexNode::kUnbounded;
  if (node.children[0].children.empty()) {
    pattern += fmt::format("{}{{{},{}}}", atom, node.min_count, is_bounded ? std::to_string(node.max_count) : "");
    return;
  }
  // An unbounded repetition includes its last mandatory copy.
  const uint32_t copy_count = is_bounded ? node.max_count : std::max(node.min_count, 1U);
  for (uint32_t index = 0; index < copy_count; ++index) {
    pattern += atom;
    if (is_bounded && index >= node.min_count) pattern += '?';
  }
  if (!is_bounded) pattern += node.min_count == 0 ? '*' : '+';
}

void AppendNode(const RegexNode& node, std::string& pattern) {
  switch (node.kind) {
    case kCharacterSet:
      return AppendCharacterSet(node.ranges, pattern);
    case kTextStart:
    case kTextEnd:
      pattern += node.kind == kTextStart ? "\\A" : "\\z";
      return;
    case kWordBoundary:
    case kNoWordBoundary:
      pattern += node.kind == kWordBoundary ? "\\b" : "\\B";
      return;
    case kRepetition:
      return AppendRepetition(node, pattern);
    default:
      pattern += "(?:";
      for (const RegexNode& child : node.children) {
        if (node.kind == kAlternation && &child != node.children.data()) pattern += '|';
        AppendNode(child, pattern);
      }
      pattern += ')';
  }
}

}  // namespace

RegexSyntax ParseRegex(std::string_view pattern, RegexOptions options) {
  return RegexParser(pattern, options).ParsePattern();
}

std::string FormatForRe2(const RegexNode& root) {
  std::string pattern;
  AppendNode(root, pattern);
  return pattern;
}

}  // namespace hexad::sql
