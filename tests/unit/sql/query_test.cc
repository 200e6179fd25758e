// What a comparison with PostgreSQL cannot show about queries: their plans, memory and stack.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "unit/sql/sql_fixture.h"

namespace hexad::sql {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr DatabaseOptions kSmallMemory{.work_memory_bytes = 256 << 10, .total_work_memory_bytes = 1 << 20};

TEST(QueryTest, JoinStartsAtTheSelectiveTableAndLooksUpTheOthers) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 0);
    for (const char* query :
         {"SELECT * FROM t a JOIN t b ON a.k = b.id JOIN t c ON c.id = b.k WHERE c.id = 5",
          "SELECT * FROM t a LEFT JOIN t b ON b.id = a.k WHERE b.id = 5",
          "SELECT * FROM (SELECT k, count(*) FROM t GROUP BY k UNION SELECT id, 1 FROM t) s WHERE k = 5",
          "WITH w AS (SELECT * FROM t) SELECT (SELECT max(k) FROM t WHERE k < w.id) FROM w WHERE id = 5",
          "DELETE FROM t WHERE id IN (SELECT id FROM t WHERE k > 5 LIMIT 10)",
          "UPDATE t SET k = v.k FROM (VALUES (1, 2), (3, 4)) v (id, k) WHERE t.id = v.id"}) {
      const std::string plan = client.Query(std::string("EXPLAIN ") + query);
      // The only full scan allowed is the one that may replace a lookup.
      EXPECT_THAT(plan, HasSubstr("Index ")) << query;
      size_t scan_count = 0;
      for (size_t offset = 0; (offset = plan.find("Seq Scan", offset + 1)) != std::string::npos;) ++scan_count;
      for (size_t offset = 0; (offset = plan.find("then Hash", offset + 1)) != std::string::npos;) --scan_count;
      EXPECT_EQ(scan_count, 0U) << plan;
    }
    EXPECT_THAT(client.Query("EXPLAIN SELECT * FROM t a JOIN t b ON b.id = a.k ORDER BY a.id DESC LIMIT 3"),
                Not(HasSubstr("Sort")));
  });
}

TEST(QueryTest, PushedConditionsHaveBoundedDepthAndSize) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 1);
    std::string conditions = "x.id <> 0";
    for (int value = 2; value < 20'000; ++value) conditions += fmt::format(" AND x.id <> {}", value);
    const auto chain_queries = [](const std::string& output, int query_count) {
      std::string text = "WITH w0 AS (SELECT id FROM t)";
      for (int index = 1; index <= query_count; ++index)
        text += fmt::format(", w{} AS (SELECT {} AS id FROM w{})", index, output, index - 1);
      return text + fmt::format(" SELECT id FROM w{} x WHERE ", query_count);
    };
    std::string nested_calls = "id";
    for (int level = 0; level < 60; ++level) nested_calls = fmt::format("abs({})", nested_calls);
    for (const std::string& query :
         {"SELECT x.id FROM t LEFT JOIN (SELECT id FROM t) x ON " + conditions,
          "SELECT id FROM (SELECT max(id) AS id FROM t GROUP BY k) x WHERE " + conditions,
          "SELECT id FROM (SELECT id FROM t UNION SELECT id FROM t) x WHERE " + conditions,
          chain_queries(nested_calls, 150) + "id > 0", chain_queries("id", 150) + conditions}) {
      EXPECT_EQ(client.Query(query), "1") << query.substr(0, 100);
    }
  });
}

