// A learner must not take the disk space without which the writer refuses writes, unless its segment needs it.
#include <gtest/gtest.h>

#include <algorithm>
#include <limits>
#include <random>

#include "simulation/cluster/cluster_operator.h"
#include "simulation/cluster/page_engine.h"

namespace hexad::simulation {
namespace {

constexpr uint64_t kReserveBytes = 1 << 20;
constexpr SegmentId kSegmentCount = 3;
constexpr PageIndex kPageCount = 400;
constexpr size_t kContentBytes = 4000;
constexpr uint64_t kCopyBytes = kPageCount * kContentBytes;
// Enough for the start of a move, but not for a copy.
constexpr uint64_t kInsufficientBytes = kReserveBytes * 17 / 8;

// Each site has three nodes, and each node two copies of incompressible pages. The parameter is the seed.
class LearnerSpaceTest : public testing::TestWithParam<uint64_t> {
 protected:
  void RunTest(const std::function<void()>& body) {
    ClusterConfiguration configuration = CreateSmallConfiguration();
    configuration.server_count = 0;
    configuration.node_counts.fill(3);
    configuration.controller.initial_segment_count = kSegmentCount;
    configuration.controller.pages_per_segment = 512;
    if (!is_rebalancing_enabled_)
      configuration.controller.repair.rebalance_tolerance = std::numeric_limits<double>::infinity();
    configuration.storage.disk_reserve_bytes = kReserveBytes;
    cluster_.emplace(GetParam(), configuration);
    operator_.emplace(*cluster_);
    cluster_->GetSimulator().RunFiber([&](Environment&) {
      engine_.emplace(*cluster_, "engine", "a");
      ASSERT_TRUE(WaitUntil([&] { return engine_->IsPromoted(); }, 30s));
      for (SegmentId segment = 0; segment < kSegmentCount; ++segment) {
        for (PageIndex index = 1; index <= kPageCount; ++index)
          ASSERT_EQ(WritePage({segment, index}), absl::OkStatus());
      }
      Sleep(5s);
      operator_->RequireRedundancy();
      targets_ = cluster_->ListNodesInSite("a");
      source_ = targets_.back();
      targets_.pop_back();
      body();
    });
  }

  absl::Status WritePage(PageId page) {
    std::string contents(kContentBytes, '\0');
    std::ranges::generate(contents, std::ref(random_));
    RedoTransaction transaction;
    PageEngine::AddPage(page, contents, transaction);
    return engine_->Commit(transaction, 5s);
  }

  void SetAvailableBytes(uint64_t available_bytes) {
    // The second pass takes the WAL files that the nodes have released after the first.
    for (int pass = 0; pass < 2; ++pass) {
      for (Machine* node : targets_) {
        node->GetDisk().GetOptions().capacity_bytes = node->GetDisk().GetUsedBytes() + available_bytes;
      }
      // An idle node samples its disk every 2.1 s.
      Sleep(2200ms);
    }
  }

  void ExpectNoRefusal(Duration duration) {
    absl::Status status;
    for (const TimePoint deadline = GetTime() + duration; status.ok() && GetTime() < deadline; Sleep(10ms)) {
      engine_->UseVolume([&](volume::Volume& volume) { status = volume.CheckSpace(); });
    }
    EXPECT_EQ(status, absl::OkStatus());
  }

  int CountLearners() {
    int count = 0;
    for (const pb::Membership& membership : cluster_->ReadVolume().memberships) count += membership.learners_size();
    return count;
  }

  uint64_t SumMembershipEpochs() {
    uint64_t sum = 0;
    for (const pb::Membership& membership : cluster_->ReadVolume().memberships) sum += membership.epoch();
    return sum;
  }

  void ExpectRebuildOnlyAfterDisksGrow() {
    ExpectNoRefusal(5s);
    EXPECT_EQ(CountLearners(), 0);
    const uint64_t epoch_sum = SumMembershipEpochs();
    ExpectNoRefusal(10s);
    EXPECT_EQ(SumMembershipEpochs(), epoch_sum);
    SetAvailableBytes(kCopyBytes + 2 * kReserveBytes);
    ExpectNoRefusal(10s);
    for (const pb::Membership& membership : cluster_->ReadVolume().memberships) {
      EXPECT_EQ(std::ranges::count(membership.voters(), source_->name, &pb::Copy::node), 0);
    }
  }

