// Bulk insertions that together exceed the cache, on a volume whose extents each have another allocation bitmap.
#include "runtime/synchronization.h"
#include "unit/engine/test_database.h"

namespace hexad::engine {
namespace {

TEST(ConcurrentLoadTest, CommitsDoNotKeepEvictingEachOthersPages) {
  constexpr size_t kSessionCount = 16;
  constexpr size_t kCommitsPerSession = 3;
  constexpr size_t kRowsPerCommit = 5000;
  std::unique_ptr<TestDatabase> database;
  simulation::Simulator simulator;
  simulator.RunFiber([&](Environment& environment) {
    database = std::make_unique<TestDatabase>(environment, EngineOptions{.cache_bytes = size_t{4} << 20},
                                              volume::VolumeGeometry{1U << 20, 4000});
    volume::MemoryStorage& storage = database->GetStorage();
    TestServer& writer = database->StartServer();
    const TreeId table = writer.CreateTree();
    const TreeId index = writer.CreateTree();
    storage.SetReadHook([](PageId) {
      Sleep(8ms);
      return absl::OkStatus();
    });
    storage.SetDurabilityPaused(true);
    const auto insert_rows = [&](uint64_t first_row) {
      const Lsn commit_lsn = writer.Run([&](Transaction& transaction) {
        for (uint64_t row = first_row; row < first_row + kRowsPerCommit; ++row) {
          EXPECT_TRUE(transaction.Insert(table, MakeKey(row), std::string(85, 'r')));
          EXPECT_TRUE(transaction.Insert(index, MakeKey(row) + "reference", MakeKey(row)));
          if (row % 100 == 0) Sleep(1ms);
        }
      });
      EXPECT_TRUE(writer.volume.WaitUntilDurable(commit_lsn, kNoDeadline).ok());
    };
    const std::array loops = {&environment.CreateEventLoop("session"), &environment.CreateEventLoop("session")};
    Semaphore finished_sessions(0);
    for (size_t session = 0; session < kSessionCount; ++session) {
      Spawn(*loops[session % loops.size()], [&, session] {
        for (size_t commit_index = 0; commit_index < kCommitsPerSession; ++commit_index) {
          const uint64_t first_row = (session * kCommitsPerSession + commit_index) * kRowsPerCommit;
          EXPECT_EQ(GetSqlState([&] { insert_rows(first_row); }), "00000");
        }
        finished_sessions.Release();
      });
    }
    for (; !finished_sessions.TryAcquire(kSessionCount); Sleep(20ms)) storage.MakeDurable();

    const volume::MemoryStorageStatistics statistics = storage.GetStatistics();
    EXPECT_LT(statistics.page_read_count, statistics.page_count / 2);
    EXPECT_LT(simulator.GetProbeCount("engine.commit_restarted"), kSessionCount * kCommitsPerSession);
    storage.SetDurabilityPaused(false);
    storage.SetReadHook(nullptr);
    EXPECT_EQ(CountEntries(*writer.Begin(), table), kSessionCount * kCommitsPerSession * kRowsPerCommit);
    EXPECT_NE(writer.VerifyContents(), "");
  });
}

}  // namespace
}  // namespace hexad::engine
