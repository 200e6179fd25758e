#include "controller/lag_tracker.h"

#include <algorithm>

#include "protocol/cuts.h"

namespace hexad::controller {
namespace {

constexpr Duration kMaxLag = 1s;

}  // namespace

void LagTracker::RecordReply(const pb::NodeStatus& status, size_t segment_count, TimePoint now) {
  durable_lsns_.resize(segment_count);
  for (const pb::CopyStatus& copy : status.copies()) {
    if (copy.segment() >= segment_count || copy.state() == pb::COPY_FAILED) continue;
    durable_lsns_[copy.segment()] = std::max(durable_lsns_[copy.segment()], Lsn::FromValue(copy.durable_scl()));
  }
  if (now < samples_.front().time + kMaxLag) return;
  std::ranges::rotate(samples_, samples_.end() - 1);
  samples_.front() = {now, durable_lsns_};
}

void LagTracker::DiscardVoidLsns(const pb::VolumeEpoch& volume_epoch) {
  const auto is_void = [&](Lsn lsn) { return IsVoid(volume_epoch, lsn); };
  std::ranges::replace_if(durable_lsns_, is_void, Lsn());
  for (Sample& sample : samples_) std::ranges::replace_if(sample.durable_lsns, is_void, Lsn());
}

bool LagTracker::IsLagging(const pb::CopyStatus& status, TimePoint request_time) const {
  const auto sample =
      std::ranges::find_if(samples_, [&](const Sample& candidate) { return candidate.time + kMaxLag <= request_time; });
  return sample != samples_.end() && status.segment() < sample->durable_lsns.size() &&
         Lsn::FromValue(status.scl()) < sample->durable_lsns[status.segment()];
}

}  // namespace hexad::controller
