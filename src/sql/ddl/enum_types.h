// Creates, changes and drops enum types.
#pragma once

#include <optional>

#include "sql/ddl/schema_change.h"

namespace hexad::sql {

// Returns the type as of when it is locked, or std::nullopt if nothing has that name. Throws `builtin_sql_state` for a
// built-in type or a table.
std::optional<EnumType> LockEnumType(ExecutionContext& context, QualifiedName name, engine::TreeLockMode mode,
                                     const char* builtin_sql_state = sql_state::kWrongObjectType);
// Locks for a change. Throws 42704 if there is no such type.
EnumType LockExistingEnumType(ExecutionContext& context, QualifiedName name);
void StoreEnumType(ExecutionContext& context, const EnumType& type);

// A table's name is also a type's in PostgreSQL, so both throw 42710 for the other's name.
void CheckLacksType(ExecutionContext& context, QualifiedName name);
void ReserveTypeName(ExecutionContext& context, QualifiedName name, Oid oid);

// `type` is locked exclusively. Throws 2BP01 as DropDependents does.
void DropEnumType(ExecutionContext& context, const EnumType& type, bool is_cascade);

}  // namespace hexad::sql
