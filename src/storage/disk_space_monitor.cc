#include "storage/disk_space_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/probe.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

// The reserve is at most this fraction of the disk.
constexpr uint64_t kCapacityDivisor = 4;
// A low node needs this fraction of the reserve more to become sufficient again.
constexpr int64_t kMarginDivisor = 8;
// A page file is at most this fraction of the reserve. So are the dead images of a low node, and the space that
// cleaning leaves for the manifest.
constexpr int64_t kPageFileDivisor = 32;
// These bound the number of page files if the reserve is tiny.
constexpr uint64_t kMinPageFileBytes = uint64_t{1} << 20;
constexpr uint64_t kMaxPageFileCount = 16384;
// A WAL file is at most this fraction of the reserve. So are the files that a reclaiming node keeps without need.
constexpr uint64_t kWalFileDivisor = 16;
// These bound the number of WAL files, which are all open, if the reserve is tiny.
constexpr uint64_t kMinWalFileSizeLimit = uint64_t{2} << 20;
constexpr uint64_t kMaxWalFileCount = 256;
// Twice the undistributed redo and the largest commit together, with default settings.
constexpr int64_t kAmpleRedoSpaceBytes = int64_t{8} << 30;

// The free space at which `use` stops. From the reserve down, each level is half of the previous one.
int64_t ComputeMinFreeBytes(SpaceUse use, int64_t reserve_bytes) {
  switch (use) {
    case SpaceUse::kOptionalCopy:
      return reserve_bytes + 2 * (reserve_bytes / kMarginDivisor);
    case SpaceUse::kNewCopy:
      return reserve_bytes;
    case SpaceUse::kAppend:
      return reserve_bytes / 2;
    case SpaceUse::kGossip:
      return reserve_bytes / 4;
    case SpaceUse::kPageWrite:
      return reserve_bytes / 8;
    case SpaceUse::kCleaning:
      break;
  }
  return reserve_bytes / kPageFileDivisor;
}

uint64_t ComputeReserveBytes(const StorageOptions& options, uint64_t capacity_bytes) {
  return std::min(options.disk_reserve_bytes, capacity_bytes / kCapacityDivisor);
}

}  // namespace

size_t ComputeMaxPageFileBytes(const StorageOptions& options, uint64_t capacity_bytes) {
  if (capacity_bytes == 0) return options.max_page_file_bytes;
  return std::min<uint64_t>(options.max_page_file_bytes,
                            std::max({ComputeReserveBytes(options, capacity_bytes) / kPageFileDivisor,
                                      capacity_bytes / kMaxPageFileCount, kMinPageFileBytes}));
}

void DiskSpaceMonitor::MeasureSpace(uint64_t backlog_bytes) {
  const absl::StatusOr<DiskSpace> space = disk_.GetSpace();
  // Some file systems report no size. Writes that find the disk full fail without harm.
  if (!space.ok() || space->capacity_bytes == 0) return;
  const int64_t reserve_bytes = ComputeReserveBytes(options_, space->capacity_bytes);
  reserve_bytes_ = reserve_bytes;
  available_bytes_ = std::min<uint64_t>(space->available_bytes, INT64_MAX);
  backlog_bytes_ = static_cast<int64_t>(backlog_bytes);
  const uint64_t max_wal_bytes = std::min(space->capacity_bytes, 2 * options_.max_replay_bytes);
  wal_file_size_limit_ =
      std::max({GetReserveBytes() / kWalFileDivisor, max_wal_bytes / kMaxWalFileCount, kMinWalFileSizeLimit});
  const int64_t spare_bytes = available_bytes_ - backlog_bytes_;
  is_reclaiming_ = spare_bytes < 2 * reserve_bytes;
  affordable_garbage_bytes_ = std::max(spare_bytes - reserve_bytes, reserve_bytes / kPageFileDivisor);

  const pb::SpaceLevel level = ComputeLevel(0, 0);
  if (level == level_) return;
  level_ = level;
  if (level == pb::SPACE_LOW) RecordProbe("storage.space_low");
  if (level == pb::SPACE_EXHAUSTED) RecordProbe("storage.space_exhausted");
  spdlog::log(level == pb::SPACE_SUFFICIENT ? spdlog::level::info : spdlog::level::warn,
              "the disk's level is now {}: available_bytes={} backlog_bytes={} reserve_bytes={}",
              pb::SpaceLevel_Name(level), space->available_bytes, backlog_bytes, reserve_bytes);
}

pb::SpaceLevel DiskSpaceMonitor::ComputeLevel(int64_t added_disk_bytes, int64_t added_backlog_bytes) const {
  const int64_t needed_bytes = added_disk_bytes + backlog_bytes_ + added_backlog_bytes;
  if (is_wal_full_ || GetUsableBytes(SpaceUse::kAppend) <= added_disk_bytes ||
      GetUsableBytes(SpaceUse::kPageWrite) <= needed_bytes) {
    return pb::SPACE_EXHAUSTED;
  }
  // The margin keeps the level from alternating.
  const int64_t margin_bytes = level_ == pb::SPACE_SUFFICIENT ? 0 : reserve_bytes_ / kMarginDivisor;
  return available_bytes_ - reserve_bytes_ - margin_bytes < needed_bytes ? pb::SPACE_LOW : pb::SPACE_SUFFICIENT;
}

std::optional<uint64_t> DiskSpaceMonitor::GetRedoSpaceBytes() const {
  int64_t byte_count = GetUsableBytes(SpaceUse::kAppend);
  // A data node needs the space twice: for its WAL, and for the pages.
  if (!options_.is_log_node)
    byte_count = std::min(byte_count, (GetUsableBytes(SpaceUse::kPageWrite) - backlog_bytes_) / 2);
  return byte_count < kAmpleRedoSpaceBytes ? std::optional<uint64_t>(std::max<int64_t>(byte_count, 0)) : std::nullopt;
}

uint64_t DiskSpaceMonitor::GetReclaimingWalBytes() const { return GetReserveBytes() / kWalFileDivisor; }

int64_t DiskSpaceMonitor::GetUsableBytes(SpaceUse use) const {
  if (is_wal_full_ && (use == SpaceUse::kGossip || use == SpaceUse::kAppend)) return 0;
  const int64_t backlog_bytes = use == SpaceUse::kOptionalCopy ? backlog_bytes_.load() : 0;
  return available_bytes_ - backlog_bytes - ComputeMinFreeBytes(use, reserve_bytes_);
}

SpaceUse DiskSpaceMonitor::GetCatchUpUse(SpaceUse use) const {
  return backlog_bytes_ > reserve_bytes_ ? std::max(use, SpaceUse::kNewCopy) : use;
}

int64_t DiskSpaceMonitor::GetLearnerBytes() const {
  return GetUsableBytes(SpaceUse::kOptionalCopy) -
         static_cast<int64_t>(kMaxPageImageBytes * options_.transfer_page_count);
}

bool DiskSpaceMonitor::HasSpace(SpaceUse use, uint64_t bytes) const {
  return GetUsableBytes(use) > static_cast<int64_t>(bytes);
}

bool DiskSpaceMonitor::TryConsume(SpaceUse use, uint64_t bytes) {
  if (!HasSpace(use, bytes)) return false;
  available_bytes_ -= static_cast<int64_t>(bytes);
  return true;
}

}  // namespace hexad::storage
