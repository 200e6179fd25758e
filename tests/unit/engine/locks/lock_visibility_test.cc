// Locks are released before a commit is durable. The next holder must still see all that the previous one saw.
#include <gtest/gtest.h>

#include "unit/engine/test_database.h"

namespace hexad::engine {
namespace {

using LockVisibilityTest = SimulatedEngineTest;

TEST_F(LockVisibilityTest, WriterSeesTheCommitOfAnExclusiveTreeLockHolder) {
  for (const TreeLockMode mode : {TreeLockMode::kWriteExclusive, TreeLockMode::kExclusive}) {
    for (const bool waits : {false, true}) {
      RunTest([&] {
        const auto holder = writer->Begin();
        const auto next = writer->Begin();
        holder->LockTree(tree, mode);
        holder->Put(tree, "key", "value");
        std::optional<BackgroundCall> call;
        if (waits) call.emplace([&] { next->LockTree(tree, TreeLockMode::kShared); });
        storage->SetDurabilityPaused(true);
        holder->Commit();
        EXPECT_TRUE(waits ? call->WaitForSqlState() == "00000" : next->TryLockTree(tree, TreeLockMode::kShared));
        next->ObserveExclusiveHolders(tree);
        EXPECT_EQ(GetValue(*next, tree, "key"), "value");
      });
    }
  }
}

TEST_F(LockVisibilityTest, NextHolderSeesWhatAHolderWithoutACommitHasSeen) {
  const std::function<void(Transaction&)> releases[] = {[](Transaction& holder) { holder.Commit(); },
                                                        [](Transaction& holder) { holder.Rollback(); },
                                                        [](Transaction& holder) { holder.RollbackToSavepoint(0); }};
  for (const auto& release : releases) {
    RunTest([&] {
      TreeId other_tree = 0;
      writer->Run([&](Transaction& transaction) { other_tree = transaction.CreateTree(); });
      Sleep(1s);
      storage->SetDurabilityPaused(true);
      const auto inserter = writer->Begin();
      inserter->Insert(tree, "key", "value");
      inserter->Commit();

      const auto holder = writer->Begin();
      holder->CreateSavepoint();
      LockValue(*holder, other_tree, "mutex");
      EXPECT_EQ(LockValue(*holder, tree, "key"), "value");
      release(*holder);

      const auto next = writer->Begin();
      LockValue(*next, other_tree, "mutex");
      EXPECT_EQ(GetValue(*next, tree, "key"), "value");
    });
  }
}

}  // namespace
}  // namespace hexad::engine
