// The part of QueryBinder for GROUP BY.
#include <algorithm>

#include "sql/binder/query_binder.h"
#include "sql/expression/view_analysis.h"
#include "sql/limits.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

// Rewrites the clauses that follow grouping, so that they read only what has one value in each group.
class GroupRewriter {
 public:
  GroupRewriter(const Query& query, const Scope& scope, ViewAnalysis* view_analysis)
      : query_(query), scope_(scope), view_analysis_(view_analysis) {}

  void Rewrite(Expression& expression) const {
    if (expression.kind == kColumn) return CheckGrouped(expression.detail);
    for (size_t index = 0; index < query_.group_keys.size(); ++index) {
      if (expression.kind == kConstant || !AreExpressionsEqual(expression, query_.group_keys[index])) continue;
      expression = MakeExpression(kComputedColumn, expression.type, query_.group_key_slots[index]);
      return;
    }
    for (Expression& operand : expression.operands) Rewrite(operand);
  }

 private:
  [[nodiscard]] bool IsKey(Slot slot) const { return std::ranges::count(query_.group_key_slots, slot) > 0; }

  // A primary key determines the other columns of its table.
  void CheckGrouped(Slot slot) const {
    if (IsKey(slot)) return;
    std::string name;
    for (const ScopeEntry& entry : scope_.entries) {
      const SlotRange slots{entry.first_slot, entry.values.empty() ? entry.table->columns.size() : 0};
      if (!slots.Contains(slot)) continue;
      const auto is_key = [&](size_t column) { return IsKey(slots[column]); };
      if (entry.source != nullptr && entry.source->HasPrimaryKey() &&
          std::ranges::all_of(entry.source->primary_key.columns, is_key)) {
        if (view_analysis_ != nullptr) view_analysis_->grouped_tables.insert(entry.first_slot);
        return;
      }
      name = fmt::format(R"("{}.{}" )", entry.name, entry.table->columns[slot - slots.first].name);
    }
    throw Error(sql_state::kGroupingError,
                "column {}must appear in the GROUP BY clause or be used in an aggregate function", name);
  }

  const Query& query_;
  const Scope& scope_;
  ViewAnalysis* const view_analysis_;
};

}  // namespace

void QueryBinder::BindGroupKeys(ast::List keys, Query& query) {
  for (const ast::Node* node : keys) {
    if (node->node_case == HEXAD_AST_KIND(GROUPING_SET)) {
      RejectFeatureIf(node->grouping_set->kind != PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_EMPTY,
                      "ROLLUP, CUBE or GROUPING SETS");
      continue;
    }
    if (node->node_case == HEXAD_AST_KIND(ROW_EXPR)) {
      BindGroupKeys(HEXAD_AST_LIST(*node->row_expr, args), query);
      continue;
    }
    if (query.group_keys.size() == kMaxResultColumns) {
      throw Error(sql_state::kTooManyColumns, "GROUP BY can have at most {} entries", kMaxResultColumns);
    }
    const std::optional<size_t> output = FindNamedOutput(*node, query, "GROUP BY");
    if (output) ResolveOutput(query, *output);
    Expression key =
        output ? binder_.CopyExpression(query.outputs[*output]) : binder_.ResolveUnknown(binder_.BindExpression(*node));
    if (const size_t index = HasSideEffects(key) ? FindSameOutput(key, query) : SIZE_MAX; index < query.outputs.size())
      key = binder_.CopyExpression(query.outputs[index]);
    CheckComparable(key.type);
    if (ContainsKind(key, kAggregate)) {
      throw Error(sql_state::kGroupingError, "aggregate functions are not allowed in GROUP BY");
    }
    RejectFeatureIf(ContainsKind(key, kComputedColumn), "a window or set-returning function in GROUP BY");
    query.group_key_slots.push_back(key.kind == kColumn ? key.detail : binder_.AllocateSlot(key.type.id));
    query.group_keys.push_back(std::move(key));
  }
}

void QueryBinder::BindToGroups(Query& query) {
  const GroupRewriter rewriter(query, GetScope(), binder_.view_analysis_);
  VisitExpressionsAfterGrouping(query, [&](Expression& expression) {
    binder_.GetContext().transaction.CheckForInterrupt();
    rewriter.Rewrite(expression);
  });
}

void VisitExpressionsAfterGrouping(Query& query, absl::FunctionRef<void(Expression&)> visit) {
  std::ranges::for_each(query.outputs, visit);
  if (query.having) visit(*query.having);
  for (WindowCall& window : query.windows) {
    VisitAggregateInputs(window.function, visit);
    std::ranges::for_each(window.partition_keys, visit);
    std::ranges::for_each(window.order, visit, &SortKey::expression);
  }
  for (SetFunction& function : query.set_functions) std::ranges::for_each(function.call.operands, visit);
}

}  // namespace hexad::sql
