#include "sql/catalog/catalog.h"

#include <algorithm>

#include "runtime/probe.h"
#include "sql/parser/syntax.h"

namespace hexad::sql {
namespace {

// Bounds what an idle session keeps.
constexpr size_t kMaxSessionPartCount = 1024;

void AddEntry(Catalog& catalog, std::string_view name, std::string_view entry) {
  std::optional<Table> decoded = DecodeCatalogEntry(name, entry);
  if (!decoded) {
    catalog.index_tables.emplace(name, nullptr);
    return;
  }
  const Table& table = catalog.tables.emplace(name, std::move(*decoded)).first->second;
  for (const Index* index : table.ListIndexes()) catalog.index_tables[index->name] = &table;
}

[[noreturn]] void ThrowConcurrentChange(const Table& table) {
  RecordProbe("sql.schema_newer_than_snapshot");
  throw Error(sql_state::kSerializationFailure,
              R"(could not serialize access due to a concurrent change of table "{}")", table.name);
}

}  // namespace

const Table* Catalog::FindTable(std::string_view name) const {
  const auto table = tables.find(name);
  return table == tables.end() ? nullptr : &table->second;
}

const Table* Catalog::FindTableOfIndex(std::string_view index_name) const {
  const auto entry = index_tables.find(index_name);
  return entry == index_tables.end() ? nullptr : entry->second;
}

bool Catalog::HasRelation(std::string_view name) const { return tables.contains(name) || index_tables.contains(name); }

std::shared_ptr<const Catalog> CatalogCache::FindCatalog(uint64_t version, std::string_view name) {
  const std::scoped_lock lock(mutex_);
  const auto entry = catalogs_.find(absl::string_view(name.data(), name.size()));
  return version == version_ && entry != catalogs_.end() ? entry->second : nullptr;
}

void CatalogCache::StoreCatalog(uint64_t version, std::string_view name,
                                const std::shared_ptr<const Catalog>& catalog) {
  // Destroyed without the lock.
  CatalogMap outdated_catalogs;
  const std::scoped_lock lock(mutex_);
  if (version < version_) return;
  if (std::exchange(version_, version) != version) outdated_catalogs.swap(catalogs_);
  catalogs_.try_emplace(std::string(name), catalog);
}

std::shared_ptr<const Catalog> SessionCatalog::GetWhole() {
  UpdateVersion();
  return LoadCatalog("", [this] {
    auto catalog = std::make_shared<Catalog>();
    const std::unique_ptr<engine::Cursor> cursor = transaction_.ScanCatalog();
    for (std::string_view name, entry; cursor->ReadNext(name, entry);) AddEntry(*catalog, name, entry);
    return catalog;
  });
}

const std::shared_ptr<const Catalog>& SessionCatalog::AddPart(std::string_view name) {
  std::shared_ptr<const Catalog> part = LoadCatalog(name, [&] {
    auto catalog = std::make_shared<Catalog>();
    if (std::string entry; transaction_.GetCatalogEntry(name, entry)) {
      AddEntry(*catalog, name, entry);
      catalog->stored_entry = std::move(entry);
    }
    return catalog;
  });
  if (parts_.size() == kMaxSessionPartCount) parts_.clear();
  return parts_[std::string(name)] = std::move(part);
}

std::shared_ptr<const Catalog> SessionCatalog::LoadCatalog(
    std::string_view name, absl::FunctionRef<std::shared_ptr<const Catalog>()> read_catalog) {
  if (has_own_changes_) return read_catalog();
  if (std::shared_ptr<const Catalog> catalog = cache_.FindCatalog(version_, name)) return catalog;
  std::shared_ptr<const Catalog> catalog = read_catalog();
  // If the version moved, the read may have been of the later one. Absent names are not stored, as they have no bound.
  if (!catalog->tables.empty() && transaction_.GetCatalogVersion() == version_)
    cache_.StoreCatalog(version_, name, catalog);
  return catalog;
}

void SessionCatalog::DiscardParts() {
  parts_.clear();
  checked_tables_.clear();
}

size_t SessionCatalog::CountIndexesInSnapshot(const Table& table) {
  if (std::ranges::find(checked_tables_, table.primary_key.tree) != checked_tables_.end()) return table.indexes.size();
  if (transaction_.ExistsAtSnapshot(table.primary_key.tree)) {
    for (size_t position = 0; position < table.indexes.size(); ++position) {
      if (!transaction_.ExistsAtSnapshot(table.indexes[position].tree)) return position;
    }
  } else if (std::string entry; transaction_.Get(engine::kCatalogTree, table.name, entry)) {
    ThrowConcurrentChange(table);
  }
  checked_tables_.push_back(table.primary_key.tree);
  return table.indexes.size();
}

void SessionCatalog::CheckSnapshotCoversTable(const Table& table) {
  if (CountIndexesInSnapshot(table) < table.indexes.size()) ThrowConcurrentChange(table);
}

bool SessionCatalog::ReserveName(std::string_view name) {
  // The first test avoids waiting for, and keeping, the lock of an existing name.
  if (GetPart(name)->HasRelation(name) || !transaction_.Insert(engine::kCatalogTree, name, EncodeIndexEntry())) {
    return false;
  }
  OnChange();
  return true;
}

void SessionCatalog::ReleaseName(std::string_view name) {
  std::string entry;
  transaction_.LockAndGet(engine::kCatalogTree, name, entry);
  transaction_.Erase(engine::kCatalogTree, name);
  OnChange();
}

void SessionCatalog::StoreTable(const Table& table) {
  transaction_.Put(engine::kCatalogTree, table.name, EncodeTableEntry(table));
  OnChange();
}

void SessionCatalog::OnChange() {
  has_own_changes_ = true;
  DiscardParts();
}

void SessionCatalog::OnSavepointRollback() {
  checked_tables_.clear();
  if (has_own_changes_) parts_.clear();
}

void SessionCatalog::OnTransactionEnd() {
  OnSavepointRollback();
  has_own_changes_ = false;
}

}  // namespace hexad::sql
