#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "backup/archiver/term_context.h"

namespace hexad::backup {

// Merges consecutive log runs during one term, so that a segment's replay makes few and large reads. Its methods are
// those of SnapshotScheduler.
class LogMerger : public std::enable_shared_from_this<LogMerger> {
 public:
  explicit LogMerger(const TermContext& context) : context_(context) {}

  void Stop() { is_stopped_ = true; }
  void AddResults(pb::LogEntry& entry) const;
  // Also starts the merges that are due.
  void HandleEntry(const pb::LogEntry& entry);
  [[nodiscard]] uint64_t GetOldestJobNumber() const;

 private:
  struct Job {
    uint64_t log_number = 0;
    std::optional<pb::LogRun> result;
  };

  // The oldest `merge_fan_in` consecutive runs of `level`, or none.
  [[nodiscard]] std::vector<pb::LogRun> FindInputs(uint32_t level) const;
  void RunJob(const std::vector<pb::LogRun>& inputs, pb::SortedRun run);

  const TermContext context_;
  std::atomic<bool> is_stopped_ = false;
  // By the level of the inputs.
  std::map<uint32_t, Job> jobs_;
  // The `begin_lsn` of each run of a merge that found damage. They stay as they are, so that later ones are merged.
  std::set<uint64_t> excluded_lsns_;
};

}  // namespace hexad::backup
