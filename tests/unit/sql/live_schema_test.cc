// Schema changes beside other sessions, at sizes beyond a transaction's limit, and across failovers.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "runtime/fiber.h"
#include "sql/catalog.pb.h"
#include "unit/sql/sql_fixture.h"

namespace hexad::sql {
namespace {

constexpr engine::EngineOptions kSmallTransactions{.cache_bytes = size_t{64} << 20,
                                                   .max_transaction_bytes = size_t{256} << 10};

TestServer& FailOver(TestServer& writer) {
  TestServer& successor = writer.AddReplica();
  successor.volume.Promote();
  writer.storage.SetDurabilityPaused(false);
  while (successor.engine->GetRole() != engine::Role::kWriter) Sleep(1ms);
  return successor;
}

// Also finds leaked pages. Returns the summary, which counts the trees and the pages.
std::string VerifyContents(TestServer& server) {
  Sleep(1s);
  const absl::StatusOr<std::string> summary = server.engine->CheckContents();
  EXPECT_TRUE(summary.ok()) << summary.status();
  return summary.value_or("");
}

bool CanReleaseOutput(TestServer& server, TestClient& client) {
  return server.engine->IsSatisfied({client.GetSession().TakeOutputBarrier().lsn});
}

// Into t (id, k), with k = id, in an order that is neither's.
std::string CopyRows(TestClient& client, int row_count) {
  for (int64_t row = 0; row < row_count; ++row) client.copy_input += fmt::format("{0}\t{0}\n", row * 7919 % row_count);
  return client.Query("COPY t (id, k) FROM STDIN");
}

// Through an index on k, and through the table.
void ExpectIndexMatchesTable(TestClient& client) {
  EXPECT_EQ(client.Query("SELECT k, id FROM t WHERE k IS NOT NULL ORDER BY k, id LIMIT 1000000"),
            client.Query("SELECT k, id FROM t WHERE k + 0 IS NOT NULL ORDER BY k + 0, id"));
}

TEST(LiveSchemaTest, ColumnChangesReadAndWriteNoRows) {
  RunWithServer([](TestServer& server) {
    TestClient loader(server);
    CreateNumberedTable(loader, 5000, 500);
    // Its cache is empty.
    TestServer& successor = FailOver(server);
    Sleep(1s);
    TestClient client(successor);
    const volume::MemoryStorageStatistics before = server.storage.GetStatistics();
    for (const char* change :
         {"ADD a int NOT NULL DEFAULT 7", "ADD b text", "ALTER a SET DEFAULT 8", "RENAME b TO c", "DROP padding",
          "ALTER k TYPE bigint", "ALTER id TYPE bigint", "ADD CHECK (a > 0) NOT VALID"}) {
      EXPECT_EQ(client.Query(fmt::format("ALTER TABLE t {}", change)), "ALTER TABLE") << change;
    }
    const volume::MemoryStorageStatistics after = server.storage.GetStatistics();
    EXPECT_LT(after.page_read_count - before.page_read_count, 10);
    EXPECT_LT(after.operation_bytes - before.operation_bytes, 10'000);
    EXPECT_EQ(client.Query("INSERT INTO t VALUES (5000000000, 5000000000); SELECT * FROM t WHERE id >= 5000"),
              "5000,-5000,7,NULL;5000000000,5000000000,8,NULL");
  });
}

TEST(LiveSchemaTest, DroppingATableFreesTheLargeValuesOfItsDroppedColumns) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 3, 50'000);
    EXPECT_EQ(client.Query("ALTER TABLE t DROP padding; DROP TABLE t"), "DROP TABLE");
    VerifyContents(server);
  });
}

