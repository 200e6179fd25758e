// What a start does to the data directory.
#include <gmock/gmock.h>

#include <algorithm>
#include <cstring>

#include "metadata/keys.h"
#include "protocol/checksum.h"
#include "storage/retired_files.h"
#include "storage/wal/wal_format.h"
#include "unit/storage/test_cluster.h"

namespace hexad::storage {
namespace {

using simulation::SimulatedDisk;
using testing::HasSubstr;

bool HaveSameBlocks(const SimulatedDisk::FileImage& left, const SimulatedDisk::FileImage& right) {
  return std::ranges::equal(left.blocks, right.blocks, [](const auto& first, const auto& second) {
    return first.first == second.first &&
           (first.second && second.second ? *first.second == *second.second : first.second == second.second);
  });
}

class StartupTest : public testing::Test, protected TestCluster {
 protected:
  SimulatedDisk& GetDisk() { return GetMachine(0).GetDisk(); }

  // Stops node 0, and adds an intact group with one empty entry to its WAL.
  void AppendWalGroup(uint32_t format_version, uint8_t entry_type) {
    Sleep(100ms);
    const pb::NodeStatus status = GetNodeStatus(0);
    GetMachine(0).CutPower();
    WalGroupBuilder builder(status.wal_position(), status.wal_position(), {});
    builder.AddEntry(static_cast<WalEntryType>(entry_type), "");
    const size_t group_bytes = builder.GetBytes().size();
    builder.Seal(status.incarnation());
    AlignedBuffer group = builder.ReleaseBuffer();
    std::memcpy(group.data() + sizeof(uint32_t), &format_version, sizeof format_version);
    const uint32_t checksum =
        ComputeChecksum(std::string_view(group.data(), group_bytes).substr(sizeof(uint32_t)),
                        static_cast<uint32_t>(status.incarnation() ^ (status.incarnation() >> 32)));
    std::memcpy(group.data(), &checksum, sizeof checksum);
    const auto file = GetDisk().OpenFile(GetWalFileName(GetWalFile(status.wal_position())), FileMode::kDirect);
    ASSERT_EQ((*file)->WriteDurably({GetWalOffset(status.wal_position()), group}), absl::OkStatus());
  }

  void ExpectRefusalChangesNothing(uint32_t format_version, uint8_t entry_type) {
    CommitChunks(kVoters, 3);
    const uint64_t incarnation = GetNodeStatus(0).incarnation();
    AppendWalGroup(format_version, entry_type);
    const auto file_sizes = GetDisk().GetFileSizes();
    EXPECT_THAT(RestartNode(0).ToString(), HasSubstr("that this program does not support"));
    EXPECT_EQ(GetDisk().GetFileSizes(), file_sizes);
    metadata::ClusterStore store(GetSimulator().GetKeyValueStore().GetDirectClient());
    EXPECT_EQ(store.ReadNodeRegistration("node0", kNoDeadline)->node->incarnation(), incarnation);
  }

  void RestartOnImage(const SimulatedDisk::Snapshot& image) {
    GetMachine(0).CutPower();
    GetDisk().RestoreSnapshot(image);
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
  }

