// The statements that change the schema. Each Execute function is in the file of its object or statement. Its Check
// function takes no lock, changes nothing, and throws 0A000 for what is not supported.
#pragma once

#include <memory>
#include <vector>

#include "sql/ddl/schema_change.h"
#include "sql/statements/planner.h"

namespace hexad::sql {

// Returns null if `statement` is not one of these, LOCK TABLE or SET CONSTRAINTS. Refuses what its syntax shows to be
// unsupported.
std::unique_ptr<Plan> PlanSchemaStatement(const SessionState& session, const ParsedStatement& statement);

// The table without its trees, sequences and generated index names.
Table DescribeNewTable(Binder& binder, const ast::CreateTable& statement);
void ExecuteCreateTable(Binder& binder, const ast::CreateTable& statement);

void CheckCreateViewSyntax(const PgQuery__ViewStmt& statement);
void ExecuteCreateView(Binder& binder, const PgQuery__ViewStmt& statement);

void CheckAlterTableSyntax(const ast::AlterTable& statement);
// Also binds the statement's types and expressions.
void CheckAlterTableSupported(Binder& binder, const ast::AlterTable& statement, Table table);
void ExecuteAlterTable(Binder& binder, const ast::AlterTable& statement);

void CheckCreateIndexSyntax(const ast::CreateIndex& statement);
// The index without its tree and its generated name.
Index DescribeIndex(const Binder& binder, const ast::CreateIndex& statement, const Table& table);
void ExecuteCreateIndex(Binder& binder, const ast::CreateIndex& statement, TransactionBlock& block);

void ExecuteCreateSequence(Binder& binder, const PgQuery__CreateSeqStmt& statement);
void ExecuteAlterSequence(Binder& binder, const PgQuery__AlterSeqStmt& statement);
void ExecuteCreateEnum(Binder& binder, const PgQuery__CreateEnumStmt& statement);
void ExecuteAlterEnum(Binder& binder, const PgQuery__AlterEnumStmt& statement);
void ExecuteCreateSchema(Binder& binder, const PgQuery__CreateSchemaStmt& statement);

// Without duplicates, and sorted, so that concurrent statements lock in the same order.
std::vector<QualifiedName> GetDroppedNames(const ast::Drop& statement);
void ExecuteDrop(Binder& binder, const ast::Drop& statement);
void ExecuteTruncate(Binder& binder, const ast::Truncate& statement);

void CheckGrantSyntax(const PgQuery__GrantStmt& statement);
void ExecuteGrant(Binder& binder, const PgQuery__GrantStmt& statement);

// In object_properties.cc.
void ExecuteRename(Binder& binder, const PgQuery__RenameStmt& statement);
void ExecuteSetSchema(Binder& binder, const PgQuery__AlterObjectSchemaStmt& statement);
void ExecuteChangeOwner(Binder& binder, const PgQuery__AlterOwnerStmt& statement);
void ExecuteComment(Binder& binder, const PgQuery__CommentStmt& statement);

std::unique_ptr<Plan> PlanSetConstraints(const SessionState& session, const PgQuery__ConstraintsSetStmt& statement);
std::unique_ptr<Plan> PlanLockTable(const SessionState& session, const PgQuery__LockStmt& statement);

}  // namespace hexad::sql
