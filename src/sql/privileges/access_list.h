// What GRANT and REVOKE record on a table, a sequence or a schema.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace hexad::sql {

namespace stored {
class AccessList;
}

// A set of the flags below. The flags are stored.
using Privileges = uint32_t;

namespace privilege {
inline constexpr Privileges kInsert = 1 << 0;
inline constexpr Privileges kSelect = 1 << 1;
inline constexpr Privileges kUpdate = 1 << 2;
inline constexpr Privileges kDelete = 1 << 3;
inline constexpr Privileges kTruncate = 1 << 4;
inline constexpr Privileges kReferences = 1 << 5;
inline constexpr Privileges kTrigger = 1 << 6;
inline constexpr Privileges kUsage = 1 << 7;
inline constexpr Privileges kCreate = 1 << 8;
// Cannot be granted or revoked.
inline constexpr Privileges kOwnership = 1 << 30;

inline constexpr Privileges kAllOfTable = kInsert | kSelect | kUpdate | kDelete | kTruncate | kReferences | kTrigger;
inline constexpr Privileges kAllOfSequence = kSelect | kUpdate | kUsage;
inline constexpr Privileges kAllOfSchema = kUsage | kCreate;
}  // namespace privilege

// The grantee that stands for every role.
inline constexpr std::string_view kPublicRole;

// Returns 0 unless `name` is a privilege's keyword in lower case.
Privileges FindPrivilege(std::string_view name);

// For an aclitem, in which a role needs no quotes for upper case or for a keyword, unlike an identifier.
std::string QuoteRole(std::string_view role);

struct AccessList {
  struct Grant {
    // A principal.
    std::string grantee;
    Privileges privileges = 0;
  };

  // In order of their first GRANT. They apply besides the owner's own privileges.
  std::vector<Grant> grants;
  Privileges revoked_from_owner = 0;
  // Until the first GRANT or REVOKE, PostgreSQL's catalog has NULL.
  bool is_explicit = false;

  [[nodiscard]] bool HasGrantee(std::string_view role) const;
  // Grants or revokes `privileges`.
  void ChangePrivileges(std::string_view owner, std::string_view grantee, Privileges privileges, bool is_granted);
  // As in PostgreSQL, a grant to either owner merges with the owner's own privileges, and so ends with the ownership.
  void ChangeOwner(std::string_view old_owner, std::string_view new_owner);
  // As PostgreSQL's aclitem values, such as "teller=ar/hexad".
  [[nodiscard]] std::vector<std::string> FormatItems(std::string_view owner, Privileges all_privileges) const;
};

void EncodeAccessList(const AccessList& list, stored::AccessList& message);
AccessList DecodeAccessList(const stored::AccessList& message);

// What a statement needs on one of its tables.
struct PrivilegeRequirement {
  std::string table_key;
  // All of them.
  Privileges privileges = 0;
  // If a view reads the table, its owner needs them instead of the current role.
  std::string view_owner;
};

}  // namespace hexad::sql
