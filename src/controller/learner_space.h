// How much disk space a segment's learners need, and whether they may take it from a node's reserve. No I/O.
#pragma once

#include "controller/segment_health.h"

namespace hexad::controller {

// The size of a full copy, from the reports of the live voters. 0 if there are none.
uint64_t EstimateCopyBytes(const Segment& segment, const SegmentHealth& health);

// The part of `copy_bytes` that `learner` has yet to store.
uint64_t EstimateRemainingBytes(const Segment& segment, const SegmentHealth::Member& learner, uint64_t copy_bytes);

// True if the live full voters without an exhausted disk or a delivery fault are no write quorum. Only then may a
// learner keep its node low on space, or be on a draining node, because the writer refuses writes without it too.
bool IsRepairUrgent(const Segment& segment, const SegmentHealth& health);
// Two full voters are low on space, or the live ones that are not are no write quorum, so commits that add data fail.
[[nodiscard]] bool IsGrowthBlocked(const Segment& segment, const SegmentHealth& health);
// While IsGrowthBlocked, the live full voters that are low on space.
[[nodiscard]] MemberSet SelectGrowthBlockers(const Segment& segment, const SegmentHealth& health);
// A low voter is leaving while IsGrowthBlocked. The segment's learners may then fill until their nodes are low.
[[nodiscard]] bool HasUrgentMove(const Segment& segment, const SegmentHealth& health);

// Lists the segments with a full learner on `node` whose repair or move is urgent.
void AddUrgentSegments(const ClusterState& state, const Node& node, pb::NodeStatusRequest& request);

}  // namespace hexad::controller
