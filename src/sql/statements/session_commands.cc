// The statements that act on the session: transaction control, SET, RESET, SHOW, DISCARD, DEALLOCATE, CLOSE and
// UNLISTEN.
#include <charconv>

#include "absl/cleanup/cleanup.h"
#include "sql/privileges/authorizer.h"
#include "sql/statements/cursors.h"
#include "sql/statements/row_buffer.h"

namespace hexad::sql {
namespace {

std::unique_ptr<Plan> MakeCommand(std::string_view tag, std::function<void()> run) {
  return std::make_unique<CommandPlan>(StatementClass::kSession, tag, std::move(run));
}

class ShowPlan final : public Plan {
 public:
  ShowPlan(ExecutionContext& context, std::string_view name)
      : Plan(StatementClass::kSession, "SHOW", /*has_row_count=*/false), context_(context), name_(name) {
    returns_rows = true;
    result_columns = {{std::string(IsCustomSetting(name) || name == "role" ? name : GetSettingName(FindSetting(name))),
                       {TypeId::kText}}};
  }

  Outcome Execute() override {
    auto rows = std::make_unique<RowBuffer>(result_columns, context_, "SHOW");
    rows->AddRow({*context_.settings.FindText(name_, /*may_be_missing=*/false)});
    return {.rows = std::move(rows)};
  }

 private:
  ExecutionContext& context_;
  std::string_view name_;
};

void SetRole(const SessionState& session, const std::string& role, bool is_local) {
  ExecutionContext& context = session.context;
  if (role == "none" || role == context.session_options.user) return context.settings.SetRole("", is_local);
  // Like LOCK TABLE, it takes no snapshot for the transaction.
  session.block.BeginEngineTransaction();
  context.transaction.BeginStatement(engine::Isolation::kReadCommitted, context.deadline, {});
  context.authorizer.CheckRoleChange(role);
  context.settings.SetRole(role, is_local);
}

// `identifier` is a result of pg_export_snapshot.
void ImportSnapshot(const SessionState& session, std::string_view identifier) {
  if (session.block.HasEngineTransaction())
    throw Error(sql_state::kActiveSqlTransaction, "SET TRANSACTION SNAPSHOT must be called before any query");
  const TransactionModes modes = session.context.settings.GetTransactionModes();
  RejectFeatureIf(modes.isolation != engine::Isolation::kRepeatableRead || !modes.is_read_only,
                  "SET TRANSACTION SNAPSHOT without REPEATABLE READ and READ ONLY");
  session.block.BeginEngineTransaction();
  uint64_t position = 0;
  const auto [end, error] = std::from_chars(identifier.begin(), identifier.end(), position);
  if (error != std::errc() || end != identifier.end() ||
      !session.context.transaction.ImportSnapshot(Lsn::FromValue(position))) {
    throw Error(sql_state::kInvalidParameterValue, R"(invalid snapshot identifier: "{}")",
                TruncateText(identifier, 64));
  }
  // The exporter may have listed the catalog for this transaction.
  session.context.catalog.RequireSnapshotNames();
}

// An absent `text` resets the setting.
void SetSetting(const SessionState& session, std::string_view name, std::optional<std::string_view> text,
                bool is_local) {
  Settings& settings = session.context.settings;
  const std::string key = ConvertToLowerCase(name);
  if (key == "transaction_isolation") {
    session.block.SetIsolation(text ? ParseIsolation(key, *text) : settings.GetValues().default_isolation);
  } else if (key == "transaction_read_only") {
    session.block.SetReadOnly(text && ParseBooleanSetting(key, *text));
  } else if (key == "transaction_deferrable") {
    // It affects only SERIALIZABLE transactions.
    if (text) ParseBooleanSetting(key, *text);
  } else if (key == "role") {
    SetRole(session, std::string(text.value_or("none")), is_local);
  } else if (key == "session_authorization") {
    RejectFeatureIf(text && text != session.context.session_options.user, "changing the session's user");
    settings.SetRole("", is_local);
  } else {
    settings.SetValue(name, text, is_local);
  }
}

std::string GetModeText(const ast::Option& mode) {
  const ast::Constant& value = *mode.arg->a_const;
  return value.val_case == PG_QUERY__A__CONST__VAL_SVAL ? value.sval->sval : std::to_string(value.ival->ival);
}

// Applies a list such as ISOLATION LEVEL REPEATABLE READ, READ ONLY, to the settings whose names have `prefix`.
void SetTransactionModes(const SessionState& session, ast::List modes, std::string_view prefix, bool is_local) {
  for (const ast::Node* node : modes) {
    SetSetting(session, std::string(prefix) + node->def_elem->defname, GetModeText(*node->def_elem), is_local);
  }
}

class TransactionControlPlan final : public Plan {
 public:
  TransactionControlPlan(StatementClass statement_class, std::string_view tag, const SessionState& session,
                         const ast::TransactionControl& statement)
      : Plan(statement_class, tag, /*has_row_count=*/false), session_(&session), statement_(statement) {
    is_shareable = true;
  }

