// Transfers on several loops, their rate, and the choice between chunks, deltas and pages.
#include <gmock/gmock.h>

#include "storage/pages/page_file.h"
#include "storage/pages/page_image.h"
#include "storage/repair/copy_source.h"
#include "unit/storage/test_cluster.h"

namespace hexad::storage {
namespace {

using simulation::WaitUntil;

constexpr PageIndex kLargePageCount = 400;
const NodeList kOtherVoters = {1, 2, 3, 4, 5};

struct TransferCluster : TestCluster {
  explicit TransferCluster(uint64_t seed = 1) : TestCluster(seed) {
    GetOptions().transfer_page_count = 2;
    GetOptions().transfer_loop_count = 3;
    GetOptions().retained_wal_bytes = 0;
    GetOptions().redo_memory_bytes = size_t{64} << 20;
  }

  uint64_t GetProbeCount(std::string_view name) { return GetSimulator().GetProbeCount(name); }

  // Stores enough stripes for every transfer loop.
  void LoadPages() {
    GetModel().SetMaxWriteBytes(4000);
    for (int count = 0; count < 20; ++count) {
      SendChunks(kVoters, GetModel().CreateChunk(100, kLargePageCount));
      CommitChunks(kVoters, 1, /*record_count=*/1);
    }
    GetModel().SetMaxWriteBytes(16);
    for (const size_t node : kVoters) WaitUntilMaterialized(node);
  }

