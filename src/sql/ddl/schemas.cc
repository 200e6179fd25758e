#include "sql/ddl/schemas.h"

#include "sql/ddl/statements.h"
#include "sql/privileges/authorizer.h"

namespace hexad::sql {

std::optional<Schema> LockSchema(ExecutionContext& context, std::string_view name, engine::TreeLockMode mode) {
  if (IsSystemSchema(name)) context.authorizer.Refuse(fmt::format(R"(system schema "{}" cannot be changed)", name));
  for (Oid locked_oid = 0;;) {
    const Schema* schema = context.catalog.FindSchema(name);
    if (schema == nullptr) return std::nullopt;
    Schema copy = *schema;
    context.authorizer.CheckSchemaPrivilege(name, privilege::kOwnership);
    if (std::exchange(locked_oid, copy.oid) == copy.oid) return copy;
    context.catalog.LockObject(locked_oid, mode);
  }
}

Schema LockExistingSchema(ExecutionContext& context, std::string_view name, engine::TreeLockMode mode) {
  if (std::optional<Schema> schema = LockSchema(context, name, mode)) return std::move(*schema);
  throw Error(sql_state::kInvalidSchemaName, R"(schema "{}" does not exist)", name);
}

bool InsertSchema(ExecutionContext& context, const Schema& schema) {
  if (schema.name.starts_with("pg_")) {
    throw Error(sql_state::kReservedName, R"(unacceptable schema name "{}": the prefix "pg_" is reserved)",
                schema.name);
  }
  if (IsSystemSchema(schema.name) || context.catalog.FindSchema(schema.name) != nullptr) return false;
  if (schema.name != kUserSchema) return context.catalog.InsertEntry(MakeSchemaKey(schema.name), EncodeEntry(schema));
  // This schema has an entry while it is dropped.
  context.catalog.LockObject(kUserSchemaOid, engine::TreeLockMode::kExclusive);
  if (context.catalog.FindSchema(schema.name) != nullptr) return false;
  StoreSchema(context, schema);
  return true;
}

void StoreSchema(ExecutionContext& context, const Schema& schema) {
  context.catalog.PutEntry(MakeSchemaKey(schema.name), EncodeEntry(schema));
}

void EraseSchema(ExecutionContext& context, std::string_view name,
                 absl::FunctionRef<void(const SchemaContents&)> remove_contents) {
  while (true) {
    context.transaction.CheckForInterrupt();
    const SchemaContents contents = ListSchemaContents(context, name);
    if (contents.tables.empty() && contents.sequences.empty() && contents.types.empty()) break;
    remove_contents(contents);
  }
  const std::string key = MakeSchemaKey(name);
  name == kUserSchema ? context.catalog.PutEntry(key, EncodeDroppedSchemaEntry()) : context.catalog.EraseEntry(key);
}

SchemaContents ListSchemaContents(ExecutionContext& context, std::string_view name) {
  SchemaContents contents;
  const auto add_name = [name](const auto* object, std::vector<std::string>& names) {
    if (object != nullptr && object->schema == name) names.push_back(object->name);
  };
  for (const Oid oid : context.catalog.ListCandidates(MakeNameTerm(MakeSchemaKey(name)))) {
    context.transaction.CheckForInterrupt();
    if (const std::shared_ptr<const Catalog> part = context.catalog.FindTablePart(oid)) {
      add_name(part->FindTable(part->key), contents.tables);
    } else {
      add_name(context.catalog.FindSequence(oid), contents.sequences);
      add_name(context.catalog.FindEnumType(oid), contents.types);
    }
  }
  std::ranges::sort(contents.tables);
  return contents;
}

void ExecuteCreateSchema(Binder& binder, const PgQuery__CreateSchemaStmt& statement) {
  ExecutionContext& context = binder.GetContext();
  context.authorizer.CheckUnrestricted("create a schema");
  const std::string owner =
      statement.authrole == nullptr ? context.authorizer.GetCurrentRole() : ResolveRole(context, *statement.authrole);
  const Schema schema{.oid = GenerateOid(context),
                      .name = IsPresent(statement.schemaname) ? statement.schemaname : owner,
                      .owner = context.authorizer.ResolvePrincipal(owner)};
  if (InsertSchema(context, schema)) return;
  if (statement.if_not_exists == 0)
    throw Error(sql_state::kDuplicateSchema, R"(schema "{}" already exists)", schema.name);
  context.SendNotice(sql_state::kDuplicateSchema, fmt::format(R"(schema "{}" already exists, skipping)", schema.name));
}

}  // namespace hexad::sql
