#include "engine/cache/buffer_pool.h"

#include <algorithm>

#include "engine/cache/frame_observer.h"
#include "engine/cache/interruptible_wait.h"
#include "engine/error.h"
#include "engine/sql_state.h"
#include "protocol/redo_operations.h"
#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// Before-images get this fraction of the cache.
constexpr size_t kUndoShareDivisor = 16;
constexpr size_t kMinFrameCount = 32;
constexpr size_t kMaxPrefetchCount = 65536;
constexpr int64_t kCellLoadCountStep = 32;
// The admission policy remembers one miss for this many frames.
constexpr size_t kFramesPerRememberedMiss = 4;
// Waits for a latch or a frame poll with these periods.
constexpr Duration kLatchPollPeriod = 50us;
constexpr Duration kMaxLatchPollPeriod = 400us;
constexpr Duration kFramePollPeriod = 1ms;
constexpr uint32_t kYieldsBeforeSleep = 2;
// The page read timeout is divided among these, so that a shorter jump of the clock cannot use it up either.
constexpr int kReadAttemptCount = 2;
// A read that takes over from a cancelled one keeps at least this fraction of the timeout.
constexpr int kMinReadTimeoutDivisor = 8;

size_t CountFrames(size_t cache_bytes) {
  return std::max(kMinFrameCount, (cache_bytes - cache_bytes / kUndoShareDivisor) / (sizeof(Page) + sizeof(Frame)));
}

[[noreturn]] void ThrowReadError(const absl::Status& status, PageId page_id, const CallContext& context) {
  ThrowIfCancelled(context);
  if (absl::IsOutOfRange(status)) {
    throw Error(sql_state::kSnapshotTooOld, "snapshot too old: {}", GetMessage(status));
  }
  throw Error(sql_state::kIoError, "cannot read page {} of segment {}: {}", page_id.index, page_id.segment,
              GetMessage(status));
}

// A cached page that disagrees with the log cannot be served, and a restart reloads it from the volume.
void CheckRedoStatus(const absl::Status& status) { HEXAD_CHECK(status.ok(), "{}", GetMessage(status)); }

}  // namespace

void FiberBackoff::Wait() {
  if (spin_.IsSpinExhausted()) {
    Suspend();
  } else {
    spin_.Pause();
  }
}

void FiberBackoff::Suspend() {
  if (++suspension_count_ <= kYieldsBeforeSleep) return Yield();
  // A large commit holds its latches for milliseconds, and hundreds of sessions may be waiting.
  Sleep(std::min(kLatchPollPeriod * (suspension_count_ - kYieldsBeforeSleep), kMaxLatchPollPeriod));
}

BufferPool::BufferPool(Environment& environment, volume::Volume& volume, const EngineOptions& options,
                       SnapshotManager& snapshots, LoopRegistry& loops)
    : environment_(environment),
      volume_(volume),
      read_timeout_(options.page_read_timeout),
      snapshots_(snapshots),
      loops_(loops),
      frames_(environment, CountFrames(options.cache_bytes), snapshots, loops),
      read_ahead_count_(std::min<size_t>(options.read_ahead_page_count, frames_.GetFrameCount() / 32)),
      max_prefetch_count_(std::min(kMaxPrefetchCount, frames_.GetFrameCount() / 2)),
      undo_log_(snapshots, loops, options.cache_bytes / kUndoShareDivisor),
      miss_filter_(frames_.GetFrameCount() / kFramesPerRememberedMiss),
      prefetch_count_(std::clamp<int64_t>(static_cast<int64_t>(max_prefetch_count_) / 512, 1, 32)),
      cell_load_count_(kCellLoadCountStep) {}

bool BufferPool::TryLatchExclusive(Frame& frame, PageId page_id) {
  if (!frame.TryLatchExclusive(frames_.GetReaderSlots())) return false;
  if (frame.GetPageId() == page_id) return true;
  frame.UnlatchExclusive();
  return false;
}

