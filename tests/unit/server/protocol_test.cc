#include <gmock/gmock.h>

#include "server/loop_balancer.h"
#include "simulation/simulator.h"
#include "sql/parser/query_shape.h"
#include "unit/server/test_client.h"

namespace hexad::server {
namespace {

using testing::EndsWith;

// Runs `body` with a client of a database that has the table t with the keys 1, 2 and 3.
void RunWithClient(const std::function<void(Environment&, TestClient&)>& body, const FrontendOptions& options = {}) {
  simulation::RunSimulated([&](Environment& environment) {
    StartTestDatabase(environment, options);
    TestClient client(environment);
    ASSERT_EQ(client.LogIn(), "K Z:I");
    ASSERT_EQ(client.RunQuery("CREATE TABLE t (k int PRIMARY KEY, v text); INSERT INTO t VALUES (1), (2), (3)"),
              "C:CREATE TABLE C:INSERT 0 3 Z:I");
    body(environment, client);
  });
}

TEST(SimpleQuery, RunsAllStatementsInOneTransaction) {
  RunWithClient([](Environment&, TestClient& client) {
    EXPECT_EQ(client.RunQuery(" ; "), "I Z:I");
    EXPECT_EQ(client.RunQuery("INSERT INTO t VALUES (4); INSERT INTO t VALUES (1); SELECT 1"),
              "C:INSERT 0 1 E:23505 Z:I");
    EXPECT_EQ(client.RunQuery("SELECT k, v FROM t WHERE k >= 3"), "T D:3:NULL C:SELECT 1 Z:I");
    EXPECT_EQ(client.RunQuery("SELECT $1::int"), "E:42P02 Z:I");
    EXPECT_EQ(client.RunQuery("BEGIN; SELECT '\xff'"), "E:22021 Z:I");
    EXPECT_EQ(client.RunQuery("BEGIN; INSERT INTO t VALUES (1)"), "C:BEGIN E:23505 Z:E");
    EXPECT_EQ(client.RunQuery("COMMIT"), "C:ROLLBACK Z:I");
  });
}

TEST(ErrorAfterCommit, NeverInvitesARetry) {
  RunWithClient([](Environment& environment, TestClient& client) {
    client.RunQuery("CREATE TABLE a (k int PRIMARY KEY); INSERT INTO a VALUES (0)");
    TestClient holder(environment);
    holder.LogIn();
    holder.RunQuery("BEGIN; DELETE FROM a");
    const std::string failing = "SELECT k FROM a WHERE k = 0 FOR UPDATE NOWAIT";
    EXPECT_EQ(client.RunQuery("BEGIN; INSERT INTO a VALUES (1); COMMIT; " + failing),
              "C:BEGIN C:INSERT 0 1 C:COMMIT T E:25000 Z:I");
    EXPECT_EQ(client.Exchange(EncodeStatement("BEGIN") + EncodeStatement("INSERT INTO a VALUES (2)") +
                              EncodeStatement("COMMIT") + EncodeStatement(failing) + EncodeSync()),
              "1 2 C:BEGIN 1 2 C:INSERT 0 1 1 2 C:COMMIT 1 2 E:25000 Z:I");
    // Nothing has been committed since the last ReadyForQuery.
    EXPECT_EQ(client.RunQuery("BEGIN; COMMIT; " + failing), "C:BEGIN C:COMMIT T E:55P03 Z:I");
  });
}

TEST(ErrorAfterCommit, AnUnsupportedCommandPreventsTheCommit) {
  RunWithClient([](Environment&, TestClient& client) {
    client.RunQuery("CREATE TABLE a (k int)");
    EXPECT_EQ(client.RunQuery("BEGIN; INSERT INTO a VALUES (1); COMMIT; NOTIFY channel"), "E:0A000 Z:I");
    EXPECT_EQ(client.RunQuery("SELECT count(*) FROM a"), "T D:0 C:SELECT 1 Z:I");
  });
}

TEST(ExtendedQuery, CloseAllClosesSuspendedPortals) {
  RunWithClient([](Environment&, TestClient& client) {
    client.RunQuery("BEGIN");
    client.Exchange(EncodeParse("", "SELECT k FROM t") + EncodeBind("p", "") + EncodeExecute("p", 1) + EncodeSync());
    EXPECT_EQ(client.RunQuery("CLOSE ALL"), "C:CLOSE CURSOR ALL Z:T");
    EXPECT_EQ(client.Exchange(EncodeExecute("p", 1) + EncodeSync()), "E:34000 Z:E");
  });
}

TEST(ExtendedQuery, DescribesAndExecutes) {
  RunWithClient([](Environment&, TestClient& client) {
    EXPECT_EQ(client.Exchange(EncodeParse("s", "SELECT k, $2 FROM t WHERE k = $1", {0, 701}) +
                              EncodeTargetMessage('D', 'S', "s") + EncodeSync()),
              "1 t:23:701 T Z:I");
    EXPECT_EQ(client.Exchange(EncodeBind("", "s", {"2", "1.5"}) + EncodeTargetMessage('D', 'P', "") + EncodeExecute() +
                              EncodeMessage('H')),
              "2 T D:2:1.5 C:SELECT 1");
    EXPECT_EQ(client.Exchange(EncodeTargetMessage('C', 'S', "s") + EncodeBind("", "s") + EncodeSync()),
              "3 E:26000 Z:I");
    EXPECT_EQ(client.Exchange(EncodeStatement("") + EncodeSync()), "1 2 I Z:I");
    EXPECT_EQ(client.Exchange(EncodeParse("", "SELECT 1; SELECT 2") + EncodeSync()), "E:42601 Z:I");
    EXPECT_EQ(client.Exchange(EncodeParse("", "SELECT $1", {142}) + EncodeSync()), "E:0A000 Z:I");
  });
}

TEST(ExtendedQuery, AnErrorSkipsToSyncAndRollsBack) {
  RunWithClient([](Environment&, TestClient& client) {
    const auto insert = [](std::string_view key) { return EncodeBind("", "", {key}) + EncodeExecute(); };
    client.Send(EncodeParse("", "INSERT INTO t VALUES ($1)") + insert("4") + insert("x") + insert("5") +
                EncodeQuery("SELECT 1") + EncodeSync() + insert("6") + EncodeSync());
    EXPECT_EQ(client.ReadReply(), "1 2 C:INSERT 0 1 E:22P02 Z:I");
    EXPECT_EQ(client.ReadReply(), "2 C:INSERT 0 1 Z:I");
    EXPECT_EQ(client.Exchange(EncodeBind("", "") + EncodeSync()), "E:08P01 Z:I");
    EXPECT_EQ(client.Exchange(EncodeExecute() + EncodeSync()), "E:34000 Z:I");
    EXPECT_EQ(client.RunQuery("SELECT k FROM t WHERE k > 3"), "T D:6 C:SELECT 1 Z:I");
  });
}

TEST(ExtendedQuery, NamedPortalsLastUntilTheTransactionEnds) {
  RunWithClient(
      [](Environment&, TestClient& client) {
        client.RunQuery("BEGIN");
        EXPECT_EQ(client.Exchange(EncodeParse("s", "SELECT k FROM t ORDER BY k") + EncodeBind("p", "s") +
                                  EncodeExecute("p", 2) + EncodeSync()),
                  "1 2 D:1 D:2 s Z:T");
        EXPECT_EQ(client.Exchange(EncodeExecute("p", 2) + EncodeSync()), "D:3 C:SELECT 1 Z:T");
        EXPECT_EQ(client.Exchange(EncodeBind("p", "s") + EncodeSync()), "E:42P03 Z:E");
        client.RunQuery("ROLLBACK");
        EXPECT_EQ(client.Exchange(EncodeExecute("p") + EncodeSync()), "E:34000 Z:I");
        EXPECT_EQ(client.Exchange(EncodeBind("a", "s") + EncodeBind("b", "s") + EncodeBind("c", "s") + EncodeSync()),
                  "2 2 E:54000 Z:I");
      },
      {.max_portal_count = 2});
}

TEST(ExtendedQuery, NamesOfPortalsCountTowardsTheWorkMemory) {
  RunWithClient([](Environment&, TestClient& client) {
    client.RunQuery("BEGIN");
    client.Exchange(EncodeParse("s", "SELECT 1") + EncodeSync());
    std::string response = "2 Z:T";
    for (size_t index = 0; index < 300 && response == "2 Z:T"; ++index) {
      response = client.Exchange(EncodeBind(std::string((size_t{1} << 20) + index, 'p'), "s") + EncodeSync());
    }
    EXPECT_EQ(response, "E:53200 Z:E");
    EXPECT_EQ(client.Exchange(EncodeParse("r", "ROLLBACK") + EncodeBind("p", "r") + EncodeExecute("p") + EncodeSync()),
              "1 2 C:ROLLBACK Z:I");
  });
}

TEST(ExtendedQuery, APipelineOverlapsItsCacheMisses) {
  simulation::RunSimulated([](Environment& environment) {
    volume::MemoryStorage& storage = StartTestDatabase(environment, {}, {.cache_bytes = 2 << 20}).GetStorage();
    TestClient client(environment);
    client.LogIn();
    client.RunQuery("CREATE TABLE t (k int PRIMARY KEY, v text)");
    client.Send(EncodeParse("insert", fmt::format("INSERT INTO t VALUES ($1, '{}')", std::string(1000, 'x'))));
    for (int key = 0; key < 8000; ++key) {
      client.Exchange(EncodeBind("", "insert", {std::to_string(key)}) + EncodeExecute() + EncodeSync());
    }

    int read_count = 0;
    int max_read_count = 0;
    storage.SetReadHook([&](PageId) {
      max_read_count = std::max(max_read_count, ++read_count);
      Sleep(1ms);
      --read_count;
      return absl::OkStatus();
    });
    client.RunQuery("SELECT v FROM t WHERE k = 0");
    std::string pipeline = EncodeParse("update", "UPDATE t SET v = 'y' WHERE k = $1");
    std::string expected_reply = "1 ";
    for (int key = 100; key <= 1000; key += 100) {
      pipeline += EncodeBind("", "update", {std::to_string(key)}) + EncodeExecute();
      expected_reply += "2 C:UPDATE 1 ";
    }
    // Looking ahead must not report this error early.
    EXPECT_EQ(client.Exchange(pipeline + EncodeBind("", "update", {"x"}) + EncodeSync()),
              expected_reply + "E:22P02 Z:I");
    EXPECT_GE(max_read_count, 9);
  });
}

TEST(Copy, StreamsInAndOut) {
  RunWithClient([](Environment&, TestClient& client) {
    const std::string copy_in = EncodeQuery("COPY t FROM STDIN");
    EXPECT_EQ(client.Exchange(copy_in + EncodeMessage('d', "4\ta") + EncodeSync() + EncodeMessage('d', "b\n") +
                              EncodeMessage('c')),
              "G C:COPY 1 Z:I");
    EXPECT_EQ(client.Exchange(copy_in + EncodeMessage('d', "5\ta\n") + EncodeMessage('f', std::string(1, '\0'))),
              "G E:57014 Z:I");
    EXPECT_EQ(
        client.Exchange(copy_in + EncodeMessage('d', "x\ta\n") + EncodeMessage('d', "6\ta\n") + EncodeMessage('c')),
        "G E:22P02 Z:I");
    EXPECT_EQ(client.RunQuery("COPY t (k) TO STDOUT"), "H d:1\n d:2\n d:3\n d:4\n c C:COPY 4 Z:I");
  });
}

TEST(Copy, ADisconnectionRollsBack) {
  RunWithClient([](Environment& environment, TestClient& client) {
    {
      TestClient loader(environment);
      loader.LogIn();
      EXPECT_EQ(loader.Exchange(EncodeQuery("COPY t FROM STDIN") + EncodeMessage('d', "4\ta\n")), "G");
    }
    EXPECT_EQ(client.RunQuery("INSERT INTO t VALUES (4)"), "C:INSERT 0 1 Z:I");
  });
}

TEST(Framing, QueryTextHasItsOwnLimit) {
  const auto make_query = [](size_t byte_count) { return fmt::format("{: <{}}", "SELECT 1 --", byte_count); };
  RunWithClient([&](Environment&, TestClient& client) {
    const auto exchange = [&](const std::string& bytes) {
      client.Send(bytes);
      return client.ReadReply(1min);
    };
    EXPECT_EQ(exchange(EncodeQuery(make_query(sql::kMaxQueryBytes))), "T D:1 C:SELECT 1 Z:I");
    EXPECT_EQ(exchange(EncodeStatement(make_query(sql::kMaxQueryBytes)) + EncodeSync()), "1 2 D:1 C:SELECT 1 Z:I");
    for (const size_t excess_bytes : {size_t{1}, size_t{2} << 20}) {
      const std::string query = make_query(sql::kMaxQueryBytes + excess_bytes);
      EXPECT_EQ(exchange(EncodeQuery("BEGIN; DELETE FROM t")), "C:BEGIN C:DELETE 3 Z:T");
      EXPECT_EQ(exchange(EncodeQuery(query) + EncodeQuery("COMMIT")), "E:54000 Z:E");
      EXPECT_EQ(client.ReadReply(), "C:ROLLBACK Z:I");
      EXPECT_EQ(exchange(EncodeStatement("DELETE FROM t") + EncodeStatement(query) + EncodeSync()),
                "1 2 C:DELETE 3 E:54000 Z:I");
    }
    EXPECT_EQ(client.RunQuery("SELECT count(*) FROM t"), "T D:3 C:SELECT 1 Z:I");
  });
}

TEST(Framing, AnInvalidMessageEndsTheConnection) {
  for (const std::string& bytes : {EncodeMessage('?'), 'Q' + EncodeInteger32(3), 'B' + EncodeInteger32(1001),
                                   'Q' + EncodeInteger32((1 << 30) + 1)}) {
    RunWithClient([&](Environment&, TestClient& client) { EXPECT_EQ(client.Exchange(bytes), "FATAL:08P01 EOF"); },
                  {.max_message_bytes = 1000});
  }
}

TEST(Framing, ConnectionsShareTheInputMemory) {
  const auto body = [](Environment& environment, TestClient& client) {
    const std::string query = EncodeQuery("SELECT 1" + std::string(600'000, ' '));
    TestClient refused_client(environment);
    refused_client.LogIn();
    TestClient slow_client(environment);
    slow_client.LogIn();
    EXPECT_EQ(slow_client.Exchange(query.substr(0, query.size() - 1)), "");
    EXPECT_EQ(refused_client.Exchange(EncodeQuery(std::string(70'000, ' '))), "FATAL:53200 EOF");
    EXPECT_EQ(client.RunQuery("SELECT 1"), "T D:1 C:SELECT 1 Z:I");
    EXPECT_EQ(slow_client.Exchange(query.substr(query.size() - 1)), "T D:1 C:SELECT 1 Z:I");
    EXPECT_EQ(client.Exchange(query), "T D:1 C:SELECT 1 Z:I");
  };
  RunWithClient(body, {.total_input_bytes = size_t{1} << 20});
}

TEST(Cancel, NeedsTheSecretAndAffectsOnlyARunningStatement) {
  RunWithClient([](Environment& environment, TestClient& client) {
    TestClient holder(environment);
    holder.LogIn();
    holder.RunQuery("BEGIN; DELETE FROM t WHERE k = 1");
    const CancelKey key = client.GetCancelKey();
    SendCancelRequest(environment, key);
    EXPECT_EQ(client.RunQuery("DELETE FROM t WHERE k = 1"), "");
    SendCancelRequest(environment, {key.session_id, key.secret + 1});
    EXPECT_EQ(client.ReadReply(), "");
    SendCancelRequest(environment, key);
    EXPECT_EQ(client.ReadReply(), "E:57014 Z:I");
  });
}

TEST(Termination, AnIdleTransactionTimesOutAndReleasesItsLocks) {
  RunWithClient([](Environment& environment, TestClient& client) {
    TestClient holder(environment);
    holder.LogIn();
    holder.RunQuery("SET idle_in_transaction_session_timeout = 500");
    Sleep(1min);
    EXPECT_EQ(holder.RunQuery("BEGIN; DELETE FROM t WHERE k = 1"), "C:BEGIN C:DELETE 1 Z:T");
    EXPECT_EQ(client.RunQuery("DELETE FROM t WHERE k = 1"), "C:DELETE 1 Z:I");
    EXPECT_EQ(holder.ReadReply(), "FATAL:25P03 EOF");
  });
}

TEST(Termination, ADisconnectionDuringALockWaitReleasesTheSessionsLocks) {
  RunWithClient([](Environment& environment, TestClient& client) {
    EXPECT_EQ(client.RunQuery("BEGIN; DELETE FROM t WHERE k = 1"), "C:BEGIN C:DELETE 1 Z:T");
    TestClient observer(environment);
    observer.LogIn();
    {
      TestClient waiter(environment);
      waiter.LogIn();
      EXPECT_EQ(waiter.RunQuery("DELETE FROM t WHERE k = 2; DELETE FROM t WHERE k = 1"), "");
      observer.Send(EncodeQuery("DELETE FROM t WHERE k = 2"));
      EXPECT_EQ(observer.ReadReply(1min), "");
    }
    EXPECT_EQ(observer.ReadReply(), "C:DELETE 1 Z:I");
  });
}

TEST(Termination, EndsAnIdleSession) {
  RunWithClient([](Environment& environment, TestClient& client) {
    TestClient target(environment);
    target.LogIn();
    EXPECT_EQ(client.RunQuery(fmt::format("SELECT pg_terminate_backend({})", target.GetCancelKey().session_id)),
              "T D:t C:SELECT 1 Z:I");
    EXPECT_EQ(target.ReadReply(), "FATAL:57P01 EOF");
  });
}

// In the simulator, a session that has run this many transactions changes loops before most further ones.
constexpr int kMovingTransactionCount = 2 * LoopBalancer::kMinFrequentTransactionCount;

TEST(SessionMove, KeepsStatementsAndTheOrderOfAPipeline) {
  RunWithClient([](Environment& environment, TestClient& /*client*/) {
    TestClient mover(environment);
    mover.LogIn();
    EXPECT_EQ(mover.Exchange(EncodeParse("s", "INSERT INTO t VALUES ($1) RETURNING k") + EncodeSync()), "1 Z:I");
    for (int i = 0; i < kMovingTransactionCount; ++i) ASSERT_EQ(mover.RunQuery(""), "I Z:I");
    std::string pipeline;
    for (int key = 10; key < 10 + kMovingTransactionCount; ++key) {
      pipeline += EncodeBind("", "s", {std::to_string(key)}) + EncodeExecute() + EncodeSync();
    }
    mover.Send(pipeline);
    for (int key = 10; key < 10 + kMovingTransactionCount; ++key) {
      ASSERT_EQ(mover.ReadReply(), fmt::format("2 D:{} C:INSERT 0 1 Z:I", key));
    }
    EXPECT_THAT(environment.GetMetrics().RenderMetrics(), testing::ContainsRegex("session_moves_total [1-9]"));
  });
}

TEST(SessionMove, CancellationAndTerminationFollowTheSession) {
  RunWithClient([](Environment& environment, TestClient& client) {
    client.RunQuery("BEGIN; DELETE FROM t WHERE k = 1");
    for (int extra_count = 0; extra_count < 12; ++extra_count) {
      TestClient mover(environment);
      mover.LogIn();
      for (int i = 0; i < kMovingTransactionCount + extra_count; ++i) mover.RunQuery("SELECT 1");
      EXPECT_EQ(mover.RunQuery("DELETE FROM t WHERE k = 1"), "");
      SendCancelRequest(environment, mover.GetCancelKey());
      EXPECT_EQ(mover.ReadReply(), "E:57014 Z:I");

      for (int i = 0; i < 100 * kMovingTransactionCount; ++i) mover.Send(EncodeQuery(""));
      for (int i = 0; i < kMovingTransactionCount + extra_count; ++i) ASSERT_EQ(mover.ReadReply(), "I Z:I");
      client.RunQuery(fmt::format("SELECT pg_terminate_backend({})", mover.GetCancelKey().session_id));
      std::string reply;
      while ((reply = mover.ReadReply()) == "I Z:I") {
      }
      EXPECT_THAT(reply, EndsWith("FATAL:57P01 EOF"));
    }
  });
}

// Sends queries with 16 MB of results, far more than all buffers hold, and then an insert.
constexpr int kLargeQueryCount = 160;
void SendLargeQueriesAndInsert(TestClient& client) {
  client.RunQuery(fmt::format("UPDATE t SET v = '{}' WHERE k = 1", std::string(100'000, 'x')));
  client.RunQuery("BEGIN; DELETE FROM t WHERE k = 2");
  for (int i = 0; i < kLargeQueryCount; ++i) client.Send(EncodeQuery("SELECT v FROM t WHERE k = 1"));
  client.Send(EncodeQuery("INSERT INTO t VALUES (4); COMMIT"));
  Sleep(1min);
}

TEST(Backpressure, SuspendsASessionUntilItsClientReads) {
  RunWithClient([](Environment& environment, TestClient& client) {
    TestClient slow_reader(environment);
    slow_reader.LogIn();
    SendLargeQueriesAndInsert(slow_reader);
    EXPECT_EQ(client.RunQuery("SELECT max(k) FROM t"), "T D:3 C:SELECT 1 Z:I");
    for (int i = 0; i < kLargeQueryCount; ++i) ASSERT_THAT(slow_reader.ReadReply(), EndsWith("xx C:SELECT 1 Z:T"));
    EXPECT_EQ(slow_reader.ReadReply(), "C:INSERT 0 1 C:COMMIT Z:I");
  });
}

TEST(Backpressure, DoesNotDelayTermination) {
  RunWithClient([](Environment& environment, TestClient& client) {
    TestClient slow_reader(environment);
    slow_reader.LogIn();
    SendLargeQueriesAndInsert(slow_reader);
    client.RunQuery(fmt::format("SELECT pg_terminate_backend({})", slow_reader.GetCancelKey().session_id));
    EXPECT_EQ(client.RunQuery("DELETE FROM t"), "C:DELETE 3 Z:I");
  });
}

}  // namespace
}  // namespace hexad::server
