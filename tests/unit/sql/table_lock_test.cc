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

}  // namespace
}  // namespace hexad::sql
