// How the writer and the nodes of a large cluster connect: relays, and the limits on concurrent TLS handshakes.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

// Each site is one relay group, whose first relay is the node with index 0.
ClusterConfiguration CreateRelayedConfiguration() {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.node_counts.fill(4);
  configuration.controller.initial_segment_count = 8;
  configuration.volume.min_relayed_node_count = 0;
  configuration.volume.relay_groups_per_site = 1;
  return configuration;
}

// Counts the connection attempts that start during its lifetime, by source and destination site. Only storage nodes
// count as destinations.
class ConnectionCounter {
 public:
  struct Counts {
    size_t total_count = 0;
    size_t running_count = 0;
    size_t max_running_count = 0;
  };

  explicit ConnectionCounter(Scenario& scenario) : network_(scenario.GetSimulator().GetNetwork()) {
    for (const Machine* node : scenario.GetNodes()) sites_[Scenario::GetAddress(*node)] = node->site;
    network_.SetConnectObserver([this](const Host& source, const std::string& address, bool is_start) {
      if (!sites_.contains(address)) return;
      Counts& counts = counts_[{source.name, sites_[address]}];
      if (is_start) {
        ++counts.total_count;
        counts.max_running_count = std::max(counts.max_running_count, ++counts.running_count);
      } else if (counts.running_count > 0) {
        --counts.running_count;
      }
    });
  }
  ~ConnectionCounter() { network_.SetConnectObserver(nullptr); }

  Counts GetCounts(const Machine& source, const std::string& site) { return counts_[{source.name, site}]; }

 private:
  SimulatedNetwork& network_;
  std::map<std::string, std::string> sites_;
  std::map<std::pair<std::string, std::string>, Counts> counts_;
};

std::set<std::string> ListUnreachableNodes(Scenario& scenario, Machine& writer) {
  const pb::ServerStatus status = scenario.GetOperator().FetchServerStatus(writer).value();
  return {status.unreachable_nodes().begin(), status.unreachable_nodes().end()};
}

TEST(RelayTest, FailedRelayIsReplacedAndOnlyItBecomesUnreachable) {
  for (void (Machine::* const fault)() : {&Machine::Pause, &Machine::Kill, &Machine::CutPower}) {
    RunScenario(CreateRelayedConfiguration(), [fault](Scenario& scenario) {
      Scenario::CutPower(scenario.GetControllers());
      Machine& writer = scenario.WaitForWriter();
      const uint64_t loss_count = scenario.GetSimulator().GetProbeCount("volume.relay_lost");
      (scenario.GetMachine("b0").*fault)();
      for (int sample_index = 0; sample_index < 6; ++sample_index) {
        scenario.ExpectUninterruptedCommits(50ms);
        EXPECT_TRUE(std::ranges::includes(std::set<std::string>{"b0"}, ListUnreachableNodes(scenario, writer)));
      }
      scenario.ExpectUninterruptedCommits(1s);
      EXPECT_EQ(ListUnreachableNodes(scenario, writer), std::set<std::string>{"b0"});
      EXPECT_EQ(scenario.GetSimulator().GetProbeCount("volume.relay_lost"), loss_count + 1);
    });
  }
}

TEST(RelayTest, NodeThatRelayCannotReachIsConnectedDirectlyUntilItCan) {
  RunScenario(CreateRelayedConfiguration(), [](Scenario& scenario) {
    Scenario::CutPower(scenario.GetControllers());
    Machine& writer = scenario.WaitForWriter();
    const Duration silence_timeout = scenario.GetConfiguration().volume.silence_timeout;
    const uint64_t return_count = scenario.GetSimulator().GetProbeCount("volume.returned_to_relay");
    scenario.SetLinksBlocked(scenario.GetMachines({"b0"}), scenario.GetMachines({"b1"}), true);
    scenario.ExpectUninterruptedCommits(2 * silence_timeout);
    for (int sample_index = 0; sample_index < 10; ++sample_index) {
      EXPECT_TRUE(ListUnreachableNodes(scenario, writer).empty());
      Sleep(silence_timeout / 2);
    }
    scenario.SetLinksBlocked(scenario.GetMachines({"b0"}), scenario.GetMachines({"b1"}), false);
    scenario.ExpectUninterruptedCommits(4 * silence_timeout);
    EXPECT_EQ(scenario.GetSimulator().GetProbeCount("volume.returned_to_relay"), return_count + 1);
  });
}

