// Recoveries of an epoch that commits through the log segment.
#include <gtest/gtest.h>

#include <deque>

#include "protocol/log_segment.h"
#include "simulation/cluster/page_engine.h"
#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

class LogRecoveryTest : public testing::TestWithParam<uint64_t> {
 protected:
  static ClusterConfiguration CreateConfiguration() {
    ClusterConfiguration configuration = CreateSmallConfiguration();
    configuration.log_nodes_per_site = 3;
    configuration.server_count = 0;
    configuration.volume.max_cut_count = 2;
    return configuration;
  }

  // `script` starts after marker 'a' has write quorums in the data segments, and without controllers.
  void RunTest(const std::function<void()>& script) {
    scenario_.GetSimulator().RunFiber([&](Environment&) {
      writer_ = &engines_.emplace_back(scenario_, "writer", "a");
      ASSERT_TRUE(WaitForPromotion());
      scenario_.GetOperator().RequireRedundancy();
      ASSERT_TRUE(UsesLogSegment(ReadVolumeEpoch()));
      CommitMarker('a');
      Sleep(1s);
      Scenario::CutPower(scenario_.GetControllers());
      script();
    });
  }

  bool WaitForPromotion(Duration timeout = 20s) {
    return WaitUntil([&] { return writer_->IsPromoted(); }, timeout);
  }

  bool RestartWriter(Duration timeout = 20s) {
    writer_->GetMachine().Restart();
    Sleep(10ms);
    return WaitForPromotion(timeout);
  }

  // Writes the marker to page 1 of both segments.
  void CommitMarker(char marker) {
    RedoTransaction transaction;
    for (const SegmentId segment : {0, 1}) PageEngine::AddPage({segment, 1}, std::string(1, marker), transaction);
    EXPECT_TRUE(WaitUntil([&] { return writer_->Commit(transaction, 5s).ok(); }, 10s));
  }

  void ExpectMarker(char expected_marker) {
    const auto page = std::make_unique<Page>();
    writer_->UseVolume([&](volume::Volume& volume) {
      for (const SegmentId segment : {0, 1}) {
        ASSERT_EQ(volume.ReadPage({segment, 1}, volume.GetDurableLsn(), *page, GetTime() + 10s), absl::OkStatus());
        EXPECT_EQ(page->payload[kSlotArrayOffset], expected_marker) << "segment " << segment;
      }
    });
  }

  // The writer loses power before it has marked the commit, so no data copy has it.
  void CommitOnlyToLog(char marker) {
    scenario_.SetLinksBlocked({&writer_->GetMachine()}, ListDataNodes(), true);
    CommitMarker(marker);
    writer_->GetMachine().CutPower();
    scenario_.SetLinksBlocked({&writer_->GetMachine()}, ListDataNodes(), false);
  }

  Machines ListDataNodes() {
    Machines nodes = scenario_.GetNodes();
    std::erase_if(nodes, [](const Machine* node) { return Scenario::IsLogNode(*node); });
    return nodes;
  }

  void SetLogNodesDraining(bool is_draining) {
    for (const Machine* node : scenario_.GetLogNodes()) {
      ASSERT_EQ(scenario_.GetStore().SetNodeDraining(node->name, is_draining, kNoDeadline), absl::OkStatus());
    }
  }

  void TakeLogSnapshots() {
    for (Machine* node : scenario_.GetLogNodes()) snapshots_.emplace_back(node, node->GetDisk().TakeSnapshot());
  }

  // The writer stays down.
  void RestoreLogSnapshots() {
    writer_->GetMachine().CutPower();
    Scenario::CutPower(scenario_.GetLogNodes());
    for (const auto& [node, snapshot] : snapshots_) node->GetDisk().RestoreSnapshot(snapshot);
    Scenario::StartStoppedMachines(scenario_.GetLogNodes());
  }

  // A lease shows the commit, and then every log node starts on a disk from before it.
  void LoseCommitFromLog(char marker) {
    TakeLogSnapshots();
    CommitMarker(marker);
    Sleep(2 * scenario_.GetConfiguration().volume.lease_renewal_period);
    RestoreLogSnapshots();
  }

