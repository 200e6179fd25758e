// Runs copies of a plan's subtree on the worker threads, each on some key ranges of the table that it reads first.
#pragma once

#include "absl/functional/function_ref.h"
#include "sql/executor/execution.h"

namespace hexad::sql {

// What a copy of the subtree runs with, on its own thread.
struct ScanWorker {
  const Node& node;
  Execution& execution;
  // Opens `input` for a range that no other call has taken. Returns false if there is none.
  absl::FunctionRef<bool(Operator& input)> open_next_range;
};

// `input` is the open child of `node`, and has not been read. `run_worker` gets copies of `node`, which `plan_copy`
// makes, and which share one work memory. Meanwhile the caller's fiber only waits, so they may take turns using its
// state. Returns false, having run none, if the scan is small or cannot be divided, or if the workers are busy. Throws
// the first error of a worker.
bool TryScanInParallel(const Node& node, const CopyPlanner& plan_copy, Operator& input, Execution& execution,
                       absl::FunctionRef<void(const ScanWorker&)> run_worker);

}  // namespace hexad::sql
