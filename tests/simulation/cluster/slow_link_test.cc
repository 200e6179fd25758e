// Recovery and catching up over links on which one reply takes longer than every timeout.
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "controller/controller.pb.h"
#include "rpc/rpc_client.h"
#include "simulation/cluster/cluster_operator.h"
#include "simulation/cluster/page_engine.h"
#include "simulation/known_issue.h"

namespace hexad::simulation {
namespace {

constexpr uint64_t kKiB = 1024;
constexpr size_t kContentBytes = 8000;
constexpr SegmentId kSegmentCount = 8;
constexpr PageIndex kPagesPerSegment = 64;
// What CreateTransaction writes to all segments.
constexpr uint64_t kVolumeBytes = kSegmentCount * kPagesPerSegment * kContentBytes;

void WipeAndRestart(Machine& node) {
  node.CutPower();
  node.GetDisk().Wipe();
  node.Restart();
}

struct SlowLinkScenario {
  explicit SlowLinkScenario(uint64_t seed = 1) : seed_(seed) {
    configuration_.server_count = 0;
    configuration_.controller.initial_segment_count = kSegmentCount;
    // Replies have their default sizes, and no copy is replaced.
    const storage::StorageOptions defaults;
    configuration_.storage.max_fetch_bytes = defaults.max_fetch_bytes;
    configuration_.storage.max_fetch_chunk_count = defaults.max_fetch_chunk_count;
    configuration_.storage.transfer_page_count = defaults.transfer_page_count / 4;
    configuration_.storage.transfer_requests_per_peer = defaults.transfer_requests_per_peer;
    configuration_.storage.redo_memory_bytes = 4 * kVolumeBytes;
    configuration_.volume.max_undurable_bytes = configuration_.volume.max_queue_bytes = 4 * kVolumeBytes;
    configuration_.controller.repair.replacement_delay = 1h;
    configuration_.controller.repair.stall_timeout = 1h;
  }

  void RunTest(const std::function<void()>& body) {
    cluster_.emplace(seed_, configuration_);
    operator_.emplace(*cluster_);
    cluster_->GetSimulator().RunFiber([&](Environment&) {
      for (const char* site : {"b", "a", "c"}) {
        engines_.emplace_back(*cluster_, fmt::format("engine-{}", site), site);
        ASSERT_NE(WaitForWriter(20s), nullptr);
      }
      operator_->RequireRedundancy();
      body();
    });
  }

  PageEngine* WaitForWriter(Duration timeout) {
    auto writer = engines_.end();
    const auto has_writer = [&] {
      return (writer = std::ranges::find_if(engines_, &PageEngine::IsPromoted)) != engines_.end();
    };
    return WaitUntil(has_writer, timeout) ? &*writer : nullptr;
  }

  // The contents do not compress.
  RedoTransaction CreateTransaction(PageIndex page_count, SegmentId first_segment = 0) {
    RedoTransaction transaction;
    std::string contents(kContentBytes, '\0');
    for (PageIndex index = 1; index <= page_count; ++index) {
      for (SegmentId segment = first_segment; segment < first_segment + kSegmentCount; ++segment) {
        for (char& byte : contents) byte = static_cast<char>(cluster_->GetSimulator().GetRandom().DrawIndex(256));
        PageEngine::AddPage({segment, index}, contents, transaction);
      }
    }
    return transaction;
  }

  SimulatedNetwork& GetNetwork() { return cluster_->GetSimulator().GetNetwork(); }
  Machines GetNodes(std::initializer_list<const char*> names) {
    Machines nodes;
    for (const char* name : names) nodes.push_back(&cluster_->GetMachine(name));
    return nodes;
  }
  Epoch GetEpoch() { return cluster_->ReadVolume().volume->volume_epoch().epoch(); }

