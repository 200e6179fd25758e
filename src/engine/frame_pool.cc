#include "engine/frame_pool.h"

#include <new>

namespace hexad::engine {
namespace {

// Scanned pages may keep this fraction of the frames, which covers the read-ahead of concurrent scans.
constexpr size_t kScanShareDivisor = 16;

}  // namespace

FramePool::FramePool(size_t frame_count, SnapshotManager& snapshots, LoopRegistry& loops)
    : frame_count_(frame_count),
      snapshots_(snapshots),
      frames_(frame_count),
      pages_(frame_count),
      table_(frames_, pages_, frame_count),
      reader_slots_(loops) {}

Frame* FramePool::TryAllocateFrame() {
  if (Frame* const frame = PopFreeFrame()) {
    // Takes the page fault, if any, before a commit uses the frame under other latches.
    frame->page->lsn = {};
    return frame;
  }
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
}

void FramePool::AddScannedFrame(Frame& frame) {
  const std::scoped_lock lock(lock_);
  if (scanned_frames_.size() == frame_count_) scanned_frames_.pop_front();
  scanned_frames_.push_back(&frame);
}

Frame* FramePool::PopFreeFrame() {
  const std::scoped_lock lock(lock_);
  if (!free_frames_.empty()) {
    Frame* const frame = free_frames_.back();
    free_frames_.pop_back();
    return frame;
  }
  const size_t index = initialized_frame_count_;
  if (index == frame_count_) return nullptr;
  auto* const frame = new (&frames_[index]) Frame{.page = &pages_[index]};
  ++initialized_frame_count_;
  return frame;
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
  frame.usage.store(0, std::memory_order_relaxed);
}

}  // namespace hexad::engine
