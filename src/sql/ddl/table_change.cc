#include "sql/ddl/table_change.h"

#include <algorithm>

#include "sql/ddl/constraints.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/table_builds.h"
#include "sql/ddl/views.h"
#include "sql/expression/coercion.h"
#include "sql/expression/deparse.h"
#include "sql/functions/legacy_regex.h"
#include "sql/types/array.h"
#include "sql/types/numeric.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

bool UsesColumn(const Expression& expression, size_t position) {
  if (expression.kind == kColumn) return static_cast<size_t>(expression.detail) == position;
  return std::ranges::any_of(expression.operands,
                             [position](const Expression& operand) { return UsesColumn(operand, position); });
}

bool ComputesWithColumn(const Index& index, size_t position) {
  return (index.predicate && UsesColumn(*index.predicate, position)) ||
         std::ranges::any_of(index.expressions,
                             [position](const Expression& key) { return UsesColumn(key, position); });
}

bool UsesColumn(const Index& index, size_t position) {
  return std::ranges::count(index.columns, position) > 0 || std::ranges::count(index.included_columns, position) > 0 ||
         ComputesWithColumn(index, position);
}

// A function such as to_hex or a shift can. Arithmetic cannot, since it fails instead of wrapping.
bool MayDependOnIntegerWidth(const Expression& expression, size_t position) {
  return std::ranges::any_of(expression.operands, [&](const Expression& operand) {
    return (expression.kind == kFunction && IsInteger(GetScalarType(operand.type.id)) &&
            UsesColumn(operand, position)) ||
           MayDependOnIntegerWidth(operand, position);
  });
}

// These two close the gap that the column at `position` leaves.
void ShiftColumns(Expression& expression, size_t position) {
  if (expression.kind == kColumn && static_cast<size_t>(expression.detail) > position) --expression.detail;
  for (Expression& operand : expression.operands) ShiftColumns(operand, position);
}

void ShiftColumns(Index& index, size_t position) {
  for (std::vector<size_t>* columns : {&index.columns, &index.included_columns}) {
    for (size_t& column : *columns) {
      if (column != Index::kExpression && column > position) --column;
    }
  }
}

// Whether every stored value of `source` is, byte for byte, the same value of `target`.
bool IsWidening(Type source, Type target) {
  if (source == target) return true;
  if (IsArray(source.id) && IsArray(target.id)) {
    return IsWidening({GetElementType(source.id), source.modifier}, {GetElementType(target.id), target.modifier});
  }
  if (!IsRelabeling(source.id, target.id)) return false;
  if (target.modifier < 0) return true;
  if (source.modifier < 0 || target.id == TypeId::kChar || target.id == TypeId::kInterval) return false;
  if (target.id == TypeId::kNumeric &&
      NumericModifier::Decode(source.modifier).scale != NumericModifier::Decode(target.modifier).scale) {
    return false;
  }
  return source.modifier <= target.modifier;
}

// Whether `conversion` returns the column with `id` of `table`, and changes no stored byte.
bool IsIdentityConversion(const Expression& conversion, const Table& table, uint32_t id) {
  if (conversion.kind == kColumn) return table.columns[conversion.detail].id == id;
  return conversion.kind == kCast && IsWidening(conversion.operands[0].type, conversion.type) &&
         IsIdentityConversion(conversion.operands[0], table, id);
}

// Whether a row on which `condition` is not false has no NULL in the column.
bool ExcludesNull(const Expression& condition, size_t position) {
  if (condition.kind == kAnd) {
    return std::ranges::any_of(condition.operands,
                               [position](const Expression& part) { return ExcludesNull(part, position); });
  }
  if (condition.kind != kNot || condition.operands[0].kind != kIsNull) return false;
  const Expression& operand = condition.operands[0].operands[0];
  return operand.kind == kColumn && UsesColumn(operand, position);
}

Error DescribeTable(Error error, const Table& table) {
  error.schema_name = table.schema;
  error.table_name = table.name;
  return error;
}

}  // namespace

void TableChange::FillLastColumn() {
  Column& column = table_.columns.back();
  const Expression value = GetDefaultValue(column);
  if (CallsVolatileFunction(value)) {
    conversions_.emplace(column.id, value);
    needs_rewrite_ = true;
  } else {
    column.missing_value = EvaluateExpression(value, {}, context_);
    conversions_.emplace(column.id, Expression{.type = column.type, .value = column.missing_value});
  }
  if (column.is_not_null && IsNull(column.missing_value)) unvalidated_columns_.insert(column.id);
}

