#include "sql/ddl/views.h"

#include <algorithm>

#include "sql/ddl/dependencies.h"
#include "sql/ddl/enum_types.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_builds.h"
#include "sql/ddl/view_definition.h"
#include "sql/privileges/authorizer.h"

namespace hexad::sql {
namespace {

// Until a database has had a view, a change of a table need not look for one.
bool MayHaveViews(ExecutionContext& context) { return !context.catalog.GetPart(kViewMarkerKey)->stored_entry.empty(); }

bool DependsOnRelation(const Table& view, Oid oid) {
  return view.view->HasRelation(oid, [](const ViewReference&) { return true; }) ||
         std::ranges::count(view.view->ListNamedObjects(), oid) > 0;
}

// The new columns must start with the old ones, to which other views refer by id.
void ReplaceDefinition(Table& view, Table replacement) {
  if (replacement.columns.size() < view.columns.size())
    throw Error(sql_state::kInvalidTableDefinition, "cannot drop columns from view");
  for (size_t index = 0; index < view.columns.size(); ++index) {
    const Column& column = view.columns[index];
    if (replacement.columns[index].name != column.name) {
      throw Error(sql_state::kInvalidTableDefinition, R"(cannot change name of view column "{}" to "{}")", column.name,
                  replacement.columns[index].name);
    }
    if (replacement.columns[index].type != column.type)
      throw Error(sql_state::kInvalidTableDefinition, R"(cannot change data type of view column "{}")", column.name);
    replacement.columns[index].comment = column.comment;
  }
  view.columns = std::move(replacement.columns);
  view.last_column_id = replacement.last_column_id;
  view.view = std::move(replacement.view);
}

}  // namespace

bool HasDependentView(ExecutionContext& context, const Table& table, ReferencePredicate predicate) {
  if (!MayHaveViews(context)) return false;
  return std::ranges::any_of(context.catalog.ListCandidateTables(table.oid), [&](const auto& part) {
    const Table& other = *part->FindTable(part->key);
    return other.IsView() && other.view->HasRelation(table.oid, predicate);
  });
}

void DropDependentViews(ExecutionContext& context, const Table& table, ReferencePredicate predicate,
                        std::string_view description, bool is_cascade) {
  DropMatchingViews(
      context, table.oid, [&](const Table& view) { return view.view->HasRelation(table.oid, predicate); }, description,
      is_cascade);
}

void DropViewsOfRelation(ExecutionContext& context, const Table& table, bool is_cascade) {
  DropMatchingViews(
      context, table.oid, [&table](const Table& view) { return DependsOnRelation(view, table.oid); },
      fmt::format("{} {}", table.GetKindName(), table.name), is_cascade);
}

void DropMatchingViews(ExecutionContext& context, Oid referenced_oid, absl::FunctionRef<bool(const Table&)> predicate,
                       std::string_view description, bool is_cascade) {
  if (!MayHaveViews(context)) return;
  std::vector<Table> views = LockMatchingTables(context, referenced_oid, [&](const Table& table) {
    if (!table.IsView() || !predicate(table)) return false;
    if (!is_cascade) ThrowDependentsExist(description, fmt::format("View {}", table.name));
    return true;
  });
  while (!views.empty()) {
    for (const Table& view : views) {
      context.SendNotice(sql_state::kSuccessfulCompletion, fmt::format("drop cascades to view {}", view.name));
      DropTrees(context.transaction, view);
      context.catalog.EraseEntry(view.key);
    }
    for (const Table& view : std::exchange(views, {})) {
      const auto is_new_dependent = [&](const Table& table) {
        return table.IsView() && DependsOnRelation(table, view.oid) &&
               std::ranges::count(views, table.oid, &Table::oid) == 0;
      };
      std::ranges::move(LockMatchingTables(context, view.oid, is_new_dependent), std::back_inserter(views));
    }
  }
}

void CheckCreateViewSyntax(const PgQuery__ViewStmt& statement) {
  RejectFeatureIf(statement.view->relpersistence != std::string_view("p"), "a TEMPORARY or UNLOGGED view");
  RejectFeatureIf(statement.n_options > 0, "an option of a view");
  RejectFeatureIf(statement.with_check_option != PG_QUERY__VIEW_CHECK_OPTION__NO_CHECK_OPTION, "WITH CHECK OPTION");
}

void ExecuteCreateView(Binder& binder, const PgQuery__ViewStmt& statement) {
  ExecutionContext& context = binder.GetContext();
  Table view = DescribeView(binder, statement);
  view.schema = LockCreationSchema(context, GetQualifiedName(*statement.view).schema);
  const QualifiedName name{view.schema, statement.view->relname};
  if (std::optional<Table> existing = statement.replace != 0 ? LockView(context, name) : std::nullopt) {
    ReplaceDefinition(*existing, std::move(view));
    return StoreTable(context, *existing);
  }
  ReserveRelationName(context, name);
  CheckLacksType(context, name);
  context.catalog.InsertEntry(kViewMarkerKey, EncodeNameEntry(0));
  view.key = MakeRelationKey(name);
  view.oid = GenerateOid(context);
  view.owner = context.authorizer.GetCurrentPrincipal();
  CreateTrees(context.transaction, view);
  StoreTable(context, view);
}

}  // namespace hexad::sql
