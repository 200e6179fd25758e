// The operators and functions that examine and edit json and jsonb.
#include <algorithm>
#include <charconv>

#include "absl/container/flat_hash_set.h"
#include "sql/functions/registry.h"
#include "sql/parser/syntax.h"
#include "sql/types/array.h"
#include "sql/types/conversion.h"
#include "sql/types/json.h"
#include "sql/types/text.h"

namespace hexad::sql {
namespace {

using Items = std::vector<JsonItem>;
using Path = std::span<const Value>;

std::string_view GetJson(const Arguments& arguments, size_t index) { return TrimSpaces(arguments.GetText(index)); }

bool IsObject(std::string_view json) { return GetJsonKind(json) == JsonKind::kObject; }

// A scalar has itself.
Items ListItems(std::string_view json) {
  if (!IsJsonContainer(json)) return {{.value = json}};
  Items items;
  JsonReader reader(json);
  for (JsonItem item; reader.ReadNext(item);) items.push_back(item);
  return items;
}

// In jsonb's spelling, unless `is_compact`.
std::string JoinItems(const Items& items, bool is_object, bool is_compact = false) {
  std::string json(1, is_object ? '{' : '[');
  for (const JsonItem& item : items) {
    if (json.size() > 1) json += is_compact ? "," : ", ";
    if (is_object) json.append(item.key).append(is_compact ? ":" : ": ");
    json += item.value;
  }
  return json + (is_object ? '}' : ']');
}

bool IsString(std::string_view json, std::string_view text) {
  if (GetJsonKind(json) != JsonKind::kString) return false;
  return json.find('\\') == std::string_view::npos ? json.substr(1, json.size() - 2) == text
                                                   : DecodeJsonString(json) == text;
}

std::optional<int64_t> ParseSubscript(std::string_view text) {
  ConsumeWhile(text, IsSpace);
  if (!text.starts_with("+-")) ConsumeCharacter(text, '+');
  int32_t subscript = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), subscript);
  return error == std::errc() && end == text.end() ? std::optional<int64_t>(subscript) : std::nullopt;
}

// The Find functions return an empty view if there is no such part. Of equal keys in a json, the last counts.
std::string_view FindMember(std::string_view json, std::string_view key) {
  std::string_view value;
  if (!IsObject(json)) return value;
  JsonReader reader(json);
  for (JsonItem item; reader.ReadNext(item);) {
    if (IsString(item.key, key)) value = item.value;
  }
  return value;
}

// A negative subscript counts from the end.
std::string_view FindElement(std::string_view json, int64_t subscript) {
  const Items items = ListItems(json);
  if (subscript < 0) subscript += std::ssize(items);
  return subscript < 0 || subscript >= std::ssize(items) ? std::string_view() : items[subscript].value;
}

std::string_view FindPath(std::string_view json, Path path) {
  for (const Value& step : path) {
    if (IsNull(step) || !IsJsonContainer(json)) return {};
    const auto& key = std::get<std::string>(step);
    const std::optional<int64_t> subscript = ParseSubscript(key);
    json = IsObject(json) ? FindMember(json, key) : subscript ? FindElement(json, *subscript) : std::string_view();
    if (json.empty()) break;
  }
  return json;
}

// The later arguments are one text array, or its elements.
std::vector<Value> GetKeys(const Arguments& arguments) {
  if (IsArray(arguments.GetType(1))) return DecodeArray(TypeId::kTextArray, arguments[1]);
  std::vector<Value> keys;
  for (size_t index = 1; index < arguments.GetCount(); ++index) keys.push_back(arguments[index]);
  return keys;
}

Value ConvertPart(std::string_view json, TypeId type) {
  if (json.empty() || (type == TypeId::kText && json == "null")) return {};
  return type == TypeId::kText && GetJsonKind(json) == JsonKind::kString ? DecodeJsonString(json) : std::string(json);
}

Value ExtractMember(const Arguments& arguments) {
  return ConvertPart(FindMember(GetJson(arguments, 0), arguments.GetText(1)), arguments.GetResultType());
}

