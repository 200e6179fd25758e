// The part of TableWriter that requests the pages of a change before it is made.
#include <algorithm>

#include "sql/access/table_writer.h"

namespace hexad::sql {
namespace {

using Use = engine::SpeculativeReader::Use;

void RequestKey(engine::SpeculativeReader& reader, const Index& index, std::string_view key, Use use,
                Certainty certainty) {
  if (certainty == Certainty::kExact) reader.RequestKey(GetWrittenTree(index), key, use);
  if (certainty == Certainty::kApproximate) reader.RequestLeaf(GetWrittenTree(index), key, use);
}

}  // namespace

void TableWriter::RequestInsertionReads(std::span<const Value> row, std::span<const Certainty> certainties) {
  const Certainty key_certainty = GetKeyCertainty(table_.primary_key, certainties);
  // A generated key is greater than all earlier ones.
  table_.HasPrimaryKey() ? static_cast<void>(EncodeIndexColumns(table_, table_.primary_key, row, key_))
                         : EncodeGeneratedKey(INT64_MAX, key_);
  RequestKey(context_->speculative_reader, table_.primary_key, key_, Use::kLock, key_certainty);
  for (const IndexEncoder& encoder : index_encoders_) {
    encoder.EncodeEntry(row, key_, entry_);
    RequestNewEntry(encoder.GetIndex(), certainties, key_certainty);
  }
}

void TableWriter::RequestUpdateReads(std::string_view key, std::span<Value> row) {
  updated_certainties_.assign(table_.columns.size(), Certainty::kExact);
  for (size_t index = 0; index < assignments_.size(); ++index) {
    const auto& [column, expression] = assignments_[index];
    updated_certainties_[column] = PredictValue(expression, row, *context_, assigned_values_[index]);
  }
  for (auto& [encoder, old_entry] : changed_indexes_) encoder->EncodeEntry(row, key, old_entry);
  for (size_t index = 0; index < assignments_.size(); ++index) {
    row[assignments_[index].column] = assigned_values_[index];
  }
  key_ = key;
  Certainty key_certainty = Certainty::kExact;
  if (can_change_key_) {
    key_certainty = GetKeyCertainty(table_.primary_key, updated_certainties_);
    EncodeIndexColumns(table_, table_.primary_key, row, key_);
    RequestKey(context_->speculative_reader, table_.primary_key, key_, Use::kLock, key_certainty);
  }
  for (const auto& [encoder, old_entry] : changed_indexes_) {
    encoder->EncodeEntry(row, key_, entry_);
    if (entry_ == old_entry) continue;
    RequestEntry(encoder->GetIndex(), old_entry, Certainty::kExact);
    RequestNewEntry(encoder->GetIndex(), updated_certainties_, key_certainty);
  }
}

void TableWriter::RequestDeletionReads(std::string_view key, std::span<const Value> row) {
  for (const IndexEncoder& encoder : index_encoders_) {
    encoder.EncodeEntry(row, key, entry_);
    RequestEntry(encoder.GetIndex(), entry_, Certainty::kExact);
  }
}

void TableWriter::RequestNewEntry(const Index& index, std::span<const Certainty> certainties, Certainty key_certainty) {
  Certainty certainty = GetKeyCertainty(index, certainties);
  // Such an entry ends with the row's key.
  if (!entry_.CanConflict()) certainty = std::min(certainty, std::max(key_certainty, Certainty::kApproximate));
  RequestEntry(index, entry_, certainty);
}

void TableWriter::RequestEntry(const Index& index, const IndexEntry& entry, Certainty certainty) {
  if (entry.key.empty()) return;
  RequestKey(context_->speculative_reader, index, entry.key, entry.CanConflict() ? Use::kLock : Use::kWrite, certainty);
}

}  // namespace hexad::sql
