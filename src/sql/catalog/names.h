// The names of schema objects, and their keys in the catalog tree:
//
//   name                 a table, view, index or sequence in schema public
//   schema \0 name       one in another schema
//   \0 t relation key    a type's name
//   \0 n name            a schema
//   \0 o OID             the definition of a sequence or a type, which its name's entry refers to
//   \0 v                 exists once a view has been created
//   \0 r                 all roles
#pragma once

#include <string>
#include <string_view>

#include "sql/parser/syntax.h"
#include "sql/value.h"

namespace hexad::sql {

// The schema that a new database has.
inline constexpr std::string_view kUserSchema = "public";
inline constexpr Oid kUserSchemaOid = 2200;
inline constexpr Oid kPgCatalogOid = 11;
inline constexpr Oid kInformationSchemaOid = 13000;

inline constexpr std::string_view kRolesKey("\0r", 2);
inline constexpr std::string_view kViewMarkerKey("\0v", 2);

struct QualifiedName {
  // Empty if the search path decides.
  std::string_view schema;
  std::string_view name;
};

inline bool IsSystemSchema(std::string_view schema) { return schema == "pg_catalog" || schema == "information_schema"; }

inline bool IsSystemColumn(std::string_view name) {
  return name == "cmax" || name == "cmin" || name == "ctid" || name == "tableoid" || name == "xmax" || name == "xmin";
}

// These throw 0A000 for a name that is qualified by a database.
QualifiedName GetQualifiedName(const ast::Relation& relation);
QualifiedName GetQualifiedName(std::span<const std::string_view> parts);
inline QualifiedName GetQualifiedName(ast::List parts) { return GetQualifiedName(GetNames(parts)); }
// For the object of a DROP, COMMENT or ALTER: a list of names, a type's name, or a schema's name.
QualifiedName GetObjectName(const ast::Node& object);
// As it was written, without quotes.
std::string FormatName(QualifiedName name);
Error MakeUndefinedRelationError(QualifiedName name);

// `name.schema` is not empty.
std::string MakeRelationKey(QualifiedName name);
QualifiedName SplitRelationKey(std::string_view key);
std::string MakeTypeKey(QualifiedName name);
std::string MakeSchemaKey(std::string_view schema);
std::string MakeObjectKey(Oid oid);

}  // namespace hexad::sql
