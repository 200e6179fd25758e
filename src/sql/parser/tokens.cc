#include "sql/parser/tokens.h"

#include <pg_query.h>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/ascii.h"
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
  for (size_t index = 0; index < scan->n_tokens; ++index) {
    const PgQuery__ScanToken* const token = scan->tokens[index];
    if (token->token == PG_QUERY__TOKEN__SQL_COMMENT || token->token == PG_QUERY__TOKEN__C_COMMENT) continue;
    auto end = static_cast<size_t>(token->end);
    // libpg_query reports a wrong end for these. Only white space separates them from the next token or comment.
    if (token->token == PG_QUERY__TOKEN__UIDENT || token->token == PG_QUERY__TOKEN__USCONST) {
      const size_t limit = index + 1 < scan->n_tokens ? scan->tokens[index + 1]->start : query.size();
      end = absl::StripTrailingAsciiWhitespace(absl::string_view(query.data(), limit)).size();
    }
    tokens.push_back({token->token, token->keyword_kind != PG_QUERY__KEYWORD_KIND__NO_KEYWORD,
                      static_cast<size_t>(token->start), end});
  }
  return tokens;
}

}  // namespace hexad::sql
