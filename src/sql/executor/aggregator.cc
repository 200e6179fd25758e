#include "sql/executor/aggregator.h"

#include "sql/row_codec.h"
#include "sql/types/conversion.h"

namespace hexad::sql {

Aggregator::Aggregator(const Aggregate& aggregate, ExecutionContext& context, QueryMemory& memory)
    : aggregate_(aggregate),
      function_(GetFunction(aggregate.call.detail)),
      context_(context),
      memory_(memory),
      values_(aggregate.call.operands.size()),
      states_(&memory),
      seen_arguments_(memory) {}

void Aggregator::ChargeValue(size_t byte_count) {
  memory_.AddBytes(byte_count);
  value_bytes_ += byte_count;
}

bool Aggregator::AreArgumentsNew(uint32_t group) {
  key_.bytes.clear();
  AppendBigEndian(group, key_.bytes);
  for (size_t index = 0; index < values_.size(); ++index) {
    key_.AppendColumn(aggregate_.call.operands[index].type.id, *values_[index]);
  }
  return seen_arguments_.AddKey(key_.bytes).second;
}

void Aggregator::AddRowToSort(std::span<const Value> row, uint32_t group) {
  payload_.clear();
  AppendBigEndian(group, payload_);
  for (size_t index = 0; index < values_.size(); ++index) {
    AppendRowColumn(aggregate_.call.operands[index].type.id, *values_[index], payload_);
  }
  key_.bytes.clear();
  key_.AppendSortKeys(aggregate_.order, row, context_);
  if (!sorter_) sorter_.emplace(context_, std::nullopt);
  sorter_->AddEntry(key_.bytes, payload_);
}

// The value of such an aggregate is a sum or an extreme, and so can stand for its rows.
void Aggregator::MergeGroup(const Aggregator& other, uint32_t other_group, uint32_t group) {
  const AggregateState& part = other.states_[other_group];
  AggregateState& state = states_[group];
  const int64_t row_count = state.row_count + part.row_count;
  if (!IsNull(part.value)) {
    values_[0] = &part.value;
    UpdateState(state);
  }
  state.integer_sum += part.integer_sum;
  state.row_count = row_count;
}

void Aggregator::FinishInput() {
  if (!sorter_) return;
  sorter_->SortEntries();
  Row arguments(values_.size());
  while (std::optional<std::string_view> payload = sorter_->ReadPayload()) {
    const auto group = LoadBigEndian<uint32_t>(*payload);
    payload->remove_prefix(sizeof(group));
    for (size_t index = 0; index < values_.size(); ++index) {
      ReadRowColumn(aggregate_.call.operands[index].type.id, *payload, arguments[index]);
      values_[index] = &arguments[index];
    }
    UpdateState(states_[group]);
  }
  sorter_.reset();
}

void Aggregator::Reset() {
  states_.clear();
  memory_.RemoveBytes(std::exchange(value_bytes_, 0));
  seen_arguments_.Clear();
  sorter_.reset();
}

}  // namespace hexad::sql
