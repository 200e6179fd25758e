// The definitions of columns, constraints and indexes that CREATE TABLE, ALTER TABLE and CREATE INDEX share.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/ddl/schema_change.h"

namespace hexad::sql {

struct DeclaredConstraint {
  const ast::Constraint* constraint;
  // The position of the column that it was declared on. Absent for a table constraint.
  std::optional<size_t> column;
  // A column's constraint gets these from the clauses after it.
  bool is_deferrable = false;
  bool is_initially_deferred = false;

  [[nodiscard]] bool IsForeignKey() const { return constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN; }
};

// A serial or identity column whose sequence is still to be created.
struct DeclaredSequence {
  size_t column;
  ast::List options;
};

// What a list of column definitions leaves to its statement.
struct Declarations {
  std::vector<DeclaredConstraint> constraints;
  std::vector<DeclaredSequence> sequences;
};

// Throws 0A000 for what the syntax shows to be unsupported.
void CheckColumnSyntax(const ast::ColumnDefinition& definition);
void CheckConstraintSyntax(const ast::Constraint& constraint);

// Throws 42701 if the table has such a column.
void CheckNewColumnName(const Table& table, std::string_view name);
// Appends the column, with its NOT NULL and DEFAULT.
void AddColumn(Binder& binder, const ast::ColumnDefinition& definition, Table& table, Declarations& declarations);
Identity GetIdentity(const ast::Constraint& constraint);

// Throws 54011.
void CheckIndexColumnCount(size_t column_count);
bool IsOperatorClass(std::string_view name);
// Whether a key has it if it names no class.
bool IsDefaultOperatorClass(std::string_view name);
// Throws 42804 if a key's operator class does not accept its type, and 42704 if that type has no order.
void CheckKeyTypes(const Table& table, const Index& index);
// Throws 42P17 if an expression or the predicate can change its value for an unchanged row.
void CheckIndexIsImmutable(const Index& index);

// The index of a PRIMARY KEY or UNIQUE constraint, with its declared name or none, and no tree.
Index DescribeKeyConstraint(const Table& table, const DeclaredConstraint& declared);
// Throws 42P16 if the table has one.
void CheckLacksPrimaryKey(const Table& table);
// Gives `index` an OID, and reserves its name. If that is empty, it becomes one such as "table_a_b_label", in which
// `expression_names` stand for the expressions.
void NameIndex(ExecutionContext& context, const Table& table, Index& index, std::string_view label,
               std::span<const std::string_view> expression_names = {});

bool HasConstraint(const Table& table, std::string_view name);
// Throws 42710 if the table has one.
void CheckLacksConstraint(const Table& table, std::string_view name);
Error MakeUndefinedConstraintError(const Table& table, std::string_view name);
// The result has no OID.
Check& AddCheckConstraint(const Binder& statement_binder, Table& table, const ast::Constraint& constraint);

}  // namespace hexad::sql
