// A commit whose only remaining copies are in damaged last WAL groups. See journal/bugs/damaged_wal_tail.md.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <optional>

#include "simulation/cluster/page_engine.h"
#include "simulation/cluster/scripted_scenario.h"
#include "storage/wal/wal_format.h"

namespace hexad::simulation {
namespace {

constexpr PageId kMarkerPage{0, 1};

class DamagedTailTest : public testing::TestWithParam<uint64_t> {
 protected:
  static ClusterConfiguration CreateConfiguration() {
    ClusterConfiguration configuration = CreateSmallConfiguration();
    configuration.server_count = 0;
    configuration.controller.initial_segment_count = 1;
    configuration.volume = {};
    configuration.storage = {};
    return configuration;
  }

  // Runs `body` after a commit of the marker 'a'. No controller saves WAL positions meanwhile.
  void RunTest(const std::function<void()>& body) {
    scenario_.GetSimulator().RunFiber([&](Environment&) {
      writer_.emplace(scenario_, "engine", "a");
      ASSERT_TRUE(WaitUntil([&] { return writer_->IsPromoted(); }, 20s));
      scenario_.GetOperator().RequireRedundancy();
      CommitMarker('a');
      Sleep(1s);
      Scenario::CutPower(scenario_.GetControllers());
      body();
    });
  }

  void CommitMarker(char marker) {
    RedoTransaction transaction;
    PageEngine::AddPage(kMarkerPage, std::string(1, marker), transaction);
    ASSERT_EQ(writer_->Commit(transaction, 10s), absl::OkStatus());
  }

  // Returns 0 if the volume does not open.
  char ReadMarker() {
    // Until a new process has run, IsPromoted describes the previous one.
    Sleep(100ms);
    if (!WaitUntil([&] { return writer_->IsPromoted(); }, 30s)) return 0;
    const auto page = std::make_unique<Page>();
    writer_->UseVolume([&](volume::Volume& volume) {
      EXPECT_EQ(volume.ReadPage(kMarkerPage, writer_->GetOldestSnapshot(), *page, GetTime() + 10s), absl::OkStatus());
    });
    return page->payload[kSlotArrayOffset];
  }

  // Cuts the power, and inverts the byte at `offset` of each node's last group.
  void DamageLastGroups(const Machines& nodes, size_t offset = 0) {
    for (Machine* node : nodes) {
      const storage::WalPosition end = scenario_.GetOperator().FetchNodeStatus(*node).value().wal_position();
      node->CutPower();
      node->GetDisk().CorruptByte(storage::GetWalFileName(storage::GetWalFile(end)),
                                  storage::GetWalOffset(end) - kDiskBlockBytes + offset);
    }
  }

  // Site b misses the marker 'b', site a has it in damaged groups, and site c stays down.
  void HideCommit() {
    Scenario::CutPower(scenario_.ListNodesInSite("b"));
    CommitMarker('b');
    writer_->GetMachine().CutPower();
    Scenario::CutPower(scenario_.ListNodesInSite("c"));
    // The checksum, the version, the position or the end of the previous group.
    DamageLastGroups(scenario_.ListNodesInSite("a"), std::array{0, 4, 8, 16}[GetParam()]);
    for (const char* site : {"a", "b"}) Scenario::StartStoppedMachines(scenario_.ListMachinesInSite(site));
    writer_->GetMachine().Restart();
    Sleep(5s);
  }

  uint64_t GetProbeCount(const std::string& name) { return scenario_.GetSimulator().GetProbeCount(name); }

  std::optional<PageEngine> writer_;
  Scenario scenario_{GetParam() + 1, CreateConfiguration()};
};

INSTANTIATE_TEST_SUITE_P(Seeds, DamagedTailTest, testing::Range<uint64_t>(0, 4));

TEST_P(DamagedTailTest, VolumeStaysClosedAfterDeclareLostUntilADiskReturns) {
  RunTest([&] {
    HideCommit();
    scenario_.GetOperator().DeclareLost(scenario_.ListNodesInSite("c"));
    EXPECT_EQ(ReadMarker(), 0);
    scenario_.ListVoterNodes("c").front()->Restart();
    EXPECT_EQ(ReadMarker(), 'b');
  });
}

TEST_P(DamagedTailTest, EvidenceSurvivesRestartsThatOverwriteTheGroup) {
  RunTest([&] {
    HideCommit();
    for (const auto stop : {&Machine::Kill, &Machine::CutPower}) {
      std::ranges::for_each(scenario_.ListNodesInSite("a"), stop);
      Scenario::StartStoppedMachines(scenario_.ListNodesInSite("a"));
      Sleep(2s);
    }
    scenario_.GetOperator().DeclareLost(scenario_.ListNodesInSite("c"));
    EXPECT_EQ(ReadMarker(), 0);
  });
}

TEST_P(DamagedTailTest, NeitherEmptyDisksNorRepairHideTheLoss) {
  RunTest([&] {
    HideCommit();
    const pb::Copy lost_copy = scenario_.GetFirstVoter("c");
    for (Machine* node : scenario_.ListNodesInSite("c")) node->GetDisk().Wipe();
    Scenario::StartStoppedMachines(scenario_.GetMachines());
    EXPECT_EQ(ReadMarker(), 0);
    EXPECT_EQ(scenario_.GetFirstVoter("c").id(), lost_copy.id());
  });
}

TEST_P(DamagedTailTest, AcceptedDamageOpensTheIntactPrefix) {
  RunTest([&] {
    HideCommit();
    scenario_.GetOperator().DeclareLost(scenario_.ListNodesInSite("c"));
    Sleep(5s);
    EXPECT_FALSE(writer_->IsPromoted());
    scenario_.GetOperator().AcceptWalDamage();
    EXPECT_EQ(ReadMarker(), 'a');
  });
}

TEST_P(DamagedTailTest, PowerLossWithTornWritesEverywhereNeedsNoOperator) {
  RunTest([&] {
    CommitMarker('b');
    Sleep(50ms);
    writer_->GetMachine().CutPower();
    Machines nodes;
    for (const char* site : {"a", "b", "c"})
      std::ranges::copy(scenario_.ListVoterNodes(site), std::back_inserter(nodes));
    // One copy stays down, and one is intact.
    nodes[0]->CutPower();
    nodes[1]->CutPower();
    DamageLastGroups({nodes.begin() + 2, nodes.end()});
    Scenario::StartStoppedMachines({nodes.begin() + 1, nodes.end()});
    writer_->GetMachine().Restart();
    EXPECT_EQ(ReadMarker(), 'b');
    EXPECT_EQ(GetProbeCount("storage.damaged_tail"), 4);

    // Verification has cleared the evidence, also on disk.
    Sleep(2s);
    writer_->GetMachine().CutPower();
    Scenario::CutPower(scenario_.GetNodes());
    Scenario::StartStoppedMachines({nodes.begin() + 2, nodes.end()});
    scenario_.GetOperator().DeclareLost({nodes[0], nodes[1]});
    writer_->GetMachine().Restart();
    EXPECT_EQ(ReadMarker(), 'b');
  });
}

}  // namespace
}  // namespace hexad::simulation
