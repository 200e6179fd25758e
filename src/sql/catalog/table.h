// The definition of a table, and its stored form.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "engine/transaction.h"
#include "sql/expression/expression.h"

namespace hexad::sql {

struct Column {
  std::string name;
  Type type;
  bool is_not_null = false;
  std::optional<Expression> default_value;
};

struct Index {
  std::string name;
  engine::TreeId tree = 0;
  std::vector<size_t> columns;
  bool is_unique = false;
  // It implements a PRIMARY KEY or UNIQUE constraint of the same name.
  bool is_constraint = false;
};

struct Check {
  std::string name;
  Expression condition;
};

struct Table {
  std::string name;
  std::vector<Column> columns;
  // Its tree holds the rows. In a keyless table it has no name and no columns, and the key is a generated number.
  Index primary_key;
  // In order of creation.
  std::vector<Index> indexes;
  // In order of name.
  std::vector<Check> checks;
  // Set for a system view, which has no trees.
  std::vector<Row> (*generate_rows)(ExecutionContext& context) = nullptr;

  [[nodiscard]] bool HasPrimaryKey() const { return !primary_key.columns.empty(); }
  [[nodiscard]] std::optional<size_t> FindColumn(std::string_view column_name) const;
  // Throws 42703.
  [[nodiscard]] size_t GetColumnIndex(std::string_view column_name) const;
  // The primary key, if there is one, and then the other indexes.
  [[nodiscard]] std::vector<const Index*> ListIndexes() const;
  // Such as "a, b".
  [[nodiscard]] std::string FormatColumnNames(const Index& index, std::string_view separator) const;
};

std::string EncodeTableEntry(const Table& table);
std::string EncodeIndexEntry();
// Returns std::nullopt for an index's entry. Throws if `entry` is malformed or has another format version.
std::optional<Table> DecodeCatalogEntry(std::string_view name, std::string_view entry);

}  // namespace hexad::sql
