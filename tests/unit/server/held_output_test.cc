// I11: no output reveals an undurable commit, except the bare tag of a write inside a transaction block.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "simulation/simulator.h"
#include "unit/server/test_client.h"

namespace hexad::server {
namespace {

using testing::EndsWith;

struct Scenario {
  Environment& environment;
  volume::MemoryStorage& storage;
  // Has committed the insertion of key 2 and the deletion of key 3, neither of which is durable.
  TestClient& writer;
  TestClient& client;
};

constexpr const char* kWriterReply = "C:INSERT 0 1 C:DELETE 1 Z:I";

void RunWithUndurableCommit(const std::function<void(Scenario&)>& body) {
  simulation::RunSimulated([&](Environment& environment) {
    volume::MemoryStorage& storage = StartTestDatabase(environment).GetStorage();
    TestClient writer(environment);
    TestClient client(environment);
    writer.LogIn();
    client.LogIn();
    ASSERT_EQ(writer.RunQuery("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (3, 0)"),
              "C:CREATE TABLE C:INSERT 0 2 Z:I");
    storage.SetDurabilityPaused(true);
    ASSERT_EQ(writer.RunQuery("INSERT INTO t VALUES (2, 7); DELETE FROM t WHERE k = 3"), "");
    Scenario scenario{environment, storage, writer, client};
    body(scenario);
  });
}

TEST(HeldOutput, APlainReadNeitherWaitsNorSeesTheCommit) {
  RunWithUndurableCommit([](Scenario& scenario) {
    EXPECT_EQ(scenario.client.RunQuery("SELECT k FROM t"), "T D:1 D:3 C:SELECT 2 Z:I");
    scenario.storage.MakeDurable();
    EXPECT_EQ(scenario.writer.ReadReply(), kWriterReply);
    EXPECT_EQ(scenario.client.RunQuery("SELECT k FROM t"), "T D:1 D:2 C:SELECT 2 Z:I");
  });
}

TEST(HeldOutput, WhateverObservedTheCommitWaitsForIt) {
  const std::pair<const char*, const char*> cases[] = {
      {"INSERT INTO t VALUES (2, 0)", "E:23505 Z:I"},
      {"BEGIN; INSERT INTO t VALUES (2, 0)", "E:23505 Z:E"},
      {"INSERT INTO t VALUES (2, 0) ON CONFLICT DO NOTHING", "C:INSERT 0 0 Z:I"},
      {"SELECT v FROM t WHERE k = 3 FOR UPDATE", "T C:SELECT 0 Z:I"},
      {"DELETE FROM t WHERE k = 3", "C:DELETE 0 Z:I"},
      {"BEGIN; UPDATE t SET v = v + 1 WHERE k = 2 RETURNING v", "D:8 C:UPDATE 1 Z:T"},
  };
  for (const auto& [query, expected_reply] : cases) {
    SCOPED_TRACE(query);
    RunWithUndurableCommit([&](Scenario& scenario) {
      EXPECT_EQ(scenario.client.RunQuery(query), "");
      SendCancelRequest(scenario.environment, scenario.client.GetCancelKey());
      EXPECT_EQ(scenario.client.ReadReply(), "");
      scenario.storage.MakeDurable();
      EXPECT_THAT(scenario.client.ReadReply(), EndsWith(expected_reply));
    });
  }
}

TEST(HeldOutput, TheNextHolderOfALockSeesTheCommitEvenIfTheRowIsUnchanged) {
  const std::pair<std::string, std::string> lock_and_unlock_statements[] = {
      {"SELECT k FROM t WHERE k = 1 FOR UPDATE", ""},
      {"INSERT INTO t VALUES (1, 0) ON CONFLICT (k) DO UPDATE SET v = 0 WHERE false", ""},
      {"INSERT INTO t VALUES (9, 0)", "DELETE FROM t WHERE k = 9"},
  };
  for (const auto& [lock, unlock] : lock_and_unlock_statements) {
    SCOPED_TRACE(lock);
    RunWithUndurableCommit([&](Scenario& scenario) {
      scenario.writer.Send(EncodeQuery("CREATE TABLE payments (amount int)"));
      scenario.writer.ReadReply();
      scenario.storage.MakeDurable();
      scenario.writer.Send(EncodeQuery(fmt::format("{}; INSERT INTO payments VALUES (70); {}", lock, unlock)));
      Sleep(1s);
      EXPECT_EQ(scenario.client.RunQuery(lock + "; SELECT sum(amount) FROM payments"), "");
      scenario.storage.MakeDurable();
      EXPECT_THAT(scenario.client.ReadReply(), EndsWith("D:70 C:SELECT 1 Z:I"));
    });
  }
}

TEST(HeldOutput, OnlyBareWriteTagsInABlockGoEarly) {
  RunWithUndurableCommit([](Scenario& scenario) {
    TestClient& client = scenario.client;
    EXPECT_EQ(client.RunQuery("BEGIN"), "C:BEGIN Z:T");
    EXPECT_EQ(client.RunQuery("UPDATE t SET v = v + 1 WHERE k = 2"), "C:UPDATE 1 Z:T");
    EXPECT_EQ(client.Exchange(EncodeStatement("UPDATE t SET v = v + 1 WHERE k = 2") + EncodeSync()),
              "1 2 C:UPDATE 1 Z:T");
    EXPECT_EQ(client.RunQuery("SELECT v FROM t WHERE k = 2"), "");
    scenario.storage.MakeDurable();
    EXPECT_EQ(client.ReadReply(), "T D:9 C:SELECT 1 Z:T");
  });
}

TEST(HeldOutput, PreparingRevealsNoUndurableTable) {
  RunWithUndurableCommit([](Scenario& scenario) {
    TestClient& client = scenario.client;
    EXPECT_EQ(client.RunQuery("BEGIN"), "C:BEGIN Z:T");
    EXPECT_EQ(scenario.writer.RunQuery("CREATE TABLE u (k int)"), "");
    EXPECT_EQ(client.Exchange(EncodeParse("s", "INSERT INTO u VALUES (1)") +
                              EncodeStatement("INSERT INTO t VALUES (4)") + EncodeSync()),
              "");
    scenario.storage.MakeDurable();
    EXPECT_EQ(client.ReadReply(), "1 1 2 C:INSERT 0 1 Z:T");
  });
}

TEST(HeldOutput, PipelinedTransactionsRunOnAndAreReleasedInOrder) {
  RunWithUndurableCommit([](Scenario& scenario) {
    const std::string transaction = EncodeStatement("UPDATE t SET v = v + 1 WHERE k = 1 RETURNING v") + EncodeSync();
    EXPECT_EQ(scenario.client.Exchange(transaction + transaction), "");
    EXPECT_EQ(scenario.writer.Exchange(transaction), "");
    scenario.storage.MakeDurable();
    scenario.client.Send(transaction);
    EXPECT_EQ(scenario.client.ReadReply(), "1 2 D:1 C:UPDATE 1 Z:I");
    EXPECT_EQ(scenario.client.ReadReply(), "1 2 D:2 C:UPDATE 1 Z:I");
    EXPECT_EQ(scenario.client.ReadReply(), "");
    EXPECT_EQ(scenario.writer.ReadReply(), kWriterReply);
    EXPECT_EQ(scenario.writer.ReadReply(), "1 2 D:3 C:UPDATE 1 Z:I");
  });
}

constexpr const char* kDurableRows = "T D:1 D:3 C:SELECT 2 Z:I";

void ExpectEveryWriteIsRefused(TestClient& client) {
  for (const char* statement :
       {"INSERT INTO t VALUES (2, 0)", "INSERT INTO t VALUES (3, 0)", "UPDATE t SET v = 1 WHERE k = 2 RETURNING v",
        "DELETE FROM t WHERE k = 3", "SELECT v FROM t WHERE k = 2 FOR UPDATE", "COPY t FROM STDIN",
        "CREATE TABLE w (k int)", "CREATE INDEX ON t (v)", "TRUNCATE t", "DROP TABLE t"}) {
    SCOPED_TRACE(statement);
    EXPECT_THAT(client.RunQuery(statement), EndsWith("E:57P03 Z:I"));
    EXPECT_THAT(client.Exchange(EncodeStatement(statement) + EncodeSync()), EndsWith("E:57P03 Z:I"));
    EXPECT_THAT(client.Exchange(EncodeStatement("BEGIN") + EncodeStatement(statement) + EncodeStatement("COMMIT") +
                                EncodeSync()),
                EndsWith("E:57P03 Z:E"));
    EXPECT_EQ(client.RunQuery("ROLLBACK"), "C:ROLLBACK Z:I");
  }
}

TEST(HeldOutput, ARefusalWaitsForNoEarlierCommitOrLeadership) {
  RunWithUndurableCommit([](Scenario& scenario) {
    scenario.storage.SetWritesRefused(true);
    ExpectEveryWriteIsRefused(scenario.client);
    EXPECT_EQ(scenario.client.RunQuery("SELECT k FROM t"), kDurableRows);
    EXPECT_EQ(scenario.client.Exchange(EncodeParse("s", "DELETE FROM t") + EncodeSync()), "1 Z:I");
    scenario.storage.SetLeadershipConfirmed(false);
    ExpectEveryWriteIsRefused(scenario.client);
    EXPECT_EQ(scenario.client.RunQuery("SELECT k FROM t"), "");
  });
}

TEST(HeldOutput, ARefusalDoesNotDependOnAnUndurableCatalog) {
  RunWithUndurableCommit([](Scenario& scenario) {
    EXPECT_EQ(scenario.writer.RunQuery("CREATE TABLE u (k int)"), "");
    scenario.storage.SetWritesRefused(true);
    ExpectEveryWriteIsRefused(scenario.client);
    EXPECT_EQ(scenario.client.RunQuery("INSERT INTO u VALUES (1) RETURNING k"), "E:57P03 Z:I");
    EXPECT_EQ(scenario.client.RunQuery("INSERT INTO absent VALUES (1) RETURNING k"), "E:57P03 Z:I");
    EXPECT_EQ(
        scenario.client.Exchange(EncodeParse("s", "SELECT k FROM u") + EncodeStatement("DELETE FROM t") + EncodeSync()),
        "");
  });
}

TEST(HeldOutput, ARefusedTransactionDiscardsItsObservations) {
  const std::pair<const char*, const char*> cases[] = {
      {"COMMIT", "E:57P03 Z:I"},
      {"UPDATE t SET v = 0 WHERE k = 1 RETURNING v", "T E:57P03 Z:E"},
      {"ROLLBACK", "C:ROLLBACK Z:I"},
  };
  for (const auto& [query, expected_reply] : cases) {
    SCOPED_TRACE(query);
    RunWithUndurableCommit([&](Scenario& scenario) {
      TestClient& client = scenario.client;
      EXPECT_EQ(client.RunQuery("BEGIN; UPDATE t SET v = v + 1 WHERE k = 2"), "C:BEGIN C:UPDATE 1 Z:T");
      scenario.storage.SetWritesRefused(true);
      EXPECT_EQ(client.RunQuery(query), expected_reply);
      EXPECT_THAT(client.RunQuery("ROLLBACK"), EndsWith("C:ROLLBACK Z:I"));
      EXPECT_EQ(client.RunQuery("SELECT k FROM t"), kDurableRows);
    });
  }
}

TEST(HeldOutput, ARefusalKeepsTheObservationsOfWritesBeforeASavepoint) {
  RunWithUndurableCommit([](Scenario& scenario) {
    TestClient& client = scenario.client;
    EXPECT_THAT(client.RunQuery("BEGIN; SAVEPOINT s; UPDATE t SET v = v + 1 WHERE k = 2"), EndsWith("C:UPDATE 1 Z:T"));
    scenario.storage.SetWritesRefused(true);
    EXPECT_EQ(client.RunQuery("DELETE FROM t"), "E:57P03 Z:E");
    EXPECT_EQ(client.RunQuery("ROLLBACK TO s"), "C:ROLLBACK Z:T");
    EXPECT_EQ(client.RunQuery("SELECT v FROM t WHERE k = 2"), "");
  });
}

TEST(HeldOutput, ARefusalOrRollbackReleasesNoEarlierOutput) {
  for (const char* statement : {"DELETE FROM t", "ROLLBACK"}) {
    SCOPED_TRACE(statement);
    RunWithUndurableCommit([&](Scenario& scenario) {
      TestClient& client = scenario.client;
      EXPECT_EQ(client.Exchange(EncodeStatement("BEGIN") + EncodeStatement("SELECT v FROM t WHERE k = 2 FOR UPDATE")),
                "");
      scenario.storage.SetWritesRefused(true);
      EXPECT_EQ(client.Exchange(EncodeStatement(statement) + EncodeSync()), "");
      scenario.storage.MakeDurable();
      EXPECT_THAT(client.ReadReply(), testing::HasSubstr("D:7"));
    });
  }
}

TEST(HeldOutput, ACommitTimeoutIsAnUnknownOutcome) {
  RunWithUndurableCommit([](Scenario& scenario) {
    SendCancelRequest(scenario.environment, scenario.writer.GetCancelKey());
    EXPECT_EQ(scenario.writer.ReadReply(FrontendOptions().commit_timeout), "FATAL:08007 EOF");
  });
}

TEST(HeldOutput, ADepositionDiscardsHeldOutput) {
  RunWithUndurableCommit([](Scenario& scenario) {
    EXPECT_EQ(scenario.client.RunQuery("INSERT INTO t VALUES (2, 0)"), "");
    scenario.storage.CrashWriter();
    EXPECT_EQ(scenario.writer.ReadReply(), "FATAL:08007 EOF");
    EXPECT_EQ(scenario.client.ReadReply(), "FATAL:08007 EOF");
  });
}

TEST(HeldOutput, TerminationReleasesNothing) {
  RunWithUndurableCommit([](Scenario& scenario) {
    scenario.client.RunQuery(fmt::format("SELECT pg_terminate_backend({})", scenario.writer.GetCancelKey().session_id));
    EXPECT_EQ(scenario.writer.ReadReply(10s), "EOF");
  });
}

TEST(HeldOutput, AReadWaitsForLeadership) {
  RunWithUndurableCommit([](Scenario& scenario) {
    scenario.storage.SetDurabilityPaused(false);
    scenario.storage.SetLeadershipConfirmed(false);
    EXPECT_EQ(scenario.client.RunQuery("SELECT v FROM t WHERE k = 1"), "");
    scenario.storage.SetLeadershipConfirmed(true);
    EXPECT_EQ(scenario.client.ReadReply(), "T D:0 C:SELECT 1 Z:I");
  });
}

// Runs `setup`, and then requires that `query` is answered only once the leadership is confirmed.
void ExpectWaitForLeadership(const std::string& setup, const std::string& query) {
  SCOPED_TRACE(query);
  RunWithUndurableCommit([&](Scenario& scenario) {
    scenario.storage.SetDurabilityPaused(false);
    ASSERT_THAT(scenario.client.RunQuery(setup), testing::EndsWith("Z:T"));
    scenario.storage.SetLeadershipConfirmed(false);
    EXPECT_EQ(scenario.client.RunQuery(query), "");
    scenario.storage.SetLeadershipConfirmed(true);
    EXPECT_THAT(scenario.client.ReadReply(), testing::HasSubstr("Z:"));
  });
}

constexpr const char* kBeginSnapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT v FROM t WHERE k = 2";

TEST(HeldOutput, LaterReadsAtOneSnapshotNeedNoLeadership) {
  RunWithUndurableCommit([](Scenario& scenario) {
    scenario.storage.SetDurabilityPaused(false);
    scenario.client.RunQuery(kBeginSnapshot);
    scenario.storage.SetLeadershipConfirmed(false);
    EXPECT_EQ(scenario.client.RunQuery("SELECT k FROM t WHERE k = 1"), "T D:1 C:SELECT 1 Z:T");
    EXPECT_EQ(scenario.client.Exchange(EncodeStatement("SELECT k FROM t WHERE k = 9") + EncodeSync()),
              "1 2 C:SELECT 0 Z:T");
    EXPECT_EQ(scenario.client.RunQuery("COMMIT"), "C:COMMIT Z:I");
    EXPECT_EQ(scenario.client.RunQuery(kBeginSnapshot), "");
  });
}

TEST(HeldOutput, ReadsBeyondASnapshotWaitForLeadership) {
  for (const char* query : {"SELECT v FROM t WHERE k = 1 FOR UPDATE", "UPDATE t SET v = 5 WHERE k = 1 RETURNING v",
                            "SELECT absent FROM t", "CREATE TABLE IF NOT EXISTS t (k int)"}) {
    ExpectWaitForLeadership(kBeginSnapshot, query);
  }
  ExpectWaitForLeadership("BEGIN; SELECT v FROM t WHERE k = 2", "SELECT v FROM t WHERE k = 2");
  // The write takes the snapshot, and its bare tag confirms nothing.
  ExpectWaitForLeadership("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO t VALUES (8, 0)",
                          "SELECT v FROM t WHERE k = 1");
}

TEST(HeldOutput, InsertedValuesAreReturnedLikeABareTag) {
  RunWithUndurableCommit([](Scenario& scenario) {
    scenario.storage.SetLeadershipConfirmed(false);
    EXPECT_EQ(scenario.client.RunQuery("BEGIN; INSERT INTO t VALUES (8, 0) RETURNING k + 1"),
              "C:BEGIN T D:9 C:INSERT 0 1 Z:T");
    EXPECT_EQ(scenario.client.Exchange(EncodeStatement("INSERT INTO t VALUES (9, 0) RETURNING k") + EncodeSync()),
              "1 2 D:9 C:INSERT 0 1 Z:T");
    EXPECT_EQ(scenario.client.RunQuery("COMMIT"), "");
  });
}

TEST(HeldOutput, AnInsertThatRevealsStoredRowsWaitsForLeadership) {
  for (const char* query :
       {"INSERT INTO t VALUES (1, 0) RETURNING k", "INSERT INTO t VALUES (1, 0) ON CONFLICT DO NOTHING RETURNING k",
        "INSERT INTO t VALUES (8, (SELECT max(v) FROM t)) RETURNING v",
        "INSERT INTO t SELECT k + 8, v FROM t RETURNING v",
        "INSERT INTO t VALUES (8, 0) RETURNING (SELECT max(v) FROM t)",
        "INSERT INTO t VALUES (8, 0) RETURNING pg_try_advisory_lock(1)"}) {
    ExpectWaitForLeadership("BEGIN", query);
  }
}

TEST(HeldOutput, ReturnedDefaultsWaitForTheirSequenceAndCatalog) {
  RunWithUndurableCommit([](Scenario& scenario) {
    scenario.storage.SetDurabilityPaused(false);
    scenario.writer.ReadReply();
    EXPECT_EQ(scenario.writer.RunQuery("CREATE TABLE u (k serial, v int)"), "C:CREATE TABLE Z:I");
    scenario.storage.SetDurabilityPaused(true);
    EXPECT_EQ(scenario.client.RunQuery("BEGIN; INSERT INTO u VALUES (DEFAULT) RETURNING k"), "");
    scenario.storage.MakeDurable();
    EXPECT_EQ(scenario.client.ReadReply(), "C:BEGIN T D:1 C:INSERT 0 1 Z:T");
    const std::string insertion = EncodeBind("", "s") + EncodeExecute("") + EncodeSync();
    scenario.client.RunQuery("ROLLBACK");
    scenario.client.Exchange(EncodeParse("s", "INSERT INTO u VALUES (0) RETURNING v") + EncodeSync());
    EXPECT_EQ(scenario.writer.RunQuery("ALTER TABLE u ALTER v SET DEFAULT 5"), "");
    EXPECT_EQ(scenario.client.RunQuery("BEGIN"), "C:BEGIN Z:T");
    EXPECT_EQ(scenario.client.Exchange(insertion), "");
    scenario.storage.MakeDurable();
    EXPECT_EQ(scenario.client.ReadReply(), "2 D:5 C:INSERT 0 1 Z:T");
  });
}

TEST(HeldOutput, WaitingForHeldOutputIsNotIdleness) {
  RunWithUndurableCommit([](Scenario& scenario) {
    scenario.client.RunQuery("SET idle_in_transaction_session_timeout = 100; BEGIN");
    EXPECT_EQ(scenario.client.RunQuery("SELECT v FROM t WHERE k = 2 FOR UPDATE"), "");
    scenario.storage.MakeDurable();
    EXPECT_EQ(scenario.client.ReadReply(), "T D:7 C:SELECT 1 Z:T");
    EXPECT_EQ(scenario.client.RunQuery("ROLLBACK"), "C:ROLLBACK Z:I");
  });
}

}  // namespace
}  // namespace hexad::server
