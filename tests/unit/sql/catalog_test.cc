#include <gtest/gtest.h>

#include "runtime/fiber.h"
#include "sql/catalog.pb.h"
#include "unit/sql/sql_fixture.h"

namespace hexad::sql {
namespace {

TEST(CatalogTest, StatementsDecodeOnlyTheirOwnTable) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 1);
    // Decoding this entry fails.
    const std::unique_ptr<engine::Transaction> transaction = server.engine->CreateTransaction(1000);
    transaction->Begin();
    transaction->Put(engine::kCatalogTree, "malformed", "\xff\xff");
    transaction->Commit();

    EXPECT_EQ(client.Query("SELECT * FROM malformed"), "XX001");
    EXPECT_EQ(client.Query("CREATE TABLE a (id int PRIMARY KEY, b int UNIQUE); INSERT INTO a VALUES (1)"),
              "INSERT 0 1");
    EXPECT_EQ(client.Query("TRUNCATE a; DROP TABLE a; SELECT id FROM t"), "1");
    Sleep(100ms);
    EXPECT_EQ(TestClient(server.AddReplica()).Query("SELECT id FROM t"), "1");
  });
}

TEST(CatalogTest, OnlyAChangeOfItsOwnTableMakesAStatementReadItsLiteralsAgain) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 1);
    const auto statement = client.Prepare("SELECT '2024-01-01'::timestamptz FROM t");
    client.Query("SET TimeZone = 'Asia/Tokyo'");
    EXPECT_EQ(TestClient(server).Query("CREATE TABLE other (id int)"), "CREATE TABLE");
    EXPECT_EQ(client.Execute(*client.Bind(statement)), "2024-01-01 09:00:00+09");
    EXPECT_EQ(client.Query("CREATE INDEX ON t (padding)"), "CREATE INDEX");
    EXPECT_EQ(client.Execute(*client.Bind(statement)), "2024-01-01 00:00:00+09");
  });
}

TEST(CatalogTest, StatementThatNamesATypeKeepsItsLiteralsAfterAnUnrelatedChange) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 1);
    client.Query("CREATE TYPE mood AS ENUM ('sad')");
    const std::array statements = {client.Prepare("SELECT '2024-01-01'::timestamptz, 'sad'::mood FROM t"),
                                   client.Prepare("SELECT '2024-01-01'::timestamptz, 'sad'::mood FROM t, t u")};
    client.Query("SET TimeZone = 'Asia/Tokyo'");
    for (const auto& [change, expected] : {std::pair("CREATE TABLE a (id int)", "2024-01-01 09:00:00+09,sad"),
                                           std::pair("CREATE TABLE b (id int)", "2024-01-01 09:00:00+09,sad"),
                                           std::pair("CREATE INDEX ON t (padding)", "2024-01-01 00:00:00+09,sad")}) {
      client.Query(change);
      for (const auto& statement : statements) EXPECT_EQ(client.Execute(*client.Bind(statement)), expected) << change;
    }
  });
}

TEST(CatalogTest, RepeatableReadListsItsSnapshotWithItsOwnChanges) {
  struct Schedule {
    std::string_view concurrent_change;
    std::string_view own_change;
    std::string_view expected;
  };
  constexpr auto kSchedules = std::to_array<Schedule>({
      {"CREATE TABLE c (id int); DROP TABLE b", "CREATE TABLE d (id int REFERENCES a, m mood)", "a;b;d"},
      {"ALTER TABLE b RENAME TO c", "ALTER TABLE a RENAME TO d", "b;d"},
      {"CREATE TABLE c (m mood)", "DROP TABLE a; CREATE TABLE d (m mood)", "b;d"},
      {"ALTER TABLE a ADD note text; DROP TABLE b", "SAVEPOINT s; DROP TABLE a; ROLLBACK TO s", "a;b"},
      {"CREATE TABLE c (id int PRIMARY KEY)", "CREATE TABLE d (id int REFERENCES c)", "40001"},
      {"ALTER TABLE b RENAME TO c", "ALTER TABLE c ADD note text", "40001"},
      {"DROP TABLE b", "DROP TYPE mood", "40001"},
      {"DROP TABLE b", "CREATE TABLE b (id int)", "40001"},
      {"CREATE SCHEMA other", "CREATE SEQUENCE other.numbers", "40001"},
      {"ALTER TABLE b ADD note text", "CREATE VIEW v AS SELECT note FROM b", "40001"},
  });
  for (const Schedule& schedule : kSchedules) {
    SCOPED_TRACE(fmt::format("{} / {}", schedule.concurrent_change, schedule.own_change));
    RunWithServer([&](TestServer& server) {
      TestClient migrator(server);
      TestClient client(server);
      migrator.Query("CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (m mood)");
      Sleep(100ms);
      client.Query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      ASSERT_EQ(migrator.Query(fmt::format("{}; SELECT 1", schedule.concurrent_change)), "1");
      Sleep(100ms);
      ASSERT_EQ(client.Query(fmt::format("{}; SELECT 1", schedule.own_change)), "1") << client.last_error_message;
      EXPECT_EQ(
          client.Query("SELECT oid::regclass::text FROM pg_class WHERE relkind = 'r' AND oid >= 16384 ORDER BY 1"),
          schedule.expected);
    });
  }
}

