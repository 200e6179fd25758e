#include "engine/cache/compact_frames.h"

#include <algorithm>
#include <mutex>
#include <new>

#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// A transaction that has not changed a cell this long after its frame's eviction has probably ended.
constexpr Duration kUnchangedCellLifetime = 2s;
// One loop keeps at most this fraction of the compact frames for such cells.
constexpr size_t kUnchangedShareDivisor = 4;
constexpr size_t kPrefetchDistance = 4;

}  // namespace

CompactFrames::CompactFrames(const MappedArray<Frame>& frames, size_t first_index, size_t count, PageTable& table,
                             SnapshotManager& snapshots)
    : frames_(frames),
      end_index_(first_index + count),
      batch_count_(std::clamp<size_t>(count / 256, 1, 64)),
      max_unchanged_count_(count / kUnchangedShareDivisor),
      table_(table),
      snapshots_(snapshots),
      next_index_(first_index) {}

Frame* CompactFrames::TryAllocateFrame(LoopIndex loop) {
  LoopState& state = states_[loop];
  std::deque<std::pair<PageId, Lsn>>& committed = state.committed_pages;
  const Lsn durable_lsn = committed.empty() ? Lsn() : snapshots_.GetLoadLsn();
  for (; !committed.empty() && committed.front().second <= durable_lsn; committed.pop_front()) {
    if (committed.size() > 2 * kPrefetchDistance) {
      table_.PrefetchBucketToWrite(committed[2 * kPrefetchDistance].first);
      table_.PrefetchFrame(committed[kPrefetchDistance].first);
      PrefetchLoad(table_.FindFrame(committed[kPrefetchDistance / 2].first));
    }
    DiscardCell(committed.front().first, loop, /*is_committed=*/true);
  }
  std::vector<Frame*>& frames = state.free_frames;
  std::deque<std::pair<PageId, TimePoint>>& unchanged = state.unchanged_pages;
  const TimePoint now = unchanged.empty() ? TimePoint() : GetTime();
  for (; !unchanged.empty() && (unchanged.front().second <= now || unchanged.size() > max_unchanged_count_);
       unchanged.pop_front()) {
    DiscardCell(unchanged.front().first, loop);
  }
  if (frames.empty()) {
    const std::scoped_lock lock(lock_);
    for (; !free_frames_.empty() && frames.size() < batch_count_; free_frames_.pop_back()) {
      frames.push_back(free_frames_.back());
    }
    while (next_index_ < end_index_ && frames.size() < batch_count_) {
      frames.push_back(new (&frames_[next_index_++]) Frame{.is_loading = true});
    }
    if (frames.empty()) return nullptr;
  }
  Frame* const frame = frames.back();
  frames.pop_back();
  frame->commit_lsn.store(Lsn(), std::memory_order_relaxed);
  frame->undo_chain = nullptr;
  return frame;
}

void CompactFrames::FreeFrame(Frame& frame, LoopIndex loop) {
  std::vector<Frame*>& frames = states_[loop].free_frames;
  frames.push_back(&frame);
  if (frames.size() < 4 * batch_count_) return;
  const std::scoped_lock lock(lock_);
  for (; frames.size() > 2 * batch_count_; frames.pop_back()) free_frames_.push_back(frames.back());
}

void CompactFrames::FreeFrame(Frame& frame) {
  const std::scoped_lock lock(lock_);
  free_frames_.push_back(&frame);
}

bool CompactFrames::TryCompactFrame(Frame& frame, LoopIndex loop) {
  if (!IsOneKeyPage(*frame.page)) return false;
  auto load = std::make_unique<PageLoad>(loop, Access::kNormal, std::nullopt, frame.awaits_change.load());
  Frame* const compact = load->cell.emplace(*frame.page).IsValid() ? TryAllocateFrame(loop) : nullptr;
  if (compact == nullptr) return false;
  const PageId page_id = frame.GetPageId();
  const Lsn commit_lsn = frame.commit_lsn;
  if (commit_lsn == Lsn()) {
    RecordProbe("engine.unchanged_frame_compacted");
    states_[loop].unchanged_pages.emplace_back(page_id, GetTime() + kUnchangedCellLifetime);
  } else {
    RecordProbe("engine.committed_frame_compacted");
    states_[loop].committed_pages.emplace_back(page_id, commit_lsn);
  }
  const std::unique_lock lock = table_.LockPage(page_id);
  compact->commit_lsn.store(commit_lsn, std::memory_order_relaxed);
  compact->undo_chain = frame.undo_chain;
  compact->load.store(load.release(), std::memory_order_release);
  table_.ReplaceFrame(frame, *compact);
  return true;
}

void CompactFrames::DiscardCell(PageId page_id, LoopIndex loop) { DiscardCell(page_id, loop, /*is_committed=*/false); }

void CompactFrames::DiscardCell(PageId page_id, LoopIndex loop, bool is_committed) {
  std::unique_lock lock = table_.LockPage(page_id);
  Frame* const frame = table_.FindFrame(page_id);
  if (frame == nullptr || !IsCompact(*frame) || !frame->load.load()->cell) return;
  const Lsn commit_lsn = frame->commit_lsn;
  if (is_committed != (commit_lsn != Lsn()) || commit_lsn > snapshots_.GetLoadLsn()) return;
  const std::unique_ptr<PageLoad> load(frame->load.exchange(nullptr));
  table_.RemoveFrame(*frame);
  lock.unlock();
  FreeFrame(*frame, loop);
}

}  // namespace hexad::engine
