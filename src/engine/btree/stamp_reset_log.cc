#include "engine/btree/stamp_reset_log.h"

#include <algorithm>
#include <span>

#include "engine/transaction/key_hash.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// A full log takes less than a fifth of the cache's size, and at most 192 MiB.
constexpr size_t kCacheBytesPerShard = size_t{1} << 20;
constexpr size_t kMaxShardCount = 1024;
constexpr size_t kMinShardCapacity = 64;
constexpr size_t kMaxShardCapacity = 4096;

}  // namespace

StampResetLog::StampResetLog(SnapshotManager& snapshots, size_t cache_bytes)
    : snapshots_(snapshots), shards_(std::clamp<size_t>(cache_bytes / kCacheBytesPerShard, 1, kMaxShardCount)) {}

void StampResetLog::AddReset(TreeId tree, std::string_view key, Erasure erasure, Lsn commit_lsn) {
  const KeyFingerprint fingerprint = ComputeKeyFingerprint(key);
  Shard& shard = GetShard(HashKey(tree, key));
  const std::scoped_lock lock(shard.lock);
  if (shard.resets.size() == shard.resets.capacity()) CompactAndReserve(shard);
  shard.resets.push_back({fingerprint, commit_lsn, tree, erasure});
  if (erasure != Erasure::kNone && commit_lsn > shard.last_erasure_lsn.load(std::memory_order_relaxed)) {
    shard.last_erasure_lsn.store(commit_lsn, std::memory_order_relaxed);
  }
}

StampResetLog::History StampResetLog::FindResetsAfter(TreeId tree, std::string_view key, Lsn snapshot) {
  History history;
  const auto get_occurrence = [&history](Erasure erasure) -> Occurrence& {
    if (erasure == Erasure::kNone) return history.wraparound;
    return erasure == Erasure::kDeletion ? history.deletion : history.key_change;
  };
  const KeyFingerprint fingerprint = ComputeKeyFingerprint(key);
  Shard& shard = GetShard(HashKey(tree, key));
  const std::scoped_lock lock(shard.lock);
  for (auto horizon = shard.horizons.lower_bound({tree, Erasure::kNone});
       horizon != shard.horizons.end() && horizon->first.first == tree; ++horizon) {
    if (horizon->second > snapshot) get_occurrence(horizon->first.second) = Occurrence::kPossible;
  }
  for (const Reset& reset : shard.resets) {
    if (reset.commit_lsn <= snapshot || reset.tree != tree || reset.key != fingerprint) continue;
    get_occurrence(reset.erasure) = Occurrence::kCertain;
    // A key's resets are in commit order, and the later ones concern other rows.
    if (reset.erasure != Erasure::kNone) break;
  }
  return history;
}

void StampResetLog::CompactAndReserve(Shard& shard) {
  const Lsn oldest_lsn = snapshots_.GetOldestLsn();
  std::erase_if(shard.resets, [oldest_lsn](const Reset& reset) { return reset.commit_lsn <= oldest_lsn; });
  absl::erase_if(shard.horizons, [oldest_lsn](const auto& horizon) { return horizon.second <= oldest_lsn; });
  if (shard.resets.size() > kMaxShardCapacity / 2) {
    RecordProbe("engine.stamp_resets_dropped");
    const std::span dropped_resets = std::span(shard.resets).first(shard.resets.size() / 2);
    for (const Reset& reset : dropped_resets) {
      Lsn& horizon = shard.horizons[{reset.tree, reset.erasure}];
      horizon = std::max(horizon, reset.commit_lsn);
    }
    shard.resets.erase(shard.resets.begin(), shard.resets.begin() + std::ssize(dropped_resets));
  }
  shard.resets.reserve(std::clamp(2 * shard.resets.size(), kMinShardCapacity, kMaxShardCapacity));
}

}  // namespace hexad::engine
