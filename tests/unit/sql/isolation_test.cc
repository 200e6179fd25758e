// Interleavings with PostgreSQL 15's results, or the 40001 that docs/sql.md permits.
#include <gtest/gtest.h>

#include "runtime/fiber.h"
#include "unit/sql/sql_fixture.h"

namespace hexad::sql {
namespace {

constexpr std::string_view kCreateTable = "CREATE TABLE e (id int PRIMARY KEY, reference int, amount int)";

struct Interleaving {
  std::string initial_rows;
  // Begins a transaction, for which `statement` waits.
  std::string blocker;
  std::string statement;
  // Commits in a third session during the wait.
  std::string concurrent_query;
};

// Returns the response to the statement, a bar, and the final rows.
std::string RunInterleaving(const Interleaving& interleaving) {
  std::string response;
  RunWithServer([&](TestServer& server) {
    TestClient other(server);
    TestClient blocker(server);
    TestClient waiter(server);
    other.Query(fmt::format("{}; INSERT INTO e VALUES {}", kCreateTable, interleaving.initial_rows));
    Sleep(100ms);
    blocker.Query("BEGIN; " + interleaving.blocker);
    response = "waiting";
    waiter.StartQuery(interleaving.statement, response);
    if (!interleaving.concurrent_query.empty()) other.Query(interleaving.concurrent_query);
    EXPECT_EQ(response, "waiting");
    EXPECT_EQ(blocker.Query("COMMIT"), "COMMIT");
    Sleep(1s);
    response += "|" + other.Query("SELECT id, amount FROM e");
  });
  return response;
}

TEST(ReadCommittedTest, AKeyListIgnoresRowsInsertedDuringAWait) {
  Interleaving interleaving{"(2, 2, 0)", "SELECT id FROM e WHERE id = 2 FOR UPDATE",
                            "DELETE FROM e WHERE id IN (1, 2, 3) RETURNING id",
                            "INSERT INTO e VALUES (1, 1, -100), (3, 3, 100)"};
  EXPECT_EQ(RunInterleaving(interleaving), "2|1,-100;3,100");
  interleaving.statement = "SELECT id FROM e WHERE id IN (1, 2, 3) ORDER BY id DESC FOR UPDATE";
  EXPECT_EQ(RunInterleaving(interleaving), "2|1,-100;2,0;3,100");
}

TEST(ReadCommittedTest, AKeyListIgnoresRowsThatBeginToMatchDuringAWait) {
  EXPECT_EQ(RunInterleaving({"(1, 0, -100), (2, 1, 0), (3, 0, 100)", "SELECT id FROM e WHERE id = 2 FOR UPDATE",
                             "UPDATE e SET amount = 7 WHERE id IN (1, 2, 3) AND reference = 1 RETURNING id",
                             "UPDATE e SET reference = 1 WHERE id IN (1, 3)"}),
            "2|1,-100;2,7;3,100");
}

TEST(ReadCommittedTest, AReinsertedKeyIsAnotherRow) {
  const std::string reinsertion = "DELETE FROM e; INSERT INTO e VALUES (1, 1, -100), (2, 2, 100)";
  EXPECT_EQ(RunInterleaving({"(1, 1, 0)", reinsertion, "DELETE FROM e"}), "DELETE 0|1,-100;2,100");
  EXPECT_EQ(RunInterleaving({"(1, 1, -100)", reinsertion + "; UPDATE e SET reference = 1", "UPDATE e SET amount = 0"}),
            "UPDATE 0|1,-100;2,100");
  EXPECT_EQ(RunInterleaving({"(1, 1, 0)", reinsertion, "SELECT id FROM e ORDER BY amount FOR UPDATE"}),
            "|1,-100;2,100");
}

TEST(ReadCommittedTest, AKeyReinsertedByALaterTransactionIsAnotherRow) {
  EXPECT_EQ(RunInterleaving({"(1, 1, 0), (2, 2, 5)", "UPDATE e SET amount = 1 WHERE id = 1", "DELETE FROM e",
                             "DELETE FROM e WHERE id = 2; COMMIT; INSERT INTO e VALUES (2, 2, 5), (3, 3, -5)"}),
            "DELETE 1|2,5;3,-5");
}

TEST(ReadCommittedTest, ADeletionThatWasRolledBackKeepsTheRow) {
  EXPECT_EQ(RunInterleaving({"(1, 1, 0)", "UPDATE e SET amount = 1; SAVEPOINT s; DELETE FROM e; ROLLBACK TO s",
                             "UPDATE e SET amount = amount + 10"}),
            "UPDATE 1|1,11");
}

TEST(ReadCommittedTest, AChangedPrimaryKeyFailsAScanInsteadOfSkippingTheRow) {
  EXPECT_EQ(RunInterleaving({"(1, 1, -100), (2, 2, 100)", "UPDATE e SET id = 9 WHERE id = 1", "DELETE FROM e"}),
            "40001|2,100;9,-100");
}

TEST(ReadCommittedTest, AnUpsertWaitsForAnotherKeyWithoutHoldingItsTarget) {
  RunWithServer([](TestServer& server) {
    TestClient inserter(server);
    TestClient upserter(server);
    inserter.Query(fmt::format("{}; CREATE UNIQUE INDEX ON e (reference)", kCreateTable));
    EXPECT_EQ(inserter.Query("BEGIN; INSERT INTO e VALUES (1, 0, 0)"), "INSERT 0 1");
    std::string response;
    upserter.StartQuery("INSERT INTO e VALUES (1, 7, 0) ON CONFLICT (reference) DO UPDATE SET amount = 5", response);
    EXPECT_EQ(response, "");
    EXPECT_EQ(inserter.Query("UPDATE e SET reference = 7; COMMIT"), "COMMIT");
    Sleep(100ms);
    EXPECT_EQ(response, "INSERT 0 1");
    EXPECT_EQ(inserter.Query("SELECT * FROM e"), "1,7,5");
  });
}

TEST(RepeatableReadTest, InsertingAKeyDeletedAfterTheSnapshotFails) {
  for (const std::string insertion : {"INSERT INTO e VALUES (1, 1, 0)", "UPDATE e SET id = 1 WHERE id = 2",
                                      "INSERT INTO e VALUES (1, 1, 0) ON CONFLICT DO NOTHING"}) {
    RunWithServer([&](TestServer& server) {
      TestClient other(server);
      TestClient client(server);
      client.Query(fmt::format("{}; INSERT INTO e VALUES (1, 1, -100), (2, 2, 100)", kCreateTable));
      EXPECT_EQ(client.Query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(amount) FROM e"), "0");
      EXPECT_EQ(other.Query("DELETE FROM e WHERE id = 1"), "DELETE 1");
      EXPECT_EQ(client.Query(insertion), "40001") << insertion;
    });
  }
}

TEST(RepeatableReadTest, AConflictInANewIndexRequiresAVisibleRow) {
  RunWithServer([](TestServer& server) {
    TestClient builder(server);
    TestClient client(server);
    builder.Query(fmt::format("{}; INSERT INTO e VALUES (1, 1, 0)", kCreateTable));
    EXPECT_EQ(builder.Query("BEGIN; INSERT INTO e VALUES (2, 2, 0); CREATE UNIQUE INDEX ON e (reference)"),
              "CREATE INDEX");
    Sleep(100ms);
    EXPECT_EQ(client.Query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM e"), "1");
    EXPECT_EQ(builder.Query("COMMIT"), "COMMIT");
    EXPECT_EQ(client.Query("INSERT INTO e VALUES (3, 1, 0) ON CONFLICT DO NOTHING"), "INSERT 0 0");
    EXPECT_EQ(client.Query("INSERT INTO e VALUES (3, 2, 0) ON CONFLICT DO NOTHING"), "40001");
  });
}

TEST(RepeatableReadTest, AConflictWithARowUpdatedAfterTheSnapshotFails) {
  RunWithServer([](TestServer& server) {
    TestClient other(server);
    TestClient client(server);
    client.Query(fmt::format("{}; CREATE UNIQUE INDEX ON e (reference); INSERT INTO e VALUES (1, 1, 0)", kCreateTable));
    EXPECT_EQ(client.Query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM e"), "1");
    EXPECT_EQ(other.Query("UPDATE e SET amount = 5"), "UPDATE 1");
    EXPECT_EQ(client.Query("INSERT INTO e VALUES (2, 1, 0) ON CONFLICT DO NOTHING"), "40001");
  });
}

TEST(NoWaitTest, FailsOnlyIfTheStatementThatExaminesTheRowKeepsIt) {
  RunWithServer([](TestServer& server) {
    TestClient examiner(server);
    TestClient client(server);
    CreateNumberedTable(client, 1);
    const std::string lock_query = "SELECT id FROM t WHERE id = 1 FOR UPDATE NOWAIT";
    for (const bool is_match : {false, true}) {
      std::string response;
      examiner.StartQuery(
          fmt::format("BEGIN; UPDATE t SET k = 5 WHERE id = 1 AND pg_sleep(0.5) {} ''", is_match ? "=" : "<>"),
          response);
      ASSERT_EQ(response, "");
      EXPECT_EQ(client.Query(lock_query), is_match ? "55P03" : "1");
      Sleep(1s);
      EXPECT_EQ(response, is_match ? "UPDATE 1" : "UPDATE 0");
    }
    const TimePoint start_time = GetTime();
    EXPECT_EQ(client.Query(lock_query), "55P03");
    EXPECT_LT(GetTime() - start_time, 10ms);
  });
}

}  // namespace
}  // namespace hexad::sql
