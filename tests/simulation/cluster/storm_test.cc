// Faults to which every segment reacts at once, on nodes that have a fifth of a core each.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "controller/controller.pb.h"
#include "rpc/rpc_client.h"
#include "simulation/cluster/page_engine.h"
#include "storage/peer.pb.h"

namespace hexad::simulation {
namespace {

constexpr size_t kNodesPerSite = 20;
constexpr size_t kNodesPerProcessor = 10;
// Each node has 40 copies, as one of 400 GB does.
constexpr SegmentId kSegmentCount = 20 * kNodesPerSite;
// With a handshake for each pair of nodes, commits take 170 ms or more.
constexpr Duration kMaxPause = 100ms;

class StormTest : public testing::Test {
 protected:
  // Every timeout has its default.
  StormTest() {
    configuration_.server_count = 0;
    configuration_.node_counts.fill(kNodesPerSite);
    configuration_.storage.min_wal_file_bytes = configuration_.storage.max_wal_file_bytes = size_t{256} << 10;
    configuration_.storage.max_wal_group_bytes = size_t{64} << 10;
    configuration_.controller.initial_segment_count = kSegmentCount;
    configuration_.controller.repair.max_extra_voter_change_count = kSegmentCount / 4;
  }

  void RunTest(const std::function<void()>& body) {
    cluster_.emplace(1, configuration_);
    cluster_->GetSimulator().RunFiber([&](Environment&) {
      writer_.emplace(*cluster_, "writer", "a");
      ASSERT_TRUE(WaitUntil([&] { return writer_->IsPromoted(); }, 60s));
      const Machines& nodes = cluster_->GetNodes();
      for (size_t index = 0; index < nodes.size(); ++index) {
        nodes[index]->processor =
            index % kNodesPerProcessor == 0 ? std::make_shared<SimulatedProcessor>() : nodes[index - 1]->processor;
      }
      ASSERT_EQ(CommitToSegments(0, 1), absl::OkStatus());
      body();
    });
  }

  absl::Status CommitToSegments(SegmentId first_segment, SegmentId step) {
    RedoTransaction transaction;
    for (SegmentId segment = first_segment; segment < kSegmentCount; segment += step) {
      PageEngine::AddPage({segment, 1}, "contents", transaction);
    }
    return writer_->Commit(transaction, 30s);
  }

  // Commits to a third of the segments at a time. Fails the test if one is refused, or takes kMaxPause.
  void CommitUntil(const std::function<bool()>& condition, Duration timeout) {
    const TimePoint deadline = GetTime() + timeout;
    while (!condition()) {
      ASSERT_LT(GetTime(), deadline);
      const TimePoint start_time = GetTime();
      ASSERT_EQ(CommitToSegments(commit_count_++ % 3, 3), absl::OkStatus());
      ASSERT_LT((GetTime() - start_time) / 1ms, kMaxPause / 1ms);
      SleepUntil(start_time + 100ms);
    }
  }

  size_t CountSegmentsWithVoters(int voter_count) {
    return std::ranges::count(cluster_->ReadVolume().memberships, voter_count, &pb::Membership::voters_size);
  }
  void CommitUntilVoterCount(int voter_count, Duration timeout) {
    CommitUntil([&] { return CountSegmentsWithVoters(voter_count) == kSegmentCount; }, timeout);
  }

  // Returns once every segment has ten voters.
  size_t MeasureMaxChangingCount() {
    std::set<SegmentId> changing_segments;
    size_t max_count = 0;
    size_t finished_count = 0;
    for (metadata::Revision revision = 0; finished_count < kSegmentCount; Sleep(1ms)) {
      const metadata::VolumeView view = cluster_->GetStore().ReadVolume(revision, kNoDeadline).value();
      revision = view.revision;
      for (const pb::Membership& membership : view.memberships) {
        if (membership.learners_size() + membership.next_voters_size() > 0) {
          changing_segments.insert(membership.segment());
        } else {
          finished_count += changing_segments.erase(membership.segment());
        }
      }
      max_count = std::max(max_count, changing_segments.size());
    }
    return max_count;
  }

  void SetSiteIsolated(bool is_isolated) { cluster_->SetIsolated(cluster_->ListMachinesInSite("c"), is_isolated); }

  pb::ClusterStatus FetchClusterStatus() {
    RpcClient client(cluster_->GetSimulator().GetTestMachine().GetEnvironment().GetNetwork(), *EventLoop::GetCurrent(),
                     SimulatedCluster::GetAddress(*cluster_->GetControllers().front()));
    return client.Call<pb::ClusterStatus>(pb::ClusterStatusRequest(), GetTime() + 5s).value();
  }

