#include "sql/expression/binder.h"

#include <algorithm>
#include <charconv>
#include <limits>

#include "absl/cleanup/cleanup.h"
#include "sql/binder/query_binder.h"
#include "sql/catalog/system_views.h"
#include "sql/catalog/type_names.h"
#include "sql/expression/coercion.h"
#include "sql/expression/view_analysis.h"
#include "sql/limits.h"
#include "sql/types/array.h"
#include "sql/types/interval.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

// Binding a larger statement checks for interrupts.
constexpr size_t kMaxUncheckedNodeCount = 1000;

void MarkIdentityDefault(Expression& expression) {
  expression.is_identity_default = true;
  for (Expression& operand : expression.operands) MarkIdentityDefault(operand);
}

// A set-returning call runs before the expression that contains it, which therefore cannot skip it.
void RejectSetFunctions(const Expression& expression, const Scope& scope, const char* sql_state,
                        std::string_view construct) {
  if (scope.query == nullptr || scope.query->set_functions.empty()) return;
  VisitNodes(expression, [&](const Expression& node) {
    const auto is_call = [&node](const SetFunction& function) { return function.slots.Contains(node.detail); };
    if (node.kind == kComputedColumn && std::ranges::any_of(scope.query->set_functions, is_call)) {
      throw Error(sql_state, "set-returning functions are not allowed in {}", construct);
    }
  });
}

std::optional<int64_t> ParseInteger(std::string_view text) {
  int64_t integer = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), integer);
  return error == std::errc() && end == text.end() ? std::optional(integer) : std::nullopt;
}

}  // namespace

void CheckComparable(Type type) {
  if (HasOrdering(type.id)) return;
  throw Error(sql_state::kUndefinedFunction, "could not identify a comparison operator for type {}",
              FormatTypeName({type.id}));
}

Expression GetDefaultValue(const Column& column) {
  Expression value = column.default_value.value_or(Expression{.type = column.type});
  if (column.identity != Identity::kNone) MarkIdentityDefault(value);
  return value;
}

const Table& Binder::ResolveRelation(const ast::Relation& relation) {
  if (const Table* view = context_.catalog.ResolveSystemView({relation.schemaname, relation.relname})) return *view;
  if (IsSystemSchema(relation.schemaname)) {
    RejectFeature(fmt::format("system catalog {}.{}", relation.schemaname, relation.relname));
  }
  const QualifiedName name = GetQualifiedName(relation);
  const std::shared_ptr<const Catalog>& part = context_.catalog.ResolveRelation(name);
  if (catalog_ == nullptr || catalog_->key != part->key) catalog_ = part;
  if (query_binder_ != nullptr && table_resolver_) catalog_ = table_resolver_(relation);
  if (const Table* table = catalog_->FindTable(catalog_->key)) return *table;
  if (const auto view = catalog_->sequence_views.find(catalog_->key); view != catalog_->sequence_views.end()) {
    context_.catalog.RecordDependencyOnAllObjects();
    sequence_catalogs_.push_back(catalog_);
    return view->second;
  }
  if (catalog_->HasRelation(catalog_->key))
    throw Error(sql_state::kWrongObjectType, R"("{}" is not a table)", name.name);
  if (name.schema.empty() && name.name.starts_with("pg_")) RejectFeature(fmt::format("system catalog {}", name.name));
  Error error = MakeUndefinedRelationError(name);
  error.position = statement_->GetPosition(relation.location);
  throw std::move(error);
}

const Table& Binder::ResolveTable(const ast::Relation& relation) {
  const Table& table = ResolveRelation(relation);
  if (table.generate_rows != nullptr) {
    throw Error(sql_state::kWrongObjectType, R"("{}" is a sequence or a system view, not a table)", table.name);
  }
  RejectFeatureIf(table.IsView(), "INSERT, UPDATE, DELETE or COPY on a view");
  return table;
}

void Binder::RequirePrivileges(const Table& table, Privileges privileges) {
  if (table.generate_rows != nullptr) return;
  const std::string_view view_owner = view_owner_ == nullptr ? std::string_view() : *view_owner_;
  auto requirement = std::ranges::find_if(requirements_, [&](const PrivilegeRequirement& other) {
    return other.table_key == table.key && other.view_owner == view_owner;
  });
  if (requirement == requirements_.end())
    requirement = requirements_.insert(requirement, {.table_key = table.key, .view_owner = std::string(view_owner)});
  requirement->privileges |= privileges;
}

