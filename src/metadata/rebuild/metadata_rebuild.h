// `hexad metadata rebuild`, without its command line. See docs/metadata_rebuild.md.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "metadata/rebuild/rebuild_plan.h"
#include "runtime/environment.h"

namespace hexad::metadata {

inline constexpr std::string_view kAwaitedNodesMessage = "these storage nodes do not answer";
inline constexpr std::string_view kAwaitedControllersMessage =
    "these controllers do not answer, and may have the only record of the last failover";

struct RebuildOptions {
  // The name, site, address and role of every storage node of the cluster.
  std::vector<pb::NodeRecord> nodes;
  // The name, site and address of every controller.
  std::vector<pb::NodeRecord> controllers;
  // The nodes and controllers whose disks an operator has given up. One that answers is used anyway.
  std::set<std::string> lost_nodes;
  // How long it waits for the other nodes, both before and after their fence, and for etcd.
  Duration wait_timeout = 30s;
  Duration request_timeout = 5s;
  // Gets what the rebuild is waiting for.
  std::function<void(const std::string&)> report_progress = [](const std::string&) {};
};

// Fills `store` from the nodes' disks, and returns what it has written. It fences the nodes only once their reports
// suffice. It may be repeated after any failure or interruption. Suspends. The errors are:
//   AlreadyExists       etcd has a volume
//   Unavailable         with kAwaitedNodesMessage: a node does not answer, and is not in `lost_nodes`
//                       with kAwaitedControllersMessage: likewise a controller, after the loss of three nodes
//   FailedPrecondition  as for PlanRebuild
absl::StatusOr<RebuildPlan> RebuildMetadata(Environment& environment, KeyValueStore& store,
                                            const RebuildOptions& options);

}  // namespace hexad::metadata
