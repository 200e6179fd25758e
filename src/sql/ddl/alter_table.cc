#include <algorithm>
#include <array>

#include "sql/ddl/constraints.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/roles.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_change.h"
#include "sql/expression/coercion.h"

namespace hexad::sql {
namespace {

using Command = PgQuery__AlterTableCmd;

// As in PostgreSQL, the commands of one statement run in this order, not as written.
enum class Pass { kDrop, kAlterType, kAddColumn, kAddConstraint, kOther };

// One ALTER TABLE statement. Its session's fiber owns it.
class TableAlterer {
 public:
  struct Handler {
    PgQuery__AlterTableType type;
    Pass pass;
    void (TableAlterer::*run)(const Command& command);
  };

  // Throws 0A000 if there is none.
  static const Handler& GetHandler(const Command& command);

  TableAlterer(Binder& binder, Table table)
      : binder_(binder),
        context_(binder.GetContext()),
        change_(context_, std::move(table)),
        table_(change_.GetTable()) {}

  void RunCommands(ast::List commands) {
    for (const Pass pass : {Pass::kDrop, Pass::kAlterType, Pass::kAddColumn, Pass::kAddConstraint, Pass::kOther}) {
      for (const DeclaredConstraint& declared : std::exchange(column_constraints_, {})) AddDeclaredConstraint(declared);
      for (const ast::Node* node : commands) {
        const Command& command = *node->alter_table_cmd;
        const Handler& handler = GetHandler(command);
        const bool drops_default =
            command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault && command.def == nullptr;
        if ((drops_default ? Pass::kDrop : handler.pass) == pass) (this->*handler.run)(command);
      }
    }
    // They may refer to a key that this statement adds.
    for (const DeclaredConstraint& declared : foreign_keys_) {
      ForeignKey& key = AddForeignKey(context_, table_, declared);
      key.is_validated = declared.constraint->skip_validation == 0;
      const bool has_only_nulls = declared.column && !table_.columns[*declared.column].default_value &&
                                  IsNull(table_.columns[*declared.column].missing_value);
      if (key.is_validated && !has_only_nulls) change_.RequireValidation(key);
    }
    change_.Finish();
  }

 private:
  Column& GetColumn(const Command& command) { return table_.columns[table_.GetColumnIndex(command.name)]; }

  Column& GetColumnWithoutIdentity(const Command& command) {
    Column& column = GetColumn(command);
    if (column.identity == Identity::kNone) return column;
    throw Error(sql_state::kSyntaxError, R"(column "{}" of relation "{}" is an identity column)", column.name,
                table_.name);
  }

  [[nodiscard]] Error MakeColumnStateError(const Column& column, std::string_view state) const {
    return {sql_state::kObjectNotInPrerequisiteState, R"(column "{}" of relation "{}" {})", column.name, table_.name,
            state};
  }

  // With IF EXISTS or IF NOT EXISTS, the error becomes a notice.
  void ReportError(const Command& command, const Error& error) const {
    if (command.missing_ok == 0) throw error;
    const bool is_duplicate = error.sql_state == std::string_view(sql_state::kDuplicateColumn);
    context_.SendNotice(is_duplicate ? error.sql_state : sql_state::kSuccessfulCompletion,
                        fmt::format("{}, skipping", error.what()));
  }

  void AddNewColumn(const Command& command) {
    const ast::ColumnDefinition& definition = *command.def->column_def;
    if (table_.FindColumn(definition.colname)) {
      return ReportError(command, {sql_state::kDuplicateColumn, R"(column "{}" of relation "{}" already exists)",
                                   definition.colname, table_.name});
    }
    Declarations declarations;
    AddColumn(binder_, definition, table_, declarations);
    for (const auto& [column, options] : declarations.sequences)
      CreateColumnSequence(binder_, table_, table_.columns[column], options);
    change_.FillLastColumn();
    std::ranges::copy(declarations.constraints, std::back_inserter(column_constraints_));
  }

  void DropColumn(const Command& command) {
    if (const std::optional<size_t> position = table_.FindColumn(command.name)) {
      return change_.DropColumn(*position, command.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE);
    }
    ReportError(command, {sql_state::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)", command.name,
                          table_.name});
  }

