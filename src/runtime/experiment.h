// Variants and stage timers in one file that all processes of a machine map. bench/stages.py sets and reads them.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "runtime/clock.h"

namespace hexad::experiment {

enum Knob { kYield, kPollWriter, kPollNodes, kBatches, kLazy, kProbeInterval, kProbeLoops, kUtilization, kFill, kPool,
            kSealOnCompletion, kPollSessions, kTimers, kNoRounds, kPace };
enum Stage { kExecute, kRoundWait, kProbeTrip, kProbeSend, kProbeReply, kWake, kCommitWait, kSealWait, kQuorum,
             kFrameTrip, kNodeQueue, kWalWrite, kSend };

struct Slot {
  alignas(64) std::atomic<int64_t> count;
  std::atomic<int64_t> sum;
};
struct Table {
  std::atomic<int64_t> knobs[64];
  Slot stages[32];
};

inline Table* const kTable = [] {
  const char* path = std::getenv("HEXAD_STAGES");
  if (path == nullptr) return new Table{};
  return static_cast<Table*>(mmap(nullptr, sizeof(Table), PROT_READ | PROT_WRITE, MAP_SHARED, open(path, O_RDWR), 0));
}();

inline int64_t Get(Knob knob, int64_t default_value = 0) {
  const int64_t value = kTable->knobs[knob].load(std::memory_order_relaxed);
  return value == 0 ? default_value : value;
}

inline void Record(Stage stage, Duration duration) {
  if (!Get(kTimers)) return;
  kTable->stages[stage].count.fetch_add(1, std::memory_order_relaxed);
  kTable->stages[stage].sum.fetch_add(duration.count(), std::memory_order_relaxed);
}

}  // namespace hexad::experiment
