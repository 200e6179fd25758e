#pragma once

#include <string>

namespace hexad::sql {

// Like PostgreSQL's quote_ident: adds double quotes if the parser would otherwise not read `name` as it is.
std::string QuoteIdentifier(const std::string& name);

}  // namespace hexad::sql
