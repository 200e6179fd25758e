#include "sql/privileges/authorizer.h"

#include <vector>

#include "absl/cleanup/cleanup.h"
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

[[noreturn]] void ThrowDroppedSinceSnapshot(std::string_view name) {
  throw Error(sql_state::kSerializationFailure,
              R"(could not serialize access: relation "{}" and its privileges were dropped after the snapshot)", name);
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
  const uint64_t generation = context_.catalog.GetPrivilegeGeneration();
  if (generation == catalog_generation_ && current_role_ == GetCurrentRole()) return;
  // After SET ROLE the membership may have been revoked, or the name given to another role.
  const std::string& role = context_.settings.GetValues().role;
  const std::string principal = acting_owner_ != nullptr           ? acting_owner_->principal
                                : role.empty() || MaySetRole(role) ? GetCurrentPrincipal()
                                                                   : std::string(kPublicRole);
  inherited_roles_ = ListInheritedRoles(GetRolesPart()->roles, principal);
  catalog_generation_ = generation;
  current_role_ = GetCurrentRole();
  ++version_;
}

void Authorizer::RunAsOwner(const Table& table, absl::FunctionRef<void()> run) {
  // A table that records no owner belongs to the unrestricted users.
  const ActingOwner owner{.principal = table.owner,
                          .name = table.owner.empty() ? GetCurrentRole() : std::string(GetPrincipalName(table.owner)),
                          .is_restricted = !table.owner.empty() && !IsUnrestrictedUser(table.owner),
                          .may_show_values = MayShowValues(table)};
  const absl::Cleanup restore_role =
      [this, previous_owner = std::exchange(acting_owner_, &owner), generation = std::exchange(catalog_generation_, 0),
       role = std::exchange(current_role_, {}), roles = std::exchange(inherited_roles_, {})]() mutable {
        acting_owner_ = previous_owner;
        catalog_generation_ = generation;
        current_role_ = std::move(role);
        inherited_roles_ = std::move(roles);
      };
  run();
}

// A member of a role can give it an object, so the role gains nothing from an unrestricted user of the same name.
bool Authorizer::IsUnrestrictedUser(const std::string& principal) {
  if (context_.catalog.GetPart(kRolesKey)->roles.contains(principal)) return false;
  const std::string name(GetPrincipalName(principal));
  const std::optional<UserIdentity> user = FindUser(name);
  return user && !user->is_restricted && MakePrincipal(name, user->principal_id) == principal;
}

uint64_t Authorizer::GetVersion() {
  UpdateRoles();
  return version_;
}

std::shared_ptr<const Catalog> Authorizer::GetRolesPart() {
  context_.catalog.GetPrivilegeGeneration();
  return context_.catalog.GetPrivilegePart(kRolesKey);
}

Authorizer::Protection Authorizer::GetProtection(const Table& table) {
  Protection protection = CopyProtection(table);
  const Oid oid = table.oid;
  UpdateRoles();
  if (!context_.catalog.HasNewerPrivileges()) return protection;
  std::shared_ptr<const Catalog> catalog =
      context_.catalog.GetPrivilegePart(MakeRelationKey({protection.schema, protection.name}));
  if (catalog->FindTableByOid(oid) == nullptr) catalog = context_.catalog.GetWholeForPrivileges();
  if (const Table* newest = catalog->FindTableByOid(oid)) return CopyProtection(*newest);
  ThrowDroppedSinceSnapshot(protection.name);
}

Authorizer::Protection Authorizer::GetProtection(const Sequence& sequence) {
  Protection protection = CopyProtection(sequence);
  const Oid oid = sequence.oid;
  UpdateRoles();
  if (!context_.catalog.HasNewerPrivileges()) return protection;
  const std::shared_ptr<const Catalog> part = context_.catalog.GetPrivilegePart(MakeObjectKey(oid));
  // A dropped sequence grants nothing.
  return part->sequences.contains(oid) ? CopyProtection(part->sequences.at(oid))
                                       : Protection{.schema = protection.schema, .name = protection.name};
}

