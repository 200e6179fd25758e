#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "sql/executor/key_buffer.h"
#include "sql/executor/query_memory.h"
#include "sql/functions/registry.h"
#include "sql/statements/row_buffer.h"

namespace hexad::sql {

// Computes one aggregate call for groups that are numbered from 0. Its session's fiber owns it.
class Aggregator {
 public:
  Aggregator(const Aggregate& aggregate, ExecutionContext& context, QueryMemory& memory);
  Aggregator(const Aggregator&) = delete;
  Aggregator& operator=(const Aggregator&) = delete;
  ~Aggregator() { memory_.RemoveBytes(value_bytes_); }

  void AddGroup() { states_.emplace_back(); }

  void AddRow(std::span<const Value> row, uint32_t group) {
    if (!IsSatisfied(aggregate_.filter, row, context_)) return;
    const Value** value = values_.data();
    for (const Expression& operand : aggregate_.call.operands) {
      *value = &EvaluateExpression(operand, row, context_);
      if (IsNull(**value++) && function_.is_strict) return;
    }
    if (aggregate_.is_distinct && !AreArgumentsNew(group)) return;
    aggregate_.order.empty() ? UpdateState(states_[group]) : AddRowToSort(row, group);
  }

  // Adds the rows that `other` has for `other_group`. The aggregate does not depend on their order, and has no
  // DISTINCT.
  void MergeGroup(const Aggregator& other, uint32_t other_group, uint32_t group);

  // Precedes GetResult. Without ORDER BY in the call, more rows may follow.
  void FinishInput();
  [[nodiscard]] Value GetResult(uint32_t group) const {
    return function_.aggregate->get_result({context_, aggregate_.call, {}}, states_[group]);
  }
  // Discards all groups.
  void Reset();

 private:
  void UpdateState(AggregateState& state) {
    const size_t old_bytes = GetAllocatedBytes(state.value);
    ++state.row_count;
    function_.aggregate->add_row({context_, aggregate_.call, values_}, state);
    if (const size_t new_bytes = GetAllocatedBytes(state.value); new_bytes > old_bytes)
      ChargeValue(new_bytes - old_bytes);
  }
  static size_t GetAllocatedBytes(const Value& value) {
    if (const auto* bytes = std::get_if<std::string>(&value)) return bytes->capacity();
    return std::holds_alternative<WideNumeric>(value) ? kMaxNumericDigits : 0;
  }
  void ChargeValue(size_t byte_count);
  bool AreArgumentsNew(uint32_t group);
  void AddRowToSort(std::span<const Value> row, uint32_t group);

  const Aggregate& aggregate_;
  const Function& function_;
  ExecutionContext& context_;
  QueryMemory& memory_;
  absl::InlinedVector<const Value*, 2> values_;
  std::pmr::vector<AggregateState> states_;
  // What the values of `states_` have allocated.
  size_t value_bytes_ = 0;
  // Each key is a group's number and the arguments.
  KeyTable seen_arguments_;
  std::optional<Sorter> sorter_;
  KeyBuffer key_{memory_};
  std::string payload_;
};

}  // namespace hexad::sql
