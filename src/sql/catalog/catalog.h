// The schema: decoded from the catalog tree one entry at a time, cached by its version, and changed transactionally.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "engine/transaction.h"
#include "sql/catalog/catalog_cache.h"
#include "sql/catalog/catalog_entry.h"

namespace hexad::sql {

// What the names in a plan depend on, besides the parts that hold its tables. Zero means no dependency.
struct CatalogStamp {
  // The schemas of the search path.
  uint64_t path_version = 0;
  // Everything: the plan names a type or a sequence, or a table that a new one could hide.
  uint64_t generation = 0;
  // The newest Catalog::change_lsn of the entries that were used.
  Lsn change_lsn;
};

// How far the current definition of a table agrees with the rows of a REPEATABLE READ snapshot.
struct SnapshotCoverage {
  // How many of Table::indexes, from the first, can be read.
  size_t index_count = 0;
  // The ids of the columns whose NOT NULL is newer than the snapshot.
  std::vector<uint32_t> nullable_column_ids;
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
    if (stamp.generation != 0) ObserveChange(stamp.change_lsn);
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

  // Follows engine::Transaction::DiscardObservations, so that no cache keeps an entry that is no longer observed.
  void OnObservationsDiscarded();

  // The lookups below take time in proportion to their results, and are for the writer only.
  // The part of the table or view with `oid`, or null.
  std::shared_ptr<const Catalog> FindTablePart(Oid oid);
  // In ascending order, the OIDs of all objects that have `term`, and possibly of others.
  std::vector<Oid> ListCandidates(ReferenceTerm term);
  // The parts of the tables and views among those, in order of their keys.
  std::vector<std::shared_ptr<const Catalog>> ListCandidateTables(ReferenceTerm term);

  // Privileges come from the newest catalog that the server has, which on a replica may be newer than the snapshot.
  // Changes whenever that may have, and makes the statement's output depend on it.
  uint64_t GetPrivilegeGeneration();
  // The methods below follow it. False if GetPart reads the same version.
  [[nodiscard]] bool HasNewerPrivileges() const { return privilege_version_ > version_ && !transaction_.IsWriter(); }
  std::shared_ptr<const Catalog> GetPrivilegePart(std::string_view key);
  std::shared_ptr<const Catalog> GetWholeForPrivileges();

  // The methods below are in catalog_snapshot.cc.

  // What pg_catalog shows: the transaction's snapshot with its own changes, or GetWhole if it has no snapshot. Throws
  // 40001 if an own change and a change after the snapshot are of the same object, or one refers to the other's.
  std::shared_ptr<const Catalog> GetWholeForListing();
  // The client may have learned the snapshot's names. Until the transaction ends, looking one up throws 40001 if it has
  // since got another meaning.
  void RequireSnapshotNames();
  // After that: GetWholeForListing, if it is older than the current version. Otherwise null.
  std::shared_ptr<const Catalog> FindOlderListing();

  // These two are for REPEATABLE READ. They throw 40001 if the rows have moved to a new tree since the snapshot. The
  // trees of a table that is newer than the snapshot then read as empty.
  SnapshotCoverage GetSnapshotCoverage(const Table& table, bool locks_rows);
  // Also throws 40001 if an index is newer.
  void CheckSnapshotCoversTable(const Table& table);
  // While a statement is planned for such a snapshot: pairs of a table's OID and one of its `nullable_column_ids`.
  void SetNullableColumns(std::vector<std::pair<Oid, uint32_t>> columns) { nullable_columns_ = std::move(columns); }
  // Whether a plan may rely on the column's NOT NULL.
  [[nodiscard]] bool IsNeverNull(const Table& table, const Column& column) const {
    return column.is_not_null && std::ranges::count(nullable_columns_, std::pair(table.oid, column.id)) == 0;
  }

