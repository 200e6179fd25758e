#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>

#include "backup/archiver/term_context.h"

namespace hexad::backup {

// How long an object stays after its last use, at least.
Duration GetCollectionPeriod(const ArchiverOptions& options);

// Writes checkpoints and enforces retention during one term. It deletes an object only if two consecutive checkpoints,
// a collection period apart, lack it, and no job may still add it. It also finds the runs that the store has lost.
class GarbageCollector : public std::enable_shared_from_this<GarbageCollector> {
 public:
  explicit GarbageCollector(const TermContext& context) : context_(context) {}

  // Sets the horizon, what may be trimmed, and what is lost.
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
  absl::Status FindTrimTime(const pb::Catalog& catalog);
  absl::Status FindLostRuns(const pb::Catalog& catalog);
  // Those of `directory` whose number is below `number_limit`, and that neither checkpoint uses.
  absl::Status DeleteObjects(const std::string& directory, uint64_t number_limit, const Checkpoint& current);

  const TermContext context_;
  // kNoDeadline during a pass.
  TimePoint next_pass_time_;
  std::optional<Checkpoint> previous_;
  int64_t trim_time_us_ = 0;
  // The runs that lacked an object in the last pass, and those that did in the one before too.
  std::set<uint64_t> incomplete_run_ids_;
  std::set<uint64_t> lost_run_ids_;
};

}  // namespace hexad::backup
