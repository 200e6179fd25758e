#include "sql/catalog/catalog_cache.h"

#include "absl/cleanup/cleanup.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::sql {
namespace {

constexpr Duration kLoadPollPeriod = 2ms;
// Estimates of what an entry takes once it is decoded.
constexpr size_t kDecodedBytesPerEntry = 512;
constexpr size_t kDecodedBytesPerStoredByte = 12;

struct ChargedCatalog {
  explicit ChargedCatalog(engine::MemoryQuota& quota) : charge(quota) {}

  engine::MemoryCharge charge;
  Catalog catalog;
};

// Calls `load` unless `is_loaded` returns true first, while no other session with the same `is_loading` does.
void LoadOnce(engine::Transaction& transaction, std::atomic<bool>& is_loading, absl::FunctionRef<bool()> is_loaded,
              absl::FunctionRef<void()> load) {
  while (!is_loaded()) {
    if (!is_loading.exchange(true)) {
      const absl::Cleanup end_loading = [&is_loading] { is_loading = false; };
      if (!is_loaded()) load();
      return;
    }
    RecordProbe("sql.catalog_load_awaited");
    Sleep(kLoadPollPeriod);
    transaction.CheckForInterruptAfterWait();
  }
}

}  // namespace

std::shared_ptr<const Catalog> CatalogCache::FindPart(uint64_t version, std::string_view key) {
  const std::scoped_lock lock(mutex_);
  const auto entry = parts_.find(absl::string_view(key.data(), key.size()));
  return version == part_version_ && entry != parts_.end() ? entry->second : nullptr;
}

void CatalogCache::StorePart(uint64_t version, const std::shared_ptr<const Catalog>& part) {
  // Destroyed without the lock.
  CatalogMap outdated_parts;
  const std::scoped_lock lock(mutex_);
  if (version < part_version_) return;
  if (std::exchange(part_version_, version) != version) outdated_parts.swap(parts_);
  parts_.try_emplace(part->key, part);
}

std::shared_ptr<const Catalog> CatalogCache::FindWhole(uint64_t version, bool accepts_later_version) {
  const std::scoped_lock lock(mutex_);
  if (accepts_later_version && newest_whole_ != nullptr && newest_whole_->change_lsn.GetValue() >= version)
    return newest_whole_;
  const auto entry = wholes_.find(version);
  return entry == wholes_.end() ? nullptr : entry->second.lock();
}

std::shared_ptr<const Catalog> CatalogCache::GetWhole(engine::Transaction& transaction, engine::CatalogView view,
                                                      uint64_t version) {
  // A replica's newest version is durable, and a writer's is observed by those who use it.
  const bool accepts_later_version =
      view == engine::CatalogView::kLatest || (view == engine::CatalogView::kCurrent && transaction.IsWriter());
  std::shared_ptr<const Catalog> whole;
  const auto is_loaded = [&] { return (whole = FindWhole(version, accepts_later_version)) != nullptr; };
  LoadOnce(transaction, is_loading_whole_, is_loaded, [&] {
    const std::unique_ptr<engine::Cursor> cursor = transaction.ScanCommittedCatalog(view, version);
    // Only the loader changes `newest_whole_`. An outdated one is freed first, and without the lock.
    const bool is_newest = newest_whole_ == nullptr || newest_whole_->change_lsn.GetValue() <= version;
    if (std::shared_ptr<const Catalog> outdated_whole; is_newest) {
      const std::scoped_lock lock(mutex_);
      outdated_whole.swap(newest_whole_);
    }
    whole = DecodeWhole(*cursor, Lsn::FromValue(version));
    const std::scoped_lock lock(mutex_);
    std::erase_if(wholes_, [](const auto& entry) { return entry.second.expired(); });
    wholes_[version] = whole;
    if (is_newest) newest_whole_ = whole;
  });
  return whole;
}

std::shared_ptr<const Catalog> CatalogCache::DecodeWhole(engine::Cursor& cursor, Lsn change_lsn) {
  RecordProbe("sql.whole_catalog_decoded");
  const auto whole = std::make_shared<ChargedCatalog>(quota_);
  whole->catalog.change_lsn = change_lsn;
  whole->catalog.AddInitialSchema();
  size_t byte_count = 0;
  for (std::string_view key, entry; cursor.ReadNext(key, entry);) {
    whole->charge.SetBytes(byte_count += kDecodedBytesPerEntry + kDecodedBytesPerStoredByte * entry.size());
    whole->catalog.AddEntry(key, entry);
  }
  return {whole, &whole->catalog};
}

void CatalogCache::BuildReferenceIndex(engine::Transaction& transaction) {
  // Another server's changes would be missing.
  if (!transaction.IsWriter())
    throw Error(sql_state::kReadOnlySqlTransaction, "cannot look up dependent objects on a read replica");
  const auto is_complete = [this] { return is_index_complete_.load(); };
  LoadOnce(transaction, is_building_index_, is_complete, [&] {
    uint64_t version = 0;
    const std::unique_ptr<engine::Cursor> cursor =
        transaction.ScanCommittedCatalog(engine::CatalogView::kLatest, version);
    const Lsn lsn = Lsn::FromValue(version);
    for (std::string_view key, entry; cursor->ReadNext(key, entry);)
      reference_index_.RecordCommittedTerms(std::string(key), ListTerms(key, entry), lsn, /*is_exact=*/false);
    reference_index_.RecordScanLsn(lsn);
    is_index_complete_ = true;
  });
}

}  // namespace hexad::sql
