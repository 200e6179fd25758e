#include "sql/statements/row_buffer.h"

#include <endian.h>

#include <algorithm>

#include "sql/row_codec.h"

namespace hexad::sql {
namespace {

// About as long as reading one row takes.
constexpr size_t kComparisonsPerInterruptCheck = 16;
// Keeps a small limit from causing a selection for every few entries.
constexpr size_t kMinSurplusEntries = 32;

}  // namespace

void MemoryBudget::AddBytes(size_t byte_count) {
  used_bytes_ += byte_count;
  if (used_bytes_ > limit_bytes_) {
    throw Error(sql_state::kOutOfMemory, "{} exceeds the work memory limit of {} bytes", operation_, limit_bytes_);
  }
  charge_.SetBytes(used_bytes_);
}

void EncodeResultRow(std::span<const ResultColumn> columns, const Row& row, std::string& bytes) {
  for (size_t index = 0; index < columns.size(); ++index) AppendRowColumn(columns[index].type.id, row[index], bytes);
}

void DecodeResultRow(std::span<const ResultColumn> columns, std::string_view& bytes, Row& row) {
  for (size_t index = 0; index < columns.size(); ++index) ReadRowColumn(columns[index].type.id, bytes, row[index]);
}

void RowBuffer::AddRow(const Row& row) {
  const size_t old_size = bytes_.size();
  EncodeResultRow(columns_, row, bytes_);
  budget_.AddBytes(bytes_.size() - old_size);
  ++unread_row_count_;
}

const Row* RowBuffer::ReadRow() {
  if (unread_row_count_ == 0) return nullptr;
  --unread_row_count_;
  std::string_view unread_bytes = std::string_view(bytes_).substr(read_offset_);
  DecodeResultRow(columns_, unread_bytes, row_);
  read_offset_ = bytes_.size() - unread_bytes.size();
  return &row_;
}

bool KeySet::AddKey(const std::string& key) {
  if (!keys_.insert(key).second) return false;
  // The table is about half full after it grows.
  budget_.AddBytes(key.size() + 2 * sizeof(std::string));
  return true;
}

void Sorter::AddEntry(std::string_view key, std::string_view payload) {
  budget_.AddBytes(sizeof(Entry) + key.size() + payload.size());
  uint64_t key_prefix = 0;
  key.copy(reinterpret_cast<char*>(&key_prefix), sizeof(key_prefix));
  entries_.push_back(
      {be64toh(key_prefix), bytes_.size(), static_cast<uint32_t>(key.size()), static_cast<uint32_t>(payload.size())});
  bytes_.append(key).append(payload);
  if (limit_ && entries_.size() > *limit_ && entries_.size() - *limit_ > std::max(*limit_, kMinSurplusEntries)) {
    DiscardBeyondLimit();
  }
}

bool Sorter::IsLess(const Entry& left, const Entry& right) {
  // A large sort must be cancellable, and must not starve the loop's other sessions.
  if (++comparison_count_ % kComparisonsPerInterruptCheck == 0) context_.transaction.CheckForInterrupt();
  if (left.key_prefix != right.key_prefix) return left.key_prefix < right.key_prefix;
  return GetKey(left) < GetKey(right);
}

void Sorter::DiscardBeyondLimit() {
  const auto first_discarded = entries_.begin() + *limit_;
  std::ranges::nth_element(entries_, first_discarded,
                           [this](const Entry& left, const Entry& right) { return IsLess(left, right); });
  cutoff_key_ = GetKey(*first_discarded);
  entries_.erase(first_discarded, entries_.end());

  std::string kept_bytes;
  for (Entry& entry : entries_) {
    const size_t old_offset = std::exchange(entry.offset, kept_bytes.size());
    kept_bytes.append(bytes_, old_offset, size_t{entry.key_size} + entry.payload_size);
  }
  bytes_ = std::move(kept_bytes);
  budget_.Reset();
  budget_.AddBytes(bytes_.size() + entries_.size() * sizeof(Entry));
}

void Sorter::SortEntries() {
  std::ranges::sort(entries_, [this](const Entry& left, const Entry& right) { return IsLess(left, right); });
}

std::optional<std::string_view> Sorter::ReadPayload() {
  if (next_entry_ == entries_.size()) return std::nullopt;
  context_.transaction.CheckForInterrupt();
  const Entry& entry = entries_[next_entry_++];
  return std::string_view(bytes_).substr(entry.offset + entry.key_size, entry.payload_size);
}

}  // namespace hexad::sql
