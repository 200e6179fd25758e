#include "tools/bench/workloads.h"

#include <endian.h>

#include <algorithm>
#include <bit>

namespace hexad::bench {
namespace {

// Two transfers have 11.2 entries on average and 20 at most, which matches the size of the other transactions.
constexpr size_t kTransfersPerDeletion = 2;

// PostgreSQL's type identifiers.
constexpr unsigned kBigint = 20;
constexpr unsigned kInteger = 23;
constexpr unsigned kText = 25;
constexpr std::array kEntryTypes = {kBigint, kBigint, kInteger, kBigint, kBigint, kBigint, kText};
constexpr std::array kAccountTypes = {kBigint, kBigint};

enum WriteStatement { kBegin, kCommit, kUpdate, kInsert, kDelete };

constexpr std::array<StatementDefinition, 5> kWriteDefinitions = {{
    {"b", "BEGIN", {}, "BEGIN"},
    {"c", "COMMIT", {}, "COMMIT"},
    {"u", "UPDATE accounts SET balance = balance + $2 WHERE id = $1", kAccountTypes, "UPDATE 1"},
    {"i", "INSERT INTO entries VALUES ($1, $2, $3, $4, $5, $6, $7)", kEntryTypes, "INSERT 0 1"},
    {"d", "DELETE FROM entries WHERE account_id = $1 AND transfer_id = $2 AND leg = $3",
     std::span(kEntryTypes).first(3), "DELETE 1"},
}};

constexpr StatementDefinition kReadDefinition = {"r", "SELECT balance FROM accounts WHERE id = $1",
                                                 std::span(kAccountTypes).first(1), "SELECT 1"};

struct Step {
  WriteStatement statement;
  const Transfer* transfer = nullptr;
  uint32_t leg = 0;
};

Step FindStep(const Operation& operation, uint32_t index) {
  if (index == 0 || index == operation.statement_count - 1) {
    return {index == 0 ? kBegin : kCommit};
  }
  uint32_t row_index = index - 1;
  const Transfer* transfer = operation.transfers.data();
  if (operation.is_deletion) {
    for (; row_index >= transfer->entry_count; ++transfer) {
      row_index -= transfer->entry_count;
    }
    return {kDelete, transfer, row_index};
  }
  if (row_index < 2 * transfer->update_count) {
    return {row_index % 2 == 0 ? kUpdate : kInsert, transfer, row_index / 2};
  }
  return {kInsert, transfer, row_index - transfer->update_count};
}

}  // namespace

void BoundStatement::AddInteger(int64_t value, size_t byte_count) {
  const auto bytes = std::bit_cast<std::array<char, sizeof(value)>>(htobe64(value));
  AddBytes(std::span(bytes).last(byte_count));
}

void BoundStatement::AddBytes(std::span<const char> bytes) {
  values[parameter_count] = buffer.data() + used_bytes;
  sizes[parameter_count++] = bytes.size();
  std::ranges::copy(bytes, buffer.begin() + used_bytes);
  used_bytes += bytes.size();
}

std::span<const StatementDefinition> WriteWorkload::GetDefinitions() const { return kWriteDefinitions; }

Operation WriteWorkload::CreateOperation() {
  Operation operation{.is_deletion = live_entry_count_ > max_live_entry_count_};
  if (operation.is_deletion) {
    const size_t transfer_count = ledger_.IsBatchStream(stream_index_) ? 1 : kTransfersPerDeletion;
    while (operation.transfers.size() < transfer_count && !live_sequences_.empty()) {
      operation.transfers.push_back(ledger_.GenerateTransfer({stream_index_, live_sequences_.front()}));
      live_sequences_.pop_front();
      operation.row_count += operation.transfers.back().entry_count;
    }
    live_entry_count_ -= operation.row_count;
  } else {
    const Transfer transfer = ledger_.GenerateTransfer({stream_index_, record_.states.size()});
    record_.states.push_back(TransferState::kUnknown);
    operation.transfers.push_back(transfer);
    operation.row_count = transfer.entry_count + transfer.update_count;
  }
  operation.statement_count = operation.row_count + 2;
  return operation;
}

const StatementDefinition& WriteWorkload::GetDefinition(const Operation& operation, uint32_t index) const {
  return kWriteDefinitions[FindStep(operation, index).statement];
}

void WriteWorkload::BindParameters(const Operation& operation, uint32_t index, BoundStatement& statement) {
  const auto [kind, transfer, leg] = FindStep(operation, index);
  if (kind == kUpdate) {
    statement.AddInteger(ledger_.GenerateAccountId(*transfer, leg));
    statement.AddInteger(transfer->GetAmount(leg));
  } else if (kind == kInsert || kind == kDelete) {
    const Entry entry = ledger_.GenerateEntry(*transfer, leg);
    statement.AddInteger(entry.account_id);
    statement.AddInteger(transfer->id);
    statement.AddInteger(leg, sizeof(int32_t));
    if (kind == kInsert) {
      statement.AddInteger(entry.amount);
      statement.AddInteger(entry.reference_high);
      statement.AddInteger(entry.reference_low);
      statement.AddBytes(entry.memo);
    }
  }
}

void WriteWorkload::RecordOutcome(const Operation& operation, Outcome outcome) {
  if (operation.is_deletion && outcome == Outcome::kUnknown) {
    record_.unknown_deletions.emplace_back();
  }
  for (const Transfer& transfer : operation.transfers) {
    const uint64_t sequence = ledger_.FindKey(transfer.id)->sequence;
    TransferState& state = record_.states[sequence];
    if (outcome == (operation.is_deletion ? Outcome::kRefused : Outcome::kAcknowledged)) {
      state = TransferState::kAcknowledged;
      AddLiveTransfer(sequence, transfer);
    } else if (outcome != Outcome::kUnknown) {
      state = operation.is_deletion ? TransferState::kDeleted : TransferState::kRefused;
    } else if (operation.is_deletion) {
      state = TransferState::kMaybeDeleted;
      record_.unknown_deletions.back().push_back(sequence);
    }
  }
}

void WriteWorkload::AddLiveTransfer(uint64_t sequence, const Transfer& transfer) {
  if (max_live_entry_count_ != kUnlimitedEntryCount) {
    live_sequences_.push_back(sequence);
    live_entry_count_ += transfer.entry_count;
  }
}

std::span<const StatementDefinition> ReadWorkload::GetDefinitions() const { return {&kReadDefinition, 1}; }

const StatementDefinition& ReadWorkload::GetDefinition(const Operation& /*operation*/, uint32_t /*index*/) const {
  return kReadDefinition;
}

void ReadWorkload::BindParameters(const Operation& /*operation*/, uint32_t /*index*/, BoundStatement& statement) {
  statement.AddInteger(ledger_.DrawAccountId(random_() % Ledger::kBandCount, random_));
}

}  // namespace hexad::bench