TEST(RelayTest, SilentSiteIsUnreachableWithinSilenceTimeout) {
  ClusterConfiguration configuration = CreateRelayedConfiguration();
  configuration.volume.max_connection_attempts_per_site = 1;
  RunScenario(configuration, [](Scenario& scenario) {
    Machine& writer = scenario.WaitForWriter();
    const volume::VolumeOptions& options = scenario.GetConfiguration().volume;
    Scenario::CutPower(scenario.ListMachinesInSite("c"));
    Sleep(options.silence_timeout + options.heartbeat_period);
    EXPECT_EQ(ListUnreachableNodes(scenario, writer), (std::set<std::string>{"c0", "c1", "c2", "c3"}));
  });
}

TEST(RelayTest, NewWriterOpensOneConnectionForEachGroup) {
  RunScenario(CreateRelayedConfiguration(), [](Scenario& scenario) {
    Machine& old_writer = scenario.WaitForWriter();
    Sleep(1s);
    ConnectionCounter counter(scenario);
    old_writer.CutPower();
    const Machine& writer = scenario.WaitForWriter(&old_writer);
    for (const char* site : {"a", "b", "c"}) EXPECT_EQ(counter.GetCounts(writer, site).total_count, 1);
  });
}

TEST(ConnectionLimitTest, NewWriterLimitsConcurrentAttemptsInEachSite) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.node_counts.fill(6);
  configuration.volume.max_connection_attempts_per_site = 2;
  RunScenario(configuration, [](Scenario& scenario) {
    Machine& old_writer = scenario.WaitForWriter();
    Sleep(1s);
    ConnectionCounter counter(scenario);
    old_writer.CutPower();
    const Machine& writer = scenario.WaitForWriter(&old_writer);
    Sleep(100ms);
    for (const char* site : {"a", "b", "c"}) {
      // The append streams alone: recovery uses the connections that the server kept as a replica.
      EXPECT_EQ(counter.GetCounts(writer, site).total_count, 6);
      EXPECT_EQ(counter.GetCounts(writer, site).max_running_count, 2);
    }
  });
}

TEST(ConnectionLimitTest, RestartedNodeLimitsConcurrentGossipAttemptsInEachSite) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.node_counts.fill(8);
  configuration.controller.initial_segment_count = 32;
  configuration.storage.max_connection_attempts_per_site = 1;
  RunScenario(configuration, [](Scenario& scenario) {
    Machine& node = scenario.GetMachine("b0");
    node.Kill();
    ConnectionCounter counter(scenario);
    node.Restart();
    // Every copy starts a round at once, as when the node has missed chunks of all its segments.
    pb::NodeStatusRequest request;
    for (SegmentId segment = 0; segment < 32; ++segment) {
      pb::NodeStatusRequest::CatchUpTarget& target = *request.add_catch_up_targets();
      target.set_segment(segment);
      target.set_lsn(Lsn::GetMax().GetValue());
    }
    RpcClient client(scenario.GetSimulator().GetTestMachine().GetEnvironment().GetNetwork(), *EventLoop::GetCurrent(),
                     Scenario::GetAddress(node));
    ASSERT_TRUE(WaitUntil([&] { return client.Call<pb::NodeStatus>(request, GetTime() + 1s).ok(); }, 5s));
    Sleep(200ms);
    for (const char* site : {"a", "c"}) {
      EXPECT_GT(counter.GetCounts(node, site).total_count, 3);
      // A fetch and the periodic comparison may each connect besides.
      EXPECT_LE(counter.GetCounts(node, site).max_running_count, 3);
    }
  });
}

}  // namespace
}  // namespace hexad::simulation
