// No start of a node, with any directory, name or etcd, makes an intact disk unusable. RunScenario ends by requiring
// six copies of everything and every acknowledged commit.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "metadata/history.h"
#include "metadata/keys.h"
#include "simulation/cluster/scripted_scenario.h"
#include "storage/retired_files.h"

namespace hexad::simulation {
namespace {

using testing::HasSubstr;
using DiskImages = std::map<std::string, SimulatedDisk::Snapshot>;

ClusterConfiguration CreateConfiguration(size_t nodes_per_site = 2) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.node_counts.fill(nodes_per_site);
  return configuration;
}

// As under a service manager.
void RestartNodesOnExit(Scenario& scenario) {
  for (Machine* node : scenario.GetNodes()) {
    scenario.AllowExit(*node, [node] {
      if (node->is_powered && !node->IsRunning()) node->Restart();
    });
  }
}

DiskImages TakeDiskImages(const Machines& nodes) {
  DiskImages images;
  for (Machine* node : nodes) images[node->name] = node->GetDisk().TakeSnapshot();
  return images;
}

void RestoreDiskImages(Scenario& scenario, const DiskImages& images) {
  for (const auto& [name, image] : images) scenario.GetMachine(name).GetDisk().RestoreSnapshot(image);
}

pb::NodeRecord ReadNodeRecord(Scenario& scenario, const std::string& name) {
  return *scenario.GetStore().ReadNodeRegistration(name, kNoDeadline).value().node;
}

size_t CountRetiredFiles(Machine& node) {
  return std::ranges::count_if(node.GetDisk().GetFileSizes(),
                               [](const auto& file) { return file.first.starts_with(storage::kRetiredFilePrefix); });
}

uint64_t CountDeletedCopies(Scenario& scenario) {
  return scenario.GetSimulator().GetProbeCount("storage.copy_removed");
}

void WaitUntilTrue(Scenario& scenario, std::string_view description, const std::function<bool()>& condition) {
  scenario.GetOperator().RequireCondition(
      [&] { return condition() ? absl::OkStatus() : absl::UnavailableError(std::string(description)); });
}

void DrainNode(Scenario& scenario, const std::string& name) {
  ASSERT_EQ(scenario.GetStore().SetNodeDraining(name, true, kNoDeadline), absl::OkStatus());
  WaitUntilTrue(scenario, "the node still has copies",
                [&] { return scenario.GetStore().ReadNodeView(name, kNoDeadline)->memberships.empty(); });
}

// Runs a second process with the name of `node` on `host`, and returns the result of its start.
absl::Status StartSecondProcess(Scenario& scenario, const Machine& node, Machine& host) {
  const auto result = std::make_shared<std::optional<absl::Status>>();
  host.Start([&scenario, &node, &host, result](Environment& environment) {
    storage::StorageOptions options = scenario.GetConfiguration().storage;
    options.name = node.name;
    options.site = node.site;
    options.address = Scenario::GetAddress(host);
    metadata::ClusterStore store(scenario.GetSimulator().GetKeyValueStore().GetClient(host));
    storage::StorageNode process(environment, store, options);
    *result = process.Start();
    SleepForever();
  });
  WaitUntilTrue(scenario, "the second process has not started", [&] { return result->has_value(); });
  return **result;
}

Machines ListServersAndControllers(Scenario& scenario) {
  Machines machines = scenario.GetServers();
  std::ranges::copy(scenario.GetControllers(), std::back_inserter(machines));
  return machines;
}

// Starts `machines` once on the etcd of `backup`, after its revision has overtaken the current one's, and then puts the
// current one back.
void StartOnceOnOldEtcd(Scenario& scenario, const SimulatedKeyValueStore::Snapshot& backup, const Machines& machines) {
  SimulatedKeyValueStore& etcd = scenario.GetSimulator().GetKeyValueStore();
  RestartNodesOnExit(scenario);
  scenario.RunLoad(100ms);
  Scenario::CutPower(machines);
  const SimulatedKeyValueStore::Snapshot current = etcd.TakeSnapshot();
  const uint64_t deleted_count = CountDeletedCopies(scenario);

  etcd.RestoreSnapshot(backup);
  while (etcd.TakeSnapshot().revision <= current.revision) {
    ASSERT_EQ(scenario.GetStore().RequestSwitchover({}, kNoDeadline), absl::OkStatus());
  }
  Scenario::StartStoppedMachines(machines);
  scenario.ExpectNoCommit(5s);
  EXPECT_GT(scenario.GetSimulator().GetProbeCount("storage.etcd_refused"), 0);
  EXPECT_EQ(CountDeletedCopies(scenario), deleted_count);
  EXPECT_TRUE(std::ranges::any_of(scenario.ReadVolume().nodes, &pb::NodeRecord::is_etcd_behind));

  Scenario::CutPower(machines);
  etcd.RestoreSnapshot(current);
}

// etcd may have been restored during the pause. The controller's comparisons would still hold.
void ExpectNewTermAfterPause(bool is_awaiting_reply) {
  RunScenario(CreateConfiguration(3), [&](Scenario& scenario) {
    const auto get_term_id = [&] { return metadata::GetNewestPosition(scenario.ReadVolume().history).term_id(); };
    const auto move_copy = [&] {
      const auto get_epoch = [&] { return scenario.ReadVolume().memberships[0].epoch(); };
      const uint32_t epoch = get_epoch();
      ASSERT_EQ(scenario.GetOperator().ReplaceCopy(0, scenario.ListVoterNodes("a").front()->name), absl::OkStatus());
      WaitUntilTrue(scenario, "the copy has not moved", [&] { return get_epoch() >= epoch + 3; });
      Sleep(1s);
    };
    move_copy();
    const uint64_t term_id = get_term_id();
    move_copy();
    ASSERT_EQ(get_term_id(), term_id);

    Machine& active = scenario.GetMachine(scenario.GetStore().ReadController(kNoDeadline).value().controller.name());
    for (Machine* controller : scenario.GetControllers()) {
      if (controller != &active) controller->Kill();
    }
    SimulatedKeyValueStore& etcd = scenario.GetSimulator().GetKeyValueStore();
    etcd.SetWriteObserver([&](const metadata::KeyValueTransaction& transaction) {
      if (std::ranges::count(transaction.writes, metadata::kControllerKey, &metadata::KeyValueTransaction::Write::key) >
          0)
        active.Pause();
    });
    if (!is_awaiting_reply) active.Pause();
    Sleep(10s);
    etcd.SetWriteObserver(nullptr);
    ASSERT_TRUE(active.IsPaused());
    active.Resume();
    Sleep(3s);
    move_copy();
    EXPECT_NE(get_term_id(), term_id);
    Scenario::StartStoppedMachines(scenario.GetControllers());
  });
}

TEST(RestoredEtcdTest, PausedControllerStartsANewTerm) { ExpectNewTermAfterPause(/*is_awaiting_reply=*/false); }

TEST(RestoredEtcdTest, ControllerPausedDuringAnUpdateStartsANewTerm) {
  ExpectNewTermAfterPause(/*is_awaiting_reply=*/true);
}

TEST(DisplacedDiskTest, TwoSitesStartOnceOnEmptyDirectories) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    const Machines nodes = scenario.GetMachines({"b0", "b1", "c0", "c1"});
    Scenario::CutPower(scenario.GetMachines());
    const DiskImages images = TakeDiskImages(nodes);
    for (Machine* node : nodes) node->GetDisk().Wipe();
    Scenario::StartStoppedMachines(scenario.GetMachines());
    scenario.ExpectNoCommit(3s);
    Scenario::CutPower(scenario.GetMachines());
    RestoreDiskImages(scenario, images);
  });
}

