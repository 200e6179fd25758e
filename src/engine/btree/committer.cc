#include "engine/btree/committer.h"

#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "engine/error.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// Few commits can pin their pages at a time, so this must be rare. Each split may cost a failure for the whole leaf,
// one for its parent and one for a bitmap.
constexpr size_t kMaxUnpinnedFailureCount = 8;
// A commit that needs more than this fraction of the frames pins them after its first failure.
constexpr size_t kLargeCommitShareDivisor = 16;
// Small commits together pin at most this fraction of the frames.
constexpr size_t kSharedPinBudgetDivisor = 8;
static_assert(kSharedPinBudgetDivisor <= kLargeCommitShareDivisor, "every small commit must fit in the budget");
// A small commit also claims this many frames for bitmaps, higher inner nodes and unexpected splits.
constexpr size_t kExtraClaimedFrameCount = 16;
// With fewer new pages, a failed attempt costs less than looking for their bitmaps before each.
constexpr size_t kMinPreparedPageCount = 16;
// Only one large commit pins pages, so it can have many loads in progress.
constexpr size_t kPinningReadAheadFactor = 8;
// New pages start partly full: about 69% with sparse keys.
constexpr size_t kEstimatedBytesPerNewPage = kPageBytes * 5 / 8;
constexpr Duration kReservePollPeriod = 1ms;

[[noreturn]] void ThrowCommitWaitTimeout() {
  throw Error(sql_state::kOutOfMemory, "out of cache memory: the commit timed out waiting for other large commits");
}

}  // namespace

PageLoader::~PageLoader() {
  EndAttempt();
  StopPinning();
}

void PageLoader::StopPinning() {
  if (!std::exchange(is_pinning_, false)) return;
  for (Frame* const frame : pinned_frames_) --frame->pin_count;
  pinned_frames_.clear();
  if (UsesSharedBudget()) {
    shared_budget_.claimed_count -= std::exchange(claimed_count_, 0);
  } else {
    pinning_mutex_.Unlock();
  }
}

void PageLoader::LockMutex(InterruptibleMutex& mutex) const {
  if (mutex.TryLock(context_, std::min(context_.deadline, context_.frame_deadline))) return;
  ThrowIfCancelled(context_);
  ThrowCommitWaitTimeout();
}

void PageLoader::StartPinning() {
  if (UsesSharedBudget()) StopPinning();
  if (is_pinning_) return;
  HEXAD_CHECK(!is_large_attempt_);
  RecordProbe("engine.commit_pins_pages");
  LockMutex(pinning_mutex_);
  is_pinning_ = true;
}

void PageLoader::StartSharedPinning(size_t page_count) {
  if (is_pinning_) return;
  const size_t frame_count = pool_.GetFrames().GetFrameCount();
  if (page_count > frame_count / kLargeCommitShareDivisor) return StartPinning();
  RecordProbe("engine.small_commit_pins_pages");
  LockMutex(shared_budget_.mutex);
  const absl::Cleanup unlock = [this] { shared_budget_.mutex.Unlock(); };
  while (shared_budget_.claimed_count + page_count > frame_count / kSharedPinBudgetDivisor) {
    ThrowIfCancelled(context_);
    if (GetTime() >= context_.frame_deadline) ThrowCommitWaitTimeout();
    Sleep(kReservePollPeriod);
  }
  shared_budget_.claimed_count += page_count;
  claimed_count_ = page_count;
  is_pinning_ = true;
}

void PageLoader::LoadPage(PageId page_id) {
  const SharedLatch latch = pool_.LatchShared(page_id, context_);
  if (is_pinning_ && pinned_frames_.insert(&latch.GetFrame()).second) {
    ++latch.GetFrame().pin_count;
    CheckPageLimit(0);
  }
}

void PageLoader::LoadPages(std::span<const PageId> page_ids) {
  const size_t window_size = pool_.GetReadAheadCount() * (is_pinning_ ? kPinningReadAheadFactor : 1);
  for (size_t index = 0, prefetch_end = 0; index < page_ids.size(); ++index) {
    for (; prefetch_end < std::min(page_ids.size(), index + window_size); ++prefetch_end) {
      pool_.PrefetchPage(page_ids[prefetch_end], context_.loop);
    }
    LoadPage(page_ids[index]);
  }
}

bool PageLoader::IsLargeForCache(size_t page_count) const {
  return page_count >= kMinPreparedPageCount &&
         page_count > pool_.GetFrames().GetFrameCount() / kLargeCommitShareDivisor;
}

