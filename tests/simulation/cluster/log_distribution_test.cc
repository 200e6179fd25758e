// Distribution by log nodes, and the writer's takeover. Each site has two data nodes, which hold every segment.
#include <gtest/gtest.h>

#include <deque>
#include <ranges>

#include "simulation/cluster/page_engine.h"
#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

constexpr size_t kCommitBytes = 4000;
// Six log copies, with the headers and heartbeats.
constexpr double kMaxCopyCount = 6.3;

class LogDistributionTest : public testing::TestWithParam<uint64_t> {
 protected:
  LogDistributionTest() {
    configuration_.node_counts.fill(2);
    configuration_.log_nodes_per_site = 3;
    configuration_.server_count = 0;
    configuration_.volume.max_undurable_bytes = size_t{1} << 20;
    configuration_.volume.uses_distributors = true;
  }

  // `script` starts once every data node has subscribed.
  void RunTest(const std::function<void()>& script) {
    scenario_.emplace(GetParam(), configuration_);
    scenario_->GetSimulator().RunFiber([&](Environment&) {
      writer_.emplace(*scenario_, "writer", "a");
      ASSERT_TRUE(WaitUntil([&] { return writer_->IsPromoted(); }, 20s));
      scenario_->GetOperator().RequireRedundancy();
      segment_count_ = scenario_->ReadVolume().memberships.size();
      RunCommits(2s);
      ASSERT_LT(MeasureCopyCount(), kMaxCopyCount);
      script();
    });
  }

  absl::Status CommitRandomPage(Duration timeout = 200ms) {
    std::string contents(kCommitBytes, '\0');
    for (char& byte : contents) byte = static_cast<char>(random_.DrawIndex(256));
    RedoTransaction transaction;
    PageEngine::AddPage({static_cast<SegmentId>(++commit_count_ % segment_count_), 1}, contents, transaction);
    return writer_->Commit(transaction, timeout);
  }

  void RunCommits(Duration duration) {
    for (const TimePoint end_time = GetTime() + duration; GetTime() < end_time; Sleep(20ms)) {
      ASSERT_EQ(CommitRandomPage(), absl::OkStatus());
    }
  }

  // How often the writer sends each byte of redo, over one second.
  double MeasureCopyCount() {
    const uint64_t sent_bytes = FetchWriterStatus().redo_bytes_sent();
    const size_t commit_count = commit_count_;
    RunCommits(1s);
    return static_cast<double>(FetchWriterStatus().redo_bytes_sent() - sent_bytes) /
           static_cast<double>((commit_count_ - commit_count) * kCommitBytes);
  }

  [[nodiscard]] Machines ListDataNodes() const { return scenario_->GetMachines({"a0", "a1", "b0", "b1", "c0", "c1"}); }

  // The lowest SCL of any copy of a segment that the test writes.
  Lsn FetchLowestScl(const Machines& nodes) {
    Lsn lowest_scl = Lsn::GetMax();
    for (const Machine* node : nodes) {
      const pb::NodeStatus status = scenario_->GetOperator().FetchNodeStatus(*node).value();
      for (const pb::CopyStatus& copy : status.copies()) {
        if (copy.segment() < segment_count_) lowest_scl = std::min(lowest_scl, Lsn::FromValue(copy.scl()));
      }
    }
    return lowest_scl;
  }

  // Without a controller's targets, a copy that lacked a chunk would have a hole, and fetch from a peer.
  void ExpectTakeover(const std::function<void()>& inject_fault) {
    RunTest([&] {
      Scenario::CutPower(scenario_->GetControllers());
      const uint64_t hole_count = GetProbeCount("storage.data_chunk_after_hole");
      inject_fault();
      RunCommits(200ms);
      const Lsn commit_lsn = writer_->GetOldestSnapshot();
      RunCommits(700ms);
      EXPECT_GT(GetProbeCount("volume.distribution_takeover"), 0);
      EXPECT_GE(FetchLowestScl(ListDataNodes()), commit_lsn);
      EXPECT_GE(FetchWriterStatus().distributed_lsn(), commit_lsn.GetValue());
      EXPECT_EQ(GetProbeCount("storage.data_chunk_after_hole"), hole_count);
      RunCommits(4s);
      EXPECT_LT(MeasureCopyCount(), kMaxCopyCount);
    });
  }

  pb::ServerStatus FetchWriterStatus() {
    return scenario_->GetOperator().FetchServerStatus(writer_->GetMachine()).value();
  }
  uint64_t GetProbeCount(const char* name) { return scenario_->GetSimulator().GetProbeCount(name); }
  // In each site, the first two voters are the distributors.
  Machine& GetDistributor(const std::string& site) {
    const pb::Membership membership = ListUsedMemberships(scenario_->ReadVolume()).back();
    return scenario_->GetMachine(std::ranges::find(membership.voters(), site, &pb::Copy::site)->node());
  }