void Binder::CountNodes(size_t node_count) {
  node_count_ += node_count;
  if (node_count_ > kMaxExpressionNodes) {
    throw Error(sql_state::kStatementTooComplex, "statement exceeds the limit of {} expression nodes",
                kMaxExpressionNodes);
  }
}

Expression Binder::CopyExpression(const Expression& expression) {
  const auto* bytes = std::get_if<std::string>(&expression.value);
  CountNodes(1 + (bytes == nullptr ? 0 : bytes->size() / kLiteralBytesPerNode));
  Expression copy{.kind = expression.kind,
                  .is_identity_default = expression.is_identity_default,
                  .has_side_effects = expression.has_side_effects,
                  .type = expression.type,
                  .detail = expression.detail,
                  .value = expression.value};
  for (const Expression& operand : expression.operands) copy.operands.push_back(CopyExpression(operand));
  return copy;
}

Expression Binder::BindExpression(const ast::Node& node) {
  CountNodes(1);
  if (node_count_ > kMaxUncheckedNodeCount) context_.transaction.CheckForInterrupt();
  // This also bounds every later pass over the expression, since a node of the syntax adds at most four levels to it.
  if (expression_depth_ > kMaxQueryDepth) ThrowNestingTooDeep();
  ++expression_depth_;
  const absl::Cleanup leave_level = [this] { --expression_depth_; };
  switch (node.node_case) {
    case HEXAD_AST_KIND(A_CONST):
      return BindConstant(*node.a_const);
    case HEXAD_AST_KIND(PARAM_REF):
      return BindParameter(node.param_ref->number);
    case HEXAD_AST_KIND(COLUMN_REF):
      return BindColumnReference(*node.column_ref);
    case HEXAD_AST_KIND(TYPE_CAST):
      return BindCast(*node.type_cast->arg, *node.type_cast->type_name);
    case HEXAD_AST_KIND(A_EXPR):
      return BindOperation(*node.a_expr);
    case HEXAD_AST_KIND(BOOL_EXPR):
      return BindBooleanExpression(*node.bool_expr);
    case HEXAD_AST_KIND(CASE_EXPR):
      return BindCase(*node.case_expr);
    case HEXAD_AST_KIND(COALESCE_EXPR):
      return BindCoalesce(HEXAD_AST_LIST(*node.coalesce_expr, args));
    case HEXAD_AST_KIND(FUNC_CALL):
      return BindFunctionCall(*node.func_call);
    case HEXAD_AST_KIND(SQLVALUE_FUNCTION):
      return BindValueFunction(*node.sqlvalue_function);
    case HEXAD_AST_KIND(NULL_TEST):
      return BindNullTest(*node.null_test);
    case HEXAD_AST_KIND(BOOLEAN_TEST):
      return BindBooleanTest(*node.boolean_test);
    case HEXAD_AST_KIND(MIN_MAX_EXPR):
      return BindExtreme(*node.min_max_expr);
    case HEXAD_AST_KIND(A_ARRAY_EXPR):
      return BindArray(HEXAD_AST_LIST(*node.a_array_expr, elements), std::nullopt);
    case HEXAD_AST_KIND(A_INDIRECTION):
      return BindIndirection(*node.a_indirection);
    case HEXAD_AST_KIND(COLLATE_CLAUSE):
      return BindCollation(*node.collate_clause);
    case HEXAD_AST_KIND(SUB_LINK):
      RejectFeatureIf(query_binder_ == nullptr, "a subquery in this position");
      return query_binder_->BindSubquery(*node.sub_link);
    case HEXAD_AST_KIND(SET_TO_DEFAULT):
      throw Error(sql_state::kSyntaxError, "DEFAULT is not allowed in this context");
    default:
      RejectNode(node);
  }
}

std::vector<Expression> Binder::BindList(ast::List nodes) {
  std::vector<Expression> expressions;
  expressions.reserve(nodes.size());
  for (const ast::Node* node : nodes) expressions.push_back(BindExpression(*node));
  return expressions;
}

std::optional<Expression> Binder::BindRowCount(const ast::Node* node, std::string_view clause) {
  if (node == nullptr) return std::nullopt;
  Expression count = CoerceArgument(BindExpression(*node), TypeId::kInt8, clause);
  if (ContainsKind(count, kColumn)) {
    throw Error(sql_state::kInvalidColumnReference, "argument of {} must not contain variables", clause);
  }
  return count;
}

SortKey Binder::MakeSortKey(Expression expression, const ast::SortBy& item) {
  RejectFeatureIf(item.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_USING, "ORDER BY with USING");
  SortKey key{ResolveUnknown(std::move(expression)), item.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_DESC};
  CheckComparable(key.expression.type);
  key.are_nulls_first = item.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT
                            ? key.is_descending
                            : item.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_FIRST;
  return key;
}

