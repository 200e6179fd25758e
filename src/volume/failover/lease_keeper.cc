#include "volume/failover/lease_keeper.h"

#include "runtime/fiber.h"
#include "volume/failover/claim_throttle.h"

namespace hexad::volume {

LeaseKeeper::LeaseKeeper(VolumeState& state, uint64_t writer_token, std::function<void()> handle_stale_view)
    : state_(state),
      clock_(state.environment.GetClock()),
      writer_token_(writer_token),
      handle_stale_view_(std::move(handle_stale_view)),
      start_time_(GetTime()),
      short_term_count_(state.metadata.GetView()->lease.short_term_count()) {
  const std::shared_ptr<const ObservedView> view = state.metadata.GetView();
  site_silence_ = SiteSilence(view->lease, view->lease_seen_time);
  Spawn([this] { RunRenewals(); });
}

void LeaseKeeper::RequestSegments(uint32_t segment_count) {
  uint32_t requested_count = requested_segment_count_;
  while (requested_count < segment_count) {
    if (requested_segment_count_.compare_exchange_weak(requested_count, segment_count)) return RequestRenewal();
  }
}

void LeaseKeeper::Release(const std::string& successor) {
  Revoke();
  pb::Lease lease;
  lease.set_is_released(true);
  lease.set_successor(successor);
  const std::scoped_lock lock(write_mutex_);
  WriteLease(lease).IgnoreError();
}

void LeaseKeeper::RunRenewals() {
  while (true) {
    // Taken before the write, so the lease expires here before a successor, who counts from seeing it, stops waiting.
    const TimePoint start_time = GetTime();
    {
      const std::scoped_lock lock(write_mutex_);
      if (is_revoked_) return;
      pb::Lease lease;
      lease.set_is_write_blocked(is_write_blocked_);
      lease.set_likely_successor(likely_successor_);
      lease.set_requested_segment_count(requested_segment_count_);
      if (WriteLease(lease).ok()) {
        expiry_time_ = start_time + state_.options.lease_duration;
        if (start_time - state_.metadata.GetView()->read_time > state_.options.lease_wait) handle_stale_view_();
      }
    }
    renewal_requested_.Wait(start_time + state_.options.lease_renewal_period);
  }
}

absl::Status LeaseKeeper::WriteLease(pb::Lease lease) {
  if (GetTime() - start_time_ < GetMinLongTermDuration(state_.options)) lease.set_short_term_count(short_term_count_);
  lease.set_commit_lsn(state_.commit_lsn.GetLsn().GetValue());
  SetLeaseWriteTime(state_, lease);
  site_silence_.AddToLease(GetTime(), lease);
  const std::shared_ptr<const ObservedView> view = state_.metadata.GetView();
  if (view->volume->writer_token() != writer_token_) return absl::AbortedError("another server is the writer");
  return state_.store.UpdateLease(lease, view->volume_revision, GetTime() + state_.options.lease_duration);
}

}  // namespace hexad::volume
