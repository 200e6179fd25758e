// Beyond the fault model: no copy that answers has heard of some commits, and only etcd shows them. Every segment is on
// a0, a1, b0, b1, c0 and c1.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "simulation/cluster/page_engine.h"
#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

constexpr PageId kMarkerPage{0, 1};

class DataLossTest : public testing::TestWithParam<uint64_t> {
 protected:
  static ClusterConfiguration CreateConfiguration() {
    ClusterConfiguration configuration = CreateSmallConfiguration();
    configuration.node_counts.fill(2);
    configuration.server_count = 0;
    return configuration;
  }

  // `script` starts after marker 'a' is committed, and without controllers, whose WAL positions reveal a rollback.
  void RunTest(const std::function<void()>& script) {
    scenario_.GetSimulator().RunFiber([&](Environment&) {
      engines_.emplace_back(scenario_, "writer", "a");
      ASSERT_TRUE(WaitForPromotion());
      scenario_.GetOperator().RequireRedundancy();
      CommitMarker('a');
      Scenario::CutPower(scenario_.GetControllers());
      script();
    });
  }

  PageEngine& GetWriter() { return engines_.front(); }
  bool WaitForPromotion(Duration timeout = 20s) {
    return WaitUntil([&] { return GetWriter().IsPromoted(); }, timeout);
  }

  // Returns once a lease has shown the commit.
  void CommitMarker(char marker) {
    RedoTransaction transaction;
    PageEngine::AddPage(kMarkerPage, std::string(1, marker), transaction);
    EXPECT_TRUE(WaitUntil([&] { return GetWriter().Commit(transaction, 5s).ok(); }, 10s));
    Sleep(2 * scenario_.GetConfiguration().volume.lease_renewal_period);
  }

  static char ReadMarker(PageEngine& engine) {
    const auto page = std::make_unique<Page>();
    engine.UseVolume([&](volume::Volume& volume) {
      EXPECT_EQ(volume.ReadPage(kMarkerPage, volume.GetDurableLsn(), *page, GetTime() + 10s), absl::OkStatus());
    });
    return page->payload[kSlotArrayOffset];
  }

  void RestartWriter() {
    GetWriter().GetMachine().Restart();
    Sleep(10ms);
  }

  void TakeSnapshots(const Machines& nodes) {
    snapshots_.clear();
    for (Machine* node : nodes) snapshots_.emplace_back(node, node->GetDisk().TakeSnapshot());
  }

  // Starts the writer, and every node but `down_nodes`.
  void RestoreSnapshotsInPowerLoss(const Machines& down_nodes = {}) {
    GetWriter().GetMachine().CutPower();
    Scenario::CutPower(scenario_.GetNodes());
    for (const auto& [node, snapshot] : snapshots_) node->GetDisk().RestoreSnapshot(snapshot);
    for (Machine* node : scenario_.GetNodes()) {
      if (std::ranges::count(down_nodes, node) == 0) node->Restart();
    }
    RestartWriter();
  }

  // Also expects that the volume stays closed.
  pb::DataLoss WaitForDataLoss() {
    absl::StatusOr<pb::ServerStatus> status;
    const auto is_reported = [&] {
      status = scenario_.GetOperator().FetchServerStatus(GetWriter().GetMachine());
      return status.ok() && status->has_data_loss();
    };
    EXPECT_TRUE(WaitUntil(is_reported, 20s));
    EXPECT_FALSE(WaitForPromotion(3s));
    return status.value_or(pb::ServerStatus()).data_loss();
  }

