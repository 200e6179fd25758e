// Decides what a session's current role may do. See journal/decisions/privileges.md.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "absl/functional/function_ref.h"
#include "sql/catalog/catalog.h"
#include "sql/privileges/principal.h"

namespace hexad::sql {

// The principal `role`, kPublicRole, and every role that has been granted to it, also indirectly.
std::set<std::string, std::less<>> ListInheritedRoles(const RoleMembers& roles, std::string_view role);

// The checks throw 42501, and log the refusal. All but those of an unrestricted session may read the catalog, which
// ends the life of references into it. Its session's fiber owns it.
class Authorizer {
 public:
  explicit Authorizer(ExecutionContext& context) : context_(context) {}

  // False while the user is unrestricted and has set no role, or RunAsOwner acts for such a user.
  [[nodiscard]] bool IsRestricted() const {
    if (acting_owner_ != nullptr) [[unlikely]] {
      return acting_owner_->is_restricted;
    }
    return context_.session_options.is_restricted_user || !context_.settings.GetValues().role.empty();
  }
  // current_user.
  [[nodiscard]] const std::string& GetCurrentRole() const {
    if (acting_owner_ != nullptr) return acting_owner_->name;
    const std::string& role = context_.settings.GetValues().role;
    return role.empty() ? context_.session_options.user : role;
  }
  // The owner of a new object.
  std::string GetCurrentPrincipal() { return ResolvePrincipal(GetCurrentRole()); }
  // For a referential action: calls `run` with the owner of `table` as the current role.
  void RunAsOwner(const Table& table, absl::FunctionRef<void()> run);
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
  // For the name of a type, or a regclass value, in `schema_name`. Needs USAGE, except in the query of a view.
  void CheckNameLookup(const std::string& schema_name);
  // Returns the previous value.
  bool SetIsBindingView(bool is_binding_view) { return std::exchange(is_binding_view_, is_binding_view); }
  // During DROP, the owner of a schema passes the checks for ownership of its objects.
  void SetIsDropping(bool is_dropping) { is_dropping_ = is_dropping; }
  // The statement has locked its tables.
  void CheckRequirements(std::span<const PrivilegeRequirement> requirements);
  // For giving an object of `schema_name` to the principal `owner`.
  void CheckNewOwner(std::string_view owner, std::string_view schema_name);
  // `action` completes "permission denied to".
  void CheckUnrestricted(std::string_view action) const;

  // The only user whose sessions this one may read and signal, or std::nullopt if it may all.
  [[nodiscard]] std::optional<std::string> FindSessionRestriction() const;

  // Whether CREATE ROLE or `hexad user create` has made `name`.
  bool IsKnownRole(const std::string& name) { return FindPrincipal(name).has_value(); }
  // The principal that `name` means now. For an unknown name, one that no later user has.
  std::string ResolvePrincipal(const std::string& name) { return FindPrincipal(name).value_or(name); }
  // Whether the name of `principal` now means another principal.
  bool IsSuperseded(std::string_view principal);
  // Throws 22023 or 42501 unless the session's user may SET ROLE to `role`.
  void CheckRoleChange(const std::string& role);
  // The only source of 42501.
  [[noreturn]] void Refuse(std::string_view message) const;

 private:
  struct ActingOwner {
    std::string principal;
    std::string name;
    bool is_restricted;
    // MayShowValues for the session's own role, which gets the errors.
    bool may_show_values;
  };

  bool IsUnrestrictedUser(const std::string& principal);
  bool HasSchemaPrivilege(const std::string& schema_name, Privileges privileges);
  // What decides the privileges on an object. A copy, since a later lookup may free the original.
  struct Protection {
    std::string schema;
    std::string name;
    std::string owner;
    AccessList access;
  };

  template <typename Object>
  static Protection CopyProtection(const Object& object) {
    return {object.schema, object.name, object.owner, object.access};
  }
  // These two update the roles, and use the newest definition that the server has.
  Protection GetProtection(const Table& table);
  Protection GetProtection(const Sequence& sequence);
  std::shared_ptr<const Catalog> GetRolesPart();
  std::optional<std::string> FindPrincipal(const std::string& name);
  [[nodiscard]] std::optional<UserIdentity> FindUser(const std::string& name) const;
  bool MaySetRole(const std::string& role);
  void UpdateRoles();
  void CheckViewOwnerMayRead(const std::string& view_owner, const Table& table);
  // These two follow UpdateRoles.
  [[nodiscard]] bool HasAnyPrivilege(const Protection& protection, Privileges privileges) const;
  void CheckObject(std::string_view kind, const Protection& protection, Privileges privileges);

  ExecutionContext& context_;
  // `inherited_roles_` was derived from these two.
  uint64_t catalog_generation_ = 0;
  std::string current_role_;
  std::set<std::string, std::less<>> inherited_roles_;
  uint64_t version_ = 0;
  const ActingOwner* acting_owner_ = nullptr;
  bool is_binding_view_ = false;
  bool is_dropping_ = false;
};

}  // namespace hexad::sql