  void ChangeColumnType(const Command& command) {
    const ast::ColumnDefinition& definition = *command.def->column_def;
    const Table& old_table = change_.GetOldTable();
    const size_t position = table_.GetColumnIndex(command.name);
    const Column target{.name = command.name, .type = binder_.BindType(*definition.type_name)};
    Binder row_binder = MakeTableBinder(binder_, old_table);
    const size_t old_position = old_table.GetColumnIndex(command.name);
    Expression value =
        definition.raw_default != nullptr
            ? row_binder.BindExpression(*definition.raw_default)
            : MakeExpression(ExpressionKind::kColumn, old_table.columns[old_position].type, old_position);
    value = row_binder.CoerceToColumn(std::move(value), target);
    if (table_.columns[position].identity != Identity::kNone) {
      ChangeIdentitySequence(binder_, table_.columns[position], {}, target.type.id);
    }
    change_.ConvertColumn(position, target.type, std::move(value));
  }

  void ChangeDefault(const Command& command) {
    Column& column = GetColumnWithoutIdentity(command);
    column.default_value.reset();
    if (command.def != nullptr) column.default_value = binder_.BindColumnValue(*command.def, column);
  }

  void SetNotNull(const Command& command) { change_.SetNotNull(table_.GetColumnIndex(command.name)); }

  void DropNotNull(const Command& command) {
    Column& column = GetColumnWithoutIdentity(command);
    if (std::ranges::count(table_.primary_key.columns, table_.GetColumnIndex(command.name)) > 0) {
      throw Error(sql_state::kInvalidTableDefinition, R"(column "{}" is in a primary key)", column.name);
    }
    column.is_not_null = false;
  }

  void AddIdentity(const Command& command) {
    Column& column = GetColumn(command);
    if (!IsInteger(column.type.id))
      throw Error(sql_state::kInvalidParameterValue, "identity column type must be smallint, integer, or bigint");
    if (!column.is_not_null)
      throw MakeColumnStateError(column, "must be declared NOT NULL before identity can be added");
    if (column.identity != Identity::kNone) throw MakeColumnStateError(column, "is already an identity column");
    if (column.default_value) throw MakeColumnStateError(column, "already has a default value");
    column.identity = GetIdentity(*command.def->constraint);
    CreateColumnSequence(binder_, table_, column, HEXAD_AST_LIST(*command.def->constraint, options));
  }

  void ChangeIdentity(const Command& command) {
    Column& column = GetColumn(command);
    if (column.identity == Identity::kNone) throw MakeColumnStateError(column, "is not an identity column");
    std::vector<ast::Node*> sequence_options;
    for (ast::Node* node : HEXAD_AST_LIST(*command.def->list, items)) {
      if (node->def_elem->defname != std::string_view("generated")) {
        sequence_options.push_back(node);
      } else {
        column.identity = node->def_elem->arg->integer->ival == 'a' ? Identity::kAlways : Identity::kByDefault;
      }
    }
    if (!sequence_options.empty()) ChangeIdentitySequence(binder_, column, sequence_options, std::nullopt);
  }

  void DropIdentity(const Command& command) {
    Column& column = GetColumn(command);
    if (column.identity == Identity::kNone)
      return ReportError(command, MakeColumnStateError(column, "is not an identity column"));
    column.identity = Identity::kNone;
    column.default_value.reset();
    change_.DropSequenceLater(column.owned_sequences.front(), /*is_cascade=*/false);
    column.owned_sequences.erase(column.owned_sequences.begin());
  }

  void AddConstraint(const Command& command) { AddDeclaredConstraint({command.def->constraint}); }

  void AddDeclaredConstraint(const DeclaredConstraint& declared) {
    if (declared.IsForeignKey()) return foreign_keys_.push_back(declared);
    const ast::Constraint& constraint = *declared.constraint;
    if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_CHECK) {
      Check& check = AddCheckConstraint(binder_, table_, constraint);
      check.oid = GenerateOid(context_);
      check.is_validated = constraint.skip_validation == 0;
      if (check.is_validated) change_.RequireValidation(check);
      return;
    }
    const bool is_primary = constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY;
    if (IsPresent(constraint.indexname)) return AdoptIndex(constraint, is_primary);
    Index index = DescribeKeyConstraint(table_, declared);
    if (is_primary) CheckLacksPrimaryKey(table_);
    NameIndex(context_, table_, index, is_primary ? "pkey" : "key");
    is_primary ? change_.AddPrimaryKey(std::move(index)) : table_.indexes.push_back(std::move(index));
  }

