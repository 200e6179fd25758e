#include "engine/cache/partial_frames.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/lsan_interface.h>
#endif

#include <algorithm>
#include <mutex>
#include <new>

#include "runtime/injected_bug.h"

namespace hexad::engine {
namespace {

// This fraction of the frames is used before the clock evicts any.
constexpr size_t kInitialShareDivisor = 12;
constexpr size_t kFramesPerSweep = 16;
// Further frames are used if a sweep meets more busy ones than this. The hand's round then outlasts most reads.
constexpr size_t kMaxBusyCount = kFramesPerSweep / 4;
constexpr size_t kMaxSweepCount = 256;
constexpr size_t kMinCommittedCountLimit = 1024;
constexpr size_t kPrefetchDistance = 4;

}  // namespace

PartialFrames::PartialFrames(std::span<Frame> frames, const MappedArray<PartialPageBlock>& blocks, PageTable& table,
                             ReaderSlots& reader_slots, SnapshotManager& snapshots, LoopRegistry& loops)
    : frames_(frames),
      blocks_(blocks),
      batch_count_(std::clamp<size_t>(frames.size() / 512, 1, 256)),
      table_(table),
      reader_slots_(reader_slots),
      snapshots_(snapshots),
      loops_(loops) {
#ifdef __SANITIZE_ADDRESS__
  // Only the frames point to the pages on the heap, and the leak check does not scan mapped memory.
  __lsan_register_root_region(frames_.data(), frames_.size_bytes());
#endif
}

PartialFrames::~PartialFrames() {
  for (Frame& frame : GetInitializedFrames()) FreeHeapPage(frame);
#ifdef __SANITIZE_ADDRESS__
  __lsan_unregister_root_region(frames_.data(), frames_.size_bytes());
#endif
}

size_t PartialFrames::CountUndurableFrames() {
  if (initialized_count_.load(std::memory_order_relaxed) < frames_.size() / 2) return 0;
  const Lsn durable_lsn = snapshots_.GetLoadLsn();
  size_t undurable_count = 0;
  for (LoopIndex loop = 0; loop < loops_.GetCount(); ++loop) {
    const LoopState& state = states_[loop];
    if (state.last_commit_lsn.load(std::memory_order_relaxed) <= durable_lsn) continue;
    undurable_count += state.committed_count.load(std::memory_order_relaxed);
  }
  return undurable_count;
}

Frame* PartialFrames::TryAllocateFrame(LoopIndex loop) {
  EvictDurableFrames(loop);
  if (is_heap_full_.load(std::memory_order_relaxed)) SweepFrames(loop, /*is_forced=*/true);
  std::vector<Frame*>& frames = states_[loop].free_frames;
  if (frames.empty()) RefillFreeFrames(loop);
  if (frames.empty()) return nullptr;
  Frame* const frame = frames.back();
  frames.pop_back();
  if (!frames.empty()) PrefetchLineToWrite(frames.back());
  return frame;
}

void PartialFrames::FreeFrame(Frame& frame, LoopIndex loop) {
  frame.ClearState();
  FreeHeapPage(frame);
  std::vector<Frame*>& frames = states_[loop].free_frames;
  frames.push_back(&frame);
  if (frames.size() < 4 * batch_count_) return;
  const std::scoped_lock lock(lock_);
  for (; frames.size() > 2 * batch_count_; frames.pop_back()) free_frames_.push_back(frames.back());
}

void PartialFrames::FreeFrame(Frame& frame) {
  frame.ClearState();
  FreeHeapPage(frame);
  const std::scoped_lock lock(lock_);
  free_frames_.push_back(&frame);
}

bool PartialFrames::TryEvictFrame(Frame& frame, LoopIndex loop) {
  return TryEvictFrame(frame, snapshots_.GetLoadLsn(), loop);
}

bool PartialFrames::TryEvictFrame(Frame& frame, Lsn durable_lsn, LoopIndex loop) {
  const auto is_evictable = [&] {
    return (frame.load == nullptr || IsBugInjected("upgrade_without_pin")) && frame.commit_lsn.load() <= durable_lsn;
  };
  if (!is_evictable() || !frame.TryLatchExclusive(reader_slots_)) return false;
  // A load joins the frame under this lock, without the latch.
  std::unique_lock lock = table_.LockPage(frame.GetPageId());
  if (!is_evictable()) {
    frame.UnlatchExclusive();
    return false;
  }
  if (IsBugInjected("upgrade_without_pin")) {
    for (PageLoad* load = frame.load.exchange(nullptr); load != nullptr; load = load->next) load->is_superseded = true;
  }
  table_.RemoveFrame(frame);
  lock.unlock();
  FreeFrame(frame, loop);
  return true;
}

void PartialFrames::StorePage(Frame& frame, const Page& page) {
  const size_t page_bytes = GetPartialPageBytes(page);
  page_bytes <= sizeof(PartialPageBlock) ? CopyPage(page, *frame.page) : MoveToHeap(frame, page, page_bytes);
}

void PartialFrames::ReserveBytes(Frame& frame, size_t added_bytes) {
  const size_t page_bytes = std::min(GetPartialPageBytes(*frame.page) + added_bytes, kPageBytes);
  if (page_bytes > sizeof(PartialPageBlock) && page_bytes > GetHeapBytes(frame)) {
    MoveToHeap(frame, *frame.page, page_bytes);
  }
}

void PartialFrames::PrepareChange(Frame& frame, size_t added_bytes, LoopIndex loop) {
  ReserveBytes(frame, added_bytes);
  const uint8_t awaited_count = frame.awaited_change_count.load(std::memory_order_relaxed);
  frame.awaited_change_count.store(awaited_count > 0 ? awaited_count - 1 : 0, std::memory_order_relaxed);
  if (awaited_count <= 1) frame.usage.store(0, std::memory_order_relaxed);
  states_[loop].committed_frames.emplace_back(&frame, frame.commit_lsn.load(std::memory_order_relaxed));
}

void PartialFrames::FinishCommit(LoopIndex loop) {
  LoopState& state = states_[loop];
  if (state.committed_frames.empty()) return;
  state.last_commit_lsn.store(state.committed_frames.back().second, std::memory_order_relaxed);
  // Normally the next allocation evicts them.
  if (state.committed_frames.size() >= 2 * state.undurable_count + kMinCommittedCountLimit) {
    EvictDurableFrames(loop);
    state.undurable_count = state.committed_frames.size();
  }
  state.committed_count.store(state.committed_frames.size(), std::memory_order_relaxed);
}

// While the page is on the heap, the block holds its size.
size_t PartialFrames::GetHeapBytes(const Frame& frame) const {
  const PartialPageBlock& block = GetBlock(frame);
  if (static_cast<const void*>(frame.page) == &block) return 0;
  size_t heap_bytes = 0;
  std::memcpy(&heap_bytes, &block, sizeof heap_bytes);
  return heap_bytes;
}

void PartialFrames::MoveToHeap(Frame& frame, const Page& page, size_t heap_bytes) {
  // Most changes then fit.
  heap_bytes += kCacheLineBytes;
  auto* const heap_page = static_cast<Page*>(::operator new(heap_bytes));
  CopyPage(page, *heap_page);
  FreeHeapPage(frame);
  frame.page = heap_page;
  std::memcpy(&GetBlock(frame), &heap_bytes, sizeof heap_bytes);
  const bool is_full = (heap_bytes_ += heap_bytes) > frames_.size() * kFrameBytes;
  if (is_full != is_heap_full_.load(std::memory_order_relaxed)) is_heap_full_ = is_full;
}

void PartialFrames::FreeHeapPage(Frame& frame) {
  const size_t heap_bytes = GetHeapBytes(frame);
  if (heap_bytes == 0) return;
  ::operator delete(frame.page);
  frame.page = reinterpret_cast<Page*>(&GetBlock(frame));
  heap_bytes_ -= heap_bytes;
  if (is_heap_full_ && heap_bytes_ <= frames_.size() * kFrameBytes) is_heap_full_ = false;
}

// An entry's frame may have passed to another page, whose eviction is as safe.
void PartialFrames::EvictDurableFrames(LoopIndex loop) {
  LoopState& state = states_[loop];
  std::deque<std::pair<Frame*, Lsn>>& queue = state.committed_frames;
  if (queue.empty()) return;
  const Lsn durable_lsn = snapshots_.GetLoadLsn();
  if (queue.front().second > durable_lsn) return;
  for (; !queue.empty() && queue.front().second <= durable_lsn; queue.pop_front()) {
    if (queue.size() > 2 * kPrefetchDistance) {
      PrefetchLineToWrite(queue[2 * kPrefetchDistance].first);
      PrefetchLine(&GetBlock(*queue[2 * kPrefetchDistance].first));
      table_.PrefetchBucketToWrite(queue[kPrefetchDistance].first->GetPageId());
    }
    Frame& frame = *queue.front().first;
    if (frame.usage.load(std::memory_order_relaxed) == 0) TryEvictFrame(frame, durable_lsn, loop);
  }
  state.committed_count.store(queue.size(), std::memory_order_relaxed);
}

void PartialFrames::RefillFreeFrames(LoopIndex loop) {
  std::vector<Frame*>& frames = states_[loop].free_frames;
  for (size_t sweep_count = 0; frames.empty() && sweep_count < kMaxSweepCount; ++sweep_count) {
    {
      const std::scoped_lock lock(lock_);
      for (; !free_frames_.empty() && frames.size() < batch_count_; free_frames_.pop_back()) {
        frames.push_back(free_frames_.back());
      }
    }
    if (!frames.empty()) return;
    const size_t initialized_count = initialized_count_;
    if (initialized_count < frames_.size() / kInitialShareDivisor ||
        SweepFrames(loop, /*is_forced=*/initialized_count == frames_.size()) > kMaxBusyCount) {
      InitializeFrames(frames);
    }
  }
}

void PartialFrames::InitializeFrames(std::vector<Frame*>& frames) {
  const std::scoped_lock lock(lock_);
  const size_t end_index = std::min(frames_.size(), initialized_count_ + batch_count_);
  for (size_t index = initialized_count_; index < end_index; ++index) {
    frames.push_back(new (&frames_[index]) Frame{.page = reinterpret_cast<Page*>(&blocks_[index]), .is_partial = true});
  }
  initialized_count_ = end_index;
}

size_t PartialFrames::SweepFrames(LoopIndex loop, bool is_forced) {
  const std::span<Frame> frames = GetInitializedFrames();
  const Lsn durable_lsn = snapshots_.GetLoadLsn();
  size_t busy_count = 0;
  size_t index = clock_hand_.fetch_add(kFramesPerSweep, std::memory_order_relaxed) % frames.size();
  for (size_t step = 0; step < kFramesPerSweep; ++step, index = index + 1 == frames.size() ? 0 : index + 1) {
    Frame& frame = frames[index];
    const bool awaits_change = !is_forced && frame.awaited_change_count.load(std::memory_order_relaxed) > 0;
    const uint8_t usage = frame.usage.load(std::memory_order_relaxed);
    if (usage > 0 && !awaits_change) {
      frame.usage.store(usage - 1, std::memory_order_relaxed);
    } else if (awaits_change || !TryEvictFrame(frame, durable_lsn, loop)) {
      ++busy_count;
    }
  }
  return busy_count;
}

}  // namespace hexad::engine
