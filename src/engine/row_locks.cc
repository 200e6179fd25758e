#include "engine/row_locks.h"

#include <algorithm>
#include <array>
#include <bit>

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
  QueueEntry(LockOwner& waiting_owner, uint64_t lock_hash) : owner(waiting_owner), hash(lock_hash) {}

  LockOwner& owner;
  const uint64_t hash;
  // Its position in the order of arrival, which it keeps when it rejoins the queue. Zero before it first joins.
  uint64_t ticket = 0;
  uint32_t wake_count = 0;
};

// An uncontended lock touches only this cache line.
struct alignas(kCacheLineBytes) RowLocks::Shard {
  struct Slot {
    uint64_t hash = 0;
    LockOwner* holder = nullptr;
  };
  struct Extension {
    // The locks for which `slots` had no room.
    absl::flat_hash_map<uint64_t, LockOwner*> holders;
    boost::intrusive::list<QueueEntry> queue;
    uint64_t last_ticket = 0;
  };

  Extension& GetExtension() {
    if (extension == nullptr) extension = std::make_unique<Extension>();
    return *extension;
  }

  // Where the lock's holder is stored, or null if it is free.
  LockOwner** FindHolder(uint64_t hash) {
    for (Slot& slot : slots) {
      if (slot.hash == hash && slot.holder != nullptr) return &slot.holder;
    }
    if (!has_extra_holders) return nullptr;
    const auto entry = extension->holders.find(hash);
    return entry == extension->holders.end() ? nullptr : &entry->second;
  }

  // Returns the lock's holder, or else gives it to `owner` and returns null.
  LockOwner* TryAddHolder(uint64_t hash, LockOwner& owner) {
    if (LockOwner** const holder = FindHolder(hash)) return *holder;
    if (const auto slot = std::ranges::find(slots, nullptr, &Slot::holder); slot != slots.end()) {
      *slot = {hash, &owner};
    } else {
      GetExtension().holders.emplace(hash, &owner);
      has_extra_holders = true;
    }
    return nullptr;
  }

  void RemoveHolder(uint64_t hash) {
    for (Slot& slot : slots) {
      if (slot.hash == hash && slot.holder != nullptr) {
        slot.holder = nullptr;
        return;
      }
    }
    auto& holders = extension->holders;
    holders.erase(hash);
    has_extra_holders = !holders.empty();
    // Returns the memory of a bulk transaction.
    if (holders.empty() && holders.capacity() > kMaxRetainedCapacity) holders.rehash(0);
  }

  void Enqueue(QueueEntry& entry) {
    auto& queue = GetExtension().queue;
    auto position = queue.end();
    if (entry.ticket == 0) {
      entry.ticket = ++extension->last_ticket;
    } else {
      position = std::ranges::find_if(queue, [&](const QueueEntry& other) { return other.ticket > entry.ticket; });
    }
    queue.insert(position, entry);
    has_waiters = true;
  }

  void Dequeue(QueueEntry& entry) {
    extension->queue.erase(extension->queue.iterator_to(entry));
    has_waiters = !extension->queue.empty();
  }

  QueueEntry* FindFirstWaiter(uint64_t hash) const {
    if (!has_waiters) return nullptr;
    const auto entry = std::ranges::find(extension->queue, hash, &QueueEntry::hash);
    return entry == extension->queue.end() ? nullptr : &*entry;
  }

  static constexpr size_t kMaxRetainedCapacity = 31;

  SpinLock lock;
  bool has_extra_holders = false;
  bool has_waiters = false;
  std::array<Slot, 3> slots;
  std::unique_ptr<Extension> extension;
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
  const LockOwner* const holder = shard.TryAddHolder(hash, owner);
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

// The write set's hash table uses the low bits.
RowLocks::Shard& RowLocks::GetShard(uint64_t hash) const { return shards_[(hash >> 40) & shard_mask_]; }

void RowLocks::WaitForLock(LockOwner& owner, uint64_t hash, const LockWaitLimits& limits) {
  Shard& shard = GetShard(hash);
  const auto list_blockers = [&](std::vector<Blocker>& blockers) {
    const std::scoped_lock lock(shard.lock);
    LockOwner** const holder = shard.FindHolder(hash);
    if (holder != nullptr && *holder != &owner) blockers.push_back({*holder, (*holder)->session});
  };
  LockWaiter waiter(graph_, owner, limits, list_blockers);
  QueueEntry entry(owner, hash);
  // With the shard's lock. Returns the other owner that holds the row lock, or null once this one does.
  const auto try_acquire = [&]() -> const LockOwner* {
    const LockOwner* const holder = shard.TryAddHolder(hash, owner);
    return holder == &owner ? nullptr : holder;
  };

  TimePoint now = clock_.GetTime();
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
    *shard.FindHolder(hash) = &entry->owner;
    wake_waiter();
    return;
  }
  shard.RemoveHolder(hash);
  for (size_t count = 0; entry != nullptr && count < kMaxWakeCount; ++count, entry = shard.FindFirstWaiter(hash)) {
    wake_waiter();
  }
}

bool RowLocks::ShouldSpin(const LockOwner& owner, const LockOwner& holder, TimePoint now) const {
  return can_spin_ && holder.loop.load(std::memory_order_relaxed) != owner.loop.load(std::memory_order_relaxed) &&
         now < holder.running_until.load(std::memory_order_relaxed);
}

}  // namespace hexad::engine
