// Beyond the fault model: disks return to a moment within a history of large commits, held redo and failovers, and one
// current disk returns at any step of the recovery. HEXAD_PAGE_HISTORY_SEEDS="FIRST COUNT" selects other seeds.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <map>
#include <optional>

#include "simulation/cluster/scripted_scenario.h"
#include "simulation/known_issue.h"
#include "simulation/page_history/page_history.h"
#include "simulation/seed_range.h"

namespace hexad::simulation {
namespace {

// By node name.
using ClusterSnapshot = std::map<std::string, SimulatedDisk::Snapshot>;

class HoldingWriter : public PageEngine {
 public:
  using PageEngine::PageEngine;
  Lsn GetOldestSnapshot() override { return snapshot.value_or(PageEngine::GetOldestSnapshot()); }

  std::optional<Lsn> snapshot;
};

ClusterConfiguration AdaptConfiguration(ClusterConfiguration configuration) {
  configuration.server_count = 0;
  configuration.has_shadow_log = false;
  configuration.node_counts.fill(2);
  configuration.controller.initial_segment_count = PageHistory::kSegmentCount;
  configuration.volume.max_cut_count = 1024;
  return configuration;
}

class LossScenario : public Scenario {
 public:
  LossScenario(uint64_t seed, const ClusterConfiguration& configuration, Random& random)
      : Scenario(seed, AdaptConfiguration(configuration)), random_(random) {
    writer_.emplace(*this, "writer", "a");
    GetWorkload().AllowLostSuffix();
  }

  void RunRandomRestores() {
    for (int round = 0; round < 3 && !testing::Test::HasFailure(); ++round) {
      ASSERT_TRUE(WaitForPromotion());
      GetOperator().RequireRedundancy();
      // Their WAL positions would reveal each rollback.
      CutPower(GetControllers());
      ASSERT_NO_FATAL_FAILURE(RestoreDisks(ExtendHistory()));
      ASSERT_NO_FATAL_FAILURE(OpenVolume());
      if (!writer_->IsPromoted()) return;
      ASSERT_NO_FATAL_FAILURE(CommitAcrossRestart());
    }
  }

  void ReturnLogNodeBetweenFences(bool restarts_peers) {
    ASSERT_NO_FATAL_FAILURE(RestoreAllButOneLogNode());
    ASSERT_TRUE(WaitForProbe("recovery.retry") && WaitForProbe("recovery.incomplete_log"));
    Lsn required_lsn = Lsn::GetMax();
    ASSERT_TRUE(AcceptReportedLoss(required_lsn));
    // The attempt has its read quorum, and waits for the missing node. That one only reaches its peers.
    const Machines late_nodes = GetMachines({"log-a0"});
    SetLinksBlocked({&writer_->GetMachine()}, late_nodes, true);
    Sleep(50ms);
    StartStoppedMachines(late_nodes);
    Sleep(500ms);
    if (restarts_peers) {
      // Each saves the VDL that it has heard, and trims its log to it at the next start.
      for (Machine* node : GetLogNodes()) ShutDownNode(*node);
      StartStoppedMachines(GetLogNodes());
    }
    ASSERT_TRUE(WaitUntil([&] { return !AcceptReportedLoss(required_lsn) && writer_->IsPromoted(); }, 30s));
    SetLinksBlocked({&writer_->GetMachine()}, late_nodes, false);
    ASSERT_NO_FATAL_FAILURE(ExpectPrefix(required_lsn));
    CommitAcrossRestart();
  }

  // Returns whether the volume opens again, with the accepted prefix.
  bool FailOverAfterAcceptedLoss(bool does_log_node_return) {
    RestoreAllButOneLogNode();
    Lsn required_lsn = Lsn::GetMax();
    EXPECT_TRUE(AcceptReportedLoss(required_lsn) && WaitForPromotion());
    // No node has heard a VDL of the new epoch by then.
    Sleep(50ms);
    writer_->GetMachine().CutPower();
    if (does_log_node_return) StartStoppedMachines(GetNodes());
    Sleep(1s);
    RestartWriter();
    if (!WaitForPromotion()) return false;
    ExpectPrefix(required_lsn);
    return true;
  }

 private:
  // The node stays down. Its VDL is above the restored log, whose last commits only the log segment has.
  void RestoreAllButOneLogNode() {
    ASSERT_TRUE(WaitForPromotion());
    GetOperator().RequireRedundancy();
    CutPower(GetControllers());
    for (int count = 0; count < 3; ++count) ASSERT_EQ(history_.CommitTransaction(*writer_, 6, 20), absl::OkStatus());
    ClusterSnapshot snapshot = TakeSnapshot();
    CommitTransaction();
    Sleep(1s);
    snapshot.erase("log-a0");
    CutPower(GetNodes());
    for (const auto& [name, disk_snapshot] : snapshot) {
      GetMachine(name).GetDisk().RestoreSnapshot(disk_snapshot);
      GetMachine(name).Restart();
    }
    RestartWriter();
    Sleep(5s);
  }

