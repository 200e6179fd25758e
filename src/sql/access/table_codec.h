// How a table's rows and index entries are laid out in its trees.
//
//   Row:          primary key columns (or a generated number) -> the columns that the key does not restore
//   Unique entry: index columns, none of them NULL            -> the row's key
//   Other entry:  index columns, then the row's key           -> empty
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/table.h"
#include "sql/row_codec.h"

namespace hexad::sql {

// Replaces `key` by the encoding of the index's columns. Returns false if one is NULL. Throws 54000 if it is too long.
bool EncodeIndexColumns(const Table& table, const Index& index, std::span<const Value> row, std::string& key);
void EncodeGeneratedKey(uint64_t unique_id, std::string& key);

// A bound on the key and value together of any entry in the tree of `index`, which may be the table's primary_key. It
// holds for stored entries only because a column's type never changes.
size_t GetMaxEntryBytes(const Table& table, const Index& index);

struct IndexEntry {
  std::string key;
  std::string value;

  void Encode(const Table& table, const Index& index, std::span<const Value> row, std::string_view row_key);
  // Whether another row can have the same key, which is then a violation.
  [[nodiscard]] bool CanConflict() const { return !value.empty(); }
  bool operator==(const IndexEntry&) const = default;
};

// Decodes the index's columns into `row`, and returns the row's key.
std::string_view DecodeIndexEntry(const Table& table, const Index& index, std::string_view key, std::string_view value,
                                  std::span<Value> row);

// Converts between rows and their stored form, for a set of columns that is fixed in advance. Its session's fiber owns
// it.
class RowCodec {
 public:
  RowCodec() = default;
  // For all columns.
  explicit RowCodec(const Table& table);
  RowCodec(const Table& table, const ColumnSet& columns);

  // Together these set the chosen columns of `row`. They may overwrite other key columns.
  void DecodeKey(std::string_view key, std::span<Value> row) const {
    for (const StoredField& field : key_fields_) ReadKeyColumn(field.type, key, row[field.column]);
  }
  void DecodeStoredValue(std::string_view stored_value, std::span<Value> row) const {
    ReadRowColumns(value_fields_, stored_value, row);
  }
  void DecodeRow(std::string_view key, std::string_view stored_value, std::span<Value> row) const {
    DecodeKey(key, row);
    DecodeStoredValue(stored_value, row);
  }

  // Requires a codec for all columns.
  void EncodeStoredValue(std::span<const Value> row, std::string& stored_value) const;

 private:
  // Each ends with its last needed field.
  std::vector<StoredField> key_fields_;
  std::vector<StoredField> value_fields_;
};

}  // namespace hexad::sql
