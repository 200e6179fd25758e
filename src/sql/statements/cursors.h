// The statements that name another one: DECLARE, FETCH, MOVE, CLOSE, PREPARE and EXECUTE. They run it through the
// session, as the extended protocol does.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "sql/statements/planner.h"
#include "sql/statements/row_buffer.h"

namespace hexad::sql {

struct Cursor {
  [[nodiscard]] bool IsOpen() const { return held_rows != nullptr || portal->IsOpen(); }

  StatementPointer statement;
  // WITH HOLD, all rows are read at once, and there is no portal.
  std::unique_ptr<Portal> portal;
  std::unique_ptr<RowBuffer> held_rows;
  std::unique_ptr<RetainedMemory::Share> memory_share;
};

// It may still have cursors that the end of their transaction has closed.
struct CursorSet {
  // Returns null unless the cursor is open.
  Cursor* FindCursor(std::string_view name);

  RetainedMemory& memory;
  std::map<std::string, Cursor, std::less<>> cursors;
};

// `binder` infers the parameter types of the cursor's query.
std::unique_ptr<Plan> PlanDeclareCursor(const SessionState& session, Binder& binder,
                                        const PgQuery__DeclareCursorStmt& declaration);
std::unique_ptr<Plan> PlanFetch(const SessionState& session, const PgQuery__FetchStmt& fetch);
// An empty `name` closes all cursors and portals.
std::unique_ptr<Plan> PlanClose(const SessionState& session, std::string_view name);
std::unique_ptr<Plan> PlanPrepare(const SessionState& session, Binder& binder, const PgQuery__PrepareStmt& preparation);
std::unique_ptr<Plan> PlanExecute(const SessionState& session, Binder& binder, const PgQuery__ExecuteStmt& execution);

}  // namespace hexad::sql