  void KeepRedoInWal() {
    GetOptions().max_redo_age = 1h;
    GetOptions().max_replay_bytes = uint64_t{1} << 30;
    GetOptions().min_page_offer_bytes = uint64_t{256} << 10;
  }
};

TEST(PageTransferTest, PowerLossOfSourceOrTargetAtAnyPointCostsOnlyTime) {
  uint64_t interrupted_count = 0;
  for (int step = 0; step < 10; ++step) {
    SCOPED_TRACE(step);
    TransferCluster cluster(step + 1);
    cluster.RunTest([&] {
      cluster.LoadPages();
      simulation::SimulatedDisk& disk = cluster.GetMachine(TestCluster::kSpareNode).GetDisk();
      int operation_count = 0;
      disk.SetOperationObserver([&] { operation_count += cluster.GetProbeCount("storage.full_transfer") > 0 ? 1 : 0; });
      cluster.AddLearner(TestCluster::kSpareNode, /*is_log_only=*/false);
      cluster.GetNodeStatus(TestCluster::kSpareNode);
      for (const TimePoint deadline = GetTime() + 1s; operation_count <= 20 * step && GetTime() < deadline;)
        Sleep(200us);
      disk.SetOperationObserver(nullptr);
      const size_t victim = step % 2 == 0 ? TestCluster::kSpareNode : 1;
      interrupted_count += operation_count > 20 * step ? 1 : 0;
      cluster.GetMachine(victim).CutPower();
      ASSERT_EQ(cluster.RestartNode(victim), absl::OkStatus());
      ASSERT_TRUE(cluster.WaitUntilLevel(TestCluster::kSpareNode));
      EXPECT_TRUE(cluster.HasPages(TestCluster::kSpareNode));
      // The files of all loops are durable.
      cluster.GetMachine(TestCluster::kSpareNode).CutPower();
      ASSERT_EQ(cluster.RestartNode(TestCluster::kSpareNode), absl::OkStatus());
      ASSERT_TRUE(cluster.WaitUntilLevel(TestCluster::kSpareNode));
      EXPECT_TRUE(cluster.HasPages(TestCluster::kSpareNode));
    });
  }
  EXPECT_GE(interrupted_count, 6);
}

TEST(PageTransferTest, PreallocatedFilesEndWithTheirIndex) {
  TransferCluster cluster;
  cluster.GetOptions().max_page_file_bytes = size_t{16} << 20;
  cluster.RunTest([&] {
    cluster.LoadPages();
    cluster.AddLearner(TestCluster::kSpareNode, /*is_log_only=*/false);
    ASSERT_TRUE(cluster.WaitUntilLevel(TestCluster::kSpareNode));
    EXPECT_TRUE(cluster.HasPages(TestCluster::kSpareNode));
    EXPECT_EQ(cluster.ListFiles(TestCluster::kSpareNode, kPageFilePrefix).size(), 3);
    EXPECT_LT(cluster.GetFileBytes(TestCluster::kSpareNode, kPageFilePrefix), 2 * kLargePageCount * kPageBytes);
  });
}

TEST(PageTransferTest, BatchWithWrongSizesIsRejected) {
  ImageBatch batch;
  EncodePageImage({7, 1}, Page(), batch.contents);
  const auto size = static_cast<uint32_t>(batch.contents.size());
  for (const std::vector<uint32_t>& sizes : {std::vector<uint32_t>{}, {0}, {size - 1}, {size + 1}, {size, size}}) {
    batch.sizes = sizes;
    EXPECT_TRUE(absl::IsDataLoss(batch.ListImages(7).status()));
  }
  batch.sizes = {size};
  EXPECT_THAT(batch.ListImages(7).value(), testing::ElementsAre(batch.contents));
  EXPECT_TRUE(absl::IsDataLoss(batch.ListImages(8).status()));
}

// Returns how long a new copy takes to fill, while the volume commits.
Duration MeasureLoadedTransfer(bool is_wal_slowed) {
  TransferCluster cluster;
  cluster.GetOptions().min_transfer_bytes_per_second = 200'000;
  Duration duration{};
  cluster.RunTest([&] {
    cluster.LoadPages();
    cluster.AddLearner(TestCluster::kSpareNode, /*is_log_only=*/false);
    const NodeList nodes = {0, 1, 2, 3, 4, 5, TestCluster::kSpareNode};
    const TimePoint start_time = GetTime();
    while (cluster.GetCopyStatus(TestCluster::kSpareNode).state() == pb::COPY_FILLING && GetTime() < start_time + 60s) {
      const std::string chunk = cluster.GetModel().CreateChunk(1, TestCluster::kPageCount);
      cluster.SendChunks(nodes, chunk);
      Sleep(10ms);
      cluster.SetDurableLsn(cluster.GetModel().GetTail());
      if (is_wal_slowed && GetTime() > start_time + 400ms) {
        cluster.GetMachine(TestCluster::kSpareNode).GetDisk().GetOptions().sync_latency = {30ms, 30ms};
      }
    }
    duration = GetTime() - start_time;
    if (is_wal_slowed) {
      EXPECT_GT(cluster.GetProbeCount("storage.catch_up_slowed"), 0);
    }
  });
  return duration;
}

TEST(PageTransferTest, RateFollowsLatencyAboveItsFloor) {
  // At the floor, the pages need about 15 s.
  const Duration duration = MeasureLoadedTransfer(/*is_wal_slowed=*/false);
  const Duration slowed_duration = MeasureLoadedTransfer(/*is_wal_slowed=*/true);
  EXPECT_LT(duration / 1ms, 1500);
  EXPECT_GT(slowed_duration / 1ms, duration / 1ms + 1000);
  EXPECT_LT(slowed_duration / 1ms, 8000);
}

TEST(CatchUpOfferTest, NewCopyFetchesBuiltPagesInsteadOfLongBacklog) {
  for (const bool is_held : {false, true}) {
    TransferCluster cluster;
    cluster.KeepRedoInWal();
    cluster.RunTest([&] {
      cluster.CommitChunks(TestCluster::kVoters, 2);
      const LogModel old_model = cluster.GetModel();
      cluster.HoldReadPoint(is_held);
      cluster.CommitChunks(TestCluster::kVoters, 500);
      cluster.AddLearner(TestCluster::kSpareNode, /*is_log_only=*/false);
      ASSERT_TRUE(cluster.WaitUntilLevel(TestCluster::kSpareNode));
      EXPECT_TRUE(cluster.HasPages(TestCluster::kSpareNode));
      EXPECT_EQ(cluster.GetProbeCount("storage.pages_built_for_peer") > 0, !is_held);
      if (is_held) {
        EXPECT_TRUE(cluster.HasPages(TestCluster::kSpareNode, old_model));
      } else {
        EXPECT_LE(cluster.GetProbeCount("storage.chunks_gossiped"), 1);
      }
    });
  }
}

TEST(CatchUpOfferTest, OnlyUrgentNewCopyRequestsPinOfSnapshotThatHoldsItsOffer) {
  for (const bool is_urgent : {false, true}) {
    TransferCluster cluster;
    cluster.KeepRedoInWal();
    cluster.RunTest([&] {
      // The first offer is then one of pages.
      cluster.CommitChunks(TestCluster::kVoters, 100);
      cluster.HoldReadPoint(true);
      cluster.CommitChunks(TestCluster::kVoters, 500);
      cluster.GetSimulator().GetNetwork().LimitBandwidth({&cluster.GetMachine(TestCluster::kSpareNode)}, 100'000);
      cluster.AddLearner(TestCluster::kSpareNode, /*is_log_only=*/false);
      cluster.GetNodeStatus(TestCluster::kSpareNode);
      pb::NodeStatusRequest request;
      if (is_urgent) request.add_urgent_segments(0);
      ASSERT_TRUE(cluster.Call<pb::NodeStatus>(TestCluster::kSpareNode, request).ok());
      const auto requests_pin = [&] {
        cluster.SendChunks({TestCluster::kSpareNode}, "");
        return cluster.GetLastReply(TestCluster::kSpareNode).requests_pin();
      };
      EXPECT_EQ(WaitUntil(requests_pin, 10s, 50ms), is_urgent);
    });
  }
}

TEST(CatchUpOfferTest, LaggingVoterFetchesDeltasFromMemory) {
  TransferCluster cluster;
  cluster.KeepRedoInWal();
  cluster.GetOptions().min_page_offer_bytes = uint64_t{2} << 20;
  cluster.RunTest([&] {
    cluster.CommitChunks(TestCluster::kVoters, 2);
    cluster.HoldReadPoint(true);
    const LogModel old_model = cluster.GetModel();
    cluster.ShutDownNode(0);
    cluster.CommitChunks(kOtherVoters, 400);
    ASSERT_EQ(cluster.RestartNode(0), absl::OkStatus());
    cluster.CommitChunks(TestCluster::kVoters, 1);
    EXPECT_GT(cluster.GetProbeCount("storage.delta_fetched"), 0);
    EXPECT_LE(cluster.GetProbeCount("storage.chunks_gossiped"), 2);
    EXPECT_EQ(cluster.GetProbeCount("storage.full_transfer"), 0);
    cluster.GetMachine(0).CutPower();
    ASSERT_EQ(cluster.RestartNode(0), absl::OkStatus());
    ASSERT_TRUE(cluster.WaitUntilLevel(0));
    EXPECT_TRUE(cluster.HasPages(0));
    EXPECT_TRUE(cluster.HasPages(0, old_model));
  });
}

}  // namespace
}  // namespace hexad::storage
