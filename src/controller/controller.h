#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "controller/controller_options.h"
#include "metadata/cluster_store.h"
#include "runtime/environment.h"

namespace hexad::pb {
class ClusterStatus;
}  // namespace hexad::pb

namespace hexad::controller {

// Creates and grows the volume, detects failures, and repairs, moves and adds copies. Each site runs one. All of them
// observe the cluster and report its status; only the active one changes it. Must live until the process ends.
// It creates its own loop, which owns all of its state.
class Controller {
 public:
  Controller(Environment& environment, metadata::ClusterStore& store, ControllerOptions options);
  ~Controller();

  // Call before Start. `extension` adds to each status, on the controller's loop, and must not suspend.
  void SetStatusExtension(std::function<void(pb::ClusterStatus&)> extension);
  // Suspends. Returns once the addresses are bound, without waiting for etcd. Runs on a loop of its own.
  absl::Status Start();
  // Thread-safe. For ClusterStatus.unhealthy_peers only.
  void SetUnhealthyPeers(std::vector<std::string> names);
  // Thread-safe. For ClusterStatus.recent_crash_count only.
  void SetRecentCrashCount(uint32_t crash_count);

 private:
  class Components;

  std::unique_ptr<Components> components_;
};

}  // namespace hexad::controller
