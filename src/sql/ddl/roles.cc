#include "sql/ddl/roles.h"

#include <algorithm>

#include "sql/privileges/authorizer.h"

namespace hexad::sql {
namespace {

// No object has this OID.
constexpr Oid kRolesLock = 1;
// All roles share one catalog entry, which each change rewrites.
constexpr size_t kMaxRolesEntryBytes = size_t{256} << 10;

void ChangeRoles(ExecutionContext& context, std::string_view action, absl::FunctionRef<void(RoleMembers&)> change) {
  context.authorizer.CheckUnrestricted(action);
  context.catalog.LockObject(kRolesLock, engine::TreeLockMode::kExclusive);
  BeginLatestSnapshot(context);
  RoleMembers roles = context.catalog.GetPart(kRolesKey)->roles;
  change(roles);
  const std::string entry = EncodeEntry(roles);
  if (entry.size() > kMaxRolesEntryBytes) {
    throw Error(sql_state::kProgramLimitExceeded, "the names of all roles and their members exceed the limit of {} KiB",
                kMaxRolesEntryBytes >> 10);
  }
  context.catalog.PutEntry(kRolesKey, entry);
}

// A user that was created before format version 4 has the principal that a role of its name would get.
void CheckLacksGrantsOfRemovedUser(const Catalog& catalog, const std::string& name) {
  const auto has_grant = [&name](const auto& entry) { return entry.second.access.HasGrantee(name); };
  if (std::ranges::any_of(catalog.tables, has_grant) || std::ranges::any_of(catalog.sequences, has_grant) ||
      std::ranges::any_of(catalog.schemas, has_grant) ||
      std::ranges::any_of(catalog.roles, [&name](const auto& role) { return role.second.contains(name); })) {
    throw Error(sql_state::kDuplicateObject,
                R"(the removed user "{}" still has privileges or roles: revoke them, or choose another name)", name);
  }
}

void CheckLacksDependents(const Catalog& catalog, const std::string& role) {
  const auto check_objects = [&role](std::string_view kind, const auto& objects) {
    for (const auto& [key, object] : objects) {
      bool is_dependent = object.owner == role;
      if constexpr (requires { object.access; }) is_dependent |= object.access.HasGrantee(role);
      if (!is_dependent) continue;
      Error error(sql_state::kDependentObjectsStillExist,
                  R"(role "{}" cannot be dropped because some objects depend on it)", role);
      error.detail = fmt::format("It owns {} {}, or has privileges for it.", kind, object.name);
      throw std::move(error);
    }
  };
  check_objects("table", catalog.tables);
  check_objects("sequence", catalog.sequences);
  check_objects("type", catalog.enum_types);
  check_objects("schema", catalog.schemas);
}

Error MakeUndefinedRoleError(std::string_view name) {
  return {sql_state::kUndefinedObject, R"(role "{}" does not exist)", name};
}

}  // namespace

void LockRolesForReference(ExecutionContext& context) {
  context.catalog.LockObject(kRolesLock, engine::TreeLockMode::kRead);
}

void CheckRoleExists(ExecutionContext& context, const std::string& name) {
  if (!context.authorizer.IsKnownRole(name)) throw MakeUndefinedRoleError(name);
}

void CheckCreateRoleSyntax(const PgQuery__CreateRoleStmt& statement) {
  constexpr std::string_view kLoginFeature = "creating a login in SQL, instead of with `hexad user create`,";
  RejectFeatureIf(statement.stmt_type == PG_QUERY__ROLE_STMT_TYPE__ROLESTMT_USER, kLoginFeature);
  for (const ast::Node* node : HEXAD_AST_LIST(statement, options)) {
    const std::string_view name = node->def_elem->defname;
    const ast::Node* const value = node->def_elem->arg;
    // Such as NOLOGIN, NOSUPERUSER and INHERIT.
    if (value != nullptr && value->node_case == HEXAD_AST_KIND(BOOLEAN) &&
        (value->boolean->boolval != 0) == (name == "inherit"))
      continue;
    RejectFeatureIf(name == "canlogin" || name == "password", kLoginFeature);
    RejectFeature(fmt::format("role option {}", name));
  }
}

void CheckGrantRoleSyntax(const PgQuery__GrantRoleStmt& statement) {
  RejectFeatureIf(statement.admin_opt != 0 || statement.grantor != nullptr, "ADMIN OPTION or GRANTED BY");
  for (const ast::Node* node : HEXAD_AST_LIST(statement, granted_roles)) {
    if (node->access_priv->n_cols > 0)
      throw Error(sql_state::kInvalidGrantOperation, "a granted role cannot have column names");
  }
}

void ExecuteCreateRole(Binder& binder, const PgQuery__CreateRoleStmt& statement) {
  ExecutionContext& context = binder.GetContext();
  const std::string name = statement.role;
  ChangeRoles(context, "create a role", [&](RoleMembers& roles) {
    if (name.starts_with("pg_")) throw Error(sql_state::kReservedName, R"(role name "{}" is reserved)", name);
    if (context.authorizer.IsKnownRole(name))
      throw Error(sql_state::kDuplicateObject, R"(role "{}" already exists)", name);
    CheckLacksGrantsOfRemovedUser(*context.catalog.GetWhole(), name);
    roles.try_emplace(name);
  });
}

void ExecuteDropRole(Binder& binder, const PgQuery__DropRoleStmt& statement) {
  ExecutionContext& context = binder.GetContext();
  ChangeRoles(context, "drop a role", [&](RoleMembers& roles) {
    for (const ast::Node* node : HEXAD_AST_LIST(statement, roles)) {
      const std::string name = ResolveRole(context, *node->role_spec);
      if (roles.erase(name) > 0) {
        CheckLacksDependents(*context.catalog.GetWhole(), name);
        for (auto& [role, members] : roles) members.erase(name);
        continue;
      }
      RejectFeatureIf(context.authorizer.IsKnownRole(name),
                      "dropping a user in SQL, instead of with `hexad user remove`,");
      if (statement.missing_ok == 0) throw MakeUndefinedRoleError(name);
      context.SendNotice(sql_state::kSuccessfulCompletion, fmt::format(R"(role "{}" does not exist, skipping)", name));
    }
  });
}

void ExecuteGrantRole(Binder& binder, const PgQuery__GrantRoleStmt& statement) {
  ExecutionContext& context = binder.GetContext();
  ChangeRoles(context, "grant or revoke a role", [&](RoleMembers& roles) {
    for (const ast::Node* role_node : HEXAD_AST_LIST(statement, granted_roles)) {
      const std::string name = role_node->access_priv->priv_name;
      CheckRoleExists(context, name);
      const auto role = roles.find(name);
      RejectFeatureIf(role == roles.end(), "granting a user, instead of a role of CREATE ROLE,");
      for (const ast::Node* member_node : HEXAD_AST_LIST(statement, grantee_roles)) {
        const std::string member = ResolveRole(context, *member_node->role_spec);
        // The member may be a user that has been removed.
        const auto has_name = [&member](const std::string& principal) { return GetPrincipalName(principal) == member; };
        if (statement.is_grant == 0 && std::erase_if(role->second, has_name) > 0) continue;
        CheckRoleExists(context, member);
        if (statement.is_grant == 0) {
          context.SendWarning(sql_state::kWarning,
                              fmt::format(R"(role "{}" is not a member of role "{}")", member, name));
        } else if (ListInheritedRoles(roles, name).contains(member)) {
          throw Error(sql_state::kInvalidGrantOperation, R"(role "{}" is a member of role "{}")", name, member);
        } else {
          role->second.insert(context.authorizer.ResolvePrincipal(member));
        }
      }
    }
  });
}

}  // namespace hexad::sql
