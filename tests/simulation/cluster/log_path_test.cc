// Commits, reads and replicas in an epoch that uses the log segment. Every data segment is on a0, a1, b0, b1, c0 and
// c1.
#include <gmock/gmock.h>

#include <deque>

#include "protocol/cuts.h"
#include "protocol/log_segment.h"
#include "simulation/cluster/page_engine.h"
#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

using testing::HasSubstr;

constexpr PageId kCounterPage{1, 1};

ClusterConfiguration CreateConfiguration(size_t server_count) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.node_counts.fill(2);
  configuration.log_nodes_per_site = 3;
  configuration.server_count = server_count;
  configuration.volume.extended_silence_timeout = 30s;
  configuration.volume.max_undistributed_age = 16s;
  configuration.volume.max_undistributed_bytes = size_t{1} << 30;
  return configuration;
}

Machines ListDataNodes(Scenario& scenario, std::string_view sites = "abc") {
  Machines nodes = scenario.GetNodes();
  std::erase_if(nodes, [&](const Machine* node) {
    return Scenario::IsLogNode(*node) || sites.find(node->site) == std::string_view::npos;
  });
  return nodes;
}

// The site that the writer is not in, and that the tests take down.
std::string SelectOtherSite(Scenario& scenario) { return scenario.WaitForWriter().site == "c" ? "b" : "c"; }

TEST(LogPathOutageTest, StalledNodesPauseNoCommitFromTheStartOfASiteOutage) {
  for (const char* stalled_name : {"a0", "log-a0", "log-a1", "log-a2"}) {
    const auto script = [&](Scenario& scenario) {
      Sleep(2 * scenario.GetConfiguration().volume.spare_duration);
      Scenario::CutPower(scenario.ListMachinesInSite(SelectOtherSite(scenario)));
      scenario.GetMachine(stalled_name).Pause();
      scenario.ExpectUninterruptedCommits(2s, 100ms);
      scenario.GetMachine(stalled_name).Resume();
    };
    RunScenario(CreateConfiguration(1), script, 1);
  }
}

// No site is down, but only four copies of each segment advance, so each stall holds VDL back.
TEST(LogPathOutageTest, StalledNodePausesNoCommitWhileASiteCatchesUp) {
  const auto script = [](Scenario& scenario) {
    // Until VDL has passed the missed chunks, the writer would resend them.
    std::ranges::for_each(scenario.ListNodesInSite("c"), &Machine::Kill);
    scenario.RunLoad(500ms);
    scenario.StartLaggingSite();
    ASSERT_GT(scenario.GetSimulator().GetProbeCount("storage.data_chunk_after_hole"), 0);
    scenario.GetMachine("a0").Pause();
    scenario.ExpectUninterruptedCommits(2s, 100ms);
    scenario.GetMachine("a0").Resume();
  };
  RunScenario(CreateConfiguration(1), script, 1);
}

TEST(LogPathOutageTest, FailoverDoesNotWaitForAStalledDataNode) {
  const auto script = [](Scenario& scenario) {
    Machine& writer = scenario.WaitForWriter();
    Machine& stalled_node = *ListDataNodes(scenario, SelectOtherSite(scenario)).front();
    stalled_node.Pause();
    scenario.RunLoad(200ms);
    const TimePoint failure_time = GetTime();
    Scenario::CutPower(scenario.ListMachinesInSite(writer.site));
    scenario.WaitForWriter(&writer);
    EXPECT_LT(GetTime() - failure_time, 3s);
    stalled_node.Resume();
  };
  RunScenario(CreateConfiguration(3), script, 2);
}