SharedLatch BufferPool::LatchShared(PageId page_id, const CallContext& context, Access access) {
  for (FiberBackoff backoff;;) {
    Frame* const frame = FindFrame(page_id);
    if (frame == nullptr || frame->is_loading || frame->is_partial) {
      LoadPage(page_id, context, access);
      continue;
    }
    if (SharedLatch latch = TryLatchShared(*frame, page_id, context.loop, access)) return latch;
    backoff.Wait();
  }
}

void BufferPool::LoadPage(PageId page_id, const CallContext& context, Access access) {
  if (NeedsPageLoad(page_id, context.loop)) {
    Frame& frame = AllocateFrame(context);
    if (PageLoad* const load = BeginLoad(frame, page_id, context.loop, access)) {
      const bool is_upgrade = load->whole_frame != nullptr;
      const absl::Status status = ReadLatestPage(page_id, *frame.page, context);
      if (FinishPageLoad(*load, status.ok(), absl::IsDeadlineExceeded(status)) && !status.ok())
        ThrowReadError(status, page_id, context);
      if (!is_upgrade) return;
    }
  }
  WaitForLoads({&page_id, 1}, context);
}

// No snapshot holds the read's position. During the read, the key of a partial frame can commit, and a free page can be
// discarded, after which the page may be stored above that position.
absl::Status BufferPool::ReadLatestPage(PageId page_id, Page& page, const CallContext& context) {
  while (true) {
    const Lsn load_lsn = snapshots_.GetLoadLsn();
    absl::Status status = ReadStoredPage(page_id, load_lsn, page, context);
    if (!absl::IsOutOfRange(status) || snapshots_.GetLoadLsn() == load_lsn) return status;
    RecordProbe("engine.load_repeated");
  }
}

void BufferPool::WaitForLoads(std::span<const PageId> page_ids, const CallContext& context) {
  const auto waiter = std::make_shared<LoadWaiter>();
  for (const PageId page_id : page_ids) {
    UpdateLoads(page_id, [&](PageLoad& load) {
      ++waiter->pending_count;
      load.waiters.push_back(waiter);
    });
  }
  if (--waiter->pending_count == 0) return;
  const TimePoint start_time = GetTime();
  if (!WaitUnlessInterrupted(waiter->finished, context, context.deadline)) ThrowIfCancelled(context);
  if (waiter->has_timed_out) ThrowReadTimeout();
  states_[context.loop].load_wait_count.Add(1);
  states_[context.loop].load_wait_us.Add((GetTime() - start_time) / 1us);
}

void BufferPool::PrefetchPage(PageId page_id, LoopIndex loop, Access access) {
  if (NeedsPageLoad(page_id, loop)) StartPageLoad(page_id, loop, access);
}

bool BufferPool::NeedsPageLoad(PageId page_id, LoopIndex loop) {
  if (const Frame* const frame = FindFrame(page_id); frame == nullptr || !frame->is_partial) return frame == nullptr;
  DiscardReplicaCell(page_id, loop);
  const std::unique_lock lock = frames_.GetTable().LockPage(page_id);
  const Frame* const frame = FindFrame(page_id);
  return frame == nullptr || AcceptsLoad(*frame, std::nullopt);
}

void BufferPool::StartPageLoad(PageId page_id, LoopIndex loop, Access access) {
  if (prefetch_count_.GetValue() >= max_prefetch_count_) return;
  Frame* const frame = frames_.TryAllocateFrame(loop);
  PageLoad* const load = frame == nullptr ? nullptr : BeginLoad(*frame, page_id, loop, access);
  if (load == nullptr) return;
  prefetch_count_.Add(loop, 1);
  // If the read fails, whoever needs the page repeats it and reports its error.
  volume_.StartRead(page_id, std::nullopt, snapshots_.GetLoadLsn(), *frame->page, [this, load](bool is_valid) {
    prefetch_count_.Add(load->loop, -1);
    FinishPageLoad(*load, is_valid);
  });
}