// A scalar jsonb acts as an array of itself.
Value ExtractElement(const Arguments& arguments) {
  const std::string_view json = GetJson(arguments, 0);
  if (IsObject(json) || (arguments.GetType(0) == TypeId::kJson && !IsJsonContainer(json))) return {};
  return ConvertPart(FindElement(json, arguments.GetInteger(1)), arguments.GetResultType());
}

Value ExtractPath(const Arguments& arguments) {
  return ConvertPart(FindPath(GetJson(arguments, 0), GetKeys(arguments)), arguments.GetResultType());
}

Value GetKindName(const Arguments& arguments) {
  return std::string(GetJsonKindName(GetJsonKind(GetJson(arguments, 0))));
}

Value CountElements(const Arguments& arguments) {
  const std::string_view json = GetJson(arguments, 0);
  if (GetJsonKind(json) == JsonKind::kArray) return std::ssize(ListItems(json));
  throw Error(sql_state::kInvalidParameterValue, "cannot get array length of a {}",
              IsObject(json) ? "non-array" : "scalar");
}

std::string MakeSortKey(std::string_view scalar) {
  std::string key;
  AppendJsonbSortKey(scalar, key);
  return key;
}

bool ContainsValue(std::string_view whole, std::string_view part, ExecutionContext& context) {
  if (!context.is_speculating) context.transaction.CheckForInterrupt();
  if (GetJsonKind(whole) != GetJsonKind(part)) return false;
  if (!IsJsonContainer(whole)) return whole == part || MakeSortKey(whole) == MakeSortKey(part);
  const Items items = ListItems(whole);
  if (IsObject(whole)) {
    // Both have their keys in the same order.
    auto member = items.begin();
    return std::ranges::all_of(ListItems(part), [&](const JsonItem& expected) {
      member = std::ranges::find(member, items.end(), expected.key, &JsonItem::key);
      return member != items.end() && ContainsValue(member->value, expected.value, context);
    });
  }
  absl::flat_hash_set<std::string> scalar_keys;
  for (const JsonItem& item : items) {
    if (!IsJsonContainer(item.value)) scalar_keys.insert(MakeSortKey(item.value));
  }
  return std::ranges::all_of(ListItems(part), [&](const JsonItem& expected) {
    if (!IsJsonContainer(expected.value)) return scalar_keys.contains(MakeSortKey(expected.value));
    return std::ranges::any_of(
        items, [&](const JsonItem& item) { return ContainsValue(item.value, expected.value, context); });
  });
}

// Only at the top level does an array contain a bare scalar.
template <size_t Whole>
Value Contains(const Arguments& arguments) {
  const std::string_view whole = GetJson(arguments, Whole);
  const std::string_view part = GetJson(arguments, 1 - Whole);
  const bool wraps_part = GetJsonKind(whole) == JsonKind::kArray && !IsJsonContainer(part);
  return ConvertBoolean(ContainsValue(whole, wraps_part ? fmt::format("[{}]", part) : part, arguments.context));
}

// The key of a member, or an element that is a string, in jsonb's spelling.
std::string_view GetName(const JsonItem& item) { return item.key.empty() ? item.value : item.key; }

// Without the NULLs, in jsonb's spelling.
absl::flat_hash_set<std::string> QuoteKeys(const Arguments& arguments) {
  absl::flat_hash_set<std::string> keys;
  for (const Value& key : GetKeys(arguments)) {
    if (IsNull(key)) continue;
    std::string quoted_key;
    AppendJsonString(std::get<std::string>(key), quoted_key);
    keys.insert(std::move(quoted_key));
  }
  return keys;
}

template <bool NeedsAll>
Value HasKeys(const Arguments& arguments) {
  absl::flat_hash_set<std::string> missing_keys = QuoteKeys(arguments);
  const size_t key_count = missing_keys.size();
  for (const JsonItem& item : ListItems(GetJson(arguments, 0))) missing_keys.erase(std::string(GetName(item)));
  return ConvertBoolean(NeedsAll ? missing_keys.empty() : missing_keys.size() < key_count);
}