  // The learners exist, but cannot reach their peers.
  void StartBlockedRepair() {
    cluster_->SetLinksBlocked(targets_, cluster_->GetNodes(), true);
    source_->CutPower();
    ASSERT_TRUE(WaitUntil([&] { return CountLearners() == 2; }, 10s));
  }

  bool is_rebalancing_enabled_ = true;
  std::optional<SimulatedCluster> cluster_;
  std::optional<ClusterOperator> operator_;
  std::optional<PageEngine> engine_;
  std::mt19937 random_{1};
  // The nodes of site a.
  Machine* source_ = nullptr;
  Machines targets_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, LearnerSpaceTest, testing::Range<uint64_t>(1, 7));

TEST_P(LearnerSpaceTest, RepairWaitsForSpace) {
  RunTest([&] {
    SetAvailableBytes(kInsufficientBytes);
    source_->CutPower();
    ExpectRebuildOnlyAfterDisksGrow();
  });
}

TEST_P(LearnerSpaceTest, DrainWaitsForSpace) {
  RunTest([&] {
    SetAvailableBytes(kInsufficientBytes);
    ASSERT_EQ(cluster_->GetStore().SetNodeDraining(source_->name, true, kNoDeadline), absl::OkStatus());
    ExpectRebuildOnlyAfterDisksGrow();
  });
}

using SeededLearnerSpaceTest = LearnerSpaceTest;

INSTANTIATE_TEST_SUITE_P(Seed, SeededLearnerSpaceTest, testing::Range<uint64_t>(1, 17));

TEST_P(SeededLearnerSpaceTest, CopyReplacementWithoutSpaceIsRefused) {
  const auto request_replacements = [&] {
    const auto has_space = [&](const Machine* node) {
      return operator_->FetchNodeStatus(*node).value().learner_space_bytes() >= static_cast<int64_t>(kCopyBytes);
    };
    // An idle node samples its disk every 2.1 s, and then frees space, as by releasing WAL files.
    for (int pass = 0; pass < 2 || std::ranges::any_of(targets_, has_space); ++pass) {
      ASSERT_LT(pass, 5);
      SetAvailableBytes(kInsufficientBytes);
      Sleep(3s);
    }
    const SegmentId segment = operator_->FetchNodeStatus(*source_).value().copies(0).segment();
    const uint64_t epoch_sum = SumMembershipEpochs();
    EXPECT_FALSE(operator_->ReplaceCopy(segment, source_->name).ok());
    EXPECT_EQ(SumMembershipEpochs(), epoch_sum);
    SetAvailableBytes(kCopyBytes + 2 * kReserveBytes);
    EXPECT_TRUE(WaitUntil([&] { return operator_->ReplaceCopy(segment, source_->name).ok(); }, 5s));
  };
  RunTest(request_replacements);
}

TEST_P(LearnerSpaceTest, LearnerIsDroppedIfSpaceShrinksDuringItsTransfer) {
  RunTest([&] {
    StartBlockedRepair();
    SetAvailableBytes(kInsufficientBytes);
    cluster_->GetSimulator().GetNetwork().UnblockAllLinks();
    ExpectRebuildOnlyAfterDisksGrow();
  });
}

TEST_P(LearnerSpaceTest, LearnerTakesNoReserveWithoutController) {
  RunTest([&] {
    StartBlockedRepair();
    SetAvailableBytes(kInsufficientBytes);
    for (Machine* controller : cluster_->GetControllers()) controller->CutPower();
    cluster_->GetSimulator().GetNetwork().UnblockAllLinks();
    ExpectNoRefusal(10s);
  });
}

TEST_P(LearnerSpaceTest, SegmentWithoutWriteQuorumIsRepairedCloseToTheReserve) {
  // After SetAvailableBytes it would move a third copy to the source, and each target has the space for only one.
  is_rebalancing_enabled_ = false;
  RunTest([&] {
    SetAvailableBytes(kCopyBytes + kReserveBytes * 19 / 16);
    source_->CutPower();
    ExpectNoRefusal(5s);
    for (Machine* node : cluster_->ListNodesInSite("c")) node->CutPower();
    Sleep(10s);
    for (SegmentId segment = 0; segment < kSegmentCount; ++segment)
      EXPECT_EQ(WritePage({segment, 1}), absl::OkStatus());
  });
}

}  // namespace
}  // namespace hexad::simulation
