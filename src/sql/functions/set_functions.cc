// The set-returning functions, and the signatures of the window functions that executor/window_node.cc computes.
#include "sql/functions/registry.h"
#include "sql/parser/syntax.h"
#include "sql/row_codec.h"
#include "sql/types/array.h"
#include "sql/types/interval.h"

namespace hexad::sql {
namespace {

using enum TypeId;

class ValueListGenerator final : public RowGenerator {
 public:
  explicit ValueListGenerator(std::vector<Value> values) : values_(std::move(values)) {}

  bool GenerateRow(std::span<Value> row) override {
    if (next_value_ == values_.size()) return false;
    for (Value& value : row) value = std::move(values_[next_value_++]);
    return true;
  }

 private:
  std::vector<Value> values_;
  size_t next_value_ = 0;
};

class SeriesGenerator final : public RowGenerator {
 public:
  SeriesGenerator(TypeId type, Value start, Value stop, Value step, const TimeZone& time_zone)
      : type_(type), current_(std::move(start)), stop_(std::move(stop)), step_(std::move(step)), time_zone_(time_zone) {
    const bool is_timestamp = type == kTimestamp || type == kTimestampTz;
    const Value zero = is_timestamp ? EncodeInterval({}) : type == kNumeric ? Value(Numeric()) : Value(int64_t{0});
    direction_ = CompareValues(is_timestamp ? kInterval : type, step_, zero);
    if (std::is_eq(direction_)) throw Error(sql_state::kInvalidParameterValue, "step size cannot equal zero");
  }

  bool GenerateRow(std::span<Value> row) override {
    if (std::exchange(is_started_, true) && !Advance()) return false;
    row[0] = current_;
    return CompareNonNull(type_, current_, stop_) != direction_;
  }

 private:
  // Returns false if an integer overflows.
  bool Advance() {
    if (type_ == kNumeric) {
      ApplyArithmetic(ArithmeticOperator::kAdd, type_, current_, step_);
      return true;
    }
    auto& number = std::get<int64_t>(current_);
    if (type_ == kInt4 || type_ == kInt8) return !__builtin_add_overflow(number, std::get<int64_t>(step_), &number);
    number = AddIntervalToTimestamp(type_, number, DecodeInterval(step_), time_zone_);
    return true;
  }

  TypeId type_;
  Value current_;
  Value stop_;
  Value step_;
  TimeZone time_zone_;
  std::strong_ordering direction_ = std::strong_ordering::equal;
  bool is_started_ = false;
};

// Gives each element, and its position from 1 if the row has a second column.
class ElementGenerator final : public RowGenerator {
 public:
  explicit ElementGenerator(const Arguments& arguments)
      : element_type_(GetElementType(arguments.GetType(0))), array_(arguments.GetText(0)) {}

  bool GenerateRow(std::span<Value> row) override {
    if (elements_.empty()) return false;
    ReadRowColumn(element_type_, elements_, row[0]);
    if (row.size() > 1) row[1] = ++position_;
    return true;
  }

 private:
  TypeId element_type_;
  std::string array_;
  std::string_view elements_ = array_;
  int64_t position_ = 0;
};

std::unique_ptr<RowGenerator> GenerateSeries(const Arguments& arguments) {
  const TypeId type = arguments.GetResultType();
  Value step = arguments.GetCount() > 2 ? arguments[2] : type == kNumeric ? Value(Numeric{1, 0}) : Value(int64_t{1});
  return std::make_unique<SeriesGenerator>(type, arguments[0], arguments[1], std::move(step),
                                           arguments.context.GetTimeZone());
}

std::unique_ptr<RowGenerator> GenerateSubscripts(const Arguments& arguments) {
  const int64_t count = arguments.GetInteger(1) == 1 ? std::ssize(DecodeArray(arguments.GetType(0), arguments[0])) : 0;
  const int64_t first = IsVector(arguments.GetType(0)) ? 0 : 1;
  const int64_t last = first + count - 1;
  const bool is_reverse = arguments.GetCount() > 2 && IsTrue(arguments[2]);
  return std::make_unique<SeriesGenerator>(kInt4, is_reverse ? last : first, is_reverse ? first : last,
                                           int64_t{is_reverse ? -1 : 1}, TimeZone());
}

std::unique_ptr<RowGenerator> GenerateElements(const Arguments& arguments) {
  return std::make_unique<ElementGenerator>(arguments);
}

}  // namespace

std::unique_ptr<RowGenerator> GenerateValues(std::vector<Value> values) {
  return std::make_unique<ValueListGenerator>(std::move(values));
}

void AddSetFunctions(FunctionList& list) {
  const auto add_set = [&list](std::string_view name, std::vector<TypeId> types, TypeId result_type,
                               decltype(Function::create_generator) create) {
    list.push_back({.name = name,
                    .argument_types = std::move(types),
                    .result_type = result_type,
                    .volatility = Volatility::kStable,
                    .create_generator = create});
  };
  for (const TypeId type : {kInt4, kInt8, kNumeric}) {
    add_set("generate_series", {type, type}, type, GenerateSeries);
    add_set("generate_series", {type, type, type}, type, GenerateSeries);
  }
  for (const TypeId type : {kTimestamp, kTimestampTz})
    add_set("generate_series", {type, type, kInterval}, type, GenerateSeries);
  add_set("generate_subscripts", {kAnyArray, kInt4}, kInt4, GenerateSubscripts);
  add_set("generate_subscripts", {kAnyArray, kInt4, kBoolean}, kInt4, GenerateSubscripts);
  add_set("unnest", {kAnyArray}, kAnyElement, GenerateElements);
  add_set("_pg_expandarray", {kAnyArray}, kAnyElement, GenerateElements);
  list.back().result_columns = {{"x", kAnyElement}, {"n", kInt4}};

  const auto add_window = [&list](std::string_view name, std::vector<TypeId> types, TypeId result_type) {
    list.push_back(
        {.name = name, .argument_types = std::move(types), .result_type = result_type, .is_window_function = true});
  };
  for (const char* name : {"row_number", "rank", "dense_rank"}) add_window(name, {}, kInt8);
  for (const char* name : {"percent_rank", "cume_dist"}) add_window(name, {}, kFloat8);
  add_window("ntile", {kInt4}, kInt4);
  for (const char* name : {"lag", "lead", "first_value", "last_value"}) add_window(name, {kAnyElement}, kAnyElement);
  for (const char* name : {"lag", "lead", "nth_value"}) add_window(name, {kAnyElement, kInt4}, kAnyElement);
  for (const char* name : {"lag", "lead"}) add_window(name, {kAnyElement, kInt4, kAnyElement}, kAnyElement);
}

}  // namespace hexad::sql
