// CREATE INDEX CONCURRENTLY. It never excludes writers. Each step commits a new IndexState, and then waits for the
// transactions that may still write under the previous one:
//
//   kBuilding    Writers record the entries that they would add or remove in a *change log*, a tree of its own. The
//                build loads the index from a scan, which may or may not see each change.
//   kMaintained  Writers lock and change the entries themselves, so the log is complete. The build *repairs* each
//                logged entry (index_repair.h): it locks the entry, and makes it agree with the latest row. Writers and
//                the build put off an entry whose unique key is taken, as the other entry may be stale.
//   kEnforced    For a unique index. No entry is stale, so a key that is taken is a duplicate. The build repairs what
//                was put off.
//
// See journal/decisions/index_builds.md.
#pragma once

#include "sql/ddl/schema_change.h"
#include "sql/session/transaction_block.h"

namespace hexad::sql {

// `table` is locked with kShared, and `index` has a reserved name. Commits several transactions, but not the last.
void BuildIndexConcurrently(ExecutionContext& context, TransactionBlock& block, Table table, Index index);

}  // namespace hexad::sql
