#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "proxy/proxy_options.h"
#include "server/frontend_options.h"
#include "simulation/cluster/cluster_operator.h"
#include "simulation/cluster/simulated_cluster.h"
#include "unit/server/test_client.h"

namespace hexad::simulation {

struct ProxiedConfiguration {
  ClusterConfiguration cluster = CreateSmallConfiguration();
  server::FrontendOptions frontend;
  // Without addresses, a proxy gets those of all servers.
  proxy::ProxyOptions proxy{.thread_count = 2};
  size_t proxy_count = 1;
};

enum class ProxyPort { kClient, kRead };

// A simulated cluster whose servers are production SQL servers, with production proxies before them. Clients run on
// the test machine. Proxy N is in site N, like server N. Every method that uses a client suspends.
class ProxiedCluster : public SimulatedCluster {
 public:
  ProxiedCluster(uint64_t seed, const ProxiedConfiguration& configuration);

  ClusterOperator& GetOperator() { return operator_; }
  Environment& GetClientEnvironment() { return GetSimulator().GetTestMachine().GetEnvironment(); }
  [[nodiscard]] Machine& GetProxy(size_t index = 0) const { return *proxies_.at(index); }
  [[nodiscard]] std::string GetProxyAddress(ProxyPort port = ProxyPort::kClient, size_t proxy_index = 0) const;

  // Returns a client that has logged in. Aborts if it cannot.
  std::unique_ptr<server::TestClient> LogIn(ProxyPort port = ProxyPort::kClient, size_t proxy_index = 0);
  // The same, but past the proxies.
  std::unique_ptr<server::TestClient> LogInDirectly(const Machine& server);

  // The sum of the samples whose names and labels start with `prefix`, or NaN if the process ends meanwhile.
  static double ReadMetric(Machine& machine, std::string_view prefix);

 private:
  std::unique_ptr<server::TestClient> LogInAt(const std::string& address);

  Machines proxies_;
  ClusterOperator operator_{*this};
};

// For each of a few seeds: starts a cluster, and runs `script` once every server has its role and table
// `accounts (id, balance)` has the rows 1 and 2, with balance 0.
void RunProxiedScenario(const ProxiedConfiguration& configuration, const std::function<void(ProxiedCluster&)>& script,
                        uint64_t seed_count = 3);

}  // namespace hexad::simulation
