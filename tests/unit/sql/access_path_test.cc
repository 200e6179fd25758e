#include <gtest/gtest.h>

#include "unit/sql/sql_fixture.h"

namespace hexad::sql {
namespace {

constexpr int kRowCount = 5000;
constexpr size_t kPaddingBytes = 400;

// Runs `query` on a replica with an empty cache, and returns the number of pages that it read.
size_t CountPageReads(TestServer& server, std::string_view query, std::string_view expected_response) {
  TestClient client(server.AddReplica());
  const size_t initial_count = server.storage.GetStatistics().page_read_count;
  EXPECT_EQ(client.Query(query), expected_response) << query;
  return server.storage.GetStatistics().page_read_count - initial_count;
}

TEST(AccessPathTest, SelectiveQueriesReadFewPages) {
  const std::vector<std::pair<std::string_view, std::string_view>> cases = {
      {"SELECT k FROM t WHERE id = 2500", "-2500"},
      {"SELECT k FROM t WHERE 2500::bigint = id AND k < 0", "-2500"},
      {"SELECT k FROM t WHERE id IN (4000, 7, NULL, 7) ORDER BY id DESC", "-4000;-7"},
      {"SELECT sum(k) FROM t WHERE id BETWEEN 2000 AND 2001", "-4001"},
      {"SELECT id FROM t WHERE k = -2500 AND padding <> ''", "2500"},
      {"SELECT id FROM t WHERE k < -4998 ORDER BY id", "4999;5000"},
      {"SELECT count(*) FROM t WHERE k BETWEEN -3000 AND -2001", "1000"},
      {"SELECT id FROM t ORDER BY id DESC LIMIT 2", "5000;4999"},
      {"SELECT id FROM t WHERE padding <> '' ORDER BY k LIMIT 2", "5000;4999"},
      {"SELECT id FROM t ORDER BY k DESC, id DESC LIMIT 1 OFFSET 1", "2"},
      {"SELECT min(id), max(id), min(k), max(k) FROM t", "1,5000,-5000,-1"},
      {"SELECT id FROM t WHERE 1 = 0", ""},
  };
  RunWithServer([&cases](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, kRowCount, kPaddingBytes);
    const size_t scan_page_count = CountPageReads(server, "SELECT count(padding) FROM t", "5000");
    for (const auto& [query, expected_response] : cases) {
      EXPECT_LT(CountPageReads(server, query, expected_response), scan_page_count / 5) << query;
    }
  });
}

// The index on k returns rows in descending order of id, and the table in ascending order.
TEST(AccessPathTest, EachExecutionBypassesTheIndexIfItsRangeIsWide) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, kRowCount);
    const auto select = client.Prepare("SELECT id FROM t WHERE k BETWEEN $1 AND -3 AND padding = ''");
    const auto read_first_rows = [&](int64_t min_k) { return client.Execute(*client.Bind(select, {min_k}), 2); };
    EXPECT_EQ(read_first_rows(-10), "10;9...");
    EXPECT_EQ(read_first_rows(-4000), "3;4...");
    EXPECT_EQ(read_first_rows(-20), "20;19...");
    EXPECT_EQ(client.Query("SELECT count(padding), max(id) FROM t WHERE k BETWEEN -4000 AND -3"), "3998,4000");
    EXPECT_EQ(client.Query("UPDATE t SET k = k - 1 WHERE k < -1000"), "UPDATE 4000");
    EXPECT_EQ(client.Query("DELETE FROM t WHERE k < -1002"), "DELETE 3999");
  });
}

TEST(AccessPathTest, SessionsShareTheTotalWorkMemory) {
  const auto body = [](TestServer& server) {
    TestClient first(server);
    TestClient second(server);
    CreateNumberedTable(first, 7, 100'000);
    const char* const sort = "SELECT id, padding FROM t ORDER BY -id";
    auto portal = first.Bind(first.Prepare(sort));
    EXPECT_TRUE(first.Execute(*portal, 1).ends_with("..."));
    EXPECT_EQ(second.Query(sort), "53200");
    EXPECT_EQ(second.Query("SELECT id FROM t ORDER BY -id"), "7;6;5;4;3;2;1");
    portal.reset();

    const auto failing_update = first.Prepare("UPDATE t SET k = 1 / (id - 7) RETURNING padding");
    EXPECT_EQ(first.Execute(*first.Bind(failing_update)), "22012");
    EXPECT_TRUE(second.Query(sort).starts_with("7,"));
  };
  RunWithServer(body, {.total_work_memory_bytes = size_t{1} << 20});
}

TEST(AccessPathTest, WorkMemoryBoundsSortsButNotTopRowsOrScans) {
  const auto body = [](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, kRowCount, kPaddingBytes);
    EXPECT_EQ(client.Query("SELECT id FROM t ORDER BY -id LIMIT 2 OFFSET 1"), "4999;4998");
    EXPECT_EQ(client.Query("SELECT id FROM t ORDER BY id DESC OFFSET 4999"), "1");
    EXPECT_EQ(client.Query("SELECT id FROM t ORDER BY -id"), "53200");
    EXPECT_EQ(client.Query("SELECT DISTINCT k FROM t"), "53200");
    EXPECT_EQ(client.Query("DELETE FROM t RETURNING *"), "53200");
    EXPECT_EQ(client.Query("SELECT count(*) FROM t"), "5000");
  };
  RunWithServer(body, {.work_memory_bytes = 10'000});
}

TEST(AccessPathTest, UpdateVisitsEachRowOnceWhileMovingIt) {
  RunWithServer([](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 3);
    EXPECT_EQ(client.Query("UPDATE t SET k = k + 10 WHERE k IN (-1, 9, 19)"), "UPDATE 1");
    EXPECT_EQ(client.Query("UPDATE t SET id = id + 10 WHERE id IN (2, 12, 22)"), "UPDATE 1");
    EXPECT_EQ(client.Query("UPDATE t SET id = id + 100 WHERE k > -100"), "UPDATE 3");
    EXPECT_EQ(client.Query("SELECT id, k FROM t WHERE k > -100 ORDER BY k"), "103,-3;112,-2;101,9");
  });
}

}  // namespace
}  // namespace hexad::sql
