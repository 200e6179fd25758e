// The part of Binder for array constructors, subscripts, ANY and ALL.
#include <algorithm>
#include <limits>

#include "sql/expression/binder.h"
#include "sql/types/array.h"

namespace hexad::sql {

using enum ExpressionKind;

Expression Binder::BindArray(ast::List elements, std::optional<Type> element_type) {
  std::vector<Expression> operands = BindList(elements);
  RejectFeatureIf(std::ranges::any_of(operands, [](const Expression& operand) { return IsArray(operand.type.id); }),
                  "a multidimensional array");
  if (element_type) {
    for (Expression& operand : operands) operand = CastExplicitly(std::move(operand), *element_type);
  } else if (operands.empty()) {
    throw Error(sql_state::kIndeterminateDatatype, "cannot determine type of empty array; write ARRAY[]::integer[]");
  } else {
    element_type = UnifyTypes(operands, "ARRAY");
  }
  Expression array = operands.empty() ? MakeConstant(GetArrayType(element_type->id), std::string())
                                      : MakeCall("ARRAY", std::move(operands));
  array.type.modifier = element_type->modifier;
  return array;
}

Expression Binder::BindIndirection(const PgQuery__AIndirection& indirection) {
  const ast::Node& step = *indirection.indirection[0];
  RejectFeatureIf(indirection.n_indirection > 1, "more than one subscript or field selection");
  if (step.node_case == HEXAD_AST_KIND(STRING)) {
    if (indirection.arg->node_case != HEXAD_AST_KIND(COLUMN_REF))
      return BindFieldOfCall(*indirection.arg, step.string->sval);
    return BindFieldOfColumn(*indirection.arg->column_ref, step.string->sval);
  }
  RejectFeatureIf(step.node_case != HEXAD_AST_KIND(A_INDICES), "all fields of a composite value");
  std::vector<Expression> operands = MakeList(BindExpression(*indirection.arg));
  const Type type = operands[0].type;
  RejectFeatureIf(type.id == TypeId::kJsonb, "a subscript of a jsonb value");
  if (!IsArray(type.id) && type.id != TypeId::kName) {
    throw Error(sql_state::kDatatypeMismatch, "cannot subscript type {}", FormatTypeName({type.id}));
  }
  const auto add_subscript = [&](const ast::Node* node, int64_t default_value) {
    operands.push_back(node == nullptr ? MakeConstant(TypeId::kInt4, default_value)
                                       : CoerceArgument(BindExpression(*node), TypeId::kInt4, "an array subscript"));
  };
  const bool is_slice = step.a_indices->is_slice != 0;
  if (is_slice) add_subscript(step.a_indices->lidx, 0);
  add_subscript(step.a_indices->uidx, std::numeric_limits<int32_t>::max());
  Expression call = MakeCall(is_slice ? "SLICE" : "SUBSCRIPT", std::move(operands));
  call.type.modifier = type.modifier;
  return call;
}

Expression Binder::BindQuantifier(const ast::Operation& operation) {
  Expression subject = BindExpression(*operation.lexpr);
  Expression array = BindExpression(*operation.rexpr);
  if (array.type.id != TypeId::kUnknown && !IsArray(array.type.id)) {
    throw Error(sql_state::kWrongObjectType, "op ANY/ALL (array) requires array on right side");
  }
  // The operator is resolved for two NULLs of the operands' types, which the placeholders then replace.
  Expression test =
      MakeBinaryOperation(GetBuiltinName(HEXAD_AST_LIST(operation, name)), MakeConstant(subject.type.id, {}),
                          MakeConstant(GetScalarType(array.type.id), {}));
  if (test.type.id != TypeId::kBoolean) {
    throw Error(sql_state::kWrongObjectType, "op ANY/ALL (array) requires operator to yield boolean");
  }
  for (Expression& operand : test.operands) operand = MakeExpression(kPlaceholder, {operand.type.id});
  subject = Coerce(std::move(subject), test.operands[0].type);
  if (const TypeId type = test.operands[1].type.id; GetScalarType(array.type.id) != type) {
    array = Coerce(std::move(array), {GetArrayType(type)});
  }
  return MakeExpression(operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY ? kAny : kAll, {TypeId::kBoolean}, 0,
                        std::move(subject), std::move(array), std::move(test));
}

}  // namespace hexad::sql
