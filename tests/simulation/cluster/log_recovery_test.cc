// Recoveries of an epoch that commits through the log segment.
#include "simulation/cluster/log_segment_fixture.h"

namespace hexad::simulation {
namespace {

class LogRecoveryTest : public LogSegmentFixture {};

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

TEST_P(LogRecoveryTest, DamagedLogNodesStartWhileTheLogIsUnused) {
  RunTest([&] {
    SetLogNodesDraining(true);
    ASSERT_TRUE(RestartWriter());
    ASSERT_FALSE(UsesLogSegment(ReadVolumeEpoch()));
    for (Machine* node : scenario_.GetLogNodes()) {
      node->CutPower();
      node->GetDisk().CorruptByte("manifest", 12);
      node->Restart();
    }
    Sleep(3s);
    EXPECT_EQ(GetProbeCount("storage.disk_retired"), scenario_.GetLogNodes().size());
    ASSERT_TRUE(RestartWriter());
    ExpectMarker('a');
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
    SetDistributionBlocked(ListDataNodes(), true);
    LoseCommitFromLog('b');
    SetDistributionBlocked(ListDataNodes(), false);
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
