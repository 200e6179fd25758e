#include "sql/parser/identifier.h"

#include <pg_query.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"
#include "runtime/check.h"
#include "sql/limits.h"
#include "sql/parser/syntax.h"
#include "sql/types/conversion.h"

namespace hexad::sql {
namespace {

bool IsLowerCaseWord(const std::string& name) {
  return !name.empty() && !absl::ascii_isdigit(name.front()) && std::ranges::all_of(name, [](char character) {
    return absl::ascii_islower(character) || absl::ascii_isdigit(character) || character == '_';
  });
}

PgQuery__KeywordKind GetKeywordKind(const std::string& word) {
  const PgQueryScanResult result = pg_query_scan(word.c_str());
  PgQuery__ScanResult* message =
      pg_query__scan_result__unpack(nullptr, result.pbuf.len, reinterpret_cast<const uint8_t*>(result.pbuf.data));
  pg_query_free_scan_result(result);
  HEXAD_CHECK(message != nullptr && message->n_tokens == 1, "word {} is not one token", word);
  const PgQuery__KeywordKind kind = message->tokens[0]->keyword_kind;
  pg_query__scan_result__free_unpacked(message, nullptr);
  return kind;
}

std::optional<std::string> ConsumeIdentifier(std::string_view& text, char separator) {
  if (!text.starts_with('"')) {
    const std::string_view word =
        ConsumeWhile(text, [separator](char byte) { return byte != separator && !IsSpace(byte); });
    return word.empty() ? std::nullopt : std::optional(ConvertToLowerCase(word));
  }
  std::string name;
  while (ConsumeCharacter(text, '"')) {
    name += ConsumeWhile(text, [](char byte) { return byte != '"'; });
    if (!ConsumeCharacter(text, '"')) return std::nullopt;
    if (text.starts_with('"')) name += '"';
  }
  return name;
}

}  // namespace

std::optional<std::vector<std::string>> SplitIdentifiers(std::string_view text, char separator) {
  std::vector<std::string> names;
  for (text = TrimSpaces(text); !text.empty(); text = TrimSpaces(text)) {
    const std::optional<std::string> name = ConsumeIdentifier(text, separator);
    text = TrimSpaces(text);
    if (!name || (!text.empty() && (!ConsumeCharacter(text, separator) || text.empty()))) return std::nullopt;
    names.emplace_back(TruncateText(*name, kMaxNameBytes));
  }
  return names;
}

std::string QuoteIdentifier(const std::string& name) {
  if (IsLowerCaseWord(name) && GetKeywordKind(name) <= PG_QUERY__KEYWORD_KIND__UNRESERVED_KEYWORD) return name;
  return fmt::format("\"{}\"", absl::StrReplaceAll(name, {{"\"", "\"\""}}));
}

// The lexer names the token of a keyword after it, with the suffix _P if that would be a macro.
std::vector<std::pair<std::string, char>> ListKeywords() {
  std::vector<std::pair<std::string, char>> keywords;
  for (const ProtobufCEnumValue& token :
       std::span(pg_query__token__descriptor.values, pg_query__token__descriptor.n_values)) {
    std::string word = ConvertToLowerCase(token.name);
    if (word.ends_with("_p")) word.resize(word.size() - 2);
    const PgQuery__KeywordKind kind = GetKeywordKind(word);
    if (kind != PG_QUERY__KEYWORD_KIND__NO_KEYWORD) keywords.emplace_back(std::move(word), " UCTR"[kind]);
  }
  std::ranges::sort(keywords);
  return keywords;
}

}  // namespace hexad::sql
