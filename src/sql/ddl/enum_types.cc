#include "sql/ddl/enum_types.h"

#include "sql/catalog/type_names.h"
#include "sql/catalog/view.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/statements.h"
#include "sql/limits.h"
#include "sql/privileges/authorizer.h"
#include "sql/types/array.h"

namespace hexad::sql {
namespace {

constexpr size_t kMaxLabelCount = 10'000;

[[noreturn]] void ThrowDuplicateType(QualifiedName name) {
  throw Error(sql_state::kDuplicateObject, R"(type "{}" already exists)", name.name);
}

void CheckLabelSize(std::string_view label) {
  if (label.size() <= kMaxNameBytes) return;
  throw Error(sql_state::kInvalidName, "enum label of {} bytes exceeds the limit of {} bytes", label.size(),
              kMaxNameBytes);
}

void CheckLabelCount(size_t label_count) {
  if (label_count > kMaxLabelCount)
    throw Error(sql_state::kProgramLimitExceeded, "enum exceeds the limit of {} labels", kMaxLabelCount);
}

size_t GetLabelIndex(const EnumType& type, std::string_view label) {
  if (const size_t index = type.FindLabel(label); index < type.labels.size()) return index;
  throw Error(sql_state::kInvalidParameterValue, R"("{}" is not an existing enum label)",
              TruncateText(label, kMaxNameBytes));
}

// Throws 0A000 if a view has `label` in a ViewReference::Kind::kSharedLiteral.
void CheckLabelIsNotShared(ExecutionContext& context, const EnumType& type, std::string_view label) {
  const TypeId type_id{type.oid};
  const auto has_label = [&](const ViewReference& reference) {
    const TypeId literal_type{reference.oid};
    if (reference.kind != ViewReference::Kind::kSharedLiteral || GetScalarType(literal_type) != type_id) return false;
    const std::vector<Value> values =
        IsArray(literal_type) ? DecodeArray(literal_type, reference.value) : std::vector{reference.value};
    return std::ranges::any_of(values, [&](const Value& value) {
      std::string text;
      if (!IsNull(value)) AppendEncodedValue(type_id, Format::kText, value, context.GetValueContext(), text);
      return text == label;
    });
  };
  const std::vector<Table> views = LockMatchingTables(context, type.oid, [&](const Table& table) {
    return table.IsView() && std::ranges::any_of(table.view->references, has_label);
  });
  if (views.empty()) return;
  RejectFeature(fmt::format(R"(renaming a label that view "{}" also compares as another type)", views.front().name));
}

}  // namespace

std::optional<EnumType> LockEnumType(ExecutionContext& context, QualifiedName name, engine::TreeLockMode mode,
                                     const char* builtin_sql_state) {
  const bool is_builtin = (name.schema.empty() || name.schema == "pg_catalog") && FindTypeByName(name.name);
  for (Oid locked_oid = 0;;) {
    const Oid oid = context.catalog.ResolveType(name);
    if (is_builtin || (oid == 0 && FindRelationKind(context, name) == RelationKind::kTable)) {
      throw Error(builtin_sql_state, R"("{}" is not an enum type)", name.name);
    }
    if (oid == 0) return std::nullopt;
    context.authorizer.CheckOwnership(context.object_resolver.GetEnumType(TypeId{oid}));
    if (std::exchange(locked_oid, oid) == oid) return context.object_resolver.GetEnumType(TypeId{oid});
    context.catalog.LockObject(oid, mode);
  }
}

EnumType LockExistingEnumType(ExecutionContext& context, QualifiedName name) {
  if (std::optional<EnumType> type = LockEnumType(context, name, engine::TreeLockMode::kWriteExclusive))
    return std::move(*type);
  CheckSchemaExists(name.schema, context.catalog);
  throw Error(sql_state::kUndefinedObject, R"(type "{}" does not exist)", FormatName(name));
}

void StoreEnumType(ExecutionContext& context, const EnumType& type) {
  context.catalog.PutEntry(MakeObjectKey(type.oid), EncodeEntry(type));
}

void CheckLacksType(ExecutionContext& context, QualifiedName name) {
  if (context.catalog.ResolveType(name) != 0) ThrowDuplicateType(name);
}

void ReserveTypeName(ExecutionContext& context, QualifiedName name, Oid oid) {
  context.authorizer.CheckSchemaPrivilege(name.schema, privilege::kCreate);
  if (FindRelationKind(context, name) == RelationKind::kTable ||
      !context.catalog.InsertEntry(MakeTypeKey(name), EncodeNameEntry(oid))) {
    ThrowDuplicateType(name);
  }
}

void DropEnumType(ExecutionContext& context, const EnumType& type, bool is_cascade) {
  DropDependents(context, type.oid, fmt::format("type {}", type.name), is_cascade);
  context.catalog.EraseEntry(MakeTypeKey({type.schema, type.name}));
  context.catalog.EraseEntry(MakeObjectKey(type.oid));
}

void ExecuteCreateEnum(Binder& binder, const PgQuery__CreateEnumStmt& statement) {
  ExecutionContext& context = binder.GetContext();
  const QualifiedName name = GetQualifiedName(HEXAD_AST_LIST(statement, type_name));
  EnumType type{.schema = LockCreationSchema(context, name.schema),
                .name = std::string(name.name),
                .owner = context.authorizer.GetCurrentPrincipal()};
  type.oid = ReserveObjectOid(context);
  ReserveTypeName(context, {type.schema, type.name}, type.oid);
  CheckLabelCount(statement.n_vals);
  for (const std::string_view label : GetNames(HEXAD_AST_LIST(statement, vals))) {
    context.transaction.CheckForInterrupt();
    CheckLabelSize(label);
    if (type.FindLabel(label) < type.labels.size())
      throw Error(sql_state::kUniqueViolation, R"(enum label "{}" is given twice)", label);
    type.InsertLabel(type.labels.size(), std::string(label));
  }
  StoreEnumType(context, type);
}

void ExecuteAlterEnum(Binder& binder, const PgQuery__AlterEnumStmt& statement) {
  ExecutionContext& context = binder.GetContext();
  EnumType type = LockExistingEnumType(context, GetQualifiedName(HEXAD_AST_LIST(statement, type_name)));
  const std::string_view label = statement.new_val;
  CheckLabelSize(label);
  // The parse tree shows an empty label as an absent one. ADD VALUE sets new_val_is_after unless it has BEFORE.
  const bool is_rename =
      IsPresent(statement.old_val) || (statement.new_val_is_after == 0 && !IsPresent(statement.new_val_neighbor));
  RejectFeatureIf(is_rename && !IsPresent(statement.old_val),
                  "an empty label as the one to rename or to insert before");
  const size_t old_index = is_rename ? GetLabelIndex(type, statement.old_val) : 0;
  if (type.FindLabel(label) < type.labels.size()) {
    const std::string message = fmt::format(R"(enum label "{}" already exists)", label);
    if (statement.skip_if_new_val_exists == 0) throw Error(sql_state::kDuplicateObject, "{}", message);
    return context.SendNotice(sql_state::kDuplicateObject, message + ", skipping");
  }
  if (is_rename) {
    CheckLabelIsNotShared(context, type, statement.old_val);
    type.labels[old_index].name = label;
  } else {
    CheckLabelCount(type.labels.size() + 1);
    const size_t index = IsPresent(statement.new_val_neighbor) ? GetLabelIndex(type, statement.new_val_neighbor) +
                                                                     (statement.new_val_is_after != 0 ? 1 : 0)
                                                               : type.labels.size();
    type.InsertLabel(index, std::string(label));
  }
  StoreEnumType(context, type);
}

}  // namespace hexad::sql
