#include "storage/repair/catch_up_throttle.h"

#include <algorithm>
#include <mutex>

#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::storage {
namespace {

constexpr int kWalWritesPerRequest = 2;

}  // namespace

CatchUpThrottle::CatchUpThrottle(const CopyStore& store, const StorageOptions& options, uint64_t max_bytes_per_second)
    : store_(store), options_(options), max_bytes_per_second_(max_bytes_per_second) {}

void CatchUpThrottle::WaitForBudget(uint64_t bytes) {
  if (!store_.GetEpochs().IsVolumeCommitting()) return;
  const std::scoped_lock lock(mutex_);
  while (GetTime() < free_time_) {
    RecordProbe("storage.catch_up_throttled");
    SleepUntil(std::min(free_time_, GetTime() + options_.maintenance_period));
    if (!store_.GetEpochs().IsVolumeCommitting()) break;
  }
  const auto size = static_cast<int64_t>(bytes);
  const Duration wal_time = kWalWritesPerRequest * store_.GetWal().GetWriteLatency() * size /
                            static_cast<int64_t>(options_.background_write_bytes);
  const Duration rate_time(bytes * Duration(1s).count() / max_bytes_per_second_);
  free_time_ = GetTime() + std::max(wal_time, rate_time);
}

}  // namespace hexad::storage
