// The pauses that site outages and failovers cause on the log path, with the default timeouts and relays.
#include <gmock/gmock.h>

#include <deque>

#include "simulation/cluster/page_engine.h"
#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

constexpr SegmentId kSegmentCount = 8;
constexpr Duration kCommitPeriod = 25ms;
constexpr Duration kMaxStall = 10s;
// Longer than `silence_timeout`.
constexpr Duration kStallLead = 2s;

class OutagePauseTest : public testing::TestWithParam<uint64_t> {
 protected:
  static ClusterConfiguration CreateConfiguration() {
    ClusterConfiguration configuration = CreateSmallConfiguration();
    configuration.node_counts.fill(4);
    configuration.log_nodes_per_site = 3;
    configuration.server_count = 0;
    configuration.storage.redo_memory_bytes = size_t{4} << 20;
    configuration.controller = {};
    configuration.controller.initial_segment_count = kSegmentCount;
    configuration.volume = {};
    configuration.volume.min_relayed_node_count = 0;
    configuration.volume.relay_groups_per_site = 2;
    configuration.simulator.network = {};
    return configuration;
  }

  // `script` runs with the writer in site a, and a replica in each other site.
  void RunTest(const std::function<void()>& script) {
    scenario_.GetSimulator().RunFiber([&](Environment&) {
      engines_.emplace_back(scenario_, "engine-a", "a");
      ASSERT_TRUE(WaitUntil([&] { return engines_.front().IsPromoted(); }, 20s));
      scenario_.GetOperator().RequireRedundancy();
      for (const std::string site : {"b", "c"}) engines_.emplace_back(scenario_, "engine-" + site, site);
      for (PageEngine& engine : engines_) Spawn([&] { RunClient(engine); });
      Sleep(1s + scenario_.GetSimulator().GetRandom().DrawDuration({}, 200ms));
      max_pause_ = {};
      refusal_ = absl::OkStatus();
      script();
    });
  }

  // Commits to every segment while `engine` is the writer. It never returns from a process that has ended.
  [[noreturn]] void RunClient(PageEngine& engine) {
    RedoTransaction transaction;
    for (SegmentId segment = 0; segment < kSegmentCount; ++segment) PageEngine::AddPage({segment, 1}, "x", transaction);
    for (;; Sleep(kCommitPeriod)) {
      if (!engine.IsPromoted()) continue;
      const absl::Status status = engine.Commit(transaction, 30s);
      refusal_.Update(status);
      if (status.ok()) max_pause_ = std::max(max_pause_, GetTime() - std::exchange(commit_time_, GetTime()));
    }
  }

  void ExpectPauseBelow(Duration limit) {
    EXPECT_EQ(refusal_, absl::OkStatus());
    EXPECT_LT(std::max(max_pause_, GetTime() - commit_time_) / 1ms, limit / 1ms);
  }

  // Also from the engines, which SimulatedCluster does not know.
  void SetSiteCutOff(const std::string& site, bool is_cut_off) {
    Machines inside;
    Machines outside;
    for (Machine* machine : scenario_.GetMachines()) (machine->site == site ? inside : outside).push_back(machine);
    for (PageEngine& engine : engines_)
      (engine.GetMachine().site == site ? inside : outside).push_back(&engine.GetMachine());
    scenario_.SetLinksBlocked(inside, outside, is_cut_off);
    scenario_.SetLinksBlocked(outside, inside, is_cut_off);
    SimulatedKeyValueStore& store = scenario_.GetSimulator().GetKeyValueStore();
    for (Machine* machine : inside) is_cut_off ? store.BlockHost(*machine) : store.UnblockHost(*machine);
  }

  // Right after a renewal of the lease. The other sites read nothing during an election of 1 s.
  void CutOffWriterWithEtcdLeader() {
    const metadata::Revision lease_revision = scenario_.ReadVolume().lease_revision;
    ASSERT_TRUE(WaitUntil([&] { return scenario_.ReadVolume().lease_revision != lease_revision; }, 1s, 10us));
    SetSiteCutOff("a", true);
    SimulatedKeyValueStore& store = scenario_.GetSimulator().GetKeyValueStore();
    for (PageEngine& engine : engines_) store.BlockHost(engine.GetMachine());
    Sleep(1s);
    for (PageEngine& engine : engines_) store.UnblockHost(engine.GetMachine());
    engines_.front().GetMachine().Pause();
    Sleep(5s);
  }

  // The seed selects the node, so some seeds stall a relay.
  Machine& SelectDataNode(const std::string& site) {
    return scenario_.GetMachine(site + std::to_string(GetParam() % 4));
  }

  std::deque<PageEngine> engines_;
  Scenario scenario_{GetParam(), CreateConfiguration()};
  TimePoint commit_time_;
  Duration max_pause_{};
  // The first error of a commit.
  absl::Status refusal_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, OutagePauseTest, testing::Range<uint64_t>(0, 4));

