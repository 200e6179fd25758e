// What an engine sees of full disks, failed reads and records that do not apply.
#include <gmock/gmock.h>

#include <algorithm>

#include "simulation/cluster/cluster_operator.h"
#include "simulation/cluster/page_engine.h"

namespace hexad::simulation {
namespace {

using testing::HasSubstr;

constexpr uint64_t kReserveBytes = 512 << 10;
constexpr PageId kPage{0, 1};

class DiskFaultsTest : public testing::Test {
 protected:
  DiskFaultsTest() {
    configuration_.server_count = 0;
    configuration_.storage.disk_reserve_bytes = kReserveBytes;
  }

  void RunTest(const std::function<void()>& body) {
    cluster_.emplace(1, configuration_);
    operator_.emplace(*cluster_);
    cluster_->GetSimulator().RunFiber([&](Environment&) {
      engine_.emplace(*cluster_, "engine", "a");
      ASSERT_TRUE(WaitForWriter());
      operator_->RequireRedundancy();
      body();
    });
  }

  bool WaitForWriter() {
    return WaitUntil([&] { return engine_->IsPromoted(); }, 30s);
  }

  absl::Status WritePage(PageId page, std::string_view contents) {
    RedoTransaction transaction;
    PageEngine::AddPage(page, contents, transaction);
    return engine_->Commit(transaction, 5s);
  }

  // The page's first bytes, or the error.
  std::string ReadPage(PageId page_id) {
    Page page;
    absl::Status status;
    engine_->UseVolume([&](volume::Volume& volume) {
      status = volume.ReadPage(page_id, volume.GetDurableLsn(), page, GetTime() + 5s);
    });
    return status.ok() ? std::string(page.payload.data() + kSlotArrayOffset) : status.ToString();
  }

  absl::Status CheckSpace() {
    absl::Status status;
    engine_->UseVolume([&](volume::Volume& volume) { status = volume.CheckSpace(); });
    return status;
  }

  uint64_t GetLastLsn() { return operator_->FetchServerStatus(engine_->GetMachine()).value().last_lsn(); }

  // Fills the disks of `nodes` as another program would, and waits until the writer knows.
  static void LeaveAvailable(const Machines& nodes, uint64_t available_bytes) {
    for (Machine* node : nodes) {
      SimulatedDisk& disk = node->GetDisk();
      const auto file = disk.OpenFile("foreign", FileMode::kBuffered).value();
      ASSERT_TRUE(file->WriteDurably({0, std::string(4 * kReserveBytes, '\0')}).ok());
      disk.GetOptions().capacity_bytes = disk.GetUsedBytes() + available_bytes;
    }
    Sleep(5s);
  }

  static size_t CountFiles(Machine& node, std::string_view prefix) {
    return std::ranges::count_if(node.GetDisk().GetFileSizes(),
                                 [&](const auto& file) { return file.first.starts_with(prefix); });
  }

  // Makes the copy of segment 0 on `node` unreadable, and waits until the node holds its successor, which cannot reach
  // a peer. Returns the prefix of the failed copy's page files.
  std::string FailCopyAndBlockRebuild(Machine& node) {
    EXPECT_EQ(WritePage(kPage, "first"), absl::OkStatus());
    Sleep(3 * configuration_.storage.max_redo_age);
    const pb::Membership membership = cluster_->ReadVolume().memberships.at(0);
    const uint64_t copy_id = std::ranges::find(membership.voters(), node.name, &pb::Copy::node)->id();
    const std::string prefix = fmt::format("pages-{:016x}", copy_id);
    EXPECT_GT(CountFiles(node, prefix), 0);
    cluster_->SetLinksBlocked({&node}, cluster_->GetNodes(), true);
    node.GetDisk().SetIoErrors({.read_probability = 1, .name_prefix = prefix});
    node.Restart();
    EXPECT_TRUE(WaitUntil([&] { return !cluster_->ReadVolume().memberships.at(0).learners().empty(); }, 30s));
    Sleep(5s);
    return prefix;
  }