// The test's own engines commit a counter: each record changes the page that the previous one left.
class LogPathTest : public testing::TestWithParam<uint64_t> {
 protected:
  // `script` starts once a writer in site a has distributed value 1 and stopped feeding the spares, without
  // controllers.
  void RunTest(const std::function<void()>& script) {
    scenario_.emplace(GetParam(), configuration_);
    scenario_->GetSimulator().RunFiber([&](Environment&) {
      writer_ = &engines_.emplace_back(*scenario_, "writer", "a");
      ASSERT_TRUE(WaitUntil([&] { return writer_->IsPromoted(); }, 20s));
      scenario_->GetOperator().RequireRedundancy();
      ASSERT_TRUE(UsesLogSegment(scenario_->ReadVolume().volume->volume_epoch()));
      Scenario::CutPower(scenario_->GetControllers());
      ASSERT_EQ(IncrementCounter(), absl::OkStatus());
      Sleep(2 * configuration_.volume.spare_duration);
      script();
    });
  }

  PageEngine& AttachReplica(const std::string& name, const std::string& site) {
    PageEngine& replica = engines_.emplace_back(*scenario_, name, site);
    EXPECT_TRUE(WaitUntil([&] { return replica.IsAttached(); }, 5s, 1ms));
    return replica;
  }

  absl::Status IncrementCounter(Duration timeout = 100ms) {
    std::string operations;
    if (counter_ == 0) AppendInitialize(operations);
    AppendWriteBytes(operations, kPagePayloadBytes - 1, std::string(1, static_cast<char>(counter_ + 1)));
    RedoTransaction transaction;
    transaction.AddRecord(kCounterPage, counter_, operations);
    absl::Status status = writer_->Commit(transaction, timeout);
    if (status.ok()) ++counter_;
    return status;
  }

  // Through both kinds of read, once `engine` has the last commit.
  void ExpectCurrentCounter(PageEngine& engine) {
    const auto page = std::make_unique<Page>();
    const Lsn commit_lsn = engine.GetOldestSnapshot();
    engine.UseVolume([&](volume::Volume& volume) {
      EXPECT_EQ(volume.ReadPage(kCounterPage, commit_lsn, *page, GetTime() + 300ms), absl::OkStatus());
      EXPECT_EQ(page->version, counter_);
      *page = Page();
      Event finished;
      volume.StartRead(kCounterPage, std::nullopt, commit_lsn, *page, [&](bool) { finished.Notify(); });
      finished.Wait();
      EXPECT_EQ(page->version, counter_);
    });
  }

  void WaitForReplica(PageEngine& replica) {
    const Lsn commit_lsn = writer_->GetOldestSnapshot();
    EXPECT_TRUE(WaitUntil([&] { return replica.GetOldestSnapshot() >= commit_lsn; }, 20ms, 1ms));
  }

  // Pauses every successor for over twice `writer_timeout`, as the work on a large inherited log does.
  void ExpectSlowSuccessorToKeepItsRole(bool pauses_after_opening) {
    constexpr Duration kPauseDuration = 4s;
    constexpr int kMaxClaimCount = 3;
    configuration_.volume.writer_timeout = volume::VolumeOptions().writer_timeout;
    configuration_.volume.max_undistributed_age = 60s;
    configuration_.volume.extended_silence_timeout = 60s;
    RunTest([&] {
      for (const char* name : {"replica-0", "replica-1", "replica-2"}) AttachReplica(name, "b");
      Scenario::CutPower(scenario_->ListNodesInSite("c"));
      scenario_->GetMachine("a0").Pause();
      ASSERT_EQ(IncrementCounter(1s), absl::OkStatus());
      pb::VolumeRecord record = *scenario_->ReadVolume().volume;
      writer_->GetMachine().CutPower();
      const auto read_next_claim = [&] {
        const pb::VolumeRecord latest = *scenario_->ReadVolume().volume;
        const bool is_open = GetOpenedLsn(latest.volume_epoch()).GetEpoch() == latest.volume_epoch().epoch();
        if (latest.writer_token() == record.writer_token() || (pauses_after_opening && !is_open)) return false;
        record = latest;
        return true;
      };
      for (int claim_count = 1; WaitUntil(read_next_claim, 2 * kPauseDuration, 1ms); ++claim_count) {
        ASSERT_LE(claim_count, kMaxClaimCount);
        writer_ =
            &*std::ranges::find(engines_, record.writer(), [](PageEngine& engine) { return engine.GetMachine().name; });
        writer_->GetMachine().Pause();
        Spawn([&machine = writer_->GetMachine(), kPauseDuration] {
          Sleep(kPauseDuration);
          machine.Resume();
        });
      }
      ASSERT_TRUE(writer_->IsPromoted());
      EXPECT_EQ(IncrementCounter(1s), absl::OkStatus());
      ExpectCurrentCounter(*writer_);

      // After a commit, the timeout is `writer_timeout` again.
      Sleep(1s);
      writer_->GetMachine().CutPower();
      EXPECT_TRUE(WaitUntil(read_next_claim, 2 * configuration_.volume.writer_timeout - 100ms));
    });
  }

