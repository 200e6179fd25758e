// Stale blocks with valid checksums, and damage to the files that only a start reads.
#include <gmock/gmock.h>

#include <algorithm>
#include <cstring>
#include <random>

#include "protocol/encoding.h"
#include "protocol/read_batch.h"
#include "storage/copy/manifest.h"
#include "storage/disk_check.h"
#include "storage/peer.pb.h"
#include "storage/wal/wal_format.h"
#include "unit/storage/test_cluster.h"

namespace hexad::storage {
namespace {

using simulation::WaitUntil;
using testing::HasSubstr;

// The model never writes it.
constexpr PageIndex kPage = TestCluster::kPageCount;
constexpr size_t kValueOffset = 100;

class DamagedFilesTest : public testing::Test, protected TestCluster {
 protected:
  simulation::SimulatedDisk& GetDisk() { return GetMachine(0).GetDisk(); }
  uint64_t GetProbeCount(const std::string& name) { return GetSimulator().GetProbeCount(name); }

  std::string ReadFile(const std::string& name) {
    const simulation::SimulatedDisk::FileImage image = GetDisk().TakeSnapshot().at(name);
    std::string contents(RoundUpToBlock(image.size), '\0');
    for (const auto& [index, block] : image.blocks) {
      if (block != nullptr) std::memcpy(contents.data() + index * kDiskBlockBytes, block->data(), kDiskBlockBytes);
    }
    return contents.substr(0, image.size);
  }

  // Writes behind the back of node 0, which must be running.
  void OverwriteFile(const std::string& name, std::string_view contents) {
    RunOnLoop(GetMachine(0).GetMainLoop(), [&] {
      const auto file = GetMachine(0).GetEnvironment().GetDisk().OpenFile(name, FileMode::kBuffered);
      ASSERT_EQ((*file)->WriteDurably({0, contents}), absl::OkStatus());
    });
  }

  std::string CreateValueChunk(LogModel& model, uint16_t page_version, std::string_view value) {
    std::string operations;
    if (page_version == 0) {
      // An incompressible page, so that all of its images have one size.
      std::string payload(kPagePayloadBytes, '\0');
      std::ranges::generate(payload, std::mt19937());
      AppendInitialize(operations);
      AppendWriteBytes(operations, 0, payload);
    }
    AppendWriteBytes(operations, kValueOffset, value);
    return model.CreateUncheckedChunk(kPage, page_version, operations);
  }

  void CommitValue(uint16_t page_version, std::string_view value) {
    SendChunks(kVoters, CreateValueChunk(GetModel(), page_version, value));
    // Advances the minimum read point over the record.
    CommitChunks(kVoters, 1, /*record_count=*/1);
  }

  void WaitUntilAllAreMaterialized() {
    for (const size_t node : kVoters) WaitUntilMaterialized(node);
  }

  // The page's value, or the error.
  std::string ReadValue(size_t node) {
    pb::ReadPageRequest request;
    *request.mutable_version() = GetVersion(node, GetModel().GetTail());
    request.set_page_index(kPage);
    const absl::StatusOr<pb::ReadPageReply> reply = Call<pb::ReadPageReply>(node, request);
    return reply.ok() ? reply->page().substr(offsetof(Page, payload) + kValueOffset, 4) : reply.status().ToString();
  }

  // The stored image of kPage.
  absl::StatusOr<std::string> FetchImage(size_t node) {
    pb::FetchPagesRequest request;
    request.mutable_copy()->set_copy_id(GetCopyStatus(node).copy_id());
    request.set_first_page_index(kPage);
    request.set_page_count(1);
    HEXAD_ASSIGN_OR_RETURN(const pb::FetchPagesReply reply, Call<pb::FetchPagesReply>(node, request));
    return reply.contents();
  }

  // Leaves node 0 with the image of "old1" where it has written that of "new2".
  void StoreStaleImage() {
    CommitValue(0, "old1");
    WaitUntilAllAreMaterialized();
    const std::string old_image = FetchImage(0).value();
    // One materialization writes the page and others, so that their file can become worth cleaning.
    HoldReadPoint(true);
    CommitChunks(kVoters, 10);
    HoldReadPoint(false);
    CommitValue(1, "new2");
    WaitUntilAllAreMaterialized();
    const std::string new_image = FetchImage(0).value();
    ASSERT_EQ(old_image.size(), new_image.size());
    for (const std::string& name : ListFiles(0, "pages-")) {
      std::string contents = ReadFile(name);
      const size_t offset = contents.find(new_image);
      if (offset != std::string::npos) OverwriteFile(name, contents.replace(offset, old_image.size(), old_image));
    }
  }