TEST(DisplacedDiskTest, DisksReturnAtAnyStepOfTheirReplacement) {
  RunScenario(
      CreateConfiguration(),
      [](Scenario& scenario) {
        const Machines nodes = scenario.GetMachines({"c0", "c1"});
        Scenario::CutPower(nodes);
        const DiskImages images = TakeDiskImages(nodes);
        for (Machine* node : nodes) node->GetDisk().Wipe();
        Scenario::StartStoppedMachines(nodes);
        scenario.RunLoad(scenario.GetSimulator().GetRandom().DrawDuration(50ms, 600ms));
        Scenario::CutPower(nodes);
        RestoreDiskImages(scenario, images);
      },
      12);
}

TEST(DisplacedDiskTest, EveryNodeStartsOnceOnTheNextNodesDirectory) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    const Machines& nodes = scenario.GetNodes();
    RestartNodesOnExit(scenario);
    Scenario::CutPower(nodes);
    const DiskImages images = TakeDiskImages(nodes);
    const auto get_next_name = [&](size_t index) { return nodes[(index + 1) % nodes.size()]->name; };
    for (size_t index = 0; index < nodes.size(); ++index) {
      nodes[index]->GetDisk().RestoreSnapshot(images.at(get_next_name(index)));
    }
    Scenario::StartStoppedMachines(nodes);
    Sleep(2s);
    Scenario::CutPower(nodes);
    DiskImages images_afterwards;
    for (size_t index = 0; index < nodes.size(); ++index) {
      EXPECT_THAT(ReadNodeRecord(scenario, nodes[index]->name).refusal(),
                  HasSubstr("belongs to node " + get_next_name(index)));
      images_afterwards[get_next_name(index)] = nodes[index]->GetDisk().TakeSnapshot();
    }
    RestoreDiskImages(scenario, images_afterwards);
  });
}

