#include <algorithm>

#include "sql/access/speculation.h"
#include "sql/catalog/system_views.h"
#include "sql/functions/registry.h"
#include "sql/limits.h"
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
    const std::string_view name = GetFunction(aggregate.call.detail).name;
    const bool is_max = name == "max";
    if ((!is_max && name != "min") || aggregate.filter || !aggregate.order.empty()) return {};
    const Expression& argument = aggregate.call.operands[0];
    if (argument.kind != kColumn) return {};
    const SortKey order{argument, is_max, is_max};
    Expression condition = MakeExpression(kNot, kBoolean, 0, MakeExpression(kIsNull, kBoolean, 0, argument));
    if (filter) condition = MakeExpression(kAnd, kBoolean, 0, *filter, std::move(condition));
    ScanRequest request{.filter = std::move(condition),
                        .columns = ColumnSet(table.columns.size()),
                        .order = {&order, 1},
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
        context_(context),
        query_(std::move(query)) {
    returns_rows = true;
    result_columns = std::move(columns);
    if (source.generate_rows == nullptr) table = &source;

    ScanRequest request{.filter = std::move(filter),
                        .columns = ColumnSet(source.columns.size()),
                        .is_limited = query_.limit && query_.aggregates.empty(),
                        .locks_rows = query_.locks_rows,
                        .skips_locked_rows = query_.skips_locked_rows};
    const auto add_expression = [&](Expression& expression) {
      FoldConstants(expression, context);
      CollectColumns(expression, request.columns);
    };
    std::ranges::for_each(query_.outputs, add_expression);
    for (Aggregate& aggregate : query_.aggregates) {
      std::ranges::for_each(aggregate.call.operands, add_expression);
      std::ranges::for_each(aggregate.order, add_expression, &SortKey::expression);
      if (aggregate.filter) add_expression(*aggregate.filter);
    }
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
    if (query_.scans.size() > 1 && !context_.has_loaded_first_pages &&
        context_.speculative_reader.ExpectsCacheMisses()) {
      LoadRequestedPages(context_, [this] { RequestReads(); });
    }
    return {.rows = OpenSelectStream(query_, result_columns, context_)};
  }

  void RequestReads() override {
    for (const std::optional<Expression>* count : {&query_.offset, &query_.limit}) {
      if (*count && CallsVolatileFunction(**count)) return;
    }
    if (requesting_scanners_.empty()) {
      requesting_scanners_.reserve(query_.scans.size());
      for (const ScanPlan& scan : query_.scans) requesting_scanners_.emplace_back(scan, context_);
    }
    const std::optional<uint64_t> row_limit = GetScannedRowLimit(query_, EvaluateRowWindow(query_, context_));
    for (TableScanner& scanner : requesting_scanners_) scanner.RequestReads(row_limit);
  }

  [[nodiscard]] size_t GetBufferBytes() const override {
    size_t byte_count = 0;
    for (const TableScanner& scanner : requesting_scanners_) byte_count += scanner.GetBufferBytes();
    return byte_count;
  }

  [[nodiscard]] const Expression* FindKeyExpression(const Index& index, size_t position) const override {
    return query_.scans.front().FindKeyExpression(index, position);
  }

 private:
  ExecutionContext& context_;
  SelectQuery query_;
  // For RequestReads, one for each scan.
  std::vector<TableScanner> requesting_scanners_;
};

void RejectUnsupportedClauses(const ast::Select& select) {
  RejectFeatureIf(select.op != PG_QUERY__SET_OPERATION__SETOP_NONE, "UNION, INTERSECT or EXCEPT");
  RejectFeatureIf(select.with_clause != nullptr, "WITH");
  RejectFeatureIf(select.into_clause != nullptr, "SELECT INTO");
  RejectFeatureIf(select.n_values_lists > 0, "VALUES outside INSERT");
  RejectFeatureIf(select.n_from_clause > 1, "a join (several tables in FROM)");
  RejectFeatureIf(select.n_group_clause > 0, "GROUP BY");
  RejectFeatureIf(select.having_clause != nullptr, "HAVING");
  RejectFeatureIf(select.n_window_clause > 0, "WINDOW");
  RejectFeatureIf(select.limit_option == PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_WITH_TIES, "WITH TIES");
  // Plain DISTINCT is a list of one empty node.
  RejectFeatureIf(select.n_distinct_clause > 0 && select.distinct_clause[0]->node_case != PG_QUERY__NODE__NODE__NOT_SET,
                  "DISTINCT ON");
  RejectFeatureIf(select.n_locking_clause > 1, "more than one locking clause");
}

const Table& BindSource(Binder& binder, const ast::Select& select) {
  if (select.n_from_clause == 0) return GetSingleRowTable();
  const ast::Node& source = *select.from_clause[0];
  if (source.node_case != HEXAD_AST_KIND(RANGE_VAR)) RejectNode(source);
  const Table& table = binder.ResolveRelation(*source.range_var);
  binder.AddToScope(table, *source.range_var);
  return table;
}

// An ORDER BY item may be the position or the name of an output column.
const Expression* FindSortedOutput(Binder& binder, const ast::Node& node, const OutputList& outputs) {
  if (node.node_case == HEXAD_AST_KIND(A_CONST)) {
    const Expression position = binder.BindExpression(node);
    if (position.type.id != TypeId::kInt4) throw Error(sql_state::kSyntaxError, "non-integer constant in ORDER BY");
    const int64_t number = std::get<int64_t>(position.value);
    if (number >= 1 && number <= std::ssize(outputs.columns)) return &outputs.expressions[number - 1];
    throw Error(sql_state::kInvalidColumnReference, "ORDER BY position {} is not in select list", number);
  }
  if (node.node_case != HEXAD_AST_KIND(COLUMN_REF) || node.column_ref->n_fields != 1) return nullptr;
  const std::string_view name = GetNames(HEXAD_AST_LIST(*node.column_ref, fields))[0];
  const Expression* match = nullptr;
  for (size_t index = 0; index < outputs.columns.size(); ++index) {
    if (outputs.columns[index].name != name) continue;
    if (match != nullptr && !AreExpressionsEqual(*match, outputs.expressions[index])) {
      throw Error(sql_state::kAmbiguousColumn, R"(ORDER BY "{}" is ambiguous)", name);
    }
    if (match == nullptr) match = &outputs.expressions[index];
  }
  return match;
}

