// The part of BufferPool that decides between one cell and its leaf, and starts the cell's read.
#include "engine/cache/buffer_pool.h"
#include "engine/cache/interruptible_wait.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// With more loads in progress the link is busy, and a cache that is still filling must not slow the commits.
constexpr size_t kMaxWarmingLoadCount = 256;
// A leaf of which more keys are in use at once is read whole.
constexpr size_t kMaxPartialKeyCount = 8;

}  // namespace

bool BufferPool::LacksKey(Frame& frame, PageId page_id, std::string_view key, LoopIndex loop) {
  if (!frame.is_partial) return false;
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
  Frame* frame = FindFrame(page_id);
  const auto has_key = [&] {
    return frame != nullptr && !frame->is_loading && !LacksKey(*frame, page_id, query.key, context.loop);
  };
  if (has_key()) return;
  // A caller that has not announced its keys may go on to more of the same leaf, so its second key reads all of that.
  if (frame == nullptr || frame->load != nullptr) {
    PrefetchLeaf(page_id, query, context.loop);
    WaitForLoads({&page_id, 1}, context);
    frame = FindFrame(page_id);
    if (has_key()) return;
  }
  if (IsBugInjected("stale_index") && frame != nullptr && frame->is_partial && frame->load == nullptr &&
      TryLatchExclusive(*frame, page_id)) {
    frames_.FreeFrame(*frame);
    return LoadLeaf(page_id, query, context);
  }
  // This also repeats a batched read that has failed, and reports the error.
  LoadPage(page_id, context);
}

void BufferPool::PrefetchLeaf(PageId page_id, const CellQuery& query, LoopIndex loop) {
  bool has_space_for_key = true;
  if (Frame* frame = FindFrame(page_id)) {
    if (!frame->is_partial || (!frame->is_loading && !LacksKey(*frame, page_id, query.key, loop))) return;
    if (!snapshots_.IsWriter()) return PrefetchPage(page_id, loop);
    const std::unique_lock lock = frames_.GetTable().LockPage(page_id);
    frame = FindFrame(page_id);
    if (frame != nullptr && !AcceptsLoad(*frame, HashQueryKey(query))) return;
    has_space_for_key = frame == nullptr || frame->key_count < kMaxPartialKeyCount;
  }
  if (has_space_for_key && ShouldReadCell(page_id) && TryStartCellLoad(page_id, query, loop)) return;
  RecordCellRequest(loop, {.whole_count = 1});
  StartPageLoad(page_id, loop, Access::kNormal);
}

bool BufferPool::AcceptsLoad(const Frame& frame, std::optional<size_t> key_hash) const {
  if (!frame.is_partial || !snapshots_.IsWriter()) return false;
  for (const PageLoad* load = frame.load; load != nullptr; load = load->next) {
    if (load->is_on_replica || !load->key_hash || load->key_hash == key_hash) return false;
  }
  return true;
}

bool BufferPool::TryStartCellLoad(PageId page_id, const CellQuery& query, LoopIndex loop) {
  Frame* const frame = frames_.GetPartialFrames().TryAllocateFrame(loop);
  if (frame == nullptr) return false;
  PageLoad* const load = BeginLoad(*frame, page_id, loop, Access::kNormal, query);
  if (load == nullptr) return true;
  LoopState& state = states_[loop];
  state.cell_read_count.Add(1);
  cell_load_count_.Add(loop, 1);
  if (state.result_page == nullptr) state.result_page = std::make_unique<Page>();
  // The state names the loop, since the load has left the processor's cache when the reply arrives. A callback of more
  // than 16 bytes would be allocated.
  state.pool = this;
  state.loop = loop;
  volume_.StartRead(page_id, query, snapshots_.GetLoadLsn(), *state.result_page,
                    [&state, load](bool is_valid) { state.pool->ReceiveCell(*load, is_valid, state.loop); });
  return true;
}

void BufferPool::RecordCellRequest(LoopIndex loop, FrameDemand demand) {
  constexpr double kSmoothing = 1. / 1024;
  // A whole page also stays while its commit is not durable.
  constexpr double kHoldingFactor = 1.5;
  FrameDemand& average = states_[loop].cell_demand;
  average.whole_count =
      std::min(1., average.whole_count + kSmoothing * (kHoldingFactor * demand.whole_count - average.whole_count));
  average.partial_count += kSmoothing * (demand.partial_count - average.partial_count);
}

std::shared_ptr<const Page> BufferPool::TryReadUncachedCell(PageId page_id, std::string_view key, Lsn snapshot,
                                                            const CallContext& context) {
  if (snapshots_.IsWriter() || FindFrame(page_id) != nullptr || !ShouldReadCell(page_id)) return nullptr;
  states_[context.loop].cell_read_count.Add(1);
  // The read may outlive this call.
  struct Result {
    Page page;
    bool is_valid = false;
    Event finished;
  };
  const auto result = std::make_shared_for_overwrite<Result>();
  volume_.StartRead(page_id, CellQuery{key}, snapshots_.GetLoadLsn(), result->page, [result](bool is_valid) {
    result->is_valid = is_valid;
    result->finished.Notify();
  });
  if (!WaitUnlessInterrupted(result->finished, context, context.deadline) || !result->is_valid) {
    ThrowIfCancelled(context);
    return nullptr;
  }
  if (result->page.lsn > snapshot) return nullptr;
  RecordProbe("engine.uncached_cell_read");
  return {result, &result->page};
}

bool BufferPool::ShouldReadCell(PageId page_id) {
  const bool is_warming =
      !frames_.IsFull() && prefetch_count_.GetValue() + cell_load_count_.GetValue() < kMaxWarmingLoadCount;
  return !is_warming && !miss_filter_.RecordMiss(page_id);
}

void BufferPool::DiscardReplicaCell(PageId page_id, LoopIndex loop) {
  if (snapshots_.IsWriter()) return;
  Frame* const frame = FindFrame(page_id);
  if (frame != nullptr && frame->is_partial) frames_.GetPartialFrames().TryEvictFrame(*frame, loop);
}

}  // namespace hexad::engine
