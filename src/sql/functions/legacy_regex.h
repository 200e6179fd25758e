// Before format version 4, regular expressions had RE2's syntax, case folding and capture groups, and a time zone
// offset after a space or a dot had the opposite sign. A call that was stored then keeps those rules, because index
// entries and checked rows depend on its results.
#pragma once

#include <optional>

#include "sql/functions/regex_syntax.h"
#include "sql/functions/registry.h"

namespace hexad::sql {

// These two are in registry.cc. Each function that takes a regular expression, and timezone, has a copy with the same
// name and types, to which no name resolves. Returns std::nullopt for any other function, and for such a copy.
std::optional<int32_t> FindLegacyFunction(int32_t index);
bool IsLegacyFunction(int32_t index);

// False only if `call`, which is of such a function, has the same results under both rules.
bool MayDependOnRules(const Expression& call);

// `expression` is the text of `stored_expression`, bound again. Gives its calls the rules that those had.
void KeepLegacyRules(const Expression& stored_expression, Expression& expression);

// Gives `call` the legacy rules if it has a constant pattern that PostgreSQL's rules find invalid.
void UseLegacyRulesForInvalidRegex(Expression& call);

// Returns RE2's syntax, with capturing groups. Throws 0A000 for an unsupported pattern.
std::string TranslateLegacyRegex(std::string_view pattern, RegexOptions options);

}  // namespace hexad::sql
