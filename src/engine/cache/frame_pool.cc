#include "engine/cache/frame_pool.h"

#include <algorithm>
#include <new>

#include "protocol/partial_page.h"

namespace hexad::engine {
namespace {

// Scanned pages may keep this fraction of the frames, which covers the read-ahead of concurrent scans.
constexpr size_t kScanShareDivisor = 16;

// While inner nodes take under half of the frames, only one in this many passes of the clock ages them, unless nothing
// else can be evicted. A miss of one costs every transaction below it a further round of reads.
constexpr size_t kInnerAgingPeriod = 16;

// The first touch of a huge page can take milliseconds in a virtual machine. So while the cache grows, a background
// loop keeps as many touched frames free as are in use, within these bounds.
constexpr size_t kMinPrefaultedFrameCount = 2048;
constexpr size_t kMaxPrefaultedFrameCount = 32768;
constexpr size_t kFramesPerPrefault = 256;

// Partial frames that await durability are compacted once they are over this fraction of the frames.
constexpr size_t kUndurableShareDivisor = 16;
// The frames that this frees stay with their loops, up to this many for each, and this fraction of all.
constexpr size_t kMaxLoopFrameCount = 64;
constexpr size_t kLoopShareDivisor = 16;
constexpr size_t kMaxCompactFrameCount = size_t{1} << 19;

size_t CountCompactFrames(size_t frame_count) {
  return std::min(frame_count * CompactFrames::kCountPerFrame, kMaxCompactFrameCount);
}

}  // namespace

FramePool::FramePool(Environment& environment, size_t frame_count, SnapshotManager& snapshots, LoopRegistry& loops)
    : frame_count_(frame_count),
      batch_frame_count_(std::clamp<size_t>(frame_count / 1024, 1, 32)),
      snapshots_(snapshots),
      loops_(loops),
      frames_(frame_count + CountCompactFrames(frame_count)),
      pages_(frame_count + 1),
      table_(frames_, pages_, frame_count, frame_count + CountCompactFrames(frame_count)),
      compact_frames_(frames_, frame_count, CountCompactFrames(frame_count), table_, snapshots),
      reader_slots_(loops),
      prefault_loop_(frame_count >= kMinPrefaultedFrameCount ? &environment.CreateEventLoop("engine-prefault")
                                                             : nullptr) {}

Frame* FramePool::TryAllocateFrame(LoopIndex loop) {
  std::vector<Frame*>& frames = loop_frames_[loop];
  if (frames.empty()) TakeFreeFrames(frames);
  if (frames.empty()) ReclaimPartialFrames(frames, loop);
  if (!frames.empty()) {
    Frame* const frame = frames.back();
    frames.pop_back();
    // Takes the page fault, if any, before a commit uses the frame under other latches.
    frame->page->lsn = {};
    return frame;
  }
  while (Frame* const frame = PopScannedFrame()) {
    if (frame->usage.load(std::memory_order_relaxed) == 0 && TryEvictPage(*frame, loop)) return frame;
  }
  constexpr size_t kSweepCount = Frame::kInnerUsage + 1;
  const bool spares_inner_nodes = GetInnerNodeCount() < frame_count_ / 2;
  for (size_t step = 0; step < 2 * kSweepCount * frame_count_; ++step) {
    const size_t position = clock_hand_.fetch_add(1, std::memory_order_relaxed);
    Frame& frame = frames_[position % frame_count_];
    if (spares_inner_nodes && step < kSweepCount * frame_count_ && position / frame_count_ % kInnerAgingPeriod != 0 &&
        frame.is_inner_node.load(std::memory_order_relaxed)) {
      continue;
    }
    if (const uint8_t usage = frame.usage.load(std::memory_order_relaxed); usage > 0) {
      frame.usage.store(usage - 1, std::memory_order_relaxed);
    } else if (TryEvictPage(frame, loop)) {
      return &frame;
    }
  }
  return nullptr;
}

void FramePool::FreeFrame(Frame& frame) {
  const bool has_page = frame.GetPageId() != kReservedPage;
  if (has_page) table_.RemoveFrame(frame);
  if (CompactFrames::IsCompact(frame)) return compact_frames_.FreeFrame(frame);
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

void FramePool::AddCommittedPartialFrames(std::vector<Frame*>& frames, Lsn commit_lsn, LoopIndex loop) {
  if (IsFull() && CountUndurablePartialFrames() >= frame_count_ / kUndurableShareDivisor) {
    // They are still in this core's cache, and stay there for the loop's next transaction.
    std::vector<Frame*>& free_frames = loop_frames_[loop];
    const size_t max_free_count = std::min(kMaxLoopFrameCount, frame_count_ / kLoopShareDivisor / loops_.GetCount());
    std::erase_if(frames, [&](Frame* frame) {
      if (free_frames.size() >= max_free_count || !TryCompactPage(*frame, loop)) return false;
      free_frames.push_back(frame);
      return true;
    });
    if (frames.empty()) return;
  }
  const Lsn durable_lsn = snapshots_.GetLoadLsn();
  const std::scoped_lock lock(lock_);
  ForgetDurableCommits(durable_lsn);
  std::deque<Frame*>& queue = committed_partial_frames_;
  // Only a cache with free frames can leave this many unreclaimed. The clock finds them.
  while (queue.size() > frame_count_ + undurable_frame_count_) queue.pop_front();
  queue.insert(queue.end(), frames.begin(), frames.end());
  undurable_commits_.push_back({commit_lsn, frames.size()});
  undurable_frame_count_ += frames.size();
}

size_t FramePool::CountUndurablePartialFrames() {
  const Lsn durable_lsn = snapshots_.GetLoadLsn();
  const std::scoped_lock lock(lock_);
  ForgetDurableCommits(durable_lsn);
  return undurable_frame_count_;
}

// Concurrent commits enter the queue slightly out of order, so a durable one may stay a little longer.
void FramePool::ForgetDurableCommits(Lsn durable_lsn) {
  for (; !undurable_commits_.empty() && undurable_commits_.front().lsn <= durable_lsn; undurable_commits_.pop_front()) {
    undurable_frame_count_ -= undurable_commits_.front().frame_count;
  }
}

void FramePool::ReclaimPartialFrames(std::vector<Frame*>& frames, LoopIndex loop) {
  if (!IsFull()) is_full_ = true;
  const Lsn durable_lsn = snapshots_.GetLoadLsn();
  while (frames.empty()) {
    std::unique_lock lock(lock_);
    ForgetDurableCommits(durable_lsn);
    std::deque<Frame*>& queue = committed_partial_frames_;
    const size_t kept_count = std::min({queue.size(), undurable_frame_count_, frame_count_ / kUndurableShareDivisor});
    const auto end = queue.begin() + static_cast<ptrdiff_t>(std::min(batch_frame_count_, queue.size() - kept_count));
    if (end == queue.begin()) return;
    frames.assign(queue.begin(), end);
    queue.erase(queue.begin(), end);
    lock.unlock();

    for (const Frame* const frame : frames) PrefetchFrame(frame);
    for (const Frame* const frame : frames) table_.PrefetchBucketToWrite(frame->GetPageId());
    std::erase_if(frames, [&](Frame* frame) {
      return !frame->is_partial || frame->usage.load(std::memory_order_relaxed) > 0 ||
             !(TryEvictPage(*frame, loop) || TryCompactPage(*frame, loop));
    });
  }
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

bool FramePool::TryEvictPage(Frame& frame, LoopIndex loop) {
  const auto is_evictable = [&] { return frame.pin_count == 0 && frame.commit_lsn.load() <= snapshots_.GetLoadLsn(); };
  if (!is_evictable() || !frame.TryLatchExclusive(reader_slots_)) return false;
  if (!is_evictable()) {
    frame.UnlatchExclusive();
    return false;
  }
  // Otherwise a transaction that waits for one more read would lose its other cells and read them in turn, while those
  // reads evict the cells of others.
  const bool is_needed = frame.awaits_change && frame.is_partial;
  if (!is_needed || !compact_frames_.TryCompactFrame(frame, loop)) table_.RemoveFrame(frame);
  ResetFrame(frame);
  return true;
}

bool FramePool::TryCompactPage(Frame& frame, LoopIndex loop) {
  if (!frame.TryLatchExclusive(reader_slots_)) return false;
  if (frame.pin_count != 0 || !frame.is_partial || frame.commit_lsn.load() == Lsn() ||
      !compact_frames_.TryCompactFrame(frame, loop)) {
    frame.UnlatchExclusive();
    return false;
  }
  ResetFrame(frame);
  return true;
}

void FramePool::ResetFrame(Frame& frame) {
  ++frame.structure_version;
  frame.commit_lsn = Lsn();
  frame.undo_chain = nullptr;
  if (frame.is_partial.exchange(false)) ClearPartialMark(*frame.page);
  SetInnerNode(frame, false);
  frame.awaits_change.store(false, std::memory_order_relaxed);
  frame.usage.store(0, std::memory_order_relaxed);
}

}  // namespace hexad::engine