void BufferPool::ReserveLoads(LoadCount count, const CallContext& context,
                              std::optional<LoadThrottle::Reservation>& result, LoadThrottle::Priority priority) {
  const TimePoint start_time = GetTime();
  const FrameDemand& cell_demand = states_[context.loop].cell_demand;
  const auto cell_count = static_cast<double>(count.cell_count);
  const FrameDemand demand{static_cast<double>(count.page_count) + cell_count * cell_demand.whole_count,
                           cell_count * cell_demand.partial_count};
  result.emplace(throttle_, demand, priority, context.deadline);
  states_[context.loop].admission_wait_us.Add((GetTime() - start_time) / 1us);
}

bool BufferPool::TryRollBackPage(SharedLatch& latch, Lsn snapshot, LoopIndex loop, Page& result) {
  const bool is_rolled_back =
      undo_log_.RollBackPage(loop, latch.GetPage(), latch.GetFrame().undo_chain, snapshot, result);
  latch.Release();
  if (is_rolled_back) states_[loop].rollback_count.Add(1);
  return is_rolled_back;
}

void BufferPool::ReadStoredVersion(PageId page_id, Lsn snapshot, const CallContext& context, Page& result) {
  RecordProbe("engine.old_version_read");
  states_[context.loop].old_version_read_count.Add(1);
  const absl::Status status = ReadStoredPage(page_id, snapshot, result, context);
  if (!status.ok()) ThrowReadError(status, page_id, context);
  if (!IsBugInjected("snapshot_reply_cached") || !snapshots_.IsWriter() || FindFrame(page_id) != nullptr) return;
  Frame& frame = AllocateFrame(context);
  *frame.page = result;
  if (PageLoad* const load = BeginLoad(frame, page_id, context.loop, Access::kNormal)) FinishPageLoad(*load, true);
}

bool BufferPool::TryInsertFrame(Frame& frame, PageId page_id) {
  const std::unique_lock lock = frames_.GetTable().LockPage(page_id);
  if (FindFrame(page_id) != nullptr) return false;
  frames_.GetTable().InsertFrame(frame, page_id);
  return true;
}

void BufferPool::ApplyRecord(Frame& frame, const RedoRecord& record, Lsn commit_lsn, LoopIndex loop) {
  frame.commit_lsn.store(commit_lsn, std::memory_order_release);
  if (frame.is_partial) {
    frames_.GetPartialFrames().PrepareChange(frame, record.operations.size(), loop);
  } else if (frame.awaited_change_count.load(std::memory_order_relaxed) != 0) {
    frame.awaited_change_count.store(0, std::memory_order_relaxed);
    frame.usage.store(Frame::kLeafUsage, std::memory_order_relaxed);
  }
  if (InitializesPage(record.operations)) {
    // Snapshots that still see the page's previous use read it from the volume.
    CheckRedoStatus(ApplyRedo(record, *frame.page));
    frame.undo_chain = nullptr;
    ++frame.structure_version;
    frames_.RecordLevel(frame);
    return;
  }
  OperationWriter& undo_operations = states_[loop].undo_operations;
  undo_operations.Clear();
  const Lsn previous_lsn = frame.page->lsn;
  CheckRedoStatus(ApplyRedoInvertibly(record, *frame.page, undo_operations));
  frame.undo_chain =
      undo_log_.AppendEntry(loop, record.lsn, previous_lsn, frame.undo_chain, undo_operations.GetOperations());
  if (frame.is_partial) ObserveFrame(volume_, FrameEvent::kPartialFrameChanged, record.page, *frame.page);
}

