// The part of Binder that resolves operators.
#include <algorithm>

#include "sql/expression/binder.h"
#include "sql/expression/coercion.h"
#include "sql/types/array.h"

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

constexpr std::string_view kIsDistinct = "IS DISTINCT FROM";

bool IsRow(const ast::Node& node) { return node.node_case == HEXAD_AST_KIND(ROW_EXPR); }

bool IsDayCount(TypeId type) { return type == TypeId::kInt2 || type == TypeId::kInt4; }

}  // namespace

bool HasMixedTypeOperators(TypeId left, TypeId right) {
  const auto is_datetime = [](TypeId type) {
    return type == TypeId::kDate || type == TypeId::kTimestamp || type == TypeId::kTimestampTz;
  };
  return (IsInteger(left) && IsInteger(right)) || (IsFloat(left) && IsFloat(right)) ||
         (is_datetime(left) && is_datetime(right));
}

Expression Binder::BindOperation(const ast::Operation& operation) {
  switch (operation.kind) {
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP:
    case PG_QUERY__A__EXPR__KIND__AEXPR_LIKE:
    case PG_QUERY__A__EXPR__KIND__AEXPR_ILIKE: {
      const std::string_view name = GetBuiltinName(HEXAD_AST_LIST(operation, name));
      if (operation.lexpr == nullptr) return MakePrefixOperation(name, BindExpression(*operation.rexpr));
      return BindBinaryOperation(name, *operation.lexpr, *operation.rexpr);
    }
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY:
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL:
      return BindQuantifier(operation);
    case PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT:
      return BindBinaryOperation(kIsDistinct, *operation.lexpr, *operation.rexpr);
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT:
      return MakeExpression(kNot, {TypeId::kBoolean}, 0,
                            BindBinaryOperation(kIsDistinct, *operation.lexpr, *operation.rexpr));
    case PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF:
      return BindNullIf(operation);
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

Expression Binder::BindBinaryOperation(std::string_view name, const ast::Node& left, const ast::Node& right) {
  if (IsRow(left) && IsRow(right)) {
    std::vector<Expression> left_fields = BindList(HEXAD_AST_LIST(*left.row_expr, args));
    return MakeRowComparison(name, std::move(left_fields), BindList(HEXAD_AST_LIST(*right.row_expr, args)));
  }
  RejectFeatureIf(IsRow(left) && right.node_case == HEXAD_AST_KIND(SUB_LINK), "a comparison of a row with a subquery");
  Expression left_operand = BindExpression(left);
  return MakeBinaryOperation(name, std::move(left_operand), BindExpression(right));
}

Expression Binder::MakeRowComparison(std::string_view name, std::vector<Expression> left,
                                     std::vector<Expression> right) {
  if (left.size() != right.size()) throw Error(sql_state::kSyntaxError, "unequal number of entries in row expressions");
  RejectFeatureIf(left.empty(), "a comparison of rows without fields");
  const auto compare_field = [&](std::string_view field_operator, size_t index) {
    return MakeBinaryOperation(field_operator, CopyExpression(left[index]), CopyExpression(right[index]));
  };
  if (left.size() == 1) return MakeBinaryOperation(name, std::move(left[0]), std::move(right[0]));
  if (name == "=" || name == "<>" || name == kIsDistinct) {
    Expression result = MakeExpression(name == "=" ? kAnd : kOr, {TypeId::kBoolean});
    for (size_t index = 0; index < left.size(); ++index) {
      result.operands.push_back(MakeBinaryOperation(name, std::move(left[index]), std::move(right[index])));
    }
    return result;
  }
  if (!FindOperator<Comparison>(kComparisonNames, name)) RejectFeature(fmt::format("operator {} on rows", name));
  RejectFeatureIf(std::ranges::any_of(left, CallsVolatileFunction) || std::ranges::any_of(right, CallsVolatileFunction),
                  "a volatile function in an ordering comparison of rows");
  // The first pair that is not equal decides, and gives NULL if it has a NULL.
  if (!std::ranges::all_of(left, CanEvaluateRepeatedly) || !std::ranges::all_of(right, CanEvaluateRepeatedly)) {
    // This form evaluates no subquery twice. It is never stored.
    const Expression zero = MakeConstant(TypeId::kInt4, int64_t{0});
    Expression sign = MakeExpression(kCoalesce, {TypeId::kInt4});
    for (size_t index = 0; index < left.size(); ++index) {
      sign.operands.push_back(MakeCall(
          "ROW COMPARISON", MakeBinaryOperation("=", std::move(left[index]), std::move(right[index])).operands));
    }
    sign.operands.push_back(MakeConstant(TypeId::kInt4, int64_t{name == "<=" || name == ">" ? -1 : 1}));
    return MakeBinaryOperation(name, MakeCall("NULLIF", MakeList(std::move(sign), Expression(zero))), zero);
  }
  const std::string_view strict_name = name.substr(0, 1);
  Expression decision = MakeExpression(kCase, {TypeId::kBoolean});
  for (size_t index = 0; index + 1 < left.size(); ++index) {
    decision.operands.push_back(MakeCall("IS NOT TRUE", MakeList(compare_field("=", index))));
    decision.operands.push_back(compare_field(strict_name, index));
  }
  decision.operands.push_back(compare_field(name, left.size() - 1));
  // The redundant bound lets a page of keyset pagination start inside an index.
  return MakeExpression(kAnd, {TypeId::kBoolean}, 0, compare_field(strict_name == "<" ? "<=" : ">=", 0),
                        std::move(decision));
}

Expression Binder::BindNullIf(const ast::Operation& operation) {
  Expression value = BindExpression(*operation.lexpr);
  const Type value_type = value.type;
  std::vector<Expression> operands =
      MakeBinaryOperation("=", std::move(value), BindExpression(*operation.rexpr)).operands;
  // A conversion to timestamptz and back would move a local time that the time zone skips.
  const bool is_local_time = operands[0].type.id == TypeId::kTimestampTz &&
                             (value_type.id == TypeId::kTimestamp || value_type.id == TypeId::kDate);
  if (is_local_time) operands[0] = Expression(std::move(operands[0].operands[0]));
  Expression call = MakeCall(is_local_time ? kLocalTimeNullIfName : "NULLIF", std::move(operands));
  if (call.type.id == value_type.id) call.type = value_type;
  if (!HasMixedTypeOperators(value_type.id, call.type.id)) return call;
  return Coerce(std::move(call), value_type, CastContext::kAssignment);
}

// As in PostgreSQL, two or more items without columns are compared in their common type, and the others one by one.
Expression Binder::BindIn(const ast::Operation& operation) {
  if (operation.rexpr->node_case != HEXAD_AST_KIND(LIST)) RejectNode(*operation.rexpr);
  const bool is_negated = GetBuiltinName(HEXAD_AST_LIST(operation, name)) != "=";
  if (IsRow(*operation.lexpr)) {
    Expression comparisons = MakeExpression(is_negated ? kAnd : kOr, {TypeId::kBoolean});
    for (const ast::Node* node : HEXAD_AST_LIST(*operation.rexpr->list, items)) {
      comparisons.operands.push_back(BindBinaryOperation(is_negated ? "<>" : "=", *operation.lexpr, *node));
    }
    return comparisons;
  }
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
  const bool has_list = list_type && list_size > 1 && FindOperandType(subject.type.id, *list_type);
  if (has_list) {
    const Type item_type{*list_type == TypeId::kUnknown ? TypeId::kText : *list_type};
    const Type operand_type{*FindOperandType(subject.type.id, item_type.id)};
    alternatives.operands.push_back(
        MakeExpression(kIn, {TypeId::kBoolean}, 0, Coerce(std::move(subject), operand_type)));
    for (Expression& item : items) {
      if (ContainsKind(item, kColumn)) continue;
      if (HasSideEffects(item)) alternatives.operands[0].detail = kEvaluatesAllItems;
      alternatives.operands[0].operands.push_back(Coerce(Coerce(std::move(item), item_type), operand_type));
      item = {};
    }
  }
  for (Expression& item : items) {
    if (has_list && !ContainsKind(item, kColumn)) continue;
    alternatives.operands.push_back(MakeBinaryOperation("=", BindExpression(*operation.lexpr), std::move(item)));
  }

  Expression result = std::move(alternatives.operands.size() == 1 ? alternatives.operands[0] : alternatives);
  if (!is_negated) return result;
  return MakeExpression(kNot, {TypeId::kBoolean}, 0, std::move(result));
}

Expression Binder::BindBetween(const ast::Operation& operation, bool is_negated) {
  const auto bind_bound = [&](std::string_view name, size_t index) {
    return BindBinaryOperation(name, *operation.lexpr, *operation.rexpr->list->items[index]);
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
  if (name == kIsDistinct) {
    for (const auto& [literal, other] : {std::pair(&right, &left), std::pair(&left, &right)}) {
      if (literal->kind != kConstant || literal->type.id != TypeId::kUnknown || !IsNull(literal->value)) continue;
      return MakeExpression(kNot, {TypeId::kBoolean}, 0,
                            MakeExpression(kIsNull, {TypeId::kBoolean}, 0, std::move(*other)));
    }
    return MakeCall(name, MakeBinaryOperation("=", std::move(left), std::move(right)).operands);
  }
  if (!comparison) return MakeCall(name, MakeList(std::move(left), std::move(right)));
  const std::optional<TypeId> type = FindOperandType(left.type.id, right.type.id);
  if (!type || !HasOrdering(*type)) throw MakeOperatorError(left.type.id, name, right.type.id);
  left = Coerce(std::move(left), {*type});
  return MakeExpression(kComparison, {TypeId::kBoolean}, *comparison, std::move(left),
                        Coerce(std::move(right), {*type}));
}

Expression Binder::MakePrefixOperation(std::string_view name, Expression operand) {
  const TypeId type = operand.type.id;
  if ((name != "-" && name != "+") || type == TypeId::kInterval) return MakeCall(name, MakeList(std::move(operand)));
  if (GetCategory(type) != TypeCategory::kNumber) {
    throw Error(type == TypeId::kUnknown ? sql_state::kAmbiguousFunction : sql_state::kUndefinedFunction,
                "prefix operator {} does not apply to type {}", name, FormatTypeName({type}));
  }
  Expression zero = MakeConstant(type, type == TypeId::kNumeric ? Value(Numeric()) : Value(int64_t{0}));
  // Only -0 gives both zeros the right sign: -0 - 0 is -0, and so is -0 + -0.
  if (IsFloat(type)) zero.value = kNegativeFloatZero;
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
  const bool is_ambiguous = has_unknown && (left_type == right_type || (is_addition && type == TypeId::kDate));
  if (is_ambiguous) throw MakeOperatorError(left_type, name, right_type, is_ambiguous);
  if (arithmetic == ArithmeticOperator::kModulo) throw MakeOperatorError(left_type, name, right_type);
  return MakeCall(name, MakeList(std::move(left), std::move(right)));
}

Expression Binder::MakeConcatenation(Expression left, Expression right) {
  const auto is_text = [](const Expression& operand) {
    return operand.type.id == TypeId::kUnknown || GetCategory(operand.type.id) == TypeCategory::kString;
  };
  const auto is_jsonb = [](const Expression& operand) {
    return operand.type.id == TypeId::kJsonb || operand.type.id == TypeId::kUnknown;
  };
  if (IsArray(left.type.id) || IsArray(right.type.id) ||
      (is_jsonb(left) && is_jsonb(right) && !(is_text(left) && is_text(right)))) {
    // A literal beside an array is an array.
    if (right.type.id == TypeId::kUnknown) right = Coerce(std::move(right), {left.type.id});
    if (left.type.id == TypeId::kUnknown) left = Coerce(std::move(left), {right.type.id});
    return MakeCall("||", MakeList(std::move(left), std::move(right)));
  }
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
