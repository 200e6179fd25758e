// Typed expressions and their evaluation.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "sql/session/execution_context.h"
#include "sql/types.h"
#include "sql/value.h"

namespace hexad::sql {

using Row = std::vector<Value>;
// An index into the row of a query with several sources. See sql/binder/query.h.
using Slot = int32_t;
// One flag for each column of a table.
using ColumnSet = std::vector<bool>;

// DEFAULT and CHECK expressions are stored in the catalog, so the enumerators of these two types keep their values.
enum class Comparison { kEqual, kNotEqual, kLess, kLessOrEqual, kGreater, kGreaterOrEqual };
enum class ExpressionKind {
  // `detail` only serves FormatExpression: 0, kIsOperandOfSign, or the TypeId before an implicit conversion.
  kConstant,
  // `detail` is an index into the row, the parameters, or the aggregates' results, which then serve as the row.
  kColumn,
  kParameter,
  kAggregate,
  // `detail` is the index of a built-in function.
  kFunction,
  // `detail` is a CastContext.
  kCast,
  // `detail` is an ArithmeticOperator.
  kArithmetic,
  kDateArithmetic,
  kConcatenation,
  // `detail` is a Comparison.
  kComparison,
  // Compares the first operand with each other one. `detail` is 0 or kEvaluatesAllItems.
  kIn,
  kIsNull,
  kNot,
  kAnd,
  kOr,
  // Pairs of a condition and a result, then the ELSE result. `detail` is 0 or kHasSharedOperand.
  kCase,
  // `detail` is 0 or kIsSharedOperand.
  kCoalesce,
  // A value, an array, and a test whose two operands are kPlaceholder: for the value, and for each element.
  kAny,
  kAll,
  // Its parent sets its `value`.
  kPlaceholder,
  // These three are never stored. `detail` is a slot, whose value is the same for all rows.
  kOuterColumn,
  // `detail` is the slot of a group key, an aggregate, a window call or a set-returning call.
  kComputedColumn,
  // `detail` is the index of a Subquery, which reads nothing of the row but the operands.
  kSubquery,
};

// These make volatile functions run as often as in PostgreSQL. They are flags rather than kinds, so that a release that
// does not know them can still evaluate a stored expression.
inline constexpr int32_t kEvaluatesAllItems = 1;
// In CASE x WHEN ..., each condition compares its own copy of x, which is the only operand of a kCoalesce with
// kIsSharedOperand. The kCase evaluates the first copy, and gives its value to the others.
inline constexpr int32_t kHasSharedOperand = 1;
inline constexpr int32_t kIsSharedOperand = 1;
// The zero in 0 - x, which stands for -x.
inline constexpr int32_t kIsOperandOfSign = -1;

// In the order of the enumerators of Comparison and of ArithmeticOperator.
inline constexpr std::array<std::string_view, 6> kComparisonNames = {"=", "<>", "<", "<=", ">", ">="};
inline constexpr std::array<std::string_view, 5> kArithmeticNames = {"+", "-", "*", "/", "%"};

struct Expression {
  ExpressionKind kind = ExpressionKind::kConstant;
  // Set in a plan's copy of an identity column's default, whose nextval needs no privilege, as in PostgreSQL.
  bool is_identity_default = false;
  // Set in a kSubquery whose query has Query::has_side_effects.
  bool has_side_effects = false;
  Type type;
  int32_t detail = 0;
  std::vector<Expression> operands;
  // A constant's value, or else the last result, so that evaluation allocates nothing. A session therefore evaluates
  // only its own copy of an expression.
  mutable Value value;
};

struct SortKey {
  Expression expression;
  bool is_descending = false;
  bool are_nulls_first = false;
};

struct Aggregate {
  // A kFunction that is never evaluated as a whole.
  Expression call;
  bool is_distinct = false;
  std::optional<Expression> filter;
  std::vector<SortKey> order;
};

// What expressions use of the query that is executing.
class QueryState {
 public:
  virtual ~QueryState() = default;
  virtual Value EvaluateSubquery(const Expression& expression, std::span<const Value> row) = 0;

