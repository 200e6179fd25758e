#include "sql/ddl/foreign_keys.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "sql/catalog/type_names.h"
#include "sql/constraints/foreign_key_enforcer.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_builds.h"
#include "sql/expression/coercion.h"

namespace hexad::sql {
namespace {

std::vector<size_t> ResolveColumns(const Table& table, ast::List names) {
  CheckIndexColumnCount(names.size());
  std::vector<size_t> columns;
  for (const std::string_view name : GetNames(names)) columns.push_back(table.GetColumnIndex(name));
  return columns;
}

Index& FindReferencedIndex(Table& table, const std::vector<size_t>& columns) {
  const auto is_match = [&columns](const Index& index) {
    return index.is_unique && index.IsPlain() && index.state == IndexState::kReady &&
           std::ranges::is_permutation(index.columns, columns) &&
           std::set(columns.begin(), columns.end()).size() == columns.size();
  };
  if (is_match(table.primary_key)) return table.primary_key;
  if (const auto index = std::ranges::find_if(table.indexes, is_match); index != table.indexes.end()) return *index;
  throw Error(sql_state::kInvalidForeignKey,
              R"(there is no unique constraint matching given keys for referenced table "{}")", table.name);
}

// The two types must have the same key encoding, as all integers do.
void CheckTypesMatch(const ForeignKey& key, TypeId type, TypeId referenced_type) {
  if (IsRelabeling(type, referenced_type) || IsRelabeling(referenced_type, type)) return;
  const std::string types = fmt::format("{} to {}", FormatTypeName({type}), FormatTypeName({referenced_type}));
  RejectFeatureIf(
      CanCast(type, referenced_type, CastContext::kImplicit) || HasMixedTypeOperators(type, referenced_type),
      "a foreign key from " + types);
  throw Error(sql_state::kDatatypeMismatch, R"(foreign key constraint "{}" cannot be implemented from {})", key.name,
              types);
}

void SetReferencedKey(const Table& table, Table& referenced_table, const ast::Constraint& constraint, ForeignKey& key) {
  if (constraint.n_pk_attrs == 0 && !referenced_table.HasPrimaryKey()) {
    throw Error(sql_state::kUndefinedObject, R"(there is no primary key for referenced table "{}")",
                referenced_table.name);
  }
  const std::vector<size_t> columns = constraint.n_pk_attrs == 0
                                          ? referenced_table.primary_key.columns
                                          : ResolveColumns(referenced_table, HEXAD_AST_LIST(constraint, pk_attrs));
  Index& index = FindReferencedIndex(referenced_table, columns);
  if (columns.size() != key.columns.size()) {
    throw Error(sql_state::kInvalidForeignKey, "number of referencing and referenced columns for foreign key disagree");
  }
  for (size_t position = 0; position < columns.size(); ++position) {
    const Column& referenced_column = referenced_table.columns[columns[position]];
    CheckTypesMatch(key, table.columns[key.columns[position]].type.id, referenced_column.type.id);
    key.referenced_column_ids.push_back(referenced_column.id);
  }
  index.is_referenced = true;
  key.referenced_table = referenced_table.oid;
  key.referenced_index = index.oid;
}

bool RefersTo(const ForeignKey& key, const Table& table, std::optional<Oid> index_oid) {
  return key.referenced_table == table.oid && key.referenced_index == index_oid.value_or(key.referenced_index);
}

// As in PostgreSQL, a name means all the constraints that have it in the first schema where any has.
std::vector<Oid> ResolveConstraintName(ExecutionContext& context, QualifiedName name, bool is_deferred) {
  CheckSchemaExists(name.schema, context.catalog);
  const std::shared_ptr<const Catalog> catalog = context.catalog.GetWhole();
  for (const std::string& schema :
       name.schema.empty() ? context.catalog.GetSearchPath() : std::vector{std::string(name.schema)}) {
    std::vector<Oid> oids;
    for (const auto& [table_key, table] : catalog->tables) {
      if (table.schema != schema || !HasConstraint(table, name.name)) continue;
      const auto key = std::ranges::find(table.foreign_keys, name.name, &ForeignKey::name);
      const bool is_deferrable = key != table.foreign_keys.end() && key->is_deferrable;
      if (is_deferred && !is_deferrable)
        throw Error(sql_state::kWrongObjectType, R"(constraint "{}" is not deferrable)", name.name);
      oids.push_back(is_deferrable ? key->oid : 0);
    }
    if (!oids.empty()) return oids;
  }
  throw Error(sql_state::kUndefinedObject, R"(constraint "{}" does not exist)", name.name);
}

}  // namespace

ForeignKey& AddForeignKey(ExecutionContext& context, Table& table, const DeclaredConstraint& declared) {
  const ast::Constraint& constraint = *declared.constraint;
  ForeignKey key{.name = constraint.conname,
                 .oid = GenerateOid(context),
                 .columns = declared.column ? std::vector{*declared.column}
                                            : ResolveColumns(table, HEXAD_AST_LIST(constraint, fk_attrs)),
                 .on_delete = ReferentialAction{*constraint.fk_del_action},
                 .on_update = ReferentialAction{*constraint.fk_upd_action},
                 .is_match_full = *constraint.fk_matchtype == 'f',
                 .is_deferrable = constraint.deferrable != 0 || declared.is_deferrable,
                 .is_initially_deferred = constraint.initdeferred != 0 || declared.is_initially_deferred};
  if (key.name.empty()) {
    std::vector<std::string_view> names;
    names.reserve(key.columns.size());
    for (const size_t column : key.columns) names.push_back(table.columns[column].name);
    key.name = GenerateName(context, table.name, fmt::to_string(fmt::join(names, "_")), "fkey",
                            [&table](std::string_view name) { return !HasConstraint(table, name); });
  }
  CheckLacksConstraint(table, key.name);
  const QualifiedName referenced_name = GetQualifiedName(*constraint.pktable);
  if (context.catalog.ResolveRelation(referenced_name)->key == table.key) {
    SetReferencedKey(table, table, constraint, key);
  } else {
    Table referenced_table =
        LockExistingTable(context, referenced_name, engine::TreeLockMode::kWriteExclusive, privilege::kReferences);
    SetReferencedKey(table, referenced_table, constraint, key);
    context.catalog.StoreTable(referenced_table);
  }
  return table.foreign_keys.emplace_back(std::move(key));
}

void ValidateForeignKey(ExecutionContext& context, Oid oid) {
  ForeignKeyEnforcer enforcer(context);
  enforcer.ExcludeMovesOfOrphans(oid);
  std::shared_ptr<Relationship> relationship = enforcer.FindRelationship(oid);
  for (std::optional<engine::TreeId> locked_tree; locked_tree != relationship->referenced_table.primary_key.tree;) {
    locked_tree = relationship->referenced_table.primary_key.tree;
    context.transaction.LockTree(*locked_tree, engine::TreeLockMode::kRead);
    relationship = enforcer.FindRelationship(oid);
  }
  const ForeignKey& key = relationship->key;
  ColumnSet columns(relationship->table.columns.size());
  for (const size_t column : key.columns) columns[column] = true;
  RowReader rows(context, relationship->table, columns);
  for (Row values(key.columns.size()); const Row* row = rows.ReadRow();) {
    std::ranges::transform(key.columns, values.begin(), [row](size_t column) { return (*row)[column]; });
    if (NeedsReferencedRow(key, values)) enforcer.CheckReferencedRow(*relationship, values);
  }
}

std::vector<Table> LockReferencingTables(ExecutionContext& context, const Table& table, std::optional<Oid> index_oid) {
  if (std::ranges::none_of(table.ListIndexes(), &Index::is_referenced)) return {};
  return LockMatchingTables(context, table.oid, [&](const Table& other) {
    return other.oid != table.oid && std::ranges::any_of(other.foreign_keys, [&](const ForeignKey& key) {
             return RefersTo(key, table, index_oid);
           });
  });
}

void DropReferences(ExecutionContext& context, const Table& table, std::optional<Oid> index_oid, bool is_cascade) {
  for (Table& other : LockReferencingTables(context, table, index_oid)) {
    if (!is_cascade)
      ThrowDependentsExist(fmt::format("{}table {}", index_oid ? "a key of " : "", table.name),
                           fmt::format("A foreign key of table {}", other.name));
    context.SendNotice(sql_state::kSuccessfulCompletion,
                       fmt::format("drop cascades to a foreign key of table {}", other.name));
    std::erase_if(other.foreign_keys, [&](const ForeignKey& key) { return RefersTo(key, table, index_oid); });
    context.catalog.StoreTable(other);
  }
}

// It takes no snapshot, so a REPEATABLE READ transaction can still lock its tables before it has one.
std::unique_ptr<Plan> PlanSetConstraints(const SessionState& session, const PgQuery__ConstraintsSetStmt& statement) {
  return std::make_unique<CommandPlan>(StatementClass::kSession, "SET CONSTRAINTS", [session, &statement] {
    if (session.block.GetStatus() == TransactionStatus::kIdle && !session.block.IsInImplicitBlock()) {
      session.context.SendWarning(sql_state::kNoActiveSqlTransaction,
                                  "SET CONSTRAINTS can only be used in transaction blocks");
    }
    if (statement.n_constraints > 0) {
      session.block.BeginEngineTransaction();
      BeginLatestSnapshot(session.context);
    }
    const bool is_deferred = statement.deferred != 0;
    std::vector<Oid> oids;
    for (const ast::Node* node : HEXAD_AST_LIST(statement, constraints)) {
      std::ranges::copy(ResolveConstraintName(session.context, GetQualifiedName(*node->range_var), is_deferred),
                        std::back_inserter(oids));
    }
    session.context.foreign_keys.SetConstraintModes(oids, is_deferred);
  });
}

}  // namespace hexad::sql
