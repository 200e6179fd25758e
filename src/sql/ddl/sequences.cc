#include "sql/ddl/sequences.h"

#include <algorithm>
#include <map>

#include "sql/catalog/sequence_state.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/statements.h"
#include "sql/expression/coercion.h"
#include "sql/privileges/authorizer.h"
#include "sql/types/integer.h"

namespace hexad::sql {
namespace {

using engine::TreeLockMode;

// The options of one statement, by name.
class SequenceOptions {
 public:
  explicit SequenceOptions(ast::List options) {
    for (const ast::Node* node : options) {
      if (!arguments_.emplace(node->def_elem->defname, node->def_elem->arg).second) {
        throw Error(sql_state::kSyntaxError, "conflicting or redundant options");
      }
    }
  }

  [[nodiscard]] bool HasOption(std::string_view name) const { return arguments_.contains(name); }
  [[nodiscard]] bool ChangesCounter() const { return arguments_.size() > (HasOption("owned_by") ? 1 : 0); }
  // Null if the option is absent or has no argument, as in NO MAXVALUE.
  [[nodiscard]] const ast::Node* FindArgument(std::string_view name) const {
    return HasOption(name) ? arguments_.at(name) : nullptr;
  }
  [[nodiscard]] std::optional<int64_t> FindNumber(std::string_view name) const {
    const ast::Node* argument = FindArgument(name);
    if (argument == nullptr) return std::nullopt;
    return argument->node_case == HEXAD_AST_KIND(INTEGER) ? argument->integer->ival
                                                          : ParseInteger(TypeId::kInt8, argument->float_->fval);
  }

 private:
  std::map<std::string_view, const ast::Node*> arguments_;
};

int64_t GetMaxValue(TypeId type) {
  return type == TypeId::kInt2 ? INT16_MAX : type == TypeId::kInt4 ? INT32_MAX : INT64_MAX;
}
int64_t GetMinValue(TypeId type) { return -GetMaxValue(type) - 1; }

template <typename... Arguments>
void Require(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) throw Error(sql_state::kInvalidParameterValue, format, std::forward<Arguments>(arguments)...);
}

// `type` is absent unless it is being set. A new sequence has no tree yet.
void ApplyOptions(const SequenceOptions& options, std::optional<TypeId> type, Sequence& sequence) {
  const bool is_new = sequence.tree == 0;
  // A bound that is its old type's own follows the type.
  const bool has_type_max = type && !is_new && sequence.max_value == GetMaxValue(sequence.type);
  const bool has_type_min = type && !is_new && sequence.min_value == GetMinValue(sequence.type);
  sequence.type = type.value_or(sequence.type);
  Require(IsInteger(sequence.type), "sequence type must be smallint, integer, or bigint");
  sequence.increment = options.FindNumber("increment").value_or(sequence.increment);
  Require(sequence.increment != 0, "INCREMENT must not be zero");
  if (const ast::Node* cycles = options.FindArgument("cycle")) sequence.cycles = cycles->boolean->boolval != 0;
  const bool is_ascending = sequence.increment > 0;
  if (is_new || has_type_max || options.HasOption("maxvalue")) {
    sequence.max_value =
        options.FindNumber("maxvalue").value_or(is_ascending || has_type_max ? GetMaxValue(sequence.type) : -1);
  }
  if (is_new || has_type_min || options.HasOption("minvalue")) {
    sequence.min_value =
        options.FindNumber("minvalue").value_or(!is_ascending || has_type_min ? GetMinValue(sequence.type) : 1);
  }
  Require(IsInRange(sequence.type, sequence.min_value) && IsInRange(sequence.type, sequence.max_value),
          "MINVALUE ({}) or MAXVALUE ({}) is out of range for sequence data type {}", sequence.min_value,
          sequence.max_value, FormatTypeName({sequence.type}));
  Require(sequence.min_value < sequence.max_value, "MINVALUE ({}) must be less than MAXVALUE ({})", sequence.min_value,
          sequence.max_value);
  if (is_new) sequence.start = is_ascending ? sequence.min_value : sequence.max_value;
  sequence.start = options.FindNumber("start").value_or(sequence.start);
  sequence.cache_size = options.FindNumber("cache").value_or(sequence.cache_size);
  Require(sequence.cache_size > 0, "CACHE ({}) must be greater than zero", sequence.cache_size);
}

void CheckBounds(const Sequence& sequence, engine::CounterState state) {
  for (const auto& [name, value] : {std::pair("START", sequence.start), std::pair("RESTART", state.value)}) {
    Require(value >= sequence.min_value && value <= sequence.max_value,
            "{} value ({}) must be between MINVALUE ({}) and MAXVALUE ({})", name, value, sequence.min_value,
            sequence.max_value);
  }
}

// Gives the sequence a new counter. The old one stays as it is, for a rollback.
void ReplaceCounter(ExecutionContext& context, Sequence& sequence, engine::CounterState state) {
  CheckBounds(sequence, state);
  if (sequence.tree != 0) context.transaction.DropTree(sequence.tree);
  sequence.tree = context.transaction.CreateTree();
  context.transaction.SetCounter(sequence.tree, state);
}

void DefineSequence(Binder& binder, const SequenceOptions& options, std::optional<TypeId> type, Sequence& sequence) {
  ExecutionContext& context = binder.GetContext();
  if (const ast::Node* type_name = options.FindArgument("as")) {
    if (type) throw Error(sql_state::kSyntaxError, "conflicting or redundant options");
    type = binder.BindType(*type_name->type_name).id;
  }
  const Sequence old_sequence = sequence;
  ApplyOptions(options, type, sequence);
  if (sequence.tree == 0 || options.HasOption("restart"))
    return ReplaceCounter(context, sequence, {options.FindNumber("restart").value_or(sequence.start)});
  ReplaceCounter(context, sequence, context.transaction.ReadCounter(sequence.tree));
  context.replaced_counters.push_back({old_sequence.tree, GetCounterRules(old_sequence), sequence.tree});
}

// Removes the sequence from the column that owns it, if any. For an identity column's, throws `sql_state`.
void DisownSequence(ExecutionContext& context, const Sequence& sequence, const char* sql_state) {
  for (Table& table : LockMatchingTables(context, sequence.oid,
                                         [&](const Table& owner) { return OwnsSequence(owner, sequence.oid); })) {
    for (Column& column : table.columns) {
      if (column.identity != Identity::kNone && column.owned_sequences.front() == sequence.oid) {
        throw Error(sql_state, R"(sequence "{}" belongs to identity column "{}" of table "{}")", sequence.name,
                    column.name, table.name);
      }
      std::erase(column.owned_sequences, sequence.oid);
    }
    context.catalog.StoreTable(table);
  }
}

void SetOwningColumn(ExecutionContext& context, const Sequence& sequence, const ast::Node& argument, bool is_new) {
  const std::vector<std::string_view> names = GetNames(HEXAD_AST_LIST(*argument.list, items));
  if (names.size() == 1 && names[0] != "none")
    throw Error(sql_state::kSyntaxError, "OWNED BY needs table.column or NONE");
  if (!is_new) DisownSequence(context, sequence, sql_state::kFeatureNotSupported);
  if (names.size() == 1) return;
  Table table =
      LockExistingTable(context, GetQualifiedName(std::span(names).first(names.size() - 1)), TreeLockMode::kShared);
  if (table.schema != sequence.schema) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "sequence must be in same schema as table it is linked to");
  }
  if (table.owner != sequence.owner && !table.owner.empty() && context.authorizer.IsRestricted()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "sequence must have same owner as table it is linked to");
  }
  table.columns[table.GetColumnIndex(names.back())].owned_sequences.push_back(sequence.oid);
  context.catalog.StoreTable(table);
}

