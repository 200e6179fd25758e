// DROP and TRUNCATE.
#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "sql/catalog/sequence_state.h"
#include "sql/catalog/type_names.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/enum_types.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/schemas.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_builds.h"
#include "sql/ddl/views.h"
#include "sql/privileges/authorizer.h"

namespace hexad::sql {
namespace {

using engine::TreeLockMode;

// The functions that drop an object return false if it does not exist. Its session's fiber owns it.
class ObjectDropper {
 public:
  ObjectDropper(ExecutionContext& context, bool is_cascade) : context_(context), is_cascade_(is_cascade) {}

  bool DropTable(QualifiedName name) { return DropRelation(LockTable(context_, name)); }
  bool DropView(QualifiedName name) { return DropRelation(LockView(context_, name)); }

  // Follows all the tables, because they may refer to each other and to each other's sequences.
  void DropDependentsOfTables() {
    for (const Table& table : dropped_tables_) {
      DropReferences(context_, table, std::nullopt, is_cascade_);
      DropViewsOfRelation(context_, table, is_cascade_);
      if (is_cascade_) DropDependents(context_, table.oid, table.name, /*is_cascade=*/true);
    }
    for (const Table& table : std::exchange(dropped_tables_, {})) {
      for (const Column& column : table.columns) {
        for (const Oid oid : column.owned_sequences) DropOwnedSequence(context_, oid, is_cascade_);
      }
    }
  }

  bool DropIndex(QualifiedName name) {
    std::optional<Table> table = LockTableOfIndex(context_, name);
    if (!table) return false;
    if (table->FindIndex(name.name)->is_constraint) {
      throw Error(sql_state::kDependentObjectsStillExist,
                  "cannot drop index {0} because constraint {0} on table {1} requires it", name.name, table->name);
    }
    TableChange change(context_, std::move(*table));
    change.DropIndexesIf([name](const Index& index) { return index.name == name.name; }, is_cascade_);
    change.Finish();
    return true;
  }

  bool DropNamedSequence(QualifiedName name) {
    const std::optional<Sequence> sequence = LockSequence(context_, name, TreeLockMode::kExclusive);
    if (sequence) DropSequence(context_, *sequence, is_cascade_);
    return sequence.has_value();
  }

  bool DropType(QualifiedName name) {
    const std::optional<EnumType> type =
        LockEnumType(context_, name, TreeLockMode::kExclusive, sql_state::kDependentObjectsStillExist);
    if (type) DropEnumType(context_, *type, is_cascade_);
    return type.has_value();
  }

  bool DropSchema(QualifiedName name) {
    if (!LockSchema(context_, name.name, TreeLockMode::kExclusive)) return false;
    const auto drop_all = [&](const std::vector<std::string>& names, std::string_view kind, auto drop) {
      for (const std::string& object_name : names) {
        if (!is_cascade_)
          ThrowDependentsExist(fmt::format("schema {}", name.name), fmt::format("{} {}", kind, object_name));
        (this->*drop)({name.name, object_name});
      }
    };
    EraseSchema(context_, name.name, [&](const SchemaContents& contents) {
      drop_all(contents.tables, "Table", &ObjectDropper::DropTableOrView);
      DropDependentsOfTables();
      drop_all(contents.sequences, "Sequence", &ObjectDropper::DropNamedSequence);
      drop_all(contents.types, "Type", &ObjectDropper::DropType);
    });
    return true;
  }

 private:
  bool DropTableOrView(QualifiedName name) { return DropRelation(LockTableOrView(context_, name)); }

  bool DropRelation(const std::optional<Table>& table) {
    if (!table) return false;
    DropTrees(context_.transaction, *table);
    for (const Index* index : table->ListIndexes())
      context_.catalog.EraseEntry(MakeRelationKey({table->schema, index->name}));
    context_.catalog.EraseEntry(table->key);
    dropped_tables_.push_back(*table);
    return true;
  }