  // The log nodes send chunks too, as distributors.
  void SetDistributionBlocked(PageEngine& writer, bool is_blocked, std::string_view sites = "abc") {
    Machines senders = scenario_->GetLogNodes();
    senders.push_back(&writer.GetMachine());
    scenario_->SetLinksBlocked(senders, ListDataNodes(*scenario_, sites), is_blocked);
  }

  pb::ServerStatus FetchWriterStatus() {
    return scenario_->GetOperator().FetchServerStatus(writer_->GetMachine()).value();
  }
  uint64_t GetProbeCount(const char* name) { return scenario_->GetSimulator().GetProbeCount(name); }

  ClusterConfiguration configuration_ = CreateConfiguration(0);
  std::deque<PageEngine> engines_;
  std::optional<Scenario> scenario_;
  PageEngine* writer_ = nullptr;
  uint16_t counter_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, LogPathTest, testing::Range<uint64_t>(1, 3));

TEST_P(LogPathTest, NeitherCommitsNorReadsNorReplicasWaitForAMark) {
  configuration_.volume.mark_interval = 400ms;
  RunTest([&] {
    PageEngine& replica = AttachReplica("replica", "b");
    for (int index = 0; index < 5; ++index) ASSERT_EQ(IncrementCounter(20ms), absl::OkStatus());
    WaitForReplica(replica);
    ExpectCurrentCounter(*writer_);
    ExpectCurrentCounter(replica);
    // A new replica gets the log above the readable LSN.
    ExpectCurrentCounter(AttachReplica("late-replica", "c"));
    const pb::ServerStatus status = FetchWriterStatus();
    EXPECT_LT(status.distributed_lsn(), status.durable_lsn());

    // An empty commit carries the mark, after which no read needs the index.
    Sleep(1s);
    EXPECT_EQ(FetchWriterStatus().distributed_lsn(), status.durable_lsn() + 1);
    const uint64_t applied_count = GetProbeCount("volume.applied_tail_record");
    for (PageEngine& engine : engines_) ExpectCurrentCounter(engine);
    EXPECT_EQ(GetProbeCount("volume.applied_tail_record"), applied_count);
  });
}

TEST_P(LogPathTest, SparesGetTheLogOnlyAfterAPause) {
  configuration_.volume.mark_interval = 400ms;
  RunTest([&] {
    // The second commit has no mark, so only the nodes that are fed have it.
    const auto list_fed_nodes = [&] {
      for (int index = 0; index < 2; ++index) EXPECT_EQ(IncrementCounter(), absl::OkStatus());
      const Lsn commit_lsn = writer_->GetOldestSnapshot();
      Sleep(20ms);
      Machines nodes = scenario_->GetLogNodes();
      std::erase_if(nodes, [&](const Machine* node) {
        return node->IsPaused() ||
               scenario_->GetOperator().FetchNodeStatus(*node)->copies(0).scl() < commit_lsn.GetValue();
      });
      return nodes;
    };
    const Machines primaries = list_fed_nodes();
    ASSERT_EQ(primaries.size(), 6);
    for (const size_t index : {0, 2, 4}) primaries[index]->Pause();
    Sleep(1ms);
    EXPECT_EQ(list_fed_nodes().size(), 6);
    for (const size_t index : {0, 2, 4}) primaries[index]->Resume();
    Sleep(3 * configuration_.volume.spare_duration);
    EXPECT_EQ(list_fed_nodes().size(), 6);
  });
}

