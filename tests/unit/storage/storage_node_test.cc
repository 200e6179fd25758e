// One node's promises: reads, fencing, memory limits, crashes and damaged disks.
#include <gmock/gmock.h>

#include "storage/copy/manifest.h"
#include "unit/storage/test_cluster.h"

namespace hexad::storage {
namespace {

using simulation::WaitUntil;
using testing::HasSubstr;

class StorageNodeTest : public testing::Test, protected TestCluster {
 protected:
  absl::StatusCode ReadFirstPage(const pb::SegmentVersion& version) {
    pb::ReadPageRequest request;
    *request.mutable_version() = version;
    return Call<pb::ReadPageReply>(0, request).status().code();
  }

  absl::StatusOr<pb::FenceReply> FenceNode(size_t node, const pb::VolumeEpoch& volume_epoch) {
    pb::FenceRequest request;
    *request.mutable_volume_epoch() = volume_epoch;
    return Call<pb::FenceReply>(node, request);
  }

  void ExpectDiskIsDiscarded(uint64_t old_incarnation) {
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    const pb::NodeStatus status = GetNodeStatus(0);
    EXPECT_NE(status.incarnation(), old_incarnation);
    EXPECT_NE(status.incarnation(), 0);
    EXPECT_EQ(status.copies_size(), 0);
  }
};

TEST_F(StorageNodeTest, ServesEveryVersionFromTheMinimumReadPointOn) {
  RunTest([&] {
    CommitChunks({0}, 100);
    const LogModel old_version = GetModel();
    HoldReadPoint(true);
    CommitChunks({0}, 20);
    Sleep(2 * GetOptions().max_redo_age);
    EXPECT_TRUE(HasPages(0, old_version));
    EXPECT_TRUE(HasPages(0));

    HoldReadPoint(false);
    CommitChunks({0}, 1);
    WaitUntilMaterialized(0);
    EXPECT_EQ(ReadFirstPage(GetVersion(0, old_version.GetTail())), absl::StatusCode::kOutOfRange);
    EXPECT_EQ(ReadFirstPage(GetVersion(0, GetModel().GetTail() + 1)), absl::StatusCode::kUnavailable);
    EXPECT_EQ(ReadFirstPage(GetVersion(1, GetModel().GetTail())), absl::StatusCode::kUnavailable);
    EXPECT_EQ(ReadFirstPage(GetVersion(0, Lsn(9, 1))), absl::StatusCode::kFailedPrecondition);
  });
}

TEST_F(StorageNodeTest, DigestsAreEqualWhetherOrNotPagesAreMaterialized) {
  RunTest([&] {
    CommitChunks(kVoters, 15);
    const auto digest_pages = [&] {
      std::map<PageIndex, uint32_t> digests;
      pb::DigestPagesRequest request;
      *request.mutable_version() = GetVersion(0, GetModel().GetTail());
      while (true) {
        const pb::DigestPagesReply reply = Call<pb::DigestPagesReply>(0, request).value();
        if (reply.digests().empty()) return digests;
        for (int index = 0; index < reply.digests_size(); ++index) {
          digests[reply.page_indexes(index)] = reply.digests(index);
        }
        request.set_first_page_index(digests.rbegin()->first + 1);
      }
    };
    const auto digests = digest_pages();
    EXPECT_EQ(digests.size(), GetModel().GetPages().size());
    EXPECT_EQ(GetFileBytes(0, "pages-"), 0);
    WaitUntilMaterialized(0);
    EXPECT_EQ(digest_pages(), digests);
  });
}

TEST_F(StorageNodeTest, ConcurrentDigestsLeaveTheDiskIdleHalfOfTheTime) {
  constexpr size_t kRequestCount = 10;
  RunTest([&] {
    CommitChunks(kVoters, 100);
    WaitUntilMaterialized(0);
    GetMachine(0).GetDisk().GetOptions().access_latency = {40ms, 40ms};
    const auto measure_requests = [&](size_t request_count) {
      Sleep(1s);
      const TimePoint start_time = GetTime();
      RunConcurrently(request_count, request_count, [&](size_t) {
        pb::DigestPagesRequest request;
        *request.mutable_version() = GetVersion(0, GetModel().GetTail());
        EXPECT_FALSE(Call<pb::DigestPagesReply>(0, request).value().digests().empty());
      });
      return std::chrono::duration<double>(GetTime() - start_time);
    };
    // The duration of a request varies, so totals are compared.
    std::chrono::duration<double> separate_duration{};
    std::chrono::duration<double> concurrent_duration{};
    for (size_t round = 0; round < 10; ++round) {
      for (size_t count = 0; count < kRequestCount; ++count) separate_duration += measure_requests(1);
      concurrent_duration += measure_requests(kRequestCount);
    }
    EXPECT_NEAR(concurrent_duration / separate_duration, 1.9, 0.3);
  });
}

TEST_F(StorageNodeTest, RestartReadsTheIndexesOfPageFilesConcurrently) {
  GetOptions().max_page_file_bytes = size_t{1} << 10;
  RunTest([&] {
    CommitChunks({0}, 3000);
    WaitUntilMaterialized(0);
    const size_t file_count = ListFiles(0, "pages-").size();
    ASSERT_GE(file_count, 32);
    ShutDownNode(0);
    GetMachine(0).GetDisk().GetOptions().access_latency = {10ms, 10ms};
    const TimePoint start_time = GetTime();
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    EXPECT_LT(GetTime() - start_time, file_count * 10ms) << file_count << " files";
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(StorageNodeTest, DiskUseFollowsLiveData) {
  RunTest([&] {
    CommitChunks({0}, 3000);
    WaitUntilMaterialized(0);
    EXPECT_TRUE(HasPages(0));
    EXPECT_LT(GetFileBytes(0, "pages-"), 2 * kPageCount * kPageBytes);
    EXPECT_LT(GetFileBytes(0, "wal-"), 2 * GetOptions().max_replay_bytes);
    EXPECT_GT(GetSimulator().GetProbeCount("storage.wal_file_recycled"), 0);
  });
}

TEST_F(StorageNodeTest, AcceptsAndServesATransactionLargerThanMemory) {
  RunTest([&] {
    for (int count = 0; count < 100; ++count) SendChunks({0}, GetModel().CreateChunk(100, kPageCount));
    ASSERT_TRUE(WaitUntilLevel(0));
    HoldReadPoint(true);
    CommitChunks({0}, 1);
    EXPECT_TRUE(HasPages(0));
    EXPECT_GT(GetSimulator().GetProbeCount("storage.read_from_wal"), 0);
    SendChunks({0}, "");
    EXPECT_TRUE(WaitUntil([&] { return GetLastReply(0).held_percent() == 100; }, 1s));

    HoldReadPoint(false);
    CommitChunks({0}, 1);
    WaitUntilMaterialized(0);
    EXPECT_TRUE(HasPages(0));
  });
}

// See journal/bugs/large_frame_exceeds_redo_memory.md.
TEST_F(StorageNodeTest, IndexesOnlyThePartOfAFrameThatFitsInMemory) {
  RunTest([&] {
    std::string chunks;
    while (chunks.size() < 8 * GetOptions().redo_memory_bytes) chunks += GetModel().CreateChunk(20, kPageCount);
    SendChunks({0}, chunks);
    ASSERT_TRUE(WaitUntilLevel(0));
    constexpr std::string_view kPrefix = "\nhexad_storage_redo_memory_bytes ";
    std::string metrics;
    RunOnLoop(GetMachine(0).GetMainLoop(),
              [&] { metrics = GetMachine(0).GetEnvironment().GetMetrics().RenderMetrics(); });
    EXPECT_LT(std::stod(metrics.substr(metrics.find(kPrefix)).substr(kPrefix.size())),
              2 * GetOptions().redo_memory_bytes);
    CommitChunks({0}, 1);
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(StorageNodeTest, BoundsTheBacklogWhenMaterializationIsSlow) {
  RunTest([&] {
    GetMachine(0).GetDisk().GetOptions().access_latency = {5ms, 5ms};
    uint64_t max_backlog_bytes = 0;
    for (int count = 0; count < 300; ++count) {
      CommitChunks({0}, 1, 100);
      max_backlog_bytes = std::max(max_backlog_bytes, GetNodeStatus(0).backlog_bytes());
    }
    EXPECT_GT(GetSimulator().GetProbeCount("storage.acknowledgement_delayed"), 0);
    EXPECT_GT(GetSimulator().GetProbeCount("storage.chunks_discarded"), 0);
    EXPECT_LT(max_backlog_bytes, 5 * GetOptions().redo_memory_bytes);
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(StorageNodeTest, FenceCoversAnAppendThatWaitsForTheDisk) {
  RunTest([&] {
    CommitChunks({0}, 1);
    const pb::VolumeEpoch old_epoch = GetVolumeEpoch();
    GetMachine(0).GetDisk().Stall(200ms);
    SendChunks({0}, GetModel().CreateChunk(5, kPageCount));
    Sleep(50ms);
    RaiseEpoch();
    EXPECT_EQ(FenceNode(0, GetVolumeEpoch()).value().copies(0).scl(), GetModel().GetTail().GetValue());
    EXPECT_TRUE(WaitUntil([&] { return GetLastReply(0).epoch() == GetVolumeEpoch().epoch(); }, 1s));
    EXPECT_EQ(FenceNode(0, old_epoch).status().code(), absl::StatusCode::kFailedPrecondition);
  });
}

TEST_F(StorageNodeTest, FencedNodeTakesNoChunkFromTheOldWriter) {
  RunTest([&] {
    CommitChunks({0}, 1);
    const Lsn fenced_scl = GetModel().GetTail();
    pb::VolumeEpoch next_epoch = GetVolumeEpoch();
    next_epoch.set_epoch(next_epoch.epoch() + 1);
    ASSERT_TRUE(FenceNode(0, next_epoch).ok());
    const std::string chunk = GetModel().CreateChunk(5, kPageCount);
    for (int attempt = 0; attempt < 3; ++attempt) {
      SendChunks({0}, chunk);
      Sleep(50ms);
    }
    EXPECT_EQ(GetCopyStatus(0).scl(), fenced_scl.GetValue());
  });
}

TEST_F(StorageNodeTest, CutChunksNeverReturn) {
  RunTest([&] {
    CommitChunks(kVoters, 3);
    const LogModel kept = GetModel();
    const std::string void_chunk = GetModel().CreateChunk(50, kPageCount);
    SendChunks({0}, void_chunk);
    ASSERT_TRUE(WaitUntilLevel(0));
    const Lsn void_lsn = GetModel().GetTail();
    RaiseEpoch();
    PublishCut(kept);
    SendChunks({0}, void_chunk);
    ASSERT_TRUE(WaitUntilLevel(0));
    CommitChunks(kVoters, 3);
    EXPECT_TRUE(HasPages(0));
    GetMachine(0).CutPower();
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    EXPECT_TRUE(HasPages(0));
    EXPECT_EQ(ReadFirstPage(GetVersion(0, void_lsn)), absl::StatusCode::kUnavailable);
  });
}

TEST_F(StorageNodeTest, MalformedFrameClosesOnlyItsStream) {
  RunTest([&] {
    SendChunks({0}, "not a chunk");
    LogModel later_epoch;
    later_epoch.OpenEpoch(50);
    Sleep(50ms);
    SendChunks({0}, later_epoch.CreateChunk(1, kPageCount));
    Sleep(50ms);
    EXPECT_EQ(GetCopyStatus(0).scl(), 0);
    CommitChunks({0}, 1);
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(StorageNodeTest, FailedSyncEndsTheProcessWithoutAnAcknowledgement) {
  RunTest([&] {
    CommitChunks({0}, 1);
    Sleep(50ms);
    GetMachine(0).GetDisk().SetNextSyncFails(true);
    SendChunks({0}, GetModel().CreateChunk(5, kPageCount));
    ASSERT_TRUE(WaitUntil([&] { return !GetMachine(0).IsRunning(); }, 1s));
    EXPECT_THAT(GetMachine(0).GetExitReason(), HasSubstr("disk operation failed on wal-"));
    EXPECT_EQ(GetLastReply(0).frame_count(), 2);
  });
}

TEST_F(StorageNodeTest, EmptyDiskGetsANewIncarnation) {
  RunTest([&] {
    CommitChunks(kVoters, 3);
    const uint64_t incarnation = GetNodeStatus(0).incarnation();
    GetMachine(0).CutPower();
    GetMachine(0).GetDisk().Wipe();
    ExpectDiskIsDiscarded(incarnation);
  });
}

TEST_F(StorageNodeTest, DiskBelowTheSavedPositionIsDiscarded) {
  RunTest([&] {
    const auto snapshot = GetMachine(0).GetDisk().TakeSnapshot();
    CommitChunks(kVoters, 3);
    SaveWalPosition(0);
    const uint64_t incarnation = GetNodeStatus(0).incarnation();
    GetMachine(0).CutPower();
    GetMachine(0).GetDisk().RestoreSnapshot(snapshot);
    ExpectDiskIsDiscarded(incarnation);
  });
}

TEST_F(StorageNodeTest, DiskWithACorruptManifestIsDiscarded) {
  RunTest([&] {
    const uint64_t incarnation = GetNodeStatus(0).incarnation();
    GetMachine(0).CutPower();
    GetMachine(0).GetDisk().CorruptByte("manifest", 10);
    ExpectDiskIsDiscarded(incarnation);
  });
}

TEST_F(StorageNodeTest, RefusesToStartOnAnotherVolumesOrNodesDisk) {
  RunTest([&] {
    CommitChunks(kVoters, 3);
    GetMachine(kSpareNode).CutPower();
    GetMachine(kSpareNode).GetDisk().RestoreSnapshot(GetMachine(0).GetDisk().TakeSnapshot());
    EXPECT_THAT(RestartNode(kSpareNode).ToString(), HasSubstr("belongs to node node0"));
    SetVolumeId(2);
    EXPECT_THAT(RestartNode(0).ToString(), HasSubstr("belongs to volume"));
    SetVolumeId(1);
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(StorageNodeTest, KeepsARolledBackDiskThatNoReadQuorumCanReplace) {
  RunTest([&] {
    CommitChunks(kVoters, 3);
    for (const size_t node : kVoters) WaitUntilMaterialized(node);
    std::vector<simulation::SimulatedDisk::Snapshot> snapshots;
    for (const size_t node : kVoters) snapshots.push_back(GetMachine(node).GetDisk().TakeSnapshot());
    CommitChunks(kVoters, 3);
    for (const size_t node : kVoters) SaveWalPosition(node);
    for (const size_t node : kVoters) {
      GetMachine(node).CutPower();
      GetMachine(node).GetDisk().RestoreSnapshot(snapshots[node]);
    }

    // All at once, so that each starts while the others still have their incarnations.
    RunConcurrently(kVoters.size(), kVoters.size(), [&](size_t node) { RestartNode(node).IgnoreError(); });
    size_t kept_count = 0;
    for (const size_t node : kVoters) {
      if (ListFiles(node, "pages-").empty()) continue;
      ++kept_count;
      EXPECT_THAT(RestartNode(node).ToString(), HasSubstr("segment 0 has no read quorum"));
    }
    EXPECT_GE(kept_count, 3);
  });
}

TEST_F(StorageNodeTest, RefusalNamesTheMarkerIfNothingElseShowsTheRollback) {
  RunTest([&] {
    CommitChunks(kVoters, 3);
    std::vector<simulation::SimulatedDisk::Snapshot> snapshots;
    for (const size_t node : kVoters) snapshots.push_back(GetMachine(node).GetDisk().TakeSnapshot());
    CommitChunks(kVoters, 3);
    for (const size_t node : kVoters) {
      GetMachine(node).Kill();
      GetMachine(node).GetDisk().RestoreSnapshot(snapshots[node]);
    }
    for (const size_t node : {0, 1, 2}) ASSERT_EQ(RestartNode(node), absl::OkStatus());
    EXPECT_THAT(RestartNode(3).ToString(), HasSubstr("restart marker"));
    GetMachine(3).CutPower();
    EXPECT_EQ(RestartNode(3), absl::OkStatus());
  });
}

TEST_F(StorageNodeTest, FenceFailsWhileAWalReadIsStalled) {
  RunTest([&] {
    CommitChunks(kVoters, 3);
    RaiseEpoch();
    ASSERT_TRUE(FenceNode(0, GetVolumeEpoch()).ok());
    pb::ReadTailRequest request;
    request.set_epoch(GetVolumeEpoch().epoch());
    pb::ReadTailRequest::Range& range = *request.add_ranges();
    range.set_copy_id(GetCopyStatus(0).copy_id());
    range.set_last_lsn(GetModel().GetTail().GetValue());

    GetMachine(0).GetDisk().Stall(20s);
    EXPECT_TRUE(absl::IsDeadlineExceeded(Call<pb::ReadTailReply>(0, request).status()));
    // Otherwise every later attempt of the recovery would choose this node for the tail again.
    EXPECT_TRUE(absl::IsDeadlineExceeded(FenceNode(0, GetVolumeEpoch()).status()));
    Sleep(20s);
    EXPECT_TRUE(FenceNode(0, GetVolumeEpoch()).ok());
  });
}

TEST_F(StorageNodeTest, CopyWithACorruptPageFileIndexFails) {
  RunTest([&] {
    CommitChunks(kVoters, 3);
    WaitUntilMaterialized(0);
    GetMachine(0).CutPower();
    const std::string name = ListFiles(0, "pages-").front();
    GetMachine(0).GetDisk().CorruptByte(name, GetFileBytes(0, name) - kDiskBlockBytes);
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    EXPECT_EQ(GetCopyStatus(0).state(), pb::COPY_FAILED);
    EXPECT_EQ(ReadFirstPage(GetVersion(0, Lsn())), absl::StatusCode::kUnavailable);
  });
}

TEST_F(StorageNodeTest, ScrubberResumesAfterARestart) {
  GetOptions().scrub_period = 1s;
  RunTest([&] {
    const auto restart_and_read_position = [&] {
      GetMachine(0).CutPower();
      EXPECT_EQ(RestartNode(0), absl::OkStatus());
      PageIndex position = 0;
      RunOnLoop(GetMachine(0).GetMainLoop(),
                [&] { position = ReadManifest(GetMachine(0).GetEnvironment().GetDisk())->scrub_page_index(); });
      return position;
    };
    CommitChunks(kVoters, 20);
    WaitUntilMaterialized(0);
    PageIndex position = restart_and_read_position();
    for (int run = 0; run < 3; ++run) {
      CommitChunks(kVoters, 1);
      WaitUntilMaterialized(0);
      const PageIndex previous_position = std::exchange(position, restart_and_read_position());
      EXPECT_GT(position, previous_position);
    }
    // An idle node saves its position too.
    Sleep(610s);
    EXPECT_NE(restart_and_read_position(), position);
  });
}

// The peers are down, so node 0 must recover from its own disk. Returns false if the crash came after the last step.
bool CrashAtDiskOperation(uint64_t operation_count, bool cuts_power) {
  bool has_crashed = false;
  TestCluster cluster(operation_count);
  cluster.GetOptions().max_garbage_ratio = 0.1;
  cluster.GetOptions().scrub_period = 1h;
  cluster.RunTest([&] {
    for (size_t node = 1; node <= TestCluster::kSpareNode; ++node) cluster.GetMachine(node).CutPower();
    cluster.CommitChunks({0}, 8, 40);
    Sleep(2 * cluster.GetOptions().max_redo_age);
    cluster.CommitChunks({0}, 8, 5);
    const uint64_t incarnation = cluster.GetNodeStatus(0).incarnation();

    simulation::Machine& machine = cluster.GetMachine(0);
    const uint64_t crash_count = machine.GetDisk().GetOperationCount() + operation_count;
    machine.GetDisk().SetOperationObserver([&] {
      if (has_crashed || machine.GetDisk().GetOperationCount() < crash_count) return;
      has_crashed = true;
      cuts_power ? machine.CutPower() : machine.Kill();
    });
    Sleep(2 * cluster.GetOptions().max_redo_age);
    machine.GetDisk().SetOperationObserver({});
    EXPECT_TRUE(has_crashed || cluster.GetSimulator().GetProbeCount("storage.pages_cleaned") > 0);

    ASSERT_EQ(cluster.RestartNode(0), absl::OkStatus());
    EXPECT_EQ(cluster.GetNodeStatus(0).incarnation(), incarnation);
    EXPECT_TRUE(cluster.HasPages(0));
    Sleep(2 * cluster.GetOptions().max_redo_age);
    machine.CutPower();
    ASSERT_EQ(cluster.RestartNode(0), absl::OkStatus());
    EXPECT_TRUE(cluster.HasPages(0));
  });
  return has_crashed;
}

TEST(StorageNodeCrashTest, LosesNothingAtAnyStepOfMaterializationAndCleaning) {
  for (const bool cuts_power : {false, true}) {
    uint64_t operation_count = 1;
    while (CrashAtDiskOperation(operation_count, cuts_power)) {
      ASSERT_FALSE(HasFailure()) << "crash at disk operation " << operation_count;
      ++operation_count;
    }
    EXPECT_GT(operation_count, 30);
  }
}

}  // namespace
}  // namespace hexad::storage
