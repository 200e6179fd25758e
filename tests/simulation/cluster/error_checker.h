#pragma once

#include <cstdint>
#include <vector>

#include "engine/error.h"
#include "metadata/cluster_store.h"
#include "simulation/cluster/configuration.h"
#include "simulation/simulator.h"

namespace hexad::simulation {

// What a client knows of its transaction. Time points are on its server's clock.
struct TransactionTrace {
  // From ErrorChecker::BeginTrace.
  TimePoint start_time;
  size_t server_index = 0;
  bool began_on_writer = false;
  bool began_during_faults = false;
  uint64_t expired_snapshot_count = 0;
  uint64_t collected_version_count = 0;

  TimePoint statement_deadline = kNoDeadline;
  // Set once the transaction waits for its output barrier.
  TimePoint output_deadline = kNoDeadline;
  // At most this many pages count toward the limit of its commit.
  size_t max_page_count = 0;
};

// Decides whether a client's error has a cause. Each SQLSTATE has its own condition. The workload takes its locks in
// one order, and writes only on a writer, so 40P01 and 25006 have none.
class ErrorChecker {
 public:
  ErrorChecker(Simulator& simulator, metadata::ClusterStore& store, const ClusterConfiguration& configuration)
      : simulator_(simulator), store_(store), configuration_(configuration) {}

  void WatchDisk(Machine& node) { disks_.push_back(&node.GetDisk()); }
  // Pass false while no fault is active and the cluster has recovered from the earlier ones. It is true at first.
  void SetFaultsActive(bool is_active) { are_faults_active_ = is_active; }

  // Call these in the client's fiber.
  [[nodiscard]] TransactionTrace BeginTrace(size_t server_index, bool is_writer) const;
  [[nodiscard]] bool IsExpected(const engine::Error& error, const TransactionTrace& trace) const;

 private:
  [[nodiscard]] bool IsRecordedWriter(size_t server_index) const;
  [[nodiscard]] bool HasDiskBeenLow() const;
  [[nodiscard]] uint64_t CountExpiredSnapshots() const;

  Simulator& simulator_;
  metadata::ClusterStore& store_;
  const ClusterConfiguration& configuration_;
  std::vector<const SimulatedDisk*> disks_;
  bool are_faults_active_ = true;
};

}  // namespace hexad::simulation
