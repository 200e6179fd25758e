#include <algorithm>

#include "sql/access/speculation.h"
#include "sql/binder/query_binder.h"
#include "sql/catalog/system_views.h"
#include "sql/executor/query_plan.h"
#include "sql/statements/planner.h"
#include "sql/statements/select_query.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

// Returns one scan for each aggregate, whose first row is the answer, or nothing unless indexes answer them all.
std::vector<ScanPlan> PlanExtremeScans(const Table& table, const std::optional<Expression>& filter,
                                       std::span<const Aggregate> aggregates, ExecutionContext& context) {
  constexpr Type kBoolean{TypeId::kBoolean};
  // Several scans could evaluate the filter twice for one row.
  if (filter && CallsVolatileFunction(*filter)) return {};
  std::vector<ScanPlan> scans;
  for (const Aggregate& aggregate : aggregates) {
    const std::optional<SortKey> order = FindExtremeOrder(aggregate);
    if (!order) return {};
    const Expression& argument = order->expression;
    Expression condition = MakeExpression(kNot, kBoolean, 0, MakeExpression(kIsNull, kBoolean, 0, argument));
    if (filter) condition = MakeExpression(kAnd, kBoolean, 0, *filter, std::move(condition));
    ScanRequest request{.filter = std::move(condition),
                        .columns = ColumnSet(table.columns.size()),
                        .order = {&*order, 1},
                        .is_limited = true};
    CollectColumns(argument, request.columns);
    if (!scans.emplace_back(table, std::move(request), context).path.is_ordered) return {};
  }
  return scans;
}

class SelectPlan final : public Plan {
 public:
  // Completes `query`, which has no scans yet. `key_outputs` is as for PlanSortInputs.
  SelectPlan(ExecutionContext& context, const Table& source, std::optional<Expression> filter, SelectQuery query,
             std::vector<ResultColumn> columns, std::span<const std::optional<size_t>> key_outputs = {})
      : Plan(query.locks_rows ? StatementClass::kLockingRead : StatementClass::kRead, "SELECT", /*has_row_count=*/true),
        context_(&context),
        query_(std::move(query)) {
    returns_rows = true;
    result_columns = std::move(columns);
    if (source.generate_rows == nullptr) table = &source;
    is_shareable = table != nullptr;

    ScanRequest request{.filter = std::move(filter),
                        .columns = ColumnSet(source.columns.size()),
                        .is_limited = query_.limit && query_.aggregates.empty(),
                        .locks_rows = query_.locks_rows,
                        .skips_locked_rows = query_.skips_locked_rows,
                        .excludes_references = query_.excludes_references};
    const auto add_expression = [&](Expression& expression) {
      FoldConstants(expression, context);
      CollectColumns(expression, request.columns);
    };
    std::ranges::for_each(query_.outputs, add_expression);
    for (Aggregate& aggregate : query_.aggregates) VisitAggregateInputs(aggregate, add_expression);
    std::ranges::for_each(query_.sort_keys, add_expression, &SortKey::expression);
    // DISTINCT evaluates a volatile output for every row, even if an index gives the order.
    const bool can_use_scan_order = query_.aggregates.empty() &&
                                    !(query_.is_distinct && std::ranges::any_of(query_.outputs, CallsVolatileFunction));
    if (can_use_scan_order) request.order = query_.sort_keys;

    query_.scans = PlanExtremeScans(source, request.filter, query_.aggregates, context);
    query_.has_scan_per_aggregate = !query_.scans.empty();
    if (query_.scans.empty()) query_.scans.emplace_back(source, std::move(request), context);
    if (can_use_scan_order && query_.scans.front().path.is_ordered) query_.sort_keys.clear();
    PlanSortInputs(query_, key_outputs);
    if (!query_.aggregates.empty()) query_.sort_keys.clear();
    independent_key_count = query_.scans.size() == 1 && query_.scans.front().ReadsOneKey() ? 1 : 0;
  }

  Outcome Execute() override {
    if (query_.scans.size() > 1 && !context_->has_loaded_first_pages &&
        context_->speculative_reader.ExpectsCacheMisses()) {
      LoadRequestedPages(*context_, [this] { RequestReads(); });
    }
    return {.rows = OpenSelectStream(query_, result_columns, *context_)};
  }

