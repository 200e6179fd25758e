// The part of Binder that resolves column names and names result columns.
#include <algorithm>

#include "sql/binder/query.h"
#include "sql/catalog/system_views.h"
#include "sql/expression/binder.h"
#include "sql/expression/view_analysis.h"
#include "sql/limits.h"
#include "sql/parser/identifier.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

constexpr std::string_view kAnonymousColumnName = "?column?";

bool IsStar(const ast::Node& node) {
  return node.node_case == HEXAD_AST_KIND(COLUMN_REF) &&
         HEXAD_AST_LIST(*node.column_ref, fields).back()->node_case == HEXAD_AST_KIND(A_STAR);
}

struct OutputName {
  std::string_view text;
  // A strong name takes precedence over that of an enclosing cast or CASE.
  bool is_strong = false;
};

OutputName DeriveOutputName(const ast::Node* node);

OutputName DeriveSubqueryName(const PgQuery__SubLink& link) {
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) return {"exists", true};
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK) return {"array", true};
  if (link.sub_link_type != PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK) return {kAnonymousColumnName};
  const ast::Select* select = link.subselect->select_stmt;
  while (select->larg != nullptr) select = select->larg;
  if (select->n_target_list == 0) return {"column1", true};
  const ast::Target& target = *select->target_list[0]->res_target;
  return {IsPresent(target.name) ? target.name : DeriveOutputName(target.val).text, true};
}

OutputName DeriveOutputName(const ast::Node* node) {
  if (node == nullptr) return {kAnonymousColumnName};
  const auto prefer_inner_name = [](const ast::Node* inner, std::string_view fallback) {
    const OutputName name = DeriveOutputName(inner);
    return name.is_strong ? name : OutputName{fallback};
  };
  switch (node->node_case) {
    case HEXAD_AST_KIND(COLUMN_REF):
      if (IsStar(*node)) return {kAnonymousColumnName};
      return {HEXAD_AST_LIST(*node->column_ref, fields).back()->string->sval, true};
    case HEXAD_AST_KIND(FUNC_CALL):
      return {HEXAD_AST_LIST(*node->func_call, funcname).back()->string->sval, true};
    case HEXAD_AST_KIND(SQLVALUE_FUNCTION):
      return {GetValueFunctionKeyword(*node->sqlvalue_function), true};
    case HEXAD_AST_KIND(COALESCE_EXPR):
      return {"coalesce", true};
    case HEXAD_AST_KIND(MIN_MAX_EXPR):
      return {node->min_max_expr->op == PG_QUERY__MIN_MAX_OP__IS_GREATEST ? "greatest" : "least", true};
    case HEXAD_AST_KIND(A_ARRAY_EXPR):
      return {"array", true};
    case HEXAD_AST_KIND(A_EXPR):
      if (node->a_expr->kind == PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF) return {"nullif", true};
      return {kAnonymousColumnName};
    case HEXAD_AST_KIND(A_INDIRECTION): {
      const ast::Node& step = *HEXAD_AST_LIST(*node->a_indirection, indirection).back();
      if (step.node_case == HEXAD_AST_KIND(STRING)) return {step.string->sval, true};
      return DeriveOutputName(node->a_indirection->arg);
    }
    case HEXAD_AST_KIND(SUB_LINK):
      return DeriveSubqueryName(*node->sub_link);
    case HEXAD_AST_KIND(COLLATE_CLAUSE):
      return DeriveOutputName(node->collate_clause->arg);
    case HEXAD_AST_KIND(TYPE_CAST):
      return prefer_inner_name(node->type_cast->arg,
                               GetNames(HEXAD_AST_LIST(*node->type_cast->type_name, names)).back());
    case HEXAD_AST_KIND(CASE_EXPR):
      return prefer_inner_name(node->case_expr->defresult, "case");
    default:
      return {kAnonymousColumnName};
  }
}

// No identifier has the byte 0.
std::string MakeFieldName(std::string_view column, std::string_view field) {
  return fmt::format("{}{}{}", column, '\0', field);
}