TEST(LiveSchemaTest, TablesOfEarlierFormatVersionsGetStableIdsAndCanChange) {
  for (const uint32_t version : {1, 2}) {
    RunWithServer([version](TestServer& server) {
      TestClient client(server);
      CreateNumberedTable(client, 2);
      const std::unique_ptr<engine::Transaction> transaction = server.engine->CreateTransaction(1000);
      transaction->Begin();
      std::string bytes;
      stored::Entry entry;
      ASSERT_TRUE(transaction->LockAndGet(engine::kCatalogTree, "t", bytes) && entry.ParseFromString(bytes));
      entry.set_format_version(version);
      stored::Table& table = *entry.mutable_table();
      table.clear_oid();
      table.clear_last_column_id();
      table.clear_last_required_column_id();
      table.mutable_primary_key()->clear_oid();
      table.mutable_indexes(0)->clear_oid();
      for (stored::Column& column : *table.mutable_columns()) column.clear_id();
      transaction->Put(engine::kCatalogTree, "t", entry.SerializeAsString());
      transaction->Commit();

      const std::string oids =
          client.Query("SELECT 't'::regclass::oid, 't_pkey'::regclass::oid, 't_k_idx'::regclass::oid");
      EXPECT_EQ(
          client.Query(
              "ALTER TABLE t DROP padding, ADD a int DEFAULT 7; INSERT INTO t VALUES (3, -3, 8); SELECT * FROM t"),
          "1,-1,7;2,-2,7;3,-3,8");
      EXPECT_EQ(
          client.Query("TRUNCATE t; SELECT 't'::regclass::oid, 't_pkey'::regclass::oid, 't_k_idx'::regclass::oid"),
          oids);
    });
  }
}

TEST(LiveSchemaTest, UndurableChangeHoldsOnlyTheReadsOfItsOwnTable) {
  RunWithServer([](TestServer& server) {
    TestClient owner(server);
    CreateNumberedTable(owner, 1);
    owner.Query(
        "CREATE TABLE changed (id int); CREATE TYPE state AS ENUM ('a'); ALTER TABLE t ADD s state DEFAULT 'a'");
    TestClient reader(server);
    const auto statement = reader.Prepare("SELECT id, s FROM t");
    server.storage.SetDurabilityPaused(true);
    EXPECT_EQ(owner.Query("TRUNCATE changed; ALTER TABLE changed ADD a int"), "ALTER TABLE");
    EXPECT_EQ(reader.Execute(*reader.Bind(statement)), "1,a");
    reader.GetSession().CommitImplicitTransaction();
    EXPECT_EQ(reader.Query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM t WHERE k = -1"), "1");
    EXPECT_TRUE(CanReleaseOutput(server, reader));

    // The second session finds the entry in the shared cache.
    for (const char* query : {"SELECT a FROM changed", "SELECT a FROM changed", "SELECT count(*) FROM pg_tables"}) {
      TestClient other(server);
      other.Query(query);
      EXPECT_FALSE(CanReleaseOutput(server, other)) << query;
    }
    owner.Query("DROP TABLE changed");
    TestClient other(server);
    EXPECT_EQ(other.Query("SELECT * FROM changed"), "42P01");
    EXPECT_FALSE(CanReleaseOutput(server, other));
  });
}

TEST(LiveSchemaTest, PreparedStatementsFollowTheSearchPathAndReplacedObjects) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    client.Query(
        "CREATE SCHEMA s; CREATE TABLE t (id int); INSERT INTO t VALUES (1); CREATE SEQUENCE q; SET search_path = s, "
        "public");
    const auto read = client.Prepare("SELECT id FROM t");
    const auto draw = client.Prepare("SELECT nextval('q')");
    EXPECT_EQ(client.Execute(*client.Bind(read)) + client.Execute(*client.Bind(draw)), "11");
    client.GetSession().CommitImplicitTransaction();
    TestClient(server).Query(
        "CREATE TABLE s.t (id int); INSERT INTO s.t VALUES (2); DROP SEQUENCE q; CREATE SEQUENCE q START 7");
    EXPECT_EQ(client.Execute(*client.Bind(read)) + client.Execute(*client.Bind(draw)), "27");
    client.Query("SET search_path = public");
    EXPECT_EQ(client.Execute(*client.Bind(read)), "1");
  });
}

TEST(LiveSchemaTest, ObjectCannotBeDroppedWhileAnotherTransactionStartsToUseIt) {
  RunWithServer([](TestServer& server) {
    TestClient creator(server);
    TestClient dropper(server);
    creator.Query("CREATE SCHEMA s; CREATE TYPE e AS ENUM ('a'); CREATE SEQUENCE q");
    for (const char* drop : {"DROP SCHEMA s", "DROP TYPE e", "DROP SEQUENCE q"}) {
      creator.Query("BEGIN; CREATE TABLE s.t (a e, b int DEFAULT nextval('q'))");
      std::string response;
      dropper.StartQuery(drop, response);
      EXPECT_EQ(response, "");
      creator.Query("COMMIT");
      Sleep(100ms);
      EXPECT_EQ(response, "2BP01") << drop;
      creator.Query("DROP TABLE s.t");
    }
  });
}

