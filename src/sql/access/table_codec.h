// How a table's rows and index entries are laid out in its trees.
//
//   Row:          primary key columns (or a generated number) -> the columns that the key does not restore, by id
//   Unique entry: index columns, none of them NULL            -> the row's key
//   Other entry:  index columns, then the row's key           -> empty
//
// A row lacks the columns that were added after it was written, and has a field for each dropped column before those.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/table.h"
#include "sql/row_codec.h"

namespace hexad::sql {

// Replaces `key` by the encoding of the columns of an index without expressions. Returns false if one is NULL. Throws
// 54000 if it is too long.
bool EncodeIndexColumns(const Table& table, const Index& index, std::span<const Value> row, std::string& key);
void EncodeGeneratedKey(uint64_t unique_id, std::string& key);

// A bound on the key and value together of any entry in the tree of `index`, which may be the table's primary_key. It
// holds for stored entries because only a change that widens a column's type keeps them.
size_t GetMaxEntryBytes(const Table& table, const Index& index);

struct IndexEntry {
  // Empty if the row does not satisfy the index's predicate.
  std::string key;
  std::string value;

  // Whether another row can have the same key, which is then a violation.
  [[nodiscard]] bool CanConflict() const { return !value.empty(); }
  bool operator==(const IndexEntry&) const = default;
};

// An entry of the change log of an index that is being built. A later change of the same entry replaces it.
struct IndexChange {
  IndexEntry entry;
  bool is_insertion = false;
};
// Logs that `entry` is inserted or erased. The transaction has locked its row.
void LogIndexChange(engine::Transaction& transaction, const Index& index, const IndexEntry& entry, bool is_insertion);
IndexChange DecodeIndexChange(std::string_view log_key, std::string_view log_value);

// Computes the entries of rows in one index. Its session's fiber owns it.
class IndexEncoder {
 public:
  IndexEncoder(const Table& table, const Index& index, ExecutionContext& context);
  // Between executions: `context` replaces that of the constructor.
  void SetContext(ExecutionContext& context) { context_ = &context; }

  [[nodiscard]] const Index& GetIndex() const { return *index_; }
  // Replaces `key` by the encoding of the row's values in the index, or by nothing if the row has no entry. Returns
  // whether another row with these values would be a duplicate. Throws 54000 if they are too long.
  bool EncodeKey(std::span<const Value> row, std::string& key) const;
  void EncodeEntry(std::span<const Value> row, std::string_view row_key, IndexEntry& entry) const;
  // One for each of the index's columns and expressions.
  [[nodiscard]] Row ComputeKeyValues(std::span<const Value> row) const;

 private:
  const Table* table_;
  const Index* index_;
  ExecutionContext* context_;
  // Copies, because evaluation changes them. Unless the index is plain, there is one for each of its columns.
  std::vector<Expression> keys_;
  std::optional<Expression> predicate_;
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
    const std::string_view rest = ReadRowColumns(required_fields_, stored_value, row);
    if (!optional_fields_.empty()) [[unlikely]] {
      DecodeOptionalFields(rest, row);
    }
  }
  void DecodeRow(std::string_view key, std::string_view stored_value, std::span<Value> row) const {
    DecodeKey(key, row);
    DecodeStoredValue(stored_value, row);
  }

  // Requires the constructor for all columns.
  void EncodeStoredValue(std::span<const Value> row, std::string& stored_value) const;

 private:
  struct OptionalField {
    StoredField field;
    // Null for a dropped column.
    const Value* missing_value;
  };

  void AddFields(const Table& table, const ColumnSet& columns);
  void DecodeOptionalFields(std::string_view rest, std::span<Value> row) const;

  std::vector<StoredField> key_fields_;
  // A stored value consists of these, and any number of the optional ones.
  std::vector<StoredField> required_fields_;
  std::vector<OptionalField> optional_fields_;
};

}  // namespace hexad::sql
