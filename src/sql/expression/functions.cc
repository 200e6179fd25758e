#include "sql/expression/functions.h"

#include <algorithm>
#include <array>

#include "engine/sql_state.h"
#include "runtime/fiber.h"
#include "sql/catalog/catalog.h"
#include "sql/session/session_registry.h"

namespace hexad::sql {
namespace {

// How long a waiting function may overlook a cancel request.
constexpr Duration kInterruptCheckPeriod = 10ms;
constexpr std::chrono::microseconds kMaxSleepDuration = 24h * 365;

Value ConvertBoolean(bool value) { return static_cast<int64_t>(value); }

Value GetTransactionTime(ExecutionContext& context, const Value&) {
  return ConvertToTimestamp(context.transaction_start_time);
}

Value GetClockTime(ExecutionContext& context, const Value&) {
  return ConvertToTimestamp(context.environment.GetClock().GetWallTime());
}

Value GetVersion(ExecutionContext&, const Value&) { return fmt::format("PostgreSQL {}", kServerVersion); }
Value GetSchema(ExecutionContext&, const Value&) { return std::string(kUserSchema); }
Value GetDatabase(ExecutionContext& context, const Value&) { return context.session_options.database; }
Value GetUser(ExecutionContext& context, const Value&) { return context.session_options.user; }
Value GetSessionId(ExecutionContext& context, const Value&) { return int64_t{context.session_id}; }

Value GetSetting(ExecutionContext& context, const Value& name) {
  return context.settings.GetText(FindSetting(std::get<std::string>(name)));
}

Value IsInRecovery(ExecutionContext& context, const Value&) {
  return ConvertBoolean(context.engine.GetRole() != engine::Role::kWriter);
}

template <SessionRegistry::Signal SignalKind>
Value SignalSession(ExecutionContext& context, const Value& target) {
  const int64_t session_id = std::get<int64_t>(target);
  const bool exists = context.sessions.SendSignal(context.session_options, session_id, SignalKind);
  if (!exists) context.SendWarning(sql_state::kWarning, fmt::format("no session has process id {}", session_id));
  return ConvertBoolean(exists);
}

// Not the session's own last commit: behind a connection pool, the caller's commit was made by another session.
Value GetLastCommitLsn(ExecutionContext& context, const Value&) {
  return static_cast<int64_t>(context.transaction.ObserveLastCommit().GetValue());
}

Value WaitForLsn(ExecutionContext& context, const Value& argument) {
  const Lsn lsn = Lsn::FromValue(std::get<int64_t>(argument));
  while (true) {
    const TimePoint check_time = GetTime() + kInterruptCheckPeriod;
    if (context.engine.WaitUntilVisible(lsn, check_time)) break;
    // On a deposed writer the wait fails at once.
    SleepUntil(check_time);
    context.transaction.CheckForInterruptAfterWait();
  }
  context.transaction.AdvanceSnapshot(lsn);
  return ConvertBoolean(true);
}

// Connection pools call this. There is no function that takes an advisory lock.
Value ReleaseAdvisoryLocks(ExecutionContext&, const Value&) { return std::string(); }

Value SleepForSeconds(ExecutionContext& context, const Value& seconds) {
  Value microseconds = seconds;
  ApplyArithmetic(ArithmeticOperator::kMultiply, TypeId::kNumeric, microseconds, Numeric{.coefficient = 1'000'000});
  CastValue(TypeId::kNumeric, {TypeId::kInt8}, CastContext::kExplicit, TimeZone(), microseconds);
  const TimePoint end =
      GetTime() + std::clamp(std::chrono::microseconds(std::get<int64_t>(microseconds)), 0us, kMaxSleepDuration);
  while (GetTime() < end) {
    SleepUntil(std::min(end, GetTime() + kInterruptCheckPeriod));
    context.transaction.CheckForInterruptAfterWait();
  }
  return std::string();
}

using enum TypeId;

constexpr std::array kFunctions = std::to_array<Function>({
    {"now", kTimestampTz, GetTransactionTime},
    {"transaction_timestamp", kTimestampTz, GetTransactionTime},
    {"clock_timestamp", kTimestampTz, GetClockTime, std::nullopt, true},
    {"version", kText, GetVersion},
    {"current_schema", kText, GetSchema},
    {"current_database", kText, GetDatabase},
    {"current_user", kText, GetUser},
    {"current_setting", kText, GetSetting, kText},
    {"pg_backend_pid", kInt4, GetSessionId},
    {"pg_is_in_recovery", kBoolean, IsInRecovery, std::nullopt, true},
    {"pg_cancel_backend", kBoolean, SignalSession<SessionRegistry::Signal::kCancel>, kInt4, true},
    {"pg_terminate_backend", kBoolean, SignalSession<SessionRegistry::Signal::kTerminate>, kInt4, true},
    {"pg_sleep", kText, SleepForSeconds, kNumeric, true},
    {"pg_advisory_unlock_all", kText, ReleaseAdvisoryLocks, std::nullopt, true},
    {"hexad_last_commit_lsn", kInt8, GetLastCommitLsn, std::nullopt, true},
    {"hexad_wait_for_lsn", kBoolean, WaitForLsn, kInt8, true},
    {"CURRENT_DATE", kTimestampTz, GetTransactionTime, std::nullopt, false, kDate},
    {"CURRENT_TIMESTAMP", kTimestampTz, GetTransactionTime, std::nullopt, false, kTimestampTz},
    {"LOCALTIMESTAMP", kTimestampTz, GetTransactionTime, std::nullopt, false, kTimestamp},
    {"CURRENT_USER", kText, GetUser, std::nullopt, false, kText},
    {"SESSION_USER", kText, GetUser, std::nullopt, false, kText},
    {"CURRENT_CATALOG", kText, GetDatabase, std::nullopt, false, kText},
    {"CURRENT_SCHEMA", kText, GetSchema, std::nullopt, false, kText},
});

}  // namespace

std::optional<int32_t> FindFunction(std::string_view name) {
  const auto* function = std::ranges::find(kFunctions, name, &Function::name);
  if (function == kFunctions.end()) return std::nullopt;
  return static_cast<int32_t>(function - kFunctions.begin());
}

const Function& GetFunction(int32_t index) { return kFunctions.at(index); }

}  // namespace hexad::sql
