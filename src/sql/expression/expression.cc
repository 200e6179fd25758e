#include "sql/expression/expression.h"

#include <algorithm>
#include <functional>

#include "absl/cleanup/cleanup.h"
#include "absl/container/inlined_vector.h"
#include "runtime/check.h"
#include "sql/functions/legacy_regex.h"
#include "sql/functions/registry.h"
#include "sql/limits.h"
#include "sql/parser/syntax.h"
#include "sql/row_codec.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

// Days since 2000-01-01 of 4714-11-24 BC and of 5874897-12-31. The infinities lie outside.
constexpr int64_t kMinDate = -2'451'545;
constexpr int64_t kMaxDate = 2'145'031'948;

// A function or a cast with a larger argument checks for an interrupt.
constexpr size_t kMaxUncheckedArgumentBytes = 1024;
constexpr size_t kElementsPerInterruptCheck = 256;

const Value kNull;

bool IsLargeArgument(const Value& value) {
  const auto* bytes = std::get_if<std::string>(&value);
  return bytes != nullptr && bytes->size() > kMaxUncheckedArgumentBytes;
}

const Value& StoreBoolean(const Expression& expression, bool result) {
  return expression.value = static_cast<int64_t>(result);
}

// A small result is covered by the limit on the number of nodes.
size_t GetChargedBytes(const Value& value) {
  const auto* wide_numeric = std::get_if<WideNumeric>(&value);
  const std::string* bytes = wide_numeric != nullptr ? &wide_numeric->digits : std::get_if<std::string>(&value);
  return bytes != nullptr && bytes->capacity() > kLiteralBytesPerNode ? bytes->capacity() : 0;
}

// Every node keeps its last result, so a statement with many nodes could otherwise hold many copies of a large value.
// `old_bytes` is GetChargedBytes of the previous result, which an earlier execution may have left.
void AccountForResult(const Expression& expression, size_t old_bytes, ExecutionContext& context) {
  const size_t new_bytes = GetChargedBytes(expression.value);
  if (new_bytes > old_bytes) return ChargeIntermediateBytes(new_bytes - old_bytes, context);
  const size_t own_bytes = std::min(old_bytes - new_bytes, context.expression_bytes);
  context.expression_bytes -= own_bytes;
  context.freed_expression_bytes += old_bytes - new_bytes - own_bytes;
}

[[gnu::always_inline]] inline bool AreNonNullEqual(TypeId type, const Value& left, const Value& right) {
  const auto* left_text = std::get_if<std::string>(&left);
  if (left_text == nullptr) return std::is_eq(CompareNonNull(type, left, right));
  // Texts of different sizes need no comparison of their bytes.
  return type == TypeId::kText ? *left_text == std::get<std::string>(right)
                               : std::is_eq(CompareValues(type, left, right));
}

[[gnu::always_inline]] inline bool MatchesComparison(const Expression& expression, const Value& left,
                                                     const Value& right) {
  const auto comparison = static_cast<Comparison>(expression.detail);
  const TypeId type = expression.operands[0].type.id;
  if (comparison == Comparison::kEqual || comparison == Comparison::kNotEqual) {
    return AreNonNullEqual(type, left, right) == (comparison == Comparison::kEqual);
  }
  const std::strong_ordering order = CompareNonNull(type, left, right);
  if (std::is_eq(order)) return comparison == Comparison::kLessOrEqual || comparison == Comparison::kGreaterOrEqual;
  return std::is_lt(order) == (comparison == Comparison::kLess || comparison == Comparison::kLessOrEqual);
}

// A date plus or minus days, or the days between two dates.
int64_t ApplyDateArithmetic(const Expression& expression, int64_t date, int64_t operand) {
  const auto is_finite = [](int64_t days) { return days >= kMinDate && days <= kMaxDate; };
  if (expression.operands[1].type.id == TypeId::kDate) {
    if (is_finite(date) && is_finite(operand)) return date - operand;
    throw Error(sql_state::kDatetimeFieldOverflow, "cannot subtract infinite dates");
  }
  if (!is_finite(date)) return date;
  date += static_cast<ArithmeticOperator>(expression.detail) == ArithmeticOperator::kAdd ? operand : -operand;
  if (!is_finite(date)) throw Error(sql_state::kDatetimeFieldOverflow, "date out of range");
  return date;
}

