#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "protocol/storage.pb.h"
#include "runtime/disk.h"
#include "storage/storage_options.h"

namespace hexad::storage {

// In the order in which they stop, from last to first. Work that frees space stops last, so that a node can always
// recover by itself. See journal/decisions/disk_space_levels.md.
enum class SpaceUse {
  // Also page repair, since a damaged page keeps its file from being cleaned.
  kCleaning,
  // Materialization, and the transfer to a copy that has fallen behind.
  kPageWrite,
  // Recovery and membership changes need the copies to exchange their tails.
  kGossip,
  kAppend,
  // A learner without which its segment has no write quorum.
  kNewCopy,
  // Any other learner. The backlog counts as used, as it does for the level, so that this never makes the node low.
  kOptionalCopy,
};

// The size at which page files end on a disk of `capacity_bytes`: `max_page_file_bytes`, or less if the space that is
// kept for cleaning could not take a few such files.
size_t ComputeMaxPageFileBytes(const StorageOptions& options, uint64_t capacity_bytes);

// Divides the last free space of the disk among its uses. It belongs to the main loop, but any loop may call HasSpace
// and TryConsume.
class DiskSpaceMonitor {
 public:
  DiskSpaceMonitor(Disk& disk, const StorageOptions& options) : disk_(disk), options_(options) {}

  // `backlog_bytes` is the redo that has yet to become pages. Suspends.
  void MeasureSpace(uint64_t backlog_bytes);
  // While it is, there is no space for chunks, however much the disk has.
  void SetWalFull(bool is_full) { is_wal_full_ = is_full; }

  [[nodiscard]] pb::SpaceLevel GetLevel() const { return level_; }
  // The level after the disk's use and the backlog have grown by these amounts, which may be negative.
  [[nodiscard]] pb::SpaceLevel ComputeLevel(int64_t added_disk_bytes, int64_t added_backlog_bytes) const;
  [[nodiscard]] uint64_t GetReserveBytes() const { return reserve_bytes_; }
  // The redo that the node can take before it is exhausted. Nothing if that is more than any writer has pending.
  [[nodiscard]] std::optional<uint64_t> GetRedoSpaceBytes() const;
  // True within twice the reserve, where the node gives up speed to keep its WAL and its dead images small.
  [[nodiscard]] bool IsReclaiming() const { return is_reclaiming_; }
  // The free space that the backlog leaves beyond that. It is negative while the node is reclaiming.
  [[nodiscard]] int64_t GetSurplusBytes() const { return available_bytes_ - backlog_bytes_ - 2 * reserve_bytes_; }

  // What the node keeps of the WAL for peers and for detached chunks, once it is reclaiming.
  [[nodiscard]] uint64_t GetReclaimingWalBytes() const;
  // The same, but nothing unless it is reclaiming.
  [[nodiscard]] std::optional<uint64_t> GetSpareWalLimit() const {
    return is_reclaiming_ ? std::optional(GetReclaimingWalBytes()) : std::nullopt;
  }

  // The largest WAL file whose pages fit in the space that catching up leaves for materialization.
  [[nodiscard]] uint64_t GetWalFileSizeLimit() const { return wal_file_size_limit_; }

  // The dead images that the node can keep without becoming low on space because of them.
  [[nodiscard]] uint64_t GetAffordableGarbageBytes() const { return affordable_garbage_bytes_; }

  // What the transfers of kOptionalCopy may still take. They do not start unless it is positive.
  [[nodiscard]] int64_t GetLearnerBytes() const;
  // True if the node is low, or has no space for a learner.
  [[nodiscard]] bool IsShortOfSpace() const { return level_ != pb::SPACE_SUFFICIENT || GetLearnerBytes() <= 0; }

  // Returns `use`, or at least kNewCopy if the backlog exceeds the reserve: its first steps of materialization must
  // fit.
  [[nodiscard]] SpaceUse GetCatchUpUse(SpaceUse use) const;
  // What `use` may still take. It is negative once other uses have taken more.
  [[nodiscard]] int64_t GetUsableBytes(SpaceUse use) const;
  [[nodiscard]] bool HasSpace(SpaceUse use, uint64_t bytes = 0) const;
  // Counts `bytes` as used until the next measurement, if there is space for them.
  [[nodiscard]] bool TryConsume(SpaceUse use, uint64_t bytes);
  // The same for `bytes` that have been written regardless.
  void ConsumeSpace(uint64_t bytes) { available_bytes_ -= static_cast<int64_t>(bytes); }

 private:
  Disk& disk_;
  const StorageOptions& options_;
  std::atomic<int64_t> available_bytes_ = INT64_MAX;
  std::atomic<int64_t> reserve_bytes_ = 0;
  std::atomic<int64_t> backlog_bytes_ = 0;
  std::atomic<bool> is_wal_full_ = false;
  uint64_t affordable_garbage_bytes_ = UINT64_MAX;
  uint64_t wal_file_size_limit_ = UINT64_MAX;
  pb::SpaceLevel level_ = pb::SPACE_SUFFICIENT;
  bool is_reclaiming_ = false;
};

}  // namespace hexad::storage
