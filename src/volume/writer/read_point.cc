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

Lsn ReadPoint::Advance(TimePoint now, Lsn durable_lsn, const SnapshotList& snapshots, uint32_t held_percent,
                       bool requests_pin) {
  history_.emplace_back(now, durable_lsn);
  RaiseReadPoint(std::min(durable_lsn, FindSnapshotFrom(snapshots, read_point_)), snapshots);
  const Duration age_limit = ComputeAgeLimit(now, held_percent);
  if (requests_pin && !history_.empty() && pinned_snapshots_.size() < kMaxPinnedSnapshotCount &&
      std::max(history_.front().first, pin_time_) < now - GetMinAgeLimit()) {
    pin_time_ = now;
    // The oldest snapshot may hold little more redo than the next, so this releases half of the held period at least.
    const TimePoint cutoff_time = now - std::max(GetMinAgeLimit(), (now - history_.front().first) / 2);
    for (Lsn previous_point = Lsn::GetMax(); read_point_ != previous_point && !history_.empty() &&
                                             history_.front().first < cutoff_time &&
                                             pinned_snapshots_.size() < kMaxPinnedSnapshotCount;) {
      previous_point = read_point_;
      const Lsn next_lsn = FindSnapshotFrom(snapshots, Lsn::FromValue(read_point_.GetValue() + 1));
      RaiseReadPoint(std::min(durable_lsn, next_lsn), snapshots);
    }
  }
  while (!history_.empty() && now - history_.front().first > age_limit) {
    RecordProbe("volume.snapshot_expired");
    RaiseReadPoint(history_.front().second, snapshots);
  }
  std::erase_if(pinned_snapshots_, [&](const auto& entry) {
    const bool is_expired = now - entry.second > max_snapshot_age_;
    if (is_expired) RecordProbe("volume.snapshot_expired");
    return is_expired || !snapshots.MayContain(entry.first);
  });
  return read_point_;
}

PinnedSnapshots ReadPoint::ListPinnedSnapshots() const {
  PinnedSnapshots lsns;
  for (const auto& [lsn, time] : pinned_snapshots_) lsns.push_back(lsn);
  return lsns;
}

Lsn ReadPoint::FindSnapshotFrom(const SnapshotList& snapshots, Lsn lsn) {
  const auto position = std::ranges::lower_bound(snapshots.lsns, lsn);
  return position == snapshots.lsns.end() ? snapshots.bound : std::min(snapshots.bound, *position);
}

Duration ReadPoint::GetMinAgeLimit() const {
  return std::min(max_snapshot_age_ / kMaxAgeReduction, kFullMemoryAgeLimit);
}

Duration ReadPoint::ComputeAgeLimit(TimePoint now, uint32_t held_percent) {
  const bool is_memory_full = held_percent > kMaxHeldPercent;
  const bool ends_long_snapshot =
      held_percent > kLongSnapshotHeldPercent && now >= reduction_time_ + kLongSnapshotReductionPeriod;
  if (history_.empty() || !(is_memory_full || ends_long_snapshot)) return max_snapshot_age_;
  reduction_time_ = now;
  const Duration held_age = now - history_.front().first;
  return std::min(std::max(held_age - held_age / 8, is_memory_full ? GetMinAgeLimit() : kMaxShortSnapshotAge),
                  max_snapshot_age_);
}

void ReadPoint::RaiseReadPoint(Lsn lsn, const SnapshotList& snapshots) {
  for (const Lsn snapshot : snapshots.lsns) {
    if (snapshot < read_point_ || snapshot >= lsn || pinned_snapshots_.size() == kMaxPinnedSnapshotCount) continue;
    const auto sample = std::ranges::upper_bound(history_, snapshot, {}, &std::pair<TimePoint, Lsn>::second);
    pinned_snapshots_.emplace(snapshot, sample->first);
  }
  read_point_ = std::max(read_point_, lsn);
  while (!history_.empty() && history_.front().second <= read_point_) history_.pop_front();
}

}  // namespace hexad::volume
