// The recent commits after which a row's stamp may repeat an earlier one: its erasure, and its stamp's wraparound.
//
// REPEATABLE READ takes a row to be unchanged if its cell equals the one at the snapshot, and this log has no later
// reset for it. Snapshots do not outlive the writer's process, so the log is kept in memory only.
#pragma once

#include <cstdint>
#include <vector>

#include "engine/cache/snapshot_manager.h"

namespace hexad::engine {

// Rows are identified by HashKey. Thread-safe.
class StampResetLog {
 public:
  StampResetLog(SnapshotManager& snapshots, size_t cache_bytes);

  // Call before the row's lock is released.
  void AddReset(uint64_t hash, Lsn commit_lsn);
  // `snapshot` must be held. Also true if the log has overflowed since then, and has dropped resets that it needs.
  [[nodiscard]] bool MayHaveResetAfter(uint64_t hash, Lsn snapshot);

 private:
  struct Reset {
    uint64_t hash;
    Lsn commit_lsn;
  };
  struct alignas(kCacheLineBytes) Shard {
    SpinLock lock;
    // Resets at or below this may be missing.
    Lsn horizon;
    std::vector<Reset> resets;
  };

  Shard& GetShard(uint64_t hash) { return shards_[hash % shards_.size()]; }
  // Needs the shard's lock.
  void CompactAndReserve(Shard& shard);

  SnapshotManager& snapshots_;
  std::vector<Shard> shards_;
};

}  // namespace hexad::engine
