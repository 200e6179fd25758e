#include "engine/row_locks.h"

#include <algorithm>
#include <bit>

#include "engine/lock_holder_table.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

constexpr size_t kCacheBytesPerShard = size_t{64} << 10;
constexpr size_t kMaxShardCount = 8192;

// A transaction that does not wait for its client, a page or a lock finishes well within this.
constexpr Duration kShortHoldDuration = 200us;
constexpr Duration kMaxSpinDuration = 100us;
constexpr size_t kPausesPerSpin = 16;
constexpr size_t kMaxWakeCount = 4;
// After this many wake-ups without getting the lock, the first waiter is handed it.
constexpr uint32_t kMaxLostWakeCount = 8;

}  // namespace

struct RowLocks::QueueEntry : boost::intrusive::list_base_hook<> {
  QueueEntry(LockOwner& waiting_owner, uint64_t lock_hash, TimePoint now)
      : owner(waiting_owner), hash(lock_hash), arrival_time(now) {}

  LockOwner& owner;
  const uint64_t hash;
  // A waiter that was woken in vain rejoins the queue in this order.
  const TimePoint arrival_time;
  uint32_t wake_count = 0;
};

// An uncontended lock touches only this cache line.
struct alignas(kCacheLineBytes) RowLocks::Shard {
  void Enqueue(QueueEntry& entry) {
    if (queue == nullptr) queue = std::make_unique<boost::intrusive::list<QueueEntry>>();
    auto position = queue->end();
    if (entry.wake_count > 0) {
      position = std::ranges::find_if(*queue,
                                      [&](const QueueEntry& other) { return other.arrival_time > entry.arrival_time; });
    }
    queue->insert(position, entry);
    has_waiters = true;
  }

  void Dequeue(QueueEntry& entry) {
    queue->erase(queue->iterator_to(entry));
    has_waiters = !queue->empty();
  }

  [[nodiscard]] QueueEntry* FindFirstWaiter(uint64_t hash) const {
    if (!has_waiters) return nullptr;
    const auto entry = std::ranges::find(*queue, hash, &QueueEntry::hash);
    return entry == queue->end() ? nullptr : &*entry;
  }

  SpinLock lock;
  bool has_waiters = false;
  LockHolderTable holders;
  std::unique_ptr<boost::intrusive::list<QueueEntry>> queue;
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

void RowLocks::MarkRunning(LockOwner& owner, LoopIndex loop, TimePoint now) {
  owner.loop.store(loop, std::memory_order_relaxed);
  owner.running_until.store(now + kShortHoldDuration, std::memory_order_relaxed);
}

void RowLocks::PrefetchLock(uint64_t hash) const { __builtin_prefetch(&GetShard(hash), 1); }

bool RowLocks::AcquireLock(LockOwner& owner, uint64_t hash, const LockWaitLimits& limits) {
  Shard& shard = GetShard(hash);
  std::unique_lock lock(shard.lock);
  const LockOwner* const holder = shard.holders.TryAddHolder(hash, owner);
  lock.unlock();
  if (holder == &owner) return false;
  if (holder != nullptr) WaitForLock(owner, hash, limits);
  return true;
}

void RowLocks::ReleaseLock(LockOwner& owner, uint64_t hash) {
  Shard& shard = GetShard(hash);
  const std::scoped_lock lock(shard.lock);
  PassOnLock(shard, owner, hash);
}

// The shard's own table uses the low bits.
RowLocks::Shard& RowLocks::GetShard(uint64_t hash) const { return shards_[(hash >> 40) & shard_mask_]; }

void RowLocks::WaitForLock(LockOwner& owner, uint64_t hash, const LockWaitLimits& limits) {
  Shard& shard = GetShard(hash);
  const auto list_blockers = [&](std::vector<Blocker>& blockers) {
    const std::scoped_lock lock(shard.lock);
    LockOwner** const holder = shard.holders.FindHolder(hash);
    if (holder != nullptr && *holder != &owner) blockers.push_back({*holder, (*holder)->session});
  };
  LockWaiter waiter(graph_, owner, limits, list_blockers);
  TimePoint now = clock_.GetTime();
  QueueEntry entry(owner, hash, now);
  ++owner.contended_lock_count;
  // With the shard's lock. Returns the other owner that holds the row lock, or null once this one does.
  const auto try_acquire = [&]() -> const LockOwner* {
    const LockOwner* const holder = shard.holders.TryAddHolder(hash, owner);
    return holder == &owner ? nullptr : holder;
  };

  for (TimePoint spin_deadline = now + kMaxSpinDuration;; now = clock_.GetTime()) {
    std::unique_lock lock(shard.lock);
    const LockOwner* const holder = try_acquire();
    if (holder == nullptr) {
      if (entry.is_linked()) shard.Dequeue(entry);
      break;
    }
    if (!entry.is_linked()) {
      if (now < spin_deadline && ShouldSpin(owner, *holder, now)) {
        lock.unlock();
        for (size_t pause = 0; pause < kPausesPerSpin; ++pause) RelaxProcessor();
        continue;
      }
      shard.Enqueue(entry);
    }
    lock.unlock();
    try {
      waiter.Suspend();
    } catch (...) {
      // The lock, or a wake-up that other waiters depend on, may have arrived meanwhile.
      lock.lock();
      if (entry.is_linked()) shard.Dequeue(entry);
      if (try_acquire() == nullptr) PassOnLock(shard, owner, hash);
      throw;
    }
    spin_deadline = clock_.GetTime() + kMaxSpinDuration;
  }
  MarkRunning(owner, owner.loop.load(std::memory_order_relaxed), now);
}

void RowLocks::PassOnLock(Shard& shard, LockOwner& owner, uint64_t hash) {
  QueueEntry* entry = shard.FindFirstWaiter(hash);
  const auto wake_waiter = [&] {
    shard.Dequeue(*entry);
    ++entry->wake_count;
    entry->owner.wakeup.Notify();
  };
  if (entry != nullptr && (entry->wake_count >= kMaxLostWakeCount ||
                           clock_.GetTime() > owner.running_until.load(std::memory_order_relaxed))) {
    RecordProbe("engine.lock_handed_over");
    *shard.holders.FindHolder(hash) = &entry->owner;
    wake_waiter();
    return;
  }
  shard.holders.RemoveHolder(hash);
  for (size_t count = 0; entry != nullptr && count < kMaxWakeCount; ++count, entry = shard.FindFirstWaiter(hash)) {
    wake_waiter();
  }
}

bool RowLocks::ShouldSpin(const LockOwner& owner, const LockOwner& holder, TimePoint now) const {
  return can_spin_ && holder.loop.load(std::memory_order_relaxed) != owner.loop.load(std::memory_order_relaxed) &&
         now < holder.running_until.load(std::memory_order_relaxed);
}

}  // namespace hexad::engine