// The node answers and advances, but logs redo more slowly than it arrives.
TEST_P(OutagePauseTest, NodeThatDelaysVdlInAnOutageIsReplaced) {
  RunTest([&] {
    Machine& slow_node = *scenario_.ListVoterNodes("b").at(GetParam() % 2);
    SetSiteCutOff("c", true);
    slow_node.GetDisk().GetOptions().access_latency = {150ms, 200ms};
    Environment& environment = scenario_.GetSimulator().GetTestMachine().GetEnvironment();
    const auto is_replaced = [&] { return std::ranges::count(scenario_.ListVoterNodes("b"), &slow_node) == 0; };
    for (const TimePoint deadline = GetTime() + 30s; GetTime() < deadline && !is_replaced(); Sleep(2 * kCommitPeriod)) {
      RedoTransaction transaction;
      for (PageIndex page = 2; page < 8; ++page) {
        std::string contents(4000, 0);
        for (char& byte : contents) byte = static_cast<char>(environment.DrawRandom());
        PageEngine::AddPage({0, page}, contents, transaction);
      }
      ASSERT_EQ(engines_.front().Commit(transaction, 5s), absl::OkStatus());
    }
    EXPECT_TRUE(is_replaced());
    // Once by each controller that is not cut off.
    EXPECT_EQ(scenario_.GetSimulator().GetProbeCount("controller.delivery_fault"), 2);
    EXPECT_EQ(scenario_.GetSimulator().GetProbeCount("controller.crash_loop"), 0);
    ExpectPauseBelow(1s);
  });
}

TEST_P(OutagePauseTest, ContinuousStallsPauseNoCommitFromBeforeAnOutageUntilAfterIt) {
  RunTest([&] {
    Machine* stalled_node = &SelectDataNode("b");
    const auto move_stall = [&](Machine& node, Duration duration) {
      std::exchange(stalled_node, &node)->Resume();
      node.Pause();
      Sleep(duration);
    };
    move_stall(*stalled_node, kStallLead);
    SetSiteCutOff("c", true);
    Sleep(kMaxStall - kStallLead);
    move_stall(SelectDataNode("a"), kMaxStall);
    move_stall(scenario_.GetMachine(fmt::format("log-a{}", GetParam() % 3)), kStallLead);
    move_stall(SelectDataNode("b"), kStallLead);
    SetSiteCutOff("c", false);
    Sleep(2 * kStallLead);
    ExpectPauseBelow(250ms);
  });
}

TEST_P(OutagePauseTest, SiteThatFailsAndReturnsNodeByNodePausesNoCommit) {
  RunTest([&] {
    SelectDataNode("b").Pause();
    Sleep(kStallLead);
    Machines nodes = scenario_.ListNodesInSite("c");
    for (Machine* node : nodes) {
      node->Kill();
      Sleep(50ms);
    }
    Sleep(1s);
    // The log nodes come first.
    std::ranges::reverse(nodes);
    for (Machine* node : nodes) {
      node->Restart();
      Sleep(800ms);
    }
    ExpectPauseBelow(250ms);
  });
}

// The controller may promote a learner before the writer has received the end of its filling.
TEST_P(OutagePauseTest, ReplacementOfStalledCopyRefusesNoWriteWhileItsStatusIsInTransit) {
  RunTest([&] {
    SetSiteCutOff("c", true);
    Sleep(kStallLead);
    Machine& stalled_node = *scenario_.ListVoterNodes("b").front();
    stalled_node.Pause();
    const auto read_membership = [&] { return scenario_.ReadVolume().memberships.front(); };
    ASSERT_TRUE(WaitUntil([&] { return read_membership().learners_size() > 0; }, 20s, 100us));
    Machine& learner_node = scenario_.GetMachine(read_membership().learners(0).node());
    const Machines peers = {scenario_.ListVoterNodes("a")[0], scenario_.ListVoterNodes("a")[1]};
    // Without a read quorum of peers, the learner reports that it is filling.
    scenario_.SetLinksBlocked({&learner_node}, peers, true);
    Sleep(400ms);
    scenario_.SetLinksBlocked({&learner_node}, {&engines_.front().GetMachine()}, true);
    scenario_.SetLinksBlocked({&learner_node}, peers, false);
    ASSERT_TRUE(WaitUntil([&] { return read_membership().learners_size() == 0; }, 1s, 1ms));
    Sleep(200ms);
    scenario_.SetLinksBlocked({&learner_node}, {&engines_.front().GetMachine()}, false);
    Sleep(1s);
    ExpectPauseBelow(250ms);
  });
}

TEST_P(OutagePauseTest, StallBesideTwoFailedCopiesRefusesWritesWhileTheirSiteIsUp) {
  RunTest([&] {
    Scenario::CutPower(scenario_.GetControllers());
    scenario_.ListVoterNodes("b").front()->Pause();
    Sleep(kStallLead);
    std::ranges::for_each(scenario_.ListVoterNodes("c"), &Machine::Kill);
    Sleep(800ms);
    EXPECT_THAT(refusal_.message(), testing::HasSubstr("fewer than four reachable copies"));
  });
}

