#pragma once

#include <deque>
#include <utility>

#include "protocol/lsn.h"
#include "runtime/clock.h"

namespace hexad::volume {

// Computes the minimum read point: the oldest snapshot in use, unless that is too old or costs storage nodes too much
// memory or disk space. It never falls, and never exceeds the durable LSN. It does no I/O, and is not thread-safe.
class ReadPoint {
 public:
  explicit ReadPoint(Duration max_snapshot_age) : max_snapshot_age_(max_snapshot_age) {}

  // Call periodically. Read `durable_lsn` before `oldest_snapshot`, so that a snapshot taken in between is covered.
  Lsn Advance(TimePoint now, Lsn durable_lsn, Lsn oldest_snapshot, uint32_t held_percent);

 private:
  const Duration max_snapshot_age_;
  Lsn read_point_;
  TimePoint reduction_time_ = TimePoint::min();
  // Samples of the durable LSN above the read point, oldest first.
  std::deque<std::pair<TimePoint, Lsn>> history_;
};

}  // namespace hexad::volume
