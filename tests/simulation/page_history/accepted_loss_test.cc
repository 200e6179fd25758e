// Beyond the fault model: disks return to a moment within a history of large commits, held redo and failovers, and one
// current disk returns at any step of the recovery. HEXAD_PAGE_HISTORY_SEEDS="FIRST COUNT" selects other seeds.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <map>
#include <optional>

#include "simulation/cluster/scripted_scenario.h"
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

ClusterConfiguration DrawLossConfiguration(Random& random) {
  ClusterConfiguration configuration = DrawConfiguration(random);
  configuration.server_count = 0;
  configuration.has_shadow_log = false;
  configuration.node_counts.fill(2);
  configuration.log_nodes_per_site = random.DrawChoice({0, 3});
  configuration.controller.initial_segment_count = PageHistory::kSegmentCount;
  configuration.volume.max_cut_count = 1024;
  return configuration;
}

class LossScenario : public Scenario {
 public:
  LossScenario(uint64_t seed, Random& random) : Scenario(seed, DrawLossConfiguration(random)), random_(random) {}

  void Run() {
    writer_.emplace(*this, "writer", "a");
    GetWorkload().AllowLostSuffix();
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

 private:
  bool WaitForPromotion() {
    return WaitUntil([&] { return writer_->IsPromoted(); }, 30s);
  }

  void RestartWriter() {
    writer_->snapshot.reset();
    writer_->GetMachine().Restart();
    // Until the new process has run, IsPromoted describes the previous one.
    Sleep(10ms);
  }

  void CommitTransaction() {
    const size_t state_count = history_.GetStates().size();
    absl::Status status;
    const auto try_commit = [&] {
      if (!writer_->IsPromoted()) return false;
      status = history_.CommitTransaction(*writer_, random_.DrawChoice({2, 2, 5, 5, 40}), random_.DrawChoice({20, 1500}));
      return history_.GetStates().size() > state_count;
    };
    ASSERT_TRUE(WaitUntil(try_commit, 30s)) << status;
    ASSERT_EQ(status, absl::OkStatus());
  }

  // Returns snapshots in order, each of one moment, mostly during a commit.
  std::vector<ClusterSnapshot> ExtendHistory() {
    std::vector<ClusterSnapshot> snapshots;
    const auto take_snapshot = [&] {
      ClusterSnapshot& snapshot = snapshots.emplace_back();
      for (Machine* node : GetNodes()) snapshot[node->name] = node->GetDisk().TakeSnapshot();
    };
    for (int step = 0; step < 30 && !testing::Test::HasFailure(); ++step) {
      if (step % 5 == 2) {
        Spawn([&] {
          Sleep(random_.DrawDuration({}, random_.DrawChoice<Duration>({3ms, 60ms})));
          take_snapshot();
        });
      }
      CommitTransaction();
      Sleep(random_.DrawChoice<Duration>({0ms, 0ms, 5ms, 300ms}));
      if (random_.DrawBoolean(0.1)) writer_->snapshot = writer_->PageEngine::GetOldestSnapshot();
      if (random_.DrawBoolean(0.05)) RestartWriter();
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
      const absl::StatusOr<pb::ServerStatus> status = GetOperator().FetchServerStatus(writer_->GetMachine());
      if (status.ok() && status->data_loss().has_intact_lsn()) {
        required_lsn = std::min(required_lsn, Lsn::FromValue(status->data_loss().intact_lsn()));
        GetOperator().AcceptDataLoss(status->data_loss());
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
  LossScenario scenario(GetParam(), random);
  scenario.GetSimulator().RunFiber([&](Environment&) { scenario.Run(); });
}

}  // namespace
}  // namespace hexad::simulation
