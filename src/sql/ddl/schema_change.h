// The steps that the statements which change the schema share. Such a statement is analyzed when it executes, under its
// locks, and with the latest committed catalog.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sql/expression/binder.h"

namespace hexad::sql {

// Starts a new snapshot, which includes every commit to the tables that the transaction has locked exclusively.
void BeginLatestSnapshot(ExecutionContext& context);

// A view counts as a table.
enum class RelationKind { kAbsent, kTable, kIndex, kSequence };
RelationKind FindRelationKind(ExecutionContext& context, QualifiedName name);

// Locks a table, and returns its definition as of then. kShared also excludes other schema changes. Returns
// std::nullopt if nothing has that name. Throws 42809 if a relation of another kind has, and 42501 unless the role has
// any of `privileges`.
std::optional<Table> LockTable(ExecutionContext& context, QualifiedName name,
                               engine::TreeLockMode mode = engine::TreeLockMode::kExclusive,
                               Privileges privileges = privilege::kOwnership);
std::optional<Table> LockView(ExecutionContext& context, QualifiedName name,
                              engine::TreeLockMode mode = engine::TreeLockMode::kExclusive);
std::optional<Table> LockTableOrView(ExecutionContext& context, QualifiedName name,
                                     engine::TreeLockMode mode = engine::TreeLockMode::kExclusive);
// LockView if a statement names its object as a VIEW, and otherwise LockTableOrView.
std::optional<Table> LockAlteredRelation(ExecutionContext& context, PgQuery__ObjectType kind, QualifiedName name);
std::optional<Table> LockTableOfIndex(ExecutionContext& context, QualifiedName index_name,
                                      engine::TreeLockMode mode = engine::TreeLockMode::kExclusive);
// Throws 42P01 if there is no such table.
Table LockExistingTable(ExecutionContext& context, QualifiedName name,
                        engine::TreeLockMode mode = engine::TreeLockMode::kExclusive,
                        Privileges privileges = privilege::kOwnership);
// Locks exclusively, and returns, the tables that refer to `referenced_oid` and satisfy `predicate`, which must imply
// that reference. Checks no privilege.
std::vector<Table> LockMatchingTables(ExecutionContext& context, Oid referenced_oid,
                                      absl::FunctionRef<bool(const Table&)> predicate);
// Throws 3F000 or 42P01, or with `may_be_missing` sends a notice.
void ReportMissingRelation(ExecutionContext& context, QualifiedName name, bool may_be_missing);

// Also locks the types and sequences that `table` refers to, so that they are not dropped meanwhile.
void StoreTable(ExecutionContext& context, const Table& table);

// The schema for a new object: `schema`, or if that is empty the first of the search path. Throws 3F000 or 42501.
std::string FindCreationSchema(ExecutionContext& context, std::string_view schema);
// The same, and keeps it from being dropped. The role needs CREATE on it.
std::string LockCreationSchema(ExecutionContext& context, std::string_view schema);
// An OID that no object has, not even an uncommitted one.
Oid GenerateOid(ExecutionContext& context);
// The OID of a new sequence or type, whose entry the caller stores.
Oid ReserveObjectOid(ExecutionContext& context);
// The name, not the principal.
std::string ResolveRole(const ExecutionContext& context, const PgQuery__RoleSpec& role);

// Reserves the name of a new relation, which refers to `oid` if that is a sequence's. Returns false if it is taken. The
// role needs CREATE on the schema.
bool TryReserveRelationName(ExecutionContext& context, QualifiedName name, Oid oid = 0);
// The same, but if the name is taken it throws 42P07, or with `if_not_exists` sends a notice.
bool ReserveRelationName(ExecutionContext& context, QualifiedName name, bool if_not_exists = false, Oid oid = 0);
// Joins the parts as PostgreSQL does, shortening the longer one, and numbers the label until `try_name` accepts it.
std::string GenerateName(ExecutionContext& context, std::string_view table_name, std::string_view column_names,
                         std::string_view label, absl::FunctionRef<bool(std::string_view)> try_name);

// Throws 0A000 unless `relation` is permanent.
void CheckPersistence(const ast::Relation& relation);
// Accepts only fillfactor and the options of autovacuum, which have no effect here.
void CheckStorageOptions(ast::List options);

// Parses `text` as one expression, and calls `bind` with a binder in whose scope `table` is, unless that is null.
Expression BindExpressionText(ExecutionContext& context, std::string_view text, const Table* table,
                              absl::FunctionRef<Expression(Binder&, const ast::Node&)> bind);
// A binder for the statement's expressions over the columns of `table`.
Binder MakeTableBinder(const Binder& statement_binder, const Table& table);

}  // namespace hexad::sql