  void SetStatementUsesTables(bool uses_tables) { statement_uses_tables_ = uses_tables; }
  // As engine::Transaction::AdvanceSnapshot. Throws 40001 if that may have outdated the running statement's plan.
  void AdvanceSnapshot(Lsn lsn);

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
  // Precedes the engine's commit or rollback.
  void OnTransactionEnd();
  // Follows it. `commit_lsn` is zero unless the transaction has committed writes.
  void PublishChanges(Lsn commit_lsn) {
    if (!pending_references_.IsEmpty()) [[unlikely]] {
      pending_references_.EndTransaction(commit_lsn);
    }
  }

 private:
  static constexpr engine::TreeId kFirstObjectLock = engine::TreeId{1} << 63;

  void UpdateVersion() {
    const uint64_t version = transaction_.GetCatalogVersion();
    if (std::exchange(version_, version) != version) [[unlikely]] {
      DiscardParts();
    }
  }
  void ObserveChange(Lsn change_lsn) {
    transaction_.ObserveCatalogChange(change_lsn);
    observed_change_lsn_ = std::max(observed_change_lsn_, change_lsn);
  }
  const std::shared_ptr<const Catalog>& ObserveUse(const std::shared_ptr<const Catalog>& catalog) {
    if (catalog->change_lsn != Lsn()) {
      ObserveChange(catalog->change_lsn);
      stamp_.change_lsn = std::max(stamp_.change_lsn, catalog->change_lsn);
    }
    return catalog;  // NOLINT(bugprone-return-const-ref-from-parameter): callers use it within their expression.
  }
  void UpdateSearchPath() {
    UpdateVersion();
    if (path_generation_ != generation_ || path_setting_ != settings_.GetValues().search_path) [[unlikely]] {
      LoadSearchPath();
    }
    if (path_change_lsn_ != Lsn()) ObserveChange(path_change_lsn_);
  }
  void LoadSearchPath();
  void DiscardParts();
  const Catalog& GetObjectPart(Oid oid);
  const std::shared_ptr<const Catalog>& AddPart(std::string_view key);
  std::shared_ptr<const Catalog> LoadPart(std::string_view key);
  // Reads the part unless `parts`, which are all of `view`, has it.
  std::shared_ptr<const Catalog> GetCommittedPart(engine::CatalogView view, std::string_view key, CatalogMap& parts);
  const ReferenceIndex& GetReferenceIndex();
  // An empty `entry` stands for an erasure.
  void OnChange(std::string_view key, std::string_view entry);

  // These are in catalog_snapshot.cc. The transaction has a snapshot, or takes one for the statement.
  bool IsSnapshotOlder();
  const std::shared_ptr<const Catalog>& GetSnapshotWhole();
  std::shared_ptr<const Catalog> ApplyOwnChangesToSnapshot();
  // The definition at the snapshot of the table with the OID of `table`, or null. Lasts until the next call.
  const Table* FindSnapshotTable(const Table& table);
  void CheckNamesMatchSnapshot(const Catalog& part);
  void DiscardSnapshotParts();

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
  bool requires_snapshot_names_ = false;
  bool statement_uses_tables_ = false;
  // `parts_` lacks some of what the session has used of `version_`.
  bool has_evicted_parts_ = false;
  // The newest Catalog::change_lsn that the session has used since observations were last discarded.
  Lsn observed_change_lsn_;
  // With the transaction's own changes. No other whole catalog is kept between transactions.
  std::shared_ptr<const Catalog> own_whole_;
  // The result of ApplyOwnChangesToSnapshot.
  std::shared_ptr<const Catalog> own_listing_;
  // What the transaction has used of its snapshot's catalog.
  std::shared_ptr<const Catalog> snapshot_whole_;
  CatalogMap snapshot_parts_;
  // On a replica: what the session has used of `privilege_version_`.
  uint64_t privilege_version_ = 0;
  uint64_t privilege_change_count_ = 0;
  CatalogMap privilege_parts_;
  std::vector<std::pair<Oid, uint32_t>> nullable_columns_;
  PendingReferences pending_references_{cache_.GetReferenceIndex()};
};

}  // namespace hexad::sql
