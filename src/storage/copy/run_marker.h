#pragma once

#include <cstdint>

#include "runtime/environment.h"
#include "storage/wal/wal_format.h"

namespace hexad::storage {

// The evidence that a process leaves for the next one of the same boot (I6): a disk, the runs whose copies were all
// verified on it, and a WAL position that covers all of their replies. It belongs to the main loop.
//
// No method makes a system call, and the marker is truthful after each single store, as the process may be killed
// there.
class RunMarker {
 public:
  explicit RunMarker(BootMemory& memory) : memory_(memory) {}

  // What the WAL of the disk `incarnation` is known to have reached; 0 if the marker is of another disk.
  [[nodiscard]] WalPosition GetMinWalPosition(uint64_t incarnation) const {
    return memory_[kIncarnationIndex] == incarnation ? memory_[kPositionIndex].load() : 0;
  }
  [[nodiscard]] bool NamesRun(uint64_t incarnation, uint64_t run_id) const;

  // Also names `run_id`, which starts verified and has not replied yet, so that a crash during the start costs nothing.
  void AddStartingRun(uint64_t run_id);
  // Names only this run. From now on AdvancePosition takes effect.
  void Keep(uint64_t incarnation, uint64_t run_id, WalPosition position);
  // Call before any reply that depends on the WAL up to `position`.
  void AdvancePosition(WalPosition position) {
    if (is_kept_) memory_[kPositionIndex].store(position, std::memory_order_release);
  }
  void Clear();

 private:
  enum Index : size_t { kIncarnationIndex, kPositionIndex, kFirstRunIndex };

  void ClearRuns(size_t first_index);

  BootMemory& memory_;
  bool is_kept_ = false;
};

}  // namespace hexad::storage
