// The stored form of keys and rows. Both are compact, because every byte is sent to six copies.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "sql/value.h"

namespace hexad::sql {

// Appends a self-delimiting encoding whose memcmp order is the SQL order, with NULL last. Values that compare equal
// have the same encoding. Its first byte is never 0xff, so `prefix + "\xff"` bounds every key with that prefix.
void AppendKeyColumn(TypeId type, const Value& value, std::string& key);
// Consumes one column from the front of `key`.
void ReadKeyColumn(TypeId type, std::string_view& key, Value& value);
// False if ReadKeyColumn loses information (a numeric's scale, a char's padding, the sign of a float zero, all of an
// interval, a jsonb or an array), so the row must store the column too. Only if it is true are equal values also
// identical.
bool IsKeyEncodingLossless(TypeId type);

// Appends a self-delimiting encoding of a value or NULL.
void AppendRowColumn(TypeId type, const Value& value, std::string& row);
// Both consume one column from the front of `row`.
void ReadRowColumn(TypeId type, std::string_view& row, Value& value);
void SkipRowColumn(TypeId type, std::string_view& row);

enum class RowEncoding : uint8_t { kInteger, kNumeric, kString, kPaddedString, kUuid };
RowEncoding GetRowEncoding(TypeId type);

struct StoredField {
  size_t column;
  TypeId type;
  bool is_needed;
  RowEncoding encoding = GetRowEncoding(type);
};
// Reads the first columns of `row`, and sets `values[field.column]` for each one that is needed. Returns the rest.
std::string_view ReadRowColumns(std::span<const StoredField> fields, std::string_view row, std::span<Value> values);

}  // namespace hexad::sql
