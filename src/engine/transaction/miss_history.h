#pragma once

#include "engine/cache/buffer_pool.h"

namespace hexad::engine {

// Tells whether a loop's recent transactions have read from the volume. Each loop uses only its own state.
class MissHistory {
 public:
  explicit MissHistory(BufferPool& pool) : pool_(pool) {}

  void CountTransaction(LoopIndex loop) {
    if (HasRecentMiss(loop)) --states_[loop].remaining_transaction_count;
  }

  // For a miss whose read has yet to be admitted.
  void RecordMiss(LoopIndex loop) { states_[loop].remaining_transaction_count = kTransactionsPerMiss; }

  bool HasRecentMiss(LoopIndex loop) {
    State& state = states_[loop];
    if (const uint64_t read_count = pool_.GetReadCount(loop); read_count != state.read_count) state = {read_count};
    return state.remaining_transaction_count > 0;
  }

 private:
  // Speculating for this many transactions takes about as much CPU time as a few reads do.
  static constexpr size_t kTransactionsPerMiss = 32;

  struct State {
    uint64_t read_count = 0;
    size_t remaining_transaction_count = kTransactionsPerMiss;
  };

  BufferPool& pool_;
  PerLoop<State> states_;
};

}  // namespace hexad::engine
