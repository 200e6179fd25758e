#include "sql/catalog/catalog.h"

#include <algorithm>

#include "runtime/probe.h"
#include "sql/parser/syntax.h"

namespace hexad::sql {
namespace {

std::shared_ptr<const Catalog> ReadCatalog(engine::Transaction& transaction) {
  auto catalog = std::make_shared<Catalog>();
  const std::unique_ptr<engine::Cursor> cursor = transaction.ScanCatalog();
  for (std::string_view name, entry; cursor->ReadNext(name, entry);) {
    std::optional<Table> decoded = DecodeCatalogEntry(name, entry);
    if (!decoded) continue;
    const Table& table = catalog->tables.emplace(name, std::move(*decoded)).first->second;
    for (const Index* index : table.ListIndexes()) catalog->index_tables.emplace(index->name, &table);
  }
  return catalog;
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

std::shared_ptr<const Catalog> CatalogCache::FindCatalog(uint64_t version) {
  const std::scoped_lock lock(mutex_);
  return version == version_ ? catalog_ : nullptr;
}

void CatalogCache::StoreCatalog(uint64_t version, std::shared_ptr<const Catalog> catalog) {
  const std::scoped_lock lock(mutex_);
  version_ = version;
  catalog_.swap(catalog);
}

void SessionCatalog::LoadCatalog(uint64_t version) {
  std::shared_ptr<const Catalog> catalog = has_own_changes_ ? nullptr : cache_.FindCatalog(version);
  if (catalog == nullptr) {
    catalog = ReadCatalog(transaction_);
    // If the version moved, the scan may have read the later one.
    if (!has_own_changes_ && transaction_.GetCatalogVersion() == version) cache_.StoreCatalog(version, catalog);
  }
  catalog_ = std::move(catalog);
  version_ = version;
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
  if (GetCurrent()->HasRelation(name) || !transaction_.Insert(engine::kCatalogTree, name, EncodeIndexEntry())) {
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
  catalog_ = nullptr;
}

void SessionCatalog::OnSavepointRollback() {
  checked_tables_.clear();
  if (has_own_changes_) catalog_ = nullptr;
}

void SessionCatalog::OnTransactionEnd() {
  OnSavepointRollback();
  has_own_changes_ = false;
}

}  // namespace hexad::sql