Value Concatenate(const Arguments& arguments) {
  const bool are_objects = IsObject(GetJson(arguments, 0)) && IsObject(GetJson(arguments, 1));
  Items items;
  for (const std::string_view json : {GetJson(arguments, 0), GetJson(arguments, 1)}) {
    std::ranges::copy(IsObject(json) && !are_objects ? Items{{.value = json}} : ListItems(json),
                      std::back_inserter(items));
  }
  return ParseJson(TypeId::kJsonb, JoinItems(items, are_objects));
}

std::string_view GetContainer(const Arguments& arguments, std::string_view action) {
  const std::string_view json = GetJson(arguments, 0);
  if (!IsJsonContainer(json)) throw Error(sql_state::kInvalidParameterValue, "cannot {} scalar", action);
  return json;
}

Value DeleteKeys(const Arguments& arguments) {
  const std::string_view json = GetContainer(arguments, "delete from");
  const absl::flat_hash_set<std::string> keys = QuoteKeys(arguments);
  Items items = ListItems(json);
  std::erase_if(items, [&keys](const JsonItem& item) { return keys.contains(std::string(GetName(item))); });
  return JoinItems(items, IsObject(json));
}

enum class Edit { kDelete, kReplace, kReplaceOrCreate, kInsertBefore, kInsertAfter };

// Makes one edit at the end of a path. A path whose earlier steps do not exist changes nothing.
struct PathEditor {
  Edit edit;
  Path path;
  std::string_view new_value;

  // The result's keys may be out of order.
  [[nodiscard]] std::string Apply(std::string_view json, size_t level = 0) const {
    if (IsNull(path[level]))
      throw Error(sql_state::kNullValueNotAllowed, "path element at position {} is null", level + 1);
    if (!IsJsonContainer(json)) return std::string(json);
    const auto& step = std::get<std::string>(path[level]);
    const bool is_object = IsObject(json);
    Items items = ListItems(json);
    const int64_t index =
        is_object ? std::ranges::find_if(items, [&step](const JsonItem& item) { return IsString(item.key, step); }) -
                        items.begin()
                  : ResolveSubscript(step, level, std::ssize(items));
    const bool exists = index >= 0 && index < std::ssize(items);
    std::string new_text;
    if (level + 1 < path.size()) {
      if (exists) items[index].value = new_text = Apply(items[index].value, level + 1);
    } else if (exists && edit == Edit::kDelete) {
      items.erase(items.begin() + index);
    } else if (exists && edit <= Edit::kReplaceOrCreate) {
      items[index].value = new_value;
    } else if (edit >= Edit::kReplaceOrCreate) {
      if (exists && is_object) throw Error(sql_state::kInvalidParameterValue, "cannot replace existing key");
      AppendJsonString(step, new_text);
      const int64_t position =
          std::clamp<int64_t>(index + (exists && edit == Edit::kInsertAfter ? 1 : 0), 0, std::ssize(items));
      items.insert(items.begin() + position, {new_text, new_value});
    }
    return JoinItems(items, is_object);
  }

  static int64_t ResolveSubscript(std::string_view step, size_t level, int64_t item_count) {
    const std::optional<int64_t> subscript = ParseSubscript(step);
    if (subscript) return *subscript < 0 ? *subscript + item_count : *subscript;
    throw Error(sql_state::kInvalidTextRepresentation, "path element at position {} is not an integer: {}", level + 1,
                QuoteInput(step));
  }
};

Value EditPath(const Arguments& arguments, Edit edit) {
  const std::string_view json = GetContainer(arguments, edit == Edit::kDelete ? "delete path in" : "set path in");
  const std::vector<Value> path = GetKeys(arguments);
  if (path.empty() || (edit <= Edit::kReplace && ListItems(json).empty())) return arguments[0];
  return ParseJson(TypeId::kJsonb,
                   PathEditor{edit, path, edit == Edit::kDelete ? "" : GetJson(arguments, 2)}.Apply(json));
}

Value DeletePath(const Arguments& arguments) { return EditPath(arguments, Edit::kDelete); }

Value SetPath(const Arguments& arguments) {
  return EditPath(arguments,
                  arguments.GetCount() == 3 || IsTrue(arguments[3]) ? Edit::kReplaceOrCreate : Edit::kReplace);
}

