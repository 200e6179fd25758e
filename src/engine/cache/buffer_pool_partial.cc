// The part of BufferPool that ends the loads of partial frames: it adds a cell, or upgrades to the whole page.
#include <algorithm>

#include "engine/cache/buffer_pool.h"
#include "engine/cache/frame_observer.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

size_t CountWords(const Page& partial_page) {
  return (GetPartialPageBytes(partial_page) + sizeof(uint64_t) - 1) / sizeof(uint64_t);
}

void PrefetchLoad(const PageLoad& load) {
  PrefetchBytes<PrefetchLineToWrite>({reinterpret_cast<const char*>(&load), sizeof load});
}

// Needs PageTable::LockPage.
void UnlinkLoad(PageLoad& load) {
  PageLoad* previous = load.frame->load.load(std::memory_order_relaxed);
  if (previous == &load) return load.frame->load.store(load.next, std::memory_order_release);
  while (previous->next != &load) previous = previous->next;
  previous->next = load.next;
}

// For a load that no frame refers to.
void EndLoad(PageLoad& load, bool has_timed_out = false) {
  const std::unique_ptr<PageLoad> owner(&load);
  NotifyWaiters(load.waiters, has_timed_out);
}

}  // namespace

void BufferPool::ReceiveCell(PageLoad& load, bool is_valid, LoopIndex loop) {
  LoopState& state = states_[loop];
  cell_load_count_.Add(loop, -1);
  const Page& page = *state.result_page;
  if (is_valid && IsPartialPage(page)) {
    const double size_in_frames = static_cast<double>(GetPartialPageBytes(page)) / PartialFrames::kFrameBytes;
    RecordCellRequest(loop, {.partial_count = std::max(1., size_in_frames)});
    PrefetchLoad(load);
    if (state.arrived_loads.empty()) EventLoop::GetCurrent()->Post([this, loop] { StoreArrivedCells(loop); });
    state.arrived_loads.push_back(&load);
    const size_t offset = state.arrived_pages.size();
    state.arrived_pages.resize(offset + CountWords(page));
    CopyPage(page, reinterpret_cast<Page&>(state.arrived_pages[offset]));
    return;
  }
  if (is_valid) {
    RecordCellRequest(loop, {.whole_count = 1});
    load.whole_frame = frames_.TryAllocateFrame(loop);
    if (load.whole_frame != nullptr) *load.whole_frame->page = page;
  }
  load.whole_frame != nullptr ? void(FinishPageLoad(load, is_valid)) : AbandonPartialLoad(load, false);
}

void BufferPool::StoreArrivedCells(LoopIndex loop) {
  // The processor cache misses of different cells overlap.
  constexpr size_t kPrefetchDistance = 6;
  LoopState& state = states_[loop];
  std::vector<PageLoad*>& loads = state.arrived_loads;
  const uint64_t* words = state.arrived_pages.data();
  for (size_t index = 0; index < loads.size() + kPrefetchDistance; ++index) {
    if (index + kPrefetchDistance < loads.size()) PrefetchLoad(*loads[index + kPrefetchDistance]);
    if (index < loads.size()) {
      frames_.GetTable().PrefetchBucketToWrite(loads[index]->page_id);
      frames_.PrefetchFrame(loads[index]->frame);
      PrefetchCell(reinterpret_cast<const char*>(&frames_.GetPage(*loads[index]->frame)));
    }
    if (index < kPrefetchDistance) continue;
    PageLoad*& load = loads[index - kPrefetchDistance];
    const auto& page = reinterpret_cast<const Page&>(*words);
    const uint64_t* const first_word = std::exchange(words, words + CountWords(page));
    if (TryStoreCell(*load, page)) {
      if (!load->waiters.empty()) PrefetchLineToWrite(load->waiters.front().get());
      continue;
    }
    Spawn([this, load = std::exchange(load, nullptr), copy = std::vector(first_word, words)] {
      for (FiberBackoff backoff; !TryStoreCell(*load, reinterpret_cast<const Page&>(copy.front()));) backoff.Wait();
      EndLoad(*load);
    });
  }
  for (PageLoad* const load : loads) {
    if (load != nullptr) EndLoad(*load);
  }
  loads.clear();
  state.arrived_pages.clear();
}

std::unique_lock<SpinLock> BufferPool::TryLatchForResult(PageLoad& load) {
  std::unique_lock lock = frames_.GetTable().LockPage(load.page_id);
  if (load.is_superseded || load.frame->is_loading) return lock;
  // The latch precedes the lock.
  lock.unlock();
  if (!TryLatchExclusive(*load.frame, load.page_id)) return lock;
  lock.lock();
  if (load.is_superseded) load.frame->UnlatchExclusive();
  return lock;
}

