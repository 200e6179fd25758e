// The SQL that defines a table's defaults, indexes and constraints, as PostgreSQL spells it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/catalog/table.h"
#include "sql/expression/deparse.h"

namespace hexad::sql {

struct Catalog;

// False for DEFAULT NULL, and for an identity column.
bool HasDefault(const Column& column);

// `position` may also be that of an INCLUDE column, after the keys.
std::string FormatIndexColumn(const Table& table, const Index& index, size_t position, const DeparseOptions& options);
// `table_name` is quoted.
std::string FormatIndexDefinition(const Table& table, const Index& index, std::string_view table_name,
                                  const DeparseOptions& options);
std::string FormatQualifiedName(const std::string& schema, const std::string& name);

// A constraint of any kind.
struct ConstraintSummary {
  Oid oid = 0;
  std::string_view name;
  // pg_constraint.contype.
  std::string_view kind;
  // Indexes into Table::columns.
  std::vector<size_t> columns;
  std::string_view comment;
  // One of these is set.
  const Index* index = nullptr;
  const Check* check = nullptr;
  const ForeignKey* foreign_key = nullptr;
};
std::vector<ConstraintSummary> ListConstraints(const Table& table);
// For the constraints that Catalog::relation_keys does not lead to.
bool HasConstraintWithoutIndex(const Table& table, Oid oid);
// Such as "SET NULL".
std::string_view FormatAction(ReferentialAction action);
// Positions in the referenced table's columns.
std::vector<size_t> ListReferencedColumns(const Table& referenced_table, const ForeignKey& key);
std::string FormatConstraintDefinition(const Catalog& catalog, const Table& table, const ConstraintSummary& constraint,
                                       const DeparseOptions& options);

// What the columns of type pg_node_tree hold. pg_get_expr looks the expression up.
struct ExpressionReference {
  enum class Kind : char { kDefault = 'd', kCheck = 'c', kIndexKeys = 'k', kIndexPredicate = 'p' };

  Kind kind;
  // The id of a column, or an OID.
  uint32_t id;

  [[nodiscard]] std::string Encode() const { return static_cast<char>(kind) + std::to_string(id); }
};
// Returns std::nullopt if `table` has no such expression.
std::optional<std::string> FormatReferencedExpression(std::string_view reference, const Table& table,
                                                      const DeparseOptions& options);

// For pg_get_viewdef: a query that names its outputs as `view` names its columns.
std::string FormatViewDefinition(const Catalog& catalog, const Table& view, const ValueContext& context);

}  // namespace hexad::sql
