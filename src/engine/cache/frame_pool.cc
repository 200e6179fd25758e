#include "engine/cache/frame_pool.h"

#include <algorithm>
#include <new>

namespace hexad::engine {
namespace {

// Scanned pages may keep this fraction of the frames, which covers the read-ahead of concurrent scans.
constexpr size_t kScanShareDivisor = 16;

// While inner nodes leave the other pages their minimum share, only one in this many passes of the clock ages them,
// unless nothing else can be evicted. A miss of one costs a whole page and a further round of reads, and one of a leaf
// only a cell.
constexpr size_t kInnerAgingPeriod = 16;

// The first touch of a huge page can take milliseconds in a virtual machine. So while the cache grows, a background
// loop keeps as many touched frames free as are in use, within these bounds.
constexpr size_t kMinPrefaultedFrameCount = 2048;
constexpr size_t kMaxPrefaultedFrameCount = 32768;
constexpr size_t kFramesPerPrefault = 256;

// A partial frame takes 1/32 of the memory of another, so together they take up to 3/8 of the cache's size.
constexpr size_t kPartialFramesPerFrame = 12;
constexpr size_t kMaxPartialFrameCount = size_t{1} << 19;

size_t CountPartialFrames(size_t frame_count) {
  return std::min(frame_count * kPartialFramesPerFrame, kMaxPartialFrameCount);
}

}  // namespace

FramePool::FramePool(Environment& environment, size_t frame_count, SnapshotManager& snapshots, LoopRegistry& loops)
    : frame_count_(frame_count),
      batch_frame_count_(std::clamp<size_t>(frame_count / 1024, 1, 32)),
      snapshots_(snapshots),
      frames_(frame_count + CountPartialFrames(frame_count)),
      pages_(frame_count + 1),
      partial_blocks_(CountPartialFrames(frame_count)),
      table_(frames_, pages_, partial_blocks_, frame_count, frame_count + CountPartialFrames(frame_count)),
      reader_slots_(loops),
      partial_frames_({&frames_[frame_count], CountPartialFrames(frame_count)}, partial_blocks_, table_, reader_slots_,
                      snapshots, loops),
      prefault_loop_(frame_count >= kMinPrefaultedFrameCount ? &environment.CreateEventLoop("engine-prefault")
                                                             : nullptr) {}

Frame* FramePool::TryAllocateFrame(LoopIndex loop) {
  std::vector<Frame*>& frames = loop_frames_[loop];
  if (frames.empty()) TakeFreeFrames(frames);
  if (!frames.empty()) {
    Frame* const frame = frames.back();
    frames.pop_back();
    // Takes the page fault, if any, before a commit uses the frame under other latches.
    frame->page->lsn = {};
    return frame;
  }
  if (!IsFull()) is_full_ = true;
  while (Frame* const frame = PopScannedFrame()) {
    if (frame->usage.load(std::memory_order_relaxed) == 0 && TryEvictPage(*frame)) return frame;
  }
  constexpr size_t kSweepCount = Frame::kInnerUsage + 1;
  const bool spares_inner_nodes = GetInnerNodeCount() + frame_count_ / kLeafShareDivisor < frame_count_;
  for (size_t step = 0; step < 2 * kSweepCount * frame_count_; ++step) {
    const size_t position = clock_hand_.fetch_add(1, std::memory_order_relaxed);
    Frame& frame = frames_[position % frame_count_];
    if (spares_inner_nodes && step < kSweepCount * frame_count_ && position / frame_count_ % kInnerAgingPeriod != 0 &&
        frame.is_inner_node.load(std::memory_order_relaxed)) {
      continue;
    }
    if (const uint8_t usage = frame.usage.load(std::memory_order_relaxed); usage > 0) {
      frame.usage.store(usage - 1, std::memory_order_relaxed);
    } else if (TryEvictPage(frame)) {
      return &frame;
    }
  }
  return nullptr;
}

void FramePool::FreeFrame(Frame& frame) {
  const bool has_page = frame.GetPageId() != kReservedPage;
  if (has_page) table_.RemoveFrame(frame);
  if (frame.is_partial) return partial_frames_.FreeFrame(frame);
  if (has_page) ResetFrame(frame);
  const std::scoped_lock lock(lock_);
  free_frames_.push_back(&frame);
  if (free_frames_.size() > frame_count_ / 2) is_full_ = false;
}

void FramePool::AddScannedFrame(Frame& frame) {
  const std::scoped_lock lock(lock_);
  if (scanned_frames_.size() == frame_count_) scanned_frames_.pop_front();
  scanned_frames_.push_back(&frame);
}

void FramePool::TakeFreeFrames(std::vector<Frame*>& frames) {
  std::unique_lock lock(lock_);
  for (; !free_frames_.empty() && frames.size() < batch_frame_count_; free_frames_.pop_back()) {
    frames.push_back(free_frames_.back());
  }
  if (frames.empty() && initialized_frame_count_ < frame_count_) frames.push_back(&InitializeFrame());
  if (prefault_loop_ != nullptr && ShouldPrefault() && !std::exchange(is_prefaulting_, true)) {
    lock.unlock();
    prefault_loop_->Post([this] { PrefaultFrames(); });
  }
}

void FramePool::SetInnerNode(Frame& frame, bool is_inner_node) {
  if (frame.is_inner_node.load(std::memory_order_relaxed) == is_inner_node) return;
  frame.is_inner_node.store(is_inner_node, std::memory_order_relaxed);
  is_inner_node ? ++inner_node_count_ : --inner_node_count_;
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
  table_.RemoveFrame(frame);
  ResetFrame(frame);
  return true;
}

void FramePool::ResetFrame(Frame& frame) {
  frame.ClearState();
  SetInnerNode(frame, false);
}

}  // namespace hexad::engine