TEST(LiveSchemaTest, EnumTakesManyLabelsAtOnePoint) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    client.Query("CREATE TYPE e AS ENUM ('first', 'last')");
    std::string ascending;
    std::string descending;
    for (int number = 0; number < 300; ++number) {
      client.Query(fmt::format(
          "ALTER TYPE e ADD VALUE 'a{0}' BEFORE 'last'; ALTER TYPE e ADD VALUE 'd{0}' AFTER 'first'", number));
      ascending += fmt::format("a{},", number);
      descending.insert(0, fmt::format("d{},", number));
    }
    EXPECT_EQ(client.Query("SELECT enum_range(NULL::e)"), fmt::format("{{first,{}{}last}}", descending, ascending));
  });
}

TEST(SequenceTest, FailoverRepeatsNoValueThatCouldBeReleased) {
  RunWithServer([](TestServer& first_server) {
    TestServer* server = &first_server;
    TestClient(*server).Query("CREATE SEQUENCE s");
    int64_t last_released_value = 0;
    for (const int durable_count : {1, 31, 32, 33, 200}) {
      TestClient client(*server);
      int held_count = 0;
      for (int index = 0; held_count < 3; ++index) {
        server->storage.SetDurabilityPaused(index >= durable_count);
        const int64_t value = std::stoll(client.Query("SELECT nextval('s')"));
        EXPECT_GT(value, last_released_value);
        CanReleaseOutput(*server, client) ? static_cast<void>(last_released_value = value)
                                          : static_cast<void>(++held_count);
      }
      server = &FailOver(*server);
    }
  });
}

TEST(SequenceTest, OpenTransactionsDrawWithoutWaitingButDelayAChange) {
  RunWithServer([](TestServer& server) {
    TestClient first(server);
    TestClient second(server);
    first.Query("CREATE SEQUENCE s");
    EXPECT_EQ(first.Query("BEGIN; SELECT nextval('s')"), "1");
    EXPECT_EQ(second.Query("SELECT nextval('s')"), "2");
    std::string response;
    second.StartQuery("ALTER SEQUENCE s INCREMENT 10; SELECT nextval('s')", response);
    EXPECT_EQ(first.Query("SELECT nextval('s')"), "3");
    first.Query("ROLLBACK");
    Sleep(100ms);
    EXPECT_EQ(response, "13");
    EXPECT_EQ(TestClient(server.AddReplica()).Query("SELECT nextval('s')"), "25006");
    EXPECT_EQ(TestClient(server.AddReplica()).Query("SELECT last_value >= 13 FROM s"), "t");
    EXPECT_EQ(first.Query("BEGIN; CREATE SEQUENCE r; SELECT nextval('r'); ROLLBACK; DROP SEQUENCE s"), "DROP SEQUENCE");
    VerifyContents(server);
  });
}

TEST(SequenceTest, PortalKeepsTheDefinitionsOfItsSequences) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    TestClient other_client(server);
    CreateNumberedTable(client, 3);
    client.Query("CREATE SEQUENCE low START 10; CREATE SEQUENCE high START 20");
    client.Query("BEGIN");
    const auto statement = client.Prepare(
        "SELECT CASE WHEN id > 1 THEN (SELECT last_value FROM low) END, (SELECT last_value FROM high) FROM t "
        "WHERE id >= $1");
    const auto portal = client.Bind(statement, {int64_t{1}}, /*is_named=*/true);
    EXPECT_EQ(client.Execute(*portal, 1), "NULL,20...");
    // The session and the cache drop the old version, and new definitions reuse its memory.
    other_client.Query("CREATE SEQUENCE other START 30");
    EXPECT_EQ(client.Query("SELECT last_value FROM other"), "30");
    EXPECT_EQ(other_client.Query("SELECT last_value FROM high"), "20");
    EXPECT_EQ(client.Execute(*portal), "10,20;10,20");
  });
}

