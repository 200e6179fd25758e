// Adds, validates and drops foreign keys.
#pragma once

#include "sql/ddl/constraints.h"

namespace hexad::sql {

// Appends the foreign key to `table`, whose indexes have their OIDs. Locks the referenced table against writes.
ForeignKey& AddForeignKey(ExecutionContext& context, Table& table, const DeclaredConstraint& declared);
// Its table has been stored. Throws 23503.
void ValidateForeignKey(ExecutionContext& context, Oid oid);

// The tables with a foreign key that refers to `table`, or only to its index `index_oid`. Locks them exclusively.
std::vector<Table> LockReferencingTables(ExecutionContext& context, const Table& table,
                                         std::optional<Oid> index_oid = std::nullopt);
// Precedes dropping those. If other tables refer to them, throws 2BP01, or with `is_cascade` drops their foreign keys.
void DropReferences(ExecutionContext& context, const Table& table, std::optional<Oid> index_oid, bool is_cascade);

}  // namespace hexad::sql
