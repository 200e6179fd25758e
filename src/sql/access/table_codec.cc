#include "sql/access/table_codec.h"

#include <algorithm>

#include "sql/limits.h"
#include "sql/parser/syntax.h"
#include "sql/types/numeric.h"

namespace hexad::sql {
namespace {

void CheckKeySize(const Index& index, std::string_view description, size_t size, size_t limit) {
  if (size <= limit) return;
  throw Error(sql_state::kProgramLimitExceeded, R"({} of {} bytes exceeds the limit of {} bytes for index "{}")",
              description, size, limit, index.name);
}

// Covers any column of a fixed size, a generated key, and the framing of any other column.
constexpr size_t kMaxFixedColumnBytes = 24;
constexpr size_t kMaxCharacterBytes = 4;
// Small enough to be summed.
constexpr size_t kUnboundedBytes = UINT32_MAX;

// In a key or a row.
size_t GetMaxColumnBytes(const Type& type) {
  switch (type.id) {
    case TypeId::kBytea:
    case TypeId::kText:
    case TypeId::kUnknown:
      return kUnboundedBytes;
    case TypeId::kChar:
    case TypeId::kVarchar:
      if (type.modifier < 0) return kUnboundedBytes;
      return kMaxFixedColumnBytes + kMaxCharacterBytes * static_cast<size_t>(type.modifier - kModifierOffset);
    case TypeId::kNumeric: {
      if (type.modifier < 0) return kUnboundedBytes;
      const NumericModifier modifier = NumericModifier::Decode(type.modifier);
      return kMaxFixedColumnBytes + static_cast<size_t>(modifier.precision + std::abs(modifier.scale));
    }
    case TypeId::kBoolean:
    case TypeId::kInt2:
    case TypeId::kInt4:
    case TypeId::kInt8:
    case TypeId::kFloat4:
    case TypeId::kFloat8:
    case TypeId::kDate:
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz:
    case TypeId::kUuid:
      return kMaxFixedColumnBytes;
  }
  return kUnboundedBytes;
}

size_t GetMaxKeyBytes(const Table& table, const Index& index) {
  size_t key_bytes = index.columns.empty() ? kMaxFixedColumnBytes : 0;
  for (const size_t column : index.columns) key_bytes += GetMaxColumnBytes(table.columns[column].type);
  return std::min(key_bytes, engine::kMaxKeyBytes);
}

}  // namespace

size_t GetMaxEntryBytes(const Table& table, const Index& index) {
  size_t entry_bytes = GetMaxKeyBytes(table, table.primary_key);
  if (index.tree != table.primary_key.tree) {
    return index.is_unique ? entry_bytes + GetMaxKeyBytes(table, index) : engine::kMaxKeyBytes;
  }
  for (const Column& column : table.columns) entry_bytes += GetMaxColumnBytes(column.type);
  return entry_bytes;
}

bool EncodeIndexColumns(const Table& table, const Index& index, std::span<const Value> row, std::string& key) {
  key.clear();
  bool has_null = false;
  size_t string_bytes = 0;
  for (const size_t column : index.columns) {
    AppendKeyColumn(table.columns[column].type.id, row[column], key);
    has_null |= IsNull(row[column]);
    if (const auto* bytes = std::get_if<std::string>(&row[column])) string_bytes += bytes->size();
  }
  CheckKeySize(index, "key", string_bytes, kMaxKeyBytes);
  CheckKeySize(index, "encoded key", key.size(), engine::kMaxKeyBytes);
  return !has_null;
}

void EncodeGeneratedKey(uint64_t unique_id, std::string& key) {
  key.clear();
  AppendKeyColumn(TypeId::kInt8, static_cast<int64_t>(unique_id), key);
}

void IndexEntry::Encode(const Table& table, const Index& index, std::span<const Value> row, std::string_view row_key) {
  if (EncodeIndexColumns(table, index, row, key) && index.is_unique) {
    value = row_key;
  } else {
    key += row_key;
    value.clear();
    CheckKeySize(index, "encoded key with primary key", key.size(), engine::kMaxKeyBytes);
  }
}

std::string_view DecodeIndexEntry(const Table& table, const Index& index, std::string_view key, std::string_view value,
                                  std::span<Value> row) {
  for (const size_t column : index.columns) ReadKeyColumn(table.columns[column].type.id, key, row[column]);
  return value.empty() ? key : value;
}

RowCodec::RowCodec(const Table& table) : RowCodec(table, ColumnSet(table.columns.size(), true)) {}

RowCodec::RowCodec(const Table& table, const ColumnSet& columns) {
  const std::vector<size_t>& key_columns = table.primary_key.columns;
  for (const size_t column : key_columns) {
    const TypeId type = table.columns[column].type.id;
    key_fields_.push_back({column, type, columns[column] && IsKeyEncodingLossless(type)});
  }
  value_fields_.reserve(table.columns.size());
  for (size_t column = 0; column < table.columns.size(); ++column) {
    const TypeId type = table.columns[column].type.id;
    if (IsKeyEncodingLossless(type) && std::ranges::find(key_columns, column) != key_columns.end()) continue;
    value_fields_.push_back({column, type, columns[column]});
  }
  for (std::vector<StoredField>* fields : {&key_fields_, &value_fields_}) {
    while (!fields->empty() && !fields->back().is_needed) fields->pop_back();
  }
}

void RowCodec::EncodeStoredValue(std::span<const Value> row, std::string& stored_value) const {
  stored_value.clear();
  for (const StoredField& field : value_fields_) AppendRowColumn(field.type, row[field.column], stored_value);
}

}  // namespace hexad::sql
