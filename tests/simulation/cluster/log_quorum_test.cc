// The quorum rules (I4, I6, I8 and I10) and the three points on the log path. Random seeds seldom reach these cases.
#include "protocol/quorum.h"
#include "simulation/cluster/log_segment_fixture.h"

namespace hexad::simulation {
namespace {

class LogQuorumTest : public LogSegmentFixture {
 protected:
  using LogSegmentFixture::LogSegmentFixture;

  Machines ListLogNodesExcept(const Machines& excluded) {
    Machines nodes = scenario_.GetLogNodes();
    std::erase_if(nodes, [&](Machine* node) { return std::ranges::count(excluded, node) > 0; });
    return nodes;
  }

  // Commits marker 'b' on `holders` and no other node, and cuts the writer's power. Their links to the other log nodes
  // stay blocked.
  Lsn CommitOnlyOn(const Machines& holders, const Machines& others) {
    scenario_.SetLinksBlocked(holders, others, true);
    scenario_.SetLinksBlocked({&writer_->GetMachine()}, others, true);
    CommitOnlyToLog('b');
    scenario_.SetLinksBlocked({&writer_->GetMachine()}, others, false);
    return Lsn::FromValue(FetchFirstCopy(*holders.front()).scl());
  }

  absl::Status TryCommit(Duration timeout) {
    RedoTransaction transaction;
    PageEngine::AddPage({0, 2}, "x", transaction);
    return writer_->Commit(transaction, timeout);
  }

  pb::CopyStatus FetchFirstCopy(const Machine& node) {
    const pb::NodeStatus status = scenario_.GetOperator().FetchNodeStatus(node).value_or(pb::NodeStatus());
    return status.copies().empty() ? pb::CopyStatus() : status.copies(0);
  }

  // Reboots `node` on `snapshot`, with syncs so slow that a premature verification is visible.
  static void RollBackNode(Machine& node, const SimulatedDisk::Snapshot& snapshot) {
    node.CutPower();
    node.GetDisk().RestoreSnapshot(snapshot);
    node.GetDisk().GetOptions().sync_latency = {20ms, 20ms};
    node.Restart();
  }

  Lsn WaitForVerifiedScl(const Machine& node) {
    pb::CopyStatus copy;
    EXPECT_TRUE(WaitUntil([&] { return (copy = FetchFirstCopy(node)).state() == pb::COPY_READY; }, 10s, 1ms));
    return Lsn::FromValue(copy.scl());
  }

