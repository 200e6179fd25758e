#include "sql/parser/syntax.h"

#include <fmt/ranges.h>

#include "absl/strings/ascii.h"

namespace hexad::sql {
namespace {

// Splits snake_case or CamelCase into upper-case words.
std::string FormatKeywords(std::string_view identifier) {
  std::string keywords;
  char previous = '\0';
  for (const char character : identifier) {
    if (absl::ascii_islower(previous) && absl::ascii_isupper(character)) keywords += ' ';
    keywords += character == '_' ? ' ' : absl::ascii_toupper(character);
    previous = character;
  }
  return keywords;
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
    case HEXAD_AST_KIND(CREATE_SEQ_STMT):
      RejectFeature("CREATE SEQUENCE");
    case HEXAD_AST_KIND(CREATE_TRIG_STMT):
      RejectFeature("CREATE TRIGGER");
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