  ClusterSnapshot TakeSnapshot() {
    ClusterSnapshot snapshot;
    for (Machine* node : GetNodes()) snapshot[node->name] = node->GetDisk().TakeSnapshot();
    return snapshot;
  }

  // Returns false if the writer reports none. Otherwise lowers `required_lsn` to the end of the intact prefix.
  bool AcceptReportedLoss(Lsn& required_lsn) {
    const absl::StatusOr<pb::ServerStatus> status = GetOperator().FetchServerStatus(writer_->GetMachine());
    if (!status.ok() || !status->data_loss().has_intact_lsn()) return false;
    required_lsn = std::min(required_lsn, Lsn::FromValue(status->data_loss().intact_lsn()));
    GetOperator().AcceptDataLoss(status->data_loss());
    return true;
  }

  bool WaitForProbe(const char* name) {
    const uint64_t count = GetSimulator().GetProbeCount(name);
    return WaitUntil([&] { return GetSimulator().GetProbeCount(name) > count; }, 30s, 100us);
  }

  bool WaitForPromotion() {
    return WaitUntil([&] { return writer_->IsPromoted(); }, 30s);
  }

  void RestartWriter() {
    writer_->snapshot.reset();
    writer_->GetMachine().Restart();
    // Until the new process has run, IsPromoted describes the previous one.
    RunOnLoop(writer_->GetMachine().GetMainLoop(), [] {});
  }

  void CommitTransaction() {
    const size_t state_count = history_.GetStates().size();
    absl::Status status;
    const auto try_commit = [&] {
      if (!writer_->IsPromoted()) return false;
      status =
          history_.CommitTransaction(*writer_, random_.DrawChoice({2, 2, 5, 5, 40}), random_.DrawChoice({20, 1500}));
      return history_.GetStates().size() > state_count;
    };
    ASSERT_TRUE(WaitUntil(try_commit, 30s)) << status;
    ASSERT_EQ(status, absl::OkStatus());
  }

  // Returns snapshots in order, each of one moment, mostly during a commit.
  std::vector<ClusterSnapshot> ExtendHistory() {
    std::vector<ClusterSnapshot> snapshots;
    for (int step = 0; step < 30 && !testing::Test::HasFailure(); ++step) {
      if (step % 5 == 2) {
        Spawn([&] {
          Sleep(random_.DrawDuration({}, random_.DrawChoice<Duration>({3ms, 60ms})));
          snapshots.push_back(TakeSnapshot());
        });
      }
      CommitTransaction();
      Sleep(random_.DrawChoice<Duration>({0ms, 0ms, 5ms, 300ms}));
      if (random_.DrawBoolean(0.1)) writer_->snapshot = writer_->PageEngine::GetOldestSnapshot();
      if (!random_.DrawBoolean(0.05)) continue;
      // Only the loss of a commit that a lease has shown needs consent.
      Sleep(400ms);
      RestartWriter();
    }
    Sleep(random_.DrawChoice<Duration>({400ms, 3s}));
    return snapshots;
  }

  void RestoreDisks(const std::vector<ClusterSnapshot>& snapshots) {
    const bool keeps_writer = random_.DrawBoolean(0.4);
    const bool keeps_log_nodes = random_.DrawBoolean(0.3);
    is_one_moment_ = random_.DrawBoolean(0.7);
    late_node_ = random_.DrawBoolean() ? random_.DrawElement(GetNodes()) : nullptr;
    spdlog::warn("restoring: keeps_writer={} keeps_log_nodes={} is_one_moment={} late_node={}", keeps_writer,
                 keeps_log_nodes, is_one_moment_, late_node_ == nullptr ? "" : late_node_->name);
    if (!keeps_writer) writer_->GetMachine().CutPower();
    Machines nodes = GetNodes();
    if (keeps_log_nodes) std::erase_if(nodes, [](const Machine* node) { return IsLogNode(*node); });
    CutPower(nodes);
    const ClusterSnapshot& common_snapshot = random_.DrawElement(snapshots);
    for (Machine* node : nodes) {
      if (node == late_node_) continue;
      const bool is_common = is_one_moment_ || random_.DrawBoolean(0.6);
      node->GetDisk().RestoreSnapshot((is_common ? common_snapshot : random_.DrawElement(snapshots)).at(node->name));
      node->Restart();
      Sleep(random_.DrawChoice<Duration>({0ms, 0ms, 300ms}));
    }
    Sleep(random_.DrawChoice<Duration>({0s, 3s}));
    RestartWriter();
  }

