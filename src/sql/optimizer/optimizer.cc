// Plans the clauses of a query around its joins.
#include "sql/optimizer/optimizer.h"

#include <algorithm>

#include "sql/optimizer/conditions.h"
#include "sql/optimizer/lock_plan.h"
#include "sql/optimizer/parallel_plans.h"
#include "sql/types/float.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

void FoldSource(Source& source, ExecutionContext& context) {
  for (Source& operand : source.operands) FoldSource(operand, context);
  FoldConstants(source.condition, context);
  for (Expression& value : source.values) FoldConstants(value, context);
  for (SetFunction& function : source.functions) {
    for (Expression& operand : function.call.operands) FoldConstants(operand, context);
  }
}

std::vector<Expression> TakeConditions(Query& query) {
  std::vector<Expression> conditions;
  AppendConjuncts(std::move(query.filter), conditions);
  return conditions;
}

std::vector<SortKey> ListWindowOrder(const WindowCall& call) {
  std::vector<SortKey> keys;
  keys.reserve(call.partition_keys.size() + call.order.size());
  for (const Expression& key : call.partition_keys) keys.push_back({key});
  keys.insert(keys.end(), call.order.begin(), call.order.end());
  return keys;
}

bool IsByColumn(const SortKey& key) { return key.expression.kind == kColumn; }

bool IsRepeatable(const Source& source) {
  if (source.kind == Source::Kind::kTable) return source.table->generate_rows == nullptr;
  return (source.kind == Source::Kind::kJoin || source.kind == Source::Kind::kFunctions) &&
         std::ranges::all_of(source.operands, IsRepeatable);
}

bool DependsOnRowOrder(const Aggregate& aggregate) {
  return GetFunction(aggregate.call.detail).aggregate->is_order_sensitive || IsFloat(aggregate.call.type.id);
}

// Whether rows in the order of `keys` satisfy the query's ORDER BY.
bool ProvidesOrder(std::span<const SortKey> keys, const Query& query) {
  return query.order.size() <= keys.size() &&
         std::ranges::equal(
             query.order, keys.first(query.order.size()), [&](const OutputOrder& item, const SortKey& key) {
               return item.is_descending == key.is_descending && item.are_nulls_first == key.are_nulls_first &&
                      AreExpressionsEqual(query.outputs[item.output], key.expression) &&
                      !HasSideEffects(key.expression);
             });
}

Expression MakeNotNullTest(const Expression& operand) {
  return MakeExpression(kNot, {TypeId::kBoolean}, 0, MakeExpression(kIsNull, {TypeId::kBoolean}, 0, operand));
}

bool ReadsSetFunction(const Expression& expression, const SlotSet& function_slots) {
  return (expression.kind == kComputedColumn && function_slots.Contains(expression.detail)) ||
         std::ranges::any_of(expression.operands,
                             [&](const Expression& operand) { return ReadsSetFunction(operand, function_slots); });
}

// Constant folding can remove the last use of a call, as in NULL + generate_series(1, 3).
void DropUnusedSetFunctions(Query& query) {
  if (query.set_functions.empty()) return;
  std::vector<Slot> slots;
  for (const Expression& output : query.outputs) {
    VisitNodes(output, [&slots](const Expression& node) {
      if (node.kind == kComputedColumn) slots.push_back(node.detail);
    });
  }
  const SlotSet used_slots(std::move(slots));
  std::erase_if(query.set_functions,
                [&](const SetFunction& function) { return (used_slots & SlotSet(function.slots)).IsEmpty(); });
}

}  // namespace

