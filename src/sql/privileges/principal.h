// A principal is what the catalog stores as an owner, a grantee or a role's member. That of a user is its name, a zero
// byte and its id, so a later user of the same name is another principal. That of a role, and of a user that was
// created before format version 4, is only the name.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace hexad::sql {

// `principal_id` is zero for a user that only its name identifies.
inline std::string MakePrincipal(std::string_view name, uint64_t principal_id) {
  return principal_id == 0 ? std::string(name) : fmt::format("{}{}{:x}", name, '\0', principal_id);
}

inline std::string_view GetPrincipalName(std::string_view principal) {
  return principal.substr(0, principal.find('\0'));
}

}  // namespace hexad::sql
