#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace hexad::simulation {

enum class FaultModel {
  // The whole fault model of docs/protocol.md. A tenth of the seeds then exceed it.
  kWide,
  // Every seed exceeds the fault model, with no other faults before.
  kBeyond,
};

struct ScenarioResult {
  uint64_t trace_hash = 0;
  // The probes that ran, and totals such as "total.commits".
  std::map<std::string, uint64_t, std::less<>> counts;
};

// Runs the cluster, workload and faults that `seed` selects, and then requires convergence. Aborts if a check fails.
ScenarioResult RunRandomScenario(uint64_t seed, FaultModel fault_model, bool is_verbose);

}  // namespace hexad::simulation
