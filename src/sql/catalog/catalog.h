// The schema: decoded from the catalog tree, cached by its version, and changed transactionally.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "engine/transaction.h"
#include "sql/catalog/table.h"

namespace hexad::sql {

// The only schema that holds tables.
inline constexpr std::string_view kUserSchema = "public";

// One version of the schema. Immutable.
struct Catalog {
  using TableMap = std::map<std::string, Table, std::less<>>;

  TableMap tables;
  // The table of each index, by the index's name.
  std::map<std::string, const Table*, std::less<>> index_tables;

  [[nodiscard]] const Table* FindTable(std::string_view name) const;
  [[nodiscard]] const Table* FindTableOfIndex(std::string_view index_name) const;
  [[nodiscard]] bool HasRelation(std::string_view name) const;
};

// The committed catalog that a session loaded last. Thread-safe.
class CatalogCache {
 public:
  std::shared_ptr<const Catalog> FindCatalog(uint64_t version);
  void StoreCatalog(uint64_t version, std::shared_ptr<const Catalog> catalog);

 private:
  std::mutex mutex_;
  uint64_t version_ = 0;
  std::shared_ptr<const Catalog> catalog_;
};

// A session's view of the schema: the committed version, with its transaction's own changes. Its session's fiber owns
// it.
class SessionCatalog {
 public:
  SessionCatalog(CatalogCache& cache, engine::Transaction& transaction) : cache_(cache), transaction_(transaction) {}

  // The catalog for the current statement. Touches nothing shared unless the schema has changed. It is the same object
  // for as long as the schema is the same.
  const std::shared_ptr<const Catalog>& GetCurrent() {
    const uint64_t version = transaction_.GetCatalogVersion();
    if (catalog_ == nullptr || version != version_) [[unlikely]] {
      LoadCatalog(version);
    }
    return catalog_;
  }

  // These two are for REPEATABLE READ, under which a tree that is newer than the snapshot would appear empty.
  // Returns how many of `table.indexes`, from the first, agree with the snapshot's rows. Throws 40001 if the rows have
  // moved to a new tree since.
  size_t CountIndexesInSnapshot(const Table& table);
  // Throws 40001 unless all of them do.
  void CheckSnapshotCoversTable(const Table& table);

  // Locks a new relation's name, waiting for a concurrent creator. Returns false if the name is taken.
  bool ReserveName(std::string_view name);
  void ReleaseName(std::string_view name);
  // The caller has reserved the table's name, or holds its exclusive lock.
  void StoreTable(const Table& table);

  void OnSavepointRollback();
  void OnTransactionEnd();

 private:
  void LoadCatalog(uint64_t version);
  void OnChange();

  CatalogCache& cache_;
  engine::Transaction& transaction_;
  uint64_t version_ = 0;
  // Null if it must be loaded again.
  std::shared_ptr<const Catalog> catalog_;
  bool has_own_changes_ = false;
  // The tables of `catalog_`, by their row trees, whose indexes this transaction has all found in its snapshot.
  std::vector<engine::TreeId> checked_tables_;
};

}  // namespace hexad::sql
