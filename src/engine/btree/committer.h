#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/functional/function_ref.h"
#include "engine/cache/atomic_write.h"
#include "engine/cache/interruptible_wait.h"

namespace hexad::engine {

// The frames that small commits may pin together.
struct SharedPinBudget {
  // Only its holder waits for frames of the budget, and increases `claimed_count`.
  InterruptibleMutex mutex;
  std::atomic<size_t> claimed_count = 0;
};

// Loads the pages that a commit needs. Normally that is enough, since they were just used. If attempts keep finding
// them evicted, the commit pins them as well. For one fiber.
class PageLoader {
 public:
  PageLoader(BufferPool& pool, const CallContext& context, InterruptibleMutex& pinning_mutex,
             SharedPinBudget& shared_budget, InterruptibleMutex& large_commit_mutex)
      : pool_(pool),
        context_(context),
        pinning_mutex_(pinning_mutex),
        shared_budget_(shared_budget),
        large_commit_mutex_(large_commit_mutex) {}
  PageLoader(const PageLoader&) = delete;
  PageLoader& operator=(const PageLoader&) = delete;
  ~PageLoader();

  [[nodiscard]] const CallContext& GetContext() const { return context_; }
  [[nodiscard]] bool IsPinning() const { return is_pinning_; }
  [[nodiscard]] bool UsesSharedBudget() const { return claimed_count_ > 0; }
  // Gives up any pins under the shared budget, and suspends until no other commit pins pages outside that budget.
  // Throws 53200 after the context's `frame_deadline`, and 57014.
  void StartPinning();
  // For a commit that needs at most `page_count` frames: suspends until the shared budget has them. If that is large
  // for the cache, this calls StartPinning instead. Throws as it does.
  void StartSharedPinning(size_t page_count);
  // True if the pinned pages and `page_count` more exceed the commit's claim on the shared budget.
  [[nodiscard]] bool ExceedsSharedClaim(size_t page_count) const {
    return UsesSharedBudget() && pinned_frames_.size() + page_count > claimed_count_;
  }

  [[nodiscard]] bool IsPinned(Frame* frame) const { return pinned_frames_.contains(frame); }
  // True if a few commits that each need `page_count` frames would evict each other's pages.
  [[nodiscard]] bool IsLargeForCache(size_t page_count) const;
  // The leaves that a large commit has had to load, in all of its attempts.
  void AddLoadedLeaves(size_t leaf_count) { loaded_leaf_count_ += leaf_count; }
  [[nodiscard]] size_t GetLoadedLeafCount() const { return loaded_leaf_count_; }

  // Both suspend. The second overlaps the loads.
  void LoadPage(PageId page_id);
  void LoadPages(std::span<const PageId> page_ids);
  // For a commit that latches many pages: suspends until no other such attempt is running. Otherwise it would wait
  // for that one's latches while it holds its own and blocks its loop. Throws as StartPinning does.
  void WaitForLargeCommits();
  void EndAttempt() {
    if (std::exchange(is_large_attempt_, false)) large_commit_mutex_.Unlock();
  }
  // Throws 54000 if the pinned pages and `new_page_count` more would take too much of the cache.
  void CheckPageLimit(size_t new_page_count) const { CheckPageCount(pinned_frames_.size() + new_page_count); }
  // The same, for a commit that is known to change at least `page_count` pages.
  void CheckPageCount(size_t page_count) const;

 private:
  void LockMutex(InterruptibleMutex& mutex) const;
  void StopPinning();

  BufferPool& pool_;
  CallContext context_;
  InterruptibleMutex& pinning_mutex_;
  SharedPinBudget& shared_budget_;
  InterruptibleMutex& large_commit_mutex_;
  // Of `shared_budget_`. While it is zero, a pinning commit holds `pinning_mutex_`.
  size_t claimed_count_ = 0;
  bool is_large_attempt_ = false;
  bool is_pinning_ = false;
  size_t loaded_leaf_count_ = 0;
  absl::flat_hash_set<Frame*> pinned_frames_;
};

struct CommitPlan {
  // Runs before each attempt, with no latch held, and may suspend.
  absl::FunctionRef<void(PageLoader&)> load_pages;
  // Describes the changes. It must not suspend, and must be repeatable.
  absl::FunctionRef<void(AtomicWrite&)> describe_changes;
  // Roughly how many bytes the commit adds to the database.
  size_t added_bytes = 0;
  // The commit is refused while the volume is low on space.
  bool may_grow_volume = false;
  // How many pages `load_pages` pins at most, if that is known and small. Otherwise zero.
  size_t max_pinned_count = 0;
};

// Runs attempts of a commit until one succeeds, and does all the waiting between them. Thread-safe.
class Committer {
 public:
  Committer(Environment& environment, volume::Volume& volume, const EngineOptions& options, SnapshotManager& snapshots,
            BufferPool& pool, PageAllocator& allocator);

  // Returns the commit's last LSN, or Lsn() if it changed nothing. If it throws, nothing has changed.
  // Nothing suspends between its last check for an interruption of `caller` and the LSN.
  Lsn Commit(const CallContext& caller, const CommitPlan& plan);

 private:
  struct LoopState {
    std::unique_ptr<AtomicWrite> write;
    // How many reserved pages the loop's suspended commits are about to use.
    size_t claimed_page_count = 0;
  };
  class ReserveClaim;

  // Returns the failure, if any.
  std::optional<AttemptFailure> RunAttempt(AtomicWrite& write, const CommitPlan& plan, Lsn& commit_lsn);
  void FillReserve(PageReserve& reserve, size_t page_count, const CallContext& context);
  // For a commit that creates many pages. Puts ids for them at the end of `reserve`, having loaded their bitmaps.
  void PreparePageIds(PageReserve& reserve, size_t page_count, PageLoader& loader);
  // These two wait until the context's `frame_deadline`.
  void WaitForReserve(PageReserve& reserve, size_t page_count, const CallContext& context);
  void WaitForAdmission(const CallContext& context);
  void TrimReserve(LoopState& state);

  Environment& environment_;
  volume::Volume& volume_;
  const EngineOptions& options_;
  SnapshotManager& snapshots_;
  BufferPool& pool_;
  PageAllocator& allocator_;
  // Enough for the splits of a small commit.
  const size_t spare_page_count_;
  PerLoop<LoopState> states_;
  // Its holder pins up to three quarters of the frames, and the users of the budget another eighth. No other commit
  // holds frames while it waits for more, so commits cannot deadlock over the cache.
  InterruptibleMutex pinning_mutex_;
  SharedPinBudget shared_pin_budget_;
  // Follows `pinning_mutex_`.
  InterruptibleMutex large_commit_mutex_;
};

// Throws 57P03 unless `admission`, the volume's answer to a write, is OK, or 53100 if that is ResourceExhausted.
void ThrowIfRefused(const absl::Status& admission);

}  // namespace hexad::engine
