#include <gtest/gtest.h>

#include "absl/strings/str_join.h"
#include "sql/parser/parser.h"
#include "unit/sql/sql_fixture.h"

namespace hexad::sql {
namespace {

constexpr DatabaseOptions kOptions{.work_memory_bytes = size_t{8} << 20, .total_work_memory_bytes = size_t{12} << 20};
constexpr size_t kMaxAttemptCount = 100;

std::string MakeLargeQuery() {
  return fmt::format("SELECT 1 IN ({}), '2024-01-01'::timestamptz",
                     absl::StrJoin(std::vector<std::string>(5000, "1"), ","));
}

// Calls `attempt` with increasing numbers. Returns how many calls precede the first one that throws 53200.
size_t CountSuccessfulAttempts(const std::function<void(size_t)>& attempt) {
  for (size_t index = 0; index < kMaxAttemptCount; ++index) {
    try {
      attempt(index);
    } catch (const Error& error) {
      EXPECT_STREQ(error.sql_state, "53200");
      return index;
    }
  }
  return kMaxAttemptCount;
}

size_t PrepareUntilRefused(TestClient& client) {
  Session& session = client.GetSession();
  const size_t statement_count = CountSuccessfulAttempts(
      [&](size_t index) { session.Prepare(std::to_string(index), session.Parse(MakeLargeQuery()).at(0), {}); });
  session.AbortStatement();
  return statement_count;
}

TEST(RetainedMemoryTest, NamedStatementsAreLimitedInEachSessionAndTogether) {
  const auto run_statements = [](TestServer& server) {
    TestClient first(server);
    TestClient second(server);
    TestClient third(server);
    const size_t first_count = PrepareUntilRefused(first);
    EXPECT_LT(first_count, kMaxAttemptCount);
    EXPECT_LT(PrepareUntilRefused(second), first_count);
    EXPECT_GT(PrepareUntilRefused(third), 0);
    EXPECT_EQ(third.Query("DEALLOCATE ALL"), "DEALLOCATE ALL");
    EXPECT_EQ(first.Query("DEALLOCATE ALL"), "DEALLOCATE ALL");
    EXPECT_EQ(PrepareUntilRefused(third), first_count);
  };
  RunWithServer(run_statements, kOptions);
}

TEST(RetainedMemoryTest, ParametersOfNamedPortalsAreLimitedUntilTheyAreExecuted) {
  const auto run_statements = [](TestServer& server) {
    TestClient client(server);
    Session& session = client.GetSession();
    const auto statement = client.Prepare("SELECT 1 WHERE $1 = ''");
    for (const bool executes : {false, true}) {
      std::vector<std::unique_ptr<Portal>> portals;
      const size_t portal_count = CountSuccessfulAttempts([&](size_t) {
        Portal& portal = *portals.emplace_back(session.CreatePortal("portal"));
        session.Bind(portal, statement);
        portal.GetParameters()[0] = std::string(1'000'000, 'x');
        session.OpenPortal(portal);
        if (executes) session.Execute(portal, 0);
      });
      EXPECT_EQ(portal_count, executes ? kMaxAttemptCount : 12);
      session.AbortStatement();
    }
  };
  RunWithServer(run_statements, kOptions);
}

TEST(RetainedMemoryTest, SettingsThatSavepointsKeepAreLimitedUntilTheyAreReleased) {
  const auto run_statements = [](TestServer& server) {
    TestClient client(server);
    const auto set_search_path = [&](size_t byte_count) {
      return client.Query(fmt::format("SET search_path = public, '{}'", std::string(byte_count, 'x')));
    };
    const auto count_savepoints = [&](const std::string& query) {
      size_t count = 0;
      while (count < kMaxAttemptCount && client.Query(query) == "SAVEPOINT") ++count;
      return count;
    };
    EXPECT_EQ(set_search_path(2'000'000), "54000");
    EXPECT_EQ(set_search_path(1'000'000), "SET");
    for (const char* release : {"ROLLBACK; BEGIN", "ROLLBACK TO first; RELEASE first", "ROLLBACK"}) {
      client.Query("BEGIN; SAVEPOINT first");
      EXPECT_EQ(count_savepoints("SAVEPOINT s"), kMaxAttemptCount);
      EXPECT_EQ(count_savepoints("SET lock_timeout = 1; SAVEPOINT s"), 11);
      client.Query(release);
    }
  };
  RunWithServer(run_statements, kOptions);
}

TEST(RetainedMemoryTest, PortalsAreNotChargedForResultsThatHaveShrunk) {
  const auto run_statements = [](TestServer& server) {
    constexpr int64_t kRowCount = 200;
    TestClient client(server);
    Session& session = client.GetSession();
    client.Query("CREATE TABLE t (id int PRIMARY KEY, payload bytea)");
    const auto insert = client.Prepare("INSERT INTO t VALUES ($1, $2)");
    for (int64_t id = 0; id < kRowCount; ++id) {
      client.Execute(*client.Bind(insert, {id, std::string(id % 2 == 0 ? 100'000 : 200, 'x')}));
    }
    session.CommitImplicitTransaction();
    // Two portals share a plan, and are one row apart.
    for (const size_t portal_count : {1, 2}) {
      const auto select = client.Prepare("SELECT payload::text = '' FROM t");
      std::vector<std::unique_ptr<Portal>> portals;
      while (portals.size() < portal_count) portals.push_back(client.Bind(select, {}, /*is_named=*/true));
      ASSERT_EQ(client.Execute(*portals.front(), 1), "f...");
      for (int64_t id = 1; id < kRowCount; ++id) {
        for (const auto& portal : portals) ASSERT_EQ(client.Execute(*portal, 1), "f...") << id;
      }
      session.CommitImplicitTransaction();
    }
  };
  RunWithServer(run_statements, kOptions);
}

TEST(RetainedMemoryTest, SuspendedPortalsAreChargedForStoredRowsThatTheyDoNotReturn) {
  const auto run_statements = [](TestServer& server) {
    TestClient client(server);
    Session& session = client.GetSession();
    client.Query("CREATE TABLE t (id int PRIMARY KEY, k int UNIQUE, body text)");
    const auto insert = client.Prepare("INSERT INTO t VALUES ($1, $1, $2)");
    for (int64_t id = 0; id < 2; ++id) client.Execute(*client.Bind(insert, {id, std::string(1'000'000, 'x')}));
    session.CommitImplicitTransaction();
    for (const char* clause : {"", "WHERE body > ''", "FOR UPDATE", "WHERE k = 0 AND body > ''"}) {
      const auto select = client.Prepare(fmt::format("SELECT id FROM t {}", clause));
      std::vector<std::unique_ptr<Portal>> portals;
      std::string response = "0...";
      while (response == "0..." && portals.size() <= 12) {
        response = client.Execute(*portals.emplace_back(client.Bind(select, {}, /*is_named=*/true)), 1);
      }
      EXPECT_EQ(response, "53200") << clause;
      EXPECT_GT(portals.size(), 3) << clause;
      session.AbortStatement();
    }
  };
  RunWithServer(run_statements, kOptions);
}

TEST(RetainedMemoryTest, NamedWritesAreChargedForChecksAndDefaults) {
  const std::string literal = fmt::format("'{}'", std::string(500'000, 'x'));
  for (const std::string& constraint : {"DEFAULT " + literal, fmt::format("CHECK (body <> {})", literal)}) {
    for (const bool is_added_after_parse : {false, true}) {
      const auto run_statements = [&](TestServer& server) {
        TestClient client(server);
        Session& session = client.GetSession();
        const auto create_table = [&](std::string_view clause) {
          ASSERT_EQ(client.Query(fmt::format("DROP TABLE IF EXISTS t; CREATE TABLE t (id int, body text {})", clause)),
                    "CREATE TABLE");
        };
        const auto prepare_insert = [&](size_t index) {
          session.Prepare(std::to_string(index), session.Parse("INSERT INTO t (id) VALUES (1)").at(0), {});
        };
        const auto execute_insert = [&](size_t index) {
          session.Execute(*client.Bind(session.FindStatement(std::to_string(index))), 0);
        };
        if (is_added_after_parse) {
          create_table("");
          ASSERT_EQ(CountSuccessfulAttempts(prepare_insert), kMaxAttemptCount);
          session.CommitImplicitTransaction();
        }
        create_table(constraint);
        const size_t statement_count =
            is_added_after_parse ? CountSuccessfulAttempts(execute_insert) : CountSuccessfulAttempts(prepare_insert);
        EXPECT_GE(statement_count, 20);
        EXPECT_LE(statement_count, 25);
        session.AbortStatement();
      };
      RunWithServer(run_statements, kOptions);
    }
  }
}

TEST(RetainedMemoryTest, SessionAtItsLimitCanEndItsTransactionWithNamedStatementAndPortal) {
  const auto run_statements = [](TestServer& server) {
    TestClient client(server);
    Session& session = client.GetSession();
    size_t name_index = 0;
    const auto prepare_named = [&](const std::string& query) {
      return session.Prepare(fmt::format("name{}", name_index++), session.Parse(query).at(0), {});
    };
    ASSERT_EQ(client.Query("BEGIN"), "BEGIN");
    for (const size_t padding_bytes : {1'000'000, 20'000, 0}) {
      const std::string query = "SET lock_timeout = 0" + std::string(padding_bytes, ' ');
      ASSERT_LT(CountSuccessfulAttempts([&](size_t) { prepare_named(query); }), kMaxAttemptCount);
    }
    session.AbortStatement();
    // Larger than the statements that were refused last.
    const std::string rollback_query = "ROLLBACK" + std::string(500, ' ');
    for (const auto& statement : {prepare_named(rollback_query), client.Prepare(rollback_query)}) {
      const std::unique_ptr<Portal> portal = client.Bind(statement, {}, /*is_named=*/true);
      session.OpenPortal(*portal);
      EXPECT_EQ(client.Execute(*portal), "ROLLBACK");
      EXPECT_EQ(client.Query("BEGIN"), "BEGIN");
    }
    EXPECT_LT(CountSuccessfulAttempts([&](size_t) { prepare_named(rollback_query); }), kMaxAttemptCount);
    session.AbortStatement();
  };
  RunWithServer(run_statements, kOptions);
}

TEST(RetainedMemoryTest, IdleSessionKeepsOnlyTheTextOfALargeUnnamedStatement) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    Session& session = client.GetSession();
    std::shared_ptr<const ParsedStatement> syntax = session.Parse(MakeLargeQuery()).at(0);
    const std::weak_ptr<const ParsedStatement> weak_syntax = syntax;
    const auto statement = session.Prepare("", std::move(syntax), {});
    session.CommitImplicitTransaction();
    EXPECT_TRUE(weak_syntax.expired());
    EXPECT_EQ(client.Query("SET TimeZone = 'Asia/Tokyo'"), "SET");
    for (int round = 0; round < 2; ++round) {
      EXPECT_EQ(client.Execute(*client.Bind(statement)), "t,2024-01-01 09:00:00+09");
      session.CommitImplicitTransaction();
    }
  });
}

TEST(RetainedMemoryTest, StatementsWithLargeBuffersKeepWorking) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 3);
    const auto update = client.Prepare("UPDATE t SET k = k + 1, padding = $1 || 'y' RETURNING k");
    const auto select = client.Prepare("SELECT id, $1 || 'a' = $1 || 'b', $1 || 'c' || 'd' || 'e' = '' FROM t");
    const std::string large_value(1'000'000, 'x');
    EXPECT_EQ(client.Query("BEGIN"), "BEGIN");
    const auto portal = client.Bind(select, {large_value});
    for (int round = 0; round < 3; ++round) {
      EXPECT_EQ(client.Execute(*portal, 1), fmt::format("{},f,f...", round + 1));
      EXPECT_EQ(client.Execute(*client.Bind(update, {large_value})),
                fmt::format("{};{};{}", round, round - 1, round - 2));
      EXPECT_EQ(client.Execute(*client.Bind(select, {large_value})), "1,f,f;2,f,f;3,f,f");
    }
  });
}

}  // namespace
}  // namespace hexad::sql
