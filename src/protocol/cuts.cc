#include "protocol/cuts.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "protocol/record_count.h"
#include "runtime/check.h"
#include "runtime/injected_bug.h"

namespace hexad {

Lsn ClampToCuts(const pb::VolumeEpoch& volume_epoch, Lsn lsn) {
  const auto& cuts = volume_epoch.cuts();
  auto cut = std::partition_point(cuts.begin(), cuts.end(),
                                  [lsn](const pb::Cut& other) { return other.opened_epoch() <= lsn.GetEpoch(); });
  for (; cut != cuts.end(); ++cut) {
    lsn = std::min(lsn, Lsn::FromValue(cut->last_lsn()));
    // Each later cut is at or above the start of this cut's epoch.
    if (cut->opened_epoch() >= volume_epoch.data_loss_epoch()) break;
  }
  return lsn;
}

bool IsVoid(const pb::VolumeEpoch& volume_epoch, Lsn lsn) {
  return !IsBugInjected("ignore_cut") && ClampToCuts(volume_epoch, lsn) < lsn;
}

Lsn CrossCuts(const pb::VolumeEpoch& volume_epoch, Lsn lsn) {
  if (lsn >= GetOpenedLsn(volume_epoch)) return lsn;
  for (const pb::Cut& cut : volume_epoch.cuts()) {
    const Lsn opened_lsn(cut.opened_epoch(), 0);
    if (cut.last_lsn() == lsn.GetValue() && !IsVoid(volume_epoch, opened_lsn)) lsn = opened_lsn;
  }
  return lsn;
}

Lsn GetOpenedLsn(const pb::VolumeEpoch& volume_epoch) {
  return volume_epoch.cuts().empty() ? Lsn() : Lsn(volume_epoch.cuts().rbegin()->opened_epoch(), 0);
}

void OpenNextEpoch(Lsn last_lsn, std::span<const Lsn> segment_lsns, pb::VolumeEpoch& volume_epoch) {
  std::optional<uint64_t> record_count = GetExpectedRecordCount(volume_epoch, last_lsn);
  volume_epoch.set_epoch(volume_epoch.epoch() + 1);
  if (!record_count) {
    record_count = 0;
    for (const Lsn lsn : segment_lsns) *record_count += ChainPoint::FromUncountedLsn(lsn).record_count;
    volume_epoch.set_first_counted_epoch(volume_epoch.epoch());
  }
  pb::Cut& cut = *volume_epoch.add_cuts();
  cut.set_opened_epoch(volume_epoch.epoch());
  cut.set_last_lsn(last_lsn.GetValue());
  cut.set_record_count(*record_count);
}

void PruneCuts(size_t kept_count, pb::VolumeEpoch& volume_epoch) {
  const int pruned_count = volume_epoch.cuts_size() - static_cast<int>(kept_count);
  HEXAD_CHECK(kept_count > 0 && pruned_count > 0);
  volume_epoch.set_pruned_epoch(volume_epoch.cuts(pruned_count - 1).opened_epoch());
  volume_epoch.mutable_cuts()->DeleteSubrange(0, pruned_count);
}

bool CanEnterEpoch(Epoch current, const pb::VolumeEpoch& next) {
  // A node in epoch 0 has never held a record.
  return current == 0 || current >= next.pruned_epoch();
}

bool HaveSameCuts(const pb::VolumeEpoch& left, const pb::VolumeEpoch& right) {
  const auto is_shared = [&](const pb::Cut& cut) {
    return cut.opened_epoch() > std::max(left.pruned_epoch(), right.pruned_epoch()) &&
           cut.opened_epoch() <= std::min(left.epoch(), right.epoch());
  };
  const auto list_shared_cuts = [&](const pb::VolumeEpoch& volume_epoch) {
    std::vector<std::tuple<uint32_t, uint64_t, uint64_t>> cuts;
    for (const pb::Cut& cut : volume_epoch.cuts()) {
      if (is_shared(cut)) cuts.emplace_back(cut.opened_epoch(), cut.last_lsn(), cut.id());
    }
    return cuts;
  };
  return list_shared_cuts(left) == list_shared_cuts(right);
}

bool HasLastCutOf(const pb::VolumeEpoch& volume_epoch, const pb::VolumeEpoch& other) {
  if (other.cuts().empty()) return false;
  const pb::Cut& last_cut = *other.cuts().rbegin();
  const auto cut = std::ranges::find(volume_epoch.cuts(), last_cut.opened_epoch(), &pb::Cut::opened_epoch);
  return cut != volume_epoch.cuts().end() && cut->SerializeAsString() == last_cut.SerializeAsString();
}

bool IsVoidWithoutConsent(const pb::VolumeEpoch& volume_epoch, Lsn commit_lsn) {
  return volume_epoch.data_loss_epoch() <= commit_lsn.GetEpoch() && IsVoid(volume_epoch, commit_lsn);
}

pb::VolumeEpoch MergeCuts(const pb::VolumeEpoch& current, const pb::VolumeEpoch& next) {
  if (current.epoch() == 0) return next;
  pb::VolumeEpoch merged = current;
  merged.set_epoch(next.epoch());
  merged.set_first_counted_epoch(next.first_counted_epoch());
  merged.set_data_loss_epoch(next.data_loss_epoch());
  for (const pb::Cut& cut : next.cuts()) {
    if (cut.opened_epoch() > current.epoch()) *merged.add_cuts() = cut;
  }
  return merged;
}

}  // namespace hexad
