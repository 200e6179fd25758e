#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "metadata/cluster_store.h"
#include "protocol/page.h"
#include "protocol/quorum.h"
#include "rpc/rpc_client.h"
#include "volume/relay_assignment.h"

namespace hexad::volume {

// A storage node, as a server reaches it. Never destroyed. Thread-safe.
class Node {
 public:
  Node(size_t index, std::string name, std::string site, size_t relay_group_index, size_t loop_index, EventLoop& loop,
       EventLoop& call_loop)
      : index(index),
        name(std::move(name)),
        site(std::move(site)),
        relay_group_index(relay_group_index),
        loop_index(loop_index),
        loop(loop),
        call_loop_(call_loop) {}

  // Its address may change when it restarts, so get the client for each call.
  [[nodiscard]] std::shared_ptr<RpcClient> GetClient() const;
  void SetAddress(Network& network, const std::string& address);
  void SetRecord(const pb::NodeRecord& record);
  // As of the latest view. `copy` must be on this node.
  [[nodiscard]] bool IsCopyLost(const pb::Copy& copy) const;
  [[nodiscard]] bool IsDeclaredLost() const;
  [[nodiscard]] bool IsDraining() const;
  [[nodiscard]] bool IsLogNode() const;

  // Nodes are numbered consecutively, in the order in which this process learned of them.
  const size_t index;
  const std::string name;
  const std::string site;
  // Numbered likewise.
  const size_t relay_group_index;
  // The network loop that carries the redo of the node, and of the rest of its relay group.
  const size_t loop_index;
  EventLoop& loop;

 private:
  // Runs the client, so that page reads do not delay redo.
  EventLoop& call_loop_;
  mutable std::mutex mutex_;
  std::shared_ptr<RpcClient> client_;
  std::optional<pb::NodeRecord> record_;
};

// One membership of one segment. Immutable.
struct Route {
  SegmentId segment = 0;
  uint32_t membership_epoch = 0;
  QuorumRule rule;
  // One for each of rule.GetMembers().
  std::vector<Node*> nodes;
};

using RoutePointer = std::shared_ptr<const Route>;

// The nodes and memberships that this server has adopted. Thread-safe.
class Topology {
 public:
  Topology(Network& network, std::vector<EventLoop*> network_loops, std::vector<EventLoop*> call_loops,
           size_t relay_groups_per_site)
      : network_(network),
        network_loops_(std::move(network_loops)),
        call_loops_(std::move(call_loops)),
        relay_groups_per_site_(relay_groups_per_site),
        loop_node_counts_(network_loops_.size()) {}

  // Adopts the view's nodes and memberships. Returns the routes that changed, the log segment's included.
  std::vector<RoutePointer> ApplyView(const metadata::VolumeView& view);

  [[nodiscard]] const std::vector<EventLoop*>& GetNetworkLoops() const { return network_loops_; }
  [[nodiscard]] const std::vector<EventLoop*>& GetCallLoops() const { return call_loops_; }
  [[nodiscard]] std::vector<Node*> ListNodes() const;
  [[nodiscard]] size_t GetNodeCount() const;
  [[nodiscard]] uint32_t GetSegmentCount() const { return segment_count_; }
  // Of the data segments, in segment order.
  [[nodiscard]] std::vector<RoutePointer> ListRoutes() const;
  // Null for a segment that has not been adopted.
  [[nodiscard]] RoutePointer FindRoute(SegmentId segment) const;
  // Null while the log segment has no voters.
  [[nodiscard]] RoutePointer GetLogRoute() const;
  // The node that should relay for the group with this Node::relay_group_index. Null if it has only log nodes.
  [[nodiscard]] const Node* FindPreferredRelay(size_t group_index, RelayUse use) const;
  // See metadata::ShouldUseLogSegment.
  [[nodiscard]] bool ShouldUseLogSegment() const;

 private:
  struct GroupIndexes {
    size_t group_index;
    size_t loop_index;
  };

  Node& GetOrAddNode(const std::string& name, const std::string& site);
  RoutePointer CreateRoute(const pb::Membership& membership);

  Network& network_;
  const std::vector<EventLoop*> network_loops_;
  const std::vector<EventLoop*> call_loops_;
  const size_t relay_groups_per_site_;
  mutable std::mutex mutex_;
  std::map<std::string, Node> nodes_by_name_;
  // By site and GetRelayGroup.
  std::map<std::pair<std::string, size_t>, GroupIndexes> relay_groups_;
  std::vector<size_t> loop_node_counts_;
  std::vector<Node*> nodes_;
  std::vector<RoutePointer> routes_;
  pb::Membership log_membership_;
  RoutePointer log_route_;
  std::atomic<uint32_t> segment_count_ = 0;
};

}  // namespace hexad::volume
