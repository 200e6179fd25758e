#include "sql/parser/syntax.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_replace.h"

namespace hexad::sql {
namespace {

using Spelling = std::pair<absl::string_view, absl::string_view>;

// Where the parser's names differ from SQL's: whole names, and words in any name.
constexpr auto kNameSpellings = std::to_array<Spelling>({
    {"ADD INHERIT", "INHERIT"},
    {"ADD OF", "OF"},
    {"ALTER ENUM", "ALTER TYPE"},
    {"ALTER EXTENSION CONTENTS", "ALTER EXTENSION"},
    {"ALTER OBJECT DEPENDS", "DEPENDS ON EXTENSION"},
    {"ALTER OBJECT SCHEMA", "SET SCHEMA"},
    {"ALTER OWNER", "OWNER TO"},
    {"ALTER TABLE MOVE ALL", "ALTER TABLE ALL IN TABLESPACE"},
    {"CHANGE OWNER", "OWNER TO"},
    {"CHECK POINT", "CHECKPOINT"},
    {"COLLATE CLAUSE", "COLLATE"},
    {"COLUMN DEFAULT", "SET DEFAULT or DROP DEFAULT"},
    {"COMPOSITE TYPE", "CREATE TYPE"},
    {"CONSTRAINTS SET", "SET CONSTRAINTS"},
    {"CREATE ENUM", "CREATE TYPE"},
    {"CREATE RANGE", "CREATE TYPE"},
    {"CREATEDB", "CREATE DATABASE"},
    {"CURRENT OF EXPR", "CURRENT OF"},
    {"CURRENT ROLE", "CURRENT_ROLE"},
    {"CURRENT TIME", "CURRENT_TIME"},
    {"CURRENT TIME N", "CURRENT_TIME"},
    {"DEFINE", "CREATE AGGREGATE, COLLATION, OPERATOR, TEXT SEARCH or TYPE"},
    {"DISTINCT", "IS DISTINCT FROM"},
    {"DROP CLUSTER", "SET WITHOUT CLUSTER"},
    {"DROP INHERIT", "NO INHERIT"},
    {"DROP OF", "NOT OF"},
    {"DROP OIDS", "SET WITHOUT OIDS"},
    {"DROPDB", "DROP DATABASE"},
    {"GROUPING FUNC", "GROUPING"},
    {"LOCALTIME N", "LOCALTIME"},
    {"NAMED ARG EXPR", "a named argument"},
    {"NOT DISTINCT", "IS NOT DISTINCT FROM"},
    {"OP ALL", "ALL"},
    {"OP ANY", "ANY"},
    {"RANGE TABLE FUNC", "XMLTABLE"},
    {"RANGE TABLE SAMPLE", "TABLESAMPLE"},
    {"RULE", "CREATE RULE"},
    {"SIMILAR", "SIMILAR TO"},
    {"TABLE LIKE CLAUSE", "CREATE TABLE with LIKE"},
    {"XML EXPR", "an XML function"},
    {"XML SERIALIZE", "XMLSERIALIZE"},
});
constexpr auto kWordSpellings = std::to_array<Spelling>({
    {"AM", "ACCESS METHOD"},
    {"COLL", "COLLATION"},
    {"FDW", "FOREIGN DATA WRAPPER"},
    {"GENERIC OPTIONS", "OPTIONS"},
    {"MAT", "MATERIALIZED"},
    {"MATVIEW", "MATERIALIZED VIEW"},
    {"OP", "OPERATOR"},
    {"OPCLASS", "OPERATOR CLASS"},
    {"OPFAMILY", "OPERATOR FAMILY"},
    {"PLANG", "LANGUAGE"},
    {"REL OPTIONS", "(storage parameters)"},
    {"SEC", "SECURITY"},
    {"SEQ", "SEQUENCE"},
    {"STATISTIC EXT", "STATISTICS"},
    {"STATS", "STATISTICS"},
    {"SYM", "SYMMETRIC"},
    {"TABLE SPACE", "TABLESPACE"},
    {"TRIG", "TRIGGER"},
    {"TSCONFIGURATION", "TEXT SEARCH CONFIGURATION"},
    {"TSDICTIONARY", "TEXT SEARCH DICTIONARY"},
    {"TSPARSER", "TEXT SEARCH PARSER"},
    {"TSTEMPLATE", "TEXT SEARCH TEMPLATE"},
    {"UN LOGGED", "UNLOGGED"},
});

std::string SpellAsSql(const std::string& name) {
  const auto* spelling = std::ranges::find(kNameSpellings, absl::string_view(name), &Spelling::first);
  if (spelling != kNameSpellings.end()) return std::string(spelling->second);
  std::string padded_name = absl::StrCat(" ", name, " ");
  for (const auto& [words, sql_words] : kWordSpellings) {
    absl::StrReplaceAll({{absl::StrCat(" ", words, " "), absl::StrCat(" ", sql_words, " ")}}, &padded_name);
  }
  return padded_name.substr(1, padded_name.size() - 2);
}

// Turns a name of the parser, in snake_case or CamelCase, into SQL's keywords.
std::string FormatKeywords(std::string_view identifier) {
  std::string keywords;
  char previous = '\0';
  for (const char character : identifier) {
    if (absl::ascii_islower(previous) && absl::ascii_isupper(character)) keywords += ' ';
    keywords += character == '_' ? ' ' : absl::ascii_toupper(character);
    previous = character;
  }
  return SpellAsSql(keywords);
}

}  // namespace

std::vector<std::string_view> GetNames(ast::List list) {
  std::vector<std::string_view> names;
  for (const ast::Node* node : list) {
    if (node->node_case != HEXAD_AST_KIND(STRING)) RejectNode(*node);
    names.emplace_back(node->string->sval);
  }
  return names;
}

std::string_view GetBuiltinName(ast::List qualified_name) {
  if (qualified_name.size() > 1) {
    const std::vector<std::string_view> names = GetNames(qualified_name);
    if (names.size() > 2 || names[0] != "pg_catalog") RejectFeature(fmt::format("{}", fmt::join(names, ".")));
  }
  return qualified_name.back()->string->sval;
}

void RejectFeature(std::string_view feature) {
  throw Error(sql_state::kFeatureNotSupported, "{} is not supported", feature);
}

void RejectNode(const ast::Node& node) {
  switch (node.node_case) {
    case HEXAD_AST_KIND(SUB_LINK):
    case HEXAD_AST_KIND(RANGE_SUBSELECT):
      RejectFeature("a subquery");
    case HEXAD_AST_KIND(JOIN_EXPR):
      RejectFeature("JOIN");
    case HEXAD_AST_KIND(RANGE_FUNCTION):
      RejectFeature("a function in FROM");
    case HEXAD_AST_KIND(ROW_EXPR):
    case HEXAD_AST_KIND(MULTI_ASSIGN_REF):
      RejectFeature("a row constructor");
    case HEXAD_AST_KIND(A_ARRAY_EXPR):
    case HEXAD_AST_KIND(A_INDIRECTION):
      RejectFeature("an array or a composite value");
    case HEXAD_AST_KIND(A_STAR):
      RejectFeature("* inside an expression");
    case HEXAD_AST_KIND(MIN_MAX_EXPR):
      RejectFeature("GREATEST or LEAST");
    case HEXAD_AST_KIND(BOOLEAN_TEST):
      RejectFeature("IS TRUE, IS FALSE or IS UNKNOWN");
    case HEXAD_AST_KIND(VIEW_STMT):
      RejectFeature("CREATE VIEW");
    default:
      break;
  }
  const ProtobufCFieldDescriptor* field =
      protobuf_c_message_descriptor_get_field(&pg_query__node__descriptor, node.node_case);
  std::string_view name = field == nullptr ? "empty_expression" : field->name;
  if (name.ends_with("_stmt")) name.remove_suffix(std::string_view("_stmt").size());
  RejectFeature(FormatKeywords(name));
}

std::string FormatEnumerator(const ProtobufCEnumDescriptor& descriptor, int value, std::string_view prefix) {
  std::string_view name = protobuf_c_enum_descriptor_get_value(&descriptor, value)->name;
  if (name.starts_with(prefix)) name.remove_prefix(prefix.size());
  return FormatKeywords(name);
}

std::string ConvertToLowerCase(std::string_view text) { return absl::AsciiStrToLower({text.data(), text.size()}); }

std::string_view TruncateText(std::string_view text, size_t max_bytes) {
  if (text.size() <= max_bytes) return text;
  while (max_bytes > 0 && (text[max_bytes] & 0xc0) == 0x80) --max_bytes;
  return text.substr(0, max_bytes);
}

}  // namespace hexad::sql
