// Which kinds of certificate may read and write which keys. etcd's own roles cannot enforce this through its JSON
// gateway (journal/decisions/authorization.md), so each member's supervisor does, before it passes a request on.
#pragma once

#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "runtime/certificate_holder.h"

namespace hexad::metadata {

// The user that controllers create.
inline constexpr std::string_view kInitialUserName = "hexad";

// Returns the body to pass to the gateway's `path`, or PermissionDenied. Operators and etcd members may do anything.
// Proxies may do nothing. Others may send only what EtcdClient::Execute does, and their body is encoded anew, so that
// etcd cannot read it differently.
absl::StatusOr<std::string> AuthorizeEtcdRequest(HolderKind kind, std::string_view holder_name, std::string_view path,
                                                 std::string body);

}  // namespace hexad::metadata
