#include "sql/access/index_matching.h"

#include <algorithm>

#include "engine/error.h"
#include "sql/expression/coercion.h"
#include "sql/functions/legacy_regex.h"
#include "sql/row_codec.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

const Expression& SkipRelabeling(const Expression& expression) {
  const bool is_relabeling = expression.kind == kCast && expression.type.modifier < 0 &&
                             IsRelabeling(expression.operands[0].type.id, expression.type.id);
  return is_relabeling ? SkipRelabeling(expression.operands[0]) : expression;
}

bool IsConstant(const Expression& expression) { return expression.kind == kConstant; }

class ImplicationProver {
 public:
  ImplicationProver(const Table& table, ExecutionContext& context) : table_(table), context_(context) {}

  bool Implies(const Expression& condition, const Expression& goal) {
    context_.transaction.CheckForInterrupt();
    const auto implies_part = [&](const Expression& part) { return Implies(condition, part); };
    const auto is_sufficient = [&](const Expression& part) { return Implies(part, goal); };
    if (IsSameComputation(condition, goal)) return true;
    if (goal.kind == kAnd) return std::ranges::all_of(goal.operands, implies_part);
    if (condition.kind == kOr) return std::ranges::all_of(condition.operands, is_sufficient);
    if (condition.kind == kAnd) return std::ranges::any_of(condition.operands, is_sufficient);
    if (goal.kind == kOr && std::ranges::any_of(goal.operands, implies_part)) return true;
    return ImpliesNotNull(condition, goal) || ImpliesByValues(condition, goal) || ImpliesByBound(condition, goal);
  }

 private:
  // A comparison is true only if its operands are not NULL.
  static bool ImpliesNotNull(const Expression& condition, const Expression& goal) {
    if (goal.kind != kNot || goal.operands[0].kind != kIsNull) return false;
    const size_t operand_count = condition.kind == kComparison ? 2 : condition.kind == kIn ? 1 : 0;
    return std::ranges::any_of(std::span(condition.operands).first(operand_count), [&](const Expression& operand) {
      return IsSameComputation(operand, goal.operands[0].operands[0]);
    });
  }

  // `condition` restricts a column to constants, for each of which `goal` holds.
  bool ImpliesByValues(const Expression& condition, const Expression& goal) {
    const bool is_equality = condition.kind == kComparison && Comparison{condition.detail} == Comparison::kEqual;
    if (!is_equality && condition.kind != kIn) return false;
    const Expression& column = SkipRelabeling(condition.operands[0]);
    const std::span values = std::span(condition.operands).subspan(1);
    // The goal could tell equal values of another type apart, such as 1.0 and 1.00.
    if (column.kind != kColumn || !IsKeyEncodingLossless(column.type.id) || !std::ranges::all_of(values, IsConstant))
      return false;
    ColumnSet other_columns(table_.columns.size());
    CollectColumns(goal, other_columns);
    other_columns[column.detail] = false;
    if (std::ranges::any_of(other_columns, std::identity())) return false;
    Row row(table_.columns.size());
    try {
      return std::ranges::all_of(values, [&](const Expression& value) {
        row[column.detail] = value.value;
        return IsSatisfied(goal, row, context_);
      });
    } catch (const engine::Error&) {
      return false;
    }
  }

  // Both bound the same operand by a constant on the same side, and `condition` does so more tightly.
  static bool ImpliesByBound(const Expression& condition, const Expression& goal) {
    const auto find_side = [](const Expression& bound) {
      if (bound.kind != kComparison || !IsConstant(bound.operands[1]) || IsNull(bound.operands[1].value)) return 0;
      const Comparison comparison{bound.detail};
      if (comparison == Comparison::kLess || comparison == Comparison::kLessOrEqual) return -1;
      return comparison == Comparison::kGreater || comparison == Comparison::kGreaterOrEqual ? 1 : 0;
    };
    const int side = find_side(goal);
    if (side == 0 || find_side(condition) != side || !IsSameComputation(condition.operands[0], goal.operands[0]))
      return false;
    const std::strong_ordering order =
        CompareValues(goal.operands[1].type.id, condition.operands[1].value, goal.operands[1].value);
    if (std::is_neq(order)) return std::is_gt(order) == (side > 0);
    return Comparison{goal.detail} == Comparison::kLessOrEqual ||
           Comparison{goal.detail} == Comparison::kGreaterOrEqual;
  }

  const Table& table_;
  ExecutionContext& context_;
};

}  // namespace

bool IsSameComputation(const Expression& left, const Expression& right) {
  const Expression& first = SkipRelabeling(left);
  const Expression& second = SkipRelabeling(right);
  if (first.kind != second.kind) return false;
  if (first.kind == kColumn) return first.detail == second.detail;
  if (first.type.id != second.type.id) return false;
  if (IsConstant(first))
    return AreExpressionsEqual(MakeConstant(first.type.id, first.value), MakeConstant(second.type.id, second.value));
  const bool is_same_operation = first.kind == kCast && first.type.modifier < 0
                                     ? second.type.modifier < 0 && IsLegacyCast(first) == IsLegacyCast(second)
                                     : first.detail == second.detail && first.type == second.type;
  return is_same_operation && std::ranges::equal(first.operands, second.operands, IsSameComputation);
}

bool HasSameKeys(const Table& table, const Index& index, std::span<const Expression> keys) {
  std::vector<Expression> index_keys;
  index_keys.reserve(index.columns.size());
  for (size_t position = 0; position < index.columns.size(); ++position)
    index_keys.push_back(table.MakeKeyExpression(index, position));
  const auto includes = [](std::span<const Expression> all, std::span<const Expression> part) {
    return std::ranges::all_of(part, [all](const Expression& key) {
      return std::ranges::any_of(all, [&key](const Expression& other) { return IsSameComputation(key, other); });
    });
  };
  return includes(keys, index_keys) && includes(index_keys, keys);
}

bool ImpliesPredicate(const std::optional<Expression>& filter, const Table& table, const Index& index,
                      ExecutionContext& context) {
  if (!index.predicate) return true;
  Expression goal = *index.predicate;
  FoldConstants(goal, context);
  return filter && ImplicationProver(table, context).Implies(*filter, goal);
}

}  // namespace hexad::sql
