#pragma once

#include <array>
#include <vector>

#include "volume/topology.h"

namespace hexad::volume {

// Where a read goes.
struct ReadTarget {
  const Node* node = nullptr;
  uint64_t copy_id = 0;
  uint32_t node_index = 0;
  uint32_t member = 0;
};

// A segment's complete copies in the server's own site, as of a recent time. A large cluster's batch has about one read
// for each segment, and following each route would take longer than everything else that the read costs. An outdated
// entry costs a refusal. See journal/decisions/compact_frames.md.
struct alignas(64) LocalCopies {
  // Takes two of `members`.
  void AssignMembers(const Route& route, MemberSet members, TimePoint now);
  // The page's usual copy, or the other if `is_avoided` has its node. Null if neither is usable.
  [[nodiscard]] const ReadTarget* ChooseTarget(PageIndex page, const std::vector<bool>& is_avoided) const;

  TimePoint expiry_time = TimePoint::min();
  std::array<ReadTarget, 2> targets;
};

ReadTarget GetReadTarget(const Route& route, size_t member);

}  // namespace hexad::volume
