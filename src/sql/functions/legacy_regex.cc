#include "sql/functions/legacy_regex.h"

#include <algorithm>

#include "absl/strings/ascii.h"
#include "sql/parser/syntax.h"
#include "sql/types/array.h"
#include "sql/types/conversion.h"
#include "sql/types/time_of_day.h"

namespace hexad::sql {
namespace {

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

// Without alternatives and repeated sequences, the greediest match of each part is also the longest, so both rules find
// the same groups. RE2 folds a set such as [Kk] by the rules of Unicode.
bool IsPlainSequence(const RegexNode& node) {
  using enum RegexNode::Kind;
  const auto is_one_character = [](const CodePointRange& range) { return range.first == range.last; };
  if (node.kind == kAlternation || node.kind == kNoWordBoundary ||
      (node.kind == kRepetition && node.children[0].kind != kCharacterSet) ||
      (node.ranges.size() == 2 && std::ranges::all_of(node.ranges, is_one_character))) {
    return false;
  }
  return std::ranges::all_of(node.children, IsPlainSequence);
}

void UseLegacyRules(Expression& expression) {
  std::ranges::for_each(expression.operands, UseLegacyRules);
  if (IsTextToTimeCast(expression)) expression.detail = kLegacyTimeCast;
  if (expression.kind != ExpressionKind::kFunction) return;
  const std::optional<int32_t> legacy_function = FindLegacyFunction(expression.detail);
  if (legacy_function && MayDependOnRules(expression)) expression.detail = *legacy_function;
}

}  // namespace

bool IsTextToTimeCast(const Expression& expression) {
  using enum TypeId;
  if (expression.kind != ExpressionKind::kCast || expression.detail != static_cast<int32_t>(CastContext::kExplicit) ||
      GetScalarType(expression.type.id) != kTime) {
    return false;
  }
  const TypeId source = GetScalarType(expression.operands[0].type.id);
  return source == kText || source == kVarchar || source == kChar || source == kName;
}

void ApplyLegacyCast(const Expression& cast, const ValueContext& context, Value& value) {
  const TypeId text_type = IsArray(cast.type.id) ? GetArrayType(TypeId::kText) : TypeId::kText;
  CastValue(cast.operands[0].type.id, {text_type}, CastContext::kExplicit, context, value);
  if (IsArray(text_type)) {
    std::vector<Value> elements = DecodeArray(text_type, value);
    for (Value& element : elements) {
      if (!IsNull(element)) element = ParseLegacyTimeOfDay(std::get<std::string>(element));
    }
    value = EncodeArray(cast.type.id, elements);
  } else {
    value = ParseLegacyTimeOfDay(std::get<std::string>(value));
  }
  CastValue(cast.type.id, cast.type, CastContext::kExplicit, context, value);
}

bool MayDependOnRules(const Expression& call) {
  if (GetFunction(call.detail).name == "timezone") {
    const std::string* const zone = FindConstantText(call, 0);
    return zone == nullptr || zone->starts_with('.') || absl::ascii_isspace((*zone)[0]);
  }
  const size_t flags_index = GetFunction(call.detail).name == "regexp_replace" ? 3 : 2;
  const std::string* const flags = FindConstantText(call, flags_index);
  const std::string* const pattern = FindConstantText(call, 1);
  if (pattern == nullptr || GetFunction(call.detail).name.ends_with('*') ||
      (call.operands.size() > flags_index && (flags == nullptr || *flags != "g"))) {
    return true;
  }
  // RE2 reads a count with a leading zero as text, and its class cntrl is smaller.
  for (const std::string_view part : {"(?i)", "{0", ",0", "[:cntrl:]"}) {
    for (size_t start = pattern->find(part); start != std::string::npos; start = pattern->find(part, start + 1)) {
      if (!part.ends_with('0') || IsDigit((*pattern)[start + part.size()])) return true;
    }
  }
  try {
    return !IsPlainSequence(ParseRegex(*pattern, {}).root);
  } catch (const Error&) {
    return true;
  }
}

void KeepLegacyRules(const Expression& stored_expression, Expression& expression) {
  bool has_legacy_rules = false;
  VisitNodes(stored_expression, [&has_legacy_rules](const Expression& node) {
    has_legacy_rules |= IsLegacyCast(node) || (node.kind == ExpressionKind::kFunction && IsLegacyFunction(node.detail));
  });
  if (has_legacy_rules) UseLegacyRules(expression);
}

void UseLegacyRulesForInvalidRegex(Expression& call) {
  const std::optional<int32_t> legacy_function = FindLegacyFunction(call.detail);
  if (!legacy_function || GetFunction(call.detail).name == "timezone") return;
  const std::string* const pattern = FindConstantText(call, 1);
  if (pattern == nullptr) {
    call.detail = GetFallbackFunction(*legacy_function);
    return;
  }
  try {
    ParseRegex(*pattern, {});
  } catch (const Error&) {
    call.detail = *legacy_function;
  }
}

std::string TranslateLegacyRegex(std::string_view pattern, RegexOptions options) {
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

}  // namespace hexad::sql
