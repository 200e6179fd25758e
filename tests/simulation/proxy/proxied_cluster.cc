#include "simulation/proxy/proxied_cluster.h"

#include <gtest/gtest.h>

#include <limits>
#include <optional>
#include <sstream>

#include "absl/strings/escaping.h"
#include "proxy/proxy.h"
#include "runtime/check.h"
#include "server/scram.h"
#include "server/server.h"

namespace hexad::simulation {
namespace {

std::string GetClientAddress(const std::string& machine_name) { return machine_name + ":5432"; }

ClusterConfiguration CreateClusterConfiguration(const ProxiedConfiguration& configuration) {
  ClusterConfiguration cluster = configuration.cluster;
  cluster.has_shadow_log = false;
  cluster.start_server = [configuration](Environment& environment, metadata::ClusterStore& store,
                                         const volume::VolumeOptions& volume) -> engine::Engine& {
    server::ServerOptions options{
        .frontend = configuration.frontend, .engine = configuration.cluster.engine, .volume = volume};
    options.frontend.client_address = GetClientAddress(volume.name);
    // The simulated network has no TLS.
    options.frontend.require_tls = false;
    for (size_t index = 0; index < configuration.cluster.server_count; ++index) {
      options.frontend.server_addresses.push_back(fmt::format("server-{}:1", index));
    }
    auto& server = *new server::Server(environment, store, options);
    const absl::Status status = server.Start();
    HEXAD_CHECK(status.ok(), "{}", GetMessage(status));
    return server.GetEngine();
  };
  return cluster;
}

// With one iteration, since a test logs in thousands of times.
pb::User CreateUser() {
  const auto verifier = server::ScramVerifier::Derive(server::kTestPassword, "salt", 1);
  pb::User user;
  user.set_name(server::kTestUser);
  user.set_scram_verifier(fmt::format("SCRAM-SHA-256$1:{}${}:{}", absl::Base64Escape(verifier.salt),
                                      absl::Base64Escape(verifier.stored_key),
                                      absl::Base64Escape(verifier.server_key)));
  return user;
}

}  // namespace

ProxiedCluster::ProxiedCluster(uint64_t seed, const ProxiedConfiguration& configuration)
    : SimulatedCluster(seed, CreateClusterConfiguration(configuration)) {
  HEXAD_CHECK(GetStore().CreateUser(CreateUser(), kNoDeadline).ok());
  for (size_t index = 0; index < configuration.proxy_count; ++index) {
    Machine& machine = AddMachine(fmt::format("proxy-{}", index), index % kSiteCount, proxies_);
    proxy::ProxyOptions options = configuration.proxy;
    options.client_address = GetProxyAddress(ProxyPort::kClient, index);
    options.read_address = GetProxyAddress(ProxyPort::kRead, index);
    options.site = machine.site;
    if (options.server_addresses.empty()) {
      for (const Machine* server : GetServers()) options.server_addresses.push_back(GetAddress(*server));
    }
    machine.Start([options](Environment& environment) {
      proxy::Proxy proxy(environment, options);
      const absl::Status status = proxy.Start();
      HEXAD_CHECK(status.ok(), "{}", GetMessage(status));
      SleepForever();
    });
  }
}

std::string ProxiedCluster::GetProxyAddress(ProxyPort port, size_t proxy_index) const {
  return GetProxy(proxy_index).name + (port == ProxyPort::kClient ? ":6432" : ":6433");
}

std::unique_ptr<server::TestClient> ProxiedCluster::LogInAt(const std::string& address) {
  auto client = std::make_unique<server::TestClient>(GetClientEnvironment(), address);
  const std::string reply = client->LogIn();
  HEXAD_CHECK(reply == "K Z:I", "a login at {} got {}", address, reply);
  return client;
}

std::unique_ptr<server::TestClient> ProxiedCluster::LogIn(ProxyPort port, size_t proxy_index) {
  return LogInAt(GetProxyAddress(port, proxy_index));
}

std::unique_ptr<server::TestClient> ProxiedCluster::LogInDirectly(const Machine& server) {
  return LogInAt(GetClientAddress(server.name));
}

double ProxiedCluster::ReadMetric(Machine& machine, std::string_view prefix) {
  const auto text = std::make_shared<std::optional<std::string>>();
  Spawn(machine.GetMainLoop(), [text, &machine] { *text = machine.GetEnvironment().GetMetrics().RenderMetrics(); });
  if (!WaitUntil([&] { return text->has_value(); }, 1s, 1ms)) return std::numeric_limits<double>::quiet_NaN();
  std::istringstream lines(**text);
  double sum = 0;
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(prefix)) sum += std::stod(line.substr(line.rfind(' ')));
  }
  return sum;
}

void RunProxiedScenario(const ProxiedConfiguration& configuration, const std::function<void(ProxiedCluster&)>& script,
                        uint64_t seed_count) {
  for (uint64_t seed = 1; seed <= seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ProxiedCluster cluster(seed, configuration);
    cluster.GetSimulator().RunFiber([&](Environment&) {
      Sleep(10ms);
      ASSERT_EQ(cluster.LogIn()->RunQuery("CREATE TABLE accounts (id int PRIMARY KEY, balance int);"
                                          "INSERT INTO accounts VALUES (1, 0), (2, 0)"),
                "C:CREATE TABLE C:INSERT 0 2 Z:I");
      // The replicas attach, and report it.
      Sleep(1s);
      script(cluster);
    });
  }
}

}  // namespace hexad::simulation
