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
// The writer sends for this many `spare_delay` after a lag, which is long enough for one that persists to show again.
// A hedge lasts at most as long.
constexpr int kDirectDelayCount = 2 * kMaxLagDelayCount;

}  // namespace

std::optional<Duration> ForwardedFeed::ResponseTimer::Update(bool is_condition_met, TimePoint now,
                                                             TimePoint answered_frame_time) {
  if (!is_condition_met) {
    *this = {};
    return std::nullopt;
  }
  start_time_ = std::min(start_time_, now);
  if (answered_frame_time >= start_time_) first_answer_time_ = std::min(first_answer_time_, now);
  if (answered_frame_time < first_answer_time_) return std::nullopt;
  return answered_frame_time - first_answer_time_;
}

Duration ForwardedFeed::LagTimer::Update(TimePoint now, Lsn lsn, Lsn leading_lsn) {
  if (lsn < awaited_lsn_) return now - awaited_time_;
  awaited_lsn_ = leading_lsn;
  awaited_time_ = now;
  return 0ns;
}

void ForwardedFeed::Update(const Observation& observation, const VolumeOptions& options, AppendStream& stream) {
  const TimePoint now = observation.now;
  // In this order, so that the report is at least as recent.
  const TimePoint answered_frame_time = stream.GetAnsweredFrameTime();
  const SubscriptionReport report = source_ == nullptr ? SubscriptionReport() : stream.GetSubscriptionReport();
  const bool is_current = report.id == subscription_id_;
  if (is_current && report.has_ended) {
    failed_source_ = source_;
    retry_time_ = now + options.silence_timeout;
  }
  const Node* source = now < retry_time_ && observation.source == failed_source_ ? nullptr : observation.source;
  is_forwarded_ = is_starved_ = false;
  if (hedge_start_time_ && now - *hedge_start_time_ >= kDirectDelayCount * options.spare_delay) {
    hedge_start_time_.reset();
  }
  if (source != source_) {
    SetSource(source, stream);
    progress_ = {.start_lsn = observation.last_lsn, .progress_time = now};
  } else if (source != nullptr) {
    UpdateProgress(observation, options, stream, answered_frame_time, is_current ? report.delivered_lsn : Lsn());
  }
}

void ForwardedFeed::UpdateProgress(const Observation& observation, const VolumeOptions& options, AppendStream& stream,
                                   TimePoint answered_frame_time, Lsn delivered_lsn) {
  const TimePoint now = observation.now;
  Progress& progress = progress_;
  progress.is_confirmed |= delivered_lsn != Lsn() && observation.scl >= std::max(delivered_lsn, progress.start_lsn);
  // The SCL alone would also count what the writer sends.
  const Lsn reached_lsn = std::min(delivered_lsn, observation.scl);
  const bool has_advanced = std::exchange(progress.reached_lsn, reached_lsn) < reached_lsn;
  if (has_advanced || reached_lsn >= observation.highest_scl) progress.progress_time = now;

  // A source that has resumed first forwards its backlog. On a full link it would never catch up with the hedge.
  const Duration direct_lag = progress.direct_lag.Update(now, reached_lsn, observation.scl);
  if (has_advanced && progress.is_confirmed && (direct_lag <= options.spare_delay || observation.is_congested)) {
    hedge_start_time_.reset();
  }

  // A source that lags but advances may be waiting for the writer's link, which sending directly would keep full.
  const Duration max_lag = kMaxLagDelayCount * options.spare_delay;
  const bool is_stalled = observation.is_fed && now - progress.progress_time >= max_lag;
  const bool is_lagging =
      progress.source_lag.Update(now, reached_lsn, observation.source_scl) >= max_lag && observation.is_fed;
  const bool is_waiting = observation.delays_commits && !has_advanced;
  const bool is_stall_shown = progress.stall.Update(is_stalled, now, answered_frame_time).has_value();
  const bool is_lag_shown = progress.lag.Update(is_lagging, now, answered_frame_time) >= max_lag;
  const bool is_starvation_shown = progress.starvation.Update(is_waiting, now, answered_frame_time).has_value();
  if (!IsBugInjected("ignore_forwarding_lag")) {
    is_starved_ = is_starvation_shown;
    if (is_stall_shown || is_lag_shown) {
      if (now >= progress.direct_end_time) RecordProbe("volume.forwarding_lagged");
      progress.direct_end_time = now + kDirectDelayCount * options.spare_delay;
    }
  }
  is_forwarded_ = progress.is_confirmed && now >= progress.direct_end_time;

  const bool needs_answer = is_waiting || (is_forwarded_ && (is_stalled || is_lagging));
  if (!needs_answer || answered_frame_time < probe_time_) return;
  probe_time_ = now;
  stream.GetLoop().Post([&stream] { stream.SendHeartbeat(); });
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
