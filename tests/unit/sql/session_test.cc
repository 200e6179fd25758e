#include <gtest/gtest.h>

#include <array>

#include "runtime/fiber.h"
#include "unit/sql/sql_fixture.h"

namespace hexad::sql {
namespace {

TEST(SessionTest, SuspendedPortalKeepsItsSnapshot) {
  for (const char* query : {"SELECT id, padding FROM t", "SELECT id, padding FROM t WHERE k < 0 ORDER BY k DESC",
                            "SELECT id, padding FROM t WHERE id IN (1, 2, 3, 4)"}) {
    RunWithServer([query](TestServer& server) {
      SCOPED_TRACE(query);
      TestClient reader(server);
      TestClient writer(server);
      CreateNumberedTable(writer, 4, 1);
      EXPECT_EQ(reader.Query("BEGIN"), "BEGIN");
      const auto portal = reader.Bind(reader.Prepare(query));
      EXPECT_EQ(reader.Execute(*portal, 1), "1,x...");
      EXPECT_EQ(writer.Query("DELETE FROM t WHERE id IN (2, 3)"), "DELETE 2");
      EXPECT_EQ(reader.Execute(*portal, 1), "2,x...");
      EXPECT_EQ(reader.Query("UPDATE t SET padding = 'y'"), "UPDATE 2");
      EXPECT_EQ(reader.Execute(*portal, 1), "3,x...");
      EXPECT_EQ(reader.Query("DROP TABLE t"), "DROP TABLE");
      EXPECT_EQ(reader.Execute(*portal, 5), "4,x");
      EXPECT_EQ(reader.last_result.command_tag, "SELECT 1");
    });
  }
}

TEST(SessionTest, PortalsEndWithTheirSavepointOrTransaction) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 4);
    const auto select = client.Prepare("SELECT id FROM t");
    EXPECT_EQ(client.Query("BEGIN"), "BEGIN");
    const auto outer = client.Bind(select);
    EXPECT_EQ(client.Execute(*outer, 1), "1...");
    EXPECT_EQ(client.Query("SAVEPOINT s"), "SAVEPOINT");
    const auto inner = client.Bind(select);
    EXPECT_EQ(client.Execute(*inner, 2), "1;2...");
    EXPECT_EQ(client.Query("ROLLBACK TO s"), "ROLLBACK");
    EXPECT_FALSE(inner->IsOpen());
    EXPECT_EQ(client.Execute(*outer, 1), "2...");
    EXPECT_EQ(client.Query("COMMIT"), "COMMIT");
    EXPECT_EQ(client.Execute(*outer, 1), "34000");
  });
}

TEST(SessionTest, RowLimitDoesNotTruncateAWrite) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 3);
    EXPECT_EQ(client.Execute(*client.Bind(client.Prepare("DELETE FROM t RETURNING id")), 1), "1...");
    EXPECT_EQ(client.Query("SELECT count(*) FROM t"), "0");
  });
}

TEST(SessionTest, OnlyASuccessfulWriteInABlockIsBare) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 3);
    const auto is_bare = [&client](std::string_view query) {
      client.Query(query);
      return client.last_result.is_bare_write;
    };
    EXPECT_FALSE(is_bare("UPDATE t SET k = 0 WHERE id = 1"));
    EXPECT_TRUE(is_bare("BEGIN; UPDATE t SET k = 0 WHERE id = 1"));
    EXPECT_FALSE(is_bare("UPDATE t SET k = 0 WHERE id = 9"));
    EXPECT_FALSE(is_bare("UPDATE t SET k = 0 WHERE id = 1 RETURNING k"));
    EXPECT_FALSE(is_bare("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING"));
    EXPECT_FALSE(is_bare("COMMIT"));
  });
}

TEST(SessionTest, FailedCommitLeavesNoTransactionAndNoSetting) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 1);
    EXPECT_EQ(client.Query("BEGIN; SET lock_timeout = 5; DELETE FROM t"), "DELETE 1");
    server.storage.SetWritesRefused(true);
    EXPECT_EQ(client.Query("COMMIT"), "57P03");
    EXPECT_EQ(client.GetSession().GetTransactionStatus(), TransactionStatus::kIdle);
    EXPECT_EQ(client.Query("SELECT count(*), current_setting('lock_timeout') FROM t"), "1,0");
  });
}

TEST(SessionTest, TimeoutsEndWaits) {
  RunWithServer([](TestServer& server) {
    TestClient holder(server);
    TestClient waiter(server);
    CreateNumberedTable(holder, 1);
    EXPECT_EQ(holder.Query("BEGIN; DELETE FROM t"), "DELETE 1");
    EXPECT_EQ(waiter.Query("SET lock_timeout = '1s'; DELETE FROM t"), "55P03");
    EXPECT_EQ(waiter.Query("SET statement_timeout = '1s'; DELETE FROM t"), "57014");
    EXPECT_EQ(waiter.Query("SET statement_timeout = '1s'; SELECT pg_sleep(0.5); SELECT pg_sleep(0.75), 1"), ",1");
    EXPECT_EQ(waiter.Query("SELECT pg_sleep(1.1)"), "57014");
    EXPECT_EQ(waiter.Query("SELECT hexad_wait_for_lsn(9223372036854775807)"), "57014");
  });
}

