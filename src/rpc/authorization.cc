#include "rpc/authorization.h"

#include <algorithm>
#include <array>

#include "runtime/check.h"

namespace hexad {
namespace {

constexpr unsigned GetBit(HolderKind kind) { return 1U << static_cast<unsigned>(kind); }

constexpr unsigned kStorage = GetBit(HolderKind::kStorage);
constexpr unsigned kArchiver = GetBit(HolderKind::kArchiver);
constexpr unsigned kController = GetBit(HolderKind::kController) | kArchiver;
constexpr unsigned kServer = GetBit(HolderKind::kServer);
constexpr unsigned kOperator = GetBit(HolderKind::kOperator);
constexpr unsigned kProxy = GetBit(HolderKind::kProxy);

struct Permission {
  std::string_view type_name;
  unsigned kinds;
};

constexpr std::string_view kNodeStatusType = "hexad.pb.NodeStatusRequest";
constexpr std::string_view kAppendType = "hexad.pb.OpenAppendStream";
constexpr size_t kMaxLoggedNameBytes = 100;

// Fences, epochs, appends, relays, single page reads and redo streams are for servers only, like every type that is not
// here.
constexpr std::array kPermissions = {
    Permission{"hexad.pb.CompareCopiesRequest", kStorage},
    Permission{"hexad.pb.FetchDeltaRequest", kStorage | kArchiver},
    Permission{"hexad.pb.FetchPagesRequest", kStorage},
    Permission{"hexad.pb.FetchPageVersionRequest", kStorage},
    // Both can read the same log with ReadTailRequest.
    Permission{"hexad.pb.OpenChunkStream", kStorage | kServer},
    // From a relay. A node can fetch the same pages for repair.
    Permission{"hexad.pb.ReadBatchRequest", kStorage | kServer},
    Permission{"hexad.pb.ReadTailRequest", kStorage | kServer | kArchiver},
    Permission{"hexad.pb.ReadChainPointsRequest", kServer | kArchiver},
    Permission{kNodeStatusType, kStorage | kController | kServer | kOperator},
    Permission{"hexad.pb.ServerStatusRequest", kController | kServer | kOperator},
    Permission{"hexad.pb.LogPositionRequest", kArchiver},
    Permission{"hexad.pb.OpenLogStream", kArchiver},
    Permission{"hexad.pb.OpenSnapshotJob", kArchiver},
    // It changes nothing once the volume exists.
    Permission{"hexad.pb.OpenRestoreJob", kController},
    Permission{"hexad.pb.ServerRoleRequest", kProxy},
    Permission{"hexad.pb.CancelStatementRequest", kProxy},
    Permission{"hexad.pb.OpenProxyLink", kProxy},
    Permission{"hexad.pb.MirroredRecords", kServer | kOperator},
    Permission{"hexad.pb.DiskReportRequest", kOperator},
    Permission{"hexad.pb.VerifyRequest", kOperator},
    Permission{"hexad.pb.EvictUserRequest", kOperator},
    Permission{"hexad.pb.ClusterStatusRequest", kOperator},
    Permission{"hexad.pb.ReplaceCopyRequest", kOperator},
};

// A node installs the memberships in a snapshot as if it had read them from etcd, discards log up to a base, and
// compares its copies less often if it is told which lag.
bool ChangesCopies(std::string_view body) {
  pb::NodeStatusRequest request;
  return !ParseMessage(body, request).ok() || !request.snapshot().empty() || !request.log_only_bases().empty() ||
         request.has_all_catch_up_targets();
}

bool IsPermitted(HolderKind kind, std::string_view type_name, std::string_view body) {
  if (type_name == kNodeStatusType && (GetBit(kind) & kController) == 0 && ChangesCopies(body)) return false;
  const auto* permission = std::ranges::find(kPermissions, type_name, &Permission::type_name);
  return ((permission == kPermissions.end() ? kServer : permission->kinds) & GetBit(kind)) != 0;
}

std::string FormatDelegation(const pb::OpenAppendStream& request, std::string_view relay_name,
                             std::string_view destination_name) {
  return fmt::format("{} may relay appends to {} in epoch {}", relay_name, destination_name,
                     request.volume_epoch().epoch());
}

}  // namespace

absl::Status RequestAuthorizer::AuthorizeRequest(const Channel& channel, std::string_view type_name,
                                                 std::string_view body) {
  if (authenticator_ == nullptr) return absl::OkStatus();
  if (const uint64_t version = authenticator_->GetRevocationVersion(); !holder_ || version != revocation_version_) {
    holder_ = channel.GetPeerHolder();
    if (!holder_) return absl::PermissionDeniedError("the peer has no certificate");
    revocation_version_ = version;
    kind_ = authenticator_->IdentifyKind(*holder_);
  }
  HEXAD_RETURN_IF_ERROR(kind_.status());
  if (IsPermitted(*kind_, type_name, body)) return absl::OkStatus();
  if (*kind_ == HolderKind::kStorage && type_name == kAppendType && VerifyDelegation(body).ok())
    return absl::OkStatus();
  return MakeError(absl::StatusCode::kPermissionDenied, "the {} certificate of {} does not permit this {:?}",
                   FormatHolderKind(*kind_), holder_->name, type_name.substr(0, kMaxLoggedNameBytes));
}

absl::Status RequestAuthorizer::VerifyDelegation(std::string_view body) {
  pb::OpenAppendStream request;
  HEXAD_RETURN_IF_ERROR(ParseMessage(body, request));
  const std::string statement = FormatDelegation(request, holder_->name, authenticator_->GetOwnHolder().name);
  HEXAD_ASSIGN_OR_RETURN(const CertificateHolder signer,
                         authenticator_->VerifyStatement(statement, request.delegation()));
  HEXAD_ASSIGN_OR_RETURN(const HolderKind signer_kind, authenticator_->IdentifyKind(signer));
  return signer_kind == HolderKind::kServer ? absl::OkStatus() : absl::PermissionDeniedError("the signer is no server");
}

absl::Status CheckPeerIsNode(Network& network, const Channel& channel, std::string_view name) {
  const Authenticator* authenticator = network.GetAuthenticator();
  if (authenticator == nullptr) return absl::OkStatus();
  const std::optional<CertificateHolder> holder = channel.GetPeerHolder();
  if (holder && holder->name == name && authenticator->HasKind(*holder, HolderKind::kStorage)) return absl::OkStatus();
  return MakeError(absl::StatusCode::kPermissionDenied, "the peer at {} lacks the certificate of storage node {}",
                   channel.GetPeerAddress(), name);
}

pb::OpenAppendStream DelegateAppendStream(Network& network, pb::OpenAppendStream request, std::string_view relay_name,
                                          std::string_view destination_name) {
  if (Authenticator* authenticator = network.GetAuthenticator()) {
    request.set_delegation(authenticator->SignStatement(FormatDelegation(request, relay_name, destination_name)));
  }
  return request;
}

}  // namespace hexad
