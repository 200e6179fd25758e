// The part of Binder that resolves functions and aggregates.
#include <algorithm>
#include <array>

#include "absl/strings/ascii.h"
#include "sql/binder/query_binder.h"
#include "sql/expression/coercion.h"
#include "sql/functions/legacy_regex.h"
#include "sql/functions/registry.h"
#include "sql/limits.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

bool IsAggregateName(std::string_view name) {
  const std::span<const int32_t> overloads = ListOverloads(name);
  return !overloads.empty() && GetFunction(overloads.front()).aggregate != nullptr;
}

std::string_view GetFunctionName(const ast::FunctionCall& call) {
  RejectFeatureIf(call.agg_within_group != 0, "WITHIN GROUP");
  const ast::List names = HEXAD_AST_LIST(call, funcname);
  // The functions of this schema are those whose names start with an underscore.
  const bool is_internal =
      names.size() == 2 && GetNames(names)[0] == "information_schema" && GetNames(names)[1].starts_with('_');
  const std::string_view name = GetBuiltinName(is_internal ? names.last(1) : names);
  const auto accepts_array = [&call](int32_t index) {
    return GetFunction(index).is_variadic && GetFunction(index).argument_types.size() == call.n_args;
  };
  RejectFeatureIf(call.func_variadic != 0 && std::ranges::none_of(ListOverloads(name), accepts_array),
                  "VARIADIC in this position");
  return name;
}

// PostgreSQL prints the trailing arguments of some functions as VARIADIC ARRAY[...].
void ExpandVariadicArray(std::vector<Expression>& arguments) {
  Expression array = std::move(arguments.back());
  RejectFeatureIf(array.kind != kFunction || GetFunction(array.detail).name != "ARRAY",
                  "VARIADIC with anything but a non-empty ARRAY[...]");
  arguments.pop_back();
  std::ranges::move(array.operands, std::back_inserter(arguments));
}

bool IsVolatileAggregate(const Aggregate& aggregate) {
  return CallsVolatileFunction(aggregate.call) || (aggregate.filter && CallsVolatileFunction(*aggregate.filter));
}

// Whether `argument` is `expression`, or an implicit conversion of it, which for a leaf may have left no node.
bool IsEqualBeforeCoercion(const Expression& argument, const Expression& expression) {
  if (AreExpressionsEqual(argument, expression)) return true;
  if (argument.kind == kCast) {
    return CastContext{argument.detail} == CastContext::kImplicit &&
           AreExpressionsEqual(argument.operands[0], expression);
  }
  return argument.kind != kConstant && argument.operands.empty() && argument.kind == expression.kind &&
         argument.detail == expression.detail;
}

