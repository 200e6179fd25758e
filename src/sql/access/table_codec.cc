#include "sql/access/table_codec.h"

#include <openssl/sha.h>

#include <algorithm>
#include <array>

#include "sql/limits.h"
#include "sql/parser/syntax.h"
#include "sql/types/numeric.h"

namespace hexad::sql {
namespace {

constexpr size_t kLogKeyPrefixBytes = engine::kMaxKeyBytes - SHA256_DIGEST_LENGTH;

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
    case TypeId::kTime:
    case TypeId::kUuid:
      return kMaxFixedColumnBytes;
    default:
      return kUnboundedBytes;
  }
}

size_t GetMaxKeyBytes(const Table& table, const Index& index) {
  size_t key_bytes = index.columns.empty() ? kMaxFixedColumnBytes : 0;
  for (size_t position = 0; position < index.columns.size(); ++position) {
    key_bytes += GetMaxColumnBytes(table.GetKeyType(index, position));
  }
  return std::min(key_bytes, engine::kMaxKeyBytes);
}

// `get_column` returns the type and the value at a position of the index. Returns false if a value is NULL.
template <typename Function>
[[gnu::always_inline]] inline bool EncodeKeyColumns(const Index& index, Function get_column, std::string& key) {
  key.clear();
  bool has_null = false;
  size_t string_bytes = 0;
  for (size_t position = 0; position < index.columns.size(); ++position) {
    const auto [type, value] = get_column(position);
    AppendKeyColumn(type, *value, key);
    has_null |= IsNull(*value);
    if (const auto* bytes = std::get_if<std::string>(value)) string_bytes += bytes->size();
  }
  CheckKeySize(index, "key", string_bytes, kMaxKeyBytes);
  CheckKeySize(index, "encoded key", key.size(), engine::kMaxKeyBytes);
  return !has_null;
}

}  // namespace

size_t GetMaxEntryBytes(const Table& table, const Index& index) {
  size_t entry_bytes = GetMaxKeyBytes(table, table.primary_key);
  if (index.tree != table.primary_key.tree) {
    return index.is_unique ? entry_bytes + GetMaxKeyBytes(table, index) : engine::kMaxKeyBytes;
  }
  for (const Column& column : table.columns) entry_bytes += GetMaxColumnBytes(column.type);
  for (const DroppedColumn& column : table.dropped_columns) entry_bytes += GetMaxColumnBytes(column.type);
  return entry_bytes;
}

bool EncodeIndexColumns(const Table& table, const Index& index, std::span<const Value> row, std::string& key) {
  const auto get_column = [&](size_t position) {
    const size_t column = index.columns[position];
    return std::pair(table.columns[column].type.id, &row[column]);
  };
  return EncodeKeyColumns(index, get_column, key);
}

void EncodeGeneratedKey(uint64_t unique_id, std::string& key) {
  key.clear();
  AppendKeyColumn(TypeId::kInt8, static_cast<int64_t>(unique_id), key);
}

// The log's key is the entry's key and value. Its value is the size of the entry's key, doubled, plus one for an
// insertion. The end of a key that is too long moves to the value, and a digest takes its place.
void LogIndexChange(engine::Transaction& transaction, const Index& index, const IndexEntry& entry, bool is_insertion) {
  std::string log_key = entry.key + entry.value;
  std::string log_value;
  AppendRowColumn(TypeId::kInt8, static_cast<int64_t>(2 * entry.key.size() + (is_insertion ? 1 : 0)), log_value);
  if (log_key.size() > kLogKeyPrefixBytes) {
    log_value.append(log_key, kLogKeyPrefixBytes);
    const std::string hashed_bytes = fmt::format("{} {}", entry.key.size(), log_key);
    std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
    SHA256(reinterpret_cast<const unsigned char*>(hashed_bytes.data()), hashed_bytes.size(), digest.data());
    log_key.resize(kLogKeyPrefixBytes);
    log_key.append(digest.begin(), digest.end());
  }
  transaction.Put(index.tree, log_key, log_value);
}

IndexChange DecodeIndexChange(std::string_view log_key, std::string_view log_value) {
  Value header;
  ReadRowColumn(TypeId::kInt8, log_value, header);
  const auto key_size = static_cast<size_t>(std::get<int64_t>(header) / 2);
  const std::string bytes = std::string(log_key.substr(0, kLogKeyPrefixBytes)).append(log_value);
  return {{bytes.substr(0, key_size), bytes.substr(key_size)}, std::get<int64_t>(header) % 2 == 1};
}

IndexEncoder::IndexEncoder(const Table& table, const Index& index, ExecutionContext& context)
    : table_(&table), index_(&index), context_(&context), predicate_(index.predicate) {
  if (index.IsPlain()) return;
  for (size_t position = 0; position < index.columns.size(); ++position)
    keys_.push_back(table.MakeKeyExpression(index, position));
}