void CheckLacksSequenceName(const SequenceOptions& options) {
  if (options.HasOption("sequence_name")) throw Error(sql_state::kSyntaxError, "invalid sequence option SEQUENCE NAME");
}

void EraseSequence(ExecutionContext& context, const Sequence& sequence, bool is_cascade) {
  DropDependents(context, sequence.oid, fmt::format("sequence {}", sequence.name), is_cascade);
  context.transaction.DropTree(sequence.tree);
  context.catalog.EraseEntry(MakeRelationKey({sequence.schema, sequence.name}));
  context.catalog.EraseEntry(MakeObjectKey(sequence.oid));
}

Sequence LockOwnedSequence(ExecutionContext& context, Oid oid, TreeLockMode mode) {
  context.catalog.LockObject(oid, mode);
  if (const Sequence* sequence = context.catalog.FindSequence(oid)) return *sequence;
  throw Error(sql_state::kUndefinedTable, "sequence with OID {} does not exist", oid);
}

}  // namespace

std::optional<Sequence> LockSequence(ExecutionContext& context, QualifiedName name, TreeLockMode mode) {
  for (Oid locked_oid = 0;;) {
    const std::shared_ptr<const Catalog> part = context.catalog.ResolveRelation(name);
    if (!part->HasRelation(part->key)) return std::nullopt;
    const Oid oid = part->FindNamedOid(part->key);
    if (oid == 0) throw Error(sql_state::kWrongObjectType, R"("{}" is not a sequence)", name.name);
    CheckSequencePrivilege(context, oid, privilege::kOwnership);
    if (std::exchange(locked_oid, oid) == oid) return LockOwnedSequence(context, oid, mode);
    context.catalog.LockObject(oid, mode);
  }
}

void StoreSequence(ExecutionContext& context, const Sequence& sequence) {
  context.catalog.PutEntry(MakeObjectKey(sequence.oid), EncodeEntry(sequence));
}

