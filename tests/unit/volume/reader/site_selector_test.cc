#include "volume/reader/site_selector.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace hexad::volume {
namespace {

// Returns how many of 300 batches each of the sites a, b and c gets first. The server is in b.
std::array<int, 3> CountBatches(const std::vector<NodeState>& states, Duration interval) {
  std::array<int, 3> counts{};
  simulation::Simulator simulator;
  simulation::Machine& server = simulator.AddMachine("server");
  server.Start([&](Environment&) {
    SiteSelector selector("b");
    EventLoop& loop = *EventLoop::GetCurrent();
    for (size_t index = 0; index < counts.size(); ++index) {
      EXPECT_EQ(selector.RegisterNode(Node(index, "node", std::string(1, "abc"[index]), 0, 0, loop, loop)), index);
    }
    for (int index = 0; index < 300; ++index) ++counts[selector.OrderSites(states, TimePoint() + index * interval)[0]];
    simulation::SleepForever();
  });
  simulator.RunFor(1ms);
  return counts;
}

TEST(SiteSelectorTest, QuickOwnSiteGetsEveryBatch) {
  const std::vector<NodeState> states{{.expected_delay = 2ms}, {.expected_delay = 500us}, {.expected_delay = 2ms}};
  EXPECT_EQ(CountBatches(states, 1ms), (std::array{0, 300, 0}));
  EXPECT_EQ(CountBatches(std::vector<NodeState>(3), 1ms), (std::array{0, 300, 0}));
}

TEST(SiteSelectorTest, BusySitesTakeTurns) {
  for (const int count : CountBatches(std::vector<NodeState>(3, {.expected_delay = 10ms}), 4ms)) EXPECT_GE(count, 90);
}

TEST(SiteSelectorTest, AvoidedSiteGetsNoBatch) {
  std::vector<NodeState> states(3, {.expected_delay = 10ms});
  states[1].is_avoided = true;
  EXPECT_EQ(CountBatches(states, 4ms), (std::array{150, 0, 150}));
}

}  // namespace
}  // namespace hexad::volume
