// Whether a copy starts verified, unverified or lost, and what verifies it afterwards (I6).
#include <gmock/gmock.h>

#include "unit/storage/test_cluster.h"

namespace hexad::storage {
namespace {

using simulation::WaitUntil;

using MemoryImage = std::vector<uint64_t>;

class NodeRunTest : public testing::Test, protected TestCluster {
 protected:
  pb::CopyState RestartAndGetState(size_t node) {
    EXPECT_EQ(RestartNode(node), absl::OkStatus());
    return GetCopyStatus(node).state();
  }

  // The writer's target is the model's tail, under the current membership.
  void VerifyCopy(size_t node) {
    SendTarget(node, GetModel().GetTail(), GetCopyStatus(node).membership_epoch());
    ASSERT_TRUE(WaitUntil([&] { return GetCopyStatus(node).state() == pb::COPY_READY; }, 1s));
  }

  // Node 0 starts on an old disk. Only then is its previous run's WAL position saved, which the disk stays behind.
  void StartOldDiskBeforePositionIsSaved() {
    CommitChunks(kVoters, 1);
    const auto snapshot = GetMachine(0).GetDisk().TakeSnapshot();
    CommitChunks(kVoters, 1);
    // Restarts lengthen the WAL without adding a record.
    for (int count = 0; count < 20; ++count) ASSERT_EQ(RestartNode(0), absl::OkStatus());
    const pb::NodeStatus previous_status = GetNodeStatus(0);
    GetMachine(0).CutPower();
    GetMachine(0).GetDisk().RestoreSnapshot(snapshot);
    ASSERT_EQ(RestartAndGetState(0), pb::COPY_UNVERIFIED);
    SaveWalPosition(0, previous_status);
  }

