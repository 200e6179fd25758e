// The part of Binder that resolves operators.
#include <algorithm>

#include "sql/expression/binder.h"
#include "sql/expression/coercion.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

template <typename Enumeration>
std::optional<Enumeration> FindOperator(std::span<const std::string_view> names, std::string_view name) {
  const auto found = std::ranges::find(names, name);
  if (found == names.end()) return std::nullopt;
  return static_cast<Enumeration>(found - names.begin());
}

Error MakeOperatorError(TypeId left, std::string_view name, TypeId right, bool is_ambiguous = false) {
  return {is_ambiguous ? sql_state::kAmbiguousFunction : sql_state::kUndefinedFunction,
          "operator {}: {} {} {}",
          is_ambiguous ? "is not unique" : "does not exist",
          FormatTypeName({left}),
          name,
          FormatTypeName({right})};
}

bool IsDayCount(TypeId type) { return type == TypeId::kInt2 || type == TypeId::kInt4; }

}  // namespace

Expression Binder::BindOperation(const ast::Operation& operation) {
  switch (operation.kind) {
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP: {
      const std::string_view name = GetBuiltinName(HEXAD_AST_LIST(operation, name));
      if (operation.lexpr == nullptr) return MakePrefixOperation(name, BindExpression(*operation.rexpr));
      Expression left = BindExpression(*operation.lexpr);
      return MakeBinaryOperation(name, std::move(left), BindExpression(*operation.rexpr));
    }
    case PG_QUERY__A__EXPR__KIND__AEXPR_IN:
      return BindIn(operation);
    case PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN:
      return BindBetween(operation, /*is_negated=*/false);
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN:
      return BindBetween(operation, /*is_negated=*/true);
    default:
      RejectFeature("operator " + FormatEnumerator(pg_query__a__expr__kind__descriptor, operation.kind, "AEXPR_"));
  }
}

// As in PostgreSQL, two or more items without columns are compared in their common type, and the others one by one.
Expression Binder::BindIn(const ast::Operation& operation) {
  if (operation.rexpr->node_case != HEXAD_AST_KIND(LIST)) RejectNode(*operation.rexpr);
  Expression subject = BindExpression(*operation.lexpr);
  std::vector<Expression> items;
  std::optional<TypeId> list_type = subject.type.id;
  size_t list_size = 0;
  for (const ast::Node* node : HEXAD_AST_LIST(*operation.rexpr->list, items)) {
    const Expression& item = items.emplace_back(BindExpression(*node));
    if (ContainsKind(item, kColumn)) continue;
    ++list_size;
    if (list_type) list_type = FindCommonType(*list_type, item.type.id);
  }

  Expression alternatives = MakeExpression(kOr, {TypeId::kBoolean});
  const bool has_list = list_type && list_size > 1;
  if (has_list) {
    const Type item_type{*list_type == TypeId::kUnknown ? TypeId::kText : *list_type};
    const Type operand_type{*FindOperandType(subject.type.id, item_type.id)};
    alternatives.operands.push_back(
        MakeExpression(kIn, {TypeId::kBoolean}, 0, Coerce(std::move(subject), operand_type)));
    for (Expression& item : items) {
      if (ContainsKind(item, kColumn)) continue;
      if (CallsVolatileFunction(item)) alternatives.operands[0].detail = kEvaluatesAllItems;
      alternatives.operands[0].operands.push_back(Coerce(Coerce(std::move(item), item_type), operand_type));
      item = {};
    }
  }
  for (Expression& item : items) {
    if (has_list && !ContainsKind(item, kColumn)) continue;
    alternatives.operands.push_back(MakeBinaryOperation("=", BindExpression(*operation.lexpr), std::move(item)));
  }

  Expression result = std::move(alternatives.operands.size() == 1 ? alternatives.operands[0] : alternatives);
  if (GetBuiltinName(HEXAD_AST_LIST(operation, name)) == "=") return result;
  return MakeExpression(kNot, {TypeId::kBoolean}, 0, std::move(result));
}

Expression Binder::BindBetween(const ast::Operation& operation, bool is_negated) {
  const auto bind_bound = [&](std::string_view name, size_t index) {
    Expression subject = BindExpression(*operation.lexpr);
    return MakeBinaryOperation(name, std::move(subject), BindExpression(*operation.rexpr->list->items[index]));
  };
  Expression lower_test = bind_bound(is_negated ? "<" : ">=", 0);
  return MakeExpression(is_negated ? kOr : kAnd, {TypeId::kBoolean}, 0, std::move(lower_test),
                        bind_bound(is_negated ? ">" : "<=", 1));
}

