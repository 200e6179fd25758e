#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "volume/reader/copy_selector.h"
#include "volume/topology.h"

namespace hexad::volume {

inline constexpr size_t kReadSiteCount = 3;

// Site indexes, with the preferred site first.
using SiteOrder = std::array<uint8_t, kReadSiteCount>;

// Chooses the site for each relayed batch. A batch keeps to one site, so that it takes few messages. That is the own
// site while it answers each batch long before the next, and otherwise the sites take turns, which divides the load of
// their machines by three. For one fiber. See journal/decisions/read_relays.md.
class SiteSelector {
 public:
  explicit SiteSelector(std::string own_site) : own_site_(std::move(own_site)) {}

  // Returns the index of the node's site, or nothing beyond kReadSiteCount sites.
  std::optional<size_t> RegisterNode(const Node& node);
  // Counts a batch against the first site. `states` is the result of CopySelector::ClassifyNodes.
  SiteOrder OrderSites(std::span<const NodeState> states, TimePoint now);

 private:
  struct Site {
    std::string name;
    std::vector<size_t> node_indexes = {};
    // Of its median node. Nothing if most nodes are avoided, or none has been measured.
    std::optional<Duration> delay = std::nullopt;
    // From when it should get another batch. Each takes twice its delay, since machines that are busy over half of the
    // time have long queues.
    TimePoint idle_time = TimePoint::min();
  };

  void EstimateDelays(std::span<const NodeState> states);

  const std::string own_site_;
  std::vector<Site> sites_;
  // By Node::index.
  std::vector<std::optional<uint8_t>> site_indexes_;
  TimePoint next_estimate_time_ = TimePoint::min();
};

}  // namespace hexad::volume
