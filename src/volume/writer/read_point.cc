#include "volume/writer/read_point.h"

#include <algorithm>

#include "protocol/held_redo.h"
#include "runtime/probe.h"

namespace hexad::volume {
namespace {

// An older snapshot is a long one.
constexpr Duration kMaxShortSnapshotAge = 60s;
// Long snapshots are given up no faster than the nodes report the effect, so that only the oldest expire.
constexpr Duration kLongSnapshotReductionPeriod = 1s;
// Memory pressure never shortens the age limit below the lesser of this fraction and this duration.
constexpr int kMaxAgeReduction = 32;
constexpr Duration kFullMemoryAgeLimit = 2s;

}  // namespace

Lsn ReadPoint::Advance(TimePoint now, Lsn durable_lsn, Lsn oldest_snapshot, uint32_t held_percent) {
  history_.emplace_back(now, durable_lsn);
  read_point_ = std::max(read_point_, std::min(durable_lsn, oldest_snapshot));
  Duration age_limit = max_snapshot_age_;
  const Duration held_age = now - history_.front().first;
  const auto reduce_age_limit = [&](Duration min_age_limit) {
    age_limit = std::min(std::max(held_age - held_age / 8, min_age_limit), max_snapshot_age_);
    reduction_time_ = now;
  };
  if (held_percent > kMaxHeldPercent) {
    reduce_age_limit(std::min(max_snapshot_age_ / kMaxAgeReduction, kFullMemoryAgeLimit));
  } else if (held_percent > kLongSnapshotHeldPercent && now >= reduction_time_ + kLongSnapshotReductionPeriod) {
    reduce_age_limit(kMaxShortSnapshotAge);
  }
  for (; !history_.empty() && (history_.front().second <= read_point_ || now - history_.front().first > age_limit);
       history_.pop_front()) {
    if (history_.front().second > read_point_) RecordProbe("volume.snapshot_expired");
    read_point_ = std::max(read_point_, history_.front().second);
  }
  return read_point_;
}

}  // namespace hexad::volume
