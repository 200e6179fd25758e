#pragma once

#include <array>
#include <cstddef>
#include <vector>

#include "protocol/lsn.h"
#include "protocol/storage.pb.h"
#include "runtime/clock.h"

namespace hexad::controller {

// Tells a copy that is catching up from one that has merely replied before its peers. It belongs to the
// controller's loop.
class LagTracker {
 public:
  // Ignores the copies of data segments from `segment_count` on.
  void RecordReply(const pb::NodeStatus& status, size_t segment_count, TimePoint now);
  // Call in each new volume epoch. A cut voids a durable LSN only beyond the fault model.
  void DiscardVoidLsns(const pb::VolumeEpoch& volume_epoch);
  // True if `status`, which was requested at `request_time`, lacks a record that another copy had reported as durable
  // a second or more earlier.
  [[nodiscard]] bool IsLagging(const pb::CopyStatus& status, TimePoint request_time) const {
    return Lsn::FromValue(status.scl()) < GetExpectedLsn(status, request_time);
  }
  // The last such record, or Lsn().
  [[nodiscard]] Lsn GetExpectedLsn(const pb::CopyStatus& status, TimePoint request_time) const;
  // The highest SCL, durable or not, that a copy of the segment had reported a second or more before `request_time`.
  [[nodiscard]] Lsn GetReceivedLsn(const pb::CopyStatus& status, TimePoint request_time) const;
  // True if `status` lacks a durable record, and IsLagging has no sample of every node to judge it by.
  [[nodiscard]] bool IsLagUnknown(const pb::CopyStatus& status, TimePoint request_time) const;

 private:
  struct Sample {
    TimePoint time = TimePoint::min();
    // For the log segment and then each other, the highest CopyStatus.durable_scl that had been reported by `time`.
    std::vector<Lsn> durable_lsns;
    // The same for CopyStatus.scl of ready copies.
    std::vector<Lsn> received_lsns;
    // False for the first sample, which holds only one node's reply.
    bool is_complete = false;
  };

  // The newest sample that was a second old at `request_time`, or null.
  [[nodiscard]] const Sample* FindSample(TimePoint request_time) const;

  std::vector<Lsn> durable_lsns_;
  std::vector<Lsn> received_lsns_;
  // Newest first.
  std::array<Sample, 4> samples_;
};

}  // namespace hexad::controller
