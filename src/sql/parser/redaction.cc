#include "sql/parser/redaction.h"

#include "sql/parser/tokens.h"

namespace hexad::sql {
namespace {

bool IsLiteral(PgQuery__Token token) {
  return token == PG_QUERY__TOKEN__SCONST || token == PG_QUERY__TOKEN__USCONST || token == PG_QUERY__TOKEN__BCONST ||
         token == PG_QUERY__TOKEN__XCONST || token == PG_QUERY__TOKEN__ICONST || token == PG_QUERY__TOKEN__FCONST;
}

}  // namespace

std::vector<std::string> RedactStatements(const std::string& query) {
  std::vector<std::string> statements(1);
  size_t previous_end = 0;
  for (const Token& token : ScanTokens(query)) {
    std::string& text = statements.back();
    if (token.kind == PG_QUERY__TOKEN__ASCII_59) {
      if (!text.empty()) statements.emplace_back();
    } else {
      if (!text.empty() && token.start > previous_end) text += ' ';
      text += IsLiteral(token.kind) ? "?" : query.substr(token.start, token.end - token.start);
      previous_end = token.end;
    }
  }
  return statements;
}

}  // namespace hexad::sql
