#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>

#include "backup/archiver/term_context.h"

namespace hexad::backup {

// How long an object stays after its last use, at least.
Duration GetCollectionPeriod(const ArchiverOptions& options);

// For a full store, which takes no log object. If anything has expired, it deletes the reserve, replaces the catalog,
// and deletes the unused objects at once. That ends every term. Suspends.
absl::Status FreeExpiredObjects(Environment& environment, const ArchiverOptions& options, Archive& archive);

// Writes checkpoints and enforces retention during one term. It deletes an object only if two consecutive checkpoints,
// a collection period apart, lack it, and no job may still add it. It also finds the runs that the store has lost.
class GarbageCollector : public std::enable_shared_from_this<GarbageCollector> {
 public:
  explicit GarbageCollector(const TermContext& context) : context_(context) {}

  // Sets the retention times of the log run, the horizon, what may be trimmed, and what is missing or lost.
  void AddResults(pb::LogEntry& entry) const;
  // `entry` has been written. Starts a pass if one is due.
  void HandleEntry(const pb::LogEntry& entry, uint64_t oldest_job_number);

 private:
  struct Checkpoint {
    uint64_t log_number = 0;
    // For each run, the name of its first object.
    std::set<std::string> run_names;
  };

  absl::Status RunPass(const pb::Catalog& catalog, uint64_t oldest_job_number);
  absl::Status FindLostRuns(const pb::Catalog& catalog);

  const TermContext context_;
  // The retention time has been advanced for the monotonic time up to here.
  TimePoint counted_time_ = GetTime();
  // kNoDeadline during a pass.
  TimePoint next_pass_time_;
  std::optional<Checkpoint> previous_;
  int64_t trim_time_us_ = 0;
  // The runs that lacked an object in the last pass, if there was one, and those that did in the one before too.
  std::optional<std::set<uint64_t>> incomplete_run_ids_;
  std::set<uint64_t> lost_run_ids_;
};

}  // namespace hexad::backup