const Value& EvaluateBinaryOperator(const Expression& expression, std::span<const Value> row,
                                    ExecutionContext& context) {
  const Value& left = EvaluateExpression(expression.operands[0], row, context);
  const Value& right = EvaluateExpression(expression.operands[1], row, context);
  if (IsNull(left) || IsNull(right)) return kNull;
  if (expression.kind == kComparison) return StoreBoolean(expression, MatchesComparison(expression, left, right));
  const size_t old_bytes = GetChargedBytes(expression.value);
  Value& result = expression.value = left;
  if (expression.kind == kArithmetic) {
    ApplyArithmetic(static_cast<ArithmeticOperator>(expression.detail), expression.type.id, result, right);
  } else if (expression.kind == kDateArithmetic) {
    result = ApplyDateArithmetic(expression, std::get<int64_t>(left), std::get<int64_t>(right));
  } else {
    const size_t size = (std::get<std::string>(result) += std::get<std::string>(right)).size();
    if (size > kMaxValueBytes) {
      throw Error(sql_state::kProgramLimitExceeded, "result of || has {} bytes, which exceeds the limit of {} bytes",
                  size, kMaxValueBytes);
    }
  }
  if (!std::holds_alternative<int64_t>(result)) AccountForResult(expression, old_bytes, context);
  return result;
}

const Value& EvaluateUnaryOperator(const Expression& expression, std::span<const Value> row,
                                   ExecutionContext& context) {
  const Value& operand = EvaluateExpression(expression.operands[0], row, context);
  if (expression.kind == kIsNull) return StoreBoolean(expression, IsNull(operand));
  if (IsNull(operand)) return kNull;
  if (expression.kind == kNot) return StoreBoolean(expression, IsFalse(operand));
  if (IsLargeArgument(operand)) CheckForInterruptInExpression(context);
  const size_t old_bytes = GetChargedBytes(expression.value);
  expression.value = operand;
  if (IsLegacyCast(expression)) {
    ApplyLegacyCast(expression, context.GetValueContext(), expression.value);
  } else {
    CastValue(expression.operands[0].type.id, expression.type, static_cast<CastContext>(expression.detail),
              context.GetValueContext(), expression.value);
  }
  AccountForResult(expression, old_bytes, context);
  return expression.value;
}

const Value& EvaluateFunction(const Expression& expression, std::span<const Value> row, ExecutionContext& context) {
  const Function& function = GetFunction(expression.detail);
  absl::InlinedVector<const Value*, 4> values;
  bool has_null = false;
  for (const Expression& operand : expression.operands) {
    const Value& value = *values.emplace_back(&EvaluateExpression(operand, row, context));
    has_null |= IsNull(value);
    if (IsLargeArgument(value)) CheckForInterruptInExpression(context);
  }
  if (has_null && function.is_strict) return kNull;
  const size_t old_bytes = GetChargedBytes(expression.value);
  expression.value = function.call({context, expression, values});
  AccountForResult(expression, old_bytes, context);
  return expression.value;
}

const Value& EvaluateQuantifier(const Expression& expression, std::span<const Value> row, ExecutionContext& context) {
  const Value& subject = EvaluateExpression(expression.operands[0], row, context);
  const Value& array = EvaluateExpression(expression.operands[1], row, context);
  if (IsNull(array)) return kNull;
  const Expression& test = expression.operands[2];
  const Expression& element = test.operands[1];
  const absl::Cleanup release_values = [&test] {
    for (const Expression& placeholder : test.operands) placeholder.value = Value();
  };
  test.operands[0].value = subject;
  bool has_null = false;
  size_t element_count = 0;
  for (std::string_view elements = std::get<std::string>(array); !elements.empty();) {
    if (++element_count % kElementsPerInterruptCheck == 0) CheckForInterruptInExpression(context);
    ReadRowColumn(element.type.id, elements, element.value);
    const Value& result = EvaluateOperator(test, row, context);
    if (expression.kind == kAny ? IsTrue(result) : IsFalse(result)) return result;
    has_null |= IsNull(result);
  }
  return has_null ? kNull : StoreBoolean(expression, expression.kind == kAll);
}

