#include "storage/repair/priority_semaphore.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "runtime/fiber.h"
#include "simulation/simulator.h"

namespace hexad::storage {
namespace {

TEST(PrioritySemaphoreTest, AdmitsTheLowestRankFirstAndForgetsWaitersThatTimeOut) {
  simulation::RunSimulated([](Environment&) {
    PrioritySemaphore semaphore(1);
    ASSERT_TRUE(semaphore.Acquire(9, kNoDeadline));
    const std::vector<size_t> ranks = {5, 3, 5, 4};
    std::vector<size_t> admitted_indexes;
    for (size_t index = 0; index < ranks.size(); ++index) {
      Spawn([&, index] {
        ASSERT_TRUE(semaphore.Acquire(ranks[index], kNoDeadline));
        admitted_indexes.push_back(index);
        Sleep(1ms);
        semaphore.Release();
      });
      Sleep(1ms);
    }
    EXPECT_FALSE(semaphore.Acquire(0, GetTime() + 1ms));
    semaphore.Release();
    Sleep(1s);
    EXPECT_THAT(admitted_indexes, testing::ElementsAre(1, 3, 0, 2));
  });
}

}  // namespace
}  // namespace hexad::storage