  ClusterConfiguration configuration_ = CreateSmallConfiguration();
  Random random_{GetParam()};
  std::optional<PageEngine> writer_;
  std::optional<Scenario> scenario_;
  size_t segment_count_ = 0;
  size_t commit_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, LogDistributionTest, testing::Range<uint64_t>(1, 3));

TEST_P(LogDistributionTest, DistributorIsKilled) {
  ExpectTakeover([&] { GetDistributor("b").Kill(); });
}

TEST_P(LogDistributionTest, DistributorStalls) {
  ExpectTakeover([&] { GetDistributor("b").Pause(); });
}

TEST_P(LogDistributionTest, DistributorAnswersOnlyTheWriter) {
  ExpectTakeover([&] { scenario_->SetLinksBlocked({&GetDistributor("b")}, ListDataNodes(), true); });
}

TEST_P(LogDistributionTest, WriterDistributesWhileNoLogNodeReachesADataNode) {
  RunTest([&] {
    scenario_->SetLinksBlocked(scenario_->GetLogNodes(), ListDataNodes(), true);
    for (int second = 0; second < 5; ++second) {
      const Lsn commit_lsn = writer_->GetOldestSnapshot();
      RunCommits(1s);
      EXPECT_GE(FetchWriterStatus().distributed_lsn(), commit_lsn.GetValue());
    }
    EXPECT_GT(MeasureCopyCount(), 11);
  });
}

TEST_P(LogDistributionTest, StalledDataNodeInASiteOutageCausesNoResending) {
  configuration_.volume.extended_silence_timeout = 30s;
  configuration_.volume.max_undistributed_age = 16s;
  RunTest([&] {
    Scenario::CutPower(scenario_->GetControllers());
    Scenario::CutPower(scenario_->ListNodesInSite("c"));
    scenario_->GetMachine("b0").Pause();
    RunCommits(2s);
    const uint64_t distributed_lsn = FetchWriterStatus().distributed_lsn();
    EXPECT_LT(MeasureCopyCount(), kMaxCopyCount);
    EXPECT_EQ(FetchWriterStatus().distributed_lsn(), distributed_lsn);
    scenario_->GetMachine("b0").Resume();
  });
}

TEST_P(LogDistributionTest, MarkWithoutAQuorumIsNotDistributed) {
  RunTest([&] {
    Sleep(200ms);
    const Lsn last_lsn = Lsn::FromValue(FetchWriterStatus().last_lsn());
    std::ranges::for_each(scenario_->GetMachines({"log-b0", "log-b1", "log-b2", "log-c0", "log-c1", "log-c2"}),
                          &Machine::Pause);
    EXPECT_EQ(CommitRandomPage().code(), absl::StatusCode::kDeadlineExceeded);
    const pb::NodeStatus status = scenario_->GetOperator().FetchNodeStatus(scenario_->GetMachine("a0")).value();
    for (const pb::CopyStatus& copy : status.copies()) EXPECT_LE(copy.scl(), last_lsn.GetValue());
  });
}

TEST_P(LogDistributionTest, NodesSubscribeAgainInTheNextEpoch) {
  RunTest([&] {
    writer_->GetMachine().Restart();
    Sleep(10ms);
    ASSERT_TRUE(WaitUntil([&] { return writer_->IsPromoted(); }, 10s));
    const Lsn commit_lsn = writer_->GetOldestSnapshot();
    RunCommits(2s);
    EXPECT_LT(MeasureCopyCount(), kMaxCopyCount);
    EXPECT_GE(FetchLowestScl(ListDataNodes()), commit_lsn);
  });
}

TEST_P(LogDistributionTest, SubscriptionsFollowANewSegment) {
  RunTest([&] {
    writer_->UseVolume([&](volume::Volume& volume) {
      volume.RequestSegments(++segment_count_);
      ASSERT_TRUE(WaitUntil([&] { return volume.GetSegmentCount() >= segment_count_; }, 10s));
    });
    Sleep(500ms);
    const uint64_t takeover_count = GetProbeCount("volume.distribution_takeover");
    const Lsn commit_lsn = writer_->GetOldestSnapshot();
    EXPECT_LT(MeasureCopyCount(), kMaxCopyCount);
    EXPECT_GT(FetchLowestScl(ListDataNodes()), commit_lsn);
    EXPECT_EQ(GetProbeCount("volume.distribution_takeover"), takeover_count);
  });
}