// Puts the arguments in the order of `names`.
std::vector<Expression> BindNamedArguments(Binder& binder, const ast::FunctionCall& call,
                                           std::span<const std::string_view> names) {
  std::vector<Expression> operands(std::max(names.size(), call.n_args), MakeConstant(TypeId::kInt4, int64_t{0}));
  std::vector<bool> are_given(operands.size());
  bool has_named_argument = false;
  for (size_t index = 0; index < call.n_args; ++index) {
    const ast::Node* node = call.args[index];
    size_t position = index;
    if (node->node_case == HEXAD_AST_KIND(NAMED_ARG_EXPR)) {
      has_named_argument = true;
      position = std::ranges::find(names, std::string_view(node->named_arg_expr->name)) - names.begin();
      if (position == names.size())
        throw Error(sql_state::kUndefinedFunction, R"(function has no argument "{}")", node->named_arg_expr->name);
      node = node->named_arg_expr->arg;
    } else if (has_named_argument) {
      throw Error(sql_state::kSyntaxError, "positional argument cannot follow named argument");
    }
    if (are_given[position])
      throw Error(sql_state::kSyntaxError, R"(argument "{}" is given more than once)", names[position]);
    are_given[position] = true;
    operands[position] = binder.BindExpression(*node);
  }
  return operands;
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
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_USER:
      return "user";
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_ROLE:
      return "current_role";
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

Expression Binder::MakeCall(std::string_view name, std::vector<Expression> operands) {
  std::vector<TypeId> types;
  types.reserve(operands.size());
  for (const Expression& operand : operands) types.push_back(operand.type.id);
  const bool is_operator = !absl::ascii_isalpha(name.front()) && name.front() != '_';
  const std::string_view noun = is_operator ? "operator" : "function";
  if (ListOverloads(name).empty()) RejectFeature(fmt::format("{} {}", noun, name));
  const std::optional<Overload> overload = ResolveOverload(name, types);
  if (!overload) throw Error(sql_state::kUndefinedFunction, "{} {} does not exist", noun, FormatSignature(name, types));
  const Function& function = GetFunction(overload->index);
  if (!function.IsSupported()) RejectFeature(fmt::format("{} {}", noun, FormatSignature(name, types)));
  Expression call = MakeExpression(kFunction, {overload->result_type}, overload->index);
  call.operands = std::move(operands);
  for (size_t index = 0; index < types.size(); ++index) {
    if (types[index] == overload->argument_types[index]) continue;
    call.operands[index] = Coerce(std::move(call.operands[index]), {overload->argument_types[index]},
                                  function.uses_assignment_casts ? CastContext::kAssignment : CastContext::kImplicit);
  }
  if (function.volatility == Volatility::kVolatile && query_binder_ != nullptr) query_binder_->RecordSideEffect();
  if (function.check_constants != nullptr) function.check_constants(call);
  if (accepts_legacy_syntax_) UseLegacyRulesForInvalidRegex(call);
  return call;
}

Expression Binder::BindFunctionCall(const ast::FunctionCall& call) {
  const std::string_view name = GetFunctionName(call);
  if (call.over != nullptr) {
    if (query_binder_ == nullptr) throw Error(kWindowingError, "window function {} is not allowed here", name);
    return query_binder_->BindWindowCall(name, call);
  }
  if (IsAggregateName(name)) return BindAggregate(name, call);
  Expression result = BindScalarCall(name, call);
  if (!IsSetFunction(result)) return result;
  RejectFeatureIf(query_binder_ == nullptr, "a set-returning function in this position");
  RejectFeatureIf(ListResultColumns(result).size() > 1, "a function that returns a row, outside FROM,");
  return query_binder_->AddSetFunction(std::move(result));
}

std::vector<Expression> Binder::BindFunctionInFrom(const ast::Node& node) {
  if (node.node_case != HEXAD_AST_KIND(FUNC_CALL)) return MakeList(ResolveUnknown(BindExpression(node)));
  const ast::FunctionCall& call = *node.func_call;
  const std::string_view name = GetFunctionName(call);
  if (call.over != nullptr || IsAggregateName(name)) return MakeList(BindExpression(node));
  if (name != "unnest" || call.n_args <= 1) return MakeList(BindScalarCall(name, call));
  std::vector<Expression> calls = BindList(HEXAD_AST_LIST(call, args));
  for (Expression& array : calls) array = MakeCall(name, MakeList(std::move(array)));
  return calls;
}

Expression Binder::BindFieldOfCall(const ast::Node& node, std::string_view field) {
  RejectFeatureIf(node.node_case != HEXAD_AST_KIND(FUNC_CALL) || query_binder_ == nullptr,
                  "a field of a composite value");
  Expression call = std::move(BindFunctionInFrom(node).front());
  const std::vector<ResultColumn> columns = ListResultColumns(call);
  const auto column = std::ranges::find(columns, field, &ResultColumn::name);
  if (column == columns.end() || columns.size() == 1) {
    throw Error(sql_state::kUndefinedColumn, R"(the function's result has no field "{}")", field);
  }
  const Slot first_slot = query_binder_->AddSetFunction(std::move(call)).detail;
  return MakeExpression(kComputedColumn, column->type, first_slot + (column - columns.begin()));
}

std::vector<Expression> Binder::BindArguments(std::string_view name, const ast::FunctionCall& call) {
  static constexpr auto kRowConsumers = std::to_array<std::string_view>(
      {"count", "to_json", "to_jsonb", "json_agg", "jsonb_agg", "json_object_agg", "jsonb_object_agg",
       "json_build_array", "jsonb_build_array", "json_build_object", "jsonb_build_object"});
  const bool accepts_rows = call.agg_distinct == 0 && std::ranges::count(kRowConsumers, name) > 0;
  std::vector<Expression> arguments;
  for (const ast::Node* node : HEXAD_AST_LIST(call, args)) {
    std::optional<Expression> row = accepts_rows ? BindRowAsJson(*node) : std::nullopt;
    // count needs only the marker.
    arguments.push_back(!row ? BindExpression(*node) : std::move(name == "count" ? row->operands[0] : *row));
  }
  if (call.func_variadic != 0) ExpandVariadicArray(arguments);
  return arguments;
}

Expression Binder::BindScalarCall(std::string_view name, const ast::FunctionCall& call) {
  const bool is_aggregate_syntax =
      call.agg_star != 0 || call.agg_distinct != 0 || call.agg_filter != nullptr || call.n_agg_order > 0;
  if (name == "row_to_json" && call.n_args == 1 && !is_aggregate_syntax) {
    if (std::optional<Expression> row = BindRowAsJson(*call.args[0]))
      return MakeCall("to_json", MakeList(std::move(*row)));
  }
  const std::optional<TypeId> cast_type =
      call.n_args == 1 && ListOverloads(name).empty() ? FindTypeByName(name) : std::nullopt;
  if (!cast_type && (!(absl::ascii_islower(name.front()) || name.front() == '_') || ListOverloads(name).empty())) {
    RejectFeature(fmt::format("function {}", name));
  }
  if (is_aggregate_syntax) {
    throw Error(sql_state::kWrongObjectType, "{} is not an aggregate function", name);
  }
  if (cast_type) return CastExplicitly(BindExpression(*call.args[0]), {*cast_type});
  const std::vector<std::string_view>& argument_names = GetFunction(ListOverloads(name).front()).argument_names;
  Expression result = MakeCall(
      name, argument_names.empty() ? BindArguments(name, call) : BindNamedArguments(*this, call, argument_names));
  if (GetFunction(result.detail).is_window_function) {
    throw Error(sql_state::kWrongObjectType, "window function {} requires an OVER clause", name);
  }
  return result;
}

Expression Binder::BindAggregate(std::string_view name, const ast::FunctionCall& call) {
  if (name == "count" && call.n_args == 0 && call.agg_star == 0) {
    throw Error(sql_state::kWrongObjectType, "count without an argument must be written as count(*)");
  }
  const ClauseRules rules = std::exchange(scope_->rules, {});
  std::vector<Aggregate>* const aggregates = rules.aggregates;
  std::vector<Expression> arguments = BindArguments(name, call);
  Aggregate aggregate{.is_distinct = call.agg_distinct != 0, .filter = BindCondition(call.agg_filter, "FILTER")};
  aggregate.call = MakeCall(name, std::move(arguments));
  if (call.n_agg_order > kMaxResultColumns) {
    throw Error(sql_state::kTooManyColumns, "ORDER BY of an aggregate can have at most {} entries", kMaxResultColumns);
  }
  for (const ast::Node* node : HEXAD_AST_LIST(call, agg_order)) {
    const SortKey& key =
        aggregate.order.emplace_back(MakeSortKey(BindExpression(*node->sort_by->node), *node->sort_by));
    const auto is_key = [&key](const Expression& operand) { return IsEqualBeforeCoercion(operand, key.expression); };
    if (aggregate.is_distinct && std::ranges::none_of(aggregate.call.operands, is_key)) {
      throw Error(sql_state::kInvalidColumnReference,
                  "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
  }
  for (size_t index = 0; aggregate.is_distinct && index < aggregate.call.operands.size(); ++index) {
    const Expression& operand = aggregate.call.operands[index];
    CheckComparable(operand.type);
    // PostgreSQL finds the distinct values by sorting them.
    if (GetFunction(aggregate.call.detail).aggregate->is_order_sensitive)
      aggregate.order.push_back({CopyExpression(operand)});
  }
  scope_->rules = rules;
  bool has_column = false;
  bool has_outer_column = false;
  VisitAggregateInputs(aggregate, [&](const Expression& input) {
    has_column |= ContainsKind(input, kColumn);
    has_outer_column |= ContainsKind(input, kOuterColumn);
  });
  RejectFeatureIf(has_outer_column && !has_column, "an aggregate of an outer query inside a subquery");
  if (aggregates == nullptr) throw Error(sql_state::kGroupingError, "aggregate function {} is not allowed here", name);

  const Type type = aggregate.call.type;
  const bool can_share = scope_->shares_volatile_aggregates || !IsVolatileAggregate(aggregate);
  const auto duplicate = std::ranges::find_if(
      *aggregates, [&](const Aggregate& other) { return can_share && AreAggregatesEqual(other, aggregate); });
  const size_t index = duplicate - aggregates->begin();
  if (index == kMaxResultColumns) {
    throw Error(sql_state::kStatementTooComplex, "statement exceeds the limit of {} aggregates", kMaxResultColumns);
  }
  if (index == aggregates->size()) aggregates->push_back(std::move(aggregate));
  return MakeExpression(kAggregate, type, index);
}

Expression Binder::BindExtreme(const PgQuery__MinMaxExpr& expression) {
  const std::string_view name = expression.op == PG_QUERY__MIN_MAX_OP__IS_GREATEST ? "GREATEST" : "LEAST";
  std::vector<Expression> operands = BindList(HEXAD_AST_LIST(expression, args));
  const Type type = UnifyTypes(operands, name);
  CheckComparable(type);
  Expression call = MakeCall(name, std::move(operands));
  call.type = type;
  return call;
}

Expression Binder::BindBooleanTest(const PgQuery__BooleanTest& test) {
  const std::string name = FormatEnumerator(pg_query__bool_test_type__descriptor, test.booltesttype, "");
  return MakeCall(name, MakeList(*BindCondition(test.arg, name)));
}

Expression Binder::BindValueFunction(const ast::ValueFunction& function) {
  Expression call = MakeCall(absl::AsciiStrToUpper(std::string(GetValueFunctionKeyword(function))), {});
  Type type{GetFunction(call.detail).keyword_type};
  if (function.typmod >= 0) type = MakeType(type.id, std::array{int64_t{function.typmod}});
  return Coerce(std::move(call), type, CastContext::kExplicit);
}

}  // namespace hexad::sql
