#include "sql/parser/tokens.h"

#include <pg_query.h>

#include <span>

#include "absl/cleanup/cleanup.h"
#include "runtime/check.h"

namespace hexad::sql {

std::vector<Token> ScanTokens(const std::string& query) {
  const PgQueryScanResult result = pg_query_scan(query.c_str());
  PgQuery__ScanResult* const scan =
      pg_query__scan_result__unpack(nullptr, result.pbuf.len, reinterpret_cast<const uint8_t*>(result.pbuf.data));
  pg_query_free_scan_result(result);
  HEXAD_CHECK(scan != nullptr, "cannot scan a query of {} bytes that has been parsed", query.size());
  const absl::Cleanup free_scan = [scan] { pg_query__scan_result__free_unpacked(scan, nullptr); };

  std::vector<Token> tokens;
  for (const PgQuery__ScanToken* token : std::span(scan->tokens, scan->n_tokens)) {
    if (token->token == PG_QUERY__TOKEN__SQL_COMMENT || token->token == PG_QUERY__TOKEN__C_COMMENT) continue;
    tokens.push_back({token->token, token->keyword_kind != PG_QUERY__KEYWORD_KIND__NO_KEYWORD,
                      static_cast<size_t>(token->start), static_cast<size_t>(token->end)});
  }
  return tokens;
}

}  // namespace hexad::sql
