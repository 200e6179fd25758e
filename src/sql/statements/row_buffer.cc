#include "sql/statements/row_buffer.h"

#include <algorithm>

#include "sql/row_codec.h"

namespace hexad::sql {
namespace {

// Keeps a small limit from causing a sort for every few entries.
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
  AppendEntry(key, payload);
  if (limit_ && entry_count_ > *limit_ && entry_count_ - *limit_ > std::max(*limit_, kMinSurplusEntries)) {
    DiscardBeyondLimit();
  }
}

void Sorter::AppendEntry(std::string_view key, std::string_view payload) {
  budget_.AddBytes(Entries::kEntryOverheadBytes + key.size() + payload.size());
  entries_.AddEntry(key, payload);
  ++entry_count_;
}

void Sorter::TakeEntries(Sorter& other) {
  budget_.AddBytes(other.GetUsedBytes());
  other.budget_.Reset();
  entry_count_ += std::exchange(other.entry_count_, 0);
  entries_.TakeEntries(other.entries_);
}

void Sorter::DiscardBeyondLimit() {
  Entries candidates = std::exchange(entries_, {});
  candidates.StartMerge();
  entry_count_ = 0;
  budget_.Reset();
  std::string_view key;
  std::string_view payload;
  while (candidates.ReadNext(key, payload) && entry_count_ < *limit_) {
    context_.transaction.CheckForInterrupt();
    AppendEntry(key, payload);
  }
  cutoff_key_ = key;
}

std::optional<std::string_view> Sorter::ReadPayload() {
  std::string_view key;
  std::string_view payload;
  if (!entries_.ReadNext(key, payload)) return std::nullopt;
  context_.transaction.CheckForInterrupt();
  return payload;
}

}  // namespace hexad::sql
