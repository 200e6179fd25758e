#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>
#include <vector>

#include "absl/functional/function_ref.h"
#include "rpc/channel.h"
#include "volume/batch.h"
#include "volume/tail_index.h"
#include "volume/watermark.h"

namespace hexad::volume {

class PrefetchTracker;

// No backlog retains durable redo that is older.
inline constexpr Duration kMaxBacklogAge = 60s;

// The newest redo that this server has, and the sending of it to replicas. It continues across cuts, and across this
// server's promotion. Thread-safe.
//
// It holds `max_bytes`, and twice its largest transaction besides, so that such a transaction is sent even if another
// follows it. A replica that falls behind it is dropped, so no replica ever slows this server. A replica's also holds
// the log above VDL, up to `max_undistributed_bytes`, so that its recovery need not read that.
//
// Redo that no archiver has received would be a gap in the backup. The writer's holds that too, in eight times
// `max_bytes` more, and at most 1 GiB more. Beyond that it is dropped, so no archiver slows this server either.
//
// A stream crosses a cut with a frame of its own: its `durable_lsn` is the start of the opened epoch, and its
// `min_read_point` is the cut.
class RedoBacklog {
 public:
  RedoBacklog(const LsnWatermark& durable_lsn, const TailIndex& tail_index, size_t max_bytes, Duration heartbeat_period,
              size_t max_undistributed_bytes = 0)
      : durable_lsn_(durable_lsn),
        tail_index_(tail_index),
        max_bytes_(max_bytes),
        max_undistributed_bytes_(max_undistributed_bytes),
        heartbeat_period_(heartbeat_period) {}

  // Releases the redo that has expired, and what AddBatch leaves of a large transaction.
  [[noreturn]] void RunTrimming();

  // The next batch will be the one that follows `position`. Empties the backlog, and returns false, unless it ends
  // there. Suspends.
  bool ContinueAt(Lsn position);
  // While no replica can have a position in the backlog, it retains only the redo that is not yet durable.
  void SetIsNeeded(bool is_needed) { is_needed_ = is_needed; }
  // The writer's VDL, or Lsn::GetMax() if no redo is to be retained for a recovery.
  void SetDistributedLsn(Lsn lsn) { distributed_lsn_ = lsn; }
  // An archiver has received the redo up to `lsn`.
  void RaiseArchiverLsn(Lsn lsn);
  // Batches come in order. They are sent once the durable LSN covers them.
  void AddBatch(const BatchPointer& batch);
  // The backlog ends at a cut, and the log continues at `opened_lsn`.
  void AddCut(Lsn opened_lsn);
  // Wakes every SendRedo.
  void NotifyDurability();

  // False also for a position that a cut has voided.
  [[nodiscard]] bool HasRedoAfter(Lsn position) const;
  // The retained batches that end after `position`.
  [[nodiscard]] std::vector<BatchPointer> ListBatches(Lsn position) const;
  // When the first retained batch that ends after `position` was added.
  [[nodiscard]] std::optional<TimePoint> FindArrivalTime(Lsn position) const;

  // Sends the durable batches that end after `position`, in frames at least `frame_interval` apart unless they are
  // full. Returns an error when the stream fails or falls behind. Returns OK, without suspending again, once
  // `should_stop` has returned true; that is called after each frame. `prefetch_tracker` may be null.
  absl::Status SendRedo(Channel& channel, Lsn position, Duration frame_interval, absl::FunctionRef<bool()> should_stop,
                        PrefetchTracker* prefetch_tracker = nullptr);
  [[nodiscard]] size_t GetMaxBytes() const { return max_bytes_; }
  [[nodiscard]] uint64_t GetSentBytes() const { return sent_bytes_; }

 private:
  struct Entry {
    Lsn end;
    // Null for a cut.
    BatchPointer batch;
    TimePoint arrival_time;
  };
  using EntryIterator = std::deque<Entry>::const_iterator;
  struct TransactionSize {
    Lsn end;
    size_t bytes = 0;
  };

  // These need `mutex_`.
  [[nodiscard]] EntryIterator FindEntryAfter(Lsn position) const;
  [[nodiscard]] Lsn GetEndBefore(const EntryIterator& entry) const;
  // Removes a bounded amount, because a commit may be waiting. Returns false if more is to be removed.
  bool TrimEntries(TimePoint now);

  const LsnWatermark& durable_lsn_;
  const TailIndex& tail_index_;
  const size_t max_bytes_;
  const size_t max_undistributed_bytes_;
  const Duration heartbeat_period_;
  mutable std::mutex mutex_;
  ConditionVariable durability_raised_;
  // Every batch and cut after `start_`.
  std::deque<Entry> entries_;
  Lsn start_ = Lsn::GetMax();
  // Of the most advanced archiver.
  Lsn archiver_lsn_;
  size_t retained_bytes_ = 0;
  // Each retained transaction that is larger than all later ones, so the first is the largest.
  std::deque<TransactionSize> largest_transactions_;
  // Of the transaction whose last batch has not been added.
  size_t incomplete_bytes_ = 0;
  std::atomic<bool> is_needed_ = true;
  std::atomic<Lsn> distributed_lsn_ = Lsn::GetMax();
  std::atomic<uint64_t> sent_bytes_ = 0;
};

}  // namespace hexad::volume
