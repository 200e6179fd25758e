#include "tools/bench/ledger_verifier.h"

#include <gmock/gmock.h>

#include <map>

#include "tools/bench/workloads.h"

namespace hexad::bench {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

// Runs a workload on tables in memory, where a test chooses both the reported outcome and the real one.
class LedgerVerifierTest : public testing::Test {
 protected:
  static constexpr int64_t kAccountCount = 100;
  static constexpr uint64_t kMaxLiveEntryCount = 50;

  LedgerVerifierTest() { baseline_.AddEntryRow(entries_.at({7, 0})); }

  void ApplyOperation(const Operation& operation) {
    for (const Transfer& transfer : operation.transfers) {
      for (uint32_t leg = 0; leg < transfer.entry_count; ++leg) {
        if (operation.is_deletion) {
          ASSERT_EQ(entries_.erase({transfer.id, leg}), 1);
          continue;
        }
        const Entry entry = ledger_.GenerateEntry(transfer, leg);
        balances_[entry.account_id] += entry.amount;
        entries_[{transfer.id, leg}] =
            fmt::format("{}\t{}\t{}\t{}\t{}\t{}\t{}", entry.account_id, transfer.id, leg, entry.amount,
                        entry.reference_high, entry.reference_low, fmt::join(entry.memo, ""));
      }
    }
  }

  Operation RunOperation(Outcome outcome, bool is_applied) {
    Operation operation = workload_.CreateOperation();
    if (is_applied) {
      ApplyOperation(operation);
    }
    workload_.RecordOutcome(operation, outcome);
    return operation;
  }

  // Commits transfers until the workload creates a deletion, and returns that one unfinished.
  Operation CreateDeletion() {
    while (true) {
      Operation operation = workload_.CreateOperation();
      if (operation.is_deletion) {
        return operation;
      }
      ApplyOperation(operation);
      workload_.RecordOutcome(operation, Outcome::kAcknowledged);
    }
  }

  Verdict ComputeVerdict() {
    LedgerVerifier verifier(ledger_, baseline_, records_);
    for (size_t id = 0; id < balances_.size(); ++id) {
      verifier.AddAccountRow(fmt::format("{}\t{}\tholder", id, balances_[id]));
    }
    for (const auto& [key, row] : entries_) {
      verifier.AddEntryRow(row);
    }
    return verifier.ComputeVerdict();
  }

  void ExpectViolation(const char* text) {
    EXPECT_THAT(ComputeVerdict().violations.messages, Contains(HasSubstr(text)));
  }

  const Ledger ledger_{{.account_count = kAccountCount, .hot_account = true}, 8};
  std::vector<StreamRecord> records_{ledger_.GetStreamCount()};
  WriteWorkload workload_{ledger_, 0, kMaxLiveEntryCount, records_[0]};
  std::vector<int64_t> balances_ = std::vector<int64_t>(kAccountCount, 5);
  LedgerBaseline baseline_{.balances = balances_, .account_count = kAccountCount};
  std::map<std::pair<int64_t, uint32_t>, std::string> entries_ = {{{7, 0}, "1\t7\t0\t0\t1\t1\tearlier run"}};
};

TEST_F(LedgerVerifierTest, AcceptsEveryPermittedHistory) {
  SplitMix random(1);
  uint64_t committed_unknown_count = 0;
  for (int index = 0; index < 2000; ++index) {
    const auto outcome = static_cast<Outcome>(random() % 3);
    const bool is_committed_unknown = outcome == Outcome::kUnknown && random() % 2 == 0;
    committed_unknown_count += is_committed_unknown ? 1 : 0;
    RunOperation(outcome, outcome == Outcome::kAcknowledged || is_committed_unknown);
  }
  const Verdict verdict = ComputeVerdict();
  EXPECT_THAT(verdict.violations.messages, IsEmpty());
  EXPECT_EQ(verdict.committed_unknown_count, committed_unknown_count);
}

TEST_F(LedgerVerifierTest, DeletionsHoldTheLiveEntryCount) {
  for (int index = 0; index < 2000; ++index) {
    EXPECT_LE(RunOperation(Outcome::kAcknowledged, true).row_count, 20);
  }
  EXPECT_NEAR(entries_.size(), kMaxLiveEntryCount, 20);
}

TEST_F(LedgerVerifierTest, DetectsALostAcknowledgedTransfer) {
  RunOperation(Outcome::kAcknowledged, false);
  ExpectViolation("was acknowledged");
}

TEST_F(LedgerVerifierTest, DetectsARefusedTransferThatIsPresent) {
  RunOperation(Outcome::kRefused, true);
  ExpectViolation("was refused");
}

TEST_F(LedgerVerifierTest, DetectsAPartialUnknownTransfer) {
  entries_.erase({RunOperation(Outcome::kUnknown, true).transfers[0].id, 0});
  ExpectViolation("must be atomic");
}

TEST_F(LedgerVerifierTest, DetectsBalanceChangesWithoutTheirEntries) {
  const auto original_entries = entries_;
  RunOperation(Outcome::kUnknown, true);
  entries_ = original_entries;
  ExpectViolation("account 0 has balance");
}

TEST_F(LedgerVerifierTest, DetectsALostDeletion) {
  workload_.RecordOutcome(CreateDeletion(), Outcome::kAcknowledged);
  ExpectViolation("was deleted");
}

TEST_F(LedgerVerifierTest, DetectsAPartialUnknownDeletion) {
  Operation deletion = CreateDeletion();
  workload_.RecordOutcome(deletion, Outcome::kUnknown);
  deletion.transfers.pop_back();
  ApplyOperation(deletion);
  ExpectViolation("removed only 1 of its 2");
}

TEST_F(LedgerVerifierTest, DetectsChangedDuplicatedAndForeignRows) {
  const int64_t id = RunOperation(Outcome::kAcknowledged, true).transfers[0].id;
  entries_[{id, 99}] = entries_.at({id, 1});
  entries_.at({id, 0}).back() = '!';
  entries_.at({7, 0}).back() = '!';
  entries_[{1000, 0}] = "1\t1000\t0\t0\t1\t1\tforeign";
  balances_.pop_back();
  for (const char* text : {"duplicated", "differs", "preceded the run", "never sent", "account 99 is missing"}) {
    ExpectViolation(text);
  }
}

TEST(LedgerVerifierGeneratorTest, BalancesIncludeTheEntriesOfOtherGenerators) {
  // The second of two generators, so transfer 8 is foreign.
  const Ledger ledger({.account_count = 10, .generator_index = 1, .generator_count = 2}, 8);
  const std::vector<StreamRecord> records(ledger.GetStreamCount());
  const LedgerBaseline baseline{.balances = {5}, .account_count = 1};
  const auto list_violations = [&](std::string_view account_row, std::string_view entry_row) {
    LedgerVerifier verifier(ledger, baseline, records);
    verifier.AddAccountRow(account_row);
    verifier.AddEntryRow(entry_row);
    verifier.AddForeignEntryRow(entry_row);
    return verifier.ComputeVerdict().violations.messages;
  };
  EXPECT_THAT(list_violations("0\t12", "0\t8\t0\t7"), IsEmpty());
  EXPECT_THAT(list_violations("0\t5", "0\t8\t0\t7"), Contains("account 0 has balance 5, expected 12"));
  EXPECT_THAT(list_violations("0\t12", "0\t9\t0\t7"), Contains(HasSubstr("was never sent")));
}

}  // namespace
}  // namespace hexad::bench
