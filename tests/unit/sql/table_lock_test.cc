#include <gtest/gtest.h>

#include "runtime/fiber.h"
#include "unit/sql/sql_fixture.h"

namespace hexad::sql {
namespace {

TEST(TableLockTest, WriteObservesAnExclusiveHolderWhenItIsExecutedAndNotWhenItIsPrepared) {
  RunWithServer([](TestServer& server) {
    TestClient holder(server);
    TestClient client(server);
    CreateNumberedTable(holder, 1);
    Sleep(1s);
    server.storage.SetDurabilityPaused(true);
    EXPECT_EQ(holder.Query("CREATE INDEX IF NOT EXISTS t_k_idx ON t (k); INSERT INTO t VALUES (2)"), "INSERT 0 1");

    Session& session = client.GetSession();
    const auto statement = session.Prepare("", session.Parse("DELETE FROM t").at(0), {});
    EXPECT_LT(session.GetObservations().lsn, holder.GetSession().GetLastCommitLsn());
    EXPECT_EQ(client.Execute(*client.Bind(statement)), "DELETE 2");
  });
}

TEST(TableLockTest, ReadObservesOnlyHoldersThatExcludedIt) {
  for (const char* query :
       {"SELECT k FROM t", "SELECT t.k FROM t JOIN t AS other USING (id)",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK TABLE t IN ACCESS SHARE MODE; SELECT k FROM t"}) {
    for (const auto& [mode, expected] : {std::pair("ACCESS EXCLUSIVE", "7"), std::pair("EXCLUSIVE", "-1")}) {
      SCOPED_TRACE(fmt::format("{} / {}", mode, query));
      RunWithServer([&](TestServer& server) {
        TestClient holder(server);
        CreateNumberedTable(holder, 1);
        Sleep(1s);
        server.storage.SetDurabilityPaused(true);
        EXPECT_EQ(holder.Query(fmt::format("LOCK TABLE t IN {} MODE; UPDATE t SET k = 7", mode)), "UPDATE 1");
        EXPECT_EQ(TestClient(server).Query(query), expected);
      });
    }
  }
}

}  // namespace
}  // namespace hexad::sql