  // Leaves a transaction of kVolumeBytes on three nodes, and restarts the writer.
  void CrashDuringLargeCommit() {
    PageEngine& writer = engines_.front();
    const Machines unreached_nodes = GetNodes({"b1", "c0", "c1"});
    cluster_->SetIsolated(unreached_nodes, true);
    cluster_->SetLinksBlocked({&writer.GetMachine()}, unreached_nodes, true);
    EXPECT_FALSE(writer.Commit(CreateTransaction(kPagesPerSegment), 450ms).ok());
    // The other three nodes are a read quorum too. If they answered the fence first, the tail would rightly be cut.
    unreached_nodes.front()->GetDisk().Stall(200ms);
    writer.GetMachine().Restart();
    GetNetwork().ResetConnections(writer.GetMachine());
    cluster_->SetLinksBlocked({&writer.GetMachine()}, unreached_nodes, false);
    cluster_->SetIsolated(unreached_nodes, false);
  }

  void LimitServers(uint64_t bytes_per_second) {
    for (PageEngine& engine : engines_) GetNetwork().LimitBandwidth({&engine.GetMachine()}, bytes_per_second);
  }

  void ExpectRecovery(Duration timeout, Epoch max_claim_count) {
    const Epoch old_epoch = GetEpoch();
    Sleep(100ms);
    PageEngine* writer = WaitForWriter(timeout);
    ASSERT_NE(writer, nullptr) << GetEpoch() - old_epoch << " recoveries started";
    EXPECT_LE(GetEpoch() - old_epoch - 1, max_claim_count);
    EXPECT_GT(cluster_->GetSimulator().GetProbeCount("recovery.kept_tail"), 0);
  }

  void UseDefaultAppendOptions() {
    configuration_.volume.silence_timeout = volume::VolumeOptions().silence_timeout;
    configuration_.volume.max_batch_bytes = volume::VolumeOptions().max_batch_bytes;
  }

  // The two nodes of each site other than the writer's share `bytes_per_second`.
  void LimitRemoteSites(uint64_t bytes_per_second) {
    for (const Machines& nodes : {GetNodes({"a0", "a1"}), GetNodes({"c0", "c1"})}) {
      GetNetwork().LimitBandwidth({nodes[0], nodes[1]}, bytes_per_second);
    }
  }

  // Appends kVolumeBytes and returns the last LSN. Unlike PageEngine::Commit, it returns if the writer is deposed.
  Lsn AppendLargeTransaction() {
    const RedoTransaction transaction = CreateTransaction(kPagesPerSegment);
    Lsn last_lsn;
    engines_.front().UseVolume(
        [&](volume::Volume& volume) { last_lsn = volume.Append(transaction) + (transaction.GetEntries().size() - 1); });
    return last_lsn;
  }

  // Returns false if the writer is deposed before `lsn` is durable.
  bool WaitForDurability(Lsn lsn) {
    PageEngine& writer = engines_.front();
    bool is_durable = false;
    const auto has_outcome = [&] {
      if (!writer.IsPromoted()) return true;
      writer.UseVolume([&](volume::Volume& volume) { is_durable = volume.GetDurableLsn() >= lsn; });
      return is_durable;
    };
    EXPECT_TRUE(WaitUntil(has_outcome, 60s));
    return is_durable;
  }

  bool IsReachableFromWriter(const Machine& node) {
    const pb::ServerStatus status = operator_->FetchServerStatus(engines_.front().GetMachine()).value();
    return std::ranges::count(status.unreachable_nodes(), node.name) == 0;
  }

  void ExpectCommitOnSlowLinks() {
    UseDefaultAppendOptions();
    RunTest([&] {
      const Epoch old_epoch = GetEpoch();
      // At 900 KiB/s, a relayed frame arrives in time even without the relay's arrival reports.
      LimitRemoteSites(600 * kKiB);
      EXPECT_EQ(engines_.front().Commit(CreateTransaction(kPagesPerSegment), 30s), absl::OkStatus());
      EXPECT_EQ(engines_.front().Commit(CreateTransaction(1), 10s), absl::OkStatus());
      EXPECT_EQ(GetEpoch(), old_epoch);
    });
  }

  bool HasSiteCaughtUp() {
    const auto list_scls = [&](const Machine* node) {
      const pb::NodeStatus status = operator_->FetchNodeStatus(*node).value_or(pb::NodeStatus());
      std::vector<uint64_t> scls;
      for (const pb::CopyStatus& copy : status.copies()) scls.push_back(copy.scl());
      return scls;
    };
    const std::vector<uint64_t> expected_scls = list_scls(&cluster_->GetMachine("b0"));
    return expected_scls.size() == kSegmentCount &&
           std::ranges::all_of(GetNodes({"c0", "c1"}), [&](Machine* node) { return list_scls(node) == expected_scls; });
  }

