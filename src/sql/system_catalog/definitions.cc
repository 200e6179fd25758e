#include "sql/system_catalog/definitions.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "sql/catalog/catalog_entry.h"
#include "sql/catalog/system_views.h"
#include "sql/catalog/view.h"
#include "sql/parser/identifier.h"

namespace hexad::sql {
namespace {

std::string FormatColumnList(const Table& table, std::span<const size_t> columns) {
  std::vector<std::string> names;
  for (const size_t column : columns) names.push_back(QuoteIdentifier(table.columns[column].name));
  return fmt::format("({})", fmt::join(names, ", "));
}

std::string FormatIncludedColumns(const Table& table, const Index& index) {
  return index.included_columns.empty() ? "" : " INCLUDE " + FormatColumnList(table, index.included_columns);
}

std::string FormatKeyOptions(const KeyOptions& options) {
  std::string text = options.operator_class.empty() ? "" : " " + options.operator_class;
  if (options.is_descending) text += " DESC";
  if (options.are_nulls_first != options.is_descending)
    text += options.are_nulls_first ? " NULLS FIRST" : " NULLS LAST";
  return text;
}

}  // namespace

bool HasDefault(const Column& column) {
  const std::optional<Expression>& value = column.default_value;
  return value && column.identity == Identity::kNone &&
         !(value->kind == ExpressionKind::kConstant && IsNull(value->value));
}

std::string FormatQualifiedName(const std::string& schema, const std::string& name) {
  return QuoteIdentifier(schema) + "." + QuoteIdentifier(name);
}

std::string FormatIndexColumn(const Table& table, const Index& index, size_t position, const DeparseOptions& options) {
  const size_t key_count = index.columns.size();
  const size_t column = position < key_count ? index.columns[position] : index.included_columns[position - key_count];
  if (column != Index::kExpression) return QuoteIdentifier(table.columns[column].name);
  const Expression& key = index.GetExpression(position);
  const std::string text = FormatExpression(key, table, options);
  return IsSpelledAsCall(key) ? text : "(" + text + ")";
}

std::string FormatIndexDefinition(const Table& table, const Index& index, std::string_view table_name,
                                  const DeparseOptions& options) {
  std::vector<std::string> keys;
  keys.reserve(index.columns.size());
  for (size_t position = 0; position < index.columns.size(); ++position) {
    keys.push_back(FormatIndexColumn(table, index, position, options) +
                   (index.options.empty() ? "" : FormatKeyOptions(index.options[position])));
  }
  return fmt::format("CREATE {}INDEX {} ON {} USING btree ({}){}{}{}", index.is_unique ? "UNIQUE " : "",
                     QuoteIdentifier(index.name), table_name, fmt::join(keys, ", "),
                     FormatIncludedColumns(table, index), index.are_nulls_equal ? " NULLS NOT DISTINCT" : "",
                     index.predicate ? " WHERE " + FormatExpression(*index.predicate, table, options) : "");
}

std::vector<ConstraintSummary> ListConstraints(const Table& table) {
  std::vector<ConstraintSummary> constraints;
  for (const Index* index : table.ListIndexes()) {
    if (!index->is_constraint) continue;
    constraints.push_back({index->oid, index->name, index == &table.primary_key ? "p" : "u", index->columns,
                           index->constraint_comment, index});
  }
  for (const Check& check : table.checks) {
    std::vector<size_t> columns;
    VisitNodes(check.condition, [&columns](const Expression& node) {
      if (node.kind == ExpressionKind::kColumn && std::ranges::count(columns, node.detail) == 0)
        columns.push_back(node.detail);
    });
    constraints.push_back({check.oid, check.name, "c", std::move(columns), check.comment, nullptr, &check});
  }
  for (const ForeignKey& key : table.foreign_keys)
    constraints.push_back({key.oid, key.name, "f", key.columns, key.comment, nullptr, nullptr, &key});
  return constraints;
}

bool HasConstraintWithoutIndex(const Table& table, Oid oid) {
  return std::ranges::count(table.checks, oid, &Check::oid) > 0 ||
         std::ranges::count(table.foreign_keys, oid, &ForeignKey::oid) > 0;
}

std::string_view FormatAction(ReferentialAction action) {
  using enum ReferentialAction;
  if (action == kSetNull || action == kSetDefault) return action == kSetNull ? "SET NULL" : "SET DEFAULT";
  return action == kNoAction ? "NO ACTION" : action == kRestrict ? "RESTRICT" : "CASCADE";
}

std::vector<size_t> ListReferencedColumns(const Table& referenced_table, const ForeignKey& key) {
  std::vector<size_t> columns;
  columns.reserve(key.columns.size());
  for (const uint32_t id : key.referenced_column_ids) {
    columns.push_back(std::ranges::find(referenced_table.columns, id, &Column::id) - referenced_table.columns.begin());
  }
  return columns;
}

std::string FormatConstraintDefinition(const Catalog& catalog, const Table& table, const ConstraintSummary& constraint,
                                       const DeparseOptions& options) {
  if (const Check* check = constraint.check) {
    return fmt::format("CHECK ({}){}", FormatExpression(check->condition, table, options),
                       check->is_validated ? "" : " NOT VALID");
  }
  if (const ForeignKey* key = constraint.foreign_key) {
    const Table& referenced_table = *catalog.FindTableByOid(key->referenced_table);
    const auto format_action = [](std::string_view event, ReferentialAction action) {
      return action == ReferentialAction::kNoAction ? "" : fmt::format(" ON {} {}", event, FormatAction(action));
    };
    const std::optional<std::string> visible_name =
        options.context.resolver->FormatObjectName(TypeId::kRegclass, referenced_table.oid);
    return fmt::format("FOREIGN KEY {} REFERENCES {}{}{}{}{}{}{}{}", FormatColumnList(table, key->columns),
                       visible_name.value_or(FormatQualifiedName(referenced_table.schema, referenced_table.name)),
                       FormatColumnList(referenced_table, ListReferencedColumns(referenced_table, *key)),
                       key->is_match_full ? " MATCH FULL" : "", format_action("UPDATE", key->on_update),
                       format_action("DELETE", key->on_delete), key->is_deferrable ? " DEFERRABLE" : "",
                       key->is_initially_deferred ? " INITIALLY DEFERRED" : "", key->is_validated ? "" : " NOT VALID");
  }
  const Index& index = *constraint.index;
  return fmt::format("{} {}{}{}", constraint.kind == "p" ? "PRIMARY KEY" : "UNIQUE",
                     index.are_nulls_equal ? "NULLS NOT DISTINCT " : "", FormatColumnList(table, index.columns),
                     FormatIncludedColumns(table, index));
}

std::optional<std::string> FormatReferencedExpression(std::string_view reference, const Table& table,
                                                      const DeparseOptions& options) {
  using enum ExpressionReference::Kind;
  const auto matches = [reference](ExpressionReference candidate) { return candidate.Encode() == reference; };
  for (const Column& column : table.columns) {
    if (HasDefault(column) && matches({kDefault, column.id}))
      return FormatExpression(*column.default_value, table, options);
  }
  for (const Check& check : table.checks) {
    if (matches({kCheck, check.oid})) return FormatExpression(check.condition, table, options);
  }
  for (const Index& index : table.indexes) {
    if (index.predicate && matches({kIndexPredicate, index.oid}))
      return FormatExpression(*index.predicate, table, options);
    if (!matches({kIndexKeys, index.oid})) continue;
    std::vector<std::string> keys;
    keys.reserve(index.expressions.size());
    for (const Expression& key : index.expressions) keys.push_back(FormatExpression(key, table, options));
    return fmt::format("{}", fmt::join(keys, ", "));
  }
  return std::nullopt;
}

std::string FormatViewDefinition(const Catalog& catalog, const Table& view, const ValueContext& context) {
  const auto find_relation = [&catalog](const ViewReference& reference) {
    return IsSystemSchema(reference.schema) ? FindSystemView(reference.schema, reference.name)
                                            : catalog.FindTableByOid(reference.oid);
  };
  const std::string query = FormatViewQuery(*view.view, find_relation, context, /*omits_visible_schemas=*/true);
  if (std::ranges::equal(view.columns, view.view->output_names, {}, &Column::name)) return fmt::format(" {};", query);
  std::vector<std::string> names;
  names.reserve(view.columns.size());
  for (const Column& column : view.columns) names.push_back(QuoteIdentifier(column.name));
  return fmt::format(" SELECT {0} FROM ({1}) renamed({0});", fmt::format("{}", fmt::join(names, ", ")), query);
}

}  // namespace hexad::sql
