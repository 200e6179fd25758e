#pragma once

#include <array>
#include <span>
#include <string_view>

#include "volume/reader/copy_selector.h"
#include "volume/topology.h"

namespace hexad::volume {

// Where a read goes.
struct ReadTarget {
  const Node* node = nullptr;
  uint64_t copy_id = 0;
  uint32_t node_index = 0;
  uint32_t member = 0;
};

ReadTarget GetReadTarget(const Route& route, size_t member);

// A segment's complete copies, as of a recent time. A large cluster's batch has about one read for each segment, and
// following each route would take longer than everything else that the read costs. An outdated entry costs a refusal.
// See journal/decisions/compact_frames.md. `states` is the result of CopySelector::ClassifyNodes.
struct alignas(64) SegmentTargets {
  // Takes two of `members` in each site.
  void AssignMembers(const Route& route, MemberSet members, std::string_view own_site, TimePoint now);
  // The first copy that is not in `asked_members` and whose node is not avoided, or null. The order of the sites is the
  // same for every segment, so that a batch reaches few nodes, and within a site it depends on the page.
  [[nodiscard]] const ReadTarget* ChooseTarget(PageIndex page, MemberSet asked_members,
                                               std::span<const NodeState> states) const;
  // A copy that is not in `asked_members` and whose node needs a probe, or null. Clears NodeState::needs_probe.
  const ReadTarget* TakeProbeTarget(MemberSet asked_members, std::span<NodeState> states) const;

  TimePoint expiry_time = TimePoint::min();
  // A pair for the server's own site, and then one for each other site by name. Unused entries have no node.
  std::array<ReadTarget, 6> targets;
};

}  // namespace hexad::volume
