#include "sql/parser/redaction.h"

#include <pg_query.h>
#include <pg_query/pg_query.pb-c.h>

#include <span>

#include "absl/cleanup/cleanup.h"
#include "runtime/check.h"

namespace hexad::sql {
namespace {

bool IsLiteral(PgQuery__Token token) {
  return token == PG_QUERY__TOKEN__SCONST || token == PG_QUERY__TOKEN__USCONST || token == PG_QUERY__TOKEN__BCONST ||
         token == PG_QUERY__TOKEN__XCONST || token == PG_QUERY__TOKEN__ICONST || token == PG_QUERY__TOKEN__FCONST;
}

}  // namespace

std::vector<std::string> RedactStatements(const std::string& query) {
  const PgQueryScanResult result = pg_query_scan(query.c_str());
  PgQuery__ScanResult* const scan =
      pg_query__scan_result__unpack(nullptr, result.pbuf.len, reinterpret_cast<const uint8_t*>(result.pbuf.data));
  pg_query_free_scan_result(result);
  HEXAD_CHECK(scan != nullptr, "cannot scan a query of {} bytes that has been parsed", query.size());
  const absl::Cleanup free_scan = [scan] { pg_query__scan_result__free_unpacked(scan, nullptr); };

  std::vector<std::string> statements(1);
  int32_t previous_end = 0;
  for (const PgQuery__ScanToken* token : std::span(scan->tokens, scan->n_tokens)) {
    std::string& text = statements.back();
    if (token->token == PG_QUERY__TOKEN__ASCII_59) {
      if (!text.empty()) statements.emplace_back();
    } else if (token->token != PG_QUERY__TOKEN__SQL_COMMENT && token->token != PG_QUERY__TOKEN__C_COMMENT) {
      if (!text.empty() && token->start > previous_end) text += ' ';
      text += IsLiteral(token->token) ? "?" : query.substr(token->start, token->end - token->start);
      previous_end = token->end;
    }
  }
  return statements;
}

}  // namespace hexad::sql