// Appends to `key_outputs`, for each key, the index of the output that it names or equals.
std::vector<SortKey> BindSortKeys(Binder& binder, const ast::Select& select, const OutputList& outputs,
                                  std::vector<std::optional<size_t>>& key_outputs) {
  if (select.n_sort_clause > kMaxResultColumns) {
    throw Error(sql_state::kTooManyColumns, "ORDER BY can have at most {} entries", kMaxResultColumns);
  }
  std::vector<SortKey> keys;
  for (const ast::Node* node : HEXAD_AST_LIST(select, sort_clause)) {
    const ast::SortBy& item = *node->sort_by;
    const Expression* output = FindSortedOutput(binder, *item.node, outputs);
    const SortKey& key = keys.emplace_back(binder.MakeSortKey(
        output != nullptr ? binder.CopyExpression(*output) : binder.BindExpression(*item.node), item));
    const auto is_key = [&key](const Expression& other) { return AreExpressionsEqual(key.expression, other); };
    const size_t output_index = output != nullptr
                                    ? output - outputs.expressions.data()
                                    : std::ranges::find_if(outputs.expressions, is_key) - outputs.expressions.begin();
    const bool is_output = output_index < outputs.expressions.size();
    key_outputs.push_back(is_output ? std::optional(output_index) : std::nullopt);
    if (select.n_distinct_clause > 0 && !is_output) {
      throw Error(sql_state::kInvalidColumnReference,
                  "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
  }
  return keys;
}

std::optional<Expression> BindRowCount(Binder& binder, const ast::Node* node, std::string_view clause) {
  if (node == nullptr) return std::nullopt;
  Expression count = binder.CoerceArgument(binder.BindExpression(*node), TypeId::kInt8, clause);
  if (ContainsKind(count, kColumn)) {
    throw Error(sql_state::kInvalidColumnReference, "argument of {} must not contain variables", clause);
  }
  return count;
}

void CheckLockingClause(const PgQuery__LockingClause& clause, const SelectQuery& query) {
  RejectFeatureIf(clause.strength != PG_QUERY__LOCK_CLAUSE_STRENGTH__LCS_FORUPDATE &&
                      clause.strength != PG_QUERY__LOCK_CLAUSE_STRENGTH__LCS_FORNOKEYUPDATE,
                  "FOR SHARE or FOR KEY SHARE");
  RejectFeatureIf(query.is_distinct, "FOR UPDATE with DISTINCT");
  RejectFeatureIf(!query.aggregates.empty(), "FOR UPDATE with aggregate functions");
}

void CheckNoUngroupedColumn(const Expression& expression) {
  if (ContainsKind(expression, kColumn)) {
    throw Error(sql_state::kGroupingError,
                "in a query with aggregates, a column must be used in an aggregate function");
  }
}

}  // namespace

std::unique_ptr<Plan> PlanSelect(Binder& binder, const ast::Select& select) {
  RejectUnsupportedClauses(select);
  const Table& table = BindSource(binder, select);
  SelectQuery query{.is_distinct = select.n_distinct_clause > 0};

  // The order of the clauses is PostgreSQL's, which decides the parameter types and which error comes first.
  binder.SetAggregateList(&query.aggregates);
  OutputList outputs = binder.BindOutputs(HEXAD_AST_LIST(select, target_list));
  binder.SetAggregateList(nullptr);
  std::optional<Expression> filter = binder.BindCondition(select.where_clause, "WHERE");
  binder.SetAggregateList(&query.aggregates);
  binder.ShareVolatileAggregates();
  std::vector<std::optional<size_t>> key_outputs;
  query.sort_keys = BindSortKeys(binder, select, outputs, key_outputs);
  binder.SetAggregateList(nullptr);
  query.offset = BindRowCount(binder, select.limit_offset, "OFFSET");
  query.limit = BindRowCount(binder, select.limit_count, "LIMIT");
  query.outputs = std::move(outputs.expressions);
  if (query.is_distinct) std::ranges::for_each(query.outputs, CheckComparable, &Expression::type);

  const PgQuery__LockingClause* locking =
      select.n_locking_clause > 0 ? select.locking_clause[0]->locking_clause : nullptr;
  if (locking != nullptr) {
    CheckLockingClause(*locking, query);
    for (const ast::Node* node : HEXAD_AST_LIST(*locking, locked_rels)) binder.CheckInScope(node->range_var->relname);
    query.locks_rows = table.generate_rows == nullptr;
    query.skips_locked_rows = locking->wait_policy == PG_QUERY__LOCK_WAIT_POLICY__LockWaitSkip;
  }
  if (!query.aggregates.empty()) {
    std::ranges::for_each(query.outputs, CheckNoUngroupedColumn);
    std::ranges::for_each(query.sort_keys, CheckNoUngroupedColumn, &SortKey::expression);
  }

  auto plan = std::make_unique<SelectPlan>(binder.GetContext(), table, std::move(filter), std::move(query),
                                           std::move(outputs.columns), key_outputs);
  plan->is_lock_wait_forbidden =
      locking != nullptr && locking->wait_policy == PG_QUERY__LOCK_WAIT_POLICY__LockWaitError;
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
