#include "volume/replica/redo_backlog.h"

#include <algorithm>

#include "protocol/append_frame.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"
#include "volume/replica/prefetch_tracker.h"

namespace hexad::volume {
namespace {

constexpr size_t kTargetFrameBytes = size_t{1} << 20;
constexpr size_t kMaxBytesPerTrim = size_t{4} << 20;
constexpr Duration kTrimPeriod = 1s;
constexpr size_t kArchiverBytesFactor = 8;
constexpr size_t kMaxArchiverBytes = size_t{1} << 30;

// A lone commit's batch is mostly overhead.
size_t CountBytes(const BatchPointer& batch) {
  if (batch == nullptr) return 0;
  return sizeof(Batch) + batch->record_bytes + batch->chunks.capacity() * sizeof(ChunkRange);
}

}  // namespace

void RedoBacklog::RunTrimming() {
  while (true) {
    std::unique_lock lock(mutex_);
    const bool is_trimmed = TrimEntries(GetTime());
    lock.unlock();
    Sleep(is_trimmed ? kTrimPeriod : 1ms);
  }
}

bool RedoBacklog::ContinueAt(Lsn position) {
  constexpr size_t kEntriesPerYield = 1024;
  std::unique_lock lock(mutex_);
  if (GetEndBefore(entries_.end()) == position) return true;
  std::deque<Entry> removed_entries = std::exchange(entries_, {});
  largest_transactions_.clear();
  retained_bytes_ = incomplete_bytes_ = 0;
  start_ = position;
  lock.unlock();
  for (; !removed_entries.empty(); removed_entries.pop_back()) {
    if (removed_entries.size() % kEntriesPerYield == 0) Yield();
  }
  return false;
}

void RedoBacklog::RaiseArchiverLsn(Lsn lsn) {
  const std::scoped_lock lock(mutex_);
  // A higher one is of the history before a rollback.
  if (lsn <= durable_lsn_.GetLsn()) archiver_lsn_ = std::max(archiver_lsn_, lsn);
}

void RedoBacklog::AddBatch(const BatchPointer& batch) {
  const TimePoint now = GetTime();
  const size_t bytes = CountBytes(batch);
  const std::scoped_lock lock(mutex_);
  entries_.push_back({batch->end, batch, now});
  retained_bytes_ += bytes;
  incomplete_bytes_ += bytes;
  while (!largest_transactions_.empty() && largest_transactions_.back().bytes <= incomplete_bytes_) {
    largest_transactions_.pop_back();
  }
  largest_transactions_.push_back({batch->end, incomplete_bytes_});
  if (batch->ends_transaction) incomplete_bytes_ = 0;
  TrimEntries(now);
}

void RedoBacklog::AddCut(Lsn opened_lsn) {
  const TimePoint now = GetTime();
  const std::scoped_lock lock(mutex_);
  entries_.push_back({opened_lsn, nullptr, now});
}

bool RedoBacklog::TrimEntries(TimePoint now) {
  const Lsn durable_lsn = durable_lsn_.GetLsn();
  for (size_t removed_bytes = 0; !entries_.empty(); entries_.pop_front()) {
    const Entry& entry = entries_.front();
    const size_t largest_bytes = largest_transactions_.empty() ? 0 : largest_transactions_.front().bytes;
    const bool is_expired = entry.end <= durable_lsn && (!is_needed_ || now - entry.arrival_time > kMaxBacklogAge);
    const bool is_next_for_archiver = archiver_lsn_ != Lsn() && start_ <= archiver_lsn_ && archiver_lsn_ < entry.end;
    const size_t archiver_bytes =
        is_next_for_archiver ? std::min(kArchiverBytesFactor * max_bytes_, kMaxArchiverBytes) : 0;
    if (!is_expired && retained_bytes_ <= max_bytes_ + 2 * largest_bytes + archiver_bytes) break;
    if (entry.end > distributed_lsn_.load() && retained_bytes_ <= max_bytes_ + max_undistributed_bytes_) break;
    if (removed_bytes >= kMaxBytesPerTrim) return false;
    const size_t bytes = CountBytes(entry.batch);
    removed_bytes += bytes;
    retained_bytes_ -= bytes;
    start_ = entry.end;
    if (largest_bytes > 0 && largest_transactions_.front().end <= start_) largest_transactions_.pop_front();
  }
  return true;
}

void RedoBacklog::NotifyDurability() {
  const std::scoped_lock lock(mutex_);
  durability_raised_.NotifyAll();
}

bool RedoBacklog::HasRedoAfter(Lsn position) const {
  const std::scoped_lock lock(mutex_);
  if (position < start_) return false;
  const auto entry = FindEntryAfter(position);
  return entry == entries_.end() || entry->batch != nullptr || GetEndBefore(entry) == position;
}

std::vector<BatchPointer> RedoBacklog::ListBatches(Lsn position) const {
  std::vector<BatchPointer> batches;
  const std::scoped_lock lock(mutex_);
  for (auto entry = FindEntryAfter(position); entry != entries_.end(); ++entry) {
    if (entry->batch != nullptr) batches.push_back(entry->batch);
  }
  return batches;
}

std::optional<TimePoint> RedoBacklog::FindArrivalTime(Lsn position) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = FindEntryAfter(position);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->arrival_time);
}