[[noreturn]] void ThrowMissingTable(std::string_view name) {
  throw Error(sql_state::kUndefinedTable, R"(missing FROM-clause entry for table "{}")", name);
}

// The innermost level at which a table is visible under `name`, or null.
Scope* FindLevelOfTable(Scope* level, std::string_view name) {
  while (level != nullptr && level->FindEntry(name) == nullptr) level = level->parent;
  return level;
}

// The table name in a reference such as t.a or public.t.a, or an empty string. With a schema, it must name a table of
// that schema which has no alias.
std::string_view GetQualifier(const ast::ColumnReference& reference, Scope* scope) {
  const std::vector<std::string_view> names = GetNames({reference.fields, reference.n_fields - 1});
  RejectFeatureIf(names.size() > 2, "a column name qualified by a database");
  if (names.size() < 2) return names.empty() ? std::string_view() : names.back();
  Scope* const innermost_level = FindLevelOfTable(scope, names[1]);
  if (innermost_level == nullptr) return names[1];
  for (Scope* level = innermost_level; level != nullptr; level = FindLevelOfTable(level->parent, names[1])) {
    const ScopeEntry& entry = *level->FindEntry(names[1]);
    if (entry.has_alias || entry.source == nullptr || entry.source->schema != names[0]) continue;
    RejectFeatureIf(level != innermost_level, "a reference to a table that an inner query's table of that name hides");
    return names[1];
  }
  throw Error(sql_state::kUndefinedTable, R"(invalid reference to FROM-clause entry for table "{}")", names[1]);
}

// The source that starts at `slot`, unless an outer join can replace it by NULLs.
const Source* FindPreservedSource(std::span<const Source> sources, Slot slot) {
  for (const Source& source : sources) {
    if (source.slots.count > 0 && source.slots.first == slot) return &source;
    if (source.kind != Source::Kind::kJoin || source.join_kind == JoinKind::kFull) continue;
    const size_t operand_count = source.join_kind == JoinKind::kLeft ? 1 : 2;
    if (const Source* operand = FindPreservedSource(std::span(source.operands).first(operand_count), slot))
      return operand;
  }
  return nullptr;
}

// A value that is NULL only in a row that an outer join has added.
std::optional<Expression> FindRowMarker(const ScopeEntry& entry, const Scope& level, const SessionCatalog& catalog) {
  if (!entry.values.empty()) return std::nullopt;
  for (size_t index = 0; entry.source != nullptr && index < entry.source->columns.size(); ++index) {
    if (catalog.IsNeverNull(*entry.source, entry.source->columns[index])) return entry.GetValue(index);
  }
  const Source* source = level.query == nullptr ? nullptr : FindPreservedSource(level.query->sources, entry.first_slot);
  // The row of a function with one column is a scalar.
  if (source == nullptr || (source->kind == Source::Kind::kFunctions && source->slots.count == 1)) return std::nullopt;
  return MakeConstant(TypeId::kBoolean, ConvertBoolean(true));
}

// A name for a column of `entry`, which is qualified unless only a join without an alias has that column.
std::string FormatColumnReference(const Scope& level, const ScopeEntry& entry, size_t index) {
  const std::string& name = entry.table->columns[index].name;
  const Expression value = entry.GetValue(index);
  for (const ScopeEntry& other : entry.name.empty() ? level.GetVisibleEntries() : std::span(&entry, 1)) {
    const std::optional<size_t> column = other.name.empty() ? std::nullopt : other.table->FindColumn(name);
    if (column && (&other == &entry || AreExpressionsEqual(other.GetValue(*column), value)))
      return fmt::format("{}.{}", QuoteIdentifier(std::string(other.name)), QuoteIdentifier(name));
  }
  return QuoteIdentifier(name);
}

}  // namespace

std::string_view DeriveColumnName(const ast::Node& node) { return DeriveOutputName(&node).text; }

