// Schema changes between the statements of a transaction that reads at an older snapshot.
#include <gtest/gtest.h>

#include "runtime/fiber.h"
#include "unit/sql/sql_fixture.h"

namespace hexad::sql {
namespace {

constexpr std::string_view kSchema = R"(
    CREATE TYPE mood AS ENUM ('sad', 'glad');
    CREATE TABLE a (id int PRIMARY KEY, amount int, m mood DEFAULT 'sad');
    CREATE TABLE b (id serial PRIMARY KEY, amount int, a_id int REFERENCES a);
    CREATE TABLE keyless (id int);
    CREATE SEQUENCE counter;
    CREATE SCHEMA other;
    INSERT INTO a VALUES (1, 10, 'sad'), (2, NULL, 'glad');
    INSERT INTO b (amount) VALUES (30);
    INSERT INTO keyless VALUES (1), (2))";

struct Schedule {
  std::string_view change;
  std::string_view query;
  std::string_view expected;
};

// Runs `first_query` to take a snapshot, commits the change in another session, and then runs the query twice.
void CheckSchedules(std::string_view first_query, std::span<const Schedule> schedules) {
  for (const Schedule& schedule : schedules) {
    SCOPED_TRACE(fmt::format("{} / {}", schedule.change, schedule.query));
    RunWithServer([&](TestServer& server) {
      TestClient migrator(server);
      TestClient reader(server);
      ASSERT_EQ(migrator.Query(kSchema), "INSERT 0 2");
      Sleep(100ms);
      reader.Query(fmt::format("BEGIN ISOLATION LEVEL REPEATABLE READ; {}; SAVEPOINT s", first_query));
      ASSERT_EQ(migrator.Query(fmt::format("{}; SELECT 1", schedule.change)), "1") << migrator.last_error_message;
      Sleep(100ms);
      EXPECT_EQ(reader.Query(schedule.query), schedule.expected) << reader.last_error_message;
      reader.Query("ROLLBACK TO s");
      EXPECT_EQ(reader.Query(schedule.query), schedule.expected) << reader.last_error_message;
    });
  }
}

TEST(CatalogSnapshotTest, PlansUseOnlyTreesAndConstraintsOfTheSnapshot) {
  constexpr std::string_view kSetNotNull =
      "CREATE INDEX ON b (amount); UPDATE a SET amount = 20 WHERE id = 2; ALTER TABLE a ALTER amount SET NOT NULL";
  constexpr auto kSchedules = std::to_array<Schedule>({
      {"ALTER TABLE keyless ADD PRIMARY KEY (id); ALTER TABLE keyless RENAME TO c", "SELECT id FROM c", "40001"},
      {"TRUNCATE keyless; ALTER TABLE keyless SET SCHEMA other", "SELECT id FROM other.keyless", "40001"},
      {"DROP TABLE keyless; CREATE TABLE keyless (id int)", "SELECT id FROM keyless", "40001"},
      {"ALTER TABLE keyless RENAME TO c; CREATE INDEX ON c (id)", "SELECT id FROM c WHERE id = 2", "2"},
      {"CREATE TABLE c (id int PRIMARY KEY, k int UNIQUE); INSERT INTO c VALUES (1, 1)",
       "INSERT INTO c VALUES (2, 2); SELECT id FROM c WHERE k IN (1, 2)", "2"},
      {"CREATE TABLE c (id int PRIMARY KEY); INSERT INTO c VALUES (1); ALTER TABLE c RENAME TO d",
       "SELECT count(d.id) FROM a LEFT JOIN d USING (id)", "0"},
      {kSetNotNull, "SELECT count(*) FROM a WHERE amount IS NULL", "1"},
      {kSetNotNull, "SELECT b.amount FROM a JOIN b ON b.amount = 30 WHERE a.amount IS NULL", "30"},
      {"ALTER TABLE keyless ADD k int; UPDATE keyless SET k = 1; ALTER TABLE keyless ALTER k SET NOT NULL",
       "SELECT count(keyless) FROM keyless", "2"},
      {"UPDATE keyless SET id = id; ALTER TABLE a RENAME TO c", "SELECT sum(amount) FROM c", "10"},
      {"ALTER TABLE keyless ADD k int; UPDATE keyless SET k = 1",
       "ALTER TABLE keyless ALTER k SET NOT NULL; SELECT count(keyless) FROM keyless", "2"},
  });
  CheckSchedules("SELECT 1", kSchedules);
}

TEST(CatalogSnapshotTest, ListingsFollowTheSnapshot) {
  constexpr auto kSchedules = std::to_array<Schedule>({
      {"CREATE TABLE c (id int); DROP TABLE keyless", "SELECT tablename FROM pg_tables WHERE schemaname = 'public'",
       "a;b;keyless"},
      {"ALTER TABLE a ADD note text; ALTER TABLE a DROP amount",
       "SELECT column_name FROM information_schema.columns WHERE table_name = 'a'", "id;amount;m"},
      {"ALTER TABLE a RENAME TO c; ALTER TABLE c SET SCHEMA other",
       "SELECT pg_get_constraintdef(oid), confrelid::regclass FROM pg_constraint WHERE contype = 'f'",
       "FOREIGN KEY (a_id) REFERENCES a(id),a"},
      {"ALTER SEQUENCE b_id_seq RENAME TO ids; ALTER TYPE mood RENAME TO feeling",
       "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef", "'sad'::mood;nextval('b_id_seq'::regclass)"},
      {"DROP TYPE mood CASCADE", "SELECT format_type(atttypid, -1) FROM pg_attribute WHERE attname = 'm'", "mood"},
      {"DROP SEQUENCE counter", "SELECT last_value FROM pg_sequences WHERE sequencename = 'counter'", "NULL"},
      {"ALTER SCHEMA other RENAME TO renamed", "SELECT oid::regnamespace FROM pg_namespace WHERE nspname = 'other'",
       "other"},
      {"DROP TABLE keyless; CREATE TABLE keyless (id int)",
       "SELECT pg_table_is_visible(oid) FROM pg_class WHERE relname = 'keyless'", "t"},
      {"GRANT SELECT ON a TO PUBLIC", "SELECT relacl FROM pg_class WHERE relname = 'a'", "NULL"},
      {"CREATE TABLE c (id int)", "CREATE TABLE d (id int); SELECT count(*) FROM pg_class WHERE relname = 'd'", "1"},
  });
  CheckSchedules("SELECT 1", kSchedules);
}

TEST(CatalogSnapshotTest, ListedNamesKeepTheirMeaningOrFail) {
  constexpr auto kSchedules = std::to_array<Schedule>({
      {"ALTER TABLE a ADD cents int; UPDATE a SET cents = 100 * amount; ALTER TABLE a DROP amount;"
       "ALTER TABLE a RENAME cents TO amount",
       "SELECT id, amount FROM a", "40001"},
      {"ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a", "SELECT id, amount FROM a", "40001"},
      {"ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'", "SELECT m FROM a", "40001"},
      {"DROP SEQUENCE counter; CREATE SEQUENCE counter", "SELECT last_value FROM counter", "40001"},
      {"ALTER TYPE mood ADD VALUE 'calm' BEFORE 'glad'", "SELECT m FROM a", "sad;glad"},
      {"ALTER TABLE a ADD currency text DEFAULT 'EUR'; CREATE INDEX ON a (amount); TRUNCATE keyless",
       "SELECT id, amount FROM a", "1,10;2,NULL"},
  });
  CheckSchedules("SELECT count(*) FROM pg_class", kSchedules);
}

TEST(CatalogSnapshotTest, ImportedSnapshotKeepsTheMeaningOfNames) {
  RunWithServer([](TestServer& server) {
    TestClient exporter(server);
    TestClient importer(server);
    exporter.Query(kSchema);
    const std::string snapshot = exporter.Query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot()");
    importer.Query("ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a");
    Sleep(100ms);
    importer.Query(
        fmt::format("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET TRANSACTION SNAPSHOT '{}'", snapshot));
    EXPECT_EQ(importer.Query("SELECT count(*) FROM pg_class WHERE relname = 'c'"), "0");
    EXPECT_EQ(importer.Query("SELECT id, amount FROM a"), "40001");
  });
}

TEST(CatalogSnapshotTest, ReplicaChecksTheNewestPrivileges) {
  constexpr auto kSchedules = std::to_array<Schedule>({
      {"REVOKE SELECT ON a FROM auditor", "SELECT count(*) FROM a", "42501"},
      {"REVOKE auditor FROM app", "SELECT count(*) FROM a", "42501"},
      {"REVOKE USAGE ON SCHEMA public FROM PUBLIC", "SELECT count(*) FROM a", "42501"},
      {"REVOKE SELECT ON a FROM auditor; ALTER TABLE a RENAME TO c", "SELECT count(*) FROM a", "42501"},
      {"ALTER TABLE a SET SCHEMA other", "SELECT count(*) FROM a", "42501"},
      {"REVOKE SELECT ON counter FROM auditor", "SELECT last_value FROM counter", "42501"},
      {"REVOKE SELECT ON b FROM viewer", "SELECT count(*) FROM v", "42501"},
      {"REVOKE SELECT ON a FROM auditor; DROP TABLE a CASCADE", "SELECT count(*) FROM a", "40001"},
      {"ALTER TABLE a RENAME TO c; TRUNCATE c CASCADE", "SELECT count(*) FROM a", "2"},
  });
  for (const Schedule& schedule : kSchedules) {
    SCOPED_TRACE(schedule.change);
    RunWithServer([&](TestServer& server) {
      TestClient administrator(server);
      administrator.Query(kSchema);
      ASSERT_EQ(administrator.Query(R"(CREATE ROLE app; CREATE ROLE auditor; CREATE ROLE viewer; GRANT auditor TO app;
          CREATE VIEW v AS SELECT id FROM b; ALTER VIEW v OWNER TO viewer; GRANT SELECT ON b TO viewer;
          GRANT SELECT ON a, v, counter TO auditor)"),
                "GRANT");
      Sleep(100ms);
      TestClient reader(server.AddReplica());
      reader.Query("SET ROLE app");
      reader.Query("BEGIN ISOLATION LEVEL REPEATABLE READ");
      const StatementPointer statement = reader.Prepare(schedule.query);
      ASSERT_EQ(reader.Execute(*reader.Bind(statement)).size(), 1);
      ASSERT_EQ(administrator.Query(fmt::format("{}; SELECT 1", schedule.change)), "1");
      Sleep(100ms);
      EXPECT_EQ(reader.Execute(*reader.Bind(statement)), schedule.expected);
    });
  }
}

TEST(CatalogSnapshotTest, RestrictedStatementNeedsLeadershipUnderRepeatableRead) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    client.Query(kSchema);
    client.Query("CREATE ROLE app; GRANT SELECT ON a TO app");
    Sleep(100ms);
    client.Query("SET ROLE app");
    client.Query("BEGIN ISOLATION LEVEL REPEATABLE READ");
    for (int repetition = 0; repetition < 3; ++repetition) {
      EXPECT_EQ(client.Query("SELECT count(*) FROM a"), "2");
      EXPECT_TRUE(client.GetSession().TakeOutputBarrier().needs_leadership);
    }
  });
}

