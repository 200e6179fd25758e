#include "volume/relay_assignment.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <tuple>

namespace hexad::volume {

std::vector<GroupRelays> AssignRelays(std::span<const std::vector<RelayCandidate>> groups) {
  std::map<std::string_view, std::array<size_t, kRelayUseCount>> relay_counts_by_host;
  const auto get_relay_counts = [&](const RelayCandidate& candidate) -> auto& {
    return relay_counts_by_host[std::string_view(candidate.address).substr(0, candidate.address.rfind(':'))];
  };
  std::vector<GroupRelays> relays(groups.size());
  for (const RelayUse use : {kAppendRelay, kReadRelay}) {
    for (size_t index = 0; index < groups.size(); ++index) {
      const auto get_cost = [&](const RelayCandidate& candidate) {
        const auto& relay_counts = get_relay_counts(candidate);
        return std::tuple(relay_counts[use], relay_counts[kAppendRelay],
                          use == kReadRelay && candidate.node_index == relays[index][kAppendRelay]);
      };
      const RelayCandidate& relay = *std::ranges::min_element(groups[index], {}, get_cost);
      relays[index][use] = relay.node_index;
      ++get_relay_counts(relay)[use];
    }
  }
  return relays;
}

}  // namespace hexad::volume