std::optional<Expression> Binder::BindCondition(const ast::Node* node, std::string_view clause) {
  if (node == nullptr) return std::nullopt;
  Expression condition = CoerceArgument(BindExpression(*node), TypeId::kBoolean, clause);
  if (!accepts_legacy_syntax_) RejectSetFunctions(condition, *scope_, sql_state::kDatatypeMismatch, clause);
  if (clause == "WHERE") PostponeVolatileConditions(condition);
  return condition;
}

Expression Binder::BindColumnValue(const ast::Node& node, const Column& column) {
  if (node.node_case == HEXAD_AST_KIND(SET_TO_DEFAULT)) return CopyExpression(GetDefaultValue(column));
  return CoerceToColumn(BindExpression(node), column);
}

Expression Binder::CoerceToColumn(Expression value, const Column& column) {
  if (value.type.id != TypeId::kUnknown && !CanCast(value.type.id, column.type.id, CastContext::kAssignment)) {
    throw Error(sql_state::kDatatypeMismatch, R"(column "{}" is of type {} but expression is of type {})", column.name,
                FormatTypeName({column.type.id}, &context_.object_resolver),
                FormatTypeName({value.type.id}, &context_.object_resolver));
  }
  return Coerce(std::move(value), column.type, CastContext::kAssignment);
}

std::vector<Assignment> Binder::BindAssignments(ast::List targets, const Table& table) {
  std::vector<Assignment> assignments;
  for (const ast::Node* node : targets) {
    const ast::Target& target = *node->res_target;
    RejectFeatureIf(target.n_indirection > 0, "assignment to a field or an array element");
    const size_t column = table.GetColumnIndex(target.name);
    if (std::ranges::find(assignments, column, &Assignment::column) != assignments.end()) {
      throw Error(sql_state::kSyntaxError, R"(multiple assignments to same column "{}")", target.name);
    }
    assignments.push_back({column, BindColumnValue(*target.val, table.columns[column])});
    if (table.columns[column].identity == Identity::kAlways &&
        target.val->node_case != HEXAD_AST_KIND(SET_TO_DEFAULT)) {
      throw Error(sql_state::kGeneratedAlways, R"(column "{}" can only be updated to DEFAULT)", target.name);
    }
  }
  return assignments;
}

Type Binder::BindType(const ast::TypeName& name) {
  const Type type = ResolveType(*statement_, name, context_);
  if (view_analysis_ != nullptr && IsUserType(type.id)) {
    view_analysis_->user_types[name.location] = {2 * name.n_names - 1,
                                                 name.n_array_bounds > 0 ? GetScalarType(type.id) : type.id};
  }
  return type;
}

Expression Binder::CoerceArgument(Expression expression, TypeId type, std::string_view clause) {
  if (expression.type.id != TypeId::kUnknown && !CanCast(expression.type.id, type, CastContext::kAssignment)) {
    throw Error(sql_state::kDatatypeMismatch, "argument of {} must be type {}, not type {}", clause,
                FormatTypeName({type}), FormatTypeName({expression.type.id}));
  }
  return Coerce(std::move(expression), {type}, CastContext::kAssignment);
}

Expression Binder::ResolveUnknown(Expression expression) {
  if (expression.type.id != TypeId::kUnknown) return expression;
  return Coerce(std::move(expression), {TypeId::kText});
}

Expression Binder::Coerce(Expression expression, Type type, CastContext cast_context) {
  if (expression.type.id == TypeId::kUnknown) {
    if (expression.kind == kParameter) {
      TypeId& inferred_type = (*parameter_types_)[expression.detail];
      if (inferred_type != TypeId::kUnknown && inferred_type != type.id) {
        throw Error(sql_state::kAmbiguousParameter, "inconsistent types deduced for parameter ${}",
                    expression.detail + 1);
      }
      inferred_type = type.id;
    } else if (!IsNull(expression.value)) {
      const std::string text = std::get<std::string>(std::move(expression.value));
      if (type.id == TypeId::kInterval) {
        // As in PostgreSQL, the modifier gives the unit of a bare number, and truncates the literal itself.
        const Interval interval = ParseInterval(text, type.modifier);
        if (type.modifier >= 0)
          return {.type = type, .value = EncodeInterval(ApplyIntervalModifier(interval, type.modifier))};
        expression.value = EncodeInterval(interval);
      } else {
        DecodeValue(type.id, Format::kText, text, context_.GetValueContext(), expression.value);
      }
      if (const int location = std::exchange(expression.detail, 0); view_analysis_ != nullptr && location != 0) {
        view_analysis_->RecordLiteral(location, text, MakeConstant(type.id, expression.value),
                                      context_.GetValueContext());
      }
    }
    expression.type = {type.id};
  }
  if (expression.type == type) return expression;
  // An operator computes in its own type, so only a leaf can take another. A bare column can then use an index.
  // A stored expression keeps its explicit casts, to show them.
  const bool is_stored_cast = cast_context == CastContext::kExplicit && parameter_types_ == nullptr;
  if (type.modifier < 0 && IsRelabeling(expression.type.id, type.id) && expression.operands.empty() &&
      !is_stored_cast) {
    if (expression.kind == kConstant && expression.detail == 0) {
      expression.detail = static_cast<int32_t>(expression.type.id);
    }
    expression.type = type;
    return expression;
  }
  return MakeExpression(kCast, type, cast_context, std::move(expression));
}

