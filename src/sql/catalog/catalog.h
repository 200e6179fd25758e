// The schema: decoded from the catalog tree one entry at a time, cached by its version, and changed transactionally.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "engine/transaction.h"
#include "sql/catalog/catalog_entry.h"

namespace hexad::sql {

// By key. The whole schema has the empty key.
using CatalogMap = absl::flat_hash_map<std::string, std::shared_ptr<const Catalog>>;

// What the names in a plan depend on, besides the parts that hold its tables. Zero means no dependency.
struct CatalogStamp {
  // The schemas of the search path.
  uint64_t path_version = 0;
  // Everything: the plan names a type or a sequence, or a table that a new one could hide.
  uint64_t generation = 0;
  // The newest Catalog::change_lsn of the entries that were used.
  Lsn change_lsn;
};

// What sessions have loaded of the newest committed version. Thread-safe.
class CatalogCache {
 public:
  std::shared_ptr<const Catalog> FindCatalog(uint64_t version, std::string_view key);
  void StoreCatalog(uint64_t version, std::string_view key, const std::shared_ptr<const Catalog>& catalog);

 private:
  std::mutex mutex_;
  uint64_t version_ = 0;
  CatalogMap catalogs_;
};

// A session's view of the schema: the committed version, with its transaction's own changes. Its session's fiber owns
// it.
class SessionCatalog {
 public:
  SessionCatalog(CatalogCache& cache, engine::Transaction& transaction, const Settings& settings,
                 const std::string& user)
      : cache_(cache), transaction_(transaction), settings_(settings), user_(user) {}

  // The part of the current statement's catalog that `key` holds, which may be empty. A repeated call returns the same
  // object and touches nothing shared, unless the schema has changed. The references and pointers that this class
  // returns last until its next call.
  const std::shared_ptr<const Catalog>& GetPart(std::string_view key) {
    UpdateVersion();
    const auto part = parts_.find(absl::string_view(key.data(), key.size()));
    return ObserveUse(part != parts_.end() ? part->second : AddPart(key));
  }
  // Takes time and memory in proportion to the number of objects.
  std::shared_ptr<const Catalog> GetWhole();

  // The schemas of search_path that exist. It includes pg_catalog only if the setting names it.
  const std::vector<std::string>& GetSearchPath();
  // The part of the first relation that `name` can mean. It is empty if there is none, or if that is a system view.
  const std::shared_ptr<const Catalog>& ResolveRelation(QualifiedName name);
  // Null unless the first relation that `name` can mean is a system view.
  const Table* ResolveSystemView(QualifiedName name);
  // Zero if there is no such user-defined type.
  Oid ResolveType(QualifiedName name);
  // These return null if there is no such object.
  const Schema* FindSchema(std::string_view name);
  const Sequence* FindSequence(Oid oid);
  const EnumType* FindEnumType(Oid oid);
  // Finds only what the session has used since the schema last changed. Never suspends.
  [[nodiscard]] const EnumType* FindCachedEnumType(Oid oid) const;

  // What the lookups since the last call depend on.
  CatalogStamp TakeStamp() { return std::exchange(stamp_, {}); }
  // For a plan that another session has made from the same version and search path, with `stamp` as its stamp. Observes
  // what those lookups have, and returns this session's stamp for them.
  CatalogStamp RepeatLookups(const CatalogStamp& stamp);
  [[nodiscard]] bool HasOwnChanges() const { return has_own_changes_; }
  // For a lookup whose result any schema change can alter.
  void RecordDependencyOnAllObjects();
  bool IsCurrent(const CatalogStamp& stamp) {
    if (stamp.path_version == 0 && stamp.generation == 0) return true;
    UpdateSearchPath();
    if (stamp.generation != 0) transaction_.ObserveCatalogChange(stamp.change_lsn);
    return (stamp.path_version == 0 || stamp.path_version == path_version_) &&
           (stamp.generation == 0 || stamp.generation == generation_);
  }
  // Unless they have their own changes, sessions with the same version see the same schema.
  uint64_t GetVersion() {
    UpdateVersion();
    return version_;
  }
  // Changes whenever the session's view of the schema may have.
  uint64_t GetGeneration() {
    UpdateVersion();
    return generation_;
  }

