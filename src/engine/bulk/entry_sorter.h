#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "engine/memory_quota.h"

namespace hexad::engine {

// Sorts entries by key, in memory. It sorts chunks that fit in the processor's cache and merges them as they are read,
// so no call runs for long, and an entry takes only six bytes more than its key and value.
class EntrySorter {
 public:
  EntrySorter(size_t max_bytes, MemoryQuota& quota) : max_bytes_(max_bytes), charge_(quota) {}

  // Throws 54000 beyond `max_bytes`, and 53200 beyond `quota`. `key` has at most kMaxKeyBytes.
  void AddEntry(std::string_view key, std::string_view value);
  // Call once, after the last AddEntry.
  void StartMerge();
  // Returns false after the last entry. The views stay valid for as long as the sorter.
  bool ReadNext(std::string_view& key, std::string_view& value);

 private:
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

  void SortChunk();
  // Restores the order of `heap_` after its top has changed.
  void SiftDown();

  const size_t max_bytes_;
  MemoryCharge charge_;
  size_t total_bytes_ = 0;
  std::string unsorted_entries_;
  std::vector<SortItem> items_;
  std::vector<std::vector<char>> sorted_chunks_;
  // The chunks that have unread entries, with the smallest at the top.
  std::vector<ChunkReader> heap_;
};

}  // namespace hexad::engine
