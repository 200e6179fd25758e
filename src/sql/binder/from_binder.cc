// The part of QueryBinder for FROM and FOR UPDATE.
#include <algorithm>

#include "sql/binder/query_binder.h"
#include "sql/expression/view_analysis.h"
#include "sql/limits.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

ast::List GetColumnAliases(const PgQuery__Alias* alias) {
  return alias == nullptr ? ast::List() : HEXAD_AST_LIST(*alias, colnames);
}

std::vector<ResultColumn> ListColumns(const Table& table) {
  std::vector<ResultColumn> columns;
  columns.reserve(table.columns.size());
  for (const Column& column : table.columns) columns.push_back({column.name, column.type});
  return columns;
}

// The columns that * gives for some entries.
struct ColumnList {
  explicit ColumnList(std::span<const ScopeEntry> entries) {
    for (const ScopeEntry& entry : entries) {
      for (size_t index = 0; entry.are_columns_visible && index < entry.table->columns.size(); ++index) {
        names.emplace_back(entry.table->columns[index].name);
        values.push_back(entry.GetValue(index));
      }
    }
  }

  // Removes a column that USING names, and returns its value.
  Expression TakeColumn(std::string_view name, std::string_view side) {
    const auto count = std::ranges::count(names, name);
    if (count != 1) {
      throw Error(count == 0 ? sql_state::kUndefinedColumn : sql_state::kAmbiguousColumn,
                  R"(column "{}" specified in USING clause {} in {} table)", name,
                  count == 0 ? "does not exist" : "appears more than once", side);
    }
    const auto index = std::ranges::find(names, name) - names.begin();
    Expression value = std::move(values[index]);
    names.erase(names.begin() + index);
    values.erase(values.begin() + index);
    return value;
  }

  std::vector<std::string_view> names;
  std::vector<Expression> values;
};

bool ContainsSlot(const Source& source, Slot slot) {
  return source.slots.Contains(slot) ||
         std::ranges::any_of(source.operands, [slot](const Source& operand) { return ContainsSlot(operand, slot); });
}

bool ReadsLaterally(const Source& source, const Source& other) {
  return std::ranges::any_of(source.lateral_slots, [&other](Slot slot) { return ContainsSlot(other, slot); }) ||
         std::ranges::any_of(source.operands,
                             [&other](const Source& operand) { return ReadsLaterally(operand, other); });
}

bool ReadsTable(const Source& source) {
  const auto reads_table = [](const std::unique_ptr<Query>& query) {
    return std::ranges::any_of(query->sources, ReadsTable);
  };
  return (source.kind == Source::Kind::kTable && source.table->generate_rows == nullptr) ||
         std::ranges::any_of(source.operands, ReadsTable) || std::ranges::any_of(source.queries, reads_table);
}

}  // namespace

void QueryBinder::BindFrom(ast::List items, Query& query) {
  for (const ast::Node* node : items) query.sources.push_back(BindSource(*node));
}

Source QueryBinder::BindSource(const ast::Node& node) {
  stack_guard_.CheckDepth();
  CountRelation();
  switch (node.node_case) {
    case HEXAD_AST_KIND(RANGE_VAR):
      return BindTable(*node.range_var);
    case HEXAD_AST_KIND(RANGE_SUBSELECT):
      return BindDerivedTable(*node.range_subselect);
    case HEXAD_AST_KIND(RANGE_FUNCTION):
      return BindFunctions(*node.range_function);
    case HEXAD_AST_KIND(JOIN_EXPR):
      return BindJoin(*node.join_expr);
    default:
      RejectNode(node);
  }
}

const Table& QueryBinder::DescribeColumns(std::span<const ResultColumn> columns, ast::List names,
                                          std::string_view table_name) {
  if (names.size() > columns.size()) {
    throw Error(sql_state::kInvalidColumnReference, R"(table "{}" has {} columns available but {} columns specified)",
                table_name, columns.size(), names.size());
  }
  binder_.CountNodes(columns.size());
  Table& table = descriptions_.emplace_back();
  for (size_t index = 0; index < columns.size(); ++index) {
    table.columns.push_back(
        {index < names.size() ? names[index]->string->sval : columns[index].name, columns[index].type});
  }
  return table;
}

