#pragma once

#include <cstdint>
#include <map>

#include "protocol/storage.pb.h"
#include "runtime/clock.h"

namespace hexad::controller {

// When a node last fetched anything new from its peers. Progress is measured for the whole node, because its copies
// wait for each other. A value type.
class FillProgress {
 public:
  void RecordReply(const pb::NodeStatus& status, TimePoint now);

  [[nodiscard]] TimePoint GetLastProgressTime() const { return last_progress_time_; }

 private:
  struct CopyProgress {
    uint64_t scl = 0;
    uint64_t fetch_progress_count = 0;
    // Of the transfers that ran at `scl`. One that fails and repeats the same pages makes no progress.
    uint64_t max_copied_bytes = 0;
  };

  uint64_t run_id_ = 0;
  // By id, for the copies that have fetched anything.
  std::map<uint64_t, CopyProgress> copies_;
  TimePoint last_progress_time_;
};

}  // namespace hexad::controller
