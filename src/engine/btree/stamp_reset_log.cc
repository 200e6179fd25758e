#include "engine/btree/stamp_reset_log.h"

#include <algorithm>
#include <span>

#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// A full log takes a sixteenth of the cache's size, and at most 64 MiB.
constexpr size_t kCacheBytesPerShard = size_t{1} << 20;
constexpr size_t kMaxShardCount = 1024;
constexpr size_t kMinShardCapacity = 64;
constexpr size_t kMaxShardCapacity = 4096;

}  // namespace

StampResetLog::StampResetLog(SnapshotManager& snapshots, size_t cache_bytes)
    : snapshots_(snapshots), shards_(std::clamp<size_t>(cache_bytes / kCacheBytesPerShard, 1, kMaxShardCount)) {}

void StampResetLog::AddReset(uint64_t hash, Lsn commit_lsn) {
  Shard& shard = GetShard(hash);
  const std::scoped_lock lock(shard.lock);
  if (shard.resets.size() == shard.resets.capacity()) CompactAndReserve(shard);
  shard.resets.push_back({hash, commit_lsn});
}

bool StampResetLog::MayHaveResetAfter(uint64_t hash, Lsn snapshot) {
  Shard& shard = GetShard(hash);
  const std::scoped_lock lock(shard.lock);
  return shard.horizon > snapshot || std::ranges::any_of(shard.resets, [&](const Reset& reset) {
           return reset.hash == hash && reset.commit_lsn > snapshot;
         });
}

void StampResetLog::CompactAndReserve(Shard& shard) {
  const auto drop_resets = [&shard](Lsn horizon) {
    shard.horizon = std::max(shard.horizon, horizon);
    std::erase_if(shard.resets, [horizon](const Reset& reset) { return reset.commit_lsn <= horizon; });
  };
  drop_resets(snapshots_.GetOldestLsn());
  if (shard.resets.size() > kMaxShardCapacity / 2) {
    RecordProbe("engine.stamp_resets_dropped");
    drop_resets(shard.resets[shard.resets.size() / 2].commit_lsn);
  }
  shard.resets.reserve(std::clamp(2 * shard.resets.size(), kMinShardCapacity, kMaxShardCapacity));
}

}  // namespace hexad::engine
