// The writer admits only redo that the nodes' disks can take.
#include <gmock/gmock.h>

#include <random>

#include "simulation/cluster/log_segment_fixture.h"

namespace hexad::simulation {
namespace {

using testing::HasSubstr;

constexpr uint64_t kSpareBytes = uint64_t{4} << 20;

class LogSpaceTest : public LogSegmentFixture {
 protected:
  static void LeaveAvailable(const Machines& nodes, uint64_t available_bytes) {
    // A node that is short of space frees its spare WAL files.
    for (int round = 0; round < 3; ++round) {
      for (Machine* node : nodes)
        node->GetDisk().GetOptions().capacity_bytes = node->GetDisk().GetUsedBytes() + available_bytes;
      Sleep(3s);
    }
  }

  static RedoTransaction CreateTransaction(uint64_t byte_count) {
    RedoTransaction transaction;
    // The log is compressed.
    std::mt19937 random(byte_count);
    for (std::string contents(4000, '\0'); transaction.GetOperations().size() < byte_count;) {
      std::ranges::generate(contents, [&random] { return static_cast<char>(random()); });
      PageEngine::AddPage({0, 2}, contents, transaction);
    }
    return transaction;
  }

  std::string CheckCommitSize(uint64_t byte_count, bool adds_data) {
    absl::Status status;
    writer_->UseVolume(
        [&](volume::Volume& volume) { status = volume.CheckCommitSize(CreateTransaction(byte_count), adds_data); });
    return status.ToString();
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, LogSpaceTest, testing::Values(1));

TEST_P(LogSpaceTest, CommitBeyondTheSpaceIsRefused) {
  RunTest([&] {
    EXPECT_EQ(CheckCommitSize(2 * kSpareBytes, true), "OK");
    LeaveAvailable(ListDataNodes(), kSpareBytes);
    EXPECT_THAT(CheckCommitSize(2 * kSpareBytes, true), HasSubstr("the storage nodes have disk space for only"));
    EXPECT_EQ(CheckCommitSize(2 * kSpareBytes, false), "OK");
    // A write quorum does without these.
    LeaveAvailable(scenario_.GetMachines({"log-a0", "log-b0", "log-c0", "log-c1", "log-c2"}), kSpareBytes);
    EXPECT_EQ(CheckCommitSize(2 * kSpareBytes, false), "OK");
    LeaveAvailable(scenario_.GetLogNodes(), kSpareBytes);
    EXPECT_THAT(CheckCommitSize(2 * kSpareBytes, false), HasSubstr("the log nodes have disk space for only"));
    EXPECT_EQ(CheckCommitSize(1, false), "OK");
  });
}

TEST_P(LogSpaceTest, WriterYieldsIfAnUnfinishedCommitHasFilledTheLog) {
  RunTest([&] {
    PageEngine& successor = engines_.emplace_back(scenario_, "successor", "b");
    // The reserve is a quarter of the disk, so the nodes discard chunks after about `kSpareBytes`.
    for (Machine* node : scenario_.GetLogNodes()) {
      const auto file = node->GetDisk().OpenFile("foreign", FileMode::kBuffered).value();
      ASSERT_TRUE(file->WriteDurably({0, std::string(6 * kSpareBytes, '\0')}).ok());
    }
    LeaveAvailable(scenario_.GetLogNodes(), 2 * kSpareBytes);
    writer_->UseVolume([&](volume::Volume& volume) { volume.Append(CreateTransaction(2 * kSpareBytes)); });
    writer_ = &successor;
    ASSERT_TRUE(WaitForPromotion(30s));
    CommitMarker('b');
    ExpectMarker('b');
  });
}

}  // namespace
}  // namespace hexad::simulation