void TableChange::DropColumn(size_t position, bool is_cascade) {
  const Column& column = table_.columns[position];
  DropDependentViews(
      context_, table_, [&column](const ViewReference& reference) { return reference.UsesColumn(column.id); },
      fmt::format("column {} of table {}", column.name, table_.name), is_cascade);
  std::erase_if(table_.checks, [position](const Check& check) { return UsesColumn(check.condition, position); });
  std::erase_if(table_.foreign_keys,
                [position](const ForeignKey& key) { return std::ranges::count(key.columns, position) > 0; });
  DropIndexesIf([position](const Index& index) { return UsesColumn(index, position); }, is_cascade);
  for (const Oid oid : column.owned_sequences) DropSequenceLater(oid, is_cascade);
  table_.dropped_columns.insert(std::ranges::upper_bound(table_.dropped_columns, column.id, {}, &DroppedColumn::id),
                                {column.id, column.type});
  table_.columns.erase(table_.columns.begin() + static_cast<ptrdiff_t>(position));

  table_.VisitExpressions([position](Expression& expression) { ShiftColumns(expression, position); });
  for (ForeignKey& key : table_.foreign_keys) {
    for (size_t& key_column : key.columns) key_column -= key_column > position ? 1 : 0;
  }
  ShiftColumns(table_.primary_key, position);
  for (Index& index : table_.indexes) ShiftColumns(index, position);
}

void TableChange::DropIndexesIf(absl::FunctionRef<bool(const Index&)> predicate, bool is_cascade) {
  const auto release_if_dropped = [&](const Index& index) {
    if (!predicate(index)) return false;
    if (index.is_referenced) {
      const auto is_reference = [&index](const ForeignKey& key) { return key.referenced_index == index.oid; };
      if (std::erase_if(table_.foreign_keys, is_reference) > 0 && !is_cascade) {
        ThrowDependentsExist(fmt::format("index {}", index.name),
                             fmt::format("A foreign key of table {}", table_.name));
      }
      DropReferences(context_, old_table_, index.oid, is_cascade);
    }
    context_.catalog.EraseEntry(MakeRelationKey({table_.schema, index.name}));
    return true;
  };
  std::erase_if(table_.indexes, release_if_dropped);
  if (!table_.HasPrimaryKey() || !release_if_dropped(table_.primary_key)) return;
  DropDependentViews(context_, table_, std::mem_fn(&ViewReference::uses_primary_key),
                     fmt::format("the primary key of table {}", table_.name), is_cascade);
  // Rows are stored in key order, and index entries refer to their keys.
  table_.primary_key = {};
  needs_rewrite_ = true;
}

void TableChange::ConvertColumn(size_t position, Type type, Expression conversion) {
  const Table previous_table = table_;
  Column& column = table_.columns[position];
  if (conversions_.contains(column.id))
    RejectFeature(fmt::format(R"(changing the type of column "{}" twice)", column.name));
  if (HasDependentView(context_, table_,
                       [&column](const ViewReference& reference) { return reference.UsesColumn(column.id); }))
    throw Error(sql_state::kFeatureNotSupported, R"(cannot alter type of column "{}", which a view uses)", column.name);
  // Binding may have relabeled the column itself.
  const bool is_in_place = IsIdentityConversion(conversion, old_table_, column.id) && IsWidening(column.type, type) &&
                           std::ranges::none_of(table_.indexes, [position](const Index& index) {
                             return ComputesWithColumn(index, position);
                           });
  column.type = type;
  conversions_.emplace(column.id, std::move(conversion));
  RebindExpressions(previous_table, position);
  for (Index& index : table_.indexes) {
    for (size_t key = 0; key < index.options.size(); ++key) {
      // As in PostgreSQL, a key with its type's default operator class gets that of its new type.
      if (IsDefaultOperatorClass(index.options[key].operator_class) &&
          UsesColumn(table_.MakeKeyExpression(index, key), position))
        index.options[key].operator_class.clear();
    }
  }
  for (const Index* index : table_.ListIndexes()) CheckKeyTypes(table_, *index);
  const bool is_wider_integer =
      IsInteger(GetScalarType(type.id)) && type.id != previous_table.columns[position].type.id;
  for (const Check& check : table_.checks) {
    const bool may_change = is_in_place ? is_wider_integer && MayDependOnIntegerWidth(check.condition, position)
                                        : UsesColumn(check.condition, position);
    if (check.is_validated && may_change) RequireValidation(check);
  }
  if (is_in_place) return;
  CheckColumnHasNoForeignKey(position);
  needs_rewrite_ = true;
  if (column.is_not_null) unvalidated_columns_.insert(column.id);
}

void TableChange::CheckColumnHasNoForeignKey(size_t position) const {
  const auto is_in_key = [&](const ForeignKey& key) {
    return std::ranges::count(key.columns, position) > 0 ||
           (key.referenced_table == table_.oid &&
            std::ranges::count(key.referenced_column_ids, table_.columns[position].id) > 0);
  };
  const auto is_referenced = [&](const Index* index) {
    return index->is_referenced && UsesColumn(*index, position) &&
           !LockReferencingTables(context_, old_table_, index->oid).empty();
  };
  RejectFeatureIf(
      std::ranges::any_of(table_.foreign_keys, is_in_key) || std::ranges::any_of(table_.ListIndexes(), is_referenced),
      "a change of type that rewrites a column of a foreign key");
}