TEST(SessionTest, UsersSeeWhoBlocksWhomAndCanSignalSessions) {
  RunWithServer([](TestServer& server) {
    bool is_terminated = false;
    TestClient holder(server, {.user = "admin", .terminate = [&is_terminated] { is_terminated = true; }});
    TestClient waiter(server);
    TestClient observer(server);
    CreateNumberedTable(holder, 1);
    const int pid =
        std::stoi(holder.Query("SET application_name = 'holder'; BEGIN; SELECT pg_backend_pid() FROM t FOR UPDATE"));
    std::string response;
    waiter.StartQuery("DELETE FROM t", response);
    EXPECT_EQ(
        observer.Query("SELECT pid, application_name, state, blocking_pid FROM pg_stat_activity"),
        fmt::format("{0},holder,idle in transaction,NULL;{1},,active,{0};{2},,active,NULL", pid, pid + 1, pid + 2));
    EXPECT_EQ(observer.Query(fmt::format(
                  "SELECT query, pg_cancel_backend(pid) FROM pg_stat_activity WHERE blocking_pid = {}", pid)),
              "DELETE FROM t,t");
    Sleep(100ms);
    EXPECT_EQ(response, "57014");
    EXPECT_EQ(waiter.Query("SELECT count(*) FROM t"), "1");
    EXPECT_FALSE(is_terminated);
    EXPECT_EQ(observer.Query(fmt::format("SELECT pg_terminate_backend({}), pg_terminate_backend({})", pid, pid + 98)),
              "t,f");
    EXPECT_TRUE(is_terminated);
  });
}

TEST(SessionTest, ReadOnlyUserCannotWriteOrAffectOthers) {
  RunWithServer([](TestServer& server) {
    TestClient admin(server);
    TestClient reader(server, {.user = "reader", .is_read_only_user = true});
    CreateNumberedTable(admin, 1);
    EXPECT_EQ(reader.Query("SET default_transaction_read_only = off; SELECT id FROM t"), "1");
    for (const char* query : {"DELETE FROM t", "INSERT INTO t VALUES (2)", "COPY t FROM STDIN", "DROP TABLE t",
                              "SELECT * FROM t FOR UPDATE", "COPY (SELECT * FROM t FOR UPDATE) TO STDOUT"}) {
      EXPECT_EQ(reader.Query(query), "25006") << query;
    }
    const std::string pid = admin.Query("SELECT pg_backend_pid()");
    for (const std::string& query : std::vector<std::string>{
             "BEGIN READ WRITE", "SET transaction_read_only = off", "RESET transaction_read_only",
             "SELECT pg_terminate_backend(" + pid + ")", "SELECT pg_cancel_backend(" + pid + ")"}) {
      EXPECT_EQ(reader.Query(query), "42501") << query;
    }
    EXPECT_EQ(reader.Query("SELECT query FROM pg_stat_activity WHERE pid = " + pid), "<insufficient privilege>");
  });
}

TEST(SessionTest, ReportedParametersFollowTheRole) {
  RunWithServer([](TestServer& server) {
    TestServer& replica = server.AddReplica();
    TestClient client(replica);
    EXPECT_EQ(client.Query("SELECT pg_is_in_recovery(), current_setting('transaction_read_only')"), "t,on");
    EXPECT_EQ(client.reported_parameters["in_hot_standby"], "on");
    EXPECT_EQ(client.Query("CREATE TABLE a (x int)"), "25006");
    client.reported_parameters.clear();
    replica.volume.Promote();
    Sleep(1s);
    EXPECT_EQ(client.Query("CREATE TABLE a (x int)"), "CREATE TABLE");
    const std::map<std::string, std::string> expected = {{"default_transaction_read_only", "off"},
                                                         {"in_hot_standby", "off"}};
    EXPECT_EQ(client.reported_parameters, expected);
  });
}

TEST(SessionTest, ReplicaWaitsForTheWritersCommit) {
  RunWithServer([](TestServer& server) {
    TestClient writer(server);
    CreateNumberedTable(writer, 1);
    TestServer& replica = server.AddReplica();
    TestClient reader(replica);
    replica.volume.SetReplicationPaused(true);
    EXPECT_EQ(writer.Query("INSERT INTO t VALUES (2)"), "INSERT 0 1");
    std::string response;
    reader.StartQuery(fmt::format("SELECT hexad_wait_for_lsn({}); SELECT count(*) FROM t",
                                  writer.Query("SELECT hexad_last_commit_lsn()")),
                      response);
    EXPECT_EQ(response, "");
    replica.volume.DeliverRedo();
    Sleep(100ms);
    EXPECT_EQ(response, "2");
  });
}

