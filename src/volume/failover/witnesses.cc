#include "volume/failover/witnesses.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <mutex>
#include <set>

#include "protocol/cuts.h"
#include "protocol/site_votes.h"
#include "protocol/storage.pb.h"
#include "runtime/probe.h"

namespace hexad::volume {
namespace {

// The controllers get a cut only if the nodes have not sufficed after this long.
constexpr Duration kControllerDelay = 200ms;
constexpr size_t kMaxListedNodeCount = 12;

// The replies to one round of requests to save a cut. Thread-safe, and shared with the calls that outlive the round.
class CutRound : public std::enable_shared_from_this<CutRound> {
 public:
  // `node` is null for a controller.
  void StartCall(RpcClient& client, const google::protobuf::MessageLite& request, const std::string& site,
                 const Node* node, TimePoint deadline) {
    {
      const std::scoped_lock lock(mutex_);
      ++pending_count_;
    }
    client.StartCall(request, deadline,
                     [round = shared_from_this(), site, node](const absl::StatusOr<std::string_view>& reply) {
                       round->EndCall(reply.ok(), site, node);
                     });
  }

  // Returns false once no call is pending, and at `deadline`.
  bool WaitForQuorum(TimePoint deadline) {
    std::unique_lock lock(mutex_);
    while (!HasQuorum() && pending_count_ > 0 && call_ended_.Wait(lock, deadline)) {
    }
    return HasQuorum();
  }

  bool HasConfirmed(const Node& node) {
    const std::scoped_lock lock(mutex_);
    return confirmed_nodes_.contains(&node);
  }

 private:
  // A controller replaces at most one node, so a rebuild needs the controllers only after the loss of three nodes.
  [[nodiscard]] bool HasQuorum() const {
    return votes_.IsWriteQuorum() && node_votes_.GetVoteCount() >= kMaxFaultCount;
  }

  void EndCall(bool is_confirmed, const std::string& site, const Node* node) {
    const std::scoped_lock lock(mutex_);
    --pending_count_;
    if (is_confirmed) votes_.AddDisk(site);
    if (is_confirmed && node != nullptr) {
      node_votes_.AddDisk(site);
      confirmed_nodes_.insert(node);
    }
    call_ended_.NotifyAll();
  }

