// Record counts, and copies that hold records which the open log does not.
#include "storage/copy/manifest.h"
#include "storage/pages/page_file.h"
#include "storage/repair/peer_directory.h"
#include "unit/storage/test_cluster.h"

namespace hexad::storage {
namespace {

using simulation::WaitUntil;

const NodeList kOtherVoters = {1, 2, 3, 4, 5};

class DivergenceTest : public testing::Test, protected TestCluster {
 protected:
  void WaitForMaterialization() { Sleep(2 * GetOptions().max_redo_age); }

  // Node 0 gets chunks that the others never see, and stops. Returns the log without them.
  LogModel CommitOnNodeZeroAlone(bool materializes) {
    CommitChunks(kVoters, 10);
    WaitForMaterialization();
    LogModel kept = GetModel();
    for (const size_t node : kOtherVoters) GetSimulator().IsolateMachine(GetMachine(node));
    HoldReadPoint(!materializes);
    CommitChunks({0}, 3);
    if (materializes) WaitForMaterialization();
    GetMachine(0).Kill();
    for (const size_t node : kOtherVoters) GetSimulator().ReconnectMachine(GetMachine(node));
    return kept;
  }

  // Opens an epoch that continues `kept`, with a cut that voids none of node 0's chunks.
  void OpenTornLog(const LogModel& kept) {
    RaiseEpoch();
    PublishCut(GetModel());
    GetModel() = kept;
    GetModel().OpenEpoch(GetVolumeEpoch().epoch());
  }

  void ExpectNodeZeroToStayFailed() {
    const std::vector<std::string> page_files = ListFiles(0, kPageFilePrefix);
    ASSERT_FALSE(page_files.empty());
    for (int start_count = 0; start_count < 2; ++start_count) {
      ASSERT_TRUE(WaitUntil([&] { return GetCopyStatus(0).state() == pb::COPY_FAILED; }, 5s));
      pb::ReadPageRequest read;
      *read.mutable_version() = GetVersion(0, Lsn());
      EXPECT_TRUE(absl::IsUnavailable(Call<pb::ReadPageReply>(0, read).status()));
      pb::FetchPagesRequest fetch;
      *fetch.mutable_copy() = CreateCopyReference(0, read.version().copy_id());
      fetch.set_page_count(1);
      EXPECT_TRUE(absl::IsUnavailable(Call<pb::FetchPagesReply>(0, fetch).status()));
      // The peers then no longer have the chunk that revealed the divergence.
      HoldReadPoint(false);
      CommitChunks(kOtherVoters, 300);
      WaitForMaterialization();
      EXPECT_EQ(GetCopyStatus(0).state(), pb::COPY_FAILED);
      EXPECT_EQ(ListFiles(0, kPageFilePrefix), page_files);
      ASSERT_EQ(RestartNode(0), absl::OkStatus());
    }
    for (const size_t node : kOtherVoters) EXPECT_TRUE(HasPages(node));
  }

