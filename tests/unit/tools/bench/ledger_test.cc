#include "tools/bench/ledger.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

namespace hexad::bench {
namespace {

TEST(LedgerTest, TransfersAreBalancedOrderedAndOfTheReferenceSize) {
  constexpr uint64_t kTransferCount = 20'000;
  const Ledger ledger({.account_count = 1000}, 1);
  double total_row_count = 0;
  for (uint64_t sequence = 0; sequence < kTransferCount; ++sequence) {
    const Transfer transfer = ledger.GenerateTransfer({0, sequence});
    total_row_count += transfer.entry_count + transfer.update_count;
    ASSERT_LE(transfer.entry_count, ledger.GetMaxEntryCount(0));
    int64_t amount_sum = 0;
    for (uint32_t leg = 0; leg < transfer.entry_count; ++leg) {
      const Entry entry = ledger.GenerateEntry(transfer, leg);
      amount_sum += entry.amount;
      ASSERT_EQ(entry.account_id / 100, leg);
    }
    ASSERT_EQ(amount_sum, 0);
  }
  EXPECT_NEAR(total_row_count / kTransferCount, 10.5, 0.15);
}

TEST(LedgerTest, ZipfFrequenciesFollowTheExponent) {
  constexpr int kBandSize = 1000;
  constexpr int kDrawCount = 500'000;
  const Ledger ledger({.account_count = kBandSize * Ledger::kBandCount}, 1);
  SplitMix random(1);
  std::vector<double> frequencies(kBandSize);
  for (int draw = 0; draw < kDrawCount; ++draw) {
    frequencies.at(ledger.DrawAccountId(0, random)) += 1.0 / kDrawCount;
  }
  std::ranges::sort(frequencies, std::greater());
  double normalizer = 0;
  for (int rank = 1; rank <= kBandSize; ++rank) {
    normalizer += std::pow(rank, -1.01);
  }
  for (const int rank : {1, 2, 10}) {
    EXPECT_NEAR(frequencies[rank - 1] * normalizer / std::pow(rank, -1.01), 1, 0.05);
  }
  EXPECT_GT(frequencies.back(), 0);
}

TEST(LedgerTest, EveryTransferUpdatesTheHotAccount) {
  const Ledger ledger({.hot_account = true}, 1);
  for (uint64_t sequence = 0; sequence < 100; ++sequence) {
    const Transfer transfer = ledger.GenerateTransfer({0, sequence});
    EXPECT_GT(transfer.update_count, 0);
    EXPECT_EQ(ledger.GenerateAccountId(transfer, 0), 0);
  }
}

}  // namespace
}  // namespace hexad::bench