TEST(SessionTest, TheLastCommitLsnIsNeverTooLow) {
  RunWithServer([](TestServer& server) {
    TestClient writer(server);
    TestClient other(server);
    CreateNumberedTable(writer, 1);
    EXPECT_EQ(other.Query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t"), "1");
    EXPECT_EQ(writer.Query("INSERT INTO t VALUES (2)"), "INSERT 0 1");
    const std::string query =
        fmt::format("SELECT hexad_last_commit_lsn() >= {}", writer.GetSession().GetLastCommitLsn().GetValue());
    EXPECT_EQ(writer.Query(query), "t");
    Sleep(100ms);
    EXPECT_EQ(other.Query(query), "t");
    EXPECT_EQ(writer.Query("INSERT INTO t VALUES (3); " + query), "25001");
    EXPECT_EQ(TestClient(server.AddReplica()).Query(query), "55000");
  });
}

TEST(SessionTest, AWaitForACommitNeverLeavesAnOlderSnapshot) {
  RunWithServer([](TestServer& server) {
    TestClient writer(server);
    CreateNumberedTable(writer, 1);
    TestServer& replica = server.AddReplica();
    TestClient reader(replica);
    TestClient early_reader(replica);
    TestClient filtering_reader(replica);
    replica.volume.SetReplicationPaused(true);
    EXPECT_EQ(writer.Query("INSERT INTO t VALUES (2)"), "INSERT 0 1");
    const std::string wait = fmt::format("hexad_wait_for_lsn({})", writer.Query("SELECT hexad_last_commit_lsn()"));
    const std::string begin = "BEGIN ISOLATION LEVEL REPEATABLE READ";
    std::array<std::string, 3> responses;
    reader.StartQuery(fmt::format("{}; SELECT {}; SELECT count(*) FROM t", begin, wait), responses[0]);
    early_reader.StartQuery(fmt::format("{}; SELECT * FROM t; SELECT {}", begin, wait), responses[1]);
    filtering_reader.StartQuery("SELECT count(*) FROM t WHERE " + wait, responses[2]);
    replica.volume.DeliverRedo();
    Sleep(100ms);
    EXPECT_EQ(responses, (std::array<std::string, 3>{"2", "25001", "25001"}));
  });
}

TEST(SessionTest, NumericResultsMayExceed128Bits) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    EXPECT_EQ(client.Query("SELECT (100.00*(2.9/100)*(17.0/31))::numeric(18,2)"), "1.59");
    EXPECT_EQ(client.Query("SELECT 1234567890.5::numeric(28,18) * -2::numeric(28,18)"),
              "-2469135781.000000000000000000000000000000000000");
    client.Query("CREATE TABLE n (k int PRIMARY KEY, v numeric UNIQUE, w int DEFAULT 1)");
    EXPECT_EQ(client.Query("INSERT INTO n VALUES (1, 9e37), (2, 8e37), (3, -9e37), (4, -8e37)"), "INSERT 0 4");
    EXPECT_EQ(client.Query("SELECT sum(v) FROM n"), "0");
    EXPECT_EQ(client.Query("UPDATE n SET v = v * v * (k - 2.5) / 1e30"), "UPDATE 4");
    EXPECT_EQ(client.Query("SELECT k FROM n ORDER BY v + 0"), "1;2;3;4");
    EXPECT_EQ(client.Query("SELECT k, w FROM n WHERE v > -4e45 AND v < 5e45"), "2,1;3,1");
    EXPECT_EQ(client.Query("SELECT sum(w), min(v) FROM n"), "4,-1215" + std::string(43, '0') + ".0");
  });
}

TEST(SessionTest, ResetReturnsToStartupParameters) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    client.GetSession().SetStartupParameter("timezone", "Asia/Tokyo");
    client.GetSession().SetStartupParameter("options", R"(-c lock_timeout=2000 --application-name=a\ b)");
    EXPECT_EQ(client.Query("SET lock_timeout = 1; SET TimeZone = 'UTC'; SET application_name = 'c'"), "SET");
    EXPECT_EQ(client.Query("DISCARD ALL"), "DISCARD ALL");
    EXPECT_EQ(client.Query("SELECT current_setting('lock_timeout'), '2024-01-01 00:00Z'::timestamptz"),
              "2s,2024-01-01 09:00:00+09");
    EXPECT_EQ(client.reported_parameters["application_name"], "a b");
  });
}

TEST(SessionTest, AWriteByKeyDoesNotWaitForAnUncommittedInsertion) {
  RunWithServer([](TestServer& server) {
    TestClient inserter(server);
    TestClient client(server);
    CreateNumberedTable(inserter, 1);
    EXPECT_EQ(inserter.Query("BEGIN; INSERT INTO t VALUES (2, 0)"), "INSERT 0 1");
    client.Query("SET lock_timeout = '1s'");
    EXPECT_EQ(client.Query("UPDATE t SET k = 5 WHERE id IN (1, 2)"), "UPDATE 1");
    EXPECT_EQ(client.Query("DELETE FROM t WHERE id = 2"), "DELETE 0");
    EXPECT_EQ(inserter.Query("UPDATE t SET k = 7 WHERE id = 2; COMMIT"), "COMMIT");
    EXPECT_EQ(client.Query("DELETE FROM t WHERE id = 2 RETURNING k"), "7");
  });
}

}  // namespace
}  // namespace hexad::sql
