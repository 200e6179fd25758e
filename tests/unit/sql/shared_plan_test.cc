#include <gtest/gtest.h>

#include <map>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "unit/sql/sql_fixture.h"

namespace hexad::sql {
namespace {

std::map<std::string, int> probe_counts;

int CountSharedStatements() { return probe_counts["sql.plan_shared"]; }
int CountAddedPlans() { return probe_counts["sql.shared_plan_added"]; }

void RunAndCountProbes(const std::function<void(TestServer&)>& body) {
  RunWithServer([&](TestServer& server) {
    probe_counts.clear();
    probe_observer = [](const char* name) { ++probe_counts[name]; };
    body(server);
  });
}

// Executes `statement` and commits, unless a transaction block is open.
template <typename Statement>
std::string RunStatement(TestClient& client, const Statement& statement, std::vector<Value> parameters) {
  std::string response = client.Execute(*client.Bind(statement, std::move(parameters)));
  client.GetSession().CommitImplicitTransaction();
  return response;
}

std::string PrepareAndRun(TestClient& client, std::string_view text, std::vector<Value> parameters) {
  return RunStatement(client, client.Prepare(text), std::move(parameters));
}

TEST(SharedPlanTest, OnePlanActsOnEachSessionsOwnTransaction) {
  RunAndCountProbes([](TestServer& server) {
    TestClient first(server);
    TestClient second(server);
    CreateNumberedTable(first, 4);
    first.Query("CREATE INDEX ON t ((k + 1)) WHERE id > 0");
    first.Query("BEGIN");
    second.Query("BEGIN");
    for (const auto& [client, id] : {std::pair(&first, int64_t{1}), std::pair(&second, int64_t{2})}) {
      EXPECT_EQ(PrepareAndRun(*client, "UPDATE t SET k = 0 WHERE id = $1", {id}), "UPDATE 1");
      EXPECT_EQ(PrepareAndRun(*client, "DELETE FROM t WHERE id = $1 + 2", {id}), "DELETE 1");
      EXPECT_EQ(PrepareAndRun(*client, "INSERT INTO t VALUES ($1 + 4, 0)", {id}), "INSERT 0 1");
      EXPECT_EQ(PrepareAndRun(*client, "SELECT id FROM t WHERE k = $1", {int64_t{0}}),
                fmt::format("{};{}", id, id + 4));
    }
    EXPECT_EQ(CountSharedStatements(), 4);
    EXPECT_EQ(CountAddedPlans(), 1);
    first.Query("ROLLBACK");
    second.Query("COMMIT");
    EXPECT_EQ(first.Query("SELECT id, k FROM t"), "1,-1;2,0;3,-3;6,0");
  });
}

TEST(SharedPlanTest, PlanOutlivesTheSessionThatMadeIt) {
  RunAndCountProbes([](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 2);
    for (int64_t id = 1; id <= 2; ++id) {
      const auto temporary_client = std::make_unique<TestClient>(server);
      EXPECT_EQ(PrepareAndRun(*temporary_client, "SELECT k FROM t WHERE id = $1", {id}), std::to_string(-id));
    }
    EXPECT_EQ(CountSharedStatements(), 1);
  });
}

TEST(SharedPlanTest, SuspendedPortalsAndLockWaitsKeepTheirOwnPlans) {
  RunAndCountProbes([](TestServer& server) {
    TestClient first(server);
    TestClient second(server);
    CreateNumberedTable(first, 3);
    constexpr std::string_view kSelect = "SELECT id * $1 FROM t";
    auto first_portal = first.Bind(first.Prepare(kSelect), {int64_t{10}});
    EXPECT_EQ(first.Execute(*first_portal, 1), "10...");
    EXPECT_EQ(PrepareAndRun(second, kSelect, {int64_t{100}}), "100;200;300");
    // One for the second portal, and a spare one.
    EXPECT_EQ(CountAddedPlans(), 2);
    EXPECT_EQ(first.Execute(*first_portal), "20;30");
    first.GetSession().CommitImplicitTransaction();

    constexpr std::string_view kUpdate = "UPDATE t SET k = k * $2 WHERE id = $1";
    first.Query("BEGIN; UPDATE t SET k = 7 WHERE id = 1");
    std::string response;
    Spawn([&] { response = PrepareAndRun(second, kUpdate, {int64_t{1}, int64_t{2}}); });
    Sleep(100ms);
    EXPECT_EQ(response, "");
    EXPECT_EQ(PrepareAndRun(first, kUpdate, {int64_t{3}, int64_t{5}}), "UPDATE 1");
    first.Query("COMMIT");
    Sleep(100ms);
    EXPECT_EQ(response, "UPDATE 1");
    EXPECT_EQ(CountAddedPlans(), 4);
    EXPECT_EQ(first.Query("SELECT k FROM t"), "14;-2;-15");
  });
}

// The callers of a hint rely on it not to suspend.
TEST(SharedPlanTest, HintDoesNotWaitForTheCatalog) {
  const auto run_test = [](TestServer& server) {
    constexpr int kRowCount = 2000;
    TestClient client(server);
    TestClient other_client(server);
    CreateNumberedTable(other_client, 0);
    for (int id = 1; id <= kRowCount; ++id) {
      other_client.Query(fmt::format("INSERT INTO t VALUES ({}, 0, repeat('x', 3000))", id));
    }
    const auto statement = client.Prepare("UPDATE t SET k = 1 WHERE id = $1 AND current_schema() = 'public'");
    other_client.Query("CREATE TABLE u (id int)");
    // Evicts the catalog's leaf.
    for (int id = 1; id <= kRowCount; ++id) other_client.Query(fmt::format("SELECT padding FROM t WHERE id = {}", id));

    server.storage.SetReadsPaused(true);
    Session& session = client.GetSession();
    const std::vector<Value> parameters = {int64_t{1}};
    bool is_finished = false;
    Spawn([&] {
      session.GetSpeculativeReader().StartLookahead([&] { session.RequestReads(*statement, parameters); });
      is_finished = true;
    });
    Sleep(100ms);
    EXPECT_TRUE(is_finished);
    server.storage.SetReadsPaused(false);
    Sleep(100ms);
    EXPECT_EQ(RunStatement(client, statement, parameters), "UPDATE 1");
  };
  RunWithServer(run_test, {}, {.cache_bytes = size_t{1} << 20});
}

TEST(SharedPlanTest, LiteralsKeepTheTimeZoneInWhichTheyWerePrepared) {
  RunAndCountProbes([](TestServer& server) {
    TestClient first(server);
    TestClient second(server);
    CreateNumberedTable(first, 2);
    constexpr std::string_view kSelect =
        "SELECT '2024-01-01 00:00'::timestamptz = '2024-01-01 00:00+00' FROM t WHERE id >= $1";
    const auto statement = first.Prepare(kSelect);
    first.Query("SET TimeZone = 'Asia/Tokyo'");
    second.Query("SET TimeZone = 'Asia/Tokyo'");
    EXPECT_EQ(PrepareAndRun(second, kSelect, {int64_t{2}}), "f");
    // The second portal needs another plan.
    const auto portal = first.Bind(statement, {int64_t{1}}, /*is_named=*/true);
    EXPECT_EQ(first.Execute(*portal, 1), "t...");
    EXPECT_EQ(RunStatement(first, statement, {int64_t{2}}), "t");
    EXPECT_EQ(CountSharedStatements(), 0);
    EXPECT_EQ(CountAddedPlans(), 1);
  });
}

TEST(SharedPlanTest, NamesFollowEachSessionsSearchPathAndUser) {
  RunAndCountProbes([](TestServer& server) {
    TestClient first(server);
    TestClient second(server);
    TestClient other_user(server, {.user = "other", .database = "test"});
    first.Query(
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE SCHEMA other;"
        "CREATE TYPE public.color AS ENUM ('red', 'blue'); CREATE TYPE other.color AS ENUM ('blue', 'red')");
    constexpr std::string_view kSelect = "SELECT 'red'::color < 'blue' FROM public.t WHERE id = $1";
    EXPECT_EQ(PrepareAndRun(first, kSelect, {int64_t{1}}), "t");
    EXPECT_EQ(PrepareAndRun(other_user, kSelect, {int64_t{1}}), "f");
    const auto statement = second.Prepare(kSelect);
    EXPECT_EQ(CountSharedStatements(), 1);
    EXPECT_EQ(second.Query("CREATE ROLE other"), "CREATE ROLE");
    second.Query("GRANT SELECT ON t TO other; GRANT USAGE ON SCHEMA other TO other");
    EXPECT_EQ(PrepareAndRun(first, kSelect, {int64_t{1}}), "t");
    EXPECT_EQ(second.Query("SET ROLE other"), "SET");
    EXPECT_EQ(PrepareAndRun(second, kSelect, {int64_t{1}}), "f");
    second.Query("RESET ROLE");
    EXPECT_EQ(RunStatement(second, statement, {int64_t{1}}), "t");
    second.Query("SET search_path = other");
    EXPECT_EQ(RunStatement(second, statement, {int64_t{1}}), "f");
    EXPECT_EQ(PrepareAndRun(first, kSelect, {int64_t{1}}), "t");
  });
}

TEST(SharedPlanTest, SchemaChangesReachEverySessionOnlyOnceCommitted) {
  RunAndCountProbes([](TestServer& server) {
    TestClient first(server);
    TestClient second(server);
    first.Query(
        "CREATE TYPE color AS ENUM ('red'); CREATE TABLE t (id int PRIMARY KEY, k int DEFAULT 1);"
        "INSERT INTO t VALUES (0)");
    constexpr std::string_view kInsert = "INSERT INTO t VALUES ($1) RETURNING k";
    constexpr std::string_view kSelect = "SELECT 'red'::color::text FROM t WHERE id = $1";
    EXPECT_EQ(PrepareAndRun(first, kInsert, {int64_t{1}}), "1");
    EXPECT_EQ(PrepareAndRun(first, kSelect, {int64_t{0}}), "red");
    const auto insert = second.Prepare(kInsert);
    const auto select = second.Prepare(kSelect);
    second.GetSession().CommitImplicitTransaction();
    EXPECT_EQ(CountSharedStatements(), 2);

    first.Query("BEGIN; ALTER TABLE t ALTER k SET DEFAULT 2");
    EXPECT_EQ(PrepareAndRun(first, kInsert, {int64_t{2}}), "2");
    first.Query("ROLLBACK");
    EXPECT_EQ(RunStatement(second, insert, {int64_t{2}}), "1");
    first.Query("ALTER TABLE t ALTER k SET DEFAULT 3");
    EXPECT_EQ(RunStatement(second, insert, {int64_t{3}}), "3");
    first.Query("DROP TYPE color; CREATE TYPE color AS ENUM ('blue')");
    EXPECT_EQ(RunStatement(second, select, {int64_t{0}}), "22P02");
  });
}

TEST(SharedPlanTest, JoinFollowsItsSessionAndLocksEachTable) {
  RunAndCountProbes([](TestServer& server) {
    TestClient first(server);
    TestClient second(server);
    CreateNumberedTable(first, 2);
    first.Query("CREATE TABLE u (id int PRIMARY KEY, v int DEFAULT 5); INSERT INTO u VALUES (1), (2)");
    constexpr std::string_view kJoin = "SELECT k, v FROM t JOIN u USING (id) WHERE id >= $1 ORDER BY id";
    first.Query("BEGIN; UPDATE u SET v = 6");
    const auto portal = first.Bind(first.Prepare(kJoin), {int64_t{1}}, /*is_named=*/true);
    EXPECT_EQ(first.Execute(*portal, 1), "-1,6...");
    const auto statement = second.Prepare(kJoin);
    EXPECT_EQ(RunStatement(second, statement, {int64_t{2}}), "-2,5");
    EXPECT_EQ(first.Execute(*portal), "-2,6");
    first.Query("ROLLBACK");
    EXPECT_EQ(CountAddedPlans(), 1);

    second.Query("BEGIN");
    second.Prepare(kJoin);
    EXPECT_EQ(CountSharedStatements(), 2);
    std::string response;
    first.StartQuery("ALTER TABLE u DROP v; ALTER TABLE u ADD v int DEFAULT 7", response);
    EXPECT_EQ(response, "");
    second.Query("COMMIT");
    Sleep(100ms);
    EXPECT_EQ(response, "ALTER TABLE");
    EXPECT_EQ(RunStatement(second, statement, {int64_t{2}}), "-2,7");
  });
}

TEST(SharedPlanTest, QueryThatNamesATableTwiceGetsAnotherPlanAfterASchemaChange) {
  RunAndCountProbes([](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 2);
    const auto statement = client.Prepare("SELECT (SELECT k FROM t b WHERE b.id = a.id) FROM t a WHERE id >= $1");
    client.Query("COMMIT; CREATE TABLE u (id int)");
    client.Query("BEGIN");
    const auto portal = client.Bind(statement, {int64_t{1}}, /*is_named=*/true);
    EXPECT_EQ(client.Execute(*portal, 1), "-1...");
    EXPECT_EQ(RunStatement(client, statement, {int64_t{1}}), "-1;-2");
    EXPECT_EQ(CountAddedPlans(), 1);
  });
}