  void ExpectNoClaim() {
    const Epoch epoch = ReadVolumeEpoch().epoch();
    RestartWriter(3s);
    EXPECT_EQ(ReadVolumeEpoch().epoch(), epoch) << "claimed without a read quorum";
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, LogQuorumTest, testing::Values(1));

TEST_P(LogQuorumTest, FiveCopiesThatMissAWriteQuorumAreNoReadQuorum) {
  RunTest([&] {
    const Machines holders = scenario_.GetMachines({"log-a0", "log-a1", "log-b0", "log-b1"});
    CommitOnlyOn(holders, ListLogNodesExcept(holders));
    Scenario::CutPower(holders);
    ExpectNoClaim();
    scenario_.GetSimulator().GetNetwork().UnblockAllLinks();
    std::ranges::for_each(holders, &Machine::Restart);
    ASSERT_TRUE(WaitForPromotion());
    ExpectMarker('b');
  });
}

TEST_P(LogQuorumTest, RecoveryWaitsIfTheReadQuorumEndsAfterTheClaim) {
  RunTest([&] {
    const Machines holders = scenario_.GetMachines({"log-a0", "log-a1", "log-b0", "log-b1"});
    CommitOnlyOn(holders, ListLogNodesExcept(holders));
    // Without them, the wait for witnesses would hide a missing wait for the read quorum.
    Scenario::StartStoppedMachines(scenario_.GetControllers());
    const Epoch claim_epoch = ReadVolumeEpoch().epoch() + 1;
    writer_->GetMachine().Restart();
    ASSERT_TRUE(WaitUntil([&] { return ReadVolumeEpoch().epoch() == claim_epoch; }, 10s, 10us));
    std::ranges::for_each(holders, &Machine::Pause);
    Sleep(1s);
    EXPECT_EQ(ReadVolumeEpoch().epoch(), claim_epoch) << "opened without a read quorum";
    EXPECT_EQ(GetProbeCount("recovery.incomplete_log"), 0) << "read the log without a read quorum";
    std::ranges::for_each(holders, &Machine::Resume);
    ASSERT_TRUE(WaitForPromotion());
    ExpectMarker('b');
  });
}

TEST_P(LogQuorumTest, SevenCopiesOfWhichTwoRebootedAreNoTrustedReadQuorum) {
  RunTest([&] {
    const Machines holders = scenario_.GetMachines({"log-a0", "log-a1", "log-b0", "log-b1"});
    const std::array snapshots{holders[0]->GetDisk().TakeSnapshot(), holders[1]->GetDisk().TakeSnapshot()};
    CommitOnlyOn(holders, ListLogNodesExcept(holders));
    Scenario::CutPower(holders);
    for (const size_t index : {0, 1}) RollBackNode(*holders[index], snapshots[index]);
    ExpectNoClaim();
    scenario_.GetSimulator().GetNetwork().UnblockAllLinks();
    Scenario::StartStoppedMachines(holders);
    ASSERT_TRUE(WaitForPromotion());
    ExpectMarker('b');
  });
}

TEST_P(LogQuorumTest, FencedLogCopiesDeposeTheWriter) {
  RunTest([&] {
    PageEngine& deposed = *writer_;
    deposed.GetOptions().silence_timeout = 1min;
    deposed.ForbidRestart();
    ASSERT_TRUE(RestartWriter());
    // Only the log nodes can tell it of its successor.
    scenario_.GetSimulator().GetKeyValueStore().BlockHost(deposed.GetMachine());
    scenario_.SetLinksBlocked(ListDataNodes(), {&deposed.GetMachine()}, true);
    writer_ = &engines_.emplace_back(scenario_, "successor", "b");
    scenario_.SetLinksBlocked({&deposed.GetMachine()}, {&writer_->GetMachine()}, true);
    ASSERT_TRUE(WaitForPromotion());
    EXPECT_FALSE(deposed.IsPromoted()) << "the log nodes have not reported the fence";
  });
}

TEST_P(LogQuorumTest, AcknowledgementOfAnEndedStreamDoesNotCount) {
  RunTest([&] {
    const Machines writer = {&writer_->GetMachine()};
    scenario_.SetLinksBlocked(writer, ListLogNodesExcept(scenario_.GetMachines({"log-a0", "log-a1", "log-b0"})), true);
    Spawn([&] {
      Sleep(30ms);
      scenario_.GetMachine("log-a0").Kill();
      Sleep(10ms);
      scenario_.SetLinksBlocked(writer, scenario_.GetMachines({"log-b1"}), false);
    });
    EXPECT_FALSE(TryCommit(300ms).ok()) << "committed without a write quorum";
  });
}

TEST_P(LogQuorumTest, LogCopyIsVerifiedOnlyAtThePgcl) {
  RunTest([&] {
    Machine& node = scenario_.GetMachine("log-a0");
    const SimulatedDisk::Snapshot snapshot = node.GetDisk().TakeSnapshot();
    SetDistributionBlocked(ListDataNodes(), true);
    CommitMarker('b');
    const Lsn commit_lsn = writer_->GetOldestSnapshot();
    RollBackNode(node, snapshot);
    EXPECT_GE(WaitForVerifiedScl(node), commit_lsn) << "verified too early";
  });
}

TEST_P(LogQuorumTest, DataCopyIsVerifiedOnlyAtTheCut) {
  RunTest([&] {
    CommitOnlyToLog('b');
    const Lsn commit_lsn = Lsn::FromValue(FetchFirstCopy(scenario_.GetMachine("log-a0")).scl());
    // The inherited chunks have no write quorum without that node.
    Scenario::CutPower(scenario_.GetMachines({"c0", "c1"}));
    Machine& node = scenario_.GetMachine("a0");
    RollBackNode(node, node.GetDisk().TakeSnapshot());
    writer_->GetMachine().Restart();
    EXPECT_GE(WaitForVerifiedScl(node), commit_lsn) << "verified too early";
  });
}

TEST_P(LogQuorumTest, CommitLsnIsNeverInsideATransaction) {
  RunTest([&] {
    constexpr uint64_t kRecordCount = 100;
    RedoTransaction transaction;
    for (uint64_t index = 0; index < kRecordCount; ++index)
      PageEngine::AddPage({0, 2}, std::string(4000, 'x'), transaction);
    writer_->UseVolume([&](volume::Volume& volume) {
      const Lsn first_lsn = volume.Append(transaction);
      EXPECT_EQ(volume.WaitUntilDurable(first_lsn, GetTime() + 5s), absl::OkStatus());
      EXPECT_GE(volume.GetDurableLsn(), first_lsn + (kRecordCount - 1)) << "torn transaction";
    });
  });
}

TEST_P(LogQuorumTest, LogKeepsACommitThatOnlyTwoDataCopiesHave) {
  RunTest([&] {
    const Machines holders = scenario_.GetMachines({"a0", "b0"});
    const Machines others = scenario_.GetMachines({"a1", "b1", "c0", "c1"});
    SetDistributionBlocked(others, true);
    scenario_.SetLinksBlocked(holders, others, true);
    CommitMarker('b');
    // Two heartbeats carry VDL to the log nodes.
    Sleep(450ms);
    ASSERT_LT(FetchFirstCopy(*others[0]).scl(), FetchFirstCopy(*holders[0]).scl());
    writer_->GetMachine().CutPower();
    Scenario::CutPower(holders);
    // The distributors' connections still hold the chunks.
    for (Machine* node : others) scenario_.GetSimulator().GetNetwork().ResetConnections(*node);
    scenario_.GetSimulator().GetNetwork().UnblockAllLinks();
    ASSERT_TRUE(RestartWriter());
    ExpectMarker('b');
  });
}

TEST_P(LogQuorumTest, LogKeepsACommitThatASuccessorHasNotDistributed) {
  RunTest([&] {
    CommitOnlyToLog('b');
    const Epoch epoch = ReadVolumeEpoch().epoch();
    writer_->GetMachine().Restart();
    ASSERT_TRUE(WaitUntil([&] { return ReadVolumeEpoch().epoch() == epoch + 2; }, 10s, 10us));
    SetDistributionBlocked(ListDataNodes(), true);
    Sleep(450ms);
    writer_->GetMachine().CutPower();
    SetDistributionBlocked(ListDataNodes(), false);
    ASSERT_TRUE(RestartWriter());
    ExpectMarker('b');
  });
}

// Each site has a free log node.
class LogMembershipTest : public LogQuorumTest {
 protected:
  LogMembershipTest() : LogQuorumTest(4) {}

