// The part of QueryBinder for subqueries in expressions.
#include <algorithm>

#include "sql/binder/query_binder.h"
#include "sql/parser/syntax_equality.h"
#include "sql/types/array.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

bool StartsIndex(const Table& table, size_t column) {
  return std::ranges::any_of(table.ListIndexes(), [column](const Index* index) { return index->columns[0] == column; });
}

bool IsIndexedColumn(const Expression& expression, const Scope& scope) {
  return expression.kind == kColumn && std::ranges::any_of(scope.entries, [&](const ScopeEntry& entry) {
           return entry.source != nullptr && expression.detail >= entry.first_slot &&
                  StartsIndex(*entry.source, expression.detail - entry.first_slot);
         });
}

// Discards the clauses that cannot decide whether the query has a row, under PostgreSQL's conditions.
void SimplifyExistenceQuery(Query& query) {
  const bool limit_admits_row =
      !query.limit ||
      (query.limit->kind == kConstant && (IsNull(query.limit->value) || std::get<int64_t>(query.limit->value) > 0));
  if (limit_admits_row && query.aggregates.empty() && query.windows.empty() && query.set_functions.empty() &&
      !query.having && !query.offset && !query.locks_rows && query.is_grouped != query.group_keys.empty()) {
    query = {.ctes = std::move(query.ctes),
             .sources = std::move(query.sources),
             .filter = std::move(query.filter),
             .has_side_effects = query.has_side_effects};
  }
  if (!query.limit) query.limit = MakeConstant(TypeId::kInt8, int64_t{1});
}

}  // namespace

Expression QueryBinder::BindSubquery(const PgQuery__SubLink& link) {
  Captures captures;
  const size_t side_effect_count = side_effect_count_;
  ++subquery_depth_;
  Subquery subquery{.query = BindSelect(*link.subselect->select_stmt, &captures, /*converts_outputs=*/false),
                    .syntax = &link};
  --subquery_depth_;
  Query& query = *subquery.query;
  Expression expression = MakeExpression(kSubquery, {TypeId::kBoolean});
  expression.has_side_effects = query.has_side_effects;
  switch (link.sub_link_type) {
    case PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK:
      subquery.kind = Subquery::Kind::kExists;
      SimplifyExistenceQuery(query);
      break;
    case PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK:
    case PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK:
      if (query.columns.size() != 1) throw Error(sql_state::kSyntaxError, "subquery must return only one column");
      expression.type = query.columns[0].type;
      if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK) {
        subquery.kind = Subquery::Kind::kArray;
        expression.type.id = GetArrayType(expression.type.id);
      }
      subquery.result = AllocateSlots(query.columns);
      break;
    default:
      BindQuantifiedTest(link, subquery, expression);
  }
  std::ranges::move(captures.operands, std::back_inserter(expression.operands));
  subquery.operand_slots.insert(subquery.operand_slots.end(), captures.slots.begin(), captures.slots.end());
  expression.detail = static_cast<int32_t>(statement_.subqueries.size());
  statement_.subqueries.push_back(std::move(subquery));
  // DISTINCT, GROUP BY and ORDER BY compare their expressions with the outputs.
  const ClauseRules& rules = GetScope().rules;
  const bool is_output_or_key = rules.allows_set_functions || rules.aggregates != nullptr;
  return is_output_or_key && side_effect_count_ == side_effect_count ? ShareEqualSubquery(link, std::move(expression))
                                                                     : std::move(expression);
}

Expression QueryBinder::ShareEqualSubquery(const PgQuery__SubLink& link, Expression expression) {
  for (const SharedSubquery& other : shared_subqueries_) {
    if (other.query != GetScope().query) continue;
    binder_.GetContext().transaction.CheckForInterrupt();
    if (AreMessagesEqual(binder_.GetStatement(), other.syntax->base, link.base))
      return binder_.CopyExpression(other.expression);
  }
  shared_subqueries_.push_back({GetScope().query, &link, binder_.CopyExpression(expression)});
  return expression;
}

bool QueryBinder::IsSameKey(const Expression& key, const Expression& output) {
  if (key.kind != output.kind || key.type != output.type) return false;
  if (key.kind == kConstant) return AreExpressionsEqual(key, output);
  if (key.detail != output.detail) {
    if (key.kind != kSubquery || !key.has_side_effects) return false;
    binder_.GetContext().transaction.CheckForInterrupt();
    return AreMessagesEqual(binder_.GetStatement(), statement_.subqueries[key.detail].syntax->base,
                            statement_.subqueries[output.detail].syntax->base);
  }
  return std::ranges::equal(key.operands, output.operands,
                            [this](const Expression& left, const Expression& right) { return IsSameKey(left, right); });
}

