#include "sql/session/portal.h"

#include <algorithm>

#include "absl/cleanup/cleanup.h"

namespace hexad::sql {
namespace {

constexpr size_t kMaxReusedParameterBytes = 4096;
// The limit on the number of portals bounds shorter names.
constexpr size_t kMaxUnchargedNameBytes = 256;

}  // namespace

void PortalSet::CloseSince(uint64_t mark) {
  while (!portals_.empty() && portals_.back().mark_ >= mark)
    portals_.back().EndExecution(SessionPortal::State::kClosed);
}

void PortalSet::CloseStarted() {
  for (auto entry = portals_.begin(); entry != portals_.end();) {
    SessionPortal& portal = *entry++;
    if (portal.plan_.GetPlan() != nullptr) portal.EndExecution(SessionPortal::State::kClosed);
  }
}

void PortalSet::FailSince(uint64_t mark) {
  for (SessionPortal& portal : portals_) {
    if (portal.mark_ >= mark) portal.EndExecution(SessionPortal::State::kFailed);
  }
}

void PortalSet::ChargeReplacedPlan(const SessionStatement& statement, RetainedMemory& memory) {
  std::shared_ptr<RetainedMemory::Share> share;
  for (SessionPortal& portal : portals_) {
    if (portal.statement_.get() != &statement || portal.plan_.GetPlan() == nullptr || portal.plan_.IsShared() ||
        portal.plan_share_ != nullptr)
      continue;
    if (share == nullptr) {
      share = std::make_shared<RetainedMemory::Share>(memory);
      share->SetBytes(portal.plan_->memory_bytes);
    }
    portal.plan_share_ = share;
  }
}

bool PortalSet::HasLockingPortal(Oid table_oid) const {
  return std::any_of(portals_.begin(), portals_.end(), [table_oid](const SessionPortal& portal) {
    const Plan* const plan = portal.plan_.GetPlan();
    if (plan == nullptr || plan->statement_class != StatementClass::kLockingRead) return false;
    const auto is_table = [table_oid](const TableUse& use) { return use.table->oid == table_oid; };
    return plan->table != nullptr ? plan->table->oid == table_oid : std::ranges::any_of(plan->table_uses, is_table);
  });
}

void PortalSet::ReleaseExpressionBytes(const Plan* plan, size_t byte_count) {
  for (SessionPortal& portal : portals_) {
    if (portal.plan_.GetPlan() != plan) continue;
    const size_t released_bytes = std::min(byte_count, portal.expression_bytes_);
    portal.expression_bytes_ -= released_bytes;
    byte_count -= released_bytes;
  }
}

SessionPortal::SessionPortal(PortalSet& portals, ExecutionContext& context, RetainedMemory& memory,
                             std::string_view name)
    : portals_(portals), context_(context), is_named_(!name.empty()), memory_share_(memory), name_share_(memory) {
  if (name.size() > kMaxUnchargedNameBytes) name_share_.SetBytes(name.size());
}

void SessionPortal::BindStatement(const StatementPointer& statement) {
  EndExecution(State::kClosed);
  state_ = State::kBound;
  mark_ = portals_.mark_;
  portals_.portals_.push_back(*this);
  statement_ = boost::static_pointer_cast<SessionStatement>(statement);
  parameter_count_ = statement_->parameter_types.size();
  if (parameters_.size() < parameter_count_) parameters_.resize(parameter_count_);
}

void SessionPortal::EndExecution(State state) {
  if (state_ == State::kClosed) return;
  const bool was_executable = std::exchange(state_, state) != State::kFinished;
  if (plan_.GetPlan() != nullptr) {
    rows_.reset();
    catalog_.reset();
    view_.reset();
    if (plan_.IsShared()) plan_->expression_bytes += expression_bytes_;
    plan_.Release();
    plan_share_.reset();
  }
  if (was_executable && GetParameterBytes() > kMaxReusedParameterBytes) {
    parameters_ = Row();
    parameter_count_ = 0;
  }
  expression_bytes_ = row_bytes_ = 0;
  if (state == State::kClosed) {
    memory_share_.SetBytes(0);
    statement_.reset();
    unlink();
  } else if (is_named_) {
    memory_share_.SetBytes(std::min(memory_share_.GetBytes(), GetRetainedBytes()));
  }
}

size_t SessionPortal::GetParameterBytes() const {
  return parameters_.size() * sizeof(Value) + GetAllocatedStringBytes(parameters_);
}

size_t SessionPortal::GetRetainedBytes() const {
  // A named statement has its own share.
  const size_t statement_bytes = statement_->memory_share.GetBytes() == 0 ? statement_->GetMemoryBytes() : 0;
  const size_t stream_bytes = rows_ == nullptr ? 0 : rows_->GetBufferBytes();
  // Each portal leases a plan of its own.
  const size_t plan_bytes = plan_.IsShared() ? plan_->memory_bytes : 0;
  return statement_bytes + plan_bytes + GetParameterBytes() + expression_bytes_ + row_bytes_ + stream_bytes;
}

void SessionPortal::Open(PlanLease plan, bool has_source) {
  if (plan->statement_class == StatementClass::kWrite) {
    throw Error(sql_state::kInternalError, "a portal that writes was opened before its execution");
  }
  plan_ = std::move(plan);
  if (plan_->UsesTables()) {
    view_ = context_.transaction.SaveReadView();
  } else if (has_source) {
    catalog_ = context_.catalog.GetWholeForListing();
  }
  state_ = State::kOpened;
}

void SessionPortal::StartExecution() {
  context_.has_loaded_first_pages = false;
  context_.portal_catalog = catalog_;
  const absl::Cleanup use_current_catalog = [this] { context_.portal_catalog = nullptr; };
  rows_ = plan_->Execute().rows;
  catalog_.reset();
  state_ = State::kSuspended;
}

void SessionPortal::SetRows(PlanLease plan, std::unique_ptr<RowStream> rows) {
  state_ = State::kSuspended;
  plan_ = std::move(plan);
  rows_ = std::move(rows);
}

uint64_t SessionPortal::SendRows(uint64_t row_limit) {
  const absl::Cleanup release_freed_bytes = [this, plan = plan_.GetPlan()] {
    if (context_.freed_expression_bytes > 0) portals_.ReleaseExpressionBytes(plan, context_.freed_expression_bytes);
  };
  uint64_t row_count = 0;
  for (; row_limit == 0 || row_count < row_limit; ++row_count) {
    const Row* row = rows_->ReadRow();
    if (row == nullptr) {
      EndExecution(State::kFinished);
      return row_count;
    }
    receive_row_ ? receive_row_(*row) : context_.client.SendRow(*row);
    if (is_named_) row_bytes_ = std::max(row_bytes_, GetAllocatedStringBytes(*row));
  }
  expression_bytes_ += context_.expression_bytes;
  if (view_ == nullptr && plan_->UsesTables() && !rows_->IsIsolatedFromLaterStatements()) {
    view_ = context_.transaction.SaveReadView();
  }
  return row_count;
}

}  // namespace hexad::sql
