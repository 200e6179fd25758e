// Holds rows in memory, up to the work memory limit, beyond which 53200 is thrown.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "engine/bulk/entry_sorter.h"
#include "sql/statements/plan.h"

namespace hexad::sql {

// Accounts for the memory of one operation. Its session's fiber owns it.
class MemoryBudget {
 public:
  // `operation` is a literal that names it in the error.
  MemoryBudget(const ExecutionContext& context, std::string_view operation)
      : limit_bytes_(context.database_options.work_memory_bytes),
        operation_(operation),
        charge_(context.work_memory_quota) {}

  void AddBytes(size_t byte_count);
  void Reset() { used_bytes_ = 0; }
  [[nodiscard]] size_t GetUsedBytes() const { return used_bytes_; }
  // What the quota's rounding omits.
  [[nodiscard]] size_t GetUnchargedBytes() const { return used_bytes_ % engine::MemoryCharge::kUnitBytes; }

 private:
  size_t limit_bytes_;
  std::string_view operation_;
  size_t used_bytes_ = 0;
  engine::MemoryCharge charge_;
};

void EncodeResultRow(std::span<const ResultColumn> columns, const Row& row, std::string& bytes);
// Consumes one row from the front of `bytes`.
void DecodeResultRow(std::span<const ResultColumn> columns, std::string_view& bytes, Row& row);

// Returns rows in the order in which they were added.
class RowBuffer final : public RowStream {
 public:
  RowBuffer(std::span<const ResultColumn> columns, const ExecutionContext& context, std::string_view operation)
      : columns_(columns), budget_(context, operation), row_(columns.size()) {}

  void AddRow(const Row& row);
  const Row* ReadRow() override;
  [[nodiscard]] bool IsIsolatedFromLaterStatements() const override { return true; }
  [[nodiscard]] size_t GetBufferBytes() const override { return budget_.GetUnchargedBytes(); }

 private:
  std::span<const ResultColumn> columns_;
  MemoryBudget budget_;
  std::string bytes_;
  size_t read_offset_ = 0;
  size_t unread_row_count_ = 0;
  Row row_;
};

// Its session's fiber owns it.
class KeySet {
 public:
  KeySet(const ExecutionContext& context, std::string_view operation) : budget_(context, operation) {}

  // Returns false if `key` was already present.
  bool AddKey(const std::string& key);
  [[nodiscard]] size_t GetUnchargedBytes() const { return budget_.GetUnchargedBytes(); }

 private:
  MemoryBudget budget_;
  absl::flat_hash_set<std::string> keys_;
};

// Sorts payloads by keys in memcmp order, with a limit and within the work memory. Its session's fiber owns it.
class Sorter {
 public:
  // If `limit` is given, only that many of the first entries are needed, and memory is proportional to it.
  Sorter(ExecutionContext& context, std::optional<uint64_t> limit)
      : context_(context), budget_(context, "a sort"), limit_(limit) {}

  // False if an entry with `key` is already known to lie beyond the limit.
  [[nodiscard]] bool IsCandidate(std::string_view key) const { return !cutoff_key_ || key < *cutoff_key_; }
  void AddEntry(std::string_view key, std::string_view payload);
  // These two are for sorters without a limit. The second moves the entries of `other`, after it has called the first.
  void SortPendingEntries() { entries_.SortPendingEntries(); }
  void TakeEntries(Sorter& other);
  [[nodiscard]] size_t GetUsedBytes() const { return budget_.GetUsedBytes(); }
  void SortEntries() {
    cutoff_key_.reset();
    entries_.StartMerge();
  }
  std::optional<std::string_view> ReadPayload();
  [[nodiscard]] size_t GetUnchargedBytes() const { return budget_.GetUnchargedBytes(); }

 private:
  using Entries = engine::EntrySorter<uint32_t>;

  void AppendEntry(std::string_view key, std::string_view payload);
  void DiscardBeyondLimit();

  ExecutionContext& context_;
  MemoryBudget budget_;
  std::optional<uint64_t> limit_;
  std::optional<std::string> cutoff_key_;
  Entries entries_;
  size_t entry_count_ = 0;
};

}  // namespace hexad::sql