TEST(CatalogSnapshotTest, ReplicaExecutesAtTheSnapshotOfPlanningOnlyOnce) {
  RunWithServer([](TestServer& server) {
    TestClient migrator(server);
    migrator.Query(kSchema);
    Sleep(100ms);
    TestClient reader(server.AddReplica());
    reader.Query("BEGIN");
    Session& session = reader.GetSession();
    const auto prepare_statement = [&] {
      return session.Prepare("", session.Parse("SELECT * FROM keyless").at(0), {});
    };
    const auto commit_change = [&](std::string_view change) {
      migrator.Query(change);
      Sleep(100ms);
    };

    StatementPointer statement = prepare_statement();
    commit_change("CREATE INDEX ON keyless (id); INSERT INTO keyless VALUES (3)");
    EXPECT_EQ(reader.Execute(*reader.Bind(statement)), "1;2;3");
    statement = prepare_statement();
    commit_change("ALTER TABLE keyless ADD note text; INSERT INTO keyless VALUES (4)");
    EXPECT_EQ(reader.Execute(*reader.Bind(statement)), "1;2;3");
    EXPECT_EQ(reader.Query("SELECT count(*) FROM keyless"), "4");
    EXPECT_EQ(reader.Execute(*reader.Bind(statement)), "0A000");
  });
}

