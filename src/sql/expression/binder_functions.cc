// The part of Binder that resolves functions and aggregates.
#include <algorithm>
#include <array>

#include "absl/strings/ascii.h"
#include "sql/expression/binder.h"
#include "sql/expression/coercion.h"
#include "sql/expression/functions.h"
#include "sql/limits.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

std::optional<Aggregate::Kind> FindAggregate(std::string_view name) {
  if (name == "count") return Aggregate::Kind::kCount;
  if (name == "sum") return Aggregate::Kind::kSum;
  if (name == "min") return Aggregate::Kind::kMin;
  if (name == "max") return Aggregate::Kind::kMax;
  return std::nullopt;
}

std::optional<TypeId> FindAggregateType(Aggregate::Kind kind, TypeId argument) {
  if (kind == Aggregate::Kind::kCount) return TypeId::kInt8;
  const TypeCategory category = GetCategory(argument);
  if (kind == Aggregate::Kind::kSum) {
    if (category != TypeCategory::kNumber) return std::nullopt;
    return argument == TypeId::kInt2 || argument == TypeId::kInt4 ? TypeId::kInt8 : TypeId::kNumeric;
  }
  if (category != TypeCategory::kNumber && category != TypeCategory::kString && category != TypeCategory::kDateTime) {
    return std::nullopt;
  }
  return argument == TypeId::kVarchar ? TypeId::kText : argument;
}

}  // namespace

std::string_view GetValueFunctionKeyword(const ast::ValueFunction& function) {
  switch (function.op) {
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_DATE:
      return "current_date";
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP_N:
      return "current_timestamp";
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP_N:
      return "localtimestamp";
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_USER:
      return "current_user";
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_SESSION_USER:
      return "session_user";
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_CATALOG:
      return "current_catalog";
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_SCHEMA:
      return "current_schema";
    default:
      RejectFeature(FormatEnumerator(pg_query__sqlvalue_function_op__descriptor, function.op, "SVFOP_"));
  }
}

Expression Binder::BindFunctionCall(const ast::FunctionCall& call) {
  RejectFeatureIf(call.over != nullptr, "a window function");
  RejectFeatureIf(call.agg_filter != nullptr, "FILTER");
  RejectFeatureIf(call.n_agg_order > 0, "ORDER BY in a function call");
  RejectFeatureIf(call.func_variadic != 0, "VARIADIC");
  const std::string_view name = GetBuiltinName(HEXAD_AST_LIST(call, funcname));
  if (const std::optional<Aggregate::Kind> kind = FindAggregate(name)) return BindAggregate(*kind, call);

  const std::optional<int32_t> index = FindFunction(name);
  if (!index || GetFunction(*index).IsKeyword()) RejectFeature(fmt::format("function {}", name));
  if (call.agg_star != 0 || call.agg_distinct != 0) {
    throw Error(sql_state::kWrongObjectType, "{} is not an aggregate function", name);
  }
  const Function& function = GetFunction(*index);
  const size_t argument_count = function.argument_type ? 1 : 0;
  if (call.n_args == 2 && (name == "current_setting" || name == "pg_terminate_backend")) {
    RejectFeature(fmt::format("function {} with two arguments", name));
  }
  if (call.n_args != argument_count) {
    throw Error(sql_state::kUndefinedFunction, "function {} takes {} arguments, not {}", name, argument_count,
                call.n_args);
  }
  if (!function.argument_type) return MakeExpression(kFunction, {function.result_type}, *index);
  Expression argument = BindExpression(*call.args[0]);
  // Like any missing feature, this must be found before an earlier statement of the query commits.
  if (const auto* text = std::get_if<std::string>(&argument.value); text != nullptr && name == "current_setting") {
    RejectUnsupportedSetting(*text);
  }
  // The assignment cast would round a fraction to the process id of another session.
  if (function.argument_type == TypeId::kInt4 && argument.type.id != TypeId::kUnknown && !IsInteger(argument.type.id)) {
    throw Error(sql_state::kUndefinedFunction, "function {}({}) does not exist", name,
                FormatTypeName({argument.type.id}));
  }
  return MakeExpression(kFunction, {function.result_type}, *index,
                        CoerceArgument(std::move(argument), *function.argument_type, name));
}

Expression Binder::BindAggregate(Aggregate::Kind kind, const ast::FunctionCall& call) {
  const std::string_view name = GetBuiltinName(HEXAD_AST_LIST(call, funcname));
  Aggregate aggregate{.kind = kind, .is_distinct = call.agg_distinct != 0};
  std::vector<Aggregate>* const aggregates = std::exchange(aggregates_, nullptr);
  if (kind == Aggregate::Kind::kCount && call.agg_star != 0) {
    aggregate.argument = MakeConstant(TypeId::kBoolean, int64_t{1});
  } else if (call.n_args == 1) {
    aggregate.argument = BindExpression(*call.args[0]);
  } else if (kind == Aggregate::Kind::kCount && call.n_args == 0) {
    throw Error(sql_state::kWrongObjectType, "count without an argument must be written as count(*)");
  } else {
    throw Error(sql_state::kUndefinedFunction, "function {} takes one argument", name);
  }
  aggregates_ = aggregates;

  if (kind == Aggregate::Kind::kSum && aggregate.argument.type.id == TypeId::kUnknown) {
    throw Error(sql_state::kAmbiguousFunction, "function sum(unknown) is not unique");
  }
  aggregate.argument = ResolveUnknown(std::move(aggregate.argument));
  RejectFeatureIf(kind == Aggregate::Kind::kSum && IsFloat(aggregate.argument.type.id), "the sum of a float");
  const std::optional<TypeId> type = FindAggregateType(kind, aggregate.argument.type.id);
  if (!type) {
    throw Error(sql_state::kUndefinedFunction, "function {}({}) does not exist", name,
                FormatTypeName({aggregate.argument.type.id}));
  }
  if (aggregates == nullptr) throw Error(sql_state::kGroupingError, "aggregate function {} is not allowed here", name);
  aggregate.result_type = *type;

  const bool can_share = shares_volatile_aggregates_ || !CallsVolatileFunction(aggregate.argument);
  const auto duplicate = std::ranges::find_if(*aggregates, [&](const Aggregate& other) {
    return can_share && other.kind == aggregate.kind && other.is_distinct == aggregate.is_distinct &&
           AreExpressionsEqual(other.argument, aggregate.argument);
  });
  const size_t index = duplicate - aggregates->begin();
  if (index == kMaxResultColumns) {
    throw Error(sql_state::kStatementTooComplex, "statement exceeds the limit of {} aggregates", kMaxResultColumns);
  }
  if (index == aggregates->size()) aggregates->push_back(std::move(aggregate));
  return MakeExpression(kAggregate, {*type}, index);
}

Expression Binder::BindValueFunction(const ast::ValueFunction& function) {
  const int32_t index = *FindFunction(absl::AsciiStrToUpper(std::string(GetValueFunctionKeyword(function))));
  Type type{GetFunction(index).keyword_type};
  if (function.typmod >= 0) type = MakeType(type.id, std::array{int64_t{function.typmod}});
  return Coerce(MakeExpression(kFunction, {GetFunction(index).result_type}, index), type, CastContext::kExplicit);
}

}  // namespace hexad::sql
