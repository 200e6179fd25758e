#include "sql/session/session_statement.h"

#include <algorithm>

#include "sql/statements/planner.h"

namespace hexad::sql {
namespace {

constexpr size_t kMaxScratchBytes = size_t{4} << 20;
constexpr size_t kMaxIdleUnnamedBytes = size_t{1} << 20;

// Leaves what describes the statement until it is planned again. A portal that is using the plan keeps it.
void DiscardPlan(SessionStatement& statement) {
  statement.counted_scratch_bytes = 0;
  // It may have joined a group since it was counted.
  if (statement.group != nullptr) return;
  const Plan& plan = *statement.plan;
  auto description = std::make_shared<PlanDescription>(plan.statement_class, plan.tag, plan.has_row_count);
  description->returns_rows = plan.returns_rows;
  description->is_lock_wait_forbidden = plan.is_lock_wait_forbidden;
  description->is_discarded = true;
  statement.plan = std::move(description);
}

}  // namespace

size_t SessionStatement::GetMemoryBytes() const {
  const size_t description_bytes =
      parameter_types.size() * sizeof(TypeId) + result_columns.size() * sizeof(ResultColumn);
  return description_bytes + (syntax == nullptr ? 0 : syntax->GetMemoryBytes() + plan->memory_bytes);
}

void StatementTrimmer::CountScratch(SessionStatement& statement, size_t scratch_bytes) {
  if (!IsDataStatement(*statement.syntax)) return;
  if (!statement.counted_hook.is_linked()) counted_statements_.push_back(statement);
  scratch_bytes_ += scratch_bytes - std::exchange(statement.counted_scratch_bytes, scratch_bytes);
  if (scratch_bytes_ <= kMaxScratchBytes) return;
  std::ranges::for_each(counted_statements_, DiscardPlan);
  counted_statements_.clear();
  scratch_bytes_ = 0;
}

void StatementTrimmer::RecordUnnamedStatement(SessionStatement& statement) {
  if (statement.syntax != nullptr && statement.GetMemoryBytes() > kMaxIdleUnnamedBytes) {
    large_unnamed_statements_.clear();
    large_unnamed_statements_.push_back(statement);
  }
}

void StatementTrimmer::TrimUnnamedStatement() {
  if (large_unnamed_statements_.empty()) return;
  SessionStatement& statement = large_unnamed_statements_.front();
  if (statement.syntax == nullptr) return;
  statement.unnamed_share.SetBytes(0);
  if (!IsDataStatement(*statement.syntax)) return;
  DiscardPlan(statement);
  statement.discarded_text = statement.syntax->GetQueryText();
  statement.syntax.reset();
}

}  // namespace hexad::sql