bool BufferPool::TryStoreCell(PageLoad& load, const Page& cell_page) {
  const std::unique_lock lock = TryLatchForResult(load);
  if (!lock || load.is_superseded) return lock.owns_lock();
  Frame& frame = *load.frame;
  PartialFrames& partial_frames = frames_.GetPartialFrames();
  UnlinkLoad(load);
  bool is_stored = true;
  if (frame.is_loading) {
    const auto is_newer = [&](const auto& pending) { return pending.first.lsn > cell_page.lsn; };
    if (load.is_stale || std::ranges::any_of(load.pending_records, is_newer)) {
      RecordProbe("engine.load_discarded");
      frames_.FreeFrame(frame);
      return true;
    }
    RecordProbe("engine.partial_frame");
    partial_frames.StorePage(frame, cell_page);
    frame.is_loading.store(false, std::memory_order_relaxed);
  } else {
    partial_frames.ReserveBytes(frame, GetPartialPageBytes(cell_page) - offsetof(Page, payload) - kSlotArrayOffset);
    // Otherwise whoever needs the key reads the whole page.
    is_stored = AddPartialKey(cell_page, *frame.page);
    RecordProbe(is_stored ? "engine.partial_key_added" : "engine.partial_key_refused");
  }
  if (!load.is_on_replica) ObserveFrame(volume_, FrameEvent::kLoaded, load.page_id, *frame.page);
  is_stored&& load.is_for_change && !load.is_on_replica ? frame.ExpectChange() : frame.RaiseUsage(Frame::kLeafUsage);
  frame.UnlatchExclusive();
  return true;
}

bool BufferPool::TryUpgradeFrame(PageLoad& load) {
  std::unique_lock lock = TryLatchForResult(load);
  if (!lock) return false;
  Frame& whole = *load.whole_frame;
  if (load.is_superseded) {
    lock.unlock();
    frames_.FreeFrame(whole);
    EndLoad(load);
    return true;
  }
  Frame& partial = *load.frame;
  const PageId page_id = load.page_id;
  if (!partial.is_loading) {
    RecordProbe("engine.frame_upgraded");
    states_[load.loop].upgrade_count.Add(1);
    // Otherwise the page is free, since only such a page gets a record that bypasses its frame.
    if (whole.page->lsn <= partial.page->lsn) {
      if (whole.page->lsn < partial.page->lsn) RecordProbe("engine.upgrade_merged");
      const bool is_merged = MergePartialPage(*partial.page, *whole.page);
      HEXAD_CHECK(is_merged, "the partial frame of page {} of segment {} disagrees with the volume", page_id.index,
                  page_id.segment);
      whole.undo_chain = partial.undo_chain;
    }
    whole.commit_lsn = partial.commit_lsn.load();
    load.is_for_change |= partial.awaited_change_count > 0;
    ObserveFrame(volume_, FrameEvent::kUpgraded, page_id, *whole.page);
  }
  for (PageLoad* other = partial.load.exchange(nullptr); other != nullptr; other = other->next) {
    if (other == &load) continue;
    RecordProbe("engine.load_superseded");
    other->is_superseded = true;
    load.is_for_change |= other->is_for_change;
    load.waiters.insert(load.waiters.end(), other->waiters.begin(), other->waiters.end());
    other->waiters.clear();
  }
  load.next = nullptr;
  whole.is_loading = true;
  whole.load = &load;
  frames_.GetTable().ReplaceFrame(partial, whole);
  lock.unlock();
  frames_.GetPartialFrames().FreeFrame(partial, load.loop);
  FinishLoad(whole, /*is_valid=*/true);
  return true;
}

void BufferPool::AbandonPartialLoad(PageLoad& load, bool has_timed_out) {
  RecordProbe("engine.load_discarded");
  std::unique_lock lock = frames_.GetTable().LockPage(load.page_id);
  if (!load.is_superseded) {
    UnlinkLoad(load);
    if (load.frame->is_loading && load.frame->load == nullptr) frames_.FreeFrame(*load.frame);
  }
  lock.unlock();
  if (load.whole_frame != nullptr) frames_.FreeFrame(*load.whole_frame);
  EndLoad(load, has_timed_out);
}

bool BufferPool::FinishPageLoad(PageLoad& load, bool is_valid, bool has_timed_out) {
  if (load.whole_frame == nullptr) return FinishLoad(*load.frame, is_valid, has_timed_out);
  if (!is_valid) {
    AbandonPartialLoad(load, has_timed_out);
  } else if (!TryUpgradeFrame(load)) {
    Spawn([this, &load] {
      for (FiberBackoff backoff; !TryUpgradeFrame(load);) backoff.Wait();
    });
  }
  return true;
}

}  // namespace hexad::engine