TEST_P(LogDistributionTest, SparesGetNothingWhileEveryLinkIsSlow) {
  RunTest([&] {
    NetworkOptions& options = scenario_->GetSimulator().GetNetwork().GetOptions();
    options.intra_site_latency = {15ms, 16ms};
    options.inter_site_latency = {20ms, 21ms};
    const uint64_t feed_count = GetProbeCount("volume.log_feed_started");
    RunCommits(2s);
    EXPECT_EQ(GetProbeCount("volume.log_feed_started"), feed_count);
  });
}

TEST_P(LogDistributionTest, WriterBuildsNoChunksWhileDistributorsDeliverThem) {
  RunTest([&] {
    Scenario::CutPower(scenario_->GetControllers());
    uint64_t build_count = GetProbeCount("volume.chunks_built");
    EXPECT_GT(build_count, 0);
    RunCommits(2s);
    EXPECT_EQ(GetProbeCount("volume.chunks_built"), build_count);

    Scenario::CutPower(scenario_->ListNodesInSite("c"));
    RunCommits(4s);
    build_count = GetProbeCount("volume.chunks_built");
    const Lsn commit_lsn = writer_->GetOldestSnapshot();
    RunCommits(2s);
    EXPECT_EQ(GetProbeCount("volume.chunks_built"), build_count);
    EXPECT_GE(FetchWriterStatus().distributed_lsn(), commit_lsn.GetValue());
  });
}

// RunCommits writes about twice the rate from which log nodes forward.
class LogForwardingTest : public LogDistributionTest {
 protected:
  static constexpr double kMaxForwardedCopyCount = 3.3;

  LogForwardingTest() { configuration_.volume.min_forwarded_log_rate = 25 * kCommitBytes; }

  void RunForwardingTest(const std::function<void()>& script) {
    RunTest([&] {
      Scenario::CutPower(scenario_->GetControllers());
      ASSERT_LT(MeasureCopyCount(), kMaxForwardedCopyCount);
      script();
    });
  }

  Duration MeasureLongestCommit(Duration duration) {
    Duration longest_duration{};
    for (const TimePoint end_time = GetTime() + duration; GetTime() < end_time; Sleep(20ms)) {
      const TimePoint start_time = GetTime();
      EXPECT_EQ(CommitRandomPage(), absl::OkStatus());
      longest_duration = std::max(longest_duration, GetTime() - start_time);
    }
    return longest_duration;
  }

  // At first it is the site's spare, which is its last voter.
  Machine& GetSource(const std::string& site) {
    const pb::Membership membership = ListUsedMemberships(scenario_->ReadVolume()).back();
    const auto voters = membership.voters() | std::views::reverse;
    return scenario_->GetMachine(std::ranges::find(voters, site, &pb::Copy::site)->node());
  }

