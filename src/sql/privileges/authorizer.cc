#include "sql/privileges/authorizer.h"

#include <vector>

#include "sql/privileges/audit_log.h"

namespace hexad::sql {
namespace {

std::string FormatRefusal(std::string_view kind, std::string_view name, Privileges privileges) {
  return fmt::format("{} {} {}", privileges == privilege::kOwnership ? "must be owner of" : "permission denied for",
                     kind, name);
}

Privileges GetPrivileges(const std::set<std::string, std::less<>>& roles, std::string_view owner,
                         const AccessList& access) {
  // An object that records no owner belongs to the unrestricted users.
  Privileges privileges = !owner.empty() && roles.contains(owner) ? ~access.revoked_from_owner : 0;
  for (const AccessList::Grant& grant : access.grants) {
    if (roles.contains(grant.grantee)) privileges |= grant.privileges;
  }
  return privileges;
}

}  // namespace

std::set<std::string, std::less<>> ListInheritedRoles(const RoleMembers& roles, std::string_view role) {
  std::multimap<std::string_view, std::string_view> roles_by_member;
  for (const auto& [name, members] : roles) {
    for (const std::string& member : members) roles_by_member.emplace(member, name);
  }
  std::set<std::string, std::less<>> inherited_roles = {std::string(role), std::string(kPublicRole)};
  for (std::vector<std::string_view> pending_roles = {role}; !pending_roles.empty();) {
    auto [entry, end] = roles_by_member.equal_range(pending_roles.back());
    for (pending_roles.pop_back(); entry != end; ++entry) {
      if (inherited_roles.emplace(entry->second).second) pending_roles.push_back(entry->second);
    }
  }
  return inherited_roles;
}

void Authorizer::UpdateRoles() {
  const uint64_t generation = context_.catalog.GetGeneration();
  if (generation == catalog_generation_ && current_role_ == GetCurrentRole()) return;
  // After SET ROLE the membership may have been revoked, or the name given to another role.
  const std::string& role = context_.settings.GetValues().role;
  const std::string principal = role.empty() || MaySetRole(role) ? GetCurrentPrincipal() : std::string(kPublicRole);
  inherited_roles_ = ListInheritedRoles(context_.catalog.GetPart(kRolesKey)->roles, principal);
  catalog_generation_ = generation;
  current_role_ = GetCurrentRole();
  ++version_;
}

uint64_t Authorizer::GetVersion() {
  UpdateRoles();
  return version_;
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): UpdateRoles may free the originals.
bool Authorizer::HasAnyPrivilege(std::string owner, AccessList access, Privileges privileges) {
  UpdateRoles();
  return (GetPrivileges(inherited_roles_, owner, access) & privileges) != 0;
}

bool Authorizer::HasPrivilege(const Table& table, Privileges privileges) {
  return !IsRestricted() || HasAnyPrivilege(table.owner, table.access, privileges);
}

bool Authorizer::HasPrivilege(const Sequence& sequence, Privileges privileges) {
  return !IsRestricted() || HasAnyPrivilege(sequence.owner, sequence.access, privileges);
}

bool Authorizer::MayShowValues(const Table& table) const {
  return !IsRestricted() || (current_role_ == GetCurrentRole() &&
                             (GetPrivileges(inherited_roles_, table.owner, table.access) & privilege::kSelect) != 0);
}

template <typename Object>
void Authorizer::CheckObject(std::string_view kind, const Object& object, const AccessList& access,
                             Privileges privileges) {
  if (!IsRestricted()) return;
  const std::string schema = object.schema;
  const std::string name = object.name;
  const bool has_privilege = HasAnyPrivilege(object.owner, access, privileges);
  CheckSchemaPrivilege(schema, privilege::kUsage);
  if (!has_privilege) Refuse(FormatRefusal(kind, name, privileges));
}

void Authorizer::CheckPrivilege(const Table& table, Privileges privileges) {
  CheckObject(table.GetKindName(), table, table.access, privileges);
}

void Authorizer::CheckPrivilege(const Sequence& sequence, Privileges privileges) {
  CheckObject("sequence", sequence, sequence.access, privileges);
}

void Authorizer::CheckOwnership(const EnumType& type) { CheckObject("type", type, {}, privilege::kOwnership); }

void Authorizer::CheckSchemaPrivilege(std::string_view schema_name, Privileges privileges) {
  if (!IsRestricted()) return;
  const Schema* const schema = context_.catalog.FindSchema(schema_name);
  if (schema == nullptr || !HasAnyPrivilege(schema->owner, schema->access, privileges))
    Refuse(FormatRefusal("schema", schema_name, privileges));
}

void Authorizer::CheckNameLookup(const std::string& schema_name) {
  if (!is_binding_view_) CheckSchemaPrivilege(schema_name, privilege::kUsage);
}

void Authorizer::CheckRequirements(std::span<const PrivilegeRequirement> requirements) {
  for (const auto& [table_key, privileges, view_owner] : requirements) {
    const std::shared_ptr<const Catalog> part = context_.catalog.GetPart(table_key);
    const Table* const table = part->FindTable(table_key);
    // A statement that only plans another, such as DECLARE, does not lock that one's tables.
    if (table == nullptr) throw MakeUndefinedRelationError(SplitRelationKey(table_key));
    if (!view_owner.empty()) {
      CheckViewOwnerMayRead(view_owner, *table);
      continue;
    }
    for (Privileges flag = 1; flag <= privileges; flag <<= 1) {
      if ((privileges & flag) != 0) CheckPrivilege(*table, flag);
    }
  }
}

void Authorizer::CheckViewOwnerMayRead(const std::string& view_owner, const Table& table) {
  const std::shared_ptr<const Catalog> part = context_.catalog.GetPart(kRolesKey);
  if ((GetPrivileges(ListInheritedRoles(part->roles, view_owner), table.owner, table.access) & privilege::kSelect) != 0)
    return;
  // A member of a role can give it a view, so the role gains nothing from an unrestricted user of the same name.
  const std::string name(GetPrincipalName(view_owner));
  const std::optional<UserIdentity> user = part->roles.contains(view_owner) ? std::nullopt : FindUser(name);
  if (user && !user->is_restricted && MakePrincipal(name, user->principal_id) == view_owner) return;
  Refuse(FormatRefusal(table.GetKindName(), table.name, privilege::kSelect));
}

void Authorizer::CheckNewOwner(std::string_view owner, std::string_view schema_name) {
  if (!IsRestricted()) return;
  UpdateRoles();
  if (!inherited_roles_.contains(owner)) Refuse(fmt::format(R"(must be member of role "{}")", GetPrincipalName(owner)));
  const auto roles = ListInheritedRoles(context_.catalog.GetPart(kRolesKey)->roles, owner);
  const Schema* const schema = context_.catalog.FindSchema(schema_name);
  if (schema == nullptr || (GetPrivileges(roles, schema->owner, schema->access) & privilege::kCreate) == 0)
    Refuse(FormatRefusal("schema", schema_name, privilege::kCreate));
}

void Authorizer::CheckUnrestricted(std::string_view action) const {
  if (IsRestricted()) Refuse(fmt::format("permission denied to {}: that needs an unrestricted user", action));
}

std::optional<std::string> Authorizer::FindSessionRestriction() const {
  return IsRestricted() || context_.session_options.is_read_only_user ? std::optional(GetCurrentRole()) : std::nullopt;
}

std::optional<UserIdentity> Authorizer::FindUser(const std::string& name) const {
  const SessionOptions& options = context_.session_options;
  if (name == options.user) return UserIdentity{options.principal_id, options.is_restricted_user};
  return options.find_user == nullptr ? std::nullopt : options.find_user(name);
}

std::optional<std::string> Authorizer::FindPrincipal(const std::string& name) {
  if (context_.catalog.GetPart(kRolesKey)->roles.contains(name)) return name;
  const std::optional<UserIdentity> user = FindUser(name);
  return user ? std::optional(MakePrincipal(name, user->principal_id)) : std::nullopt;
}

bool Authorizer::IsSuperseded(std::string_view principal) {
  const std::optional<std::string> current = FindPrincipal(std::string(GetPrincipalName(principal)));
  return current && *current != principal;
}

bool Authorizer::MaySetRole(const std::string& role) {
  const SessionOptions& options = context_.session_options;
  if (!options.is_restricted_user) return true;
  const std::string user = ResolvePrincipal(options.user);
  const RoleMembers& roles = context_.catalog.GetPart(kRolesKey)->roles;
  return roles.contains(role) && ListInheritedRoles(roles, user).contains(role);
}

void Authorizer::CheckRoleChange(const std::string& role) {
  if (!IsKnownRole(role)) throw Error(sql_state::kInvalidParameterValue, R"(role "{}" does not exist)", role);
  if (!MaySetRole(role)) Refuse(fmt::format(R"(permission denied to set role "{}")", role));
}

void Authorizer::Refuse(std::string_view message) const {
  WriteAuditRecord(context_, "refusal", message);
  throw Error(sql_state::kInsufficientPrivilege, "{}", message);
}

}  // namespace hexad::sql