TEST_P(OutagePauseTest, KilledWriterIsReplacedWithinHalfASecondDuringAStall) {
  RunTest([&] {
    SelectDataNode(GetParam() < 2 ? "b" : "c").Pause();
    Sleep(kStallLead);
    engines_.front().GetMachine().Kill();
    Sleep(3s);
    ExpectPauseBelow(500ms);
  });
}

TEST_P(OutagePauseTest, KilledWriterIsReplacedWithinHalfASecondDuringAStallInAnOutage) {
  RunTest([&] {
    SetSiteCutOff("c", true);
    Sleep(4s);
    SelectDataNode(GetParam() < 2 ? "a" : "b").Pause();
    Sleep(GetParam() % 2 == 0 ? 500ms : kStallLead);
    engines_.front().GetMachine().Kill();
    Sleep(3s);
    ExpectPauseBelow(500ms);
  });
}

// At 600 nodes, those connections' handshakes would occupy every node for seconds.
TEST_P(OutagePauseTest, NodesDoNotAskEachOtherForTheChunksThatASuccessorDistributes) {
  RunTest([&] {
    Machines data_nodes = scenario_.GetNodes();
    std::erase_if(data_nodes, [](const Machine* node) { return Scenario::IsLogNode(*node); });
    // No copy gets the last commits.
    scenario_.SetLinksBlocked(scenario_.GetLogNodes(), data_nodes, true);
    scenario_.SetLinksBlocked({&engines_.front().GetMachine()}, data_nodes, true);
    Sleep(3 * kCommitPeriod);
    engines_.front().GetMachine().Kill();
    // It resets the killed writer's connections, and discards what they hold.
    scenario_.GetSimulator().GetNetwork().ResetConnections(engines_.front().GetMachine());
    scenario_.GetSimulator().GetNetwork().UnblockAllLinks();
    const uint64_t round_count = scenario_.GetSimulator().GetProbeCount("storage.gossip_round");
    const uint64_t hole_count = scenario_.GetSimulator().GetProbeCount("storage.data_chunk_after_hole");
    Sleep(4s);
    EXPECT_EQ(scenario_.GetSimulator().GetProbeCount("recovery.kept_log_tail"), 1);
    EXPECT_EQ(scenario_.GetSimulator().GetProbeCount("storage.data_chunk_after_hole"), hole_count);
    EXPECT_LT(scenario_.GetSimulator().GetProbeCount("storage.gossip_round") - round_count, kSegmentCount)
        << "gossip rounds";
  });
}

TEST_P(OutagePauseTest, SuccessorCommitsBeforeItsDataStreamsAreConnected) {
  RunTest([&] {
    const Epoch opened_epoch = scenario_.ReadVolume().volume->volume_epoch().epoch() + 2;
    engines_.front().GetMachine().Kill();
    ASSERT_TRUE(
        WaitUntil([&] { return scenario_.ReadVolume().volume->volume_epoch().epoch() == opened_epoch; }, 1s, 100us));
    for (Machine* node : scenario_.GetNodes()) {
      if (!Scenario::IsLogNode(*node)) node->Pause();
    }
    Sleep(1s);
    ExpectPauseBelow(500ms);
    Sleep(1s);
    EXPECT_THAT(refusal_.message(), testing::HasSubstr("fewer than four reachable copies"));
  });
}

TEST_P(OutagePauseTest, WriterThatIsCutOffIsReplacedWithinTwoSecondsDuringAStall) {
  RunTest([&] {
    SelectDataNode(GetParam() < 2 ? "b" : "c").Pause();
    Sleep(kStallLead);
    SetSiteCutOff("a", true);
    // Its client's errors do not count.
    engines_.front().GetMachine().Pause();
    Sleep(5s);
    ExpectPauseBelow(2s);
  });
}

TEST_P(OutagePauseTest, ReplicaFollowsTheSuccessorOfASilentWriterAtOnce) {
  RunTest([&] {
    // The replicas' streams time out before the lease does, so they are connecting again at the promotion.
    scenario_.SetLinksBlocked({&engines_[0].GetMachine()}, {&engines_[1].GetMachine(), &engines_[2].GetMachine()},
                              true);
    Sleep(500ms);
    engines_.front().GetMachine().Pause();
    ASSERT_TRUE(WaitUntil([&] { return engines_[1].IsPromoted() || engines_[2].IsPromoted(); }, 5s, 1ms));
    const PageEngine& replica = engines_[engines_[1].IsPromoted() ? 2 : 1];
    const size_t record_count = replica.GetRecordCount();
    EXPECT_TRUE(WaitUntil([&] { return replica.GetRecordCount() > record_count; }, 400ms, 1ms));
  });
}

TEST_P(OutagePauseTest, EtcdElectionDoesNotDelayFailover) {
  RunTest([&] {
    CutOffWriterWithEtcdLeader();
    ExpectPauseBelow(2s);
  });
}

}  // namespace
}  // namespace hexad::simulation