void QueryBinder::AddEntry(ScopeEntry entry) {
  std::vector<ScopeEntry>& entries = GetScope().entries;
  for (const ScopeEntry& other : std::span(entries).subspan(GetScope().first_conflicting_entry)) {
    // Tables of different schemas may share their own name.
    const bool are_distinct_tables = entry.source != nullptr && other.source != nullptr &&
                                     entry.source->name == entry.name && other.source->name == entry.name &&
                                     entry.source->schema != other.source->schema;
    if (!entry.name.empty() && other.name == entry.name && !are_distinct_tables) {
      throw Error(kDuplicateAlias, R"(table name "{}" specified more than once)", entry.name);
    }
  }
  entries.push_back(std::move(entry));
}

const Table& QueryBinder::ResolveRelation(const ast::Relation& relation, bool is_written) {
  const Table& table = is_written ? binder_.ResolveTable(relation) : binder_.ResolveRelation(relation);
  if (table.generate_rows != nullptr) return table;
  std::vector<TableUse>& uses = statement_.table_uses;
  auto use = std::ranges::find(uses, &table, &TableUse::table);
  if (use == uses.end()) use = uses.insert(use, {&table, binder_.GetCatalog()});
  use->locks_rows |= is_written;
  return table;
}

Source QueryBinder::BindTable(const ast::Relation& relation) {
  Source source = FindCte(relation).value_or(Source());
  if (source.kind == Source::Kind::kTable) {
    source.table = &ResolveRelation(relation, /*is_written=*/false);
    binder_.RequirePrivileges(*source.table, privilege::kSelect);
  }
  const Table* description = source.table != nullptr ? source.table : statement_.ctes[source.cte].description;
  const std::string_view name = relation.alias != nullptr ? relation.alias->aliasname : relation.relname;
  if (const ast::List names = GetColumnAliases(relation.alias); !names.empty()) {
    description = &DescribeColumns(ListColumns(*description), names, name);
  }
  const Table* const table = source.table;
  if (table != nullptr && table->IsView()) {
    source = MakeQuerySource(BindViewQuery(*table));
  } else {
    source.slots = {binder_.AllocateSlots(*description), description->columns.size()};
  }
  source.name = name;
  if (ViewAnalysis* const analysis = binder_.view_analysis_; analysis != nullptr && table != nullptr) {
    analysis->relations.insert({relation.location, {&relation, table, description}})
        .first->second.first_slots.push_back(source.slots.first);
  }
  AddEntry({.table = description,
            .name = name,
            .first_slot = source.slots.first,
            .source = table,
            .has_alias = relation.alias != nullptr});
  return source;
}

Source QueryBinder::BindDerivedTable(const PgQuery__RangeSubselect& item) {
  Scope& scope = GetScope();
  scope.first_visible_entry = item.lateral != 0 ? 0 : scope.entries.size();
  allows_row_outputs_ = item.alias->n_colnames == 0;
  Source source = MakeQuerySource(BindQuery(*item.subquery));
  scope.first_visible_entry = 0;
  source.lateral_slots = std::exchange(scope.lateral_slots, {});
  source.name = item.alias->aliasname;
  AddEntry({.table = &DescribeColumns(source.queries[0]->columns, GetColumnAliases(item.alias), source.name),
            .name = item.alias->aliasname,
            .first_slot = source.slots.first});
  return source;
}

Source QueryBinder::BindFunctions(const PgQuery__RangeFunction& item) {
  Source source{.kind = Source::Kind::kFunctions, .has_ordinality = item.ordinality != 0};
  std::string_view name = item.alias != nullptr ? item.alias->aliasname : "";
  std::vector<ResultColumn> columns;
  for (const ast::Node* node : HEXAD_AST_LIST(item, functions)) {
    const ast::Node& call = *node->list->items[0];
    RejectFeatureIf(item.n_coldeflist > 0 || node->list->items[1]->node_case == HEXAD_AST_KIND(LIST),
                    "a column definition list");
    if (name.empty()) name = DeriveColumnName(call);
    for (Expression& expression : binder_.BindFunctionInFrom(call)) {
      std::vector<ResultColumn> result_columns = ListResultColumns(expression);
      if (result_columns[0].name.empty()) result_columns[0].name = DeriveColumnName(call);
      std::ranges::move(result_columns, std::back_inserter(columns));
      if (columns.size() > kMaxResultColumns) {
        throw Error(sql_state::kTooManyColumns, "functions in FROM can return at most {} columns", kMaxResultColumns);
      }
      VisitNodes(expression, [&source](const Expression& part) {
        if (part.kind == kColumn) source.lateral_slots.push_back(part.detail);
      });
      source.functions.push_back({std::move(expression), {.count = result_columns.size()}});
    }
  }
  if (source.functions.size() == 1 && ListResultColumns(source.functions[0].call)[0].name.empty())
    columns[0].name = name;
  if (source.has_ordinality) columns.push_back({"ordinality", {TypeId::kInt8}});
  source.name = name;
  source.slots = AllocateSlots(columns);
  for (Slot slot = source.slots.first; SetFunction & function : source.functions) {
    function.slots.first = slot;
    slot = function.slots[function.slots.count];
  }
  AddEntry({.table = &DescribeColumns(columns, GetColumnAliases(item.alias), name),
            .name = name,
            .first_slot = source.slots.first});
  return source;
}