  std::mutex mutex_;
  ConditionVariable call_ended_;
  size_t pending_count_ = 0;
  SiteVotes votes_;
  SiteVotes node_votes_;
  std::set<const Node*> confirmed_nodes_;
};

// The nodes that lack the cut, and may hold a record that it voids.
std::set<std::string> ListAwaitedNodes(const Topology& topology, CutRound& round) {
  std::vector<RoutePointer> routes = topology.ListRoutes();
  if (RoutePointer log_route = topology.GetLogRoute()) routes.push_back(std::move(log_route));
  std::set<std::string> names;
  for (const RoutePointer& route : routes) {
    for (size_t index = 0; index < route->nodes.size() && names.size() < kMaxListedNodeCount; ++index) {
      const Node& node = *route->nodes[index];
      if (!round.HasConfirmed(node) && !node.IsCopyLost(route->rule.GetMembers()[index])) names.insert(node.name);
    }
  }
  return names;
}

}  // namespace

pb::WitnessRecord CreateWitnessRecord(const VolumeState& state) {
  pb::WitnessRecord record;
  record.set_commit_lsn(state.commit_lsn.GetLsn().GetValue());
  if (const std::shared_ptr<const ObservedView> view = state.metadata.GetView(); view->volume) {
    record.set_volume_id(view->volume->volume_id());
    *record.mutable_volume_epoch() = view->volume->volume_epoch();
  }
  return record;
}

void SendLostCommitLsn(const VolumeState& state, const pb::VolumeEpoch& volume_epoch) {
  const Lsn commit_lsn = state.commit_lsn.GetLsn();
  if (!IsVoidWithoutConsent(volume_epoch, commit_lsn)) return;
  spdlog::error(
      "acknowledged commits have been lost: this server knows of commits up to LSN {}, but the volume was opened at "
      "LSN {}",
      commit_lsn, ClampToCuts(volume_epoch, commit_lsn));
  pb::WitnessRequest request;
  *request.mutable_record() = CreateWitnessRecord(state);
  *request.mutable_record()->mutable_volume_epoch() = volume_epoch;
  const TimePoint deadline = GetTime() + state.options.silence_timeout;
  const std::vector<VolumeOptions::Controller>& controllers = state.options.controllers;
  RunConcurrently(controllers.size(), controllers.size(), [&](size_t index) {
    RpcClient client(state.environment.GetNetwork(), *EventLoop::GetCurrent(), controllers[index].address);
    client.Call<pb::WitnessRecord>(request, deadline).IgnoreError();
  });
}

Witnesses::Witnesses(VolumeState& state, uint64_t volume_id) : state_(state) {
  save_request_.mutable_record()->set_volume_id(volume_id);
  Network& network = state.environment.GetNetwork();
  for (const VolumeOptions::Controller& endpoint : state.options.controllers) {
    controllers_.emplace_back(network, endpoint);
  }
  for (const std::string& address : state.options.server_addresses) {
    if (address != state.options.peer_address) server_clients_.emplace_back(network, *EventLoop::GetCurrent(), address);
  }
}

Witnesses::CommitReport Witnesses::FetchCommitLsn(const pb::VolumeEpoch& volume_epoch, TimePoint deadline) {
  CommitReport report;
  size_t controller_reply_count = 0;
  const size_t witness_count = controllers_.size() + server_clients_.size();
  RunConcurrently(witness_count, witness_count, [&](size_t index) {
    const bool is_controller = index < controllers_.size();
    RpcClient& client = is_controller ? controllers_[index].client : server_clients_[index - controllers_.size()];
    const absl::StatusOr<pb::WitnessRecord> record = client.Call<pb::WitnessRecord>(pb::WitnessRequest(), deadline);
    if (!record.ok()) return;
    if (is_controller) ++controller_reply_count;
    // Any other record is of an earlier epoch, which a recovery has checked, or of another history.
    const Lsn commit_lsn = Lsn::FromValue(record->commit_lsn());
    if (record->volume_id() == save_request_.record().volume_id() &&
        HasLastCutOf(record->volume_epoch(), volume_epoch) &&
        commit_lsn.GetEpoch() == GetOpenedLsn(volume_epoch).GetEpoch()) {
      report.commit_lsn = std::max(report.commit_lsn, commit_lsn);
    }
  });
  report.has_controller_majority = controllers_.empty() || 2 * controller_reply_count > controllers_.size();
  return report;
}

absl::Status Witnesses::SaveCut(const pb::VolumeEpoch& volume_epoch) {
  *save_request_.mutable_record()->mutable_volume_epoch() = volume_epoch;
  save_request_.mutable_record()->set_commit_lsn(GetOpenedLsn(volume_epoch).GetValue());
  const auto round = std::make_shared<CutRound>();
  const Duration timeout = state_.options.silence_timeout;
  pb::EnterEpochRequest request;
  *request.mutable_volume_epoch() = volume_epoch;
  for (const Node* node : state_.topology.ListNodes()) {
    round->StartCall(*node->GetClient(), request, node->site, node, GetTime() + timeout);
  }
  if (round->WaitForQuorum(GetTime() + kControllerDelay)) return absl::OkStatus();
  RecordProbe("recovery.cut_sent_to_controllers");
  for (Controller& controller : controllers_) {
    round->StartCall(controller.client, save_request_, controller.site, nullptr, GetTime() + timeout);
  }
  if (round->WaitForQuorum(kNoDeadline)) return absl::OkStatus();
  const std::set<std::string> awaited_names = ListAwaitedNodes(state_.topology, *round);
  if (awaited_names.empty()) return absl::OkStatus();
  return MakeError(absl::StatusCode::kUnavailable,
                   "the cut of epoch {} is on fewer than four disks, counting at most two in a site; waiting for a "
                   "controller, or for one of {} to start or be declared lost",
                   volume_epoch.epoch(), fmt::join(awaited_names, ", "));
}

void Witnesses::StartSavingCommitLsn() {
  const Lsn commit_lsn = state_.commit_lsn.GetLsn();
  save_request_.mutable_record()->set_commit_lsn(commit_lsn.GetValue());
  for (Controller& controller : controllers_) {
    if (controller.saved_lsn >= commit_lsn || std::exchange(controller.is_saving, true)) continue;
    controller.client.StartCall(save_request_, GetTime() + state_.options.silence_timeout,
                                [&controller, commit_lsn](const absl::StatusOr<std::string_view>& reply) {
                                  if (reply.ok()) controller.saved_lsn = commit_lsn;
                                  controller.is_saving = false;
                                });
  }
}

}  // namespace hexad::volume
