#pragma once

#include <array>
#include <span>

#include "volume/reader/copy_selector.h"
#include "volume/reader/site_selector.h"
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
  void AssignMembers(const Route& route, MemberSet members, SiteSelector& sites, TimePoint now);
  // A copy that is not in `asked_members` and whose node is not avoided, in the first site that has one, or null. Of
  // two, it takes the clearly quicker one, and otherwise chooses by the page.
  [[nodiscard]] const ReadTarget* ChooseTarget(PageIndex page, MemberSet asked_members, const SiteOrder& site_order,
                                               std::span<const NodeState> states) const;
  // A copy that is not in `asked_members` and whose node needs a probe, or null. Clears NodeState::needs_probe.
  const ReadTarget* TakeProbeTarget(MemberSet asked_members, std::span<NodeState> states) const;

  TimePoint expiry_time = TimePoint::min();
  // A pair for each site index. Unused entries have no node.
  std::array<ReadTarget, 2 * kReadSiteCount> targets;
};

}  // namespace hexad::volume
