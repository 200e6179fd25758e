// The recent commits that broke the sequence of an entry's stamps: its erasure, and its stamp's wraparound.
//
// REPEATABLE READ takes a row to be unchanged if its cell equals the one at the snapshot, and this log has no later
// reset for it. READ COMMITTED tells a row's new version from another row with the same key by this log alone.
// Snapshots do not outlive the writer's process, so the log is kept in memory only. See journal/decisions/isolation.md.
#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>
#include <vector>

#include "absl/container/btree_map.h"
#include "engine/btree/erasure.h"
#include "engine/btree/key_fingerprint.h"
#include "engine/cache/snapshot_manager.h"
#include "engine/transaction.h"

namespace hexad::engine {

// Thread-safe.
class StampResetLog {
 public:
  // In increasing order of certainty. kPossible means that the log has overflowed and dropped resets of that tree.
  enum class Occurrence : uint8_t { kNone, kPossible, kCertain };
  struct History {
    Occurrence wraparound = Occurrence::kNone;
    Occurrence deletion = Occurrence::kNone;
    Occurrence key_change = Occurrence::kNone;

    bool operator==(const History&) const = default;
  };

  StampResetLog(SnapshotManager& snapshots, size_t cache_bytes);

  // Call before the row's lock is released. Erasure::kNone stands for a wraparound.
  void AddReset(TreeId tree, std::string_view key, Erasure erasure, Lsn commit_lsn);
  // Up to the first erasure. `snapshot` must be held.
  [[nodiscard]] History FindResetsAfter(TreeId tree, std::string_view key, Lsn snapshot);
  // For a locked row with this HashKey. Only false is certain. Takes no lock.
  [[nodiscard]] bool MayHaveErasureAfter(uint64_t hash, Lsn snapshot) {
    return GetShard(hash).last_erasure_lsn.load(std::memory_order_relaxed) > snapshot;
  }

 private:
  struct Reset {
    KeyFingerprint key;
    Lsn commit_lsn;
    TreeId tree;
    Erasure erasure;
  };
  struct alignas(kCacheLineBytes) Shard {
    SpinLock lock;
    // Written under `lock`.
    std::atomic<Lsn> last_erasure_lsn;
    std::vector<Reset> resets;
    // The last reset that an overflow has dropped, for each tree and cause.
    absl::btree_map<std::pair<TreeId, Erasure>, Lsn> horizons;
  };

  Shard& GetShard(uint64_t hash) { return shards_[hash % shards_.size()]; }
  // Needs the shard's lock.
  void CompactAndReserve(Shard& shard);

  SnapshotManager& snapshots_;
  std::vector<Shard> shards_;
};

}  // namespace hexad::engine
