#include "sql/statements/write_plan.h"

#include <algorithm>
#include <numeric>

#include "absl/cleanup/cleanup.h"

namespace hexad::sql {

WritePlan::WritePlan(std::string_view tag, ExecutionContext& context, const Table& target, OutputList returning)
    : Plan(StatementClass::kWrite, tag, /*has_row_count=*/true),
      context_(&context),
      returning_(std::move(returning.expressions)),
      returned_row_(returning_.size()) {
  table = &target;
  returns_rows = !returning_.empty();
  result_columns = std::move(returning.columns);
  for (Expression& expression : returning_) FoldConstants(expression, context);
}

Outcome WritePlan::Execute() {
  row_count_ = 0;
  if (returns_rows) returned_rows_ = std::make_unique<RowBuffer>(result_columns, *context_, "RETURNING");
  // A prepared statement that has failed must not keep its rows, or their share of the work memory.
  const absl::Cleanup discard_rows = [this] { returned_rows_.reset(); };
  WriteRows();
  return {.row_count = row_count_, .rows = std::move(returned_rows_)};
}

void WritePlan::OnRowWritten(std::span<const Value> row) {
  if (row_count_++ > 0) context_->transaction.CheckForInterrupt();
  if (!returns_rows) return;
  ProjectRow(returning_, row, *context_, returned_row_);
  returned_rows_->AddRow(returned_row_);
}

std::vector<size_t> ResolveColumnList(const Table& table, std::span<const std::string_view> names) {
  std::vector<size_t> columns(names.empty() ? table.columns.size() : 0);
  std::iota(columns.begin(), columns.end(), 0);
  for (const std::string_view name : names) {
    const size_t column = table.GetColumnIndex(name);
    if (std::ranges::find(columns, column) != columns.end()) {
      throw Error(sql_state::kDuplicateColumn, R"(column "{}" specified more than once)", name);
    }
    columns.push_back(column);
  }
  return columns;
}

std::vector<Assignment> GetOmittedDefaults(const Table& table, std::span<const size_t> columns,
                                           ExecutionContext& context) {
  std::vector<Assignment> defaults;
  for (size_t column = 0; column < table.columns.size(); ++column) {
    if (std::ranges::find(columns, column) != columns.end()) continue;
    defaults.push_back({column, GetDefaultValue(table.columns[column])});
    FoldConstants(defaults.back().value, context);
  }
  return defaults;
}

}  // namespace hexad::sql
