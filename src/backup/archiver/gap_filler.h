#pragma once

#include <vector>

#include "backup/archiver/term_context.h"

namespace hexad::backup {

// Reads the redo in (`begin`, `end`] from the WAL and the delta files of the storage nodes. Both LSNs end a transaction
// or start an epoch, and the view was read after `end` was durable. Fails unless the nodes still have every record, and
// there are at most `max_filled_record_count`. The pieces have no seal times, and only the last record of each is
// marked as a transaction's end. Suspends.
absl::StatusOr<std::vector<LogPiecePointer>> FetchMissingLog(const TermContext& context, Lsn begin, Lsn end);

}  // namespace hexad::backup
