#include "volume/failover/claim_throttle.h"

#include <algorithm>

namespace hexad::volume {
namespace {

constexpr uint32_t kUndelayedTermCount = 256;

int64_t GetWallSeconds(const VolumeState& state) {
  return state.environment.GetClock().GetWallTime().time_since_epoch() / 1s;
}

// A wrong wall clock can end one delay early. It does not lower the count, and cannot lengthen a delay.
Duration EstimateLeaseAge(const VolumeState& state, const ObservedView& view) {
  const int64_t write_time_s = view.lease.write_time_s();
  // Both times are rounded down, and the upper limit keeps the conversion from overflowing.
  const int64_t wall_age_s =
      write_time_s <= 0 ? 0 : std::clamp<int64_t>(GetWallSeconds(state) - write_time_s - 1, 0, INT32_MAX);
  return std::max<Duration>(view.read_time - view.lease_seen_time, std::chrono::seconds(wall_age_s));
}

// A switchover is planned, so it is neither delayed nor counted.
bool IsSwitchover(const VolumeState& state, const ObservedView& view) {
  return view.lease.successor() == state.options.name;
}

}  // namespace

Duration GetRemainingClaimDelay(const VolumeState& state, const ObservedView& view) {
  const uint32_t count = view.lease.short_term_count();
  if (count <= kUndelayedTermCount || IsSwitchover(state, view)) return Duration::zero();
  const Duration delay = std::min<Duration>((count - kUndelayedTermCount) * state.options.lease_wait / 2,
                                            GetMinLongTermDuration(state.options));
  return std::max(delay - EstimateLeaseAge(state, view), Duration::zero());
}

uint32_t CountShortTerms(const VolumeState& state, const ObservedView& view) {
  // Claims that are as far apart as the longest delay need no further one.
  const bool is_counted =
      !IsSwitchover(state, view) && EstimateLeaseAge(state, view) < GetMinLongTermDuration(state.options);
  return view.lease.short_term_count() + (is_counted ? 1 : 0);
}

void SetLeaseWriteTime(const VolumeState& state, pb::Lease& lease) { lease.set_write_time_s(GetWallSeconds(state)); }

}  // namespace hexad::volume