TEST(AdvisoryLockTest, WaitsAreCountedDetectedAndEndedWithTheSession) {
  RunWithServer([](TestServer& server) {
    auto first = std::make_unique<TestClient>(server);
    TestClient second(server);
    first->Query(
        "BEGIN; SELECT pg_advisory_lock(1), pg_advisory_lock(1); SAVEPOINT s; SELECT pg_advisory_xact_lock(2)");
    EXPECT_EQ(second.Query("SELECT pg_try_advisory_lock(2), pg_try_advisory_lock(0, 1)"), "f,t");
    first->Query("ROLLBACK TO s; ROLLBACK; SELECT pg_advisory_unlock(1)");
    EXPECT_EQ(second.Query("SELECT pg_try_advisory_lock_shared(1), pg_try_advisory_lock_shared(2)"), "f,t");
    EXPECT_EQ(first->Query("SELECT pg_try_advisory_xact_lock_shared(2)"), "t");

    std::string response;
    second.StartQuery("SELECT pg_advisory_lock(1), 'granted'", response);
    EXPECT_EQ(first->Query("SELECT pg_advisory_lock(2)"), "40P01");
    EXPECT_EQ(response, "");
    first.reset();
    Sleep(100ms);
    EXPECT_EQ(response, ",granted");
  });
}

TEST(AdvisoryLockTest, NextHolderSeesAnUndurableCommit) {
  RunWithServer([](TestServer& server) {
    TestClient first(server);
    TestClient second(server);
    CreateNumberedTable(first, 1);
    server.storage.SetDurabilityPaused(true);
    first.Query("SELECT pg_advisory_xact_lock(1); UPDATE t SET k = 5");
    EXPECT_EQ(second.Query("SELECT pg_advisory_xact_lock(1); SELECT k FROM t"), "5");
  });
}

TEST(SkipLockedTest, PassesOverLockedRowsOnEveryPath) {
  RunWithServer([](TestServer& server) {
    TestClient holder(server);
    TestClient worker(server);
    CreateNumberedTable(holder, 4);
    holder.Query("BEGIN; UPDATE t SET padding = 'x' WHERE id = 1; DELETE FROM t WHERE id = 4");
    for (const auto& [clauses, expected] :
         std::vector<std::pair<std::string, std::string>>{{"WHERE id = 1", ""},
                                                          {"WHERE id IN (1, 2)", "2"},
                                                          {"ORDER BY id LIMIT 1", "2"},
                                                          {"ORDER BY k LIMIT 1", "3"},
                                                          {"ORDER BY id + 0 DESC LIMIT 1", "3"},
                                                          {"", "2;3"}}) {
      EXPECT_EQ(worker.Query(fmt::format("SELECT id FROM t {} FOR UPDATE SKIP LOCKED", clauses)), expected) << clauses;
    }
  });
}

