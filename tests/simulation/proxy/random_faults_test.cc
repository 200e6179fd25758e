// Clients of proxies under the simulator's random faults. HEXAD_PROXY_SEED and HEXAD_PROXY_SEEDS select other seeds.
#include <gtest/gtest.h>

#include <array>
#include <cstdlib>
#include <map>

#include "simulation/cluster/faults/faults.h"
#include "simulation/proxy/sql_history.h"

namespace hexad::simulation {
namespace {

// Proxies are among the machines that these draw. The faults of disks are invisible to them.
constexpr auto kFaults = std::to_array<Fault>({CrashMachines, CrashAllMachines, PauseMachines, SuspendMachines,
                                               TakeSiteDown, IsolateMachines, BlockLinks, CutOffWriter,
                                               ResetConnections, ResetConnections, DisturbKeyValueStore, SwitchWriter});

uint64_t ReadSetting(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

ProxiedConfiguration DrawProxiedConfiguration(Random& random) {
  ProxiedConfiguration configuration;
  configuration.cluster.simulator = DrawConfiguration(random).simulator;
  configuration.cluster.simulator.network.user_timeout = random.DrawChoice<Duration>({2s, 30s});
  configuration.cluster.server_count = random.DrawInteger(2, 4);
  configuration.frontend.session_thread_count = random.DrawInteger(1, 3);
  configuration.frontend.commit_timeout = random.DrawChoice<Duration>({300ms, 10s});
  configuration.proxy.thread_count = random.DrawInteger(1, 3);
  configuration.proxy_count = random.DrawInteger(1, 3);
  return configuration;
}

// Longer than the other faults, and than the links' silence timeout.
void SilenceProxy(FaultContext& context) {
  Machine& proxy = context.cluster.GetMachine("proxy-0");
  LogFault("fault.silent_proxy", {&proxy});
  context.cluster.SetLinksBlocked({&proxy}, context.cluster.GetServers(), true);
  Sleep(6s);
  context.cluster.SetLinksBlocked({&proxy}, context.cluster.GetServers(), false);
}

void RunSeed(uint64_t seed, std::map<std::string, uint64_t>& counts) {
  Random seed_random(seed);
  const ProxiedConfiguration configuration = DrawProxiedConfiguration(seed_random);
  ProxiedCluster cluster(seed_random.DrawBits(), configuration);
  FaultContext context(cluster, cluster.GetOperator());
  SqlHistory history(cluster, configuration.proxy_count);
  cluster.GetSimulator().RunFiber([&](Environment&) {
    Random& random = context.random;
    // The proxies listen by then.
    Sleep(1s);
    ASSERT_NO_FATAL_FAILURE(history.StartClients());
    for (int round = 0; round < 2; ++round) {
      for (const TimePoint end_time = GetTime() + random.DrawDuration(2s, 9s); GetTime() < end_time;) {
        Sleep(random.DrawDuration({}, 1500ms));
        context.StartFault(random.DrawBoolean(0.08) ? SilenceProxy : kFaults.at(random.DrawIndex(kFaults.size())));
      }
      context.EndFaults();
      history.RequireCommits();
    }
    history.CheckFinalRows();
    // No session is left on a server once its client has gone.
    cluster.GetOperator().RequireCondition(
        [&] {
          double session_count = 0;
          for (Machine* server : cluster.GetServers()) {
            session_count += ProxiedCluster::ReadMetric(*server, "hexad_server_connections");
          }
          return session_count == 0 ? absl::OkStatus() : absl::UnavailableError("a session is left on a server");
        },
        2min);
  });
  for (const auto& [name, count] : cluster.GetSimulator().GetProbeCounts()) counts[name] += count;
  counts["unknown_outcomes"] += history.CountUnknownOutcomes();
}

TEST(ProxyUnderRandomFaults, KeepsThePromises) {
  const uint64_t first_seed = ReadSetting("HEXAD_PROXY_SEED", 1);
  std::map<std::string, uint64_t> counts;
  for (uint64_t index = 0; index < ReadSetting("HEXAD_PROXY_SEEDS", 30) && !HasFailure(); ++index) {
    SCOPED_TRACE(fmt::format("seed {}", first_seed + index));
    RunSeed(first_seed + index, counts);
  }
  for (const char* name : {"proxy.left_writer", "proxy.open_retried", "session_link.silent", "session_link.window_full",
                           "server.outcome_unknown", "unknown_outcomes"}) {
    EXPECT_GT(counts[name], 0) << name;
  }
}

}  // namespace
}  // namespace hexad::simulation
