#include "controller/learner_space.h"

#include <algorithm>

namespace hexad::controller {

using Member = SegmentHealth::Member;

uint64_t EstimateCopyBytes(const Segment& segment, const SegmentHealth& health) {
  MemberSet voters = health.GetLiveMembers() & segment.voters & segment.rule.GetFullCopies();
  // A copy that lags may lack most of the pages.
  if (const MemberSet acknowledging = voters & health.SelectAcknowledging(); acknowledging != 0) voters = acknowledging;
  // The lowest has the least redo that merely overwrites its pages.
  std::optional<uint64_t> copy_bytes;
  for (; voters != 0; voters &= voters - 1) {
    const Member& voter = health.GetMembers()[std::countr_zero(voters)];
    // A node of release 0.2.0 reports only its total.
    const uint64_t size_bytes = voter.status->has_size_bytes()
                                    ? voter.status->size_bytes()
                                    : voter.node->status.stored_bytes() / voter.node->status.copies_size();
    copy_bytes = std::min(size_bytes, copy_bytes.value_or(size_bytes));
  }
  return copy_bytes.value_or(0);
}

uint64_t EstimateRemainingBytes(const Segment& segment, const Member& learner, uint64_t copy_bytes) {
  if (learner.status == nullptr) return copy_bytes;
  uint64_t stored_bytes = learner.status->size_bytes();
  // That size omits the pages of a transfer that is still running.
  const auto& transfers = learner.node->status.transfers();
  const auto transfer = std::ranges::find(transfers, segment.membership.segment(), &pb::NodeStatus::Transfer::segment);
  if (transfer != transfers.end() && transfer->total_bytes() > 0) {
    const double copied_ratio = static_cast<double>(transfer->copied_bytes()) / transfer->total_bytes();
    stored_bytes = std::max(stored_bytes, static_cast<uint64_t>(copied_ratio * copy_bytes));
  }
  return copy_bytes - std::min(copy_bytes, stored_bytes);
}

bool IsRepairUrgent(const Segment& segment, const SegmentHealth& health) {
  return !segment.rule.IsWriteQuorum(health.SelectWritable() & segment.rule.GetFullCopies());
}

bool IsGrowthBlocked(const Segment& segment, const SegmentHealth& health) {
  const MemberSet with_space =
      health.SelectMembers(health.GetLiveMembers(), [](const Member& member) { return !member.node->IsLowOnSpace(); });
  const MemberSet low_voters = health.GetLiveMembers() & segment.voters & segment.rule.GetFullCopies() & ~with_space;
  return CountMembers(low_voters) > 1 || !segment.rule.IsWriteQuorum(with_space & segment.rule.GetFullCopies());
}

MemberSet SelectGrowthBlockers(const Segment& segment, const SegmentHealth& health) {
  const MemberSet low_voters =
      health.SelectMembers(health.GetLiveMembers() & segment.voters & segment.rule.GetFullCopies(),
                           [](const Member& member) { return member.node->IsLowOnSpace(); });
  return low_voters != 0 && IsGrowthBlocked(segment, health) ? low_voters : 0;
}

bool HasUrgentMove(const Segment& segment, const SegmentHealth& health) {
  const MemberSet leaving = health.SelectMembers(
      segment.voters & segment.rule.GetFullCopies(),
      [&](const Member& member) { return member.node->IsLowOnSpace() && IsRetiring(segment, member); });
  return leaving != 0 && IsGrowthBlocked(segment, health);
}

void AddUrgentSegments(const ClusterState& state, const Node& node, pb::NodeStatusRequest& request) {
  for (const SegmentId id : node.segments) {
    const Segment& segment = state.GetSegment(id);
    const auto is_full_copy_on_node = [&](const pb::Copy& copy) {
      return !copy.log_only() && copy.node() == node.record.name();
    };
    if (std::ranges::none_of(segment.membership.learners(), is_full_copy_on_node)) continue;
    const SegmentHealth health(state, segment);
    // A controller that has just started, or is cut off from the nodes, cannot tell.
    const MemberSet unknown = health.SelectMembers(
        segment.voters, [](const Member& member) { return member.node->liveness == Liveness::kUnknown; });
    if (unknown == 0 && segment.rule.IsReadQuorum(health.GetLiveMembers()) &&
        (IsRepairUrgent(segment, health) || HasUrgentMove(segment, health))) {
      request.add_urgent_segments(id);
    }
  }
}

}  // namespace hexad::controller
