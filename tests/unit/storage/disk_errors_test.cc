// I/O errors, missing files and the limit on open files.
#include <gmock/gmock.h>

#include "unit/storage/test_cluster.h"

namespace hexad::storage {
namespace {

using simulation::WaitUntil;
using testing::HasSubstr;

class DiskErrorsTest : public testing::Test, protected TestCluster {
 protected:
  simulation::SimulatedDisk& GetDisk() { return GetMachine(0).GetDisk(); }
  bool HasFailed() { return GetCopyStatus(0).state() == pb::COPY_FAILED; }

  // Leaves node 0 with page files, and with chunks that are only in its WAL.
  void StorePagesAndChunks() {
    CommitChunks(kVoters, 10);
    WaitUntilMaterialized(0);
    HoldReadPoint(true);
    CommitChunks(kVoters, 10);
  }

  void StopPeers() {
    for (size_t node = 1; node <= kSpareNode; ++node) GetMachine(node).CutPower();
  }

  absl::Status ReadUnmaterializedChunk() {
    pb::ReadTailRequest request;
    request.set_epoch(GetVolumeEpoch().epoch());
    pb::ReadTailRequest::Range& range = *request.add_ranges();
    range.set_copy_id(GetCopyStatus(0).copy_id());
    range.set_after_lsn(GetModel().GetTail().GetValue() - 1);
    range.set_last_lsn(GetModel().GetTail().GetValue());
    return Call<pb::ReadTailReply>(0, request).status();
  }

