#pragma once

#include <deque>
#include <initializer_list>
#include <string>

#include "simulation/simulator.h"
#include "volume/topology.h"

namespace hexad::volume {

// Builds routes over twelve nodes: 0 to 3 in site a, 4 to 7 in site b, and 8 to 11 in site c. The copy on node N has
// id N + 1 and incarnation 1. Nodes 2, 3, 6 and 7 hold log-only copies.
class TestRoutes {
 public:
  static constexpr size_t kNodeCount = 12;
  static constexpr std::initializer_list<int> kSixCopies = {0, 1, 4, 5, 8, 9};

  TestRoutes() {
    EventLoop& loop = simulator_.GetTestMachine().GetMainLoop();
    for (size_t index = 0; index < kNodeCount; ++index) {
      nodes_.emplace_back(index, fmt::format("node{}", index), std::string(1, static_cast<char>('a' + index / 4)),
                          index, 0, loop, loop);
    }
  }

  RoutePointer MakeRoute(SegmentId segment, uint32_t epoch, std::initializer_list<int> voters,
                         std::initializer_list<int> next_voters = {}) {
    pb::Membership membership;
    for (const int node : voters) *membership.add_voters() = MakeCopy(node);
    for (const int node : next_voters) *membership.add_next_voters() = MakeCopy(node);
    Route route{segment, epoch, QuorumRule(membership), {}};
    for (const pb::Copy& copy : route.rule.GetMembers()) route.nodes.push_back(&nodes_[copy.id() - 1]);
    return std::make_shared<const Route>(std::move(route));
  }

  [[nodiscard]] const Node& GetNode(size_t index) const { return nodes_[index]; }

 private:
  [[nodiscard]] pb::Copy MakeCopy(int node) const {
    pb::Copy copy;
    copy.set_id(node + 1);
    copy.set_site(nodes_[node].site);
    copy.set_incarnation(1);
    copy.set_log_only(node < 8 && node % 4 >= 2);
    return copy;
  }

  simulation::Simulator simulator_;
  std::deque<Node> nodes_;
};

}  // namespace hexad::volume