  ClusterConfiguration configuration_;
  std::optional<SimulatedCluster> cluster_;
  std::optional<PageEngine> writer_;
  size_t commit_count_ = 0;
};

TEST_F(StormTest, HealthyNodesRarelyConnectToEachOther) {
  RunTest([&] {
    Sleep(2s);
    size_t connection_count = 0;
    cluster_->GetSimulator().GetNetwork().SetConnectObserver([&](const Host& source, const std::string&,
                                                                 bool is_start) {
      connection_count += is_start && std::ranges::count(cluster_->GetNodes(), source.name, &Machine::name) > 0 ? 1 : 0;
    });
    CommitUntil([end_time = GetTime() + 10s] { return GetTime() > end_time; }, 15s);
    cluster_->GetSimulator().GetNetwork().SetConnectObserver(nullptr);
    EXPECT_LE(connection_count, 2 * cluster_->GetNodes().size());
  });
}

TEST_F(StormTest, ControllerTellsNodeOfEveryTailThatItHasMissed) {
  RunTest([&] {
    Sleep(2s);
    cluster_->SetLinksBlocked({&writer_->GetMachine()}, {&cluster_->GetMachine("b3")}, true);
    ASSERT_EQ(CommitToSegments(0, 1), absl::OkStatus());
    ASSERT_TRUE(WaitUntil([&] { return FetchClusterStatus().lagging_copy_count() > 0; }, 5s));
    EXPECT_TRUE(WaitUntil([&] { return FetchClusterStatus().lagging_copy_count() == 0; }, 3s));
  });
}

TEST_F(StormTest, LogOnlyVotersJoinInGroupsWithoutPausingCommits) {
  RunTest([&] {
    SetSiteIsolated(true);
    size_t max_changing_count = 0;
    Event finished;
    Spawn([&] {
      max_changing_count = MeasureMaxChangingCount();
      finished.Notify();
    });
    CommitUntilVoterCount(10, 20s);
    finished.Wait();
    EXPECT_EQ(max_changing_count, configuration_.controller.repair.max_extra_voter_change_count);

    // The new voters are complete soon afterwards, so a stalled node blocks nothing.
    CommitUntil([end_time = GetTime() + 2s] { return GetTime() > end_time; }, 5s);
    cluster_->GetMachine("b3").Pause();
    CommitUntil([end_time = GetTime() + 4s] { return GetTime() > end_time; }, 10s);
  });
}

TEST_F(StormTest, SuccessorOfControllerResumesJoinsWithoutPausingCommits) {
  RunTest([&] {
    SetSiteIsolated(true);
    CommitUntil([&] { return CountSegmentsWithVoters(10) > 0; }, 15s);
    const std::string active_name = FetchClusterStatus().active_controller();
    ASSERT_LT(CountSegmentsWithVoters(10), kSegmentCount);
    cluster_->GetMachine(active_name).CutPower();
    CommitUntilVoterCount(10, 20s);
  });
}

TEST_F(StormTest, LogOnlyVotersJoinWhileOneNodeAfterAnotherBlocksCommits) {
  RunTest([&] {
    SetSiteIsolated(true);
    bool is_committing = true;
    Event finished;
    Spawn([&] {
      while (is_committing) {
        CommitToSegments(0, 1).IgnoreError();
        Sleep(100ms);
      }
      finished.Notify();
    });
    // Each stall is too short for a repair.
    for (size_t index = 0; index < 2 * kNodesPerSite && CountSegmentsWithVoters(10) < kSegmentCount; ++index) {
      Machine& node = *cluster_->GetNodes()[index];
      node.Pause();
      Sleep(700ms);
      node.Resume();
    }
    EXPECT_EQ(CountSegmentsWithVoters(10), kSegmentCount);
    is_committing = false;
    finished.Wait();
  });
}

TEST_F(StormTest, SiteReturnsAndLogOnlyVotersLeaveWithoutPausingCommits) {
  RunTest([&] {
    SetSiteIsolated(true);
    CommitUntilVoterCount(10, 20s);
    SetSiteIsolated(false);
    CommitUntilVoterCount(6, 30s);
    EXPECT_EQ(FetchClusterStatus().lagging_copy_count(), 0);
  });
}

class SiteReturnStormTest : public StormTest {
 protected:
  SiteReturnStormTest() { configuration_.log_nodes_per_site = 3; }

  void SetSiteCutOff(bool is_cut_off) {
    SetSiteIsolated(is_cut_off);
    cluster_->SetLinksBlocked({&writer_->GetMachine()}, cluster_->ListMachinesInSite("c"), is_cut_off);
  }

  // VDL, as `node_name` has heard it.
  Lsn FetchNodeDurableLsn(const std::string& node_name) {
    RpcClient client(cluster_->GetSimulator().GetTestMachine().GetEnvironment().GetNetwork(), *EventLoop::GetCurrent(),
                     SimulatedCluster::GetAddress(cluster_->GetMachine(node_name)));
    const auto reply = client.Call<pb::CompareCopiesReply>(pb::CompareCopiesRequest(), GetTime() + 5s);
    return Lsn::FromValue(reply.value().progress().durable_lsn());
  }

