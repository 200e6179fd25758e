// Which group each transaction uses, and in which generation that is.
//
// The groups are divided into lanes. A lane's transactions are numbered, and visit its groups in turn, so the count of
// each lane's transactions determines every generation, and a later run can continue from those counts.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "table_workload.h"

namespace hexad::bench {

inline constexpr uint64_t kLaneCount = 64;

struct Progress {
  // Transaction `number` belongs to lane `number % kLaneCount`.
  [[nodiscard]] Group GetGroup(uint64_t number) const {
    return {number % group_count, static_cast<int64_t>(number / group_count)};
  }

  // A multiple of kLaneCount.
  uint64_t group_count = 0;
  // Each lane's next transaction.
  std::array<uint64_t, kLaneCount> next_numbers{};
};

// Runs the lanes of one load thread. That thread owns it.
class GroupSchedule final : public Workload {
 public:
  // Outlives the schedule.
  struct State {
    // The transactions that must be repeated.
    std::deque<uint64_t> refused_numbers;
    uint64_t unknown_count = 0;
  };

  // Changes only its own lanes of `progress`.
  GroupSchedule(const TableWorkload& workload, Progress& progress, State& state, size_t thread_index,
                size_t thread_count, uint64_t seed);

  [[nodiscard]] std::span<const StatementDefinition> GetDefinitions() const override {
    return workload_.GetDefinitions();
  }
  Operation CreateOperation() override;
  [[nodiscard]] const StatementDefinition& GetDefinition(const Operation& operation, uint32_t index) const override;
  void BindParameters(const Operation& operation, uint32_t index, BoundStatement& statement) override;
  [[nodiscard]] bool IsResultExpected(const Operation& operation, uint32_t index,
                                      const PGresult& result) const override;
  void RecordOutcome(const Operation& operation, Outcome outcome) override;

 private:
  struct RunningTransaction {
    uint64_t number = 0;
    Calls calls;
  };

  uint64_t TakeNumber();

  const TableWorkload& workload_;
  Progress& progress_;
  State& state_;
  std::vector<uint64_t> lanes_;
  size_t next_lane_index_ = 0;
  SplitMix random_;
  // By Operation::id, which for a write is its group's index.
  absl::flat_hash_map<uint64_t, RunningTransaction> running_transactions_;
  uint64_t read_count_ = 0;
};

// Whether the rows of `result`, which is in the binary format, consist of `expected_fields`.
bool HasFields(const PGresult& result, const Fields& expected_fields);
void BindFields(const Fields& parameters, BoundStatement& statement);

}  // namespace hexad::bench