  // Pauses `machine` for 15 ms in every 20 ms.
  void SlowDown(Machine& machine) {
    Spawn([&machine] {
      for (;; Sleep(5ms)) {
        machine.Pause();
        Sleep(15ms);
        machine.Resume();
      }
    });
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, LogForwardingTest, testing::Range<uint64_t>(1, 3));

TEST_P(LogForwardingTest, EndsWithTheLoad) {
  RunForwardingTest([&] {
    Sleep(4s);
    const uint64_t forwarded_count = GetProbeCount("storage.forwarded_log_batch");
    ASSERT_EQ(CommitRandomPage(), absl::OkStatus());
    Sleep(200ms);
    EXPECT_EQ(GetProbeCount("storage.forwarded_log_batch"), forwarded_count);
    EXPECT_EQ(GetProbeCount("storage.distributor_reset"), 0);
  });
}

TEST_P(LogForwardingTest, SourceIsKilled) {
  RunForwardingTest([&] {
    GetSource("b").Kill();
    EXPECT_LT(MeasureLongestCommit(5s), 20ms);
    EXPECT_LT(MeasureCopyCount(), kMaxForwardedCopyCount);
  });
}

TEST_P(LogForwardingTest, SourceStallsInASiteOutage) {
  RunForwardingTest([&] {
    Scenario::CutPower(scenario_->ListNodesInSite("c"));
    EXPECT_LT(MeasureLongestCommit(4s), 20ms);
    EXPECT_LT(MeasureCopyCount(), kMaxForwardedCopyCount - 1);
    GetSource("b").Pause();
    EXPECT_LT(MeasureLongestCommit(3s), 50ms);
    GetSource("b").Resume();
  });
}

TEST_P(LogForwardingTest, SlowSubscriberDelaysNoCommitInASiteOutage) {
  RunForwardingTest([&] {
    Scenario::CutPower(scenario_->ListNodesInSite("c"));
    RunCommits(1s);
    SlowDown(GetDistributor("b"));
    EXPECT_LT(MeasureLongestCommit(2s), 10ms);
  });
}

TEST_P(LogForwardingTest, SlowSourceIsReplaced) {
  RunForwardingTest([&] {
    Scenario::CutPower(scenario_->ListNodesInSite("c"));
    SlowDown(GetSource("b"));
    RunCommits(4s);
    EXPECT_LT(MeasureLongestCommit(2s), 10ms);
    EXPECT_LT(MeasureCopyCount(), kMaxForwardedCopyCount - 1);
  });
}

TEST_P(LogForwardingTest, StartsWhileTheWritersLinkIsFull) {
  constexpr uint64_t kLinkBytesPerSecond = 8 << 20;
  constexpr size_t kClientCount = 32;
  configuration_.volume.max_queue_bytes = size_t{1} << 20;
  configuration_.volume.max_undistributed_bytes = configuration_.volume.max_undurable_bytes = size_t{16} << 20;
  configuration_.volume.mark_interval = 200ms;
  configuration_.volume.min_forwarded_log_rate = kLinkBytesPerSecond / 10;
  configuration_.storage.redo_memory_bytes = size_t{16} << 20;
  RunTest([&] {
    const Machines nodes = scenario_->GetNodes();
    scenario_->GetSimulator().GetNetwork().LimitBandwidth({nodes.begin(), nodes.end()}, kLinkBytesPerSecond);
    const TimePoint end_time = GetTime() + 3s;
    size_t last_second_bytes = 0;
    RunConcurrently(kClientCount, kClientCount, [&](size_t) {
      while (GetTime() < end_time) {
        EXPECT_EQ(CommitRandomPage(1s), absl::OkStatus());
        if (GetTime() >= end_time - 1s) last_second_bytes += kCommitBytes;
      }
    });
    // Six copies would allow a sixth of the link.
    EXPECT_GT(last_second_bytes, kLinkBytesPerSecond / 4);
  });
}

TEST_P(LogForwardingTest, NoSourceReachesItsSubscribers) {
  RunForwardingTest([&] {
    scenario_->SetLinksBlocked(scenario_->GetLogNodes(), scenario_->GetLogNodes(), true);
    EXPECT_LT(MeasureLongestCommit(200ms), 50ms);
    EXPECT_LT(MeasureLongestCommit(5s), 20ms);
    scenario_->SetLinksBlocked(scenario_->GetLogNodes(), scenario_->GetLogNodes(), false);
    RunCommits(8s);
    EXPECT_LT(MeasureCopyCount(), kMaxForwardedCopyCount);
  });
}

TEST_P(LogForwardingTest, ForwardedBatchWaitsForTheWritersEarlierOnes) {
  configuration_.storage.fetch_timeout = 3s;
  configuration_.volume.max_queue_bytes = size_t{1} << 20;
  RunForwardingTest([&] {
    const Machines source = {&GetSource("b")};
    const Machines subscriber = {&GetDistributor("b")};
    Sleep(4s);
    // The subscription connects only with the second SYN, one second later.
    scenario_->SetLinksBlocked(source, subscriber, true);
    RunCommits(900ms);
    scenario_->SetLinksBlocked({&writer_->GetMachine()}, subscriber, true);
    scenario_->SetLinksBlocked(source, subscriber, false);
    RunCommits(700ms);
    scenario_->SetLinksBlocked({&writer_->GetMachine()}, subscriber, false);
    RunCommits(1s);
    EXPECT_EQ(GetProbeCount("storage.distributor_reset"), 0);
    EXPECT_GT(GetProbeCount("storage.forwarded_batch_waited"), 0);
  });
}

// RunCommits writes about twice the rate from which a replica prefetches.
class ReplicaPrefetchTest : public LogDistributionTest {
 protected:
  // The references, seal times and frame headers.
  static constexpr double kMaxCopyCountToReplica = 0.05;

  ReplicaPrefetchTest() { configuration_.volume.min_forwarded_log_rate = 16 * kCommitBytes; }

  // The replica is in site b, so it first prefetches from that site's first voter.
  void RunPrefetchTest(const std::function<void()>& script) {
    RunTest([&] {
      replica_.emplace(*scenario_, "replica", "b");
      RunCommits(2s);
      Scenario::CutPower(scenario_->GetControllers());
      ASSERT_LT(MeasureCopyCountToReplica(), kMaxCopyCountToReplica);
      script();
      EXPECT_EQ(GetProbeCount("replica.unresolved_batch_reference"), 0);
    });
  }

