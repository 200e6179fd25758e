// Decides what a session's current role may do. See journal/decisions/privileges.md.
#pragma once

#include <set>
#include <span>
#include <string>
#include <string_view>

#include "sql/catalog/catalog.h"

namespace hexad::sql {

// `role`, kPublicRole, and every role that has been granted to it, also indirectly.
std::set<std::string, std::less<>> ListInheritedRoles(const RoleMembers& roles, std::string_view role);

// The checks throw 42501, and log the refusal. All but those of an unrestricted session may read the catalog, which
// ends the life of references into it. Its session's fiber owns it.
class Authorizer {
 public:
  explicit Authorizer(ExecutionContext& context) : context_(context) {}

  // False while the user is unrestricted and has set no role.
  [[nodiscard]] bool IsRestricted() const {
    return context_.session_options.is_restricted_user || !context_.settings.GetValues().role.empty();
  }
  // current_user.
  [[nodiscard]] const std::string& GetCurrentRole() const {
    const std::string& role = context_.settings.GetValues().role;
    return role.empty() ? context_.session_options.user : role;
  }
  // Changes whenever the result of a check may. Never 0.
  uint64_t GetVersion();

  // Whether the role has any of `privileges`.
  bool HasPrivilege(const Table& table, Privileges privileges);
  bool HasPrivilege(const Sequence& sequence, Privileges privileges);
  // For the values in an error's detail. Uses the roles of the last check, and never suspends.
  [[nodiscard]] bool MayShowValues(const Table& table) const;

  // These need any of `privileges`, and USAGE of the object's schema.
  void CheckPrivilege(const Table& table, Privileges privileges);
  void CheckPrivilege(const Sequence& sequence, Privileges privileges);
  void CheckOwnership(const EnumType& type);
  void CheckSchemaPrivilege(std::string_view schema_name, Privileges privileges);
  // The statement has locked its tables.
  void CheckRequirements(std::span<const PrivilegeRequirement> requirements);
  // For giving an object to `role`.
  void CheckMembership(std::string_view role);
  // `action` completes "permission denied to".
  void CheckUnrestricted(std::string_view action) const;

  // Whether CREATE ROLE or `hexad user create` has made `name`.
  bool IsKnownRole(const std::string& name);
  // Throws 22023 or 42501 unless the session's user may SET ROLE to `role`.
  void CheckRoleChange(const std::string& role);

 private:
  void UpdateRoles();
  void CheckViewOwnerMayRead(const std::string& view_owner, const Table& table);
  // The arguments are copies, since they may come from the catalog.
  bool HasAnyPrivilege(std::string owner, AccessList access, Privileges privileges);
  template <typename Object>
  void CheckObject(std::string_view kind, const Object& object, const AccessList& access, Privileges privileges);
  [[noreturn]] void Refuse(std::string_view message) const;

  ExecutionContext& context_;
  // `inherited_roles_` was derived from these two.
  uint64_t catalog_generation_ = 0;
  std::string current_role_;
  std::set<std::string, std::less<>> inherited_roles_;
  uint64_t version_ = 0;
};

}  // namespace hexad::sql
