#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "tools/bench/ledger.h"
#include "tools/bench/violation_log.h"

namespace hexad::bench {

// The tables before the run. Rows are lines of COPY's text format, without the newline.
struct LedgerBaseline {
  void AddEntryRow(std::string_view row);
  // Ignores an account that `balances` does not cover.
  void AddAccountRow(std::string_view row);
  // Returns the account's index in `balances`.
  [[nodiscard]] std::optional<size_t> FindBalanceIndex(int64_t account_id) const;
  [[nodiscard]] int64_t GetAccountId(size_t balance_index) const;

  // Covers the first `range_size` of every `range_stride` accounts.
  std::vector<int64_t> balances;
  int64_t range_size = 1;
  int64_t range_stride = 1;
  // If false, the entries were not read, and the run's transfer identifiers are derived from the time.
  bool is_scanned = true;
  uint64_t account_count = 0;
  int64_t max_transfer_id = 0;
  uint64_t entry_count = 0;
  uint64_t entry_checksum = 0;  // Independent of the rows' order.
};

struct Verdict {
  ViolationLog violations;
  uint64_t entry_count = 0;
  uint64_t committed_unknown_count = 0;  // Transactions of unknown outcome that took effect.
};

// Compares the tables' rows, in any order, with the record of a run. Needs the accounts and entries that the baseline
// covers, and the run's entries. Other generators verify their own entries, so this only adds their amounts to the
// expected balances. Not thread-safe.
class LedgerVerifier {
 public:
  LedgerVerifier(const Ledger& ledger, const LedgerBaseline& baseline, std::span<const StreamRecord> records);

  // Ignores the entries of other generators.
  void AddEntryRow(std::string_view row);
  // Ignores all other entries. Needs each one of the covered accounts once, from the snapshot of the balances.
  void AddForeignEntryRow(std::string_view row);
  void AddAccountRow(std::string_view row) { found_.AddAccountRow(row); }
  // Call once, after the last row.
  Verdict ComputeVerdict();

 private:
  [[nodiscard]] uint32_t CountPresentEntries(TransferKey key) const;
  // Returns whether the transfer's balance changes must be present.
  bool CheckTransfer(TransferKey key, const Transfer& transfer);
  void CheckUnknownDeletions(size_t stream_index);

  const Ledger& ledger_;
  const LedgerBaseline& baseline_;
  const std::span<const StreamRecord> records_;

  // The accounts, and the entries that precede the run.
  LedgerBaseline found_;
  // Indexed like the baseline's.
  std::vector<int64_t> expected_balances_;
  // For each stream, indexed by sequence * GetMaxEntryCount + leg.
  std::vector<std::vector<bool>> present_entries_;
  Verdict verdict_;
};

}  // namespace hexad::bench
