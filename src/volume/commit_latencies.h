#pragma once

#include "runtime/latency_histogram.h"

namespace hexad::volume {

// The phases of the writer's commits. Each transaction counts once in each. Thread-safe.
struct CommitLatencies {
  // From its append to the start of its batch's seal.
  LatencyHistogram batch;
  // From the seal to its commit quorums.
  LatencyHistogram quorum;
  // From the rise of the commit LSN until a fiber that waits for it runs again. This counts fibers instead, and one
  // may wait for many sessions.
  LatencyHistogram release;

  // The rest only with the log segment. From the seal to the acknowledgement of the first log node, and to that of
  // the last primary.
  LatencyHistogram first_acknowledgement;
  LatencyHistogram last_acknowledgement;
  // These count distribution batches instead, from the append of the first record to the readable LSN, and to VDL.
  LatencyHistogram readable;
  LatencyHistogram distributed;
};

}  // namespace hexad::volume
