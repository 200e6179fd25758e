#include "sql/catalog/names.h"

namespace hexad::sql {

QualifiedName GetQualifiedName(const ast::Relation& relation) {
  RejectFeatureIf(IsPresent(relation.catalogname), "a table name qualified by a database");
  return {relation.schemaname, relation.relname};
}

QualifiedName GetQualifiedName(std::span<const std::string_view> parts) {
  RejectFeatureIf(parts.size() > 2, "a name qualified by a database");
  return {parts.size() == 2 ? parts.front() : std::string_view(), parts.back()};
}

QualifiedName GetObjectName(const ast::Node& object) {
  if (object.node_case == HEXAD_AST_KIND(STRING)) return {.name = object.string->sval};
  if (object.node_case == HEXAD_AST_KIND(LIST)) return GetQualifiedName(HEXAD_AST_LIST(*object.list, items));
  RejectFeatureIf(object.type_name->n_array_bounds > 0, "naming an array type in this statement");
  return GetQualifiedName(HEXAD_AST_LIST(*object.type_name, names));
}

std::string FormatName(QualifiedName name) {
  return name.schema.empty() ? std::string(name.name) : fmt::format("{}.{}", name.schema, name.name);
}

Error MakeUndefinedRelationError(QualifiedName name) {
  return {sql_state::kUndefinedTable, R"(relation "{}" does not exist)", FormatName(name)};
}

std::string MakeRelationKey(QualifiedName name) {
  return name.schema == kUserSchema ? std::string(name.name) : fmt::format("{}{}{}", name.schema, '\0', name.name);
}

QualifiedName SplitRelationKey(std::string_view key) {
  const size_t separator = key.find('\0');
  if (separator == std::string_view::npos) return {kUserSchema, key};
  return {key.substr(0, separator), key.substr(separator + 1)};
}

std::string MakeTypeKey(QualifiedName name) { return fmt::format("{}t{}", '\0', MakeRelationKey(name)); }

std::string MakeSchemaKey(std::string_view schema) { return fmt::format("{}n{}", '\0', schema); }

std::string MakeObjectKey(Oid oid) { return fmt::format("{}o{}", '\0', oid); }

}  // namespace hexad::sql
