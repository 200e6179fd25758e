#pragma once

#include <deque>
#include <map>
#include <utility>

#include "protocol/snapshot_list.h"
#include "runtime/clock.h"

namespace hexad::volume {

// Computes the minimum read point: the oldest snapshot in use, unless that is too old or its redo costs storage nodes
// too much memory or disk space. A snapshot that it passes for the latter reason is pinned. It never falls, and never
// exceeds the durable LSN. It does no I/O, and is not thread-safe. See journal/decisions/pinned_snapshots.md.
class ReadPoint {
 public:
  explicit ReadPoint(Duration max_snapshot_age) : max_snapshot_age_(max_snapshot_age) {}

  // Call periodically. Read `durable_lsn` before `snapshots`, so that a snapshot taken in between is covered. The last
  // two arguments are as in pb::AppendReply.
  Lsn Advance(TimePoint now, Lsn durable_lsn, const SnapshotList& snapshots, uint32_t held_percent, bool requests_pin);

  [[nodiscard]] PinnedSnapshots ListPinnedSnapshots() const;

 private:
  // The first snapshot at or above `lsn` that could be in use.
  static Lsn FindSnapshotFrom(const SnapshotList& snapshots, Lsn lsn);
  // The age above which snapshots no longer hold the read point.
  Duration ComputeAgeLimit(TimePoint now, uint32_t held_percent);
  [[nodiscard]] Duration GetMinAgeLimit() const;
  // Pins those of `snapshots` that it passes.
  void RaiseReadPoint(Lsn lsn, const SnapshotList& snapshots);

  const Duration max_snapshot_age_;
  Lsn read_point_;
  TimePoint reduction_time_ = TimePoint::min();
  TimePoint pin_time_ = TimePoint::min();
  // Samples of the durable LSN above the read point, oldest first.
  std::deque<std::pair<TimePoint, Lsn>> history_;
  // With the time at which the durable LSN passed each.
  std::map<Lsn, TimePoint> pinned_snapshots_;
};

}  // namespace hexad::volume
