// Functions and operators on arrays.
#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "sql/expression/binder.h"
#include "sql/functions/characters.h"
#include "sql/functions/registry.h"
#include "sql/row_codec.h"
#include "sql/types/array.h"
#include "sql/types/text.h"

namespace hexad::sql {
namespace {

// A NULL array has none.
std::vector<Value> GetElements(const Arguments& arguments, size_t index) {
  return IsNull(arguments[index]) ? std::vector<Value>() : DecodeArray(arguments.GetType(index), arguments[index]);
}

int64_t GetLowerBound(const Arguments& arguments) { return IsVector(arguments.GetType(0)) ? 0 : 1; }

// Equal values, and two NULLs, have the same key.
std::string MakeKey(TypeId type, const Value& value) {
  std::string key;
  AppendKeyColumn(type, value, key);
  return key;
}

// For the functions that compare the elements of their first argument.
void CheckElementsComparable(const Expression& call) { CheckComparable({GetElementType(call.operands[0].type.id)}); }

// Each argument is an array or an element.
Value Concatenate(const Arguments& arguments) {
  std::string array;
  bool is_null = true;
  for (size_t index = 0; index < arguments.GetCount(); ++index) {
    const bool is_array = IsArray(arguments.GetType(index));
    if (is_array && IsNull(arguments[index])) continue;
    is_null = false;
    if (is_array) {
      CheckValueSize((array += arguments.GetText(index)).size());
    } else {
      AppendArrayElement(arguments.GetType(index), arguments[index], array);
    }
  }
  return is_null ? Value() : Value(std::move(array));
}

Value CountElements(const Arguments& arguments) { return std::ssize(GetElements(arguments, 0)); }

enum class Dimension { kLength, kLowerBound, kUpperBound, kCount, kText };

// An empty array has no dimension.
template <Dimension Property>
Value DescribeDimension(const Arguments& arguments) {
  const int64_t length = std::ssize(GetElements(arguments, 0));
  const int64_t lower_bound = GetLowerBound(arguments);
  if ((length == 0 && lower_bound == 1) || (arguments.GetCount() == 2 && arguments.GetInteger(1) != 1)) return {};
  const int64_t upper_bound = lower_bound + length - 1;
  if (Property == Dimension::kText) return fmt::format("[{}:{}]", lower_bound, upper_bound);
  if (Property == Dimension::kCount) return int64_t{1};
  return Property == Dimension::kLength ? length : Property == Dimension::kLowerBound ? lower_bound : upper_bound;
}

// Calls `visit` with each element of the first argument, and whether it is not distinct from the second argument.
void MatchElements(const Arguments& arguments, absl::FunctionRef<void(const Value&, bool)> visit) {
  const TypeId type = arguments.GetType(1);
  const std::string key = MakeKey(type, arguments[1]);
  for (const Value& element : GetElements(arguments, 0)) visit(element, MakeKey(type, element) == key);
}

std::vector<Value> ListPositions(const Arguments& arguments, int64_t first_position) {
  std::vector<Value> positions;
  int64_t position = GetLowerBound(arguments);
  MatchElements(arguments, [&](const Value&, bool is_match) {
    if (is_match && position >= first_position) positions.emplace_back(position);
    ++position;
  });
  return positions;
}

Value FindPosition(const Arguments& arguments) {
  const bool has_start = arguments.GetCount() == 3;
  if (has_start && IsNull(arguments[2]) && !IsNull(arguments[0]))
    throw Error(sql_state::kNullValueNotAllowed, "initial position must not be null");
  if (IsNull(arguments[0])) return {};
  const std::vector<Value> positions = ListPositions(arguments, has_start ? arguments.GetInteger(2) : 0);
  return positions.empty() ? Value() : positions.front();
}

Value FindPositions(const Arguments& arguments) {
  return IsNull(arguments[0]) ? Value() : EncodeArray(arguments.GetResultType(), ListPositions(arguments, 0));
}

// Without a third argument, it removes them.
Value ReplaceElements(const Arguments& arguments) {
  if (IsNull(arguments[0])) return {};
  std::string array;
  MatchElements(arguments, [&](const Value& element, bool is_match) {
    if (!is_match || arguments.GetCount() == 3)
      AppendArrayElement(arguments.GetType(1), is_match ? arguments[2] : element, array);
  });
  return array;
}

// How many elements of the argument `part` equal one of the argument `whole`, and how many it has.
std::pair<size_t, size_t> CountContained(const Arguments& arguments, size_t whole, size_t part) {
  const TypeId type = GetElementType(arguments.GetType(0));
  absl::flat_hash_set<std::string> keys;
  for (const Value& element : GetElements(arguments, whole)) {
    if (!IsNull(element)) keys.insert(MakeKey(type, element));
  }
  const std::vector<Value> elements = GetElements(arguments, part);
  return {std::ranges::count_if(elements, [&](const Value& element) { return keys.contains(MakeKey(type, element)); }),
          elements.size()};
}

template <size_t Whole>
Value Contains(const Arguments& arguments) {
  const auto [contained_count, element_count] = CountContained(arguments, Whole, 1 - Whole);
  return ConvertBoolean(contained_count == element_count);
}

Value Overlaps(const Arguments& arguments) { return ConvertBoolean(CountContained(arguments, 0, 1).first > 0); }

Value JoinElements(const Arguments& arguments) {
  if (IsNull(arguments[0]) || IsNull(arguments[1])) return {};
  const bool shows_nulls = arguments.GetCount() == 3 && !IsNull(arguments[2]);
  std::string text;
  std::string_view separator;
  for (const Value& element : GetElements(arguments, 0)) {
    if (IsNull(element) && !shows_nulls) continue;
    text += std::exchange(separator, arguments.GetText(1));
    if (IsNull(element)) {
      text += arguments.GetText(2);
    } else {
      AppendEncodedValue(GetElementType(arguments.GetType(0)), Format::kText, element,
                         arguments.context.GetValueContext(), text);
    }
    CheckValueSize(text.size());
  }
  return text;
}

// A NULL delimiter separates all characters, and an empty one none.
Value SplitText(const Arguments& arguments) {
  if (IsNull(arguments[0])) return {};
  const bool has_null_text = arguments.GetCount() == 3 && !IsNull(arguments[2]);
  std::string array;
  const auto add_part = [&](std::string_view part) {
    AppendArrayElement(TypeId::kText, has_null_text && part == arguments.GetText(2) ? Value() : std::string(part),
                       array);
  };
  std::string_view rest = arguments.GetText(0);
  if (rest.empty()) return array;
  if (IsNull(arguments[1])) {
    for (std::string_view character; !rest.empty(); rest.remove_prefix(character.size()))
      add_part(character = GetCharacterPrefix(rest, 1));
    return array;
  }
  const std::string& delimiter = arguments.GetText(1);
  for (size_t end = 0; !delimiter.empty() && (end = FindBytes(rest, delimiter)) != std::string_view::npos;) {
    add_part(rest.substr(0, end));
    rest.remove_prefix(end + delimiter.size());
  }
  add_part(rest);
  return array;
}

Value TrimArray(const Arguments& arguments) {
  const std::vector<Value> elements = GetElements(arguments, 0);
  const int64_t count = arguments.GetInteger(1);
  if (count < 0 || count > std::ssize(elements)) {
    throw Error(sql_state::kArraySubscriptError, "number of elements to trim must be between 0 and {}",
                elements.size());
  }
  return EncodeArray(arguments.GetResultType(), std::span(elements).first(elements.size() - count));
}

}  // namespace

void AddArrayFunctions(FunctionList& list) {
  using enum TypeId;
  using enum Volatility;
  const auto add_nonstrict = [&list](std::string_view name, std::vector<TypeId> types, TypeId result,
                                     decltype(Function::call) call, Volatility volatility = kImmutable) {
    list.push_back({name, std::move(types), result, call, volatility, /*is_strict=*/false});
  };
  for (const char* name : {"||", "array_cat"}) add_nonstrict(name, {kAnyArray, kAnyArray}, kAnyArray, Concatenate);
  for (const char* name : {"||", "array_append"}) add_nonstrict(name, {kAnyArray, kAnyElement}, kAnyArray, Concatenate);
  for (const char* name : {"||", "array_prepend"})
    add_nonstrict(name, {kAnyElement, kAnyArray}, kAnyArray, Concatenate);
  list.push_back({"cardinality", {kAnyArray}, kInt4, CountElements});
  list.push_back({"array_length", {kAnyArray, kInt4}, kInt4, DescribeDimension<Dimension::kLength>});
  list.push_back({"array_lower", {kAnyArray, kInt4}, kInt4, DescribeDimension<Dimension::kLowerBound>});
  list.push_back({"array_upper", {kAnyArray, kInt4}, kInt4, DescribeDimension<Dimension::kUpperBound>});
  list.push_back({"array_ndims", {kAnyArray}, kInt4, DescribeDimension<Dimension::kCount>});
  list.push_back({"array_dims", {kAnyArray}, kText, DescribeDimension<Dimension::kText>});
  list.push_back({"trim_array", {kAnyArray, kInt4}, kAnyArray, TrimArray});
  add_nonstrict("array_to_string", {kAnyArray, kText}, kText, JoinElements, kStable);
  add_nonstrict("array_to_string", {kAnyArray, kText, kText}, kText, JoinElements, kStable);
  add_nonstrict("string_to_array", {kText, kText}, kTextArray, SplitText);
  add_nonstrict("string_to_array", {kText, kText, kText}, kTextArray, SplitText);

  const size_t first_comparing_index = list.size();
  add_nonstrict("array_position", {kAnyArray, kAnyElement}, kInt4, FindPosition);
  add_nonstrict("array_position", {kAnyArray, kAnyElement, kInt4}, kInt4, FindPosition);
  add_nonstrict("array_positions", {kAnyArray, kAnyElement}, GetArrayType(kInt4), FindPositions);
  add_nonstrict("array_remove", {kAnyArray, kAnyElement}, kAnyArray, ReplaceElements);
  add_nonstrict("array_replace", {kAnyArray, kAnyElement, kAnyElement}, kAnyArray, ReplaceElements);
  list.push_back({"@>", {kAnyArray, kAnyArray}, kBoolean, Contains<0>});
  list.push_back({"<@", {kAnyArray, kAnyArray}, kBoolean, Contains<1>});
  list.push_back({"&&", {kAnyArray, kAnyArray}, kBoolean, Overlaps});
  for (Function& function : std::span(list).subspan(first_comparing_index))
    function.check_constants = CheckElementsComparable;
}

}  // namespace hexad::sql