// Rewrites the index expressions and checks of the empty table t as format version 3 stored them.
void StoreAsFormatVersion3(TestServer& server) {
  const std::unique_ptr<engine::Transaction> transaction = server.engine->CreateTransaction(1000);
  transaction->Begin();
  std::string bytes;
  ASSERT_TRUE(transaction->LockAndGet(engine::kCatalogTree, "t", bytes));
  stored::Entry entry;
  ASSERT_TRUE(entry.ParseFromString(bytes));
  entry.set_format_version(3);
  for (stored::Index& index : *entry.mutable_table()->mutable_indexes()) {
    stored::ExpressionNode& root = *index.mutable_expressions(0)->mutable_nodes(0);
    root.set_detail(root.function_name().empty() ? static_cast<int32_t>(CastContext::kExplicit) : 0);
  }
  for (auto& check : *entry.mutable_table()->mutable_checks()) check.mutable_condition(0)->clear_detail();
  transaction->Put(engine::kCatalogTree, "t", entry.SerializeAsString());
  transaction->Commit();
}

TEST(CatalogTest, StoredRegularExpressionsKeepTheRulesOfTheirRelease) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    const std::string number = "substring(code from '^(?:INV|INV-)(.*)$')";
    const std::string suffix = "substring(code from '([0-9]+)$')";
    ASSERT_EQ(
        client.Query(fmt::format(R"(CREATE TABLE t (id int PRIMARY KEY, code text CHECK (code ~ '^[\w-.]{{1,500}}$'));
        CREATE UNIQUE INDEX by_number ON t (({})); CREATE UNIQUE INDEX ON t (({})))",
                                 number, suffix)),
        "CREATE INDEX");
    EXPECT_EQ(client.Query("INSERT INTO t VALUES (1, 'INV-100')"), "2201B");
    StoreAsFormatVersion3(server);
    EXPECT_EQ(client.Query("INSERT INTO t VALUES (1, 'INV-1a1')"), "INSERT 0 1");
    // This stores the entry again.
    EXPECT_EQ(client.Query("ALTER TABLE t ADD note text"), "ALTER TABLE");
    EXPECT_EQ(client.Query("INSERT INTO t VALUES (2, 'a b')"), "23514");
    EXPECT_EQ(client.Query("INSERT INTO t VALUES (2, 'INV-a'), (3, 'INVa')"), "INSERT 0 2");
    EXPECT_EQ(client.Query("INSERT INTO t VALUES (4, 'INV-a')"), "23505");
    EXPECT_EQ(client.Query(fmt::format("SELECT id FROM t WHERE {} = 'a' ORDER BY 1", number)), "2;3");
    EXPECT_EQ(client.Query(fmt::format("INSERT INTO t VALUES (4, 'b1') ON CONFLICT (({})) DO NOTHING", suffix)),
              "INSERT 0 0");
    EXPECT_EQ(client.Query(fmt::format("CREATE UNIQUE INDEX ON t (({}))", number)), "23505");
    // This binds the expressions again.
    EXPECT_EQ(client.Query("ALTER TABLE t ALTER code TYPE varchar(99)"), "ALTER TABLE");
    EXPECT_EQ(client.Query("UPDATE t SET note = 'a'"), "UPDATE 3");
    EXPECT_EQ(client.Query("INSERT INTO t VALUES (4, 'a b')"), "23514");
  });
}

