// RENAME, SET SCHEMA, OWNER TO and COMMENT, for every kind of object. None of them reads a row.
#include <algorithm>

#include "sql/ddl/constraints.h"
#include "sql/ddl/enum_types.h"
#include "sql/ddl/roles.h"
#include "sql/ddl/schemas.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/statements.h"
#include "sql/privileges/authorizer.h"
#include "sql/types/text.h"

namespace hexad::sql {
namespace {

using engine::TreeLockMode;

void MoveName(ExecutionContext& context, QualifiedName old_name, QualifiedName new_name, Oid oid = 0) {
  ReserveRelationName(context, new_name, /*if_not_exists=*/false, oid);
  context.catalog.EraseEntry(MakeRelationKey(old_name));
}

// The Move functions give a locked object a new name or schema.
void MoveSequence(ExecutionContext& context, Sequence& sequence, std::string schema, std::string name) {
  MoveName(context, {sequence.schema, sequence.name}, {schema, name}, sequence.oid);
  sequence.schema = std::move(schema);
  sequence.name = std::move(name);
  StoreSequence(context, sequence);
}

// Its indexes and sequences follow it to another schema.
void MoveTable(ExecutionContext& context, Table table, const std::string& schema, const std::string& name) {
  MoveName(context, {table.schema, table.name}, {schema, name});
  CheckLacksType(context, {schema, name});
  if (schema != table.schema) {
    for (const Index* index : table.ListIndexes())
      MoveName(context, {table.schema, index->name}, {schema, index->name});
    for (const Column& column : table.columns) {
      for (const Oid oid : column.owned_sequences) {
        ChangeSequence(context, oid,
                       [&](Sequence& sequence) { MoveSequence(context, sequence, schema, sequence.name); });
      }
    }
  }
  table.key = MakeRelationKey({schema, name});
  context.catalog.StoreTable(table);
}

void MoveType(ExecutionContext& context, EnumType type, std::string schema, std::string name) {
  ReserveTypeName(context, {schema, name}, type.oid);
  context.catalog.EraseEntry(MakeTypeKey({type.schema, type.name}));
  type.schema = std::move(schema);
  type.name = std::move(name);
  StoreEnumType(context, type);
}

void RenameIndex(ExecutionContext& context, Table& table, Index& index, std::string_view name) {
  MoveName(context, {table.schema, index.name}, {table.schema, name});
  if (index.is_constraint) CheckLacksConstraint(table, name);
  index.name = name;
}

// As in PostgreSQL, ALTER TABLE and ALTER INDEX rename a relation of any kind. Returns false if there is none.
bool RenameRelation(ExecutionContext& context, const PgQuery__RenameStmt& statement) {
  const QualifiedName name = GetQualifiedName(*statement.relation);
  const RelationKind kind = statement.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_VIEW
                                ? RelationKind::kTable
                                : FindRelationKind(context, name);
  if (kind == RelationKind::kSequence || statement.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE) {
    std::optional<Sequence> sequence = LockSequence(context, name);
    if (sequence) MoveSequence(context, *sequence, sequence->schema, statement.newname);
    return sequence.has_value();
  }
  std::optional<Table> table = kind == RelationKind::kIndex ? LockTableOfIndex(context, name, TreeLockMode::kShared)
                                                            : LockAlteredRelation(context, statement.rename_type, name);
  if (!table) return false;
  if (kind == RelationKind::kIndex) {
    RenameIndex(context, *table, *table->FindIndex(name.name), statement.newname);
    context.catalog.StoreTable(*table);
  } else {
    MoveTable(context, *table, table->schema, statement.newname);
  }
  return true;
}

// Renames a column or a constraint. Returns false if there is no such table.
bool RenameTablePart(ExecutionContext& context, const PgQuery__RenameStmt& statement) {
  std::optional<Table> table = LockTableOrView(context, GetQualifiedName(*statement.relation));
  if (!table) return false;
  const std::string_view old_name = statement.subname;
  if (statement.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN) {
    Column& column = table->columns[table->GetColumnIndex(old_name)];
    CheckNewColumnName(*table, statement.newname);
    column.name = statement.newname;
  } else if (!HasConstraint(*table, old_name)) {
    throw MakeUndefinedConstraintError(*table, old_name);
  } else if (const auto check = std::ranges::find(table->checks, old_name, &Check::name);
             check != table->checks.end()) {
    CheckLacksConstraint(*table, statement.newname);
    check->name = statement.newname;
    std::ranges::sort(table->checks, {}, &Check::name);
  } else if (const auto key = std::ranges::find(table->foreign_keys, old_name, &ForeignKey::name);
             key != table->foreign_keys.end()) {
    CheckLacksConstraint(*table, statement.newname);
    key->name = statement.newname;
  } else {
    RenameIndex(context, *table, *table->FindIndex(old_name), statement.newname);
  }
  context.catalog.StoreTable(*table);
  return true;
}

// An object's key holds the name of its schema, so each object moves.
void RenameSchema(ExecutionContext& context, const std::string& old_name, const std::string& new_name) {
  context.authorizer.CheckUnrestricted("rename a schema");
  Schema schema = LockExistingSchema(context, old_name, TreeLockMode::kExclusive);
  schema.name = new_name;
  if (!InsertSchema(context, schema))
    throw Error(sql_state::kDuplicateSchema, R"(schema "{}" already exists)", new_name);
  EraseSchema(context, old_name, [&](const SchemaContents& contents) {
    for (const std::string& name : contents.tables) {
      if (std::optional<Table> table = LockTableOrView(context, {old_name, name}))
        MoveTable(context, std::move(*table), new_name, name);
    }
    for (const std::string& name : contents.sequences) {
      if (std::optional<Sequence> sequence = LockSequence(context, {old_name, name}))
        MoveSequence(context, *sequence, new_name, name);
    }
    for (const std::string& name : contents.types) {
      if (std::optional<EnumType> type = LockEnumType(context, {old_name, name}, TreeLockMode::kWriteExclusive))
        MoveType(context, std::move(*type), new_name, name);
    }
  });
}

// Calls `change` for the type or the schema that `object` names, and stores that.
template <typename Function>
void ChangeTypeOrSchema(ExecutionContext& context, PgQuery__ObjectType kind, const ast::Node& object, Function change) {
  if (kind == PG_QUERY__OBJECT_TYPE__OBJECT_TYPE) {
    EnumType type = LockExistingEnumType(context, GetObjectName(object));
    change(type);
    StoreEnumType(context, type);
  } else {
    Schema schema = LockExistingSchema(context, GetObjectName(object).name, TreeLockMode::kWriteExclusive);
    change(schema);
    StoreSchema(context, schema);
  }
}

// `name` is that of the index, column or constraint that `kind` asks for.
std::string& FindComment(Table& table, PgQuery__ObjectType kind, std::string_view name) {
  if (kind == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE || kind == PG_QUERY__OBJECT_TYPE__OBJECT_VIEW) return table.comment;
  if (kind == PG_QUERY__OBJECT_TYPE__OBJECT_INDEX) return table.FindIndex(name)->comment;
  if (kind == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN) return table.columns[table.GetColumnIndex(name)].comment;
  if (!HasConstraint(table, name)) throw MakeUndefinedConstraintError(table, name);
  const auto key = std::ranges::find(table.foreign_keys, name, &ForeignKey::name);
  if (key != table.foreign_keys.end()) return key->comment;
  const auto check = std::ranges::find(table.checks, name, &Check::name);
  return check != table.checks.end() ? check->comment : table.FindIndex(name)->constraint_comment;
}

}  // namespace

void ExecuteRename(Binder& binder, const PgQuery__RenameStmt& statement) {
  ExecutionContext& context = binder.GetContext();
  if (statement.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA)
    return RenameSchema(context, statement.subname, statement.newname);
  if (statement.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_TYPE) {
    const EnumType type = LockExistingEnumType(context, GetObjectName(*statement.object));
    return MoveType(context, type, type.schema, statement.newname);
  }
  if (!(IsPresent(statement.subname) ? RenameTablePart(context, statement) : RenameRelation(context, statement))) {
    ReportMissingRelation(context, GetQualifiedName(*statement.relation), statement.missing_ok != 0);
  }
}

void ExecuteSetSchema(Binder& binder, const PgQuery__AlterObjectSchemaStmt& statement) {
  ExecutionContext& context = binder.GetContext();
  const auto is_moved = [&](const auto& object) {
    return LockCreationSchema(context, statement.newschema) != object.schema;
  };
  if (statement.object_type == PG_QUERY__OBJECT_TYPE__OBJECT_TYPE) {
    const EnumType type = LockExistingEnumType(context, GetObjectName(*statement.object));
    if (is_moved(type)) MoveType(context, type, statement.newschema, type.name);
    return;
  }
  const QualifiedName name = GetQualifiedName(*statement.relation);
  if (statement.object_type == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE ||
      (statement.object_type != PG_QUERY__OBJECT_TYPE__OBJECT_VIEW &&
       FindRelationKind(context, name) == RelationKind::kSequence)) {
    std::optional<Sequence> sequence = LockSequence(context, name);
    if (!sequence) return ReportMissingRelation(context, name, statement.missing_ok != 0);
    RejectFeatureIf(!LockMatchingTables(context, sequence->oid,
                                        [&](const Table& table) { return OwnsSequence(table, sequence->oid); })
                         .empty(),
                    "moving a column's sequence to another schema");
    if (is_moved(*sequence)) MoveSequence(context, *sequence, statement.newschema, sequence->name);
    return;
  }
  const std::optional<Table> table = LockAlteredRelation(context, statement.object_type, name);
  if (!table) return ReportMissingRelation(context, name, statement.missing_ok != 0);
  if (is_moved(*table)) MoveTable(context, *table, statement.newschema, table->name);
}

void ExecuteChangeOwner(Binder& binder, const PgQuery__AlterOwnerStmt& statement) {
  ExecutionContext& context = binder.GetContext();
  ChangeTypeOrSchema(context, statement.object_type, *statement.object,
                     [&](auto& object) { ChangeOwner(context, object, *statement.newowner); });
}

void ExecuteComment(Binder& binder, const PgQuery__CommentStmt& statement) {
  ExecutionContext& context = binder.GetContext();
  const PgQuery__ObjectType kind = statement.objtype;
  const std::string_view comment = statement.comment;
  CheckValueSize(comment.size());
  if (kind == PG_QUERY__OBJECT_TYPE__OBJECT_TYPE || kind == PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA) {
    return ChangeTypeOrSchema(context, kind, *statement.object, [comment](auto& object) { object.comment = comment; });
  }
  const std::vector<std::string_view> names = GetNames(HEXAD_AST_LIST(*statement.object->list, items));
  const bool is_part =
      kind == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN || kind == PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT;
  if (is_part && names.size() == 1) throw Error(sql_state::kSyntaxError, "column name must be qualified");
  const QualifiedName name = GetQualifiedName(std::span(names).first(names.size() - (is_part ? 1 : 0)));
  if (kind == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE) {
    std::optional<Sequence> sequence = LockSequence(context, name);
    if (!sequence) return ReportMissingRelation(context, name, /*may_be_missing=*/false);
    sequence->comment = comment;
    return StoreSequence(context, *sequence);
  }
  std::optional<Table> table =
      kind == PG_QUERY__OBJECT_TYPE__OBJECT_INDEX  ? LockTableOfIndex(context, name, TreeLockMode::kShared)
      : kind == PG_QUERY__OBJECT_TYPE__OBJECT_VIEW ? LockView(context, name, TreeLockMode::kShared)
      : is_part                                    ? LockTableOrView(context, name, TreeLockMode::kShared)
                                                   : LockTable(context, name, TreeLockMode::kShared);
  if (!table) return ReportMissingRelation(context, name, /*may_be_missing=*/false);
  FindComment(*table, kind, names.back()) = comment;
  context.catalog.StoreTable(*table);
}

}  // namespace hexad::sql