const Value& EvaluateSubquery(const Expression& expression, std::span<const Value> row, ExecutionContext& context) {
  const size_t old_bytes = GetChargedBytes(expression.value);
  expression.value = context.query->EvaluateSubquery(expression, row);
  AccountForResult(expression, old_bytes, context);
  return expression.value;
}

const Value& EvaluateIn(const Expression& expression, std::span<const Value> row, ExecutionContext& context) {
  const Value& left = EvaluateExpression(expression.operands[0], row, context);
  const bool stops_early = expression.detail != kEvaluatesAllItems;
  if (IsNull(left) && stops_early) return kNull;
  bool has_null = false;
  bool has_match = false;
  for (const Expression& operand : std::span(expression.operands).subspan(1)) {
    const Value& right = EvaluateExpression(operand, row, context);
    if (IsNull(left) || IsNull(right)) {
      has_null = true;
    } else if (AreNonNullEqual(operand.type.id, left, right)) {
      has_match = true;
      if (stops_early) break;
    }
  }
  return has_null && !has_match ? kNull : StoreBoolean(expression, has_match);
}

// Whether `operand` decides the result of an AND, OR or COALESCE, so that later operands are not evaluated.
bool IsDecisive(ExpressionKind kind, const Value& operand) {
  return kind == kAnd ? IsFalse(operand) : kind == kOr ? IsTrue(operand) : !IsNull(operand);
}

const Value& EvaluateShortCircuit(const Expression& expression, std::span<const Value> row, ExecutionContext& context) {
  bool has_null = false;
  for (const Expression& operand : expression.operands) {
    const Value& value = EvaluateExpression(operand, row, context);
    if (IsDecisive(expression.kind, value)) return value;
    has_null |= IsNull(value);
  }
  return has_null ? kNull : StoreBoolean(expression, expression.kind == kAnd);
}

bool IsConstant(const Expression& expression) { return expression.kind == kConstant; }

// False once the operand has been folded into a constant.
bool IsSharedOperand(const Expression& expression) {
  return expression.kind == kCoalesce && expression.detail == kIsSharedOperand && !IsConstant(expression.operands[0]);
}

// Stores `shared_value` in the copy of the CASE operand that `condition` compares. Evaluates it first if it is null.
void ProvideSharedOperand(const Expression& condition, std::span<const Value> row, ExecutionContext& context,
                          const Value*& shared_value) {
  const Expression* copy = &condition;
  while (copy->kind == kComparison || copy->kind == kCast) copy = copy->operands.data();
  if (!IsSharedOperand(*copy)) return;
  if (shared_value == nullptr) shared_value = &EvaluateExpression(copy->operands[0], row, context);
  const size_t old_bytes = GetChargedBytes(copy->value);
  copy->value = *shared_value;
  AccountForResult(*copy, old_bytes, context);
}

const Value& EvaluateCase(const Expression& expression, std::span<const Value> row, ExecutionContext& context) {
  const std::vector<Expression>& operands = expression.operands;
  const Value* shared_value = nullptr;
  for (size_t index = 0; index + 1 < operands.size(); index += 2) {
    if (expression.detail == kHasSharedOperand) ProvideSharedOperand(operands[index], row, context, shared_value);
    if (IsTrue(EvaluateExpression(operands[index], row, context))) {
      return EvaluateExpression(operands[index + 1], row, context);
    }
  }
  return EvaluateExpression(operands.back(), row, context);
}

bool IsNullConstant(const Expression& expression) { return IsConstant(expression) && IsNull(expression.value); }

void ReplaceByConstant(Expression& expression, Value value) {
  expression = {.type = expression.type, .value = std::move(value)};
}

