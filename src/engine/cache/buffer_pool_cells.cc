// The part of BufferPool that reads one cell instead of a leaf, and upgrades a partial frame to the whole page.
#include "engine/cache/buffer_pool.h"
#include "engine/cache/frame_observer.h"
#include "engine/cache/interruptible_wait.h"
#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// With more loads in progress the link is busy, and a cache that is still filling must not slow the commits.
constexpr size_t kMaxWarmingLoadCount = 256;

}  // namespace

bool BufferPool::LacksKey(Frame& frame, PageId page_id, std::string_view key, LoopIndex loop) {
  if (!frame.is_partial.load(std::memory_order_relaxed)) return false;
  const SharedLatch latch(frame, page_id, frames_.GetReaderSlots().GetSlot(loop));
  return latch && !CoversKey(latch.GetPage(), key);
}

SharedLatch BufferPool::LatchLeafShared(PageId page_id, std::string_view key, const CallContext& context) {
  for (FiberBackoff backoff;;) {
    Frame* const frame = FindFrame(page_id);
    if (frame != nullptr && !frame->is_loading) {
      SharedLatch latch = TryLatchShared(*frame, page_id, context.loop);
      if (!latch) {
        backoff.Wait();
        continue;
      }
      if (CoversKey(latch.GetPage(), key)) return latch;
    }
    LoadLeaf(page_id, {key}, context);
  }
}

void BufferPool::LoadLeaf(PageId page_id, const CellQuery& query, const CallContext& context) {
  if (FindFrame(page_id) == nullptr) {
    Frame& frame = AllocateFrame(context);
    const std::optional<CellQuery> sent_query = ShouldReadCell(page_id) ? std::optional(query) : std::nullopt;
    if (BeginLoad(frame, page_id, context.loop, Access::kNormal, sent_query))
      StartBatchedLoad(frame, sent_query, context.loop);
  }
  Frame* frame = FindFrame(page_id);
  if (frame != nullptr && frame->is_loading) {
    WaitForLoads({&page_id, 1}, context);
    frame = FindFrame(page_id);
  }
  if (IsBugInjected("stale_index") && frame != nullptr && LacksKey(*frame, page_id, query.key, context.loop) &&
      frame->pin_count == 0 && TryLatchExclusive(*frame, page_id)) {
    frames_.FreeFrame(*frame);
    return LoadLeaf(page_id, query, context);
  }
  // This also repeats a batched read that has failed, and reports the error.
  if (frame == nullptr || LacksKey(*frame, page_id, query.key, context.loop)) LoadPage(page_id, context);
}

void BufferPool::PrefetchLeaf(PageId page_id, const CellQuery& query, LoopIndex loop) {
  Frame* frame = FindFrame(page_id);
  // An upgrade in progress is not followed by another for a key that the frame has.
  if (frame != nullptr && (frame->is_loading || LacksKey(*frame, page_id, query.key, loop))) {
    frame = FindFrameToUpgrade(page_id, query, loop);
  }
  if (frame == nullptr) return StartPrefetch(page_id, query, loop, Access::kNormal);
  if (!LacksKey(*frame, page_id, query.key, loop) || frame->load != nullptr) return;
  RecordCellRequest(loop, CellOutcome::kUpgrade);
  StartUpgrade(page_id, loop,
               snapshots_.IsWriter() && ShouldReadCell(page_id) ? std::make_unique<OwnedCellQuery>(query) : nullptr);
}

std::shared_ptr<const Page> BufferPool::TryReadUncachedCell(PageId page_id, std::string_view key, Lsn snapshot,
                                                            const CallContext& context) {
  if (snapshots_.IsWriter() || FindFrame(page_id) != nullptr || !ShouldReadCell(page_id)) return nullptr;
  states_[context.loop].cell_read_count.Add(1);
  std::shared_ptr<const Page> page = TryReadInBatch(page_id, CellQuery{key}, context);
  if (page == nullptr) ThrowIfCancelled(context);
  if (page == nullptr || page->lsn > snapshot) return nullptr;
  RecordProbe("engine.uncached_cell_read");
  return page;
}

std::shared_ptr<Page> BufferPool::TryReadInBatch(PageId page_id, const std::optional<CellQuery>& query,
                                                 const CallContext& context) {
  // The read may outlive this call.
  struct Result {
    Page page;
    bool is_valid = false;
    Event finished;
  };
  const auto result = std::make_shared_for_overwrite<Result>();
  volume_.StartRead(page_id, query, snapshots_.GetLoadLsn(), result->page, [result](bool is_valid) {
    result->is_valid = is_valid;
    result->finished.Notify();
  });
  if (!WaitUnlessInterrupted(result->finished, context, context.deadline) || !result->is_valid) return nullptr;
  return {result, &result->page};
}

bool BufferPool::ShouldReadCell(PageId page_id) {
  const bool is_warming = !frames_.IsFull() && prefetch_count_.GetValue() < kMaxWarmingLoadCount;
  return !is_warming && !miss_filter_.RecordMiss(page_id);
}

void BufferPool::DiscardReplicaCell(PageId page_id) {
  if (snapshots_.IsWriter()) return;
  Frame* const frame = FindFrame(page_id);
  if (frame == nullptr || !frame->is_partial || !TryLatchExclusive(*frame, page_id)) return;
  // After a promotion, a commit may have changed the frame.
  frame->is_partial && !snapshots_.IsWriter() ? frames_.FreeFrame(*frame) : frame->UnlatchExclusive();
}

