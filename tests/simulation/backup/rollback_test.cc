// A cluster whose disks and etcd all return to an earlier state reuses its LSNs. The workload's checkers know only one
// history, so the test is the engine. HEXAD_BACKUP_SEEDS="FIRST COUNT" selects other seeds.
#include <gtest/gtest.h>

#include "backup/restore/archive_verifier.h"
#include "simulation/backup/archived_cluster.h"
#include "simulation/cluster/page_engine.h"
#include "simulation/seed_range.h"

namespace hexad::simulation {
namespace {

constexpr SegmentId kSegmentCount = 2;
constexpr PageIndex kPageCount = 6;

// The text that each written page starts with.
using PageTexts = std::map<PageId, std::string>;

class RollbackTest : public testing::TestWithParam<uint64_t> {
 protected:
  struct Snapshot {
    std::vector<SimulatedDisk::Snapshot> disks;
    SimulatedKeyValueStore::Snapshot etcd;
    PageTexts texts;
  };

  SimulatedCluster& GetCluster() { return source->GetCluster(); }

  void CommitPages(int64_t commit_count) {
    source->GetOperator().RequireCondition(
        [&] { return server->IsPromoted() ? absl::OkStatus() : absl::UnavailableError("there is no writer"); });
    for (; commit_count > 0; --commit_count, Sleep(random.DrawDuration({}, 100ms))) {
      const PageId page{static_cast<SegmentId>(random.DrawIndex(kSegmentCount)),
                        static_cast<PageIndex>(1 + random.DrawIndex(kPageCount))};
      RedoTransaction transaction;
      PageEngine::AddPage(page, texts[page] = fmt::format("{:016x}", random.DrawBits()), transaction);
      source->GetOperator().RequireCondition([&] { return server->Commit(transaction, 5s); });
    }
  }

  // Each restart of the server opens an epoch.
  void RunEpochs() {
    for (int64_t count = random.DrawInteger(0, 2); count > 0; --count) {
      CommitPages(random.DrawInteger(0, 10));
      server->GetMachine().Restart();
      Sleep(1ms);
    }
    CommitPages(random.DrawInteger(1, 30));
    source->RequireCurrentBackup();
    texts_by_time[ArchivedCluster::GetWallTimeUs()] = texts;
    source->RequireCurrentBackup();
  }

  Machines ListMachines(bool includes_controllers) {
    Machines machines = includes_controllers ? GetCluster().GetMachines() : GetCluster().GetNodes();
    machines.push_back(&server->GetMachine());
    return machines;
  }

  Snapshot TakeSnapshot() {
    Snapshot snapshot{.etcd = GetCluster().GetSimulator().GetKeyValueStore().TakeSnapshot(), .texts = texts};
    for (Machine* machine : GetCluster().GetMachines()) snapshot.disks.push_back(machine->GetDisk().TakeSnapshot());
    return snapshot;
  }

  void RestoreSnapshot(const Snapshot& snapshot) {
    // A controller that keeps running has the redo and the cuts of the abandoned history.
    const bool restarts_controllers = random.DrawBoolean(0.7);
    const Machines machines = ListMachines(restarts_controllers);
    for (Machine* machine : machines) machine->CutPower();
    for (size_t index = 0; index < snapshot.disks.size(); ++index) {
      Machine& machine = *GetCluster().GetMachines()[index];
      if (!machine.IsRunning()) machine.GetDisk().RestoreSnapshot(snapshot.disks[index]);
    }
    GetCluster().GetSimulator().GetKeyValueStore().RestoreSnapshot(snapshot.etcd);
    texts = snapshot.texts;
    for (Machine* machine : machines) machine->Restart();
    if (restarts_controllers) return Sleep(1ms);
    // Otherwise they would tell the nodes of the later epochs, and the nodes would refuse etcd.
    GetCluster().SetLinksBlocked(GetCluster().GetControllers(), GetCluster().GetNodes(), true);
    Sleep(1ms);
    CommitPages(random.DrawInteger(0, 80));
    for (Machine* controller : GetCluster().GetControllers()) {
      controller->Restart();
      GetCluster().SetLinksBlocked({controller}, GetCluster().GetNodes(), false);
      CommitPages(random.DrawInteger(0, 10));
    }
  }

