// Replicas forward the redo to each other, and no forwarder's fault costs another replica its cache.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

// Several changes of source, and less than the silence timeout of 500 ms.
constexpr Duration kMaxLag = 350ms;

ClusterConfiguration CreateConfiguration() {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.server_count = 6;
  configuration.volume.replica_backlog_bytes = size_t{4} << 20;
  configuration.workload.clients_per_server = 2;
  configuration.workload.max_think_time = 40ms;
  return configuration;
}

// The name of each replica's forwarder, or "" for the writer.
std::map<std::string, std::string> FetchForwarders(Scenario& scenario, Machine& writer) {
  std::map<std::string, std::string> forwarders;
  const pb::ServerStatus status = scenario.GetOperator().FetchServerStatus(writer).value();
  for (const pb::ServerStatus::Replica& replica : status.replicas()) forwarders[replica.name()] = replica.forwarder();
  return forwarders;
}

Machines ListReplicasFedBy(Scenario& scenario, Machine& writer, const std::string& forwarder) {
  Machines replicas;
  for (const auto& [name, source] : FetchForwarders(scenario, writer)) {
    if (source == forwarder) replicas.push_back(&scenario.GetMachine(name));
  }
  return replicas;
}

// Returns once the root is in the writer's site.
Machine& WaitForStableTree(Scenario& scenario) {
  Machine& writer = scenario.WaitForWriter();
  Sleep(5 * scenario.GetConfiguration().volume.silence_timeout);
  return writer;
}

uint64_t CountAttachments(Scenario& scenario) {
  return scenario.GetSimulator().GetProbeCount("replica.resumed") +
         scenario.GetSimulator().GetProbeCount("replica.skipped");
}

// For `duration`, every server but the `excluded` ones reaches each durable LSN within kMaxLag.
void ExpectBoundedLag(Scenario& scenario, Machine& writer, const Machines& excluded, Duration duration) {
  ClusterOperator& cluster_operator = scenario.GetOperator();
  for (const TimePoint deadline = GetTime() + duration; GetTime() < deadline;) {
    cluster_operator.RequireCommit();
    const uint64_t durable_lsn = cluster_operator.FetchServerStatus(writer)->durable_lsn();
    const TimePoint lag_deadline = GetTime() + kMaxLag;
    for (Machine* server : scenario.GetServers()) {
      if (std::ranges::count(excluded, server) > 0) continue;
      const auto is_current = [&] { return cluster_operator.FetchServerStatus(*server)->durable_lsn() >= durable_lsn; };
      ASSERT_TRUE(is_current() || WaitUntil(is_current, lag_deadline - GetTime(), 10ms)) << server->name;
    }
  }
}

TEST(ForwarderTest, WriterSendsTheLogToOneReplicaAndEachOtherSiteReceivesItOnce) {
  RunScenario(
      CreateConfiguration(),
      [](Scenario& scenario) {
        Machine& writer = WaitForStableTree(scenario);
        size_t inter_site_count = 0;
        for (const auto& [name, forwarder] : FetchForwarders(scenario, writer)) {
          const Machine& source = forwarder.empty() ? writer : scenario.GetMachine(forwarder);
          if (source.site != scenario.GetMachine(name).site) ++inter_site_count;
        }
        EXPECT_EQ(inter_site_count, 2);

        const pb::ServerStatus before = scenario.GetOperator().FetchServerStatus(writer).value();
        // Otherwise the clients may all sleep, and one commit that straddles the start decides the ratio.
        scenario.GetWorkload().SkipReadDelays(500ms);
        scenario.RunLoad(500ms);
        const pb::ServerStatus after = scenario.GetOperator().FetchServerStatus(writer).value();
        const auto replica_bytes = static_cast<double>(after.replica_bytes_sent() - before.replica_bytes_sent());
        const auto storage_bytes = static_cast<double>(after.redo_bytes_sent() - before.redo_bytes_sent());
        ASSERT_GT(after.transaction_count() - before.transaction_count(), 10);
        EXPECT_NEAR(replica_bytes / (storage_bytes / 6), 1, 0.2);
      },
      2);
}

