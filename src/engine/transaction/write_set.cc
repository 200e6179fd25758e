#include "engine/transaction/write_set.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "engine/btree/key_order.h"
#include "engine/error.h"
#include "runtime/processor.h"

namespace hexad::engine {
namespace {

constexpr size_t kInitialSlotCount = 64;
constexpr size_t kMaxRetainedBytes = size_t{16} << 10;
// From this size on, a probe of the hash table misses the processor's cache, and growing a vector faults pages in.
constexpr size_t kLargeRowCount = 16384;
constexpr size_t kLargeGrowthFactor = 8;

// Capacity that is never touched costs only address space.
template <typename Element, typename... Fields>
void AppendElement(std::vector<Element>& elements, Fields... fields) {
  if (elements.size() == elements.capacity() && elements.size() >= kLargeRowCount) [[unlikely]] {
    elements.reserve(kLargeGrowthFactor * elements.size());
  }
  elements.emplace_back(fields...);
}

[[noreturn, gnu::noinline]] void ThrowTooLarge(size_t max_bytes) {
  throw Error(sql_state::kProgramLimitExceeded, "transaction is too large: its writes and locks exceed {} bytes",
              max_bytes);
}

}  // namespace

WriteSet::Row* WriteSet::FindRow(TreeId tree, std::string_view key, uint64_t hash) {
  if (rows_.empty()) return nullptr;
  if (hashed_row_count_ < rows_.size()) HashRows();
  const uint32_t index = FindSlot(tree, key, hash).row;
  return index == kNone ? nullptr : &rows_[index];
}

WriteSet::Row& WriteSet::FindOrAddRow(TreeId tree, std::string_view key) {
  // A statement writes the row that it has just locked.
  if (!rows_.empty() && rows_.back().tree == tree && AreKeysEqual(rows_.back().key, key)) return rows_.back();
  return FindOrAddRow(tree, key, HashKey(tree, key));
}

WriteSet::Row& WriteSet::FindOrAddRow(TreeId tree, std::string_view key, uint64_t hash) {
  if (rows_.size() >= kLargeRowCount && FollowsAllKeys(tree, key)) return AddNewRow(tree, key, hash);
  if (hashed_row_count_ < rows_.size() || 2 * rows_.size() >= slots_.size()) HashRows();
  Slot& slot = FindSlot(tree, key, hash);
  if (slot.row == kNone) {
    AddNewRow(tree, key, hash);
    slot = {static_cast<uint32_t>(hashed_row_count_++), static_cast<uint32_t>(hash)};
  }
  return rows_[slot.row];
}

WriteSet::Row& WriteSet::AddNewRow(TreeId tree, std::string_view key, uint64_t hash) {
  AddBytes(sizeof(Row) + key.size());
  AppendElement(rows_, tree, arena_.CopyBytes(key), hash);
  return rows_.back();
}

void WriteSet::AddWrite(Row& row, std::string_view value, Erasure erasure) {
  AddBytes(sizeof(Write) + value.size());
  const Erasure earlier_erasure = row.last_write == kNone ? Erasure::kNone : writes_[row.last_write].first_erasure;
  AppendElement(writes_, arena_.CopyBytes(value), static_cast<uint32_t>(&row - rows_.data()), row.last_write,
                erasure != Erasure::kNone, earlier_erasure == Erasure::kNone ? erasure : earlier_erasure);
  row.last_write = writes_.size() - 1;
}

void WriteSet::DiscardWrites(size_t begin, size_t end) {
  for (size_t index = end; index-- > begin;) rows_[writes_[index].row].last_write = writes_[index].previous_write;
}

const WriteSet::Row* WriteSet::FindNextRow(TreeId tree, std::string_view key, bool is_inclusive) {
  OrderRows();
  const TreeKey bound(tree, key);
  const auto entry = is_inclusive ? ordered_rows_.lower_bound(bound) : ordered_rows_.upper_bound(bound);
  return entry == ordered_rows_.end() || entry->first.first != tree ? nullptr : &rows_[entry->second];
}

const WriteSet::Row* WriteSet::FindPreviousRow(TreeId tree, std::optional<std::string_view> key) {
  OrderRows();
  auto entry = ordered_rows_.lower_bound(key ? TreeKey(tree, *key) : TreeKey(tree + 1, ""));
  if (entry == ordered_rows_.begin()) return nullptr;
  --entry;
  return entry->first.first == tree ? &rows_[entry->second] : nullptr;
}

void WriteSet::Truncate(const Position& position) {
  for (; writes_.size() > position.write_count; writes_.pop_back()) {
    rows_[writes_.back().row].last_write = writes_.back().previous_write;
  }
  for (; rows_.size() > position.row_count; rows_.pop_back()) {
    const Row& row = rows_.back();
    if (hashed_row_count_ == rows_.size()) {
      FindSlot(row.tree, row.key, row.hash) = {};
      --hashed_row_count_;
    }
    if (ordered_rows_.size() == rows_.size()) ordered_rows_.erase({row.tree, row.key});
  }
  bounded_row_count_ = std::min(bounded_row_count_, rows_.size());
  total_bytes_ = position.total_bytes;
  charge_.SetBytes(total_bytes_);
  arena_.Truncate(position.arena);
}

void WriteSet::Clear() {
  if (rows_.empty() && slots_.empty()) return;
  ClearAndShrink(rows_, kMaxRetainedBytes);
  ClearAndShrink(writes_, kMaxRetainedBytes);
  ClearAndShrink(slots_, kMaxRetainedBytes);
  hashed_row_count_ = 0;
  if (!key_bounds_.empty()) key_bounds_.clear();
  bounded_row_count_ = 0;
  ordered_rows_.clear();
  total_bytes_ = 0;
  charge_.SetBytes(0);
  arena_.Clear();
}

void WriteSet::SwapBuffers(Buffers& buffers) {
  HEXAD_CHECK(rows_.empty());
  arena_.Swap(buffers.arena);
  rows_.swap(buffers.rows);
  writes_.swap(buffers.writes);
  slots_.swap(buffers.slots);
}

inline WriteSet::Slot& WriteSet::FindSlot(TreeId tree, std::string_view key, uint64_t hash) {
  for (size_t probe = hash;; ++probe) {
    Slot& slot = slots_[probe & (slots_.size() - 1)];
    if (slot.row == kNone) return slot;
    if (slot.tag == static_cast<uint32_t>(hash) && rows_[slot.row].tree == tree &&
        AreKeysEqual(rows_[slot.row].key, key))
      return slot;
  }
}

void WriteSet::HashRows() {
  constexpr size_t kPrefetchDistance = 16;
  if (2 * rows_.size() >= slots_.size()) {
    slots_.assign(std::max(kInitialSlotCount, std::bit_ceil(4 * rows_.size() + 1)), {});
    hashed_row_count_ = 0;
  }
  for (uint32_t index = std::exchange(hashed_row_count_, rows_.size()); index < rows_.size(); ++index) {
    if (index + kPrefetchDistance < rows_.size()) {
      PrefetchLine(&slots_[rows_[index + kPrefetchDistance].hash & (slots_.size() - 1)]);
    }
    const Row& row = rows_[index];
    FindSlot(row.tree, row.key, row.hash) = {index, static_cast<uint32_t>(row.hash)};
  }
}

bool WriteSet::FollowsAllKeys(TreeId tree, std::string_view key) {
  for (; bounded_row_count_ < rows_.size(); ++bounded_row_count_) {
    const Row& row = rows_[bounded_row_count_];
    if (std::string& bound = key_bounds_[row.tree]; CompareKeys(row.key, bound) > 0) bound = row.key;
  }
  return CompareKeys(key, key_bounds_[tree]) > 0;
}

inline void WriteSet::AddBytes(size_t byte_count) {
  if (total_bytes_ + byte_count > max_bytes_) ThrowTooLarge(max_bytes_);
  charge_.SetBytes(total_bytes_ + byte_count);
  total_bytes_ += byte_count;
}

void WriteSet::OrderRows() {
  for (size_t index = ordered_rows_.size(); index < rows_.size(); ++index) {
    ordered_rows_.emplace(TreeKey(rows_[index].tree, rows_[index].key), index);
  }
}

}  // namespace hexad::engine
