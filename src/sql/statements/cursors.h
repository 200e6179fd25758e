// The statements that name another one: DECLARE, FETCH, MOVE, CLOSE, PREPARE and EXECUTE. They run it through the
// session, as the extended protocol does.
#pragma once

#include <map>
#include <memory>
#include <optional>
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
  // WITH HOLD, a mark of PortalSet from its declaration.
  uint64_t portal_mark = 0;
};

// It may still have cursors that the end of their transaction has closed.
struct CursorSet {
  // Returns null unless the cursor is open.
  Cursor* FindCursor(std::string_view name);
  // Closes the cursors WITH HOLD that the open transaction has declared since `portal_mark`.
  void CloseHeldSince(uint64_t portal_mark);
  void EndTransaction(bool is_committed) {
    if (!is_committed) CloseHeldSince(0);
    first_uncommitted_mark.reset();
  }

  RetainedMemory& memory;
  std::map<std::string, Cursor, std::less<>> cursors;
  // Of the open transaction's first cursor WITH HOLD.
  std::optional<uint64_t> first_uncommitted_mark;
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
