// Which kinds of certificate may send which requests. docs/architecture.md has the table, and what it does not prevent.
#pragma once

#include <optional>
#include <string_view>

#include "absl/status/statusor.h"
#include "protocol/storage.pb.h"
#include "rpc/channel.h"
#include "runtime/authenticator.h"

namespace hexad {

// Authorizes the requests of one accepted connection, on its loop.
class RequestAuthorizer {
 public:
  // Permits everything on a network without certificates, which only the simulator has.
  explicit RequestAuthorizer(Network& network) : authenticator_(network.GetAuthenticator()) {}

  // PermissionDenied unless the peer of `channel` may send the request. A type that the table does not list is for
  // servers only.
  absl::Status AuthorizeRequest(const Channel& channel, std::string_view type_name, std::string_view body);

 private:
  absl::Status VerifyDelegation(std::string_view body);

  Authenticator* const authenticator_;
  std::optional<CertificateHolder> holder_;
  // As of this version of the revocations.
  absl::StatusOr<HolderKind> kind_;
  uint64_t revocation_version_ = 0;
};

// PermissionDenied unless the peer of `channel` is the storage node `name`, or the network has no certificates.
absl::Status CheckPeerIsNode(Network& network, const Channel& channel, std::string_view name);

// A relay connects with its own certificate. Returns `request` with this server's permission for the storage node
// `relay_name` to pass that stream to the node `destination_name`, in the request's epoch.
pb::OpenAppendStream DelegateAppendStream(Network& network, pb::OpenAppendStream request, std::string_view relay_name,
                                          std::string_view destination_name);

}  // namespace hexad
