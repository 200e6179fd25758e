#include <gtest/gtest.h>

#include "runtime/fiber.h"
#include "sql/catalog.pb.h"
#include "sql/limits.h"
#include "unit/sql/sql_fixture.h"

namespace hexad::sql {
namespace {

TEST(SchemaTest, DroppingATableOfItsLargestRowsLeaksNoPage) {
  const auto quote_repetitions = [](std::string_view text, size_t count) {
    std::string literal = "'";
    while (count-- > 0) literal += text;
    return literal + "'";
  };
  const std::string wide_character = "\U0001F600";
  const std::string digits = quote_repetitions("9", 1000);
  // The columns after `id`, and their values. The lengths lie on both sides of what fits in a leaf.
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"a varchar(990)", quote_repetitions(wide_character, 990)},
      {"a varchar(1018)", quote_repetitions(wide_character, 1018)},
      {"a char(1018)", quote_repetitions(wide_character, 1018)},
      {"a varchar", quote_repetitions("x", 5000)},
      {"a text", quote_repetitions("x", 5000)},
      {"a bytea", quote_repetitions("x", 5000)},
      {"a numeric(1000), b numeric(1000), c numeric(1000), d numeric(1000), e numeric(1000)",
       fmt::format("{0}, {0}, {0}, {0}, {0}", digits)},
      {"a char(510), b varchar(510), PRIMARY KEY (id, a), UNIQUE (b, id)",
       fmt::format("{0}, {0}", quote_repetitions(wide_character, 510))},
      {"a text, b text, PRIMARY KEY (id, a), UNIQUE (b, id)", fmt::format("{0}, {0}", quote_repetitions("x", 2048))}};
  RunWithServer([&](TestServer& server) {
    TestClient client(server);
    for (const auto& [columns, values] : cases) {
      ASSERT_EQ(client.Query(fmt::format("CREATE TABLE t (id int, {})", columns)), "CREATE TABLE");
      // Enough for several leaves, also if they hold only overflow references.
      for (int id = 0; id < 600; ++id) {
        ASSERT_EQ(client.Query(fmt::format("INSERT INTO t VALUES ({}, {})", id, values)), "INSERT 0 1") << columns;
      }
      ASSERT_EQ(client.Query("DROP TABLE t"), "DROP TABLE");
      Sleep(1s);
      const absl::StatusOr<std::string> summary = server.engine->CheckContents();
      ASSERT_TRUE(summary.ok()) << columns << ": " << summary.status();
      EXPECT_TRUE(summary->starts_with("0 trees, 0 entries, 0 pages, 0 dropped trees")) << *summary;
    }
  });
}

TEST(SchemaTest, ChangesAreTransactional) {
  RunWithServer([](TestServer& server) {
    TestClient owner(server);
    TestClient other(server);
    EXPECT_EQ(owner.Query("BEGIN; CREATE TABLE a (x int); INSERT INTO a VALUES (1)"), "INSERT 0 1");
    EXPECT_EQ(other.Query("SELECT * FROM a"), "42P01");
    EXPECT_EQ(owner.Query("SAVEPOINT s; DROP TABLE a; CREATE TABLE b (y int); SELECT * FROM a"), "42P01");
    EXPECT_EQ(owner.Query("ROLLBACK TO s; COMMIT"), "COMMIT");
    EXPECT_EQ(other.Query("SELECT * FROM a"), "1");
    EXPECT_EQ(other.Query("SELECT * FROM b"), "42P01");
    EXPECT_EQ(owner.Query("BEGIN; TRUNCATE a; ROLLBACK; SELECT * FROM a"), "1");
  });
}

TEST(SchemaTest, ConcurrentCreatorsOfOneNameWaitForEachOther) {
  RunWithServer([](TestServer& server) {
    TestClient first(server);
    TestClient second(server);
    EXPECT_EQ(first.Query("BEGIN; CREATE TABLE a (x int)"), "CREATE TABLE");
    std::string response;
    second.StartQuery("CREATE TABLE a (y int)", response);
    EXPECT_EQ(response, "");
    EXPECT_EQ(first.Query("COMMIT"), "COMMIT");
    Sleep(100ms);
    EXPECT_EQ(response, "42P07");
  });
}

TEST(SchemaTest, WriterThatWaitedForAnIndexBuildMaintainsTheIndex) {
  RunWithServer([](TestServer& server) {
    TestClient builder(server);
    TestClient writer(server);
    EXPECT_EQ(builder.Query("CREATE TABLE a (x int, y int); COMMIT; BEGIN; CREATE INDEX ON a (y)"), "CREATE INDEX");
    std::string response;
    writer.StartQuery("INSERT INTO a VALUES (1, 2)", response);
    EXPECT_EQ(response, "");
    EXPECT_EQ(builder.Query("COMMIT"), "COMMIT");
    Sleep(100ms);
    EXPECT_EQ(builder.Query("SELECT x FROM a WHERE y = 2"), "1");
  });
}

