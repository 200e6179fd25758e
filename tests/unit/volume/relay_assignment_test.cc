#include "volume/relay_assignment.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>

#include "rpc/relay_format.h"

namespace hexad::volume {
namespace {

constexpr size_t kNodeCount = 200;

std::vector<std::vector<RelayCandidate>> CreateGroups(size_t nodes_per_host) {
  std::vector<std::vector<RelayCandidate>> groups(kRelayGroupsPerSite);
  for (size_t index = 0; index < kNodeCount; ++index) {
    groups[GetRelayGroup(fmt::format("storage-a{}", index + 1))].push_back(
        {index, fmt::format("host{}:{}", index / nodes_per_host, 7000 + index)});
  }
  return groups;
}

TEST(RelayAssignmentTest, NoHostHasTwoRelaysOfOneUse) {
  constexpr size_t kNodesPerHost = 10;
  std::map<std::pair<size_t, RelayUse>, size_t> relay_counts;
  for (const GroupRelays& relays : AssignRelays(CreateGroups(kNodesPerHost))) {
    for (const RelayUse use : {kAppendRelay, kReadRelay}) ++relay_counts[{relays[use] / kNodesPerHost, use}];
  }
  EXPECT_EQ(relay_counts.size(), kRelayUseCount * kRelayGroupsPerSite);
}

TEST(RelayAssignmentTest, OnOneHostTheUsesGetDifferentNodes) {
  const auto groups = CreateGroups(kNodeCount);
  const std::vector<GroupRelays> relays = AssignRelays(groups);
  for (size_t index = 0; index < groups.size(); ++index) {
    EXPECT_EQ(relays[index], (GroupRelays{groups[index][0].node_index, groups[index][1].node_index}));
  }
}

}  // namespace
}  // namespace hexad::volume