Value InsertAtPath(const Arguments& arguments) {
  return EditPath(arguments,
                  arguments.GetCount() == 4 && IsTrue(arguments[3]) ? Edit::kInsertAfter : Edit::kInsertBefore);
}

Value DeleteElement(const Arguments& arguments) {
  const std::string_view json = GetContainer(arguments, "delete from");
  if (IsObject(json)) throw Error(sql_state::kInvalidParameterValue, "cannot delete from object using integer index");
  return PathEditor{Edit::kDelete, std::array<Value, 1>{std::to_string(arguments.GetInteger(1))}}.Apply(json);
}

std::string RemoveNullMembers(std::string_view json, bool is_compact) {
  if (!IsJsonContainer(json)) {
    if (GetJsonKind(json) != JsonKind::kString) return std::string(json);
    std::string normalized;
    AppendJsonString(DecodeJsonString(json), normalized);
    return normalized;
  }
  Items items = ListItems(json);
  std::erase_if(items, [](const JsonItem& item) { return !item.key.empty() && item.value == "null"; });
  std::vector<std::string> texts;
  texts.reserve(2 * items.size());
  for (JsonItem& item : items) {
    if (!item.key.empty()) item.key = texts.emplace_back(RemoveNullMembers(item.key, is_compact));
    item.value = texts.emplace_back(RemoveNullMembers(item.value, is_compact));
  }
  return JoinItems(items, IsObject(json), is_compact);
}

Value StripNulls(const Arguments& arguments) {
  return RemoveNullMembers(GetJson(arguments, 0), arguments.GetType(0) == TypeId::kJson);
}

void AppendIndented(std::string_view json, size_t depth, std::string& output) {
  constexpr size_t kIndentWidth = 4;
  CheckValueSize(output.size());
  if (!IsJsonContainer(json)) {
    output += json;
    return;
  }
  output += json.front();
  std::string_view separator = "\n";
  for (const JsonItem& item : ListItems(json)) {
    output.append(std::exchange(separator, ",\n")).append(kIndentWidth * (depth + 1), ' ');
    if (!item.key.empty()) output.append(item.key).append(": ");
    AppendIndented(item.value, depth + 1, output);
  }
  output.append("\n").append(kIndentWidth * depth, ' ') += json.back();
}

Value FormatIndented(const Arguments& arguments) {
  std::string text;
  AppendIndented(GetJson(arguments, 0), 0, text);
  return text;
}

// A row for each item: its key if the container is an object, and its value unless `value_type` is absent.
class ItemGenerator final : public RowGenerator {
 public:
  ItemGenerator(std::string_view json, std::optional<TypeId> value_type)
      : json_(json), reader_(json_), value_type_(value_type) {}

  bool GenerateRow(std::span<Value> row) override {
    JsonItem item;
    if (!reader_.ReadNext(item)) return false;
    if (!item.key.empty()) row.front() = DecodeJsonString(item.key);
    if (value_type_) row.back() = ConvertPart(item.value, *value_type_);
    return true;
  }

 private:
  const std::string json_;
  JsonReader reader_;
  const std::optional<TypeId> value_type_;
};

template <JsonKind Kind>
std::unique_ptr<RowGenerator> GenerateItems(const Arguments& arguments) {
  const Function& function = GetFunction(arguments.call.detail);
  const std::string_view json = GetJson(arguments, 0);
  if (GetJsonKind(json) != Kind) {
    throw Error(sql_state::kInvalidParameterValue, "cannot call {} on a JSON {}", function.name,
                GetJsonKindName(GetJsonKind(json)));
  }
  return std::make_unique<ItemGenerator>(
      json, function.result_columns.empty() ? std::nullopt : std::optional(function.result_columns.back().second));
}

