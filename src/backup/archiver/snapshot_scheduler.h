#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "backup/archiver/term_context.h"

namespace hexad::backup {

// Has storage nodes upload the segments' snapshots during one term: after a gap or at the start, once a replay would
// read more than a snapshot, and in time for retention to drop the old log.
class SnapshotScheduler : public std::enable_shared_from_this<SnapshotScheduler> {
 public:
  explicit SnapshotScheduler(const TermContext& context) : context_(context) {}

  void Start();
  void Stop() { is_stopped_ = true; }

  // Adds the finished snapshots that the entry's log run reaches.
  void AddResults(pb::LogEntry& entry);
  // `entry` has been written.
  void HandleEntry(const pb::LogEntry& entry);
  // The lowest pb::SortedRun.log_number of the jobs that are not in the catalog yet.
  [[nodiscard]] uint64_t GetOldestJobNumber() const;
  // The latest failure, until that segment has its snapshot.
  [[nodiscard]] absl::Status GetStatus() const { return failure_ ? failure_->second : absl::OkStatus(); }

 private:
  struct Job {
    uint64_t log_number = 0;
    pb::SegmentSnapshot snapshot;
    // Of its images, and at least its `complete_lsn`. Set once it has finished.
    std::optional<Lsn> newest_lsn;
  };

  [[nodiscard]] bool HasLongLog(const pb::Catalog::Segment& segment) const;
  // Those without a snapshot for the newest log come first.
  [[nodiscard]] std::vector<SegmentId> ListDueSegments() const;
  // The layers that the segment's next snapshot may build on, or null.
  [[nodiscard]] const pb::SegmentSnapshot* FindBaseSnapshot(const pb::Catalog::Segment& segment) const;
  void StartJobs();
  void StartJob(SegmentId segment, const pb::LogPosition& position);
  void RunJob(const ClusterView::Voter& voter, const pb::OpenSnapshotJob& request);

  const TermContext context_;
  bool is_stopped_ = false;
  Event wakeup_;
  std::map<SegmentId, Job> jobs_;
  // Each node runs one job at a time.
  std::set<std::string> busy_nodes_;
  // A node whose job has failed gets the next one at this time.
  std::map<std::string, TimePoint> retry_times_;
  std::optional<std::pair<SegmentId, absl::Status>> failure_;
};

}  // namespace hexad::backup
