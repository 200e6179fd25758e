// The part of QueryBinder for a SELECT's list, ORDER BY, DISTINCT and LIMIT.
#include "sql/binder/query_binder.h"

#include <algorithm>

#include "sql/limits.h"

namespace hexad::sql {

using enum ExpressionKind;

QueryBinder::Level::Level(QueryBinder& owner, Captures* captures)
    : owner_(owner),
      scope_{.parent = owner.binder_.scope_, .captures = captures, .query = query_.get()},
      visible_cte_count_(owner.visible_ctes_.size()),
      side_effect_count_(owner.side_effect_count_),
      outer_windows_(owner.windows_) {
  owner.stack_guard_.CheckDepth();
  owner.CountRelation();
  owner.windows_ = {};
  owner.binder_.scope_ = &scope_;
}

QueryBinder::Level::~Level() {
  owner_.binder_.scope_ = scope_.parent;
  owner_.visible_ctes_.resize(visible_cte_count_);
  owner_.windows_ = outer_windows_;
  std::erase_if(owner_.shared_subqueries_,
                [this](const SharedSubquery& shared) { return shared.query == scope_.query; });
}

std::unique_ptr<Query> QueryBinder::Level::TakeQuery() {
  query_->has_side_effects = owner_.side_effect_count_ > side_effect_count_;
  return std::move(query_);
}

void QueryBinder::CountRelation() {
  if (++relation_count_ > kMaxQueryRelations) {
    throw Error(sql_state::kStatementTooComplex, "statement exceeds the limit of {} queries and FROM items",
                kMaxQueryRelations);
  }
}

SlotRange QueryBinder::AllocateSlots(std::span<const ResultColumn> columns) {
  const SlotRange slots{static_cast<Slot>(binder_.slot_types_.size()), columns.size()};
  for (const ResultColumn& column : columns) binder_.AllocateSlot(column.type.id);
  return slots;
}

BoundStatement& QueryBinder::BindStatement(const ast::Node& node) {
  statement_.query = BindQuery(node);
  RejectFeatureIf(statement_.is_lock_wait_forbidden && (has_waiting_lock_ || statement_.writes_rows),
                  "NOWAIT in a statement that also writes or waits for locks");
  return statement_;
}

std::unique_ptr<Query> QueryBinder::BindQuery(const ast::Node& node, Captures* captures) {
  if (node.node_case != HEXAD_AST_KIND(SELECT_STMT)) return BindWrite(node);
  return BindSelect(*node.select_stmt, captures, /*converts_outputs=*/false);
}

// The order of the clauses is PostgreSQL's, which decides the parameter types and which error comes first.
std::unique_ptr<Query> QueryBinder::BindSelect(const ast::Select& select, Captures* captures, bool converts_outputs) {
  RejectFeatureIf(select.into_clause != nullptr, "SELECT INTO");
  const auto definition = std::exchange(recursive_definition_, std::nullopt);
  Level level(*this, captures);
  GetScope().allows_row_outputs = std::exchange(allows_row_outputs_, false) &&
                                  select.n_sort_clause + select.n_group_clause + select.n_distinct_clause == 0;
  Query& query = level.GetQuery();
  BindWith(select.with_clause, query);
  const bool is_set_operation = select.op != PG_QUERY__SET_OPERATION__SETOP_NONE;
  if (is_set_operation || select.n_values_lists > 0) {
    RejectFeatureIf(select.n_locking_clause > 0, "FOR UPDATE with VALUES, UNION, INTERSECT or EXCEPT");
    std::vector<ResultColumn> columns;
    recursive_definition_ = is_set_operation ? definition : std::nullopt;
    Source source = is_set_operation ? BindSetOperation(select, columns)
                                     : BindValues(HEXAD_AST_LIST(select, values_lists), columns);
    AddEntry({.table = &DescribeColumns(columns, {}, ""), .first_slot = source.slots.first});
    SelectAllColumns(std::move(source), std::move(columns), query);
    BindOrder(select, query);
    RejectFeatureIf(is_set_operation && query.outputs.size() > query.columns.size(),
                    "an expression in the ORDER BY of a UNION, INTERSECT or EXCEPT");
    BindLimits(select, query);
  } else {
    BindFrom(HEXAD_AST_LIST(select, from_clause), query);
    BindSelectList(select, query, converts_outputs);
  }
  return level.TakeQuery();
}

void QueryBinder::BindSelectList(const ast::Select& select, Query& query, bool converts_outputs) {
  Scope& scope = GetScope();
  windows_ = HEXAD_AST_LIST(select, window_clause);
  const ClauseRules output_rules{&query.aggregates, /*allows_windows=*/true, /*allows_set_functions=*/true};
  scope.rules = output_rules;
  OutputList outputs = binder_.BindOutputs(HEXAD_AST_LIST(select, target_list), !converts_outputs);
  query.outputs = std::move(outputs.expressions);
  query.columns = std::move(outputs.columns);
  scope.rules = {};
  query.filter = binder_.BindCondition(select.where_clause, "WHERE");
  scope.shares_volatile_aggregates = true;
  scope.rules = {&query.aggregates};
  query.having = binder_.BindCondition(select.having_clause, "HAVING");
  scope.rules = output_rules;
  BindOrder(select, query);
  scope.rules = {.allows_set_functions = true};
  BindGroupKeys(HEXAD_AST_LIST(select, group_clause), query);
  scope.rules = output_rules;
  BindDistinct(select, query);
  scope.rules = {};
  BindLimits(select, query);
  query.is_grouped = select.n_group_clause > 0 || !query.aggregates.empty() || query.having;
  BindLockingClauses(HEXAD_AST_LIST(select, locking_clause), query);
  if (query.is_grouped) BindToGroups(query);
  ConvertMembershipTestsToJoins(query);
}

void QueryBinder::ResolveOutput(Query& query, size_t index) {
  Expression& output = query.outputs[index];
  output = binder_.ResolveUnknown(std::move(output));
  if (index < query.columns.size()) query.columns[index].type = output.type;
  CheckComparable(output.type);
}

// An item of ORDER BY, GROUP BY or DISTINCT ON may be the position or the name of an output column.
std::optional<size_t> QueryBinder::FindNamedOutput(const ast::Node& node, Query& query, std::string_view clause) {
  if (node.node_case == HEXAD_AST_KIND(A_CONST)) {
    const Expression position = binder_.BindExpression(node);
    if (position.type.id != TypeId::kInt4) throw Error(sql_state::kSyntaxError, "non-integer constant in {}", clause);
    const int64_t number = std::get<int64_t>(position.value);
    if (number >= 1 && number <= std::ssize(query.columns)) return number - 1;
    throw Error(sql_state::kInvalidColumnReference, "{} position {} is not in select list", clause, number);
  }
  if (node.node_case != HEXAD_AST_KIND(COLUMN_REF) || node.column_ref->n_fields != 1) return std::nullopt;
  const std::string_view name = GetNames(HEXAD_AST_LIST(*node.column_ref, fields))[0];
  if (clause == "GROUP BY" && GetScope().FindColumn("", name)) return std::nullopt;
  std::optional<size_t> match;
  for (size_t index = 0; index < query.columns.size(); ++index) {
    if (query.columns[index].name != name) continue;
    if (match && !IsSameKey(query.outputs[*match], query.outputs[index])) {
      throw Error(sql_state::kAmbiguousColumn, R"({} "{}" is ambiguous)", clause, name);
    }
    if (!match) match = index;
  }
  return match;
}

size_t QueryBinder::FindSameOutput(const Expression& key, const Query& query) {
  const auto is_same = [&](const Expression& output) { return IsSameKey(key, output); };
  return std::ranges::find_if(query.outputs, is_same) - query.outputs.begin();
}

// Adds an output unless an equal one exists.
size_t QueryBinder::BindOutputReference(const ast::Node& node, Query& query, std::string_view clause) {
  std::optional<size_t> index = FindNamedOutput(node, query, clause);
  if (!index) {
    Expression expression = binder_.ResolveUnknown(binder_.BindExpression(node));
    index = FindSameOutput(expression, query);
    if (*index == query.outputs.size()) query.outputs.push_back(std::move(expression));
  }
  ResolveOutput(query, *index);
  return *index;
}

void QueryBinder::BindOrder(const ast::Select& select, Query& query) {
  if (select.n_sort_clause > kMaxResultColumns) {
    throw Error(sql_state::kTooManyColumns, "ORDER BY can have at most {} entries", kMaxResultColumns);
  }
  query.has_order_clause = select.n_sort_clause > 0;
  for (const ast::Node* node : HEXAD_AST_LIST(select, sort_clause)) {
    const size_t output = BindOutputReference(*node->sort_by->node, query, "ORDER BY");
    const SortKey key = binder_.MakeSortKey(MakeConstant(TypeId::kBoolean, {}), *node->sort_by);
    query.order.push_back({output, key.is_descending, key.are_nulls_first});
  }
}

void QueryBinder::BindDistinct(const ast::Select& select, Query& query) {
  if (select.n_distinct_clause == 0) return;
  std::vector<size_t>& keys = query.distinct_outputs;
  // Plain DISTINCT is a list of one empty node.
  query.has_distinct_on = select.distinct_clause[0]->node_case != PG_QUERY__NODE__NODE__NOT_SET;
  if (!query.has_distinct_on) {
    if (query.outputs.size() > query.columns.size()) {
      throw Error(sql_state::kInvalidColumnReference,
                  "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
    for (size_t index = 0; index < query.columns.size(); ++index) ResolveOutput(query, keys.emplace_back(index));
    return;
  }
  if (select.n_distinct_clause > kMaxResultColumns) {
    throw Error(sql_state::kTooManyColumns, "DISTINCT ON can have at most {} entries", kMaxResultColumns);
  }
  for (const ast::Node* node : HEXAD_AST_LIST(select, distinct_clause)) {
    keys.push_back(BindOutputReference(*node, query, "DISTINCT ON"));
  }
  const auto is_key = [&keys](const OutputOrder& item) { return std::ranges::count(keys, item.output) > 0; };
  for (const size_t key : keys) {
    const auto other_items = std::ranges::find_if_not(query.order, is_key);
    if (std::ranges::find(query.order.begin(), other_items, key, &OutputOrder::output) != other_items) continue;
    if (other_items != query.order.end()) {
      throw Error(sql_state::kInvalidColumnReference,
                  "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    }
    query.order.push_back({key});
  }
}

void QueryBinder::BindLimits(const ast::Select& select, Query& query) {
  query.offset = binder_.BindRowCount(select.limit_offset, "OFFSET");
  query.limit = binder_.BindRowCount(select.limit_count, "LIMIT");
  query.includes_ties = select.limit_option == PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_WITH_TIES;
  RejectFeatureIf(query.includes_ties && query.has_distinct_on, "WITH TIES and DISTINCT ON together");
}

Expression QueryBinder::AddSetFunction(Expression call) {
  const Function& function = GetFunction(call.detail);
  if (!GetScope().rules.allows_set_functions || ContainsKind(call, kComputedColumn)) {
    RejectFeature(fmt::format("set-returning function {} in this position", function.name));
  }
  std::vector<SetFunction>& functions = GetScope().query->set_functions;
  auto entry = std::ranges::find_if(functions, [&call](const SetFunction& other) {
    return AreExpressionsEqual(call, other.call) && !CallsVolatileFunction(call);
  });
  if (entry == functions.end()) {
    CountRelation();
    const SlotRange slots = AllocateSlots(ListResultColumns(call));
    entry = functions.insert(entry, {std::move(call), slots});
  }
  return MakeExpression(kComputedColumn, {binder_.slot_types_[entry->slots.first]}, entry->slots.first);
}

}  // namespace hexad::sql
