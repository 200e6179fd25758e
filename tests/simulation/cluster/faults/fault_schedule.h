#pragma once

#include <vector>

#include "runtime/synchronization.h"
#include "simulation/cluster/faults/fault_context.h"

namespace hexad::simulation {

// Starts random, overlapping faults. Each seed omits some faults and stresses others, which reaches states that a
// uniform mix does not. Use it on the test machine's loop.
class FaultSchedule {
 public:
  explicit FaultSchedule(FaultContext& context);

  // Suspends for `duration`. The faults may outlast the call.
  void InjectFaults(Duration duration);

 private:
  FaultContext& context_;
  // With repetitions as weights.
  std::vector<Fault> faults_;
  Duration max_fault_gap_;
  Event metadata_changed_;
};

}  // namespace hexad::simulation
