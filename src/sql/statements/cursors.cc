#include "sql/statements/cursors.h"

#include <algorithm>

#include "absl/cleanup/cleanup.h"

namespace hexad::sql {
namespace {

// The bits of DeclareCursorStmt::options, which libpg_query does not export.
enum CursorOption : int32_t { kBinary = 0x1, kScroll = 0x2, kHold = 0x20 };

// Gives at most `row_limit` rows of `portal` to `receive_row`, or all if that is 0.
ExecutionResult RunPortal(Session& session, Portal& portal, uint64_t row_limit,
                          std::function<void(const Row&)> receive_row) {
  auto& session_portal = static_cast<SessionPortal&>(portal);
  session_portal.SetRowReceiver(std::move(receive_row));
  const absl::Cleanup remove_receiver = [&session_portal] { session_portal.SetRowReceiver(nullptr); };
  return session.Execute(portal, row_limit);
}

Cursor& GetCursor(const SessionState& session, std::string_view name) {
  if (Cursor* cursor = session.cursors.FindCursor(name)) return *cursor;
  throw Error(sql_state::kInvalidCursorName, R"(cursor "{}" does not exist)", name);
}

// A plan that is described when it is prepared must find the same columns when it runs.
void CheckColumnsUnchanged(std::span<const ResultColumn> planned_columns, const PreparedStatement& statement) {
  RejectFeatureIf(
      !std::ranges::equal(planned_columns, statement.GetResultColumns(), {}, &ResultColumn::type, &ResultColumn::type),
      "running a prepared FETCH or EXECUTE after its result type has changed");
}

void DeclareCursor(const SessionState& session, std::shared_ptr<const ParsedStatement> query,
                   std::span<const TypeId> parameter_types, std::string_view name, bool is_held) {
  if (!is_held && session.block.GetStatus() == TransactionStatus::kIdle && !session.block.IsInImplicitBlock()) {
    throw Error(sql_state::kNoActiveSqlTransaction, "DECLARE CURSOR can only be used in transaction blocks");
  }
  auto& cursors = session.cursors.cursors;
  std::erase_if(cursors, [](const auto& entry) { return !entry.second.IsOpen(); });
  if (cursors.contains(name)) throw Error(sql_state::kDuplicateCursor, R"(cursor "{}" already exists)", name);
  if (const size_t max_count = session.context.database_options.max_prepared_statements; cursors.size() >= max_count) {
    throw Error(sql_state::kProgramLimitExceeded, "session exceeds the limit of {} cursors", max_count);
  }
  const std::span<const Value> parameters = session.context.parameters;
  Cursor cursor{session.session.Prepare("", std::move(query), parameter_types), session.session.CreatePortal(name)};
  session.session.Bind(*cursor.portal, cursor.statement);
  std::ranges::copy(parameters.first(parameter_types.size()), cursor.portal->GetParameters().begin());
  session.session.OpenPortal(*cursor.portal);
  if (is_held) {
    cursor.held_rows =
        std::make_unique<RowBuffer>(cursor.statement->GetResultColumns(), session.context, "a cursor WITH HOLD");
    RunPortal(session.session, *cursor.portal, 0, [&cursor](const Row& row) { cursor.held_rows->AddRow(row); });
    cursor.portal.reset();
    cursor.memory_share = std::make_unique<RetainedMemory::Share>(session.cursors.memory);
    cursor.memory_share->SetBytes(cursor.held_rows->GetBufferBytes());
    cursor.portal_mark = session.portals.CreateMark();
    if (!session.cursors.first_uncommitted_mark) session.cursors.first_uncommitted_mark = cursor.portal_mark;
  }
  cursors.emplace(name, std::move(cursor));
}

class FetchPlan final : public Plan {
 public:
  FetchPlan(SessionState session, const PgQuery__FetchStmt& fetch)
      : Plan(StatementClass::kRead, fetch.ismove != 0 ? "MOVE" : "FETCH", /*has_row_count=*/true),
        session_(std::move(session)),
        fetch_(fetch) {
    returns_rows = fetch.ismove == 0;
    if (returns_rows)
      std::ranges::copy(GetCursor(session_, fetch.portalname).statement->GetResultColumns(),
                        std::back_inserter(result_columns));
  }

  Outcome Execute() override {
    Cursor& cursor = GetCursor(session_, fetch_.portalname);
    if (returns_rows) CheckColumnsUnchanged(result_columns, *cursor.statement);
    auto rows = returns_rows ? std::make_unique<RowBuffer>(result_columns, session_.context, "FETCH") : nullptr;
    uint64_t row_count = 0;
    const auto add_row = [&](const Row& row) {
      ++row_count;
      if (rows != nullptr) rows->AddRow(row);
    };
    const auto row_limit = static_cast<uint64_t>(fetch_.how_many);
    if (cursor.held_rows == nullptr) {
      RunPortal(session_.session, *cursor.portal, row_limit, add_row);
    } else {
      for (const Row* row = nullptr; row_count < row_limit && (row = cursor.held_rows->ReadRow()) != nullptr;)
        add_row(*row);
    }
    return {.row_count = row_count, .rows = std::move(rows)};
  }

