#include <boost/algorithm/string/replace.hpp>

#include "unit/config/test_support.h"

namespace hexad {
namespace {

ClusterConfig ParseText(const std::string& text) {
  ClusterConfig config = ParseClusterConfig(ParseToml(text, "cluster.toml"), kTestMachine);
  ValidateTopology(config);
  return config;
}

TEST(ClusterConfigTest, DefaultsFollowMachineAndNodeCount) {
  const ClusterConfig config = ParseText(CreateMinimalClusterText());
  const ProcessConfig& server = config.GetProcess(ProcessKind::kServer, "server-a1");
  EXPECT_EQ(config.initial_segment_count, 6);
  EXPECT_EQ(server.server.engine.cache_bytes, 16 * kGibibyte);
  EXPECT_EQ(server.server.frontend.session_thread_count, 6);
  EXPECT_EQ(server.server.frontend.client_address, "192.0.2.3:5432");
  EXPECT_EQ(server.GetMetricsAddress(), "127.0.0.1:7431");
}

TEST(ClusterConfigTest, DefaultMemoryLimitsFitTogether) {
  for (uint64_t memory_bytes = 512 * kMebibyte; memory_bytes <= 64 * kGibibyte; memory_bytes *= 2) {
    const ClusterConfig config = ParseClusterConfig(ParseToml(CreateMinimalClusterText(), "cluster.toml"),
                                                    {.core_count = 8, .memory_bytes = memory_bytes});
    const server::ServerOptions& options = config.FindProcess("server-a1")->server;
    EXPECT_LT(options.engine.cache_bytes + options.engine.total_transaction_bytes +
                  options.database.total_work_memory_bytes + options.frontend.total_input_bytes +
                  options.volume.replica_backlog_bytes,
              memory_bytes);
  }
}

TEST(ClusterConfigTest, ProcessKeyOverridesDefault) {
  const ClusterConfig config =
      ParseText("[defaults.storage]\nredo_memory = '64MiB'\n" + CreateMinimalClusterText() + "redo_memory = '1GiB'\n");
  EXPECT_EQ(config.FindProcess("storage-a1")->storage.redo_memory_bytes, 64 * kMebibyte);
  EXPECT_EQ(config.FindProcess("storage-c2")->storage.redo_memory_bytes, kGibibyte);
}

TEST(ClusterConfigTest, ErrorNamesLineKeyAndCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"prot = 1", "cluster.toml:37: storage.prot: unknown key"},
      {"port = '7410'", "cluster.toml:37: storage.port: expected an integer from 1 to 65535, got '7410'"},
      {"port = 70000", "storage.port: expected an integer from 1 to 65535, got 70000"},
      {"redo_memory = '1G'", R"(storage.redo_memory: expected a size from "8MiB")"},
      {"role = 'wal'", R"(storage.role: expected "data" or "log", got "wal")"},
      {"role = 'log'", "site c has 1 besides its log nodes"},
      {"cache_size = '1GiB'", "storage.cache_size: unknown key"},
      {"directory = '..'", "storage.directory: expected an absolute path"},
      {"log_level = 'verbose'", "storage.log_level: expected one of debug"},
      {"metrics_host = 'host:80'", "storage.metrics_host: expected a DNS name or an IP address without a port"},
      {"[defaults.server]\nmax_snapshot_age = 60",
       "cluster.toml:38: defaults.server.max_snapshot_age: expected a duration"},
      {"[defaults.servers]", "defaults.servers: unknown key"},
      {"[volume]\nsegment_size = '1KiB'", "volume.segment_size: expected a size"},
      {"[[servers]]", "servers: unknown key"},
      {"[[server]]\nsite = 'a'", "cluster.toml:37: server.name: required key is missing"},
      {"[[server]]\nname = '../x'", "server.name: expected up to 63 letters"},
      {"port = ", "cluster.toml:37:"},
  };
  for (const auto& [suffix, expected_message] : cases) {
    const std::string text = CreateMinimalClusterText() + suffix;
    EXPECT_THAT([&] { ParseText(text); }, ThrowsCommandError(expected_message)) << suffix;
  }
}

TEST(ClusterConfigTest, RejectsImpossibleTopology) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"name = 'storage-c2'", "name = 'storage-c1'", "name of storage-c1: 'storage-c1' is also the name"},
      {"192.0.2.9", "192.0.2.8", "port of storage-c2: 192.0.2.8:7410 is also the port of storage-c1"},
      {"site = 'c'", "site = 'd'", "expected 3 sites, got 4 (a, b, c, d)"},
      {"site = 'c'", "site = 'a'", "site c has 1"},
      {"192.0.2.9", "127.0.0.1", "host of storage-c2: etcd-a1 (on 192.0.2.1) cannot reach the loopback address"},
      {"192.0.2.9", "0.0.0.0", "got a wildcard address"},
      {"[[etcd]]", "[[server]]", "at least one [[etcd]] table"},
  };
  for (const auto& [old_text, new_text, expected_message] : cases) {
    const std::string text = boost::replace_last_copy(CreateMinimalClusterText(), old_text, new_text);
    EXPECT_THAT([&] { ParseText(text); }, ThrowsCommandError(expected_message)) << new_text;
  }
}