  void CheckRestore(const backup::RestoreTarget& target, const PageTexts& expected_texts) {
    backup::Archive archive = source->OpenArchive();
    const absl::StatusOr<pb::RestoreSpec> spec = backup::ResolveRestore(archive, target);
    ASSERT_TRUE(spec.ok()) << spec.status();
    const absl::StatusOr<PageContents> pages = ReplayPages(archive, *spec);
    ASSERT_TRUE(pages.ok()) << pages.status();
    EXPECT_EQ(pages->size(), expected_texts.size());
    for (const auto& [page, text] : expected_texts) {
      EXPECT_TRUE(pages->contains(page) && pages->at(page).find(text) != std::string::npos)
          << "page " << page.index << " of segment " << page.segment << " at LSN " << spec->target().lsn();
    }
  }

  void CheckRestores() {
    CheckRestore({}, texts);
    for (const auto& [time_us, expected_texts] : texts_by_time) CheckRestore({.time_us = time_us}, expected_texts);
    backup::Archive archive = source->OpenArchive();
    EXPECT_TRUE(backup::VerifyArchive(archive, [](const std::string&) {}).value().problems.empty());
    for (const auto& [first_lsn, last_lsn] :
         backup::ListLsnOverlaps(backup::ListReplayableRanges(archive.GetCatalog()))) {
      EXPECT_TRUE(absl::IsOutOfRange(backup::ResolveRestore(archive, {.lsn = Lsn::FromValue(first_lsn)}).status()));
    }
  }

  void RunScript(Duration retention, const std::function<void()>& script) {
    ClusterConfiguration configuration = CreateSmallConfiguration();
    configuration.server_count = 0;
    configuration.controller.initial_segment_count = kSegmentCount;
    backup::ArchiverOptions options = CreateSmallArchiverOptions();
    options.servers = {{"a", "server:1"}};
    options.retention = retention;
    source.emplace(random.DrawBits(), configuration, options, store);
    GetCluster().GetSimulator().RunFiber([&](Environment&) {
      GetCluster().GetWorkload().GetDurabilityChecker().GetDistributionChecker().Disable();
      server = new PageEngine(GetCluster(), "server", "a");
      script();
    });
  }

  Random random{GetParam()};
  SimulatedObjectStore store;
  std::optional<ArchivedCluster> source;
  // It must outlive the simulation.
  PageEngine* server = nullptr;
  PageTexts texts;
  std::map<int64_t, PageTexts> texts_by_time;
};

TEST_P(RollbackTest, EveryHistoryRestoresItsOwnPages) {
  RunScript(1h, [&] {
    std::vector<Snapshot> snapshots;
    for (int round = 0; round < 3; ++round) {
      RunEpochs();
      snapshots.push_back(TakeSnapshot());
      RunEpochs();
      RestoreSnapshot(random.DrawElement(snapshots));
      RunEpochs();
      CheckRestores();
    }
  });
}

TEST_P(RollbackTest, AbandonedHistoryExpires) {
  RunScript(4s, [&] {
    RunEpochs();
    const Snapshot snapshot = TakeSnapshot();
    server->GetMachine().Restart();
    Sleep(1ms);
    RunEpochs();
    RestoreSnapshot(snapshot);
    RunEpochs();
    EXPECT_GT(source->GetProbeCount("backup.history_begun"), 0);
    EXPECT_TRUE(WaitUntil([&] { return source->OpenArchive().GetCatalog().former_histories().empty(); }, 20s, 500ms));
    CheckRestore({}, texts);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, RollbackTest, testing::ValuesIn(ListSeeds("HEXAD_BACKUP_SEEDS", 10)),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace hexad::simulation