TEST(ForwarderTest, FailedRootIsReplacedWithoutAttachmentOrFurtherStream) {
  for (void (Machine::* const fault)() : {&Machine::Pause, &Machine::Kill, &Machine::CutPower}) {
    RunScenario(
        CreateConfiguration(),
        [fault](Scenario& scenario) {
          Machine& writer = WaitForStableTree(scenario);
          const Machines roots = ListReplicasFedBy(scenario, writer, "");
          ASSERT_EQ(roots.size(), 1);
          const uint64_t attachment_count = CountAttachments(scenario);
          (roots.front()->*fault)();
          ExpectBoundedLag(scenario, writer, roots, 1500ms);
          EXPECT_EQ(CountAttachments(scenario), attachment_count);
          EXPECT_EQ(ListReplicasFedBy(scenario, writer, "").size(), 1);
        },
        2);
  }
}

TEST(ForwarderTest, SimultaneousStallOfEveryForwarderDelaysTheLeavesBriefly) {
  RunScenario(
      CreateConfiguration(),
      [](Scenario& scenario) {
        Machine& writer = WaitForStableTree(scenario);
        Machines forwarders;
        for (Machine* server : scenario.GetServers()) {
          if (!ListReplicasFedBy(scenario, writer, server->name).empty()) forwarders.push_back(server);
        }
        ASSERT_EQ(forwarders.size(), 3);
        const uint64_t attachment_count = CountAttachments(scenario);
        std::ranges::for_each(forwarders, &Machine::Pause);
        ExpectBoundedLag(scenario, writer, forwarders, 1s);
        EXPECT_EQ(CountAttachments(scenario), attachment_count);
      },
      2);
}

TEST(ForwarderTest, SlowRootIsReplaced) {
  RunScenario(
      CreateConfiguration(),
      [](Scenario& scenario) {
        Machine& writer = WaitForStableTree(scenario);
        const Machines roots = ListReplicasFedBy(scenario, writer, "");
        SimulatedNetwork& network = scenario.GetSimulator().GetNetwork();
        network.LimitBandwidth({roots.front()}, 10'000);
        ExpectBoundedLag(scenario, writer, roots, 2s);
        EXPECT_TRUE(ListReplicasFedBy(scenario, writer, roots.front()->name).empty());
        network.LimitBandwidth({roots.front()}, 0);
      },
      2);
}

TEST(ForwarderTest, ReplicaRetriesItsForwarderWithBackoffUntilItIsReachable) {
  ClusterConfiguration configuration = CreateConfiguration();
  // The two replicas have no other to use.
  configuration.server_count = 3;
  RunScenario(
      configuration,
      [](Scenario& scenario) {
        Machine& writer = WaitForStableTree(scenario);
        const Duration timeout = scenario.GetConfiguration().volume.silence_timeout;
        const auto count_failures = [&] { return scenario.GetSimulator().GetProbeCount("replica.link_failed"); };
        const Machines replicas = scenario.GetMachines({"server-1", "server-2"});
        const uint64_t initial_count = count_failures();
        const uint64_t attachment_count = CountAttachments(scenario);
        scenario.SetLinksBlocked(replicas, replicas, true);
        // Direct streams of 1, 2 and 4 timeouts. The fourth, of 8, outlasts the fault.
        ExpectBoundedLag(scenario, writer, {}, 12 * timeout);
        EXPECT_EQ(count_failures(), initial_count + 4);
        scenario.SetLinksBlocked(replicas, replicas, false);
        ExpectBoundedLag(scenario, writer, {}, 8 * timeout);
        EXPECT_EQ(count_failures(), initial_count + 4);
        EXPECT_EQ(ListReplicasFedBy(scenario, writer, "").size(), 1);
        EXPECT_EQ(CountAttachments(scenario), attachment_count);
      },
      2);
}

}  // namespace
}  // namespace hexad::simulation
