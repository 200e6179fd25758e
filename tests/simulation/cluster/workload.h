#pragma once

#include <cstdint>
#include <vector>

#include "engine/engine.h"
#include "runtime/synchronization.h"
#include "simulation/cluster/configuration.h"
#include "simulation/cluster/durability_checker.h"
#include "simulation/cluster/error_checker.h"
#include "simulation/cluster/history.h"

namespace hexad::simulation {

struct WorkloadCounters {
  uint64_t acknowledged_count = 0;
  // With SQLSTATE 57P03.
  uint64_t refused_count = 0;
  uint64_t unknown_count = 0;
  uint64_t expired_snapshot_count = 0;
  // The start of the latest-started commit that has been acknowledged.
  Duration last_commit_start_time{};
  Duration max_commit_latency{};
  // By server: completed reads, and the start of the latest-started one that showed every group up to date.
  std::vector<uint64_t> read_counts;
  std::vector<Duration> last_current_read_start_times;
};

// Clients inside the server processes. They read on every server and write on any that claims the writer role, wait
// for the output barrier as a session must, and abort the simulation if what they see breaks a promise.
class Workload {
 public:
  Workload(Simulator& simulator, metadata::ClusterStore& store, const ClusterConfiguration& configuration);

  // Call from each new server process.
  void StartClients(Environment& environment, engine::Engine& engine, size_t server_index);

  // Clients skip their think time for `duration`, so that a fault finds commits at every stage.
  void StartBurst(Duration duration);
  // Wakes the clients that sleep inside a read, and lets none do so for `duration`. Otherwise all of a server's clients
  // may sleep at once, for up to half of `statement_timeout`, and none attempts a commit.
  void SkipReadDelays(Duration duration);
  void SetWritesEnabled(bool is_enabled) { are_writes_enabled_ = is_enabled; }
  // Disables writes. Reads may then lack confirmed commits, but must still show a prefix of the log.
  void AllowLostSuffix();

  WorkloadOptions& GetOptions() { return options_; }
  WorkloadCounters& GetCounters() { return counters_; }
  DurabilityChecker& GetDurabilityChecker() { return durability_checker_; }
  ErrorChecker& GetErrorChecker() { return error_checker_; }

 private:
  class Client;

  Scheduler& scheduler_;
  WorkloadOptions options_;
  History history_;
  DurabilityChecker durability_checker_;
  ErrorChecker error_checker_;
  WorkloadCounters counters_;
  GroupIndex last_drawn_group_ = 0;
  bool are_writes_enabled_ = true;
  bool may_lose_suffix_ = false;
  Duration burst_end_time_{};
  ConditionVariable burst_started_;
  Duration no_read_delay_until_{};
  ConditionVariable read_delays_ended_;
};

}  // namespace hexad::simulation
