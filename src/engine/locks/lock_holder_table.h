#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <utility>

namespace hexad::engine {

struct LockOwner;

// Maps the hashes of held locks to their holders. The first two entries are inline. The rest, which bulk transactions
// cause, are in a table with linear probing, so that a lookup costs at most one more cache miss. Shared by all loops,
// under the lock of its shard.
class LockHolderTable {
 public:
  // Where the lock's holder is stored, or null if it is free.
  LockOwner** FindHolder(uint64_t hash) {
    for (Slot& slot : inline_slots_) {
      if (slot.hash == hash && slot.holder != nullptr) return &slot.holder;
    }
    if (size_ == 0) return nullptr;
    Slot& slot = FindSlot(hash);
    return slot.holder == nullptr ? nullptr : &slot.holder;
  }

  // For a prefetch. Null while all entries are inline.
  [[nodiscard]] const void* GetSlotAddress(uint64_t hash) const {
    return size_ > 0 ? &slots_[hash & GetIndexMask()] : nullptr;
  }

  // Returns the lock's holder, or else gives it to `owner` and returns null.
  LockOwner* TryAddHolder(uint64_t hash, LockOwner& owner) {
    if (LockOwner** const holder = FindHolder(hash)) return *holder;
    for (Slot& slot : inline_slots_) {
      if (slot.holder != nullptr) continue;
      slot = {hash, &owner};
      return nullptr;
    }
    if (size_t{4} * ++size_ > 3 * GetCapacity()) Grow();
    FindSlot(hash) = {hash, &owner};
    return nullptr;
  }

  // The lock must be held.
  void RemoveHolder(uint64_t hash) {
    for (Slot& slot : inline_slots_) {
      if (slot.hash != hash || slot.holder == nullptr) continue;
      slot.holder = nullptr;
      return;
    }
    Slot& slot = FindSlot(hash);
    slot.holder = nullptr;
    // The entries that follow may have probed past this slot.
    for (size_t index = &slot - slots_.get() + 1; slots_[index & GetIndexMask()].holder != nullptr; ++index) {
      const Slot moved = std::exchange(slots_[index & GetIndexMask()], {});
      FindSlot(moved.hash) = moved;
    }
    if (--size_ == 0 && index_bit_count_ > kInitialIndexBitCount) {
      slots_.reset();
      index_bit_count_ = 0;
    }
  }

 private:
  static constexpr uint32_t kInitialIndexBitCount = 4;

  struct Slot {
    uint64_t hash = 0;
    LockOwner* holder = nullptr;
  };

  [[nodiscard]] size_t GetCapacity() const { return slots_ == nullptr ? 0 : size_t{1} << index_bit_count_; }
  [[nodiscard]] size_t GetIndexMask() const { return (size_t{1} << index_bit_count_) - 1; }

  // The slot of `hash`, or the empty slot where it belongs.
  Slot& FindSlot(uint64_t hash) {
    for (size_t index = hash;; ++index) {
      Slot& slot = slots_[index & GetIndexMask()];
      if (slot.holder == nullptr || slot.hash == hash) return slot;
    }
  }

  void Grow() {
    const size_t old_capacity = GetCapacity();
    index_bit_count_ = old_capacity == 0 ? kInitialIndexBitCount : index_bit_count_ + 1;
    const std::unique_ptr<Slot[]> old_slots = std::exchange(slots_, std::make_unique<Slot[]>(GetIndexMask() + 1));
    for (size_t index = 0; index < old_capacity; ++index) {
      if (old_slots[index].holder != nullptr) FindSlot(old_slots[index].hash) = old_slots[index];
    }
  }

  std::array<Slot, 2> inline_slots_;
  std::unique_ptr<Slot[]> slots_;
  // Four bytes, so that the shard's own fields fit in the same cache line.
  uint32_t size_ : 27 = 0;
  uint32_t index_bit_count_ : 5 = 0;
};

}  // namespace hexad::engine
