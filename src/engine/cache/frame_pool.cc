#include "engine/cache/frame_pool.h"

#include <algorithm>
#include <bit>
#include <new>

#include "absl/container/inlined_vector.h"
#include "protocol/partial_page.h"

namespace hexad::engine {
namespace {

// Scanned pages may keep this fraction of the frames, which covers the read-ahead of concurrent scans.
constexpr size_t kScanShareDivisor = 16;

// The first touch of a huge page can take milliseconds in a virtual machine. So while the cache grows, a background
// loop keeps as many touched frames free as are in use, within these bounds.
constexpr size_t kMinPrefaultedFrameCount = 2048;
constexpr size_t kMaxPrefaultedFrameCount = 32768;
constexpr size_t kFramesPerPrefault = 256;

}  // namespace

FramePool::FramePool(Environment& environment, size_t frame_count, SnapshotManager& snapshots, LoopRegistry& loops)
    : frame_count_(frame_count),
      snapshots_(snapshots),
      frames_(frame_count),
      pages_(frame_count),
      table_(frames_, pages_, frame_count),
      reader_slots_(loops),
      prefault_loop_(frame_count >= kMinPrefaultedFrameCount ? &environment.CreateEventLoop("engine-prefault")
                                                             : nullptr) {}

Frame* FramePool::TryAllocateFrame() {
  if (Frame* const frame = PopFreeFrame()) {
    // Takes the page fault, if any, before a commit uses the frame under other latches.
    frame->page->lsn = {};
    return frame;
  }
  if (!IsFull()) is_full_ = true;
  ReclaimPartialFrames();
  if (Frame* const frame = PopFreeFrame()) return frame;
  while (Frame* const frame = PopScannedFrame()) {
    if (frame->usage.load(std::memory_order_relaxed) == 0 && TryEvictPage(*frame)) return frame;
  }
  for (size_t step = 0; step < (Frame::kInnerUsage + 1) * frame_count_; ++step) {
    Frame& frame = frames_[clock_hand_.fetch_add(1, std::memory_order_relaxed) % frame_count_];
    if (const uint8_t usage = frame.usage.load(std::memory_order_relaxed); usage > 0) {
      frame.usage.store(usage - 1, std::memory_order_relaxed);
    } else if (TryEvictPage(frame)) {
      return &frame;
    }
  }
  return nullptr;
}

void FramePool::FreeFrame(Frame& frame) {
  if (frame.GetPageId() != kReservedPage) RemovePage(frame);
  const std::scoped_lock lock(lock_);
  free_frames_.push_back(&frame);
  if (free_frames_.size() > frame_count_ / 2) is_full_ = false;
}

void FramePool::AddScannedFrame(Frame& frame) {
  const std::scoped_lock lock(lock_);
  if (scanned_frames_.size() == frame_count_) scanned_frames_.pop_front();
  scanned_frames_.push_back(&frame);
}

void FramePool::AddCommittedPartialFrame(Frame& frame) {
  frame.usage.store(0, std::memory_order_relaxed);
  const std::scoped_lock lock(lock_);
  if (committed_partial_frames_.size() == frame_count_) committed_partial_frames_.pop_front();
  committed_partial_frames_.push_back({&frame, frame.commit_lsn.load(std::memory_order_relaxed)});
}

size_t FramePool::ReclaimPartialFrames() {
  constexpr size_t kMaxReclaimedCount = 64;
  const Lsn durable_lsn = snapshots_.GetLoadLsn();
  absl::InlinedVector<Frame*, kMaxReclaimedCount> frames;
  std::unique_lock lock(lock_);
  std::deque<CommittedFrame>& queue = committed_partial_frames_;
  const auto is_durable = [&](const CommittedFrame& entry) { return entry.commit_lsn <= durable_lsn; };
  for (; !queue.empty() && is_durable(queue.front()) && frames.size() < kMaxReclaimedCount; queue.pop_front()) {
    frames.push_back(queue.front().frame);
  }
  // Concurrent commits enter the queue slightly out of order, which makes this an estimate.
  size_t durable_count = 0;
  for (size_t step = std::bit_floor(queue.size()); step > 0 && frames.size() == kMaxReclaimedCount; step /= 2) {
    if (durable_count + step <= queue.size() && is_durable(queue[durable_count + step - 1])) durable_count += step;
  }
  const size_t undurable_count = queue.size() - durable_count;
  lock.unlock();

  for (const Frame* const frame : frames) PrefetchFrame(frame);
  const auto freed_end = std::remove_if(frames.begin(), frames.end(), [this](Frame* frame) {
    return !frame->is_partial || frame->usage.load(std::memory_order_relaxed) > 0 || !TryEvictPage(*frame);
  });
  if (freed_end != frames.begin()) {
    lock.lock();
    free_frames_.insert(free_frames_.end(), frames.begin(), freed_end);
  }
  return undurable_count;
}

Frame* FramePool::PopFreeFrame() {
  std::unique_lock lock(lock_);
  Frame* frame = nullptr;
  if (!free_frames_.empty()) {
    frame = free_frames_.back();
    free_frames_.pop_back();
  } else if (initialized_frame_count_ < frame_count_) {
    frame = &InitializeFrame();
  }
  if (prefault_loop_ != nullptr && ShouldPrefault() && !std::exchange(is_prefaulting_, true)) {
    lock.unlock();
    prefault_loop_->Post([this] { PrefaultFrames(); });
  }
  return frame;
}

Frame& FramePool::InitializeFrame() {
  const size_t index = initialized_frame_count_;
  auto* const frame = new (&frames_[index]) Frame{.page = &pages_[index]};
  ++initialized_frame_count_;
  return *frame;
}

bool FramePool::ShouldPrefault() const {
  const size_t used_count = initialized_frame_count_ - free_frames_.size();
  return initialized_frame_count_ < frame_count_ &&
         free_frames_.size() < std::clamp(used_count, kMinPrefaultedFrameCount, kMaxPrefaultedFrameCount);
}

void FramePool::PrefaultFrames() {
  std::vector<Frame*> frames;
  std::unique_lock lock(lock_);
  while (ShouldPrefault()) {
    frames.clear();
    while (frames.size() < kFramesPerPrefault && initialized_frame_count_ < frame_count_) {
      frames.push_back(&InitializeFrame());
    }
    lock.unlock();
    for (Frame* const frame : frames) *frame->page = {};
    lock.lock();
    free_frames_.insert(free_frames_.end(), frames.begin(), frames.end());
  }
  is_prefaulting_ = false;
}

Frame* FramePool::PopScannedFrame() {
  const std::scoped_lock lock(lock_);
  if (scanned_frames_.size() <= frame_count_ / kScanShareDivisor) return nullptr;
  Frame* const frame = scanned_frames_.front();
  scanned_frames_.pop_front();
  return frame;
}

bool FramePool::TryEvictPage(Frame& frame) {
  const auto is_evictable = [&] { return frame.pin_count == 0 && frame.commit_lsn.load() <= snapshots_.GetLoadLsn(); };
  if (!is_evictable() || !frame.TryLatchExclusive(reader_slots_)) return false;
  if (!is_evictable()) {
    frame.UnlatchExclusive();
    return false;
  }
  RemovePage(frame);
  return true;
}

void FramePool::RemovePage(Frame& frame) {
  table_.RemoveFrame(frame);
  ++frame.structure_version;
  frame.commit_lsn = Lsn();
  frame.undo_chain = nullptr;
  if (frame.is_partial.exchange(false)) ClearPartialMark(*frame.page);
  frame.usage.store(0, std::memory_order_relaxed);
}

}  // namespace hexad::engine
