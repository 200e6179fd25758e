// The single-row writes that a transaction has run without their locks, kept so that they can run again.
// See engine::Transaction::TryDeferStatement and journal/decisions/deferred_locks.md.
//
// A pipeline's statements are unrevealed: the caller holds back their results, and after any error undoes them and
// executes them again. With hexad.defer_locks they are revealed: the client has their tags, so this class repeats them
// itself, and a different outcome is an error.
#pragma once

#include <memory>
#include <vector>

#include "sql/constraints/foreign_key_queue.h"
#include "sql/session/statement_preparer.h"

namespace hexad::sql {

// Its session's fiber owns it. After any error, the caller calls UndoStatements.
class DeferredStatements {
 public:
  DeferredStatements(ExecutionContext& context, TransactionBlock& block, StatementPreparer& preparer)
      : context_(context), block_(block), preparer_(preparer) {}

  [[nodiscard]] bool IsEmpty() const { return entry_count_ == 0; }
  // Whether the transaction may send tags before it has the locks.
  [[nodiscard]] bool MayReveal() const {
    return context_.settings.GetValues().defers_locks && block_.GetStatus() == TransactionStatus::kInBlock;
  }

  // Returns true if the portal's next execution takes no row locks. The caller then calls StoreStatement, and passes
  // the execution's result to CheckOutcome.
  bool TryAddUnrevealed(SessionPortal& portal) { return !are_revealed_ && TryAddStatement(portal); }
  // Takes the portal's parameters, for a repetition. Follows the wait for the statement's pages, during which its entry
  // would leave the processor's cache.
  void StoreStatement(SessionPortal& portal);
  // Throws 40001 unless the last statement has written one row, and its plan can still be deferred.
  void CheckOutcome(uint64_t row_count);
  // Requires MayReveal.
  void RevealStatements() { are_revealed_ = !IsEmpty(); }
  // Requires MayReveal. Returns true if the portal's statement has written one row without its lock. Otherwise that
  // statement has had no effect. The portal is unchanged.
  bool TryRunRevealed(SessionPortal& portal);

  // Takes the locks, and repeats the statements whose rows have changed. Revealed statements throw their own errors,
  // and 40001 if they no longer write one row.
  void AcquireLocks();
  // Runs `step`, which may wait for a table lock. If the revealed statements forbid that wait, takes their locks and
  // runs `step` again.
  void RunPlanningStep(absl::FunctionRef<void()> step);
  // Both roll the statements back, if there are any. After the second, they draw the same sequence values again.
  void UndoStatements();
  void UndoStatementsForRepetition();

 private:
  struct Entry {
    SessionStatementPointer statement;
    // Those from `parameter_count` on only keep their capacity.
    Row parameters;
    size_t parameter_count = 0;
    // The table that its first execution has written, or 0 before that.
    Oid table_oid = 0;
  };

  // The vectors that this thread's sessions have used last, which are still in the processor's cache.
  static std::vector<std::vector<Entry>>& GetSpareEntries();

  bool TryAddStatement(SessionPortal& portal);
  // For the last statement, without the parameters' values.
  Entry& AddEntry(SessionPortal& portal);
  // Throws 40001 if the statement's name now means another table, or if `is_deferred` but its plan cannot be deferred.
  static void CheckPlan(Entry& entry, bool is_deferred);
  // Throws as CheckPlan does, and 40001 unless the statement writes one row.
  void RunEntry(Entry& entry, bool is_deferred);
  // Undoes all statements, and runs the first `count` again with ordinary locking.
  void RepeatWithLocks(size_t count);
  void RollBackWrites();
  void ClearEntries();

  ExecutionContext& context_;
  TransactionBlock& block_;
  StatementPreparer& preparer_;
  // Taken from GetSpareEntries for the first statement. Those from `entry_count_` on only keep their capacity. The last
  // statement has none before AddEntry.
  std::vector<Entry> entries_;
  size_t entry_count_ = 0;
  size_t parameter_bytes_ = 0;
  bool are_revealed_ = false;
  // Before the first statement.
  ForeignKeyQueue::State foreign_key_state_;
};

}  // namespace hexad::sql