  // USING INDEX.
  void AdoptIndex(const ast::Constraint& constraint, bool is_primary) {
    const std::string_view index_name = constraint.indexname;
    Index* index = table_.FindIndex(index_name);
    if (index == nullptr && FindRelationKind(context_, {table_.schema, index_name}) == RelationKind::kAbsent) {
      throw Error(sql_state::kUndefinedObject, R"(index "{}" does not exist)", index_name);
    }
    if (index == nullptr || index->is_constraint || index->state != IndexState::kReady) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  R"(index "{}" must be a valid index of table "{}" that belongs to no constraint)", index_name,
                  table_.name);
    }
    const auto is_reordered = [](const KeyOptions& options) {
      return options.is_descending || options.are_nulls_first;
    };
    if (!index->is_unique || !index->IsPlain() || std::ranges::any_of(index->options, is_reordered)) {
      throw Error(sql_state::kWrongObjectType,
                  R"(index "{}" must be unique and ascending, without expressions or a predicate)", index_name);
    }
    if (is_primary) CheckLacksPrimaryKey(table_);
    if (IsPresent(constraint.conname) && constraint.conname != index_name) {
      ReserveRelationName(context_, {table_.schema, constraint.conname});
      context_.catalog.EraseEntry(MakeRelationKey({table_.schema, index_name}));
      index->name = constraint.conname;
    }
    CheckLacksConstraint(table_, index->name);
    index->is_constraint = true;
    if (!is_primary) return;
    index->auxiliary_trees.clear();
    change_.AddPrimaryKey(*index);
    table_.indexes.erase(table_.indexes.begin() + (index - table_.indexes.data()));
  }

  void DropConstraint(const Command& command) {
    const std::string_view name = command.name;
    if (!HasConstraint(table_, name)) return ReportError(command, MakeUndefinedConstraintError(table_, name));
    std::erase_if(table_.checks, [name](const Check& check) { return check.name == name; });
    std::erase_if(table_.foreign_keys, [name](const ForeignKey& key) { return key.name == name; });
    change_.DropIndexesIf([name](const Index& index) { return index.is_constraint && index.name == name; },
                          command.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE);
  }

  void ValidateConstraint(const Command& command) {
    const auto check = std::ranges::find(table_.checks, std::string_view(command.name), &Check::name);
    if (check != table_.checks.end()) {
      if (!std::exchange(check->is_validated, true)) change_.RequireValidation(*check);
      return;
    }
    const auto key = std::ranges::find(table_.foreign_keys, std::string_view(command.name), &ForeignKey::name);
    if (key != table_.foreign_keys.end()) {
      if (!std::exchange(key->is_validated, true)) change_.RequireValidation(*key);
      return;
    }
    if (!HasConstraint(table_, command.name)) throw MakeUndefinedConstraintError(table_, command.name);
    throw Error(sql_state::kWrongObjectType,
                R"(constraint "{}" of relation "{}" is not a foreign key or check constraint)", command.name,
                table_.name);
  }

  void ChangeOwner(const Command& command) {
    sql::ChangeOwner(context_, table_, *command.newowner);
    for (const Column& column : table_.columns) {
      for (const Oid oid : column.owned_sequences)
        ChangeSequence(context_, oid, [this](Sequence& sequence) { SetOwner(sequence, table_.owner); });
    }
  }

  // There are no statistics, and storage parameters have no effect.
  void CheckColumnExists(const Command& command) { GetColumn(command); }
  void IgnoreCommand(const Command& /*command*/) {}

  Binder& binder_;
  ExecutionContext& context_;
  TableChange change_;
  Table& table_;
  // Of the columns that the current pass has added.
  std::vector<DeclaredConstraint> column_constraints_;
  std::vector<DeclaredConstraint> foreign_keys_;
};

const TableAlterer::Handler& TableAlterer::GetHandler(const Command& command) {
  static constexpr auto kHandlers = std::to_array<Handler>({
      {PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn, Pass::kDrop, &TableAlterer::DropColumn},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_DropConstraint, Pass::kDrop, &TableAlterer::DropConstraint},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_DropNotNull, Pass::kDrop, &TableAlterer::DropNotNull},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_DropIdentity, Pass::kDrop, &TableAlterer::DropIdentity},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType, Pass::kAlterType, &TableAlterer::ChangeColumnType},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn, Pass::kAddColumn, &TableAlterer::AddNewColumn},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_SetNotNull, Pass::kAddConstraint, &TableAlterer::SetNotNull},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint, Pass::kAddConstraint, &TableAlterer::AddConstraint},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault, Pass::kOther, &TableAlterer::ChangeDefault},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_AddIdentity, Pass::kOther, &TableAlterer::AddIdentity},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_SetIdentity, Pass::kOther, &TableAlterer::ChangeIdentity},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_ValidateConstraint, Pass::kOther, &TableAlterer::ValidateConstraint},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_ChangeOwner, Pass::kOther, &TableAlterer::ChangeOwner},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_SetStatistics, Pass::kOther, &TableAlterer::CheckColumnExists},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions, Pass::kOther, &TableAlterer::IgnoreCommand},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_ResetRelOptions, Pass::kOther, &TableAlterer::IgnoreCommand},
  });
  const auto* handler = std::ranges::find(kHandlers, command.subtype, &Handler::type);
  if (handler != kHandlers.end()) return *handler;
  RejectFeature("ALTER TABLE " + FormatEnumerator(pg_query__alter_table_type__descriptor, command.subtype, "AT_"));
}

