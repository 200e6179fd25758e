// CREATE ROLE, DROP ROLE, and GRANT and REVOKE of a role. A role is a name for a set of privileges, and has no login.
#pragma once

#include "sql/ddl/schema_change.h"
#include "sql/privileges/authorizer.h"

namespace hexad::sql {

// Keeps roles from being dropped until the transaction ends.
void LockRolesForReference(ExecutionContext& context);
// Throws 42704 unless `name` is a role or a user.
void CheckRoleExists(ExecutionContext& context, const std::string& name);

template <typename Object>
void SetOwner(Object& object, std::string principal) {
  if constexpr (requires { object.access; }) object.access.ChangeOwner(object.owner, principal);
  object.owner = std::move(principal);
}

// OWNER TO, for a locked table, view, sequence, type or schema, which the caller stores.
template <typename Object>
void ChangeOwner(ExecutionContext& context, Object& object, const PgQuery__RoleSpec& role) {
  std::string owner = context.authorizer.ResolvePrincipal(ResolveRole(context, role));
  if (owner == object.owner) return;
  if constexpr (std::is_same_v<Object, Schema>) {
    context.authorizer.CheckUnrestricted("change the owner of a schema");
  } else {
    context.authorizer.CheckNewOwner(owner, object.schema);
  }
  SetOwner(object, std::move(owner));
}

// These throw 0A000.
void CheckCreateRoleSyntax(const PgQuery__CreateRoleStmt& statement);
void CheckGrantRoleSyntax(const PgQuery__GrantRoleStmt& statement);

void ExecuteCreateRole(Binder& binder, const PgQuery__CreateRoleStmt& statement);
void ExecuteDropRole(Binder& binder, const PgQuery__DropRoleStmt& statement);
void ExecuteGrantRole(Binder& binder, const PgQuery__GrantRoleStmt& statement);

}  // namespace hexad::sql