constexpr const char* kProxyTable = "[[proxy]]\nname = 'proxy-1'\nsite = 'b'\n";

TEST(ClusterConfigTest, ProxiesOfSeveralApplicationMachinesShareTheLoopbackDefaults) {
  const ClusterConfig config =
      ParseText(CreateMinimalClusterText() + kProxyTable + "[[proxy]]\nname = 'proxy-2'\nsite = 'c'\n");
  for (const std::string_view name : {"proxy-1", "proxy-2"}) {
    const proxy::ProxyOptions& options = config.GetProcess(ProcessKind::kProxy, name).proxy;
    EXPECT_EQ(options.client_address, "127.0.0.1:6432");
    EXPECT_EQ(options.read_address, "127.0.0.1:6433");
    EXPECT_EQ(options.thread_count, 6);
  }
}

TEST(ClusterConfigTest, RejectsLeaseReadsUnlessFalse) {
  const std::string prefix = CreateMinimalClusterText() + "[defaults.server]\nlease_reads = ";
  EXPECT_NO_THROW(ParseText(prefix + "false"));
  EXPECT_THAT([&] { ParseText(prefix + "true"); }, ThrowsCommandError("lease_reads: true is no longer supported"));
}

TEST(ClusterConfigTest, RejectsInvalidProxy) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"port = 7000", "cluster.toml:40: proxy.port: unknown key"},
      {"directory = 'data'", "proxy.directory: unknown key"},
      {"read_port = 0", "proxy.read_port: expected an integer from 1 to 65535"},
      {"read_port = 6432", "read_port of proxy-1: 127.0.0.1:6432 on the machine of proxy-1 is also the client_port"},
      {"host = '192.0.2.3'\nclient_port = 5432", "192.0.2.3:5432 is also the client_port of server-a1"},
      {"host = '0.0.0.0'", "proxy.host: expected the address at which clients reach this one"},
      {"socket_directory = 'run'", "proxy.socket_directory: expected an absolute path"},
      {"max_batch_interval = '1s'", "proxy.max_batch_interval: expected at most"},
      {"[[proxy]]\nname = 'proxy-2'\nsite = 'd'", "site of proxy-2: expected the nearest of the sites a, b, c"},
      {"[[proxy]]\nname = 'server-a1'\nsite = 'a'", "'server-a1' is also the name of server-a1"},
  };
  for (const auto& [suffix, expected_message] : cases) {
    const std::string text = CreateMinimalClusterText() + kProxyTable + suffix;
    EXPECT_THAT([&] { ParseText(text); }, ThrowsCommandError(expected_message)) << suffix;
  }
}

TEST(ClusterConfigTest, RefusesNewerFormat) {
  EXPECT_THAT([] { ParseText("format_version = 2\nnew_key = 1\n"); }, ThrowsCommandError("needs a newer hexad"));
}

ClusterConfig AddNodes(size_t node_count, std::string_view role) {
  std::string text = CreateMinimalClusterText();
  for (size_t index = 0; index < node_count; ++index) {
    text += fmt::format("[[storage]]\nname = 'node-{0}'\nsite = '{1}'\nhost = '198.51.100.{0}'\nrole = '{2}'\n", index,
                        "abc"[index % 3], role);
  }
  return ParseText(text);
}

TEST(ClusterConfigTest, LogNodesAddNeitherSegmentsNorSpareNodes) {
  const ClusterConfig config = AddNodes(9, "log");
  EXPECT_EQ(config.initial_segment_count, 6);
  EXPECT_THAT(ListRedundancyWarnings(config), testing::Contains(testing::HasSubstr("no third storage node")));
}

TEST(ClusterConfigTest, AdvisesNineLogNodesFromSixtyDataNodesOn) {
  EXPECT_EQ(DescribeMissingLogNodes(AddNodes(23, "data")), "");
  EXPECT_THAT(DescribeMissingLogNodes(AddNodes(24, "data")), testing::HasSubstr("most of the 30 storage nodes"));
  EXPECT_THAT(DescribeMissingLogNodes(AddNodes(8, "log")), testing::HasSubstr("site c has 2"));
  EXPECT_EQ(DescribeMissingLogNodes(AddNodes(9, "log")), "");
}

TEST(ClusterConfigTest, WarnsOfMissingRedundancy) {
  EXPECT_THAT(ListRedundancyWarnings(ParseText(CreateMinimalClusterText())),
              testing::IsSupersetOf({testing::HasSubstr("[[etcd]]"), testing::HasSubstr("no third storage node")}));
}

}  // namespace
}  // namespace hexad