Source QueryBinder::BindJoin(const PgQuery__JoinExpr& join) {
  RejectFeatureIf(join.join_using_alias != nullptr, "an alias after USING");
  RejectFeatureIf(binder_.view_analysis_ != nullptr && !GetColumnAliases(join.alias).empty(),
                  "a list of column aliases for a join in a view");
  Scope& scope = GetScope();
  Source source{.kind = Source::Kind::kJoin};
  const size_t left_entry = scope.entries.size();
  const size_t first_conflicting_entry = scope.first_conflicting_entry;
  if (join.alias != nullptr) scope.first_conflicting_entry = left_entry;
  source.operands.push_back(BindSource(*join.larg));
  const size_t right_entry = scope.entries.size();
  source.operands.push_back(BindSource(*join.rarg));
  const bool is_right_join = join.jointype == PG_QUERY__JOIN_TYPE__JOIN_RIGHT;
  source.join_kind = join.jointype == PG_QUERY__JOIN_TYPE__JOIN_INNER  ? JoinKind::kInner
                     : join.jointype == PG_QUERY__JOIN_TYPE__JOIN_FULL ? JoinKind::kFull
                                                                       : JoinKind::kLeft;
  if ((is_right_join || source.join_kind == JoinKind::kFull) &&
      ReadsLaterally(source.operands[1], source.operands[0])) {
    throw Error(sql_state::kInvalidColumnReference, "a LATERAL reference needs an INNER or LEFT join");
  }
  scope.first_conflicting_entry = first_conflicting_entry;
  scope.first_visible_entry = left_entry;
  source.condition = binder_.BindCondition(join.quals, "JOIN/ON");
  scope.first_visible_entry = 0;
  if (join.is_natural != 0 || join.n_using_clause > 0 || join.alias != nullptr) {
    MergeJoinColumns(join, left_entry, right_entry, source);
  }
  if (is_right_join) std::swap(source.operands[0], source.operands[1]);
  return source;
}

// Adds an entry for the join itself, and the condition of USING.
void QueryBinder::MergeJoinColumns(const PgQuery__JoinExpr& join, size_t left_entry, size_t right_entry,
                                   Source& source) {
  std::vector<ScopeEntry>& entries = GetScope().entries;
  const std::span<const ScopeEntry> all_entries = entries;
  ColumnList left(all_entries.subspan(left_entry, right_entry - left_entry));
  ColumnList right(all_entries.subspan(right_entry));
  std::vector<std::string_view> names = GetNames(HEXAD_AST_LIST(join, using_clause));
  if (join.is_natural != 0) {
    std::ranges::copy_if(left.names, std::back_inserter(names),
                         [&right](std::string_view name) { return std::ranges::count(right.names, name) > 0; });
  }
  ScopeEntry entry{.name = join.alias != nullptr ? join.alias->aliasname : ""};
  if (!names.empty()) source.condition = MakeExpression(kAnd, {TypeId::kBoolean});
  for (const std::string_view name : names) {
    Expression merged = MakeExpression(kCoalesce, {}, 0, left.TakeColumn(name, "left"));
    merged.operands.push_back(right.TakeColumn(name, "right"));
    if (binder_.view_analysis_ != nullptr) binder_.view_analysis_->RecordColumns(merged);
    source.condition->operands.push_back(binder_.MakeBinaryOperation("=", binder_.CopyExpression(merged.operands[0]),
                                                                     binder_.CopyExpression(merged.operands[1])));
    // An inner join shows the side that needs no conversion.
    const Type left_type = merged.operands[0].type;
    const Type right_type = merged.operands[1].type;
    merged.type = binder_.UnifyTypes(merged.operands, "JOIN/USING");
    const bool shows_right =
        join.jointype == PG_QUERY__JOIN_TYPE__JOIN_RIGHT ||
        (source.join_kind == JoinKind::kInner && left_type != merged.type && right_type == merged.type);
    entry.values.push_back(
        std::move(source.join_kind == JoinKind::kFull ? merged : merged.operands[shows_right ? 1 : 0]));
  }
  for (ColumnList* side : {&left, &right}) {
    names.insert(names.end(), side->names.begin(), side->names.end());
    std::ranges::move(side->values, std::back_inserter(entry.values));
  }
  std::vector<ResultColumn> columns;
  columns.reserve(names.size());
  for (size_t index = 0; index < names.size(); ++index)
    columns.push_back({std::string(names[index]), entry.values[index].type});
  entry.table = &DescribeColumns(columns, GetColumnAliases(join.alias), entry.name);
  for (ScopeEntry& operand : std::span(entries).subspan(left_entry)) {
    operand.are_columns_visible = false;
    if (join.alias != nullptr) operand.name = {};
  }
  AddEntry(std::move(entry));
}

