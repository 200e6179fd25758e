#pragma once

#include <libpq-fe.h>

#include <array>
#include <cstdint>
#include <deque>
#include <span>
#include <string_view>

#include "absl/container/inlined_vector.h"
#include "runtime/clock.h"
#include "tools/bench/ledger.h"

namespace hexad::bench {

struct StatementDefinition {
  const char* name;
  const char* query;
  std::span<const unsigned> parameter_types;
  std::string_view expected_tag;
};

// A prepared statement with binary parameters. Not copyable: `values` points into `buffer`.
struct BoundStatement {
  static constexpr size_t kMaxParameterCount = 7;

  BoundStatement() = default;
  BoundStatement(const BoundStatement&) = delete;
  BoundStatement& operator=(const BoundStatement&) = delete;

  void AddInteger(int64_t value, size_t byte_count = sizeof(int64_t));
  void AddBytes(std::span<const char> bytes);

  size_t parameter_count = 0;
  std::array<const char*, kMaxParameterCount> values;
  std::array<int, kMaxParameterCount> sizes;
  std::array<char, sizeof(Entry) + 2 * sizeof(int64_t)> buffer;
  size_t used_bytes = 0;
};

// One transaction.
struct Operation {
  TimePoint scheduled_time;
  uint32_t row_count = 0;
  uint32_t statement_count = 0;
  bool is_deletion = false;
  absl::InlinedVector<Transfer, 2> transfers;
  // For a workload that keeps its own description of the operation.
  uint64_t id = 0;
};

enum class Outcome { kAcknowledged, kRefused, kUnknown };

// The transactions of one load thread.
class Workload {
 public:
  virtual ~Workload() = default;

  [[nodiscard]] virtual std::span<const StatementDefinition> GetDefinitions() const = 0;
  // Leaves `scheduled_time` to the caller, who must pass the operation to RecordOutcome later.
  virtual Operation CreateOperation() = 0;
  [[nodiscard]] virtual const StatementDefinition& GetDefinition(const Operation& operation, uint32_t index) const = 0;
  virtual void BindParameters(const Operation& operation, uint32_t index, BoundStatement& statement) = 0;
  // For a statement that has succeeded with its expected tag. The rows are in the binary format.
  [[nodiscard]] virtual bool IsResultExpected(const Operation& /*operation*/, uint32_t /*index*/,
                                              const PGresult& /*result*/) const {
    return true;
  }
  virtual void RecordOutcome(const Operation& operation, Outcome outcome) = 0;
};

// Transfers, and deletions of the oldest acknowledged ones while more than `max_live_entry_count` entries exist.
class WriteWorkload final : public Workload {
 public:
  WriteWorkload(const Ledger& ledger, size_t stream_index, uint64_t max_live_entry_count, StreamRecord& record)
      : ledger_(ledger), stream_index_(stream_index), max_live_entry_count_(max_live_entry_count), record_(record) {}

  [[nodiscard]] std::span<const StatementDefinition> GetDefinitions() const override;
  Operation CreateOperation() override;
  [[nodiscard]] const StatementDefinition& GetDefinition(const Operation& operation, uint32_t index) const override;
  void BindParameters(const Operation& operation, uint32_t index, BoundStatement& statement) override;
  void RecordOutcome(const Operation& operation, Outcome outcome) override;

 private:
  void AddLiveTransfer(uint64_t sequence, const Transfer& transfer);

  const Ledger& ledger_;
  const size_t stream_index_;
  const uint64_t max_live_entry_count_;
  StreamRecord& record_;

  // Only acknowledged transfers are deleted: the entries of any other are the evidence of its outcome.
  std::deque<uint64_t> live_sequences_;
  uint64_t live_entry_count_ = 0;
};

// Reads one account's balance.
class ReadWorkload final : public Workload {
 public:
  ReadWorkload(const Ledger& ledger, uint64_t seed) : ledger_(ledger), random_(seed) {}

  [[nodiscard]] std::span<const StatementDefinition> GetDefinitions() const override;
  Operation CreateOperation() override { return {.row_count = 1, .statement_count = 1}; }
  [[nodiscard]] const StatementDefinition& GetDefinition(const Operation& operation, uint32_t index) const override;
  void BindParameters(const Operation& operation, uint32_t index, BoundStatement& statement) override;
  void RecordOutcome(const Operation& /*operation*/, Outcome /*outcome*/) override {}

 private:
  const Ledger& ledger_;
  SplitMix random_;
};

inline constexpr uint64_t kUnlimitedEntryCount = UINT64_MAX;

}  // namespace hexad::bench