void Optimizer::PlanStatement() {
  program_.ctes.resize(statement_.ctes.size());
  program_.bound_subqueries = std::move(statement_.subqueries);
  for (Subquery& subquery : program_.bound_subqueries) {
    SubqueryPlan& plan = program_.subqueries.emplace_back(SubqueryPlan{&subquery});
    if (subquery.query == nullptr) continue;
    const bool is_correlated = subquery.operand_slots.size() > (subquery.test ? subquery.result.count : 0);
    plan.is_volatile = is_correlated && subquery.query->has_side_effects;
    plan.root = PlanQuery(*subquery.query, subquery.result, is_correlated);
    subquery.query.reset();
  }
  program_.result = AllocateSlots(statement_.query->columns);
  program_.root = PlanQuery(*statement_.query, program_.result, /*is_repeated=*/false);
  program_.root->Prepare(SlotSet(program_.result), program_);
  // An INSERT evaluates expressions of its own.
  for (size_t index = 0; index < program_.subqueries.size(); ++index) program_.PrepareSubquery(index);
}

Slot Optimizer::AllocateSlot(TypeId type) {
  program_.slot_types.push_back(type);
  return static_cast<Slot>(program_.slot_types.size() - 1);
}

SlotRange Optimizer::AllocateSlots(std::span<const ResultColumn> columns) {
  const SlotRange slots{static_cast<Slot>(program_.slot_types.size()), columns.size()};
  for (const ResultColumn& column : columns) AllocateSlot(column.type.id);
  return slots;
}

bool Optimizer::CanInline(const Cte& cte) const {
  return cte.reference_count == 1 && !cte.is_recursive && !cte.is_materialized &&
         (cte.query == nullptr || !cte.query->has_side_effects);
}

void Optimizer::InlineCte(Source& source) {
  if (source.kind != Source::Kind::kCte || !CanInline(statement_.ctes[source.cte])) return;
  source.kind = Source::Kind::kQuery;
  source.queries.push_back(std::move(statement_.ctes[source.cte].query));
}

void Optimizer::PushDownCondition(const Expression& condition, Source& source) {
  GetContext().transaction.CheckForInterrupt();
  sql::PushDownCondition(condition, source, copied_node_budget_);
}

void Optimizer::FoldQuery(Query& query) {
  ExecutionContext& context = *program_.context;
  const auto fold = [&context](Expression& expression) { FoldConstants(expression, context); };
  for (Source& source : query.sources) FoldSource(source, context);
  FoldConstants(query.filter, context);
  std::ranges::for_each(query.group_keys, fold);
  for (Aggregate& aggregate : query.aggregates) VisitAggregateInputs(aggregate, fold);
  VisitExpressionsAfterGrouping(query, fold);
  if (query.write) std::ranges::for_each(query.write->assignments, fold, &Assignment::value);
  DropUnusedSetFunctions(query);
}