void ChangeSequence(ExecutionContext& context, Oid oid, absl::FunctionRef<void(Sequence&)> change) {
  Sequence sequence = LockOwnedSequence(context, oid, TreeLockMode::kWriteExclusive);
  change(sequence);
  StoreSequence(context, sequence);
}

void RestartSequence(ExecutionContext& context, Oid oid) {
  ChangeSequence(context, oid, [&context](Sequence& sequence) { ReplaceCounter(context, sequence, {sequence.start}); });
}

void CreateColumnSequence(Binder& binder, const Table& table, Column& column, ast::List option_list) {
  ExecutionContext& context = binder.GetContext();
  const SequenceOptions options(option_list);
  Sequence sequence{.oid = ReserveObjectOid(context), .schema = table.schema, .owner = table.owner};
  if (const ast::Node* argument = options.FindArgument("sequence_name")) {
    const QualifiedName name = GetQualifiedName(HEXAD_AST_LIST(*argument->list, items));
    RejectFeatureIf(!name.schema.empty() && name.schema != table.schema,
                    "an identity sequence in another schema than its table");
    sequence.name = name.name;
    ReserveRelationName(context, {table.schema, sequence.name}, /*if_not_exists=*/false, sequence.oid);
  } else {
    sequence.name = GenerateName(context, table.name, column.name, "seq", [&](std::string_view name) {
      return TryReserveRelationName(context, {table.schema, name}, sequence.oid);
    });
  }
  DefineSequence(binder, options, column.type.id, sequence);
  StoreSequence(context, sequence);
  column.owned_sequences.insert(column.owned_sequences.begin(), sequence.oid);
  column.default_value = BindExpressionText(
      context, fmt::format("nextval('{}'::regclass)", sequence.oid), nullptr,
      [&column](Binder& text_binder, const ast::Node& node) { return text_binder.BindColumnValue(node, column); });
}

void ChangeIdentitySequence(Binder& binder, const Column& column, ast::List options, std::optional<TypeId> type) {
  ChangeSequence(binder.GetContext(), column.owned_sequences.front(),
                 [&](Sequence& sequence) { DefineSequence(binder, SequenceOptions(options), type, sequence); });
}

void DropSequence(ExecutionContext& context, const Sequence& sequence, bool is_cascade) {
  DisownSequence(context, sequence, sql_state::kDependentObjectsStillExist);
  EraseSequence(context, sequence, is_cascade);
}

void DropOwnedSequence(ExecutionContext& context, Oid oid, bool is_cascade) {
  EraseSequence(context, LockOwnedSequence(context, oid, TreeLockMode::kExclusive), is_cascade);
}

bool OwnsSequence(const Table& table, Oid oid) {
  return std::ranges::any_of(
      table.columns, [oid](const Column& column) { return std::ranges::count(column.owned_sequences, oid) > 0; });
}

void ExecuteCreateSequence(Binder& binder, const PgQuery__CreateSeqStmt& statement) {
  ExecutionContext& context = binder.GetContext();
  Sequence sequence{.schema = LockCreationSchema(context, GetQualifiedName(*statement.sequence).schema),
                    .name = statement.sequence->relname,
                    .owner = context.authorizer.GetCurrentPrincipal()};
  const QualifiedName name{sequence.schema, sequence.name};
  if (statement.if_not_exists != 0 && !ReserveRelationName(context, name, /*if_not_exists=*/true)) return;
  const SequenceOptions options(HEXAD_AST_LIST(statement, options));
  CheckLacksSequenceName(options);
  DefineSequence(binder, options, std::nullopt, sequence);
  if (statement.if_not_exists == 0) ReserveRelationName(context, name);
  sequence.oid = ReserveObjectOid(context);
  context.catalog.PutEntry(MakeRelationKey(name), EncodeNameEntry(sequence.oid));
  StoreSequence(context, sequence);
  if (const ast::Node* column = options.FindArgument("owned_by"))
    SetOwningColumn(context, sequence, *column, /*is_new=*/true);
}

void ExecuteAlterSequence(Binder& binder, const PgQuery__AlterSeqStmt& statement) {
  ExecutionContext& context = binder.GetContext();
  const QualifiedName name = GetQualifiedName(*statement.sequence);
  std::optional<Sequence> sequence = LockSequence(context, name);
  if (!sequence) return ReportMissingRelation(context, name, statement.missing_ok != 0);
  const SequenceOptions options(HEXAD_AST_LIST(statement, options));
  CheckLacksSequenceName(options);
  if (options.ChangesCounter()) {
    DefineSequence(binder, options, std::nullopt, *sequence);
    StoreSequence(context, *sequence);
  }
  if (const ast::Node* column = options.FindArgument("owned_by"))
    SetOwningColumn(context, *sequence, *column, /*is_new=*/false);
}

}  // namespace hexad::sql
