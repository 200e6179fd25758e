#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "storage/copy/segment_copy.h"

namespace hexad::storage {

// A page that a read has built, and what makes it a valid start for later reads.
struct CachedPage {
  // Null for no page.
  std::unique_ptr<Page> page;
  PageId id;
  uint64_t copy_id = 0;
  // SegmentCopy::cut_count when the page was located.
  uint32_t cut_count = 0;
  // The page includes all of its records up to here. It is stale once the copy's base is higher, because the redo
  // index then lacks records that it may need.
  Lsn complete_lsn;
};

// The pages that servers have read, uncompressed. A hit applies only the records since the previous one, in place. It
// belongs to the main loop. See journal/decisions/node_reads.md.
class PageCache {
 public:
  // While `is_memory_low`, which may be null, returns true, insertions shrink the cache. Several nodes on one machine
  // would otherwise each take their default share of it.
  explicit PageCache(size_t capacity_bytes, std::function<bool()> is_memory_low = nullptr)
      : max_page_count_(capacity_bytes / kPageBytes), is_memory_low_(std::move(is_memory_low)) {}

  struct Lookup {
    // Null unless the cache has a version at or below the LSN. Valid until the next call.
    const Page* page = nullptr;
    // False if `page` lacks so many records that applying them here would hold up the loop.
    bool is_current = false;
  };
  // Every record of the page up to `lsn` is indexed, and no cut can void it. Does not suspend.
  Lookup FindPage(const SegmentCopy& copy, PageIndex page, Lsn lsn);

  // Starts loading what FindPage and a search of the page need first, so that the waits of a batch overlap.
  void PrefetchPage(const SegmentCopy& copy, PageIndex page) const;

  // Whether the next miss is to be inserted. A full cache admits only a few, which costs a page that is read often
  // little time, and saves most of the copying when the data is far larger than the cache.
  [[nodiscard]] bool ShouldAdmitPage();
  // `page` is valid. Keeps the more complete of it and the cached version.
  void InsertPage(CachedPage page);

  // Keeps the copy's pages from becoming stale when its base rises to `lsn`, which is at most its `indexed_lsn` and
  // the minimum read point. Suspends.
  void AdvancePages(const SegmentCopy& copy, Lsn lsn);

  [[nodiscard]] bool IsEnabled() const { return max_page_count_ > 0; }
  [[nodiscard]] uint64_t GetCachedBytes() const { return indexes_.size() * kPageBytes; }
  [[nodiscard]] uint64_t GetHitCount() const { return hit_count_; }

 private:
  struct Entry {
    CachedPage cached;
    bool is_referenced = false;
  };

  Lookup AdvanceEntry(uint32_t index, const SegmentCopy& copy, Lsn lsn);
  uint32_t AllocateEntry();
  // The cache is not empty.
  void EvictPage();
  void RemoveEntry(uint32_t index);

  const size_t max_page_count_;
  const std::function<bool()> is_memory_low_;
  // Its latest result.
  bool was_memory_low_ = false;
  uint64_t insertion_count_ = 0;
  std::vector<Entry> entries_;
  std::vector<uint32_t> free_indexes_;
  absl::flat_hash_map<PageId, uint32_t> indexes_;
  // The next entry that CLOCK considers for eviction.
  size_t clock_index_ = 0;
  uint64_t miss_count_ = 0;
  uint64_t hit_count_ = 0;
};

}  // namespace hexad::storage
