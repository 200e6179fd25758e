#include "sql/parser/identifier.h"

#include <pg_query.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"
#include "runtime/check.h"
#include "sql/parser/syntax.h"

namespace hexad::sql {
namespace {

bool IsLowerCaseWord(const std::string& name) {
  return !name.empty() && !absl::ascii_isdigit(name.front()) && std::ranges::all_of(name, [](char character) {
    return absl::ascii_islower(character) || absl::ascii_isdigit(character) || character == '_';
  });
}

bool IsRestrictedKeyword(const std::string& word) {
  const PgQueryScanResult result = pg_query_scan(word.c_str());
  PgQuery__ScanResult* message =
      pg_query__scan_result__unpack(nullptr, result.pbuf.len, reinterpret_cast<const uint8_t*>(result.pbuf.data));
  pg_query_free_scan_result(result);
  HEXAD_CHECK(message != nullptr && message->n_tokens == 1, "word {} is not one token", word);
  const bool is_restricted = message->tokens[0]->keyword_kind > PG_QUERY__KEYWORD_KIND__UNRESERVED_KEYWORD;
  pg_query__scan_result__free_unpacked(message, nullptr);
  return is_restricted;
}

}  // namespace

std::string QuoteIdentifier(const std::string& name) {
  if (IsLowerCaseWord(name) && !IsRestrictedKeyword(name)) return name;
  return fmt::format("\"{}\"", absl::StrReplaceAll(name, {{"\"", "\"\""}}));
}

}  // namespace hexad::sql