RedoBacklog::EntryIterator RedoBacklog::FindEntryAfter(Lsn position) const {
  return std::ranges::upper_bound(entries_, position, {}, &Entry::end);
}

Lsn RedoBacklog::GetEndBefore(const EntryIterator& entry) const {
  return entry == entries_.begin() ? start_ : std::prev(entry)->end;
}

absl::Status RedoBacklog::SendRedo(Channel& channel, Lsn position, Duration frame_interval,
                                   absl::FunctionRef<bool()> should_stop, PrefetchTracker* prefetch_tracker) {
  // Ahead of `position` while a transaction that spans frames is being sent.
  Lsn sent_lsn = position;
  std::vector<BatchPointer> batches;
  while (!should_stop()) {
    std::unique_lock lock(mutex_);
    if (durable_lsn_.GetLsn() <= sent_lsn) durability_raised_.Wait(lock, GetTime() + heartbeat_period_);
    const Lsn durable_lsn = IsBugInjected("replica_above_vdl") ? GetEndBefore(entries_.end()) : durable_lsn_.GetLsn();
    if (sent_lsn < start_ && sent_lsn < durable_lsn) {
      RecordProbe("volume.replica_dropped");
      return absl::OutOfRangeError("it fell behind the retained redo");
    }
    size_t frame_bytes = 0;
    std::optional<Lsn> cut;
    for (auto entry = FindEntryAfter(sent_lsn);
         entry != entries_.end() && entry->end <= durable_lsn && frame_bytes < kTargetFrameBytes && !cut; ++entry) {
      if (entry->batch != nullptr) {
        frame_bytes += batches.emplace_back(entry->batch)->encoded_chunks.size();
      } else if (batches.empty()) {
        cut = GetEndBefore(entry);
      } else {
        break;
      }
      sent_lsn = entry->end;
      if (cut || entry->batch->ends_transaction) position = sent_lsn;
    }
    lock.unlock();

    const TimePoint send_time = GetTime();
    if (prefetch_tracker != nullptr && !batches.empty()) prefetch_tracker->WaitForReport(*batches.back());
    std::string& output = channel.BeginFrame();
    AppendFrameHeader(position, cut.value_or(tail_index_.GetReadableLsn(position)), output);
    for (const BatchPointer& batch : batches) {
      if (prefetch_tracker != nullptr) {
        prefetch_tracker->AppendBatch(*batch, output);
      } else {
        output.append(batch->encoded_chunks);
      }
    }
    channel.EndFrame();
    batches.clear();
    sent_bytes_ += channel.GetQueuedBytes();
    HEXAD_RETURN_IF_ERROR(channel.Flush(kNoDeadline));
    if (frame_bytes >= kTargetFrameBytes) {
      Yield();
    } else if (frame_interval > Duration::zero()) {
      SleepUntil(send_time + frame_interval);
    }
  }
  return absl::OkStatus();
}

}  // namespace hexad::volume
