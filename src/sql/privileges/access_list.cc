#include "sql/privileges/access_list.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"
#include "sql/catalog.pb.h"

namespace hexad::sql {
namespace {

struct PrivilegeName {
  std::string_view keyword;
  char letter;
};

// By the position of the flag.
constexpr auto kPrivilegeNames = std::to_array<PrivilegeName>({{"insert", 'a'},
                                                               {"select", 'r'},
                                                               {"update", 'w'},
                                                               {"delete", 'd'},
                                                               {"truncate", 'D'},
                                                               {"references", 'x'},
                                                               {"trigger", 't'},
                                                               {"usage", 'U'},
                                                               {"create", 'C'}});

}  // namespace

std::string QuoteRole(std::string_view role) {
  if (std::ranges::all_of(role, [](char byte) { return absl::ascii_isalnum(byte) || byte == '_'; }))
    return std::string(role);
  return fmt::format(R"("{}")", absl::StrReplaceAll(std::string(role), {{R"(")", R"("")"}}));
}

Privileges FindPrivilege(std::string_view name) {
  const auto* const entry = std::ranges::find(kPrivilegeNames, name, &PrivilegeName::keyword);
  return entry == kPrivilegeNames.end() ? 0 : Privileges{1} << (entry - kPrivilegeNames.begin());
}

bool AccessList::HasGrantee(std::string_view role) const {
  return std::ranges::count(grants, role, &Grant::grantee) > 0;
}

void AccessList::ChangePrivileges(std::string_view owner, std::string_view grantee, Privileges privileges,
                                  bool is_granted) {
  is_explicit = true;
  if (grantee == owner && grantee != kPublicRole) {
    revoked_from_owner = is_granted ? revoked_from_owner & ~privileges : revoked_from_owner | privileges;
    if (is_granted) return;
  }
  auto grant = std::ranges::find(grants, grantee, &Grant::grantee);
  if (grant == grants.end()) grant = grants.insert(grant, {std::string(grantee)});
  grant->privileges = is_granted ? grant->privileges | privileges : grant->privileges & ~privileges;
  if (grant->privileges == 0) grants.erase(grant);
}

void AccessList::ChangeOwner(std::string_view old_owner, std::string_view new_owner) {
  std::erase_if(grants, [&](const Grant& grant) {
    if (grant.grantee == kPublicRole || (grant.grantee != old_owner && grant.grantee != new_owner)) return false;
    revoked_from_owner &= ~grant.privileges;
    return true;
  });
}

std::vector<std::string> AccessList::FormatItems(std::string_view owner, Privileges all_privileges) const {
  std::vector<std::string> items;
  const auto add_item = [&](std::string_view grantee, Privileges privileges) {
    std::string letters;
    for (size_t index = 0; index < kPrivilegeNames.size(); ++index) {
      if ((privileges >> index & 1) != 0) letters += kPrivilegeNames[index].letter;
    }
    if (!letters.empty()) items.push_back(fmt::format("{}={}/{}", QuoteRole(grantee), letters, QuoteRole(owner)));
  };
  const auto owner_grant = std::ranges::find(grants, owner, &Grant::grantee);
  add_item(owner, (all_privileges & ~revoked_from_owner) | (owner_grant == grants.end() ? 0 : owner_grant->privileges));
  for (const Grant& grant : grants) {
    if (grant.grantee != owner) add_item(grant.grantee, grant.privileges);
  }
  return items;
}

void EncodeAccessList(const AccessList& list, stored::AccessList& message) {
  for (const AccessList::Grant& grant : list.grants) {
    stored::Grant& stored_grant = *message.add_grants();
    stored_grant.set_grantee(grant.grantee);
    stored_grant.set_privileges(grant.privileges);
  }
  message.set_revoked_from_owner(list.revoked_from_owner);
  message.set_is_explicit(list.is_explicit);
}

AccessList DecodeAccessList(const stored::AccessList& message) {
  AccessList list{.revoked_from_owner = message.revoked_from_owner(), .is_explicit = message.is_explicit()};
  for (const stored::Grant& grant : message.grants()) list.grants.push_back({grant.grantee(), grant.privileges()});
  return list;
}

}  // namespace hexad::sql
