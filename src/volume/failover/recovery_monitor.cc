#include "volume/failover/recovery_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/cuts.h"
#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad::volume {
namespace {

// The total deadline of a first claim, in lease waits.
constexpr int kTotalWaitCount = 30;
constexpr Epoch kMaxTotalDoublingCount = 16;
// Lower, because it bounds the outage while a server that is cut off from storage holds the claim.
constexpr Epoch kMaxProgressDoublingCount = 4;

}  // namespace

RecoveryMonitor::RecoveryMonitor(const VolumeOptions& options, const pb::VolumeEpoch& claimed_epoch,
                                 std::function<void(bool)> set_blocked)
    : set_blocked_(std::move(set_blocked)) {
  // Each claim raises the epoch by one.
  const Epoch failed_claim_count = claimed_epoch.epoch() - GetOpenedLsn(claimed_epoch).GetEpoch() - 1;
  progress_timeout_ = options.lease_wait * (1 << std::min(failed_claim_count, kMaxProgressDoublingCount));
  total_deadline_ =
      GetTime() + kTotalWaitCount * options.lease_wait * (1 << std::min(failed_claim_count, kMaxTotalDoublingCount));
}

void RecoveryMonitor::Start() {
  timer_ = EventLoop::GetCurrent()->StartTimer(std::min(GetTime() + progress_timeout_, total_deadline_),
                                               [this] { set_blocked_(true); });
}

void RecoveryMonitor::Stop() {
  EventLoop::GetCurrent()->CancelTimer(timer_);
  is_stopped_ = true;
  const std::scoped_lock lock(mutex_);
  last_failure_ = absl::OkStatus();
}

void RecoveryMonitor::RecordProgress() {
  if (is_stopped_ || GetTime() >= total_deadline_) return;
  EventLoop::GetCurrent()->CancelTimer(timer_);
  set_blocked_(false);
  Start();
}

void RecoveryMonitor::RecordFailure(const absl::Status& failure) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(last_failure_, failure) != failure) spdlog::warn("recovery is waiting: {}", GetMessage(failure));
}

void RecoveryMonitor::RecordDataLoss(const pb::DataLoss& loss) {
  const std::scoped_lock lock(mutex_);
  data_loss_ = loss;
}

void RecoveryMonitor::FillStatus(pb::ServerStatus& status) const {
  const std::scoped_lock lock(mutex_);
  status.set_recovery_wait_reason(std::string(GetMessage(last_failure_)));
  status.set_is_log_incomplete(absl::IsDataLoss(last_failure_));
  if (status.is_log_incomplete() && data_loss_) *status.mutable_data_loss() = *data_loss_;
}

}  // namespace hexad::volume