TEST(SchemaTest, IndexIncludesCommitsThatAreNotYetDurable) {
  RunWithServer([](TestServer& server) {
    TestClient writer(server);
    TestClient builder(server);
    TestClient reader(server);
    EXPECT_EQ(writer.Query("CREATE TABLE a (x int, y int); INSERT INTO a VALUES (1, 2)"), "INSERT 0 1");
    server.storage.SetDurabilityPaused(true);
    EXPECT_EQ(writer.Query("INSERT INTO a VALUES (3, 2)"), "INSERT 0 1");
    EXPECT_EQ(builder.Query("CREATE INDEX ON a (y)"), "CREATE INDEX");
    EXPECT_EQ(reader.Query("SELECT count(*) FROM a WHERE y = 2"), "2");
    EXPECT_FALSE(server.engine->IsSatisfied({.lsn = reader.GetSession().TakeOutputBarrier().lsn}));
  });
}

TEST(SchemaTest, CachedSchemaRevealsNoUndurableTable) {
  RunWithServer([](TestServer& server) {
    TestClient creator(server);
    TestClient first_reader(server);
    TestClient second_reader(server);
    server.storage.SetDurabilityPaused(true);
    EXPECT_EQ(creator.Query("CREATE TABLE a (x int)"), "CREATE TABLE");
    for (TestClient* reader : {&first_reader, &second_reader}) {
      EXPECT_EQ(reader->Query("SELECT missing FROM a"), "42703");
      EXPECT_FALSE(server.engine->IsSatisfied({.lsn = reader->GetSession().TakeOutputBarrier().lsn}));
    }
  });
}

TEST(SchemaTest, RepeatableReadAvoidsAnIndexNewerThanItsSnapshot) {
  RunWithServer([](TestServer& server) {
    TestClient reader(server);
    TestClient owner(server);
    owner.Query("CREATE TABLE a (x int, y int); CREATE INDEX old_index ON a (y); INSERT INTO a VALUES (1), (2)");
    EXPECT_EQ(reader.Query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"), "1");
    EXPECT_EQ(owner.Query("DELETE FROM a WHERE x = 2; CREATE UNIQUE INDEX ON a (x)"), "CREATE INDEX");

    const auto statement = reader.Prepare("SELECT x FROM a WHERE x > 0 ORDER BY x DESC LIMIT 5");
    EXPECT_EQ(reader.Execute(*reader.Bind(statement)), "2;1");
    EXPECT_EQ(reader.Execute(*reader.Bind(statement)), "2;1");
    EXPECT_EQ(reader.Query("SELECT max(x) FROM a"), "2");
    // The transaction's own version of the catalog entry lists the new index too.
    EXPECT_EQ(reader.Query("SAVEPOINT s; DROP INDEX old_index; SELECT x FROM a WHERE x = 1"), "1");
    // Writes maintain the new index, and it enforces uniqueness.
    EXPECT_EQ(reader.Query("UPDATE a SET x = 3 WHERE x = 1; INSERT INTO a VALUES (1); SELECT sum(x) FROM a"), "6");
    EXPECT_EQ(reader.Query("SAVEPOINT t; INSERT INTO a VALUES (3)"), "23505");
    EXPECT_EQ(reader.Query("ROLLBACK TO t; DELETE FROM a WHERE x = 2"), "40001");
    reader.Query("ROLLBACK");
    EXPECT_EQ(reader.Execute(*reader.Bind(statement)), "1");
  });
}

TEST(SchemaTest, RepeatableReadNeverReadsATreeNewerThanItsSnapshot) {
  for (const char* change : {"ALTER TABLE a ADD PRIMARY KEY (x)", "TRUNCATE a"}) {
    RunWithServer([change](TestServer& server) {
      TestClient reader(server);
      TestClient owner(server);
      EXPECT_EQ(owner.Query("CREATE TABLE a (x int); CREATE TABLE b (x int); INSERT INTO a VALUES (1)"), "INSERT 0 1");
      EXPECT_EQ(reader.Query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM b"), "0");
      owner.Query(change);
      EXPECT_EQ(reader.Query("SELECT x FROM a WHERE x = 1"), "40001") << change;
    });
  }
}

TEST(SchemaTest, PreparedStatementFollowsSchemaChanges) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    EXPECT_EQ(client.Query("CREATE TABLE a (x int, y text); INSERT INTO a VALUES (1, 'old')"), "INSERT 0 1");
    const auto select = client.Prepare("SELECT y FROM a WHERE x = $1");
    const auto execute = [&] { return client.Execute(*client.Bind(select, {int64_t{1}})); };
    EXPECT_EQ(client.Query("ALTER TABLE a ADD PRIMARY KEY (x)"), "ALTER TABLE");
    EXPECT_EQ(execute(), "old");
    EXPECT_EQ(client.Query("DROP TABLE a"), "DROP TABLE");
    EXPECT_EQ(execute(), "42P01");
    EXPECT_EQ(client.Query("CREATE TABLE a (y text, x bigint); INSERT INTO a VALUES ('new', 1)"), "INSERT 0 1");
    EXPECT_EQ(execute(), "new");
    EXPECT_EQ(client.Query("DROP TABLE a; CREATE TABLE a (x int, y int)"), "CREATE TABLE");
    EXPECT_EQ(execute(), "0A000");
  });
}

