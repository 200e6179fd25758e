#include "engine/bulk/entry_sorter.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cstring>

#include "engine/btree/key_order.h"

namespace hexad::engine {
namespace {

constexpr size_t kChunkBytes = size_t{512} << 10;
constexpr ptrdiff_t kPrefetchDistanceBytes = 96;

}  // namespace

template <typename KeySize>
auto EntrySorter<KeySize>::LoadHeader(const char* entry) -> EntryHeader {
  EntryHeader header{};
  std::memcpy(&header, entry, sizeof(header));
  return header;
}

template <typename KeySize>
std::string_view EntrySorter<KeySize>::GetEntryKey(const char* entry) {
  return {entry + sizeof(EntryHeader), LoadHeader(entry).key_size};
}

template <typename KeySize>
size_t EntrySorter<KeySize>::GetEntrySize(const char* entry) {
  const EntryHeader header = LoadHeader(entry);
  return sizeof(header) + header.key_size + header.value_size;
}

// Every buffer of entries ends with a word of padding, so this load stays inside it.
template <typename KeySize>
auto EntrySorter<KeySize>::SortItem::FromEntry(const char* entry) -> SortItem {
  const std::string_view key = GetEntryKey(entry);
  const uint64_t word = LoadOrderedWord(entry + sizeof(EntryHeader));
  return {key.size() < sizeof(word) ? word & ~(UINT64_MAX >> 8 * key.size()) : word, entry};
}

template <typename KeySize>
bool EntrySorter<KeySize>::SortItem::operator<(const SortItem& other) const {
  if (key_prefix == other.key_prefix) [[unlikely]] {
    return GetEntryKey(entry) < GetEntryKey(other.entry);
  }
  return key_prefix < other.key_prefix;
}

template <typename KeySize>
void EntrySorter<KeySize>::AddEntry(std::string_view key, std::string_view value) {
  const EntryHeader header{static_cast<KeySize>(key.size()), static_cast<uint32_t>(value.size())};
  unsorted_entries_.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(key).append(value);
  if (unsorted_entries_.size() >= kChunkBytes) SortChunk();
}

template <typename KeySize>
void EntrySorter<KeySize>::TakeEntries(EntrySorter& other) {
  std::ranges::move(other.sorted_chunks_, std::back_inserter(sorted_chunks_));
  std::ranges::copy(other.heap_, std::back_inserter(heap_));
  other.sorted_chunks_.clear();
  other.heap_.clear();
}

template <typename KeySize>
void EntrySorter<KeySize>::StartMerge() {
  SortPendingEntries();
  // A sorted array is a heap.
  std::ranges::sort(heap_, [](const ChunkReader& left, const ChunkReader& right) { return left.next < right.next; });
}

template <typename KeySize>
bool EntrySorter<KeySize>::ReadNext(std::string_view& key, std::string_view& value) {
  if (heap_.empty()) return false;
  ChunkReader& top = heap_.front();
  key = GetEntryKey(top.next.entry);
  value = {key.end(), LoadHeader(top.next.entry).value_size};
  if (value.end() != top.end) {
    top.next = SortItem::FromEntry(value.end());
    // The processor's own prefetcher follows fewer streams than there are chunks.
    __builtin_prefetch(value.end() + std::min(kPrefetchDistanceBytes, top.end - value.end()));
  } else {
    top = heap_.back();
    heap_.pop_back();
  }
  if (!heap_.empty()) SiftDown();
  return true;
}

template <typename KeySize>
void EntrySorter<KeySize>::SortChunk() {
  const size_t byte_count = unsorted_entries_.size();
  unsorted_entries_.append(sizeof(uint64_t), '\0');
  items_.clear();
  for (size_t offset = 0; offset < byte_count; offset += GetEntrySize(&unsorted_entries_[offset])) {
    items_.push_back(SortItem::FromEntry(&unsorted_entries_[offset]));
  }
  boost::sort::pdqsort_branchless(items_.begin(), items_.end());

  char* const begin = sorted_chunks_.emplace_back(unsorted_entries_.size()).data();
  char* end = begin;
  for (const SortItem& item : items_) end = std::copy_n(item.entry, GetEntrySize(item.entry), end);
  heap_.push_back({SortItem::FromEntry(begin), end});
  unsorted_entries_.clear();
}

template <typename KeySize>
void EntrySorter<KeySize>::SiftDown() {
  const ChunkReader moved = heap_.front();
  size_t index = 0;
  for (size_t child = 1; child < heap_.size(); child = 2 * index + 1) {
    if (child + 1 < heap_.size()) child += static_cast<size_t>(heap_[child + 1].next < heap_[child].next);
    if (!(heap_[child].next < moved.next)) break;
    heap_[index] = heap_[child];
    index = child;
  }
  heap_[index] = moved;
}

template class EntrySorter<uint16_t>;
template class EntrySorter<uint32_t>;

}  // namespace hexad::engine