// A new replica has an empty cache, so its joins read ahead.
TEST(QueryTest, ReadingAheadChangesNoResult) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 500, 400);
    const std::string failing_rows = "SELECT id + 0 / (id - 5) AS id FROM t WHERE id < 99";
    const std::pair<std::string, std::string> cases[] = {
        {fmt::format("SELECT b.k FROM ({}) a LEFT JOIN t b ON b.id = a.id LIMIT 3", failing_rows), "-1;-2;-3"},
        {fmt::format("SELECT b.k FROM ({}) a LEFT JOIN t b ON b.id = a.id LIMIT 5", failing_rows), "22012"},
        {fmt::format(
             "WITH w AS ({}) SELECT (SELECT b.k FROM w LEFT JOIN t b ON b.id = w.id LIMIT 1), (SELECT count(*) FROM w)",
             failing_rows),
         "22012"},
        {"SELECT (SELECT b.k FROM (SELECT CASE WHEN id > 3 - n THEN (SELECT id FROM t) ELSE id END AS id FROM t) a "
         "LEFT JOIN t b ON b.id = a.id LIMIT 1) FROM generate_series(1, 3) n",
         "21000"},
        {"SELECT count(*) FROM (SELECT id, set_config('app.id', id::text, true) AS name FROM t) a "
         "LEFT JOIN t b ON b.id = a.id WHERE set_config('app.copy', current_setting('app.id'), true) = name",
         "500"},
    };
    for (const auto& [query, expected] : cases) {
      EXPECT_EQ(TestClient(server.AddReplica()).Query(query), expected) << query;
    }
  });
}

TEST(QueryTest, KeyOfOneRowIsChargedWhileItGrows) {
  RunWithServer(
      [](TestServer& server) {
        TestClient client(server);
        CreateNumberedTable(client, 1, 4000);
        std::string keys = "a.padding";
        std::string equalities = "a.padding = b.padding";
        for (int index = 0; index < 1000; ++index) {
          keys += ", a.padding";
          equalities += " AND a.padding = b.padding";
        }
        for (const std::string& query :
             {"SELECT id FROM t a ORDER BY " + keys, "SELECT 1 FROM t a, t b ORDER BY " + keys,
              "SELECT count(*) FROM t a GROUP BY " + keys, "SELECT rank() OVER (PARTITION BY " + keys + ") FROM t a",
              "SELECT array_agg(id ORDER BY " + keys + ") FROM t a", "SELECT DISTINCT ON (" + keys + ") id FROM t a",
              "SELECT 1 FROM t a FULL JOIN t b ON " + equalities}) {
          EXPECT_EQ(client.Query(query), "53200") << query.substr(0, 100);
        }
        EXPECT_EQ(client.Query(fmt::format("SELECT array_agg(id ORDER BY {0}, {0}) FROM t a", keys)), "54011");
        EXPECT_EQ(client.Query(fmt::format("SELECT rank() OVER (PARTITION BY {0} ORDER BY {0}) FROM t a", keys)),
                  "54011");
        EXPECT_EQ(client.Query(fmt::format("SELECT 1 FROM t a, unnest({})",
                                           fmt::join(std::vector<std::string>(2000, "ARRAY[1]"), ","))),
                  "54011");
      },
      kSmallMemory);
}

TEST(QueryTest, JoinByIndexNeedsNoMemoryForItsTables) {
  RunWithServer(
      [](TestServer& server) {
        TestClient client(server);
        CreateNumberedTable(client, 4000, 200);
        EXPECT_EQ(client.Query("SELECT count(*), max(length(b.padding)) FROM t a JOIN t b ON b.id = -a.k"), "4000,200");
        EXPECT_EQ(
            client.Query("SELECT max(total) FROM (SELECT sum(length(padding)) OVER (ORDER BY id) AS total FROM t) s"),
            "800000");
      },
      kSmallMemory);
}

