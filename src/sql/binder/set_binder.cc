// The part of QueryBinder for WITH, VALUES, UNION, INTERSECT and EXCEPT.
#include <algorithm>

#include "sql/binder/query_binder.h"
#include "sql/limits.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

constexpr char kInvalidRecursion[] = "42P19";

bool IsWrite(const ast::Node& node) { return node.node_case != HEXAD_AST_KIND(SELECT_STMT); }

bool ContainsExcept(const ast::Select& select) {
  return select.op == PG_QUERY__SET_OPERATION__SETOP_EXCEPT ||
         (select.op != PG_QUERY__SET_OPERATION__SETOP_NONE &&
          (ContainsExcept(*select.larg) || ContainsExcept(*select.rarg)));
}

// Throws if the reference to `cte` is where an iteration could remove rows that an earlier one has added.
bool CheckSelfReference(const Source& source, size_t cte, bool is_monotonic, std::string_view name);

bool CheckSelfReference(const Query& query, size_t cte, bool is_monotonic, std::string_view name) {
  return std::ranges::any_of(query.sources, [&](const Source& source) {
    return CheckSelfReference(source, cte, is_monotonic && query.aggregates.empty(), name);
  });
}

bool CheckSelfReference(const Source& source, size_t cte, bool is_monotonic, std::string_view name) {
  if (source.is_self_reference && source.cte == cte) {
    if (is_monotonic) return true;
    throw Error(kInvalidRecursion,
                R"(recursive reference to query "{}" must not appear within an outer join, an aggregate or EXCEPT)",
                name);
  }
  for (size_t index = 0; index < source.operands.size(); ++index) {
    const bool is_nullable = source.join_kind == JoinKind::kFull || (source.join_kind == JoinKind::kLeft && index == 1);
    if (CheckSelfReference(source.operands[index], cte, is_monotonic && !is_nullable, name)) return true;
  }
  for (size_t index = 0; index < source.queries.size(); ++index) {
    const bool is_subtracted = source.operation == SetOperation::kExcept && index == 1;
    if (CheckSelfReference(*source.queries[index], cte, is_monotonic && !is_subtracted, name)) return true;
  }
  return false;
}

}  // namespace

void QueryBinder::BindWith(const PgQuery__WithClause* clause, Query& query) {
  if (clause == nullptr) return;
  const size_t first_index = visible_ctes_.size();
  const ast::List items = HEXAD_AST_LIST(*clause, ctes);
  for (const ast::Node* node : items) {
    CountRelation();
    const std::string_view name = node->common_table_expr->ctename;
    if (std::ranges::count(std::span(visible_ctes_).subspan(first_index), name, &VisibleCte::name) > 0) {
      throw Error(kDuplicateAlias, R"(WITH query name "{}" specified more than once)", name);
    }
    visible_ctes_.push_back({name});
  }
  if (clause->recursive == 0) visible_ctes_.resize(first_index);
  for (size_t position = 0; position < items.size(); ++position) {
    const PgQuery__CommonTableExpr& syntax = *items[position]->common_table_expr;
    RejectFeatureIf(syntax.search_clause != nullptr || syntax.cycle_clause != nullptr, "SEARCH or CYCLE");
    RejectFeatureIf(IsWrite(*syntax.ctequery) && GetScope().parent->parent != nullptr,
                    "a data-modifying statement in a WITH clause below the top level");
    query.ctes.push_back(statement_.ctes.size());
    BindCte(syntax, first_index + position, clause->recursive != 0);
  }
}

