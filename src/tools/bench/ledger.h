// The ledger of bench/ledger.py. Every row is a function of the seed and its transfer's identifier, so the record of
// a run needs one byte per transfer, and the verifier can still compare every column.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <vector>

#include "absl/random/zipf_distribution.h"
#include "tools/bench/bench_options.h"

namespace hexad::bench {

// SplitMix64, which costs nothing to seed.
class SplitMix {
 public:
  using result_type = uint64_t;

  explicit SplitMix(uint64_t seed) : state_(seed) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }

  uint64_t operator()() {
    uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
    value = (value ^ value >> 27) * 0x94d049bb133111eb;
    return value ^ value >> 31;
  }

 private:
  uint64_t state_;
};

// Inserts `entry_count` entries. The first `update_count` also update their accounts, by amounts that sum to zero.
struct Transfer {
  int64_t id = 0;
  uint32_t entry_count = 0;
  uint32_t update_count = 0;
  int64_t credit = 0;

  [[nodiscard]] int64_t GetAmount(uint32_t leg) const {
    if (leg >= update_count) {
      return 0;
    }
    return leg == 0 ? -credit * (update_count - 1) : credit;
  }
};

struct Entry {
  int64_t account_id;
  int64_t amount;
  int64_t reference_high;
  int64_t reference_low;
  std::array<char, 36> memo;
};

// Each load thread numbers its transfers in a stream of its own.
struct TransferKey {
  size_t stream_index;
  uint64_t sequence;
};

// What the database must contain of a transfer.
enum class TransferState : uint8_t {
  kUnknown,       // All of it, or nothing.
  kAcknowledged,  // Its entries and its balance changes.
  kRefused,       // Nothing.
  kDeleted,       // Its balance changes, and no entry.
  kMaybeDeleted,  // Its balance changes, and all of its entries or none.
};

struct StreamRecord {
  std::vector<TransferState> states;  // Indexed by sequence.
  // The sequences that each deletion with an unknown outcome covered. All of one group are present, or none.
  std::vector<std::vector<uint64_t>> unknown_deletions;
};

// Thread-safe.
class Ledger {
 public:
  static constexpr int64_t kBandCount = 10;
  // Both halves of an idempotency key are below this.
  static constexpr int64_t kReferenceLimit = int64_t{1} << 62;

  Ledger(const BenchOptions& options, int64_t first_transfer_id);

  [[nodiscard]] size_t GetStreamCount() const { return options_.thread_count + 1; }
  [[nodiscard]] bool IsBatchStream(size_t stream_index) const { return stream_index == options_.thread_count; }
  [[nodiscard]] uint32_t GetMaxEntryCount(size_t stream_index) const;
  [[nodiscard]] int64_t GetFirstTransferId() const { return first_transfer_id_; }
  // True for an identifier that another generator of this run uses.
  [[nodiscard]] bool IsForeignTransfer(int64_t transfer_id) const;
  // Returns nothing for an identifier that precedes this run, or is foreign.
  [[nodiscard]] std::optional<TransferKey> FindKey(int64_t transfer_id) const;

  [[nodiscard]] Transfer GenerateTransfer(TransferKey key) const;
  [[nodiscard]] Entry GenerateEntry(const Transfer& transfer, uint32_t leg) const;
  // Equals GenerateEntry(transfer, leg).account_id. Legs use ascending bands, so transfers cannot deadlock.
  [[nodiscard]] int64_t GenerateAccountId(const Transfer& transfer, uint32_t leg) const;
  int64_t DrawAccountId(uint32_t band_index, SplitMix& random) const;

 private:
  [[nodiscard]] SplitMix CreateGenerator(int64_t transfer_id, uint64_t purpose) const;

  const BenchOptions options_;
  const int64_t first_transfer_id_;
  const int64_t band_size_;
  const absl::zipf_distribution<int64_t> zipf_;
};

}  // namespace hexad::bench
