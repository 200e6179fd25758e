// The functions behind SQL's own syntax: tests that accept NULL, array constructors and subscripts.
#include <algorithm>

#include "sql/functions/registry.h"
#include "sql/limits.h"
#include "sql/row_codec.h"
#include "sql/types/array.h"
#include "sql/types/text.h"

namespace hexad::sql {
namespace {

bool AreEqual(const Arguments& arguments) {
  if (IsNull(arguments[0]) || IsNull(arguments[1])) return IsNull(arguments[0]) && IsNull(arguments[1]);
  return std::is_eq(CompareNonNull(arguments.GetType(0), arguments[0], arguments[1]));
}

Value IsDistinct(const Arguments& arguments) { return ConvertBoolean(!AreEqual(arguments)); }

Value ReplaceEqualByNull(const Arguments& arguments) { return AreEqual(arguments) ? Value() : arguments[0]; }

// NULL if the fields are equal, 0 if one is NULL, and otherwise the sign of their difference.
Value CompareRowFields(const Arguments& arguments) {
  if (IsNull(arguments[0]) || IsNull(arguments[1])) return int64_t{0};
  const auto order = CompareNonNull(arguments.GetType(0), arguments[0], arguments[1]);
  return std::is_eq(order) ? Value() : Value(int64_t{std::is_lt(order) ? -1 : 1});
}

Value ReplaceEqualLocalTimeByNull(const Arguments& arguments) {
  if (IsNull(arguments[0]) || IsNull(arguments[1])) return arguments[0];
  Value instant = arguments[0];
  CastValue(arguments.GetType(0), {TypeId::kTimestampTz}, CastContext::kImplicit, arguments.context.GetValueContext(),
            instant);
  return std::get<int64_t>(instant) == arguments.GetInteger(1) ? Value() : arguments[0];
}

template <bool IsGreatest>
Value FindExtreme(const Arguments& arguments) {
  const Value* extreme = arguments.values.front();
  for (const Value* value : arguments.values) {
    if (IsNull(*value)) continue;
    const auto order = IsGreatest ? std::strong_ordering::greater : std::strong_ordering::less;
    if (IsNull(*extreme) || CompareNonNull(arguments.GetResultType(), *value, *extreme) == order) extreme = value;
  }
  return *extreme;
}

template <bool (*Test)(const Value&), bool Expected>
Value TestBoolean(const Arguments& arguments) {
  return ConvertBoolean(Test(arguments[0]) == Expected);
}

template <bool CountsNulls>
Value CountArguments(const Arguments& arguments) {
  int64_t count = 0;
  for (const Value* value : arguments.values) count += IsNull(*value) == CountsNulls ? 1 : 0;
  return count;
}

Value ConstructArray(const Arguments& arguments) {
  std::string array;
  for (const Value* element : arguments.values) AppendArrayElement(arguments.GetType(0), *element, array);
  CheckValueSize(array.size());
  return array;
}

int64_t ConvertSubscript(const Arguments& arguments, size_t index) {
  return arguments.GetInteger(index) - (IsVector(arguments.GetType(0)) ? 0 : 1);
}

Value GetElement(const Arguments& arguments) {
  const TypeId element_type = GetElementType(arguments.GetType(0));
  std::string_view rest = std::get<std::string>(arguments[0]);
  Value element;
  for (int64_t index = ConvertSubscript(arguments, 1); index >= 0; --index) {
    if (rest.empty()) return {};
    ReadRowColumn(element_type, rest, element);
  }
  return element;
}

// A name is an array of 64 bytes from subscript 0, padded with zeros.
Value GetByteOfName(const Arguments& arguments) {
  const auto index = static_cast<uint64_t>(arguments.GetInteger(1));
  if (index > kMaxNameBytes) return {};
  return index < arguments.GetText(0).size() ? arguments.GetText(0).substr(index, 1) : std::string();
}

Value GetSlice(const Arguments& arguments) {
  const std::vector<Value> elements = DecodeArray(arguments.GetType(0), arguments[0]);
  const int64_t start = std::clamp<int64_t>(ConvertSubscript(arguments, 1), 0, std::ssize(elements));
  const int64_t end = std::clamp<int64_t>(ConvertSubscript(arguments, 2) + 1, start, std::ssize(elements));
  return EncodeArray(arguments.GetResultType(), std::span(elements).subspan(start, end - start));
}

}  // namespace

void AddSyntaxFunctions(FunctionList& list) {
  using enum TypeId;
  list.push_back({"SUBSCRIPT", {kAnyArray, kInt4}, kAnyElement, GetElement});
  list.push_back({"SUBSCRIPT", {kName, kInt4}, kInternalChar, GetByteOfName});
  list.push_back({"SLICE", {kAnyArray, kInt4, kInt4}, kAnyArray, GetSlice});
  const size_t first_index = list.size();
  list.push_back({"IS DISTINCT FROM", {kAnyElement, kAnyElement}, kBoolean, IsDistinct});
  list.push_back({"NULLIF", {kAnyElement, kAnyElement}, kAnyElement, ReplaceEqualByNull});
  list.push_back({"ROW COMPARISON", {kAnyElement, kAnyElement}, kInt4, CompareRowFields});
  for (const TypeId type : {kDate, kTimestamp}) {
    list.push_back(
        {kLocalTimeNullIfName, {type, kTimestampTz}, type, ReplaceEqualLocalTimeByNull, Volatility::kStable});
  }
  list.push_back({"IS TRUE", {kBoolean}, kBoolean, TestBoolean<IsTrue, true>});
  list.push_back({"IS NOT TRUE", {kBoolean}, kBoolean, TestBoolean<IsTrue, false>});
  list.push_back({"IS FALSE", {kBoolean}, kBoolean, TestBoolean<IsFalse, true>});
  list.push_back({"IS NOT FALSE", {kBoolean}, kBoolean, TestBoolean<IsFalse, false>});
  list.push_back({"IS UNKNOWN", {kBoolean}, kBoolean, TestBoolean<IsNull, true>});
  list.push_back({"IS NOT UNKNOWN", {kBoolean}, kBoolean, TestBoolean<IsNull, false>});
  const size_t first_variadic_index = list.size();
  list.push_back({"ARRAY", {kAnyElement}, kAnyArray, ConstructArray});
  list.push_back({"GREATEST", {kAnyElement}, kAnyElement, FindExtreme<true>});
  list.push_back({"LEAST", {kAnyElement}, kAnyElement, FindExtreme<false>});
  list.push_back({"num_nulls", {kAnyType}, kInt4, CountArguments<true>});
  list.push_back({"num_nonnulls", {kAnyType}, kInt4, CountArguments<false>});
  for (size_t index = first_index; index < list.size(); ++index) {
    list[index].is_strict = false;
    list[index].is_variadic = index >= first_variadic_index;
  }
}

}  // namespace hexad::sql