  MemoryImage SaveBootMemory(size_t node) {
    const BootMemory& memory = GetMachine(node).GetEnvironment().GetBootMemory();
    return {memory.begin(), memory.end()};
  }
  void RestoreBootMemory(size_t node, const MemoryImage& image) {
    std::ranges::copy(image, GetMachine(node).GetEnvironment().GetBootMemory().begin());
  }
};

TEST_F(NodeRunTest, ProcessCrashesKeepACopyVerified) {
  RunTest([&] {
    for (int count = 0; count < 10; ++count) {
      // Enough for the WAL file with the run id to be released.
      CommitChunks(kVoters, count == 1 ? 300 : 3);
      if (count == 1) Sleep(2 * GetOptions().max_redo_age);
      ASSERT_EQ(RestartAndGetState(0), pb::COPY_READY) << count;
    }
  });
}

TEST_F(NodeRunTest, CrashesDuringTheStartKeepACopyVerified) {
  RunTest([&] {
    CommitChunks(kVoters, 3);
    GetMachine(0).Kill();
    const TimePoint start_time = GetTime();
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    const Duration start_duration = GetTime() - start_time;
    for (int step = 0; step < 100; ++step) {
      for (int count = 0; count < 2; ++count) {
        GetMachine(0).Restart();
        Sleep(start_duration * step / 80);
      }
      ASSERT_EQ(RestartAndGetState(0), pb::COPY_READY) << step;
    }
  });
}

TEST_F(NodeRunTest, RebootUnverifiesACopyEvenAfterACleanStop) {
  RunTest([&] {
    CommitChunks(kVoters, 3);
    ShutDownNode(0);
    EXPECT_EQ(RestartAndGetState(0), pb::COPY_UNVERIFIED);
  });
}

TEST_F(NodeRunTest, NeitherPeersNorRestartsVerifyAnOldDisk) {
  RunTest([&] {
    const auto snapshot = GetMachine(0).GetDisk().TakeSnapshot();
    CommitChunks({0, 1, 2, 3}, 3);
    GetMachine(0).CutPower();
    GetMachine(0).GetDisk().RestoreSnapshot(snapshot);
    EXPECT_EQ(RestartAndGetState(0), pb::COPY_UNVERIFIED);
    ASSERT_TRUE(WaitUntilLevel(0));
    Sleep(5s);
    EXPECT_EQ(GetCopyStatus(0).state(), pb::COPY_UNVERIFIED);
    EXPECT_EQ(RestartAndGetState(0), pb::COPY_UNVERIFIED);
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(NodeRunTest, CopyIsVerifiedOnlyOnceItReachesTheTarget) {
  GetOptions().gossip_period = 1h;
  RunTest([&] {
    GetMachine(0).CutPower();
    CommitChunks({1, 2, 3, 4}, 3);
    for (const size_t node : {1, 2, 3, 4}) GetMachine(node).Pause();
    ASSERT_EQ(RestartAndGetState(0), pb::COPY_UNVERIFIED);
    SendTarget(0, GetModel().GetTail(), GetCopyStatus(0).membership_epoch());
    Sleep(3s);
    EXPECT_EQ(GetCopyStatus(0).state(), pb::COPY_UNVERIFIED);

    GetMachine(1).Resume();
    EXPECT_TRUE(WaitUntil([&] { return GetCopyStatus(0).state() == pb::COPY_READY; }, 3s));
    EXPECT_TRUE(HasPages(0));
    EXPECT_EQ(RestartAndGetState(0), pb::COPY_READY);
  });
}

TEST_F(NodeRunTest, WriterWithAnOlderMembershipVerifiesNothing) {
  RunTest([&] {
    CommitChunks(kVoters, 3);
    const uint32_t old_epoch = GetCopyStatus(0).membership_epoch();
    GetMachine(0).CutPower();
    RaiseMembershipEpoch();
    ASSERT_EQ(RestartAndGetState(0), pb::COPY_UNVERIFIED);
    SendTarget(0, GetModel().GetTail(), old_epoch);
    Sleep(1s);
    EXPECT_EQ(GetCopyStatus(0).state(), pb::COPY_UNVERIFIED);
    EXPECT_TRUE(GetLastReply(0).needs_targets());
    VerifyCopy(0);
  });
}

TEST_F(NodeRunTest, DeposedWriterVerifiesNothing) {
  RunTest([&] {
    GetMachine(0).CutPower();
    ASSERT_EQ(RestartAndGetState(0), pb::COPY_UNVERIFIED);
    SendChunks({0}, "");
    pb::FenceRequest request;
    *request.mutable_volume_epoch() = GetVolumeEpoch();
    request.mutable_volume_epoch()->set_epoch(GetVolumeEpoch().epoch() + 1);
    ASSERT_TRUE(Call<pb::FenceReply>(0, request).ok());
    SendTarget(0, GetModel().GetTail(), GetCopyStatus(0).membership_epoch());
    Sleep(1s);
    EXPECT_EQ(GetCopyStatus(0).state(), pb::COPY_UNVERIFIED);
  });
}

TEST_F(NodeRunTest, DiskBehindItsMarkerIsLost) {
  RunTest([&] {
    const uint64_t incarnation = GetNodeStatus(0).incarnation();
    const auto snapshot = GetMachine(0).GetDisk().TakeSnapshot();
    CommitChunks(kVoters, 1);
    GetMachine(0).Kill();
    GetMachine(0).GetDisk().RestoreSnapshot(snapshot);
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    EXPECT_NE(GetNodeStatus(0).incarnation(), incarnation);
    EXPECT_EQ(GetNodeStatus(0).copies_size(), 0);
  });
}

TEST_F(NodeRunTest, LateWalPositionDoesNotDiscardVerifiedDisk) {
  RunTest([&] {
    StartOldDiskBeforePositionIsSaved();
    VerifyCopy(0);
    const uint64_t incarnation = GetNodeStatus(0).incarnation();
    for (int count = 0; count < 2; ++count) {
      ASSERT_EQ(RestartNode(0), absl::OkStatus());
      ASSERT_EQ(GetNodeStatus(0).incarnation(), incarnation) << count;
    }

    // The same after a run on an empty directory.
    GetMachine(0).CutPower();
    const auto verified_disk = GetMachine(0).GetDisk().TakeSnapshot();
    GetMachine(0).GetDisk().Wipe();
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    GetMachine(0).CutPower();
    GetMachine(0).GetDisk().RestoreSnapshot(verified_disk);
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    ASSERT_EQ(GetNodeStatus(0).incarnation(), incarnation);
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(NodeRunTest, OldDiskBehindLateWalPositionStaysUnverified) {
  RunTest([&] {
    StartOldDiskBeforePositionIsSaved();
    EXPECT_EQ(RestartAndGetState(0), pb::COPY_UNVERIFIED);
  });
}

TEST_F(NodeRunTest, SecondRollbackAfterLateWalPositionIsDetected) {
  RunTest([&] {
    const uint64_t incarnation = GetNodeStatus(0).incarnation();
    const auto oldest_snapshot = GetMachine(0).GetDisk().TakeSnapshot();
    StartOldDiskBeforePositionIsSaved();
    GetMachine(0).CutPower();
    GetMachine(0).GetDisk().RestoreSnapshot(oldest_snapshot);
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    EXPECT_NE(GetNodeStatus(0).incarnation(), incarnation);
  });
}

TEST_F(NodeRunTest, LongerHistoryOfAnotherRunIsUnverified) {
  RunTest([&] {
    const auto first_snapshot = GetMachine(0).GetDisk().TakeSnapshot();
    // Restarts lengthen the WAL without adding a record.
    for (int count = 0; count < 20; ++count) ASSERT_EQ(RestartNode(0), absl::OkStatus());
    const uint64_t longer_position = GetNodeStatus(0).wal_position();
    const auto longer_snapshot = GetMachine(0).GetDisk().TakeSnapshot();
    GetMachine(0).CutPower();
    GetMachine(0).GetDisk().RestoreSnapshot(first_snapshot);
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    VerifyCopy(0);
    CommitChunks(kVoters, 1);
    ASSERT_LT(GetNodeStatus(0).wal_position(), longer_position);

    GetMachine(0).Kill();
    GetMachine(0).GetDisk().RestoreSnapshot(longer_snapshot);
    EXPECT_EQ(RestartAndGetState(0), pb::COPY_UNVERIFIED);
  });
}

TEST_F(NodeRunTest, MarkerOfAnEarlierMachineDoesNotVerifyItsOldDisk) {
  RunTest([&] {
    CommitChunks(kVoters, 3);
    GetMachine(0).Kill();
    const auto snapshot = GetMachine(0).GetDisk().TakeSnapshot();
    const MemoryImage first_machine = SaveBootMemory(0);
    // The node moves to a second machine, and acknowledges commits there.
    GetMachine(0).CutPower();
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    CommitChunks({0, 1, 2, 3}, 3);

    GetMachine(0).Kill();
    GetMachine(0).GetDisk().RestoreSnapshot(snapshot);
    RestoreBootMemory(0, first_machine);
    EXPECT_EQ(RestartAndGetState(0), pb::COPY_UNVERIFIED);
  });
}

TEST_F(NodeRunTest, CopyThatAnOldDiskLacksEntirelyIsUnverified) {
  RunTest([&] {
    const auto snapshot = GetMachine(kSpareNode).GetDisk().TakeSnapshot();
    AddLearner(kSpareNode, /*is_log_only=*/false);
    ASSERT_TRUE(WaitUntilLevel(kSpareNode));
    EXPECT_EQ(GetCopyStatus(kSpareNode).state(), pb::COPY_READY);
    GetMachine(kSpareNode).CutPower();
    GetMachine(kSpareNode).GetDisk().RestoreSnapshot(snapshot);
    for (int count = 0; count < 2; ++count) {
      ASSERT_EQ(RestartNode(kSpareNode), absl::OkStatus());
      ASSERT_TRUE(WaitUntilLevel(kSpareNode));
      EXPECT_EQ(GetCopyStatus(kSpareNode).state(), pb::COPY_UNVERIFIED);
    }
  });
}

TEST_F(NodeRunTest, OldDiskTakesItsFenceFromEtcd) {
  RunTest([&] {
    const auto snapshot = GetMachine(0).GetDisk().TakeSnapshot();
    RaiseEpoch();
    for (const size_t node : kVoters) GetMachine(node).CutPower();
    GetMachine(0).GetDisk().RestoreSnapshot(snapshot);
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    EXPECT_EQ(Call<pb::NodeStatus>(0, pb::NodeStatusRequest()).value().epoch(), GetVolumeEpoch().epoch());
  });
}

}  // namespace
}  // namespace hexad::storage