TEST_P(LogPathTest, ReplicaBelowTheEndOfTheKeptLogDropsItsCache) {
  RunTest([&] {
    PageEngine& replica = AttachReplica("replica", "b");
    const size_t gap_count = replica.GetGapCount();
    const Machines isolated = {&replica.GetMachine()};
    scenario_->SetIsolated(isolated, true);
    SetDistributionBlocked(*writer_, true);
    ASSERT_EQ(IncrementCounter(), absl::OkStatus());
    writer_->GetMachine().CutPower();
    SetDistributionBlocked(*writer_, false);
    // The new process has no backlog, and cannot distribute the commit. So every chain end is below the replica.
    writer_->SetPromotionHook([&] { scenario_->SetIsolated(isolated, false); });
    writer_->GetMachine().Restart();
    const int cut_count = scenario_->ReadVolume().volume->volume_epoch().cuts_size();
    ASSERT_TRUE(
        WaitUntil([&] { return scenario_->ReadVolume().volume->volume_epoch().cuts_size() > cut_count; }, 10s, 10us));
    SetDistributionBlocked(*writer_, true);
    EXPECT_TRUE(WaitUntil([&] { return replica.GetGapCount() > gap_count; }, 5s));
    // The replica's connection attempts from the time of its isolation expire.
    Sleep(configuration_.volume.silence_timeout);
    ExpectCurrentCounter(replica);
  });
}

// The successor's backlog has log batches, then data chunks, and then the kept log. The replica gets them as one range,
// so its tail index has the page's initialization, and lacks the later record.
TEST_P(LogPathTest, ReadIncludesRecordsThatArrivedAsDataChunks) {
  RunTest([&] {
    const auto commit_new_page = [&](PageId page_id) {
      RedoTransaction transaction;
      PageEngine::AddPage(page_id, "contents", transaction);
      ASSERT_EQ(writer_->Commit(transaction, 100ms), absl::OkStatus());
    };
    PageEngine& successor = AttachReplica("successor", "a");
    PageEngine& replica = AttachReplica("replica", "b");
    const size_t gap_count = replica.GetGapCount();
    // The replica gets no redo, and cannot claim the volume.
    scenario_->SetLinksBlocked({&writer_->GetMachine(), &successor.GetMachine()}, {&replica.GetMachine()}, true);
    scenario_->GetSimulator().GetKeyValueStore().BlockHost(replica.GetMachine());
    commit_new_page(kCounterPage);
    counter_ = 1;
    WaitForReplica(successor);
    scenario_->SetLinksBlocked({&writer_->GetMachine()}, {&successor.GetMachine()}, true);
    ASSERT_EQ(IncrementCounter(), absl::OkStatus());
    Sleep(2 * configuration_.volume.heartbeat_period + 2 * configuration_.volume.mark_interval);
    SetDistributionBlocked(*writer_, true);
    commit_new_page({0, 1});
    writer_->GetMachine().CutPower();

    // The kept log stays above the successor's readable LSN.
    const int cut_count = scenario_->ReadVolume().volume->volume_epoch().cuts_size();
    ASSERT_TRUE(
        WaitUntil([&] { return scenario_->ReadVolume().volume->volume_epoch().cuts_size() > cut_count; }, 10s, 10us));
    SetDistributionBlocked(successor, true);
    scenario_->SetLinksBlocked({&successor.GetMachine()}, {&replica.GetMachine()}, false);
    scenario_->GetSimulator().GetKeyValueStore().UnblockHost(replica.GetMachine());
    ASSERT_TRUE(WaitUntil([&] { return successor.IsPromoted(); }, 5s));
    ASSERT_TRUE(WaitUntil([&] { return replica.GetOldestSnapshot() >= successor.GetOldestSnapshot(); }, 5s));
    ASSERT_EQ(replica.GetGapCount(), gap_count);
    ExpectCurrentCounter(replica);
  });
}