Slot Binder::AllocateSlot(TypeId type) {
  if (slot_types_.size() == kMaxQuerySlots) {
    throw Error(sql_state::kStatementTooComplex,
                "the tables and subqueries of a statement exceed the limit of {} columns", kMaxQuerySlots);
  }
  slot_types_.push_back(type);
  return static_cast<Slot>(slot_types_.size() - 1);
}

Slot Binder::AllocateSlots(const Table& table) {
  const auto first_slot = static_cast<Slot>(slot_types_.size());
  for (const Column& column : table.columns) AllocateSlot(column.type.id);
  return first_slot;
}

void Binder::AddToScope(const Table& table, std::string_view name) {
  std::vector<ScopeEntry>& entries = scope_->entries;
  const size_t first_column = entries.empty() ? 0 : entries.back().first_slot + entries.back().table->columns.size();
  entries.push_back({.table = &table,
                     .name = name,
                     .first_slot = static_cast<Slot>(first_column),
                     .source = &table,
                     .has_alias = name != table.name});
}

void Binder::AddToScope(const Table& table, const ast::Relation& relation) {
  RejectFeatureIf(relation.alias != nullptr && relation.alias->n_colnames > 0, "a list of column aliases");
  AddToScope(table, relation.alias != nullptr ? relation.alias->aliasname : relation.relname);
  scope_->entries.back().has_alias = relation.alias != nullptr;
}

Expression Binder::ImportValue(Expression value, Scope& owner, Scope& level) {
  has_column_reference_ = true;
  if (&level == &owner) {
    if (view_analysis_ != nullptr) view_analysis_->RecordColumns(value);
    return value;
  }
  value = ImportValue(std::move(value), owner, *level.parent);
  if (level.captures == nullptr) {
    ReplaceNodes(value, [&owner](Expression& node) {
      if (node.kind != kColumn) return;
      node.kind = kOuterColumn;
      owner.lateral_slots.push_back(node.detail);
    });
    return value;
  }
  Captures& captures = *level.captures;
  const Type type = value.type;
  const auto is_value = [&value](const Expression& operand) { return AreExpressionsEqual(operand, value); };
  const size_t index = std::ranges::find_if(captures.operands, is_value) - captures.operands.begin();
  if (index == captures.operands.size()) {
    captures.slots.push_back(AllocateSlot(type.id));
    captures.operands.push_back(std::move(value));
  }
  return MakeExpression(kOuterColumn, type, captures.slots[index]);
}

std::optional<Expression> Binder::FindColumn(std::string_view qualifier, std::string_view name) {
  for (Scope* level = scope_; level != nullptr; level = level->parent) {
    if (std::optional<Expression> value = level->FindColumn(qualifier, name)) {
      if (!value->operands.empty()) value = CopyExpression(*value);
      return ImportValue(std::move(*value), *level, *scope_);
    }
    if (!qualifier.empty() && level->FindEntry(qualifier) != nullptr) break;
  }
  return std::nullopt;
}

Expression Binder::BindColumnReference(const ast::ColumnReference& reference) {
  const std::string_view name = GetNames(HEXAD_AST_LIST(reference, fields)).back();
  const std::string_view qualifier = GetQualifier(reference, scope_);
  if (view_analysis_ != nullptr && reference.n_fields == 3) view_analysis_->replacements[reference.location] = {2};
  std::optional<Expression> value = FindColumn(qualifier, name);
  if (!value && name == "tableoid") value = BindTableOid(qualifier);
  if (!value) ThrowUndefinedColumn(reference);
  return std::move(*value);
}

