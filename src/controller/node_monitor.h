#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "controller/cluster_state.h"
#include "controller/controller_options.h"
#include "controller/leadership.h"
#include "controller/membership_change.h"
#include "rpc/rpc_client.h"
#include "runtime/synchronization.h"

namespace hexad::controller {

// Polls the storage nodes, and records their replies and failures in ClusterState. Used on the controller's loop only.
//
// Each node has two fibers. Only the periodic poll can declare it down: the other one may make it read etcd, so its
// failure or delay may be etcd's. The active controller's periodic poll also tells the node which of its copies lag.
//
// On a path that drops large packets, a snapshot stalls its connection. So after one has timed out, the node's
// snapshots use a separate connection. If one times out there while the node answers polls, the node reads etcd
// instead.
class NodeMonitor {
 public:
  // `reply_observer` runs after each reply has been recorded, and must not suspend.
  NodeMonitor(Environment& environment, ClusterState& state, const ControllerOptions& options,
              const Leadership& leadership, std::function<void(const Node&)> reply_observer)
      : environment_(environment),
        state_(state),
        options_(options),
        leadership_(leadership),
        reply_observer_(std::move(reply_observer)) {}

  // Starts polling the nodes that have appeared in the state.
  void MonitorNewNodes();
  // Has every node install the memberships that the state holds for it now.
  void AnnounceMemberships();
  // Polls each of the nodes once more, soon.
  void PollAwaitedNodes(AwaitedNodes awaited);

 private:
  struct Link {
    explicit Link(const Node& linked_node) : node(linked_node) {}

    const Node& node;
    std::shared_ptr<RpcClient> client;
    // The size of a snapshot that timed out, or 0 once one as large has arrived. Until then they use `snapshot_client`.
    size_t timed_out_snapshot_bytes = 0;
    std::shared_ptr<RpcClient> snapshot_client;
    bool omits_next_snapshot = false;
    metadata::Revision announced_revision = 0;
    TimePoint announcement_time;
    bool is_awaited = false;
    std::map<SegmentId, Lsn> catch_up_targets;
    TimePoint next_request_time;
    Event wakeup;
  };

  [[noreturn]] void RunPeriodicPolls(Link& link);
  [[noreturn]] void RunRequestedPolls(Link& link);
  // True if the node lacks its announced revision, and at least half of the serving nodes of its site have theirs.
  [[nodiscard]] bool IsRevisionBehindSite(const Link& link) const;
  void SendSnapshot(Link& link, pb::NodeStatusRequest request);
  // `cached_client` is one of the clients of `link`. It is replaced if it is null or the node's address has changed.
  absl::Status PollNode(Link& link, std::shared_ptr<RpcClient>& cached_client, pb::NodeStatusRequest request);

  Environment& environment_;
  ClusterState& state_;
  const ControllerOptions& options_;
  const Leadership& leadership_;
  const std::function<void(const Node&)> reply_observer_;
  std::map<std::string, Link> links_;
  // Requests in flight for Link::omits_next_snapshot.
  size_t etcd_read_count_ = 0;
};

}  // namespace hexad::controller
