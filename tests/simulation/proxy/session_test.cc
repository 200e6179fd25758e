// What a session does through a proxy while the servers are healthy.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "rpc/session_frame.h"
#include "simulation/proxy/proxied_cluster.h"

namespace hexad::simulation {
namespace {

using server::EncodeQuery;
using server::EncodeStartupPacket;
using server::TestClient;
using Clients = std::vector<std::unique_ptr<TestClient>>;

constexpr const char* kLockFirstAccount = "BEGIN; UPDATE accounts SET balance = 7 WHERE id = 1";
constexpr const char* kLocked = "C:BEGIN C:UPDATE 1 Z:T";
constexpr const char* kIncrement = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";
constexpr const char* kUpdated = "C:UPDATE 1 Z:I";

Clients LogInConcurrently(ProxiedCluster& cluster, size_t client_count, ProxyPort port = ProxyPort::kClient) {
  Clients clients(client_count);
  RunConcurrently(client_count, client_count, [&](size_t index) { clients[index] = cluster.LogIn(port); });
  return clients;
}

Duration MeasureQuery(TestClient& client, std::string_view text, std::string_view expected_reply) {
  const TimePoint start_time = GetTime();
  client.Send(EncodeQuery(text));
  EXPECT_EQ(client.ReadReply(1min), expected_reply);
  return GetTime() - start_time;
}

std::string FormatEchoQuery(size_t value_bytes) { return fmt::format("SELECT '{}'", std::string(value_bytes, 'x')); }

TEST(ProxiedSession, KeepsItsOwnSettingsAndTransaction) {
  RunProxiedScenario({.frontend = {.session_thread_count = 1}}, [](ProxiedCluster& cluster) {
    const Clients clients = LogInConcurrently(cluster, 2);
    EXPECT_EQ(clients[0]->RunQuery("SET lock_timeout = '3s'"), "C:SET Z:I");
    EXPECT_EQ(clients[0]->RunQuery(kLockFirstAccount), kLocked);
    EXPECT_EQ(clients[1]->RunQuery("SHOW lock_timeout"), "T D:0 C:SHOW Z:I");
    EXPECT_EQ(clients[1]->RunQuery("SELECT balance FROM accounts WHERE id = 1"), "T D:0 C:SELECT 1 Z:I");
    EXPECT_EQ(clients[0]->RunQuery("COMMIT"), "C:COMMIT Z:I");
    EXPECT_EQ(clients[1]->RunQuery("SELECT balance FROM accounts WHERE id = 1"), "T D:7 C:SELECT 1 Z:I");
  });
}

// The longer stall outlasts the wait of the loop's CommitReleaser.
TEST(ProxiedSession, GetsNoOutputThatRevealsAnUndurableCommit) {
  for (const Duration stall : {30ms, 250ms}) {
    RunProxiedScenario({.frontend = {.session_thread_count = 1}}, [stall](ProxiedCluster& cluster) {
      const Clients clients = LogInConcurrently(cluster, 3);
      cluster.SetLinksBlocked(cluster.GetNodes(), cluster.GetServers(), true);
      clients[0]->Send(EncodeQuery(kIncrement));
      Sleep(2ms);
      clients[1]->Send(EncodeQuery(kIncrement) + EncodeQuery("BEGIN"));
      Sleep(2ms);
      clients[2]->Send(EncodeQuery("BEGIN; SELECT balance FROM accounts WHERE id = 1 FOR UPDATE"));
      for (const auto& client : clients) EXPECT_EQ(client->ReadReply(stall / 3), "");
      EXPECT_EQ(cluster.GetSimulator().GetProbeCount("server.release_returned_to_senders"), stall > 100ms ? 1 : 0);

      cluster.SetLinksBlocked(cluster.GetNodes(), cluster.GetServers(), false);
      EXPECT_EQ(clients[0]->ReadReply(), kUpdated);
      EXPECT_EQ(clients[1]->ReadReply(), kUpdated);
      EXPECT_EQ(clients[1]->ReadReply(), "C:BEGIN Z:T");
      EXPECT_EQ(clients[2]->ReadReply(), "C:BEGIN T D:2 C:SELECT 1 Z:T");
    });
  }
}

TEST(ProxiedSession, GetsTheServersLoginErrors) {
  RunProxiedScenario({.frontend = {.max_connections = 2}}, [](ProxiedCluster& cluster) {
    const auto connect = [&] { return TestClient(cluster.GetClientEnvironment(), cluster.GetProxyAddress()); };
    EXPECT_EQ(connect().LogIn("wrong"), "FATAL:28P01");
    EXPECT_EQ(connect().Exchange("GET / HTTP/1.1\r\n\r\n"), "FATAL:08P01 EOF");
    EXPECT_EQ(connect().Exchange(EncodeStartupPacket(2 << 16)), "FATAL:0A000 EOF");
    const Clients clients = LogInConcurrently(cluster, 2);
    EXPECT_EQ(connect().LogIn(), "FATAL:53300 EOF");
  });
}

TEST(ProxiedSession, CarriesMessagesLargerThanTheWindow) {
  RunProxiedScenario({}, [](ProxiedCluster& cluster) {
    const size_t value_bytes = 3 * kSessionWindowBytes;
    EXPECT_TRUE(cluster.LogIn()->RunQuery(FormatEchoQuery(value_bytes)) ==
                fmt::format("T D:{} C:SELECT 1 Z:I", std::string(value_bytes, 'x')));
    EXPECT_GT(cluster.GetSimulator().GetProbeCount("session_link.turn_ended"), 0);
  });
}

TEST(ProxiedSession, IsCancelledThroughAnyProxyAndPort) {
  RunProxiedScenario({.proxy_count = 2}, [](ProxiedCluster& cluster) {
    const Clients clients = LogInConcurrently(cluster, 2);
    ASSERT_EQ(clients[0]->RunQuery(kLockFirstAccount), kLocked);
    // A silent server does not delay the request.
    cluster.GetServers().back()->Pause();
    for (const std::string& address : {cluster.GetProxyAddress(), cluster.GetProxyAddress(ProxyPort::kRead, 1)}) {
      ASSERT_EQ(clients[1]->RunQuery(kIncrement), "");
      server::SendCancelRequest(cluster.GetClientEnvironment(), clients[1]->GetCancelKey(), address);
      EXPECT_EQ(clients[1]->ReadReply(), "E:57014 Z:I");
    }
  });
}

TEST(ProxiedSession, IsNotCancelledWithAWrongSecret) {
  RunProxiedScenario({}, [](ProxiedCluster& cluster) {
    const Clients clients = LogInConcurrently(cluster, 2);
    ASSERT_EQ(clients[0]->RunQuery(kLockFirstAccount), kLocked);
    clients[1]->Send(EncodeQuery(kIncrement));
    const server::CancelKey key = clients[1]->GetCancelKey();
    server::SendCancelRequest(cluster.GetClientEnvironment(), {key.session_id, key.secret + 1},
                              cluster.GetProxyAddress());
    EXPECT_EQ(clients[0]->RunQuery("COMMIT"), "C:COMMIT Z:I");
    EXPECT_EQ(clients[1]->ReadReply(), kUpdated);
  });
}

TEST(ProxiedSession, ReleasesItsLocksWhenItsClientDisconnects) {
  RunProxiedScenario({}, [](ProxiedCluster& cluster) {
    Clients clients = LogInConcurrently(cluster, 2);
    ASSERT_EQ(clients[0]->RunQuery(kLockFirstAccount), kLocked);
    clients[0].reset();
    EXPECT_LT(MeasureQuery(*clients[1], kIncrement, kUpdated), 100ms);
  });
}

TEST(ProxiedSession, ReleasesItsLocksWhenItsClientDisconnectsBehindAFullWindow) {
  RunProxiedScenario({}, [](ProxiedCluster& cluster) {
    Clients clients = LogInConcurrently(cluster, 3);
    ASSERT_EQ(clients[0]->RunQuery("BEGIN; UPDATE accounts SET balance = 7 WHERE id = 2"), kLocked);
    ASSERT_EQ(clients[1]->RunQuery(kLockFirstAccount), kLocked);
    clients[1]->Send(EncodeQuery("UPDATE accounts SET balance = 7 WHERE id = 2") +
                     EncodeQuery(FormatEchoQuery(kSessionWindowBytes * 3 / 2)));
    clients[1].reset();
    EXPECT_LT(MeasureQuery(*clients[2], kIncrement, kUpdated), 6s);
    EXPECT_EQ(cluster.GetSimulator().GetProbeCount("proxy.session_abandoned"), 1);
  });
}

TEST(ProxiedSession, IsNotDelayedByClientsThatDoNotReadOrLogIn) {
  RunProxiedScenario({.frontend = {.session_thread_count = 1}}, [](ProxiedCluster& cluster) {
    constexpr size_t kQueryCount = 40;
    constexpr size_t kValueBytes = 100'000;
    const Clients clients = LogInConcurrently(cluster, 2);
    size_t sent_count = 0;
    Spawn([&] {
      for (; sent_count < kQueryCount; ++sent_count) clients[0]->Send(EncodeQuery(FormatEchoQuery(kValueBytes)));
    });
    Clients silent_clients;
    for (size_t count = 0; count < 300; ++count) {
      silent_clients.push_back(std::make_unique<TestClient>(cluster.GetClientEnvironment(), cluster.GetProxyAddress()));
    }
    Sleep(1s);
    // The buffers on the way are bounded, so the sender is blocked.
    EXPECT_LT(sent_count, kQueryCount / 2);
    EXPECT_LT(MeasureQuery(*clients[1], kIncrement, kUpdated), 10ms);
    EXPECT_LT(MeasureQuery(*cluster.LogIn(), kIncrement, kUpdated), 10ms);

    Sleep(20s);
    EXPECT_EQ(silent_clients.back()->ReadReply(), "EOF");
    EXPECT_EQ(ProxiedCluster::ReadMetric(cluster.GetProxy(), "hexad_proxy_connections"), 2);
    for (size_t count = 0; count < kQueryCount; ++count) {
      ASSERT_TRUE(clients[0]->ReadReply() == fmt::format("T D:{} C:SELECT 1 Z:I", std::string(kValueBytes, 'x')));
    }
  });
}

TEST(ProxiedSession, EndsIfItsClientNeverReadsTheLastMessages) {
  RunProxiedScenario({}, [](ProxiedCluster& cluster) {
    const std::unique_ptr<TestClient> client = cluster.LogIn();
    client->Send(EncodeQuery(FormatEchoQuery(400'000)) + server::EncodeMessage('X'));
    Sleep(5s);
    EXPECT_EQ(ProxiedCluster::ReadMetric(cluster.GetProxy(), "hexad_proxy_connections"), 1);
    Sleep(10s);
    EXPECT_EQ(ProxiedCluster::ReadMetric(cluster.GetProxy(), "hexad_proxy_connections"), 0);
  });
}

TEST(ProxiedSession, IsRefusedByAFullProxyWhichStillCancels) {
  RunProxiedScenario({.proxy = {.thread_count = 1, .max_connections = 2}}, [](ProxiedCluster& cluster) {
    Clients clients = LogInConcurrently(cluster, 2);
    EXPECT_EQ(TestClient(cluster.GetClientEnvironment(), cluster.GetProxyAddress()).LogIn(), "FATAL:53300");
    ASSERT_EQ(clients[0]->RunQuery(kLockFirstAccount), kLocked);
    ASSERT_EQ(clients[1]->RunQuery(kIncrement), "");
    server::SendCancelRequest(cluster.GetClientEnvironment(), clients[1]->GetCancelKey(), cluster.GetProxyAddress());
    EXPECT_EQ(clients[1]->ReadReply(), "E:57014 Z:I");
    clients[0].reset();
    Sleep(10ms);
    EXPECT_EQ(cluster.LogIn()->RunQuery(kIncrement), kUpdated);
  });
}

TEST(ProxyLinks, AreOneForEachSessionLoopAndShareWrites) {
  RunProxiedScenario(
      {.frontend = {.session_thread_count = 3}},
      [](ProxiedCluster& cluster) {
        const Clients clients = LogInConcurrently(cluster, 300);
        Machine& writer = *cluster.FindWriter();
        const pb::ServerStatus status = cluster.GetOperator().FetchServerStatus(writer).value();
        uint32_t session_count = 0;
        for (const pb::ServerStatus::Proxy& proxy : status.proxies()) session_count += proxy.session_count();
        EXPECT_EQ(session_count, 300);
        EXPECT_EQ(ProxiedCluster::ReadMetric(writer, "hexad_server_proxy_links"), 3);

        const TimePoint end_time = GetTime() + 300ms;
        RunConcurrently(clients.size(), clients.size(), [&](size_t index) {
          while (GetTime() < end_time) {
            Sleep(cluster.GetSimulator().GetRandom().DrawDuration({}, 10ms));
            ASSERT_EQ(clients[index]->RunQuery(fmt::format("SELECT {}", index)),
                      fmt::format("T D:{} C:SELECT 1 Z:I", index));
          }
        });
        EXPECT_GT(ProxiedCluster::ReadMetric(cluster.GetProxy(), "hexad_proxy_frames_sent_total"),
                  2 * ProxiedCluster::ReadMetric(cluster.GetProxy(), "hexad_proxy_link_writes_total"));
      },
      1);
}

TEST(ProxyLinks, AreFewerForEachOfManyProxies) {
  RunProxiedScenario(
      {.frontend = {.session_thread_count = 4}, .proxy_count = 20},
      [](ProxiedCluster& cluster) {
        Clients clients;
        for (size_t index = 0; index < 100; ++index) clients.push_back(cluster.LogIn(ProxyPort::kClient, index % 20));
        // The first proxy may have opened its links before the others were known.
        EXPECT_THAT(ProxiedCluster::ReadMetric(*cluster.FindWriter(), "hexad_server_proxy_links"),
                    testing::AllOf(testing::Ge(20), testing::Le(23)));
      },
      1);
}

TEST(ProxyLinks, DoNotDelayALoneSession) {
  RunProxiedScenario({}, [](ProxiedCluster& cluster) {
    NetworkOptions& network = cluster.GetSimulator().GetNetwork().GetOptions();
    network.intra_site_latency = network.inter_site_latency = {10us, 10us};
    const std::unique_ptr<TestClient> client = cluster.LogIn();
    ASSERT_EQ(client->RunQuery("BEGIN"), "C:BEGIN Z:T");
    // Four trips, and up to 5 us of scheduling delay at each step.
    for (int count = 0; count < 1000; ++count) ASSERT_LT(MeasureQuery(*client, kIncrement, "C:UPDATE 1 Z:T"), 120us);
  });
}

TEST(ReadPort, SpreadsSessionsOverTheReplicasOfItsSiteAndThenOverTheOthers) {
  ProxiedConfiguration configuration;
  configuration.cluster.server_count = 4;
  RunProxiedScenario(configuration, [](ProxiedCluster& cluster) {
    const auto count_sessions = [&](size_t server_index) {
      return ProxiedCluster::ReadMetric(*cluster.GetServers()[server_index], "hexad_server_connections");
    };
    const Clients local_clients = LogInConcurrently(cluster, 10, ProxyPort::kRead);
    EXPECT_EQ(count_sessions(3), 10);
    cluster.GetServers()[3]->Kill();
    EXPECT_EQ(local_clients[0]->ReadReply(), "EOF");
    const Clients remote_clients = LogInConcurrently(cluster, 20, ProxyPort::kRead);
    EXPECT_EQ(count_sessions(0), 0);
    EXPECT_NEAR(count_sessions(1), 10, 2);
    EXPECT_NEAR(count_sessions(2), 10, 2);
    EXPECT_EQ(remote_clients[0]->RunQuery("SELECT count(*) FROM accounts"), "T D:2 C:SELECT 1 Z:I");
  });
}

TEST(ReadPort, AvoidsFullReplicasUntilAllAreFull) {
  ProxiedConfiguration configuration{.frontend = {.max_connections = 2}};
  configuration.cluster.server_count = 4;
  RunProxiedScenario(configuration, [](ProxiedCluster& cluster) {
    Machine& local_replica = *cluster.GetServers()[3];
    Clients clients;
    const auto log_in = [&] {
      Sleep(100ms);
      const std::string address = cluster.GetProxyAddress(ProxyPort::kRead);
      return clients.emplace_back(std::make_unique<TestClient>(cluster.GetClientEnvironment(), address))->LogIn();
    };
    for (int count = 0; count < 2; ++count) clients.push_back(cluster.LogInDirectly(local_replica));
    for (int count = 0; count < 4; ++count) EXPECT_EQ(log_in(), "K Z:I");
    EXPECT_EQ(log_in(), "FATAL:53300 EOF");
    clients.front().reset();
    EXPECT_EQ(log_in(), "K Z:I");
    EXPECT_EQ(ProxiedCluster::ReadMetric(local_replica, "hexad_server_connections"), 2);
  });
}

TEST(ReadPort, AvoidsAReplicaThatHasLostTheWriter) {
  ProxiedConfiguration configuration;
  configuration.cluster.server_count = 4;
  RunProxiedScenario(configuration, [](ProxiedCluster& cluster) {
    Machine* local_replica = cluster.GetServers()[3];
    cluster.SetLinksBlocked(cluster.GetServers(), {local_replica}, true);
    Sleep(3s);
    EXPECT_EQ(cluster.LogIn()->RunQuery(kIncrement), kUpdated);
    Sleep(100ms);
    EXPECT_EQ(cluster.LogIn(ProxyPort::kRead)->RunQuery("SELECT balance FROM accounts WHERE id = 1"),
              "T D:1 C:SELECT 1 Z:I");
  });
}

}  // namespace
}  // namespace hexad::simulation
