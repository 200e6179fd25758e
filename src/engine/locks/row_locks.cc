#include "engine/locks/row_locks.h"

#include <algorithm>
#include <bit>
#include <boost/intrusive/set.hpp>
#include <tuple>

#include "engine/locks/lock_holder_table.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "runtime/processor.h"

namespace hexad::engine {
namespace {

constexpr size_t kCacheBytesPerShard = size_t{64} << 10;
constexpr size_t kMaxShardCount = 8192;

// A transaction that does not wait for its client, a page or a lock finishes well within this.
constexpr Duration kShortHoldDuration = 200us;
constexpr Duration kMaxSpinDuration = 100us;
// A transaction that arrives when this many are spinning suspends at once. More would add no throughput.
constexpr uint8_t kTargetSpinnerCount = 2;
// Spinning reads the clock this seldom.
constexpr size_t kPausesPerSpin = 128;
// The first waiter is handed the lock after this many wake-ups, but a queue does that only once per period.
constexpr uint32_t kMaxLostWakeCount = 8;
constexpr Duration kMinHandOverPeriod = 5ms;
// A provisional holder may have to read the row's page from storage.
constexpr Duration kMaxProvisionalWaitDuration = 2s;
constexpr Duration kProvisionalPollPeriod = 100us;

void MarkRunning(LockOwner& owner, TimePoint now) {
  owner.running_until.store(now + kShortHoldDuration, std::memory_order_relaxed);
}

}  // namespace

struct RowLocks::QueueEntry : boost::intrusive::set_base_hook<> {
  QueueEntry(LockOwner& waiting_owner, uint64_t lock_hash, TimePoint now)
      : owner(waiting_owner), hash(lock_hash), arrival_time(now) {}

  // Groups the waiters of each lock, in the order in which they are woken.
  friend bool operator<(const QueueEntry& left, const QueueEntry& right) {
    return std::tuple(left.hash, !left.has_priority, left.arrival_time) <
           std::tuple(right.hash, !right.has_priority, right.arrival_time);
  }

  [[nodiscard]] bool IsStarving() const { return wake_count >= kMaxLostWakeCount; }

  LockOwner& owner;
  const uint64_t hash;
  const TimePoint arrival_time;
  uint32_t wake_count = 0;
  // Written under the shard's lock.
  std::atomic<bool> is_woken = false;
  // The owner's `is_blocking` when it joined the queue.
  bool has_priority = false;
};

// An uncontended lock touches only this cache line.
struct alignas(kCacheLineBytes) RowLocks::Shard {
  // A tree, because thousands of sessions may wait for one lock, and each step of a search is a cache miss.
  struct Queue : boost::intrusive::multiset<QueueEntry> {
    TimePoint next_hand_over_time;
    size_t starving_count = 0;
  };

  // Returns the lock's holder, or else gives it to `owner` and returns null.
  LockOwner* TryAcquire(uint64_t hash, LockOwner& owner) {
    LockOwner* const holder = holders.TryAddHolder(hash, owner);
    if ((holder == nullptr || holder == &owner) && FindFirstWaiter(hash) != nullptr) owner.is_blocking = true;
    return holder;
  }

  void Enqueue(QueueEntry& entry) {
    if (queue == nullptr) queue = std::make_unique<Queue>();
    entry.has_priority = entry.owner.is_blocking;
    // The hint makes the usual case, a new last waiter, take constant time.
    queue->insert(queue->end(), entry);
    has_waiters = true;
    if (entry.IsStarving()) ++queue->starving_count;
  }

  void Dequeue(QueueEntry& entry) {
    queue->erase(queue->iterator_to(entry));
    has_waiters = !queue->empty();
    if (entry.IsStarving()) --queue->starving_count;
  }

  [[nodiscard]] QueueEntry* FindFirstWaiter(uint64_t hash) const {
    if (!has_waiters) return nullptr;
    if (queue->begin()->hash == hash) return &*queue->begin();
    const auto entry = queue->lower_bound(hash, [](const QueueEntry& other, uint64_t key) { return other.hash < key; });
    return entry == queue->end() || entry->hash != hash ? nullptr : &*entry;
  }