  uint64_t FetchRecordCount(size_t node) {
    pb::FenceRequest request;
    *request.mutable_volume_epoch() = GetVolumeEpoch();
    return Call<pb::FenceReply>(node, request).value().copies(0).record_count();
  }
};

TEST_F(DivergenceTest, CopyWhoseStoredPagesAreCutFails) {
  RunTest([&] {
    const LogModel kept = CommitOnNodeZeroAlone(true);
    RaiseEpoch();
    PublishAcceptedLoss(kept);
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    ExpectNodeZeroToStayFailed();
  });
}

TEST_F(DivergenceTest, NodeKeepsCommitsThatACutDiscardsWithoutConsent) {
  RunTest([&] {
    const LogModel kept = CommitOnNodeZeroAlone(true);
    const std::vector<std::string> page_files = ListFiles(0, kPageFilePrefix);
    RaiseEpoch();
    PublishCut(kept);
    for (int start_count = 0; start_count < 2; ++start_count) {
      EXPECT_NE(GetMessage(RestartNode(0)).find("acknowledged commits have been lost"), std::string_view::npos);
      EXPECT_EQ(ListFiles(0, kPageFilePrefix), page_files);
    }
  });
}

TEST_F(DivergenceTest, CopyFailsWhenTheWritersChunkSpansItsTail) {
  GetOptions().gossip_period = 1h;
  RunTest([&] {
    OpenTornLog(CommitOnNodeZeroAlone(true));
    const std::string chunk = LogModel(GetModel()).CreateChunk(20, kPageCount);
    CommitChunks(kOtherVoters, 1, 20);
    GetSimulator().IsolateMachine(GetMachine(5));
    for (const size_t node : {1, 2, 3, 4}) GetMachine(node).Pause();
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    SendChunks({0}, chunk);
    EXPECT_TRUE(WaitUntil([&] { return GetCopyStatus(0).state() == pb::COPY_FAILED; }, 500ms));
    for (const size_t node : {1, 2, 3, 4}) GetMachine(node).Resume();
    GetSimulator().ReconnectMachine(GetMachine(5));
    ExpectNodeZeroToStayFailed();
  });
}

TEST_F(DivergenceTest, CopyFailsWhenAPeersChunkSpansItsTail) {
  RunTest([&] {
    OpenTornLog(CommitOnNodeZeroAlone(true));
    CommitChunks(kOtherVoters, 2);
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    ExpectNodeZeroToStayFailed();
  });
}

TEST_F(DivergenceTest, CutAboveTheBaseIsNoDivergence) {
  RunTest([&] {
    const LogModel kept = CommitOnNodeZeroAlone(false);
    RaiseEpoch();
    PublishAcceptedLoss(kept);
    CommitChunks(kOtherVoters, 2);
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    EXPECT_TRUE(WaitUntilLevel(0));
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(DivergenceTest, CopiesOfFormatVersionOneAgreeOnTheRecordCount) {
  RunTest([&] {
    // The fixture's first epoch is not counted. Node 0 stores a lower base than the others, and no count.
    CommitChunks(kVoters, 10);
    WaitForMaterialization();
    CommitChunks(kVoters, 5);
    GetMachine(0).Kill();
    WaitForMaterialization();
    bool is_rewritten = false;
    GetSimulator().IsolateMachine(GetMachine(0));
    Environment& environment = GetMachine(0).Restart();
    Spawn(GetMachine(0).GetMainLoop(), [&] {
      pb::Manifest manifest = ReadManifest(environment.GetDisk()).value();
      EXPECT_GT(manifest.copies(0).base_lsn(), 0);
      manifest.mutable_copies(0)->clear_base_record_count();
      is_rewritten = WriteManifest(environment.GetDisk(), manifest).ok();
    });
    ASSERT_TRUE(WaitUntil([&] { return is_rewritten; }, 1s));
    GetMachine(0).Kill();
    GetSimulator().ReconnectMachine(GetMachine(0));
    ASSERT_EQ(RestartNode(0), absl::OkStatus());

    const uint64_t uncounted_total = GetModel().GetTail().GetValue();
    PublishCountedCut();
    EXPECT_EQ(GetVolumeEpoch().cuts().rbegin()->record_count(), uncounted_total);
    for (const size_t node : kVoters) EXPECT_EQ(FetchRecordCount(node), uncounted_total);

    // Through materialization, WAL collection, a restart and a page transfer.
    GetMachine(0).Kill();
    CommitChunks(kOtherVoters, 300, 20);
    WaitForMaterialization();
    ASSERT_EQ(RestartNode(1), absl::OkStatus());
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    ASSERT_TRUE(WaitUntilLevel(0));
    EXPECT_GT(GetSimulator().GetProbeCount("storage.incremental_transfer"), 0);
    for (const size_t node : kVoters) EXPECT_EQ(FetchRecordCount(node), uncounted_total + 300 * 20);

    // A log-only copy starts at its peers' durable point.
    AddLearner(kSpareNode, true);
    OfferLogOnlyBase(kSpareNode);
    ASSERT_TRUE(WaitUntilLevel(kSpareNode));
    EXPECT_EQ(FetchRecordCount(kSpareNode), uncounted_total + 300 * 20);
  });
}

}  // namespace
}  // namespace hexad::storage