  ClusterConfiguration configuration_ = CreateSmallConfiguration();
  std::optional<SimulatedCluster> cluster_;
  std::optional<ClusterOperator> operator_;
  std::optional<PageEngine> engine_;
};

TEST_F(DiskFaultsTest, ExhaustedDisksRefuseWritesWithoutAnLsnAndStillFailOver) {
  RunTest([&] {
    ASSERT_EQ(WritePage(kPage, "first"), absl::OkStatus());
    LeaveAvailable(cluster_->GetNodes(), kReserveBytes * 3 / 4);
    EXPECT_THAT(CheckSpace().ToString(), HasSubstr("RESOURCE_EXHAUSTED: writes that add data are refused"));
    EXPECT_EQ(WritePage(kPage, "second"), absl::OkStatus());

    LeaveAvailable(cluster_->GetNodes(), 0);
    const uint64_t last_lsn = GetLastLsn();
    EXPECT_THAT(WritePage(kPage, "refused").ToString(), HasSubstr("RESOURCE_EXHAUSTED: writes are refused: the disks"));
    EXPECT_EQ(GetLastLsn(), last_lsn);
    for (Machine* node : cluster_->GetNodes()) {
      EXPECT_TRUE(node->IsRunning()) << node->GetExitReason();
      node->Restart();
    }
    engine_->GetMachine().Restart();
    Sleep(1s);
    ASSERT_TRUE(WaitForWriter());
    EXPECT_EQ(ReadPage(kPage), "second");

    LeaveAvailable(cluster_->GetNodes(), 10 * kReserveBytes);
    EXPECT_EQ(CheckSpace(), absl::OkStatus());
    EXPECT_EQ(WritePage(kPage, "third"), absl::OkStatus());
  });
}

// The engine reports a read that fails before the statement's deadline as an I/O error, and not as a statement timeout.
TEST_F(DiskFaultsTest, RefusedReadDoesNotTimeOutBeforeItsDeadline) {
  RunTest([&] {
    ASSERT_EQ(WritePage(kPage, "first"), absl::OkStatus());
    for (Machine* node : cluster_->GetNodes()) node->Kill();
    engine_->UseVolume([&](volume::Volume& volume) {
      for (const Duration timeout : {10ms, 150ms, 1000ms}) {
        Page page;
        const TimePoint deadline = GetTime() + timeout;
        EXPECT_TRUE(absl::IsDeadlineExceeded(volume.ReadPage(kPage, volume.GetDurableLsn(), page, deadline)));
        EXPECT_GE(GetTime(), deadline);
      }
    });
  });
}

TEST_F(DiskFaultsTest, NewVolumeIsMaterializedAtOnceAndOnlyASuccessorWaitsForReplicas) {
  configuration_.volume.replica_grace_period = 20s;
  RunTest([&] {
    const auto is_read_point_current = [&] {
      return operator_->FetchServerStatus(engine_->GetMachine()).value().min_read_point() == GetLastLsn();
    };
    ASSERT_EQ(WritePage(kPage, "first"), absl::OkStatus());
    EXPECT_TRUE(WaitUntil(is_read_point_current, 1s));

    engine_->GetMachine().Restart();
    Sleep(1s);
    ASSERT_TRUE(WaitForWriter());
    ASSERT_EQ(WritePage(kPage, "second"), absl::OkStatus());
    EXPECT_FALSE(WaitUntil(is_read_point_current, 10s));
    EXPECT_TRUE(WaitUntil(is_read_point_current, 15s));
  });
}

TEST_F(DiskFaultsTest, OneFullDiskRefusesNothingAndLosesItsCopiesToASpareNode) {
  configuration_.node_counts = {3, 2, 2};
  // Copy counts alone would move nothing.
  configuration_.controller.repair.rebalance_tolerance = 1e9;
  RunTest([&] {
    Machine& node = cluster_->GetMachine("a0");
    ASSERT_GT(operator_->FetchNodeStatus(node).value().copies_size(), 0);
    LeaveAvailable({&node}, 0);
    EXPECT_EQ(CheckSpace(), absl::OkStatus());
    EXPECT_EQ(WritePage(kPage, "first"), absl::OkStatus());
    EXPECT_TRUE(WaitUntil([&] { return operator_->FetchNodeStatus(node).value().copies().empty(); }, 30s));
    operator_->RequireRedundancy();
  });
}

TEST_F(DiskFaultsTest, VolumeReopensAfterEveryCopyFailedItsReads) {
  RunTest([&] {
    ASSERT_EQ(WritePage(kPage, "first"), absl::OkStatus());
    Sleep(3 * configuration_.storage.max_redo_age);
    ASSERT_EQ(WritePage({0, 2}, "second"), absl::OkStatus());
    engine_->GetMachine().Kill();
    for (Machine* node : cluster_->GetNodes()) {
      node->GetDisk().SetIoErrors({.read_probability = 1, .name_prefix = "pages-"});
      node->Restart();
    }
    engine_->GetMachine().Restart();
    Sleep(30s);
    EXPECT_FALSE(engine_->IsPromoted());
    for (Machine* node : cluster_->GetNodes()) {
      node->GetDisk().SetIoErrors({});
      node->Restart();
    }
    ASSERT_TRUE(WaitForWriter());
    EXPECT_EQ(ReadPage(kPage), "first");
    EXPECT_EQ(ReadPage({0, 2}), "second");
  });
}

TEST_F(DiskFaultsTest, CopyThatIsRebuiltOnItsOwnNodeKeepsItsFilesUntilItHasBeenReplaced) {
  configuration_.node_counts = {2, 2, 2};
  RunTest([&] {
    Machine& node = cluster_->GetMachine("a0");
    const std::string prefix = FailCopyAndBlockRebuild(node);
    EXPECT_GT(CountFiles(node, prefix), 0);
    for (int count = 0; count < 2; ++count) {
      node.CutPower();
      node.Restart();
      ASSERT_EQ(WritePage({1, 1}, "second"), absl::OkStatus());
      Sleep(3 * configuration_.storage.max_redo_age);
      EXPECT_GT(CountFiles(node, prefix), 0);
    }
    cluster_->SetLinksBlocked({&node}, cluster_->GetNodes(), false);
    operator_->RequireRedundancy();
    EXPECT_TRUE(WaitUntil([&] { return CountFiles(node, prefix) == 0; }, 30s));
    EXPECT_EQ(ReadPage(kPage), "first");
  });
}

TEST_F(DiskFaultsTest, FilesOfAFailedCopyYieldTheirSpaceToItsRebuild) {
  configuration_.node_counts = {2, 2, 2};
  RunTest([&] {
    Machine& node = cluster_->GetMachine("a0");
    const std::string prefix = FailCopyAndBlockRebuild(node);
    LeaveAvailable({&node}, kReserveBytes * 3 / 2);
    EXPECT_GT(CountFiles(node, prefix), 0);
    LeaveAvailable({&node}, kReserveBytes / 2);
    EXPECT_EQ(CountFiles(node, prefix), 0);
  });
}

TEST_F(DiskFaultsTest, ReadOfAnInvalidPageFailsAtOnceAndNamesTheCure) {
  RunTest([&] {
    ASSERT_EQ(WritePage(kPage, "first"), absl::OkStatus());
    std::string operations;
    AppendRemoveCells(operations, 5, 1);
    RedoTransaction transaction;
    transaction.AddRecord(kPage, 1, operations);
    ASSERT_EQ(engine_->Commit(transaction, 5s), absl::OkStatus());
    ASSERT_EQ(WritePage({0, 2}, "second"), absl::OkStatus());
    cluster_->GetMachine("c0").Kill();

    const TimePoint start_time = GetTime();
    EXPECT_THAT(ReadPage(kPage), HasSubstr("DATA_LOSS: page 1 of segment 0 is invalid until it is initialized again"));
    EXPECT_LT(GetTime() - start_time, 1s);
    EXPECT_EQ(ReadPage({0, 2}), "second");
    ASSERT_EQ(WritePage(kPage, "cured"), absl::OkStatus());
    EXPECT_EQ(ReadPage(kPage), "cured");
  });
}

}  // namespace
}  // namespace hexad::simulation
