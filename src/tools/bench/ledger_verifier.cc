#include "tools/bench/ledger_verifier.h"

#include <algorithm>
#include <charconv>
#include <functional>
#include <limits>
#include <utility>

namespace hexad::bench {
namespace {

// No generated column has this value, so a malformed field fails every comparison.
constexpr int64_t kInvalidValue = std::numeric_limits<int64_t>::min();

// Removes the first field of `row`.
int64_t TakeInteger(std::string_view& row) {
  const std::string_view field = row.substr(0, row.find('\t'));
  row.remove_prefix(std::min(field.size() + 1, row.size()));
  int64_t value = kInvalidValue;
  return std::from_chars(field.data(), field.data() + field.size(), value).ptr == field.data() + field.size()
             ? value
             : kInvalidValue;
}

}  // namespace

void LedgerBaseline::AddEntryRow(std::string_view row) {
  ++entry_count;
  entry_checksum += std::hash<std::string_view>()(row);
  TakeInteger(row);
  max_transfer_id = std::max(max_transfer_id, TakeInteger(row));
}

void LedgerBaseline::AddAccountRow(std::string_view row) {
  ++account_count;
  if (const std::optional<size_t> index = FindBalanceIndex(TakeInteger(row))) {
    balances[*index] = TakeInteger(row);
  }
}

std::optional<size_t> LedgerBaseline::FindBalanceIndex(int64_t account_id) const {
  if (account_id < 0 || account_id % range_stride >= range_size) return std::nullopt;
  const size_t index = account_id / range_stride * range_size + account_id % range_stride;
  return index < balances.size() ? std::optional(index) : std::nullopt;
}

int64_t LedgerBaseline::GetAccountId(size_t balance_index) const {
  return balance_index / range_size * range_stride + balance_index % range_size;
}

LedgerVerifier::LedgerVerifier(const Ledger& ledger, const LedgerBaseline& baseline,
                               std::span<const StreamRecord> records)
    : ledger_(ledger), baseline_(baseline), records_(records), expected_balances_(baseline.balances) {
  found_.balances.assign(baseline.balances.size(), kInvalidValue);
  found_.range_size = baseline.range_size;
  found_.range_stride = baseline.range_stride;
  for (size_t stream_index = 0; stream_index < records.size(); ++stream_index) {
    present_entries_.emplace_back(records[stream_index].states.size() * ledger.GetMaxEntryCount(stream_index));
  }
}

void LedgerVerifier::AddForeignEntryRow(std::string_view row) {
  const std::optional<size_t> index = baseline_.FindBalanceIndex(TakeInteger(row));
  if (!index || !ledger_.IsForeignTransfer(TakeInteger(row))) return;
  TakeInteger(row);
  expected_balances_[*index] += TakeInteger(row);
}

void LedgerVerifier::AddEntryRow(std::string_view row) {
  std::string_view fields = row;
  const int64_t account_id = TakeInteger(fields);
  const int64_t transfer_id = TakeInteger(fields);
  if (ledger_.IsForeignTransfer(transfer_id)) return;
  ++verdict_.entry_count;
  const std::optional<TransferKey> key = ledger_.FindKey(transfer_id);
  if (!key.has_value()) {
    found_.AddEntryRow(row);
    return;
  }
  const Transfer transfer = ledger_.GenerateTransfer(*key);
  const int64_t leg = TakeInteger(fields);
  if (key->sequence >= records_[key->stream_index].states.size() || leg < 0 || leg >= transfer.entry_count) {
    verdict_.violations.AddViolation("entry {} of transfer {} was never sent", leg, transfer.id);
    return;
  }

  const Entry expected = ledger_.GenerateEntry(transfer, leg);
  if (account_id != expected.account_id || TakeInteger(fields) != expected.amount ||
      TakeInteger(fields) != expected.reference_high || TakeInteger(fields) != expected.reference_low ||
      !std::ranges::equal(fields, expected.memo)) {
    verdict_.violations.AddViolation("entry {} of transfer {} differs from what was sent", leg, transfer.id);
  }
  auto is_present =
      present_entries_[key->stream_index][key->sequence * ledger_.GetMaxEntryCount(key->stream_index) + leg];
  if (is_present) {
    verdict_.violations.AddViolation("entry {} of transfer {} is duplicated", leg, transfer.id);
  }
  is_present = true;
}

uint32_t LedgerVerifier::CountPresentEntries(TransferKey key) const {
  const uint32_t stride = ledger_.GetMaxEntryCount(key.stream_index);
  const auto first = present_entries_[key.stream_index].begin() + key.sequence * stride;
  return std::count(first, first + stride, true);
}

bool LedgerVerifier::CheckTransfer(TransferKey key, const Transfer& transfer) {
  const uint32_t present_count = CountPresentEntries(key);
  const bool is_whole = present_count == transfer.entry_count;
  const bool is_absent = present_count == 0;
  const auto require = [&](bool condition, std::string_view description) {
    if (!condition) {
      verdict_.violations.AddViolation("transfer {} {}, but {} of its {} entries are present", transfer.id, description,
                                       present_count, transfer.entry_count);
    }
  };
  switch (records_[key.stream_index].states[key.sequence]) {
    case TransferState::kUnknown:
      require(is_whole || is_absent, "has an unknown outcome and must be atomic");
      verdict_.committed_unknown_count += is_whole ? 1 : 0;
      return !is_absent;
    case TransferState::kRefused:
      require(is_absent, "was refused");
      return false;
    case TransferState::kAcknowledged:
      require(is_whole, "was acknowledged");
      break;
    case TransferState::kDeleted:
      require(is_absent, "was deleted");
      break;
    case TransferState::kMaybeDeleted:
      require(is_whole || is_absent, "has a deletion of unknown outcome, which must be atomic");
      break;
  }
  return true;
}

void LedgerVerifier::CheckUnknownDeletions(size_t stream_index) {
  for (const std::vector<uint64_t>& sequences : records_[stream_index].unknown_deletions) {
    const size_t deleted_count = std::ranges::count_if(
        sequences, [&](uint64_t sequence) { return CountPresentEntries({stream_index, sequence}) == 0; });
    if (deleted_count == sequences.size()) {
      ++verdict_.committed_unknown_count;
    } else if (deleted_count > 0) {
      verdict_.violations.AddViolation("the transaction that deletes transfer {} removed only {} of its {} transfers",
                                       ledger_.GenerateTransfer({stream_index, sequences.front()}).id, deleted_count,
                                       sequences.size());
    }
  }
}

Verdict LedgerVerifier::ComputeVerdict() {
  for (size_t stream_index = 0; stream_index < records_.size(); ++stream_index) {
    for (uint64_t sequence = 0; sequence < records_[stream_index].states.size(); ++sequence) {
      const Transfer transfer = ledger_.GenerateTransfer({stream_index, sequence});
      if (CheckTransfer({stream_index, sequence}, transfer)) {
        for (uint32_t leg = 0; leg < transfer.update_count; ++leg) {
          if (const auto index = baseline_.FindBalanceIndex(ledger_.GenerateAccountId(transfer, leg))) {
            expected_balances_[*index] += transfer.GetAmount(leg);
          }
        }
      }
    }
    CheckUnknownDeletions(stream_index);
  }

  ViolationLog& violations = verdict_.violations;
  if (found_.entry_count != baseline_.entry_count || found_.entry_checksum != baseline_.entry_checksum) {
    violations.AddViolation("the {} entries that preceded the run have changed; {} are present", baseline_.entry_count,
                            found_.entry_count);
  }
  if (found_.account_count != baseline_.account_count) {
    violations.AddViolation("{} accounts are present, expected {}", found_.account_count, baseline_.account_count);
  }
  for (size_t index = 0; index < expected_balances_.size(); ++index) {
    const int64_t id = baseline_.GetAccountId(index);
    if (found_.balances[index] == kInvalidValue) {
      violations.AddViolation("account {} is missing", id);
    } else if (found_.balances[index] != expected_balances_[index]) {
      violations.AddViolation("account {} has balance {}, expected {}", id, found_.balances[index],
                              expected_balances_[index]);
    }
  }
  return std::move(verdict_);
}

}  // namespace hexad::bench