TEST(SchemaTest, ConstraintsReachAReplicaAndSurviveFailover) {
  RunWithServer([](TestServer& server) {
    TestServer& replica = server.AddReplica();
    TestClient reader(replica);
    EXPECT_EQ(TestClient(server).Query("CREATE TABLE a (x int UNIQUE CHECK (x BETWEEN 1 AND 9), "
                                       "y text NOT NULL DEFAULT 'a' || 1, z timestamp DEFAULT now()); "
                                       "INSERT INTO a VALUES (1)"),
              "INSERT 0 1");
    Sleep(100ms);
    EXPECT_EQ(reader.Query("SELECT y FROM a WHERE x = 1"), "a1");
    replica.volume.Promote();
    Sleep(1s);
    EXPECT_EQ(reader.Query("INSERT INTO a VALUES (1)"), "23505");
    EXPECT_EQ(reader.Query("INSERT INTO a VALUES (10)"), "23514");
    EXPECT_EQ(reader.Query("INSERT INTO a VALUES (2, NULL)"), "23502");
    EXPECT_EQ(reader.Query("INSERT INTO a VALUES (2) RETURNING y, z = now()"), "a1,t");
    EXPECT_EQ(reader.Query("SELECT count(*) FROM a"), "2");
  });
}

TEST(SchemaTest, RefusesAnotherFormatVersion) {
  RunWithServer([](TestServer& server) {
    stored::Entry relation;
    relation.set_format_version(5);
    const auto transaction = server.engine->CreateTransaction(1000);
    transaction->Begin();
    transaction->BeginStatement(engine::Isolation::kReadCommitted, kNoDeadline, {});
    ASSERT_TRUE(transaction->Insert(engine::kCatalogTree, "a", relation.SerializeAsString()));
    transaction->Commit();
    TestClient client(server);
    EXPECT_EQ(client.Query("SELECT * FROM a"), "0A000");
    EXPECT_EQ(client.last_error_message, R"(relation "a" has format version 5, but this server reads at most 4)");
  });
}

TEST(SchemaTest, EnforcesKeyAndValueLimits) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    EXPECT_EQ(client.Query("CREATE TABLE a (x text PRIMARY KEY, y text)"), "CREATE TABLE");
    const auto insert = [&client](size_t key_bytes, size_t value_bytes) {
      return client.Query(
          fmt::format("INSERT INTO a VALUES ('{}', '{}')", std::string(key_bytes, 'k'), std::string(value_bytes, 'v')));
    };
    EXPECT_EQ(insert(kMaxKeyBytes + 1, 1), "54000");
    EXPECT_EQ(insert(1, kMaxValueBytes + 1), "54000");
    EXPECT_EQ(insert(kMaxKeyBytes, kMaxValueBytes), "INSERT 0 1");
    EXPECT_EQ(client.Query("UPDATE a SET y = y || 'v'"), "54000");
    EXPECT_EQ(client.Query("CREATE INDEX ON a (y)"), "54000");
    EXPECT_EQ(client.Query("SELECT y FROM a"), std::string(kMaxValueBytes, 'v'));
    const std::string long_key(10 * kMaxKeyBytes, 'k');
    EXPECT_EQ(client.Query(fmt::format("DELETE FROM a WHERE x = '{}'", long_key)), "DELETE 0");
    EXPECT_EQ(client.Query(fmt::format("SELECT count(*) FROM a WHERE x < '{}'", long_key)), "1");
  });
}

TEST(SchemaTest, SystemViewsListTablesColumnsAndIndexes) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    EXPECT_EQ(
        client.Query("CREATE TABLE a (x int PRIMARY KEY, y varchar(5), z numeric(8, 2)); CREATE INDEX ON a (z, y)"),
        "CREATE INDEX");
    EXPECT_EQ(client.Query("SELECT * FROM information_schema.tables"),
              "test,public,a,BASE TABLE,NULL,NULL,NULL,NULL,NULL,YES,NO,NULL");
    EXPECT_EQ(client.Query("SELECT column_name, is_nullable, data_type, character_maximum_length, numeric_scale "
                           "FROM information_schema.columns WHERE table_name = 'a' ORDER BY ordinal_position DESC"),
              "z,YES,numeric,NULL,2;y,YES,character varying,5,NULL;x,NO,integer,NULL,0");
    EXPECT_EQ(client.Query("SELECT indexdef FROM pg_indexes"),
              "CREATE UNIQUE INDEX a_pkey ON public.a USING btree (x);"
              "CREATE INDEX a_z_y_idx ON public.a USING btree (z, y)");
    EXPECT_EQ(client.Query("DELETE FROM pg_tables"), "42809");
  });
}

}  // namespace
}  // namespace hexad::sql
