#include "sql/statements/copy_options.h"

#include <map>

#include "sql/session/settings.h"

namespace hexad::sql {
namespace {

std::string GetOptionText(const ast::Option& option) {
  switch (option.arg == nullptr ? PG_QUERY__NODE__NODE__NOT_SET : option.arg->node_case) {
    case HEXAD_AST_KIND(STRING):
      return option.arg->string->sval;
    case HEXAD_AST_KIND(INTEGER):
      return std::to_string(option.arg->integer->ival);
    case HEXAD_AST_KIND(BOOLEAN):
      return option.arg->boolean->boolval != 0 ? "true" : "false";
    default:
      throw Error(sql_state::kSyntaxError, "COPY option {} requires a string", option.defname);
  }
}

bool GetOptionBoolean(const ast::Option& option) {
  if (option.arg == nullptr) return true;
  return ParseBooleanSetting(option.defname, ConvertToLowerCase(GetOptionText(option)));
}

char GetOptionCharacter(const ast::Option& option) {
  const std::string text = GetOptionText(option);
  RejectFeatureIf(text.size() != 1, fmt::format("a COPY {} that is not a single one-byte character", option.defname));
  return text[0];
}

void ValidateFormat(const CopyFormat& format) {
  const auto require = [](bool condition, std::string_view message) {
    if (!condition) throw Error(sql_state::kInvalidParameterValue, "{}", message);
  };
  const auto contains = [](std::string_view text, char character) { return text.find(character) != text.npos; };
  require(!contains("\r\n", format.delimiter), "COPY delimiter cannot be newline or carriage return");
  require(!contains(format.null_text, '\r') && !contains(format.null_text, '\n'),
          "COPY null representation cannot use newline or carriage return");
  require(format.is_csv || !contains("\\.abcdefghijklmnopqrstuvwxyz0123456789", format.delimiter),
          "COPY delimiter cannot be a backslash, a period, a lower-case letter or a digit in text format");
  require(!format.is_csv || format.delimiter != format.quote, "COPY delimiter and quote must be different");
  RejectFeatureIf(
      contains(format.null_text, format.delimiter) || (format.is_csv && contains(format.null_text, format.quote)),
      "a COPY null representation that contains the delimiter or the quote");
}

}  // namespace

CopyOptions ParseCopyOptions(ast::List nodes) {
  std::map<std::string_view, const ast::Option*> options;
  for (const ast::Node* node : nodes) {
    if (!options.emplace(node->def_elem->defname, node->def_elem).second) {
      throw Error(sql_state::kSyntaxError, "COPY option {} is given more than once", node->def_elem->defname);
    }
  }
  CopyOptions result;
  CopyFormat& format = result.format;
  if (const auto entry = options.extract("format")) {
    const std::string name = GetOptionText(*entry.mapped());
    RejectFeatureIf(name == "binary", "COPY in binary format");
    if (name != "text" && name != "csv") {
      throw Error(sql_state::kInvalidParameterValue, R"(COPY format "{}" not recognized)", name);
    }
    if (name == "csv") format = {.is_csv = true, .delimiter = ',', .null_text = ""};
  }
  for (const auto& [name, option] : options) {
    RejectFeatureIf((name == "quote" || name == "escape") && !format.is_csv, "COPY QUOTE or ESCAPE outside CSV format");
    if (name == "delimiter") {
      format.delimiter = GetOptionCharacter(*option);
    } else if (name == "quote") {
      format.quote = GetOptionCharacter(*option);
    } else if (name == "escape") {
      format.escape = GetOptionCharacter(*option);
    } else if (name == "null") {
      format.null_text = GetOptionText(*option);
    } else if (name == "header") {
      result.checks_header = option->arg != nullptr && ConvertToLowerCase(GetOptionText(*option)) == "match";
      result.has_header = result.checks_header || GetOptionBoolean(*option);
    } else if (name == "freeze") {
      // It only saves PostgreSQL a later vacuum.
      GetOptionBoolean(*option);
    } else if (name == "encoding") {
      const std::string encoding = ConvertToLowerCase(GetOptionText(*option));
      RejectFeatureIf(encoding != "utf8" && encoding != "utf-8", "a COPY encoding other than UTF8");
    } else if (name.starts_with("force_")) {
      RejectFeature(fmt::format("COPY option {}", name));
    } else {
      throw Error(sql_state::kSyntaxError, R"(COPY option "{}" not recognized)", name);
    }
  }
  if (!options.contains("escape")) format.escape = format.quote;
  ValidateFormat(format);
  return result;
}

}  // namespace hexad::sql
