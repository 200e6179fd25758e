#include "sql/optimizer/conditions.h"

#include <algorithm>

#include "absl/container/flat_hash_map.h"
#include "sql/expression/coercion.h"
#include "sql/parser/query_shape.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

// Substitution could otherwise double a condition at each level of nesting.
constexpr size_t kMaxSubstitutedNodes = 64;

bool IsEquality(const Expression& condition) {
  return condition.kind == kComparison && Comparison{condition.detail} == Comparison::kEqual;
}

size_t CountNodes(const Expression& expression) {
  size_t node_count = 0;
  VisitNodes(expression, [&node_count](const Expression&) { ++node_count; });
  return node_count;
}

size_t ComputeDepth(const Expression& expression) {
  size_t operand_depth = 0;
  for (const Expression& operand : expression.operands) operand_depth = std::max(operand_depth, ComputeDepth(operand));
  return operand_depth + 1;
}

// The depth of `filter` does not grow with the number of calls.
void AddConjunct(Expression condition, std::optional<Expression>& filter) {
  if (!filter) {
    filter = std::move(condition);
    return;
  }
  if (filter->kind != kAnd) filter = MakeExpression(kAnd, {TypeId::kBoolean}, 0, std::move(*filter));
  filter->operands.push_back(std::move(condition));
}

// A subquery without operands runs once, so the copies of such a condition cost no more than the original.
bool HasSubqueryWithOperands(const Expression& expression) {
  return (expression.kind == kSubquery && !expression.operands.empty()) ||
         std::ranges::any_of(expression.operands, HasSubqueryWithOperands);
}

// Whether removing rows by the value of an output, before the windows, the set-returning functions and DISTINCT ON,
// changes no other row.
bool CanFilterEarly(size_t output_index, const Query& query) {
  const Expression& output = query.outputs[output_index];
  bool reads_later_result = false;
  VisitNodes(output, [&](const Expression& node) {
    reads_later_result |= node.kind == kComputedColumn && std::ranges::count(query.group_key_slots, node.detail) == 0;
  });
  const auto is_partition_key = [&output](const WindowCall& window) {
    return std::ranges::any_of(window.partition_keys,
                               [&](const Expression& key) { return AreExpressionsEqual(key, output); });
  };
  return !reads_later_result && !ContainsKind(output, kSubquery) &&
         std::ranges::all_of(query.windows, is_partition_key) &&
         (!query.has_distinct_on || std::ranges::count(query.distinct_outputs, output_index) > 0);
}

void PushIntoQuery(const Expression& condition, SlotRange slots, Query& query, size_t& node_budget) {
  const auto can_filter_early = [&](Slot slot) { return CanFilterEarly(slot - slots.first, query); };
  if (query.limit || query.offset || query.write ||
      !std::ranges::all_of(ListColumnSlots(condition).GetSlots(), can_filter_early))
    return;
  std::optional<Expression> copy = SubstituteDefinitions(condition, [&](const Expression& node) {
    return node.kind == kColumn ? &query.outputs[node.detail - slots.first] : nullptr;
  });
  if (copy && TryChargeNodes(*copy, node_budget))
    AddConjunct(std::move(*copy), query.is_grouped ? query.having : query.filter);
}

}  // namespace

bool CanSubstitute(const Expression& definition) {
  return CountNodes(definition) <= kMaxSubstitutedNodes + 1 && !HasSideEffects(definition);
}

std::optional<Expression> SubstituteDefinitions(
    Expression condition, absl::FunctionRef<const Expression*(const Expression&)> find_definition) {
  bool is_safe = true;
  size_t added_node_count = 0;
  ReplaceNodes(condition, [&](Expression& node) {
    const Expression* const definition = is_safe ? find_definition(node) : nullptr;
    if (definition == nullptr) return;
    added_node_count += CountNodes(*definition) - 1;
    is_safe = added_node_count <= kMaxSubstitutedNodes && CanSubstitute(*definition);
    if (!is_safe) return;
    // The reference may have been relabeled to a wider type.
    const Type type = node.type;
    node = *definition;
    if (node.operands.empty()) node.type = type;
    if (node.type.id != type.id) node = MakeExpression(kCast, {type.id}, CastContext::kImplicit, std::move(node));
  });
  // The passes over an expression recurse without a check, and each nested query substitutes again.
  if (!is_safe || (added_node_count > 0 && ComputeDepth(condition) > kMaxQueryDepth)) return std::nullopt;
  return condition;
}

bool TryChargeNodes(const Expression& copy, size_t& node_budget) {
  const size_t node_count = CountNodes(copy);
  if (node_count > node_budget) return false;
  node_budget -= node_count;
  return true;
}

void AppendConjuncts(std::optional<Expression> filter, std::vector<Expression>& conditions) {
  if (!filter) return;
  for (Expression* condition : ListConjuncts(*filter)) {
    if (condition->kind != kConstant || !IsTrue(condition->value)) conditions.push_back(std::move(*condition));
  }
}

std::optional<Expression> CombineConjuncts(std::vector<Expression> conditions) {
  if (conditions.empty()) return std::nullopt;
  if (conditions.size() == 1) return std::move(conditions[0]);
  Expression conjunction{.kind = kAnd, .type = {TypeId::kBoolean}, .operands = std::move(conditions)};
  PrioritizeSimpleConditions(conjunction);
  return conjunction;
}

SlotSet ListColumnSlots(const Expression& expression) {
  std::vector<Slot> slots;
  VisitNodes(expression, [&slots](const Expression& node) {
    if (node.kind == kColumn) slots.push_back(node.detail);
  });
  return SlotSet(std::move(slots));
}

