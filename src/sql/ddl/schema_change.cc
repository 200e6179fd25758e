#include "sql/ddl/schema_change.h"

#include <algorithm>

#include "sql/catalog/type_names.h"
#include "sql/ddl/dependencies.h"
#include "sql/limits.h"
#include "sql/privileges/authorizer.h"
#include "sql/session/portal.h"

namespace hexad::sql {
namespace {

using engine::TreeLockMode;

// Returns the table that `find_table` returns once that is locked. During a wait it may be dropped or get other trees.
std::optional<Table> LockFoundTable(ExecutionContext& context, TreeLockMode mode,
                                    absl::FunctionRef<std::optional<Table>()> find_table) {
  for (std::optional<engine::TreeId> locked_tree;;) {
    std::optional<Table> table = find_table();
    if (!table || table->primary_key.tree == locked_tree) return table;
    if (mode > TreeLockMode::kShared && context.portals.HasLockingPortal(table->oid)) {
      throw Error(sql_state::kObjectInUse,
                  R"(cannot change table "{}" while a FOR UPDATE portal of this session uses it)", table->name);
    }
    locked_tree = table->primary_key.tree;
    context.transaction.LockTree(*locked_tree, mode);
    if (mode == TreeLockMode::kShared) context.catalog.LockObject(table->oid, TreeLockMode::kExclusive);
    BeginLatestSnapshot(context);
  }
}

std::optional<Table> CopyTable(const Table* table) { return table == nullptr ? std::nullopt : std::optional(*table); }

// Follows each lookup, so that a role without `privileges` neither waits for the lock nor makes others wait.
std::optional<Table> CopyPermittedTable(ExecutionContext& context, const Table* table, Privileges privileges) {
  std::optional<Table> copy = CopyTable(table);
  if (copy) context.authorizer.CheckPrivilege(*copy, privileges);
  return copy;
}

// `kind` is a result of Table::GetKindName, or empty for both.
std::optional<Table> LockRelation(ExecutionContext& context, QualifiedName name, std::string_view kind,
                                  TreeLockMode mode, Privileges privileges) {
  return LockFoundTable(context, mode, [&] {
    const Catalog& part = *context.catalog.ResolveRelation(name);
    const Table* table = part.FindTable(part.key);
    if (table == nullptr ? part.HasRelation(part.key) : !kind.empty() && kind != table->GetKindName())
      throw Error(sql_state::kWrongObjectType, R"("{}" is not a {})", name.name, kind.empty() ? "table" : kind);
    return CopyPermittedTable(context, table, privileges);
  });
}

// Whether a table or an index has `oid`.
bool HasRelationWithOid(SessionCatalog& catalog, Oid oid) {
  return std::ranges::any_of(catalog.ListCandidateTables(oid),
                             [oid](const auto& part) { return part->relation_keys.contains(oid); });
}

}  // namespace

void BeginLatestSnapshot(ExecutionContext& context) {
  context.transaction.BeginStatement(engine::Isolation::kReadCommitted, context.deadline,
                                     context.settings.GetValues().lock_timeout);
}

RelationKind FindRelationKind(ExecutionContext& context, QualifiedName name) {
  const Catalog& part = *context.catalog.ResolveRelation(name);
  if (part.FindTable(part.key) != nullptr) return RelationKind::kTable;
  if (part.FindNamedOid(part.key) != 0) return RelationKind::kSequence;
  return part.HasRelation(part.key) ? RelationKind::kIndex : RelationKind::kAbsent;
}

std::optional<Table> LockTable(ExecutionContext& context, QualifiedName name, TreeLockMode mode,
                               Privileges privileges) {
  return LockRelation(context, name, "table", mode, privileges);
}

std::optional<Table> LockView(ExecutionContext& context, QualifiedName name, TreeLockMode mode) {
  return LockRelation(context, name, "view", mode, privilege::kOwnership);
}

std::optional<Table> LockTableOrView(ExecutionContext& context, QualifiedName name, TreeLockMode mode) {
  return LockRelation(context, name, "", mode, privilege::kOwnership);
}

std::optional<Table> LockAlteredRelation(ExecutionContext& context, PgQuery__ObjectType kind, QualifiedName name) {
  return kind == PG_QUERY__OBJECT_TYPE__OBJECT_VIEW ? LockView(context, name) : LockTableOrView(context, name);
}

std::optional<Table> LockTableOfIndex(ExecutionContext& context, QualifiedName index_name, TreeLockMode mode) {
  return LockFoundTable(context, mode, [&]() -> std::optional<Table> {
    const std::shared_ptr<const Catalog> part = context.catalog.ResolveRelation(index_name);
    if (!part->HasRelation(part->key)) return std::nullopt;
    if (!part->index_tables.contains(part->key))
      throw Error(sql_state::kWrongObjectType, R"("{}" is not an index)", index_name.name);
    // An index's entry does not name its table.
    for (const std::shared_ptr<const Catalog>& candidate :
         context.catalog.ListCandidateTables(MakeNameTerm(part->key))) {
      if (const Table* table = candidate->FindTableOfIndex(part->key))
        return CopyPermittedTable(context, table, privilege::kOwnership);
    }
    return std::nullopt;
  });
}

Table LockExistingTable(ExecutionContext& context, QualifiedName name, TreeLockMode mode, Privileges privileges) {
  std::optional<Table> table = LockTable(context, name, mode, privileges);
  if (table) return std::move(*table);
  CheckSchemaExists(name.schema, context.catalog);
  throw MakeUndefinedRelationError(name);
}

std::vector<Table> LockMatchingTables(ExecutionContext& context, Oid referenced_oid,
                                      absl::FunctionRef<bool(const Table&)> predicate) {
  std::vector<Table> tables;
  for (const std::shared_ptr<const Catalog>& candidate_part : context.catalog.ListCandidateTables(referenced_oid)) {
    const Table& candidate = *candidate_part->FindTable(candidate_part->key);
    if (!predicate(candidate)) continue;
    std::optional<Table> table = LockFoundTable(context, TreeLockMode::kExclusive, [&] {
      const std::shared_ptr<const Catalog> part = context.catalog.FindTablePart(candidate.oid);
      return part == nullptr ? std::nullopt : CopyTable(part->FindTable(part->key));
    });
    if (table && predicate(*table)) tables.push_back(std::move(*table));
  }
  return tables;
}

void ReportMissingRelation(ExecutionContext& context, QualifiedName name, bool may_be_missing) {
  if (may_be_missing) {
    return context.SendNotice(sql_state::kSuccessfulCompletion,
                              fmt::format(R"(relation "{}" does not exist, skipping)", name.name));
  }
  CheckSchemaExists(name.schema, context.catalog);
  throw MakeUndefinedRelationError(name);
}

void StoreTable(ExecutionContext& context, const Table& table) {
  for (const Oid oid : ListReferencedObjects(table)) {
    const auto exists = [&] {
      return context.catalog.FindEnumType(oid) != nullptr || context.catalog.FindSequence(oid) != nullptr;
    };
    context.catalog.LockObject(oid, TreeLockMode::kRead);
    // A regclass constant may also name a table or an index, even one that has been dropped.
    if (!exists() && oid != table.oid && !HasRelationWithOid(context.catalog, oid) && !CanOutliveObject(table, oid)) {
      throw Error(sql_state::kUndefinedObject, R"(table "{}" refers to the object with OID {}, which does not exist)",
                  table.name, oid);
    }
  }
  context.catalog.StoreTable(table);
}

std::string FindCreationSchema(ExecutionContext& context, std::string_view schema) {
  if (schema.empty()) {
    const std::vector<std::string>& schemas = context.catalog.GetSearchPath();
    if (schemas.empty()) throw Error(sql_state::kInvalidSchemaName, "no schema has been selected to create in");
    schema = schemas.front();
  }
  if (IsSystemSchema(schema))
    context.authorizer.Refuse(fmt::format(R"(cannot create an object in system schema "{}")", schema));
  RejectFeatureIf(schema == "pg_temp", "a TEMPORARY object");
  return std::string(schema);
}

std::string LockCreationSchema(ExecutionContext& context, std::string_view schema) {
  std::string name = FindCreationSchema(context, schema);
  for (Oid locked_oid = 0;;) {
    const Schema* definition = context.catalog.FindSchema(name);
    if (definition == nullptr) throw Error(sql_state::kInvalidSchemaName, R"(schema "{}" does not exist)", name);
    const Oid oid = definition->oid;
    context.authorizer.CheckSchemaPrivilege(name, privilege::kCreate);
    if (std::exchange(locked_oid, oid) == oid) return name;
    context.catalog.LockObject(locked_oid, TreeLockMode::kRead);
  }
}

Oid GenerateOid(ExecutionContext& context) {
  while (true) {
    const uint64_t unique_id = context.transaction.GenerateUniqueId();
    const Oid oid = MakeOid(unique_id);
    // Row keys use unique ids too, and OIDs repeat after about 2^29 of those.
    const bool has_wrapped = oid != kFirstUserOid + 2 * unique_id;
    const auto is_taken = [&] { return has_wrapped && !context.catalog.ListCandidates(oid).empty(); };
    if (is_taken()) continue;
    // Waits for a transaction that has generated the same OID, and has not yet committed its object.
    context.catalog.LockObject(oid, TreeLockMode::kWriteExclusive);
    if (!is_taken()) return oid;
  }
}

Oid ReserveObjectOid(ExecutionContext& context) {
  while (true) {
    const Oid oid = GenerateOid(context);
    if (context.catalog.InsertEntry(MakeObjectKey(oid), EncodeNameEntry(0))) return oid;
  }
}

std::string ResolveRole(const ExecutionContext& context, const PgQuery__RoleSpec& role) {
  if (role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC)
    throw Error(sql_state::kUndefinedObject, R"(role "public" does not exist)");
  if (role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_SESSION_USER) return context.session_options.user;
  return role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_CSTRING ? role.rolename
                                                                     : context.authorizer.GetCurrentRole();
}

bool TryReserveRelationName(ExecutionContext& context, QualifiedName name, Oid oid) {
  context.authorizer.CheckSchemaPrivilege(name.schema, privilege::kCreate);
  return context.catalog.InsertEntry(MakeRelationKey(name), EncodeNameEntry(oid));
}

bool ReserveRelationName(ExecutionContext& context, QualifiedName name, bool if_not_exists, Oid oid) {
  if (TryReserveRelationName(context, name, oid)) return true;
  if (!if_not_exists) throw Error(sql_state::kDuplicateTable, R"(relation "{}" already exists)", name.name);
  context.SendNotice(sql_state::kDuplicateTable, fmt::format(R"(relation "{}" already exists, skipping)", name.name));
  return false;
}

std::string GenerateName(ExecutionContext& context, std::string_view table_name, std::string_view column_names,
                         std::string_view label, absl::FunctionRef<bool(std::string_view)> try_name) {
  for (size_t attempt = 0;; ++attempt) {
    context.transaction.CheckForInterrupt();
    const std::string suffix = attempt == 0 ? fmt::format("_{}", label) : fmt::format("_{}{}", label, attempt);
    const std::string_view separator = column_names.empty() ? "" : "_";
    size_t table_size = table_name.size();
    size_t columns_size = column_names.size();
    while (table_size + separator.size() + columns_size + suffix.size() > kMaxNameBytes) {
      --(table_size > columns_size ? table_size : columns_size);
    }
    std::string name = fmt::format("{}{}{}{}", TruncateText(table_name, table_size), separator,
                                   TruncateText(column_names, columns_size), suffix);
    if (try_name(name)) return name;
  }
}

void CheckPersistence(const ast::Relation& relation) {
  RejectFeatureIf(relation.relpersistence != std::string_view("p"), "a TEMPORARY or UNLOGGED table");
}

void CheckStorageOptions(ast::List options) {
  for (const ast::Node* node : options) {
    const std::string_view name = node->def_elem->defname;
    if (name != "fillfactor" && !name.starts_with("autovacuum_"))
      RejectFeature(fmt::format("storage parameter {}", name));
  }
}

Expression BindExpressionText(ExecutionContext& context, std::string_view text, const Table* table,
                              absl::FunctionRef<Expression(Binder&, const ast::Node&)> bind) {
  const std::shared_ptr<const ParsedStatement> statement = Parser(0).ParseQuery(fmt::format("SELECT {}", text)).front();
  Binder binder(*statement, context, nullptr);
  if (table != nullptr) binder.AddToScope(*table, table->name);
  return bind(binder, *statement->GetRoot().select_stmt->target_list[0]->res_target->val);
}

Binder MakeTableBinder(const Binder& statement_binder, const Table& table) {
  Binder binder(statement_binder.GetStatement(), statement_binder.GetContext(), nullptr);
  binder.AddToScope(table, table.name);
  return binder;
}

}  // namespace hexad::sql