  void SetSession(const SessionState& session) override { session_ = &session; }

  Outcome Execute() override {
    TransactionBlock& block = session_->block;
    const bool is_chained = statement_.chain != 0;
    switch (statement_.kind) {
      case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT:
        return {.tag = block.Commit(is_chained) ? "COMMIT" : "ROLLBACK"};
      case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK:
        block.Rollback(is_chained);
        break;
      case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_SAVEPOINT:
        block.CreateSavepoint(statement_.savepoint_name);
        break;
      case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_RELEASE:
        block.ReleaseSavepoint(statement_.savepoint_name);
        break;
      case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_TO:
        block.RollbackToSavepoint(statement_.savepoint_name);
        break;
      default:
        // BEGIN or START. The modes come first, so that a refused one leaves no block open.
        SetTransactionModes(*session_, HEXAD_AST_LIST(statement_, options), "", /*is_local=*/true);
        block.Begin();
    }
    return {};
  }

 private:
  const SessionState* session_;
  const ast::TransactionControl& statement_;
};

void CheckTransactionModesSupported(ast::List modes) {
  for (const ast::Node* node : modes) {
    const std::string_view name = node->def_elem->defname;
    if (name == "transaction_isolation") ParseIsolation(name, GetModeText(*node->def_elem));
  }
}

std::string JoinArguments(const ParsedStatement& statement, std::string_view name, ast::List arguments) {
  std::vector<std::string> texts;
  for (const ast::Node* argument : arguments) {
    RejectFeatureIf(argument->node_case != HEXAD_AST_KIND(A_CONST), "SET with a value that is not a constant");
    texts.push_back(statement.GetLiteral(*argument->a_const).text);
  }
  return JoinSettingArguments(name, std::move(texts));
}

void WarnIfOutsideBlock(const SessionState& session, std::string_view command) {
  if (session.block.GetStatus() != TransactionStatus::kIdle || session.block.IsInImplicitBlock()) return;
  session.context.SendWarning(sql_state::kNoActiveSqlTransaction,
                              fmt::format("{} can only be used in transaction blocks", command));
}

}  // namespace

void CheckSettingsSupported(const SessionState& session, const ParsedStatement& statement) {
  const ast::Node& root = statement.GetRoot();
  if (root.node_case == HEXAD_AST_KIND(TRANSACTION_STMT)) {
    return CheckTransactionModesSupported(HEXAD_AST_LIST(*root.transaction_stmt, options));
  }
  if (root.node_case != HEXAD_AST_KIND(VARIABLE_SET_STMT)) return;
  const ast::Set& set = *root.variable_set_stmt;
  const ast::List arguments = HEXAD_AST_LIST(set, args);
  if (set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_MULTI) return CheckTransactionModesSupported(arguments);
  if (set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL || std::string_view(set.name) == "role") return;

  Settings& settings = session.context.settings;
  const absl::Cleanup restore_settings = [&settings, state = settings.GetState(),
                                          modes = settings.GetTransactionModes()] {
    settings.RestoreState(state);
    settings.GetTransactionModes() = modes;
  };
  std::optional<std::string> text;
  if (set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_VALUE) text = JoinArguments(statement, set.name, arguments);
  SetSetting(session, set.name, text, /*is_local=*/true);
}

std::unique_ptr<Plan> PlanTransactionControl(const SessionState& session, const ast::TransactionControl& statement) {
  const auto make_plan = [&](StatementClass statement_class, std::string_view tag) {
    return std::make_unique<TransactionControlPlan>(statement_class, tag, session, statement);
  };
  switch (statement.kind) {
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_BEGIN:
      return make_plan(StatementClass::kSession, "BEGIN");
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_START:
      return make_plan(StatementClass::kSession, "START TRANSACTION");
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT:
      return make_plan(StatementClass::kTransactionExit, "COMMIT");
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK:
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_TO:
      return make_plan(StatementClass::kTransactionExit, "ROLLBACK");
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_SAVEPOINT:
      return make_plan(StatementClass::kSession, "SAVEPOINT");
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_RELEASE:
      return make_plan(StatementClass::kSession, "RELEASE");
    default:
      RejectFeature("two-phase commit");
  }
}

std::unique_ptr<Plan> PlanSet(const SessionState& session, const ParsedStatement& statement, const ast::Set& set) {
  const std::string_view name = set.name;
  const bool is_local = set.is_local != 0;
  const ast::List arguments = HEXAD_AST_LIST(set, args);
  switch (set.kind) {
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_VALUE:
      return MakeCommand("SET", [=, text = JoinArguments(statement, name, arguments)] {
        if (is_local) WarnIfOutsideBlock(session, "SET LOCAL");
        SetSetting(session, name, text, is_local);
      });
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_DEFAULT:
      return MakeCommand("SET", [=] {
        if (is_local) WarnIfOutsideBlock(session, "SET LOCAL");
        SetSetting(session, name, std::nullopt, is_local);
      });
    case PG_QUERY__VARIABLE_SET_KIND__VAR_RESET:
      return MakeCommand("RESET", [=] { SetSetting(session, name, std::nullopt, /*is_local=*/false); });
    case PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL:
      return MakeCommand("RESET", [=] { session.context.settings.ResetAll(); });
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_MULTI:
      if (name == "TRANSACTION SNAPSHOT") {
        return MakeCommand("SET", [session, identifier = statement.GetLiteral(*arguments[0]->a_const).text] {
          ImportSnapshot(session, identifier);
        });
      }
      return MakeCommand("SET", [=] {
        if (name == "TRANSACTION") WarnIfOutsideBlock(session, "SET TRANSACTION");
        SetTransactionModes(session, arguments, name == "TRANSACTION" ? "" : "default_", is_local);
      });
    default:
      RejectFeature("SET FROM CURRENT");
  }
}

std::unique_ptr<Plan> PlanShow(const SessionState& session, std::string_view name) {
  RejectFeatureIf(name == "all", "SHOW ALL");
  return std::make_unique<ShowPlan>(session.context, name);
}

std::unique_ptr<Plan> PlanDiscard(const SessionState& session, PgQuery__DiscardMode mode) {
  const auto discard_sequences = [&context = session.context] {
    context.sequence_values.clear();
    context.last_sequence = 0;
  };
  // Plans are never stale, and there are no temporary tables.
  if (mode == PG_QUERY__DISCARD_MODE__DISCARD_PLANS) return MakeCommand("DISCARD PLANS", [] {});
  if (mode == PG_QUERY__DISCARD_MODE__DISCARD_SEQUENCES) return MakeCommand("DISCARD SEQUENCES", discard_sequences);
  if (mode == PG_QUERY__DISCARD_MODE__DISCARD_TEMP) return MakeCommand("DISCARD TEMP", [] {});
  return MakeCommand("DISCARD ALL", [session, discard_sequences] {
    session.block.CheckOutsideBlock("DISCARD ALL");
    session.context.settings.SetRole("", /*is_local=*/false);
    session.context.settings.ResetAll();
    session.named_statements.Clear();
    session.cursors.cursors.clear();
    session.context.transaction.ReleaseAdvisoryLocks();
    discard_sequences();
    // As in PostgreSQL, it does not wait for Sync. This closes the portals.
    session.block.CommitImplicit();
  });
}

// Without LISTEN, a session listens on no channel.
std::unique_ptr<Plan> PlanUnlisten() {
  return MakeCommand("UNLISTEN", [] {});
}

std::unique_ptr<Plan> PlanDeallocate(const SessionState& session, std::string_view name) {
  if (name.empty()) return MakeCommand("DEALLOCATE ALL", [session] { session.named_statements.Clear(); });
  return MakeCommand("DEALLOCATE", [session, name] {
    if (!session.named_statements.RemoveStatement(name)) {
      throw Error(sql_state::kInvalidSqlStatementName, R"(prepared statement "{}" does not exist)", name);
    }
  });
}

}  // namespace hexad::sql