SlotSet ListSourceSlots(const Source& source) {
  SlotSet slots(source.slots);
  slots |= SlotSet(source.original_slots);
  for (const Source& operand : source.operands) slots |= ListSourceSlots(operand);
  return slots;
}

Expression LocalizeExpression(Expression expression, SlotRange slots) {
  ReplaceNodes(expression, [slots](Expression& node) {
    if (node.kind != kColumn) return;
    if (slots.Contains(node.detail)) {
      node.detail -= slots.first;
    } else {
      node.kind = kOuterColumn;
    }
  });
  return expression;
}

JoinKeys FindJoinKeys(std::vector<Expression> conditions, const SlotSet& slots, bool needs_bare_columns) {
  const auto is_build_key = [&](const Expression& operand) {
    const SlotSet used_slots = ListColumnSlots(operand);
    return !used_slots.IsEmpty() && slots.Includes(used_slots) && !ContainsKind(operand, kOuterColumn) &&
           !ContainsKind(operand, kSubquery) && (operand.kind == kColumn || !needs_bare_columns);
  };
  const auto is_probe_key = [&slots](const Expression& operand) {
    return (ListColumnSlots(operand) & slots).IsEmpty();
  };
  JoinKeys keys;
  std::vector<Expression> other_conditions;
  for (Expression& condition : conditions) {
    const bool is_candidate = IsEquality(condition) && !CallsVolatileFunction(condition);
    const size_t side = is_candidate && is_build_key(condition.operands[0]) ? 0 : 1;
    if (is_candidate && is_build_key(condition.operands[side]) && is_probe_key(condition.operands[1 - side])) {
      keys.build.push_back(std::move(condition.operands[side]));
      keys.probe.push_back(std::move(condition.operands[1 - side]));
    } else {
      other_conditions.push_back(std::move(condition));
    }
  }
  keys.condition = CombineConjuncts(std::move(other_conditions));
  return keys;
}

void InferEqualities(std::vector<Expression>& conditions) {
  absl::flat_hash_map<Slot, const Expression*> values;
  for (const Expression& condition : conditions) {
    for (size_t side = 0; side < 2 && IsEquality(condition); ++side) {
      const Expression& value = condition.operands[1 - side];
      const bool is_fixed = value.kind == kConstant || value.kind == kParameter || value.kind == kOuterColumn;
      if (condition.operands[side].kind == kColumn && is_fixed) values.emplace(condition.operands[side].detail, &value);
    }
  }
  std::vector<Expression> inferred_conditions;
  for (const Expression& condition : conditions) {
    for (size_t side = 0; side < 2 && IsEquality(condition); ++side) {
      const Expression& column = condition.operands[side];
      const Expression& other = condition.operands[1 - side];
      const auto known = other.kind == kColumn ? values.find(other.detail) : values.end();
      if (column.kind != kColumn || known == values.end() || values.contains(column.detail)) continue;
      // The two comparisons may be in different integer types.
      Expression value = *known->second;
      Expression subject = column;
      if (IsRelabeling(value.type.id, subject.type.id)) {
        value.type = subject.type;
      } else if (IsRelabeling(subject.type.id, value.type.id)) {
        subject.type = value.type;
      } else {
        continue;
      }
      values.emplace(column.detail, known->second);
      inferred_conditions.push_back(
          MakeExpression(kComparison, condition.type, Comparison::kEqual, std::move(subject), std::move(value)));
    }
  }
  std::ranges::move(inferred_conditions, std::back_inserter(conditions));
}

void PushDownCondition(const Expression& condition, Source& source, size_t& node_budget) {
  if (source.blocks_pushdown || HasSubqueryWithOperands(condition)) return;
  // A long list is not copied for each operand of a long UNION.
  if (source.queries.size() > 1 && CountNodes(condition) > kMaxSubstitutedNodes) return;
  for (const std::unique_ptr<Query>& query : source.queries)
    PushIntoQuery(condition, source.slots, *query, node_budget);
}

void MoveHavingConditionsToFilter(Query& query) {
  // Without group keys there is a group even if no row passes WHERE.
  if (query.group_keys.empty() || !query.having) return;
  const auto find_group_key = [&query](const Expression& node) -> const Expression* {
    if (node.kind != kComputedColumn) return nullptr;
    return &query.group_keys[std::ranges::find(query.group_key_slots, node.detail) - query.group_key_slots.begin()];
  };
  std::vector<Expression> conditions;
  AppendConjuncts(std::exchange(query.having, std::nullopt), conditions);
  for (Expression& condition : conditions) {
    const bool needs_group = ContainsKind(condition, kAggregate) || CallsVolatileFunction(condition);
    std::optional<Expression> copy = needs_group ? std::nullopt : SubstituteDefinitions(condition, find_group_key);
    if (copy && !HasSubqueryWithOperands(*copy)) {
      AddConjunct(std::move(*copy), query.filter);
    } else {
      AddConjunct(std::move(condition), query.having);
    }
  }
}

bool RejectsNulls(const Expression& condition, SlotRange slots) {
  const auto is_column = [slots](const Expression& operand) {
    return operand.kind == kColumn && slots.Contains(operand.detail);
  };
  if (condition.kind == kComparison) return std::ranges::any_of(condition.operands, is_column);
  if (condition.kind == kIn || condition.kind == kAny) return is_column(condition.operands[0]);
  return condition.kind == kNot && condition.operands[0].kind == kIsNull &&
         is_column(condition.operands[0].operands[0]);
}

}  // namespace hexad::sql