std::optional<Expression> Binder::BindTableOid(std::string_view qualifier) {
  const std::span<const ScopeEntry> entries = scope_->GetVisibleEntries();
  const ScopeEntry* const entry = !qualifier.empty()    ? scope_->FindEntry(qualifier)
                                  : entries.size() == 1 ? entries.data()
                                                        : nullptr;
  if (entry == nullptr || entry->source == nullptr || entry->source->schema != "pg_catalog") return std::nullopt;
  // The first column is NULL only in a row that an outer join adds.
  return MakeExpression(kCase, {TypeId::kOid}, 0, MakeExpression(kIsNull, {TypeId::kBoolean}, 0, entry->GetValue(0)),
                        MakeConstant(TypeId::kOid, {}), MakeConstant(TypeId::kOid, int64_t{entry->source->oid}));
}

Expression Binder::BindFieldOfColumn(const ast::ColumnReference& reference, std::string_view field) {
  const std::string_view name = GetNames(HEXAD_AST_LIST(reference, fields)).back();
  std::optional<Expression> value = FindColumn(GetQualifier(reference, scope_), MakeFieldName(name, field));
  RejectFeatureIf(!value, "a field of a composite value");
  return std::move(*value);
}

bool Binder::TryBindRowOutput(const ast::Target& target, OutputList& outputs) {
  if (!scope_->allows_row_outputs || target.val->node_case != HEXAD_AST_KIND(FUNC_CALL)) return false;
  const std::string_view function_name = DeriveColumnName(*target.val);
  const std::span<const int32_t> overloads = ListOverloads(function_name);
  if (overloads.empty() || GetFunction(overloads.front()).result_columns.size() <= 1) return false;
  for (const auto& [field, type] : GetFunction(overloads.front()).result_columns) {
    AddOutput(MakeFieldName(IsPresent(target.name) ? target.name : function_name, field),
              BindFieldOfCall(*target.val, field), outputs);
  }
  return true;
}

void Binder::AddOutput(std::string_view name, Expression value, OutputList& outputs) const {
  ResultColumn& result = outputs.columns.emplace_back(ResultColumn{std::string(name), value.type});
  for (const ScopeEntry& entry : scope_->entries) {
    const auto index = static_cast<size_t>(value.detail - entry.first_slot);
    if (value.kind != kColumn || entry.source == nullptr || index >= entry.source->columns.size()) continue;
    if (entry.source->columns[index].type != value.type) break;
    result.table_oid = entry.source->oid;
    result.column_id = static_cast<uint16_t>(entry.source->columns[index].id);
  }
  outputs.expressions.push_back(std::move(value));
}

void Binder::ThrowUndefinedColumn(const ast::ColumnReference& reference) const {
  const std::string_view name = GetNames(HEXAD_AST_LIST(reference, fields)).back();
  const std::string_view qualifier = GetQualifier(reference, scope_);
  const bool is_schema_statement = parameter_types_ == nullptr;
  RejectFeatureIf(is_schema_statement && scope_->entries.empty(), "a column reference in a DEFAULT expression");
  if (!qualifier.empty() && FindLevelOfTable(scope_, qualifier) == nullptr) ThrowMissingTable(qualifier);
  RejectFeatureIf(qualifier.empty() && FindLevelOfTable(scope_, name) != nullptr, "a reference to a whole row");
  for (const Scope* level = scope_; level != nullptr; level = level->parent) {
    for (const ScopeEntry& entry : level->GetVisibleEntries()) {
      if (!qualifier.empty() && qualifier != entry.name) continue;
      const auto is_field = [name](const Column& column) { return column.name.starts_with(MakeFieldName(name, "")); };
      RejectFeatureIf(std::ranges::any_of(entry.table->columns, is_field), "a composite value");
      if (entry.source == nullptr) continue;
      if (IsSystemColumn(name)) RejectFeature(fmt::format("system column {}", name));
      if (IsOmittedViewColumn(*entry.source, name)) {
        RejectFeature(fmt::format("column {} of system view {}", name, entry.source->name));
      }
    }
  }
  Error error(sql_state::kUndefinedColumn, R"(column "{}" does not exist)", name);
  error.position = statement_->GetPosition(reference.location);
  throw std::move(error);
}