  ExecutionContext& context_;
  const bool is_cascade_;
  std::vector<Table> dropped_tables_;
};

struct DroppedKind {
  std::string_view name;
  const char* missing_sql_state;
  bool (ObjectDropper::*drop)(QualifiedName name);
};

DroppedKind GetDroppedKind(PgQuery__ObjectType type) {
  switch (type) {
    case PG_QUERY__OBJECT_TYPE__OBJECT_TABLE:
      return {"table", sql_state::kUndefinedTable, &ObjectDropper::DropTable};
    case PG_QUERY__OBJECT_TYPE__OBJECT_VIEW:
      return {"view", sql_state::kUndefinedTable, &ObjectDropper::DropView};
    case PG_QUERY__OBJECT_TYPE__OBJECT_INDEX:
      return {"index", sql_state::kUndefinedObject, &ObjectDropper::DropIndex};
    case PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE:
      return {"sequence", sql_state::kUndefinedTable, &ObjectDropper::DropNamedSequence};
    case PG_QUERY__OBJECT_TYPE__OBJECT_TYPE:
      return {"type", sql_state::kUndefinedObject, &ObjectDropper::DropType};
    default:
      return {"schema", sql_state::kInvalidSchemaName, &ObjectDropper::DropSchema};
  }
}

}  // namespace

std::vector<QualifiedName> GetDroppedNames(const ast::Drop& statement) {
  std::vector<QualifiedName> names;
  for (const ast::Node* object : HEXAD_AST_LIST(statement, objects)) names.push_back(GetObjectName(*object));
  const auto get_order = [](QualifiedName name) { return std::pair(name.name, name.schema); };
  std::ranges::sort(names, {}, get_order);
  names.erase(std::ranges::unique(names, {}, get_order).begin(), names.end());
  return names;
}

void ExecuteDrop(Binder& binder, const ast::Drop& statement) {
  ExecutionContext& context = binder.GetContext();
  const DroppedKind kind = GetDroppedKind(statement.remove_type);
  ObjectDropper dropper(context, statement.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE);
  context.authorizer.SetIsDropping(true);
  const absl::Cleanup end_dropping = [&context] { context.authorizer.SetIsDropping(false); };
  // One object can be named with and without its schema.
  std::string_view last_dropped_name;
  for (const QualifiedName name : GetDroppedNames(statement)) {
    if ((dropper.*kind.drop)(name)) {
      last_dropped_name = name.schema.empty() ? name.name : "";
    } else if (statement.missing_ok != 0) {
      context.SendNotice(sql_state::kSuccessfulCompletion,
                         fmt::format(R"({} "{}" does not exist, skipping)", kind.name, name.name));
    } else if (name.name != last_dropped_name) {
      CheckSchemaExists(name.schema, context.catalog);
      throw Error(kind.missing_sql_state, R"({} "{}" does not exist)", kind.name, name.name);
    }
  }
  dropper.DropDependentsOfTables();
}

void ExecuteTruncate(Binder& binder, const ast::Truncate& statement) {
  ExecutionContext& context = binder.GetContext();
  std::vector<Table> tables;
  const auto is_listed = [&tables](const Table& table) {
    return std::ranges::count(tables, table.oid, &Table::oid) > 0;
  };
  for (const ast::Node* node : HEXAD_AST_LIST(statement, relations)) {
    Table table =
        LockExistingTable(context, GetQualifiedName(*node->range_var), TreeLockMode::kExclusive, privilege::kTruncate);
    if (!is_listed(table)) tables.push_back(std::move(table));
  }
  for (size_t index = 0; index < tables.size(); ++index) {  // NOLINT(modernize-loop-convert): it grows.
    for (Table& other : LockReferencingTables(context, tables[index])) {
      if (is_listed(other)) continue;
      if (statement.behavior != PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE) {
        throw Error(sql_state::kFeatureNotSupported,
                    R"(cannot truncate table "{}" without table "{}", whose foreign key refers to it)",
                    tables[index].name, other.name);
      }
      context.authorizer.CheckPrivilege(other, privilege::kTruncate);
      tables.push_back(std::move(other));
    }
  }
  for (Table& table : tables) {
    DropTrees(context.transaction, table);
    CreateTrees(context.transaction, table);
    context.catalog.StoreTable(table);
    if (statement.restart_seqs == 0) continue;
    for (const Column& column : table.columns) {
      for (const Oid oid : column.owned_sequences) {
        CheckSequencePrivilege(context, oid, privilege::kOwnership);
        RestartSequence(context, oid);
      }
    }
  }
}

}  // namespace hexad::sql
