// What the sessions of a server share of the catalog.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "engine/memory_quota.h"
#include "engine/transaction.h"
#include "sql/catalog/catalog_entry.h"
#include "sql/catalog/reference_index.h"

namespace hexad::sql {

// Parts by their keys.
using CatalogMap = absl::flat_hash_map<std::string, std::shared_ptr<const Catalog>>;

// Thread-safe. The methods that take a transaction or a cursor may suspend and throw.
class CatalogCache {
 public:
  // Each whole catalog counts against `quota` for as long as it exists.
  explicit CatalogCache(engine::MemoryQuota& quota) : quota_(quota) {}

  // Only the parts of the newest version are kept.
  std::shared_ptr<const Catalog> FindPart(uint64_t version, std::string_view key);
  void StorePart(uint64_t version, const std::shared_ptr<const Catalog>& part);

  // The committed catalog of `view`, which the caller has found to be `version`. Sessions load one at a time, and share
  // the result.
  std::shared_ptr<const Catalog> GetWhole(engine::Transaction& transaction, engine::CatalogView view, uint64_t version);
  std::shared_ptr<const Catalog> DecodeWhole(engine::Cursor& cursor, Lsn change_lsn);

  // The first call adds the committed entries. Until then the index has only what this process has written.
  void BuildReferenceIndex(engine::Transaction& transaction);
  ReferenceIndex& GetReferenceIndex() { return reference_index_; }

 private:
  std::shared_ptr<const Catalog> FindWhole(uint64_t version, bool accepts_later_version);

  engine::MemoryQuota& quota_;
  std::mutex mutex_;
  uint64_t part_version_ = 0;
  CatalogMap parts_;
  // By version. Only the newest is kept while no session uses it.
  std::map<uint64_t, std::weak_ptr<const Catalog>> wholes_;
  std::shared_ptr<const Catalog> newest_whole_;
  std::atomic<bool> is_loading_whole_ = false;

  ReferenceIndex reference_index_;
  std::atomic<bool> is_building_index_ = false;
  std::atomic<bool> is_index_complete_ = false;
};

}  // namespace hexad::sql