TEST(CatalogTest, StoredTimeZoneOffsetsKeepTheSignOfTheirRelease) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    ASSERT_EQ(client.Query(R"(CREATE TABLE t (zone text, instant timestamptz);
        CREATE UNIQUE INDEX ON t (timezone(zone, instant)))"),
              "CREATE INDEX");
    StoreAsFormatVersion3(server);
    EXPECT_EQ(client.Query("INSERT INTO t VALUES (' 5', '2024-01-01 12:00Z')"), "INSERT 0 1");
    EXPECT_EQ(client.Query("INSERT INTO t VALUES ('UTC', '2024-01-01 17:00Z')"), "23505");
    EXPECT_EQ(client.Query("SELECT count(*) FROM t WHERE timezone(zone, instant) = '2024-01-01 07:00'"), "1");
  });
}

TEST(CatalogTest, StoredCastsToTimeKeepTheEndOfDayOfTheirRelease) {
  // A column's type, a cast's type, and the format of a value.
  constexpr auto kCasts = std::to_array<std::array<std::string_view, 3>>({
      {"text", "time", "{}"},
      {"varchar(60)", "time(3)", "{}"},
      {"char(60)", "time", "{}"},
      {"text", "time[]", "{{{},NULL}}"},
      {"text[]", "time[]", "{{{},NULL}}"},
  });
  for (const auto& cast : kCasts) {
    SCOPED_TRACE(fmt::format("{} to {}", cast[0], cast[1]));
    RunWithServer([&](TestServer& server) {
      TestClient client(server);
      const auto format_value = [&](std::string_view time) { return fmt::format(fmt::runtime(cast[2]), time); };
      const auto insert_time = [&](std::string_view time) {
        return client.Query(fmt::format("INSERT INTO t VALUES ('{}')", format_value(time)));
      };
      ASSERT_EQ(
          client.Query(fmt::format("CREATE TABLE t (deadline {}); CREATE UNIQUE INDEX by_time ON t ((deadline::{}))",
                                   cast[0], cast[1])),
          "CREATE INDEX");
      EXPECT_EQ(insert_time("2024-01-01 24:00"), "INSERT 0 1");
      EXPECT_EQ(insert_time("00:00"), "INSERT 0 1");
      EXPECT_EQ(client.Query("DELETE FROM t"), "DELETE 2");
      const std::string definition = client.Query("SELECT pg_get_indexdef('by_time'::regclass)");
      StoreAsFormatVersion3(server);
      EXPECT_EQ(client.Query("SELECT pg_get_indexdef('by_time'::regclass)"), definition);
      EXPECT_EQ(insert_time("2024-01-01 23:59:59.9999999"), "INSERT 0 1");
      EXPECT_EQ(insert_time("00:00"), "23505");
      EXPECT_EQ(
          client.Query(fmt::format("SELECT count(*) FROM t WHERE deadline::{} = '{}'", cast[1], format_value("24:00"))),
          "1");
      // These store the entry again, and bind the expression again.
      EXPECT_EQ(client.Query("ALTER TABLE t ADD note text"), "ALTER TABLE");
      EXPECT_EQ(client.Query(fmt::format("ALTER TABLE t ALTER deadline TYPE {}",
                                         cast[0] == "text[]" ? "varchar[]" : "varchar(99)")),
                "ALTER TABLE");
      EXPECT_EQ(insert_time("00:00"), "23505");
      EXPECT_EQ(insert_time("24:00"), "INSERT 0 1");
    });
  }
}

TEST(CatalogTest, ViewOfFormatVersion3KeepsSyntaxThatPostgresRejects) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    // The first pattern is invalid. The second is valid, and has PostgreSQL's capture groups.
    const std::string query = R"( SELECT COALESCE(unnest(ARRAY[1, NULL]), 0), 'a-b' ~ '^[\w-.]+$' AS is_word,
        substring('INV-1' from '^(?:INV|INV-)(.*)$'), CASE WHEN true THEN unnest(ARRAY[3, 4]) END AS number
        FROM (VALUES ('^[\w-.]+$', '^(?:INV|INV-)(.*)$')) AS rules (invalid, valid)
        WHERE 'a-b' ~ invalid AND 'a b' !~* (SELECT invalid) AND 'a-b' ~ ANY (ARRAY['^[\w-.]+$']) AND
          regexp_replace('a-b', invalid || '', 'c') = 'c' AND substring('INV-1' from valid) = '1')";
    ASSERT_EQ(client.Query("CREATE VIEW v AS SELECT 1 AS a, true AS b, 'a' AS c, 1 AS d"), "CREATE VIEW");
    const std::unique_ptr<engine::Transaction> transaction = server.engine->CreateTransaction(1000);
    transaction->Begin();
    std::string bytes;
    ASSERT_TRUE(transaction->LockAndGet(engine::kCatalogTree, "v", bytes));
    stored::Entry entry;
    ASSERT_TRUE(entry.ParseFromString(bytes));
    entry.set_format_version(3);
    entry.mutable_view()->clear_has_postgres_syntax();
    entry.mutable_view()->set_final_text(query);
    transaction->Put(engine::kCatalogTree, "v", entry.SerializeAsString());
    transaction->Commit();

    EXPECT_EQ(client.Query("ALTER VIEW v RENAME TO old; CREATE VIEW v AS SELECT * FROM old"), "CREATE VIEW");
    EXPECT_EQ(client.Query("SELECT concat_ws(' ', a, b, c, d) FROM v"), "1 t 1 3;0 t 1 4");
    EXPECT_EQ(client.Query("SELECT COALESCE(unnest(ARRAY[a]), 0) FROM old"), "0A000");
    EXPECT_EQ(client.Query(R"(SELECT c ~ '^[\w-.]+$' FROM old)"), "2201B");
    EXPECT_EQ(client.Query(R"(SELECT c ~ (SELECT '^[\w-.]+$') FROM old)"), "2201B");
  });
}