NodePointer Optimizer::PlanQuery(Query& query, SlotRange result, bool is_repeated) {
  program_.stack_guard.CheckDepth();
  HoistOutputs(query, is_repeated);
  MoveHavingConditionsToFilter(query);
  FoldQuery(query);
  LockPlan locks = PlanLocks(query, [this] { return AllocateSlot(TypeId::kBoolean); });
  const bool has_limit = query.limit || query.offset;
  const Slot bound_slot = has_limit ? AllocateSlot(TypeId::kInt8) : 0;
  std::vector<Slot> slots = ListSlots(result);
  while (slots.size() < query.outputs.size()) slots.push_back(AllocateSlot(query.outputs[slots.size()].type.id));

  JoinRequest request{.is_repeated = is_repeated, .can_read_ahead = !has_limit || !query.has_side_effects};
  // A join's order can change between two reads, and with it the rows of a subquery that has a LIMIT.
  bool is_repeatable = !query.has_side_effects && !query.write && program_.bound_subqueries.empty() &&
                       std::ranges::all_of(query.sources, IsRepeatable);
  JoinPlan plan;
  CopyPlanner plan_window_sort;
  if (query.is_grouped) {
    const bool depends_on_order = std::ranges::any_of(query.aggregates, DependsOnRowOrder);
    plan.root = PlanGrouping(query, request, is_repeatable);
    is_repeatable &= !depends_on_order;
  } else {
    std::vector<SortKey> order;
    if (!query.windows.empty()) {
      order = ListWindowOrder(query.windows.front());
      if (is_repeatable && !is_repeated && std::ranges::all_of(order, IsByColumn)) {
        plan_window_sort = MakeCopyPlanner(
            query, [order](NodePointer input, Query&) { return MakeSort(std::move(input), {.keys = order}); });
      }
    } else if (query.distinct_outputs.empty() || std::ranges::none_of(query.outputs, HasSideEffects)) {
      for (const OutputOrder& item : query.order)
        order.push_back({query.outputs[item.output], item.is_descending, item.are_nulls_first});
      if (query.limit && std::ranges::all_of(order, IsByColumn)) {
        request.row_limit_slot = bound_slot;
      }
    }
    request.order = order;
    plan = PlanJoins(query.sources, TakeConditions(query), request);
  }
  plan.is_repeatable = is_repeatable;
  if (!query.windows.empty()) plan = PlanWindows(std::move(plan), query, std::move(plan_window_sort));

  LimitSpecification limit{std::move(query.offset), std::move(query.limit), bound_slot};
  if (query.includes_ties) {
    for (const OutputOrder& item : query.order) limit.tie_slots.push_back(slots[item.output]);
  }
  // A locked row may be dropped after the sort.
  const bool bounds_sort = limit.limit && !query.includes_ties && !query.locks_rows && !query.has_distinct_on;
  NodePointer root = PlanOutputs(
      std::move(plan), query, slots, bounds_sort ? std::optional(bound_slot) : std::nullopt, [&](NodePointer rows) {
        if (query.locks_rows) rows = MakeLock(std::move(rows), std::move(locks.tables), std::move(locks.recheck));
        // A write reads all its rows, so it takes the same locks whether or not it reads ahead.
        rows->has_side_effects |= query.locks_rows && !statement_.writes_rows;
        return query.write ? MakeWrite(std::move(rows), std::move(*query.write)) : std::move(rows);
      });
  if (has_limit) root = MakeLimit(std::move(root), std::move(limit));
  return PlanCtes(std::move(root), query);
}

