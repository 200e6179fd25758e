#include "engine/cache/old_version_cache.h"

#include <algorithm>
#include <memory>

#include "protocol/partial_page.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// A snapshot is long once two consecutive polls have listed it.
constexpr Duration kPollPeriod = 500ms;
// The pause after a round of passes is at least this many times its duration.
constexpr int kPauseFactor = 3;
// The share of a full cache that one snapshot's changed pages may take, which is what the cache keeps for scans.
constexpr size_t kDisplacementDivisor = 16;
constexpr size_t kFramesPerYield = 256;

}  // namespace

std::optional<PageId> OldVersionCache::FindVersionId(PageId page_id, Lsn snapshot) const {
  if (snapshot > newest_snapshot_.load(std::memory_order_relaxed) || IsVersionId(page_id)) return std::nullopt;
  for (SegmentId index = 0; index < slots_.size(); ++index) {
    if (slots_[index].snapshot == snapshot) return PageId{page_id.segment | (index + 1) << kSegmentBits, page_id.index};
  }
  return std::nullopt;
}

Frame* OldVersionCache::FindVersion(PageId page_id, Lsn snapshot) const {
  const std::optional<PageId> id = FindVersionId(page_id, snapshot);
  Frame* const frame = id ? frames_.GetTable().FindFrame(*id) : nullptr;
  return frame != nullptr && frame->commit_lsn.load() == snapshot ? frame : nullptr;
}

SharedLatch OldVersionCache::LatchVersion(PageId page_id, Lsn snapshot, LoopIndex loop, Access access) {
  const std::optional<PageId> id = FindVersionId(page_id, snapshot);
  Frame* const frame = id ? frames_.GetTable().FindFrame(*id) : nullptr;
  if (frame == nullptr) return {};
  SharedLatch latch(*frame, *id, frames_.GetReaderSlots().GetSlot(loop));
  // A slot is reused, so only the frame says which snapshot it belongs to.
  if (!latch || frame->commit_lsn.load() != snapshot) return {};
  RecordProbe("engine.old_version_hit");
  if (access == Access::kNormal) frame->RaiseUsage(Frame::kLeafUsage);
  return latch;
}

void OldVersionCache::AddVersion(PageId page_id, Lsn snapshot, const Page& page, LoopIndex loop) {
  const std::optional<PageId> id = FindVersionId(page_id, snapshot);
  Frame* const frame = id ? frames_.TryAllocateFrame(loop) : nullptr;
  if (frame == nullptr) return;
  *frame->page = page;
  const std::unique_lock lock = frames_.GetTable().LockPage(*id);
  if (frames_.GetTable().FindFrame(*id) != nullptr) return frames_.FreeFrame(*frame);
  frame->commit_lsn = snapshot;
  frames_.GetTable().InsertFrame(*frame, *id);
  frames_.AddScannedFrame(*frame);
  frame->UnlatchExclusive();
  added_count_.fetch_add(1, std::memory_order_relaxed);
}

void OldVersionCache::Run(LoopIndex loop) {
  for (SnapshotList previous_list;;) {
    const TimePoint start_time = GetTime();
    SnapshotList list = snapshots_.ListSnapshots();
    if (list.lsns.size() > slots_.size()) list.lsns.resize(slots_.size());
    if (UpdateSlots(previous_list, list)) DiscardUnusedVersions();
    for (Slot& slot : slots_) AddChangedPages(slot, loop);
    previous_list = std::move(list);
    Sleep(std::max(kPollPeriod, kPauseFactor * (GetTime() - start_time)));
  }
}

