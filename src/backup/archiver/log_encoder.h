#pragma once

#include <span>

#include "backup/archiver/log_spool.h"
#include "backup/format/sorted_run.h"
#include "protocol/redo_record.h"

namespace hexad::backup {

// Sorts the redo of `pieces`, which are consecutive and end after `head`, into a log run that omits what is at or below
// `head`. Sets `log_run` and `segment_log_bytes` in the entry of `log_object`, whose header has its id.
//
// Times never fall. A batch without a seal time, which a new writer has taken from the storage nodes, follows its
// predecessor at once. Untimed pieces come first, and set `untimed_span`. DataLoss unless there is one record for every
// LSN. Suspends.
absl::Status EncodeLogRun(const ArchiveStore& store, uint64_t log_number, std::span<const LogPiecePointer> pieces,
                          const pb::LogPoint& head, WallTime now, ObjectContents& log_object);

// The inverses of its entries' encoding. Empty if `entry` is malformed.
std::optional<RedoRecord> DecodeRecordEntry(const RunEntry& entry);
std::optional<pb::LogPoint> DecodePointEntry(const RunEntry& entry);

}  // namespace hexad::backup