  // The peers must be down, so that the rows can come only from node 0's own files.
  void ExpectRestartRestoresCopy(uint64_t incarnation) {
    GetDisk().SetIoErrors({});
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    EXPECT_EQ(GetNodeStatus(0).incarnation(), incarnation);
    EXPECT_FALSE(HasFailed());
    EXPECT_TRUE(HasPages(0));
  }
};

TEST_F(DiskErrorsTest, TransientErrorsAtStartAreRetried) {
  RunTest([&] {
    StorePagesAndChunks();
    StopPeers();
    for (const char* prefix : {"pages-", "wal-", "manifest"}) {
      GetMachine(0).CutPower();
      const uint64_t old_error_count = GetDisk().GetIoErrorCount();
      GetDisk().SetIoErrors({.next_read_count = 3, .name_prefix = prefix});
      ASSERT_EQ(RestartNode(0), absl::OkStatus()) << prefix;
      EXPECT_EQ(GetDisk().GetIoErrorCount(), old_error_count + 3) << prefix;
      EXPECT_TRUE(HasPages(0)) << prefix;
    }
    EXPECT_EQ(GetSimulator().GetProbeCount("storage.copy_failed"), 0);
  });
}

TEST_F(DiskErrorsTest, TransientErrorsOfARunningNodeAreRetried) {
  RunTest([&] {
    StorePagesAndChunks();
    StopPeers();
    GetDisk().SetIoErrors({.next_read_count = 2, .name_prefix = "wal-"});
    EXPECT_EQ(ReadUnmaterializedChunk(), absl::OkStatus());
    GetDisk().SetIoErrors({.next_read_count = 2, .name_prefix = "pages-"});
    EXPECT_TRUE(HasPages(0));
    EXPECT_EQ(GetDisk().GetIoErrorCount(), 4);
    EXPECT_FALSE(HasFailed());
  });
}

TEST_F(DiskErrorsTest, CopyThatCannotBeLoadedKeepsItsFilesAcrossRestarts) {
  RunTest([&] {
    StorePagesAndChunks();
    StopPeers();
    const uint64_t incarnation = GetNodeStatus(0).incarnation();
    const std::vector<std::string> page_files = ListFiles(0, "pages-");
    GetDisk().SetIoErrors({.read_probability = 1, .name_prefix = page_files.back()});
    for (int count = 0; count < 2; ++count) {
      ASSERT_EQ(RestartNode(0), absl::OkStatus());
      EXPECT_TRUE(HasFailed());
      // These fill WAL files, so the node would release the earlier ones if nothing held them.
      for (int epoch_count = 0; epoch_count < 100; ++epoch_count) {
        RaiseEpoch();
        SendChunks({0}, "");
        Sleep(20ms);
      }
      EXPECT_EQ(ListFiles(0, "pages-"), page_files);
    }
    ExpectRestartRestoresCopy(incarnation);
  });
}

TEST_F(DiskErrorsTest, CopyWithAnUnreadableChunkKeepsItsFiles) {
  GetOptions().scrub_period = 1h;
  RunTest([&] {
    StorePagesAndChunks();
    StopPeers();
    const uint64_t incarnation = GetNodeStatus(0).incarnation();
    GetDisk().SetIoErrors({.read_probability = 1, .name_prefix = "wal-"});
    EXPECT_FALSE(ReadUnmaterializedChunk().ok());
    EXPECT_TRUE(HasFailed());
    Sleep(10s);
    ExpectRestartRestoresCopy(incarnation);
  });
}

TEST_F(DiskErrorsTest, CopyWhosePageFilesFailEveryReadStopsVoting) {
  RunTest([&] {
    StorePagesAndChunks();
    const uint64_t incarnation = GetNodeStatus(0).incarnation();
    GetDisk().SetIoErrors({.read_probability = 1, .name_prefix = "pages-"});
    EXPECT_TRUE(WaitUntil([&] { return HasFailed(); }, 10s));
    StopPeers();
    Sleep(10s);
    ExpectRestartRestoresCopy(incarnation);
  });
}

TEST_F(DiskErrorsTest, NodeThatCannotReadItsWalStopsAndNeverFormats) {
  RunTest([&] {
    HoldReadPoint(true);
    CommitChunks(kVoters, 10);
    const uint64_t incarnation = GetNodeStatus(0).incarnation();
    GetDisk().SetIoErrors({.read_probability = 1});
    ASSERT_TRUE(WaitUntil([&] { return !GetMachine(0).IsRunning(); }, 10s));
    EXPECT_THAT(GetMachine(0).GetExitReason(), HasSubstr("Input/output error"));
    const auto file_sizes = GetDisk().GetFileSizes();
    for (const char* prefix : {"", "wal-"}) {
      GetDisk().SetIoErrors({.read_probability = 1, .name_prefix = prefix});
      EXPECT_THAT(RestartNode(0).ToString(), HasSubstr("Input/output error"));
      EXPECT_EQ(GetDisk().GetFileSizes(), file_sizes);
    }
    StopPeers();
    ExpectRestartRestoresCopy(incarnation);
  });
}

TEST_F(DiskErrorsTest, BadSectorIsRepairedWithoutFailingTheCopy) {
  RunTest([&] {
    StorePagesAndChunks();
    GetDisk().SetIoErrors(
        {.read_probability = 1, .name_prefix = ListFiles(0, "pages-").back(), .end_offset = kDiskBlockBytes});
    EXPECT_FALSE(HasPages(0));
    EXPECT_TRUE(WaitUntil([&] { return static_cast<bool>(HasPages(0)); }, 60s));
    EXPECT_GT(GetSimulator().GetProbeCount("storage.page_repaired"), 0);
    EXPECT_EQ(GetSimulator().GetProbeCount("storage.copy_failed"), 0);
  });
}

TEST_F(DiskErrorsTest, PageThatReadsAgainNeedsNoPeer) {
  RunTest([&] {
    StorePagesAndChunks();
    StopPeers();
    GetDisk().SetIoErrors({.read_probability = 1, .name_prefix = "pages-", .end_offset = kDiskBlockBytes});
    EXPECT_FALSE(HasPages(0));
    GetDisk().SetIoErrors({});
    HoldReadPoint(false);
    CommitChunks({0}, 1);
    WaitUntilMaterialized(0);
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(DiskErrorsTest, MissingPageFilesFailTheCopyAndNotTheNode) {
  RunTest([&] {
    CommitChunks(kVoters, 200);
    WaitUntilMaterialized(0);
    // Cleaning finishes, so that the manifest needs every file.
    Sleep(5s);
    GetMachine(0).Kill();
    std::vector<std::string> page_files = ListFiles(0, "pages-");
    ASSERT_GE(page_files.size(), 3);
    for (int count = 0; count < 2; ++count) {
      GetDisk().LoseFile(page_files.back());
      page_files.pop_back();
    }
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    Sleep(10s);
    EXPECT_TRUE(HasFailed());
    EXPECT_EQ(ListFiles(0, "pages-"), page_files);
  });
}

TEST_F(DiskErrorsTest, FailedCopyIsDeletedOnceItHasLeftTheMembership) {
  RunTest([&] {
    CommitChunks(kVoters, 200);
    AddLearner(kSpareNode, /*is_log_only=*/false);
    ASSERT_TRUE(WaitUntilLevel(kSpareNode));
    WaitUntilMaterialized(kSpareNode);
    GetMachine(kSpareNode).CutPower();
    GetMachine(kSpareNode).GetDisk().LoseFile(ListFiles(kSpareNode, "pages-").back());
    ASSERT_EQ(RestartNode(kSpareNode), absl::OkStatus());
    EXPECT_EQ(GetCopyStatus(kSpareNode).state(), pb::COPY_FAILED);
    EXPECT_FALSE(ListFiles(kSpareNode, "pages-").empty());
    RemoveLearners();
    EXPECT_EQ(GetNodeStatus(kSpareNode).copies_size(), 0);
    EXPECT_TRUE(WaitUntil([&] { return ListFiles(kSpareNode, "pages-").empty(); }, 10s));
    EXPECT_TRUE(GetMachine(kSpareNode).IsRunning());
  });
}

TEST_F(DiskErrorsTest, MorePageFilesThanDescriptorsAreWrittenReadAndTransferred) {
  constexpr size_t kOpenFileLimit = 32;
  GetOptions().max_page_file_bytes = kDiskBlockBytes;
  GetOptions().min_wal_file_bytes = GetOptions().max_wal_file_bytes;
  for (const size_t node : {size_t{0}, kSpareNode})
    GetMachine(node).GetDisk().GetOptions().open_file_limit = kOpenFileLimit;
  RunTest([&] {
    GetModel().SetMaxWriteBytes(1000);
    CommitChunks(kVoters, 100);
    for (const size_t node : kVoters) WaitUntilMaterialized(node);
    AddLearner(kSpareNode, /*is_log_only=*/false);
    ASSERT_TRUE(WaitUntilLevel(kSpareNode));
    for (const size_t node : {size_t{0}, kSpareNode}) {
      EXPECT_TRUE(HasPages(node));
      EXPECT_GT(ListFiles(node, "pages-").size(), kOpenFileLimit);
      EXPECT_LE(GetMachine(node).GetDisk().GetPeakOpenFileCount(), kOpenFileLimit);
    }
    EXPECT_EQ(GetSimulator().GetProbeCount("storage.page_damaged"), 0);
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    EXPECT_TRUE(HasPages(0));
  });
}

}  // namespace
}  // namespace hexad::storage