  void StopPeers() {
    for (size_t node = 1; node <= kSpareNode; ++node) GetMachine(node).CutPower();
  }

  // Leaves node 0 with page files, and with a current WAL file that has several groups of materialized chunks.
  void StorePages() {
    CommitChunks(kVoters, 10);
    WaitUntilAllAreMaterialized();
    Sleep(2s);
    incarnation_ = GetNodeStatus(0).incarnation();
  }

  void CorruptIndex(const std::string& name) { GetDisk().CorruptByte(name, GetFileBytes(0, name) - kDiskBlockBytes); }
  // `position` is the end of a group.
  void CorruptGroupBefore(WalPosition position) {
    GetDisk().CorruptByte(GetWalFileName(GetWalFile(position)), GetWalOffset(position) - kDiskBlockBytes + 4);
  }
  WalPosition GetWalPosition() { return GetNodeStatus(0).wal_position(); }

  void ExpectCopyOpensWithoutPeers() {
    StopPeers();
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    EXPECT_EQ(GetNodeStatus(0).incarnation(), incarnation_);
    EXPECT_TRUE(HasPages(0));
  }

  // Returns the reports of one pass, as for `hexad verify`.
  std::string CheckFiles(uint64_t run_id = 0) {
    pb::DigestPagesRequest request;
    request.set_run_id(run_id);
    request.mutable_file_check_position();
    for (std::string reports;;) {
      const pb::DigestPagesReply reply = Call<pb::DigestPagesReply>(0, request).value();
      reports += reply.damage_report();
      if (!reply.has_next_file_check_position()) return reports;
      *request.mutable_file_check_position() = reply.next_file_check_position();
    }
  }

