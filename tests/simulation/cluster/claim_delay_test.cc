// The delay of claims after many short terms (volume/failover/claim_throttle.h).
#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

// With the small configuration, it delays a claim by 10 s.
constexpr uint32_t kShortTermCount = 256 + 40;

void StopServers(Scenario& scenario) {
  std::ranges::for_each(scenario.GetServers(), &Machine::Kill);
  Sleep(100ms);
}

// Stops the servers, and leaves the last writer's lease as if after `count` short terms.
void SetShortTermCount(Scenario& scenario, uint32_t count) {
  StopServers(scenario);
  metadata::VolumeView view = scenario.ReadVolume();
  view.lease.set_short_term_count(count);
  ASSERT_EQ(scenario.GetStore().UpdateLease(view.lease, view.volume_revision, kNoDeadline), absl::OkStatus());
}

TEST(ClaimDelayTest, DelayIsReportedAndContinuesAcrossRestarts) {
  RunScenario(CreateSmallConfiguration(), [](Scenario& scenario) {
    SetShortTermCount(scenario, kShortTermCount);
    Scenario::StartStoppedMachines(scenario.GetServers());
    scenario.ExpectNoCommit(4s);
    const pb::ServerStatus status = scenario.GetOperator().FetchServerStatus(*scenario.GetServers()[0]).value();
    EXPECT_NEAR(status.claim_delay_s(), 6, 1);
    StopServers(scenario);
    Scenario::StartStoppedMachines(scenario.GetServers());
    scenario.ExpectNoCommit(4s);
    EXPECT_TRUE(WaitUntil([&] { return scenario.FindWriter() != nullptr; }, 5s));
    EXPECT_EQ(scenario.ReadVolume().lease.short_term_count(), kShortTermCount + 1);
  });
}

TEST(ClaimDelayTest, ClaimAfterLongestDelayIsImmediateAndNotCounted) {
  const auto script = [](Scenario& scenario) {
    SetShortTermCount(scenario, kShortTermCount);
    Sleep(155s);
    Scenario::StartStoppedMachines(scenario.GetServers());
    EXPECT_TRUE(WaitUntil([&] { return scenario.FindWriter() != nullptr; }, 3s));
    EXPECT_EQ(scenario.ReadVolume().lease.short_term_count(), kShortTermCount);
  };
  RunScenario(CreateSmallConfiguration(), script, /*seed_count=*/1);
}

TEST(ClaimDelayTest, SwitchoverIsNotCounted) {
  RunScenario(CreateSmallConfiguration(), [](Scenario& scenario) {
    const Machine& writer = scenario.WaitForWriter();
    const uint32_t count = scenario.ReadVolume().lease.short_term_count();
    scenario.GetOperator().RequestSwitchover(*scenario.GetServers()[&writer == scenario.GetServers()[0] ? 1 : 0]);
    scenario.WaitForWriter(&writer);
    EXPECT_EQ(scenario.ReadVolume().lease.short_term_count(), count);
  });
}

}  // namespace
}  // namespace hexad::simulation
