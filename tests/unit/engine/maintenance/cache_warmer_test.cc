#include "unit/engine/test_database.h"

namespace hexad::engine {
namespace {

constexpr uint64_t kRowCount = 4000;
// About seven rows fit a leaf, and as many keys an inner node.
constexpr uint64_t kLeafStride = 10;

std::string MakeLongKey(uint64_t number) {
  return std::string(1000, static_cast<char>('a' + number / 400)) + MakeKey(number);
}

class CacheWarmerTest : public SimulatedEngineTest {
 protected:
  CacheWarmerTest() { options.cache_bytes = size_t{16} << 20; }

  void RunWithReplica(const std::function<void()>& body) {
    RunTest([&] {
      for (uint64_t begin = 0; begin < kRowCount; begin += 100) UpdateRows(begin, begin + 100, 1);
      replica_ = &database->StartServer();
      body();
    });
  }

  void UpdateRows(uint64_t begin, uint64_t end, uint64_t stride = kLeafStride) {
    const std::string value = MakeKey(++update_count_);
    writer->Run([&](Transaction& transaction) {
      for (uint64_t number = begin; number < end; number += stride) transaction.Put(tree, MakeLongKey(number), value);
    });
  }

  size_t CountPageReads(const std::function<void()>& body) {
    const size_t initial_count = storage->GetStatistics().page_read_count;
    body();
    return storage->GetStatistics().page_read_count - initial_count;
  }

  size_t CountReplicaMisses(uint64_t begin, uint64_t end) {
    return CountPageReads([&] {
      for (uint64_t number = begin; number < end; number += kLeafStride) {
        EXPECT_EQ(GetValue(*replica_->Begin(), tree, MakeLongKey(number)),
                  GetValue(*writer->Begin(), tree, MakeLongKey(number)));
      }
    });
  }

  TestServer* replica_ = nullptr;
  uint64_t update_count_ = 0;
};

TEST_F(CacheWarmerTest, LikelySuccessorLoadsTheInnerNodesAndThePagesThatChangeTwice) {
  RunWithReplica([&] {
    replica_->engine->HandleSuccessorChange(true);
    Sleep(2s);
    // Pages with the same hash are loaded in turn.
    for (int round = 0; round < 5; ++round, Sleep(1s)) UpdateRows(0, 1000);
    for (const Duration interval : {1ms, 1000ms}) {
      UpdateRows(1000, 2000);
      Sleep(interval);
    }
    for (const Duration interval : {10s, 1s}) {
      UpdateRows(2000, 3000);
      Sleep(interval);
    }
    EXPECT_EQ(CountReplicaMisses(0, 1000), 0);
    // Only the leaves, of which the first may have been read for the previous range.
    EXPECT_NEAR(CountReplicaMisses(1000, 2000), 100, 1);
    EXPECT_NEAR(CountReplicaMisses(2000, 3000), 100, 1);
  });
}

TEST_F(CacheWarmerTest, OtherReplicaLoadsNothing) {
  RunWithReplica([&] {
    replica_->engine->HandleSuccessorChange(true);
    replica_->engine->HandleSuccessorChange(false);
    const auto update_repeatedly = [&] {
      for (int round = 0; round < 4; ++round, Sleep(1s)) UpdateRows(0, 1000);
    };
    EXPECT_EQ(CountPageReads(update_repeatedly), 0);
  });
}

TEST_F(CacheWarmerTest, BurstOfChangesLoadsATenthOfASecondsPages) {
  RunWithReplica([&] {
    replica_->engine->HandleSuccessorChange(true);
    Sleep(2s);
    const auto update_twice = [&] {
      for (int round = 0; round < 2; ++round, Sleep(1s)) UpdateRows(0, kRowCount);
    };
    // This cache of 1,900 frames loads as many pages in a second, and 400 have changed.
    EXPECT_NEAR(CountPageReads(update_twice), 190, 5);
  });
}

}  // namespace
}  // namespace hexad::engine
