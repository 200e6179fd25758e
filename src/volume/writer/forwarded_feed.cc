#include "volume/writer/forwarded_feed.h"

#include <algorithm>
#include <utility>

#include "runtime/injected_bug.h"
#include "runtime/probe.h"

namespace hexad::volume {
namespace {

// While commits continue, the node may lag by this many `spare_delay`. Its own disk causes most short lags, and more
// bytes from the writer would not end those.
constexpr int kMaxLagDelayCount = 5;

}  // namespace

bool ForwardedFeed::Update(const Observation& observation, const VolumeOptions& options, AppendStream& stream) {
  const TimePoint now = observation.now;
  // Long enough for a lag that persists to show again.
  const Duration direct_duration = 2 * kMaxLagDelayCount * options.spare_delay;
  const SubscriptionReport report = source_ == nullptr ? SubscriptionReport() : stream.GetSubscriptionReport();
  const bool is_current = report.id == subscription_id_;
  if (is_current && report.has_ended) retry_time_ = now + options.silence_timeout;
  const Node* source = now < retry_time_ ? nullptr : observation.source;
  if (source != source_) {
    SetSource(source, stream);
    awaited_lsn_ = reached_lsn_ = Lsn();
    direct_end_time_ = now + direct_duration;
    return false;
  }
  if (source == nullptr) return false;

  // The SCL alone would also count what the writer sends.
  const Lsn reached_lsn = is_current ? std::min(report.delivered_lsn, observation.scl) : Lsn();
  if (std::exchange(reached_lsn_, reached_lsn) < reached_lsn || reached_lsn >= observation.highest_scl) {
    progress_time_ = now;
  }
  if (reached_lsn >= awaited_lsn_) {
    awaited_lsn_ = observation.source_scl;
    awaited_time_ = now;
  }
  // A source that lags but advances may be waiting for the writer's link, which sending directly would keep full. For
  // the same reason a pause only begins the direct sending, and does not prolong it.
  const Duration max_lag = kMaxLagDelayCount * options.spare_delay;
  const Duration max_stall = observation.is_paused && now >= direct_end_time_ ? options.spare_delay : max_lag;
  const bool is_lagging = now - progress_time_ >= max_stall || now - awaited_time_ >= max_lag;
  if (reached_lsn == Lsn() || observation.is_suspect || (is_lagging && !IsBugInjected("ignore_forwarding_lag"))) {
    if (now >= direct_end_time_) RecordProbe("volume.forwarding_lagged");
    direct_end_time_ = now + direct_duration;
  }
  return now >= direct_end_time_;
}

void ForwardedFeed::SetSource(const Node* source, AppendStream& stream) {
  source_ = source;
  pb::DistributionControl control;
  control.set_subscription_id(subscription_id_ = stream.CreateSubscriptionId());
  if (source != nullptr) {
    control.set_distributor_name(source->name);
    control.set_distributor_address(source->GetClient()->GetAddress());
  }
  stream.GetLoop().Post([&stream, control = std::move(control)] { stream.SendControl(control); });
}

}  // namespace hexad::volume
