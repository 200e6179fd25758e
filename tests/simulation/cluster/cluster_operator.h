#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "protocol/server.pb.h"
#include "protocol/storage.pb.h"
#include "rpc/rpc_client.h"
#include "simulation/cluster/simulated_cluster.h"

namespace hexad::simulation {

// By node name.
using NodeStatuses = std::map<std::string, pb::NodeStatus>;

// Inspects and administers the cluster from the test machine. Every method suspends.
// A Require method aborts the simulation, with the state of the cluster, if its condition does not hold in time.
class ClusterOperator {
 public:
  // Far above the sum of the small configuration's timeouts, so that only a lack of progress exceeds it.
  static constexpr Duration kProgressTimeout = 30s;

  explicit ClusterOperator(SimulatedCluster& cluster) : cluster_(cluster) {}

  absl::StatusOr<pb::NodeStatus> FetchNodeStatus(const Machine& node);
  // Of the nodes that answer.
  NodeStatuses FetchNodeStatuses();
  absl::StatusOr<pb::ServerStatus> FetchServerStatus(const Machine& server);

  void RequestSwitchover(const Machine& successor);
  absl::Status ReplaceCopy(SegmentId segment, const std::string& node);
  // The operator may empty this node's directory if the node refuses it, until this is undone.
  void SetDiskSuspect(const Machine& node, bool is_suspect);
  // Call only for nodes whose disks are destroyed.
  void DeclareLost(const Machines& nodes);
  // As `hexad recover` does. Empty unless a server reports one.
  std::optional<pb::DataLoss> FindDataLoss();
  void AcceptDataLoss(const pb::DataLoss& loss);
  // Accepts the damaged WAL tails for which a controller reports a wait. Within the fault model that loses no commit.
  void AcceptWalDamage();
  // The node will never return. A Require method declares it lost if the cluster waits for it.
  void SetDestroyed(Machine& node) { destroyed_nodes_.push_back(&node); }
  // True if the verified copies that answer are no read quorum of some segment. Only then may Hexad wait for a node.
  bool IsWaitingForUnverifiedCopies();

  // OK if every segment has exactly six full, ready voters, two in each site, and no running node has another copy.
  absl::Status CheckRedundancy();
  // Aborts if the writer finds that copies differ or that the engine's structures are damaged.
  absl::Status VerifyVolume(Duration timeout);
  // Aborts if a server or node reports more queued redo than its options allow.
  void CheckMemoryBounds();

  // A commit that starts after the call is acknowledged. `intervene` runs whenever there has been none for long.
  void RequireCommit(Duration timeout = kProgressTimeout, const std::function<void()>& intervene = nullptr);
  void RequireRedundancy();
  // Commits are acknowledged, CheckRedundancy and VerifyRequest pass, and every running server shows every commit.
  void RequireConvergence();
  // No switchover that was requested can still depose the writer.
  void RequireNoPendingSwitchover();
  void RequireCondition(const std::function<absl::Status()>& check, Duration timeout = kProgressTimeout,
                        const std::function<void()>& intervene = nullptr);

 private:
  template <typename Reply>
  absl::StatusOr<Reply> Call(const Machine& machine, const google::protobuf::MessageLite& request, Duration timeout);
  void EmptyRefusedDisks();
  std::string DescribeCluster();

  SimulatedCluster& cluster_;
  std::map<std::string, std::unique_ptr<RpcClient>> clients_;
  std::set<std::string> suspect_nodes_;
  Machines destroyed_nodes_;
};

}  // namespace hexad::simulation