void BufferPool::ApplyReplicaRedo(std::span<const RedoRecord> records, Lsn position, LoopIndex loop) {
  // The cost of a record is its cache misses, so the table, the frame and the page are prefetched in stages.
  constexpr size_t kStageDistance = 4;
  for (size_t index = 0; index < records.size(); ++index) {
    if (index + 2 * kStageDistance < records.size()) {
      frames_.GetTable().PrefetchBucket(records[index + 2 * kStageDistance].page);
    }
    if (index + kStageDistance < records.size()) frames_.GetTable().PrefetchFrame(records[index + kStageDistance].page);
    ApplyReplicaRecord(records[index], position, loop);
  }
}

void BufferPool::DiscardAllPages() {
  // The cost of a frame is the cache miss of its bucket.
  constexpr size_t kPrefetchDistance = 16;
  constexpr size_t kFramesPerYield = 8192;
  // These come first, since a load can move from one to a whole frame.
  for (Frame& frame : frames_.GetPartialFrames().GetInitializedFrames()) DiscardPage(frame);
  // A later frame gets its first page after the caller has advanced the load position.
  const size_t frame_count = frames_.GetInitializedFrameCount();
  for (size_t index = 0; index < frame_count; ++index) {
    if ((index + 1) % kFramesPerYield == 0) Yield();
    if (index + kPrefetchDistance < frame_count) {
      frames_.GetTable().PrefetchBucketToWrite(frames_.GetFrame(index + kPrefetchDistance).GetPageId());
    }
    DiscardPage(frames_.GetFrame(index));
  }
}

void BufferPool::DiscardPage(Frame& frame) {
  for (FiberBackoff backoff;; backoff.Wait()) {
    const PageId page_id = frame.GetPageId();
    if (page_id == kReservedPage) return;
    if (TryLatchExclusive(frame, page_id)) return frames_.FreeFrame(frame);
    if (UpdateLoads(page_id, [](PageLoad& load) { load.is_stale = true; })) return;
  }
}

void BufferPool::CollectMetrics(MetricSink& sink) {
  sink.AddCounter("hexad_engine_page_loads_total", "Pages read into the cache.",
                  states_.SumCounters(loops_, &LoopState::load_count));
  sink.AddCounter("hexad_engine_cell_reads_total", "Cache misses that asked for one cell and not the page.",
                  states_.SumCounters(loops_, &LoopState::cell_read_count));
  sink.AddCounter("hexad_engine_frame_upgrades_total", "Pages read whole after one of their cells.",
                  states_.SumCounters(loops_, &LoopState::upgrade_count));
  sink.AddCounter("hexad_engine_load_waits_total", "Rounds of batched reads that sessions have waited for.",
                  states_.SumCounters(loops_, &LoopState::load_wait_count));
  sink.AddCounter("hexad_engine_load_wait_seconds_total", "Time that sessions have waited for batched reads.",
                  states_.SumCounters(loops_, &LoopState::load_wait_us) / 1e6);
  sink.AddCounter("hexad_engine_admission_wait_seconds_total",
                  "Time that sessions have waited for frames to read into.",
                  states_.SumCounters(loops_, &LoopState::admission_wait_us) / 1e6);
  sink.AddGauge("hexad_engine_inner_node_bytes", "The part of the cache that holds inner nodes.",
                static_cast<double>(frames_.GetInnerNodeCount() * sizeof(Page)));
  sink.AddCounter("hexad_engine_page_rollbacks_total", "Old page versions built from before-images.",
                  states_.SumCounters(loops_, &LoopState::rollback_count));
  sink.AddCounter("hexad_engine_old_version_reads_total", "Old page versions read from the volume.",
                  states_.SumCounters(loops_, &LoopState::old_version_read_count));
  sink.AddCounter("hexad_engine_cached_old_versions_total", "Old page versions that the cache kept for long snapshots.",
                  static_cast<double>(old_versions_.GetAddedCount()));
  sink.AddGauge("hexad_engine_cache_bytes", "Memory that the page cache has touched.",
                static_cast<double>(frames_.GetInitializedFrameCount() * sizeof(Page)));
  sink.AddGauge("hexad_engine_partial_frame_bytes", "Memory beside the page cache that single cells have touched.",
                static_cast<double>(frames_.GetPartialFrames().GetAllocatedBytes()));
  sink.AddGauge("hexad_engine_undo_bytes", "Memory that holds before-images.",
                static_cast<double>(undo_log_.GetAllocatedBytes()));
}

