#include "group_schedule.h"

#include "runtime/check.h"

namespace hexad::bench {

GroupSchedule::GroupSchedule(const TableWorkload& workload, Progress& progress, State& state, size_t thread_index,
                             size_t thread_count, uint64_t seed)
    : workload_(workload), progress_(progress), state_(state), random_(SplitMix(seed + thread_index)()) {
  for (uint64_t lane = thread_index; lane < kLaneCount; lane += thread_count) lanes_.push_back(lane);
}

Operation GroupSchedule::CreateOperation() {
  const bool is_read = workload_.GetRowChangeCount() == 0;
  const uint64_t number = is_read ? random_() % progress_.group_count : TakeNumber();
  const Group group = progress_.GetGroup(number);
  const uint64_t id = is_read ? read_count_++ : group.index;
  const RunningTransaction& transaction = running_transactions_[id] = {number, workload_.ListCalls(group)};
  return {.row_count = is_read ? 1 : workload_.GetRowChangeCount(),
          .statement_count = static_cast<uint32_t>(transaction.calls.size()),
          .id = id};
}

uint64_t GroupSchedule::TakeNumber() {
  if (!state_.refused_numbers.empty()) {
    const uint64_t number = state_.refused_numbers.front();
    state_.refused_numbers.pop_front();
    return number;
  }
  // A lane stops at a group whose previous transaction is still running.
  for (size_t attempt = 0; attempt < lanes_.size(); ++attempt) {
    uint64_t& number = progress_.next_numbers[lanes_[next_lane_index_++ % lanes_.size()]];
    if (!running_transactions_.contains(progress_.GetGroup(number).index)) {
      return std::exchange(number, number + kLaneCount);
    }
  }
  HEXAD_CHECK(false, "every lane waits for a transaction of its previous generation; load more --groups");
}

const StatementDefinition& GroupSchedule::GetDefinition(const Operation& operation, uint32_t index) const {
  return GetDefinitions()[running_transactions_.at(operation.id).calls[index].statement];
}

void GroupSchedule::BindParameters(const Operation& operation, uint32_t index, BoundStatement& statement) {
  BindFields(running_transactions_.at(operation.id).calls[index].parameters, statement);
}

bool GroupSchedule::IsResultExpected(const Operation& operation, uint32_t index, const PGresult& result) const {
  return HasFields(result, running_transactions_.at(operation.id).calls[index].expected_fields);
}

void GroupSchedule::RecordOutcome(const Operation& operation, Outcome outcome) {
  const uint64_t number = running_transactions_.extract(operation.id).mapped().number;
  if (workload_.GetRowChangeCount() == 0) return;
  if (outcome == Outcome::kRefused) state_.refused_numbers.push_back(number);
  if (outcome == Outcome::kUnknown) ++state_.unknown_count;
}

bool HasFields(const PGresult& result, const Fields& expected_fields) {
  const int column_count = PQnfields(&result);
  if (int64_t{PQntuples(&result)} * column_count != std::ssize(expected_fields)) return false;
  for (int index = 0; index < std::ssize(expected_fields); ++index) {
    const auto [row, column] = std::div(index, column_count);
    const std::string_view value(PQgetvalue(&result, row, column), PQgetlength(&result, row, column));
    if (value != expected_fields[index].bytes) return false;
  }
  return true;
}

void BindFields(const Fields& parameters, BoundStatement& statement) {
  for (const Field& parameter : parameters) {
    statement.values.at(statement.parameter_count) = parameter.bytes.data();
    statement.sizes.at(statement.parameter_count++) = static_cast<int>(parameter.bytes.size());
  }
}

}  // namespace hexad::bench
