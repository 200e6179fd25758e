#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "engine/cache/page_table.h"

namespace hexad::engine {

// The cache's admission policy: a leaf is worth a whole frame once it has been missed twice within a short history.
// Each miss overwrites one entry of a table, so the history is about `entry_count` misses long. Thread-safe.
class MissFilter {
 public:
  explicit MissFilter(size_t entry_count) : tags_(entry_count) {}

  // Returns true if `page_id` is in the history, and, once in 32,768 times, for another page.
  bool RecordMiss(PageId page_id) {
    const uint64_t hash = HashPageId(page_id);
    const auto tag = static_cast<uint16_t>(hash >> 48 | 1);
    return tags_[static_cast<uint32_t>(hash) % tags_.size()].exchange(tag, std::memory_order_relaxed) == tag;
  }

 private:
  std::vector<std::atomic<uint16_t>> tags_;
};

}  // namespace hexad::engine