TEST(CatalogTest, TruncateWithPendingChecksLeavesNoOrphan) {
  constexpr auto kTransactions = std::to_array<std::pair<std::string_view, std::string_view>>({
      {"INSERT INTO child VALUES (2); TRUNCATE child", "COMMIT"},
      {"DELETE FROM parent; TRUNCATE child", "COMMIT"},
      {"INSERT INTO child VALUES (2); TRUNCATE child; INSERT INTO child VALUES (2)", "23503"},
      {"INSERT INTO child VALUES (2); SAVEPOINT s; TRUNCATE child; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s",
       "23503"},
      {"DELETE FROM parent; SAVEPOINT s; TRUNCATE parent CASCADE; ROLLBACK TO s", "23503"},
      {"INSERT INTO child VALUES (1); TRUNCATE parent CASCADE; INSERT INTO child VALUES (1)", "23503"},
  });
  for (const auto& transaction : kTransactions) {
    SCOPED_TRACE(transaction.first);
    RunWithServer([&](TestServer& server) {
      TestClient client(server);
      client.Query(
          R"(CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent INITIALLY DEFERRED);
          INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1))");
      ASSERT_EQ(client.Query(fmt::format("BEGIN; {}; SELECT 1", transaction.first)), "1");
      EXPECT_EQ(client.Query("COMMIT"), transaction.second);
      EXPECT_EQ(client.Query("SELECT count(*) FROM child WHERE id NOT IN (SELECT id FROM parent)"), "0");
    });
  }
}

TEST(CatalogTest, GeneratedIndexNameNumbersARepeatedColumn) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    client.Query("CREATE TABLE t (a int, a1 int); CREATE INDEX ON t (a, a); CREATE INDEX ON t (a1, a, a, a1)");
    EXPECT_EQ(client.Query("DROP INDEX t_a_a1_idx"), "DROP INDEX");
    EXPECT_EQ(client.Query("DROP INDEX t_a1_a_a2_a11_idx"), "DROP INDEX");
  });
}

TEST(CatalogTest, SessionsFollowChangesToMoreTablesThanTheyCache) {
  RunWithServer([](TestServer& server) {
    constexpr int kTableCount = 1100;
    TestClient owner(server);
    TestClient reader(server);
    std::vector<StatementPointer> statements;
    for (int index = 0; index < kTableCount; ++index) {
      EXPECT_EQ(reader.Query(fmt::format("SELECT * FROM t{}", index)), "42P01");
      owner.Query(fmt::format("CREATE TABLE t{0} (id int PRIMARY KEY); INSERT INTO t{0} VALUES (-1)", index));
      statements.push_back(reader.Prepare(fmt::format("SELECT id FROM t{}", index)));
    }
    for (int index = 0; index < kTableCount; ++index) {
      owner.Query(fmt::format("TRUNCATE t{0}; INSERT INTO t{0} VALUES ({0})", index));
    }
    Sleep(100ms);
    for (int index = 0; index < 2 * kTableCount; ++index) {
      EXPECT_EQ(reader.Execute(*reader.Bind(statements[index % kTableCount])), std::to_string(index % kTableCount));
    }
    EXPECT_EQ(reader.Query("SELECT count(*) FROM pg_tables"), "1100");
    EXPECT_EQ(reader.Query("SELECT * FROM t0_pkey"), "42809");
  });
}

}  // namespace
}  // namespace hexad::sql
