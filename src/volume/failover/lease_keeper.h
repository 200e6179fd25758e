#pragma once

#include <atomic>
#include <functional>
#include <string>
#include <utility>

#include "volume/failover/site_silence.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// Renews the writer's lease, which is its heartbeat in etcd, and with it publishes the commit LSN and
// what the writer asks of others. Thread-safe; the renewals run on the control loop.
class LeaseKeeper {
 public:
  // Renews, on the current loop, for as long as the volume record carries `writer_token`, as the latest view does.
  // `handle_stale_view` runs after each successful renewal while that view is older than `lease_wait`. It must not
  // suspend.
  LeaseKeeper(VolumeState& state, uint64_t writer_token, std::function<void()> handle_stale_view);

  // True if the lease has at least `margin` left.
  [[nodiscard]] bool IsValid(Duration margin = {}) const {
    return !is_revoked_ && clock_.GetTime() + margin < expiry_time_.load();
  }

  void SetWriteBlocked(bool is_write_blocked) { is_write_blocked_ = is_write_blocked; }
  // These three only on the control loop. The silence is the previous writer's until it is set.
  [[nodiscard]] const SiteSilence& GetSiteSilence() const { return site_silence_; }
  void SetSiteSilence(SiteSilence silence) { site_silence_ = std::move(silence); }
  void SetLikelySuccessor(std::string name) { likely_successor_ = std::move(name); }
  void RequestSegments(uint32_t segment_count);
  // Renews without waiting for the period to end.
  void RequestRenewal() { renewal_requested_.Notify(); }

  // Permanently stops trusting and renewing the lease.
  void Revoke() { is_revoked_ = true; }
  // Revokes, then tells `successor` that it need not wait. Suspends. If etcd fails, the lease just lapses.
  void Release(const std::string& successor);

 private:
  void RunRenewals();
  absl::Status WriteLease(pb::Lease lease);

  VolumeState& state_;
  const Clock& clock_;
  const uint64_t writer_token_;
  const std::function<void()> handle_stale_view_;
  const TimePoint start_time_;
  const uint32_t short_term_count_;
  std::atomic<TimePoint> expiry_time_ = TimePoint::min();
  std::atomic<bool> is_revoked_ = false;
  std::atomic<bool> is_write_blocked_ = false;
  std::atomic<uint32_t> requested_segment_count_ = 0;
  std::string likely_successor_;
  SiteSilence site_silence_;
  Event renewal_requested_;
  // Orders a release after the renewal in flight, which would otherwise overwrite it.
  FiberMutex write_mutex_;
};

}  // namespace hexad::volume
