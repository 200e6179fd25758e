#pragma once

#include <exception>

#include "sql/access/speculation.h"
#include "sql/executor/execution.h"

namespace hexad::sql {

// Reads an operator whose rows each lead to lookups. While those would miss the cache, it reads a batch of rows ahead
// and loads all their pages together, so that the rounds of reads follow the depth of the plan and not its rows.
// Results must not depend on the cache, so it never reads ahead of a node with side effects, and defers an error until
// its row is reached.
class BatchReader {
 public:
  // `index_count` is that of the indexes that each row's lookups also change.
  BatchReader(const Node& node, Execution& execution, size_t index_count = 0)
      : execution_(execution),
        source_(node.CreateOperator(execution)),
        slots_(node.output_slots.GetSlots()),
        max_row_count_(GetMaxRequestedRowCount(execution.context, index_count)),
        can_read_ahead_(!node.has_side_effects),
        rows_(execution.memory) {}

  [[nodiscard]] Operator& GetSource() const { return *source_; }

  void Open() {
    rows_.Clear();
    next_row_ = 0;
    is_exhausted_ = false;
    deferred_error_ = nullptr;
    batch_row_count_ = std::min(kFirstBatchRowCount, max_row_count_);
    source_->Open();
  }

  // If `has_lookups`, `request_reads` makes the speculative requests for the row in the slots.
  template <typename Function>
  bool ReadRow(bool has_lookups, const Function& request_reads) {
    if (next_row_ == rows_.GetSize()) {
      if (is_exhausted_) return FinishRows();
      // The slots hold the source's last row, as it expects.
      if (!has_lookups || !can_read_ahead_ || !execution_.context.speculative_reader.ExpectsCacheMisses())
        return source_->ReadRow();
      ReadBatch();
      if (rows_.GetSize() == 0) return FinishRows();
      LoadRequestedPages(execution_.context, [&] {
        for (size_t index = 0; index < rows_.GetSize(); ++index) {
          execution_.DecodeSlots(slots_, rows_[index]);
          request_reads();
        }
      });
    }
    execution_.DecodeSlots(slots_, rows_[next_row_++]);
    return true;
  }

 private:
  // A LIMIT above may need only a few rows, so the batches start small and grow.
  static constexpr size_t kFirstBatchRowCount = 64;
  static constexpr size_t kBatchGrowthFactor = 4;
  static constexpr size_t kMaxBatchBytes = size_t{1} << 20;

  // Whether the values of a row can have caused `error`: a data exception, a subquery with several rows, an unknown
  // name or an unsupported argument, or a value that is too large.
  static bool IsCausedByRow(const Error& error) {
    const std::string_view error_class = std::string_view(error.sql_state).substr(0, 2);
    return error_class == "22" || error_class == "21" || error_class == "42" || error_class == "3F" ||
           error_class == "0A" || error_class == "54";
  }

  [[nodiscard]] bool FinishRows() const {
    if (deferred_error_) std::rethrow_exception(deferred_error_);
    return false;
  }

  bool ReadSourceRowAhead() {
    try {
      return source_->ReadRow();
    } catch (const Error& error) {
      if (!IsCausedByRow(error)) throw;
      deferred_error_ = std::current_exception();
      return false;
    }
  }

  void ReadBatch() {
    rows_.Clear();
    next_row_ = 0;
    for (size_t byte_count = 0; rows_.GetSize() < batch_row_count_ && byte_count < kMaxBatchBytes;) {
      is_exhausted_ = !ReadSourceRowAhead();
      if (is_exhausted_) break;
      const std::string_view row = execution_.EncodeSlots(slots_);
      rows_.Append(row);
      byte_count += row.size();
    }
    batch_row_count_ = std::min(kBatchGrowthFactor * batch_row_count_, max_row_count_);
  }

  Execution& execution_;
  const std::unique_ptr<Operator> source_;
  const std::span<const Slot> slots_;
  const size_t max_row_count_;
  const bool can_read_ahead_;
  size_t batch_row_count_ = 0;
  ByteStringList rows_;
  size_t next_row_ = 0;
  bool is_exhausted_ = false;
  // Follows the last of `rows_`.
  std::exception_ptr deferred_error_;
};

}  // namespace hexad::sql
