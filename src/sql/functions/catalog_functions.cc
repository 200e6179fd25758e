// The functions that describe the objects of pg_catalog. Each gives NULL for an OID that names no object of its kind.
// They are volatile only because reading the catalog may suspend.
#include <algorithm>
#include <array>

#include "sql/catalog/system_views.h"
#include "sql/functions/registry.h"
#include "sql/parser/identifier.h"
#include "sql/system_catalog/definitions.h"
#include "sql/system_catalog/system_table.h"
#include "sql/types/array.h"

namespace hexad::sql {
namespace {

using enum TypeId;

Oid GetOid(const Arguments& arguments, size_t index = 0) { return static_cast<Oid>(arguments.GetInteger(index)); }
Value ConvertText(std::optional<std::string> text) { return text ? Value(std::move(*text)) : Value(); }

// The last argument of a function that has one for it says whether to omit the parentheses that are not needed.
DeparseOptions GetOptions(const Arguments& arguments) {
  const size_t last = arguments.GetCount() - 1;
  return {arguments.context.GetValueContext(), arguments.GetType(last) == kBoolean && IsTrue(arguments[last])};
}

// The table that has `oid`, or whose index has.
const Table* FindTable(const Catalog& catalog, Oid oid) {
  const auto key = catalog.relation_keys.find(oid);
  if (key == catalog.relation_keys.end()) return nullptr;
  const Table* const table = catalog.FindTable(key->second);
  return table != nullptr ? table : catalog.FindTableOfIndex(key->second);
}

Value GetNull(const Arguments&) { return {}; }

Value FormatType(const Arguments& arguments) {
  if (IsNull(arguments[0])) return {};
  const Oid oid = GetOid(arguments);
  const std::optional<std::string> name = arguments.context.object_resolver.FormatObjectName(kRegtype, oid);
  if (!name) return oid == 0 ? "-" : "???";
  if (IsNull(arguments[1]) || IsUserType(TypeId{oid}) || FindPseudoTypeName(oid)) return *name;
  const Type type{TypeId{oid}, static_cast<int32_t>(std::max<int64_t>(arguments.GetInteger(1), -1))};
  return FormatCastTarget(type, nullptr);
}

Value FormatStoredExpression(const Arguments& arguments) {
  const std::shared_ptr<const Catalog> catalog = GetListedCatalog(arguments.context);
  const Table* const table = FindTable(*catalog, GetOid(arguments, 1));
  return table == nullptr
             ? Value()
             : ConvertText(FormatReferencedExpression(arguments.GetText(0), *table, GetOptions(arguments)));
}

Value FormatIndex(const Arguments& arguments) {
  const std::shared_ptr<const Catalog> catalog = GetListedCatalog(arguments.context);
  const Table* const table = FindTable(*catalog, GetOid(arguments));
  if (table == nullptr) return {};
  const DeparseOptions options = GetOptions(arguments);
  for (const Index* index : table->ListIndexes()) {
    if (index->oid != GetOid(arguments)) continue;
    if (const size_t number = arguments.GetCount() > 1 ? arguments.GetInteger(1) : 0; number != 0) {
      const bool exists = number <= index->columns.size() + index->included_columns.size();
      return exists ? FormatIndexColumn(*table, *index, number - 1, options) : "";
    }
    const std::string full_name = FormatQualifiedName(table->schema, table->name);
    const std::string name =
        options.is_pretty
            ? arguments.context.object_resolver.FormatObjectName(kRegclass, table->oid).value_or(full_name)
            : full_name;
    return FormatIndexDefinition(*table, *index, name, options);
  }
  return {};
}

Value FormatConstraint(const Arguments& arguments) {
  const std::shared_ptr<const Catalog> catalog = GetListedCatalog(arguments.context);
  const Oid oid = GetOid(arguments);
  const Table* table = FindTable(*catalog, oid);
  for (auto entry = catalog->tables.begin(); table == nullptr && entry != catalog->tables.end(); ++entry) {
    if (HasConstraintWithoutIndex(entry->second, oid)) table = &entry->second;
  }
  for (const ConstraintSummary& constraint :
       table == nullptr ? std::vector<ConstraintSummary>() : ListConstraints(*table)) {
    if (constraint.oid == oid) return FormatConstraintDefinition(*catalog, *table, constraint, GetOptions(arguments));
  }
  return {};
}

Value FormatView(const Arguments& arguments) {
  const Oid oid = arguments.GetType(0) == kText
                      ? arguments.context.object_resolver.ParseObjectName(kRegclass, arguments.GetText(0))
                      : GetOid(arguments);
  const std::shared_ptr<const Catalog> catalog = GetListedCatalog(arguments.context);
  const Table* const view = catalog->FindTableByOid(oid);
  if (view == nullptr || !view->IsView()) return {};
  return FormatViewDefinition(*catalog, *view, arguments.context.GetValueContext());
}

// A `catalog_oid` of 0 matches all.
Value FindComment(const Arguments& arguments, Oid catalog_oid, int64_t column) {
  const std::shared_ptr<const Catalog> catalog = GetListedCatalog(arguments.context);
  Value result;
  const auto visit = [&](Oid comment_catalog, Oid oid, uint32_t comment_column, std::string_view comment) {
    if (oid == GetOid(arguments) && comment_column == column && (catalog_oid == 0 || comment_catalog == catalog_oid))
      result = std::string(comment);
  };
  const Table* const table = FindTable(*catalog, GetOid(arguments));
  table != nullptr ? VisitTableComments(*table, visit) : VisitComments(*catalog, visit);
  return result;
}

Value GetObjectComment(const Arguments& arguments) {
  if (arguments.GetCount() == 1) return FindComment(arguments, 0, 0);
  const Table* const catalog = FindSystemView("", arguments.GetText(1));
  return catalog == nullptr ? Value() : FindComment(arguments, catalog->oid, 0);
}

Value GetColumnComment(const Arguments& arguments) {
  return FindComment(arguments, kPgClassOid, arguments.GetInteger(1));
}

// An object is visible if its name needs no schema.
template <TypeId NameType>
Value IsVisible(const Arguments& arguments) {
  const std::optional<std::string> name =
      arguments.context.object_resolver.FormatObjectName(NameType, GetOid(arguments));
  if (!name) return {};
  bool is_quoted = false;
  return ConvertBoolean(
      std::ranges::none_of(*name, [&is_quoted](char byte) { return !(is_quoted ^= byte == '"') && byte == '.'; }));
}

// Only pg_catalog has such objects.
Value IsBuiltinVisible(const Arguments& arguments) {
  return MakeOptionalValue(GetOid(arguments) < kFirstUserOid, ConvertBoolean(true));
}

Value IsPublishable(const Arguments& arguments) {
  const std::shared_ptr<const Catalog> catalog = GetListedCatalog(arguments.context);
  const Table* const table = FindTable(*catalog, GetOid(arguments));
  return ConvertBoolean(table != nullptr && table->oid == GetOid(arguments));
}

Value GetUserName(const Arguments& arguments) {
  for (std::string& name : ListRoleNames(*GetListedCatalog(arguments.context), arguments.context)) {
    if (GetRoleOid(name) == GetOid(arguments)) return std::move(name);
  }
  return fmt::format("unknown (OID={})", GetOid(arguments));
}

Value ListCurrentSchemas(const Arguments& arguments) {
  std::vector<Value> names;
  const std::vector<std::string>& schemas = arguments.context.catalog.GetSearchPath();
  if (IsTrue(arguments[0]) && std::ranges::count(schemas, "pg_catalog") == 0) names.emplace_back("pg_catalog");
  std::ranges::copy(schemas, std::back_inserter(names));
  return EncodeArray(arguments.GetResultType(), names);
}

Value FindObjectByName(const Arguments& arguments) {
  try {
    return int64_t{arguments.context.object_resolver.ParseObjectName(arguments.GetResultType(), arguments.GetText(0))};
  } catch (const Error& error) {
    const std::string_view code = error.sql_state;
    if (code != sql_state::kUndefinedTable && code != sql_state::kUndefinedObject &&
        code != sql_state::kInvalidSchemaName)
      throw;
    return {};
  }
}

Value GetArgumentType(const Arguments& arguments) { return static_cast<int64_t>(arguments.GetType(0)); }

Value GetEncodingName(const Arguments& arguments) {
  constexpr int64_t kUtf8 = 6;
  return arguments.GetCount() == 0 || arguments.GetInteger(0) == kUtf8 ? "UTF8" : "";
}

// What an object whose list of privileges is NULL grants to its owner, and to everyone.
Value ListDefaultPrivileges(const Arguments& arguments) {
  struct Defaults {
    std::string_view kind;
    std::string_view of_owner;
    std::string_view of_public;
  };
  constexpr auto kDefaults = std::to_array<Defaults>({{"r", "arwdDxt"},
                                                      {"s", "rwU"},
                                                      {"n", "UC"},
                                                      {"d", "CTc", "Tc"},
                                                      {"f", "X", "X"},
                                                      {"l", "U", "U"},
                                                      {"T", "U", "U"},
                                                      {"L", "rw"},
                                                      {"t", "C"},
                                                      {"F", "U"},
                                                      {"S", "U"}});
  const auto* defaults = std::ranges::find(kDefaults, std::string_view(arguments.GetText(0)), &Defaults::kind);
  if (defaults == kDefaults.end()) return std::string();
  const std::array<const Value*, 1> owner_oid = {arguments.values[1]};
  const std::string owner =
      QuoteRole(std::get<std::string>(GetUserName({arguments.context, arguments.call, owner_oid})));
  std::vector<Value> items;
  if (!defaults->of_public.empty()) items.emplace_back(fmt::format("={}/{}", defaults->of_public, owner));
  items.emplace_back(fmt::format("{0}={1}/{0}", owner, defaults->of_owner));
  return EncodeArray(kTextArray, items);
}

Value FormatSize(const Arguments& arguments) {
  constexpr auto kUnits = std::to_array<std::string_view>({"kB", "MB", "GB", "TB", "PB"});
  constexpr int64_t kUnitLimit = int64_t{10} * 1024;
  const int64_t byte_count = arguments.GetInteger(0);
  if (byte_count > -kUnitLimit && byte_count < kUnitLimit) return fmt::format("{} bytes", byte_count);
  // In halves of the unit, for rounding.
  int64_t size = byte_count / 512;
  size_t unit = 0;
  for (; std::abs(size) >= 2 * kUnitLimit - 1 && unit + 1 < kUnits.size(); ++unit) size /= 1024;
  return fmt::format("{} {}", (size + (size < 0 ? -1 : 1)) / 2, kUnits[unit]);
}

std::unique_ptr<RowGenerator> GenerateNothing(const Arguments&) { return GenerateValues({}); }

std::unique_ptr<RowGenerator> GenerateOptions(const Arguments& arguments) {
  std::vector<Value> values;
  for (const Value& option : DecodeArray(kTextArray, arguments[0])) {
    const std::string text = IsNull(option) ? "" : std::get<std::string>(option);
    const size_t separator = text.find('=');
    values.emplace_back(text.substr(0, separator));
    values.push_back(MakeOptionalValue(separator != std::string::npos, text.substr(separator + 1)));
  }
  return GenerateValues(std::move(values));
}

std::unique_ptr<RowGenerator> GenerateKeywords(const Arguments&) {
  std::vector<Value> values;
  for (auto& [word, category] : ListKeywords()) {
    values.emplace_back(std::move(word));
    values.emplace_back(std::string(1, category));
  }
  return GenerateValues(std::move(values));
}

}  // namespace

void AddCatalogFunctions(FunctionList& list) {
  const auto add = [&list](std::string_view name, std::vector<TypeId> types, TypeId result_type,
                           decltype(Function::call) call) {
    list.push_back({name, std::move(types), result_type, call, Volatility::kVolatile});
  };
  add("format_type", {kOid, kInt4}, kText, FormatType);
  list.back().is_strict = false;
  add("pg_get_expr", {kText, kOid}, kText, FormatStoredExpression);
  add("pg_get_expr", {kText, kOid, kBoolean}, kText, FormatStoredExpression);
  add("pg_get_indexdef", {kOid}, kText, FormatIndex);
  add("pg_get_indexdef", {kOid, kInt4, kBoolean}, kText, FormatIndex);
  add("pg_get_constraintdef", {kOid}, kText, FormatConstraint);
  add("pg_get_constraintdef", {kOid, kBoolean}, kText, FormatConstraint);
  add("obj_description", {kOid}, kText, GetObjectComment);
  add("obj_description", {kOid, kName}, kText, GetObjectComment);
  add("shobj_description", {kOid, kName}, kText, GetObjectComment);
  add("col_description", {kOid, kInt4}, kText, GetColumnComment);
  add("pg_table_is_visible", {kOid}, kBoolean, IsVisible<kRegclass>);
  add("pg_type_is_visible", {kOid}, kBoolean, IsVisible<kRegtype>);
  for (const char* name : {"pg_function_is_visible", "pg_collation_is_visible", "pg_opclass_is_visible"})
    add(name, {kOid}, kBoolean, IsBuiltinVisible);
  add("pg_relation_is_publishable", {kRegclass}, kBoolean, IsPublishable);
  add("pg_get_userbyid", {kOid}, kName, GetUserName);
  add("current_schemas", {kBoolean}, GetArrayType(kName), ListCurrentSchemas);
  add("to_regclass", {kText}, kRegclass, FindObjectByName);
  add("to_regtype", {kText}, kRegtype, FindObjectByName);
  add("to_regnamespace", {kText}, kRegnamespace, FindObjectByName);
  add("acldefault", {kInternalChar, kOid}, kTextArray, ListDefaultPrivileges);
  add("pg_encoding_to_char", {kInt4}, kName, GetEncodingName);
  add("pg_client_encoding", {}, kName, GetEncodingName);
  list.push_back({"pg_size_pretty", {kInt8}, kText, FormatSize});
  list.push_back({"pg_typeof", {kAnyType}, kRegtype, GetArgumentType, Volatility::kStable, /*is_strict=*/false});

  for (const TypeId type : {kOid, kText}) {
    add("pg_get_viewdef", {type}, kText, FormatView);
    add("pg_get_viewdef", {type, kBoolean}, kText, FormatView);
  }
  add("pg_get_viewdef", {kOid, kInt4}, kText, FormatView);

  // There are no triggers, rules, partitions, statistics objects or user-defined functions.
  for (const char* name : {"pg_get_triggerdef", "pg_get_ruledef"}) {
    add(name, {kOid}, kText, GetNull);
    add(name, {kOid, kBoolean}, kText, GetNull);
  }
  for (const char* name :
       {"pg_get_partkeydef", "pg_get_statisticsobjdef_columns", "pg_get_function_result", "pg_get_function_arguments",
        "pg_get_function_identity_arguments", "pg_tablespace_location"}) {
    add(name, {kOid}, kText, GetNull);
  }
  // Sizes are not known.
  for (const char* name : {"pg_table_size", "pg_relation_size", "pg_indexes_size", "pg_total_relation_size"})
    add(name, {kRegclass}, kInt8, GetNull);

  list.push_back({.name = "pg_partition_ancestors",
                  .argument_types = {kRegclass},
                  .result_type = kRegclass,
                  .create_generator = GenerateNothing});
  list.push_back({.name = "pg_options_to_table",
                  .argument_types = {kTextArray},
                  .result_type = kText,
                  .create_generator = GenerateOptions,
                  .result_columns = {{"option_name", kText}, {"option_value", kText}}});
  list.push_back({.name = "pg_get_keywords",
                  .result_type = kText,
                  .create_generator = GenerateKeywords,
                  .result_columns = {{"word", kText}, {"catcode", kInternalChar}}});
}

}  // namespace hexad::sql
