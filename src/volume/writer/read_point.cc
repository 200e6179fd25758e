#include "volume/writer/read_point.h"

#include <algorithm>

#include "runtime/probe.h"

namespace hexad::volume {
namespace {

constexpr uint32_t kMaxHeldPercent = 80;
// Memory pressure never shortens the age limit below this fraction.
constexpr int kMaxAgeReduction = 32;
// Except to this, once held redo fills a node's memory. Each read there then scans the rest of the redo in the WAL.
constexpr Duration kFullMemoryAgeLimit = 2s;

}  // namespace

Lsn ReadPoint::Advance(TimePoint now, Lsn durable_lsn, Lsn oldest_snapshot, uint32_t held_percent) {
  history_.emplace_back(now, durable_lsn);
  read_point_ = std::max(read_point_, std::min(durable_lsn, oldest_snapshot));
  Duration age_limit = max_snapshot_age_;
  if (held_percent > kMaxHeldPercent) {
    const Duration held_age = now - history_.front().first;
    Duration min_age_limit = max_snapshot_age_ / kMaxAgeReduction;
    if (held_percent >= 100) min_age_limit = std::min(min_age_limit, kFullMemoryAgeLimit);
    age_limit = std::clamp(held_age - held_age / 8, min_age_limit, max_snapshot_age_);
  }
  for (; !history_.empty() && (history_.front().second <= read_point_ || now - history_.front().first > age_limit);
       history_.pop_front()) {
    if (history_.front().second > read_point_) RecordProbe("volume.snapshot_expired");
    read_point_ = std::max(read_point_, history_.front().second);
  }
  return read_point_;
}

}  // namespace hexad::volume
