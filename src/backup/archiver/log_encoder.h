#pragma once

#include <span>

#include "backup/archiver/log_spool.h"
#include "backup/format/sorted_run.h"
#include "protocol/redo_record.h"

namespace hexad::backup {

// Sorts the redo of `pieces`, which are consecutive and end after `head`, into a log run that omits what is at or below
// `head`. Sets `log_run`, `segment_log_bytes` and the spans in the entry of `log_object`, whose header has its id.
//
// A point has its seal time or, if its redo is from the storage nodes, no time. It sets no retention time. DataLoss
// unless there is one record for every LSN. Suspends.
absl::Status EncodeLogRun(const ArchiveStore& store, uint64_t log_number, std::span<const LogPiecePointer> pieces,
                          const pb::LogPoint& head, ObjectContents& log_object);

// The inverses of its entries' encoding. Empty if `entry` is malformed.
std::optional<RedoRecord> DecodeRecordEntry(const RunEntry& entry);
std::optional<pb::LogPoint> DecodePointEntry(const RunEntry& entry);

}  // namespace hexad::backup
