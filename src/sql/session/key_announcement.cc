#include "sql/session/key_announcement.h"

#include "absl/cleanup/cleanup.h"
#include "sql/row_codec.h"

namespace hexad::sql {
namespace {

bool AnnounceKey(const Plan& plan, const Index& index, ExecutionContext& context, std::string& key) {
  key.clear();
  for (size_t position = 0; position < index.columns.size(); ++position) {
    const Expression* expression = plan.FindKeyExpression(index, position);
    // A function may have an effect, or suspend.
    if (expression == nullptr || ContainsKind(*expression, ExpressionKind::kFunction)) return false;
    AppendKeyColumn(expression->type.id, EvaluateExpression(*expression, {}, context), key);
  }
  if (key.empty()) return false;
  return plan.statement_class == StatementClass::kRead || plan.is_lock_wait_forbidden
             ? context.transaction.Prefetch(index.tree, key)
             : context.transaction.PrefetchForUpdate(index.tree, key);
}

}  // namespace

bool AnnounceKeys(const Plan& plan, std::span<const Value> parameters, bool is_in_transaction,
                  ExecutionContext& context) {
  // Only its capacity is reused.
  thread_local std::string spare_key;
  std::string key = std::move(spare_key);
  const absl::Cleanup return_key = [&key] {
    if (key.capacity() <= 2 * engine::kMaxKeyBytes) spare_key = std::move(key);
  };
  context.parameters = parameters;
  context.is_speculating = true;
  const absl::Cleanup end_speculation = [&context] { context.is_speculating = false; };
  size_t key_count = AnnounceKey(plan, plan.table->primary_key, context, key) ? 1 : 0;
  for (const Index& index : plan.table->indexes) {
    if (index.is_unique && AnnounceKey(plan, index, context, key)) ++key_count;
  }
  // The announced keys lead to the newest pages, which an earlier statement's snapshot may not be able to use.
  const bool has_snapshot = is_in_transaction && context.isolation == engine::Isolation::kRepeatableRead;
  return key_count > 0 && key_count == plan.independent_key_count && !has_snapshot;
}

}  // namespace hexad::sql
