// What INSERT, UPDATE, DELETE and COPY FROM share.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "sql/statements/plan.h"
#include "sql/statements/row_buffer.h"

namespace hexad::sql {

// A write runs to completion before it returns its first row, so a row limit never leaves it half done.
class WritePlan : public Plan {
 public:
  Outcome Execute() final;

 protected:
  WritePlan(std::string_view tag, ExecutionContext& context, const Table& target, OutputList returning);

  // Calls OnRowWritten for each row.
  virtual void WriteRows() = 0;
  void OnRowWritten(std::span<const Value> row);

  [[nodiscard]] ExecutionContext& GetContext() const { return *context_; }
  void SetContext(ExecutionContext& context) { context_ = &context; }
  [[nodiscard]] uint64_t GetRowCount() const { return row_count_; }
  [[nodiscard]] std::span<const Expression> GetReturningList() const { return returning_; }
  [[nodiscard]] size_t GetReturnedRowBytes() const { return GetAllocatedStringBytes(returned_row_); }

 private:
  ExecutionContext* context_;
  std::vector<Expression> returning_;
  uint64_t row_count_ = 0;
  std::unique_ptr<RowBuffer> returned_rows_;
  Row returned_row_;
};

// The indexes of the named columns, or of all columns if `names` is empty. Throws 42703 or 42701.
std::vector<size_t> ResolveColumnList(const Table& table, std::span<const std::string_view> names);
// The default values of the columns that are not in `columns`.
std::vector<Assignment> GetOmittedDefaults(const Table& table, std::span<const size_t> columns,
                                           ExecutionContext& context);

}  // namespace hexad::sql
