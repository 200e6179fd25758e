#include <gtest/gtest.h>

#include "absl/strings/str_join.h"
#include "unit/sql/sql_fixture.h"

namespace hexad::sql {
namespace {

constexpr DatabaseOptions kSmallWorkMemory{.work_memory_bytes = size_t{256} << 10};

std::string RepeatItem(const std::string& item, size_t count) {
  return absl::StrJoin(std::vector<std::string>(count, item), ", ");
}

TEST(IntermediateMemoryTest, CastResultIsChargedOnlyWhileItIsHeld) {
  const auto run_statements = [](TestServer& server) {
    TestClient client(server);
    ASSERT_EQ(client.Query("CREATE TABLE files (id int PRIMARY KEY, content bytea CHECK (content::text <> ''))"),
              "CREATE TABLE");
    for (int id = 0; id < 1000; ++id)
      client.copy_input += fmt::format("{}\t{:x<{}}\n", id, "", id % 2 == 0 ? 10 : 2000);
    EXPECT_EQ(client.Query("COPY files FROM STDIN"), "COPY 1000");
    EXPECT_EQ(client.Query("SELECT count(*) FROM files WHERE content::text <> ''"), "1000");
    EXPECT_EQ(client.Query("UPDATE files SET content = (content::text || '00')::bytea"), "UPDATE 1000");
    EXPECT_EQ(client.Query(fmt::format("SELECT id FROM files WHERE '' IN ({})", RepeatItem("content::text", 100))),
              "53200");
  };
  RunWithServer(run_statements, kSmallWorkMemory);
}

TEST(IntermediateMemoryTest, WideNumericsAndFunctionResultsAreCharged) {
  const auto run_statements = [](TestServer& server) {
    TestClient client(server);
    CreateNumberedTable(client, 1);
    EXPECT_EQ(client.Query(fmt::format("SELECT 0 IN ({}) FROM t", RepeatItem("id + 1e900", 100))), "f");
    EXPECT_EQ(client.Query(fmt::format("SELECT 0 IN ({}) FROM t", RepeatItem("id + 1e900", 1000))), "53200");
    ASSERT_EQ(client.Query(fmt::format("SET search_path = public, {}", RepeatItem("other", 1000))), "SET");
    EXPECT_EQ(client.Query(fmt::format("SELECT '' IN ({})", RepeatItem("current_setting('search_path')", 100))),
              "53200");
  };
  RunWithServer(run_statements, kSmallWorkMemory);
}

TEST(IntermediateMemoryTest, KeysOfAListAreCharged) {
  const auto run_statements = [](TestServer& server) {
    TestClient client(server);
    const std::string long_name(2000, 'x');
    ASSERT_EQ(client.Query("CREATE TABLE v (name text, id int, PRIMARY KEY (name, id))"), "CREATE TABLE");
    ASSERT_EQ(client.Query(fmt::format("INSERT INTO v VALUES ('{}', 1)", long_name)), "INSERT 0 1");
    const auto select_rows = [&client](std::string_view table, const std::string& name, size_t item_count) {
      return client.Query(fmt::format("SELECT count(*) FROM {} WHERE name = '{}' AND id IN ({})", table, name,
                                      RepeatItem("1", item_count)));
    };
    EXPECT_EQ(select_rows("v", long_name, 10), "1");
    EXPECT_EQ(select_rows("v", long_name, 1000), "53200");
    EXPECT_EQ(select_rows("v", long_name + long_name, 1000), "0");
    // Padding is not part of a key.
    ASSERT_EQ(
        client.Query("CREATE TABLE w (name bpchar, id int, PRIMARY KEY (name, id)); INSERT INTO w VALUES ('a', 1)"),
        "INSERT 0 1");
    EXPECT_EQ(select_rows("w", "a" + std::string(3000, ' '), 1000), "1");
  };
  RunWithServer(run_statements, kSmallWorkMemory);
}

}  // namespace
}  // namespace hexad::sql
