// What clients of a proxy see when a server or the proxy fails.
#include <gtest/gtest.h>

#include <array>
#include <ostream>

#include "simulation/proxy/proxied_cluster.h"

namespace hexad::simulation {
namespace {

using server::EncodeQuery;
using server::TestClient;

constexpr const char* kIncrement = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";
constexpr const char* kUpdated = "C:UPDATE 1 Z:I";

enum class Failure { kKill, kPowerLoss, kPause, kIsolation };

void PrintTo(Failure failure, std::ostream* stream) {
  *stream << std::array{"Kill", "PowerLoss", "Pause", "Isolation"}.at(static_cast<size_t>(failure));
}

void InjectFailure(ProxiedCluster& cluster, Machine& machine, Failure failure) {
  switch (failure) {
    case Failure::kKill:
      return machine.Kill();
    case Failure::kPowerLoss:
      return machine.CutPower();
    case Failure::kPause:
      return machine.Pause();
    case Failure::kIsolation:
      return cluster.SetIsolated({&machine}, true);
  }
}

class ProxyFailure : public testing::TestWithParam<Failure> {};

INSTANTIATE_TEST_SUITE_P(, ProxyFailure,
                         testing::Values(Failure::kKill, Failure::kPowerLoss, Failure::kPause, Failure::kIsolation),
                         testing::PrintToStringParamName());

TEST_P(ProxyFailure, AClientWithOneAddressCommitsSoonAfterANewWriterOpens) {
  RunProxiedScenario({}, [](ProxiedCluster& cluster) {
    const std::unique_ptr<TestClient> client = cluster.LogIn();
    Machine& old_writer = *cluster.FindWriter();
    InjectFailure(cluster, old_writer, GetParam());
    TimePoint open_time = kNoDeadline;
    Spawn([&] {
      WaitUntil([&] { return cluster.FindWriter() != nullptr && cluster.FindWriter() != &old_writer; }, 1min, 1ms);
      open_time = GetTime();
    });
    // This login begins while the proxy still follows the old writer.
    std::string early_reply;
    Spawn([&] { early_reply = cluster.LogIn()->RunQuery(kIncrement); });

    client->Send(EncodeQuery(kIncrement));
    EXPECT_EQ(client->ReadReply(1min), "EOF");
    EXPECT_EQ(cluster.LogIn()->RunQuery(kIncrement), kUpdated);
    EXPECT_TRUE(WaitUntil([&] { return early_reply == kUpdated; }, 1min, 1ms));
    EXPECT_LT(GetTime() - open_time, 100ms);
    // The request that was sent to the old writer has not been repeated.
    EXPECT_EQ(cluster.LogIn()->RunQuery("SELECT balance FROM accounts WHERE id = 1"), "T D:2 C:SELECT 1 Z:I");
  });
}

TEST_P(ProxyFailure, TheLocksOfAFailedProxyAreReleased) {
  RunProxiedScenario({.proxy_count = 2}, [](ProxiedCluster& cluster) {
    const std::unique_ptr<TestClient> idle_client = cluster.LogIn();
    const std::unique_ptr<TestClient> waiting_client = cluster.LogIn();
    const std::unique_ptr<TestClient> other_client = cluster.LogIn(ProxyPort::kClient, 1);
    const std::unique_ptr<TestClient> direct_client = cluster.LogInDirectly(*cluster.FindWriter());
    constexpr const char* kInsert = "BEGIN; INSERT INTO accounts VALUES (3, 0)";
    ASSERT_EQ(direct_client->RunQuery(kInsert), "C:BEGIN C:INSERT 0 1 Z:T");
    ASSERT_EQ(idle_client->RunQuery("BEGIN; UPDATE accounts SET balance = 7 WHERE id = 1"), "C:BEGIN C:UPDATE 1 Z:T");
    ASSERT_EQ(waiting_client->RunQuery("BEGIN; UPDATE accounts SET balance = 7 WHERE id = 2"),
              "C:BEGIN C:UPDATE 1 Z:T");
    ASSERT_EQ(waiting_client->RunQuery("INSERT INTO accounts VALUES (3, 0)"), "");

    InjectFailure(cluster, cluster.GetProxy(), GetParam());
    other_client->Send(EncodeQuery("UPDATE accounts SET balance = balance + 1 RETURNING balance"));
    EXPECT_EQ(other_client->ReadReply(7s), "T D:1 D:1 C:UPDATE 2 Z:I");
  });
}

TEST(ProxyFailover, IdleSessionsOutliveTheSilenceTimeout) {
  RunProxiedScenario(
      {},
      [](ProxiedCluster& cluster) {
        const std::unique_ptr<TestClient> client = cluster.LogIn();
        Sleep(70s);
        EXPECT_EQ(client->RunQuery(kIncrement), kUpdated);
      },
      1);
}

TEST(ProxyFailover, SessionsEndWhenTheirServerIsSilentAndHasNoSuccessor) {
  ProxiedConfiguration configuration;
  configuration.cluster.server_count = 1;
  RunProxiedScenario(configuration, [](ProxiedCluster& cluster) {
    const std::unique_ptr<TestClient> client = cluster.LogIn();
    cluster.FindWriter()->Pause();
    EXPECT_EQ(client->ReadReply(3s), "");
    EXPECT_EQ(client->ReadReply(3s), "EOF");
  });
}

TEST(ProxyFailover, AnUnknownOutcomeReachesTheClient) {
  RunProxiedScenario({.frontend = {.commit_timeout = 200ms}}, [](ProxiedCluster& cluster) {
    const std::unique_ptr<TestClient> client = cluster.LogIn();
    cluster.SetLinksBlocked(cluster.GetNodes(), cluster.GetServers(), true);
    EXPECT_EQ(client->RunQuery(kIncrement), "FATAL:08007 EOF");
  });
}

TEST(ProxyFailover, ALoginWaitsForAWriterAndThenGetsAnError) {
  RunProxiedScenario({}, [](ProxiedCluster& cluster) {
    for (Machine* server : cluster.GetServers()) server->Kill();
    const TimePoint start_time = GetTime();
    EXPECT_EQ(TestClient(cluster.GetClientEnvironment(), cluster.GetProxyAddress()).LogIn(), "FATAL:57P03");
    EXPECT_GE(GetTime() - start_time, 29s);
    Spawn([&] {
      Sleep(5s);
      cluster.GetServers().back()->Restart();
    });
    EXPECT_EQ(cluster.LogIn()->RunQuery(kIncrement), kUpdated);
  });
}

TEST(ProxyFailover, FollowsAWriterThatItsOptionsDoNotName) {
  RunProxiedScenario(
      {.proxy = {.server_addresses = {"server-0:1"}}},
      [](ProxiedCluster& cluster) {
        cluster.GetServers().front()->CutPower();
        EXPECT_EQ(cluster.LogIn()->RunQuery(kIncrement), kUpdated);
        Sleep(70s);
        EXPECT_EQ(cluster.LogIn()->RunQuery(kIncrement), kUpdated);
      },
      1);
}

TEST(ProxyFailover, AReadSessionContinuesAndStaysReadOnlyAfterAPromotion) {
  RunProxiedScenario({}, [](ProxiedCluster& cluster) {
    const std::unique_ptr<TestClient> reader = cluster.LogIn(ProxyPort::kRead);
    EXPECT_EQ(reader->RunQuery(kIncrement), "E:25006 Z:I");
    cluster.FindWriter()->Kill();
    EXPECT_EQ(cluster.LogIn()->RunQuery(kIncrement), kUpdated);
    EXPECT_EQ(reader->RunQuery("SELECT balance FROM accounts WHERE id = 1"), "T D:1 C:SELECT 1 Z:I");
    EXPECT_EQ(reader->RunQuery(kIncrement), "E:25006 Z:I");
    EXPECT_EQ(reader->RunQuery("SET TRANSACTION READ WRITE"), "N:25P01 E:0A000 Z:I");
    EXPECT_EQ(reader->RunQuery("SHOW is_superuser"), "T D:on C:SHOW Z:I");
  });
}

}  // namespace
}  // namespace hexad::simulation
