// What a backup can restore, and how log entries change that. No I/O.
#pragma once

#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "backup/archive.pb.h"
#include "protocol/page.h"

namespace hexad::backup {

// RFC 3339 in UTC, with microseconds.
std::string FormatTime(int64_t time_us);

int64_t GetRetentionTime(const pb::LogPoint& point);
// The first point that retention permits a restore to. All zero if it permits every point.
pb::LogPoint FindHorizon(const pb::Catalog& catalog);

// The former histories, and then `catalog` itself.
std::vector<const pb::Catalog*> ListHistories(const pb::Catalog& catalog);
// An empty catalog if the history has expired.
const pb::Catalog& FindHistory(const pb::Catalog& catalog, uint64_t history_id);

// The end of the archived log. All zero if there is none.
const pb::LogPoint& GetHead(const pb::Catalog& catalog);
// Where the archived log begins, or resumes after its latest gap.
Lsn GetContiguousStart(const pb::Catalog& catalog);

// Applies the next log object. DataLoss, with no change, if `header` does not continue the catalog's history.
absl::Status ApplyLogObject(const pb::ObjectHeader& header, pb::Catalog& catalog);

// Both take a retention time, and also apply to the former histories.
void RaiseHorizon(int64_t horizon_us, pb::Catalog& catalog);
void TrimCatalog(int64_t time_us, pb::Catalog& catalog);
// Drops the log runs and snapshots that use the run, except for the newest log run.
void DropLostRun(uint64_t id, pb::Catalog& catalog);
// `catalog` without what depends on its missing and lost runs.
pb::Catalog OmitMissingRuns(pb::Catalog catalog);

// The parts of one history that have an unbroken log and a snapshot of every segment, from the horizon on. `before` is
// the first point of a part, and `after` its last. Oldest first.
std::vector<pb::LogSpan> ListReplayableSpans(const pb::Catalog& history);

// `target` is the LSN of a LogPoint. It ignores the horizon. OutOfRange if the log or a snapshot is lacking.
absl::StatusOr<pb::SegmentPlan> PlanSegment(const pb::Catalog& catalog, SegmentId segment, Lsn target);

// Visits a run once for each use, in every history.
void VisitRuns(const pb::Catalog& catalog, absl::FunctionRef<void(const pb::SortedRun&)> visit);

}  // namespace hexad::backup