// As in PostgreSQL, an output that has an effect is computed after the sort, for the rows that LIMIT reads, and every
// output after the locks. Set-returning functions follow an ORDER BY and its DISTINCT ON, unless a key needs them.
NodePointer Optimizer::PlanOutputs(JoinPlan input, Query& query, std::span<const Slot> slots,
                                   std::optional<Slot> bound_slot,
                                   absl::FunctionRef<NodePointer(NodePointer)> lock_rows) {
  NodePointer root = std::move(input.root);
  SlotSet function_slots;
  for (const SetFunction& function : query.set_functions) function_slots |= SlotSet(function.slots);
  const auto reads_set_function = [&](size_t output) {
    return !function_slots.IsEmpty() && ReadsSetFunction(query.outputs[output], function_slots);
  };
  const bool has_late_set_functions = !query.set_functions.empty() && query.has_order_clause &&
                                      std::ranges::none_of(query.order, reads_set_function, &OutputOrder::output) &&
                                      std::ranges::none_of(query.distinct_outputs, reads_set_function);
  const bool has_early_set_functions = !query.set_functions.empty() && !has_late_set_functions;
  const auto join_set_functions = [&] {
    root = MakeJoin(std::move(root), MakeSetFunctions(std::move(query.set_functions), std::nullopt), JoinKind::kInner,
                    /*is_batched=*/false);
  };
  if (has_early_set_functions) join_set_functions();
  const bool needs_sort = !query.order.empty() && !input.is_ordered;
  const bool changes_rows = query.locks_rows || query.write;
  std::vector<SlotAssignment> early_outputs;
  std::vector<SlotAssignment> late_outputs;
  for (size_t index = 0; index < query.outputs.size(); ++index) {
    Expression& output = query.outputs[index];
    const bool is_key = (needs_sort && std::ranges::count(query.order, index, &OutputOrder::output) > 0) ||
                        std::ranges::count(query.distinct_outputs, index) > 0;
    if (is_key && changes_rows && CanEvaluateRepeatedly(output)) late_outputs.push_back({slots[index], output});
    const bool is_late = !is_key && (changes_rows || CallsVolatileFunction(output) || ContainsKind(output, kSubquery) ||
                                     (has_late_set_functions && reads_set_function(index)));
    (is_late ? late_outputs : early_outputs).push_back({slots[index], std::move(output)});
  }
  root = MakeCompute(std::move(root), std::move(early_outputs));

  std::vector<Slot> distinct_slots;
  distinct_slots.reserve(query.distinct_outputs.size());
  for (const size_t output : query.distinct_outputs) distinct_slots.push_back(slots[output]);
  if (!distinct_slots.empty() && !query.has_distinct_on)
    root = MakeDistinct(std::move(root), distinct_slots, /*is_sorted=*/false);
  if (needs_sort) {
    // A later call may give no row. The rows of an earlier one keep their order.
    SortSpecification sort{.bound_slot = has_late_set_functions ? std::nullopt : bound_slot,
                           .is_stable = has_early_set_functions,
                           .is_input_repeatable = input.is_repeatable && !has_early_set_functions};
    for (const auto& [output, is_descending, are_nulls_first] : query.order) {
      sort.keys.push_back({MakeExpression(kColumn, {program_.slot_types[slots[output]]}, slots[output]), is_descending,
                           are_nulls_first});
    }
    root = MakeSort(std::move(root), std::move(sort));
  }
  if (query.has_distinct_on) root = MakeDistinct(std::move(root), std::move(distinct_slots), /*is_sorted=*/true);
  if (has_late_set_functions) join_set_functions();
  return MakeCompute(lock_rows(std::move(root)), std::move(late_outputs));
}

NodePointer Optimizer::PlanGrouping(Query& query, JoinRequest request, bool is_input_repeatable) {
  request.can_read_ahead = true;
  const SlotRange result{static_cast<Slot>(program_.slot_types.size()), query.aggregates.size()};
  for (const Aggregate& aggregate : query.aggregates) AllocateSlot(aggregate.call.type.id);
  NodePointer root = PlanExtremeRows(query);
  CopyPlanner plan_copy;
  if (root == nullptr) {
    if (!request.is_repeated && std::ranges::none_of(query.aggregates, DependsOnRowOrder)) {
      plan_copy = MakeCopyPlanner(query, [result](NodePointer input, Query& copy) {
        return PlanAggregation(std::move(input), copy, result, /*is_input_repeatable=*/false, nullptr);
      });
    }
    root = PlanJoins(query.sources, TakeConditions(query), request).root;
  }
  VisitExpressionsAfterGrouping(query, [result](Expression& expression) {
    ReplaceNodes(expression, [result](Expression& node) {
      if (node.kind == kAggregate) node = MakeExpression(kComputedColumn, node.type, result[node.detail]);
    });
  });
  root = PlanAggregation(std::move(root), query, result, is_input_repeatable, std::move(plan_copy));
  if (query.having) PrioritizeSimpleConditions(*query.having);
  return MakeFilter(std::move(root), std::move(query.having));
}

NodePointer Optimizer::PlanAggregation(NodePointer input, Query& query, SlotRange result, bool is_input_repeatable,
                                       CopyPlanner plan_copy) {
  std::vector<SlotAssignment> keys;
  for (size_t index = 0; index < query.group_keys.size(); ++index) {
    Expression& key = query.group_keys[index];
    if (key.kind != kColumn || key.detail != query.group_key_slots[index])
      keys.push_back({query.group_key_slots[index], std::move(key)});
  }
  return MakeAggregate(MakeCompute(std::move(input), std::move(keys)), query.group_key_slots,
                       std::move(query.aggregates), result, is_input_repeatable, std::move(plan_copy));
}

