// A bound statement, and the rows that it has yet to send.
#pragma once

#include <algorithm>
#include <array>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <memory>
#include <string_view>

#include "runtime/working_set.h"
#include "sql/session.h"
#include "sql/session/session_statement.h"
#include "sql/statements/plan.h"

namespace hexad::sql {

class PortalSet;

// Its session's fiber owns it.
class SessionPortal final
    : public Portal,
      public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  enum class State {
    kClosed,
    kBound,
    // A SELECT that has its plan and its view, and has not been executed.
    kOpened,
    kSuspended,
    kFinished,
    // It exists, but cannot be executed.
    kFailed,
  };

  // Charges the caller's copy of `name` until the portal is destroyed. Throws 53200.
  SessionPortal(PortalSet& portals, ExecutionContext& context, RetainedMemory& memory, std::string_view name);
  SessionPortal(const SessionPortal&) = delete;
  SessionPortal& operator=(const SessionPortal&) = delete;

  std::span<Value> GetParameters() override { return std::span(parameters_).first(parameter_count_); }
  // Leaves the portal without parameters. The values keep their addresses, and `target` gives its capacity in return.
  void MoveParameters(Row& target) {
    parameters_.swap(target);
    parameter_count_ = 0;
  }
  [[nodiscard]] bool IsOpen() const override { return state_ != State::kClosed; }

  void BindStatement(const StatementPointer& statement);
  // This object and its first parameters, to be prefetched.
  [[nodiscard]] std::array<std::string_view, 2> GetWorkingSet() const {
    constexpr size_t kMaxParameterCount = 16;
    return {GetObjectBytes(*this),
            {reinterpret_cast<const char*>(parameters_.data()),
             sizeof(Value) * std::min(parameters_.size(), kMaxParameterCount)}};
  }
  // Null once the portal is closed.
  [[nodiscard]] const SessionStatementPointer& GetStatement() const { return statement_; }
  // Counts what a named portal holds now as retained memory. Throws 53200.
  void ChargeMemory() {
    if (is_named_) memory_share_.SetBytes(GetRetainedBytes(), statement_->IsTransactionExit());
  }

  [[nodiscard]] State GetState() const { return state_; }
  // For kClosed, kFinished and kFailed. Discards the unsent rows and the view. A closed portal stays closed.
  void EndExecution(State state);

  // Saves the view of the current statement, which is an execution of `plan`, and becomes opened. `has_source` says
  // that it reads a table or a system view. Throws XX000 if the plan writes.
  void Open(PlanLease plan, bool has_source);
  // Null if the remaining rows depend on no view.
  [[nodiscard]] const engine::ReadView* GetView() const { return view_.get(); }
  // Starts the execution of an opened portal, whose view has been restored.
  void StartExecution();
  // Takes over the rows of an execution of `plan`, and becomes suspended.
  void SetRows(PlanLease plan, std::unique_ptr<RowStream> rows);
  // Unless it is null, it gets the rows instead of the client.
  void SetRowReceiver(std::function<void(const Row&)> receiver) { receive_row_ = std::move(receiver); }
  // Sends at most `row_limit` rows, or all if that is 0, and returns their number. Finishes if there were fewer.
  uint64_t SendRows(uint64_t row_limit);

 private:
  friend PortalSet;

  [[nodiscard]] size_t GetParameterBytes() const;
  [[nodiscard]] size_t GetRetainedBytes() const;

  PortalSet& portals_;
  ExecutionContext& context_;
  const bool is_named_;
  State state_ = State::kClosed;
  // The set's mark at Bind.
  uint64_t mark_ = 0;
  SessionStatementPointer statement_;
  // Shrinks only if it is large, so that its strings keep their capacity.
  Row parameters_;
  size_t parameter_count_ = 0;
  RetainedMemory::Share memory_share_;
  RetainedMemory::Share name_share_;
  // Of the intermediate results and the rows that the execution has computed.
  size_t expression_bytes_ = 0;
  size_t row_bytes_ = 0;

  // While opened or suspended. The statement may be planned again meanwhile, but `rows_` refers to `plan_`.
  PlanLease plan_;
  // Null until the statement's share no longer covers `plan_`. All portals of that plan have the same one.
  std::shared_ptr<RetainedMemory::Share> plan_share_;
  std::unique_ptr<engine::ReadView> view_;
  // While opened, for a plan that reads a system view.
  std::shared_ptr<const Catalog> catalog_;
  std::unique_ptr<RowStream> rows_;
  std::function<void(const Row&)> receive_row_;
};

// The portals of one session that are not closed. They hold cursors and snapshots, so they are closed or failed before
// the end of their transaction or savepoint. Its session's fiber owns it.
class PortalSet {
 public:
  // Returns a mark that covers the portals that are bound from now on. The mark 0 covers all.
  uint64_t CreateMark() { return ++mark_; }
  void CloseSince(uint64_t mark);
  void FailSince(uint64_t mark);
  void CloseAll() { CloseSince(0); }
  // Closes the opened and the suspended portals.
  void CloseStarted();

  // Charges the plan that the portals of `statement` keep when it gets a new one. Throws 53200.
  void ChargeReplacedPlan(const SessionStatement& statement, RetainedMemory& memory);

  // Whether a portal has yet to lock rows of the table.
  [[nodiscard]] bool HasLockingPortal(Oid table_oid) const;

 private:
  friend SessionPortal;

  // The portals of one plan share its intermediate results, so one may free what another was charged for.
  void ReleaseExpressionBytes(const Plan* plan, size_t byte_count);

  uint64_t mark_ = 0;
  // In the order of their Bind, and so of their marks.
  boost::intrusive::list<SessionPortal, boost::intrusive::constant_time_size<false>> portals_;
};

}  // namespace hexad::sql
