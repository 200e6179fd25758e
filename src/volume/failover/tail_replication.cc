#include "volume/failover/tail_replication.h"

#include <algorithm>

#include "runtime/probe.h"
#include "volume/writer/durability_tracker.h"

namespace hexad::volume {
namespace {

constexpr Duration kGossipPollInterval = 5ms;

// By copy id.
using ProgressCounts = absl::flat_hash_map<uint64_t, uint64_t>;

template <typename Reply>
void RemoveReplicatedEnds(const NodeSurvey<Reply>& survey, std::vector<KeptChainEnd>& ends) {
  std::erase_if(ends, [&](const KeptChainEnd& end) {
    return end.route->rule.IsWriteQuorum(survey.SelectMembers(*end.route, [&](const pb::CopyStatus& status) {
      return HasKnownScl(status.state()) && status.membership_epoch() <= end.route->membership_epoch &&
             Lsn::FromValue(status.scl()) >= end.lsn;
    }));
  });
}

// True if a copy still holds the segment up to `end`, and another has received more since the last survey.
bool IsTailSpreading(const KeptChainEnd& end, const NodeSurvey<pb::NodeStatus>& survey, ProgressCounts& counts) {
  bool has_holder = false;
  bool has_progress = false;
  for (const pb::Copy& member : end.route->rule.GetMembers()) {
    const pb::CopyStatus* status = survey.FindStatus(member);
    if (status == nullptr) continue;
    has_holder |= HasKnownScl(status->state()) && Lsn::FromValue(status->scl()) >= end.lsn;
    const uint64_t count = status->fetch_progress_count();
    has_progress |= std::exchange(counts.try_emplace(member.id(), count).first->second, count) < count;
  }
  return has_holder && has_progress;
}

}  // namespace

absl::Status ReplicateTail(VolumeState& state, Epoch epoch, const NodeSurvey<pb::FenceReply>& fences,
                           std::vector<KeptChainEnd> ends, RecoveryMonitor& monitor) {
  const Duration timeout = state.options.silence_timeout;
  RemoveReplicatedEnds(fences, ends);
  TimePoint deadline = GetTime() + timeout;
  ProgressCounts progress_counts;
  const auto accept_reply = [epoch](const pb::NodeStatus& reply) { return reply.epoch() == epoch; };
  // Each round waits a little longer for replies, so that neither a silent node nor a slow network stops it.
  for (Duration round_time = kGossipPollInterval; !ends.empty();
       round_time = std::min(round_time + round_time / 2, timeout / 2)) {
    if (GetTime() > deadline) {
      return MakeError(absl::StatusCode::kUnavailable, "the tail of segment {} has no write quorum",
                       ends.front().route->segment);
    }
    std::vector<RoutePointer> routes;
    std::vector<Lsn> lsns;
    for (const auto& [route, lsn] : ends) {
      // Copies that have installed a newer membership never count in this attempt, however long others advance.
      if (state.topology.FindRoute(route->segment)->membership_epoch != route->membership_epoch) {
        RecordProbe("recovery.membership_replaced");
        return MakeError(absl::StatusCode::kUnavailable, "the membership of segment {} has changed", route->segment);
      }
      routes.push_back(route);
      lsns.push_back(lsn);
    }
    RecordProbe("recovery.replicate_tail");
    const TimePoint round_end = GetTime() + round_time;
    NodeSurvey<pb::NodeStatus> survey(round_end);
    RequestGossip(state.topology, routes, lsns, survey);
    while (!ends.empty() && survey.CollectReplies(accept_reply)) RemoveReplicatedEnds(survey, ends);
    for (const KeptChainEnd& end : ends) {
      if (!IsTailSpreading(end, survey, progress_counts)) continue;
      deadline = GetTime() + timeout;
      monitor.RecordProgress();
    }
    if (!ends.empty()) SleepUntil(round_end);
  }
  return absl::OkStatus();
}

}  // namespace hexad::volume