bool Authorizer::HasAnyPrivilege(const Protection& protection, Privileges privileges) const {
  return (GetPrivileges(inherited_roles_, protection.owner, protection.access) & privileges) != 0;
}

bool Authorizer::HasPrivilege(const Table& table, Privileges privileges) {
  return !IsRestricted() || HasAnyPrivilege(GetProtection(table), privileges);
}

bool Authorizer::HasPrivilege(const Sequence& sequence, Privileges privileges) {
  return !IsRestricted() || HasAnyPrivilege(GetProtection(sequence), privileges);
}

bool Authorizer::MayShowValues(const Table& table) const {
  if (acting_owner_ != nullptr) return acting_owner_->may_show_values;
  return !IsRestricted() || (current_role_ == GetCurrentRole() &&
                             (GetPrivileges(inherited_roles_, table.owner, table.access) & privilege::kSelect) != 0);
}

void Authorizer::CheckObject(std::string_view kind, const Protection& protection, Privileges privileges) {
  const bool has_privilege = HasAnyPrivilege(protection, privileges);
  CheckSchemaPrivilege(protection.schema, privilege::kUsage);
  if (!has_privilege &&
      !(is_dropping_ && privileges == privilege::kOwnership && HasSchemaPrivilege(protection.schema, privileges))) {
    Refuse(FormatRefusal(kind, protection.name, privileges));
  }
}

void Authorizer::CheckPrivilege(const Table& table, Privileges privileges) {
  const std::string_view kind = table.GetKindName();
  if (IsRestricted()) CheckObject(kind, GetProtection(table), privileges);
}

void Authorizer::CheckPrivilege(const Sequence& sequence, Privileges privileges) {
  if (IsRestricted()) CheckObject("sequence", GetProtection(sequence), privileges);
}

void Authorizer::CheckOwnership(const EnumType& type) {
  if (!IsRestricted()) return;
  const Protection protection{type.schema, type.name, type.owner};
  UpdateRoles();
  CheckObject("type", protection, privilege::kOwnership);
}

bool Authorizer::HasSchemaPrivilege(const std::string& schema_name, Privileges privileges) {
  UpdateRoles();
  const std::shared_ptr<const Catalog> part = context_.catalog.GetPrivilegePart(MakeSchemaKey(schema_name));
  const auto schema = part->schemas.find(schema_name);
  return schema != part->schemas.end() &&
         (GetPrivileges(inherited_roles_, schema->second.owner, schema->second.access) & privileges) != 0;
}

void Authorizer::CheckSchemaPrivilege(std::string_view schema_name, Privileges privileges) {
  if (!IsRestricted()) return;
  const std::string name(schema_name);
  if (!HasSchemaPrivilege(name, privileges)) Refuse(FormatRefusal("schema", name, privileges));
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
  const Protection protection = GetProtection(table);
  const std::shared_ptr<const Catalog> part = GetRolesPart();
  if ((GetPrivileges(ListInheritedRoles(part->roles, view_owner), protection.owner, protection.access) &
       privilege::kSelect) != 0)
    return;
  if (IsUnrestrictedUser(view_owner)) return;
  Refuse(FormatRefusal(table.GetKindName(), table.name, privilege::kSelect));
}

void Authorizer::CheckNewOwner(std::string_view owner, std::string_view schema_name) {
  if (!IsRestricted()) return;
  UpdateRoles();
  if (!inherited_roles_.contains(owner)) Refuse(fmt::format(R"(must be member of role "{}")", GetPrincipalName(owner)));
  const auto roles = ListInheritedRoles(GetRolesPart()->roles, owner);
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
  if (GetRolesPart()->roles.contains(name)) return name;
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
  const std::shared_ptr<const Catalog> part = GetRolesPart();
  return part->roles.contains(role) && ListInheritedRoles(part->roles, user).contains(role);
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
