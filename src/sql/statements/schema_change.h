// The statements that change the schema, and their common steps. They are analyzed only when they execute, under their
// locks, and with the latest committed catalog.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "sql/expression/binder.h"

namespace hexad::sql {

// Each is in the file of its statement.
void ExecuteCreateTable(Binder& binder, const ast::CreateTable& statement);
void ExecuteAlterTable(Binder& binder, const ast::AlterTable& statement);
void ExecuteCreateIndex(Binder& binder, const ast::CreateIndex& statement);
void ExecuteDropTable(ExecutionContext& context, const ast::Drop& statement);
void ExecuteDropIndex(ExecutionContext& context, const ast::Drop& statement);
void ExecuteTruncate(ExecutionContext& context, const ast::Truncate& statement);

// The steps of those that take no lock and change nothing. They throw 0A000 for what is not supported.
// The table without its trees and generated index names, or nothing if `reserve_name` returns false for its name.
std::optional<Table> DescribeNewTable(Binder& binder, const ast::CreateTable& statement,
                                      absl::FunctionRef<bool(std::string_view)> reserve_name);
// `table` is null if it does not exist.
void CheckAlterTableSupported(const Binder& binder, const ast::AlterTable& statement, const Table* table);
void CheckCreateIndexSupported(const ast::CreateIndex& statement);
// A set, because naming an object twice is not an error, and so that concurrent statements lock in the same order.
std::set<std::string_view> GetDroppedNames(const ast::Drop& statement);

// Starts a new snapshot, which includes every commit to the tables that the transaction has locked exclusively.
void BeginLatestSnapshot(ExecutionContext& context);

// Locks a table in an exclusive mode, and returns its definition as of then. Returns std::nullopt if nothing has that
// name, and throws 42809 if a relation of the other kind has.
std::optional<Table> LockTable(ExecutionContext& context, std::string_view name,
                               engine::TreeLockMode mode = engine::TreeLockMode::kExclusive);
std::optional<Table> LockTableOfIndex(ExecutionContext& context, std::string_view index_name);
// Throws 42P01 if there is no such table.
Table LockExistingTable(ExecutionContext& context, const ast::Relation& relation,
                        engine::TreeLockMode mode = engine::TreeLockMode::kExclusive);

// Reserves the name of a new relation. If it is taken, throws 42P07, or with `if_not_exists` returns false.
bool ReserveRelationName(ExecutionContext& context, std::string_view name, bool if_not_exists = false);
// Reserves `name`, or if that is empty a name such as "table_a_b_label", and returns it.
std::string ReserveIndexName(ExecutionContext& context, const Table& table, const Index& index, std::string_view name,
                             std::string_view label);

// Accepts only fillfactor, a hint that has no effect here.
void CheckStorageOptions(ast::List options);
// Throws 54011.
void CheckIndexColumnCount(size_t column_count);

// Throws 0A000 unless this is a plain PRIMARY KEY, UNIQUE or CHECK constraint.
void CheckConstraintSupported(const ast::Constraint& constraint);
// The index of a PRIMARY KEY or UNIQUE constraint, with the given name or none, and no tree. `column` is the one that
// the constraint was declared on, if any.
Index DescribeKeyConstraint(const Table& table, const ast::Constraint& constraint, std::optional<size_t> column);
// Makes `index` the primary key of a keyless table, and its columns NOT NULL.
void SetPrimaryKey(Table& table, Index index);
Expression BindCheckCondition(const Binder& statement_binder, const Table& table, const ast::Constraint& constraint);
const Check& AddCheckConstraint(const Binder& statement_binder, Table& table, const ast::Constraint& constraint);

// Creates the index's tree and fills it from the table, which is locked exclusively. Throws 23505 for a duplicate.
void BuildIndex(ExecutionContext& context, const Table& table, Index& index);
// Call before building trees for a table. A REPEATABLE READ transaction would later read them together with older
// rows, so this throws 40001 unless its snapshot of the table is still current.
void CheckSnapshotIsCurrent(ExecutionContext& context, const Table& table);
void DropTrees(engine::Transaction& transaction, const Table& table);

}  // namespace hexad::sql