// The last acknowledgement of an inherited batch precedes the fence, and arrives after a successor has committed.
TEST_P(LogPathTest, InheritedBatchConfirmsNoLeadership) {
  RunTest([&] {
    SetDistributionBlocked(*writer_, true);
    ASSERT_EQ(IncrementCounter(), absl::OkStatus());
    PageEngine& deposed = *writer_;
    const Machines deposed_machine = {&deposed.GetMachine()};
    deposed.GetMachine().CutPower();
    SetDistributionBlocked(deposed, false, "ab");
    Machine& late_node = scenario_->GetMachine("b1");
    late_node.GetDisk().GetOptions().sync_latency = {20ms, 20ms};
    const Epoch opened_epoch = scenario_->ReadVolume().volume->volume_epoch().epoch() + 2;
    deposed.GetOptions().silence_timeout = 1min;
    deposed.ForbidRestart();
    deposed.GetMachine().Restart();
    // The node has opened the append stream, and is syncing the inherited chunk.
    ASSERT_TRUE(WaitUntil([&] { return scenario_->GetOperator().FetchNodeStatus(late_node)->epoch() == opened_epoch; },
                          10s, 1ms));
    Sleep(5ms);
    scenario_->SetLinksBlocked({&late_node}, deposed_machine, true);
    ASSERT_TRUE(WaitUntil([&] { return deposed.IsPromoted(); }, 100ms, 1ms));
    Sleep(100ms);
    const uint64_t cut = scenario_->ReadVolume().volume->volume_epoch().cuts().rbegin()->last_lsn();
    ASSERT_LT(FetchWriterStatus().distributed_lsn(), cut);

    // No fence reaches that node, which would report the new epoch right after its acknowledgement.
    scenario_->SetLinksBlocked(scenario_->GetNodes(), deposed_machine, true);
    scenario_->GetSimulator().GetKeyValueStore().BlockHost(deposed.GetMachine());
    scenario_->SetIsolated({&late_node}, true);
    writer_ = &engines_.emplace_back(*scenario_, "successor", "b");
    scenario_->SetLinksBlocked({&writer_->GetMachine()}, {&late_node}, true);
    ASSERT_TRUE(WaitUntil([&] { return writer_->IsPromoted(); }, 10s));
    ASSERT_EQ(IncrementCounter(), absl::OkStatus());

    Spawn([&] {
      Sleep(10ms);
      for (int count = 0; count < 2; ++count) scenario_->SetLinksBlocked({&late_node}, deposed_machine, false);
    });
    deposed.UseVolume([&](volume::Volume& volume) {
      EXPECT_EQ(volume.ConfirmLeadership(GetTime() + 500ms).code(), absl::StatusCode::kDeadlineExceeded)
          << "stale read";
    });
    EXPECT_GE(scenario_->GetOperator().FetchServerStatus(deposed.GetMachine())->distributed_lsn(), cut);
  });
}

TEST_P(LogPathTest, CutOfAnUnfinishedTransactionSplitsNoChunk) {
  configuration_.volume.mark_interval = 400ms;
  RunTest([&] {
    // The second commit has no mark.
    for (int index = 0; index < 2; ++index) ASSERT_EQ(IncrementCounter(), absl::OkStatus());
    const Lsn commit_lsn = writer_->GetOldestSnapshot();
    RedoTransaction transaction;
    for (int index = 0; index < 2000; ++index)
      PageEngine::AddPage({kCounterPage.segment, 2}, std::string(4000, 'x'), transaction);
    ASSERT_EQ(writer_->Commit(transaction, 20ms).code(), absl::StatusCode::kDeadlineExceeded);
    writer_->GetMachine().Restart();
    Sleep(10ms);
    ASSERT_TRUE(WaitUntil([&] { return writer_->IsPromoted(); }, 10s));
    const Lsn cut = Lsn::FromValue(scenario_->ReadVolume().volume->volume_epoch().cuts().rbegin()->last_lsn());
    EXPECT_LE(cut, commit_lsn + 1) << "torn transaction";
    ASSERT_EQ(IncrementCounter(), absl::OkStatus());
    EXPECT_TRUE(WaitUntil(
        [&] { return FetchWriterStatus().distributed_lsn() >= writer_->GetOldestSnapshot().GetValue(); }, 2s));
    ExpectCurrentCounter(*writer_);
  });
}