Expression Binder::MakeBinaryOperation(std::string_view name, Expression left, Expression right) {
  if (const auto arithmetic = FindOperator<ArithmeticOperator>(kArithmeticNames, name)) {
    return MakeArithmetic(*arithmetic, name, std::move(left), std::move(right));
  }
  if (name == "||") return MakeConcatenation(std::move(left), std::move(right));
  const auto comparison = FindOperator<Comparison>(kComparisonNames, name);
  if (!comparison) RejectFeature(fmt::format("operator {}", name));
  const std::optional<TypeId> type = FindOperandType(left.type.id, right.type.id);
  if (!type) throw MakeOperatorError(left.type.id, name, right.type.id);
  left = Coerce(std::move(left), {*type});
  return MakeExpression(kComparison, {TypeId::kBoolean}, *comparison, std::move(left),
                        Coerce(std::move(right), {*type}));
}

Expression Binder::MakePrefixOperation(std::string_view name, Expression operand) {
  if (name != "-" && name != "+") RejectFeature(fmt::format("prefix operator {}", name));
  const TypeId type = operand.type.id;
  if (GetCategory(type) != TypeCategory::kNumber) {
    throw Error(type == TypeId::kUnknown ? sql_state::kAmbiguousFunction : sql_state::kUndefinedFunction,
                "prefix operator {} does not apply to type {}", name, FormatTypeName({type}));
  }
  Expression zero = MakeConstant(type, type == TypeId::kNumeric ? Value(Numeric()) : Value(int64_t{0}));
  zero.detail = kIsOperandOfSign;
  return MakeBinaryOperation(name, std::move(zero), std::move(operand));
}

Expression Binder::MakeArithmetic(ArithmeticOperator arithmetic, std::string_view name, Expression left,
                                  Expression right) {
  const TypeId left_type = left.type.id;
  const TypeId right_type = right.type.id;
  const std::optional<TypeId> type = FindOperandType(left_type, right_type);
  if (type && GetCategory(*type) == TypeCategory::kNumber) {
    if (IsFloat(*type) && arithmetic == ArithmeticOperator::kModulo)
      throw MakeOperatorError(left_type, name, right_type);
    left = Coerce(std::move(left), {*type});
    return MakeExpression(kArithmetic, {*type}, arithmetic, std::move(left), Coerce(std::move(right), {*type}));
  }

  const bool is_addition = arithmetic == ArithmeticOperator::kAdd;
  const bool is_subtraction = arithmetic == ArithmeticOperator::kSubtract;
  if (is_addition && IsDayCount(left_type) && right_type == TypeId::kDate) std::swap(left, right);
  if ((is_addition || is_subtraction) && left.type.id == TypeId::kDate && IsDayCount(right.type.id)) {
    return MakeExpression(kDateArithmetic, {TypeId::kDate}, arithmetic, std::move(left), std::move(right));
  }
  if (is_subtraction && type == TypeId::kDate) {
    left = Coerce(std::move(left), {*type});
    return MakeExpression(kDateArithmetic, {TypeId::kInt4}, arithmetic, std::move(left),
                          Coerce(std::move(right), {*type}));
  }

  const bool has_unknown = left_type == TypeId::kUnknown || right_type == TypeId::kUnknown;
  RejectFeatureIf(
      (type == TypeId::kTimestamp || type == TypeId::kTimestampTz) && (is_subtraction || (is_addition && has_unknown)),
      "timestamp arithmetic, which needs type interval,");
  const bool is_ambiguous = has_unknown && (left_type == right_type || (is_addition && type == TypeId::kDate));
  throw MakeOperatorError(left_type, name, right_type, is_ambiguous);
}

Expression Binder::MakeConcatenation(Expression left, Expression right) {
  const auto is_text = [](const Expression& operand) {
    return operand.type.id == TypeId::kUnknown || GetCategory(operand.type.id) == TypeCategory::kString;
  };
  const bool is_binary = FindOperandType(left.type.id, right.type.id) == TypeId::kBytea;
  if (!is_binary && !is_text(left) && !is_text(right)) throw MakeOperatorError(left.type.id, "||", right.type.id);
  const Type type{is_binary ? TypeId::kBytea : TypeId::kText};
  const auto convert = [&](Expression operand) {
    const CastContext cast_context = is_text(operand) ? CastContext::kImplicit : CastContext::kExplicit;
    return Coerce(std::move(operand), type, cast_context);
  };
  left = convert(std::move(left));
  return MakeExpression(kConcatenation, type, 0, std::move(left), convert(std::move(right)));
}

}  // namespace hexad::sql
