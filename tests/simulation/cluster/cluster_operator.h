#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "protocol/server.pb.h"
#include "protocol/storage.pb.h"
#include "rpc/rpc_client.h"
#include "simulation/cluster/simulated_cluster.h"

namespace hexad::simulation {

// Inspects and administers the cluster from the test machine. Every method suspends.
// A Require method aborts the simulation, with the state of the cluster, if its condition does not hold in time.
class ClusterOperator {
 public:
  // Far above the sum of the small configuration's timeouts, so that only a lack of progress exceeds it.
  static constexpr Duration kProgressTimeout = 30s;

  explicit ClusterOperator(SimulatedCluster& cluster) : cluster_(cluster) {}

  absl::StatusOr<pb::NodeStatus> FetchNodeStatus(const Machine& node);
  absl::StatusOr<pb::ServerStatus> FetchServerStatus(const Machine& server);

  void RequestSwitchover(const Machine& successor);
  absl::Status ReplaceCopy(SegmentId segment, const std::string& node);
  // The operator never vouches for this node's disk, until this is undone.
  void SetDiskSuspect(const Machine& node, bool is_suspect);

  // OK if every segment has exactly six full, ready voters, two in each site, and no running node has another copy.
  absl::Status CheckRedundancy();
  // Aborts if the writer finds that copies differ or that the engine's structures are damaged.
  absl::Status VerifyVolume(Duration timeout);
  // Aborts if a server or node reports more queued redo than its options allow.
  void CheckMemoryBounds();

  // A commit that starts after the call is acknowledged.
  void RequireCommit(Duration timeout = kProgressTimeout);
  void RequireRedundancy();
  // Commits are acknowledged, CheckRedundancy and VerifyRequest pass, and every running server shows every commit.
  void RequireConvergence();
  void RequireCondition(const std::function<absl::Status()>& check, Duration timeout = kProgressTimeout);

 private:
  template <typename Reply>
  absl::StatusOr<Reply> Call(const Machine& machine, const google::protobuf::MessageLite& request, Duration timeout);
  std::map<std::string, pb::NodeStatus> FetchNodeStatuses();
  void VouchForBlockedCopies();
  void EmptyRefusedDisks();
  std::string DescribeCluster();

  SimulatedCluster& cluster_;
  std::map<std::string, std::unique_ptr<RpcClient>> clients_;
  std::set<std::string> suspect_nodes_;
};

}  // namespace hexad::simulation