  // Expects that the volume stays closed until the loss is accepted, and returns the number of lost records.
  uint64_t AcceptDataLoss() {
    EXPECT_FALSE(RestartWriter(5s));
    const pb::DataLoss loss = scenario_.GetOperator().FetchServerStatus(writer_->GetMachine()).value().data_loss();
    EXPECT_TRUE(loss.has_intact_lsn());
    scenario_.GetOperator().AcceptDataLoss(loss);
    EXPECT_TRUE(WaitForPromotion());
    return loss.known_lsn() - loss.intact_lsn();
  }

  pb::VolumeEpoch ReadVolumeEpoch() { return scenario_.ReadVolume().volume->volume_epoch(); }
  uint64_t GetProbeCount(const std::string& name) { return scenario_.GetSimulator().GetProbeCount(name); }

  std::deque<PageEngine> engines_;
  PageEngine* writer_ = nullptr;
  Scenario scenario_{GetParam(), CreateConfiguration()};
  std::vector<std::pair<Machine*, SimulatedDisk::Snapshot>> snapshots_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, LogRecoveryTest, testing::Range<uint64_t>(1, 4));

TEST_P(LogRecoveryTest, CommitThatOnlyTheLogHasSurvivesASiteAndALogNode) {
  RunTest([&] {
    Scenario::CutPower(scenario_.ListNodesInSite("b"));
    CommitOnlyToLog('b');
    Scenario::StartStoppedMachines(scenario_.ListNodesInSite("b"));
    Machines destroyed = scenario_.ListNodesInSite("c");
    destroyed.push_back(&scenario_.GetMachine(fmt::format("log-a{}", GetParam() - 1)));
    Scenario::CutPower(destroyed);
    scenario_.GetOperator().DeclareLost(destroyed);
    ASSERT_TRUE(RestartWriter());
    EXPECT_EQ(GetProbeCount("recovery.kept_log_tail"), 1);
    ExpectMarker('b');
  });
}

TEST_P(LogRecoveryTest, RedistributedCommitOutlivesTheLogSegment) {
  RunTest([&] {
    CommitOnlyToLog('b');
    // The flag cannot be cleared while only the log has a commit.
    SetLogNodesDraining(true);
    ASSERT_TRUE(RestartWriter());
    EXPECT_TRUE(UsesLogSegment(ReadVolumeEpoch()));
    ExpectMarker('b');
    Sleep(1s);
    ASSERT_TRUE(RestartWriter());
    EXPECT_FALSE(UsesLogSegment(ReadVolumeEpoch()));
    Scenario::CutPower(scenario_.GetLogNodes());
    ASSERT_TRUE(RestartWriter());
    ExpectMarker('b');
  });
}

// With a site down and a data node stalled, VDL stands still.
TEST_P(LogRecoveryTest, KeptLogSpansSeveralCutsThatAreNotPruned) {
  RunTest([&] {
    Scenario::CutPower(scenario_.ListNodesInSite("c"));
    Sleep(1s);
    CommitMarker('b');
    Sleep(200ms);
    scenario_.GetMachine("a0").Pause();
    const Epoch first_epoch = ReadVolumeEpoch().epoch();
    for (int count = 0; count < 3; ++count) {
      // At most the first has a mark, so the cut ends the distribution batch.
      CommitMarker('b');
      CommitMarker('c');
      const TimePoint start_time = GetTime();
      ASSERT_TRUE(RestartWriter());
      EXPECT_LT(GetTime() - start_time, 2s);
      ExpectMarker('c');
    }
    EXPECT_GT(GetProbeCount("recovery.log_spans_cut"), 0);
    EXPECT_EQ(GetLogStartLsn(ReadVolumeEpoch()).GetEpoch(), first_epoch);
    scenario_.GetMachine("a0").Resume();
    Scenario::StartStoppedMachines(scenario_.GetNodes());
    Sleep(1s);
    CommitOnlyToLog('d');
    ASSERT_TRUE(RestartWriter());
    ExpectMarker('d');
    EXPECT_EQ(GetProbeCount("recovery.incomplete_log"), 0);
  });
}

