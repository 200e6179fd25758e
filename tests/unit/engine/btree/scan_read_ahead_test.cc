#include "runtime/fiber.h"
#include "unit/engine/test_database.h"

namespace hexad::engine {
namespace {

constexpr Duration kReadDuration = 10ms;
// Two rows fill a leaf.
constexpr uint64_t kLeafCount = 12'000;
constexpr uint64_t kRowCount = 2 * kLeafCount;
// The leaves' parents and the directory.
constexpr uint64_t kMaxOtherPageCount = 100;

class ScanReadAheadTest : public SimulatedEngineTest {
 protected:
  // Runs `body` on a new writer, for which each read takes kReadDuration.
  void RunWithEmptyCache(size_t cache_bytes, const std::function<void()>& body) {
    options.cache_bytes = cache_bytes;
    RunTest([&] {
      for (uint64_t begin = 0; begin < kRowCount; begin += 1000) {
        writer->Run([&](Transaction& transaction) {
          PutRange(transaction, tree, begin, begin + 1000, std::string(3000, 'r'));
        });
      }
      writer = &database->RestartWriter();
      storage->SetReadHook([](PageId) {
        Sleep(kReadDuration);
        return absl::OkStatus();
      });
      initial_read_count_ = storage->GetStatistics().page_read_count;
      body();
    });
  }

  size_t CountReads() { return storage->GetStatistics().page_read_count - initial_read_count_; }

 private:
  size_t initial_read_count_ = 0;
};

TEST_F(ScanReadAheadTest, WindowGrowsTo256LeavesAndSpansParents) {
  RunWithEmptyCache(size_t{128} << 20, [&] {
    const TimePoint start_time = GetTime();
    EXPECT_EQ(CountEntries(*writer->Begin(), tree), kRowCount);
    // The descent and the growth of the window take the other rounds.
    EXPECT_LE((GetTime() - start_time) / kReadDuration, kLeafCount / 256 + 25);
    EXPECT_LE(CountReads(), kLeafCount + kMaxOtherPageCount);
  });
}

TEST_F(ScanReadAheadTest, ScanThatStopsEarlyWastesFewReads) {
  RunWithEmptyCache(size_t{128} << 20, [&] {
    const auto reader = writer->Begin();
    const auto cursor = reader->Scan(tree, {}, /*is_reverse=*/false);
    std::string_view key;
    std::string_view value;
    ASSERT_TRUE(cursor->ReadNext(key, value));
    const size_t first_read_count = CountReads();
    for (int index = 0; index < 20; ++index) ASSERT_TRUE(cursor->ReadNext(key, value));
    EXPECT_LE(CountReads() - first_read_count, 22);
  });
}

// Their largest windows would take four times the cache's share for scanned pages.
TEST_F(ScanReadAheadTest, ConcurrentScansWithSlowClientsSeldomReadLeafTwice) {
  constexpr uint64_t kScanCount = 8;
  RunWithEmptyCache(size_t{32} << 20, [&] {
    RunConcurrently(kScanCount, kScanCount, [&](size_t index) {
      const auto reader = writer->Begin();
      const KeyRange range{MakeKey(index * kRowCount / kScanCount), MakeKey((index + 1) * kRowCount / kScanCount)};
      const auto cursor = reader->Scan(tree, range, /*is_reverse=*/index % 2 == 0);
      uint64_t row_count = 0;
      for (std::string_view key, value; cursor->ReadNext(key, value); ++row_count) Sleep(kReadDuration / 200);
      EXPECT_EQ(row_count, kRowCount / kScanCount);
    });
    EXPECT_LE(CountReads(), kLeafCount * 5 / 4);
  });
}

}  // namespace
}  // namespace hexad::engine
