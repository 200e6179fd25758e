// Decides whether writes are accepted (I12).
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "absl/container/inlined_vector.h"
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
  // Only with the log segment. See FindDownSites.
  bool is_site_down = false;
  // Redo is pending and none has become complete for long, whatever the nodes answer.
  bool is_stalled = false;
  // Only with the log segment: writes have waited for long at a limit of the undistributed redo, and VDL has not risen.
  bool is_distribution_stalled = false;

  // The worst over all segments. SPACE_LOW refuses the commits that add data, and SPACE_EXHAUSTED all.
  pb::SpaceLevel space_level = pb::SPACE_SUFFICIENT;
  // The nodes that cause it.
  std::vector<std::string> full_nodes;
  // SPACE_EXHAUSTED applies to the log segment.
  bool is_log_exhausted = false;
  // The redo that a write quorum of every data segment has disk space for, and of the log segment.
  uint64_t data_space_bytes = UINT64_MAX;
  uint64_t log_space_bytes = UINT64_MAX;
  // The redo that snapshots hold causes a refusal for lack of disk space, or soon will.
  bool needs_held_space = false;

  // Another server might commit. That excludes `is_distribution_stalled`: a successor would inherit the backlog.
  [[nodiscard]] bool ShouldYield() const { return is_stalled || !blocked_segments.empty(); }
  [[nodiscard]] bool IsBlocked() const { return ShouldYield() || is_distribution_stalled; }
  // Why all writes are refused, or an empty string.
  [[nodiscard]] std::string DescribeRefusal() const;
  // Requires a `space_level` other than SPACE_SUFFICIENT.
  [[nodiscard]] std::string DescribeSpaceShortage() const;
};

using SiteSet = absl::InlinedVector<std::string_view, 3>;

// The sites in which no voter of a data segment answers, or none of the log segment. Empty unless the last of `routes`
// is the log segment's.
SiteSet FindDownSites(std::span<const RoutePointer> routes,
                      absl::FunctionRef<bool(const Route&, size_t member_index)> is_answering);

// The nodes of a site neither fail nor return at the same instant. This extends an outage to those transitions, for the
// segments that have no answering voter in the site.
class OutageHistory {
 public:
  // A site's nodes are all found silent within `detection_time` of each other.
  explicit OutageHistory(Duration detection_time) : detection_time_(detection_time) {}

  // `health` is indexed by Node::index.
  void Update(TimePoint now, std::span<const RoutePointer> routes, std::span<const NodeHealth> health,
              const SiteSet& down_sites);
  // True if `node` has stopped answering within `detection_time`, or has not answered since its site was down.
  [[nodiscard]] bool MayBeInOutage(const Node& node) const { return now_ < outage_end_times_[node.index]; }

 private:
  const Duration detection_time_;
  TimePoint now_;
  // Since when each site that is down has been so.
  std::map<std::string, TimePoint, std::less<>> down_times_;
  // Indexed by Node::index. TimePoint::min() while the node answers.
  std::vector<TimePoint> outage_end_times_;
};

// The rule of I12 for one segment. The `stalled` members have been silent for less than `extended_silence_timeout`. A
// full copy among them counts as reachable if commits can do without it: if a log-only voter of its site answers, or
// `down_sites` names only other sites.
bool CanAcceptWrites(const QuorumRule& rule, MemberSet answering, MemberSet stalled, const SiteSet& down_sites);

// `health` is indexed by Node::index, and `unusable_members` like `routes`, which end with the log segment's if that is
// in use. A member is stalled if it has been silent only since `extended_silence_start`. It updates `history`, which is
// only for the log segment.
Availability EvaluateAvailability(std::span<const RoutePointer> routes, std::span<const MemberSet> unusable_members,
                                  std::span<const NodeHealth> health, TimePoint extended_silence_start,
                                  OutageHistory* history = nullptr);

}  // namespace hexad::volume