  // Commits marker 'b' on a0, a1, b0 and b1, and restores the first three. `controllers` run meanwhile, and then lose
  // power. Returns with etcd, the writer and every node but b1 running.
  void LoseCommitOfEtcdOutage(const Machines& controllers) {
    SimulatedKeyValueStore& etcd = scenario_.GetSimulator().GetKeyValueStore();
    Machines etcd_clients = scenario_.GetMachines();
    etcd_clients.push_back(&GetWriter().GetMachine());
    for (const Machine* machine : etcd_clients) etcd.BlockHost(*machine);
    Scenario::StartStoppedMachines(controllers);
    Scenario::CutPower(scenario_.GetMachines({"c0", "c1"}));
    TakeSnapshots(scenario_.GetMachines({"a0", "a1", "b0"}));
    CommitMarker('b');
    Sleep(2s);
    Scenario::CutPower(controllers);
    RestoreSnapshotsInPowerLoss(scenario_.GetMachines({"b1"}));
    for (const Machine* machine : etcd_clients) etcd.UnblockHost(*machine);
  }

  std::deque<PageEngine> engines_;
  Scenario scenario_{GetParam(), CreateConfiguration()};
  std::vector<std::pair<Machine*, SimulatedDisk::Snapshot>> snapshots_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, DataLossTest, testing::Range<uint64_t>(1, 4));

TEST_P(DataLossTest, EveryClaimantWaitsForTheLastHolderAfterThreeRestoredDisks) {
  RunTest([&] {
    TakeSnapshots(scenario_.GetMachines({"a0", "a1", "b0"}));
    Scenario::CutPower(scenario_.GetMachines({"c0", "c1"}));
    CommitMarker('b');
    RestoreSnapshotsInPowerLoss(scenario_.GetMachines({"b1"}));
    const pb::DataLoss loss = WaitForDataLoss();
    EXPECT_EQ(loss.known_lsn(), loss.intact_lsn() + 1);
    // The first claim has replaced the writer's lease.
    RestartWriter();
    EXPECT_EQ(WaitForDataLoss().known_lsn(), loss.known_lsn());

    scenario_.GetMachine("b1").Restart();
    ASSERT_TRUE(WaitForPromotion());
    EXPECT_EQ(ReadMarker(GetWriter()), 'b');
  });
}

TEST_P(DataLossTest, ControllersThatStartLateShowTheCommitsOfAnEtcdOutage) {
  RunTest([&] {
    LoseCommitOfEtcdOutage(scenario_.GetMachines({"controller-a", "controller-b"}));
    EXPECT_FALSE(WaitForPromotion(3 * scenario_.GetConfiguration().volume.lease_wait));
    Scenario::StartStoppedMachines(scenario_.GetMachines({"controller-b", "controller-c"}));
    const pb::DataLoss loss = WaitForDataLoss();
    EXPECT_GT(loss.known_lsn(), loss.intact_lsn());
    scenario_.GetMachine("b1").Restart();
    ASSERT_TRUE(WaitForPromotion());
    EXPECT_EQ(ReadMarker(GetWriter()), 'b');
  });
}

TEST_P(DataLossTest, LastHolderReportsCommitsThatNoWitnessHasShown) {
  RunTest([&] {
    LoseCommitOfEtcdOutage({});
    ASSERT_TRUE(WaitForPromotion(30s));
    Machine& holder = scenario_.GetMachine("b1");
    scenario_.AllowExit(holder, [] {});
    holder.Restart();
    ASSERT_TRUE(WaitUntil([&] { return !holder.IsRunning(); }, 5s));
    EXPECT_THAT(holder.GetExitReason(), testing::HasSubstr("acknowledged commits have been lost"));
  });
}

TEST_P(DataLossTest, DeclaringTheHoldersLostNeedsConsent) {
  RunTest([&] {
    const Machines lost_nodes = scenario_.GetMachines({"a0", "a1"});
    TakeSnapshots(scenario_.GetMachines({"b0", "b1"}));
    Scenario::CutPower(scenario_.GetMachines({"c0", "c1"}));
    CommitMarker('b');
    RestoreSnapshotsInPowerLoss(lost_nodes);
    scenario_.GetOperator().DeclareLost(lost_nodes);
    pb::DataLoss loss = WaitForDataLoss();

    // A consent to a smaller loss does not cover this one.
    pb::DataLoss smaller_loss = loss;
    smaller_loss.set_intact_lsn(loss.intact_lsn() + 1);
    scenario_.GetOperator().AcceptDataLoss(smaller_loss);
    EXPECT_FALSE(WaitForPromotion(3s));

    scenario_.GetOperator().AcceptDataLoss(loss);
    ASSERT_TRUE(WaitForPromotion());
    EXPECT_EQ(ReadMarker(GetWriter()), 'a');
    CommitMarker('c');
    // The disks that have the discarded commit return.
    Scenario::StartStoppedMachines(scenario_.GetMachines());
    scenario_.GetOperator().RequireRedundancy();
    Scenario::CutPower(scenario_.GetMachines({"b0", "b1"}));
    RestartWriter();
    ASSERT_TRUE(WaitForPromotion());
    EXPECT_EQ(ReadMarker(GetWriter()), 'c');
  });
}