  uint64_t incarnation_ = 0;
};

// Only the path under test can find the damage.
class UnscrubbedFilesTest : public DamagedFilesTest {
 protected:
  UnscrubbedFilesTest() { GetOptions().scrub_period = 1h; }
};

TEST_F(UnscrubbedFilesTest, StaleImageIsNotServed) {
  RunTest([&] {
    StoreStaleImage();
    EXPECT_THAT(ReadValue(0), HasSubstr("is damaged"));
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    EXPECT_THAT(ReadValue(0), HasSubstr("is damaged"));
  });
}

TEST_F(UnscrubbedFilesTest, StaleImageIsNotServedInABatch) {
  RunTest([&] {
    StoreStaleImage();
    pb::ReadBatchRequest request = CreateBatchRequest(0, GetModel().GetTail());
    AppendRead({.page_index = kPage}, *request.mutable_reads());
    EXPECT_TRUE(Call<pb::ReadBatchReply>(0, request).value().results().empty());
    request.set_versions(CreateBatchRequest(1, GetModel().GetTail()).versions());
    EXPECT_FALSE(Call<pb::ReadBatchReply>(1, request).value().results().empty());
  });
}

TEST_F(UnscrubbedFilesTest, FileCheckRepeatsDamageReportOnlyToTheSameVerification) {
  RunTest([&] {
    StoreStaleImage();
    pb::DigestPagesRequest request;
    *request.mutable_version() = GetVersion(0, GetModel().GetTail());
    request.set_first_page_index(kPage);
    request.set_accepts_damage_report(true);
    for (const uint64_t run_id : {0, 7}) {
      request.set_run_id(run_id);
      ASSERT_THAT(Call<pb::DigestPagesReply>(0, request).value().damage_report(), HasSubstr("is damaged"));
    }
    EXPECT_THAT(CheckFiles(7), HasSubstr("is damaged"));
    EXPECT_EQ(CheckFiles(8), "");
    EXPECT_EQ(CheckFiles(0), "");
  });
}

TEST_F(UnscrubbedFilesTest, StaleImageIsNotGivenToPeers) {
  RunTest([&] {
    StoreStaleImage();
    EXPECT_TRUE(absl::IsUnavailable(FetchImage(0).status()));
    pb::FetchPageVersionRequest request;
    request.mutable_copy()->set_copy_id(GetCopyStatus(0).copy_id());
    request.set_page_index(kPage);
    EXPECT_THAT(Call<pb::FetchPagesReply>(0, request).status().ToString(), HasSubstr("is damaged"));
  });
}

TEST_F(UnscrubbedFilesTest, MaterializationDoesNotBuildOnAStaleImage) {
  RunTest([&] {
    StoreStaleImage();
    // The record of a writer that has read the stale image.
    CommitValue(1, "bad3");
    Sleep(3 * GetOptions().max_redo_age);
    EXPECT_EQ(GetProbeCount("storage.page_damaged"), 1);
    EXPECT_THAT(ReadValue(0), HasSubstr("is damaged"));
  });
}

TEST_F(UnscrubbedFilesTest, CleaningDoesNotCopyAStaleImage) {
  GetOptions().max_page_file_bytes = size_t{512} << 10;
  GetOptions().max_garbage_ratio = 0.01;
  RunTest([&] {
    StoreStaleImage();
    CommitChunks(kVoters, 30);
    for (int count = 0; count < 100 && GetProbeCount("storage.page_damaged") == 0; ++count) {
      CommitChunks(kVoters, 1);
      Sleep(GetOptions().max_redo_age);
    }
    EXPECT_EQ(GetProbeCount("storage.page_damaged"), 1);
    EXPECT_THAT(ReadValue(0), HasSubstr("is damaged"));
  });
}

TEST_F(DamagedFilesTest, ScrubberRepairsAStaleImage) {
  RunTest([&] {
    StoreStaleImage();
    EXPECT_TRUE(WaitUntil([&] { return GetProbeCount("storage.page_repaired") == 1; }, 60s));
    StopPeers();
    EXPECT_EQ(ReadValue(0), "new2");
  });
}

TEST_F(DamagedFilesTest, PageThatIsValidOnOneCopyDoesNotReplaceTheOthers) {
  RunTest([&] {
    CommitValue(0, "good");
    SendChunks({0}, [&] {
      LogModel model = GetModel();
      return CreateValueChunk(model, 1, "lone");
    }());
    CommitValue(7, "next");
    WaitUntilAllAreMaterialized();
    Sleep(30s);
    EXPECT_EQ(GetProbeCount("storage.page_repaired"), 0);
    EXPECT_THAT(ReadValue(1), HasSubstr("is invalid"));
  });
}

TEST_F(DamagedFilesTest, RepairOfAPageAlsoReplacesItsDamagedIndex) {
  RunTest([&] {
    StorePages();
    const std::string name = ListFiles(0, "pages-").back();
    CorruptIndex(name);
    GetDisk().CorruptByte(name, 20);
    EXPECT_FALSE(HasPages(0));
    ASSERT_TRUE(WaitUntil([&] { return GetProbeCount("storage.page_repaired") > 0; }, 30s, 1ms));
    ExpectCopyOpensWithoutPeers();
  });
}

TEST_F(DamagedFilesTest, DamagedIndexesAreReplacedWithoutPeers) {
  RunTest([&] {
    StorePages();
    StopPeers();
    for (const std::string& name : ListFiles(0, "pages-")) CorruptIndex(name);
    Sleep(20s);
    ExpectCopyOpensWithoutPeers();
  });
}

TEST_F(DamagedFilesTest, RemovedFilesAreReplaced) {
  RunTest([&] {
    StorePages();
    GetDisk().LoseFile(ListFiles(0, "pages-").back());
    GetDisk().LoseFile(GetWalFileName(GetWalFile(GetWalPosition())));
    GetDisk().LoseFile(std::string(kManifestFileName));
    Sleep(20s);
    ExpectCopyOpensWithoutPeers();
  });
}

TEST_F(DamagedFilesTest, RemovedWalFilesThatNoCopyNeedsAreNotRecycled) {
  GetOptions().retained_wal_bytes = size_t{512} << 10;
  RunTest([&] {
    CommitChunks(kVoters, 150);
    StorePages();
    for (const std::string& name : ListFiles(0, "wal-")) {
      if (*ParseWalFileName(name) < GetWalFile(GetWalPosition())) GetDisk().LoseFile(name);
    }
    CommitChunks(kVoters, 300);
    ASSERT_TRUE(GetMachine(0).IsRunning()) << GetMachine(0).GetExitReason();
    ExpectCopyOpensWithoutPeers();
  });
}

TEST_F(DamagedFilesTest, DamagedManifestIsWrittenAgain) {
  RunTest([&] {
    StorePages();
    GetDisk().CorruptByte(std::string(kManifestFileName), 12);
    Sleep(20s);
    ExpectCopyOpensWithoutPeers();
  });
}

TEST_F(DamagedFilesTest, HeldChunksLeaveADamagedWalFileForADeltaFile) {
  GetOptions().max_redo_age = 1h;
  RunTest([&] {
    incarnation_ = GetNodeStatus(0).incarnation();
    HoldReadPoint(true);
    CommitChunks(kVoters, 1, /*record_count=*/1);
    const WalPosition position = GetWalPosition();
    CommitChunks(kVoters, 1, /*record_count=*/1);
    CorruptGroupBefore(position);
    Sleep(20s);
    EXPECT_THAT(ListFiles(0, GetWalFileName(GetWalFile(position))), testing::IsEmpty());
    ExpectCopyOpensWithoutPeers();
  });
}

TEST_F(DamagedFilesTest, WalFileWithDamagedChunksIsDeletedOnceTheyAreMaterialized) {
  // As on a node that is short of disk space.
  GetOptions().max_delta_file_count = 0;
  GetOptions().max_redo_age = 1h;
  RunTest([&] {
    incarnation_ = GetNodeStatus(0).incarnation();
    HoldReadPoint(true);
    CommitChunks(kVoters, 1, /*record_count=*/1);
    const WalPosition position = GetWalPosition();
    CommitChunks(kVoters, 1, /*record_count=*/1);
    CorruptGroupBefore(position);
    const std::string name = GetWalFileName(GetWalFile(position));
    Sleep(20s);
    EXPECT_THAT(CheckFiles(), HasSubstr(name));
    HoldReadPoint(false);
    CommitChunks(kVoters, 1, /*record_count=*/1);
    Sleep(5s);
    EXPECT_THAT(ListFiles(0, name), testing::IsEmpty());
    ExpectCopyOpensWithoutPeers();
  });
}

TEST_F(DamagedFilesTest, StartSkipsDamagedGroupsOfMaterializedChunks) {
  GetOptions().min_wal_file_bytes = GetOptions().max_wal_file_bytes;
  RunTest([&] {
    CommitChunks(kVoters, 1);
    const WalPosition early_position = GetWalPosition();
    StorePages();
    const WalPosition last_position = GetWalPosition();
    ASSERT_EQ(GetWalFile(early_position), GetWalFile(last_position));
    SaveWalPosition(0);
    GetMachine(0).Kill();
    CorruptGroupBefore(early_position);
    CorruptGroupBefore(last_position);
    ExpectCopyOpensWithoutPeers();
    // The groups that follow the skipped ones are replayed too.
    CommitChunks({0}, 1);
    ExpectCopyOpensWithoutPeers();
    // Repeats the minimum read point, which lets the node materialize the last chunk of the damaged file.
    SendChunks({0}, "");
    Sleep(20s);
    EXPECT_EQ(CheckFiles(), "");
  });
}

TEST_F(DamagedFilesTest, SalvageSkipsNeededGroupsAndCutsAndFetchesTheirChunks) {
  GetOptions().max_redo_age = 1h;
  RunTest([&] {
    const uint64_t incarnation = GetNodeStatus(0).incarnation();
    HoldReadPoint(true);
    CommitChunks(kVoters, 1, /*record_count=*/1);
    const WalPosition chunk_position = GetWalPosition();
    LogModel voided_model = GetModel();
    SendChunks({0}, voided_model.CreateChunk(1, kPageCount));
    Sleep(10ms);
    PublishCut(GetModel());
    const WalPosition cut_position = GetWalPosition();
    CommitChunks(kVoters, 2, /*record_count=*/1);
    CorruptGroupBefore(chunk_position);
    CorruptGroupBefore(cut_position);
    RunOnLoop(GetMachine(0).GetMainLoop(), [&] {
      Environment& environment = GetMachine(0).GetEnvironment();
      EXPECT_THAT(CheckDisk(environment, GetOptions())->damage_descriptions,
                  testing::ElementsAre(HasSubstr("the WAL is damaged between")));
      EXPECT_EQ(RequestSalvage(environment, GetOptions()), absl::OkStatus());
    });
    for (int start_count = 0; start_count < 2; ++start_count) {
      ASSERT_EQ(RestartNode(0), absl::OkStatus());
      EXPECT_EQ(GetNodeStatus(0).incarnation(), incarnation);
      EXPECT_EQ(GetCopyStatus(0).state(), pb::COPY_UNVERIFIED);
      ASSERT_TRUE(WaitUntilLevel(0));
      EXPECT_TRUE(HasPages(0));
    }
    EXPECT_EQ(GetProbeCount("storage.salvage"), 1);
  });
}

TEST_F(DamagedFilesTest, SecondStartSkipsTheSameGroupsAfterTheFirstLinkedAnEarlierChunk) {
  GetOptions().min_wal_file_bytes = GetOptions().max_wal_file_bytes;
  RunTest([&] {
    AddLearner(kSpareNode, /*is_log_only=*/false);
    ASSERT_TRUE(WaitUntilLevel(kSpareNode));
    HoldReadPoint(true);
    const NodeList nodes = {0, 1, 2, 3, 4, 5, kSpareNode};
    CommitChunks(nodes, 1, /*record_count=*/1);
    const WalPosition first_position = GetNodeStatus(kSpareNode).wal_position();
    CommitChunks(nodes, 1, /*record_count=*/1);
    const WalPosition position = GetNodeStatus(kSpareNode).wal_position();
    CommitChunks(nodes, 1, /*record_count=*/1);
    for (const size_t node : kVoters) GetMachine(node).CutPower();
    // The next copy lacks those chunks, until a start replays them.
    RemoveLearners();
    ASSERT_EQ(GetNodeStatus(kSpareNode).copies_size(), 0);
    AddLearner(kSpareNode, /*is_log_only=*/false);
    ASSERT_EQ(GetCopyStatus(kSpareNode).scl(), 0);
    // Until the periodic save of the manifest.
    Sleep(601 * GetOptions().scrub_period);
    const uint64_t incarnation = GetNodeStatus(kSpareNode).incarnation();
    GetMachine(kSpareNode).Kill();
    const auto corrupt_group_before = [&](WalPosition end) {
      GetMachine(kSpareNode)
          .GetDisk()
          .CorruptByte(GetWalFileName(GetWalFile(end)), GetWalOffset(end) - kDiskBlockBytes + 4);
    };
    corrupt_group_before(position);
    for (int count = 0; count < 3; ++count) {
      ASSERT_EQ(RestartNode(kSpareNode), absl::OkStatus());
      ASSERT_EQ(GetNodeStatus(kSpareNode).incarnation(), incarnation) << "start " << count;
      EXPECT_GT(GetCopyStatus(kSpareNode).scl(), 0);
    }
    // The chunk before the gap is needed now, so damage to it is not skipped.
    GetMachine(kSpareNode).Kill();
    corrupt_group_before(first_position);
    ASSERT_EQ(RestartNode(kSpareNode), absl::OkStatus());
    EXPECT_EQ(GetProbeCount("storage.disk_retired"), 1);
  });
}

// Release 0.2.0 keeps the manifest's unknown fields, and may acknowledge chunks below `first_needed_wal_position`.
class DowngradeTest : public UnscrubbedFilesTest {
 protected:
  DowngradeTest() { GetOptions().min_wal_file_bytes = GetOptions().max_wal_file_bytes; }

