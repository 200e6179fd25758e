#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <list>
#include <random>

#include "unit/engine/test_database.h"

namespace hexad::engine {
namespace {

using enum TreeLockMode;
using TreeLockTest = SimulatedEngineTest;

TEST_F(TreeLockTest, EachWaiterOfALongQueueHasOneEntryInTheWaitGraph) {
  RunTest([&] {
    constexpr size_t kWaiterCount = 600;
    const auto holder = writer->Begin();
    holder->LockTree(tree, kShared);
    std::list<BackgroundCall> calls;
    for (size_t index = 0; index < kWaiterCount; ++index) {
      const TreeLockMode mode = std::array{kExclusive, kRead, kWriteExclusive, kShared}[index % 4];
      calls.emplace_back([&, mode] { writer->Begin()->LockTree(tree, mode); });
    }
    Sleep(1s);
    EXPECT_EQ(writer->engine->ListLockWaits().size(), kWaiterCount);
    holder->Rollback();
    for (BackgroundCall& call : calls) EXPECT_EQ(call.WaitForSqlState(), "00000");
  });
}

TEST_F(TreeLockTest, CycleThroughAQueuedRequestIsBrokenByAGrantOutOfTurn) {
  for (const auto& [queued_mode, late_mode] : {std::pair(kExclusive, kRead), std::pair(kWriteExclusive, kShared)}) {
    for (const bool is_closed_by_row_wait : {false, true}) {
      RunTest([&] {
        const auto holder = writer->Begin();
        const auto late = writer->Begin();
        holder->LockTree(tree, kShared);
        LockValue(*late, tree, "key");
        const std::function<void()> wait_for_tree = [&] {
          late->LockTree(tree, late_mode);
          late->Rollback();
        };
        const std::function<void()> wait_for_row = [&] {
          LockValue(*holder, tree, "key");
          holder->Rollback();
        };
        BackgroundCall queued_call([&] { writer->Begin()->LockTree(tree, queued_mode); });
        BackgroundCall first_call(is_closed_by_row_wait ? wait_for_tree : wait_for_row);
        Sleep(1s);
        EXPECT_EQ(GetSqlState(is_closed_by_row_wait ? wait_for_row : wait_for_tree), "00000");
        EXPECT_EQ(first_call.WaitForSqlState(), "00000");
        EXPECT_EQ(queued_call.WaitForSqlState(), "00000");
      });
    }
  }
}

TEST_F(TreeLockTest, CycleThroughAQueuedRequestIsADeadlockIfAHolderPreventsTheGrantOutOfTurn) {
  for (const bool is_closed_by_row_wait : {false, true}) {
    RunTest([&] {
      const auto reader = writer->Begin();
      const auto unrelated_holder = writer->Begin();
      const auto late = writer->Begin();
      reader->LockTree(tree, kRead);
      unrelated_holder->LockTree(tree, kShared);
      LockValue(*late, tree, "key");
      // kWriteExclusive does not conflict with `reader`, so the only cycle passes through `queued_call`.
      const std::function<void()> wait_for_tree = [&] { late->LockTree(tree, kWriteExclusive); };
      const std::function<void()> wait_for_row = [&] { LockValue(*reader, tree, "key"); };
      BackgroundCall queued_call([&] { writer->Begin()->LockTree(tree, kExclusive); });
      BackgroundCall first_call(is_closed_by_row_wait ? wait_for_tree : wait_for_row);
      Sleep(1s);
      EXPECT_EQ(GetSqlState(is_closed_by_row_wait ? wait_for_row : wait_for_tree), "40P01");
      (is_closed_by_row_wait ? reader : late)->Rollback();
      unrelated_holder->Rollback();
      EXPECT_EQ(first_call.WaitForSqlState(), "00000");
      (is_closed_by_row_wait ? late : reader)->Rollback();
      EXPECT_EQ(queued_call.WaitForSqlState(), "00000");
    });
  }
}

TEST_F(TreeLockTest, RandomRequestsNeverConflictAndAllEnd) {
  RunTest([&] {
    constexpr size_t kSessionCount = 8;
    constexpr size_t kTreeCount = 2;
    // By tree and session.
    std::array<std::array<std::optional<TreeLockMode>, kSessionCount>, kTreeCount> held_modes;
    std::mt19937 generator(1);
    size_t deadlock_count = 0;
    const auto take_lock = [&](Transaction& transaction, size_t session) {
      const size_t tree_index = generator() % kTreeCount;
      const TreeLockMode mode =
          std::array{kRead, kRead, kShared, kShared, kWriteExclusive, kExclusive}[generator() % 6];
      transaction.BeginStatement(Isolation::kReadCommitted, kNoDeadline, generator() % 4 == 0 ? 15ms : 0ms);
      transaction.LockTree(tree + tree_index, mode);
      for (size_t other = 0; other < kSessionCount; ++other) {
        const std::optional<TreeLockMode> other_mode = held_modes[tree_index][other];
        if (other == session || !other_mode) continue;
        const auto [weaker, stronger] = std::minmax(mode, *other_mode);
        EXPECT_TRUE(stronger <= kShared || (stronger == kWriteExclusive && weaker == kRead));
      }
      held_modes[tree_index][session] = std::max(held_modes[tree_index][session], std::optional(mode));
      Sleep(generator() % 8 * 1ms);
    };
    std::list<BackgroundCall> calls;
    for (size_t session = 0; session < kSessionCount; ++session) {
      calls.emplace_back([&, session] {
        for (int round = 0; round < 10000; ++round) {
          const auto transaction = writer->Begin();
          const std::string sql_state = GetSqlState([&] {
            for (size_t count = 1 + generator() % 4; count > 0; --count) take_lock(*transaction, session);
          });
          EXPECT_THAT(sql_state, testing::AnyOf("00000", "40P01", "55P03"));
          deadlock_count += sql_state == "40P01" ? 1 : 0;
          for (auto& modes : held_modes) modes[session].reset();
        }
      });
    }
    for (BackgroundCall& call : calls) EXPECT_EQ(call.WaitForSqlState(), "00000");
    EXPECT_GT(deadlock_count, 0);
  });
}

}  // namespace
}  // namespace hexad::engine