void QueryBinder::BindLockingClauses(ast::List clauses, Query& query) {
  for (const ast::Node* node : clauses) {
    const PgQuery__LockingClause& clause = *node->locking_clause;
    RejectFeatureIf(clause.strength != PG_QUERY__LOCK_CLAUSE_STRENGTH__LCS_FORUPDATE &&
                        clause.strength != PG_QUERY__LOCK_CLAUSE_STRENGTH__LCS_FORNOKEYUPDATE,
                    "FOR SHARE or FOR KEY SHARE");
    RejectFeatureIf(!query.distinct_outputs.empty(), "FOR UPDATE with DISTINCT");
    RejectFeatureIf(query.is_grouped, "FOR UPDATE with GROUP BY, HAVING or aggregate functions");
    RejectFeatureIf(!query.windows.empty(), "FOR UPDATE with window functions");
    RejectFeatureIf(!query.set_functions.empty(), "FOR UPDATE with set-returning functions in the select list");
    for (const ast::Node* item : HEXAD_AST_LIST(clause, locked_rels)) {
      if (GetScope().FindEntry(item->range_var->relname) != nullptr) continue;
      throw Error(sql_state::kUndefinedTable, R"(relation "{}" in FOR UPDATE clause not found in FROM clause)",
                  item->range_var->relname);
    }
    for (Source& source : query.sources) LockSource(source, clause, /*is_nullable=*/false, query);
  }
}

void QueryBinder::LockSource(Source& source, const PgQuery__LockingClause& clause, bool is_nullable, Query& query) {
  for (size_t index = 0; index < source.operands.size(); ++index) {
    const bool is_outer = source.join_kind == JoinKind::kFull || (source.join_kind == JoinKind::kLeft && index == 1);
    LockSource(source.operands[index], clause, is_nullable || is_outer, query);
  }
  const auto is_source = [&source](const ast::Node* item) { return source.name == item->range_var->relname; };
  const bool is_named = std::ranges::any_of(HEXAD_AST_LIST(clause, locked_rels), is_source);
  if (source.kind == Source::Kind::kJoin || (clause.n_locked_rels > 0 && !is_named)) return;
  RejectFeatureIf(is_named && (source.kind == Source::Kind::kCte || source.kind == Source::Kind::kFunctions),
                  "FOR UPDATE of a WITH query or a function");
  if (!ReadsTable(source)) return;
  RejectFeatureIf(source.kind != Source::Kind::kTable, "FOR UPDATE of a subquery, unless it is written inside it,");
  RejectFeatureIf(is_nullable, "FOR UPDATE on the nullable side of an outer join");
  RejectFeatureIf(source.lock.has_value(), "more than one locking clause for a table");
  binder_.RequirePrivileges(*source.table, privilege::kUpdate);
  AddRowLock(source, clause.wait_policy, query);
  source.lock->excludes_references = clause.strength == PG_QUERY__LOCK_CLAUSE_STRENGTH__LCS_FORUPDATE;
}

void QueryBinder::AddRowLock(Source& source, PgQuery__LockWaitPolicy policy, Query& query) {
  source.lock = RowLock{binder_.AllocateSlot(TypeId::kBytea), binder_.AllocateSlot(TypeId::kBytea),
                        policy == PG_QUERY__LOCK_WAIT_POLICY__LockWaitSkip};
  std::ranges::find(statement_.table_uses, source.table, &TableUse::table)->locks_rows = true;
  query.locks_rows = statement_.locks_rows = true;
  (policy == PG_QUERY__LOCK_WAIT_POLICY__LockWaitError ? statement_.is_lock_wait_forbidden : has_waiting_lock_) = true;
  RecordSideEffect();
}

}  // namespace hexad::sql
