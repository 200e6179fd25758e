// The tables of pg_catalog that describe types, and what drivers and index definitions look up about them.
#include <array>

#include "absl/strings/ascii.h"
#include "sql/catalog/system_views.h"
#include "sql/expression/coercion.h"
#include "sql/functions/registry.h"
#include "sql/parser/identifier.h"
#include "sql/system_catalog/system_table.h"
#include "sql/types/array.h"
#include "sql/types/float.h"

namespace hexad::sql {
namespace {

using enum TypeId;

// These objects get OIDs in ranges that no table of PostgreSQL refers to by number.
constexpr Oid kFirstProcedureOid = 9000;
constexpr Oid kFirstOperatorClassOid = 10000;
constexpr Oid kFirstFunctionOid = 13000;
constexpr Oid kFirstOperatorOid = 15000;

constexpr TypeId kCString{2275};
constexpr TypeId kInternal{2281};
constexpr TypeId kRecord{2249};
constexpr auto kPseudoTypes = std::to_array<std::pair<TypeId, std::string_view>>({{kRecord, "record"},
                                                                                  {kCString, "cstring"},
                                                                                  {kAnyType, "any"},
                                                                                  {kAnyArray, "anyarray"},
                                                                                  {kInternal, "internal"},
                                                                                  {kAnyElement, "anyelement"},
                                                                                  {kAnyEnum, "anyenum"}});

constexpr auto kProcedureSuffixes = std::to_array<std::string_view>({"in", "out", "recv", "send"});

std::string GetProcedurePrefix(TypeId type) {
  if (IsEnum(type)) return "enum_";
  if (IsArray(type) && !IsVector(type)) return "array_";
  const std::string name(std::ranges::find(ListBuiltinTypes(), type, &TypeDescriptor::id)->catalog_name);
  const char category = GetPostgresCategory(type);
  const bool has_underscore = category == 'D' || category == 'T' || IsJson(type) || type == kNumeric || type == kUuid;
  return has_underscore ? name + "_" : name;
}

void AddType(RowList& rows, TypeId type, Oid owner) {
  const auto [name, schema] = GetCatalogTypeName(*rows.catalog, type);
  const bool is_preferred =
      type == kBoolean || type == kText || type == kFloat8 || type == kOid || type == kTimestampTz || type == kInterval;
  const Oid first_procedure = *FindProcedureOid(GetProcedurePrefix(type) + "in");
  rows.AddRow({{"oid", type},
               {"typname", name},
               {"typnamespace", GetSchemaOid(*rows.catalog, schema)},
               {"typowner", owner},
               {"typtype", IsEnum(type)       ? "e"
                           : type == kUnknown ? "p"
                                              : "b"},
               {"typcategory", std::string(1, GetPostgresCategory(type))},
               {"typispreferred", is_preferred},
               {"typinput", first_procedure},
               {"typoutput", first_procedure + 1},
               {"typreceive", first_procedure + 2},
               {"typsend", first_procedure + 3},
               {"typcollation", GetCollationOid(type)}});
  SetStorageFields(rows, "typ", type);
  if (IsArray(type)) rows.SetFields({{"typelem", GetElementType(type)}});
}

void AddTypeAndArray(RowList& rows, TypeId type, Oid owner) {
  AddType(rows, type, owner);
  if (const std::optional<TypeId> array_type = IsArray(type) ? std::nullopt : FindArrayType(type)) {
    rows.SetFields({{"typarray", *array_type}});
    AddType(rows, *array_type, owner);
  }
}

void ListTypes(RowList& rows) {
  for (const TypeDescriptor& type : ListBuiltinTypes()) AddTypeAndArray(rows, type.id, kInitialUserOid);
  for (const auto& [type, name] : kPseudoTypes) {
    rows.AddRow({{"oid", type},
                 {"typname", name},
                 {"typnamespace", kPgCatalogOid},
                 {"typowner", kInitialUserOid},
                 {"typtype", "p"},
                 {"typcategory", "P"},
                 {"typlen", -1},
                 {"typalign", "i"},
                 {"typstorage", "p"}});
  }
  for (const auto& [oid, type] : rows.catalog->enum_types)
    AddTypeAndArray(rows, TypeId{oid}, GetRoleOid(rows.context, type.owner));
}

// A label has no stored OID, so those of one version of the catalog are numbered in order.
void ListEnumLabels(RowList& rows) {
  for (Oid label_oid = kFirstUserOid; const auto& [oid, type] : rows.catalog->enum_types) {
    for (double position = 0; const EnumLabel& label : type.labels) {
      rows.AddRow({{"oid", label_oid++},
                   {"enumtypid", oid},
                   {"enumsortorder", EncodeFloat(++position)},
                   {"enumlabel", label.name}});
    }
  }
}

const std::vector<std::string>& ListProcedureNames() {
  static const auto& names = *new auto([] {
    std::vector<std::string> prefixes = {"array_", "enum_"};
    for (const TypeDescriptor& type : ListBuiltinTypes()) prefixes.push_back(GetProcedurePrefix(type.id));
    std::vector<std::string> list = {"heap_tableam_handler", "bthandler"};
    for (const std::string& prefix : prefixes) {
      for (const std::string_view suffix : kProcedureSuffixes) list.push_back(prefix + std::string(suffix));
    }
    return list;
  }());
  return names;
}

void AddProcedure(RowList& rows, Oid oid, std::string_view name, std::span<const TypeId> argument_types,
                  TypeId result_type) {
  std::vector<Value> oids;
  oids.reserve(argument_types.size());
  for (const TypeId type : argument_types) oids.emplace_back(static_cast<int64_t>(type));
  rows.AddRow({{"oid", oid},
               {"proname", name},
               {"prosrc", name},
               {"pronargs", oids.size()},
               {"proargtypes", EncodeArray(kOidVector, oids)},
               {"prorettype", result_type}});
}

// Drivers recognize a type's kind by the names of these functions.
void AddInputOutputProcedures(RowList& rows, const std::string& prefix, TypeId type) {
  const std::array<std::pair<TypeId, TypeId>, kProcedureSuffixes.size()> signatures = {
      {{kCString, type}, {type, kCString}, {kInternal, type}, {type, kBytea}}};
  for (size_t index = 0; index < signatures.size(); ++index) {
    const std::string name = prefix + std::string(kProcedureSuffixes[index]);
    AddProcedure(rows, *FindProcedureOid(name), name, {&signatures[index].first, 1}, signatures[index].second);
  }
}

void ListProcedures(RowList& rows) {
  for (const char* name : {"heap_tableam_handler", "bthandler"})
    AddProcedure(rows, *FindProcedureOid(name), name, {&kInternal, 1}, kInternal);
  AddInputOutputProcedures(rows, "array_", kAnyArray);
  AddInputOutputProcedures(rows, "enum_", kAnyEnum);
  for (const TypeDescriptor& type : ListBuiltinTypes())
    AddInputOutputProcedures(rows, GetProcedurePrefix(type.id), type.id);
  for (Oid oid = kFirstFunctionOid; const Function& function : ListFunctions()) {
    if (!function.IsSupported() || !absl::ascii_islower(function.name.front())) continue;
    AddProcedure(rows, oid++, function.name, function.argument_types,
                 function.result_columns.size() > 1 ? kRecord : function.result_type);
    rows.SetFields({{"prokind", function.aggregate != nullptr ? "a"
                                : function.is_window_function ? "w"
                                                              : "f"},
                    {"proisstrict", function.is_strict && function.aggregate == nullptr},
                    {"proretset", function.create_generator != nullptr},
                    {"provolatile", std::string(1, "isv"[static_cast<size_t>(function.volatility)])},
                    {"provariadic", function.is_variadic ? function.argument_types.back() : TypeId{0}}});
  }
}

void ListOperators(RowList& rows) {
  Oid oid = kFirstOperatorOid;
  const auto add_operator = [&](std::string_view name, TypeId left, TypeId right, TypeId result) {
    rows.AddRow({{"oid", oid++},
                 {"oprname", name},
                 {"oprkind", left == TypeId{0} ? "l" : "b"},
                 {"oprleft", left},
                 {"oprright", right},
                 {"oprresult", result}});
  };
  // The binder has its own nodes for comparisons and for arithmetic on numbers.
  for (const TypeDescriptor& descriptor : ListBuiltinTypes()) {
    const TypeId type = descriptor.id;
    if (!HasOrdering(type) || IsObjectName(type) || type == kVarchar || type == kUnknown) continue;
    for (const char* name : {"=", "<>", "<", "<=", ">", ">="}) add_operator(name, type, type, kBoolean);
    if (GetCategory(type) != TypeCategory::kNumber || type == kOid) continue;
    for (const char* name : {"+", "-", "*", "/"}) add_operator(name, type, type, type);
    if (!IsFloat(type)) add_operator("%", type, type, type);
  }
  add_operator("||", kText, kText, kText);
  for (const Function& function : ListFunctions()) {
    if (!function.IsSupported() || !function.IsOperator()) continue;
    const std::vector<TypeId>& types = function.argument_types;
    add_operator(function.name, types.size() == 2 ? types.front() : TypeId{0}, types.back(), function.result_type);
  }
}

void ListAccessMethods(RowList& rows) {
  rows.AddRow({{"oid", kHeapMethodOid},
               {"amname", "heap"},
               {"amhandler", *FindProcedureOid("heap_tableam_handler")},
               {"amtype", "t"}});
  rows.AddRow(
      {{"oid", kBtreeMethodOid}, {"amname", "btree"}, {"amhandler", *FindProcedureOid("bthandler")}, {"amtype", "i"}});
}

void ListCollations(RowList& rows) {
  rows.AddRow({{"oid", kDefaultCollationOid}, {"collname", "default"}, {"collprovider", "d"}});
  for (Oid oid = kCCollationOid; const char* name : {"C", "POSIX"})
    rows.AddRow({{"oid", oid++}, {"collname", name}, {"collcollate", name}, {"collctype", name}});
}

struct OperatorClass {
  std::string name;
  TypeId type;
  bool is_default;
};

const std::vector<OperatorClass>& ListOperatorClasses() {
  static const auto& classes = *new auto([] {
    std::vector<OperatorClass> list = {{"array_ops", kAnyArray, true},        {"enum_ops", kAnyEnum, true},
                                       {"varchar_ops", kText, false},         {"text_pattern_ops", kText, false},
                                       {"varchar_pattern_ops", kText, false}, {"bpchar_pattern_ops", kChar, false}};
    for (const TypeDescriptor& type : ListBuiltinTypes()) {
      if (HasOrdering(type.id) && !IsArray(type.id) && !IsObjectName(type.id) && type.id != kVarchar &&
          type.id != kUnknown) {
        list.push_back({fmt::format("{}_ops", type.catalog_name), type.id, true});
      }
    }
    return list;
  }());
  return classes;
}

void ListOperatorClassRows(RowList& rows) {
  for (Oid oid = kFirstOperatorClassOid; const auto& [name, type, is_default] : ListOperatorClasses()) {
    rows.AddRow({{"oid", oid++}, {"opcname", name}, {"opcintype", type}, {"opcdefault", is_default}});
  }
}

constexpr auto kTables = std::to_array<SystemTableDefinition>({
    {kPgTypeOid, "pg_type",
     "oid oid, typname name, typnamespace oid, typowner oid, typlen int2, typbyval bool, typtype char, typcategory "
     "char, typispreferred bool, typisdefined bool=t, typdelim char=\\054, typrelid oid, typsubscript regproc, typelem "
     "oid, typarray oid, typinput regproc, typoutput regproc, typreceive regproc, typsend regproc, typmodin regproc, "
     "typmodout regproc, typanalyze regproc, typalign char, typstorage char, typnotnull bool, typbasetype oid, "
     "typtypmod int4=-1, typndims int4, typcollation oid, typdefaultbin text, typdefault text, typacl _text",
     ListTypes},
    {3501, "pg_enum", "oid oid, enumtypid oid, enumsortorder float4, enumlabel name", ListEnumLabels},
    {1255, "pg_proc",
     "oid oid, proname name, pronamespace oid=11, proowner oid=10, prolang oid=12, procost float4=1, prorows float4, "
     "provariadic oid, prosupport regproc, prokind char=f, prosecdef bool, proleakproof bool, proisstrict bool=t, "
     "proretset bool, provolatile char=s, proparallel char=s, pronargs int2, pronargdefaults int2, prorettype oid, "
     "proargtypes oidvector, proallargtypes _oid, proargmodes _char, proargnames _text, proargdefaults text, "
     "protrftypes _oid, prosrc text, probin text, prosqlbody text, proconfig _text, proacl _text",
     ListProcedures},
    {2617, "pg_operator",
     "oid oid, oprname name, oprnamespace oid=11, oprowner oid=10, oprkind char, oprcanmerge bool, oprcanhash bool, "
     "oprleft oid, oprright oid, oprresult oid, oprcom oid, oprnegate oid, oprcode regproc, oprrest regproc, "
     "oprjoin regproc",
     ListOperators},
    {2601, "pg_am", "oid oid, amname name, amhandler regproc, amtype char", ListAccessMethods},
    {3456, "pg_collation",
     "oid oid, collname name, collnamespace oid=11, collowner oid=10, collprovider char=c, collisdeterministic bool=t, "
     "collencoding int4=-1, collcollate text, collctype text, colliculocale text, collversion text",
     ListCollations},
    {2616, "pg_opclass",
     "oid oid, opcmethod oid=403, opcname name, opcnamespace oid=11, opcowner oid=10, opcfamily oid, opcintype oid, "
     "opcdefault bool, opckeytype oid",
     ListOperatorClassRows},
});

}  // namespace

std::span<const SystemTableDefinition> ListTypeTables() { return kTables; }

std::optional<Oid> FindProcedureOid(std::string_view name) {
  const std::vector<std::string>& names = ListProcedureNames();
  const auto entry = std::ranges::find(names, name);
  return entry == names.end() ? std::nullopt : std::optional<Oid>(kFirstProcedureOid + (entry - names.begin()));
}

std::optional<std::string> FindPseudoTypeName(Oid oid) {
  const auto* entry = std::ranges::find(kPseudoTypes, TypeId{oid}, &std::pair<TypeId, std::string_view>::first);
  return entry == kPseudoTypes.end() ? std::nullopt : std::optional(QuoteIdentifier(std::string(entry->second)));
}

std::optional<std::string> FindProcedureName(Oid oid) {
  const std::vector<std::string>& names = ListProcedureNames();
  return oid - kFirstProcedureOid < names.size() ? std::optional(names[oid - kFirstProcedureOid]) : std::nullopt;
}

std::pair<std::string, std::string> GetCatalogTypeName(const Catalog& catalog, TypeId type) {
  const bool is_array = IsArray(type) && !IsVector(type);
  const std::string prefix = is_array ? "_" : "";
  if (is_array) type = GetElementType(type);
  if (!IsEnum(type))
    return {prefix + std::string(std::ranges::find(ListBuiltinTypes(), type, &TypeDescriptor::id)->catalog_name),
            "pg_catalog"};
  const EnumType& definition = catalog.enum_types.at(static_cast<Oid>(type));
  return {prefix + definition.name, definition.schema};
}

Oid GetCollationOid(TypeId type) {
  if (GetScalarType(type) == kName) return kCCollationOid;
  return GetCategory(GetScalarType(type)) == TypeCategory::kString ? kDefaultCollationOid : 0;
}

void SetStorageFields(RowList& rows, std::string_view prefix, TypeId type) {
  const int16_t length = GetTypeLength(type);
  const TypeId scalar_type = GetScalarType(type);
  const bool has_wide_alignment = GetTypeLength(scalar_type) == 8 || scalar_type == kInterval;
  const char* alignment = has_wide_alignment ? "d" : length == 2 ? "s" : length == 4 || length < 0 ? "i" : "c";
  const char* storage = length > 0 || IsVector(type) ? "p" : type == kNumeric ? "m" : "x";
  const std::string name(prefix);
  rows.SetFields({{name + "len", length},
                  {name + "byval", length > 0 && length <= 8},
                  {name + "align", alignment},
                  {name + "storage", storage}});
}

Oid GetOperatorClassOid(TypeId type, std::string_view name) {
  type = IsArray(type)        ? kAnyArray
         : IsEnum(type)       ? kAnyEnum
         : IsObjectName(type) ? kOid
         : type == kVarchar   ? kText
                              : type;
  const std::vector<OperatorClass>& classes = ListOperatorClasses();
  const auto entry = std::ranges::find_if(classes, [&](const OperatorClass& item) {
    return name.empty() ? item.is_default && item.type == type : item.name == name;
  });
  return entry == classes.end() ? 0 : kFirstOperatorClassOid + (entry - classes.begin());
}

}  // namespace hexad::sql
