#include "tools/bench/ledger.h"

#include <algorithm>
#include <string_view>

namespace hexad::bench {
namespace {

constexpr uint32_t kMaxRowChanges = 20;
constexpr uint32_t kMinBalancedRowChanges = 4;
constexpr int64_t kMaxCredit = 100'000;
constexpr double kZipfExponent = 1.01;
// A prime above any band size, so that multiplying by it permutes a band and scatters the popular accounts.
constexpr int64_t kScatterMultiplier = 2'654'435'761;

constexpr std::string_view kFixedMemo = "card settlement batch reference text";
constexpr std::string_view kMemoAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789 -";
constexpr size_t kMemoCharactersPerDraw = 10;
static_assert(kFixedMemo.size() == sizeof(Entry::memo) && kMemoAlphabet.size() == 64);

}  // namespace

Ledger::Ledger(const BenchOptions& options, int64_t first_transfer_id)
    : options_(options),
      first_transfer_id_(first_transfer_id),
      band_size_(options.account_count / kBandCount),
      zipf_(band_size_ - 1, kZipfExponent) {}

uint32_t Ledger::GetMaxEntryCount(size_t stream_index) const {
  return IsBatchStream(stream_index) ? options_.batch_row_count : kMaxRowChanges / 2;
}

bool Ledger::IsForeignTransfer(int64_t transfer_id) const {
  return transfer_id >= first_transfer_id_ &&
         static_cast<uint64_t>(transfer_id - first_transfer_id_) % options_.generator_count != options_.generator_index;
}

std::optional<TransferKey> Ledger::FindKey(int64_t transfer_id) const {
  if (transfer_id < first_transfer_id_ || IsForeignTransfer(transfer_id)) {
    return std::nullopt;
  }
  const uint64_t offset = (transfer_id - first_transfer_id_) / options_.generator_count;
  return TransferKey{offset % GetStreamCount(), offset / GetStreamCount()};
}

SplitMix Ledger::CreateGenerator(int64_t transfer_id, uint64_t purpose) const {
  return SplitMix(SplitMix(SplitMix(options_.seed)() + transfer_id)() + purpose);
}

Transfer Ledger::GenerateTransfer(TransferKey key) const {
  const uint64_t offset = key.sequence * GetStreamCount() + key.stream_index;
  const int64_t id = first_transfer_id_ + offset * options_.generator_count + options_.generator_index;
  if (IsBatchStream(key.stream_index)) {
    return {.id = id, .entry_count = options_.batch_row_count};
  }
  SplitMix random = CreateGenerator(id, 0);
  const uint32_t min_row_changes = options_.hot_account ? kMinBalancedRowChanges : 1;
  const uint32_t row_changes = min_row_changes + random() % (kMaxRowChanges - min_row_changes + 1);
  const uint32_t update_count = row_changes >= kMinBalancedRowChanges ? row_changes / 2 : 0;
  return {id, row_changes - update_count, update_count, static_cast<int64_t>(random() % kMaxCredit) + 1};
}

int64_t Ledger::DrawAccountId(uint32_t band_index, SplitMix& random) const {
  const int64_t band_start = band_index % kBandCount * band_size_;
  if (options_.distribution == Distribution::kUniform) {
    return band_start + random() % band_size_;
  }
  const int64_t rank = absl::zipf_distribution(zipf_)(random);
  return band_start + (rank + 1) * kScatterMultiplier % band_size_;
}

int64_t Ledger::GenerateAccountId(const Transfer& transfer, uint32_t leg) const {
  if (options_.hot_account && leg == 0) {
    return 0;
  }
  SplitMix random = CreateGenerator(transfer.id, 2 * uint64_t{leg} + 1);
  return DrawAccountId(leg, random);
}

Entry Ledger::GenerateEntry(const Transfer& transfer, uint32_t leg) const {
  SplitMix random = CreateGenerator(transfer.id, 2 * uint64_t{leg} + 2);
  Entry entry{.account_id = GenerateAccountId(transfer, leg),
              .amount = transfer.GetAmount(leg),
              .reference_high = static_cast<int64_t>(random() >> 2),
              .reference_low = static_cast<int64_t>(random() >> 2)};
  if (options_.fixed_memo) {
    std::ranges::copy(kFixedMemo, entry.memo.begin());
    return entry;
  }
  uint64_t bits = 0;
  for (size_t index = 0; index < entry.memo.size(); ++index) {
    bits = index % kMemoCharactersPerDraw == 0 ? random() : bits / kMemoAlphabet.size();
    entry.memo[index] = kMemoAlphabet[bits % kMemoAlphabet.size()];
  }
  return entry;
}

}  // namespace hexad::bench
