// What a backup can restore, and how log entries change that. No I/O.
#pragma once

#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "backup/archive.pb.h"
#include "protocol/page.h"

namespace hexad::backup {

// Every LogPoint from `first` to `last` can be restored, unless it is before the horizon.
struct RestorableRange {
  pb::LogPoint first;
  pb::LogPoint last;
};

// RFC 3339 in UTC, with microseconds.
std::string FormatTime(int64_t time_us);

// The end of the archived log. All zero if there is none.
const pb::LogPoint& GetHead(const pb::Catalog& catalog);
// Where the archived log begins, or resumes after its latest gap.
Lsn GetContiguousStart(const pb::Catalog& catalog);

// Applies the next log object. DataLoss, with no change, if `header` does not continue the catalog's history.
absl::Status ApplyLogObject(const pb::ObjectHeader& header, pb::Catalog& catalog);

// Oldest first. Each has an unbroken log, and a snapshot of every segment. The time of `first` is raised to the
// horizon.
std::vector<RestorableRange> ListRestorableRanges(const pb::Catalog& catalog);

// `target` is the LSN of a LogPoint. It ignores the horizon. OutOfRange if the log or a snapshot is lacking.
absl::StatusOr<pb::SegmentPlan> PlanSegment(const pb::Catalog& catalog, SegmentId segment, Lsn target);

// Visits a run once for each use.
void VisitRuns(const pb::Catalog& catalog, absl::FunctionRef<void(const pb::SortedRun&)> visit);

}  // namespace hexad::backup
