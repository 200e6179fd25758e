// Beyond the fault model: five of a segment's six disks are silently old. Recovery must wait for the sixth.
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>

#include "simulation/cluster/page_engine.h"
#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

ClusterConfiguration CreateConfiguration(size_t nodes_per_site) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.node_counts.fill(nodes_per_site);
  configuration.server_count = 3;
  return configuration;
}

void ReplaceWriter(Scenario& scenario) {
  Machine& writer = scenario.WaitForWriter();
  writer.CutPower();
  scenario.WaitForWriter(&writer);
  writer.Restart();
}

// Snapshots of the disks of all voters of segment 0 but one.
class OldDisks {
 public:
  // Powers off the controllers, whose saved WAL positions would reveal the rollback.
  explicit OldDisks(Scenario& scenario) : scenario_(scenario) {
    Scenario::CutPower(scenario.GetControllers());
    const pb::Membership membership = scenario.ReadVolume().memberships.at(0);
    for (const pb::Copy& voter : membership.voters()) {
      Machine& node = scenario.GetMachine(voter.node());
      if (current_node_ == nullptr) {
        current_node_ = &node;
      } else {
        snapshots_.emplace_back(&node, node.GetDisk().TakeSnapshot());
      }
    }
  }

  // Leaves the node with the current disk powered off.
  void RestoreSnapshots() {
    current_node_->CutPower();
    for (const auto& [node, snapshot] : snapshots_) node->CutPower();
    for (const auto& [node, snapshot] : snapshots_) {
      node->GetDisk().RestoreSnapshot(snapshot);
      node->Restart();
    }
  }

  // The workload checks every commit once the volume has opened.
  void ExpectRecoveryToWaitForCurrentDisk() {
    const int cut_count = scenario_.ReadVolume().volume->volume_epoch().cuts_size();
    const auto reports_incomplete_log = [&] {
      return std::ranges::any_of(scenario_.GetServers(), [&](const Machine* server) {
        const absl::StatusOr<pb::ServerStatus> status = scenario_.GetOperator().FetchServerStatus(*server);
        return status.ok() && status->is_log_incomplete() &&
               status->recovery_wait_reason().find("record count") != std::string::npos;
      });
    };
    EXPECT_TRUE(WaitUntil(reports_incomplete_log, 10s));
    Sleep(5s);
    ASSERT_EQ(scenario_.ReadVolume().volume->volume_epoch().cuts_size(), cut_count) << "recovery opened a torn log";
    current_node_->Restart();
    scenario_.WaitForWriter();
  }

 private:
  Scenario& scenario_;
  Machine* current_node_ = nullptr;
  std::vector<std::pair<Machine*, SimulatedDisk::Snapshot>> snapshots_;
};

void RestartServersOnOldDisks(Scenario& scenario, OldDisks& disks) {
  scenario.RunLoad(200ms);
  Scenario::CutPower(scenario.GetServers());
  Sleep(3s);
  disks.RestoreSnapshots();
  Scenario::StartStoppedMachines(scenario.GetServers());
  disks.ExpectRecoveryToWaitForCurrentDisk();
}

TEST(TornLogTest, WaitsForRecordsBelowTheVdlThatOtherSegmentsHeard) {
  RunScenario(CreateConfiguration(4), [](Scenario& scenario) {
    OldDisks disks(scenario);
    RestartServersOnOldDisks(scenario, disks);
  });
}

TEST(TornLogTest, ConsentOpensNoLogBelowTheStoredPages) {
  RunScenario(CreateConfiguration(4), [](Scenario& scenario) {
    OldDisks disks(scenario);
    scenario.RunLoad(200ms);
    Sleep(1s);
    Scenario::CutPower(scenario.GetServers());
    disks.RestoreSnapshots();
    Scenario::StartStoppedMachines(scenario.GetServers());
    std::optional<pb::DataLoss> loss;
    ASSERT_TRUE(WaitUntil([&] { return (loss = scenario.GetOperator().FindDataLoss()).has_value(); }, 10s));
    EXPECT_FALSE(loss->has_intact_lsn());
    scenario.GetOperator().AcceptDataLoss(*loss);
    disks.ExpectRecoveryToWaitForCurrentDisk();
  });
}

