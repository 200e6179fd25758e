#include "simulation/cluster/cluster_operator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/controller.pb.h"
#include "protocol/log_segment.h"
#include "protocol/quorum.h"
#include "protocol/server_role.h"
#include "runtime/probe.h"

namespace hexad::simulation {
namespace {

constexpr absl::StatusCode kNotYet = absl::StatusCode::kUnavailable;
constexpr Duration kStatusTimeout = 300ms;
constexpr Duration kVerifyTimeout = 10s;
constexpr Duration kPollPeriod = 100ms;
// The operator intervenes only after the cluster has had this long to recover by itself.
constexpr Duration kInterventionDelay = 1500ms;
// Limits on queued redo are checked before a transaction or chunk is added, so each may be exceeded by this much.
constexpr size_t kMaxTransactionRedoBytes = size_t{256} << 10;

// Null if the node is down or has lost the copy.
const pb::CopyStatus* FindCopyStatus(const NodeStatuses& statuses, const pb::Copy& copy) {
  if (const auto node = statuses.find(copy.node()); node != statuses.end()) {
    for (const pb::CopyStatus& status : node->second.copies()) {
      if (status.copy_id() == copy.id()) {
        return &status;
      }
    }
  }
  return nullptr;
}

// The log segment's is last, whether it is in use or not.
std::vector<pb::Membership> ListAllMemberships(const metadata::VolumeView& view) {
  std::vector<pb::Membership> memberships = view.memberships;
  if (view.log_membership) memberships.push_back(*view.log_membership);
  return memberships;
}

// Two full voters in each site, or three voters for the log segment, and no change in progress.
bool IsSettled(const pb::Membership& membership) {
  const bool is_log_segment = membership.segment() == kLogSegment;
  const int site_voter_count = is_log_segment ? 3 : 2;
  std::map<std::string, int> site_counts;
  return membership.voters_size() == 3 * site_voter_count && membership.next_voters().empty() &&
         membership.learners().empty() && std::ranges::all_of(membership.voters(), [&](const pb::Copy& copy) {
           return copy.log_only() == is_log_segment && copy.node().starts_with("log-") == is_log_segment &&
                  ++site_counts[copy.site()] <= site_voter_count;
         });
}

// The nodes whose damaged WAL tails may stop a recovery or repair (docs/protocol.md, I6). This repeats
// QuorumRule::IsBlockedByDamage, so that a defect in it or in its inputs is detected.
std::set<std::string> ListBlockingDamagedNodes(const metadata::VolumeView& view, const NodeStatuses& statuses) {
  const auto count_votes = [](const std::map<std::string, int>& site_counts) {
    int vote_count = 0;
    for (const auto& [site, count] : site_counts) vote_count += std::min(count, 2);
    return vote_count;
  };
  std::set<std::string> blocking_nodes;
  for (const pb::Membership& membership : ListUsedMemberships(view)) {
    std::map<std::string, int> lost_counts;
    std::map<std::string, int> missing_or_damaged_counts;
    std::set<std::string> damaged_nodes;
    bool has_declared_loss = false;
    for (const pb::Copy& voter : membership.voters()) {
      const pb::NodeRecord& node = *std::ranges::find(view.nodes, voter.node(), &pb::NodeRecord::name);
      const pb::CopyStatus* status = FindCopyStatus(statuses, voter);
      const bool is_lost = node.is_declared_lost() || node.incarnation() != voter.incarnation() ||
                           (status != nullptr && status->state() == pb::COPY_FAILED);
      const bool is_damaged = !is_lost && status != nullptr && status->has_damaged_tail();
      has_declared_loss |= node.is_declared_lost();
      lost_counts[voter.site()] += is_lost ? 1 : 0;
      missing_or_damaged_counts[voter.site()] += is_lost || is_damaged || status == nullptr ? 1 : 0;
      if (is_damaged) damaged_nodes.insert(voter.node());
    }
    if ((has_declared_loss || count_votes(lost_counts) >= 2) && count_votes(missing_or_damaged_counts) >= 4) {
      blocking_nodes.merge(damaged_nodes);
    }
  }
  return blocking_nodes;
}

}  // namespace

template <typename Reply>
absl::StatusOr<Reply> ClusterOperator::Call(const Machine& machine, const google::protobuf::MessageLite& request,
                                            Duration timeout) {
  if (!machine.IsRunning()) {
    return MakeError(kNotYet, "{} is not running", machine.name);
  }
  std::unique_ptr<RpcClient>& client = clients_[machine.name];
  const std::string address = cluster_.GetCurrentAddress(machine);
  if (client == nullptr || client->GetAddress() != address) {
    Machine& test_machine = cluster_.GetSimulator().GetTestMachine();
    client =
        std::make_unique<RpcClient>(test_machine.GetEnvironment().GetNetwork(), test_machine.GetMainLoop(), address);
  }
  return client->Call<Reply>(request, GetTime() + timeout);
}

absl::StatusOr<pb::NodeStatus> ClusterOperator::FetchNodeStatus(const Machine& node) {
  return Call<pb::NodeStatus>(node, pb::NodeStatusRequest(), kStatusTimeout);
}

absl::StatusOr<pb::ServerStatus> ClusterOperator::FetchServerStatus(const Machine& server) {
  return Call<pb::ServerStatus>(server, pb::ServerStatusRequest(), kStatusTimeout);
}

NodeStatuses ClusterOperator::FetchNodeStatuses() {
  NodeStatuses statuses;
  const Machines& nodes = cluster_.GetNodes();
  RunConcurrently(nodes.size(), nodes.size(), [&](size_t index) {
    if (absl::StatusOr<pb::NodeStatus> status = FetchNodeStatus(*nodes[index]); status.ok()) {
      statuses[nodes[index]->name] = *std::move(status);
    }
  });
  return statuses;
}

void ClusterOperator::RequestSwitchover(const Machine& successor) {
  if (const metadata::VolumeView view = cluster_.ReadVolume(); view.volume) {
    pb::SwitchoverRequest request;
    request.set_epoch(view.volume->volume_epoch().epoch());
    request.set_successor(successor.name);
    HEXAD_CHECK(cluster_.GetStore().RequestSwitchover(request, kNoDeadline).ok());
  }
}

absl::Status ClusterOperator::ReplaceCopy(SegmentId segment, const std::string& node) {
  pb::ReplaceCopyRequest request;
  request.set_segment(segment);
  request.set_node(node);
  absl::Status status;
  for (const Machine* controller : cluster_.GetControllers()) {
    status = Call<pb::ReplaceCopyReply>(*controller, request, kStatusTimeout).status();
    if (!absl::IsUnavailable(status)) {
      break;
    }
  }
  return status;
}

void ClusterOperator::SetDiskSuspect(const Machine& node, bool is_suspect) {
  if (is_suspect) {
    suspect_nodes_.insert(node.name);
  } else {
    suspect_nodes_.erase(node.name);
  }
}

void ClusterOperator::DeclareLost(const Machines& nodes) {
  for (const Machine* node : nodes) {
    spdlog::warn("operator: declaring {} lost", node->name);
    RecordProbe("operator.declare_lost");
    const absl::Status status = cluster_.GetStore().DeclareNodeLost(node->name, kNoDeadline);
    HEXAD_CHECK(status.ok() || absl::IsNotFound(status), "declaring {} lost: {}", node->name, GetMessage(status));
  }
}

std::optional<pb::DataLoss> ClusterOperator::FindDataLoss() {
  for (const Machine* server : cluster_.GetServers()) {
    const absl::StatusOr<pb::ServerStatus> status = FetchServerStatus(*server);
    if (status.ok() && status->has_data_loss()) return status->data_loss();
  }
  return std::nullopt;
}

void ClusterOperator::AcceptDataLoss(const pb::DataLoss& loss) {
  spdlog::warn("operator: accepting the loss of the commits after LSN {}", Lsn::FromValue(loss.intact_lsn()));
  pb::DataLossConsent consent;
  consent.set_opened_epoch(loss.opened_epoch());
  consent.set_intact_lsn(loss.intact_lsn());
  const absl::Status status = cluster_.GetStore().SaveDataLossConsent(consent, kNoDeadline);
  HEXAD_CHECK(status.ok(), "saving the consent: {}", GetMessage(status));
}

bool ClusterOperator::IsWaitingForUnverifiedCopies() {
  const NodeStatuses statuses = FetchNodeStatuses();
  return std::ranges::any_of(ListUsedMemberships(cluster_.ReadVolume()), [&](const pb::Membership& membership) {
    const QuorumRule rule(membership);
    return !rule.IsReadQuorum(rule.SelectMembers([&](size_t index) {
      const pb::CopyStatus* status = FindCopyStatus(statuses, rule.GetMembers()[index]);
      return status != nullptr && status->state() == pb::COPY_READY;
    }));
  });
}

void ClusterOperator::AcceptWalDamage() {
  const metadata::VolumeView view = cluster_.ReadVolume();
  // A node that was declared lost and has started again is about to register.
  if (std::ranges::any_of(view.nodes, [&](const pb::NodeRecord& node) {
        return node.is_declared_lost() && cluster_.GetMachine(node.name()).IsRunning();
      })) {
    return;
  }
  for (const Machine* controller : cluster_.GetControllers()) {
    const pb::ClusterStatus status =
        Call<pb::ClusterStatus>(*controller, pb::ClusterStatusRequest(), kStatusTimeout).value_or(pb::ClusterStatus());
    for (const std::string& node : status.read_quorum_wait().damaged_nodes()) {
      // An unjustified wait remains, and fails the check of progress.
      const NodeStatuses statuses = FetchNodeStatuses();
      if (!ListBlockingDamagedNodes(cluster_.ReadVolume(), statuses).contains(node)) continue;
      RecordProbe("operator.accept_wal_damage");
      HEXAD_CHECK(cluster_.GetStore().AcceptWalDamage(node, kNoDeadline).ok());
    }
  }
}

absl::Status ClusterOperator::CheckRedundancy() {
  const metadata::VolumeView view = cluster_.ReadVolume();
  if (!view.volume) {
    return MakeError(kNotYet, "the volume does not exist");
  }
  if (cluster_.GetConfiguration().log_nodes_per_site > 0 && !view.log_membership) {
    return MakeError(kNotYet, "the log segment does not exist");
  }
  const std::vector<pb::Membership> memberships = ListAllMemberships(view);
  if (const auto membership = std::ranges::find_if_not(memberships, IsSettled); membership != memberships.end()) {
    return MakeError(kNotYet, "segment {} does not have exactly its usual voters", membership->segment());
  }
  const NodeStatuses statuses = FetchNodeStatuses();
  std::map<std::string, int> copy_counts;
  for (const pb::Membership& membership : memberships) {
    // No writer verifies the copies of a log segment that it does not use.
    const bool is_used = membership.segment() != kLogSegment || UsesLogSegment(view.volume->volume_epoch());
    for (const pb::Copy& copy : membership.voters()) {
      const pb::CopyStatus* status = FindCopyStatus(statuses, copy);
      if (status == nullptr ||
          (status->state() != pb::COPY_READY && (is_used || status->state() != pb::COPY_UNVERIFIED))) {
        return MakeError(kNotYet, "the copy of segment {} on {} is not ready", membership.segment(), copy.node());
      }
      ++copy_counts[copy.node()];
    }
  }
  for (const Machine* node : cluster_.GetNodes()) {
    const auto status = statuses.find(node->name);
    if (node->is_powered && (status == statuses.end() || status->second.copies_size() != copy_counts[node->name])) {
      return MakeError(kNotYet, "{} does not answer, or has an abandoned copy", node->name);
    }
  }
  return absl::OkStatus();
}

void ClusterOperator::CheckMemoryBounds() {
  const ClusterConfiguration& configuration = cluster_.GetConfiguration();
  if (const Machine* writer = cluster_.FindWriter()) {
    const uint64_t bytes = FetchServerStatus(*writer).value_or(pb::ServerStatus()).undurable_bytes();
    HEXAD_CHECK(bytes <= configuration.volume.max_undurable_bytes +
                             configuration.workload.clients_per_server * kMaxTransactionRedoBytes,
                "{} holds {} bytes of redo without a quorum", writer->name, bytes);
  }
  for (Machine* node : cluster_.GetNodes()) {
    if (node->IsRunning() && !node->IsPaused()) {
      // Not awaited, because the process may end first.
      Spawn(node->GetMainLoop(),
            [node, limit = 2 * configuration.storage.redo_memory_bytes + kMaxTransactionRedoBytes] {
              constexpr std::string_view kPrefix = "\nhexad_storage_redo_memory_bytes ";
              const std::string metrics = node->GetEnvironment().GetMetrics().RenderMetrics();
              // A node that is still starting has no metrics.
              const double bytes =
                  metrics.empty() ? 0 : std::stod(metrics.substr(metrics.find(kPrefix)).substr(kPrefix.size()));
              HEXAD_CHECK(bytes <= limit, "{} holds {} bytes of redo in memory", node->name, bytes);
            });
    }
  }
}

// A node cannot tell a disk that was corrupted before its first registration from one that belongs to another etcd.
// It refuses to start, and asks the operator to empty the directory.
void ClusterOperator::EmptyRefusedDisks() {
  for (const std::string& name : suspect_nodes_) {
    Machine& node = cluster_.GetMachine(name);
    if (!node.IsRunning() && node.GetExitReason().find("etcd has no record of node") != std::string::npos &&
        !cluster_.GetStore().ReadNodeRegistration(name, kNoDeadline)->node) {
      RecordProbe("operator.empty_disk");
      node.GetDisk().Wipe();
    }
  }
}

std::string ClusterOperator::DescribeCluster() {
  const NodeStatuses statuses = FetchNodeStatuses();
  const metadata::VolumeView view = cluster_.ReadVolume();
  std::string text = "\nvolume: " + (view.volume ? view.volume->ShortDebugString() : "none");
  for (const pb::Membership& membership : ListAllMemberships(view)) {
    text += fmt::format("\nsegment {} epoch {}:", membership.segment(), membership.epoch());
    for (const auto& [role, copies] : {std::pair{"voters", &membership.voters()},
                                       {"next", &membership.next_voters()},
                                       {"learners", &membership.learners()}}) {
      text += copies->empty() ? "" : fmt::format("\n  {}:", role);
      for (const pb::Copy& copy : *copies) {
        const pb::CopyStatus* status = FindCopyStatus(statuses, copy);
        text += fmt::format(" {}{}=", copy.node(), copy.log_only() ? "(log)" : "");
        text += status != nullptr
                    ? fmt::format("{}@{}", pb::CopyState_Name(status->state()), Lsn::FromValue(status->scl()))
                : statuses.contains(copy.node()) ? "lost"
                                                 : "down";
      }
    }
  }
  for (const Machine* server : cluster_.GetServers()) {
    const pb::ServerStatus status = FetchServerStatus(*server).value_or(pb::ServerStatus());
    text += fmt::format("\n{}: role '{}' epoch {} durable {} last {} refusal '{}'", server->name,
                        FormatRole(status.role()), status.epoch(), Lsn::FromValue(status.durable_lsn()),
                        Lsn::FromValue(status.last_lsn()), status.write_refusal());
  }
  return text;
}

void ClusterOperator::RequireCondition(const std::function<absl::Status()>& check, Duration timeout,
                                       const std::function<void()>& intervene) {
  const TimePoint deadline = GetTime() + timeout;
  TimePoint intervention_time = GetTime() + kInterventionDelay;
  for (absl::Status status; !(status = check()).ok(); Sleep(kPollPeriod)) {
    HEXAD_CHECK(GetTime() < deadline, "no progress in {} ms: {}{}", timeout / 1ms, GetMessage(status),
                DescribeCluster());
    if (GetTime() >= intervention_time) {
      EmptyRefusedDisks();
      if (!destroyed_nodes_.empty() && IsWaitingForUnverifiedCopies()) {
        DeclareLost(std::exchange(destroyed_nodes_, {}));
      }
      if (cluster_.GetSimulator().GetProbeCount("storage.damaged_tail") > 0) AcceptWalDamage();
      if (intervene) {
        intervene();
      }
      intervention_time = GetTime() + kInterventionDelay;
    }
  }
}

void ClusterOperator::RequireCommit(Duration timeout, const std::function<void()>& intervene) {
  const Duration start_time = cluster_.GetSimulator().GetTime();
  RequireCondition(
      [&] {
        return cluster_.GetWorkload().GetCounters().last_commit_start_time >= start_time
                   ? absl::OkStatus()
                   : MakeError(kNotYet, "no commit is acknowledged");
      },
      timeout, intervene);
}

void ClusterOperator::RequireRedundancy() {
  RequireCondition([&] { return CheckRedundancy(); });
}

void ClusterOperator::RequireNoPendingSwitchover() {
  RequireCondition([&] {
    const metadata::VolumeView view = cluster_.ReadVolume();
    const pb::SwitchoverRequest& request = view.switchover;
    const bool is_pending = view.volume && !request.successor().empty() && request.refusal().empty() &&
                            request.epoch() == view.volume->volume_epoch().epoch() &&
                            request.successor() != view.volume->writer() &&
                            cluster_.GetMachine(request.successor()).is_powered;
    return is_pending ? MakeError(kNotYet, "the switchover to {} has not ended", request.successor())
                      : absl::OkStatus();
  });
}

absl::Status ClusterOperator::VerifyVolume(Duration timeout) {
  const Machine* writer = cluster_.FindWriter();
  if (writer == nullptr) {
    return MakeError(kNotYet, "there is no writer");
  }
  absl::Status status = Call<pb::VerifyReply>(*writer, pb::VerifyRequest(), timeout).status();
  HEXAD_CHECK(!absl::IsDataLoss(status), "verification failed: {}", GetMessage(status));
  return status;
}

void ClusterOperator::RequireConvergence() {
  RequireCommit();
  RequireCondition([&] {
    HEXAD_RETURN_IF_ERROR(CheckRedundancy());
    return VerifyVolume(kVerifyTimeout);
  });

  Workload& workload = cluster_.GetWorkload();
  workload.SetWritesEnabled(false);
  const Duration start_time = cluster_.GetSimulator().GetTime();
  RequireCondition([&] {
    for (size_t index = 0; index < cluster_.GetServers().size(); ++index) {
      if (cluster_.GetServers()[index]->IsRunning() &&
          workload.GetCounters().last_current_read_start_times[index] < start_time) {
        return MakeError(kNotYet, "server {} does not show every commit", index);
      }
    }
    return absl::OkStatus();
  });
  workload.SetWritesEnabled(true);
}

}  // namespace hexad::simulation