// Only site a has the chunk, so it is not readable and stays in the index.
TEST_P(LogPathTest, ReadSkipsIndexedRecordsThatTheCopyHas) {
  RunTest([&] {
    SetDistributionBlocked(*writer_, true, "bc");
    scenario_->SetLinksBlocked(ListDataNodes(*scenario_, "a"), ListDataNodes(*scenario_, "bc"), true);
    ASSERT_EQ(IncrementCounter(), absl::OkStatus());
    Sleep(100ms);
    ExpectCurrentCounter(*writer_);
  });
}

TEST_P(LogPathTest, ReadableChunkSurvivesTheWritersSite) {
  RunTest([&] {
    PageEngine& replica = AttachReplica("replica", "b");
    SetDistributionBlocked(*writer_, true, "bc");
    scenario_->SetLinksBlocked(ListDataNodes(*scenario_, "a"), ListDataNodes(*scenario_, "bc"), true);
    ASSERT_EQ(IncrementCounter(), absl::OkStatus());
    // Site a has the chunk, and a heartbeat has reached the replica. No node has timed out yet.
    Sleep(configuration_.volume.heartbeat_period + 50ms);
    Scenario::CutPower(ListDataNodes(*scenario_, "a"));
    writer_->GetMachine().CutPower();
    ExpectCurrentCounter(replica);
  });
}

TEST_P(LogPathTest, WriterIsBlockedOnceBackpressureMakesNoProgress) {
  configuration_.volume.max_undistributed_age = 3s;
  RunTest([&] {
    Scenario::CutPower(scenario_->ListNodesInSite("c"));
    scenario_->GetMachine("a0").Pause();
    const TimePoint start_time = GetTime();
    while (IncrementCounter().ok()) Sleep(100ms);
    EXPECT_GT(GetTime() - start_time, configuration_.volume.max_undistributed_age);
    EXPECT_EQ(FetchWriterStatus().write_refusal(), "");
    EXPECT_TRUE(WaitUntil([&] { return !FetchWriterStatus().write_refusal().empty(); },
                          5 * configuration_.volume.silence_timeout));
    EXPECT_EQ(IncrementCounter().code(), absl::StatusCode::kUnavailable);
    scenario_->GetMachine("a0").Resume();
    EXPECT_TRUE(WaitUntil([&] { return IncrementCounter(1s).ok(); }, 5s));
    ExpectCurrentCounter(*writer_);
  });
}

TEST_P(LogPathTest, StalledDistributionCausesNoSwitchover) {
  configuration_.volume.max_undistributed_bytes = 1000;
  RunTest([&] {
    AttachReplica("replica", "b");
    const Epoch epoch = scenario_->ReadVolume().volume->volume_epoch().epoch();
    Scenario::CutPower(scenario_->ListNodesInSite("c"));
    scenario_->GetMachine("a0").Pause();
    absl::Status status;
    ASSERT_TRUE(WaitUntil([&] { return !(status = IncrementCounter()).ok(); }, 5s, 10ms));
    EXPECT_EQ(status.code(), absl::StatusCode::kDeadlineExceeded);
    Sleep(4 * configuration_.volume.silence_timeout + 5 * configuration_.volume.lease_wait);
    ASSERT_EQ(scenario_->ReadVolume().volume->volume_epoch().epoch(), epoch);
    status = IncrementCounter();
    EXPECT_EQ(status.code(), absl::StatusCode::kUnavailable);
    EXPECT_THAT(status.message(), HasSubstr("the undistributed redo is at its limit"));
    scenario_->GetMachine("a0").Resume();
    EXPECT_TRUE(WaitUntil([&] { return IncrementCounter(1s).ok(); }, 5s));
    ExpectCurrentCounter(*writer_);
  });
}

