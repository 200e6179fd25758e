#include "sql/catalog/reference_index.h"

#include <gtest/gtest.h>

#include <random>

#include "absl/cleanup/cleanup.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "sql/catalog/catalog_entry.h"
#include "unit/sql/sql_fixture.h"

namespace hexad::sql {
namespace {

constexpr Oid kTableOid = 20000;

size_t CountWholeCatalogLoads(absl::FunctionRef<void()> action) {
  static size_t load_count = 0;
  load_count = 0;
  const absl::Cleanup restore_observer = [observer = probe_observer] { probe_observer = observer; };
  probe_observer = [](const char* name) {
    load_count += name == std::string_view("sql.whole_catalog_decoded") ? 1 : 0;
  };
  action();
  return load_count;
}

std::string EncodeTableEntry() { return EncodeEntry(Table{.name = "t", .oid = kTableOid, .schema = "public"}); }

TEST(ReferenceIndexTest, ForgetsRolledBackAndErasedEntries) {
  ReferenceIndex index;
  PendingReferences pending(index);
  pending.AddChange("t", EncodeTableEntry());
  EXPECT_EQ(index.ListKeys(kTableOid), std::vector<std::string>{"t"});
  pending.EndTransaction(Lsn());
  EXPECT_TRUE(index.ListKeys(kTableOid).empty());

  pending.AddChange("t", EncodeTableEntry());
  pending.EndTransaction(Lsn::FromValue(1));
  pending.AddChange("t", "");
  pending.OnSavepointRollback();
  pending.EndTransaction(Lsn::FromValue(2));
  EXPECT_EQ(index.ListKeys(kTableOid), std::vector<std::string>{"t"});
  pending.AddChange("t", "");
  EXPECT_EQ(index.ListKeys(kTableOid), std::vector<std::string>{"t"});
  pending.EndTransaction(Lsn::FromValue(3));
  EXPECT_TRUE(index.ListObjects(kTableOid).empty());
  EXPECT_EQ(index.GetLastRemovalLsn(), Lsn::FromValue(3));
}

TEST(ReferenceIndexTest, LateErasureDoesNotHideANewerEntry) {
  ReferenceIndex index;
  PendingReferences eraser(index);
  PendingReferences creator(index);
  eraser.AddChange("t", "");
  creator.AddChange("t", EncodeTableEntry());
  creator.EndTransaction(Lsn::FromValue(2));
  eraser.EndTransaction(Lsn::FromValue(1));
  EXPECT_EQ(index.ListKeys(kTableOid), std::vector<std::string>{"t"});
}

TEST(ReferenceIndexTest, SchemaChangesAndForeignKeysNeverDecodeTheWholeCatalog) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    const auto run_statements = [&] {
      for (const char* statement :
           {"CREATE SCHEMA s", "CREATE TYPE s.mood AS ENUM ('sad')",
            "CREATE TABLE s.parents (id serial PRIMARY KEY, m s.mood, note text)",
            "CREATE TABLE children (parent int REFERENCES s.parents ON DELETE CASCADE)",
            "CREATE VIEW v AS SELECT id FROM s.parents", "CREATE INDEX i ON children (parent)", "DROP INDEX i",
            "INSERT INTO s.parents DEFAULT VALUES", "INSERT INTO children VALUES (1)", "DELETE FROM s.parents",
            "ALTER TABLE s.parents DROP note", "TRUNCATE s.parents CASCADE", "DROP TYPE s.mood CASCADE",
            "DROP SCHEMA s CASCADE", "DROP TABLE children"}) {
        EXPECT_EQ(client.Query(fmt::format("{}; SELECT 1", statement)), "1") << statement;
      }
    };
    EXPECT_EQ(CountWholeCatalogLoads(run_statements), 0);
    const auto list_in_two_sessions = [&] {
      EXPECT_EQ(client.Query("SELECT count(*) FROM pg_tables WHERE schemaname = 'public'"), "0");
      EXPECT_EQ(TestClient(server).Query("SELECT count(*) FROM pg_namespace WHERE nspname = 's'"), "0");
    };
    EXPECT_EQ(CountWholeCatalogLoads(list_in_two_sessions), 1);
  });
}

// pg_constraint is listed from the stored catalog, and so is independent of the index.
TEST(ReferenceIndexTest, ForeignKeysAreEnforcedAfterRandomChangesRollbacksAndFailovers) {
  for (unsigned seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(seed);
    RunWithServer([seed](TestServer& first_server) {
      std::mt19937 random(seed);
      TestServer* server = &first_server;
      auto client = std::make_unique<TestClient>(*server);
      client->Query("CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1)");
      const auto run_random_change = [&] {
        constexpr auto kChanges = std::to_array<std::string_view>(
            {"CREATE TABLE c{0} (id int); INSERT INTO c{0} VALUES (1)", "DROP TABLE c{0}",
             "ALTER TABLE c{0} ADD CONSTRAINT fk FOREIGN KEY (id) REFERENCES parents",
             "ALTER TABLE c{0} DROP CONSTRAINT fk", "ALTER TABLE c{0} RENAME TO c{1}"});
        const std::string_view change = kChanges[random() % kChanges.size()];
        const unsigned number = random() % 2;
        const std::string text = fmt::format(fmt::runtime(change), number, 1 - number);
        if (client->Query(fmt::format("SAVEPOINT s; {}; SELECT 1", text)) != "1" || random() % 4 == 0)
          client->Query("ROLLBACK TO s");
      };
      const auto check_deletion = [&] {
        const bool is_referenced = client->Query("SELECT count(*) FROM pg_constraint WHERE contype = 'f'") != "0";
        EXPECT_EQ(client->Query("SAVEPOINT d; DELETE FROM parents"), is_referenced ? "23503" : "DELETE 1");
        client->Query("ROLLBACK TO d");
      };
      for (int round = 0; round < 60; ++round) {
        client->Query("BEGIN");
        for (unsigned count = random() % 4; count > 0; --count) run_random_change();
        check_deletion();
        client->Query(random() % 4 == 0 ? "ROLLBACK" : "COMMIT");
        if (round % 10 != 9) continue;
        Sleep(100ms);
        server = &server->AddReplica();
        server->volume.Promote();
        while (server->engine->GetRole() != engine::Role::kWriter) Sleep(1ms);
        client = std::make_unique<TestClient>(*server);
      }
    });
  }
}

}  // namespace
}  // namespace hexad::sql