TEST(DamagedDiskTest, RetiredFilesStayUntilTheirCopiesAreReplaced) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    Machine& node = scenario.GetMachine("a0");
    Scenario::CutPower(scenario.GetControllers());
    node.CutPower();
    node.GetDisk().CorruptByte("manifest", 12);
    const size_t file_count =
        node.GetDisk().GetFileSizes().size() - node.GetDisk().GetFileSizes().count("manifest.new");
    for (int start_count = 0; start_count < 2; ++start_count) {
      node.Restart();
      Sleep(3s);
      EXPECT_EQ(CountRetiredFiles(node), file_count);
    }
    Scenario::StartStoppedMachines(scenario.GetControllers());
    scenario.GetOperator().RequireRedundancy();
    WaitUntilTrue(scenario, "retired files remain", [&] { return CountRetiredFiles(node) == 0; });
  });
}

TEST(DamagedDiskTest, RetiredFilesAreADataDirectoryAgainOnceRepaired) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    const Machines nodes = scenario.GetMachines({"a0", "a1", "b0"});
    Scenario::CutPower(scenario.GetControllers());
    for (Machine* node : nodes) {
      node->CutPower();
      node->GetDisk().CorruptByte("manifest", 12);
      node->Restart();
    }
    Sleep(2s);
    // The only other copies are destroyed.
    for (Machine* node : scenario.GetNodes()) {
      node->CutPower();
      SimulatedDisk::Snapshot image;
      for (const auto& [name, file] : node->GetDisk().TakeSnapshot()) {
        if (name.starts_with(storage::kRetiredFilePrefix)) image[name.substr(name.find('.') + 1)] = file;
      }
      node->GetDisk().RestoreSnapshot(image);
    }
    for (Machine* node : nodes) node->GetDisk().CorruptByte("manifest", 12);
  });
}

TEST(SecondProcessTest, IsRefusedWhileTheNodeRuns) {
  for (const bool has_cloned_disk : {false, true}) {
    RunScenario(CreateConfiguration(), [has_cloned_disk](Scenario& scenario) {
      Machine& node = scenario.GetMachine("a0");
      Machine& host = scenario.GetSimulator().AddMachine("second-host", node.site);
      if (has_cloned_disk) host.GetDisk().RestoreSnapshot(node.GetDisk().TakeSnapshot());
      const std::string record = ReadNodeRecord(scenario, "a0").SerializeAsString();
      EXPECT_THAT(StartSecondProcess(scenario, node, host).ToString(), HasSubstr("another process of node a0"));
      EXPECT_EQ(ReadNodeRecord(scenario, "a0").SerializeAsString(), record);
      host.CutPower();
    });
  }
}