TEST(TornLogTest, ConsentOpensNoLogAtADeltaEndWithinATransaction) {
  ClusterConfiguration configuration = CreateConfiguration(4);
  configuration.server_count = 0;
  configuration.controller.initial_segment_count = 2;
  configuration.volume.max_batch_bytes = 512;
  // The second term does not advance the minimum read point, so its redo goes to delta files.
  configuration.volume.replica_grace_period = 1h;
  Scenario scenario(1, configuration);
  std::optional<PageEngine> writer;
  scenario.GetSimulator().RunFiber([&](Environment&) {
    writer.emplace(scenario, "writer", "a");
    const auto restart_writer = [&] {
      writer->GetMachine().Restart();
      Sleep(100ms);
    };
    // Each record is a batch.
    const auto write_pages = [&](std::initializer_list<PageId> pages) {
      ASSERT_TRUE(WaitUntil([&] { return writer->IsPromoted(); }, 20s));
      RedoTransaction transaction;
      for (const PageId page : pages) PageEngine::AddPage(page, std::string(1000, 'x'), transaction);
      ASSERT_EQ(writer->Commit(transaction, 1s), absl::OkStatus());
      Sleep(3s);
    };
    write_pages({{0, 1}});
    restart_writer();
    write_pages({{0, 2}});
    OldDisks disks(scenario);
    write_pages({{1, 1}, {0, 3}});
    writer->GetMachine().CutPower();
    disks.RestoreSnapshots();
    restart_writer();
    absl::StatusOr<pb::ServerStatus> status;
    const auto reports_loss = [&] {
      status = scenario.GetOperator().FetchServerStatus(writer->GetMachine());
      return status.ok() && status->has_data_loss();
    };
    ASSERT_TRUE(WaitUntil(reports_loss, 10s));
    EXPECT_FALSE(status->data_loss().has_intact_lsn()) << "the prefix has only the transaction's first record";
    EXPECT_GT(scenario.GetSimulator().GetProbeCount("recovery.delta_end_without_transaction_end"), 0);
  });
}

TEST(TornLogTest, WaitsForRecordsOfEarlierEpochs) {
  RunScenario(CreateConfiguration(4), [](Scenario& scenario) {
    OldDisks disks(scenario);
    scenario.RunLoad(200ms);
    ReplaceWriter(scenario);
    RestartServersOnOldDisks(scenario, disks);
  });
}

TEST(TornLogTest, WaitsForRecordsThatOnlyTheSuccessorKnowsOf) {
  ClusterConfiguration configuration = CreateConfiguration(2);
  configuration.server_count = 2;
  RunScenario(configuration, [](Scenario& scenario) {
    OldDisks disks(scenario);
    Machine& writer = scenario.WaitForWriter();
    scenario.RunLoad(200ms);
    Sleep(50ms);
    writer.CutPower();
    disks.RestoreSnapshots();
    disks.ExpectRecoveryToWaitForCurrentDisk();
  });
}

