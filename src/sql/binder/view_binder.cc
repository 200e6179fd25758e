// The part of QueryBinder that replaces a view by its query.
#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "sql/binder/query_binder.h"
#include "sql/catalog/system_views.h"
#include "sql/catalog/view.h"
#include "sql/limits.h"
#include "sql/privileges/authorizer.h"

namespace hexad::sql {

std::shared_ptr<const Catalog> QueryBinder::LockViewRelation(const ViewReference& reference) {
  ExecutionContext& context = binder_.GetContext();
  std::string schema = reference.schema;
  std::string name = reference.name;
  while (true) {
    ast::Relation relation = PG_QUERY__RANGE_VAR__INIT;
    relation.schemaname = schema.data();
    relation.relname = name.data();
    const uint64_t generation = context.catalog.GetGeneration();
    std::shared_ptr<const Catalog> part = binder_.table_resolver_(relation);
    if (part->FindTableByOid(reference.oid) != nullptr) return part;
    const std::shared_ptr<const Catalog> catalog = context.catalog.GetWhole();
    const Table* const renamed = catalog->FindTableByOid(reference.oid);
    if (renamed == nullptr) return part;
    // After a schema change, the same name can mean that it was renamed back.
    if (renamed->schema == schema && renamed->name == name && context.catalog.GetGeneration() == generation)
      return part;
    context.transaction.CheckForInterrupt();
    schema = renamed->schema;
    name = renamed->name;
  }
}

std::unique_ptr<Query> QueryBinder::BindViewQuery(const Table& view) {
  if (std::ranges::count(open_views_, view.oid) > 0) {
    throw Error(sql_state::kInvalidObjectDefinition, R"(infinite recursion detected in rules for relation "{}")",
                view.name);
  }
  std::shared_ptr<const Catalog> part;
  const auto find_relation = [&](const ViewReference& reference) {
    if (IsSystemSchema(reference.schema)) return FindSystemView(reference.schema, reference.name);
    part = LockViewRelation(reference);
    return part->FindTableByOid(reference.oid);
  };
  const std::string text = FormatViewQuery(*view.view, find_relation, binder_.GetContext().GetValueContext(),
                                           /*omits_visible_schemas=*/false);
  binder_.CountNodes(text.size() / kLiteralBytesPerNode);
  const std::vector<std::shared_ptr<const ParsedStatement>> statements = Parser(0).ParseQuery(text);

  // The query sees nothing of the statement that reads the view.
  Scope empty_scope;
  open_views_.push_back(view.oid);
  absl::Cleanup restore_statement =
      [this, statement = std::exchange(binder_.statement_, statements.at(0).get()),
       scope = std::exchange(binder_.scope_, &empty_scope), analysis = std::exchange(binder_.view_analysis_, nullptr),
       owner = std::exchange(binder_.view_owner_, &view.owner), has_column_reference = binder_.has_column_reference_,
       accepts_legacy_syntax = std::exchange(binder_.accepts_legacy_syntax_, !view.view->has_postgres_syntax),
       ctes = std::exchange(visible_ctes_, {})]() mutable {
        binder_.statement_ = statement;
        binder_.scope_ = scope;
        binder_.view_analysis_ = analysis;
        binder_.view_owner_ = owner;
        binder_.accepts_legacy_syntax_ = accepts_legacy_syntax;
        binder_.has_column_reference_ = has_column_reference;
        visible_ctes_ = std::move(ctes);
        open_views_.pop_back();
      };
  Authorizer& authorizer = binder_.GetContext().authorizer;
  const absl::Cleanup restore_checks = [&authorizer, was_binding_view = authorizer.SetIsBindingView(true)] {
    authorizer.SetIsBindingView(was_binding_view);
  };
  std::unique_ptr<Query> query = BindQuery(statements[0]->GetRoot());
  if (!std::ranges::equal(query->columns, view.columns, {}, &ResultColumn::type, &Column::type)) {
    throw Error(sql_state::kDatatypeMismatch, R"(the query of view "{}" no longer has the types of its columns)",
                view.name);
  }
  return query;
}

}  // namespace hexad::sql
