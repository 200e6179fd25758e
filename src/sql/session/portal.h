// A bound statement, and the rows that it has yet to send.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "sql/session.h"
#include "sql/statements/plan.h"

namespace hexad::sql {

class SessionPortal;

// What the portals of one session have to know about its transactions. Its session's fiber owns it.
class PortalSet {
 public:
  // Suspended portals hold cursors, so the first of these precedes each statement, and the second a transaction's end.

  // Another statement is about to begin. Each suspended portal that it could affect reads its remaining rows into
  // memory now. An error there closes that portal, and fails the new statement.
  void OnStatementBegin(StatementClass statement_class) {
    if (!suspended_portals_.empty()) BufferSuspendedPortals(statement_class);
  }
  void CloseAll();

  // Whether a suspended portal may still read at the current statement's snapshot.
  [[nodiscard]] bool IsSnapshotInUse() const;

  // Returns a mark for CloseSuspendedSince.
  uint64_t CreateMark() { return ++mark_; }
  void CloseSuspendedSince(uint64_t mark);

 private:
  friend SessionPortal;

  void BufferSuspendedPortals(StatementClass statement_class);

  uint64_t generation_ = 0;
  uint64_t mark_ = 0;
  std::vector<SessionPortal*> suspended_portals_;
};

// Its session's fiber owns it.
class SessionPortal final : public Portal {
 public:
  enum class State { kClosed, kBound, kSuspended, kFinished };

  SessionPortal(PortalSet& portals, ExecutionContext& context) : portals_(portals), context_(context) {}
  SessionPortal(const SessionPortal&) = delete;
  SessionPortal& operator=(const SessionPortal&) = delete;
  ~SessionPortal() override { SetState(State::kClosed); }

  std::span<Value> GetParameters() override { return std::span(parameters_).first(parameter_count_); }
  [[nodiscard]] bool IsOpen() const override { return state_ != State::kClosed && generation_ == portals_.generation_; }

  void BindStatement(const std::shared_ptr<PreparedStatement>& statement);
  [[nodiscard]] PreparedStatement& GetStatement() const { return *statement_; }

  [[nodiscard]] State GetState() const { return state_; }
  // For any state but kSuspended. Discards the unsent rows.
  void SetState(State state);

  // Takes over the rows of an execution of `plan`, and becomes suspended.
  void SetRows(std::shared_ptr<const Plan> plan, std::unique_ptr<RowStream> rows);
  // Sends at most `row_limit` rows, or all if that is 0, and returns their number. Finishes if there were fewer.
  uint64_t SendRows(uint64_t row_limit);

 private:
  friend PortalSet;

  void BufferRows();

  PortalSet& portals_;
  ExecutionContext& context_;
  State state_ = State::kClosed;
  uint64_t generation_ = 0;
  std::shared_ptr<PreparedStatement> statement_;
  // Never shrinks, so that its strings keep their capacity.
  Row parameters_;
  size_t parameter_count_ = 0;

  // While suspended. The statement may be planned again meanwhile, but `rows_` refers to `plan_`.
  uint64_t mark_ = 0;
  std::shared_ptr<const Plan> plan_;
  std::unique_ptr<RowStream> rows_;
  bool is_buffered_ = false;
};

}  // namespace hexad::sql