// Drops the branches that cannot be reached, without evaluating them.
void FoldCase(Expression& expression, ExecutionContext& context) {
  std::vector<Expression> operands = std::exchange(expression.operands, {});
  size_t index = 0;
  for (; index + 1 < operands.size(); index += 2) {
    FoldConstants(operands[index], context);
    if (!IsConstant(operands[index])) {
      FoldConstants(operands[index + 1], context);
      expression.operands.push_back(std::move(operands[index]));
      expression.operands.push_back(std::move(operands[index + 1]));
    } else if (IsTrue(operands[index].value)) {
      ++index;
      break;
    }
  }
  FoldConstants(operands[index], context);
  expression.operands.push_back(std::move(operands[index]));
}

void FoldShortCircuit(Expression& expression, ExecutionContext& context) {
  for (size_t index = 0; index < expression.operands.size(); ++index) {
    Expression& operand = expression.operands[index];
    FoldConstants(operand, context);
    if (!IsConstant(operand) || !IsDecisive(expression.kind, operand.value)) continue;
    expression.operands.resize(index + 1);
    if (expression.kind != kCoalesce) ReplaceByConstant(expression, operand.value);
    return;
  }
}

bool IsSimpleCondition(const Expression& expression) {
  switch (expression.kind) {
    case kFunction:
    case kSubquery:
    case kArithmetic:
    case kDateArithmetic:
    case kConcatenation:
      return false;
    case kCast:
      // A date can exceed the range of a timestamp.
      return CastContext{expression.detail} == CastContext::kImplicit &&
             expression.operands[0].type.id != TypeId::kDate && IsSimpleCondition(expression.operands[0]);
    default:
      return std::ranges::all_of(expression.operands, IsSimpleCondition);
  }
}

void AppendConjuncts(Expression& filter, std::vector<Expression*>& conditions) {
  if (filter.kind != kAnd) return conditions.push_back(&filter);
  for (Expression& operand : filter.operands) AppendConjuncts(operand, conditions);
}

void MoveConjuncts(Expression& conjunction, std::vector<Expression>& conditions) {
  for (Expression* condition : ListConjuncts(conjunction)) conditions.push_back(std::move(*condition));
}

// Of the node itself, without its operands.
Volatility GetVolatility(const Expression& expression) {
  if (expression.kind == kFunction) return GetFunction(expression.detail).volatility;
  const bool is_stable =
      expression.kind == kParameter || expression.kind == kOuterColumn || expression.kind == kSubquery ||
      (expression.kind == kCast && IsCastSessionDependent(expression.operands[0].type.id, expression.type.id));
  return is_stable ? Volatility::kStable : Volatility::kImmutable;
}

bool IsStrict(const Expression& expression) {
  if (expression.kind == kFunction) return GetFunction(expression.detail).is_strict;
  return expression.kind != kIsNull && expression.kind != kIn && expression.kind != kAny && expression.kind != kAll &&
         expression.kind != kSubquery;
}

}  // namespace

void ChargeIntermediateBytes(size_t byte_count, ExecutionContext& context) {
  context.expression_bytes += byte_count;
  if (context.expression_bytes > context.database_options.work_memory_bytes) {
    throw Error(sql_state::kOutOfMemory, "intermediate results exceed the work memory limit of {} bytes",
                context.database_options.work_memory_bytes);
  }
}

void CheckForInterruptInExpression(ExecutionContext& context) {
  if (!context.is_speculating) context.transaction.CheckForInterrupt();
}

const Value& EvaluateOperator(const Expression& expression, std::span<const Value> row, ExecutionContext& context) {
  switch (expression.kind) {
    case kArithmetic:
    case kDateArithmetic:
    case kConcatenation:
    case kComparison:
      return EvaluateBinaryOperator(expression, row, context);
    case kCast:
    case kIsNull:
    case kNot:
      return EvaluateUnaryOperator(expression, row, context);
    case kAnd:
    case kOr:
    case kCoalesce:
      return IsSharedOperand(expression) ? expression.value : EvaluateShortCircuit(expression, row, context);
    case kIn:
      return EvaluateIn(expression, row, context);
    case kCase:
      return EvaluateCase(expression, row, context);
    case kFunction:
      return EvaluateFunction(expression, row, context);
    case kAny:
    case kAll:
      return EvaluateQuantifier(expression, row, context);
    case kPlaceholder:
      return expression.value;
    case kOuterColumn:
      return context.query->slots[expression.detail];
    case kSubquery:
      return EvaluateSubquery(expression, row, context);
    default:
      HEXAD_CHECK(expression.kind == kAggregate || expression.kind == kComputedColumn);
      return row[expression.detail];
  }
}