CopyPlanner Optimizer::MakeCopyPlanner(const Query& query,
                                       std::function<NodePointer(NodePointer, Query&)> add_root) const {
  if (statement_.writes_rows || statement_.locks_rows) return nullptr;
  const std::shared_ptr<const Query> original = CopyParallelClauses(query);
  if (original == nullptr) return nullptr;
  return [original, add_root = std::move(add_root),
          index_count = program_.context->max_usable_index_count](Program& program) {
    program.context->max_usable_index_count = index_count;
    BoundStatement statement{.query = CopyParallelClauses(*original)};
    Query& copy = *statement.query;
    return add_root(Optimizer(statement, program).PlanJoins(copy.sources, TakeConditions(copy), {}).root, copy);
  };
}

// Each aggregate also sees the others' rows, which cannot change its result.
NodePointer Optimizer::PlanExtremeRows(const Query& query) {
  if (!query.group_keys.empty() || query.aggregates.empty() || query.sources.size() != 1) return nullptr;
  const Source& source = query.sources[0];
  if (source.kind != Source::Kind::kTable || source.table->generate_rows != nullptr ||
      (query.filter && !CanEvaluateRepeatedly(*query.filter)))
    return nullptr;
  NodePointer root;
  for (const Aggregate& aggregate : query.aggregates) {
    const std::optional<SortKey> order = FindExtremeOrder(aggregate);
    if (!order) return nullptr;
    std::vector<Expression> conditions = MakeList(MakeNotNullTest(order->expression));
    AppendConjuncts(query.filter, conditions);
    ScanSpecification scan{.table = source.table,
                           .alias = source.name,
                           .slots = source.slots,
                           .filter = LocalizeExpression(*CombineConjuncts(std::move(conditions)), source.slots),
                           .order = {*order},
                           .row_limit_slot = AllocateSlot(TypeId::kInt8)};
    scan.order[0].expression.detail -= source.slots.first;
    if (!ChooseScanPath(*source.table, scan.filter, scan.order, /*is_limited=*/true, *program_.context).is_ordered)
      return nullptr;
    LimitSpecification limit{.limit = MakeConstant(TypeId::kInt8, int64_t{1}), .bound_slot = *scan.row_limit_slot};
    NodePointer row = MakeLimit(MakeScan(std::move(scan)), std::move(limit));
    root = root == nullptr ? std::move(row) : MakeAppend(std::move(root), std::move(row));
  }
  return root;
}

JoinPlan Optimizer::PlanWindows(JoinPlan input, Query& query, CopyPlanner plan_first_sort) {
  bool provides_order = false;
  for (std::vector<WindowCall>& remaining_calls = query.windows; !remaining_calls.empty();) {
    GetContext().transaction.CheckForInterrupt();
    std::vector<WindowCall> calls;
    const WindowCall first_call = remaining_calls.front();
    const auto same_calls = std::ranges::stable_partition(
        remaining_calls, [&](const WindowCall& call) { return !HaveSameKeys(call, first_call); });
    std::ranges::move(same_calls, std::back_inserter(calls));
    remaining_calls.erase(same_calls.begin(), same_calls.end());
    provides_order = ProvidesOrder(ListWindowOrder(first_call), query);
    // Each key is computed once, also if it is volatile.
    std::vector<SlotAssignment> keys;
    const auto move_to_slot = [&](Expression& key) {
      if (key.kind == kColumn || key.kind == kComputedColumn) return;
      const Slot slot = AllocateSlot(key.type.id);
      keys.push_back({slot, std::exchange(key, MakeExpression(kComputedColumn, key.type, slot))});
    };
    std::ranges::for_each(calls[0].partition_keys, move_to_slot);
    std::ranges::for_each(calls[0].order, move_to_slot, &SortKey::expression);
    input.root = MakeCompute(std::move(input.root), std::move(keys));
    std::vector<SortKey> order = ListWindowOrder(calls[0]);
    if (!order.empty() && !input.is_ordered) {
      input.root = MakeSort(
          std::move(input.root),
          {.keys = std::move(order), .is_input_repeatable = input.is_repeatable, .plan_copy = plan_first_sort});
    }
    plan_first_sort = nullptr;
    input = {MakeWindow(std::move(input.root), std::move(calls))};
  }
  return {std::move(input.root), provides_order};
}

