#include "sql/session/portal.h"

#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "runtime/probe.h"
#include "sql/statements/row_buffer.h"

namespace hexad::sql {

void PortalSet::CloseAll() {
  CloseSuspendedSince(0);
  ++generation_;
}

bool PortalSet::IsSnapshotInUse() const {
  return std::ranges::any_of(
      suspended_portals_, [](const SessionPortal* portal) { return !portal->rows_->IsIsolatedFromLaterStatements(); });
}

void PortalSet::CloseSuspendedSince(uint64_t mark) {
  while (!suspended_portals_.empty() && suspended_portals_.back()->mark_ >= mark) {
    suspended_portals_.back()->SetState(SessionPortal::State::kClosed);
  }
}

void PortalSet::BufferSuspendedPortals(StatementClass statement_class) {
  for (SessionPortal* portal : suspended_portals_) {
    if (portal->is_buffered_) continue;
    // A schema change may drop the tree under a cursor.
    if (statement_class == StatementClass::kSchema || !portal->rows_->IsIsolatedFromLaterStatements()) {
      portal->BufferRows();
    }
  }
}

void SessionPortal::BindStatement(const std::shared_ptr<PreparedStatement>& statement) {
  SetState(State::kBound);
  generation_ = portals_.generation_;
  statement_ = statement;
  parameter_count_ = statement->GetParameterTypes().size();
  if (parameters_.size() < parameter_count_) parameters_.resize(parameter_count_);
}

void SessionPortal::SetState(State state) {
  if (std::exchange(state_, state) != State::kSuspended) return;
  std::erase(portals_.suspended_portals_, this);
  rows_.reset();
  plan_.reset();
}

void SessionPortal::SetRows(std::shared_ptr<const Plan> plan, std::unique_ptr<RowStream> rows) {
  state_ = State::kSuspended;
  mark_ = portals_.mark_;
  plan_ = std::move(plan);
  rows_ = std::move(rows);
  is_buffered_ = false;
  portals_.suspended_portals_.push_back(this);
}

uint64_t SessionPortal::SendRows(uint64_t row_limit) {
  uint64_t row_count = 0;
  for (; row_limit == 0 || row_count < row_limit; ++row_count) {
    const Row* row = rows_->ReadRow();
    if (row == nullptr) {
      SetState(State::kFinished);
      break;
    }
    context_.client.SendRow(*row);
  }
  return row_count;
}

void SessionPortal::BufferRows() {
  RecordProbe("sql.portal_buffered");
  auto buffer = std::make_unique<RowBuffer>(plan_->result_columns, context_,
                                            "the rest of a portal that is interleaved with other statements");
  context_.parameters = GetParameters();
  context_.transaction.ResumeStatement(context_.deadline);
  absl::Cleanup close_on_error = [this] { SetState(State::kClosed); };
  while (const Row* row = rows_->ReadRow()) buffer->AddRow(*row);
  std::move(close_on_error).Cancel();
  rows_ = std::move(buffer);
  is_buffered_ = true;
}

}  // namespace hexad::sql
