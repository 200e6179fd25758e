#include "sql/ddl/dependencies.h"

#include <algorithm>

#include "sql/ddl/schema_change.h"
#include "sql/ddl/views.h"
#include "sql/functions/registry.h"
#include "sql/types/array.h"

namespace hexad::sql {
namespace {

void CollectObjects(TypeId type, std::set<Oid>& oids) {
  if (IsUserType(type)) oids.insert(static_cast<Oid>(GetScalarType(type)));
}

void CollectObjects(const Expression& expression, std::set<Oid>& oids) {
  CollectObjects(expression.type.id, oids);
  // A comparison relabels the constant as an oid, and leaves its type in `detail`.
  const bool is_relation =
      expression.kind == ExpressionKind::kConstant &&
      (expression.type.id == TypeId::kRegclass || expression.detail == static_cast<int32_t>(TypeId::kRegclass));
  if (const auto* oid = std::get_if<int64_t>(&expression.value);
      is_relation && oid != nullptr && *oid >= kFirstUserOid) {
    oids.insert(static_cast<Oid>(*oid));
  }
  for (const Expression& operand : expression.operands) CollectObjects(operand, oids);
}

template <typename Part>
void CollectObjects(const std::optional<Part>& part, std::set<Oid>& oids) {
  if (part) CollectObjects(*part, oids);
}

void CollectObjects(const Index& index, std::set<Oid>& oids) {
  for (const Expression& expression : index.expressions) CollectObjects(expression, oids);
  CollectObjects(index.predicate, oids);
}

template <typename Part>
bool RefersTo(const Part& part, Oid oid) {
  std::set<Oid> oids;
  CollectObjects(part, oids);
  return oids.contains(oid);
}

void DropDependentParts(TableChange& change, Oid oid) {
  Table& table = change.GetTable();
  for (size_t position = table.columns.size(); position-- > 0;) {
    Column& column = table.columns[position];
    if (RefersTo(column.type.id, oid)) {
      change.DropColumn(position, /*is_cascade=*/true);
    } else if (RefersTo(column.default_value, oid)) {
      column.default_value.reset();
    }
  }
  std::erase_if(table.checks, [oid](const Check& check) { return RefersTo(check.condition, oid); });
  change.DropIndexesIf([oid](const Index& index) { return RefersTo(index, oid); }, /*is_cascade=*/true);
}

}  // namespace

std::set<Oid> ListReferencedObjects(const Table& table) {
  std::set<Oid> oids;
  for (const Column& column : table.columns) {
    CollectObjects(column.type.id, oids);
    CollectObjects(column.default_value, oids);
  }
  if (table.IsView()) std::ranges::copy(table.view->ListNamedObjects(), std::inserter(oids, oids.end()));
  for (const Check& check : table.checks) CollectObjects(check.condition, oids);
  for (const Index& index : table.indexes) CollectObjects(index, oids);
  return oids;
}

bool CanOutliveObject(const Table& table, Oid oid) {
  if (table.IsView()) return false;
  bool is_required =
      std::ranges::any_of(table.columns, [oid](const Column& column) { return RefersTo(column.type.id, oid); });
  Table(table).VisitExpressions([&](const Expression& expression) {
    VisitNodes(expression, [&](const Expression& node) {
      const bool is_sequence_call = node.kind == ExpressionKind::kFunction && !node.operands.empty() &&
                                    node.operands[0].type.id == TypeId::kRegclass &&
                                    GetFunction(node.detail).volatility == Volatility::kVolatile;
      is_required |= RefersTo(node.type.id, oid) || (is_sequence_call && RefersTo(node.operands[0], oid));
    });
  });
  return !is_required;
}

void DropDependents(ExecutionContext& context, Oid oid, std::string_view description, bool is_cascade) {
  DropMatchingViews(
      context, oid, [oid](const Table& view) { return ListReferencedObjects(view).contains(oid); }, description,
      is_cascade);
  const auto is_dependent = [&](const Table& table) {
    if (!ListReferencedObjects(table).contains(oid)) return false;
    if (!is_cascade) ThrowDependentsExist(description, fmt::format("Table {}", table.name));
    return true;
  };
  for (const Table& table : LockMatchingTables(context, oid, is_dependent)) {
    context.SendNotice(sql_state::kSuccessfulCompletion, fmt::format("drop cascades to parts of table {}", table.name));
    // Dropping an earlier table's column may have changed this one.
    TableChange change(context, LockExistingTable(context, {table.schema, table.name}));
    DropDependentParts(change, oid);
    change.Finish();
  }
}

void ThrowDependentsExist(std::string_view description, std::string_view dependent) {
  Error error(sql_state::kDependentObjectsStillExist, "cannot drop {} because other objects depend on it", description);
  error.detail = fmt::format("{} depends on it. DROP ... CASCADE drops the dependent objects too.", dependent);
  throw std::move(error);
}

}  // namespace hexad::sql
