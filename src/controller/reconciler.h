#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "controller/leadership.h"
#include "controller/node_monitor.h"
#include "controller/segment_planner.h"
#include "controller/server_monitor.h"

namespace hexad::controller {

// The controller's main loop. Each round reads etcd if that is due, plans one step for each segment that may have one,
// commits the steps in batches, and announces them. Used on the controller's loop only.
class Reconciler {
 public:
  Reconciler(Environment& environment, const ControllerOptions& options, ClusterState& state, Leadership& leadership,
             NodeMonitor& node_monitor, ServerMonitor& server_monitor)
      : environment_(environment),
        options_(options),
        state_(state),
        leadership_(leadership),
        node_monitor_(node_monitor),
        server_monitor_(server_monitor) {}

  [[noreturn]] void Run();
  // Starts a round for the changes in which `node` takes part.
  void HandleNodeReply(const Node& node);
  // Marks the segment's full voter on `node` for replacement, and returns its id. Suspends.
  absl::StatusOr<uint64_t> RetireCopy(SegmentId segment, const std::string& node);

  [[nodiscard]] uint64_t GetMembershipUpdateCount() const { return membership_update_count_; }

 private:
  absl::Status RunRound();
  absl::Status RenewLeadership();
  // The most urgent come first.
  std::vector<pb::Membership> PlanMemberships();
  absl::Status CommitMemberships(std::vector<pb::Membership> memberships);
  // Fails, and tells no node, if the writer has not read the memberships and etcd does not answer.
  absl::Status AnnounceMemberships();
  // Announces memberships that were withheld, if the writer has read them after all. Needs no etcd.
  void RetryAnnouncement();
  void AnnounceToNodes();

  Environment& environment_;
  const ControllerOptions& options_;
  ClusterState& state_;
  Leadership& leadership_;
  NodeMonitor& node_monitor_;
  ServerMonitor& server_monitor_;

  // Held during a round, because an update is valid only for the state that it was planned on.
  FiberMutex round_mutex_;
  Event wakeup_;
  TimePoint next_read_time_;
  TimePoint next_planning_time_;
  // As of the last time that everything was planned.
  bool is_awaiting_lost_disks_ = false;
  TimePoint next_wal_position_time_;
  // Rebuilt whenever all segments are planned.
  std::optional<Placement> placement_;
  std::set<SegmentId> pending_segments_;
  metadata::Revision announced_revision_ = 0;
  bool is_announcement_withheld_ = false;
  std::map<std::string, pb::WalPosition> saved_wal_positions_;
  uint64_t membership_update_count_ = 0;
};

}  // namespace hexad::controller
