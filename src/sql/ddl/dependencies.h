// Which parts of tables depend on a type, a sequence or a column, and what dropping that does to them.
#pragma once

#include <set>

#include "sql/ddl/table_change.h"

namespace hexad::sql {

// The enum types of the table's columns and expressions, and the relations that its regclass constants name.
std::set<Oid> ListReferencedObjects(const Table& table);

// Whether `oid`, which is among those, may be that of no object: it is no type, and no function draws values from it.
bool CanOutliveObject(const Table& table, Oid oid);

// Precedes dropping the type or relation `oid`, which is locked exclusively. If a table depends on it, throws 2BP01,
// naming `description`, or with `is_cascade` drops the views, columns, defaults, checks and indexes that do.
void DropDependents(ExecutionContext& context, Oid oid, std::string_view description, bool is_cascade);

// Throws 2BP01.
[[noreturn]] void ThrowDependentsExist(std::string_view description, std::string_view dependent);

}  // namespace hexad::sql
