// PostgreSQL merges a plain subquery into its reader, so an output such as a / b is computed only where it is used, and
// cannot fail for a row that the reader discards. Here the subquery stays, but also returns the columns that such an
// output reads, and the reader computes it from those. ComputeNode drops the original once nothing reads it.
#include <algorithm>
#include <map>

#include "sql/expression/coercion.h"
#include "sql/optimizer/conditions.h"
#include "sql/optimizer/optimizer.h"
#include "sql/types/array.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

bool IsPlainQuery(const Query& query) {
  return !query.is_grouped && query.windows.empty() && query.set_functions.empty() && !query.write &&
         query.distinct_outputs.empty() && query.order.empty() && !query.locks_rows && !query.offset && !query.limit;
}

bool MayBeLarge(Type type) {
  constexpr int32_t kMaxShortStringModifier = 260;
  if (IsArray(type.id) || type.id == TypeId::kJson || type.id == TypeId::kJsonb || type.id == TypeId::kBytea)
    return true;
  return GetCategory(type.id) == TypeCategory::kString &&
         (type.modifier < 0 || type.modifier > kMaxShortStringModifier);
}

// A column that is cast to a small type, as in code::int, is presumably small itself.
bool ReadsLargeColumn(const Expression& expression) {
  if (expression.kind == kColumn || expression.kind == kOuterColumn) return MayBeLarge(expression.type);
  if (expression.kind == kCast && expression.operands[0].operands.empty() && !MayBeLarge(expression.type) &&
      GetCategory(expression.type.id) != TypeCategory::kString) {
    return false;
  }
  return std::ranges::any_of(expression.operands, ReadsLargeColumn);
}

// A subquery may read a CTE that exists only within `query`. A join or a window of `reader` would store the inputs of
// the output instead of its result, and so would the hash table of a reader that runs for each outer row.
bool CanHoistOutput(const Expression& output, const Query& query, const Query& reader) {
  const bool may_store_rows = reader.is_repeated || !reader.windows.empty() || reader.sources.size() > 1 ||
                              reader.sources[0].kind == Source::Kind::kJoin;
  return !output.operands.empty() && CanSubstitute(output) &&
         (query.ctes.empty() || !ContainsKind(output, kSubquery)) && !(may_store_rows && ReadsLargeColumn(output));
}

// Visits the sources that are no joins. A nullable one is on a side that an outer join fills with NULLs.
void VisitLeafSources(std::span<Source> sources, bool is_nullable, absl::FunctionRef<void(Source&, bool)> visit) {
  for (Source& source : sources) {
    if (source.kind != Source::Kind::kJoin) {
      visit(source, is_nullable);
      continue;
    }
    VisitLeafSources({&source.operands[0], 1}, is_nullable || source.join_kind == JoinKind::kFull, visit);
    VisitLeafSources({&source.operands[1], 1}, is_nullable || source.join_kind != JoinKind::kInner, visit);
  }
}

void VisitJoinConditions(std::span<Source> sources, absl::FunctionRef<void(std::optional<Expression>&)> visit) {
  for (Source& source : sources) {
    VisitJoinConditions(source.operands, visit);
    visit(source.condition);
  }
}

// Adds the outputs that the hoisted ones need to `query`. Returns the hoisted ones by their index, and in them each
// kColumn is the index of an output.
std::map<size_t, Expression> ExportInputs(Query& query, const Query& reader, bool is_nullable,
                                          std::span<const TypeId> slot_types) {
  const auto add_output = [&query](Expression output) {
    query.columns.push_back({"", output.type});
    query.outputs.push_back(std::move(output));
    return static_cast<int32_t>(query.outputs.size() - 1);
  };
  const size_t output_count = query.outputs.size();
  // NULL in a row that the outer join has added.
  const int32_t marker = is_nullable ? add_output(MakeConstant(TypeId::kBoolean, int64_t{1})) : 0;
  std::map<Slot, int32_t> input_indexes;
  std::map<size_t, Expression> definitions;
  for (size_t index = 0; index < output_count; ++index) {
    if (!CanHoistOutput(query.outputs[index], query, reader)) continue;
    Expression& definition = definitions[index] = query.outputs[index];
    ReplaceNodes(definition, [&](Expression& node) {
      if (node.kind != kColumn && node.kind != kOuterColumn) return;
      const auto [input, is_new] = input_indexes.try_emplace(node.detail);
      if (is_new) input->second = add_output(MakeExpression(node.kind, {slot_types[node.detail]}, node.detail));
      node = MakeExpression(kColumn, node.type, input->second);
    });
    if (!is_nullable) continue;
    const Type type = definition.type;
    definition = MakeExpression(kCase, type, 0, MakeExpression(kColumn, {TypeId::kBoolean}, marker),
                                std::move(definition), Expression{.type = type});
  }
  return definitions;
}

}  // namespace

