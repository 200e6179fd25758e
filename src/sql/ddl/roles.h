// CREATE ROLE, DROP ROLE, and GRANT and REVOKE of a role. A role is a name for a set of privileges, and has no login.
#pragma once

#include "sql/ddl/schema_change.h"

namespace hexad::sql {

// Keeps roles from being dropped until the transaction ends.
void LockRolesForReference(ExecutionContext& context);
// Throws 42704 unless `name` is a role or a user.
void CheckRoleExists(ExecutionContext& context, const std::string& name);

// These throw 0A000.
void CheckCreateRoleSyntax(const PgQuery__CreateRoleStmt& statement);
void CheckGrantRoleSyntax(const PgQuery__GrantRoleStmt& statement);

void ExecuteCreateRole(Binder& binder, const PgQuery__CreateRoleStmt& statement);
void ExecuteDropRole(Binder& binder, const PgQuery__DropRoleStmt& statement);
void ExecuteGrantRole(Binder& binder, const PgQuery__GrantRoleStmt& statement);

}  // namespace hexad::sql