TEST(SecondProcessTest, PausedNodeRegistersAgainAfterItWasDisplaced) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    Machine& node = scenario.GetMachine("a0");
    Machine& host = scenario.GetSimulator().AddMachine("second-host", node.site);
    const uint64_t incarnation = ReadNodeRecord(scenario, "a0").incarnation();
    Scenario::CutPower(scenario.GetControllers());
    node.Pause();
    ASSERT_EQ(StartSecondProcess(scenario, node, host), absl::OkStatus());
    EXPECT_NE(ReadNodeRecord(scenario, "a0").incarnation(), incarnation);
    host.CutPower();
    node.Resume();
    WaitUntilTrue(scenario, "the node is still displaced",
                  [&] { return ReadNodeRecord(scenario, "a0").incarnation() == incarnation; });
    EXPECT_EQ(CountDeletedCopies(scenario), 0);
  });
}

TEST(OldEtcdTest, BackupFromBeforeCopiesMovedIsRefused) {
  RunScenario(CreateConfiguration(3), [](Scenario& scenario) {
    const auto backup = scenario.GetSimulator().GetKeyValueStore().TakeSnapshot();
    for (const std::string site : {"a", "b", "c"}) DrainNode(scenario, scenario.GetFirstVoter(site).node());
    StartOnceOnOldEtcd(scenario, backup, scenario.GetMachines());
  });
}

TEST(OldEtcdTest, BackupFromBeforeOneCopyMovedIsRefused) {
  RunScenario(CreateConfiguration(4), [](Scenario& scenario) {
    const auto backup = scenario.GetSimulator().GetKeyValueStore().TakeSnapshot();
    scenario.ReplaceCopy(scenario.GetFirstVoter("a"));
    StartOnceOnOldEtcd(scenario, backup, scenario.GetMachines());
  });
}

TEST(OldEtcdTest, BackupFromBeforeAFailoverIsRefused) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    const auto backup = scenario.GetSimulator().GetKeyValueStore().TakeSnapshot();
    Machine& writer = scenario.WaitForWriter();
    writer.Kill();
    scenario.WaitForWriter(&writer);
    StartOnceOnOldEtcd(scenario, backup, scenario.GetMachines());
  });
}

TEST(OldEtcdTest, RunningNodesRefuseABackupFromBeforeCopiesMoved) {
  RunScenario(CreateConfiguration(3), [](Scenario& scenario) {
    const auto backup = scenario.GetSimulator().GetKeyValueStore().TakeSnapshot();
    for (const std::string site : {"a", "b", "c"}) DrainNode(scenario, scenario.GetFirstVoter(site).node());
    scenario.GetOperator().RequireRedundancy();
    StartOnceOnOldEtcd(scenario, backup, ListServersAndControllers(scenario));
  });
}

TEST(OldEtcdTest, RunningNodesRefuseABackupFromBeforeAFailover) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    const auto backup = scenario.GetSimulator().GetKeyValueStore().TakeSnapshot();
    Machine& writer = scenario.WaitForWriter();
    writer.Kill();
    scenario.WaitForWriter(&writer);
    StartOnceOnOldEtcd(scenario, backup, ListServersAndControllers(scenario));
  });
}

TEST(OldEtcdTest, BackupFromBeforeTheVolumeGrewIsRefused) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Scenario scenario(seed, CreateConfiguration(3));
    scenario.GetSimulator().RunFiber([&](Environment&) {
      ASSERT_TRUE(WaitUntil([&] { return scenario.FindWriter() != nullptr; }, 30s, 1ms));
      const auto backup = scenario.GetSimulator().GetKeyValueStore().TakeSnapshot();
      const size_t segment_count = scenario.ReadVolume().memberships.size();
      WaitUntilTrue(scenario, "the volume has not grown",
                    [&] { return scenario.ReadVolume().memberships.size() > segment_count; });
      StartOnceOnOldEtcd(scenario, backup, scenario.GetMachines());
      Scenario::StartStoppedMachines(scenario.GetMachines());
      scenario.GetOperator().RequireConvergence();
    });
  }
}