  Machines ListVoterNodes(const std::string& site) {
    Machines nodes;
    const pb::Membership membership = *scenario_.ReadVolume().log_membership;
    for (const pb::Copy& voter : membership.voters()) {
      if (voter.site() == site) nodes.push_back(&scenario_.GetMachine(voter.node()));
    }
    return nodes;
  }

  // Returns false if the node is still a voter after 5 s.
  bool ReplaceVoter(Machine* node) {
    EXPECT_EQ(scenario_.GetStore().SetNodeDraining(node->name, true, kNoDeadline), absl::OkStatus());
    Scenario::StartStoppedMachines(scenario_.GetControllers());
    return WaitUntil([&] { return std::ranges::count(ListVoterNodes(node->site), node) == 0; }, 5s, 100us);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, LogMembershipTest, testing::Values(1));

TEST_P(LogMembershipTest, AcknowledgementsWaitUntilTheWriterHasReadTheChange) {
  RunTest([&] {
    SimulatedKeyValueStore& store = scenario_.GetSimulator().GetKeyValueStore();
    store.BlockHost(writer_->GetMachine());
    ASSERT_TRUE(ReplaceVoter(ListVoterNodes("b").front()));
    EXPECT_FALSE(TryCommit(200ms).ok()) << "committed without a write quorum";
    store.UnblockHost(writer_->GetMachine());
    CommitMarker('b');
  });
}

TEST_P(LogMembershipTest, WriterStandsInForTheReadQuorum) {
  RunTest([&] {
    const Machines site_a = ListVoterNodes("a");
    const Machines site_b = ListVoterNodes("b");
    const Machines holders = {site_a[0], site_a[1], site_b[0], site_b[1]};
    const Machines others = ListLogNodesExcept(holders);
    Scenario::CutPower(others);
    for (Machine* node : others) node->GetDisk().Wipe();
    SetDistributionBlocked(ListDataNodes(), true);
    CommitMarker('b');
    const Lsn commit_lsn = Lsn::FromValue(FetchFirstCopy(*holders.front()).scl());
    Scenario::StartStoppedMachines(others);
    scenario_.AddPolledServer(writer_->GetMachine());
    Scenario::StartStoppedMachines(scenario_.GetControllers());
    const auto count_holders = [&] {
      const pb::Membership membership = *scenario_.ReadVolume().log_membership;
      return std::ranges::count_if(membership.voters(), [&](const pb::Copy& voter) {
        const pb::CopyStatus copy = FetchFirstCopy(scenario_.GetMachine(voter.node()));
        return copy.copy_id() == voter.id() && copy.scl() >= commit_lsn.GetValue();
      });
    };
    ASSERT_TRUE(WaitUntil([&] { return count_holders() == 9; }, 20s));
    EXPECT_GT(GetProbeCount("controller.target_from_writer"), 0);

    // Only the new voters have the commit then.
    writer_->GetMachine().CutPower();
    Scenario::CutPower({site_a[0], site_a[1], site_b[0]});
    SetDistributionBlocked(ListDataNodes(), false);
    ASSERT_TRUE(RestartWriter());
    ExpectMarker('b');
  });
}

TEST_P(LogMembershipTest, ChangeEndsOnlyOnceTheNewVotersHaveAWriteQuorum) {
  RunTest([&] {
    const Machines site_a = ListVoterNodes("a");
    const Machines site_b = ListVoterNodes("b");
    const Machines holders = {site_a[0], site_a[1], site_b[0], site_b[1]};
    Machines others = ListVoterNodes("c");
    others.insert(others.end(), {site_a[2], site_b[2]});
    const Lsn commit_lsn = CommitOnlyOn(holders, others);
    site_b[1]->CutPower();
    // Its free node must not replace the voter that is down.
    for (Machine* node : ListLogNodesExcept(site_b)) {
      if (node->site == "b") node->CutPower();
    }
    ASSERT_TRUE(ReplaceVoter(site_a[0]));
    const QuorumRule rule(*scenario_.ReadVolume().log_membership);
    const NodeStatuses statuses = scenario_.GetOperator().FetchNodeStatuses();
    EXPECT_TRUE(rule.IsWriteQuorum(rule.SelectMembers([&](size_t index) {
      const auto status = statuses.find(rule.GetMembers()[index].node());
      return status != statuses.end() && status->second.copies(0).scl() >= commit_lsn.GetValue();
    }))) << "the commit has no write quorum";
  });
}

}  // namespace
}  // namespace hexad::simulation
