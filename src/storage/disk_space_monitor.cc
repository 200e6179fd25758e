#include "storage/disk_space_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/probe.h"

namespace hexad::storage {
namespace {

// The reserve is at most this fraction of the disk.
constexpr uint64_t kCapacityDivisor = 4;
constexpr int64_t kReservePartCount = 8;

}  // namespace

void DiskSpaceMonitor::MeasureSpace(uint64_t backlog_bytes) {
  const absl::StatusOr<DiskSpace> space = disk_.GetSpace();
  // Some file systems report no size. Writes that find the disk full fail without harm.
  if (!space.ok() || space->capacity_bytes == 0) return;
  const int64_t reserve_bytes = std::min(options_.disk_reserve_bytes, space->capacity_bytes / kCapacityDivisor);
  reserve_bytes_ = reserve_bytes;
  available_bytes_ = std::min<uint64_t>(space->available_bytes, INT64_MAX);
  const int64_t spare_bytes = available_bytes_ - static_cast<int64_t>(backlog_bytes);
  is_reclaiming_ = spare_bytes < 2 * reserve_bytes;

  // The margin keeps the level from alternating.
  const int64_t margin_bytes = level_ == pb::SPACE_SUFFICIENT ? 0 : reserve_bytes / kReservePartCount;
  pb::SpaceLevel level = spare_bytes < reserve_bytes + margin_bytes ? pb::SPACE_LOW : pb::SPACE_SUFFICIENT;
  if (!HasSpace(SpaceUse::kAppend) || !HasSpace(SpaceUse::kPageWrite, backlog_bytes)) level = pb::SPACE_EXHAUSTED;
  if (level == level_) return;
  level_ = level;
  if (level == pb::SPACE_LOW) RecordProbe("storage.space_low");
  if (level == pb::SPACE_EXHAUSTED) RecordProbe("storage.space_exhausted");
  spdlog::log(level == pb::SPACE_SUFFICIENT ? spdlog::level::info : spdlog::level::warn,
              "the disk's level is now {}: available_bytes={} backlog_bytes={} reserve_bytes={}",
              pb::SpaceLevel_Name(level), space->available_bytes, backlog_bytes, reserve_bytes);
}

bool DiskSpaceMonitor::HasSpace(SpaceUse use, uint64_t bytes) const {
  return available_bytes_ - static_cast<int64_t>(bytes) > reserve_bytes_ / kReservePartCount * static_cast<int>(use);
}

bool DiskSpaceMonitor::TryConsume(SpaceUse use, uint64_t bytes) {
  if (!HasSpace(use, bytes)) return false;
  available_bytes_ -= static_cast<int64_t>(bytes);
  return true;
}

}  // namespace hexad::storage
