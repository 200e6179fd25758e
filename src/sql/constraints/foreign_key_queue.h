// The row changes whose foreign keys are still to be checked: at the end of their statement, or of their transaction.
// See journal/decisions/foreign_keys.md.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "sql/catalog/table.h"

namespace hexad::sql {

struct KeyChange {
  enum class Kind : uint8_t {
    // A row of the referencing table has got `values`, which are in the order of the foreign key's columns.
    kReferenceWritten,
    // A row of the referenced table had `values`, which are in the order of its index's columns.
    kKeyDeleted,
    kKeyUpdated,
    // Such a key is gone, and no action applies, so no row may refer to it.
    kKeyRemoved,
  };

  Kind kind;
  // Of the referenced index for kKeyDeleted and kKeyUpdated, and else of the foreign key.
  Oid oid;
  Row values;
  // Of kKeyUpdated.
  Row new_values;
};

class ForeignKeyEnforcer;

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

  // Throws 53200 beyond the work memory limit.
  void AddChange(KeyChange change);
  // Follows each statement. Runs the referential actions, and throws 23503. Replaces the statement's snapshot.
  void FinishStatement() {
    if (!changes_.empty()) [[unlikely]] {
      ProcessChanges();
    }
  }
  [[nodiscard]] bool HasDeferredChecks() const { return !deferred_changes_.empty(); }
  // Precedes the commit. Throws 23503.
  void RunDeferredChecks();
  // An empty `oids` means all. Runs the checks that become immediate.
  void SetConstraintModes(std::span<const Oid> oids, bool is_deferred);

  [[nodiscard]] State GetState() const { return {deferred_changes_.size(), are_all_deferred_, modes_}; }
  // Also discards the changes of a failed statement.
  void RestoreState(const State& state);
  void EndTransaction() {
    if (is_in_use_) [[unlikely]] {
      Reset();
    }
  }

 private:
  void ProcessChanges();
  void ProcessChange(const KeyChange& change);
  // Checks `change` now, or defers it.
  void CheckOrDefer(const KeyChange& change, const ForeignKey& key);
  [[nodiscard]] bool IsDeferred(const ForeignKey& key) const;
  void UpdateCharge();
  void Reset();

  ExecutionContext& context_;
  const std::unique_ptr<ForeignKeyEnforcer> enforcer_;
  bool is_in_use_ = false;
  std::vector<KeyChange> changes_;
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
// Queues what a change of one row needs. `old_row` is empty for an insertion, and `new_row` for a deletion.
void QueueKeyChanges(ExecutionContext& context, const Table& table, std::span<const Value> old_row,
                     std::span<const Value> new_row);

}  // namespace hexad::sql