TEST(DeclaredLostTest, DisksThatReturnAfterAllAreUsedAgain) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    const Machines nodes = scenario.GetMachines({"b0", "b1", "c0", "c1"});
    Scenario::CutPower(nodes);
    for (const Machine* node : nodes) {
      ASSERT_EQ(scenario.GetStore().DeclareNodeLost(node->name, kNoDeadline), absl::OkStatus());
    }
    scenario.ExpectNoCommit(3s);
  });
}

TEST(DeclaredLostTest, NodeThatWasOnlyCutOffRegistersAgain) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    const Machines nodes = scenario.GetMachines({"c0", "c1"});
    scenario.SetIsolated(nodes, true);
    for (const Machine* node : nodes) {
      ASSERT_EQ(scenario.GetStore().DeclareNodeLost(node->name, kNoDeadline), absl::OkStatus());
    }
    scenario.RunLoad(500ms);
    scenario.SetIsolated(nodes, false);
    WaitUntilTrue(scenario, "a node is still declared lost",
                  [&] { return std::ranges::none_of(scenario.ReadVolume().nodes, &pb::NodeRecord::is_declared_lost); });
  });
}

TEST(RemovedNodeTest, StopsWithoutARestartOrARefusal) {
  const auto script = [](Scenario& scenario) {
    Machine& node = scenario.GetMachine(scenario.GetFirstVoter("b").node());
    scenario.AllowExit(node, [] {});
    DrainNode(scenario, node.name);
    ASSERT_EQ(scenario.GetStore().RemoveNode(node.name, kNoDeadline), absl::OkStatus());
    Sleep(5s);
    EXPECT_FALSE(node.IsRunning());
    EXPECT_EQ(node.GetExitReason(), fmt::format("stopped: node {} has been removed from the cluster", node.name));
    EXPECT_EQ(scenario.GetSimulator().GetProbeCount("storage.start_refused"), 0);
    ASSERT_EQ(scenario.GetStore().ReadmitNode(node.name, kNoDeadline), absl::OkStatus());
  };
  RunScenario(CreateConfiguration(3), script, 1);
}

TEST(RemovedNodeTest, IsRefusedUntilItIsAddedAgain) {
  enum class Return { kKeepsRunning, kRestarts, kRestartsEmpty };
  for (const Return kind : {Return::kKeepsRunning, Return::kRestarts, Return::kRestartsEmpty}) {
    const auto script = [kind](Scenario& scenario) {
      Machine& node = scenario.GetMachine(scenario.GetFirstVoter("b").node());
      RestartNodesOnExit(scenario);
      DrainNode(scenario, node.name);
      ASSERT_EQ(scenario.GetStore().RemoveNode(node.name, kNoDeadline), absl::OkStatus());
      if (kind != Return::kKeepsRunning) {
        node.CutPower();
        if (kind == Return::kRestartsEmpty) node.GetDisk().Wipe();
        node.Restart();
      }
      Sleep(5s);
      EXPECT_THAT(node.GetExitReason(), HasSubstr("has been removed"));
      EXPECT_TRUE(ReadNodeRecord(scenario, node.name).is_removed());
      EXPECT_THAT(scenario.GetStore().ReadNodeView(node.name, kNoDeadline)->memberships, testing::IsEmpty());
      ASSERT_EQ(scenario.GetStore().ReadmitNode(node.name, kNoDeadline), absl::OkStatus());
      WaitUntilTrue(scenario, "the node is still removed",
                    [&] { return !ReadNodeRecord(scenario, node.name).is_removed(); });
    };
    RunScenario(CreateConfiguration(3), script, 2);
  }
}

}  // namespace
}  // namespace hexad::simulation