bool HasOnlyCommands(const ast::AlterTable& statement, PgQuery__AlterTableType type) {
  return std::ranges::all_of(HEXAD_AST_LIST(statement, cmds),
                             [type](const ast::Node* node) { return node->alter_table_cmd->subtype == type; });
}

}  // namespace

void CheckAlterTableSyntax(const ast::AlterTable& statement) {
  const bool has_owner = statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE ||
                         statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_VIEW;
  if (statement.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE &&
      !(has_owner && HasOnlyCommands(statement, PG_QUERY__ALTER_TABLE_TYPE__AT_ChangeOwner))) {
    RejectFeature("this form of ALTER " +
                  FormatEnumerator(pg_query__object_type__descriptor, statement.objtype, "OBJECT_"));
  }
  GetQualifiedName(*statement.relation);
  for (const ast::Node* node : HEXAD_AST_LIST(statement, cmds)) {
    const Command& command = *node->alter_table_cmd;
    TableAlterer::GetHandler(command);
    if (command.def == nullptr) continue;
    if (command.def->node_case == HEXAD_AST_KIND(COLUMN_DEF)) CheckColumnSyntax(*command.def->column_def);
    if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint)
      CheckConstraintSyntax(*command.def->constraint);
    if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions)
      CheckStorageOptions(HEXAD_AST_LIST(*command.def->list, items));
  }
}

void CheckAlterTableSupported(Binder& binder, const ast::AlterTable& statement, Table table) {
  Declarations declarations;
  for (const ast::Node* node : HEXAD_AST_LIST(statement, cmds)) {
    const Command& command = *node->alter_table_cmd;
    if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn) {
      AddColumn(binder, *command.def->column_def, table, declarations);
    } else if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint) {
      declarations.constraints.push_back({command.def->constraint});
    } else if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault && command.def != nullptr) {
      binder.BindExpression(*command.def);
    } else if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType) {
      binder.BindType(*command.def->column_def->type_name);
      if (const ast::Node* value = command.def->column_def->raw_default)
        MakeTableBinder(binder, table).BindExpression(*value);
    }
  }
  for (const DeclaredConstraint& declared : declarations.constraints) {
    MakeTableBinder(binder, table).BindCondition(declared.constraint->raw_expr, "CHECK");
  }
}

void ExecuteAlterTable(Binder& binder, const ast::AlterTable& statement) {
  ExecutionContext& context = binder.GetContext();
  const QualifiedName name = GetQualifiedName(*statement.relation);
  // pg_dump changes the owner of a sequence with ALTER TABLE.
  const bool only_changes_owner = HasOnlyCommands(statement, PG_QUERY__ALTER_TABLE_TYPE__AT_ChangeOwner);
  if (only_changes_owner && statement.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_VIEW &&
      (statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE ||
       FindRelationKind(context, name) == RelationKind::kSequence)) {
    std::optional<Sequence> sequence = LockSequence(context, name);
    if (!sequence) return ReportMissingRelation(context, name, statement.missing_ok != 0);
    for (const ast::Node* node : HEXAD_AST_LIST(statement, cmds))
      ChangeOwner(context, *sequence, *node->alter_table_cmd->newowner);
    return StoreSequence(context, *sequence);
  }
  // Writers enforce a constraint from the moment it is added, so its validation need not exclude them.
  const bool only_validates = HasOnlyCommands(statement, PG_QUERY__ALTER_TABLE_TYPE__AT_ValidateConstraint);
  std::optional<Table> table =
      only_changes_owner
          ? LockAlteredRelation(context, statement.objtype, name)
          : LockTable(context, name, only_validates ? engine::TreeLockMode::kShared : engine::TreeLockMode::kExclusive);
  if (!table) return ReportMissingRelation(context, name, statement.missing_ok != 0);
  TableAlterer(binder, std::move(*table)).RunCommands(HEXAD_AST_LIST(statement, cmds));
}

}  // namespace hexad::sql
