// The functions and aggregates that make json and jsonb from other values. Each writes a json, which FinishJson
// normalizes if the result is a jsonb.
#include "sql/expression/coercion.h"
#include "sql/functions/registry.h"
#include "sql/parser/syntax.h"
#include "sql/types/array.h"
#include "sql/types/conversion.h"
#include "sql/types/json.h"
#include "sql/types/text.h"

namespace hexad::sql {
namespace {

using enum TypeId;

// The text of a scalar, with timestamps in the form of XML Schema.
std::string FormatScalar(TypeId type, const Value& value, const ValueContext& context) {
  if (type == kBoolean) return IsTrue(value) ? "true" : "false";
  std::string text;
  AppendEncodedValue(type, Format::kText, value, context, text);
  if ((type != kTimestamp && type != kTimestampTz) || text.ends_with("infinity")) return text;
  text[text.find(' ')] = 'T';
  const size_t end = std::min(text.find(' '), text.size());
  if (type == kTimestampTz && text[end - 3] != ':') text.insert(end, ":00");
  return text;
}

void AppendValue(TypeId type, const Value& value, const ValueContext& context, std::string& json) {
  if (IsNull(value)) {
    json += "null";
  } else if (IsArray(type)) {
    json += '[';
    std::string_view separator;
    for (const Value& element : DecodeArray(type, value))
      AppendValue(GetElementType(type), element, context, json += std::exchange(separator, ","));
    json += ']';
  } else if (const std::string text = FormatScalar(type, value, context);
             IsJson(type) || type == kBoolean || (GetCategory(type) == TypeCategory::kNumber && IsDigit(text.back()))) {
    json += text;
  } else {
    AppendJsonString(text, json);
  }
  CheckValueSize(json.size());
}

void AppendArgument(const Arguments& arguments, size_t index, std::string& json) {
  AppendValue(arguments.GetType(index), arguments[index], arguments.context.GetValueContext(), json);
}

// The key is the argument at `index`, and the value the next.
void AppendMember(const Arguments& arguments, size_t index, std::string& json) {
  const TypeId key_type = arguments.GetType(index);
  if (IsNull(arguments[index]))
    throw Error(sql_state::kInvalidParameterValue, "argument {}: key must not be null", index + 1);
  if (IsArray(key_type) || IsJson(key_type))
    throw Error(sql_state::kInvalidParameterValue, "key value must be scalar, not array, composite, or json");
  AppendJsonString(FormatScalar(key_type, arguments[index], arguments.context.GetValueContext()), json);
  AppendArgument(arguments, index + 1, json += " : ");
}

Value FinishJson(const Arguments& arguments, const std::string& json) {
  CheckValueSize(json.size());
  // A json is parsed only to check its depth.
  return ParseJson(arguments.GetResultType(), json);
}

Value ConvertToJson(const Arguments& arguments) {
  std::string json;
  AppendArgument(arguments, 0, json);
  return FinishJson(arguments, json);
}

Value BuildArray(const Arguments& arguments) {
  std::string json = "[";
  for (size_t index = 0; index < arguments.GetCount(); ++index)
    AppendArgument(arguments, index, json += index == 0 ? "" : ", ");
  return FinishJson(arguments, json + ']');
}

Value BuildObject(const Arguments& arguments) {
  if (arguments.GetCount() % 2 != 0)
    throw Error(sql_state::kInvalidParameterValue, "argument list must have even number of elements");
  std::string json = "{";
  for (size_t index = 0; index < arguments.GetCount(); index += 2)
    AppendMember(arguments, index, json += index == 0 ? "" : ", ");
  return FinishJson(arguments, json + '}');
}

Value BuildRow(const Arguments& arguments) {
  if (IsNull(arguments[0])) return {};
  std::string json = "{";
  for (size_t index = 1; index < arguments.GetCount(); index += 2) {
    AppendJsonString(arguments.GetText(index), json += index == 1 ? "" : ",");
    AppendArgument(arguments, index + 1, json += ':');
  }
  return FinishJson(arguments, json + '}');
}

bool IsArrayOrRow(const Expression& operand) {
  return IsArray(operand.type.id) ||
         (operand.kind == ExpressionKind::kFunction && GetFunction(operand.detail).call == BuildRow);
}

// The state is the items so far. With two arguments, they are members.
void AddItem(const Arguments& arguments, AggregateState& state) {
  const bool is_first = IsNull(state.value);
  std::string& json = is_first ? state.value.emplace<std::string>() : std::get<std::string>(state.value) += ", ";
  if (arguments.GetCount() == 2) return AppendMember(arguments, 0, json);
  if (!is_first && !IsNull(arguments[0]) && IsArrayOrRow(arguments.call.operands[0])) json += "\n ";
  AppendArgument(arguments, 0, json);
}

Value GetContainer(const Arguments& arguments, const AggregateState& state) {
  if (IsNull(state.value)) return {};
  const auto& items = std::get<std::string>(state.value);
  return FinishJson(arguments, arguments.call.operands.size() == 2 ? "{ " + items + " }" : '[' + items + ']');
}

constexpr AggregateCallbacks kContainerAggregate{AddItem, GetContainer, /*is_order_sensitive=*/true};

}  // namespace

void AddJsonConstructorFunctions(FunctionList& list) {
  using enum Volatility;
  for (const TypeId type : {kJson, kJsonb}) {
    const bool is_binary = type == kJsonb;
    list.push_back({is_binary ? "to_jsonb" : "to_json", {kAnyType}, type, ConvertToJson, kStable});
    for (const auto& [name, call] : {std::pair(is_binary ? "jsonb_build_array" : "json_build_array", &BuildArray),
                                     std::pair(is_binary ? "jsonb_build_object" : "json_build_object", &BuildObject)}) {
      list.push_back({name, {}, type, call, kStable});
      list.push_back({name, {kAnyType}, type, call, kStable, /*is_strict=*/false, /*is_variadic=*/true});
    }
    const auto add_aggregate = [&](std::string_view name, std::vector<TypeId> types) {
      list.push_back({.name = name,
                      .argument_types = std::move(types),
                      .result_type = type,
                      .volatility = kStable,
                      .is_strict = false,
                      .aggregate = &kContainerAggregate});
    };
    add_aggregate(is_binary ? "jsonb_agg" : "json_agg", {kAnyType});
    add_aggregate(is_binary ? "jsonb_object_agg" : "json_object_agg", {kAnyType, kAnyType});
  }
  list.push_back({kRowFunctionName, {kAnyType}, kJson, BuildRow, kStable, /*is_strict=*/false, /*is_variadic=*/true});
  list.push_back({"array_to_json", {kAnyArray}, kJson, ConvertToJson, kStable});
  list.push_back({"array_to_json", {kAnyArray, kBoolean}, kJson});
}

}  // namespace hexad::sql
