#include "volume/reader/site_selector.h"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace hexad::volume {
namespace {

constexpr Duration kEstimatePeriod = 20ms;
// Another site's delay counts for this share more, as its probes carry one read each and its caches may be cold.
constexpr int kRemotePenaltyDivisor = 8;
// In a general slowdown, the estimates of `idle_time` run ahead of the clock by at most this many delays.
constexpr int kMaxQueuedBatchCount = 8;

}  // namespace

std::optional<size_t> SiteSelector::RegisterNode(const Node& node) {
  if (node.index >= site_indexes_.size()) site_indexes_.resize(node.index + 1);
  std::optional<uint8_t>& site_index = site_indexes_[node.index];
  if (site_index) return site_index;
  const auto index = static_cast<size_t>(std::ranges::find(sites_, node.site, &Site::name) - sites_.begin());
  if (index == kReadSiteCount) return std::nullopt;
  if (index == sites_.size()) sites_.push_back({node.site});
  sites_[index].node_indexes.push_back(node.index);
  return site_index = index;
}

void SiteSelector::EstimateDelays(std::span<const NodeState> states) {
  std::vector<Duration> delays;
  for (Site& site : sites_) {
    delays.clear();
    size_t avoided_count = 0;
    for (const size_t node_index : site.node_indexes) {
      if (node_index >= states.size()) continue;
      const NodeState& state = states[node_index];
      avoided_count += state.is_avoided ? 1 : 0;
      if (state.expected_delay > Duration::zero()) delays.push_back(state.expected_delay);
    }
    site.delay.reset();
    if (delays.empty() || 2 * avoided_count > site.node_indexes.size()) continue;
    const auto median = delays.begin() + std::ssize(delays) / 2;
    std::ranges::nth_element(delays, median);
    site.delay = site.name == own_site_ ? *median : *median + *median / kRemotePenaltyDivisor;
  }
}

SiteOrder SiteSelector::OrderSites(std::span<const NodeState> states, TimePoint now) {
  if (now >= next_estimate_time_) {
    next_estimate_time_ = now + kEstimatePeriod;
    EstimateDelays(states);
  }
  const auto get_cost = [&](size_t index) {
    if (index >= sites_.size()) return std::tuple(kNoDeadline, true, index);
    const Site& site = sites_[index];
    return std::tuple(site.delay ? std::max(site.idle_time, now) + *site.delay : kNoDeadline, site.name != own_site_,
                      index);
  };
  SiteOrder order;
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, get_cost);
  if (const TimePoint end_time = std::get<TimePoint>(get_cost(order.front())); end_time != kNoDeadline) {
    Site& site = sites_[order.front()];
    site.idle_time = end_time + *site.delay;
    // Shifting all sites alike keeps their turns.
    const Duration excess = std::max(site.idle_time - now - kMaxQueuedBatchCount * *site.delay, Duration::zero());
    for (Site& other_site : sites_) other_site.idle_time = std::max(other_site.idle_time, now) - excess;
  }
  return order;
}

}  // namespace hexad::volume