// Most filters are comparisons joined by AND, which need no intermediate values. As in PostgreSQL, the first
// condition that is not true ends the evaluation.
bool IsSatisfied(const Expression& condition, std::span<const Value> row, ExecutionContext& context) {
  if (condition.kind == kComparison) {
    const Value& left = EvaluateExpression(condition.operands[0], row, context);
    const Value& right = EvaluateExpression(condition.operands[1], row, context);
    return !IsNull(left) && !IsNull(right) && MatchesComparison(condition, left, right);
  }
  if (condition.kind != kAnd) return IsTrue(EvaluateExpression(condition, row, context));
  return std::ranges::all_of(condition.operands,
                             [&](const Expression& operand) { return IsSatisfied(operand, row, context); });
}

void CheckResultRowSize(size_t string_bytes) {
  if (string_bytes <= kMaxResultRowBytes) return;
  throw Error(sql_state::kProgramLimitExceeded, "result row exceeds the limit of {} bytes", kMaxResultRowBytes);
}

void ProjectRow(std::span<const Expression> expressions, std::span<const Value> row, ExecutionContext& context,
                Row& output) {
  size_t string_bytes = 0;
  for (size_t index = 0; index < expressions.size(); ++index) {
    const Value& value = output[index] = EvaluateExpression(expressions[index], row, context);
    if (const auto* bytes = std::get_if<std::string>(&value)) CheckResultRowSize(string_bytes += bytes->size());
  }
}

// Encodings are prefix-free, so inverting their bytes reverses their order.
void AppendSortKey(const SortKey& key, std::span<const Value> row, ExecutionContext& context, std::string& bytes) {
  const Value& value = EvaluateExpression(key.expression, row, context);
  if (key.are_nulls_first != key.is_descending) bytes += IsNull(value) == key.are_nulls_first ? '\0' : '\1';
  const size_t start = bytes.size();
  AppendKeyColumn(key.expression.type.id, value, bytes);
  if (key.is_descending) std::transform(bytes.begin() + start, bytes.end(), bytes.begin() + start, std::bit_not());
}

void FoldConstants(Expression& expression, ExecutionContext& context) {
  const ExpressionKind kind = expression.kind;
  if (kind == kCase) {
    FoldCase(expression, context);
  } else if (kind == kAnd || kind == kOr || kind == kCoalesce) {
    FoldShortCircuit(expression, context);
  } else {
    for (Expression& operand : expression.operands) FoldConstants(operand, context);
    if (IsStrict(expression) && std::ranges::any_of(expression.operands, IsNullConstant))
      ReplaceByConstant(expression, kNull);
  }
  if (!expression.operands.empty() && std::ranges::all_of(expression.operands, IsConstant) &&
      GetVolatility(expression) == Volatility::kImmutable) {
    ReplaceByConstant(expression, EvaluateOperator(expression, {}, context));
  }
}

void FoldConstants(std::optional<Expression>& expression, ExecutionContext& context) {
  if (expression) FoldConstants(*expression, context);
}

void PostponeVolatileConditions(Expression& filter) {
  if (filter.kind != kAnd || !CallsVolatileFunction(filter)) return;
  std::vector<Expression> conditions;
  MoveConjuncts(filter, conditions);
  std::ranges::stable_partition(conditions, std::not_fn(CallsVolatileFunction));
  filter.operands = std::move(conditions);
}

void PrioritizeSimpleConditions(Expression& filter) {
  if (filter.kind != kAnd || IsSimpleCondition(filter)) return;
  std::vector<Expression> conditions;
  MoveConjuncts(filter, conditions);
  std::ranges::stable_partition(conditions, IsSimpleCondition);
  filter.operands = std::move(conditions);
}

