// The schema: decoded from the catalog tree one relation at a time, cached by its version, and changed transactionally.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "engine/transaction.h"
#include "sql/catalog/table.h"

namespace hexad::sql {

// The only schema that holds tables.
inline constexpr std::string_view kUserSchema = "public";

// One version of the schema, or the part of it that gives one name its meaning. Immutable.
struct Catalog {
  using TableMap = std::map<std::string, Table, std::less<>>;

  TableMap tables;
  // The table of each index, by the index's name. Null if that table is not in this part.
  std::map<std::string, const Table*, std::less<>> index_tables;
  // For a part: the stored entry of its name, if any.
  std::string stored_entry;

  [[nodiscard]] const Table* FindTable(std::string_view name) const;
  [[nodiscard]] const Table* FindTableOfIndex(std::string_view index_name) const;
  [[nodiscard]] bool HasRelation(std::string_view name) const;
  // For two parts of the same name. True if only other relations have changed between them.
  [[nodiscard]] bool IsEquivalentTo(const Catalog& other) const {
    return this == &other || stored_entry == other.stored_entry;
  }
};

// By the name of a relation. The whole schema has the empty name.
using CatalogMap = absl::flat_hash_map<std::string, std::shared_ptr<const Catalog>>;

// What sessions have loaded of the newest committed version. Thread-safe.
class CatalogCache {
 public:
  std::shared_ptr<const Catalog> FindCatalog(uint64_t version, std::string_view name);
  void StoreCatalog(uint64_t version, std::string_view name, const std::shared_ptr<const Catalog>& catalog);

 private:
  std::mutex mutex_;
  uint64_t version_ = 0;
  CatalogMap catalogs_;
};

// A session's view of the schema: the committed version, with its transaction's own changes. Its session's fiber owns
// it.
class SessionCatalog {
 public:
  SessionCatalog(CatalogCache& cache, engine::Transaction& transaction) : cache_(cache), transaction_(transaction) {}

  // The part of the current statement's catalog that holds the relation `name`, if that exists. A repeated call returns
  // the same object and touches nothing shared, unless the schema has changed. The reference lasts until the next call.
  const std::shared_ptr<const Catalog>& GetPart(std::string_view name) {
    UpdateVersion();
    const auto part = parts_.find(absl::string_view(name.data(), name.size()));
    return part != parts_.end() ? part->second : AddPart(name);
  }
  // Takes time and memory in proportion to the number of tables.
  std::shared_ptr<const Catalog> GetWhole();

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
  void UpdateVersion() {
    const uint64_t version = transaction_.GetCatalogVersion();
    if (std::exchange(version_, version) != version) [[unlikely]] {
      DiscardParts();
    }
  }
  void DiscardParts();
  const std::shared_ptr<const Catalog>& AddPart(std::string_view name);
  std::shared_ptr<const Catalog> LoadCatalog(std::string_view name,
                                             absl::FunctionRef<std::shared_ptr<const Catalog>()> read_catalog);
  void OnChange();

  CatalogCache& cache_;
  engine::Transaction& transaction_;
  uint64_t version_ = 0;
  // What the session has used of that version, with its own changes.
  CatalogMap parts_;
  bool has_own_changes_ = false;
  // The tables of that version, by their row trees, whose indexes this transaction has all found in its snapshot.
  std::vector<engine::TreeId> checked_tables_;
};

}  // namespace hexad::sql
