// Before format version 4, regular expressions had RE2's syntax, case folding and capture groups, a time zone offset
// after a space or a dot had the opposite sign, and the time of '2024-01-01 24:00' was 00:00. A call or a cast that was
// stored then keeps those rules, because index entries and checked rows depend on its results.
#pragma once

#include <optional>

#include "sql/functions/regex_syntax.h"
#include "sql/functions/registry.h"

namespace hexad::sql {

// The `detail` of an explicit cast from text to time that has the legacy rules. It is not a CastContext.
inline constexpr int32_t kLegacyTimeCast = 3;

inline bool IsLegacyCast(const Expression& expression) {
  return expression.kind == ExpressionKind::kCast && expression.detail == kLegacyTimeCast;
}

// Whether `expression` is an explicit cast from strings to times, in arrays or not, with PostgreSQL's rules.
bool IsTextToTimeCast(const Expression& expression);
// As CastValue, for a `cast` that IsLegacyCast. `value` is not NULL.
void ApplyLegacyCast(const Expression& cast, const ValueContext& context, Value& value);

// These four are in registry.cc. Each function that takes a regular expression, and timezone, has a copy with the same
// name and types, to which no name resolves. Returns std::nullopt for any other function, and for such a copy.
std::optional<int32_t> FindLegacyFunction(int32_t index);
bool IsLegacyFunction(int32_t index);
// A second copy has the legacy rules only for a pattern that PostgreSQL's rules reject.
int32_t GetFallbackFunction(int32_t legacy_index);
bool IsFallbackFunction(int32_t index);

// False only if `call`, which is of such a function, has the same results under both rules.
bool MayDependOnRules(const Expression& call);

// `expression` is the text of `stored_expression`, bound again. Gives its calls and casts the rules that those had.
void KeepLegacyRules(const Expression& stored_expression, Expression& expression);

// Gives `call` the legacy rules for each pattern, constant or computed, that PostgreSQL's rules reject.
void UseLegacyRulesForInvalidRegex(Expression& call);

// Returns RE2's syntax, with capturing groups. Throws 0A000 for an unsupported pattern.
std::string TranslateLegacyRegex(std::string_view pattern, RegexOptions options);

}  // namespace hexad::sql
