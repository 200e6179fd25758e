// Functions on the session, the server and the clock.
#include <algorithm>

#include "engine/sql_state.h"
#include "runtime/fiber.h"
#include "sql/catalog/catalog.h"
#include "sql/functions/registry.h"
#include "sql/privileges/authorizer.h"
#include "sql/session/session_registry.h"

namespace hexad::sql {
namespace {

// How long a waiting function may overlook a cancel request.
constexpr Duration kInterruptCheckPeriod = 10ms;
constexpr std::chrono::microseconds kMaxSleepDuration = 24h * 365;

Value GetTransactionTime(const Arguments& arguments) {
  return ConvertToTimestamp(arguments.context.transaction_start_time);
}

Value GetClockTime(const Arguments& arguments) {
  return ConvertToTimestamp(arguments.context.environment.GetClock().GetWallTime());
}

Value GetVersion(const Arguments&) { return fmt::format("PostgreSQL {}", kServerVersion); }
Value GetSchema(const Arguments& arguments) {
  // The search path may need a read of the catalog, and a speculation must not suspend. Its caller ignores the error.
  if (arguments.context.is_speculating) throw Error(sql_state::kInternalError, "current_schema cannot be speculated");
  const std::vector<std::string>& schemas = arguments.context.catalog.GetSearchPath();
  return schemas.empty() ? Value() : schemas.front();
}
Value GetDatabase(const Arguments& arguments) { return arguments.context.session_options.database; }
Value GetSessionUser(const Arguments& arguments) { return arguments.context.session_options.user; }
Value GetCurrentRole(const Arguments& arguments) { return arguments.context.authorizer.GetCurrentRole(); }
Value GetSessionId(const Arguments& arguments) { return int64_t{arguments.context.session_id}; }

Value GetSetting(const Arguments& arguments) {
  const bool may_be_missing = arguments.GetCount() > 1 && IsTrue(arguments[1]);
  std::optional<std::string> text = arguments.context.settings.FindText(arguments.GetText(0), may_be_missing);
  return text ? Value(std::move(*text)) : Value();
}

// A NULL value resets the setting.
Value SetSetting(const Arguments& arguments) {
  if (IsNull(arguments[0])) throw Error(sql_state::kNullValueNotAllowed, "SET requires parameter name");
  const std::string& name = arguments.GetText(0);
  RejectFeatureIf(ConvertToLowerCase(name).starts_with("transaction_"), "set_config of a transaction's mode");
  Settings& settings = arguments.context.settings;
  settings.SetValue(name, IsNull(arguments[1]) ? std::nullopt : std::optional<std::string_view>(arguments.GetText(1)),
                    IsTrue(arguments[2]));
  return *settings.FindText(name, /*may_be_missing=*/false);
}

void CheckSettingName(const Expression& call) {
  if (const std::string* name = FindConstantText(call, 0)) RejectUnsupportedSetting(*name);
}

Value IsInRecovery(const Arguments& arguments) {
  return ConvertBoolean(arguments.context.engine.GetRole() != engine::Role::kWriter);
}

template <SessionRegistry::Signal SignalKind>
Value SignalSession(const Arguments& arguments) {
  ExecutionContext& context = arguments.context;
  const int64_t session_id = arguments.GetInteger(0);
  const SessionRegistry::SignalResult result = context.sessions.SendSignal(
      context.session_options, context.authorizer.FindSessionRestriction(), session_id, SignalKind);
  if (result == SessionRegistry::SignalResult::kRefused) {
    context.authorizer.Refuse(
        fmt::format("a read-only or restricted user cannot signal another user's session {}", session_id));
  }
  const bool exists = result == SessionRegistry::SignalResult::kSent;
  if (!exists) context.SendWarning(sql_state::kWarning, fmt::format("no session has process id {}", session_id));
  return ConvertBoolean(exists);
}

// Not the session's own last commit: behind a connection pool, the caller's commit was made by another session.
Value GetLastCommitLsn(const Arguments& arguments) {
  return static_cast<int64_t>(arguments.context.transaction.ObserveLastCommit().GetValue());
}

Value ExportSnapshot(const Arguments& arguments) {
  RejectFeatureIf(arguments.context.isolation != engine::Isolation::kRepeatableRead,
                  "pg_export_snapshot under READ COMMITTED");
  return std::to_string(arguments.context.transaction.ExportSnapshot().GetValue());
}

Value WaitForLsn(const Arguments& arguments) {
  ExecutionContext& context = arguments.context;
  const Lsn lsn = Lsn::FromValue(arguments.GetInteger(0));
  while (true) {
    const TimePoint check_time = GetTime() + kInterruptCheckPeriod;
    if (context.engine.WaitUntilVisible(lsn, check_time)) break;
    // On a deposed writer the wait fails at once.
    SleepUntil(check_time);
    context.transaction.CheckForInterruptAfterWait();
  }
  context.catalog.AdvanceSnapshot(lsn);
  return ConvertBoolean(true);
}

Value SleepForSeconds(const Arguments& arguments) {
  Value microseconds = arguments[0];
  ApplyArithmetic(ArithmeticOperator::kMultiply, TypeId::kNumeric, microseconds, Numeric{.coefficient = 1'000'000});
  CastValue(TypeId::kNumeric, {TypeId::kInt8}, CastContext::kExplicit, ValueContext(), microseconds);
  const TimePoint end =
      GetTime() + std::clamp(std::chrono::microseconds(std::get<int64_t>(microseconds)), 0us, kMaxSleepDuration);
  while (GetTime() < end) {
    SleepUntil(std::min(end, GetTime() + kInterruptCheckPeriod));
    arguments.context.transaction.CheckForInterruptAfterWait();
  }
  return std::string();
}

}  // namespace

void AddSessionFunctions(FunctionList& list) {
  using enum TypeId;
  using enum Volatility;
  using enum SessionRegistry::Signal;
  for (const char* name : {"now", "transaction_timestamp"}) {
    list.push_back({name, {}, kTimestampTz, GetTransactionTime, kStable});
  }
  list.push_back({"clock_timestamp", {}, kTimestampTz, GetClockTime, kVolatile});
  list.push_back({"version", {}, kText, GetVersion, kStable});
  list.push_back({"current_schema", {}, kText, GetSchema, kStable});
  list.push_back({"current_database", {}, kText, GetDatabase, kStable});
  list.push_back({"current_user", {}, kText, GetCurrentRole, kStable});
  list.push_back({"current_setting", {kText}, kText, GetSetting, kStable});
  list.back().check_constants = CheckSettingName;
  list.push_back({"current_setting", {kText, kBoolean}, kText, GetSetting, kStable});
  list.back().check_constants = CheckSettingName;
  list.push_back({"set_config", {kText, kText, kBoolean}, kText, SetSetting, kVolatile, /*is_strict=*/false});
  list.back().check_constants = CheckSettingName;
  list.push_back({"pg_backend_pid", {}, kInt4, GetSessionId, kStable});
  list.push_back({"pg_is_in_recovery", {}, kBoolean, IsInRecovery, kVolatile});
  list.push_back({"pg_cancel_backend", {kInt4}, kBoolean, SignalSession<kCancel>, kVolatile});
  list.push_back({"pg_terminate_backend", {kInt4}, kBoolean, SignalSession<kTerminate>, kVolatile});
  list.push_back({"pg_terminate_backend", {kInt4, kInt8}, kBoolean});
  list.push_back({"pg_sleep", {kNumeric}, kText, SleepForSeconds, kVolatile});
  list.push_back({"pg_export_snapshot", {}, kText, ExportSnapshot, kVolatile});
  list.push_back({"hexad_last_commit_lsn", {}, kInt8, GetLastCommitLsn, kVolatile});
  list.push_back({"hexad_wait_for_lsn", {kInt8}, kBoolean, WaitForLsn, kVolatile});

  // Drivers declare a parameter as a numeric or a float by the type that it has in their language.
  for (Function& function : list) {
    if (function.call == SleepForSeconds || function.call == WaitForLsn) function.uses_assignment_casts = true;
  }

  const auto add_keyword = [&list](std::string_view name, TypeId type, decltype(Function::call) call,
                                   TypeId cast_type) {
    list.push_back({.name = name, .result_type = type, .call = call, .volatility = kStable, .keyword_type = cast_type});
  };
  add_keyword("CURRENT_DATE", kTimestampTz, GetTransactionTime, kDate);
  add_keyword("CURRENT_TIMESTAMP", kTimestampTz, GetTransactionTime, kTimestampTz);
  add_keyword("LOCALTIMESTAMP", kTimestampTz, GetTransactionTime, kTimestamp);
  for (const char* name : {"CURRENT_USER", "CURRENT_ROLE", "USER"}) add_keyword(name, kText, GetCurrentRole, kText);
  add_keyword("SESSION_USER", kText, GetSessionUser, kText);
  add_keyword("CURRENT_CATALOG", kText, GetDatabase, kText);
  add_keyword("CURRENT_SCHEMA", kText, GetSchema, kText);
}

}  // namespace hexad::sql