  void RequestReads() override {
    for (const std::optional<Expression>* count : {&query_.offset, &query_.limit}) {
      if (*count && CallsVolatileFunction(**count)) return;
    }
    if (requesting_scanners_.empty()) {
      requesting_scanners_.reserve(query_.scans.size());
      for (const ScanPlan& scan : query_.scans) requesting_scanners_.emplace_back(scan, *context_);
    }
    const std::optional<uint64_t> row_limit =
        GetScannedRowLimit(query_, EvaluateRowWindow(query_.offset, query_.limit, *context_));
    for (TableScanner& scanner : requesting_scanners_) scanner.RequestReads(row_limit);
  }

  [[nodiscard]] size_t GetBufferBytes() const override {
    size_t byte_count = 0;
    for (const TableScanner& scanner : requesting_scanners_) byte_count += scanner.GetBufferBytes();
    return byte_count;
  }

  void SetSession(const SessionState& session) override {
    context_ = &session.context;
    if (query_.spare_scanner != nullptr) query_.spare_scanner->SetContext(session.context);
    for (TableScanner& scanner : requesting_scanners_) scanner.SetContext(session.context);
  }

  [[nodiscard]] const Expression* FindKeyExpression(const Index& index, size_t position) const override {
    return query_.scans.front().FindKeyExpression(index, position);
  }

 private:
  ExecutionContext* context_;
  SelectQuery query_;
  // For RequestReads, one for each scan.
  std::vector<TableScanner> requesting_scanners_;
};

bool FitsSingleTablePlan(const BoundStatement& statement) {
  const Query& query = *statement.query;
  return statement.subqueries.empty() && statement.ctes.empty() &&
         (query.sources.empty() || (query.sources.size() == 1 && query.sources[0].kind == Source::Kind::kTable)) &&
         query.group_keys.empty() && query.is_grouped == !query.aggregates.empty() && !query.having &&
         query.windows.empty() && query.set_functions.empty() && !query.has_distinct_on && !query.includes_ties;
}

}  // namespace

std::unique_ptr<Plan> PlanSelect(Binder& binder, const ast::Node& select) {
  QueryBinder query_binder(binder);
  BoundStatement& statement = query_binder.BindStatement(select);
  if (!FitsSingleTablePlan(statement)) return PlanQuery(binder, statement);
  // The slots are those of the table's columns, from 0.
  Query& bound = *statement.query;
  SelectQuery query{.aggregates = std::move(bound.aggregates),
                    .is_distinct = !bound.distinct_outputs.empty(),
                    .locks_rows = bound.locks_rows,
                    .skips_locked_rows = bound.locks_rows && bound.sources[0].lock->skips_locked_rows,
                    .excludes_references = bound.locks_rows && bound.sources[0].lock->excludes_references,
                    .offset = std::move(bound.offset),
                    .limit = std::move(bound.limit)};
  std::vector<std::optional<size_t>> key_outputs;
  for (const auto& [output, is_descending, are_nulls_first] : bound.order) {
    query.sort_keys.push_back({binder.CopyExpression(bound.outputs[output]), is_descending, are_nulls_first});
    key_outputs.push_back(output < bound.columns.size() ? std::optional(output) : std::nullopt);
  }
  bound.outputs.resize(bound.columns.size());
  query.outputs = std::move(bound.outputs);
  const Table& table = bound.sources.empty() ? GetSingleRowTable() : *bound.sources[0].table;
  auto plan = std::make_unique<SelectPlan>(binder.GetContext(), table, std::move(bound.filter), std::move(query),
                                           std::move(bound.columns), key_outputs);
  plan->is_lock_wait_forbidden = statement.is_lock_wait_forbidden;
  return plan;
}

std::unique_ptr<Plan> PlanTableRead(ExecutionContext& context, const Table& table, std::span<const size_t> columns) {
  SelectQuery query;
  std::vector<ResultColumn> result_columns;
  for (const size_t column : columns) {
    query.outputs.push_back(MakeExpression(kColumn, table.columns[column].type, column));
    result_columns.push_back({table.columns[column].name, table.columns[column].type});
  }
  return std::make_unique<SelectPlan>(context, table, std::nullopt, std::move(query), std::move(result_columns));
}

}  // namespace hexad::sql
