#include "sql/catalog/table.h"

#include <algorithm>
#include <boost/crc.hpp>

#include "sql/catalog.pb.h"
#include "sql/catalog/names.h"
#include "sql/functions/legacy_regex.h"
#include "sql/parser/syntax.h"
#include "sql/row_codec.h"

namespace hexad::sql {
namespace {

// A prime, because unique ids are reserved in blocks of a power of two. It keeps OIDs positive as 32-bit integers.
constexpr uint32_t kOidCount = 536'870'909;

// The stored `detail` of a call whose function has a copy with the rules of legacy_regex.h, unless it uses that copy.
constexpr int32_t kHasPostgresRules = 1;
// The stored `detail` of a cast that IsTextToTimeCast. One with the legacy rules stores CastContext::kExplicit.
constexpr int32_t kPostgresTimeCast = 4;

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
    if (FindLegacyFunction(expression.detail)) node.set_detail(kHasPostgresRules);
  } else if (IsLegacyCast(expression)) {
    node.set_detail(static_cast<int32_t>(CastContext::kExplicit));
  } else {
    node.set_detail(IsTextToTimeCast(expression) ? kPostgresTimeCast : expression.detail);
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
  }
  while (expression.operands.size() < node.operand_count()) {
    expression.operands.push_back(DecodeSubtree(nodes, node_index));
  }
  if (expression.kind == ExpressionKind::kFunction) {
    expression.detail = FindBoundFunction(node.function_name(), expression.operands);
    const std::optional<int32_t> legacy_function = FindLegacyFunction(expression.detail);
    if (legacy_function && node.detail() != kHasPostgresRules && MayDependOnRules(expression))
      expression.detail = *legacy_function;
  } else if (IsTextToTimeCast(expression)) {
    expression.detail = kLegacyTimeCast;
  } else if (expression.kind == ExpressionKind::kCast && expression.detail == kPostgresTimeCast) {
    expression.detail = static_cast<int32_t>(CastContext::kExplicit);
  }
  return expression;
}

Expression DecodeExpression(const StoredExpression& nodes) {
  int node_index = 0;
  return DecodeSubtree(nodes, node_index);
}

std::optional<Expression> DecodeOptionalExpression(const StoredExpression& nodes) {
  return nodes.empty() ? std::nullopt : std::optional(DecodeExpression(nodes));
}

void EncodeColumn(const Column& column, stored::Column& message) {
  message.set_name(column.name);
  message.set_type(static_cast<uint32_t>(column.type.id));
  message.set_type_modifier(column.type.modifier);
  message.set_is_not_null(column.is_not_null);
  if (column.default_value) EncodeExpression(*column.default_value, *message.mutable_default_value());
  message.set_id(column.id);
  if (!IsNull(column.missing_value))
    AppendRowColumn(column.type.id, column.missing_value, *message.mutable_missing_value());
  message.set_identity(static_cast<uint32_t>(column.identity));
  message.mutable_owned_sequences()->Assign(column.owned_sequences.begin(), column.owned_sequences.end());
  message.set_comment(column.comment);
}

Column DecodeColumn(const stored::Column& message) {
  Column column{.name = message.name(),
                .type = {static_cast<TypeId>(message.type()), message.type_modifier()},
                .is_not_null = message.is_not_null(),
                .default_value = DecodeOptionalExpression(message.default_value()),
                .id = message.id(),
                .identity = static_cast<Identity>(message.identity()),
                .owned_sequences = {message.owned_sequences().begin(), message.owned_sequences().end()},
                .comment = message.comment()};
  if (std::string_view bytes = message.missing_value(); !bytes.empty())
    ReadRowColumn(column.type.id, bytes, column.missing_value);
  return column;
}

