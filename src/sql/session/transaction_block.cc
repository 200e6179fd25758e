#include "sql/session/transaction_block.h"

#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "sql/privileges/authorizer.h"
#include "sql/statements/cursors.h"

namespace hexad::sql {
namespace {

constexpr size_t kMaxSavepoints = 100'000;

// The memory of `state` that `previous_state` does not also refer to.
size_t CountUnsharedBytes(const Settings::State& state, const Settings::State& previous_state) {
  const auto count_bytes = [&](const std::shared_ptr<const SettingValues>& values) {
    return values == previous_state.current || values == previous_state.after_commit ? 0 : values->GetMemoryBytes();
  };
  return count_bytes(state.current) + (state.after_commit == state.current ? 0 : count_bytes(state.after_commit));
}

}  // namespace

TransactionStatus TransactionBlock::GetStatus() const {
  if (state_ == State::kInBlock) return TransactionStatus::kInBlock;
  return state_ == State::kFailed ? TransactionStatus::kFailed : TransactionStatus::kIdle;
}

void TransactionBlock::CheckNotFailed() const {
  if (state_ != State::kFailed) return;
  throw Error(sql_state::kInFailedSqlTransaction,
              "current transaction is aborted, commands ignored until end of transaction block");
}

void TransactionBlock::StartTransaction() {
  Settings& settings = context_.settings;
  state_ = State::kImplicit;
  has_executed_statement_ = false;
  context_.replaced_counters.clear();
  settings.GetTransactionModes() = {
      .isolation = settings.GetValues().default_isolation,
      .is_read_only = settings.GetValues().is_default_read_only || settings.IsWritingForbidden(),
  };
  context_.transaction_start_time = context_.environment.GetClock().GetWallTime();
}

void TransactionBlock::BeginEngineStatement(StatementClass statement_class, std::string_view tag,
                                            Duration lock_timeout) {
  const TransactionModes& modes = context_.settings.GetTransactionModes();
  if (modes.is_read_only && statement_class != StatementClass::kRead) {
    const bool is_locking_read = statement_class == StatementClass::kLockingRead;
    throw Error(sql_state::kReadOnlySqlTransaction, "cannot execute {} in a read-only transaction",
                is_locking_read ? "SELECT FOR UPDATE" : tag.substr(0, tag.find(" 0")));
  }
  if (!has_engine_transaction_) BeginEngineTransaction();
  are_modes_fixed_ = true;
  // Before the statement waits for a lock or observes an undurable commit, either of which would delay the error.
  if (statement_class != StatementClass::kRead) context_.transaction.CheckWriteAvailability();
  context_.transaction.BeginStatement(context_.isolation, context_.deadline, lock_timeout);
  if (statement_class == StatementClass::kSchema) context_.transaction.ObserveLatestCatalog();
}

void TransactionBlock::BeginEngineTransaction() {
  if (has_engine_transaction_) return;
  context_.transaction.Begin();
  has_engine_transaction_ = true;
  context_.isolation = context_.settings.GetTransactionModes().isolation;
  for (Savepoint& savepoint : savepoints_) savepoint.engine_savepoint = context_.transaction.CreateSavepoint();
}

void TransactionBlock::RestartImplicit(bool should_commit) {
  portals_.CloseStarted();
  EndEngineTransaction(should_commit, /*is_chained=*/false);
  StartTransaction();
  BeginEngineTransaction();
}

void TransactionBlock::EndTransaction(bool should_commit, bool is_chained) {
  portals_.CloseAll();
  EndEngineTransaction(should_commit, is_chained);
}

void TransactionBlock::EndEngineTransaction(bool should_commit, bool is_chained) {
  if (should_commit && context_.foreign_keys.HasPendingChanges()) [[unlikely]] {
    absl::Cleanup roll_back = [this] { EndEngineTransaction(/*should_commit=*/false, /*is_chained=*/false); };
    context_.deadline = kNoDeadline;
    context_.foreign_keys.RunDeferredChecks();
    std::move(roll_back).Cancel();
  }
  context_.foreign_keys.EndTransaction();
  const TransactionModes modes = context_.settings.GetTransactionModes();
  context_.catalog.OnTransactionEnd();
  EraseSavepoints(savepoints_.begin());
  state_ = State::kIdle;
  are_modes_fixed_ = false;
  if (std::exchange(has_engine_transaction_, false)) {
    absl::Cleanup discard_state = [this] { EndSessionState(/*is_committed=*/false); };
    Lsn commit_lsn;
    const absl::Cleanup publish_changes = [&] { context_.catalog.PublishChanges(commit_lsn); };
    if (should_commit) {
      context_.client.PrepareToCommit();
      commit_lsn = context_.transaction.Commit();
      context_.last_commit_lsn = std::max(context_.last_commit_lsn, commit_lsn);
    } else {
      context_.transaction.Rollback();
    }
    std::move(discard_state).Cancel();
  }
  EndSessionState(should_commit);
  if (!is_chained) return;
  StartTransaction();
  context_.settings.GetTransactionModes() = modes;
  state_ = State::kInBlock;
}

void TransactionBlock::EndSessionState(bool is_committed) {
  context_.settings.EndTransaction(is_committed);
  cursors_.EndTransaction(is_committed);
}

void TransactionBlock::CommitImplicit() {
  is_in_implicit_block_ = false;
  if (state_ == State::kImplicit) {
    EndTransaction(/*should_commit=*/true, /*is_chained=*/false);
  } else if (state_ == State::kIdle) {
    portals_.CloseAll();
  }
}

void TransactionBlock::AbortStatement() {
  is_in_implicit_block_ = false;
  if (state_ == State::kFailed) return;
  // The error may be that a cached version of the catalog lacks a name.
  if (has_engine_transaction_ && context_.isolation == engine::Isolation::kRepeatableRead) {
    context_.transaction.ObserveLatestCatalog();
  }
  if (state_ != State::kInBlock) return EndTransaction(/*should_commit=*/false, /*is_chained=*/false);
  // Locks are released now, not when the client sends ROLLBACK. The portals keep their names until then.
  portals_.FailSince(savepoints_.empty() ? 0 : savepoints_.back().portal_mark);
  if (savepoints_.empty()) {
    EndEngineTransaction(/*should_commit=*/false, /*is_chained=*/false);
  } else {
    RestoreSavepoint(savepoints_.back());
  }
  state_ = State::kFailed;
}

void TransactionBlock::Begin() {
  if (state_ == State::kInBlock) {
    context_.SendWarning(sql_state::kActiveSqlTransaction, "there is already a transaction in progress");
  }
  state_ = State::kInBlock;
}

bool TransactionBlock::Commit(bool is_chained) {
  if (is_chained) CheckInBlock("COMMIT AND CHAIN");
  if (state_ == State::kImplicit) {
    context_.SendWarning(sql_state::kNoActiveSqlTransaction, "there is no transaction in progress");
  }
  const bool should_commit = state_ != State::kFailed;
  EndTransaction(should_commit, is_chained);
  return should_commit;
}

void TransactionBlock::Rollback(bool is_chained) {
  if (is_chained) CheckInBlock("ROLLBACK AND CHAIN");
  if (state_ == State::kImplicit) {
    context_.SendWarning(sql_state::kNoActiveSqlTransaction, "there is no transaction in progress");
  }
  EndTransaction(/*should_commit=*/false, is_chained);
}

void TransactionBlock::CreateSavepoint(std::string_view name) {
  CheckInBlock("SAVEPOINT");
  if (savepoints_.size() == kMaxSavepoints) {
    throw Error(sql_state::kProgramLimitExceeded, "transaction exceeds the limit of {} unreleased savepoints",
                kMaxSavepoints);
  }
  const Settings::State& settings = context_.settings.GetState();
  memory_share_.SetBytes(memory_share_.GetBytes() + CountUnsharedBytes(settings, savepoints_.empty()
                                                                                     ? Settings::State()
                                                                                     : savepoints_.back().settings));
  savepoints_.push_back({
      .name = std::string(name),
      .engine_savepoint =
          has_engine_transaction_ ? std::optional(context_.transaction.CreateSavepoint()) : std::nullopt,
      .portal_mark = portals_.CreateMark(),
      .settings = settings,
      .is_read_only = context_.settings.GetTransactionModes().is_read_only,
      .total_settings_bytes = memory_share_.GetBytes(),
      .foreign_keys = context_.foreign_keys.GetState(),
  });
}

void TransactionBlock::ReleaseSavepoint(std::string_view name) {
  const auto savepoint = FindSavepoint("RELEASE SAVEPOINT", name);
  context_.settings.GetTransactionModes().is_read_only = savepoint->is_read_only;
  if (savepoint->engine_savepoint) context_.transaction.ReleaseSavepoint(*savepoint->engine_savepoint);
  EraseSavepoints(savepoint);
}

void TransactionBlock::RollbackToSavepoint(std::string_view name) {
  const auto savepoint = FindSavepoint("ROLLBACK TO SAVEPOINT", name);
  EraseSavepoints(savepoint + 1);
  portals_.CloseSince(savepoints_.back().portal_mark);
  RestoreSavepoint(savepoints_.back());
  state_ = State::kInBlock;
}

void TransactionBlock::EraseSavepoints(std::vector<Savepoint>::iterator first) {
  savepoints_.erase(first, savepoints_.end());
  memory_share_.SetBytes(savepoints_.empty() ? 0 : savepoints_.back().total_settings_bytes);
}

void TransactionBlock::RestoreSavepoint(const Savepoint& savepoint) {
  if (savepoint.engine_savepoint) context_.transaction.RollbackToSavepoint(*savepoint.engine_savepoint);
  cursors_.CloseHeldSince(savepoint.portal_mark);
  context_.catalog.OnSavepointRollback();
  context_.foreign_keys.RestoreState(savepoint.foreign_keys);
  context_.settings.RestoreState(savepoint.settings);
  context_.settings.GetTransactionModes().is_read_only = savepoint.is_read_only;
}

std::vector<TransactionBlock::Savepoint>::iterator TransactionBlock::FindSavepoint(std::string_view command,
                                                                                   std::string_view name) {
  CheckInBlock(command);
  const auto newest = std::ranges::find(savepoints_.rbegin(), savepoints_.rend(), name, &Savepoint::name);
  if (newest == savepoints_.rend()) {
    throw Error(sql_state::kInvalidSavepointSpecification, R"(savepoint "{}" does not exist)", name);
  }
  return std::prev(newest.base());
}

void TransactionBlock::SetIsolation(engine::Isolation isolation) {
  TransactionModes& modes = context_.settings.GetTransactionModes();
  if (isolation != modes.isolation && (are_modes_fixed_ || !savepoints_.empty())) {
    throw Error(sql_state::kActiveSqlTransaction,
                "SET TRANSACTION ISOLATION LEVEL must be called before any query or savepoint");
  }
  modes.isolation = context_.isolation = isolation;
}

void TransactionBlock::SetReadOnly(bool is_read_only) {
  TransactionModes& modes = context_.settings.GetTransactionModes();
  if (modes.is_read_only && !is_read_only) {
    if (context_.session_options.is_read_only_user) {
      context_.authorizer.Refuse(fmt::format(R"(user "{}" is read-only)", context_.session_options.user));
    }
    RejectFeatureIf(context_.settings.IsWritingForbidden(), "transaction mode READ WRITE on a replica");
    if (are_modes_fixed_ || !savepoints_.empty()) {
      throw Error(sql_state::kActiveSqlTransaction,
                  "transaction read-write mode must be set before any query or savepoint");
    }
  }
  modes.is_read_only = is_read_only;
}

void TransactionBlock::CheckOutsideBlock(std::string_view command) const {
  if (state_ == State::kInBlock || is_in_implicit_block_) {
    throw Error(sql_state::kActiveSqlTransaction, "{} cannot run inside a transaction block", command);
  }
  if (has_executed_statement_) {
    throw Error(sql_state::kActiveSqlTransaction, "{} cannot be executed within a pipeline", command);
  }
}

void TransactionBlock::CheckInBlock(std::string_view command) const {
  if (GetStatus() == TransactionStatus::kIdle) {
    throw Error(sql_state::kNoActiveSqlTransaction, "{} can only be used in transaction blocks", command);
  }
}

}  // namespace hexad::sql