TEST_P(LogRecoveryTest, FlagIsNotSetWhileTheLogNodesAreDown) {
  RunTest([&] {
    SetLogNodesDraining(true);
    ASSERT_TRUE(RestartWriter());
    ASSERT_FALSE(UsesLogSegment(ReadVolumeEpoch()));
    Scenario::CutPower(scenario_.GetLogNodes());
    SetLogNodesDraining(false);
    ASSERT_TRUE(RestartWriter());
    EXPECT_FALSE(UsesLogSegment(ReadVolumeEpoch()));
    CommitMarker('b');
    Scenario::StartStoppedMachines(scenario_.GetLogNodes());
    Sleep(1s);
    ASSERT_TRUE(RestartWriter());
    EXPECT_TRUE(UsesLogSegment(ReadVolumeEpoch()));
    ExpectMarker('b');
  });
}

// Four votes commit, but neither a recovery nor a replacement could follow if the other five were lost.
TEST_P(LogRecoveryTest, FlagIsNotSetWithoutAReadQuorumOfLogNodes) {
  RunTest([&] {
    SetLogNodesDraining(true);
    ASSERT_TRUE(RestartWriter());
    ASSERT_FALSE(UsesLogSegment(ReadVolumeEpoch()));
    Scenario::CutPower(scenario_.GetMachines({"log-a1", "log-a2", "log-b2", "log-c0", "log-c2"}));
    SetLogNodesDraining(false);
    ASSERT_TRUE(RestartWriter());
    EXPECT_FALSE(UsesLogSegment(ReadVolumeEpoch()));
    CommitMarker('b');
    ASSERT_TRUE(RestartWriter());
    ExpectMarker('b');

    // Unverified copies count, because the new writer verifies them.
    Scenario::StartStoppedMachines(scenario_.GetMachines({"log-a1", "log-a2"}));
    Sleep(1s);
    ASSERT_TRUE(RestartWriter());
    EXPECT_TRUE(UsesLogSegment(ReadVolumeEpoch()));
    Sleep(1s);
    ASSERT_TRUE(RestartWriter());
    ExpectMarker('b');
  });
}

TEST_P(LogRecoveryTest, LeaseRevealsACommitThatRestoredLogDisksLack) {
  RunTest([&] {
    scenario_.SetLinksBlocked({&writer_->GetMachine()}, ListDataNodes(), true);
    LoseCommitFromLog('b');
    scenario_.SetLinksBlocked({&writer_->GetMachine()}, ListDataNodes(), false);
    // The first claim replaces the writer's lease.
    EXPECT_FALSE(RestartWriter(3s));
    EXPECT_GE(AcceptDataLoss(), 2);
    ExpectMarker('a');
    CommitOnlyToLog('c');
    ASSERT_TRUE(RestartWriter());
    ExpectMarker('c');
  });
}

// The writer hears no acknowledgement of the data copies, so VDL stays below the commit that they have.
TEST_P(LogRecoveryTest, AcceptedLossKeepsWhatTheDataCopiesHave) {
  RunTest([&] {
    scenario_.SetLinksBlocked(ListDataNodes(), {&writer_->GetMachine()}, true);
    LoseCommitFromLog('b');
    scenario_.SetLinksBlocked(ListDataNodes(), {&writer_->GetMachine()}, false);
    EXPECT_EQ(AcceptDataLoss(), 0);
    ExpectMarker('b');
  });
}

// No lease shows the commit, but a published cut does.
TEST_P(LogRecoveryTest, LogMustReachEveryPublishedCut) {
  RunTest([&] {
    TakeLogSnapshots();
    CommitOnlyToLog('b');
    const Epoch epoch = ReadVolumeEpoch().epoch();
    scenario_.GetSimulator().GetKeyValueStore().SetWriteObserver([&](const metadata::KeyValueTransaction&) {
      if (ReadVolumeEpoch().epoch() == epoch + 2) writer_->GetMachine().Pause();
    });
    EXPECT_FALSE(RestartWriter(3s));
    ASSERT_EQ(ReadVolumeEpoch().epoch(), epoch + 2);
    scenario_.GetSimulator().GetKeyValueStore().SetWriteObserver([](const metadata::KeyValueTransaction&) {});
    RestoreLogSnapshots();
    AcceptDataLoss();
    ExpectMarker('a');
  });
}

}  // namespace
}  // namespace hexad::simulation
