#include "sql/catalog/table.h"

#include <algorithm>

#include "protocol/format_version.h"
#include "sql/catalog.pb.h"
#include "sql/expression/functions.h"
#include "sql/parser/identifier.h"
#include "sql/parser/syntax.h"
#include "sql/row_codec.h"

namespace hexad::sql {
namespace {

// Covers the catalog entries and the encoding of rows and keys.

using StoredExpression = google::protobuf::RepeatedPtrField<stored::ExpressionNode>;

void EncodeExpression(const Expression& expression, StoredExpression& nodes) {
  stored::ExpressionNode& node = *nodes.Add();
  node.set_kind(static_cast<int32_t>(expression.kind));
  node.set_type(static_cast<uint32_t>(expression.type.id));
  node.set_type_modifier(expression.type.modifier);
  node.set_operand_count(expression.operands.size());
  if (expression.kind == ExpressionKind::kConstant) {
    AppendRowColumn(expression.type.id, expression.value, *node.mutable_constant());
  }
  if (expression.kind == ExpressionKind::kFunction) {
    node.set_function_name(std::string(GetFunction(expression.detail).name));
  } else {
    node.set_detail(expression.detail);
  }
  for (const Expression& operand : expression.operands) EncodeExpression(operand, nodes);
}

Expression DecodeSubtree(const StoredExpression& nodes, int& node_index) {
  if (node_index == nodes.size()) throw Error(sql_state::kDataCorrupted, "expression in the catalog is truncated");
  const stored::ExpressionNode& node = nodes[node_index++];
  Expression expression = MakeExpression(static_cast<ExpressionKind>(node.kind()),
                                         {static_cast<TypeId>(node.type()), node.type_modifier()}, node.detail());
  if (expression.kind == ExpressionKind::kConstant) {
    std::string_view bytes = node.constant();
    ReadRowColumn(expression.type.id, bytes, expression.value);
  } else if (expression.kind == ExpressionKind::kFunction) {
    const std::optional<int32_t> function = FindFunction(node.function_name());
    if (!function) RejectFeature(fmt::format("function {} in the catalog", node.function_name()));
    expression.detail = *function;
  }
  while (expression.operands.size() < node.operand_count()) {
    expression.operands.push_back(DecodeSubtree(nodes, node_index));
  }
  return expression;
}

Expression DecodeExpression(const StoredExpression& nodes) {
  int node_index = 0;
  return DecodeSubtree(nodes, node_index);
}

void EncodeIndex(const Index& index, stored::Index& message) {
  message.set_name(index.name);
  message.set_tree(index.tree);
  for (const size_t column : index.columns) message.add_columns(column);
  message.set_is_unique(index.is_unique);
  message.set_is_constraint(index.is_constraint);
}

Index DecodeIndex(const stored::Index& message) {
  return {.name = message.name(),
          .tree = message.tree(),
          .columns = {message.columns().begin(), message.columns().end()},
          .is_unique = message.is_unique(),
          .is_constraint = message.is_constraint()};
}

}  // namespace

std::optional<size_t> Table::FindColumn(std::string_view column_name) const {
  const auto column = std::ranges::find(columns, column_name, &Column::name);
  if (column == columns.end()) return std::nullopt;
  return column - columns.begin();
}

size_t Table::GetColumnIndex(std::string_view column_name) const {
  if (const std::optional<size_t> column = FindColumn(column_name)) return *column;
  throw Error(sql_state::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)", column_name, name);
}

std::vector<const Index*> Table::ListIndexes() const {
  std::vector<const Index*> all_indexes;
  all_indexes.reserve(indexes.size() + 1);
  if (HasPrimaryKey()) all_indexes.push_back(&primary_key);
  for (const Index& index : indexes) all_indexes.push_back(&index);
  return all_indexes;
}

std::string Table::FormatColumnNames(const Index& index, std::string_view separator) const {
  std::string names;
  for (const size_t column : index.columns) {
    if (!names.empty()) names += separator;
    names += QuoteIdentifier(columns[column].name);
  }
  return names;
}

std::string EncodeTableEntry(const Table& table) {
  stored::Relation relation;
  relation.set_format_version(kFormatVersion);
  stored::Table& message = *relation.mutable_table();
  for (const Column& column : table.columns) {
    stored::Column& stored_column = *message.add_columns();
    stored_column.set_name(column.name);
    stored_column.set_type(static_cast<uint32_t>(column.type.id));
    stored_column.set_type_modifier(column.type.modifier);
    stored_column.set_is_not_null(column.is_not_null);
    if (column.default_value) EncodeExpression(*column.default_value, *stored_column.mutable_default_value());
  }
  EncodeIndex(table.primary_key, *message.mutable_primary_key());
  for (const Index& index : table.indexes) EncodeIndex(index, *message.add_indexes());
  for (const Check& check : table.checks) {
    stored::Check& stored_check = *message.add_checks();
    stored_check.set_name(check.name);
    EncodeExpression(check.condition, *stored_check.mutable_condition());
  }
  return relation.SerializeAsString();
}

std::string EncodeIndexEntry() {
  stored::Relation relation;
  relation.set_format_version(kFormatVersion);
  return relation.SerializeAsString();
}

std::optional<Table> DecodeCatalogEntry(std::string_view name, std::string_view entry) {
  stored::Relation relation;
  if (!relation.ParseFromArray(entry.data(), static_cast<int>(entry.size()))) {
    throw Error(sql_state::kDataCorrupted, R"(catalog entry of relation "{}" is malformed)", name);
  }
  if (!IsReadableFormatVersion(relation.format_version())) {
    throw Error(sql_state::kFeatureNotSupported,
                R"(relation "{}" has format version {}, but this server reads at most {})", name,
                relation.format_version(), kFormatVersion);
  }
  if (!relation.has_table()) return std::nullopt;

  const stored::Table& message = relation.table();
  Table table{.name = std::string(name), .primary_key = DecodeIndex(message.primary_key())};
  for (const stored::Column& column : message.columns()) {
    table.columns.push_back({.name = column.name(),
                             .type = {static_cast<TypeId>(column.type()), column.type_modifier()},
                             .is_not_null = column.is_not_null()});
    if (!column.default_value().empty()) table.columns.back().default_value = DecodeExpression(column.default_value());
  }
  for (const stored::Index& index : message.indexes()) table.indexes.push_back(DecodeIndex(index));
  for (const stored::Check& check : message.checks()) {
    table.checks.push_back({check.name(), DecodeExpression(check.condition())});
  }
  return table;
}

}  // namespace hexad::sql