// Converts both sides to the operator's types, and makes the left side the operands of `expression`.
void QueryBinder::BindQuantifiedTest(const PgQuery__SubLink& link, Subquery& subquery, Expression& expression) {
  const bool is_any = link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ANY_SUBLINK;
  subquery.kind = is_any ? Subquery::Kind::kAny : Subquery::Kind::kAll;
  const std::string_view name = link.n_oper_name == 0 ? "=" : GetBuiltinName(HEXAD_AST_LIST(link, oper_name));
  const bool is_row = link.testexpr->node_case == HEXAD_AST_KIND(ROW_EXPR);
  expression.operands =
      binder_.BindList(is_row ? HEXAD_AST_LIST(*link.testexpr->row_expr, args) : ast::List(&link.testexpr, 1));
  std::vector<ResultColumn> columns = subquery.query->columns;
  if (columns.size() != expression.operands.size()) {
    throw Error(sql_state::kSyntaxError, "subquery has too {} columns",
                columns.size() < expression.operands.size() ? "few" : "many");
  }
  std::vector<Expression> left;
  for (size_t index = 0; index < columns.size(); ++index) {
    Expression& subject = expression.operands[index];
    const Expression test =
        binder_.MakeBinaryOperation(name, MakeConstant(subject.type.id, {}), MakeConstant(columns[index].type.id, {}));
    if (test.type.id != TypeId::kBoolean) {
      throw Error(sql_state::kDatatypeMismatch, "operator {} must yield type boolean to compare with a subquery", name);
    }
    subject = binder_.Coerce(std::move(subject), {test.operands[0].type.id});
    columns[index].type = {test.operands[1].type.id};
    left.push_back(MakeExpression(kColumn, subject.type,
                                  subquery.operand_slots.emplace_back(binder_.AllocateSlot(subject.type.id))));
  }
  subquery.query = ConvertOutputs(std::move(subquery.query), columns);
  subquery.result = AllocateSlots(columns);
  std::vector<Expression> right;
  right.reserve(columns.size());
  for (size_t index = 0; index < columns.size(); ++index) {
    right.push_back(MakeExpression(kColumn, columns[index].type, subquery.result[index]));
  }
  subquery.test = binder_.MakeRowComparison(name, std::move(left), std::move(right));
  subquery.is_membership_test = is_any && name == "=";
}

// With `id IN (SELECT ...)` as a join to the distinct rows of the subquery, those can be looked up in the index of id.
void QueryBinder::ConvertMembershipTestsToJoins(Query& query) {
  if (!query.filter || statement_.subqueries.empty()) return;
  for (Expression* condition : ListConjuncts(*query.filter)) {
    if (condition->kind != kSubquery) continue;
    Subquery& subquery = statement_.subqueries[condition->detail];
    const bool is_correlated = condition->operands.size() > subquery.result.count;
    const auto is_indexed = [this](const Expression& operand) { return IsIndexedColumn(operand, GetScope()); };
    // After a lock wait, a join keeps the subquery's row that had matched, as in PostgreSQL.
    const bool has_index = std::ranges::any_of(condition->operands, is_indexed);
    const bool needs_join = query.locks_rows || has_index;
    if (!subquery.is_membership_test || is_correlated || !needs_join ||
        std::ranges::any_of(condition->operands, HasSideEffects)) {
      continue;
    }
    auto distinct_rows = std::make_unique<Query>();
    distinct_rows->has_side_effects = subquery.query->has_side_effects;
    std::vector<ResultColumn> columns = subquery.query->columns;
    SelectAllColumns(MakeQuerySource(std::move(subquery.query)), std::move(columns), *distinct_rows);
    Expression equalities = MakeExpression(kAnd, {TypeId::kBoolean});
    for (size_t index = 0; index < condition->operands.size(); ++index) {
      distinct_rows->distinct_outputs.push_back(index);
      const Type type = condition->operands[index].type;
      equalities.operands.push_back(MakeExpression(kComparison, {TypeId::kBoolean}, Comparison::kEqual,
                                                   std::move(condition->operands[index]),
                                                   MakeExpression(kColumn, type, subquery.result[index])));
    }
    Source& source = query.sources.emplace_back(
        Source{.kind = Source::Kind::kQuery, .slots = subquery.result, .only_filters_rows = !has_index});
    source.queries.push_back(std::move(distinct_rows));
    *condition = std::move(equalities);
  }
}

}  // namespace hexad::sql
