#include "controller/node_monitor.h"

#include <algorithm>

#include "controller/learner_space.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::controller {
namespace {

// A node that a change has awaited for some time is polled again after this fraction of that time, so fast polling
// lengthens a change by at most that fraction and costs O(log time) requests.
constexpr int kBackoffDivisor = 4;
// Bounds a request's size. A node with more segments has few peers, and reads etcd itself.
constexpr size_t kMaxSnapshotSegmentCount = 2048;
// How many nodes may read etcd at once because their snapshots time out. Hundreds would overload it.
constexpr size_t kMaxEtcdReadCount = 8;

}  // namespace

void NodeMonitor::MonitorNewNodes() {
  if (links_.size() == state_.GetNodes().size()) {
    return;
  }
  for (const auto& [name, node] : state_.GetNodes()) {
    if (const auto [entry, is_new] = links_.try_emplace(name, node); is_new) {
      Spawn([this, &link = entry->second] { RunPeriodicPolls(link); });
      Spawn([this, &link = entry->second] { RunRequestedPolls(link); });
    }
  }
}

void NodeMonitor::AnnounceMemberships() {
  for (auto& [name, link] : links_) {
    if (link.node.membership_revision > link.announced_revision) {
      link.announced_revision = link.node.membership_revision;
      link.announcement_time = link.next_request_time = GetTime();
      link.wakeup.Notify();
    }
  }
}

void NodeMonitor::PollAwaitedNodes(AwaitedNodes awaited) {
  for (auto& [name, targets] : awaited) {
    Link& link = links_.at(name);
    link.is_awaited = true;
    link.catch_up_targets.merge(targets);
    link.wakeup.Notify();
  }
}

void NodeMonitor::RunPeriodicPolls(Link& link) {
  metadata::Revision previous_revision = 0;
  while (true) {
    const TimePoint start_time = GetTime();
    if (!link.node.record.is_removed()) {
      pb::NodeStatusRequest request;
      if (leadership_.IsActive()) state_.AddCatchUpTargets(link.node, request);
      absl::Status status = PollNode(link, link.client, std::move(request));
      if (!status.ok() && !absl::IsDeadlineExceeded(status)) {
        // A reset connection does not mean that the process is gone.
        status = PollNode(link, link.client, {});
      }
      if (status.ok()) {
        const metadata::Revision revision = link.node.status.revision();
        const bool is_unchanged = std::exchange(previous_revision, revision) == revision;
        state_.RecordMembershipDelivery(link.node.record.name(), is_unchanged && IsRevisionBehindSite(link), GetTime());
        link.wakeup.Notify();
      } else {
        state_.RecordFailure(link.node.record.name(), ClassifyFailure(status), GetTime());
      }
    }
    SleepUntil(start_time + options_.node_poll_period);
  }
}

bool NodeMonitor::IsRevisionBehindSite(const Link& link) const {
  const auto is_behind = [](const Link& other) { return other.node.status.revision() < other.announced_revision; };
  if (!link.node.IsServing() || !is_behind(link)) return false;
  int excess_count = 0;
  for (const auto& [name, other] : links_) {
    if (other.node.record.site() == link.node.record.site() && other.node.IsServing()) {
      excess_count += is_behind(other) ? 1 : -1;
    }
  }
  return excess_count <= 0;
}

void NodeMonitor::RunRequestedPolls(Link& link) {
  while (true) {
    // A snapshot would include memberships that the writer has not read, and it could not count the node's
    // acknowledgements meanwhile (I10). Their announcement ends the wait.
    const bool has_unannounced_change = link.node.membership_revision > link.announced_revision;
    if (!link.node.IsUp() || has_unannounced_change ||
        (!link.is_awaited && link.node.status.revision() >= link.announced_revision)) {
      link.wakeup.Wait();
      continue;
    }
    if (GetTime() < link.next_request_time) {
      link.wakeup.Wait(link.next_request_time);
      continue;
    }
    if (link.omits_next_snapshot && etcd_read_count_ >= kMaxEtcdReadCount) {
      Sleep(options_.etcd_poll_period);
      continue;
    }
    const bool omits_snapshot = std::exchange(link.omits_next_snapshot, false);
    pb::NodeStatusRequest request;
    request.set_min_revision(std::max(link.announced_revision, state_.GetVolumeRevision()));
    if (!omits_snapshot && link.node.status.revision() < request.min_revision() &&
        link.node.segments.size() <= kMaxSnapshotSegmentCount) {
      if (const std::optional<pb::NodeSnapshot> snapshot = state_.BuildSnapshot(link.node)) {
        request.set_snapshot(snapshot->SerializeAsString());
      }
    }
    for (const auto& [segment, lsn] : std::exchange(link.catch_up_targets, {})) {
      pb::NodeStatusRequest::CatchUpTarget& target = *request.add_catch_up_targets();
      target.set_segment(segment);
      target.set_lsn(lsn.GetValue());
    }
    link.is_awaited = false;
    const Duration backoff = (GetTime() - link.announcement_time) / kBackoffDivisor;
    link.next_request_time =
        GetTime() + std::min(std::max(backoff, options_.fast_poll_period), options_.node_poll_period);
    // After a failure, the request is repeated for as long as it is needed.
    if (request.snapshot().empty()) {
      if (omits_snapshot) ++etcd_read_count_;
      PollNode(link, link.client, std::move(request)).IgnoreError();
      if (omits_snapshot) --etcd_read_count_;
    } else {
      SendSnapshot(link, std::move(request));
    }
  }
}

void NodeMonitor::SendSnapshot(Link& link, pb::NodeStatusRequest request) {
  const size_t snapshot_bytes = request.snapshot().size();
  const bool follows_timeout = link.timed_out_snapshot_bytes != 0;
  const TimePoint request_time = GetTime();
  const absl::Status status = PollNode(link, follows_timeout ? link.snapshot_client : link.client, std::move(request));
  if (absl::IsDeadlineExceeded(status)) {
    link.timed_out_snapshot_bytes = snapshot_bytes;
    link.omits_next_snapshot = follows_timeout && link.node.status_request_time > request_time;
    if (link.omits_next_snapshot) RecordProbe("controller.snapshot_omitted");
  } else if (status.ok() && snapshot_bytes >= link.timed_out_snapshot_bytes) {
    link.timed_out_snapshot_bytes = 0;
    link.snapshot_client.reset();
  }
}

absl::Status NodeMonitor::PollNode(Link& link, std::shared_ptr<RpcClient>& cached_client,
                                   pb::NodeStatusRequest request) {
  state_.AddLogOnlyBases(link.node, request);
  AddUrgentSegments(state_, link.node, request);
  const pb::NodeRecord& record = link.node.record;
  if (cached_client == nullptr || cached_client->GetAddress() != record.address()) {
    cached_client = std::make_shared<RpcClient>(environment_.GetNetwork(), *EventLoop::GetCurrent(), record.address());
  }
  const std::shared_ptr<RpcClient> client = cached_client;
  const TimePoint request_time = GetTime();
  HEXAD_ASSIGN_OR_RETURN(pb::NodeStatus status,
                         client->Call<pb::NodeStatus>(request, request_time + options_.node_timeout));
  state_.RecordReply(record.name(), std::move(status), request_time, GetTime());
  reply_observer_(link.node);
  return absl::OkStatus();
}

}  // namespace hexad::controller