  double MeasureCopyCountToReplica() {
    const uint64_t sent_bytes = FetchWriterStatus().replica_bytes_sent();
    const size_t commit_count = commit_count_;
    RunCommits(1s);
    return static_cast<double>(FetchWriterStatus().replica_bytes_sent() - sent_bytes) /
           static_cast<double>((commit_count_ - commit_count) * kCommitBytes);
  }

  Duration MeasureLongestLag(Duration duration) {
    Duration longest_lag{};
    for (const TimePoint end_time = GetTime() + duration; GetTime() < end_time; Sleep(10ms)) {
      EXPECT_EQ(CommitRandomPage(), absl::OkStatus());
      const Lsn commit_lsn = writer_->GetOldestSnapshot();
      const TimePoint commit_time = GetTime();
      EXPECT_TRUE(WaitUntil([&] { return replica_->GetOldestSnapshot() >= commit_lsn; }, 1s, 100us));
      longest_lag = std::max(longest_lag, GetTime() - commit_time);
    }
    return longest_lag;
  }

  std::optional<PageEngine> replica_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, ReplicaPrefetchTest, testing::Range<uint64_t>(1, 3));

TEST_P(ReplicaPrefetchTest, StalledSourceIsReplaced) {
  RunPrefetchTest([&] {
    GetDistributor("b").Pause();
    EXPECT_LT(MeasureLongestLag(4s), 15ms);
    EXPECT_GT(GetProbeCount("volume.prefetch_report_missed"), 0);
    EXPECT_LT(MeasureCopyCountToReplica(), kMaxCopyCountToReplica);
    GetDistributor("b").Resume();
  });
}

TEST_P(ReplicaPrefetchTest, ReplicaReachesNoLogNode) {
  RunPrefetchTest([&] {
    scenario_->SetLinksBlocked(scenario_->GetLogNodes(), {&replica_->GetMachine()}, true);
    EXPECT_LT(MeasureLongestLag(4s), 15ms);
    EXPECT_GT(MeasureCopyCountToReplica(), 0.95);
    scenario_->SetLinksBlocked(scenario_->GetLogNodes(), {&replica_->GetMachine()}, false);
    RunCommits(8s);
    EXPECT_LT(MeasureCopyCountToReplica(), kMaxCopyCountToReplica);
  });
}

// The replica skips the batches beyond its limit, and prefetches again once it has applied the earlier ones.
TEST_P(ReplicaPrefetchTest, BurstExceedsTheReplicasLimit) {
  constexpr size_t kClientCount = 32;
  RunPrefetchTest([&] {
    replica_->GetOptions().replica_backlog_bytes = 4 * kCommitBytes;
    replica_->GetMachine().Kill();
    replica_->GetMachine().Restart();
    RunCommits(2s);
    const uint64_t used_count = GetProbeCount("replica.used_prefetched_batch");
    const TimePoint end_time = GetTime() + 300ms;
    RunConcurrently(kClientCount, kClientCount, [&](size_t) {
      for (; GetTime() < end_time; Sleep(random_.DrawDuration(0ms, 10ms)))
        EXPECT_EQ(CommitRandomPage(1s), absl::OkStatus());
    });
    EXPECT_LT(MeasureLongestLag(1s), 15ms);
    EXPECT_GT(GetProbeCount("replica.used_prefetched_batch"), used_count);
  });
}

TEST_P(ReplicaPrefetchTest, UncommittedBatchIsNotApplied) {
  RunPrefetchTest([&] {
    Sleep(200ms);
    const Lsn commit_lsn = writer_->GetOldestSnapshot();
    const size_t record_count = replica_->GetRecordCount();
    Machines other_sites = scenario_->GetLogNodes();
    std::erase_if(other_sites, [](const Machine* node) { return node->site == "b"; });
    scenario_->SetLinksBlocked({&writer_->GetMachine()}, other_sites, true);
    EXPECT_TRUE(absl::IsDeadlineExceeded(CommitRandomPage(500ms)));
    EXPECT_EQ(replica_->GetOldestSnapshot(), commit_lsn);
    EXPECT_EQ(replica_->GetRecordCount(), record_count);
    const uint64_t used_count = GetProbeCount("replica.used_prefetched_batch");
    scenario_->SetLinksBlocked({&writer_->GetMachine()}, other_sites, false);
    EXPECT_TRUE(WaitUntil([&] { return replica_->GetRecordCount() > record_count; }, 5s));
    EXPECT_GT(GetProbeCount("replica.used_prefetched_batch"), used_count);
  });
}

}  // namespace
}  // namespace hexad::simulation