NodePointer Optimizer::PlanCtes(NodePointer child, const Query& query) {
  std::vector<size_t> ctes;
  std::vector<size_t> writing_ctes;
  for (const size_t index : query.ctes) {
    Cte& cte = statement_.ctes[index];
    if (CanInline(cte) || (cte.reference_count == 0 && !cte.query->write)) continue;
    ctes.push_back(index);
    if (cte.query->write) writing_ctes.push_back(index);
    const SlotRange result = AllocateSlots(cte.query->columns);
    program_.ctes[index] = {PlanQuery(*cte.query, result, /*is_repeated=*/false), result, cte.version_slot, cte.name,
                            cte.reference_count > 0};
  }
  return MakeWith(std::move(child), std::move(ctes), std::move(writing_ctes), program_);
}

NodePointer Optimizer::PlanSource(Source& source, const JoinRequest& request) {
  switch (source.kind) {
    case Source::Kind::kQuery: {
      NodePointer rows = PlanQuery(*source.queries[0], source.slots, request.is_repeated);
      std::vector<SlotAssignment> copies;
      for (size_t index = 0; index < source.original_slots.count; ++index) {
        const Slot slot = source.slots[index];
        copies.push_back({source.original_slots[index], MakeExpression(kColumn, {program_.slot_types[slot]}, slot)});
      }
      if (!copies.empty()) rows = MakeCompute(std::move(rows), std::move(copies));
      if (!source.presence_slot) return rows;
      return MakeCompute(std::move(rows), {{*source.presence_slot, MakeConstant(TypeId::kBoolean, int64_t{1})}});
    }
    case Source::Kind::kValues:
      return MakeValues(source.slots, std::move(source.values), source.row_count);
    case Source::Kind::kFunctions:
      return MakeSetFunctions(std::move(source.functions), source.has_ordinality
                                                               ? std::optional(source.slots[source.slots.count - 1])
                                                               : std::nullopt);
    case Source::Kind::kCte: {
      const Cte& cte = statement_.ctes[source.cte];
      return MakeCteScan(source, source.is_self_reference ? cte.iteration_slot : cte.version_slot);
    }
    case Source::Kind::kSetOperation:
      return PlanSetOperation(source, request.is_repeated);
    default:
      return PlanFullJoin(source, request);
  }
}

NodePointer Optimizer::PlanSetOperation(Source& source, bool is_repeated) {
  NodePointer first = PlanQuery(*source.queries[0], source.slots, is_repeated);
  NodePointer second = PlanQuery(*source.queries[1], source.slots, is_repeated || source.is_recursive);
  if (!source.is_recursive)
    return MakeSetOperation(std::move(first), std::move(second), source.slots, source.operation,
                            source.keeps_duplicates);
  return MakeRecursiveUnion(std::move(first), std::move(second), source.slots, source.keeps_duplicates, source.cte,
                            statement_.ctes[source.cte].iteration_slot);
}

NodePointer Optimizer::PlanFullJoin(Source& source, const JoinRequest& request) {
  std::vector<Expression> conditions;
  AppendConjuncts(std::move(source.condition), conditions);
  JoinKeys keys =
      FindJoinKeys(std::move(conditions), ListSourceSlots(source.operands[1]), /*needs_bare_columns=*/false);
  NodePointer outer = PlanJoins({&source.operands[0], 1}, {}, request).root;
  return MakeFullJoin(std::move(outer), PlanJoins({&source.operands[1], 1}, {}, request).root, std::move(keys));
}

}  // namespace hexad::sql