void QueryBinder::BindCte(const PgQuery__CommonTableExpr& syntax, size_t visible_index, bool is_recursive) {
  const size_t index = statement_.ctes.size();
  Cte& cte = statement_.ctes.emplace_back();
  cte.name = syntax.ctename;
  cte.is_materialized = syntax.ctematerialized == PG_QUERY__CTEMATERIALIZE__CTEMaterializeAlways;
  cte.version_slot = binder_.AllocateSlot(TypeId::kInt8);
  const ast::List names = HEXAD_AST_LIST(syntax, aliascolnames);
  if (is_recursive) {
    cte.iteration_slot = binder_.AllocateSlot(TypeId::kInt8);
    visible_ctes_[visible_index] = {syntax.ctename, index, subquery_depth_};
    if (!IsWrite(*syntax.ctequery) && syntax.ctequery->select_stmt->op == PG_QUERY__SET_OPERATION__SETOP_UNION) {
      recursive_definition_.emplace(index, names);
    }
  }
  cte.query = BindQuery(*syntax.ctequery);
  if (cte.is_recursive) {
    Query& query = *cte.query;
    query.sources[0].is_recursive = true;
    query.sources[0].cte = index;
    RejectFeatureIf(!query.order.empty() || query.limit || query.offset,
                    "ORDER BY, LIMIT or OFFSET in a recursive query");
    RejectFeatureIf(!CheckSelfReference(query, index, /*is_monotonic=*/true, cte.name),
                    "a recursive reference inside another WITH query");
    if (!std::ranges::equal(query.columns, cte.description->columns, {}, &ResultColumn::type, &Column::type)) {
      throw Error(sql_state::kDatatypeMismatch,
                  R"(recursive query "{}" has other column types in its non-recursive term than overall)", cte.name);
    }
  }
  cte.description = &DescribeColumns(cte.query->columns, names, cte.name);
  if (!is_recursive) visible_ctes_.emplace_back();
  visible_ctes_[visible_index] = {syntax.ctename, index};
}

std::optional<Source> QueryBinder::FindCte(const ast::Relation& relation) {
  const std::string_view name = relation.relname;
  const auto visible = std::ranges::find(visible_ctes_.rbegin(), visible_ctes_.rend(), name, &VisibleCte::name);
  if (IsPresent(relation.schemaname) || visible == visible_ctes_.rend()) return std::nullopt;
  RejectFeatureIf(!visible->index, "a reference to a later query of the same WITH RECURSIVE");
  Cte& cte = statement_.ctes[*visible->index];
  Source source{
      .kind = Source::Kind::kCte, .cte = *visible->index, .is_self_reference = visible->open_depth.has_value()};
  if (!source.is_self_reference) {
    if (cte.query->write && cte.query->columns.empty()) {
      RejectFeature(fmt::format(R"(reading WITH query "{}", which has no RETURNING clause,)", name));
    }
    ++cte.reference_count;
  } else if (cte.description == nullptr || *visible->open_depth != subquery_depth_ || cte.is_recursive) {
    throw Error(kInvalidRecursion,
                R"(recursive reference to query "{}" must appear once, after UNION and outside a subquery)", name);
  } else {
    cte.is_recursive = true;
  }
  return source;
}

Source QueryBinder::BindValues(ast::List rows, std::vector<ResultColumn>& columns) {
  Source source{.kind = Source::Kind::kValues, .row_count = rows.size()};
  const size_t column_count = rows[0]->list->n_items;
  if (column_count > kMaxResultColumns) {
    throw Error(sql_state::kTooManyColumns, "VALUES lists can have at most {} entries", kMaxResultColumns);
  }
  for (const ast::Node* row : rows) {
    if (row->list->n_items != column_count)
      throw Error(sql_state::kSyntaxError, "VALUES lists must all be the same length");
    std::ranges::move(binder_.BindList(HEXAD_AST_LIST(*row->list, items)), std::back_inserter(source.values));
  }
  for (size_t column = 0; column < column_count; ++column) {
    std::vector<Expression*> items;
    for (size_t index = column; index < source.values.size(); index += column_count)
      items.push_back(&source.values[index]);
    columns.push_back({fmt::format("column{}", column + 1), binder_.UnifyTypes(items, "VALUES")});
  }
  source.slots = AllocateSlots(columns);
  return source;
}