  // Without the shard's lock. Returns soon after a release, or else after a few microseconds.
  void SpinUntilRelease(uint8_t seen_release_count) const {
    for (size_t pause = 0; pause < kPausesPerSpin; ++pause) {
      if (release_count.load(std::memory_order_relaxed) != seen_release_count) return;
      RelaxProcessor();
    }
  }

  // The fields below start in its tail padding.
  [[no_unique_address]] LockHolderTable holders;
  SpinLock lock;
  // Spinning waiters read this instead of taking the shard's lock, which the holder needs for its release.
  std::atomic<uint8_t> release_count = 0;
  // At most one for each loop.
  uint16_t spinner_count : 15 = 0;
  bool has_waiters : 1 = false;
  std::unique_ptr<Queue> queue;
  // The latest commit that has released a lock of this shard. Written under `lock`.
  std::atomic<Lsn> commit_lsn;
};

RowLocks::RowLocks(Environment& environment, WaitGraph& graph, size_t cache_bytes)
    : clock_(environment.GetClock()),
      graph_(graph),
      can_spin_(environment.CanSpin()),
      shard_mask_(std::min(std::bit_ceil(cache_bytes / kCacheBytesPerShard), kMaxShardCount) - 1),
      shards_(std::make_unique<Shard[]>(shard_mask_ + 1)) {
  static_assert(sizeof(Shard) == kCacheLineBytes);
}

RowLocks::~RowLocks() = default;

TimePoint RowLocks::BeginTransaction(LockOwner& owner, LoopIndex loop) {
  if (woken_counts_[loop].load(std::memory_order_relaxed) > 0) Yield();
  owner.loop.store(loop, std::memory_order_relaxed);
  owner.is_blocking.store(false, std::memory_order_relaxed);
  const TimePoint now = clock_.GetTime();
  MarkRunning(owner, now);
  return now;
}

void RowLocks::PrefetchLock(uint64_t hash) const {
  PrefetchLineToWrite(&GetShard(hash));
  PrefetchLine(&recorded_commits_[hash % recorded_commits_.size()]);
}

void RowLocks::PrefetchHolders(const HashBatch& hashes) const {
  for (const uint64_t hash : hashes) PrefetchLine(&GetShard(hash));
  // In a pass of their own, because taking a shard's lock waits for the address translation of an earlier prefetch.
  absl::InlinedVector<const void*, kBatchHashCount> slots;
  for (const uint64_t hash : hashes) {
    Shard& shard = GetShard(hash);
    const std::scoped_lock lock(shard.lock);
    if (const void* const slot = shard.holders.GetSlotAddress(hash)) slots.push_back(slot);
  }
  for (const void* const slot : slots) PrefetchLine(slot);
}

RowLocks::Acquisition RowLocks::AcquireLock(LockOwner& owner, uint64_t hash, const LockWaitLimits& limits,
                                            WakeupHandler handle_wakeup) {
  const Acquisition acquisition = TryAcquireLock(owner, hash);
  if (acquisition != Acquisition::kHeldByOther) return acquisition;
  if (limits.lock_timeout != kNoWaitLockTimeout ||
      !TryAcquireAfterProvisionalHolders(owner, hash, limits.statement_deadline)) {
    WaitForLock(owner, hash, limits, handle_wakeup);
  }
  return Acquisition::kAcquired;
}

bool RowLocks::TryAcquireAfterProvisionalHolders(LockOwner& owner, uint64_t hash, TimePoint statement_deadline) {
  Shard& shard = GetShard(hash);
  const TimePoint deadline = std::min(statement_deadline, clock_.GetTime() + kMaxProvisionalWaitDuration);
  for (; clock_.GetTime() < deadline && !owner.is_interrupted; Sleep(kProvisionalPollPeriod)) {
    const std::scoped_lock lock(shard.lock);
    const LockOwner* const holder = shard.TryAcquire(hash, owner);
    if (holder == nullptr) return true;
    if (holder->provisional_hash.load(std::memory_order_acquire) != hash &&
        holder->previous_provisional_hash.load(std::memory_order_relaxed) != hash)
      break;
  }
  return false;
}

RowLocks::Acquisition RowLocks::TryAcquireLock(LockOwner& owner, uint64_t hash) {
  Shard& shard = GetShard(hash);
  const std::scoped_lock lock(shard.lock);
  const LockOwner* const holder = shard.TryAcquire(hash, owner);
  if (holder == nullptr) return Acquisition::kAcquired;
  return holder == &owner ? Acquisition::kAlreadyHeld : Acquisition::kHeldByOther;
}

bool RowLocks::IsLocked(uint64_t hash) const {
  Shard& shard = GetShard(hash);
  const std::scoped_lock lock(shard.lock);
  return shard.holders.FindHolder(hash) != nullptr;
}

void RowLocks::Releaser::ReleaseLock(uint64_t hash) {
  Shard& shard = locks_.GetShard(hash);
  const std::scoped_lock lock(shard.lock);
  if (commit_lsn_ > shard.commit_lsn.load(std::memory_order_relaxed)) {
    shard.commit_lsn.store(commit_lsn_, std::memory_order_relaxed);
  }
  if (shard.has_waiters && shard.queue->starving_count > 0 && locks_.TryHandOver(shard, hash, wakeups_)) return;
  shard.holders.RemoveHolder(hash);
  shard.release_count.store(shard.release_count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  if (shard.has_waiters) hashes_.push_back(hash);
}

RowLocks::Releaser::~Releaser() {
  if (hashes_.empty()) return;
  const bool was_short_hold = locks_.clock_.GetTime() < owner_.running_until.load(std::memory_order_relaxed);
  for (const uint64_t hash : hashes_) {
    Shard& shard = locks_.GetShard(hash);
    const std::scoped_lock lock(shard.lock);
    // A wake-up takes longer than a short hold, so the number of woken waiters grows until some are always spinning.
    for (size_t count = was_short_hold && shard.spinner_count < kTargetSpinnerCount ? 2 : 1; count > 0; --count) {
      if (QueueEntry* const entry = shard.FindFirstWaiter(hash)) locks_.WakeWaiter(shard, *entry, wakeups_);
    }
  }
}

void RowLocks::RecordCommit(uint64_t hash, Lsn commit_lsn) {
  std::atomic<Lsn>& recorded = recorded_commits_[hash % recorded_commits_.size()];
  for (Lsn old_lsn = recorded; old_lsn < commit_lsn && !recorded.compare_exchange_weak(old_lsn, commit_lsn);) {
  }
}

void RowLocks::RecordUnlockedWrite(TreeId tree) {
  std::atomic<bool>& has_unlocked_writes = unlocked_write_flags_[tree % unlocked_write_flags_.size()];
  if (!has_unlocked_writes.load(std::memory_order_relaxed)) has_unlocked_writes = true;
}

Lsn RowLocks::GetLastChangeBound(TreeId tree, uint64_t hash) const {
  if (unlocked_write_flags_[tree % unlocked_write_flags_.size()].load(std::memory_order_relaxed)) return Lsn::GetMax();
  return GetShard(hash).commit_lsn.load(std::memory_order_relaxed);
}

// The shard's own table uses the low bits.
RowLocks::Shard& RowLocks::GetShard(uint64_t hash) const { return shards_[(hash >> 40) & shard_mask_]; }

void RowLocks::WaitForLock(LockOwner& owner, uint64_t hash, const LockWaitLimits& limits, WakeupHandler handle_wakeup) {
  Shard& shard = GetShard(hash);
  const auto list_blockers = [&](BlockerSearch& search) {
    const std::scoped_lock lock(shard.lock);
    LockOwner** const holder = shard.holders.FindHolder(hash);
    if (holder != nullptr && *holder != &owner) search.blockers.push_back({*holder, (*holder)->session});
  };
  LockWaiter waiter(graph_, owner, limits, list_blockers);
  TimePoint now = clock_.GetTime();
  QueueEntry entry(owner, hash, now);
  // With the shard's lock. Returns the other owner that holds the row lock, or null once this one does.
  const auto try_acquire = [&]() -> LockOwner* {
    if (entry.is_woken.exchange(false, std::memory_order_relaxed)) --woken_counts_[owner.loop];
    LockOwner* const holder = shard.TryAcquire(hash, owner);
    return holder == &owner ? nullptr : holder;
  };

  bool is_spinning = false;
  for (TimePoint spin_deadline = now + kMaxSpinDuration;; now = clock_.GetTime()) {
    std::unique_lock lock(shard.lock);
    const bool was_spinning = std::exchange(is_spinning, false);
    if (was_spinning) --shard.spinner_count;
    LockOwner* const holder = try_acquire();
    if (holder == nullptr) {
      if (entry.is_linked()) shard.Dequeue(entry);
      break;
    }
    const bool may_spin =
        was_spinning || entry.wake_count > 0 || owner.is_blocking || shard.spinner_count < kTargetSpinnerCount;
    if (may_spin && !entry.is_linked() && now < spin_deadline && ShouldSpin(owner, *holder, now)) {
      is_spinning = true;
      ++shard.spinner_count;
      const uint8_t release_count = shard.release_count.load(std::memory_order_relaxed);
      lock.unlock();
      shard.SpinUntilRelease(release_count);
      continue;
    }
    if (entry.is_linked() && owner.is_blocking && !entry.has_priority) shard.Dequeue(entry);
    if (!entry.is_linked()) shard.Enqueue(entry);
    {
      // If the holder is itself waiting, this makes it move up in its own queue.
      DeferredWakeups wakeups;
      if (!holder->is_blocking.exchange(true)) wakeups.AddOwner(*holder);
      lock.unlock();
    }
    try {
      waiter.Suspend();
      if (entry.is_woken) handle_wakeup();
    } catch (...) {
      // The lock, or a wake-up that other waiters depend on, may have arrived meanwhile.
      lock.lock();
      if (entry.is_linked()) shard.Dequeue(entry);
      const bool is_acquired = try_acquire() == nullptr;
      lock.unlock();
      if (is_acquired) Releaser(*this, owner).ReleaseLock(hash);
      throw;
    }
    spin_deadline = clock_.GetTime() + kMaxSpinDuration;
  }
  MarkRunning(owner, now);
}

bool RowLocks::TryHandOver(Shard& shard, uint64_t hash, DeferredWakeups& wakeups) {
  QueueEntry* const entry = shard.FindFirstWaiter(hash);
  const TimePoint now = clock_.GetTime();
  if (entry == nullptr || !entry->IsStarving() || now < shard.queue->next_hand_over_time) return false;
  RecordProbe("engine.lock_handed_over");
  shard.queue->next_hand_over_time = now + kMinHandOverPeriod;
  *shard.holders.FindHolder(hash) = &entry->owner;
  WakeWaiter(shard, *entry, wakeups);
  return true;
}

void RowLocks::WakeWaiter(Shard& shard, QueueEntry& entry, DeferredWakeups& wakeups) {
  shard.Dequeue(entry);
  ++entry.wake_count;
  entry.is_woken.store(true, std::memory_order_relaxed);
  ++woken_counts_[entry.owner.loop];
  wakeups.AddOwner(entry.owner);
}

bool RowLocks::ShouldSpin(const LockOwner& owner, const LockOwner& holder, TimePoint now) const {
  return can_spin_ && holder.loop.load(std::memory_order_relaxed) != owner.loop.load(std::memory_order_relaxed) &&
         now < holder.running_until.load(std::memory_order_relaxed);
}

}  // namespace hexad::engine
