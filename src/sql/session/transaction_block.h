// A session's transaction state: implicit transactions, blocks, failed blocks and savepoints.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/constraints/foreign_key_queue.h"
#include "sql/session/portal.h"

namespace hexad::sql {

struct CursorSet;

// Its session's fiber owns it.
class TransactionBlock {
 public:
  TransactionBlock(ExecutionContext& context, PortalSet& portals, CursorSet& cursors, RetainedMemory& memory)
      : context_(context), portals_(portals), cursors_(cursors), memory_share_(memory) {}

  [[nodiscard]] TransactionStatus GetStatus() const;
  [[nodiscard]] bool HasEngineTransaction() const { return has_engine_transaction_; }
  // Both throw 25P02 in a failed block, the second unless `plan` is null or can end the failure.
  void CheckNotFailed() const;
  void CheckAccepts(const Plan* plan) const {
    if (state_ == State::kFailed && plan != nullptr && plan->statement_class != StatementClass::kTransactionExit)
      CheckNotFailed();
  }

  // Starts an implicit transaction, unless a transaction is open.
  void EnsureStarted() {
    if (state_ == State::kIdle) StartTransaction();
  }
  // Begins a statement in the engine, which fixes the transaction's modes. Throws 25006 if they forbid it.
  void BeginEngineStatement(StatementClass statement_class, std::string_view tag, Duration lock_timeout);

  // Only begins the engine's transaction, if there is none yet.
  void BeginEngineTransaction();

  // For a statement that consists of several transactions, outside a block. Only bound portals, such as its own, stay
  // open.
  void RestartImplicit(bool should_commit);
  void CommitImplicit();
  void AbortStatement();

  void Begin();
  // Returns false if the block had failed, and was rolled back. With `is_chained`, a block with the same modes follows.
  bool Commit(bool is_chained);
  void Rollback(bool is_chained);
  void CreateSavepoint(std::string_view name);
  void ReleaseSavepoint(std::string_view name);
  void RollbackToSavepoint(std::string_view name);

  // Both throw 25001 if it is too late for the change.
  void SetIsolation(engine::Isolation isolation);
  void SetReadOnly(bool is_read_only);

  // Precedes a query string of several statements. It lasts until CommitImplicit or AbortStatement.
  void BeginImplicitBlock() { is_in_implicit_block_ = true; }
  [[nodiscard]] bool IsInImplicitBlock() const { return is_in_implicit_block_; }
  // Follows each statement.
  void RecordExecution() { has_executed_statement_ = true; }
  // Throws 25001 inside a block, in a query string of several statements, and after another statement of a pipeline's
  // transaction.
  void CheckOutsideBlock(std::string_view command) const;

 private:
  enum class State { kIdle, kImplicit, kInBlock, kFailed };

  struct Savepoint {
    std::string name;
    // Absent if the engine's transaction had not begun.
    std::optional<size_t> engine_savepoint;
    uint64_t portal_mark;
    Settings::State settings;
    bool is_read_only;
    // Of the settings that this savepoint and the earlier ones keep.
    size_t total_settings_bytes;
    ForeignKeyQueue::State foreign_keys;
  };

  void StartTransaction();
  // Ends the transaction and the block.
  void EndTransaction(bool should_commit, bool is_chained);
  // For both, the portals that are newer than the restored state have been closed or have failed.
  void EndEngineTransaction(bool should_commit, bool is_chained);
  // Keeps or discards the transaction's settings and cursors WITH HOLD.
  void EndSessionState(bool is_committed);
  void RestoreSavepoint(const Savepoint& savepoint);
  void EraseSavepoints(std::vector<Savepoint>::iterator first);
  std::vector<Savepoint>::iterator FindSavepoint(std::string_view command, std::string_view name);
  void CheckInBlock(std::string_view command) const;

  ExecutionContext& context_;
  PortalSet& portals_;
  CursorSet& cursors_;
  State state_ = State::kIdle;
  // The engine's transaction begins with the first statement that needs it.
  bool has_engine_transaction_ = false;
  // A statement has used the transaction's modes. LOCK TABLE and SET CONSTRAINTS do not.
  bool are_modes_fixed_ = false;
  bool is_in_implicit_block_ = false;
  bool has_executed_statement_ = false;
  std::vector<Savepoint> savepoints_;
  RetainedMemory::Share memory_share_;
};

}  // namespace hexad::sql
