#include <gtest/gtest.h>

#include "runtime/fiber.h"
#include "unit/sql/sql_fixture.h"

namespace hexad::sql {
namespace {

constexpr int kStoredRowCount = 4000;
constexpr int kScatteredRowCount = 100;
constexpr Duration kReadLatency = 10ms;

// Wide, so that a leaf holds few keys.
std::string FormatRow(int id, int code) { return fmt::format("{0:0500}\t{1:0500}\n", id, code); }

// Stores the even ids and codes, and runs `body` on a writer that has none of them cached.
void RunWithColdTable(const std::function<void(TestServer&, TestClient&)>& body) {
  RunWithServer([&](TestServer& first_writer) {
    TestClient loader(first_writer);
    ASSERT_EQ(loader.Query("CREATE TABLE t (id text PRIMARY KEY, code text UNIQUE)"), "CREATE TABLE");
    for (int index = 0; index < kStoredRowCount; ++index) loader.copy_input += FormatRow(2 * index, 2 * index);
    ASSERT_EQ(loader.Query("COPY t FROM STDIN"), fmt::format("COPY {}", kStoredRowCount));

    TestServer& server = first_writer.AddReplica();
    server.volume.Promote();
    while (server.engine->GetRole() != engine::Role::kWriter) Sleep(1ms);
    TestClient client(server);
    // A key is prefetched only once its tree's root is known.
    ASSERT_EQ(client.Query("BEGIN; INSERT INTO t VALUES ('', ''); ROLLBACK"), "ROLLBACK");
    server.storage.SetReadHook([](PageId) {
      Sleep(kReadLatency);
      return absl::OkStatus();
    });
    body(server, client);
  });
}

// Each key is in a leaf of its own. The ids ascend, and the codes do not.
std::string FormatScatteredRows() {
  constexpr int kStride = 2 * kStoredRowCount / kScatteredRowCount;
  std::string rows;
  for (int index = 0; index < kScatteredRowCount; ++index) {
    rows += FormatRow(index * kStride + 1, index * 37 % kScatteredRowCount * kStride + 1);
  }
  return rows;
}

TEST(CopyTest, UniquenessChecksOverlapTheirReads) {
  RunWithColdTable([](TestServer& server, TestClient& client) {
    const size_t initial_read_count = server.storage.GetStatistics().page_read_count;
    const TimePoint start_time = GetTime();
    client.copy_input = FormatScatteredRows();
    EXPECT_EQ(client.Query("COPY t FROM STDIN"), fmt::format("COPY {}", kScatteredRowCount));
    EXPECT_LT((GetTime() - start_time) / kReadLatency, kScatteredRowCount / 4);
    EXPECT_GT(server.storage.GetStatistics().page_read_count - initial_read_count, 3 * kScatteredRowCount / 2);
    EXPECT_EQ(client.Query("SELECT count(*) FROM t"), std::to_string(kStoredRowCount + kScatteredRowCount));
  });
}

TEST(CopyTest, PrefetchedKeysAreStillChecked) {
  // A stored id, a stored code, and an id and a code of the same statement.
  for (const auto& [id, code] : {std::pair(5000, 3), std::pair(3, 5000), std::pair(1, 3), std::pair(3, 1)}) {
    RunWithColdTable([row = FormatRow(id, code)](TestServer&, TestClient& client) {
      client.copy_input = FormatScatteredRows() + row;
      EXPECT_EQ(client.Query("COPY t FROM STDIN"), "23505");
      EXPECT_EQ(client.Query("SELECT count(*) FROM t"), std::to_string(kStoredRowCount));
    });
  }
}

}  // namespace
}  // namespace hexad::sql