Type Binder::UnifyTypes(const std::vector<Expression*>& items, std::string_view clause) {
  Type type;
  for (const Expression* item : items) {
    const std::optional<TypeId> common_type = FindCommonType(type.id, item->type.id);
    if (!common_type) {
      // Within one category, PostgreSQL fails only when it converts the item.
      const bool is_one_category = AreInOneCategory(type.id, item->type.id);
      throw Error(is_one_category ? sql_state::kCannotCoerce : sql_state::kDatatypeMismatch,
                  "{} types {} and {} cannot be matched", clause, FormatTypeName({type.id}),
                  FormatTypeName({item->type.id}));
    }
    type.id = *common_type;
  }
  if (type.id == TypeId::kUnknown) type.id = TypeId::kText;
  const Type first_type = items[0]->type;
  if (std::ranges::all_of(items, [&](const Expression* item) { return item->type == first_type; })) {
    type.modifier = first_type.modifier;
  }
  for (Expression* item : items) *item = Coerce(std::move(*item), type);
  return type;
}

Type Binder::UnifyTypes(std::vector<Expression>& items, std::string_view clause) {
  std::vector<Expression*> pointers;
  pointers.reserve(items.size());
  for (Expression& item : items) pointers.push_back(&item);
  return UnifyTypes(pointers, clause);
}

Expression Binder::BindConstant(const ast::Constant& constant) {
  Literal literal = statement_->GetLiteral(constant);
  CountNodes(literal.text.size() / kLiteralBytesPerNode);
  switch (literal.kind) {
    case Literal::Kind::kNull:
      return {};
    case Literal::Kind::kBoolean:
      return MakeConstant(TypeId::kBoolean, static_cast<int64_t>(literal.text == "true"));
    case Literal::Kind::kString:
      // Coerce reads the location, and clears it.
      return {.type = {TypeId::kUnknown},
              .detail = view_analysis_ != nullptr ? constant.location : 0,
              .value = std::move(literal.text)};
    case Literal::Kind::kNumber:
      break;
  }
  if (const std::optional<int64_t> integer = ParseInteger(literal.text)) {
    return MakeConstant(std::in_range<int32_t>(*integer) ? TypeId::kInt4 : TypeId::kInt8, *integer);
  }
  return Coerce(MakeConstant(TypeId::kUnknown, std::move(literal.text)), {TypeId::kNumeric});
}

Expression Binder::BindParameter(int number) {
  if (parameter_types_ == nullptr || number < 1 || static_cast<size_t>(number) > kMaxParameters) {
    throw Error(sql_state::kUndefinedParameter, "there is no parameter ${}", number);
  }
  if (parameter_types_->size() < static_cast<size_t>(number)) parameter_types_->resize(number, TypeId::kUnknown);
  return MakeExpression(kParameter, {(*parameter_types_)[number - 1]}, number - 1);
}

Expression Binder::BindCast(const ast::Node& operand, const ast::TypeName& name) {
  // PostgreSQL prints an untyped NULL as NULL::unknown.
  if (operand.node_case == HEXAD_AST_KIND(A_CONST) && operand.a_const->isnull != 0 && name.n_names == 1 &&
      name.n_array_bounds + name.n_typmods == 0 && GetNames(HEXAD_AST_LIST(name, names))[0] == "unknown") {
    return BindExpression(operand);
  }
  const Type type = BindType(name);
  if (operand.node_case != HEXAD_AST_KIND(A_ARRAY_EXPR) || !IsArray(type.id)) {
    return CastExplicitly(BindExpression(operand), type);
  }
  const Type element_type{GetElementType(type.id), type.modifier};
  return CastExplicitly(BindArray(HEXAD_AST_LIST(*operand.a_array_expr, elements), element_type), type);
}

