#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <mutex>
#include <string>
#include <vector>

#include "protocol/server.pb.h"
#include "runtime/synchronization.h"
#include "volume/writer/availability.h"
#include "volume/writer/redo_buffer.h"

namespace hexad::volume {

// Refuses writes (I12), and delays them while too much redo is pending. Thread-safe.
class WriteAdmission {
 public:
  // What pending redo waits for. Each stage has its own limits.
  enum Stage : uint8_t {
    // Reads of the data segments can return it. Without the log segment, that is when it has its quorums.
    kReadable,
    // Only with the log segment: it has the quorums of its data segments.
    kDistributed,
  };

  WriteAdmission(const VolumeOptions& options, const RedoBuffer& buffer, bool uses_log_segment);

  // As in Volume.
  absl::Status CheckWriteAvailability();
  absl::Status CheckSpace();
  absl::Status CheckCommitSize(const RedoTransaction& transaction, bool adds_data);
  absl::Status AdmitWrite(TimePoint deadline);
  // Call after each append to the buffer.
  void HandleAppend() {
    if (IsOverByteLimit()) is_fast_admission_enabled_ = false;
  }
  // Refuses all later writes with `reason`.
  void StopAdmission(std::string reason);

  // Batches come in order. An inherited one is an earlier writer's, and so was never in the buffer.
  void AddBatch(const Batch& batch, bool is_inherited = false);
  // The batches up to `lsn` have passed `stage`.
  void CompleteBatches(Stage stage, Lsn lsn);

  // Sets the stall flags of `availability`, and adopts the result. Call it several times a second.
  // `has_unfinished_transaction`: a part of a transaction has its quorums, and the rest has not.
  void UpdateAvailability(Availability& availability, bool has_unfinished_transaction = false);
  [[nodiscard]] bool NeedsHeldSpace() const;
  void FillStatus(pb::ServerStatus& status) const;

 private:
  struct PendingBatch {
    Lsn end;
    TimePoint append_time;
    size_t record_bytes;
  };
  struct Backlog {
    [[nodiscard]] bool IsTooOld(TimePoint now) const {
      return !batches.empty() && now - batches.front().append_time > max_age;
    }

    // RedoBuffer::GetAppendedBytes may reach this. It rises as batches complete.
    int64_t max_appended_bytes;
    Duration max_age;
    std::deque<PendingBatch> batches;
    TimePoint progress_time;
  };

  [[nodiscard]] bool IsOverByteLimit() const {
    return std::cmp_greater(buffer_.GetAppendedBytes(), max_appended_bytes_.load(std::memory_order_relaxed));
  }
  // These need `mutex_`.
  [[nodiscard]] absl::Status GetRefusal() const;
  [[nodiscard]] bool HasOldBacklog(TimePoint now) const;
  [[nodiscard]] bool HasStalled(Stage stage, TimePoint wait_start_time, TimePoint now) const;
  bool DetectDistributionStall(TimePoint now);
  void UpdateByteLimit();
  void LimitBacklogToDiskSpace(uint64_t data_space_bytes);

  const VolumeOptions& options_;
  const RedoBuffer& buffer_;

  // Read by every commit and seldom written.
  alignas(64) std::atomic<bool> is_fast_admission_enabled_ = false;
  std::atomic<bool> is_refusing_ = false;
  std::atomic<bool> is_refusing_growth_ = false;
  // Commits up to this size, one on each thread, fit beside the largest backlog.
  std::atomic<uint64_t> max_unchecked_commit_bytes_ = UINT64_MAX;
  // The least of the backlogs'.
  alignas(64) std::atomic<int64_t> max_appended_bytes_ = 0;

  alignas(64) mutable std::mutex mutex_;
  // Indexed by Stage.
  std::vector<Backlog> backlogs_;
  // The byte limit of the last backlog: as configured, and as the disks allow now.
  int64_t configured_backlog_bytes_ = 0;
  int64_t max_backlog_bytes_ = 0;
  // What RedoBuffer::GetAppendedBytes reaches once the commits that CheckCommitSize has examined are appended.
  uint64_t checked_end_bytes_ = 0;
  TimePoint last_check_time_;
  // At the last calls of UpdateAvailability, oldest first. The nodes' reports of their space may lack any later redo.
  struct Position {
    uint64_t appended_bytes;
    int64_t completed_bytes;
  };
  std::array<Position, 6> recent_positions_{};
  // Since when the backlog of kDistributed has exceeded a limit, or kNoDeadline.
  TimePoint distribution_limit_time_ = kNoDeadline;
  ConditionVariable admission_changed_;
  Availability availability_;
  std::string stop_reason_;
};

}  // namespace hexad::volume
