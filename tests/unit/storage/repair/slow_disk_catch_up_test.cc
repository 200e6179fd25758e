// The duration of a catch-up under load.
#include "unit/storage/test_cluster.h"

namespace hexad::storage {
namespace {

// The parameter is the seed.
using SlowDiskCatchUpTest = testing::TestWithParam<uint64_t>;

INSTANTIATE_TEST_SUITE_P(Seeds, SlowDiskCatchUpTest, testing::Range<uint64_t>(1, 5));

TEST_P(SlowDiskCatchUpTest, EndsWithinTwoMinutesUnderLoad) {
  const NodeList live_nodes = {1, 2, 3, 4, 5};
  TestCluster cluster(GetParam());
  cluster.GetOptions().retained_wal_bytes = StorageOptions().retained_wal_bytes;
  cluster.GetOptions().max_fetch_chunk_count = StorageOptions().max_fetch_chunk_count;
  bool has_caught_up = false;
  cluster.RunTest([&] {
    cluster.ShutDownNode(0);
    cluster.CommitChunks(live_nodes, 16'000, 1);
    const Lsn missed_lsn = cluster.GetModel().GetTail();
    for (const size_t node : live_nodes) cluster.GetMachine(node).GetDisk().GetOptions().access_latency = {40ms, 50ms};
    ASSERT_EQ(cluster.RestartNode(0), absl::OkStatus());
    for (const TimePoint deadline = GetTime() + 120s; !has_caught_up && GetTime() < deadline; Sleep(100ms)) {
      cluster.CommitChunks(live_nodes, 1, 1);
      cluster.SendChunks({0}, "");
      has_caught_up = cluster.GetCopyStatus(0).scl() >= missed_lsn.GetValue();
    }
  });
  EXPECT_TRUE(has_caught_up);
}

}  // namespace
}  // namespace hexad::storage
