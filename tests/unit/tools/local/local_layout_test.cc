#include "tools/local/local_layout.h"

#include "tools/local/port_reservation.h"
#include "unit/config/test_support.h"

namespace hexad {
namespace {

TEST(LocalLayoutTest, ProcessesFitInMachine) {
  for (const MachineResources machine : {MachineResources{2, 24 * kGibibyte}, MachineResources{32, 128 * kGibibyte}}) {
    for (const size_t nodes_per_site : {2, 4, 200}) {
      const LocalLayout layout{.nodes_per_site = nodes_per_site, .base_port = 20'000};
      const ClusterConfig config = ParseClusterConfig(CreateLocalDocument(layout, machine), machine);
      ValidateTopology(config);
      uint64_t memory_bytes = 0;
      for (const ProcessConfig& process : config.processes) {
        if (process.kind == ProcessKind::kServer) memory_bytes += process.server.engine.cache_bytes;
        if (process.kind == ProcessKind::kStorage) memory_bytes += process.storage.redo_memory_bytes;
        EXPECT_LT(process.metrics_port, layout.base_port + layout.CountPorts());
      }
      EXPECT_LT(memory_bytes, machine.memory_bytes * 2 / 3);
      EXPECT_EQ(config.initial_segment_count, 3 * nodes_per_site);
    }
  }
}

TEST(LocalLayoutTest, DefaultClusterSurvivesSiteAndNode) {
  const ClusterConfig config =
      ParseClusterConfig(CreateLocalDocument({.base_port = 20'000}, kTestMachine), kTestMachine);
  EXPECT_THAT(ListRedundancyWarnings(config), testing::IsEmpty());
  EXPECT_EQ(config.ListProcesses(ProcessKind::kServer).front()->name, "server-a1");
  EXPECT_EQ(config.ListProcesses(ProcessKind::kServer).front()->server.frontend.client_address, "127.0.0.1:20000");
}

TEST(LocalLayoutTest, SettingsAcceptNumbersAndUnquotedStrings) {
  toml::table document = CreateLocalDocument({.base_port = 20'000}, kTestMachine);
  for (const char* setting : {"server.max_connections=7", "server.cache_size=8MiB", "volume.segment_size=\"2MiB\""}) {
    ApplySetting(setting, document);
  }
  const ClusterConfig config = ParseClusterConfig(document, kTestMachine);
  EXPECT_EQ(config.FindProcess("server-b1")->server.frontend.max_connections, 7);
  EXPECT_EQ(config.FindProcess("server-b1")->server.engine.cache_bytes, 8 * kMebibyte);
  EXPECT_EQ(config.segment_bytes, 2 * kMebibyte);
  EXPECT_THAT([&] { ApplySetting("cache_size=1.5GiB", document); }, ThrowsCommandError("expected TABLE.KEY=VALUE"));
}

TEST(LocalLayoutTest, AddsProxiesToSitesWithoutOne) {
  for (const size_t initial_count : {0, 1}) {
    toml::table document = CreateLocalDocument({.proxy_count = initial_count, .base_port = 20'000}, kTestMachine);
    AddLocalProxies(2, kTestMachine, document);
    const ClusterConfig config = ParseClusterConfig(document, kTestMachine);
    ValidateTopology(config);
    EXPECT_EQ(config.ListProcesses(ProcessKind::kProxy).size(), 2);
    EXPECT_EQ(config.GetProcess(ProcessKind::kProxy, "proxy-a").site, "a");
    EXPECT_EQ(config.GetProcess(ProcessKind::kProxy, "proxy-b").site, "b");
  }
}

using PortReservationTest = TemporaryDirectoryTest;

TEST_F(PortReservationTest, RangesOfStoppedClustersDoNotOverlap) {
  constexpr int kPortCount = 150;
  std::vector<int> base_ports(12);
  for (int& base_port : base_ports) base_port = ReservePorts(kPortCount, directory);
  std::ranges::sort(base_ports);
  for (size_t index = 1; index < base_ports.size(); ++index)
    EXPECT_GE(base_ports[index] - base_ports[index - 1], kPortCount);
}

}  // namespace
}  // namespace hexad