  // These two are for REPEATABLE READ, under which a tree that is newer than the snapshot would appear empty.
  // Returns how many of `table.indexes`, from the first, agree with the snapshot's rows. Throws 40001 if the rows have
  // moved to a new tree since.
  size_t CountIndexesInSnapshot(const Table& table);
  // Throws 40001 unless all of them do.
  void CheckSnapshotCoversTable(const Table& table);

  // Locks a schema, type or sequence until the transaction ends: with kRead to refer to it, with kShared to draw values
  // from it, with kWriteExclusive to change it, and with kExclusive to drop it. No tree has the ids of these locks.
  void LockObject(Oid oid, engine::TreeLockMode mode) { transaction_.LockTree(kFirstObjectLock + oid, mode); }
  void ObserveExclusiveHolders(Oid oid) { transaction_.ObserveExclusiveHolders(kFirstObjectLock + oid); }

  // Locks a new key, waiting for a concurrent creator, and stores `entry`. Returns false if the key is taken.
  bool InsertEntry(std::string_view key, std::string_view entry);
  // The caller has inserted `key`, or holds an exclusive lock of its object.
  void PutEntry(std::string_view key, std::string_view entry);
  void EraseEntry(std::string_view key);
  void StoreTable(const Table& table) { PutEntry(table.key, EncodeEntry(table)); }

  void OnSavepointRollback();
  void OnTransactionEnd();

 private:
  static constexpr engine::TreeId kFirstObjectLock = engine::TreeId{1} << 63;

  void UpdateVersion() {
    const uint64_t version = transaction_.GetCatalogVersion();
    if (std::exchange(version_, version) != version) [[unlikely]] {
      DiscardParts();
    }
  }
  const std::shared_ptr<const Catalog>& ObserveUse(const std::shared_ptr<const Catalog>& catalog) {
    if (catalog->change_lsn != Lsn()) {
      transaction_.ObserveCatalogChange(catalog->change_lsn);
      stamp_.change_lsn = std::max(stamp_.change_lsn, catalog->change_lsn);
    }
    return catalog;  // NOLINT(bugprone-return-const-ref-from-parameter): callers use it within their expression.
  }
  void UpdateSearchPath() {
    UpdateVersion();
    if (path_generation_ != generation_ || path_setting_ != settings_.GetValues().search_path) [[unlikely]] {
      LoadSearchPath();
    }
    if (path_change_lsn_ != Lsn()) transaction_.ObserveCatalogChange(path_change_lsn_);
  }
  void LoadSearchPath();
  void DiscardParts();
  const Catalog& GetObjectPart(Oid oid);
  const std::shared_ptr<const Catalog>& AddPart(std::string_view key);
  std::shared_ptr<const Catalog> LoadCatalog(std::string_view key,
                                             absl::FunctionRef<std::shared_ptr<const Catalog>()> read_catalog);
  void OnChange();

  CatalogCache& cache_;
  engine::Transaction& transaction_;
  const Settings& settings_;
  const std::string& user_;
  uint64_t version_ = 0;
  uint64_t generation_ = 1;
  // What the session has used of that version, with its own changes.
  CatalogMap parts_;
  absl::flat_hash_map<Oid, std::shared_ptr<const Catalog>> object_parts_;
  // `search_path_` was derived from these two. `path_version_` counts its changes.
  std::shared_ptr<const std::vector<std::string>> path_setting_;
  uint64_t path_generation_ = 0;
  std::vector<std::string> search_path_;
  uint64_t path_version_ = 1;
  bool path_has_system_schema_ = false;
  // The newest Catalog::change_lsn of the schemas' entries.
  Lsn path_change_lsn_;
  CatalogStamp stamp_;
  bool has_own_changes_ = false;
  // The tables of that version, by their row trees, whose indexes this transaction has all found in its snapshot.
  std::vector<engine::TreeId> checked_tables_;
};

}  // namespace hexad::sql
