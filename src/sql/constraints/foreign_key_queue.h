// The row changes whose foreign keys are still to be checked: at the end of their statement, or of their transaction.
// See journal/decisions/foreign_keys.md.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "engine/btree/key_fingerprint.h"
#include "sql/catalog/table.h"

namespace hexad::sql {

// A table's tree, and a row's key in it.
using RowId = std::pair<engine::TreeId, engine::KeyFingerprint>;

struct KeyChange {
  enum class Kind : uint8_t {
    // A row of the referencing table has got `values`, which are in the order of the foreign key's columns.
    kReferenceWritten,
    // A row of the referenced table had `values`, which are in the order of its index's columns.
    kKeyDeleted,
    kKeyUpdated,
    // Such a key is gone, and no action applies, so no row may refer to it.
    kKeyRemoved,
    // A row has a new primary key and the same `values`, and the foreign key is not validated.
    kRowMoved,
    // A referencing row that the transaction had written is updated or deleted, which cancels its earlier checks.
    kRowReplaced,
    // SET CONSTRAINTS has run the earlier checks of the foreign key, or of all if `oid` is 0.
    kChecksRun,
  };

  Kind kind;
  // Of the referenced index for kKeyDeleted and kKeyUpdated, and else of the foreign key.
  Oid oid;
  Row values;
  // Of kKeyUpdated.
  Row new_values;
  RowId row;
  // Of kKeyRemoved: the transaction has locked the key.
  bool is_key_locked = false;
};

// One row's insertion, update or deletion. The old or the new members are empty if that version does not exist.
struct RowChange {
  std::string_view old_key;
  std::span<const Value> old_row;
  std::string_view new_key;
  std::span<const Value> new_row;
  // The result of ForeignKeyQueue::IsRewrite.
  bool is_rewrite = false;
};

class ForeignKeyEnforcer;
struct Relationship;

// Its session's fiber owns it.
class ForeignKeyQueue {
 public:
  // What a savepoint keeps.
  struct State {
    size_t deferred_count = 0;
    // Of SET CONSTRAINTS: for ALL, and since then by OID.
    std::optional<bool> are_all_deferred;
    std::shared_ptr<const std::map<Oid, bool>> modes;
  };

  explicit ForeignKeyQueue(ExecutionContext& context);
  ~ForeignKeyQueue();

  // Precedes an update or a deletion of the row with `key`. True if the change can replace a pending check.
  bool IsRewrite(const Table& table, std::string_view key);
  // Queues what `change` needs. Throws 53200 beyond the work memory limit.
  void AddRowChange(const Table& table, const RowChange& change);
  // Follows each statement. Runs the referential actions, and throws 23503. Replaces the statement's snapshot.
  void FinishStatement() {
    if (!changes_.empty()) [[unlikely]] {
      ProcessChanges();
    }
  }
  [[nodiscard]] bool HasPendingChanges() const { return !deferred_changes_.empty() || !changes_.empty(); }
  // Precedes the commit. Throws 23503, and XX000 if a statement has changes that FinishStatement has not processed.
  void RunDeferredChecks();
  // An empty `oids` means all. Runs the checks that become immediate.
  void SetConstraintModes(std::span<const Oid> oids, bool is_deferred);

  // For FOR UPDATE and LOCK TABLE, which exclude new references until the transaction ends.
  ForeignKeyEnforcer& GetEnforcer() {
    is_in_use_ = true;
    return *enforcer_;
  }

  [[nodiscard]] State GetState() const { return {deferred_changes_.size(), are_all_deferred_, modes_}; }
  // Also discards the changes of a failed statement.
  void RestoreState(const State& state);
  void EndTransaction() {
    if (is_in_use_) [[unlikely]] {
      Reset();
    }
  }

 private:
  // Whether a check of `key` can be pending when a row is changed again.
  [[nodiscard]] bool CanBePending(const ForeignKey& key) const { return is_processing_ || IsDeferred(key); }
  void AddChange(KeyChange&& change);
  void ProcessChanges();
  // Whether the change at `index` of `changes_` is a reference whose row a later change replaces.
  [[nodiscard]] bool IsReplacedReference(size_t index) const;
  // Adds nothing to `changes_`.
  void ProcessReference(KeyChange& change);
  // Processes the keys that one row has lost, from `index` of `changes_` on. Returns the index after them.
  size_t ProcessRemovals(size_t index);
  // Runs the deferred checks of `oids`, or all if it is empty.
  void RunChecks(std::span<const Oid> oids);
  void Defer(const KeyChange& change);
  // Checks `change` now, or defers it.
  void CheckOrDefer(KeyChange& change, const Relationship& relationship);
  [[nodiscard]] bool IsDeferred(const ForeignKey& key) const;
  void UpdateCharge();
  void Reset();

  ExecutionContext& context_;
  const std::unique_ptr<ForeignKeyEnforcer> enforcer_;
  bool is_in_use_ = false;
  bool is_processing_ = false;
  std::vector<KeyChange> changes_;
  // By foreign key and row, the index in `changes_` of the last kRowReplaced.
  absl::flat_hash_map<std::pair<Oid, RowId>, size_t> replacement_indexes_;
  // They stay until the transaction ends, because a rollback to a savepoint can undo a check's premises.
  std::vector<KeyChange> deferred_changes_;
  size_t change_bytes_ = 0;
  size_t deferred_bytes_ = 0;
  engine::MemoryCharge charge_;
  std::optional<bool> are_all_deferred_;
  std::shared_ptr<const std::map<Oid, bool>> modes_;
};

// Whether writing `table` can add to the queue. With `changed_columns`, it is about an UPDATE of those.
bool CanAffectForeignKeys(const Table& table, const ColumnSet* changed_columns = nullptr);

}  // namespace hexad::sql
