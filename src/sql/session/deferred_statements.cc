#include "sql/session/deferred_statements.h"

#include "absl/cleanup/cleanup.h"
#include "runtime/probe.h"
#include "sql/session/statement_runner.h"

namespace hexad::sql {
namespace {

// Of all deferred statements of a transaction. Beyond the second limit, their memory is freed afterwards.
constexpr size_t kMaxParameterBytes = size_t{256} << 10;
constexpr size_t kMaxReusedParameterBytes = size_t{16} << 10;
constexpr size_t kMaxSpareCount = 64;

[[noreturn]] void ThrowChangedOutcome(const Plan& plan) {
  Error error(sql_state::kSerializationFailure, "could not serialize access due to a concurrent change");
  error.detail =
      fmt::format(R"(An earlier statement on table "{}", whose locks were deferred, no longer writes one row.)",
                  plan.table == nullptr ? "" : plan.table->name);
  throw std::move(error);
}

// Returns false after an error that ordinary locking might avoid, or would report differently.
bool TryWithoutLocks(absl::FunctionRef<void()> step) {
  try {
    step();
    return true;
  } catch (const Error& error) {
    if (error.IsIndependentOfData()) throw;
    return false;
  }
}

}  // namespace

std::vector<std::vector<DeferredStatements::Entry>>& DeferredStatements::GetSpareEntries() {
  thread_local std::vector<std::vector<Entry>> spare_entries;
  return spare_entries;
}

bool DeferredStatements::TryAddStatement(SessionPortal& portal) {
  if (portal.GetState() != SessionPortal::State::kBound) return false;
  const SessionStatementPointer& statement = portal.GetStatement();
  if (statement->plan == nullptr || !statement->plan->can_defer_locks) return false;
  block_.EnsureStarted();
  const std::span<const Value> parameters = portal.GetParameters();
  const size_t byte_count = parameters.size_bytes() + GetAllocatedStringBytes(parameters);
  if (context_.settings.GetTransactionModes().isolation != engine::Isolation::kReadCommitted ||
      context_.settings.GetValues().lock_timeout != Duration::zero() ||
      parameter_bytes_ + byte_count > kMaxParameterBytes) {
    return false;
  }
  block_.BeginEngineTransaction();
  if (!context_.transaction.TryDeferStatement()) return false;
  if (IsEmpty()) {
    foreign_key_state_ = context_.foreign_keys.GetState();
    context_.sequence_draws.StartRecording();
  }
  ++entry_count_;
  parameter_bytes_ += byte_count;
  return true;
}

void DeferredStatements::StoreStatement(SessionPortal& portal) { portal.MoveParameters(AddEntry(portal).parameters); }

DeferredStatements::Entry& DeferredStatements::AddEntry(SessionPortal& portal) {
  if (auto& spare_entries = GetSpareEntries(); entries_.empty() && !spare_entries.empty()) {
    entries_ = std::move(spare_entries.back());
    spare_entries.pop_back();
  }
  if (entries_.size() < entry_count_) entries_.emplace_back();
  Entry& entry = entries_[entry_count_ - 1];
  entry.statement = portal.GetStatement();
  entry.table_oid = 0;
  entry.parameter_count = portal.GetParameters().size();
  return entry;
}

void DeferredStatements::CheckOutcome(uint64_t row_count) {
  Entry& entry = entries_[entry_count_ - 1];
  if (row_count != 1) ThrowChangedOutcome(*entry.statement->plan);
  CheckPlan(entry, /*is_deferred=*/true);
}

void DeferredStatements::CheckPlan(Entry& entry, bool is_deferred) {
  const Plan& plan = *entry.statement->plan;
  if (plan.table == nullptr || (is_deferred && !plan.can_defer_locks) ||
      (entry.table_oid != 0 && entry.table_oid != plan.table->oid)) {
    ThrowChangedOutcome(plan);
  }
  entry.table_oid = plan.table->oid;
}

bool DeferredStatements::TryRunRevealed(SessionPortal& portal) {
  if (!TryAddStatement(portal)) return false;
  Entry& entry = AddEntry(portal);
  const std::span<const Value> parameters = portal.GetParameters();
  if (entry.parameters.size() < parameters.size()) entry.parameters.resize(parameters.size());
  for (size_t index = 0; index < parameters.size(); ++index) AssignValue(parameters[index], entry.parameters[index]);
  are_revealed_ = true;
  if (TryWithoutLocks([&] { RunEntry(entry, /*is_deferred=*/true); })) return true;
  RepeatWithLocks(entry_count_ - 1);
  return false;
}

void DeferredStatements::RunEntry(Entry& entry, bool is_deferred) {
  context_.has_loaded_first_pages = false;
  const absl::Cleanup clear_parameters = [this] { context_.parameters = {}; };
  const auto check_plan = [&] { CheckPlan(entry, is_deferred); };
  const StatementResult result = RunStatement(
      *entry.statement, std::span(entry.parameters).first(entry.parameter_count), preparer_, context_, check_plan);
  // Leasing the plan may have replaced it.
  check_plan();
  if (result.outcome.row_count != 1) ThrowChangedOutcome(*entry.statement->plan);
}

void DeferredStatements::RunPlanningStep(absl::FunctionRef<void()> step) {
  if (!are_revealed_) return step();
  try {
    return step();
  } catch (const Error& error) {
    if (std::string_view(error.sql_state) != sql_state::kLockNotAvailable) throw;
  }
  AcquireLocks();
  step();
}

void DeferredStatements::AcquireLocks() {
  const auto acquire_locks = [this] {
    context_.transaction.ResumeStatement(context_.deadline);
    context_.transaction.AcquireDeferredLocks([this](size_t index) {
      RecordProbe("sql.deferred_statement_repeated");
      RunEntry(entries_[index], /*is_deferred=*/true);
    });
  };
  if (!are_revealed_) {
    acquire_locks();
  } else if (!TryWithoutLocks(acquire_locks)) {
    RepeatWithLocks(entry_count_);
  }
  context_.sequence_draws.Clear();
  ClearEntries();
}

void DeferredStatements::RepeatWithLocks(size_t count) {
  RecordProbe("sql.revealed_statements_undone");
  const absl::Cleanup clear_entries = [this] { ClearEntries(); };
  RollBackWrites();
  for (Entry& entry : std::span(entries_).first(count)) RunEntry(entry, /*is_deferred=*/false);
}

void DeferredStatements::UndoStatements() {
  UndoStatementsForRepetition();
  context_.sequence_draws.Clear();
}

void DeferredStatements::UndoStatementsForRepetition() {
  if (IsEmpty()) return;
  RollBackWrites();
  ClearEntries();
}

void DeferredStatements::RollBackWrites() {
  context_.transaction.UndoDeferredStatements();
  context_.foreign_keys.RestoreState(foreign_key_state_);
  context_.sequence_draws.Rewind();
}

void DeferredStatements::ClearEntries() {
  for (Entry& entry : std::span(entries_).first(std::min(entry_count_, entries_.size()))) entry.statement.reset();
  std::vector<Entry> entries = std::exchange(entries_, {});
  if (auto& spare_entries = GetSpareEntries();
      !entries.empty() && parameter_bytes_ <= kMaxReusedParameterBytes && spare_entries.size() < kMaxSpareCount) {
    spare_entries.push_back(std::move(entries));
  }
  entry_count_ = parameter_bytes_ = 0;
  are_revealed_ = false;
}

}  // namespace hexad::sql