bool OldVersionCache::UpdateSlots(const SnapshotList& previous_list, const SnapshotList& list) {
  const auto find_slot = [this](Lsn lsn) {
    return std::ranges::find_if(slots_, [lsn](const Slot& slot) { return slot.snapshot == lsn; });
  };
  bool has_freed_slot = false;
  for (Slot& slot : slots_) {
    if (slot.snapshot == Lsn() || std::ranges::binary_search(list.lsns, slot.snapshot.load())) continue;
    slot.snapshot = Lsn();
    has_freed_slot = true;
  }
  Lsn newest_snapshot;
  for (const Lsn lsn : list.lsns) {
    if (!std::ranges::binary_search(previous_list.lsns, lsn)) continue;
    newest_snapshot = lsn;
    if (find_slot(lsn) != slots_.end()) continue;
    // A list is no longer than `slots_`, so one is free.
    Slot& slot = *find_slot(Lsn());
    slot.examined_lsn = lsn;
    slot.displacement_budget = frames_.GetFrameCount() / kDisplacementDivisor;
    slot.snapshot = lsn;
  }
  if (newest_snapshot_.load() != newest_snapshot) newest_snapshot_ = newest_snapshot;
  return has_freed_slot;
}

// The before-images may no longer reach the snapshot. But a page whose first change since then is above `examined_lsn`
// has the same version at both.
void OldVersionCache::AddChangedPages(Slot& slot, LoopIndex loop) {
  const Lsn snapshot_lsn = slot.snapshot;
  const Lsn visible_lsn = snapshots_.GetVisibleLsn();
  const auto has_space = [&] { return !frames_.IsFull() || slot.displacement_budget > 0; };
  // Only the holder of a snapshot may follow the undo log.
  Snapshot snapshot(snapshots_);
  if (snapshot_lsn == Lsn() || visible_lsn <= slot.examined_lsn || !has_space() ||
      !snapshot.TryAcquireHeld(snapshot_lsn)) {
    return;
  }
  const Lsn examined_lsn = std::exchange(slot.examined_lsn, visible_lsn);
  const auto version = std::make_unique_for_overwrite<Page>();
  for (size_t index = 0; index < frames_.GetInitializedFrameCount() && has_space(); ++index) {
    if ((index + 1) % kFramesPerYield == 0) Yield();
    Frame& frame = frames_.GetFrame(index);
    const PageId page_id = frame.GetPageId();
    if (frame.commit_lsn.load() <= examined_lsn || frame.is_partial || IsVersionId(page_id) ||
        HasVersion(page_id, snapshot_lsn)) {
      continue;
    }
    SharedLatch latch(frame, page_id, frames_.GetReaderSlots().GetSlot(loop));
    if (!latch || IsPartialPage(*frame.page) ||
        !undo_log_.RollBackPage(loop, *frame.page, frame.undo_chain, examined_lsn, *version) ||
        version->lsn > snapshot_lsn) {
      continue;
    }
    latch.Release();
    RecordProbe("engine.old_version_preserved");
    if (frames_.IsFull() && slot.displacement_budget > 0) --slot.displacement_budget;
    AddVersion(page_id, snapshot_lsn, *version, loop);
  }
}

// One that cannot be latched at once is left to eviction.
void OldVersionCache::DiscardUnusedVersions() {
  const uint64_t added_count = added_count_;
  if (added_count == checked_added_count_) return;
  bool has_used_version = false;
  for (size_t index = 0; index < frames_.GetInitializedFrameCount(); ++index) {
    if ((index + 1) % kFramesPerYield == 0) Yield();
    Frame& frame = frames_.GetFrame(index);
    const PageId id = frame.GetPageId();
    if (!IsVersionId(id)) continue;
    if (frame.commit_lsn.load() == slots_[((id.segment >> kSegmentBits) - 1) % slots_.size()].snapshot.load()) {
      has_used_version = true;
    } else if (frame.TryLatchExclusive(frames_.GetReaderSlots())) {
      frame.GetPageId() == id ? frames_.FreeFrame(frame) : frame.UnlatchExclusive();
    }
  }
  if (!has_used_version) checked_added_count_ = added_count;
}

}  // namespace hexad::engine
