#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace hexad::engine {

// Sorts entries by key, in memory. It sorts chunks that fit in the processor's cache and merges them as they are read,
// so no call runs for long. `KeySize` is uint16_t or uint32_t, and holds the size of any key. The caller bounds the
// memory. For one fiber.
template <typename KeySize>
class EntrySorter {
 public:
  // The memory that an entry takes beyond its key and value.
  static constexpr size_t kEntryOverheadBytes = sizeof(KeySize) + sizeof(uint32_t);

  void AddEntry(std::string_view key, std::string_view value);
  // Sorts the entries that no full chunk has taken yet.
  void SortPendingEntries() {
    if (!unsorted_entries_.empty()) SortChunk();
  }
  // Moves the entries of `other` here, without copying them. Its pending entries have been sorted.
  void TakeEntries(EntrySorter& other);
  // Call once, after the last AddEntry.
  void StartMerge();
  // Returns false after the last entry. The views stay valid for as long as the sorter.
  bool ReadNext(std::string_view& key, std::string_view& value);

 private:
  // An encoded entry is this header, the key and the value.
  struct [[gnu::packed]] EntryHeader {
    KeySize key_size;
    uint32_t value_size;
  };
  struct SortItem {
    // The key's first bytes, big-endian and padded with zeros, which decide most comparisons.
    uint64_t key_prefix;
    // An encoded entry.
    const char* entry;

    static SortItem FromEntry(const char* entry);
    bool operator<(const SortItem& other) const;
  };
  struct ChunkReader {
    SortItem next;
    const char* end;
  };

  static EntryHeader LoadHeader(const char* entry);
  static std::string_view GetEntryKey(const char* entry);
  static size_t GetEntrySize(const char* entry);

  void SortChunk();
  // Restores the order of `heap_` after its top has changed.
  void SiftDown();

  std::string unsorted_entries_;
  std::vector<SortItem> items_;
  std::vector<std::vector<char>> sorted_chunks_;
  // The chunks that have unread entries, with the smallest at the top.
  std::vector<ChunkReader> heap_;
};

}  // namespace hexad::engine