void PageLoader::WaitForLargeCommits() {
  RecordProbe("engine.large_commit");
  LockMutex(large_commit_mutex_);
  is_large_attempt_ = true;
}

void PageLoader::CheckPageCount(size_t page_count) const {
  const size_t max_page_count = pool_.GetFrames().GetFrameCount() * 3 / 4;
  if (page_count > max_page_count) {
    throw Error(sql_state::kProgramLimitExceeded,
                "transaction changes more than {} pages, the limit for this cache size", max_page_count);
  }
}

// Keeps the loop's other commits from trimming the reserve that this one is filling.
class Committer::ReserveClaim {
 public:
  ReserveClaim(Committer& committer, LoopState& state, size_t page_count)
      : committer_(committer), state_(state), page_count_(page_count) {
    state_.claimed_page_count += page_count_;
  }
  ReserveClaim(const ReserveClaim&) = delete;
  ReserveClaim& operator=(const ReserveClaim&) = delete;
  ~ReserveClaim() {
    state_.claimed_page_count -= page_count_;
    committer_.TrimReserve(state_);
  }

 private:
  Committer& committer_;
  LoopState& state_;
  size_t page_count_;
};

void ThrowIfRefused(const absl::Status& admission) {
  if (admission.ok()) return;
  throw Error(absl::IsResourceExhausted(admission) ? sql_state::kDiskFull : sql_state::kCannotConnectNow,
              "the write was refused and rolled back: {}", GetMessage(admission));
}

Committer::Committer(Environment& environment, volume::Volume& volume, const EngineOptions& options,
                     SnapshotManager& snapshots, BufferPool& pool, PageAllocator& allocator)
    : environment_(environment),
      volume_(volume),
      options_(options),
      snapshots_(snapshots),
      pool_(pool),
      allocator_(allocator),
      spare_page_count_(std::min<size_t>(pool.GetFrames().GetFrameCount() / 256, 8)) {}

Lsn Committer::Commit(const CallContext& caller, const CommitPlan& plan) {
  const LoopIndex loop = caller.loop;
  LoopState& state = states_[loop];
  if (state.write == nullptr) state.write = std::make_unique<AtomicWrite>(volume_, snapshots_, pool_, allocator_, loop);
  PageReserve& reserve = state.write->GetReserve();
  const TimePoint deadline = environment_.GetClock().GetTime() + options_.commit_timeout;
  const size_t estimated_page_count =
      spare_page_count_ + std::min(plan.added_bytes / kEstimatedBytesPerNewPage, pool_.GetFrames().GetFrameCount() / 4);

  CallContext context = caller;
  context.frame_deadline = deadline;
  PageLoader loader(pool_, context, pinning_mutex_, shared_pin_budget_, large_commit_mutex_);
  size_t required_page_count = 0;
  size_t failure_count = 0;
  for (FiberBackoff backoff;;) {
    plan.load_pages(loader);
    std::optional<AttemptFailure> failure;
    {
      // Beside pinned pages, the frames of an estimate that is too high may be the last ones.
      const size_t page_count = loader.IsPinning() && required_page_count > 0
                                    ? required_page_count
                                    : std::max(estimated_page_count, required_page_count);
      if (page_count >= spare_page_count_ + kMinPreparedPageCount) PreparePageIds(reserve, page_count, loader);
      const ReserveClaim claim(*this, state, page_count);
      FillReserve(reserve, page_count, context);
      if (loader.IsPinning()) {
        loader.CheckPageLimit(required_page_count);
        WaitForReserve(reserve, required_page_count, context);
      }
      WaitForAdmission(context);
      if (plan.may_grow_volume) ThrowIfRefused(volume_.CheckSpace());
      if (context.IsInterrupted()) ThrowInterruption();
      Lsn commit_lsn;
      failure = RunAttempt(*state.write, plan, commit_lsn);
      if (!failure) return commit_lsn;
    }
    loader.EndAttempt();

    if (failure->is_contended) {
      backoff.Suspend();
      continue;
    }
    RecordProbe("engine.commit_restarted");
    required_page_count = std::max(required_page_count, failure->required_page_count);
    loader.CheckPageLimit(required_page_count);
    // Without missing pages, only the estimate of new ones may have been too low.
    const bool is_evicted = !failure->missing_pages.empty() || required_page_count <= estimated_page_count;
    const size_t new_page_count = std::max(estimated_page_count, required_page_count);
    const size_t unpinned_count = new_page_count + failure->missing_pages.size();
    if ((is_evicted && loader.IsLargeForCache(loader.GetLoadedLeafCount() + new_page_count)) ||
        loader.ExceedsSharedClaim(unpinned_count)) {
      loader.StartPinning();
    } else if (++failure_count == kMaxUnpinnedFailureCount) {
      plan.max_pinned_count == 0
          ? loader.StartPinning()
          : loader.StartSharedPinning(plan.max_pinned_count + unpinned_count + kExtraClaimedFrameCount);
    }
    for (const PageId page_id : failure->missing_pages) pool_.PrefetchPage(page_id, loop);
    if (!failure->loading_pages.empty()) pool_.WaitForLoads(failure->loading_pages, context);
    for (const PageId page_id : failure->missing_pages) loader.LoadPage(page_id);
  }
}