void EncodeIndex(const Index& index, stored::Index& message) {
  message.set_name(index.name);
  message.set_tree(index.tree);
  for (const size_t column : index.columns) message.add_columns(column);
  message.set_is_unique(index.is_unique);
  message.set_is_constraint(index.is_constraint);
  message.set_oid(index.oid);
  for (const Expression& expression : index.expressions)
    EncodeExpression(expression, *message.add_expressions()->mutable_nodes());
  if (index.predicate) EncodeExpression(*index.predicate, *message.mutable_predicate());
  for (const size_t column : index.included_columns) message.add_included_columns(column);
  for (const KeyOptions& options : index.options) {
    stored::KeyOptions& stored_options = *message.add_options();
    stored_options.set_is_descending(options.is_descending);
    stored_options.set_are_nulls_first(options.are_nulls_first);
    stored_options.set_operator_class(options.operator_class);
  }
  message.set_are_nulls_equal(index.are_nulls_equal);
  message.set_state(static_cast<uint32_t>(index.state));
  message.mutable_auxiliary_trees()->Assign(index.auxiliary_trees.begin(), index.auxiliary_trees.end());
  message.set_comment(index.comment);
  message.set_constraint_comment(index.constraint_comment);
  message.set_is_referenced(index.is_referenced);
}

Index DecodeIndex(const stored::Index& message) {
  Index index{.name = message.name(),
              .tree = message.tree(),
              .columns = {message.columns().begin(), message.columns().end()},
              .is_unique = message.is_unique(),
              .is_constraint = message.is_constraint(),
              .oid = message.oid(),
              .predicate = DecodeOptionalExpression(message.predicate()),
              .included_columns = {message.included_columns().begin(), message.included_columns().end()},
              .are_nulls_equal = message.are_nulls_equal(),
              .state = static_cast<IndexState>(message.state()),
              .auxiliary_trees = {message.auxiliary_trees().begin(), message.auxiliary_trees().end()},
              .comment = message.comment(),
              .constraint_comment = message.constraint_comment(),
              .is_referenced = message.is_referenced()};
  for (const stored::Expression& expression : message.expressions())
    index.expressions.push_back(DecodeExpression(expression.nodes()));
  for (const stored::KeyOptions& options : message.options()) {
    index.options.push_back({options.is_descending(), options.are_nulls_first(), options.operator_class()});
  }
  return index;
}

void EncodeForeignKey(const ForeignKey& key, stored::ForeignKey& message) {
  message.set_name(key.name);
  message.set_oid(key.oid);
  for (const size_t column : key.columns) message.add_columns(column);
  message.set_referenced_table(key.referenced_table);
  message.set_referenced_index(key.referenced_index);
  for (const uint32_t id : key.referenced_column_ids) message.add_referenced_column_ids(id);
  message.set_on_delete(static_cast<uint8_t>(key.on_delete));
  message.set_on_update(static_cast<uint8_t>(key.on_update));
  message.set_is_match_full(key.is_match_full);
  message.set_is_deferrable(key.is_deferrable);
  message.set_is_initially_deferred(key.is_initially_deferred);
  message.set_is_validated(key.is_validated);
  message.set_comment(key.comment);
}

ForeignKey DecodeForeignKey(const stored::ForeignKey& message) {
  return {message.name(),
          message.oid(),
          {message.columns().begin(), message.columns().end()},
          message.referenced_table(),
          message.referenced_index(),
          {message.referenced_column_ids().begin(), message.referenced_column_ids().end()},
          static_cast<ReferentialAction>(message.on_delete()),
          static_cast<ReferentialAction>(message.on_update()),
          message.is_match_full(),
          message.is_deferrable(),
          message.is_initially_deferred(),
          message.is_validated(),
          message.comment()};
}

