#include "sql/access/generated_rows.h"

#include <algorithm>

#include "sql/expression/coercion.h"
#include "sql/row_codec.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

// Whether it has neither a side effect nor an error, so that it may be evaluated early and twice.
bool IsSimple(const Expression& expression) {
  constexpr std::array kSimpleKinds = {kConstant, kColumn, kParameter, kOuterColumn, kComparison, kIn,
                                       kIsNull,   kNot,    kAnd,       kOr,          kAny,        kPlaceholder};
  const bool is_simple_node =
      expression.kind == kCast
          ? expression.type.modifier < 0 && IsRelabeling(expression.operands[0].type.id, expression.type.id)
          : std::ranges::count(kSimpleKinds, expression.kind) > 0;
  return is_simple_node && std::ranges::all_of(expression.operands, IsSimple);
}

void CollectSimpleConditions(const Expression& condition, std::vector<const Expression*>& conditions) {
  if (condition.kind == kAnd) {
    for (const Expression& operand : condition.operands) CollectSimpleConditions(operand, conditions);
  } else if (IsSimple(condition)) {
    conditions.push_back(&condition);
  }
}

}  // namespace

GeneratedRows::GeneratedRows(const Table& table, const std::optional<Expression>& filter, ExecutionContext& context)
    : table_(table), memory_(context) {
  std::vector<const Expression*> conditions;
  if (filter) CollectSimpleConditions(*filter, conditions);
  std::string bytes;
  table.generate_rows(context, [&](const Row& row) {
    for (const Expression* condition : conditions) {
      if (!IsSatisfied(*condition, row, context)) return;
    }
    bytes.clear();
    for (size_t index = 0; index < row.size(); ++index)
      AppendRowColumn(table.columns[index].type.id, row[index], bytes);
    rows_.Append(bytes);
  });
}

bool GeneratedRows::ReadRow(Row& row) {
  if (next_row_index_ == rows_.GetSize()) return false;
  std::string_view bytes = rows_[next_row_index_++];
  row.resize(table_.columns.size());
  for (size_t index = 0; index < row.size(); ++index) ReadRowColumn(table_.columns[index].type.id, bytes, row[index]);
  return true;
}

}  // namespace hexad::sql
