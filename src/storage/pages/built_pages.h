// Pages that servers' reads have built from many records, kept so that the next read applies only the later ones.
// Otherwise each read of a busy page would replay up to `max_redo_age` of its history. See journal/cache_misses.md.
#pragma once

#include <cstdint>
#include <memory>

#include "absl/container/flat_hash_map.h"
#include "protocol/page.h"

namespace hexad::storage {

// For one copy. Each page includes all records up to the chain's base, like a stored page, and none that can be cut.
// It belongs to the main loop.
class BuiltPages {
 public:
  [[nodiscard]] size_t GetPageCount() const { return pages_.size(); }
  // A page may be saved only if this has not changed since its read began.
  [[nodiscard]] uint64_t GetGeneration() const { return generation_; }

  // Null if there is none at or below `lsn`. Valid until the fiber suspends.
  [[nodiscard]] const Page* FindPage(PageIndex index, Lsn lsn) const {
    const auto entry = pages_.find(index);
    return entry != pages_.end() && entry->second->lsn <= lsn ? entry->second.get() : nullptr;
  }

  // Keeps the newer of `page` and the saved version.
  void SavePage(PageIndex index, const Page& page) {
    std::unique_ptr<Page>& saved = pages_[index];
    if (saved == nullptr) {
      saved = std::make_unique<Page>(page);
    } else if (saved->lsn < page.lsn) {
      *saved = page;
    }
  }

  // Call whenever the chain loses chunks.
  void Clear() {
    pages_.clear();
    ++generation_;
  }

 private:
  absl::flat_hash_map<PageIndex, std::unique_ptr<Page>> pages_;
  uint64_t generation_ = 0;
};

}  // namespace hexad::storage
