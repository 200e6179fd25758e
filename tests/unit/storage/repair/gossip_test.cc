// What nodes do for each other: holes, transfers, log-only copies and page repair.
#include <gmock/gmock.h>

#include "storage/repair/peer_directory.h"
#include "unit/storage/test_cluster.h"

namespace hexad::storage {
namespace {

using simulation::WaitUntil;

const NodeList kOtherVoters = {1, 2, 3, 4, 5};

class GossipTest : public testing::Test, protected TestCluster {
 protected:
  uint64_t GetProbeCount(std::string_view name) { return GetSimulator().GetProbeCount(name); }

  // Commits until the nodes no longer have the log from before the call.
  void CommitBeyondRetainedLog(const NodeList& nodes) {
    CommitChunks(nodes, 300);
    Sleep(2 * GetOptions().max_redo_age);
  }
};

TEST_F(GossipTest, FillsAHoleAsSoonAsItIsSeen) {
  GetOptions().gossip_period = 1h;
  RunTest([&] {
    CommitChunks(kOtherVoters, 5);
    SendChunks({0}, GetModel().CreateChunk(5, kPageCount));
    EXPECT_TRUE(WaitUntilLevel(0, 100ms));
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(GossipTest, ThrottlesALongHoleOnlyWhileVdlAdvances) {
  GetOptions().gossip_period = 1h;
  GetOptions().retained_wal_bytes = 16 << 20;
  RunTest([&] {
    for (const bool is_committing : {false, true}) {
      CommitChunks(kOtherVoters, 100);
      // Node 0 learns the VDL from this frame, and the hole from the next.
      SendChunks({0}, "");
      if (!is_committing) Sleep(6 * GetOptions().maintenance_period);
      SendChunks(kVoters, GetModel().CreateChunk(5, kPageCount));
      ASSERT_TRUE(WaitUntilLevel(0));
      EXPECT_EQ(GetProbeCount("storage.catch_up_throttled") > 0, is_committing);
      EXPECT_TRUE(HasPages(0));
    }
  });
}

TEST_F(GossipTest, SourceSpacesOutThePiecesOfLongHolesOnly) {
  GetOptions().retained_wal_bytes = 16 << 20;
  RunTest([&] {
    CommitChunks(kVoters, 100);
    const Lsn recent_lsn = GetModel().GetTail();
    CommitChunks(kVoters, 2);
    const uint64_t copy_id = GetCopyStatus(0).copy_id();
    const auto measure_reads = [&](Lsn after_lsn, bool yields_to_commits) {
      pb::ReadTailRequest request;
      request.set_epoch(GetVolumeEpoch().epoch());
      request.set_yields_to_commits(yields_to_commits);
      pb::ReadTailRequest::Range& range = *request.add_ranges();
      range.set_copy_id(copy_id);
      range.set_after_lsn(after_lsn.GetValue());
      range.set_last_lsn(GetModel().GetTail().GetValue());
      const TimePoint start_time = GetTime();
      RunConcurrently(40, 40, [&](size_t) { EXPECT_TRUE(Call<pb::ReadTailReply>(0, request).ok()); });
      return (GetTime() - start_time) / 1ms;
    };
    EXPECT_GT(measure_reads(Lsn(), true), 200);
    EXPECT_LT(measure_reads(recent_lsn, true), 50);
    EXPECT_LT(measure_reads(Lsn(), false), 50);
  });
}

TEST_F(GossipTest, FindsAMissingTailWithNoWriter) {
  RunTest([&] {
    CommitChunks({1, 2, 3, 4}, 5);
    for (const size_t node : {0, 5}) {
      EXPECT_TRUE(WaitUntilLevel(node));
      EXPECT_TRUE(HasPages(node));
    }
  });
}

TEST_F(GossipTest, GossipsAChunkAboveVdlOnRequest) {
  GetOptions().gossip_period = 1h;
  RunTest([&] {
    SendChunks({3}, GetModel().CreateChunk(5, kPageCount));
    ASSERT_TRUE(WaitUntilLevel(3));
    pb::NodeStatusRequest request;
    request.add_catch_up_targets()->set_lsn(GetModel().GetTail().GetValue());
    ASSERT_TRUE(Call<pb::NodeStatus>(0, request).ok());
    EXPECT_TRUE(WaitUntilLevel(0, 100ms));
  });
}

TEST_F(GossipTest, LearnerFetchesPagesInsteadOfAWholeRetainedLog) {
  GetOptions().retained_wal_bytes = size_t{16} << 20;
  RunTest([&] {
    CommitChunks(kVoters, 200);
    for (const size_t node : kVoters) WaitUntilMaterialized(node);
    CommitChunks(kVoters, 3);
    AddLearner(kSpareNode, /*is_log_only=*/false);
    ASSERT_TRUE(WaitUntilLevel(kSpareNode));
    EXPECT_TRUE(WaitUntil([&] { return GetCopyStatus(kSpareNode).state() != pb::COPY_FILLING; }, 1s));
    EXPECT_TRUE(HasPages(kSpareNode));
    EXPECT_EQ(GetSimulator().GetProbeCount("storage.full_transfer"), 1);
    EXPECT_EQ(GetSimulator().GetProbeCount("storage.chunks_gossiped"), 1);
  });
}

// A recovery waits for this.
class SilentPeerTest : public GossipTest {
 protected:
  static constexpr size_t kSilentNode = 1;
  static constexpr size_t kHolderNode = 3;

  SilentPeerTest() { GetOptions().gossip_period = 1h; }

  void ExpectPromptCatchUp() {
    SendChunks({kHolderNode}, GetModel().CreateChunk(5, kPageCount));
    ASSERT_TRUE(WaitUntilLevel(kHolderNode));
    for (int count = 0; count < 2; ++count) RequestCatchUp(GetModel().GetTail());
    EXPECT_TRUE(WaitUntilLevel(0, 200ms));
  }

  void RequestCatchUp(Lsn lsn) {
    pb::NodeStatusRequest request;
    request.add_catch_up_targets()->set_lsn(lsn.GetValue());
    ASSERT_TRUE(Call<pb::NodeStatus>(0, request).ok());
  }
};

TEST_F(SilentPeerTest, DoesNotDelayARequestedCatchUp) {
  RunTest([&] {
    GetMachine(kSilentNode).Pause();
    ExpectPromptCatchUp();
  });
}

TEST_F(SilentPeerTest, DoesNotDelayACatchUpThatFollowsAnother) {
  RunTest([&] {
    GetMachine(kSilentNode).Pause();
    ExpectPromptCatchUp();
    Sleep(50ms);
    ExpectPromptCatchUp();
  });
}

TEST_F(SilentPeerTest, DoesNotDelayACatchUpDuringARoundThatFoundNoSource) {
  RunTest([&] {
    GetMachine(kSilentNode).Pause();
    RequestCatchUp(Lsn::GetMax());
    Sleep(50ms);
    ExpectPromptCatchUp();
  });
}

TEST_F(GossipTest, CutTailOfAnIsolatedNodeDoesNotSpread) {
  RunTest([&] {
    CommitChunks(kVoters, 3);
    const LogModel kept = GetModel();
    SendChunks({0}, GetModel().CreateChunk(50, kPageCount));
    ASSERT_TRUE(WaitUntilLevel(0));
    GetSimulator().IsolateMachine(GetMachine(0));
    RaiseEpoch();
    PublishCut(kept);
    SendChunks(kOtherVoters, "");
    Sleep(50ms);
    GetSimulator().ReconnectMachine(GetMachine(0));
    Sleep(10s);
    for (const size_t node : kVoters) EXPECT_EQ(GetCopyStatus(node).scl(), kept.GetTail().GetValue());
    CommitChunks(kVoters, 3);
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(GossipTest, ColdStartBecomesReadyWithinASecond) {
  RunTest([&] {
    CommitChunks({0, 1, 2, 3}, 10);
    for (const size_t node : kVoters) GetMachine(node).CutPower();
    const TimePoint start_time = GetTime();
    for (const size_t node : kVoters) ASSERT_EQ(RestartNode(node), absl::OkStatus());
    for (const size_t node : kVoters) SendTarget(node, GetModel().GetTail(), GetCopyStatus(node).membership_epoch());
    for (const size_t node : kVoters) {
      EXPECT_TRUE(WaitUntilLevel(node));
      EXPECT_EQ(GetCopyStatus(node).state(), pb::COPY_READY);
    }
    EXPECT_LT(GetTime() - start_time, 1s);
  });
}

TEST_F(GossipTest, CopyBehindTheRetainedLogCatchesUpUnderLoad) {
  RunTest([&] {
    CommitChunks(kVoters, 50);
    Sleep(2 * GetOptions().max_redo_age);
    const uint64_t acknowledged_scl = GetCopyStatus(0).scl();
    GetMachine(0).Pause();
    CommitBeyondRetainedLog(kOtherVoters);
    GetMachine(0).GetDisk().GetOptions().access_latency = {5ms, 10ms};
    GetMachine(0).Resume();

    bool is_level = false;
    for (int count = 0; count < 500 && !is_level; ++count) {
      const Lsn old_tail = GetModel().GetTail();
      const std::string chunk = LogModel(GetModel()).CreateChunk(20, kPageCount);
      CommitChunks(kOtherVoters, 1, 20);
      SendChunks({0}, chunk);
      const pb::CopyStatus status = GetCopyStatus(0);
      ASSERT_EQ(status.state(), pb::COPY_READY);
      ASSERT_GE(status.scl(), acknowledged_scl);
      is_level = status.scl() >= old_tail.GetValue();
    }
    EXPECT_TRUE(is_level);
    EXPECT_GT(GetProbeCount("storage.incremental_transfer"), 0);
    ASSERT_TRUE(WaitUntilLevel(0));
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(GossipTest, LearnerFillsFromThreeCopiesAndIsDeletedWhenRemoved) {
  RunTest([&] {
    CommitBeyondRetainedLog(kVoters);
    CommitChunks(kVoters, 3);
    for (const size_t node : {0, 4, 5}) GetMachine(node).CutPower();
    AddLearner(kSpareNode, /*is_log_only=*/false);
    EXPECT_EQ(GetCopyStatus(kSpareNode).state(), pb::COPY_FILLING);
    ASSERT_TRUE(WaitUntilLevel(kSpareNode));
    EXPECT_EQ(GetProbeCount("storage.full_transfer"), 1);
    EXPECT_TRUE(HasPages(kSpareNode));

    RemoveLearners();
    EXPECT_EQ(GetNodeStatus(kSpareNode).copies_size(), 0);
    EXPECT_TRUE(WaitUntil([&] { return ListFiles(kSpareNode, "pages-").empty(); }, 1s));
  });
}

TEST_F(GossipTest, TransferSurvivesTheLossOfASourceAndOfTheLearner) {
  RunTest([&] {
    CommitBeyondRetainedLog(kVoters);
    GetMachine(kSpareNode).GetDisk().GetOptions().access_latency = {5ms, 10ms};
    AddLearner(kSpareNode, /*is_log_only=*/false);
    const auto is_transferring = [&] { return !GetNodeStatus(kSpareNode).transfers().empty(); };
    ASSERT_TRUE(WaitUntil(is_transferring, 1s, 100us));
    GetMachine(kSpareNode).CutPower();
    GetMachine(1).GetDisk().GetOptions().access_latency = {1s, 1s};
    ASSERT_EQ(RestartNode(kSpareNode), absl::OkStatus());
    ASSERT_TRUE(WaitUntil(is_transferring, 1s, 100us));
    GetMachine(1).CutPower();
    ASSERT_TRUE(WaitUntilLevel(kSpareNode));
    EXPECT_EQ(GetProbeCount("storage.transfer_interrupted"), 0);
    EXPECT_TRUE(HasPages(kSpareNode));
  });
}

TEST_F(GossipTest, LearnerTransfersPagesIfTheOnlyPeerWithTheLogCannotReadIt) {
  // The node goes on offering its log, as it would if its link were too slow for chunks.
  GetOptions().disk_stall_timeout = 2h;
  RunTest([&] {
    CommitChunks(kVoters, 3);
    GetMachine(0).GetDisk().Stall(1h);
    CommitBeyondRetainedLog(kOtherVoters);
    AddLearner(kSpareNode, /*is_log_only=*/false);
    ASSERT_TRUE(WaitUntilLevel(kSpareNode, 20s));
    EXPECT_TRUE(HasPages(kSpareNode));
  });
}

TEST_F(GossipTest, VoterTransfersPagesIfTheOnlyPeerWithTheLogCannotReadIt) {
  GetOptions().disk_stall_timeout = 2h;
  RunTest([&] {
    CommitChunks(kVoters, 3);
    GetMachine(5).Kill();
    CommitChunks({0, 1, 2, 3, 4}, 3);
    GetMachine(0).GetDisk().Stall(1h);
    CommitBeyondRetainedLog({1, 2, 3, 4});
    GetMachine(5).Restart();
    ASSERT_TRUE(WaitUntilLevel(5, 20s));
    EXPECT_TRUE(HasPages(5));
  });
}

TEST_F(GossipTest, LogOnlyCopyKeepsChunksUntilFourFullCopiesHaveThem) {
  RunTest([&] {
    CommitBeyondRetainedLog(kVoters);
    for (const size_t node : {4, 5}) GetMachine(node).Kill();
    AddLearner(kSpareNode, /*is_log_only=*/true);
    OfferLogOnlyBase(kSpareNode);
    ASSERT_TRUE(WaitUntilLevel(kSpareNode));
    EXPECT_FALSE(HasPages(kSpareNode));

    pb::ReadTailRequest request;
    request.set_epoch(GetVolumeEpoch().epoch());
    pb::ReadTailRequest::Range& range = *request.add_ranges();
    range.set_copy_id(GetCopyStatus(kSpareNode).copy_id());
    range.set_after_lsn(GetModel().GetTail().GetValue());
    GetMachine(0).Pause();
    CommitBeyondRetainedLog({1, 2, 3, kSpareNode});
    ASSERT_EQ(RestartNode(kSpareNode), absl::OkStatus());
    range.set_last_lsn(GetModel().GetTail().GetValue());
    EXPECT_NE(Call<pb::ReadTailReply>(kSpareNode, request).value().chunks(), "");

    GetMachine(0).Resume();
    EXPECT_TRUE(
        WaitUntil([&] { return absl::IsOutOfRange(Call<pb::ReadTailReply>(kSpareNode, request).status()); }, 10s));
    EXPECT_TRUE(HasPages(0));
    EXPECT_TRUE(ListFiles(kSpareNode, "pages-").empty());
  });
}

TEST_F(GossipTest, LogOnlyLearnerIgnoresBaseOfAnotherEpochOrAboveItsVdl) {
  RunTest([&] {
    CommitChunks(kVoters, 3);
    AddLearner(kSpareNode, /*is_log_only=*/true);
    OfferLogOnlyBase(kSpareNode, [](auto& base) { base.set_volume_epoch(base.volume_epoch() - 1); });
    OfferLogOnlyBase(kSpareNode, [](auto& base) { base.set_lsn(base.lsn() + 1); });
    Sleep(10s);
    EXPECT_EQ(GetCopyStatus(kSpareNode).state(), pb::COPY_FILLING);
    EXPECT_EQ(GetCopyStatus(kSpareNode).scl(), 0);
    OfferLogOnlyBase(kSpareNode);
    EXPECT_TRUE(WaitUntilLevel(kSpareNode, 100ms));
  });
}

TEST_F(GossipTest, LogOnlyCopyWithOutdatedMembershipKeepsChunks) {
  RunTest([&] {
    CommitChunks(kVoters, 3);
    AddLearner(kSpareNode, /*is_log_only=*/true);
    OfferLogOnlyBase(kSpareNode);
    ASSERT_TRUE(WaitUntilLevel(kSpareNode));
    pb::CompareCopiesRequest request;
    *request.add_copies() = CreateCopyReference(0, GetCopyStatus(kSpareNode).copy_id());
    const auto fetch_description = [&] { return Call<pb::CompareCopiesReply>(kSpareNode, request).value().copies(0); };

    // For all that the copy knows, the new membership replaces one of the full copies that it would count.
    GetSimulator().GetKeyValueStore().BlockHost(GetMachine(kSpareNode));
    RaiseMembershipEpoch();
    const uint64_t old_tail = GetModel().GetTail().GetValue();
    CommitChunks(kVoters, 3);
    Sleep(20s);
    EXPECT_EQ(fetch_description().status().scl(), GetModel().GetTail().GetValue());
    EXPECT_LE(fetch_description().base_lsn(), old_tail);

    GetSimulator().GetKeyValueStore().UnblockHost(GetMachine(kSpareNode));
    ASSERT_TRUE(WaitUntilLevel(kSpareNode));
    EXPECT_TRUE(WaitUntil([&] { return fetch_description().base_lsn() == GetModel().GetTail().GetValue(); }, 5s));
  });
}

TEST_F(GossipTest, ReadOfACorruptPageFailsUntilAPeerRepairsIt) {
  RunTest([&] {
    CommitChunks(kVoters, 10);
    Sleep(2 * GetOptions().max_redo_age);
    GetMachine(0).GetDisk().CorruptByte(ListFiles(0, "pages-").back(), 100);
    EXPECT_THAT(HasPages(0).message(), testing::HasSubstr("is damaged"));
    EXPECT_TRUE(WaitUntil([&] { return static_cast<bool>(HasPages(0)); }, 2s));
  });
}

TEST_F(GossipTest, ScrubberRepairsAPageThatNobodyReads) {
  RunTest([&] {
    CommitChunks(kVoters, 10);
    Sleep(2 * GetOptions().max_redo_age);
    GetMachine(0).GetDisk().CorruptByte(ListFiles(0, "pages-").back(), 100);
    EXPECT_TRUE(WaitUntil([&] { return GetProbeCount("storage.page_repaired") == 1; }, 60s));
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(GossipTest, ScrubPassEndsWithinItsPeriodCount) {
  GetOptions().max_scrub_period_count = 2;
  RunTest([&] {
    CommitChunks(kVoters, 50);
    Sleep(2 * GetOptions().max_redo_age);
    // After the first repair, only the next pass reaches that page again.
    for (uint64_t repair_count = 1; repair_count <= 2; ++repair_count) {
      GetMachine(0).GetDisk().CorruptByte(ListFiles(0, "pages-").back(), 12);
      EXPECT_TRUE(WaitUntil([&] { return GetProbeCount("storage.page_repaired") == repair_count; },
                            5 * GetOptions().scrub_period));
    }
  });
}

TEST(MembershipSnapshotTest, OnlyNewerSnapshotForThisNodeDeletesCopy) {
  TestCluster cluster;
  cluster.RunTest([&] {
    const int64_t revision = cluster.GetNodeStatus(0).revision();
    const auto send_empty_snapshot = [&](const std::string& node, int64_t snapshot_revision) {
      pb::NodeSnapshot snapshot;
      snapshot.set_node(node);
      snapshot.set_revision(snapshot_revision);
      *snapshot.mutable_volume() = cluster.GetVolume();
      pb::NodeStatusRequest request;
      request.set_snapshot(snapshot.SerializeAsString());
      return cluster.Call<pb::NodeStatus>(0, request).value().copies_size();
    };
    EXPECT_EQ(send_empty_snapshot(cluster.GetMachine(0).name, revision), 1);
    EXPECT_EQ(send_empty_snapshot(cluster.GetMachine(1).name, revision + 1), 1);
    EXPECT_EQ(send_empty_snapshot(cluster.GetMachine(0).name, revision + 1), 0);
  });
}

}  // namespace
}  // namespace hexad::storage