void Optimizer::HoistOutputs(Query& query, bool is_repeated) {
  query.is_repeated = is_repeated;
  // An INSERT uses every output of its query.
  if (std::exchange(query.has_hoisted_outputs, true) || (query.write && query.write->kind == Write::Kind::kInsert))
    return;
  program_.stack_guard.CheckDepth();
  std::vector<Slot> lateral_slots;
  VisitLeafSources(query.sources, false, [&](Source& source, bool) {
    InlineCte(source);
    std::ranges::copy(source.lateral_slots, std::back_inserter(lateral_slots));
    if (source.kind == Source::Kind::kQuery)
      HoistOutputs(*source.queries[0], is_repeated || !source.lateral_slots.empty());
  });
  VisitLeafSources(query.sources, false, [&](Source& source, bool is_nullable) {
    if (source.kind != Source::Kind::kQuery) return;
    const Query& subquery = *source.queries[0];
    const auto can_hoist = [&](const Expression& output) { return CanHoistOutput(output, subquery, query); };
    const auto is_own_slot = [&source](Slot slot) { return source.slots.Contains(slot); };
    if (!IsPlainQuery(subquery) || std::ranges::none_of(subquery.outputs, can_hoist)) return;
    if (std::ranges::any_of(lateral_slots, is_own_slot)) {
      // The check after a row lock would not update the copies.
      if (statement_.locks_rows || statement_.writes_rows) return;
      source.original_slots = source.slots;
    }
    HoistSourceOutputs(source, is_nullable, query);
  });
}

void Optimizer::HoistSourceOutputs(Source& source, bool is_nullable, Query& reader) {
  GetContext().transaction.CheckForInterrupt();
  std::map<size_t, Expression> definitions = ExportInputs(*source.queries[0], reader, is_nullable, program_.slot_types);
  const SlotRange old_slots = std::exchange(source.slots, AllocateSlots(source.queries[0]->columns));
  for (auto& [index, definition] : definitions) {
    ReplaceNodes(definition, [&source](Expression& node) {
      if (node.kind == kColumn) node.detail = source.slots[node.detail];
    });
  }
  const auto find_definition = [&](const Expression& node) -> const Expression* {
    const auto entry = node.kind == kColumn ? definitions.find(node.detail - source.slots.first) : definitions.end();
    return entry == definitions.end() ? nullptr : &entry->second;
  };
  // Returns whether `expression` reads a hoisted output.
  const auto update_slots = [&](Expression& expression) {
    bool reads_hoisted_output = false;
    ReplaceNodes(expression, [&](Expression& node) {
      if (node.kind != kColumn || !old_slots.Contains(node.detail)) return;
      node.detail = source.slots[node.detail - old_slots.first];
      reads_hoisted_output |= find_definition(node) != nullptr;
    });
    return reads_hoisted_output;
  };
  const auto substitute_outputs = [&](Expression& expression, bool is_condition) {
    if (!update_slots(expression)) return;
    // The CASE or a subquery would keep a condition from using an index or a hash table, or from making a join inner.
    if (is_condition && is_nullable && (expression.kind == kComparison || RejectsNulls(expression, source.slots)))
      return;
    std::optional<Expression> copy = SubstituteDefinitions(expression, [&](const Expression& node) {
      const Expression* const definition = find_definition(node);
      return definition != nullptr && is_condition && ContainsKind(*definition, kSubquery) ? nullptr : definition;
    });
    if (copy && TryChargeNodes(*copy, copied_node_budget_)) expression = std::move(*copy);
  };
  const auto rewrite_expression = [&](Expression& expression) {
    substitute_outputs(expression, /*is_condition=*/false);
  };
  const auto rewrite_conditions = [&](std::optional<Expression>& filter) {
    if (!filter) return;
    for (Expression* condition : ListConjuncts(*filter)) substitute_outputs(*condition, /*is_condition=*/true);
  };
  VisitJoinConditions(reader.sources, rewrite_conditions);
  rewrite_conditions(reader.filter);
  std::ranges::for_each(reader.group_keys, rewrite_expression);
  for (Aggregate& aggregate : reader.aggregates) VisitAggregateInputs(aggregate, rewrite_expression);
  VisitExpressionsAfterGrouping(reader, rewrite_expression);
  if (reader.write) std::ranges::for_each(reader.write->assignments, rewrite_expression, &Assignment::value);
}

}  // namespace hexad::sql
