#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace hexad::volume {

enum RelayUse : uint8_t { kAppendRelay, kReadRelay, kRelayUseCount };

struct RelayCandidate {
  size_t node_index = 0;
  // "host:port".
  std::string address;
};

// Node indexes, by RelayUse.
using GroupRelays = std::array<size_t, kRelayUseCount>;

// Returns each group's relays, spread over the hosts, because a relay carries all of its group's traffic. Among equal
// candidates the first wins. No group is empty. See journal/decisions/cold_row_cost.md.
std::vector<GroupRelays> AssignRelays(std::span<const std::vector<RelayCandidate>> groups);

}  // namespace hexad::volume