  // Returns the end of a group that the manifest calls unneeded.
  WalPosition StoreUnneededGroup() {
    CommitChunks(kVoters, 1);
    const WalPosition position = GetWalPosition();
    StorePages();
    StopPeers();
    return position;
  }

  // Appends the group that a start of release 0.2.0 logs.
  void AppendLegacyRunId() {
    const WalPosition position = GetWalPosition();
    std::string payload;
    AppendFixed(uint64_t{1}, payload);
    WalGroupBuilder group(position, position, {});
    group.AddEntry(WalEntryType::kRunId, payload);
    group.Seal(incarnation_);
    const std::string name = GetWalFileName(GetWalFile(position));
    OverwriteFile(name, ReadFile(name).substr(0, GetWalOffset(position)).append(group.GetBytes()));
  }

  // Returns the number of retired directories.
  uint64_t RestartWithDamageBefore(WalPosition position) {
    GetMachine(0).Kill();
    CorruptGroupBefore(position);
    EXPECT_EQ(RestartNode(0), absl::OkStatus());
    return GetProbeCount("storage.disk_retired");
  }
};

TEST_F(DowngradeTest, StartSkipsDamageAfterRunsOfThisRelease) {
  RunTest([&] {
    const WalPosition position = StoreUnneededGroup();
    ExpectCopyOpensWithoutPeers();
    EXPECT_EQ(RestartWithDamageBefore(position), 0);
  });
}

TEST_F(DowngradeTest, StartSkipsNoDamageAfterLegacyRun) {
  RunTest([&] {
    const WalPosition position = StoreUnneededGroup();
    AppendLegacyRunId();
    EXPECT_EQ(RestartWithDamageBefore(position), 1);
  });
}

TEST_F(DowngradeTest, StartSkipsNoDamageAfterLegacyManifestSave) {
  RunTest([&] {
    const WalPosition position = StoreUnneededGroup();
    RunOnLoop(GetMachine(0).GetMainLoop(), [&] {
      Disk& disk = GetMachine(0).GetEnvironment().GetDisk();
      pb::Manifest manifest = ReadManifest(disk).value();
      manifest.set_run_id(1);
      ASSERT_EQ(WriteManifest(disk, manifest), absl::OkStatus());
    });
    EXPECT_EQ(RestartWithDamageBefore(position), 1);
  });
}

TEST_F(DowngradeTest, StartSkipsDamageAgainAfterUpgrade) {
  RunTest([&] {
    const WalPosition position = StoreUnneededGroup();
    AppendLegacyRunId();
    ExpectCopyOpensWithoutPeers();
    EXPECT_EQ(RestartWithDamageBefore(position), 0);
  });
}

TEST_F(DamagedFilesTest, StartNeverSkipsADamagedGroupOfNeededChunks) {
  RunTest([&] {
    CommitChunks(kVoters, 2);
    HoldReadPoint(true);
    CommitChunks(kVoters, 1, /*record_count=*/1);
    const WalPosition position = GetWalPosition();
    CommitChunks(kVoters, 1, /*record_count=*/1);
    // The manifest is newer than every chunk.
    ASSERT_TRUE(WaitUntil([&] { return !ListFiles(0, "pages-").empty(); }, 10s));
    Sleep(1s);
    GetMachine(0).Kill();
    CorruptGroupBefore(position);
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    EXPECT_EQ(GetProbeCount("storage.disk_retired"), 1);
  });
}

TEST_F(UnscrubbedFilesTest, CheckReportsEachKindOfFile) {
  RunTest([&] {
    StorePages();
    EXPECT_EQ(CheckFiles(), "");
    GetDisk().CorruptByte(std::string(kManifestFileName), 12);
    EXPECT_THAT(CheckFiles(), HasSubstr("manifest"));
    EXPECT_EQ(CheckFiles(), "");
    CorruptGroupBefore(GetWalPosition());
    EXPECT_THAT(CheckFiles(), HasSubstr("wal-"));
    CorruptIndex(ListFiles(0, "pages-").back());
    EXPECT_THAT(CheckFiles(), HasSubstr("the index of pages-"));
  });
}

TEST_F(UnscrubbedFilesTest, CheckReportsAnOlderManifest) {
  RunTest([&] {
    CommitValue(0, "old1");
    WaitUntilMaterialized(0);
    const std::string old_manifest = ReadFile(std::string(kManifestFileName));
    CommitValue(1, "new2");
    WaitUntilMaterialized(0);
    GetDisk().LoseFile(std::string(kManifestFileName));
    OverwriteFile(std::string(kManifestFileName), old_manifest);
    EXPECT_THAT(CheckFiles(), HasSubstr("the manifest is not the one"));
  });
}

TEST_F(DamagedFilesTest, IntactFilesAreNeverReportedUnderLoad) {
  GetOptions().scrub_period = 5ms;
  RunTest([&] {
    // Some groups are larger than one read of the check.
    GetModel().SetMaxWriteBytes(2000);
    for (int count = 0; count < 50; ++count) {
      CommitChunks(kVoters, 3);
      EXPECT_EQ(CheckFiles(), "");
    }
    for (const char* probe : {"storage.wal_file_damaged", "storage.page_file_damaged", "storage.manifest_damaged"}) {
      EXPECT_EQ(GetProbeCount(probe), 0) << probe;
    }
  });
}

}  // namespace
}  // namespace hexad::storage