void BufferPool::StartUpgrade(PageId page_id, LoopIndex loop, std::unique_ptr<OwnedCellQuery> query) {
  if (!snapshots_.IsWriter()) {
    DiscardReplicaCell(page_id);
    return StartPrefetch(page_id, std::nullopt, loop, Access::kNormal);
  }
  if (prefetch_count_.GetValue() >= max_prefetch_count_) return;
  const auto cell_query = query == nullptr ? std::nullopt : std::optional(CellQuery{query->key, query->may_insert});
  Frame* const frame = TryBeginUpgrade(page_id, loop, cell_query).value_or(nullptr);
  if (frame == nullptr) return;
  prefetch_count_.Add(loop, 1);
  Spawn([this, frame, page_id, loop, cell_query, query = std::move(query)] {
    const bool reads_cell = !IsBugInjected("upgrade_without_pin") && frame->load.load()->key_hash;
    // Whoever needs the page repeats the read and reports its error.
    CompleteUpgrade(frame, page_id, {.loop = loop}, /*is_prefetch=*/true, reads_cell ? cell_query : std::nullopt)
        .IgnoreError();
    prefetch_count_.Add(loop, -1);
  });
}

std::optional<Frame*> BufferPool::TryBeginUpgrade(PageId page_id, LoopIndex loop,
                                                  const std::optional<CellQuery>& query) {
  Frame* const frame = FindFrame(page_id);
  if (frame == nullptr || !frame->is_partial) return nullptr;
  const SharedLatch latch = TryLatchShared(*frame, page_id, loop);
  if (!latch) return std::nullopt;
  if (IsBugInjected("upgrade_without_pin")) return frame;
  const std::unique_lock lock = frames_.GetTable().LockPage(page_id);
  if (!frame->is_partial || frame->load != nullptr) return nullptr;
  frame->load = new PageLoad(loop, Access::kNormal, IsOneKeyPage(latch.GetPage()) ? HashQueryKey(query) : std::nullopt);
  ++frame->pin_count;
  states_[loop].load_count.Add(1);
  return frame;
}

absl::Status BufferPool::UpgradeFrame(PageId page_id, const CallContext& context) {
  for (FiberBackoff backoff;; backoff.Wait()) {
    const std::optional<Frame*> frame = TryBeginUpgrade(page_id, context.loop);
    if (!frame) continue;
    return *frame == nullptr ? absl::OkStatus() : CompleteUpgrade(*frame, page_id, context, /*is_prefetch=*/false);
  }
}

absl::Status BufferPool::CompleteUpgrade(Frame* frame, PageId page_id, const CallContext& context, bool is_prefetch,
                                         const std::optional<CellQuery>& query) {
  absl::Status status;
  if (query) states_[context.loop].cell_read_count.Add(1);
  std::shared_ptr<Page> whole = is_prefetch ? TryReadInBatch(page_id, query, context) : nullptr;
  if (whole != nullptr && IsPartialPage(*whole)) {
    if (TryAddKey(*frame, page_id, *whole)) {
      EndUpgrade(*frame, page_id, /*has_timed_out=*/false);
      return status;
    }
    whole = TryReadInBatch(page_id, std::nullopt, context);
  }
  RecordProbe("engine.frame_upgraded");
  states_[context.loop].upgrade_count.Add(1);
  if (whole == nullptr) {
    whole = std::make_shared_for_overwrite<Page>();
    status = ReadLatestPage(page_id, *whole, context);
  }
  if (IsBugInjected("upgrade_without_pin")) frame = FindFrame(page_id);
  if (IsBugInjected("upgrade_without_pin") && (frame == nullptr || !frame->is_partial)) return status;
  if (status.ok()) {
    for (FiberBackoff backoff; !TryLatchExclusive(*frame, page_id);) backoff.Wait();
    if (whole->lsn > frame->page->lsn) {
      // Only a free page gets a record that bypasses its frame.
      ++frame->structure_version;
      frame->undo_chain = nullptr;
    } else {
      if (whole->lsn < frame->page->lsn) RecordProbe("engine.upgrade_merged");
      const bool is_merged = MergePartialPage(*frame->page, *whole) || IsBugInjected("upgrade_without_pin");
      HEXAD_CHECK(is_merged, "the partial frame of page {} of segment {} disagrees with the volume", page_id.index,
                  page_id.segment);
    }
    *frame->page = *whole;
    frame->is_partial = false;
    // Two transactions in flight need the page, and one of them has not run yet.
    if (is_prefetch) frame->ExpectChange();
    ObserveFrame(volume_, FrameEvent::kUpgraded, page_id, *frame->page);
    frame->UnlatchExclusive();
  }
  if (!IsBugInjected("upgrade_without_pin")) EndUpgrade(*frame, page_id, absl::IsDeadlineExceeded(status));
  return status;
}

bool BufferPool::TryAddKey(Frame& frame, PageId page_id, const Page& cell_page) {
  for (FiberBackoff backoff; !TryLatchExclusive(frame, page_id);) backoff.Wait();
  const bool is_added = cell_page.lsn <= frame.page->lsn && AddPartialKey(cell_page, *frame.page);
  if (is_added) {
    RecordProbe("engine.second_key_added");
    frame.ExpectChange();
    ObserveFrame(volume_, FrameEvent::kPartialFrameChanged, page_id, *frame.page);
  }
  frame.UnlatchExclusive();
  return is_added;
}

void BufferPool::EndUpgrade(Frame& frame, PageId page_id, bool has_timed_out) {
  std::unique_lock lock = frames_.GetTable().LockPage(page_id);
  const std::unique_ptr<PageLoad> load(frame.load.exchange(nullptr));
  lock.unlock();
  --frame.pin_count;
  NotifyWaiters(load->waiters, has_timed_out);
  if (load->needs_upgrade) StartRequestedUpgrade(page_id, nullptr, load->upgrade_waiters, load->loop);
}

}  // namespace hexad::engine
