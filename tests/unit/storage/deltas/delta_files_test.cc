#include <gmock/gmock.h>

#include "protocol/held_redo.h"
#include "storage/copy/manifest.h"
#include "storage/deltas/delta_file.h"
#include "storage/disk_check.h"
#include "storage/peer.pb.h"
#include "storage/wal/wal_format.h"
#include "unit/storage/test_cluster.h"

namespace hexad::storage {
namespace {

using simulation::WaitUntil;
using testing::HasSubstr;
using testing::IsEmpty;

const NodeList kPeers = {1, 2, 3, 4, 5};

// Every copy keeps its redo in delta files until its memory is full.
class DeltaCluster : public TestCluster {
 public:
  explicit DeltaCluster(uint64_t seed = 1) : TestCluster(seed) {
    StorageOptions& options = GetOptions();
    options.max_delta_file_count = 1000;
    options.max_delta_bytes = size_t{8} << 10;
    options.max_write_amplification = 0;
    options.min_deferred_page_count = 0;
    options.max_redo_age = 500ms;
    options.materializes_when_idle = false;
    options.redo_memory_bytes = size_t{4} << 20;
    options.retained_wal_bytes = 0;
  }

  simulation::SimulatedDisk& GetDisk() { return GetMachine(0).GetDisk(); }
  uint64_t GetProbeCount(const std::string& name) { return GetSimulator().GetProbeCount(name); }

  pb::CopyDescription DescribeCopy(size_t node) {
    pb::CompareCopiesRequest request;
    request.add_copies()->set_copy_id(GetCopyStatus(node).copy_id());
    return Call<pb::CompareCopiesReply>(node, request).value().copies(0);
  }

  void WaitUntilFlushed(const NodeList& nodes) {
    for (const size_t node : nodes) {
      ASSERT_TRUE(
          WaitUntil([&] { return DescribeCopy(node).delta_end_lsn() == GetModel().GetTail().GetValue(); }, 10s));
    }
  }

  // Afterwards no WAL has the first of these chunks.
  void CommitDeltas(const NodeList& nodes = kVoters) {
    CommitChunks(nodes, 1);
    const Lsn first_end = GetModel().GetTail();
    CommitChunks(nodes, 80);
    WaitUntilFlushed(nodes);
    for (const size_t node : nodes) {
      ASSERT_TRUE(WaitUntil([&] { return DescribeCopy(node).log_start() > first_end.GetValue(); }, 1s));
    }
  }

  void RestartAlone() {
    for (size_t node = 0; node <= kSpareNode; ++node) GetMachine(node).CutPower();
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
  }