TEST(LargeBuildTest, CopyIndexBuildAndRewriteExceedATransactionsLimit) {
  const auto run_statements = [](TestServer& server) {
    TestClient client(server);
    client.Query("CREATE TABLE t (id int, k int UNIQUE, n serial)");
    EXPECT_EQ(CopyRows(client, 20'000), "COPY 20000");
    EXPECT_EQ(client.Query("UPDATE t SET n = 0"), "54000");
    EXPECT_EQ(client.Query("ALTER TABLE t ADD PRIMARY KEY (id), ALTER n TYPE text; CREATE UNIQUE INDEX ON t (n)"),
              "CREATE INDEX");
    EXPECT_EQ(client.Query("CREATE UNIQUE INDEX ON t ((k % 19999))"), "23505");
    EXPECT_EQ(client.Query("SELECT count(*), sum(id), count(DISTINCT n) FROM t"), "20000,199990000,20000");
    ExpectIndexMatchesTable(client);

    // The duplicate's other row precedes the rebuild.
    client.copy_input = "19999\t-1\n";
    EXPECT_EQ(client.Query("TRUNCATE t"), "TRUNCATE TABLE");
    EXPECT_EQ(CopyRows(client, 20'000), "23505");
    EXPECT_EQ(client.Query("SELECT count(*) FROM t"), "0");
    VerifyContents(server);
  };
  RunWithServer(run_statements, {}, kSmallTransactions);
}

TEST(LargeBuildTest, CopyNeitherWaitsForReadersNorChangesWhatTheyRead) {
  for (const char* key : {"PRIMARY KEY", ""}) {
    SCOPED_TRACE(key);
    const auto run_statements = [key](TestServer& server) {
      TestClient loader(server);
      TestClient dump(server);
      TestClient sleeper(server);
      TestClient migrator(server);
      loader.Query(fmt::format(R"(CREATE TABLE t (id int {}, dropped text, k int UNIQUE);
          INSERT INTO t VALUES (-1, 'x', -1); ALTER TABLE t DROP dropped, ADD added int DEFAULT 7)",
                               key));
      Sleep(100ms);
      dump.Query("BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK TABLE t IN ACCESS SHARE MODE; SELECT 1");

      EXPECT_EQ(loader.Query("BEGIN"), "BEGIN");
      EXPECT_EQ(CopyRows(loader, 20'000), "COPY 20000");
      EXPECT_EQ(migrator.Query("SELECT * FROM t"), "-1,-1,7");
      loader.Query("ROLLBACK");
      // Planned before the commit, and reads after it.
      std::string sleeper_response;
      sleeper.StartQuery("WITH pause AS (SELECT pg_sleep(60)) SELECT (SELECT added FROM t WHERE k = -1) FROM pause",
                         sleeper_response);
      EXPECT_EQ(CopyRows(loader, 20'000), "COPY 20000");
      EXPECT_EQ(sleeper_response, "");
      Sleep(61s);
      EXPECT_EQ(sleeper_response, "7");
      EXPECT_EQ(migrator.Query("SELECT count(*), sum(added) FROM t"), "20001,140007");

      std::string response;
      migrator.StartQuery("ALTER TABLE t DROP added", response);
      EXPECT_EQ(dump.Query("SELECT * FROM t"), "-1,-1,7");
      EXPECT_EQ(dump.Query("SELECT * FROM t WHERE k IN (-1, 5)"), "-1,-1,7");
      EXPECT_EQ(response, "") << "the reader's lock outlasts the rebuild";
      dump.Query("COMMIT");
      Sleep(1s);
      EXPECT_EQ(response, "ALTER TABLE");
      EXPECT_EQ(dump.Query("SELECT * FROM t WHERE k IN (-1, 5) ORDER BY k"), "-1,-1;5,5");
      VerifyContents(server);
    };
    RunWithServer(run_statements, {}, kSmallTransactions);
  }
}

TEST(LargeBuildTest, ForeignKeyCheckThatWaitedForACopyFindsItsRows) {
  const auto run_statements = [](TestServer& server) {
    TestClient loader(server);
    TestClient client(server);
    TestClient old_writer(server);
    loader.Query(R"(CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1);
                    CREATE TABLE t (id int PRIMARY KEY, k int, parent int DEFAULT 1 REFERENCES parents);
                    INSERT INTO t VALUES (-1, -1, NULL))");
    Sleep(100ms);
    old_writer.Query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t");
    loader.Query("BEGIN");
    EXPECT_EQ(CopyRows(loader, 20'000), "COPY 20000");
    std::string response;
    client.StartQuery("DELETE FROM parents", response);
    EXPECT_EQ(response, "");
    loader.Query("COMMIT");
    Sleep(1s);
    EXPECT_EQ(response, "23503");
    EXPECT_EQ(old_writer.Query("UPDATE t SET k = 0 WHERE id = -1"), "40001");
  };
  RunWithServer(run_statements, {}, kSmallTransactions);
}

// Changes rows of t until it is destroyed. No two rows ever have the same k, but rows take each other's values.
class RowShuffler {
 public:
  RowShuffler(TestServer& server, int row_count) : client_(server) {
    Spawn(*EventLoop::GetCurrent(), [this, row_count] { Run(row_count); }, kSessionStackBytes);
  }
  ~RowShuffler() {
    is_stopping_ = true;
    finished_.Wait();
  }

  int commit_count = 0;

 private:
  void Run(int row_count) {
    std::mt19937 random(row_count);
    for (; !is_stopping_; Sleep(200us)) {
      const int first = static_cast<int>(random() % row_count);
      const int second = (first + row_count / 2) % row_count;
      const std::string first_k = client_.Query(fmt::format("SELECT k FROM t WHERE id = {}", first));
      const std::string second_k = client_.Query(fmt::format("SELECT k FROM t WHERE id = {}", second));
      const std::string response = client_.Query(fmt::format(
          "DELETE FROM t WHERE id = {0}; UPDATE t SET k = {1} WHERE id = {2}; INSERT INTO t VALUES ({0}, {3})", first,
          first_k, second, second_k));
      if (response != "INSERT 0 1") break;
      ++commit_count;
    }
    finished_.Notify();
  }

  TestClient client_;
  bool is_stopping_ = false;
  Event finished_;
};

// Takes simulated time for each page, so that other sessions run during a build.
TestServer& StartSlowServerWithRows(TestServer& server, int row_count) {
  TestClient client(server);
  client.Query(
      fmt::format("CREATE TABLE t (id int PRIMARY KEY, k int, padding text DEFAULT '{}')", std::string(200, 'x')));
  EXPECT_EQ(CopyRows(client, row_count), fmt::format("COPY {}", row_count));
  server.storage.SetReadHook([](PageId) {
    Sleep(50ms);
    return absl::OkStatus();
  });
  return FailOver(server);
}

TEST(ConcurrentIndexTest, BuildBesideWritersHasEveryRow) {
  for (const char* kind : {"INDEX", "UNIQUE INDEX"}) {
    const auto build_index = [kind](TestServer& first_server) {
      constexpr int kRowCount = 20'000;
      TestServer& server = StartSlowServerWithRows(first_server, kRowCount);
      TestClient client(server);
      TestClient old_reader(server);
      std::string response;
      {
        const RowShuffler shuffler(server, kRowCount);
        client.StartQuery(fmt::format("CREATE {} CONCURRENTLY ON t (k)", kind), response);
        EXPECT_EQ(response, "");
        while (response.empty()) {
          old_reader.Query("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
          Sleep(1ms);
        }
        EXPECT_GT(shuffler.commit_count, 2);
      }
      EXPECT_EQ(response, "CREATE INDEX");
      ExpectIndexMatchesTable(client);
      ExpectIndexMatchesTable(old_reader);
      EXPECT_EQ(client.Query("INSERT INTO t VALUES (-1, 0)"),
                kind == std::string_view("INDEX") ? "INSERT 0 1" : "23505");
      VerifyContents(server);
    };
    RunWithServer(build_index, {}, kSmallTransactions);
  }
}

TEST(ConcurrentIndexTest, DuplicateThatIsWrittenDuringTheBuildFailsItAndLeavesNothing) {
  RunWithServer([](TestServer& first_server) {
    TestServer& server = StartSlowServerWithRows(first_server, 20'000);
    TestClient builder(server);
    TestClient writer(server);
    std::string response;
    builder.StartQuery("CREATE UNIQUE INDEX CONCURRENTLY i ON t (k)", response);
    while (writer.Query("SELECT 'i'::regclass") != "i") Sleep(1ms);
    EXPECT_EQ(writer.Query("INSERT INTO t VALUES (-1, 19999)"), "INSERT 0 1");
    while (response.empty()) Sleep(10ms);
    EXPECT_EQ(response, "23505");
    EXPECT_EQ(writer.Query("DROP INDEX i"), "42704");
    VerifyContents(server);
  });
}

TEST(ConcurrentIndexTest, WaitForAnOpenTransactionDelaysOtherWritersOnlyBriefly) {
  RunWithServer([](TestServer& server) {
    TestClient holder(server);
    TestClient builder(server);
    TestClient writer(server);
    CreateNumberedTable(holder, 2);
    holder.Query("BEGIN; UPDATE t SET k = 0 WHERE id = 1");
    std::string response;
    builder.StartQuery("CREATE INDEX CONCURRENTLY ON t (padding)", response);
    writer.Query("SET lock_timeout = '25ms'");
    for (int index = 0; index < 200; ++index, Sleep(5ms))
      EXPECT_EQ(writer.Query("UPDATE t SET k = k + 1 WHERE id = 2"), "UPDATE 1");
    EXPECT_EQ(response, "");
    holder.Query("COMMIT");
    Sleep(1s);
    EXPECT_EQ(response, "CREATE INDEX");
  });
}

TEST(ConcurrentIndexTest, BuildEndsBesideOverlappingTransactionsAndDelaysNone) {
  for (const char* kind : {"INDEX", "UNIQUE INDEX"}) {
    RunWithServer([kind](TestServer& server) {
      constexpr int kRowCount = 12;
      TestClient builder(server);
      CreateNumberedTable(builder, kRowCount);
      builder.Query("DROP INDEX t_k_idx");
      std::deque<TestClient> writers;
      for (int index = 0; index < 3; ++index) writers.emplace_back(server).Query("SET lock_timeout = '1ms'; BEGIN");
      std::string response;
      int next_key = 1000;
      // Each transaction lasts 3 s, spans the build's steps, and changes its own rows in each round.
      for (int round = 0; round < 30; ++round, Sleep(1s)) {
        for (int index = 0; index < 3; ++index) {
          const int id = 1 + 3 * (round % 4) + index;
          EXPECT_EQ(writers[index].Query(fmt::format("UPDATE t SET k = {} WHERE id = {}", ++next_key, id)), "UPDATE 1");
        }
        writers[round % 3].Query(round % 5 == 0 ? "ROLLBACK; BEGIN; SET lock_timeout = '1ms'" : "COMMIT; BEGIN");
        if (round == 0) builder.StartQuery(fmt::format("CREATE {} CONCURRENTLY ON t (k)", kind), response);
      }
      EXPECT_EQ(response, "CREATE INDEX");
      for (TestClient& writer : writers) writer.Query("COMMIT");
      ExpectIndexMatchesTable(builder);
      VerifyContents(server);
    });
  }
}

TEST(ConcurrentIndexTest, LongLogIsRepairedAroundLockedEntries) {
  for (const char* kind : {"INDEX", "UNIQUE INDEX"}) {
    for (const char* ending : {"COMMIT", "ROLLBACK"}) {
      // The changes of the larger count exceed the memory for postponed entries.
      for (const int locked_row_count : {300, 20'000}) {
        SCOPED_TRACE(fmt::format("{}, {}, {} locked rows", kind, ending, locked_row_count));
        RunWithServer([&](TestServer& server) {
          TestClient builder(server);
          TestClient early_writer(server);
          TestClient logging_writer(server);
          TestClient maintaining_writer(server);
          builder.Query("CREATE TABLE t (id int PRIMARY KEY, k int)");
          ASSERT_EQ(CopyRows(builder, 30'000), "COPY 30000");
          early_writer.Query("BEGIN; UPDATE t SET k = k WHERE id = 0");
          std::string response;
          builder.StartQuery(fmt::format("CREATE {} CONCURRENTLY ON t (k)", kind), response);
          Sleep(1s);
          // The scan misses these changes. Each row takes the key that another had.
          EXPECT_EQ(logging_writer.Query("BEGIN; UPDATE t SET k = k + 1 WHERE id > 0"), "UPDATE 29999");
          early_writer.Query("COMMIT");
          Sleep(5s);
          EXPECT_EQ(maintaining_writer.Query("BEGIN; UPDATE t SET k = -1 WHERE id = 0"), "UPDATE 1");
          std::string update_response;
          maintaining_writer.StartQuery(fmt::format("UPDATE t SET k = -k WHERE id > 0 AND id <= {}", locked_row_count),
                                        update_response);
          logging_writer.Query("COMMIT");
          Sleep(5s);
          EXPECT_EQ(update_response, fmt::format("UPDATE {}", locked_row_count));
          EXPECT_EQ(response, "");
          maintaining_writer.Query(ending);
          while (response.empty()) Sleep(10ms);
          EXPECT_EQ(response, "CREATE INDEX");
          ExpectIndexMatchesTable(builder);
          VerifyContents(server);
        });
      }
    }
  }
}

TEST(ConcurrentIndexTest, FailoverAtAnyMomentLeavesNoWrongIndexAndNoLeakedPage) {
  for (const Duration delay : {0ms, 200ms, 500ms, 900ms, 1500ms}) {
    const auto fail_during_build = [delay](TestServer& first_server) {
      constexpr int kRowCount = 10'000;
      TestServer* server = &StartSlowServerWithRows(first_server, kRowCount);
      TestClient builder(*server);
      std::string response;
      {
        const RowShuffler shuffler(*server, kRowCount);
        builder.StartQuery("CREATE UNIQUE INDEX CONCURRENTLY i ON t (k)", response);
        Sleep(delay);
        server->storage.SetReadHook(nullptr);
        server = &FailOver(*server);
      }
      while (response.empty()) Sleep(100ms);
      TestClient client(*server);
      EXPECT_EQ(client.Query("UPDATE t SET k = -1 WHERE id = 0"), "UPDATE 1");
      ExpectIndexMatchesTable(client);
      EXPECT_EQ(client.Query("DROP TABLE t"), "DROP TABLE");
      EXPECT_THAT(VerifyContents(*server), testing::StartsWith("0 trees, 0 entries, 0 pages, 0 dropped trees"));
    };
    RunWithServer(fail_during_build, {}, kSmallTransactions);
  }
}

TEST(ForeignKeyTest, ReferenceAndRemovalWaitForEachOtherButNotForABalanceUpdate) {
  // Beyond 1,000 keys, a transaction locks them all.
  for (const int last_id : {1, 1500}) {
    RunWithServer([last_id](TestServer& server) {
      TestClient writer(server);
      TestClient remover(server);
      CreateNumberedTable(writer, 1501);
      writer.Query("CREATE TABLE entries (account int REFERENCES t)");
      // Neither may miss the other's commit while it is not durable.
      server.storage.SetDurabilityPaused(true);
      const auto expect_wait_and_violation = [](TestClient& holder, TestClient& waiter, const std::string& query) {
        std::string response;
        waiter.StartQuery(query, response);
        EXPECT_EQ(response, "") << query;
        holder.Query("COMMIT");
        Sleep(100ms);
        EXPECT_EQ(response, "23503") << query;
      };
      writer.Query(fmt::format("BEGIN; INSERT INTO entries SELECT generate_series(1, {})", last_id));
      EXPECT_EQ(remover.Query(fmt::format("UPDATE t SET k = 0 WHERE id = {}", last_id)), "UPDATE 1");
      expect_wait_and_violation(writer, remover, fmt::format("DELETE FROM t WHERE id = {}", last_id));

      remover.Query("DELETE FROM entries");
      EXPECT_EQ(remover.Query(fmt::format("BEGIN; DELETE FROM t WHERE id <= {}", last_id)),
                fmt::format("DELETE {}", last_id));
      TestClient late_writer(server);
      expect_wait_and_violation(remover, late_writer, fmt::format("INSERT INTO entries VALUES ({})", last_id));
    });
  }
}

TEST(ForeignKeyTest, OldSnapshotNeitherOrphansNorMissesARow) {
  RunWithServer([](TestServer& server) {
    TestClient old(server);
    TestClient other(server);
    CreateNumberedTable(other, 2);
    other.Query("CREATE TABLE entries (account int REFERENCES t)");
    for (const auto& [change, query] : {std::pair("DELETE FROM t WHERE id = 1", "INSERT INTO entries VALUES (1)"),
                                        std::pair("INSERT INTO entries VALUES (2)", "DELETE FROM t WHERE id = 2")}) {
      old.Query("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t");
      other.Query(change);
      EXPECT_EQ(old.Query(query), "23503") << query;
    }
  });
}

TEST(LiveSchemaTest, ValidationLetsWritersContinue) {
  RunWithServer([](TestServer& server) {
    TestClient validator(server);
    TestClient writer(server);
    CreateNumberedTable(writer, 2);
    writer.Query("ALTER TABLE t ADD CONSTRAINT c CHECK (k < 0) NOT VALID");
    writer.Query("BEGIN; UPDATE t SET k = -5 WHERE id = 1");
    EXPECT_EQ(validator.Query("BEGIN; ALTER TABLE t VALIDATE CONSTRAINT c"), "ALTER TABLE");
    EXPECT_EQ(writer.Query("COMMIT; UPDATE t SET k = -6 WHERE id = 2"), "UPDATE 1");
    EXPECT_EQ(writer.Query("UPDATE t SET k = 6 WHERE id = 2"), "23514");
  });
}

}  // namespace
}  // namespace hexad::sql
