#include "controller/lag_tracker.h"

#include <algorithm>

#include "protocol/cuts.h"
#include "protocol/log_segment.h"

namespace hexad::controller {
namespace {

constexpr Duration kMaxLag = 1s;

size_t GetSegmentIndex(const pb::CopyStatus& status) {
  return status.segment() == kLogSegment ? 0 : status.segment() + 1;
}

Lsn GetSegmentLsn(const pb::CopyStatus& status, const std::vector<Lsn>& lsns) {
  const size_t index = GetSegmentIndex(status);
  return index < lsns.size() ? lsns[index] : Lsn();
}

}  // namespace

void LagTracker::RecordReply(const pb::NodeStatus& status, size_t segment_count, TimePoint now) {
  durable_lsns_.resize(segment_count + 1);
  received_lsns_.resize(segment_count + 1);
  for (const pb::CopyStatus& copy : status.copies()) {
    const size_t index = GetSegmentIndex(copy);
    if (index >= durable_lsns_.size() || copy.state() == pb::COPY_FAILED) continue;
    durable_lsns_[index] = std::max(durable_lsns_[index], Lsn::FromValue(copy.durable_scl()));
    if (copy.state() == pb::COPY_READY)
      received_lsns_[index] = std::max(received_lsns_[index], Lsn::FromValue(copy.scl()));
  }
  if (now < samples_.front().time + kMaxLag) return;
  std::ranges::rotate(samples_, samples_.end() - 1);
  samples_.front() = {now, durable_lsns_, received_lsns_, samples_[1].time != TimePoint::min()};
}

void LagTracker::DiscardVoidLsns(const pb::VolumeEpoch& volume_epoch) {
  const auto is_void = [&](Lsn lsn) { return IsVoid(volume_epoch, lsn); };
  std::ranges::replace_if(durable_lsns_, is_void, Lsn());
  std::ranges::replace_if(received_lsns_, is_void, Lsn());
  for (Sample& sample : samples_) {
    std::ranges::replace_if(sample.durable_lsns, is_void, Lsn());
    std::ranges::replace_if(sample.received_lsns, is_void, Lsn());
  }
}

const LagTracker::Sample* LagTracker::FindSample(TimePoint request_time) const {
  const auto sample =
      std::ranges::find_if(samples_, [&](const Sample& candidate) { return candidate.time + kMaxLag <= request_time; });
  return sample == samples_.end() ? nullptr : &*sample;
}

Lsn LagTracker::GetExpectedLsn(const pb::CopyStatus& status, TimePoint request_time) const {
  const Sample* sample = FindSample(request_time);
  return sample == nullptr ? Lsn() : GetSegmentLsn(status, sample->durable_lsns);
}

Lsn LagTracker::GetReceivedLsn(const pb::CopyStatus& status, TimePoint request_time) const {
  const Sample* sample = FindSample(request_time);
  return sample == nullptr ? Lsn() : GetSegmentLsn(status, sample->received_lsns);
}

bool LagTracker::IsLagUnknown(const pb::CopyStatus& status, TimePoint request_time) const {
  const Sample* sample = FindSample(request_time);
  return (sample == nullptr || !sample->is_complete) &&
         Lsn::FromValue(status.scl()) < GetSegmentLsn(status, durable_lsns_);
}

}  // namespace hexad::controller