Frame& BufferPool::AllocateFrame(const CallContext& context) {
  // Counts polls, because a jump of the clock gives no frame time to become free.
  for (int64_t poll_count = 0;; ++poll_count) {
    if (Frame* const frame = frames_.TryAllocateFrame(context.loop)) return *frame;
    RecordProbe("engine.cache_exhausted");
    ThrowIfCancelled(context);
    if (poll_count * kFramePollPeriod >= read_timeout_ || GetTime() >= context.frame_deadline) ThrowCacheExhausted();
    Sleep(kFramePollPeriod);
  }
}

// The caller takes the read's position afterwards. So a replica's record for this page is either at or below the
// position, or finds the load and is queued in it. On the writer, commits change only the known keys of a partial frame
// during a load, and the load keeps that frame in the cache.
PageLoad* BufferPool::BeginLoad(Frame& frame, PageId page_id, LoopIndex loop, Access access,
                                const std::optional<CellQuery>& query) {
  auto load = std::make_unique<PageLoad>(page_id, loop, HashQueryKey(query), access, !snapshots_.IsWriter(),
                                         query && query->may_insert);
  const std::unique_lock lock = frames_.GetTable().LockPage(page_id);
  Frame* const cached_frame = FindFrame(page_id);
  if (cached_frame == nullptr) {
    load->frame = &frame;
    frame.key_count = 1;
    // The insertion publishes these.
    frame.is_loading.store(true, std::memory_order_relaxed);
    frame.load.store(load.get(), std::memory_order_release);
    frames_.GetTable().InsertFrame(frame, page_id);
  } else {
    const bool is_accepted = !load->is_on_replica && AcceptsLoad(*cached_frame, load->key_hash);
    if (query) {
      frames_.GetPartialFrames().FreeFrame(frame, loop);
    } else if (is_accepted) {
      load->whole_frame = &frame;
    } else {
      frames_.FreeFrame(frame);
    }
    if (!is_accepted) return nullptr;
    ++cached_frame->key_count;
    load->frame = cached_frame;
    load->next = cached_frame->load.exchange(load.get());
  }
  states_[loop].load_count.Add(1);
  return load.release();
}

bool BufferPool::FinishLoad(Frame& frame, bool is_valid, bool has_timed_out) {
  const PageId page_id = frame.GetPageId();
  std::unique_lock lock = frames_.GetTable().LockPage(page_id);
  const std::unique_ptr<PageLoad> load(frame.load.exchange(nullptr));
  frame.is_loading = false;
  if (!is_valid || load->is_stale) {
    RecordProbe("engine.load_discarded");
    frames_.FreeFrame(frame);
  } else {
    for (auto& [record, operations] : load->pending_records) {
      record.operations = operations;
      if (record.lsn > frame.page->lsn) CheckRedoStatus(ApplyRedo(record, *frame.page));
    }
    if (snapshots_.IsWriter()) ObserveFrame(volume_, FrameEvent::kLoaded, page_id, *frame.page);
    frames_.RecordLevel(frame);
    if (load->is_for_change && snapshots_.IsWriter()) frame.ExpectChange();
    if (load->access == Access::kScan) {
      frames_.AddScannedFrame(frame);
    } else {
      frame.RaiseUsage(Frame::kLeafUsage);
    }
    frame.UnlatchExclusive();
  }
  lock.unlock();
  NotifyWaiters(load->waiters, has_timed_out);
  return !load->is_stale;
}

