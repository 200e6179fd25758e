#include "storage/held_space.h"

#include <algorithm>

namespace hexad::storage {
namespace {

// The projected growth is this fraction of the held redo. It covers the time until released redo has left the WAL.
constexpr int64_t kGrowthDivisor = 2;

// Excludes the current file, which nothing can free.
uint64_t ComputePinnedWalBytes(CopyStore& store) {
  const Wal& wal = store.GetWal();
  const WalFileNumber current_file = GetWalFile(wal.GetAppendPosition());
  WalFileNumber first_file = current_file;
  for (const auto& [segment, copy] : store.GetCopies()) {
    if (!copy->HasPages()) continue;
    const Lsn materializable_lsn = store.GetEpochs().GetMaterializableLsn(*copy);
    if (materializable_lsn >= std::min(copy->chain.GetScl(), store.GetEpochs().GetDurableLsn())) continue;
    first_file = std::min(first_file, copy->chain.GetOldestFile(std::max(materializable_lsn, copy->chain.GetBase())));
  }
  return wal.GetFileBytes(first_file) - wal.GetFileBytes(current_file);
}

uint64_t ComputePinnedDeltaBytes(CopyStore& store) {
  uint64_t total_bytes = 0;
  for (const auto& [segment, copy] : store.GetCopies()) {
    if (copy->HasPages()) total_bytes += copy->deltas.GetFileBytes(store.GetEpochs().GetMaterializableLsn(*copy));
  }
  return total_bytes;
}

}  // namespace

pb::HeldSpaceLevels ComputeHeldSpaceLevels(CopyStore& store, uint64_t held_bytes) {
  pb::HeldSpaceLevels levels;
  if (held_bytes == 0) return levels;
  const auto file_bytes = static_cast<int64_t>(ComputePinnedWalBytes(store) + ComputePinnedDeltaBytes(store));
  const auto redo_bytes = static_cast<int64_t>(held_bytes);
  const DiskSpaceMonitor& space = store.GetDiskSpace();
  levels.set_projected(space.ComputeLevel(file_bytes / kGrowthDivisor, redo_bytes / kGrowthDivisor));
  levels.set_released(space.ComputeLevel(-file_bytes, -redo_bytes));
  return levels;
}

}  // namespace hexad::storage
