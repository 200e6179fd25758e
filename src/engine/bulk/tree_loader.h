#pragma once

#include <deque>
#include <string_view>
#include <vector>

#include "engine/transaction/components.h"

namespace hexad::engine {

// Appends ascending entries to a tree in the state kDropped, which no other transaction can see, in commits of its
// own. Each is small, so it delays no other session for long, and it replicates while the next one is being prepared.
// For one fiber. Methods may suspend, and throw as Transaction::Commit does.
class TreeLoader {
 public:
  // With `yields_to_commits`, it keeps less redo in flight while others commit, because their commits wait behind that.
  TreeLoader(Components& engine, const CallContext& context, TreeLocation location, bool yields_to_commits = false)
      : engine_(engine), context_(context), location_(location), yields_to_commits_(yields_to_commits) {}

  // About how many bytes one commit adds.
  static size_t GetBatchBytes(const EngineOptions& options);

  [[nodiscard]] const TreeLocation& GetLocation() const { return location_; }

  // `key` follows all earlier ones. The views must stay valid until the next Flush has returned.
  void AddEntry(std::string_view key, std::string_view value);
  [[nodiscard]] bool IsFlushed() const { return batch_.empty(); }
  // Commits the remaining entries.
  void Flush();

 private:
  void WaitForOlderBatches();

  Components& engine_;
  const CallContext& context_;
  const TreeLocation location_;
  const bool yields_to_commits_;
  TimePoint shared_log_end_time_;
  const size_t max_batch_bytes_ = GetBatchBytes(engine_.options);
  std::vector<TreeWrite> batch_;
  size_t batch_bytes_ = 0;
  // Of the newest batches, oldest first.
  std::deque<Lsn> commit_lsns_;
};

}  // namespace hexad::engine