// Every comparison uses the C collation.
Expression Binder::BindCollation(const PgQuery__CollateClause& clause) {
  const std::string_view name = GetBuiltinName(HEXAD_AST_LIST(clause, collname));
  if (name != "default" && name != "C" && name != "POSIX") RejectFeature(fmt::format("COLLATE {}", name));
  Expression operand = BindExpression(*clause.arg);
  const TypeId type = GetScalarType(operand.type.id);
  if (type == TypeId::kUnknown || GetCategory(type) == TypeCategory::kString) return operand;
  throw Error(sql_state::kDatatypeMismatch, "collations are not supported by type {}", FormatTypeName({type}));
}

Expression Binder::BindNullTest(const PgQuery__NullTest& test) {
  const bool is_row = test.arg->node_case == HEXAD_AST_KIND(ROW_EXPR);
  Expression result = MakeExpression(kAnd, {TypeId::kBoolean});
  for (const ast::Node* field : is_row ? HEXAD_AST_LIST(*test.arg->row_expr, args) : ast::List(&test.arg, 1)) {
    Expression is_null = MakeExpression(kIsNull, {TypeId::kBoolean}, 0, BindExpression(*field));
    result.operands.push_back(test.nulltesttype == PG_QUERY__NULL_TEST_TYPE__IS_NULL
                                  ? std::move(is_null)
                                  : MakeExpression(kNot, {TypeId::kBoolean}, 0, std::move(is_null)));
  }
  return std::move(is_row ? result : result.operands[0]);
}

Expression Binder::CastExplicitly(Expression value, Type type) {
  if (value.type.id != TypeId::kUnknown && !CanCast(value.type.id, type.id, CastContext::kExplicit)) {
    throw Error(sql_state::kCannotCoerce, "cannot cast type {} to {}", FormatTypeName({value.type.id}),
                FormatTypeName({type.id}));
  }
  return Coerce(std::move(value), type, CastContext::kExplicit);
}

Expression Binder::BindBooleanExpression(const ast::BooleanExpression& expression) {
  const ExpressionKind kind = expression.boolop == PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR  ? kAnd
                              : expression.boolop == PG_QUERY__BOOL_EXPR_TYPE__OR_EXPR ? kOr
                                                                                       : kNot;
  Expression result = MakeExpression(kind, {TypeId::kBoolean});
  for (const ast::Node* operand : HEXAD_AST_LIST(expression, args)) {
    result.operands.push_back(*BindCondition(operand, kind == kAnd ? "AND" : kind == kOr ? "OR" : "NOT"));
  }
  return result;
}

Expression Binder::BindCase(const ast::Case& expression) {
  Expression result = MakeExpression(kCase, {});
  std::vector<Expression>& operands = result.operands;
  for (const ast::Node* node : HEXAD_AST_LIST(expression, args)) {
    if (expression.arg == nullptr) {
      operands.push_back(*BindCondition(node->case_when->expr, "CASE/WHEN"));
    } else {
      Expression subject = ResolveUnknown(BindExpression(*expression.arg));
      if (HasSideEffects(subject)) {
        result.detail = kHasSharedOperand;
        const Type type = subject.type;
        subject = MakeExpression(kCoalesce, type, kIsSharedOperand, std::move(subject));
      }
      operands.push_back(MakeBinaryOperation("=", std::move(subject), BindExpression(*node->case_when->expr)));
    }
    operands.push_back(BindExpression(*node->case_when->result));
  }
  operands.push_back(expression.defresult != nullptr ? BindExpression(*expression.defresult) : Expression());
  // PostgreSQL considers the ELSE result first.
  std::vector<Expression*> results = {&operands.back()};
  for (size_t index = 1; index < operands.size(); index += 2) results.push_back(&operands[index]);
  result.type = UnifyTypes(results, "CASE");
  if (!accepts_legacy_syntax_) RejectSetFunctions(result, *scope_, sql_state::kFeatureNotSupported, "CASE");
  return result;
}

Expression Binder::BindCoalesce(ast::List arguments) {
  Expression result = MakeExpression(kCoalesce, {});
  result.operands = BindList(arguments);
  result.type = UnifyTypes(result.operands, "COALESCE");
  if (!accepts_legacy_syntax_) RejectSetFunctions(result, *scope_, sql_state::kFeatureNotSupported, "COALESCE");
  return result;
}

}  // namespace hexad::sql
