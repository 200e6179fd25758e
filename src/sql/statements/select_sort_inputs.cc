// Divides the expressions of a SELECT between the stages before and after its sort, as PostgreSQL does: a volatile
// output is evaluated after the sort, for the rows that OFFSET and LIMIT read, unless the sort or DISTINCT needs its
// value.
#include <algorithm>
#include <utility>

#include "sql/statements/select_query.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

bool IsRowValue(const Expression& expression) { return expression.kind == kColumn || expression.kind == kAggregate; }

// Returns the size of `inputs` if none equals `expression`.
size_t FindInput(const Expression& expression, std::span<const Expression> inputs) {
  const auto is_equal = [&expression](const Expression& input) { return AreExpressionsEqual(input, expression); };
  return std::ranges::find_if(inputs, is_equal) - inputs.begin();
}

// Replaces `expression` by a reference to the input at `index`. It becomes that input if `index` is the next one.
void ReplaceByInput(Expression& expression, size_t index, std::vector<Expression>& inputs) {
  Expression original = std::exchange(expression, MakeExpression(kColumn, expression.type, index));
  if (index == inputs.size()) inputs.push_back(std::move(original));
}

// Makes an output that is evaluated after the sort take its columns, and the parts that the sort has, from the inputs.
void BindToInputs(Expression& expression, std::vector<Expression>& inputs) {
  if (expression.kind == kConstant) return;
  const size_t index = FindInput(expression, inputs);
  if (index < inputs.size() || IsRowValue(expression)) return ReplaceByInput(expression, index, inputs);
  for (Expression& operand : expression.operands) BindToInputs(operand, inputs);
}

}  // namespace

void PlanSortInputs(SelectQuery& query, std::span<const std::optional<size_t>> key_outputs) {
  if (query.sort_keys.empty() && !query.is_distinct) return;
  if (std::ranges::none_of(query.outputs, CallsVolatileFunction) &&
      std::ranges::none_of(query.sort_keys, CallsVolatileFunction, &SortKey::expression)) {
    return;
  }
  std::vector<Expression>& inputs = query.sort_inputs;
  std::vector<Expression*> postponed_outputs;
  for (size_t index = 0; index < query.outputs.size(); ++index) {
    Expression& output = query.outputs[index];
    const bool is_key = std::ranges::find(key_outputs, index) != key_outputs.end();
    if (is_key || query.is_distinct || !CallsVolatileFunction(output)) {
      ReplaceByInput(output, inputs.size(), inputs);
    } else {
      postponed_outputs.push_back(&output);
    }
  }
  for (size_t index = 0; index < query.sort_keys.size(); ++index) {
    Expression& key = query.sort_keys[index].expression;
    if (const std::optional<size_t> output_index = key_outputs[index]) {
      key = query.outputs[*output_index];
    } else {
      ReplaceByInput(key, FindInput(key, inputs), inputs);
    }
  }
  for (Expression* output : postponed_outputs) BindToInputs(*output, inputs);
}

}  // namespace hexad::sql