  // Consents to each loss that the writer reports, and expects that no further commit is lost.
  void OpenVolume() {
    Lsn required_lsn = Lsn::GetMax();
    const auto is_open = [&] {
      if (AcceptReportedLoss(required_lsn)) {
        if (random_.DrawBoolean(0.05)) RestartWriter();
        if (random_.DrawBoolean(0.1)) StartStoppedMachines(GetNodes());
      }
      return writer_->IsPromoted();
    };
    if (!WaitUntil(is_open, 20s, 50ms)) {
      StartStoppedMachines(GetNodes());
      const bool has_opened = WaitUntil(is_open, 30s, 50ms);
      ASSERT_TRUE(has_opened || !is_one_moment_) << "disks of one moment do not open";
      if (!has_opened) return;
    }
    ExpectPrefix(required_lsn);
  }

  // The late node has commits that the loss has discarded.
  void CommitAcrossRestart() {
    if (random_.DrawBoolean()) StartStoppedMachines(GetNodes());
    for (int count = 0; count < 3; ++count) ASSERT_NO_FATAL_FAILURE(CommitTransaction());
    if (random_.DrawBoolean()) CutPower(GetNodes());
    StartStoppedMachines(GetNodes());
    StartStoppedMachines(GetControllers());
    RestartWriter();
    ASSERT_TRUE(WaitForPromotion());
    ExpectPrefix(Lsn::GetMax());
    GetOperator().RequireRedundancy();
    ASSERT_NO_FATAL_FAILURE(CommitTransaction());
    ExpectPrefix(Lsn::GetMax());
  }

  void ExpectPrefix(Lsn required_lsn) {
    writer_->snapshot = writer_->PageEngine::GetOldestSnapshot();
    const absl::StatusOr<size_t> index = history_.FindCurrentState(*writer_);
    writer_->snapshot.reset();
    ASSERT_EQ(index.status(), absl::OkStatus());
    if (*index + 1 < history_.GetStates().size()) {
      ASSERT_GT(history_.GetStates()[*index + 1].lsn, required_lsn) << "a commit was lost without consent";
    }
    history_.TruncateStates(*index);
  }

  Random& random_;
  PageHistory history_{random_};
  std::optional<HoldingWriter> writer_;
  // Keeps its current disk, and starts late.
  Machine* late_node_ = nullptr;
  bool is_one_moment_ = true;
};

using AcceptedLossTest = testing::TestWithParam<uint64_t>;
INSTANTIATE_TEST_SUITE_P(Seeds, AcceptedLossTest, testing::ValuesIn(ListSeeds("HEXAD_PAGE_HISTORY_SEEDS", 6)),
                         testing::PrintToStringParamName());

TEST_P(AcceptedLossTest, OpensAPrefixAndKeepsLaterCommits) {
  Random random(GetParam());
  ClusterConfiguration configuration = DrawConfiguration(random);
  configuration.log_nodes_per_site = random.DrawChoice({0, 3});
  LossScenario scenario(GetParam(), configuration, random);
  scenario.GetSimulator().RunFiber([&](Environment&) { scenario.RunRandomRestores(); });
}

ClusterConfiguration CreateLogConfiguration() {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.log_nodes_per_site = 3;
  configuration.volume.mark_interval = 200ms;
  configuration.volume.silence_timeout = 2s;
  configuration.storage.gossip_period = 50ms;
  return configuration;
}

TEST(LateLogNodeTest, ReturnBeforeTheStorageLimitLosesNoKeptCommit) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Random random(seed);
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    LossScenario scenario(seed, CreateLogConfiguration(), random);
    scenario.GetSimulator().RunFiber(
        [&](Environment&) { scenario.ReturnLogNodeBetweenFences(/*restarts_peers=*/seed > 2); });
  }
}

// Recovery ignores the node's void VDL, and must not ask its copy for log batches that it has trimmed.
TEST(LateLogNodeTest, ReturnAfterTheCutDoesNotBlockAFailover) {
  ExpectRequirement([](uint64_t seed, bool does_log_node_return) {
    Random random(seed);
    LossScenario scenario(seed, CreateLogConfiguration(), random);
    bool has_opened = false;
    scenario.GetSimulator().RunFiber(
        [&](Environment&) { has_opened = scenario.FailOverAfterAcceptedLoss(does_log_node_return); });
    return has_opened;
  });
}

}  // namespace
}  // namespace hexad::simulation
