#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "engine/btree/erasure.h"
#include "engine/btree/tree_search.h"
#include "engine/memory_quota.h"
#include "engine/transaction/key_hash.h"
#include "runtime/arena.h"

namespace hexad::engine {

// The keys that a transaction has locked or written, and its writes. Both are append-only logs, so a savepoint or a
// cursor's view is just a position in them. Its session's fiber owns it.
class WriteSet {
 public:
  static constexpr uint32_t kNone = INT32_MAX;

  struct Row {
    TreeId tree = 0;
    std::string_view key;
    uint64_t hash = 0;
    // The fields below are in its tail padding.
    [[no_unique_address]] LeafHint hint;
    uint32_t last_write : 31 = kNone;
    bool is_locked : 1 = false;
  };
  // A larger one would lower the number of rows that a transaction may write.
  static_assert(sizeof(Row) == 72);
  struct Write {
    // Returns false, and leaves `result` unchanged, for an erasure.
    bool ReadValue(std::string& result) const {
      if (!is_erase) result = value;
      return !is_erase;
    }

    std::string_view value;
    uint32_t row = 0;
    uint32_t previous_write = kNone;
    bool is_erase = false;
    // Of the row's writes up to this one.
    Erasure first_erasure = Erasure::kNone;
  };
  struct Position {
    size_t row_count = 0;
    size_t write_count = 0;
    size_t total_bytes = 0;
    Arena::Position arena;
  };

  struct Slot {
    uint32_t row = kNone;
    // The low bits of the row's hash, so that a probe seldom touches another row.
    uint32_t tag = 0;
  };
  struct Buffers {
    Arena arena;
    std::vector<Row> rows;
    std::vector<Write> writes;
    std::vector<Slot> slots;
  };

  // Adding a row or a write throws 54000 beyond `max_bytes`, and 53200 beyond `quota`.
  WriteSet(size_t max_bytes, MemoryQuota& quota) : max_bytes_(max_bytes), charge_(quota) {}
  WriteSet(const WriteSet&) = delete;
  WriteSet& operator=(const WriteSet&) = delete;

  // References stay valid until the next row is added.
  Row* FindRow(TreeId tree, std::string_view key, uint64_t hash);
  Row& FindOrAddRow(TreeId tree, std::string_view key, uint64_t hash);
  // The same, and faster if the key is that of the newest row.
  Row& FindOrAddRow(TreeId tree, std::string_view key);
  // The row must be absent. It is hashed into `slots_` only if a later call looks a row up.
  Row& AddNewRow(TreeId tree, std::string_view key, uint64_t hash);
  std::span<Row> GetRows() { return rows_; }

  void AddWrite(Row& row, std::string_view value, Erasure erasure);
  // Removes the writes with these indexes from their rows, which must have no later write.
  void DiscardWrites(size_t begin, size_t end);
  [[nodiscard]] size_t GetWriteCount() const { return writes_.size(); }
  [[nodiscard]] const Write& GetWrite(size_t index) const { return writes_[index]; }
  [[nodiscard]] const Row& GetRow(const Write& write) const { return rows_[write.row]; }
  [[nodiscard]] size_t GetMaxBytes() const { return max_bytes_; }

  // The row's last write among the first `write_count`, or null.
  [[nodiscard]] const Write* FindWrite(const Row& row, size_t write_count = SIZE_MAX) const {
    uint32_t index = row.last_write;
    while (index != kNone && index >= write_count) index = writes_[index].previous_write;
    return index == kNone ? nullptr : &writes_[index];
  }

  // The first row of `tree` whose key is at least `key`, or greater unless `is_inclusive`; or null.
  const Row* FindNextRow(TreeId tree, std::string_view key, bool is_inclusive);
  // The last row of `tree` whose key is less than `key`, which is unbounded if absent; or null.
  const Row* FindPreviousRow(TreeId tree, std::optional<std::string_view> key);

  [[nodiscard]] Position GetPosition() const {
    return {rows_.size(), writes_.size(), total_bytes_, arena_.GetPosition()};
  }
  void Truncate(const Position& position);
  void Clear();
  // The write set must have no row.
  void SwapBuffers(Buffers& buffers);

 private:
  using TreeKey = std::pair<TreeId, std::string_view>;

  // The slot of the row, or the empty slot where it belongs.
  Slot& FindSlot(TreeId tree, std::string_view key, uint64_t hash);
  // Brings `slots_` up to date, with capacity for one more row.
  void HashRows();
  // True only if `key` follows the keys of all rows of `tree`. Brings `key_bounds_` up to date.
  bool FollowsAllKeys(TreeId tree, std::string_view key);
  void AddBytes(size_t byte_count);
  // Brings `ordered_rows_` up to date. Only transactions that scan their own writes pay for it.
  void OrderRows();

  const size_t max_bytes_;
  MemoryCharge charge_;
  size_t total_bytes_ = 0;
  Arena arena_;
  std::vector<Row> rows_;
  std::vector<Write> writes_;
  // With linear probing. Rows leave in the reverse order of their arrival, so none needs a tombstone.
  std::vector<Slot> slots_;
  // `slots_` holds this prefix of `rows_`.
  size_t hashed_row_count_ = 0;
  // For each tree, a key that none of the first `bounded_row_count_` rows exceeds. Only large write sets keep these.
  absl::flat_hash_map<TreeId, std::string> key_bounds_;
  size_t bounded_row_count_ = 0;
  // Holds a prefix of `rows_`.
  absl::btree_map<TreeKey, uint32_t> ordered_rows_;
};

}  // namespace hexad::engine
