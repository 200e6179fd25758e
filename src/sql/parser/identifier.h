#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace hexad::sql {

// Like PostgreSQL's quote_ident: adds double quotes if the parser would otherwise not read `name` as it is.
std::string QuoteIdentifier(const std::string& name);
// Reads a list such as `a, "B"` or `a."B"`, folding unquoted names to lower case. Returns std::nullopt if it is
// malformed.
std::optional<std::vector<std::string>> SplitIdentifiers(std::string_view text, char separator);

// Each with its category as pg_get_keywords names it, in alphabetical order.
std::vector<std::pair<std::string, char>> ListKeywords();

}  // namespace hexad::sql