  // What `hexad verify` would report about node 0's files.
  std::string CheckFiles() {
    pb::DigestPagesRequest request;
    request.mutable_file_check_position();
    for (std::string report;;) {
      const pb::DigestPagesReply reply = Call<pb::DigestPagesReply>(0, request).value();
      report += reply.damage_report();
      if (!reply.has_next_file_check_position()) return report;
      *request.mutable_file_check_position() = reply.next_file_check_position();
    }
  }
};

class DeltaFilesTest : public testing::Test, protected DeltaCluster {};

TEST_F(DeltaFilesTest, FlushReleasesTheWalWithoutRaisingThePageBase) {
  RunTest([&] {
    for (int round = 0; round < 5; ++round) CommitDeltas();
    EXPECT_EQ(DescribeCopy(0).base_lsn(), 0);
    EXPECT_THAT(ListFiles(0, GetWalFileName(kFirstWalFile)), IsEmpty());
    EXPECT_TRUE(HasPages(0));
    CommitChunks(kVoters, 3);
    RestartAlone();
    EXPECT_TRUE(HasPages(0));
    EXPECT_GT(GetProbeCount("storage.delta_loaded"), 5);
  });
}

// See journal/bugs/file_check_follows_new_files.md.
TEST_F(DeltaFilesTest, FileCheckEndsWhileFilesAreCreatedFasterThanTheyAreChecked) {
  RunTest([&] {
    CommitDeltas();
    const size_t initial_file_count = ListFiles(0, "").size();
    pb::DigestPagesRequest request;
    request.mutable_file_check_position();
    const auto normal_latency = GetDisk().GetOptions().access_latency;
    for (size_t request_count = 0;; ++request_count) {
      ASSERT_LT(request_count, initial_file_count + 10);
      // With this latency, a request checks one file.
      GetDisk().GetOptions().access_latency = {60ms, 60ms};
      const pb::DigestPagesReply reply = Call<pb::DigestPagesReply>(0, request).value();
      GetDisk().GetOptions().access_latency = normal_latency;
      if (!reply.has_next_file_check_position()) break;
      *request.mutable_file_check_position() = reply.next_file_check_position();
      CommitChunks(kVoters, 1);
      WaitUntilFlushed({0});
    }
  });
}

TEST_F(DeltaFilesTest, DenseRedoGoesStraightToItsPages) {
  GetOptions().max_write_amplification = 16;
  GetModel().SetMaxWriteBytes(4000);
  RunTest([&] {
    CommitChunks(kVoters, 40);
    WaitUntilMaterialized(0);
    EXPECT_EQ(GetProbeCount("storage.delta_flushed"), 0);
  });
}

TEST_F(DeltaFilesTest, MemoryPressureMaterializesAndRemovesTheFiles) {
  GetOptions().redo_memory_bytes = size_t{512} << 10;
  RunTest([&] {
    for (int round = 0; round < 12; ++round) {
      CommitDeltas();
      ASSERT_LT(GetNodeStatus(0).backlog_bytes(), GetOptions().redo_memory_bytes * 3 / 4);
      ASSERT_LT(GetFileBytes(0, kDeltaFilePrefix), GetOptions().redo_memory_bytes);
    }
    EXPECT_GT(GetProbeCount("storage.deltas_materialized"), 0);
    RestartAlone();
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(DeltaFilesTest, IdleNodeMaterializesItsDeltas) {
  GetOptions().materializes_when_idle = true;
  RunTest([&] {
    for (int count = 0; count < 30; ++count, Sleep(100ms)) CommitChunks(kVoters, 1);
    EXPECT_GT(DescribeCopy(0).delta_end_lsn(), 0);
    EXPECT_EQ(DescribeCopy(0).base_lsn(), 0);
    WaitUntilMaterialized(0);
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(DeltaFilesTest, NodeWithoutDiskSpaceForALongSnapshotReportsThat) {
  RunTest([&] {
    HoldReadPoint(true);
    CommitDeltas();
    const auto get_held_percent = [&] {
      Sleep(500ms);
      CommitChunks(kVoters, 1);
      return GetLastReply(0).held_percent();
    };
    EXPECT_LT(get_held_percent(), 10);
    simulation::DiskOptions& disk = GetDisk().GetOptions();
    disk.foreign_bytes = disk.capacity_bytes - 2 * GetOptions().disk_reserve_bytes;
    EXPECT_EQ(get_held_percent(), kMaxHeldPercent);
  });
}

TEST_F(DeltaFilesTest, FileCountIsBounded) {
  GetOptions().max_delta_file_count = 5;
  RunTest([&] {
    for (int round = 0; round < 20; ++round) {
      CommitChunks(kVoters, 1);
      WaitUntilFlushed({0});
      ASSERT_LE(ListFiles(0, kDeltaFilePrefix).size(), 6);
    }
  });
}

TEST_F(DeltaFilesTest, HeldRedoLeavesTheWalAndOldVersionsStayReadable) {
  GetOptions().max_write_amplification = 1 << 20;
  RunTest([&] {
    CommitChunks(kVoters, 10);
    const LogModel snapshot = GetModel();
    HoldReadPoint(true);
    CommitDeltas();
    const LogModel later_snapshot = GetModel();
    CommitDeltas();
    EXPECT_EQ(DescribeCopy(0).base_lsn(), snapshot.GetTail().GetValue());
    GetMachine(0).CutPower();
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    AddLearner(kSpareNode, /*is_log_only=*/false);
    ASSERT_TRUE(WaitUntilLevel(kSpareNode));
    for (const size_t node : {size_t{0}, kSpareNode}) {
      EXPECT_TRUE(HasPages(node, snapshot));
      EXPECT_TRUE(HasPages(node, later_snapshot));
      EXPECT_TRUE(HasPages(node));
    }
    HoldReadPoint(false);
    CommitChunks(kVoters, 1);
    WaitUntilMaterialized(0);
    EXPECT_TRUE(WaitUntil([&] { return ListFiles(0, kDeltaFilePrefix).empty(); }, 1s));
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(DeltaFilesTest, FenceReportsTheDeltaEndAndHeldRedoStaysInTheWalWithoutAWriter) {
  RunTest([&] {
    HoldReadPoint(true);
    CommitDeltas();
    const Lsn delta_end = GetModel().GetTail();
    CommitChunks(kVoters, 3);
    RestartAlone();
    Sleep(10s);
    pb::FenceRequest request;
    *request.mutable_volume_epoch() = GetVolumeEpoch();
    const pb::FenceReply reply = Call<pb::FenceReply>(0, request).value();
    EXPECT_GT(reply.durable_lsn(), delta_end.GetValue());
    EXPECT_EQ(reply.delta_end_lsn(), delta_end.GetValue());
  });
}

TEST_F(DeltaFilesTest, ReturningNodeFetchesDeltasAndNoPages) {
  RunTest([&] {
    CommitDeltas();
    CommitChunks(kVoters, 2);
    GetMachine(0).CutPower();
    CommitDeltas(kPeers);
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    ASSERT_TRUE(WaitUntilLevel(0));
    EXPECT_GT(GetProbeCount("storage.delta_fetched"), 0);
    EXPECT_EQ(GetProbeCount("storage.incremental_transfer") + GetProbeCount("storage.full_transfer"), 0);
    EXPECT_TRUE(HasPages(0));
    RestartAlone();
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(DeltaFilesTest, NodeBehindThePeersPageBasesFetchesPagesAndThenDeltas) {
  GetOptions().redo_memory_bytes = size_t{1} << 20;
  RunTest([&] {
    CommitDeltas();
    const Lsn tail = GetModel().GetTail();
    GetMachine(0).CutPower();
    while (std::ranges::any_of(kPeers, [&](size_t node) { return DescribeCopy(node).base_lsn() <= tail.GetValue(); })) {
      CommitDeltas(kPeers);
    }
    CommitDeltas(kPeers);
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    ASSERT_TRUE(WaitUntilLevel(0));
    EXPECT_GT(GetProbeCount("storage.delta_fetched"), 0);
    EXPECT_GT(DescribeCopy(0).base_lsn(), tail.GetValue());
    RestartAlone();
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(DeltaFilesTest, NodeAnswersAndLogsChunksBeforeItsDeltasAreLoaded) {
  GetOptions().delta_load_timeout = 0s;
  GetOptions().max_delta_bytes = 1;
  RunTest([&] {
    CommitDeltas();
    GetMachine(0).CutPower();
    GetDisk().GetOptions().access_latency = {5ms, 5ms};
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    CommitChunks(kVoters, 1);
    EXPECT_THAT(HasPages(0).message(), HasSubstr("incomplete"));
    EXPECT_TRUE(WaitUntil([&] { return static_cast<bool>(HasPages(0)); }, 10s));
  });
}

TEST_F(DeltaFilesTest, PageWithALongChainOrAnInitializationIsStoredEarly) {
  constexpr PageIndex kHotPage = kPageCount;
  constexpr PageIndex kColdPage = kPageCount + 1;
  RunTest([&] {
    std::string operations;
    AppendWriteBytes(operations, 0, "value");
    std::string chunks = GetModel().CreateUncheckedChunk(kColdPage, 0, operations);
    for (uint16_t version = 0; version < 300; ++version) {
      chunks += GetModel().CreateUncheckedChunk(kHotPage, version, operations);
    }
    SendChunks(kVoters, chunks + GetModel().CreateInitialization(kPageCount + 2));
    CommitChunks(kVoters, 1);
    ASSERT_TRUE(WaitUntil([&] { return DescribeCopy(0).initialized_lsn() == GetModel().GetTail().GetValue(); }, 5s));
    pb::FetchPagesRequest request;
    request.mutable_copy()->set_copy_id(GetCopyStatus(0).copy_id());
    request.set_page_count(1);
    for (const PageIndex page : {kHotPage, kColdPage, kPageCount + 2}) {
      request.set_first_page_index(page);
      EXPECT_EQ(Call<pb::FetchPagesReply>(0, request).value().image_sizes_size(), page == kColdPage ? 0 : 1) << page;
    }
    EXPECT_EQ(DescribeCopy(0).base_lsn(), 0);
  });
}

TEST_F(DeltaFilesTest, FullDiskDelaysTheFlushAndLosesNothing) {
  RunTest([&] {
    CommitChunks(kVoters, 40);
    // The write itself must find the disk full, before the node measures its space again.
    GetDisk().SetOperationObserver([&] {
      if (!ListFiles(0, kDeltaFilePrefix).empty()) GetDisk().GetOptions().capacity_bytes = GetDisk().GetUsedBytes();
    });
    ASSERT_TRUE(WaitUntil([&] { return GetProbeCount("storage.delta_write_refused") > 0; }, 5s));
    GetDisk().SetOperationObserver(nullptr);
    EXPECT_TRUE(HasPages(0));
    GetDisk().GetOptions().capacity_bytes = simulation::DiskOptions().capacity_bytes;
    CommitDeltas();
    RestartAlone();
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(DeltaFilesTest, RemovedCopyLeavesNoDeltaFile) {
  RunTest([&] {
    CommitDeltas();
    AddLearner(kSpareNode, /*is_log_only=*/false);
    ASSERT_TRUE(WaitUntilLevel(kSpareNode));
    ASSERT_FALSE(ListFiles(kSpareNode, kDeltaFilePrefix).empty());
    RemoveLearners();
    EXPECT_TRUE(WaitUntil([&] { return GetNodeStatus(kSpareNode).copies().empty(); }, 5s));
    EXPECT_TRUE(WaitUntil([&] { return ListFiles(kSpareNode, kDeltaFilePrefix).empty(); }, 5s));
  });
}

enum class Damage { kWrongByte, kLostWrite, kMisdirectedWrite, kRemoval };

class DamagedDeltaTest : public DeltaFilesTest, public testing::WithParamInterface<Damage> {
 protected:
  // Returns the file's name.
  std::string DamageFile() {
    const std::vector<std::string> names = ListFiles(0, kDeltaFilePrefix);
    const std::string& name = names.at(2);
    simulation::SimulatedDisk::Snapshot snapshot = GetDisk().TakeSnapshot();
    switch (GetParam()) {
      case Damage::kWrongByte:
        GetDisk().CorruptByte(name, 1000);
        break;
      case Damage::kLostWrite:
        snapshot.at(name).blocks.rbegin()->second = nullptr;
        GetDisk().ReplaceContents(name, snapshot.at(name));
        break;
      case Damage::kMisdirectedWrite:
        GetDisk().ReplaceContents(name, snapshot.at(names.at(1)));
        break;
      case Damage::kRemoval:
        GetDisk().LoseFile(name);
    }
    return name;
  }
};

TEST_P(DamagedDeltaTest, ScrubberReplacesTheFileWithoutAPeer) {
  RunTest([&] {
    CommitDeltas();
    for (const size_t node : kPeers) GetMachine(node).CutPower();
    DamageFile();
    ASSERT_TRUE(WaitUntil([&] { return GetProbeCount("storage.delta_replaced") == 1; }, 30s));
    Sleep(1s);
    RestartAlone();
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_P(DamagedDeltaTest, VerificationNamesTheFileAndThenPasses) {
  RunTest([&] {
    CommitDeltas();
    ASSERT_EQ(CheckFiles(), "");
    const std::string name = DamageFile();
    RunOnLoop(GetMachine(0).GetMainLoop(), [&] {
      EXPECT_THAT(CheckDisk(GetMachine(0).GetEnvironment(), GetOptions())->damage_descriptions,
                  testing::ElementsAre(HasSubstr(name)));
    });
    EXPECT_THAT(CheckFiles(), HasSubstr(name));
    Sleep(1s);
    EXPECT_EQ(CheckFiles(), "");
  });
}

TEST_P(DamagedDeltaTest, StartFailsTheCopyAndKeepsItsFiles) {
  RunTest([&] {
    CommitDeltas();
    GetMachine(0).CutPower();
    DamageFile();
    const std::vector<std::string> names = ListFiles(0, kDeltaFilePrefix);
    for (int start_count = 0; start_count < 2; ++start_count) {
      RestartAlone();
      EXPECT_EQ(GetCopyStatus(0).state(), pb::COPY_FAILED);
      EXPECT_THAT(HasPages(0).message(), HasSubstr("corrupt"));
      Sleep(2s);
      EXPECT_EQ(ListFiles(0, kDeltaFilePrefix), names);
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Damage, DamagedDeltaTest,
                         testing::Values(Damage::kWrongByte, Damage::kLostWrite, Damage::kMisdirectedWrite,
                                         Damage::kRemoval));

// Node 0 flushes, fetches deltas and materializes, and loses power at its disk's operation `crash_step`. Returns false
// if it has finished before that.
bool RunWithCrash(uint64_t crash_step) {
  DeltaCluster cluster(crash_step);
  cluster.GetOptions().max_delta_file_count = 6;
  cluster.GetOptions().max_delta_bytes = size_t{32} << 10;
  cluster.GetOptions().batch_page_count = 64;
  cluster.GetOptions().max_page_file_bytes = size_t{64} << 10;
  cluster.GetOptions().background_write_bytes = size_t{64} << 10;
  bool has_crashed = false;
  cluster.RunTest([&] {
    simulation::Machine& machine = cluster.GetMachine(0);
    cluster.CommitChunks(TestCluster::kVoters, 10);
    const Lsn acknowledged_lsn = cluster.GetModel().GetTail();
    machine.CutPower();
    cluster.HoldReadPoint(true);
    cluster.CommitDeltas(kPeers);
    const uint64_t crash_count = machine.GetDisk().GetOperationCount() + crash_step;
    machine.GetDisk().SetOperationObserver([&] {
      if (has_crashed || machine.GetDisk().GetOperationCount() < crash_count) return;
      has_crashed = true;
      machine.CutPower();
    });
    cluster.RestartNode(0).IgnoreError();
    WaitUntil([&] { return has_crashed || cluster.WaitUntilLevel(0, 10ms); }, 10s);
    cluster.HoldReadPoint(false);
    cluster.CommitChunks(kPeers, 1);
    WaitUntil([&] { return has_crashed || cluster.ListFiles(0, kDeltaFilePrefix).size() < 2; }, 3s);
    machine.GetDisk().SetOperationObserver({});
    EXPECT_TRUE(has_crashed || cluster.GetProbeCount("storage.delta_fetched") > 0);

    machine.CutPower();
    ASSERT_EQ(cluster.RestartNode(0), absl::OkStatus());
    ASSERT_GE(cluster.GetCopyStatus(0).scl(), acknowledged_lsn.GetValue());
    ASSERT_TRUE(cluster.WaitUntilLevel(0));
    EXPECT_TRUE(WaitUntil([&] { return static_cast<bool>(cluster.HasPages(0)); }, 1s));
    EXPECT_EQ(cluster.GetProbeCount("storage.copy_failed") + cluster.GetProbeCount("storage.disk_retired"), 0);
  });
  return has_crashed;
}

TEST(DeltaCrashTest, PowerLossAtAnyStepLosesNothing) {
  uint64_t crash_step = 1;
  while (!HasFailure() && RunWithCrash(crash_step)) ++crash_step;
  EXPECT_FALSE(HasFailure()) << "crash_step=" << crash_step;
  EXPECT_GT(crash_step, 100);
}

}  // namespace
}  // namespace hexad::storage
