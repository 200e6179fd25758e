// The part of BufferPool that reads cells into compact frames, and gives those a page's memory when they are needed.
#include <algorithm>

#include "engine/cache/buffer_pool.h"
#include "engine/cache/frame_observer.h"
#include "runtime/probe.h"

namespace hexad::engine {

bool BufferPool::TryStartCompactLoad(PageId page_id, const CellQuery& query, LoopIndex loop) {
  if (prefetch_count_.GetValue() < min_compact_prefetch_count_ || !snapshots_.IsWriter()) return false;
  Frame* const frame = frames_.GetCompactFrames().TryAllocateFrame(loop);
  if (frame == nullptr) return false;
  if (!BeginLoad(*frame, page_id, loop, Access::kNormal, query)) return true;
  LoopState& state = states_[loop];
  state.cell_read_count.Add(1);
  if (state.result_page == nullptr) state.result_page = std::make_unique<Page>();
  // A callback of more than 16 bytes would be allocated.
  auto finish_load = [this, index = static_cast<uint32_t>(frames_.GetFrameIndex(*frame)),
                      loop = static_cast<uint32_t>(loop)](bool is_valid) {
    FinishCompactLoad(frames_.GetFrame(index), is_valid, loop);
  };
  volume_.StartRead(page_id, query, snapshots_.GetLoadLsn(), *state.result_page, finish_load);
  return true;
}

void BufferPool::StoreArrivedCells(LoopIndex loop) {
  // Each cell's load is two dependent processor cache misses away, and those of different cells overlap.
  constexpr size_t kPrefetchDistance = 4;
  std::vector<std::pair<Frame*, CompactCell>>& cells = states_[loop].arrived_cells;
  for (size_t index = 0; index < cells.size() + kPrefetchDistance; ++index) {
    if (index < cells.size()) {
      frames_.GetTable().PrefetchBucketToWrite(cells[index].first->GetPageId());
      CompactFrames::PrefetchLoad(cells[index].first);
    }
    if (index < kPrefetchDistance) continue;
    auto& [compact, cell] = cells[index - kPrefetchDistance];
    StoreCell(*compact, std::move(cell), loop);
  }
  cells.clear();
}

void BufferPool::StoreCell(Frame& compact, CompactCell cell, LoopIndex loop) {
  const PageId page_id = compact.GetPageId();
  PageLoad& load = *compact.load.load();
  std::unique_lock lock = frames_.GetTable().LockPage(page_id);
  load.cell.emplace(std::move(cell));
  const bool is_awaited = load.HasWaiter();
  const LoadWaiters waiters = std::exchange(load.waiters, {});
  const LoadWaiters upgrade_waiters = std::exchange(load.upgrade_waiters, {});
  const bool needs_upgrade = load.needs_upgrade;
  std::unique_ptr<OwnedCellQuery> upgrade_query = std::move(load.upgrade_query);
  lock.unlock();
  NotifyWaiters(waiters);
  if (needs_upgrade) StartRequestedUpgrade(page_id, std::move(upgrade_query), upgrade_waiters, loop);
  if (is_awaited) return;
  // A lookahead continues from what the cache has.
  Frame* const frame = frames_.TryAllocateFrame(loop);
  frame == nullptr ? frames_.GetCompactFrames().DiscardCell(page_id, loop) : ExpandCell(page_id, *frame, loop);
}

void BufferPool::FinishCompactLoad(Frame& compact, bool is_valid, LoopIndex loop) {
  LoopState& state = states_[loop];
  const Page& page = *state.result_page;
  if (is_valid && IsPartialPage(page)) {
    RecordProbe("engine.compact_cell_read");
    PrefetchLine(&compact);
    if (state.arrived_cells.empty()) EventLoop::GetCurrent()->Post([this, loop] { StoreArrivedCells(loop); });
    state.arrived_cells.emplace_back(&compact, page);
    return;
  }
  const PageId page_id = compact.GetPageId();
  Frame* const frame = is_valid ? frames_.TryAllocateFrame(loop) : nullptr;
  if (frame == nullptr) {
    FinishLoad(compact, /*is_valid=*/false);
    return;
  }
  RecordCellRequest(loop, CellOutcome::kWholePage);
  *frame->page = page;
  std::unique_lock lock = frames_.GetTable().LockPage(page_id);
  frame->is_loading = true;
  frame->load = compact.load.exchange(nullptr);
  frames_.GetTable().ReplaceFrame(compact, *frame);
  lock.unlock();
  frames_.GetCompactFrames().FreeFrame(compact, loop);
  FinishLoad(*frame, /*is_valid=*/true);
}

void BufferPool::RecordCellRequest(LoopIndex loop, CellOutcome outcome) {
  constexpr double kSmoothing = 1. / 1024;
  LoopState& state = states_[loop];
  state.whole_page_share += kSmoothing * ((outcome != CellOutcome::kCell ? 1 : 0) - state.whole_page_share);
  state.upgrade_share += kSmoothing * ((outcome == CellOutcome::kUpgrade ? 1 : 0) - state.upgrade_share);
}

Frame* BufferPool::FindFrameToUpgrade(PageId page_id, const std::optional<CellQuery>& query, LoopIndex loop) {
  Frame* const found = FindFrame(page_id);
  if (found == nullptr || found->load == nullptr || !snapshots_.IsWriter()) return found;
  std::unique_lock lock = frames_.GetTable().LockPage(page_id);
  PageLoad* const load = found->GetPageId() == page_id ? found->load.load() : nullptr;
  if (load == nullptr) return found;
  if (!load->cell) {
    if (!load->key_hash || load->key_hash == HashQueryKey(query)) return found;
    if (!std::exchange(load->needs_upgrade, true) && query) {
      RecordCellRequest(loop, CellOutcome::kUpgrade);
      if (ShouldReadCell(page_id)) load->upgrade_query = std::make_unique<OwnedCellQuery>(*query);
    } else if (load->upgrade_query != nullptr && (!query || query->key != load->upgrade_query->key)) {
      load->upgrade_query = nullptr;
    }
    return found;
  }
  const bool needs_upgrade = !query || load->cell->GetKey() != query->key;
  lock.unlock();
  Frame* const frame = needs_upgrade ? frames_.TryAllocateFrame(loop) : nullptr;
  if (frame == nullptr) return found;
  ExpandCell(page_id, *frame, loop);
  return FindFrame(page_id);
}

void BufferPool::ExpandCells(std::span<const PageId> page_ids, const CallContext& context) {
  // Each cell is three dependent processor cache misses away, and those of different cells overlap.
  for (const PageId page_id : page_ids) frames_.GetTable().PrefetchBucketToWrite(page_id);
  for (const PageId page_id : page_ids) frames_.GetTable().PrefetchFrame(page_id);
  for (const PageId page_id : page_ids) CompactFrames::PrefetchLoad(FindFrame(page_id));
  for (const PageId page_id : page_ids) {
    const Frame* const frame = FindFrame(page_id);
    if (frame != nullptr && CompactFrames::IsCompact(*frame)) ExpandCell(page_id, AllocateFrame(context), context.loop);
  }
}

void BufferPool::ExpandCell(PageId page_id, Frame& frame, LoopIndex loop) {
  std::unique_lock lock = frames_.GetTable().LockPage(page_id);
  Frame* const compact = FindFrame(page_id);
  if (compact == nullptr || !CompactFrames::IsCompact(*compact) || !compact->load.load()->cell) {
    return frames_.FreeFrame(frame);
  }
  const std::unique_ptr<PageLoad> load(compact->load.exchange(nullptr));
  load->cell->BuildPage(*frame.page);
  const Lsn commit_lsn = compact->commit_lsn;
  if (commit_lsn != Lsn()) RecordProbe("engine.committed_frame_expanded");
  frame.commit_lsn.store(commit_lsn, std::memory_order_relaxed);
  frame.undo_chain = compact->undo_chain;
  frame.is_partial.store(true, std::memory_order_relaxed);
  if (load->is_for_change) frame.ExpectChange();
  frame.RaiseUsage(Frame::kLeafUsage);
  ObserveFrame(volume_, FrameEvent::kLoaded, page_id, *frame.page);
  frames_.GetTable().ReplaceFrame(*compact, frame);
  frame.UnlatchExclusive();
  lock.unlock();
  frames_.GetCompactFrames().FreeFrame(*compact, loop);
}

}  // namespace hexad::engine
