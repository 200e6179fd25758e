#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "protocol/log_segment.h"
#include "simulation/cluster/page_engine.h"
#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {

// A writer in site a that commits markers through the log segment. The parameter is the seed.
class LogSegmentFixture : public testing::TestWithParam<uint64_t> {
 protected:
  explicit LogSegmentFixture(size_t log_nodes_per_site = 3)
      : scenario_(GetParam(), CreateConfiguration(log_nodes_per_site)) {}

  static ClusterConfiguration CreateConfiguration(size_t log_nodes_per_site) {
    ClusterConfiguration configuration = CreateSmallConfiguration();
    configuration.log_nodes_per_site = log_nodes_per_site;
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

  // The log nodes send chunks too, as distributors.
  void SetDistributionBlocked(const Machines& data_nodes, bool is_blocked) {
    scenario_.SetLinksBlocked({&writer_->GetMachine()}, data_nodes, is_blocked);
    scenario_.SetLinksBlocked(scenario_.GetLogNodes(), data_nodes, is_blocked);
  }

  // The writer loses power before it has marked the commit, so no data copy has it.
  void CommitOnlyToLog(char marker) {
    SetDistributionBlocked(ListDataNodes(), true);
    CommitMarker(marker);
    writer_->GetMachine().CutPower();
    SetDistributionBlocked(ListDataNodes(), false);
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
  Scenario scenario_;
  std::vector<std::pair<Machine*, SimulatedDisk::Snapshot>> snapshots_;
};

}  // namespace hexad::simulation