void BufferPool::ApplyReplicaRecord(const RedoRecord& record, Lsn position, LoopIndex loop) {
  for (FiberBackoff backoff;; backoff.Wait()) {
    Frame* const frame = FindFrame(record.page);
    if (frame == nullptr) return;
    if (TryLatchExclusive(*frame, record.page)) {
      if (frame->is_partial && record.lsn > frame->page->lsn) {
        RecordProbe("engine.replica_cell_outdated");
        return frames_.FreeFrame(*frame);
      }
      // A page that was loaded during this delivery already has the record.
      if (record.lsn > frame->page->lsn) ApplyRecord(*frame, record, position, loop);
      frame->UnlatchExclusive();
      return;
    }
    if (UpdateLoads(record.page,
                    [&](PageLoad& load) { load.pending_records.emplace_back(record, record.operations); })) {
      RecordProbe("engine.redo_during_load");
      return;
    }
  }
}

template <typename Update>
bool BufferPool::UpdateLoads(PageId page_id, const Update& update) {
  const std::unique_lock lock = frames_.GetTable().LockPage(page_id);
  const Frame* const frame = FindFrame(page_id);
  PageLoad* load = frame != nullptr ? frame->load.load() : nullptr;
  // The frame may have passed to another page meanwhile. It cannot return to this one without the lock.
  if (load == nullptr || frame->GetPageId() != page_id) return false;
  for (; load != nullptr; load = load->next) update(*load);
  return true;
}

absl::Status BufferPool::ReadStoredPage(PageId page_id, Lsn snapshot, Page& page, const CallContext& context) {
  const Clock& clock = environment_.GetClock();
  const Duration inherited_duration = cancelled_reads_.TakeUsedDuration(page_id);
  const Duration attempt_timeout =
      std::max(read_timeout_ - inherited_duration, read_timeout_ / kMinReadTimeoutDivisor) / kReadAttemptCount;
  for (int timeout_count = 0;;) {
    const TimePoint start_time = clock.GetTime();
    const TimePoint deadline = std::min(context.deadline, start_time + attempt_timeout);
    absl::Status status = RunReadAttempt(page_id, snapshot, page, context, deadline);
    if (!absl::IsDeadlineExceeded(status)) return status;
    const TimePoint now = clock.GetTime();
    // An attempt that ends this late was ended by a pause of the process or a jump of its clock, and not by storage.
    const bool is_interrupted = now > deadline + attempt_timeout;
    if (now >= context.deadline || context.IsInterrupted()) {
      const Duration attempt_duration = is_interrupted ? Duration::zero() : std::min(now, deadline) - start_time;
      bool has_waiter = false;
      UpdateLoads(page_id, [&](const PageLoad& load) { has_waiter |= load.HasWaiter(); });
      if (has_waiter) {
        cancelled_reads_.AddRead(page_id, inherited_duration + timeout_count * attempt_timeout + attempt_duration);
      }
      return absl::CancelledError("the statement was cancelled");
    }
    if (!is_interrupted && ++timeout_count == kReadAttemptCount) return status;
    RecordProbe("engine.read_repeated_after_timeout");
  }
}

// The volume's read cannot be interrupted, so a slow one starts again in a fiber that the caller can leave behind.
absl::Status BufferPool::RunReadAttempt(PageId page_id, Lsn snapshot, Page& page, const CallContext& context,
                                        TimePoint deadline) {
  absl::Status status = volume_.ReadPage(page_id, snapshot, page, GetPollDeadline(context, deadline));
  if (!absl::IsDeadlineExceeded(status) || GetTime() >= deadline || context.IsInterrupted()) return status;
  struct Read {
    Page page;
    absl::Status status;
    Event finished;
  };
  const auto read = std::make_shared_for_overwrite<Read>();
  Spawn([this, read, page_id, snapshot, deadline] {
    read->status = volume_.ReadPage(page_id, snapshot, read->page, deadline);
    read->finished.Notify();
  });
  if (!WaitUnlessInterrupted(read->finished, context, kNoDeadline)) return status;
  if (read->status.ok()) page = read->page;
  return read->status;
}

}  // namespace hexad::engine
