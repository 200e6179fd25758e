#include "sql/expression/binder.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <limits>

#include "absl/cleanup/cleanup.h"
#include "sql/catalog/system_views.h"
#include "sql/catalog/type_names.h"
#include "sql/expression/coercion.h"
#include "sql/limits.h"
#include "sql/types/array.h"
#include "sql/types/interval.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

constexpr std::string_view kAnonymousColumnName = "?column?";
constexpr std::array<std::string_view, 6> kSystemColumnNames = {"cmax", "cmin", "ctid", "tableoid", "xmax", "xmin"};

std::optional<int64_t> ParseInteger(std::string_view text) {
  int64_t integer = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), integer);
  return error == std::errc() && end == text.end() ? std::optional(integer) : std::nullopt;
}

struct OutputName {
  std::string_view text;
  // A strong name takes precedence over that of an enclosing cast or CASE.
  bool is_strong = false;
};

OutputName DeriveOutputName(const ast::Node* node) {
  if (node == nullptr) return {kAnonymousColumnName};
  const auto prefer_inner_name = [](const ast::Node* inner, std::string_view fallback) {
    const OutputName name = DeriveOutputName(inner);
    return name.is_strong ? name : OutputName{fallback};
  };
  switch (node->node_case) {
    case HEXAD_AST_KIND(COLUMN_REF):
      return {HEXAD_AST_LIST(*node->column_ref, fields).back()->string->sval, true};
    case HEXAD_AST_KIND(FUNC_CALL):
      return {GetBuiltinName(HEXAD_AST_LIST(*node->func_call, funcname)), true};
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
    case HEXAD_AST_KIND(A_INDIRECTION):
      return DeriveOutputName(node->a_indirection->arg);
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

bool IsStar(const ast::Node& node) {
  return node.node_case == HEXAD_AST_KIND(COLUMN_REF) &&
         HEXAD_AST_LIST(*node.column_ref, fields).back()->node_case == HEXAD_AST_KIND(A_STAR);
}

// The table name in a reference such as t.a or public.t.a, or an empty string.
std::string_view GetQualifier(const ast::ColumnReference& reference) {
  const std::vector<std::string_view> names = GetNames({reference.fields, reference.n_fields - 1});
  RejectFeatureIf(names.size() > 2, "a column name qualified by a database");
  return names.empty() ? std::string_view() : names.back();
}

}  // namespace

std::string_view DeriveColumnName(const ast::Node& node) { return DeriveOutputName(&node).text; }

void CheckComparable(Type type) {
  if (HasOrdering(type.id)) return;
  throw Error(sql_state::kUndefinedFunction, "could not identify a comparison operator for type {}",
              FormatTypeName({type.id}));
}

Expression GetDefaultValue(const Column& column) {
  return column.default_value ? *column.default_value : Expression{.type = column.type};
}

const Table& Binder::ResolveRelation(const ast::Relation& relation) {
  if (const Table* view = FindSystemView(relation.schemaname, relation.relname)) return *view;
  if (IsSystemSchema(relation.schemaname)) {
    RejectFeature(fmt::format("system catalog {}.{}", relation.schemaname, relation.relname));
  }
  const QualifiedName name = GetQualifiedName(relation);
  const std::shared_ptr<const Catalog>& part = context_.catalog.ResolveRelation(name);
  if (catalog_ == nullptr || catalog_->key != part->key) catalog_ = part;
  if (const Table* table = catalog_->FindTable(catalog_->key)) return *table;
  if (const auto view = catalog_->sequence_views.find(catalog_->key); view != catalog_->sequence_views.end()) {
    context_.catalog.RecordDependencyOnAllObjects();
    return view->second;
  }
  if (catalog_->HasRelation(catalog_->key))
    throw Error(sql_state::kWrongObjectType, R"("{}" is not a table)", name.name);
  if (name.schema.empty() && name.name.starts_with("pg_")) RejectFeature(fmt::format("system catalog {}", name.name));
  Error error = MakeUndefinedRelationError(name);
  error.position = statement_.GetPosition(relation.location);
  throw std::move(error);
}

const Table& Binder::ResolveTable(const ast::Relation& relation) {
  const Table& table = ResolveRelation(relation);
  if (table.generate_rows != nullptr) {
    throw Error(sql_state::kWrongObjectType, R"("{}" is a sequence or a system view, not a table)", table.name);
  }
  return table;
}

void Binder::AddToScope(const Table& table, std::string_view name) { scope_.push_back({&table, name}); }

void Binder::AddToScope(const Table& table, const ast::Relation& relation) {
  RejectFeatureIf(relation.alias != nullptr && relation.alias->n_colnames > 0, "a list of column aliases");
  AddToScope(table, relation.alias != nullptr ? relation.alias->aliasname : relation.relname);
}

void Binder::CheckInScope(std::string_view name) const {
  if (std::ranges::find(scope_, name, &ScopeEntry::name) == scope_.end()) {
    throw Error(sql_state::kUndefinedTable, R"(missing FROM-clause entry for table "{}")", name);
  }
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
  Expression copy{
      .kind = expression.kind, .type = expression.type, .detail = expression.detail, .value = expression.value};
  for (const Expression& operand : expression.operands) copy.operands.push_back(CopyExpression(operand));
  return copy;
}

Expression Binder::BindExpression(const ast::Node& node) {
  CountNodes(1);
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

OutputList Binder::BindOutputs(ast::List targets) {
  OutputList outputs;
  for (const ast::Node* node : targets) {
    const ast::Target& target = *node->res_target;
    if (IsStar(*target.val)) {
      ExpandStar(*target.val->column_ref, outputs);
    } else {
      const Type type = outputs.expressions.emplace_back(ResolveUnknown(BindExpression(*target.val))).type;
      outputs.columns.push_back(
          {std::string(IsPresent(target.name) ? target.name : DeriveOutputName(target.val).text), type});
    }
    if (outputs.columns.size() > kMaxResultColumns) {
      throw Error(sql_state::kTooManyColumns, "target lists can have at most {} entries", kMaxResultColumns);
    }
  }
  return outputs;
}

void Binder::ExpandStar(const ast::ColumnReference& reference, OutputList& outputs) {
  const std::string_view qualifier = GetQualifier(reference);
  if (!qualifier.empty()) CheckInScope(qualifier);
  if (scope_.empty()) throw Error(sql_state::kSyntaxError, "SELECT * with no tables specified is not valid");
  const std::vector<Column>& columns = scope_[0].table->columns;
  for (size_t index = 0; index < columns.size(); ++index) {
    outputs.expressions.push_back(MakeExpression(kColumn, columns[index].type, index));
    outputs.columns.push_back({columns[index].name, columns[index].type});
  }
}

Type Binder::BindType(const ast::TypeName& name) { return ResolveType(statement_, name, context_.catalog); }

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
        // The modifier gives the unit of a bare number.
        expression.value = EncodeInterval(ParseInterval(text, type.modifier));
      } else {
        DecodeValue(type.id, Format::kText, text, context_.GetValueContext(), expression.value);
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
  Literal literal = statement_.GetLiteral(constant);
  CountNodes(literal.text.size() / kLiteralBytesPerNode);
  switch (literal.kind) {
    case Literal::Kind::kNull:
      return {};
    case Literal::Kind::kBoolean:
      return MakeConstant(TypeId::kBoolean, static_cast<int64_t>(literal.text == "true"));
    case Literal::Kind::kString:
      return MakeConstant(TypeId::kUnknown, std::move(literal.text));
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

Expression Binder::BindColumnReference(const ast::ColumnReference& reference) {
  const std::string_view name = GetNames(HEXAD_AST_LIST(reference, fields)).back();
  const std::string_view qualifier = GetQualifier(reference);
  std::optional<Expression> result;
  size_t first_column = 0;
  for (const auto& [table, table_name] : scope_) {
    const std::optional<size_t> column = table->FindColumn(name);
    if (column && (qualifier.empty() || qualifier == table_name)) {
      if (result) throw Error(sql_state::kAmbiguousColumn, R"(column reference "{}" is ambiguous)", name);
      result = MakeExpression(kColumn, table->columns[*column].type, first_column + *column);
    }
    first_column += table->columns.size();
  }
  if (result) return std::move(*result);

  const bool is_schema_statement = parameter_types_ == nullptr;
  RejectFeatureIf(is_schema_statement && scope_.empty(), "a column reference in a DEFAULT expression");
  if (!qualifier.empty()) CheckInScope(qualifier);
  RejectFeatureIf(qualifier.empty() && std::ranges::find(scope_, name, &ScopeEntry::name) != scope_.end(),
                  "a reference to a whole row");
  if (!scope_.empty() && std::ranges::find(kSystemColumnNames, name) != kSystemColumnNames.end()) {
    RejectFeature(fmt::format("system column {}", name));
  }
  for (const auto& [table, table_name] : scope_) {
    if (IsOmittedViewColumn(*table, name)) RejectFeature(fmt::format("column {} of system view {}", name, table->name));
  }
  Error error(sql_state::kUndefinedColumn, R"(column "{}" does not exist)", name);
  error.position = statement_.GetPosition(reference.location);
  throw std::move(error);
}

Expression Binder::BindCast(const ast::Node& operand, const ast::TypeName& name) {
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
      if (CallsVolatileFunction(subject)) {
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
  return result;
}

Expression Binder::BindCoalesce(ast::List arguments) {
  Expression result = MakeExpression(kCoalesce, {});
  result.operands = BindList(arguments);
  result.type = UnifyTypes(result.operands, "COALESCE");
  return result;
}

}  // namespace hexad::sql