TEST(TornLogTest, ReplicaAndCopyAheadOfTheOpenLogAreRebuilt) {
  ClusterConfiguration configuration = CreateConfiguration(2);
  configuration.server_count = 0;
  Scenario scenario(1, configuration);
  std::deque<PageEngine> engines;
  scenario.GetSimulator().RunFiber([&](Environment&) {
    PageEngine& writer = engines.emplace_back(scenario, "writer", "a");
    ASSERT_TRUE(WaitUntil([&] { return writer.IsPromoted(); }, 20s));
    PageEngine& replica = engines.emplace_back(scenario, "replica", "b");
    replica.ForbidRestart();
    ASSERT_TRUE(WaitUntil([&] { return replica.IsAttached(); }, 20s));
    OldDisks disks(scenario);
    scenario.GetSimulator().GetKeyValueStore().BlockHost(writer.GetMachine());
    scenario.GetSimulator().GetKeyValueStore().BlockHost(replica.GetMachine());
    RedoTransaction transaction;
    PageEngine::AddPage({0, 1}, "contents", transaction);
    ASSERT_EQ(writer.Commit(transaction, 1s), absl::OkStatus());
    Sleep(3 * configuration.storage.max_redo_age);
    const pb::Copy current_copy = scenario.ReadVolume().memberships.at(0).voters(0);

    // Neither etcd nor anything that runs knows of the commit, so the log opens without it.
    replica.GetMachine().Pause();
    writer.GetMachine().Kill();
    scenario.GetSimulator().GetKeyValueStore().UnblockHost(writer.GetMachine());
    scenario.GetSimulator().GetKeyValueStore().UnblockHost(replica.GetMachine());
    disks.RestoreSnapshots();
    writer.GetMachine().Restart();
    Sleep(100ms);
    ASSERT_TRUE(WaitUntil([&] { return writer.IsPromoted(); }, 20s));
    const size_t gap_count = replica.GetGapCount();
    replica.GetMachine().Resume();
    EXPECT_TRUE(WaitUntil([&] { return replica.GetGapCount() > gap_count; }, 10s));

    // The sixth disk has materialized the commit. Its node reports the loss, and keeps the disk for the operator.
    Machine& holder = scenario.GetMachine(current_copy.node());
    const auto read_page_files = [&] {
      std::map<std::string, std::string> contents_by_name;
      for (const auto& [name, image] : holder.GetDisk().TakeSnapshot()) {
        if (!name.starts_with(fmt::format("pages-{:016x}", current_copy.id()))) continue;
        for (const auto& [index, block] : image.blocks) {
          if (block != nullptr) contents_by_name[name].append(block->data(), block->size());
        }
      }
      return contents_by_name;
    };
    const std::map<std::string, std::string> page_files = read_page_files();
    ASSERT_FALSE(page_files.empty());
    scenario.AllowExit(holder, [] {});
    Scenario::StartStoppedMachines(scenario.GetMachines());
    ASSERT_TRUE(WaitUntil([&] { return !holder.IsRunning(); }, 10s));
    EXPECT_NE(holder.GetExitReason().find("acknowledged commits have been lost"), std::string::npos);
    EXPECT_EQ(scenario.GetSimulator().GetProbeCount("storage.lost_commits_found"), 1);
    EXPECT_EQ(scenario.GetSimulator().GetProbeCount("storage.copy_diverged"), 0);
    EXPECT_TRUE(read_page_files() == page_files) << "the node has changed the page files that have the lost commit";
    holder.GetDisk().Wipe();
    holder.Restart();
    scenario.GetOperator().RequireRedundancy();
    EXPECT_EQ(std::ranges::count(scenario.ReadVolume().memberships.at(0).voters(), current_copy.id(), &pb::Copy::id),
              0);
  });
}

TEST(TornLogTest, CountsSurvivePruningRepairAndLogOnlyVoters) {
  ClusterConfiguration configuration = CreateConfiguration(4);
  configuration.volume.max_cut_count = 2;
  const auto script = [](Scenario& scenario) {
    const Machines site = scenario.ListMachinesInSite("c");
    Scenario::CutPower(site);
    scenario.WaitForLogOnlyVoters();
    scenario.RunLoad(2s);
    ReplaceWriter(scenario);
    Scenario::StartStoppedMachines(site);
    scenario.GetOperator().RequireRedundancy();
    scenario.ReplaceCopy(scenario.GetFirstVoter("a"));
    scenario.GetOperator().RequireRedundancy();
    ReplaceWriter(scenario);
    ASSERT_GT(scenario.ReadVolume().volume->volume_epoch().pruned_epoch(), 0);
    ASSERT_GT(scenario.GetSimulator().GetProbeCount("storage.full_transfer"), 0);
    EXPECT_EQ(scenario.GetSimulator().GetProbeCount("recovery.incomplete_log"), 0);
    scenario.GetOperator().RequireRedundancy();
    OldDisks disks(scenario);
    RestartServersOnOldDisks(scenario, disks);
  };
  RunScenario(configuration, script, 2);
}

}  // namespace
}  // namespace hexad::simulation
