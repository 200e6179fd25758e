// Makes entries of an unfinished index agree with their rows, beside writers. See concurrent_index_build.h.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "runtime/synchronization.h"
#include "sql/access/table_codec.h"
#include "sql/session/execution_context.h"

namespace hexad::sql {

// Lives within one transaction of the session, which keeps the table's trees from being dropped. Every writer that
// has not ended maintains `index`. Both methods remove from `changes` those that are done, which excludes the entries
// that another transaction has locked. They throw 23505 for a duplicate if the index's state is kEnforced.
class IndexRepair {
 public:
  IndexRepair(ExecutionContext& context, const Table& table, const Index& index);

  // Repairs batches in concurrent transactions, which commit. It waits for no lock.
  void RepairConcurrently(std::vector<IndexChange>& changes);
  // Repairs one batch in the session's transaction, after a brief wait for the lock of its first entry.
  void RepairFirstBatch(std::vector<IndexChange>& changes);

  // True if an entry was left out because its unique key is taken.
  [[nodiscard]] bool HasKeyConflict() const { return conflicting_row_key_.has_value(); }

 private:
  using ChangeList = std::vector<IndexChange*>;

  // Moves the changes that it could not lock to `locked_changes_`.
  void RepairBatch(engine::Transaction& transaction, std::span<IndexChange> batch, Duration first_lock_timeout);
  ChangeList ListDisagreeingChanges(engine::Transaction& transaction, std::span<IndexChange> batch) const;
  // Leaves in `changes` those that it has locked.
  void LockEntries(engine::Transaction& transaction, ChangeList& changes, Duration first_lock_timeout);
  // Returns, for each change, whether the latest version of its row has its entry.
  std::vector<bool> CheckRows(engine::Transaction& transaction, const ChangeList& changes);
  void RepairEntry(engine::Transaction& transaction, const IndexEntry& entry, bool is_current);
  void ThrowIfDuplicate();

  ExecutionContext& context_;
  const Table& table_;
  const Index& index_;
  const engine::TreeId tree_;
  const RowCodec codec_;
  // It evaluates expressions with the session's context, which may suspend.
  const IndexEncoder encoder_;
  FiberMutex encoder_mutex_;
  std::vector<IndexChange> locked_changes_;
  std::optional<std::string> conflicting_row_key_;
};

}  // namespace hexad::sql