TEST_P(LogPathTest, SuccessorsThatPauseInRecoveryStopDeposingEachOther) {
  ExpectSlowSuccessorToKeepItsRole(/*pauses_after_opening=*/false);
}

TEST_P(LogPathTest, SuccessorsThatPauseAfterOpeningStopDeposingEachOther) {
  ExpectSlowSuccessorToKeepItsRole(/*pauses_after_opening=*/true);
}

TEST_P(LogPathTest, RefusedConnectionRefusesWritesAtOnceInAnOutage) {
  RunTest([&] {
    std::ranges::for_each(scenario_->ListNodesInSite("c"), &Machine::Kill);
    Sleep(50ms);
    EXPECT_EQ(IncrementCounter(), absl::OkStatus());
    scenario_->GetMachine("a0").Kill();
    Sleep(50ms);
    EXPECT_THAT(IncrementCounter().message(), HasSubstr("fewer than four reachable copies"));
  });
}

TEST_P(LogPathTest, StalledCopiesRefuseWritesWhileNoSiteIsDown) {
  RunTest([&] {
    std::ranges::for_each(scenario_->GetMachines({"a0", "b0", "c0"}), &Machine::Pause);
    Sleep(2 * configuration_.volume.silence_timeout);
    EXPECT_THAT(IncrementCounter().message(), HasSubstr("fewer than four reachable copies"));
  });
}

TEST_P(LogPathTest, LogSegmentNeedsFourVotes) {
  RunTest([&] {
    std::ranges::for_each(scenario_->GetMachines({"log-c0", "log-c1", "log-c2", "log-b0"}), &Machine::Kill);
    Sleep(50ms);
    EXPECT_EQ(IncrementCounter(), absl::OkStatus());
    // Site a's three copies count as two.
    scenario_->GetMachine("log-b1").Kill();
    Sleep(50ms);
    EXPECT_THAT(IncrementCounter().message(), HasSubstr("the log segment has fewer than four reachable votes"));
  });
}

TEST_P(LogPathTest, SwitchoverWaitsForLateDistributionToEndTheUseOfLogNodes) {
  RunTest([&] {
    PageEngine& replica = AttachReplica("replica", "b");
    for (const Machine* node : scenario_->GetLogNodes()) {
      ASSERT_EQ(scenario_->GetStore().SetNodeDraining(node->name, true, kNoDeadline), absl::OkStatus());
    }
    for (Machine* node : ListDataNodes(*scenario_)) node->GetDisk().Stall(1200ms);
    scenario_->GetOperator().RequestSwitchover(replica.GetMachine());
    while (IncrementCounter().ok()) Sleep(10ms);
    ASSERT_TRUE(WaitUntil([&] { return replica.IsPromoted(); }, 5s));
    EXPECT_FALSE(UsesLogSegment(scenario_->ReadVolume().volume->volume_epoch()));
    ExpectCurrentCounter(replica);
  });
}

TEST_P(LogPathTest, SwitchoverEndsTheUseOfDrainingLogNodes) {
  RunTest([&] {
    PageEngine& replica = AttachReplica("replica", "b");
    for (const Machine* node : scenario_->GetLogNodes()) {
      ASSERT_EQ(scenario_->GetStore().SetNodeDraining(node->name, true, kNoDeadline), absl::OkStatus());
    }
    scenario_->GetOperator().RequestSwitchover(replica.GetMachine());
    while (IncrementCounter().ok()) Sleep(10ms);
    ASSERT_TRUE(WaitUntil([&] { return replica.IsPromoted(); }, 5s));
    EXPECT_FALSE(UsesLogSegment(scenario_->ReadVolume().volume->volume_epoch()));
    ExpectCurrentCounter(replica);
  });
}

}  // namespace
}  // namespace hexad::simulation