OutputList Binder::BindOutputs(ast::List targets, bool resolves_unknowns) {
  OutputList outputs;
  for (const ast::Node* node : targets) {
    const ast::Target& target = *node->res_target;
    if (IsStar(*target.val)) {
      ExpandStar(*target.val->column_ref, outputs);
    } else if (!TryBindRowOutput(target, outputs)) {
      Expression value = BindExpression(*target.val);
      if (resolves_unknowns) value = ResolveUnknown(std::move(value));
      const OutputName name = IsPresent(target.name) ? OutputName{target.name, true} : DeriveOutputName(target.val);
      if (view_analysis_ != nullptr && !name.is_strong && name.text != kAnonymousColumnName &&
          IsUserType(value.type.id))
        view_analysis_->implicit_aliases[target.location] = name.text;
      AddOutput(name.text, std::move(value), outputs);
    }
    if (outputs.columns.size() > kMaxResultColumns) {
      throw Error(sql_state::kTooManyColumns, "target lists can have at most {} entries", kMaxResultColumns);
    }
  }
  return outputs;
}

std::optional<Expression> Binder::BindRowAsJson(const ast::Node& node) {
  if (node.node_case != HEXAD_AST_KIND(COLUMN_REF) || parameter_types_ == nullptr) return std::nullopt;
  const ast::ColumnReference& reference = *node.column_ref;
  if (!IsStar(node) && reference.n_fields > 1) return std::nullopt;
  const std::string_view name = IsStar(node) ? GetQualifier(reference, scope_) : reference.fields[0]->string->sval;
  Scope* const level = name.empty() ? nullptr : FindLevelOfTable(scope_, name);
  if (level == nullptr || (!IsStar(node) && FindColumn("", name))) return std::nullopt;
  const ScopeEntry& entry = *level->FindEntry(name);
  std::optional<Expression> marker = FindRowMarker(entry, *level, context_.catalog);
  if (!marker) return std::nullopt;
  CountNodes(2 * entry.table->columns.size());
  std::vector<Expression> operands = MakeList(ImportValue(std::move(*marker), *level, *scope_));
  // The row of a relation has that relation's type, which column aliases do not rename.
  const Table& row_type = entry.source != nullptr ? *entry.source : *entry.table;
  for (size_t index = 0; index < entry.table->columns.size(); ++index) {
    const std::string& column_name = row_type.columns[index].name;
    RejectFeatureIf(column_name.find('\0') != std::string::npos, "a composite value");
    operands.push_back(MakeConstant(TypeId::kText, column_name));
    operands.push_back(ImportValue(entry.GetValue(index), *level, *scope_));
  }
  return MakeCall(kRowFunctionName, std::move(operands));
}

void Binder::ExpandStar(const ast::ColumnReference& reference, OutputList& outputs) {
  const std::string_view qualifier = GetQualifier(reference, scope_);
  Scope* const level = qualifier.empty() ? scope_ : FindLevelOfTable(scope_, qualifier);
  if (level == nullptr) ThrowMissingTable(qualifier);
  if (level->entries.empty()) throw Error(sql_state::kSyntaxError, "SELECT * with no tables specified is not valid");
  std::vector<std::string> column_names;
  for (const ScopeEntry& entry : level->GetVisibleEntries()) {
    if (qualifier.empty() ? !entry.are_columns_visible : qualifier != entry.name) continue;
    for (size_t index = 0; index < entry.table->columns.size(); ++index) {
      const Column& column = entry.table->columns[index];
      RejectFeatureIf(column.name.find('\0') != std::string::npos, "a composite value");
      AddOutput(column.name, ImportValue(CopyExpression(entry.GetValue(index)), *level, *scope_), outputs);
      if (view_analysis_ != nullptr) column_names.push_back(FormatColumnReference(*level, entry, index));
    }
  }
  if (view_analysis_ != nullptr) {
    view_analysis_->replacements[reference.location] = {2 * reference.n_fields - 1,
                                                        fmt::format("{}", fmt::join(column_names, ", "))};
  }
}

}  // namespace hexad::sql
