#include "storage/copy/redo_block_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <random>
#include <vector>

#include "simulation/simulator.h"

namespace hexad::storage {
namespace {

constexpr size_t kBlockBytes = RedoBlockPool::kBlockBytes;
constexpr size_t kHugePageBytes = 4 * kBlockBytes;
constexpr size_t kMaxReserveBytes = 8 * kBlockBytes;

class RedoBlockPoolTest : public testing::Test {
 protected:
  void RunTest(const std::function<void()>& body) {
    simulator_.RunFiber([&](Environment&) { body(); });
  }

  void AllocateBlocks(size_t count) {
    while (count-- > 0) blocks_.push_back(pool_.AllocateBlock(/*is_first_block=*/false));
  }

  void FreeRandomBlocks(size_t count) {
    std::ranges::shuffle(blocks_, generator_);
    blocks_.resize(blocks_.size() - count);
  }

  void RunPeriods(int count) {
    while (count-- > 0) {
      pool_.AdjustReserve(*EventLoop::GetCurrent(), kMaxReserveBytes);
      Sleep(1ms);
    }
  }

  RedoBlockPool pool_;
  std::vector<std::shared_ptr<char[]>> blocks_;
  std::mt19937 generator_{1};
  simulation::Simulator simulator_;
};

TEST_F(RedoBlockPoolTest, StaysWithinThePeakUsePlusTheReserveWhenBlocksAreFreedOutOfOrder) {
  RunTest([&] {
    constexpr size_t kPeakCount = 60;
    for (int round = 0; round < 2000; ++round) {
      if (blocks_.size() == kPeakCount) FreeRandomBlocks(kPeakCount / 3);
      AllocateBlocks(1);
      RunPeriods(3);
      ASSERT_LE(pool_.GetPooledBytes(), kPeakCount * kBlockBytes + kMaxReserveBytes + kHugePageBytes);
    }
  });
}

TEST_F(RedoBlockPoolTest, ShrinksUnderALighterLoad) {
  RunTest([&] {
    AllocateBlocks(100);
    FreeRandomBlocks(100);
    for (int round = 0; round < 500; ++round) {
      blocks_.clear();
      AllocateBlocks(1);
      RunPeriods(10);
    }
    EXPECT_LE(pool_.GetPooledBytes(), kMaxReserveBytes + kHugePageBytes);
  });
}

TEST_F(RedoBlockPoolTest, IdlePoolKeepsOnlyThePagesThatAreInUse) {
  RunTest([&] {
    AllocateBlocks(100);
    FreeRandomBlocks(99);
    blocks_.front().get()[kBlockBytes - 1] = 'x';
    RunPeriods(100);
    EXPECT_EQ(pool_.GetPooledBytes(), kHugePageBytes);
    EXPECT_EQ(blocks_.front().get()[kBlockBytes - 1], 'x');

    blocks_ = {pool_.AllocateBlock(/*is_first_block=*/true)};
    RunPeriods(1);
    EXPECT_EQ(pool_.GetPooledBytes(), 0);
  });
}

}  // namespace
}  // namespace hexad::storage