std::vector<Expression> ListRowIndependentConditions(const Expression& filter) {
  if (IsRowIndependent(filter) && CanEvaluateRepeatedly(filter)) return {filter};
  std::vector<Expression> conditions;
  if (filter.kind != kAnd) return conditions;
  for (const Expression& operand : filter.operands) {
    std::ranges::move(ListRowIndependentConditions(operand), std::back_inserter(conditions));
  }
  return conditions;
}

std::vector<Expression*> ListConjuncts(Expression& filter) {
  std::vector<Expression*> conditions;
  AppendConjuncts(filter, conditions);
  return conditions;
}

void VisitNodes(const Expression& expression, absl::FunctionRef<void(const Expression&)> visit) {
  for (const Expression& operand : expression.operands) VisitNodes(operand, visit);
  visit(expression);
}

void ReplaceNodes(Expression& expression, absl::FunctionRef<void(Expression&)> visit) {
  for (Expression& operand : expression.operands) ReplaceNodes(operand, visit);
  visit(expression);
}

void VisitAggregateInputs(Aggregate& aggregate, absl::FunctionRef<void(Expression&)> visit) {
  std::ranges::for_each(aggregate.call.operands, visit);
  if (aggregate.filter) visit(*aggregate.filter);
  std::ranges::for_each(aggregate.order, visit, &SortKey::expression);
}

bool ContainsKind(const Expression& expression, ExpressionKind kind) {
  return expression.kind == kind ||
         std::ranges::any_of(expression.operands, [kind](const auto& operand) { return ContainsKind(operand, kind); });
}

bool CallsVolatileFunction(const Expression& expression) {
  return GetVolatility(expression) == Volatility::kVolatile ||
         std::ranges::any_of(expression.operands, CallsVolatileFunction);
}

bool HasSideEffects(const Expression& expression) {
  return expression.has_side_effects || GetVolatility(expression) == Volatility::kVolatile ||
         std::ranges::any_of(expression.operands, HasSideEffects);
}

bool CanEvaluateRepeatedly(const Expression& expression) {
  return (!expression.has_side_effects || expression.operands.empty()) &&
         GetVolatility(expression) != Volatility::kVolatile &&
         std::ranges::all_of(expression.operands, CanEvaluateRepeatedly);
}

bool IsImmutable(const Expression& expression) {
  return GetVolatility(expression) == Volatility::kImmutable && std::ranges::all_of(expression.operands, IsImmutable);
}

bool IsRowIndependent(const Expression& expression) {
  if (expression.kind == kColumn || expression.kind == kAggregate || expression.kind == kComputedColumn) return false;
  if (GetVolatility(expression) == Volatility::kVolatile) return false;
  return std::ranges::all_of(expression.operands, IsRowIndependent);
}

bool AreExpressionsEqual(const Expression& left, const Expression& right) {
  if (left.kind != right.kind || left.type != right.type) return false;
  if (!IsConstant(left)) {
    return left.detail == right.detail && std::ranges::equal(left.operands, right.operands, AreExpressionsEqual);
  }
  std::string left_bytes;
  std::string right_bytes;
  AppendRowColumn(left.type.id, left.value, left_bytes);
  AppendRowColumn(right.type.id, right.value, right_bytes);
  return left_bytes == right_bytes;
}

bool AreSortKeysEqual(const SortKey& left, const SortKey& right) {
  return left.is_descending == right.is_descending && left.are_nulls_first == right.are_nulls_first &&
         AreExpressionsEqual(left.expression, right.expression);
}

bool AreAggregatesEqual(const Aggregate& left, const Aggregate& right) {
  return left.is_distinct == right.is_distinct && AreExpressionsEqual(left.call, right.call) &&
         left.filter.has_value() == right.filter.has_value() &&
         (!left.filter || AreExpressionsEqual(*left.filter, *right.filter)) &&
         std::ranges::equal(left.order, right.order, AreSortKeysEqual);
}

void CollectColumns(const Expression& expression, ColumnSet& columns) {
  if (expression.kind == kColumn) columns[expression.detail] = true;
  for (const Expression& operand : expression.operands) CollectColumns(operand, columns);
}

}  // namespace hexad::sql
