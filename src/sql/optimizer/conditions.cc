#include "sql/optimizer/conditions.h"

#include <algorithm>

#include "absl/container/flat_hash_map.h"
#include "sql/expression/coercion.h"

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

void PushIntoQuery(Expression condition, SlotRange slots, Query& query) {
  if (query.limit || query.offset || query.has_distinct_on || !query.windows.empty() || !query.set_functions.empty() ||
      query.write)
    return;
  bool is_safe = true;
  size_t added_node_count = 0;
  ReplaceNodes(condition, [&](Expression& node) {
    if (node.kind != kColumn || !is_safe) return;
    const Expression& output = query.outputs[node.detail - slots.first];
    added_node_count += CountNodes(output) - 1;
    is_safe =
        added_node_count <= kMaxSubstitutedNodes && !CallsVolatileFunction(output) && !ContainsKind(output, kSubquery);
    if (!is_safe) return;
    // The reference may have been relabeled to a wider type.
    const Type type = node.type;
    node = output;
    if (node.operands.empty()) node.type = type;
    if (node.type.id != type.id) node = MakeExpression(kCast, {type.id}, CastContext::kImplicit, std::move(node));
  });
  // Without group keys there is a group even if no row passes WHERE.
  const bool needs_groups = query.is_grouped && (query.group_keys.empty() || ContainsKind(condition, kAggregate) ||
                                                 ContainsKind(condition, kComputedColumn));
  if (!is_safe || needs_groups) return;
  query.filter = query.filter
                     ? MakeExpression(kAnd, {TypeId::kBoolean}, 0, std::move(*query.filter), std::move(condition))
                     : std::move(condition);
}

}  // namespace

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

void PushDownCondition(const Expression& condition, Source& source) {
  if (ContainsKind(condition, kSubquery)) return;
  // A long list is not copied for each operand of a long UNION.
  if (source.queries.size() > 1 && CountNodes(condition) > kMaxSubstitutedNodes) return;
  for (const std::unique_ptr<Query>& query : source.queries) PushIntoQuery(condition, source.slots, *query);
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
