// Checks foreign keys, and runs their actions, on the latest committed rows and the transaction's own.
//
// Who writes a reference takes a shared lock on the referenced key, and who removes that key, or locks its row FOR
// UPDATE, an exclusive one. Each then reads what the earlier holders have committed. These locks are apart from the
// row's, so an update of other columns never waits for them.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "sql/access/table_scanner.h"
#include "sql/catalog/catalog.h"
#include "sql/constraints/foreign_key_queue.h"

namespace hexad::sql {

// A foreign key and its two tables.
struct Relationship {
  // Own the two tables.
  std::array<std::shared_ptr<const Catalog>, 2> parts;
  const Table& table;
  const ForeignKey& key;
  const Table& referenced_table;
  const Index& referenced_index;
  // For each column of that index, its position among the foreign key's columns.
  std::vector<size_t> key_positions;
  // These find the referencing rows, with the index's values as parameters. The second locks them.
  std::optional<ScanPlan> reading_scan;
  std::optional<ScanPlan> locking_scan;

  // From the order of the foreign key's columns to that of the index.
  [[nodiscard]] Row ReorderForIndex(const Row& values) const;
};

// False if the NULLs among `values` exempt their row.
bool NeedsReferencedRow(const ForeignKey& key, const Row& values);

// Its session's fiber owns it. Its methods ignore a foreign key that has been dropped.
class ForeignKeyEnforcer {
 public:
  explicit ForeignKeyEnforcer(ExecutionContext& context) : context_(context) {}

  // Returns null if there is no foreign key with `oid`.
  std::shared_ptr<Relationship> FindRelationship(Oid oid);
  // The OIDs of the foreign keys that refer to an index, in order of creation.
  std::vector<Oid> ListReferences(Oid index_oid);

  // For kReferenceWritten and kKeyRemoved. Throws 23503.
  void CheckChange(const KeyChange& change);
  // The same, given the result of FindRelationship for `change`. Unless that is a removal, there has been no
  // suspension since.
  void CheckChange(const KeyChange& change, const Relationship& known_relationship);
  // For a kKeyRemoved whose check is deferred. As in PostgreSQL, new references wait from the removal on.
  void LockRemovedKey(const Relationship& relationship, const Row& values);
  // For kKeyDeleted and kKeyUpdated, and any action but kNoAction.
  void RunAction(Oid oid, ReferentialAction action, const KeyChange& change);
  // Throws 23503 unless the statement's snapshot has the row that `values`, of the foreign key's columns, refer to.
  void CheckReferencedRow(const Relationship& relationship, const Row& values);

  // A validation reads at several snapshots, so it would miss a row that moves behind its scan. For kRowMoved: unless
  // the row has its referenced row, waits for a running validation, and makes later ones wait for this transaction.
  void ExcludeValidationIfOrphan(const KeyChange& change);
  // Precedes the scan of a validation.
  void ExcludeMovesOfOrphans(Oid oid);

  // For FOR UPDATE. The first precedes the row's lock. The second locks the referenced keys of `row`, and returns false
  // if it would have to wait but may not. Throws 53200.
  void PrepareToLockKeys(const Table& table);
  bool LockReferencedKeys(const Table& table, const Row& row, bool may_wait);
  // For LOCK TABLE: excludes all new references to `table`.
  void LockAllReferencedKeys(const Table& table);

  void EndTransaction() {
    key_lock_count_ = for_update_lock_count_ = 0;
    charge_.SetBytes(0);
  }

 private:
  void DiscardOutdatedEntries();
  std::shared_ptr<Relationship> LoadRelationship(Oid oid);
  // Locks the table that is read or written. Returns null if the foreign key is gone.
  std::shared_ptr<Relationship> LockRelationship(Oid oid, bool is_removal, engine::TreeLockMode mode);
  // Locks `key_`. Returns false if it would have to wait but may not.
  bool LockEncodedKey(const Index& index, bool is_removal, bool may_wait);
  void LockSide(const Index& index, bool is_removal);
  // The transaction has written the row that `values`, of the foreign key's columns, refer to, and not erased it. The
  // row's lock then excludes its removers, who also see this transaction's commit.
  bool HasWrittenReferencedRow(const Relationship& relationship, const Row& values);
  void CheckChangeWithLocks(const KeyChange& change);
  // The methods below take values in the order of the referenced index. This one also starts a new snapshot.
  void LockKey(const Relationship& relationship, const Row& values, bool is_removal);
  bool HasReferencedRow(const Relationship& relationship, const Row& values);
  // Returns the row's primary key.
  std::optional<std::string> FindReferencingRow(Relationship& relationship, const Row& values);
  // Waits for a transaction that is changing such a row, and looks again.
  bool HasLastingReference(Relationship& relationship, const Row& values);
  void ChangeReferencingRows(Relationship& relationship, ReferentialAction action, const KeyChange& change);
  void BeginStatement();

  ExecutionContext& context_;
  // These three are of `generation_`.
  uint64_t generation_ = 0;
  absl::flat_hash_map<Oid, std::vector<Oid>> references_by_index_;
  absl::flat_hash_map<Oid, std::shared_ptr<Relationship>> relationships_;
  size_t key_lock_count_ = 0;
  // These locks are charged instead of being escalated.
  size_t for_update_lock_count_ = 0;
  engine::MemoryCharge charge_{context_.work_memory_quota};
  std::string key_;
  std::string stored_value_;
};

}  // namespace hexad::sql
