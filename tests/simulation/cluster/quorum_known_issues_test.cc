// Requirements on availability that the quorum rules miss. See journal/bugs/manual_contradictions.md.
#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/cluster/scripted_scenario.h"
#include "simulation/known_issue.h"

namespace hexad::simulation {
namespace {

// Twice the time within which commits must resume after the loss of a site and a node.
constexpr Duration kResumptionTimeout = 60s;

ClusterConfiguration CreateConfiguration(size_t nodes_per_site) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.node_counts.fill(nodes_per_site);
  configuration.controller.initial_segment_count = 1;
  configuration.controller.pages_per_segment = 4096;
  return configuration;
}

// For the tests whose limits are the manual's times.
ClusterConfiguration CreateConfigurationWithDefaultTimeouts(size_t nodes_per_site) {
  ClusterConfiguration configuration = CreateConfiguration(nodes_per_site);
  const controller::ControllerOptions defaults;
  configuration.volume = {};
  configuration.controller.node_timeout = defaults.node_timeout;
  configuration.controller.repair.stall_timeout = defaults.repair.stall_timeout;
  configuration.controller.repair.site_outage_delay = defaults.repair.site_outage_delay;
  return configuration;
}

// `check_requirement` returns whether the requirement held.
uint64_t CountViolations(const ClusterConfiguration& configuration, uint64_t seed_count,
                         const std::function<bool(Scenario&)>& check_requirement) {
  uint64_t violation_count = 0;
  RunScenario(configuration, [&](Scenario& scenario) { violation_count += !check_requirement(scenario); }, seed_count);
  return violation_count;
}

// Returns whether a commit that starts after the call is acknowledged within `timeout`.
bool WaitForCommit(Scenario& scenario, Duration timeout) {
  const Duration start_time = scenario.GetSimulator().GetTime();
  scenario.GetWorkload().SkipReadDelays(timeout);
  return WaitUntil([&] { return scenario.GetCounters().last_commit_start_time > start_time; }, timeout);
}

void StartOutageWithLogOnlyVoters(Scenario& scenario) {
  Scenario::CutPower(scenario.ListMachinesInSite("c"));
  scenario.WaitForLogOnlyVoters();
  Sleep(1s);
  scenario.GetOperator().RequireCommit();
}

TEST(KnownIssueTest, DISABLED_StallBlocksCommitsBeforeLogOnlyVotersJoin) {
  ExpectNoViolations([](uint64_t seed_count, bool stalls_early) {
    return CountViolations(CreateConfigurationWithDefaultTimeouts(4), seed_count, [&](Scenario& scenario) {
      Scenario::CutPower(scenario.ListMachinesInSite("c"));
      if (!stalls_early) scenario.WaitForLogOnlyVoters();
      Sleep(3s);
      EXPECT_TRUE(WaitForCommit(scenario, 1s));
      scenario.ListVoterNodes("b").front()->Pause();
      return WaitForCommit(scenario, 1s);
    });
  });
}

TEST(KnownIssueTest, DISABLED_RecoveryNeedsFiveRebootedCopies) {
  ExpectNoViolations([](uint64_t seed_count, bool is_fifth_copy_down) {
    return CountViolations(CreateConfiguration(2), seed_count, [&](Scenario& scenario) {
      Scenario::CutPower(scenario.GetServers());
      Scenario::CutPower(scenario.GetNodes());
      Scenario::StartStoppedMachines(scenario.GetMachines({"a0", "a1", "b0", "c0"}));
      if (!is_fifth_copy_down) scenario.GetMachine("b1").Restart();
      Scenario::StartStoppedMachines(scenario.GetServers());
      return WaitUntil([&] { return scenario.FindWriter() != nullptr; }, kResumptionTimeout);
    });
  });
}

TEST(KnownIssueTest, DISABLED_RecoveryNeedsSevenOfEightVoters) {
  ExpectNoViolations([](uint64_t seed_count, bool is_seventh_voter_down) {
    return CountViolations(CreateConfiguration(4), seed_count, [&](Scenario& scenario) {
      StartOutageWithLogOnlyVoters(scenario);
      scenario.WaitForWriter().Kill();
      // All four full copies stay up and verified.
      scenario.ListVoterNodes("a", /*is_log_only=*/true).front()->Kill();
      if (is_seventh_voter_down) scenario.ListVoterNodes("b", /*is_log_only=*/true).front()->Kill();
      return WaitUntil([&] { return scenario.FindWriter() != nullptr; }, kResumptionTimeout);
    });
  });
}

// Restarts the running processes, with `is_reboot` after a power loss.
void RestartSurvivors(Scenario& scenario, bool is_reboot) {
  Machines survivors = scenario.GetMachines();
  std::erase_if(survivors, [](const Machine* machine) { return !machine->IsRunning(); });
  std::ranges::for_each(survivors, is_reboot ? &Machine::CutPower : &Machine::Kill);
  Scenario::StartStoppedMachines(survivors);
}

TEST(KnownIssueTest, DISABLED_WritesWaitForDeclareLostAfterReboots) {
  ExpectNoViolations([](uint64_t seed_count, bool is_reboot) {
    return CountViolations(CreateConfiguration(2), seed_count, [&](Scenario& scenario) {
      Scenario::CutPower(scenario.ListMachinesInSite("c"));
      for (Machine* node : scenario.ListNodesInSite("c")) node->GetDisk().Wipe();
      RestartSurvivors(scenario, is_reboot);
      const bool has_resumed = WaitForCommit(scenario, kResumptionTimeout);
      scenario.GetOperator().DeclareLost(scenario.ListNodesInSite("c"));
      scenario.GetOperator().RequireCommit();
      return has_resumed;
    });
  });
}

TEST(KnownIssueTest, DISABLED_RepairWaitsForDeclareLostAfterReboots) {
  ExpectNoViolations([](uint64_t seed_count, bool is_reboot) {
    return CountViolations(CreateConfiguration(3), seed_count, [&](Scenario& scenario) {
      Machines lost_nodes = scenario.ListNodesInSite("c");
      lost_nodes.push_back(scenario.ListVoterNodes("b").front());
      Scenario::CutPower(lost_nodes);
      for (Machine* node : lost_nodes) node->GetDisk().Wipe();
      RestartSurvivors(scenario, is_reboot);
      const auto is_replaced = [&] { return std::ranges::count(scenario.ListVoterNodes("b"), lost_nodes.back()) == 0; };
      const bool is_repaired = WaitUntil(is_replaced, kResumptionTimeout);
      scenario.GetOperator().DeclareLost(lost_nodes);
      EXPECT_TRUE(WaitUntil(is_replaced, kResumptionTimeout));
      return is_repaired;
    });
  });
}

TEST(KnownIssueTest, DISABLED_LogOnlyVotersDelayWriteRefusal) {
  ExpectNoViolations([](uint64_t seed_count, bool has_log_only_voters) {
    return CountViolations(CreateConfigurationWithDefaultTimeouts(4), seed_count, [&](Scenario& scenario) {
      if (has_log_only_voters) StartOutageWithLogOnlyVoters(scenario);
      // Without controllers, no copy is added.
      Scenario::CutPower(scenario.GetControllers());
      Scenario::CutPower(scenario.ListMachinesInSite("c"));
      const Machine& writer = scenario.WaitForWriter();
      scenario.ListVoterNodes("b").front()->Pause();
      Sleep(2 * scenario.GetConfiguration().volume.silence_timeout);
      return !scenario.GetOperator().FetchServerStatus(writer).value().write_refusal().empty();
    });
  });
}

TEST(KnownIssueTest, DISABLED_WriterReadNeedsQuorumRound) {
  ExpectNoViolations([](uint64_t seed_count, bool is_writer_isolated) {
    ClusterConfiguration configuration = CreateConfigurationWithDefaultTimeouts(2);
    configuration.server_count = 1;
    return CountViolations(configuration, seed_count, [&](Scenario& scenario) {
      Machine& writer = scenario.WaitForWriter();
      scenario.GetWorkload().SetWritesEnabled(false);
      Sleep(1s);
      const Machines writer_and_copy = {&writer, &scenario.GetMachine("a0")};
      scenario.SetIsolated(writer_and_copy, is_writer_isolated);
      // Each client may have one read whose round is already complete.
      const uint64_t max_confirmed_count =
          scenario.GetCounters().read_counts[0] + configuration.workload.clients_per_server;
      scenario.GetWorkload().SkipReadDelays(1s);
      const bool has_read = WaitUntil([&] { return scenario.GetCounters().read_counts[0] > max_confirmed_count; }, 1s);
      scenario.SetIsolated(writer_and_copy, false);
      scenario.GetWorkload().SetWritesEnabled(true);
      return has_read;
    });
  });
}

TEST(LogOnlyLagTest, RepairProceedsAlthoughAllLogOnlyVotersLag) {
  ClusterConfiguration configuration = CreateConfiguration(4);
  configuration.controller.repair.stall_timeout = 1h;
  configuration.storage.retained_wal_bytes = 0;
  configuration.storage.max_redo_age = 200ms;
  ExpectNoViolations([&](uint64_t seed_count, bool are_all_lagging) {
    return CountViolations(configuration, seed_count, [&](Scenario& scenario) {
      StartOutageWithLogOnlyVoters(scenario);
      Machines lagging_nodes = scenario.ListVoterNodes("a", /*is_log_only=*/true);
      for (Machine* node : scenario.ListVoterNodes("b", /*is_log_only=*/true)) lagging_nodes.push_back(node);
      if (!are_all_lagging) lagging_nodes.pop_back();
      std::ranges::for_each(lagging_nodes, &Machine::Pause);
      scenario.RunLoad(1500ms);
      Sleep(1s);
      Machine* dead_node = scenario.ListVoterNodes("a").front();
      dead_node->Kill();
      Sleep(1s);
      std::ranges::for_each(lagging_nodes, &Machine::Restart);
      return WaitUntil([&] { return std::ranges::count(scenario.ListVoterNodes("a"), dead_node) == 0; },
                       kResumptionTimeout);
    });
  });
}

}  // namespace
}  // namespace hexad::simulation
