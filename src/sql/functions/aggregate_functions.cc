#include "sql/functions/registry.h"
#include "sql/types/array.h"
#include "sql/types/float.h"
#include "sql/types/integer.h"
#include "sql/types/interval.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"

namespace hexad::sql {
namespace {

using enum TypeId;

void IgnoreRow(const Arguments&, AggregateState&) {}
Value GetRowCount(const Arguments&, const AggregateState& state) { return state.row_count; }
Value GetValue(const Arguments&, const AggregateState& state) { return state.value; }

void AddInteger(const Arguments& arguments, AggregateState& state) { state.integer_sum += arguments.GetInteger(0); }

Value GetIntegerSum(const Arguments& arguments, const AggregateState& state) {
  if (state.row_count == 0) return {};
  if (arguments.GetResultType() == kNumeric) return Numeric{.coefficient = state.integer_sum};
  if (state.integer_sum != static_cast<int64_t>(state.integer_sum)) ThrowIntegerOutOfRange(kInt8);
  return static_cast<int64_t>(state.integer_sum);
}

Value DivideByRowCount(const Value& sum, const AggregateState& state) {
  if (state.row_count == 0) return {};
  return ComputeNumeric(ArithmeticOperator::kDivide, sum, Numeric{.coefficient = state.row_count});
}

Value GetIntegerAverage(const Arguments&, const AggregateState& state) {
  return DivideByRowCount(Numeric{.coefficient = state.integer_sum}, state);
}

void AddNumber(const Arguments& arguments, AggregateState& state) {
  if (state.row_count == 1) {
    state.value = arguments[0];
  } else {
    ApplyArithmetic(ArithmeticOperator::kAdd, arguments.GetResultType(), state.value, arguments[0]);
  }
}

Value GetNumericAverage(const Arguments&, const AggregateState& state) { return DivideByRowCount(state.value, state); }

Value GetFloatAverage(const Arguments&, const AggregateState& state) {
  if (state.row_count == 0) return {};
  // PostgreSQL's average starts its sum at 0, so that sum is never -0.
  return EncodeFloat(DecodeFloat(NormalizeZero(kFloat8, std::get<int64_t>(state.value))) /
                     static_cast<double>(state.row_count));
}

template <bool IsMax>
void UpdateExtreme(const Arguments& arguments, AggregateState& state) {
  const TypeId type = arguments.GetResultType();
  if (state.row_count > 1) {
    const std::strong_ordering order = CompareNonNull(type, arguments[0], state.value);
    // PostgreSQL returns the last of equal numerics, which may differ in scale, but the first of equal bpchar values.
    if (std::is_eq(order) ? type == kChar : std::is_gt(order) != IsMax) return;
  }
  state.value = arguments[0];
}

// NULL values are skipped, and a NULL delimiter is empty.
void AppendString(const Arguments& arguments, AggregateState& state) {
  if (IsNull(arguments[0])) return;
  if (IsNull(state.value)) {
    state.value = arguments[0];
    return;
  }
  auto& text = std::get<std::string>(state.value);
  if (!IsNull(arguments[1])) text += arguments.GetText(1);
  text += arguments.GetText(0);
  CheckValueSize(text.size());
}

void AppendElement(const Arguments& arguments, AggregateState& state) {
  if (IsNull(state.value)) state.value = std::string();
  AppendArrayElement(arguments.GetType(0), arguments[0], std::get<std::string>(state.value));
  CheckValueSize(std::get<std::string>(state.value).size());
}

void AddInterval(const Arguments& arguments, AggregateState& state) {
  const Interval sum = IsNull(state.value) ? Interval() : DecodeInterval(state.value);
  state.value = EncodeInterval(AddIntervals(sum, DecodeInterval(arguments[0])));
}

Value GetIntervalAverage(const Arguments&, const AggregateState& state) {
  if (state.row_count == 0) return {};
  const auto divisor = static_cast<double>(state.row_count);
  return EncodeInterval(ScaleInterval(DecodeInterval(state.value), ArithmeticOperator::kDivide, divisor));
}

constexpr AggregateCallbacks kCount{IgnoreRow, GetRowCount};
constexpr AggregateCallbacks kIntegerSum{AddInteger, GetIntegerSum};
constexpr AggregateCallbacks kIntegerAverage{AddInteger, GetIntegerAverage};
constexpr AggregateCallbacks kSum{AddNumber, GetValue};
constexpr AggregateCallbacks kNumericAverage{AddNumber, GetNumericAverage};
constexpr AggregateCallbacks kFloatAverage{AddNumber, GetFloatAverage};
constexpr AggregateCallbacks kIntervalSum{AddInterval, GetValue};
constexpr AggregateCallbacks kIntervalAverage{AddInterval, GetIntervalAverage};
constexpr AggregateCallbacks kMin{UpdateExtreme<false>, GetValue};
constexpr AggregateCallbacks kMax{UpdateExtreme<true>, GetValue};
constexpr AggregateCallbacks kConcatenation{AppendString, GetValue, /*is_order_sensitive=*/true};
constexpr AggregateCallbacks kArray{AppendElement, GetValue, /*is_order_sensitive=*/true};

}  // namespace

void AddAggregateFunctions(FunctionList& list) {
  const auto add = [&list](std::string_view name, std::vector<TypeId> argument_types, TypeId result_type,
                           const AggregateCallbacks& callbacks) {
    list.push_back({.name = name,
                    .argument_types = std::move(argument_types),
                    .result_type = result_type,
                    .is_strict = !callbacks.is_order_sensitive,
                    .aggregate = &callbacks});
  };
  add("count", {}, kInt8, kCount);
  add("count", {kAnyType}, kInt8, kCount);
  for (const TypeId type : {kInt2, kInt4, kInt8}) {
    add("sum", {type}, type == kInt8 ? kNumeric : kInt8, kIntegerSum);
    add("avg", {type}, kNumeric, kIntegerAverage);
  }
  for (const TypeId type : {kNumeric, kFloat4, kFloat8}) {
    add("sum", {type}, type, kSum);
    add("avg", {type}, type == kNumeric ? kNumeric : kFloat8, type == kNumeric ? kNumericAverage : kFloatAverage);
  }
  add("sum", {kInterval}, kInterval, kIntervalSum);
  add("avg", {kInterval}, kInterval, kIntervalAverage);
  for (const TypeId type : {kInt2, kInt4, kInt8, kNumeric, kFloat4, kFloat8, kOid, kText, kChar, kDate, kTime,
                            kTimestamp, kTimestampTz, kInterval, kAnyArray, kAnyEnum}) {
    add("min", {type}, type, kMin);
    add("max", {type}, type, kMax);
  }
  add("bool_and", {kBoolean}, kBoolean, kMin);
  add("every", {kBoolean}, kBoolean, kMin);
  add("bool_or", {kBoolean}, kBoolean, kMax);
  for (const TypeId type : {kText, kBytea}) add("string_agg", {type, type}, type, kConcatenation);
  add("array_agg", {kAnyElement}, kAnyArray, kArray);
}

}  // namespace hexad::sql