TEST(QueryTest, SortsAndGroupsOfTablesTakeSeveralPassesBeyondTheWorkMemory) {
  const auto run_queries = [](const DatabaseOptions& options) {
    std::vector<std::string> responses;
    RunWithServer(
        [&](TestServer& server) {
          TestClient client(server);
          CreateNumberedTable(client, 6000, 500);
          for (const char* query : {
                   "SELECT a.id, b.padding FROM t a JOIN t b ON b.id = -a.k ORDER BY a.id % 7, a.id DESC",
                   "SELECT padding, sum(k) OVER (PARTITION BY id % 5 ORDER BY -id) FROM t ORDER BY id % 5, -id",
                   "SELECT id % 5000, padding, sum(k), count(DISTINCT k) FROM t GROUP BY 1, 2 ORDER BY 1",
                   "SELECT count(*), sum(n) FROM (SELECT length(max(padding)) AS n FROM t GROUP BY k) s",
               }) {
            responses.push_back(client.Query(query));
            EXPECT_THAT(responses.back(), HasSubstr(",")) << query;
          }
        },
        options);
    return responses;
  };
  EXPECT_TRUE(run_queries({.work_memory_bytes = 1 << 20}) == run_queries({}));
}

TEST(QueryTest, SingleTableSortTakesSeveralPassesOverOneSnapshot) {
  const auto run_queries = [](const DatabaseOptions& options) {
    std::vector<std::string> responses;
    RunWithServer(
        [&](TestServer& server) {
          TestClient client(server);
          CreateNumberedTable(client, 6000, 500);
          for (const char* query : {
                   "SELECT id, padding FROM t ORDER BY id % 7, id DESC",
                   "SELECT id, padding FROM t WHERE k < -100 ORDER BY nullif(id % 9, 0) DESC, k",
                   "SELECT id, padding FROM t ORDER BY -id LIMIT 3000 OFFSET 2000",
               }) {
            responses.push_back(client.Query(query));
            EXPECT_THAT(responses.back(), HasSubstr(",")) << query;
          }
          client.Query("BEGIN");
          client.Query("DECLARE sorted CURSOR FOR SELECT id, k, padding FROM t ORDER BY id % 7, id");
          EXPECT_EQ(client.Query("UPDATE t SET k = k - 10000 WHERE id % 3 = 0"), "UPDATE 2000");
          responses.push_back(client.Query("FETCH 1000 FROM sorted"));
          EXPECT_EQ(client.Query("DELETE FROM t WHERE id % 2 = 0"), "DELETE 3000");
          // The rows of one FETCH must fit into the work memory.
          for (int fetch_index = 0; fetch_index < 5; ++fetch_index) {
            responses.push_back(client.Query("FETCH 1000 FROM sorted"));
            EXPECT_EQ(std::ranges::count(responses.back(), ';'), 999);
          }
        },
        options);
    return responses;
  };
  EXPECT_TRUE(run_queries({.work_memory_bytes = 1 << 20}) == run_queries({}));
}

TEST(QueryTest, InputThatCanChangeIsReadOnlyOnce) {
  RunWithServer(
      [](TestServer& server) {
        TestClient client(server);
        CreateNumberedTable(client, 6000, 100);
        EXPECT_EQ(client.Query("SELECT count(*) FROM t GROUP BY padding, random()"), "53200");
        EXPECT_EQ(client.Query("SELECT id FROM t, generate_series(1, 2) ORDER BY padding, random()"), "53200");
        EXPECT_EQ(client.Query("SELECT padding FROM t ORDER BY random()"), "53200");
        EXPECT_EQ(client.Query("SELECT padding FROM t WHERE random() < 2 ORDER BY -id"), "53200");
      },
      kSmallMemory);
}