TEST_P(DataLossTest, ConsentCoversOneLossWhichMaySpanEpochs) {
  RunTest([&] {
    for (const char kept_marker : {'k', 'l'}) {
      CommitMarker(kept_marker);
      TakeSnapshots(scenario_.GetNodes());
      for (const char lost_marker : {'x', 'y'}) {
        CommitMarker(lost_marker);
        RestartWriter();
        ASSERT_TRUE(WaitForPromotion());
      }
      CommitMarker('z');
      RestoreSnapshotsInPowerLoss();
      scenario_.GetOperator().AcceptDataLoss(WaitForDataLoss());
      ASSERT_TRUE(WaitForPromotion());
      EXPECT_EQ(ReadMarker(GetWriter()), kept_marker);
    }
    // The record counts add up again.
    CommitMarker('m');
    RestartWriter();
    ASSERT_TRUE(WaitForPromotion());
    EXPECT_EQ(ReadMarker(GetWriter()), 'm');
  });
}

TEST_P(DataLossTest, ReplicaLosesItsCacheAndItsDiscardedSnapshots) {
  RunTest([&] {
    PageEngine& replica = engines_.emplace_back(scenario_, "replica", "b");
    ASSERT_TRUE(WaitUntil([&] { return replica.IsAttached(); }, 20s));
    TakeSnapshots(scenario_.GetNodes());
    CommitMarker('b');
    RestartWriter();
    ASSERT_TRUE(WaitUntil([&] { return replica.IsPromoted(); }, 20s));
    // The roles are exchanged.
    PageEngine& follower = GetWriter();
    ASSERT_TRUE(WaitUntil([&] { return follower.IsAttached(); }, 20s));
    const Lsn discarded_lsn = follower.GetOldestSnapshot();
    const size_t gap_count = follower.GetGapCount();
    follower.GetMachine().Pause();
    replica.GetMachine().CutPower();
    Scenario::CutPower(scenario_.GetNodes());
    for (const auto& [node, snapshot] : snapshots_) node->GetDisk().RestoreSnapshot(snapshot);
    Scenario::StartStoppedMachines(scenario_.GetNodes());
    replica.GetMachine().Restart();
    absl::StatusOr<pb::ServerStatus> status;
    const auto is_reported = [&] {
      return (status = scenario_.GetOperator().FetchServerStatus(replica.GetMachine())).ok() && status->has_data_loss();
    };
    ASSERT_TRUE(WaitUntil(is_reported, 20s));
    scenario_.GetOperator().AcceptDataLoss(status->data_loss());
    ASSERT_TRUE(WaitUntil([&] { return replica.IsPromoted(); }, 20s));

    follower.GetMachine().Resume();
    ASSERT_TRUE(WaitUntil([&] { return follower.GetGapCount() > gap_count; }, 10s));
    EXPECT_EQ(scenario_.GetSimulator().GetProbeCount("replica.void_position"), 1);
    EXPECT_EQ(ReadMarker(follower), 'a');
    follower.UseVolume([&](volume::Volume& volume) {
      const auto page = std::make_unique<Page>();
      EXPECT_EQ(volume.ReadPage(kMarkerPage, discarded_lsn, *page, GetTime() + 10s).code(),
                absl::StatusCode::kOutOfRange);
    });
  });
}

}  // namespace
}  // namespace hexad::simulation
