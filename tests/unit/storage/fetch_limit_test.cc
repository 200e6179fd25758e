// The limit on fetching redo that a snapshot holds.
#include "protocol/held_redo.h"
#include "simulation/known_issue.h"
#include "unit/storage/test_cluster.h"

namespace hexad::storage {
namespace {

constexpr uint64_t kReserveBytes = 2 << 20;
constexpr Duration kShortCommitInterval = 20ms;

struct CatchUpResult {
  bool has_caught_up = false;
  pb::SpaceLevel space_level = pb::SPACE_SUFFICIENT;
};

// Node 0 returns with `available_bytes` after missing 20 MB of redo that a snapshot holds. Commits continue for
// 20 s. The writer pins the snapshot once the node reports that, and the peers must then still serve it.
CatchUpResult CatchUpDuringSnapshot(uint64_t seed, uint64_t available_bytes, Duration commit_interval) {
  const NodeList peers = {1, 2, 3, 4, 5};
  TestCluster cluster(seed);
  StorageOptions& options = cluster.GetOptions();
  options.disk_reserve_bytes = kReserveBytes;
  options.max_page_file_bytes = kReserveBytes / 32;
  options.redo_memory_bytes = size_t{32} << 20;
  CatchUpResult result;
  cluster.RunTest([&] {
    cluster.CommitChunks(TestCluster::kVoters, 1);
    const LogModel snapshot = cluster.GetModel();
    cluster.GetMachine(0).Kill();
    simulation::SimulatedDisk& disk = cluster.GetMachine(0).GetDisk();
    disk.GetOptions().capacity_bytes = disk.GetUsedBytes() + available_bytes;
    cluster.HoldReadPoint(true);
    cluster.GetModel().SetMaxWriteBytes(8000);
    cluster.CommitChunks(peers, 500, /*record_count=*/10);
    const Lsn missed_lsn = cluster.GetModel().GetTail();
    cluster.GetModel().SetMaxWriteBytes(16);
    ASSERT_EQ(cluster.RestartNode(0), absl::OkStatus());
    for (const TimePoint deadline = GetTime() + 20s; GetTime() < deadline; Sleep(commit_interval)) {
      cluster.CommitChunks(peers, 1, /*record_count=*/1);
      cluster.SendChunks({0}, "");
      if (cluster.GetLastReply(0).held_percent() <= kMaxHeldPercent) continue;
      cluster.GetPinnedSnapshots() = {snapshot.GetTail()};
      cluster.HoldReadPoint(false);
    }
    EXPECT_TRUE(cluster.HasPages(1, snapshot));
    result = {cluster.GetCopyStatus(0).scl() >= missed_lsn.GetValue(), cluster.GetNodeStatus(0).space_level()};
  });
  return result;
}

TEST(FetchLimitTest, SnapshotDoesNotStopCatchUpOfNodeWithSpace) {
  simulation::ExpectRequirement([](uint64_t seed, bool has_small_disk) {
    const CatchUpResult result =
        CatchUpDuringSnapshot(seed, (has_small_disk ? 20 : 60) * kReserveBytes, kShortCommitInterval);
    EXPECT_EQ(result.space_level, pb::SPACE_SUFFICIENT);
    return result.has_caught_up;
  });
}

TEST(FetchLimitTest, NodeIsNotExhaustedAlthoughCommitsAreSparse) {
  simulation::ExpectRequirement([](uint64_t seed, bool are_commits_sparse) {
    const Duration commit_interval = are_commits_sparse ? Duration(2s) : kShortCommitInterval;
    return CatchUpDuringSnapshot(seed, 9 * kReserveBytes, commit_interval).space_level != pb::SPACE_EXHAUSTED;
  });
}

}  // namespace
}  // namespace hexad::storage
