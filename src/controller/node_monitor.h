#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "controller/cluster_state.h"
#include "controller/controller_options.h"
#include "controller/membership_change.h"
#include "rpc/rpc_client.h"
#include "runtime/synchronization.h"

namespace hexad::controller {

// Polls the storage nodes, and records their replies and failures in ClusterState. Used on the controller's loop only.
//
// Each node has two fibers. Only the periodic poll can declare it down: the other one may make it read etcd, so its
// failure or delay may be etcd's.
//
// Behind a path that drops only large packets, a node is up again after each reconnection. So after a timeout, one
// fiber for each site tests its path, and sets Site::has_mtu_fault.
class NodeMonitor {
 public:
  // `reply_observer` runs after each reply has been recorded, and must not suspend.
  NodeMonitor(Environment& environment, ClusterState& state, const ControllerOptions& options,
              std::function<void(const Node&)> reply_observer)
      : environment_(environment), state_(state), options_(options), reply_observer_(std::move(reply_observer)) {}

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
    metadata::Revision announced_revision = 0;
    TimePoint announcement_time;
    bool is_awaited = false;
    std::map<SegmentId, Lsn> catch_up_targets;
    TimePoint next_request_time;
    Event wakeup;
  };

  [[noreturn]] void RunPeriodicPolls(Link& link);
  [[noreturn]] void RunRequestedPolls(Link& link);
  absl::Status PollNode(Link& link, pb::NodeStatusRequest request);
  [[noreturn]] void RunMtuProbes(const std::string& site, Event& poll_timed_out);
  // Whether a node of `site` answers a large request. Nothing if the probe is inconclusive, as when a small request
  // fails too. `probe_index` selects among the nodes that are up. Suspends.
  std::optional<bool> ProbeLargePackets(const std::string& site, size_t probe_index);

  Environment& environment_;
  ClusterState& state_;
  const ControllerOptions& options_;
  const std::function<void(const Node&)> reply_observer_;
  std::map<std::string, Link> links_;
  // By site.
  std::map<std::string, Event> poll_timeout_events_;
};

}  // namespace hexad::controller