Source QueryBinder::BindSetOperation(const ast::Select& select, std::vector<ResultColumn>& columns) {
  const auto definition = std::exchange(recursive_definition_, std::nullopt);
  Source source{.kind = Source::Kind::kSetOperation, .keeps_duplicates = select.all != 0};
  source.operation = select.op == PG_QUERY__SET_OPERATION__SETOP_UNION       ? SetOperation::kUnion
                     : select.op == PG_QUERY__SET_OPERATION__SETOP_INTERSECT ? SetOperation::kIntersect
                                                                             : SetOperation::kExcept;
  const std::string name = FormatEnumerator(pg_query__set_operation__descriptor, select.op, "SETOP_");
  RejectFeatureIf(select.larg->n_locking_clause + select.rarg->n_locking_clause > 0, "FOR UPDATE with " + name);
  std::unique_ptr<Query> left = BindSelect(*select.larg, nullptr, /*converts_outputs=*/true);
  columns = left->columns;
  if (definition) {
    for (ResultColumn& column : columns) {
      if (column.type.id == TypeId::kUnknown) column.type = {TypeId::kText};
    }
    Cte& cte = statement_.ctes[definition->first];
    cte.description = &DescribeColumns(columns, definition->second, cte.name);
  }
  std::unique_ptr<Query> right = BindSelect(*select.rarg, nullptr, /*converts_outputs=*/true);
  if (right->columns.size() != columns.size()) {
    throw Error(sql_state::kSyntaxError, "each {} query must have the same number of columns", name);
  }
  // A condition can fail on a row that the operation removes, or tell equal values apart. PostgreSQL nevertheless
  // pushes it into an INTERSECT that has no EXCEPT and converts no column.
  const auto get_type = [](const ResultColumn& column) { return column.type.id; };
  source.blocks_pushdown =
      source.operation != SetOperation::kUnion &&
      (ContainsExcept(select) || !std::ranges::equal(columns, right->columns, {}, get_type, get_type));
  for (size_t index = 0; index < columns.size(); ++index) {
    std::vector<Expression> nulls =
        MakeList(Expression{.type = left->columns[index].type}, Expression{.type = right->columns[index].type});
    columns[index] = {columns[index].name, binder_.UnifyTypes(nulls, name)};
    if (source.operation != SetOperation::kUnion || !source.keeps_duplicates) CheckComparable(columns[index].type);
  }
  source.queries.push_back(ConvertOutputs(std::move(left), columns));
  source.queries.push_back(ConvertOutputs(std::move(right), columns));
  source.slots = AllocateSlots(columns);
  return source;
}

std::unique_ptr<Query> QueryBinder::ConvertOutputs(std::unique_ptr<Query> query,
                                                   std::span<const ResultColumn> columns) {
  bool needs_cast = false;
  for (size_t index = 0; index < columns.size(); ++index) {
    Type& type = query->columns[index].type;
    if (type.id == TypeId::kUnknown) {
      type = {columns[index].type.id};
      query->outputs[index] = binder_.Coerce(std::move(query->outputs[index]), type);
    }
    needs_cast |= type.id != columns[index].type.id;
  }
  if (!needs_cast) return query;
  // The query's own DISTINCT and ORDER BY use the types before the casts.
  auto outer = std::make_unique<Query>();
  outer->has_side_effects = query->has_side_effects;
  std::vector<ResultColumn> inner_columns = query->columns;
  SelectAllColumns(MakeQuerySource(std::move(query)), std::move(inner_columns), *outer);
  for (size_t index = 0; index < columns.size(); ++index) {
    outer->columns[index].type = {columns[index].type.id};
    outer->outputs[index] = binder_.Coerce(std::move(outer->outputs[index]), outer->columns[index].type);
  }
  return outer;
}

Source QueryBinder::MakeQuerySource(std::unique_ptr<Query> query) {
  Source source{.kind = Source::Kind::kQuery, .slots = AllocateSlots(query->columns)};
  source.queries.push_back(std::move(query));
  return source;
}

void QueryBinder::SelectAllColumns(Source source, std::vector<ResultColumn> columns, Query& query) {
  for (size_t index = 0; index < columns.size(); ++index) {
    query.outputs.push_back(MakeExpression(kColumn, columns[index].type, source.slots[index]));
  }
  query.columns = std::move(columns);
  query.sources.push_back(std::move(source));
}

}  // namespace hexad::sql