// As in PostgreSQL, an expression means what its text would mean with the new type.
void TableChange::RebindExpressions(const Table& previous_table, size_t position) {
  const auto rebind = [&](Expression& expression, const Table* scope,
                          absl::FunctionRef<Expression(Binder&, const ast::Node&)> bind) {
    Expression rebound = BindExpressionText(
        context_, FormatExpression(expression, previous_table, {context_.GetValueContext()}), scope, bind);
    KeepLegacyRules(expression, rebound);
    expression = std::move(rebound);
  };
  const auto bind_condition = [](Binder& binder, const ast::Node& node) {
    return *binder.BindCondition(&node, "CHECK");
  };
  if (Column& column = table_.columns[position]; column.default_value) {
    rebind(*column.default_value, nullptr,
           [&column](Binder& binder, const ast::Node& node) { return binder.BindColumnValue(node, column); });
  }
  for (Check& check : table_.checks) {
    if (UsesColumn(check.condition, position)) rebind(check.condition, &table_, bind_condition);
  }
  for (Index& index : table_.indexes) {
    if (!ComputesWithColumn(index, position)) continue;
    for (Expression& key : index.expressions) {
      rebind(key, &table_,
             [](Binder& binder, const ast::Node& node) { return binder.ResolveUnknown(binder.BindExpression(node)); });
    }
    if (index.predicate) rebind(*index.predicate, &table_, bind_condition);
    CheckIndexIsImmutable(index);
  }
}

void TableChange::SetNotNull(size_t position) {
  Column& column = table_.columns[position];
  const auto is_proof = [&](const Check& check) {
    return check.is_validated && !unvalidated_checks_.contains(check.name) && ExcludesNull(check.condition, position);
  };
  if (!std::exchange(column.is_not_null, true) && std::ranges::none_of(table_.checks, is_proof))
    unvalidated_columns_.insert(column.id);
}

void TableChange::AddPrimaryKey(Index index) {
  for (const size_t column : index.columns) SetNotNull(column);
  table_.primary_key = std::move(index);
  needs_rewrite_ = true;
}

void TableChange::Finish() {
  const bool builds_index = std::ranges::any_of(table_.indexes, [](const Index& index) { return index.tree == 0; });
  if (needs_rewrite_ || builds_index) CheckSnapshotIsCurrent(context_, old_table_);
  if (needs_rewrite_) {
    RewriteRows();
    DropTrees(context_.transaction, old_table_);
  } else {
    ValidateStoredRows();
    for (Index& index : table_.indexes) {
      if (index.tree == 0) BuildIndex(context_, table_, index);
    }
    for (const Index& index : old_table_.indexes) {
      if (std::ranges::count(table_.indexes, index.tree, &Index::tree) == 0)
        DropIndexTrees(context_.transaction, old_table_, index);
    }
  }
  StoreTable(context_, table_);
  for (const Oid oid : unvalidated_foreign_keys_) ValidateForeignKey(context_, oid);
  for (const auto& [oid, is_cascade] : dropped_sequences_) DropOwnedSequence(context_, oid, is_cascade);
}

void TableChange::RewriteRows() {
  std::vector<Expression> values;
  for (const Column& column : table_.columns) {
    const auto conversion = conversions_.find(column.id);
    const auto old_position =
        std::ranges::find(old_table_.columns, column.id, &Column::id) - old_table_.columns.begin();
    values.push_back(conversion != conversions_.end() ? conversion->second
                                                      : MakeExpression(kColumn, column.type, old_position));
  }
  RowReader old_rows(context_, old_table_);
  Row row(values.size());
  BuildTable(context_, table_, [&]() -> const Row* {
    const Row* old_row = old_rows.ReadRow();
    if (old_row == nullptr) return nullptr;
    ProjectRow(values, *old_row, context_, row);
    ValidateRow(row);
    return &row;
  });
}

void TableChange::ValidateStoredRows() {
  if (unvalidated_columns_.empty() && unvalidated_checks_.empty()) return;
  RowReader rows(context_, table_);
  while (const Row* row = rows.ReadRow()) ValidateRow(*row);
}

void TableChange::ValidateRow(const Row& row) const {
  for (size_t position = 0; position < row.size(); ++position) {
    const Column& column = table_.columns[position];
    if (!IsNull(row[position]) || !column.is_not_null || !unvalidated_columns_.contains(column.id)) continue;
    Error error(sql_state::kNotNullViolation, R"(column "{}" of relation "{}" contains null values)", column.name,
                table_.name);
    error.column_name = column.name;
    throw DescribeTable(std::move(error), table_);
  }
  for (const Check& check : table_.checks) {
    if (!unvalidated_checks_.contains(check.name) || !IsFalse(EvaluateExpression(check.condition, row, context_)))
      continue;
    Error error(sql_state::kCheckViolation, R"(check constraint "{}" of relation "{}" is violated by some row)",
                check.name, table_.name);
    error.constraint_name = check.name;
    throw DescribeTable(std::move(error), table_);
  }
}

}  // namespace hexad::sql
