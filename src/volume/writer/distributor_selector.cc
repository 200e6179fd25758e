#include "volume/writer/distributor_selector.h"

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::volume {
namespace {

// After a failure, a node has no distributor for a silence timeout, by when a stalled one is no candidate any more.
// That doubles this many times for subscriptions that fail within kStableTimeoutCount such timeouts.
constexpr int kMaxDoublingCount = 3;
constexpr int kStableTimeoutCount = 10;
// A node has this many silence timeouts to connect and confirm.
constexpr int kConfirmationTimeoutCount = 2;

}  // namespace

void DistributorSelector::BeginPass(std::span<const Node* const> candidates, Duration frame_interval) {
  frame_interval_ = frame_interval;
  candidates_.assign(candidates.begin(), candidates.end());
  start_counts_by_site_.clear();
}

std::optional<Lsn> DistributorSelector::UpdateNode(const Node& node, AppendStream& stream, Lsn dispatched_lsn) {
  if (node.index >= subscriptions_.size()) subscriptions_.resize(node.index + 1);
  Subscription& subscription = subscriptions_[node.index];
  const auto is_candidate = [this](const Node* other) { return std::ranges::count(candidates_, other) > 0; };
  const bool has_failed = subscription.distributor != nullptr && DetectFailure(subscription, stream, dispatched_lsn);
  if (has_failed) RecordFailure(subscription);
  if (!is_candidate(subscription.failed_distributor)) subscription.failed_distributor = nullptr;

  const Node* distributor = has_failed || !is_candidate(subscription.distributor) ? nullptr : subscription.distributor;
  // Each start costs a log node a TLS handshake.
  size_t& start_count = start_counts_by_site_[node.site];
  if (GetTime() >= subscription.retry_time && start_count < options_.max_connection_attempts_per_site &&
      stream.GetHealth().silent_since == kNoDeadline) {
    const Node* best = SelectDistributor(node.site, subscription);
    if (best != nullptr &&
        (distributor == nullptr || subscriber_counts_[distributor->index] > subscriber_counts_[best->index] + 1)) {
      distributor = best;
      ++start_count;
    }
  }
  if (distributor == subscription.distributor) return std::nullopt;
  const std::optional<Lsn> delivered_lsn = subscription.delivered_lsn;
  SetDistributor(distributor, node, subscription, stream, dispatched_lsn);
  return delivered_lsn;
}

bool DistributorSelector::DetectFailure(Subscription& subscription, const AppendStream& stream,
                                        Lsn dispatched_lsn) const {
  // In this order, so that the report is at least as recent.
  const TimePoint answered_frame_time = stream.GetAnsweredFrameTime();
  const SubscriptionReport report = stream.GetSubscriptionReport();
  if (report.id != subscription.id) return false;
  if (report.delivered_lsn != Lsn()) subscription.delivered_lsn = report.delivered_lsn;
  if (report.has_ended) return true;
  const Lsn reached_lsn = std::max(subscription.start_lsn, report.delivered_lsn);
  if (reached_lsn >= subscription.awaited_lsn) {
    subscription.awaited_lsn = dispatched_lsn;
    subscription.awaited_time = GetTime();
    return false;
  }
  // A node that is slow itself also answers the writer late. Taking over would not help it.
  const Duration max_lag =
      subscription.delivered_lsn ? options_.max_distribution_lag : kConfirmationTimeoutCount * options_.silence_timeout;
  if (answered_frame_time < subscription.awaited_time + frame_interval_ + max_lag) return false;
  RecordProbe("volume.distributor_lagged");
  return true;
}

void DistributorSelector::RecordFailure(Subscription& subscription) const {
  const TimePoint now = GetTime();
  if (now - subscription.start_time > kStableTimeoutCount * options_.silence_timeout) subscription.failure_count = 0;
  subscription.failed_distributor = subscription.distributor;
  subscription.retry_time = now + options_.silence_timeout * (1 << subscription.failure_count);
  subscription.failure_count = std::min(subscription.failure_count + 1, kMaxDoublingCount);
}

const Node* DistributorSelector::SelectDistributor(const std::string& site, const Subscription& subscription) {
  const auto get_cost = [&](const Node* candidate) {
    return candidate == subscription.failed_distributor ? subscriptions_.size() : subscriber_counts_[candidate->index];
  };
  const Node* best = nullptr;
  for (const Node* candidate : candidates_) {
    if (candidate->site == site && (best == nullptr || get_cost(candidate) < get_cost(best))) best = candidate;
  }
  return best;
}

void DistributorSelector::SetDistributor(const Node* distributor, const Node& node, Subscription& subscription,
                                         AppendStream& stream, Lsn dispatched_lsn) {
  if (subscription.distributor != nullptr) --subscriber_counts_[subscription.distributor->index];
  subscription.distributor = distributor;
  subscription.start_time = GetTime();
  subscription.start_lsn = subscription.awaited_lsn = dispatched_lsn;
  subscription.delivered_lsn.reset();
  pb::DistributionControl control;
  control.set_subscription_id(subscription.id = stream.CreateSubscriptionId());
  if (distributor != nullptr) {
    ++subscriber_counts_[distributor->index];
    control.set_distributor_name(distributor->name);
    control.set_distributor_address(distributor->GetClient()->GetAddress());
    control.mutable_schedule()->set_interval_us(frame_interval_ / 1us);
    control.mutable_schedule()->set_group_index(node.relay_group_index);
    control.mutable_schedule()->set_max_waiting_bytes(GetMaxWaitingBytes(options_));
  }
  stream.GetLoop().Post([&stream, control = std::move(control)] { stream.SendControl(control); });
}

}  // namespace hexad::volume