TEST(SharedPlanTest, StatementsOfOneQueryStringAreNotConfused) {
  RunAndCountProbes([](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 1);
    EXPECT_EQ(client.Query("SELECT '$1' FROM t; SELECT k FROM t"), "-1");
    client.Query("PREPARE by_id AS SELECT id FROM t WHERE id = $1; PREPARE by_k AS SELECT k FROM t WHERE k = $1");
    EXPECT_EQ(client.Query("EXECUTE by_k(-1)"), "-1");
  });
}

TEST(SharedPlanTest, StatementFollowsItsSessionToAnotherLoop) {
  RunAndCountProbes([](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 1);
    const auto statement = client.Prepare("SELECT k FROM t WHERE id = $1");
    EXPECT_EQ(RunStatement(client, statement, {int64_t{1}}), "-1");
    RunOnLoop(server.environment.CreateEventLoop("other"),
              [&] { EXPECT_EQ(RunStatement(client, statement, {int64_t{1}}), "-1"); });
    EXPECT_EQ(RunStatement(client, statement, {int64_t{1}}), "-1");
    EXPECT_EQ(CountAddedPlans(), 1);
  });
}

TEST(SharedPlanTest, UnusedGroupsAreRemovedAndUsedOnesKept) {
  RunAndCountProbes([](TestServer& server) {
    TestClient client(server);
    TestClient other_client(server);
    CreateNumberedTable(client, 2);
    const auto make_text = [](int number) { return fmt::format("SELECT {} FROM t WHERE id = $1", number); };
    const auto kept_statement = client.Prepare(make_text(0));
    for (int number = 1; probe_counts["sql.plan_groups_removed"] == 0; ++number) {
      ASSERT_LT(number, 10'000);
      Session& session = client.GetSession();
      session.Prepare("", session.Parse(make_text(number)).at(0), {});
    }
    EXPECT_EQ(PrepareAndRun(other_client, make_text(1), {int64_t{1}}), "1");
    EXPECT_EQ(CountSharedStatements(), 0);
    EXPECT_EQ(PrepareAndRun(other_client, make_text(0), {int64_t{1}}), "0");
    EXPECT_EQ(CountSharedStatements(), 1);
  });
}

}  // namespace
}  // namespace hexad::sql
