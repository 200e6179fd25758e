// Splits a query into the tokens of PostgreSQL's scanner.
#pragma once

#include <pg_query/pg_query.pb-c.h>

#include <string>
#include <vector>

namespace hexad::sql {

struct Token {
  PgQuery__Token kind;
  bool is_keyword;
  // Byte offsets into the query.
  size_t start;
  size_t end;
};

// Omits the comments. `query` consists of whole tokens that the parser has accepted.
std::vector<Token> ScanTokens(const std::string& query);

}  // namespace hexad::sql
