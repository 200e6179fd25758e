// Decides whether writes are accepted (I12).
#pragma once

#include <span>
#include <string>
#include <vector>

#include "volume/failover/site_silence.h"
#include "volume/topology.h"
#include "volume/writer/append_stream.h"

namespace hexad::volume {

struct Availability {
  // The segments that lack a reachable write quorum. Any one refuses all writes.
  std::vector<SegmentId> blocked_segments;
  std::vector<std::string> unreachable_nodes;
  SiteSilence site_silence;
  // Some segment lacks even a reachable read quorum, as when this server's site is cut off.
  bool is_isolated = false;
  // Redo is pending and none has become complete for long, whatever the nodes answer.
  bool is_stalled = false;

  // The worst over all segments. SPACE_LOW refuses the commits that add data, and SPACE_EXHAUSTED all.
  pb::SpaceLevel space_level = pb::SPACE_SUFFICIENT;
  // The nodes that cause it.
  std::vector<std::string> full_nodes;
  // The redo that snapshots hold causes a refusal for lack of disk space, or soon will.
  bool needs_held_space = false;

  [[nodiscard]] bool IsBlocked() const { return is_stalled || !blocked_segments.empty(); }
  // Why all writes are refused, or an empty string.
  [[nodiscard]] std::string DescribeRefusal() const;
  // Requires a `space_level` other than SPACE_SUFFICIENT.
  [[nodiscard]] std::string DescribeSpaceShortage() const;
};

// The rule of I12 for one segment. The `stalled` members have been silent for less than `extended_silence_timeout`.
bool CanAcceptWrites(const QuorumRule& rule, MemberSet answering, MemberSet stalled);

// `health` is indexed by Node::index, and `unusable_members` by segment. A full copy in a site where a log-only
// voter answers still counts as reachable if it has been silent only since `extended_silence_start`.
Availability EvaluateAvailability(std::span<const RoutePointer> routes, std::span<const MemberSet> unusable_members,
                                  std::span<const NodeHealth> health, TimePoint extended_silence_start);

}  // namespace hexad::volume