 private:
  SessionState session_;
  const PgQuery__FetchStmt& fetch_;
};

class ExecutePlan final : public Plan {
 public:
  ExecutePlan(SessionState session, Binder& binder, const PgQuery__ExecuteStmt& execution)
      : Plan(StatementClass::kRead, "EXECUTE", /*has_row_count=*/false),
        session_(std::move(session)),
        name_(execution.name) {
    const StatementPointer statement = session_.session.FindStatement(name_);
    const std::span<const TypeId> types = statement->GetParameterTypes();
    if (types.size() != execution.n_params) {
      throw Error(sql_state::kSyntaxError, R"(prepared statement "{}" needs {} parameters, not {})", name_,
                  types.size(), execution.n_params);
    }
    for (size_t index = 0; index < types.size(); ++index) {
      arguments_.push_back(
          binder.CoerceArgument(binder.BindExpression(*execution.params[index]), types[index], "EXECUTE"));
    }
    returns_rows = statement->ReturnsRows();
    std::ranges::copy(statement->GetResultColumns(), std::back_inserter(result_columns));
    has_row_count = returns_rows;
  }

  Outcome Execute() override {
    Session& session = session_.session;
    const StatementPointer statement = session.FindStatement(name_);
    CheckColumnsUnchanged(result_columns, *statement);
    const auto get_type = [](const Expression& argument) { return argument.type.id; };
    RejectFeatureIf(!std::ranges::equal(arguments_, statement->GetParameterTypes(), {}, get_type),
                    "running a prepared EXECUTE after its parameter types have changed");
    const std::unique_ptr<Portal> portal = session.CreatePortal();
    session.Bind(*portal, statement);
    for (size_t index = 0; index < arguments_.size(); ++index) {
      portal->GetParameters()[index] = EvaluateExpression(arguments_[index], {}, session_.context);
    }
    auto rows = returns_rows ? std::make_unique<RowBuffer>(result_columns, session_.context, "EXECUTE") : nullptr;
    const ExecutionResult result = RunPortal(session, *portal, 0, [&rows](const Row& row) { rows->AddRow(row); });
    command_tag_ = result.command_tag;
    if (!returns_rows) return {.row_count = result.row_count, .tag = command_tag_};
    tag = std::string_view(command_tag_).substr(0, command_tag_.rfind(' '));
    return {.rows = std::move(rows)};
  }

 private:
  SessionState session_;
  std::string_view name_;
  std::vector<Expression> arguments_;
  std::string command_tag_;
};

}  // namespace

Cursor* CursorSet::FindCursor(std::string_view name) {
  const auto entry = cursors.find(name);
  return entry == cursors.end() || !entry->second.IsOpen() ? nullptr : &entry->second;
}

void CursorSet::CloseHeldSince(uint64_t portal_mark) {
  if (!first_uncommitted_mark) return;
  const uint64_t first_mark = std::max(portal_mark, *first_uncommitted_mark);
  std::erase_if(cursors, [first_mark](const auto& entry) { return entry.second.portal_mark >= first_mark; });
}

std::unique_ptr<Plan> PlanDeclareCursor(const SessionState& session, Binder& binder,
                                        const PgQuery__DeclareCursorStmt& declaration) {
  RejectFeatureIf((declaration.options & (kBinary | kScroll)) != 0, "a BINARY or SCROLL cursor");
  const bool is_held = (declaration.options & kHold) != 0;
  const StatementClass query_class = PlanSelect(binder, *declaration.query)->statement_class;
  RejectFeatureIf(query_class == StatementClass::kWrite, "a cursor for a query that writes");
  RejectFeatureIf(is_held && query_class != StatementClass::kRead, "a cursor WITH HOLD and FOR UPDATE");
  return std::make_unique<CommandPlan>(
      StatementClass::kRead, "DECLARE CURSOR",
      [session, query = binder.GetStatement().MakeSubstatement(*declaration.query), types = binder.GetParameterTypes(),
       &declaration, is_held] { DeclareCursor(session, query, types, declaration.portalname, is_held); });
}

std::unique_ptr<Plan> PlanFetch(const SessionState& session, const PgQuery__FetchStmt& fetch) {
  RejectFeatureIf(fetch.direction != PG_QUERY__FETCH_DIRECTION__FETCH_FORWARD || fetch.how_many <= 0,
                  "FETCH or MOVE other than forward");
  return std::make_unique<FetchPlan>(session, fetch);
}

std::unique_ptr<Plan> PlanClose(const SessionState& session, std::string_view name) {
  return std::make_unique<CommandPlan>(StatementClass::kSession, name.empty() ? "CLOSE CURSOR ALL" : "CLOSE CURSOR",
                                       [session, name] {
                                         if (name.empty()) {
                                           session.cursors.cursors.clear();
                                           session.portals.CloseAll();
                                         } else {
                                           GetCursor(session, name);
                                           session.cursors.cursors.erase(std::string(name));
                                         }
                                       });
}

std::unique_ptr<Plan> PlanPrepare(const SessionState& session, Binder& binder,
                                  const PgQuery__PrepareStmt& preparation) {
  std::vector<TypeId> types;
  for (const ast::Node* node : HEXAD_AST_LIST(preparation, argtypes))
    types.push_back(binder.BindType(*node->type_name).id);
  return std::make_unique<CommandPlan>(
      StatementClass::kSession, "PREPARE",
      [session, query = binder.GetStatement().MakeSubstatement(*preparation.query), types, &preparation] {
        session.session.Prepare(preparation.name, query, types);
      });
}

std::unique_ptr<Plan> PlanExecute(const SessionState& session, Binder& binder, const PgQuery__ExecuteStmt& execution) {
  return std::make_unique<ExecutePlan>(session, binder, execution);
}

}  // namespace hexad::sql