  bool HasFullVoter(const std::string& node) {
    return std::ranges::any_of(cluster_->ReadVolume().memberships, [&](const pb::Membership& membership) {
      return std::ranges::any_of(membership.voters(),
                                 [&](const pb::Copy& voter) { return voter.node() == node && !voter.log_only(); });
    });
  }

  uint32_t FetchLaggingCopyCount() {
    RpcClient client(cluster_->GetSimulator().GetTestMachine().GetEnvironment().GetNetwork(), *EventLoop::GetCurrent(),
                     SimulatedCluster::GetAddress(*cluster_->GetControllers().front()));
    return client.Call<pb::ClusterStatus>(pb::ClusterStatusRequest(), GetTime() + 5s).value().lagging_copy_count();
  }

  // Site c misses kVolumeBytes, and returns behind a limited link. `disturb` runs once it is catching up.
  void ExpectSiteToCatchUp(uint64_t bytes_per_second, const std::function<void()>& disturb = [] {}) {
    const Machines nodes = GetNodes({"c0", "c1"});
    std::ranges::for_each(nodes, &Machine::Kill);
    ASSERT_EQ(engines_.front().Commit(CreateTransaction(kPagesPerSegment), 10s), absl::OkStatus());
    Sleep(3 * configuration_.storage.max_redo_age);
    GetNetwork().LimitBandwidth({nodes[0], nodes[1]}, bytes_per_second);
    std::ranges::for_each(nodes, &Machine::Restart);
    const uint64_t missed_bytes = nodes.size() * kVolumeBytes;
    const Duration ideal_duration = Duration(1s) * missed_bytes / bytes_per_second;
    Sleep(ideal_duration / 3);
    EXPECT_GT(FetchLaggingCopyCount(), 0);
    disturb();
    EXPECT_TRUE(WaitUntil([&] { return HasSiteCaughtUp(); }, ideal_duration, 1s));
    EXPECT_LE(GetNetwork().GetLimitedBytes(*nodes[0]), missed_bytes * 6 / 5);
    EXPECT_TRUE(WaitUntil([&] { return FetchLaggingCopyCount() == 0; }, 1s));

    std::ranges::for_each(GetNodes({"a0", "a1"}), &Machine::CutPower);
    Sleep(2s);
    EXPECT_EQ(engines_.front().Commit(CreateTransaction(1), 10s), absl::OkStatus());
  }