void AddGenerators(FunctionList& list, TypeId type, std::span<const std::string_view, 5> names) {
  using enum TypeId;
  list.push_back({.name = names[0],
                  .argument_types = {type},
                  .result_type = kText,
                  .create_generator = GenerateItems<JsonKind::kObject>});
  for (const size_t is_text : {0, 1}) {
    const TypeId value_type = is_text == 1 ? kText : type;
    list.push_back({.name = names[1 + is_text],
                    .argument_types = {type},
                    .result_type = value_type,
                    .create_generator = GenerateItems<JsonKind::kArray>,
                    .result_columns = {{"value", value_type}}});
    list.push_back({.name = names[3 + is_text],
                    .argument_types = {type},
                    .result_type = kText,
                    .create_generator = GenerateItems<JsonKind::kObject>,
                    .result_columns = {{"key", kText}, {"value", value_type}}});
  }
}

}  // namespace

void AddJsonFunctions(FunctionList& list) {
  using enum TypeId;
  for (const TypeId type : {kJson, kJsonb}) {
    const bool is_binary = type == kJsonb;
    list.push_back({"->", {type, kText}, type, ExtractMember});
    list.push_back({"->>", {type, kText}, kText, ExtractMember});
    list.push_back({"->", {type, kInt4}, type, ExtractElement});
    list.push_back({"->>", {type, kInt4}, kText, ExtractElement});
    list.push_back({"#>", {type, kTextArray}, type, ExtractPath});
    list.push_back({"#>>", {type, kTextArray}, kText, ExtractPath});
    list.push_back({is_binary ? "jsonb_extract_path" : "json_extract_path", {type, kText}, type, ExtractPath});
    list.back().is_variadic = true;
    list.push_back(
        {is_binary ? "jsonb_extract_path_text" : "json_extract_path_text", {type, kText}, kText, ExtractPath});
    list.back().is_variadic = true;
    list.push_back({is_binary ? "jsonb_typeof" : "json_typeof", {type}, kText, GetKindName});
    list.push_back({is_binary ? "jsonb_array_length" : "json_array_length", {type}, kInt4, CountElements});
    list.push_back({is_binary ? "jsonb_strip_nulls" : "json_strip_nulls", {type}, type, StripNulls});
  }
  AddGenerators(list, kJson,
                std::to_array<std::string_view>({"json_object_keys", "json_array_elements", "json_array_elements_text",
                                                 "json_each", "json_each_text"}));
  AddGenerators(list, kJsonb,
                std::to_array<std::string_view>({"jsonb_object_keys", "jsonb_array_elements",
                                                 "jsonb_array_elements_text", "jsonb_each", "jsonb_each_text"}));
  list.push_back({"@>", {kJsonb, kJsonb}, kBoolean, Contains<0>});
  list.push_back({"<@", {kJsonb, kJsonb}, kBoolean, Contains<1>});
  // JDBC takes a question mark for a parameter, so its users call the functions.
  for (const char* name : {"?", "jsonb_exists"}) list.push_back({name, {kJsonb, kText}, kBoolean, HasKeys<false>});
  for (const char* name : {"?|", "jsonb_exists_any"})
    list.push_back({name, {kJsonb, kTextArray}, kBoolean, HasKeys<false>});
  for (const char* name : {"?&", "jsonb_exists_all"})
    list.push_back({name, {kJsonb, kTextArray}, kBoolean, HasKeys<true>});
  list.push_back({"||", {kJsonb, kJsonb}, kJsonb, Concatenate});
  list.push_back({"-", {kJsonb, kText}, kJsonb, DeleteKeys});
  list.push_back({"-", {kJsonb, kTextArray}, kJsonb, DeleteKeys});
  list.push_back({"-", {kJsonb, kInt4}, kJsonb, DeleteElement});
  list.push_back({"#-", {kJsonb, kTextArray}, kJsonb, DeletePath});
  list.push_back({"jsonb_set", {kJsonb, kTextArray, kJsonb}, kJsonb, SetPath});
  list.push_back({"jsonb_set", {kJsonb, kTextArray, kJsonb, kBoolean}, kJsonb, SetPath});
  list.push_back({"jsonb_insert", {kJsonb, kTextArray, kJsonb}, kJsonb, InsertAtPath});
  list.push_back({"jsonb_insert", {kJsonb, kTextArray, kJsonb, kBoolean}, kJsonb, InsertAtPath});
  list.push_back({"jsonb_pretty", {kJsonb}, kText, FormatIndented});
}

}  // namespace hexad::sql