TEST(CatalogSnapshotTest, WaitForLsnFailsOnlyIfThePlanIsOutdated) {
  constexpr auto kSchedules = std::to_array<Schedule>({
      {"CREATE TABLE c (id int); INSERT INTO keyless VALUES (3)", "", "3"},
      {"ALTER TABLE keyless ALTER id TYPE text", "", "40001"},
      {"ALTER TABLE keyless RENAME id TO code", "", "40001"},
  });
  for (const Schedule& schedule : kSchedules) {
    SCOPED_TRACE(schedule.change);
    RunWithServer([&](TestServer& server) {
      TestClient migrator(server);
      migrator.Query(kSchema);
      Sleep(100ms);
      TestServer& replica = server.AddReplica();
      TestClient reader(replica);
      replica.volume.SetReplicationPaused(true);
      migrator.Query(schedule.change);
      Sleep(100ms);
      std::string response;
      reader.StartQuery(
          fmt::format(
              "WITH waited AS (SELECT hexad_wait_for_lsn({})) SELECT (SELECT count(id) FROM keyless) FROM waited",
              migrator.Query("SELECT hexad_last_commit_lsn()")),
          response);
      replica.volume.SetReplicationPaused(false);
      Sleep(1s);
      EXPECT_EQ(response, schedule.expected);
    });
  }
}

}  // namespace
}  // namespace hexad::sql