  // TestCluster writes no history, so its directories have no MetadataPosition, like those of format version 1.
  void ExpectBackupIsRefused(size_t node, const simulation::SimulatedKeyValueStore::Snapshot& backup) {
    while (ListFiles(node, "pages-").empty()) {
      CommitChunks(kVoters, 10);
      ASSERT_TRUE(WaitUntilLevel(node));
    }
    for (size_t index = 0; index <= kSpareNode; ++index) GetMachine(index).CutPower();
    simulation::SimulatedKeyValueStore& etcd = GetSimulator().GetKeyValueStore();
    const auto current = etcd.TakeSnapshot();
    etcd.RestoreSnapshot(backup);
    EXPECT_THAT(RestartNode(node).ToString(), HasSubstr("etcd has lost committed writes"));
    metadata::ClusterStore store(etcd.GetDirectClient());
    EXPECT_TRUE(store.ReadNodeRegistration(fmt::format("node{}", node), kNoDeadline)->node->is_etcd_behind());
    Sleep(5s);
    GetMachine(node).CutPower();
    etcd.RestoreSnapshot(current);
    ASSERT_EQ(RestartNode(node), absl::OkStatus());
    EXPECT_FALSE(ListFiles(node, "pages-").empty());
    EXPECT_EQ(GetCopyStatus(node).scl(), GetModel().GetTail().GetValue());
  }
};

TEST_F(StartupTest, NodeThatIsRevokedAfterAnyRequestOfItsStartEnds) {
  RunTest([&] {
    CommitChunks(kVoters, 3);
    size_t admitted_count = 0;
    for (;; ++admitted_count) {
      GetMachine(0).CutPower();
      GetSimulator().GetKeyValueStore().RevokeHost(GetMachine(0), admitted_count);
      if (RestartNode(0).ok()) break;
      ASSERT_FALSE(GetMachine(0).IsRunning()) << "after " << admitted_count << " requests";
      ASSERT_THAT(GetMachine(0).GetExitReason(), HasSubstr("refusing to start: the certificate has been revoked"));
    }
    EXPECT_GT(admitted_count, 2);
  });
}

TEST_F(StartupTest, DirectoryWithoutPositionRefusesAnEtcdThatLacksItsSegment) {
  RunTest([&] {
    auto backup = GetSimulator().GetKeyValueStore().TakeSnapshot();
    backup.entries.erase(metadata::GetSegmentKey(0));
    backup.entries.erase(metadata::GetIndexKey("node0", 0));
    ExpectBackupIsRefused(0, backup);
  });
}

TEST_F(StartupTest, DirectoryWithoutPositionRefusesAnEtcdThatPrecedesTheFirstMove) {
  RunTest([&] {
    const auto backup = GetSimulator().GetKeyValueStore().TakeSnapshot();
    AddLearner(kSpareNode, /*is_log_only=*/false);
    ExpectBackupIsRefused(kSpareNode, backup);
  });
}

TEST_F(StartupTest, DirectoryWithoutPositionDeletesACopyThatLeftWhileItWasDown) {
  RunTest([&] {
    CommitChunks(kVoters, 3);
    AddLearner(kSpareNode, /*is_log_only=*/false);
    ASSERT_TRUE(WaitUntilLevel(kSpareNode));
    GetMachine(kSpareNode).CutPower();
    RemoveLearners();
    ASSERT_EQ(RestartNode(kSpareNode), absl::OkStatus());
    EXPECT_EQ(GetNodeStatus(kSpareNode).copies_size(), 0);
  });
}

TEST_F(StartupTest, UnknownWalVersionIsRefused) {
  RunTest([&] { ExpectRefusalChangesNothing(7, static_cast<uint8_t>(WalEntryType::kVolumeEpoch)); });
}

TEST_F(StartupTest, UnknownWalEntryIsRefused) {
  RunTest([&] { ExpectRefusalChangesNothing(1, 200); });
}

TEST_F(StartupTest, DisplacedDiskReturnsWithItsPages) {
  RunTest([&] {
    CommitChunks(kVoters, 3);
    SaveWalPosition(0);
    const uint64_t incarnation = GetNodeStatus(0).incarnation();
    const auto image = GetDisk().TakeSnapshot();
    RestartOnImage({});
    RestartOnImage({});
    RestartOnImage(image);
    EXPECT_EQ(GetNodeStatus(0).incarnation(), incarnation);
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(StartupTest, DisplacedDiskThatReturnsRolledBackIsLost) {
  RunTest([&] {
    const auto old_image = GetDisk().TakeSnapshot();
    CommitChunks(kVoters, 3);
    SaveWalPosition(0);
    const uint64_t incarnation = GetNodeStatus(0).incarnation();
    for (int count = 0; count < 2; ++count) {
      RestartOnImage({});
      SaveWalPosition(0);
    }
    RestartOnImage(old_image);
    EXPECT_NE(GetNodeStatus(0).incarnation(), incarnation);
    EXPECT_EQ(GetNodeStatus(0).copies_size(), 0);
  });
}

TEST_F(StartupTest, OldManifestDeletesNoNewerPageFile) {
  RunTest([&] {
    const auto old_image = GetDisk().TakeSnapshot();
    while (!ListFiles(0, GetWalFileName(kFirstWalFile)).empty() || ListFiles(0, "pages-").empty()) {
      CommitChunks(kVoters, 10);
    }
    GetMachine(0).CutPower();
    const size_t page_file_count = ListFiles(0, "pages-").size();
    auto image = GetDisk().TakeSnapshot();
    image["manifest"] = old_image.at("manifest");
    RestartOnImage(image);
    Sleep(2s);
    EXPECT_EQ(ListFiles(0, "retired-1.pages-").size(), page_file_count);
  });
}

TEST_F(StartupTest, CrashAtAnyStepOfRetiringKeepsEveryFile) {
  RunTest([&] {
    while (ListFiles(0, "pages-").empty()) CommitChunks(kVoters, 10);
    simulation::Machine& machine = GetMachine(0);
    machine.CutPower();
    GetDisk().CorruptByte("manifest", 12);
    auto image = GetDisk().TakeSnapshot();
    image.erase("manifest.new");
    int crash_step = 0;
    for (bool has_crashed = true; has_crashed;) {
      SCOPED_TRACE(++crash_step);
      machine.CutPower();
      GetDisk().RestoreSnapshot(image);
      int remaining_count = crash_step;
      GetDisk().SetOperationObserver([&] {
        if (--remaining_count == 0) machine.CutPower();
      });
      has_crashed = !RestartNode(0).ok();
      GetDisk().SetOperationObserver({});
      ASSERT_EQ(RestartNode(0), absl::OkStatus());
      const auto files = GetDisk().TakeSnapshot();
      for (const auto& [name, file] : image) {
        const auto retired_file = files.find("retired-1." + name);
        ASSERT_NE(retired_file, files.end()) << name;
        EXPECT_TRUE(HaveSameBlocks(retired_file->second, file)) << name;
      }
    }
    EXPECT_GT(crash_step, image.size());
  });
}

}  // namespace
}  // namespace hexad::storage