  void CommitDuringOutage() {
    Sleep(2s);
    SetSiteCutOff(true);
    CommitUntil([end_time = GetTime() + 4s] { return GetTime() > end_time; }, 10s);
  }

  // Moves the data nodes to one processor, and returns their names.
  std::set<std::string> ShareProcessor(Duration handshake_time) {
    const auto processor = std::make_shared<SimulatedProcessor>();
    processor->handshake_time = handshake_time;
    processor->loop_run_time = 2us;
    std::set<std::string> node_names;
    for (Machine* node : cluster_->GetNodes()) {
      if (std::ranges::count(cluster_->GetLogNodes(), node) > 0) continue;
      node->processor = processor;
      node_names.insert(node->name);
    }
    return node_names;
  }
};

// The parameter is the CPU time of each side of a handshake, in microseconds.
class SiteReturnHandshakeTest : public SiteReturnStormTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(HandshakeTimes, SiteReturnHandshakeTest, testing::Values(1000, 4000));

TEST_P(SiteReturnHandshakeTest, PeerHandshakesLeaveMostOfSharedProcessorToCommits) {
  RunTest([&] {
    CommitDuringOutage();
    const std::set<std::string> node_names = ShareProcessor(GetParam() * 1us);
    std::map<int64_t, size_t> connection_counts_by_second;
    size_t connection_count = 0;
    cluster_->GetSimulator().GetNetwork().SetConnectObserver(
        [&](const Host& source, const std::string& address, bool is_start) {
          if (!is_start || !node_names.contains(source.name)) return;
          if (!node_names.contains(address.substr(0, address.find(':')))) return;
          ++connection_counts_by_second[cluster_->GetSimulator().GetTime() / 1s];
          ++connection_count;
        });
    SetSiteCutOff(false);
    CommitUntil([&] { return FetchClusterStatus().lagging_copy_count() > 0; }, 5s);
    CommitUntil([&] { return FetchClusterStatus().lagging_copy_count() == 0; }, 30s);
    cluster_->GetSimulator().GetNetwork().SetConnectObserver(nullptr);

    for (const auto& [second, count] : connection_counts_by_second) {
      EXPECT_LT(2 * GetParam() * 1us * count / 1ms, 500) << "in second " << second;
    }
    // Each returning node needs at most one source for each copy, and a source serves several.
    EXPECT_LT(connection_count, kNodesPerSite * 30);
  });
}

TEST_F(SiteReturnStormTest, SegmentsWithoutWriteQuorumCatchUpFirst) {
  RunTest([&] {
    CommitDuringOutage();
    ShareProcessor(4ms);
    SetSiteCutOff(false);
    CommitUntil([&] { return FetchClusterStatus().lagging_copy_count() > 0; }, 5s);
    cluster_->GetMachine("b3").Pause();
    CommitUntil([end_time = GetTime() + 1s] { return GetTime() > end_time; }, 5s);
    Lsn commit_lsn;
    writer_->UseVolume([&](volume::Volume& volume) { commit_lsn = volume.GetDurableLsn(); });
    CommitUntil([&] { return FetchNodeDurableLsn("a1") >= commit_lsn; }, 6s);
    // Of the site's 800.
    EXPECT_GT(FetchClusterStatus().lagging_copy_count(), 300);
  });
}

// The writer has discarded what the node missed before the outage, and VDL waits until its peers have supplied that.
TEST_F(SiteReturnStormTest, NodeThatWasAwayBeforeAnOutageReleasesDurablePointSoon) {
  RunTest([&] {
    Sleep(2s);
    ShareProcessor(4ms);
    cluster_->GetMachine("b3").Kill();
    CommitUntil([end_time = GetTime() + 4s] { return GetTime() > end_time; }, 10s);
    cluster_->GetMachine("b3").Restart();
    Sleep(500ms);
    SetSiteCutOff(true);
    const TimePoint cut_time = GetTime();
    CommitUntil([&] { return GetTime() > cut_time + 300ms; }, 10s);
    Lsn commit_lsn;
    writer_->UseVolume([&](volume::Volume& volume) { commit_lsn = volume.GetDurableLsn(); });
    CommitUntil([&] { return FetchNodeDurableLsn("a1") >= commit_lsn; }, 25s);
    EXPECT_LT((GetTime() - cut_time) / 1ms, 5000);
  });
}

TEST_F(StormTest, CommitsResumeSoonAfterPowerLossEverywhere) {
  RunTest([&] {
    Machines machines = cluster_->GetMachines();
    machines.push_back(&writer_->GetMachine());
    std::ranges::for_each(machines, &Machine::CutPower);
    std::ranges::for_each(machines, &Machine::Restart);
    Sleep(100ms);
    EXPECT_TRUE(WaitUntil([&] { return writer_->IsPromoted() && CommitToSegments(0, 1).ok(); }, 10s));
  });
}

}  // namespace
}  // namespace hexad::simulation
