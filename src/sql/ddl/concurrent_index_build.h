// CREATE INDEX CONCURRENTLY. While the index is in the state kBuilding, writers record the entries that they would add
// or remove in a *change log*, which is a tree of its own. The build loads the index from a scan without locks, and
// then applies logs, each shorter than the last, until one is short enough to apply with the writers excluded. See
// journal/decisions/index_builds.md.
#pragma once

#include "sql/ddl/schema_change.h"
#include "sql/session/transaction_block.h"

namespace hexad::sql {

// Locks the table, if it exists, in the mode kWriteExclusive. Writers queue behind a waiting request, so this waits in
// short attempts, with pauses between them.
void ExcludeWritersBriefly(ExecutionContext& context, QualifiedName table_name);

// `table` is locked in that mode, and `index` has a reserved name. Commits several transactions, but not the last.
void BuildIndexConcurrently(ExecutionContext& context, TransactionBlock& block, Table table, Index index);

}  // namespace hexad::sql