std::optional<AttemptFailure> Committer::RunAttempt(AtomicWrite& write, const CommitPlan& plan, Lsn& commit_lsn) {
  try {
    plan.describe_changes(write);
    commit_lsn = write.Publish(
        [&](const RedoTransaction& redo) { ThrowIfRefused(volume_.CheckCommitSize(redo, plan.may_grow_volume)); });
    return std::nullopt;
  } catch (AttemptFailure& failure) {
    write.Abandon();
    return std::move(failure);
  } catch (const Error&) {
    write.Abandon();
    throw;
  }
}

// Takes what is available without waiting for the volume to grow or for pages to become durable.
void Committer::FillReserve(PageReserve& reserve, size_t page_count, const CallContext& context) {
  while (reserve.page_ids.size() < page_count && allocator_.ReserveExtent(reserve.page_ids, context)) {
  }
  while (reserve.frames.size() < page_count) {
    Frame* const frame = pool_.GetFrames().TryAllocateFrame(context.loop);
    if (frame == nullptr) return;
    reserve.frames.push_back(frame);
  }
}

// The ids stay out of the reserve while this suspends, or the loop's other commits would replace them with others.
void Committer::PreparePageIds(PageReserve& reserve, size_t page_count, PageLoader& loader) {
  std::vector<PageId> page_ids;
  absl::Cleanup return_ids = [&] { allocator_.ReturnPages(page_ids); };
  while (page_ids.size() < page_count && allocator_.ReserveExtent(page_ids, loader.GetContext())) {
  }
  std::vector<PageId> bitmaps;
  bitmaps.reserve(page_ids.size());
  for (const PageId page_id : page_ids) bitmaps.push_back(PageGroup::FindContaining(page_id).GetBitmapPage());
  std::ranges::sort(bitmaps);
  bitmaps.erase(std::ranges::unique(bitmaps).begin(), bitmaps.end());
  WaitForAdmission(loader.GetContext());
  loader.LoadPages(bitmaps);
  reserve.page_ids.insert(reserve.page_ids.end(), page_ids.begin(), page_ids.end());
  std::move(return_ids).Cancel();
}

void Committer::WaitForReserve(PageReserve& reserve, size_t page_count, const CallContext& context) {
  while (std::min(reserve.page_ids.size(), reserve.frames.size()) < page_count) {
    ThrowIfCancelled(context);
    if (GetTime() >= context.frame_deadline) {
      if (reserve.page_ids.size() >= page_count) ThrowCacheExhausted();
      throw Error(sql_state::kDiskFull,
                  "the volume is full: its {} segments have no free page, and no segment was added",
                  volume_.GetSegmentCount());
    }
    Sleep(kReservePollPeriod);
    FillReserve(reserve, page_count, context);
  }
}

void Committer::WaitForAdmission(const CallContext& context) {
  // The first call does not wait, and saves reading the clock.
  absl::Status status = volume_.AdmitWrite(TimePoint());
  while (absl::IsDeadlineExceeded(status) && GetTime() < context.frame_deadline) {
    ThrowIfCancelled(context);
    status = volume_.AdmitWrite(GetPollDeadline(context, context.frame_deadline));
  }
  ThrowIfRefused(status);
}

void Committer::TrimReserve(LoopState& state) {
  PageReserve& reserve = state.write->GetReserve();
  const size_t kept_count = spare_page_count_ + state.claimed_page_count;
  for (; reserve.frames.size() > kept_count; reserve.frames.pop_back()) {
    pool_.GetFrames().FreeFrame(*reserve.frames.back());
  }
  if (const size_t kept_id_count = kept_count + options_.extent_page_count; reserve.page_ids.size() > kept_id_count) {
    std::ranges::sort(reserve.page_ids);
    allocator_.ReturnPages(std::span(reserve.page_ids).subspan(kept_id_count));
    reserve.page_ids.resize(kept_id_count);
  }
}

}  // namespace hexad::engine