  Row slots;
};

inline Expression MakeConstant(TypeId type, Value value) { return {.type = {type}, .value = std::move(value)}; }

template <typename Detail = int32_t, typename... Operands>
Expression MakeExpression(ExpressionKind kind, Type type, Detail detail = {}, Operands... operands) {
  Expression expression{.kind = kind, .type = type, .detail = static_cast<int32_t>(detail)};
  expression.operands.reserve(sizeof...(operands));
  (expression.operands.push_back(std::move(operands)), ...);
  return expression;
}

// Unlike an initializer list, it moves its items.
template <typename... Items>
std::vector<Expression> MakeList(Items... items) {
  return MakeExpression(ExpressionKind::kAnd, {}, 0, std::move(items)...).operands;
}

// Counts memory that the current statement holds until it ends. Throws 53200 beyond the work memory limit.
void ChargeIntermediateBytes(size_t byte_count, ExecutionContext& context);

// Call after a step that is much more expensive than reading a row. Throws 57014, and may yield. It does nothing during
// a speculation, which must not suspend.
void CheckForInterruptInExpression(ExecutionContext& context);

const Value& EvaluateOperator(const Expression& expression, std::span<const Value> row, ExecutionContext& context);

// The result is valid until `expression` is evaluated again or `row` changes.
inline const Value& EvaluateExpression(const Expression& expression, std::span<const Value> row,
                                       ExecutionContext& context) {
  if (expression.kind == ExpressionKind::kColumn) return row[expression.detail];
  if (expression.kind == ExpressionKind::kConstant) return expression.value;
  if (expression.kind == ExpressionKind::kParameter) return context.parameters[expression.detail];
  return EvaluateOperator(expression, row, context);
}

// As `target = source`, with the commonest representation inline.
inline void AssignValue(const Value& source, Value& target) {
  if (const auto* integer = std::get_if<int64_t>(&source)) {
    target = *integer;
  } else {
    target = source;
  }
}

inline bool IsTrue(const Value& value) { return !IsNull(value) && std::get<int64_t>(value) != 0; }
inline bool IsFalse(const Value& value) { return !IsNull(value) && std::get<int64_t>(value) == 0; }

// Whether `condition` is true, and neither false nor NULL.
bool IsSatisfied(const Expression& condition, std::span<const Value> row, ExecutionContext& context);
// An absent condition is satisfied.
inline bool IsSatisfied(const std::optional<Expression>& condition, std::span<const Value> row,
                        ExecutionContext& context) {
  return !condition || IsSatisfied(*condition, row, context);
}

// Throws 54000 if the strings of one result row have more than kMaxResultRowBytes.
void CheckResultRowSize(size_t string_bytes);
// Evaluates one expression for each value of `output`. Throws 54000 if they are too large together.
void ProjectRow(std::span<const Expression> expressions, std::span<const Value> row, ExecutionContext& context,
                Row& output);

// Appends bytes whose memcmp order is that of `key`.
void AppendSortKey(const SortKey& key, std::span<const Value> row, ExecutionContext& context, std::string& bytes);

inline size_t GetAllocatedStringBytes(std::span<const Value> row) {
  size_t byte_count = 0;
  for (const Value& value : row) {
    if (const auto* bytes = std::get_if<std::string>(&value)) byte_count += bytes->capacity();
  }
  return byte_count;
}

// CompareValues, with the commonest representation inline.
inline std::strong_ordering CompareNonNull(TypeId type, const Value& left, const Value& right) {
  if (const auto* integer = std::get_if<int64_t>(&left))
    return NormalizeZero(type, *integer) <=> NormalizeZero(type, std::get<int64_t>(right));
  return CompareValues(type, left, right);
}

// Evaluates what depends on no row, parameter or setting. As in PostgreSQL, an error there fails the statement even if
// it reads no row.
void FoldConstants(Expression& expression, ExecutionContext& context);
void FoldConstants(std::optional<Expression>& expression, ExecutionContext& context);

// Orders the conditions that `filter` joins with AND so that volatile functions run only for rows that pass the others.
void PostponeVolatileConditions(Expression& filter);
// Likewise puts the conditions that only compare values first, so that they guard those that can fail.
void PrioritizeSimpleConditions(Expression& filter);
// The conditions of `filter` that depend on no row.
std::vector<Expression> ListRowIndependentConditions(const Expression& filter);

// The conditions that `filter` joins with AND.
std::vector<Expression*> ListConjuncts(Expression& filter);

// These call `visit` for each node after its operands.
void VisitNodes(const Expression& expression, absl::FunctionRef<void(const Expression&)> visit);
void ReplaceNodes(Expression& expression, absl::FunctionRef<void(Expression&)> visit);
// Visits the roots of the arguments, the filter and the sort keys.
void VisitAggregateInputs(Aggregate& aggregate, absl::FunctionRef<void(Expression&)> visit);

bool ContainsKind(const Expression& expression, ExpressionKind kind);
// Outside its subqueries. As in PostgreSQL, a subquery can be an index key or a join key whatever it calls.
bool CallsVolatileFunction(const Expression& expression);
// Also in its subqueries. Such an expression must not be dropped, nor bound twice.
bool HasSideEffects(const Expression& expression);
// Whether evaluating it or a copy again has no further side effect. A subquery without operands runs only once.
bool CanEvaluateRepeatedly(const Expression& expression);
// Whether the value depends only on the row.
bool IsImmutable(const Expression& expression);
// Whether the value is the same for all rows of one execution.
bool IsRowIndependent(const Expression& expression);
bool AreExpressionsEqual(const Expression& left, const Expression& right);
bool AreSortKeysEqual(const SortKey& left, const SortKey& right);
bool AreAggregatesEqual(const Aggregate& left, const Aggregate& right);
void CollectColumns(const Expression& expression, ColumnSet& columns);

}  // namespace hexad::sql