bool IndexEncoder::EncodeKey(std::span<const Value> row, std::string& key) const {
  if (keys_.empty()) [[likely]] {
    return (EncodeIndexColumns(*table_, *index_, row, key) || index_->are_nulls_equal) && index_->is_unique;
  }
  key.clear();
  if (!IsSatisfied(predicate_, row, *context_)) return false;
  const auto get_column = [&](size_t position) {
    return std::pair(keys_[position].type.id, &EvaluateExpression(keys_[position], row, *context_));
  };
  return (EncodeKeyColumns(*index_, get_column, key) || index_->are_nulls_equal) && index_->is_unique;
}

void IndexEncoder::EncodeEntry(std::span<const Value> row, std::string_view row_key, IndexEntry& entry) const {
  if (EncodeKey(row, entry.key)) {
    entry.value = row_key;
    return;
  }
  entry.value.clear();
  if (entry.key.empty()) return;
  entry.key += row_key;
  CheckKeySize(*index_, "encoded key with primary key", entry.key.size(), engine::kMaxKeyBytes);
}

Row IndexEncoder::ComputeKeyValues(std::span<const Value> row) const {
  Row values;
  for (size_t position = 0; position < index_->columns.size(); ++position) {
    values.push_back(keys_.empty() ? row[index_->columns[position]]
                                   : EvaluateExpression(keys_[position], row, *context_));
  }
  return values;
}

std::string_view DecodeIndexEntry(const Table& table, const Index& index, std::string_view key, std::string_view value,
                                  std::span<Value> row) {
  const Expression* expression = index.expressions.data();
  for (const size_t column : index.columns) {
    if (column == Index::kExpression) [[unlikely]] {
      Value discarded_value;
      ReadKeyColumn((expression++)->type.id, key, discarded_value);
    } else {
      ReadKeyColumn(table.columns[column].type.id, key, row[column]);
    }
  }
  return value.empty() ? key : value;
}

RowCodec::RowCodec(const Table& table) { AddFields(table, ColumnSet(table.columns.size(), true)); }

RowCodec::RowCodec(const Table& table, const ColumnSet& columns) {
  AddFields(table, columns);
  while (!optional_fields_.empty() && !optional_fields_.back().field.is_needed) optional_fields_.pop_back();
  while (optional_fields_.empty() && !required_fields_.empty() && !required_fields_.back().is_needed)
    required_fields_.pop_back();
}

void RowCodec::AddFields(const Table& table, const ColumnSet& columns) {
  const std::vector<size_t>& key_columns = table.primary_key.columns;
  for (const size_t column : key_columns) {
    const TypeId type = table.columns[column].type.id;
    key_fields_.push_back({column, type, columns[column] && IsKeyEncodingLossless(type)});
  }
  while (!key_fields_.empty() && !key_fields_.back().is_needed) key_fields_.pop_back();

  const auto add_field = [&](uint32_t id, StoredField field, const Value* missing_value) {
    id <= table.last_required_column_id ? required_fields_.push_back(field)
                                        : optional_fields_.push_back({field, missing_value});
  };
  auto dropped = table.dropped_columns.begin();
  const auto add_dropped_fields_before = [&](uint32_t id) {
    for (; dropped != table.dropped_columns.end() && dropped->id < id; ++dropped)
      add_field(dropped->id, {0, dropped->type.id, false}, nullptr);
  };
  required_fields_.reserve(table.columns.size());
  for (size_t position = 0; position < table.columns.size(); ++position) {
    const Column& column = table.columns[position];
    add_dropped_fields_before(column.id);
    if (IsKeyEncodingLossless(column.type.id) && std::ranges::find(key_columns, position) != key_columns.end())
      continue;
    add_field(column.id, {position, column.type.id, columns[position]}, &column.missing_value);
  }
  add_dropped_fields_before(UINT32_MAX);
}

void RowCodec::DecodeOptionalFields(std::string_view rest, std::span<Value> row) const {
  for (const auto& [field, missing_value] : optional_fields_) {
    if (!rest.empty()) {
      rest = ReadRowColumns({&field, 1}, rest, row);
    } else if (field.is_needed) {
      row[field.column] = *missing_value;
    }
  }
}

void RowCodec::EncodeStoredValue(std::span<const Value> row, std::string& stored_value) const {
  const auto append_field = [&](const StoredField& field) {
    field.is_needed ? AppendRowColumn(field.type, row[field.column], stored_value)
                    : AppendRowColumn(field.type, {}, stored_value);
  };
  stored_value.clear();
  std::ranges::for_each(required_fields_, append_field);
  std::ranges::for_each(optional_fields_, append_field, &OptionalField::field);
}

}  // namespace hexad::sql
