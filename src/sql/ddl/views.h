// Drops views, and finds those that depend on a relation.
#pragma once

#include "sql/catalog/view.h"
#include "sql/ddl/schema_change.h"

namespace hexad::sql {

using ReferencePredicate = absl::FunctionRef<bool(const ViewReference&)>;

// Whether a view has a reference to `table` that satisfies `predicate`. The caller has locked `table` exclusively.
bool HasDependentView(ExecutionContext& context, const Table& table, ReferencePredicate predicate);
// If so, throws 2BP01, naming `description`, or with `is_cascade` drops those views and theirs.
void DropDependentViews(ExecutionContext& context, const Table& table, ReferencePredicate predicate,
                        std::string_view description, bool is_cascade);
// The same for all views that read or name a relation which has been dropped.
void DropViewsOfRelation(ExecutionContext& context, const Table& table, bool is_cascade);
// The same for all views that refer to `referenced_oid` and satisfy `predicate`.
void DropMatchingViews(ExecutionContext& context, Oid referenced_oid, absl::FunctionRef<bool(const Table&)> predicate,
                       std::string_view description, bool is_cascade);

}  // namespace hexad::sql