  const uint64_t seed_;
  ClusterConfiguration configuration_ = CreateSmallConfiguration();
  std::optional<SimulatedCluster> cluster_;
  std::optional<ClusterOperator> operator_;
  std::deque<PageEngine> engines_;
};

class SlowLinkTest : public testing::Test, public SlowLinkScenario {};

TEST_F(SlowLinkTest, RecoveryThatIsReadingTheTailIsNotPreempted) {
  RunTest([&] {
    CrashDuringLargeCommit();
    LimitServers(400 * kKiB);
    ExpectRecovery(20s, 1);
  });
}

TEST_F(SlowLinkTest, RecoveryThatIsReplicatingTheTailIsNotPreempted) {
  RunTest([&] {
    CrashDuringLargeCommit();
    for (Machine* node : GetNodes({"b1", "c0", "c1"})) GetNetwork().LimitBandwidth({node}, 400 * kKiB);
    ExpectRecovery(30s, 2);
  });
}

TEST_F(SlowLinkTest, RecoveryDeadlineDoublesUntilOneClaimOpens) {
  RunTest([&] {
    // 40 s, where the deadlines are 15, 30 and 60 s.
    CrashDuringLargeCommit();
    LimitServers(100 * kKiB);
    ExpectRecovery(120s, 3);
  });
}

TEST_F(SlowLinkTest, RecoveryKeepsChunksWhenItsConnectionsAreReset) {
  configuration_.storage.max_fetch_bytes = 64 * kKiB;
  RunTest([&] {
    CrashDuringLargeCommit();
    LimitServers(400 * kKiB);
    for (int count = 0; count < 4; ++count) {
      Sleep(2500ms);
      for (PageEngine& engine : engines_) GetNetwork().ResetConnections(engine.GetMachine());
    }
    EXPECT_GT(cluster_->GetSimulator().GetProbeCount("recovery.retry"), 2);
    EXPECT_NE(WaitForWriter(5s), nullptr);
  });
}

TEST_F(SlowLinkTest, FrameThatTakesLongerThanSilenceTimeoutIsAcknowledged) { ExpectCommitOnSlowLinks(); }

TEST_F(SlowLinkTest, RelayedFrameThatWaitsBehindOthersIsAcknowledged) {
  configuration_.volume.min_relayed_node_count = 0;
  configuration_.volume.relay_groups_per_site = 1;
  ExpectCommitOnSlowLinks();
  EXPECT_GT(cluster_->GetSimulator().GetProbeCount("volume.relayed_connection"), 0);
}

TEST_F(SlowLinkTest, TimedOutNodeIsReachableWhileItsFirstFrameIsArriving) {
  UseDefaultAppendOptions();
  RunTest([&] {
    const Machines writer = {&engines_.front().GetMachine()};
    Machine& node = cluster_->GetMachine("c0");
    // The transaction lacks its quorum for about 10 s, so the first frame after the timeout has 1 MiB of it.
    for (Machine* peer : GetNodes({"a0", "a1", "c1"})) GetNetwork().LimitBandwidth({peer}, 400 * kKiB);
    cluster_->SetLinksBlocked(writer, {&node}, true);
    AppendLargeTransaction();
    ASSERT_TRUE(WaitUntil([&] { return !IsReachableFromWriter(node); }, 3s));
    GetNetwork().LimitBandwidth({&node}, 100 * kKiB);
    cluster_->SetLinksBlocked(writer, {&node}, false);
    EXPECT_TRUE(WaitUntil([&] { return IsReachableFromWriter(node); }, 4s));
    // Less than half of that frame has arrived.
    EXPECT_LT(GetNetwork().GetLimitedBytes(node), 512 * kKiB);
    EXPECT_TRUE(engines_.front().IsPromoted());
  });
}

// No batch completes for four times silence_timeout. At 200 to 600 KiB/s, that depends on the seed.
TEST(KnownIssueTest, DISABLED_LargeCommitOnSlowLinksDeposesWriter) {
  ExpectRequirement([](uint64_t seed, bool has_trigger) {
    SlowLinkScenario scenario(seed);
    scenario.UseDefaultAppendOptions();
    bool is_durable = false;
    scenario.RunTest([&] {
      scenario.LimitRemoteSites((has_trigger ? 100 : 900) * kKiB);
      is_durable = scenario.WaitForDurability(scenario.AppendLargeTransaction());
    });
    return is_durable;
  });
}

TEST_F(SlowLinkTest, ReturningSiteTransfersPagesOnce) {
  RunTest([&] {
    ExpectSiteToCatchUp(100 * kKiB);
    EXPECT_GT(cluster_->GetSimulator().GetProbeCount("storage.full_transfer"), 0);
  });
}

TEST_F(SlowLinkTest, ReturningSiteFetchesChunksOnce) {
  configuration_.storage.retained_wal_bytes = 4 * kVolumeBytes;
  RunTest([&] {
    ExpectSiteToCatchUp(100 * kKiB);
    EXPECT_EQ(cluster_->GetSimulator().GetProbeCount("storage.full_transfer"), 0);
  });
}

TEST_F(SlowLinkTest, PageTransferLeavesASlowSource) {
  // A segment has a stripe for each source.
  configuration_.storage.transfer_page_count = 4;
  configuration_.storage.retained_wal_bytes = 0;
  RunTest([&] {
    ASSERT_EQ(engines_.front().Commit(CreateTransaction(kPagesPerSegment), 10s), absl::OkStatus());
    Sleep(5 * configuration_.storage.max_redo_age);
    cluster_->GetMachine("a0").GetDisk().GetOptions().access_latency = {1500ms, 1500ms};
    WipeAndRestart(cluster_->GetMachine("c0"));
    EXPECT_TRUE(WaitUntil([&] { return HasSiteCaughtUp(); }, 4s));
    const uint64_t abandoned_count = cluster_->GetSimulator().GetProbeCount("storage.slow_source_abandoned");
    EXPECT_GT(abandoned_count, 0);
    // Only the first transfers ask the slow source.
    EXPECT_LE(abandoned_count,
              configuration_.storage.max_transfer_count * configuration_.storage.transfer_requests_per_peer);
  });
}

// A request for chunks is never abandoned, so one that goes to a slow source delays the repair. See
// journal/bugs/slow_source_delays_repair.md.
TEST(TransferSlotTest, NewCopyWaitsForSlotInsteadOfFetchingLog) {
  ExpectRequirement([](uint64_t seed, bool has_slow_link) {
    SlowLinkScenario scenario(seed);
    scenario.configuration_.storage.retained_wal_bytes = 4 * kVolumeBytes;
    scenario.RunTest([&] {
      ASSERT_EQ(scenario.engines_.front().Commit(scenario.CreateTransaction(kPagesPerSegment), 10s), absl::OkStatus());
      Sleep(5 * scenario.configuration_.storage.max_redo_age);
      Machine& node = scenario.cluster_->GetMachine("c0");
      // Each transfer then holds its slot for longer than gossip_period.
      if (has_slow_link) scenario.GetNetwork().LimitBandwidth({&node}, 400 * kKiB);
      WipeAndRestart(node);
      EXPECT_TRUE(WaitUntil([&] { return scenario.HasSiteCaughtUp(); }, 30s));
    });
    return scenario.cluster_->GetSimulator().GetProbeCount("storage.full_transfer") == kSegmentCount;
  });
}

// With site c down, node b0 loses 40 copies. One of the five nodes that replace them has a quarter of the others' rate.
TEST_F(SlowLinkTest, QueuedLearnersLeaveSlowNode) {
  constexpr SegmentId kTotalSegmentCount = 120;
  constexpr PageIndex kPageCount = 32;
  constexpr uint64_t kBytesPerSecond = 400 * kKiB;
  // What the slow node would need for a fifth of the copies.
  constexpr Duration kEvenShareDuration = Duration(1s) * 8 * kPageCount * kContentBytes / (kBytesPerSecond / 4);
  configuration_.node_counts = {2, 6, 2};
  configuration_.controller.initial_segment_count = kTotalSegmentCount;
  // Otherwise the slow node would count as silent, and lose all its learners.
  configuration_.controller.node_timeout = controller::ControllerOptions().node_timeout;
  configuration_.storage.max_page_file_bytes = kPageCount * kPageBytes;
  configuration_.storage.transfer_page_count = 2;
  configuration_.storage.transfer_requests_per_peer = 1;
  RunTest([&] {
    PageEngine& writer = engines_.front();
    for (SegmentId segment = 0; segment < kTotalSegmentCount; segment += kSegmentCount) {
      ASSERT_EQ(writer.Commit(CreateTransaction(kPageCount, segment), 10s), absl::OkStatus());
    }
    std::ranges::for_each(GetNodes({"c0", "c1"}), &Machine::CutPower);
    Sleep(5 * configuration_.storage.max_redo_age + 3s);
    for (Machine* node : GetNodes({"b1", "b2", "b3", "b4", "b5"})) {
      GetNetwork().LimitBandwidth({node}, node->name == "b1" ? kBytesPerSecond / 4 : kBytesPerSecond);
    }
    cluster_->GetMachine("b0").Kill();
    EXPECT_TRUE(WaitUntil([&] { return !HasFullVoter("b0"); }, kEvenShareDuration * 3 / 4, 500ms));
    EXPECT_EQ(writer.Commit(CreateTransaction(1), 10s), absl::OkStatus());
    const uint64_t move_count = cluster_->GetSimulator().GetProbeCount("controller.move_queued_learner");
    EXPECT_GT(move_count, 0);
    EXPECT_LE(move_count, 15);
  });
}

// The three surviving nodes of site b receive copies, and are each other's sources.
TEST_F(SlowLinkTest, LargeTransfersKeepAllSourcesOfEqualSpeed) {
  constexpr PageIndex kPageCount = 3 * kPagesPerSegment;
  constexpr uint64_t kBytesPerSecond = 1024 * kKiB;
  configuration_.node_counts = {2, 4, 2};
  configuration_.controller.node_timeout = controller::ControllerOptions().node_timeout;
  configuration_.controller.repair.extra_voters_per_site = 0;
  configuration_.storage.max_page_file_bytes = kPagesPerSegment * kPageBytes;
  configuration_.storage.transfer_page_count = 1;
  RunTest([&] {
    PageEngine& writer = engines_.front();
    ASSERT_EQ(writer.Commit(CreateTransaction(kPageCount), 20s), absl::OkStatus());
    std::ranges::for_each(GetNodes({"c0", "c1"}), &Machine::CutPower);
    Sleep(5 * configuration_.storage.max_redo_age + 3s);
    for (Machine* node : GetNodes({"b1", "b2", "b3"})) GetNetwork().LimitBandwidth({node}, kBytesPerSecond);
    cluster_->GetMachine("b0").Kill();
    // No node receives more than two of the four copies.
    EXPECT_TRUE(WaitUntil([&] { return !HasFullVoter("b0"); },
                          2s + Duration(3s) * kPageCount * kContentBytes / kBytesPerSecond, 100ms));
    EXPECT_EQ(writer.Commit(CreateTransaction(1), 10s), absl::OkStatus());
    EXPECT_GT(cluster_->GetSimulator().GetProbeCount("storage.filling_source_spared"), 0);
    EXPECT_EQ(cluster_->GetSimulator().GetProbeCount("storage.slow_source_abandoned"), 0);
    std::ranges::for_each(GetNodes({"b0", "c0", "c1"}), &Machine::Restart);
    operator_->RequireRedundancy();
  });
}

TEST_F(SlowLinkTest, ReturningNodeReplacesAllItsPagesInLittleMoreSpace) {
  configuration_.storage.retained_wal_bytes = 0;
  RunTest([&] {
    const auto rewrite_volume = [&] {
      ASSERT_EQ(engines_.front().Commit(CreateTransaction(kPagesPerSegment), 10s), absl::OkStatus());
      Sleep(5 * configuration_.storage.max_redo_age);
    };
    rewrite_volume();
    Machine& node = cluster_->GetMachine("c0");
    node.Kill();
    rewrite_volume();
    const uint64_t old_bytes = node.GetDisk().GetUsedBytes();
    uint64_t peak_bytes = 0;
    node.GetDisk().SetOperationObserver([&] { peak_bytes = std::max(peak_bytes, node.GetDisk().GetUsedBytes()); });
    GetNetwork().LimitBandwidth({&node}, 400 * kKiB);
    node.Restart();
    // What has been transferred survives a restart.
    Sleep(6s);
    node.Restart();
    EXPECT_TRUE(WaitUntil([&] { return HasSiteCaughtUp(); }, 30s));
    node.GetDisk().SetOperationObserver(nullptr);
    const uint64_t transfer_bytes = configuration_.storage.max_transfer_count * kVolumeBytes / kSegmentCount;
    EXPECT_GT(old_bytes, kVolumeBytes);
    EXPECT_LE(peak_bytes, old_bytes + transfer_bytes * 3 / 2);
    EXPECT_LE(GetNetwork().GetLimitedBytes(node), kVolumeBytes * 11 / 10 + transfer_bytes);
  });
}

TEST_F(SlowLinkTest, InterruptedTransfersResume) {
  configuration_.storage.transfer_page_count = 1;
  configuration_.storage.transfer_requests_per_peer = 1;
  RunTest([&] {
    ExpectSiteToCatchUp(100 * kKiB, [&] {
      // Sooner than any transfer can finish.
      for (int count = 0; count < 3; ++count) {
        for (Machine* node : GetNodes({"c0", "c1"})) GetNetwork().ResetConnections(*node);
        Sleep(10s);
      }
    });
    EXPECT_GT(cluster_->GetSimulator().GetProbeCount("storage.transfer_resumed"), 0);
  });
}

}  // namespace
}  // namespace hexad::simulation