// For a table of format version 1 or 2. A tree id is a unique id, so no later object gets these OIDs.
void DeriveIds(Table& table) {
  table.oid = MakeOid(table.primary_key.tree);
  table.primary_key.oid = table.oid + 1;
  for (Column& column : table.columns) column.id = ++table.last_column_id;
  table.last_required_column_id = table.last_column_id;
  for (Index& index : table.indexes) index.oid = MakeOid(index.tree);
  for (Check& check : table.checks) {
    const std::string identity = fmt::format("{} {}", table.oid, check.name);
    boost::crc_32_type hash;
    hash.process_bytes(identity.data(), identity.size());
    check.oid = kFirstUserOid + 2 * kOidCount + hash.checksum() % kOidCount;
  }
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

Index* Table::FindIndex(std::string_view index_name) {
  if (HasPrimaryKey() && primary_key.name == index_name) return &primary_key;
  const auto index = std::ranges::find(indexes, index_name, &Index::name);
  return index == indexes.end() ? nullptr : &*index;
}

const Index& Table::GetIndexByOid(Oid index_oid) const {
  for (const Index* index : ListIndexes()) {
    if (index->oid == index_oid) return *index;
  }
  throw Error(sql_state::kDataCorrupted, R"(table "{}" has no index with OID {})", name, index_oid);
}

Expression Table::MakeKeyExpression(const Index& index, size_t position) const {
  const size_t column = index.columns[position];
  if (column == Index::kExpression) return index.GetExpression(position);
  return MakeExpression(ExpressionKind::kColumn, columns[column].type, column);
}

void Table::VisitExpressions(absl::FunctionRef<void(Expression&)> visit) {
  for (Column& column : columns) {
    if (column.default_value) visit(*column.default_value);
  }
  for (Check& check : checks) visit(check.condition);
  for (Index& index : indexes) {
    std::ranges::for_each(index.expressions, visit);
    if (index.predicate) visit(*index.predicate);
  }
}

const Expression& Index::GetExpression(size_t position) const {
  return expressions[std::ranges::count(std::span(columns).first(position), kExpression)];
}

void Index::CollectColumns(ColumnSet& column_set) const {
  for (const size_t column : columns) {
    if (column != kExpression) column_set[column] = true;
  }
  for (const Expression& expression : expressions) sql::CollectColumns(expression, column_set);
  if (predicate) sql::CollectColumns(*predicate, column_set);
}

Oid MakeOid(uint64_t unique_id) { return kFirstUserOid + 2 * static_cast<Oid>(unique_id % kOidCount); }

void EncodeTable(const Table& table, stored::Table& message) {
  for (const Column& column : table.columns) EncodeColumn(column, *message.add_columns());
  for (const auto& [id, type] : table.dropped_columns)
    EncodeColumn({.type = type, .id = id}, *message.add_dropped_columns());
  EncodeIndex(table.primary_key, *message.mutable_primary_key());
  for (const Index& index : table.indexes) EncodeIndex(index, *message.add_indexes());
  for (const Check& check : table.checks) {
    stored::Check& stored_check = *message.add_checks();
    stored_check.set_name(check.name);
    EncodeExpression(check.condition, *stored_check.mutable_condition());
    stored_check.set_oid(check.oid);
    stored_check.set_is_unvalidated(!check.is_validated);
    stored_check.set_comment(check.comment);
  }
  for (const ForeignKey& key : table.foreign_keys) EncodeForeignKey(key, *message.add_foreign_keys());
  message.set_oid(table.oid);
  message.set_last_column_id(table.last_column_id);
  message.set_last_required_column_id(table.last_required_column_id);
  message.set_owner(table.owner);
  message.set_comment(table.comment);
  if (table.access.is_explicit) EncodeAccessList(table.access, *message.mutable_access());
}

Table DecodeTable(std::string_view key, const stored::Table& message) {
  const QualifiedName name = SplitRelationKey(key);
  Table table{.name = std::string(name.name),
              .primary_key = DecodeIndex(message.primary_key()),
              .oid = message.oid(),
              .schema = std::string(name.schema),
              .key = std::string(key),
              .owner = message.owner(),
              .comment = message.comment(),
              .last_column_id = message.last_column_id(),
              .last_required_column_id = message.last_required_column_id(),
              .access = DecodeAccessList(message.access())};
  for (const stored::Column& column : message.columns()) table.columns.push_back(DecodeColumn(column));
  for (const stored::Column& column : message.dropped_columns())
    table.dropped_columns.push_back({column.id(), DecodeColumn(column).type});
  for (const stored::Index& index : message.indexes()) table.indexes.push_back(DecodeIndex(index));
  for (const stored::Check& check : message.checks()) {
    table.checks.push_back(
        {check.name(), DecodeExpression(check.condition()), check.oid(), !check.is_unvalidated(), check.comment()});
  }
  std::ranges::transform(message.foreign_keys(), std::back_inserter(table.foreign_keys), DecodeForeignKey);
  if (table.oid == 0) DeriveIds(table);
  return table;
}

}  // namespace hexad::sql
