#pragma once

#include <functional>
#include <mutex>
#include <optional>

#include "absl/status/status.h"
#include "protocol/cluster.pb.h"
#include "protocol/server.pb.h"
#include "runtime/event_loop.h"
#include "volume/volume_options.h"

namespace hexad::volume {

// Decides when a recovery yields to a server that can reach more copies, and reports why it waits. It yields while it
// has made no progress for `lease_wait`, and after a total deadline. Both double for each earlier claim that did not
// open the volume, so servers that all need longer do not preempt each other indefinitely. See
// journal/decisions/slow_links.md.
//
// It belongs to the recovery's loop. FillStatus is thread-safe.
class RecoveryMonitor {
 public:
  // `claimed_epoch` is the one that this server wrote. `set_blocked` gets each change of the decision.
  RecoveryMonitor(const VolumeOptions& options, const pb::VolumeEpoch& claimed_epoch,
                  std::function<void(bool)> set_blocked);

  void Start();
  void Stop();
  // Call when the recovery has done work that no later attempt repeats.
  void RecordProgress();
  // DataLoss means that the log is incomplete.
  void RecordFailure(const absl::Status& failure);
  // Reported for as long as the failures are DataLoss.
  void RecordDataLoss(const pb::DataLoss& loss);

  void FillStatus(pb::ServerStatus& status) const;

 private:
  const std::function<void(bool)> set_blocked_;
  Duration progress_timeout_;
  TimePoint total_deadline_;
  EventLoop::TimerId timer_{};
  bool is_stopped_ = false;
  mutable std::mutex mutex_;
  absl::Status last_failure_;
  std::optional<pb::DataLoss> data_loss_;
};

}  // namespace hexad::volume