TEST(QueryTest, EveryBufferIsLimitedAndReleased) {
  RunWithServer(
      [](TestServer& server) {
        TestClient client(server);
        const std::string rows = "(SELECT n, repeat('x', 100) || n AS s FROM generate_series(1, 20000) n LIMIT 20000)";
        for (const char* pattern : {
                 "SELECT s FROM {0} a GROUP BY s",
                 "SELECT count(DISTINCT s) FROM {0} a",
                 "SELECT max(s) FROM {0} a GROUP BY n % 2500",
                 "SELECT a.s, b.s FROM {0} a JOIN {0} b USING (n)",
                 "SELECT a.s, b.s FROM {0} a FULL JOIN {0} b USING (n)",
                 "SELECT 'y' IN (SELECT s FROM {0} a)",
                 "SELECT s FROM {0} a EXCEPT SELECT s FROM {0} b",
                 "WITH w AS MATERIALIZED {0} SELECT count(*) FROM w",
                 "SELECT s, count(*) OVER () FROM {0} a",
                 "SELECT s FROM {0} a ORDER BY s",
                 "WITH RECURSIVE w (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM w) SELECT count(*) FROM w",
             }) {
          const std::string query = fmt::format(fmt::runtime(pattern), rows);
          // A leak would exhaust the quota of all sessions, whose error names it.
          for (int repetition = 0; repetition < 10; ++repetition) {
            ASSERT_EQ(client.Query(query), "53200") << query;
            ASSERT_THAT(client.last_error_message, HasSubstr("work memory limit")) << query;
          }
        }
      },
      kSmallMemory);
}

TEST(QueryTest, ChainsOfCtesAndJoinsAreRefusedBeforeTheStackOverflows) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    for (const char* step :
         {"c{1} AS (SELECT n + 1 AS n FROM c{0})", "c{1} AS MATERIALIZED (SELECT n + 1 AS n FROM c{0})",
          "c{1} AS MATERIALIZED (SELECT (SELECT max(n) FROM c{0}) + 1 AS n)"}) {
      for (const int length : {20, 300, 700, 1000, 1300, 5000}) {
        std::string query = "WITH c0 AS (SELECT 0 AS n)";
        for (int index = 0; index < length; ++index) query += ", " + fmt::format(fmt::runtime(step), index, index + 1);
        const std::string response = client.Query(fmt::format("{} SELECT n FROM c{}", query, length));
        EXPECT_TRUE(response == std::to_string(length) || (length > 20 && response == "54001"))
            << step << ": " << response;
      }
    }
    std::string query = "SELECT count(*) FROM generate_series(1, 1) s0";
    for (int index = 1; index < 100; ++index) query += fmt::format(", generate_series(1, 1) s{}", index);
    EXPECT_EQ(client.Query(query), "1");
    EXPECT_EQ(client.Query(query + ", generate_series(1, 1)"), "54001");
  });
}

TEST(QueryTest, PortalsOfOnePlanKeepTheirOwnRowsAndSnapshots) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 3);
    client.Query("BEGIN");
    const auto statement = client.Prepare(
        "SELECT a.id, (SELECT count(*) FROM t WHERE id >= a.id) FROM t a JOIN t b ON b.id = -a.k WHERE a.id >= $1 "
        "ORDER BY a.id");
    const auto first = client.Bind(statement, {int64_t{1}}, /*is_named=*/true);
    EXPECT_EQ(client.Execute(*first, 1), "1,3...");
    client.Query("DELETE FROM t WHERE id = 3");
    const auto second = client.Bind(statement, {int64_t{2}}, /*is_named=*/true);
    EXPECT_EQ(client.Execute(*second, 1), "2,1...");
    EXPECT_EQ(client.Execute(*first), "2,2;3,1");
  });
}

TEST(QueryTest, PreparedJoinFollowsAChangeOfAnyOfItsTables) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    TestClient other(server);
    client.Query("CREATE TABLE a (x int); CREATE TABLE b (x int); INSERT INTO a VALUES (1); INSERT INTO b VALUES (1)");
    const auto statement = client.Prepare("SELECT count(*) FROM a WHERE x IN (SELECT x FROM b)");
    const auto execute = [&] {
      std::string response = client.Execute(*client.Bind(statement));
      client.GetSession().CommitImplicitTransaction();
      return response;
    };
    EXPECT_EQ(execute(), "1");
    other.Query("DROP TABLE b; CREATE TABLE b (y text, x bigint); INSERT INTO b VALUES ('', 2)");
    EXPECT_EQ(execute(), "0");
    other.Query("INSERT INTO b VALUES ('', 1)");
    EXPECT_EQ(execute(), "1");
  });
}

}  // namespace
}  // namespace hexad::sql
