// Archiving, retention and restore under the simulator's faults and the store's. HEXAD_BACKUP_SEEDS="FIRST COUNT"
// selects other seeds.
#include <gtest/gtest.h>

#include <cstdlib>

#include "backup/restore/archive_verifier.h"
#include "simulation/backup/restored_cluster.h"
#include "simulation/cluster/faults/fault_schedule.h"
#include "simulation/seed_range.h"

namespace hexad::simulation {
namespace {

backup::ArchiverOptions DrawArchiverOptions(Random& random) {
  backup::ArchiverOptions options = CreateSmallArchiverOptions();
  options.retention = random.DrawChoice<Duration>({3s, 8s, 1h});
  options.max_entry_bytes = random.DrawChoice({4 << 10, 1 << 20});
  options.spool_memory_bytes = random.DrawChoice({16 << 10, 1 << 20});
  options.spool_disk_bytes = random.DrawChoice({64 << 10, 16 << 20});
  options.merge_fan_in = random.DrawInteger(2, 5);
  options.min_snapshot_log_bytes = random.DrawChoice({8 << 10, 1 << 20});
  options.max_layer_count = random.DrawChoice({2, 8});
  options.max_collection_period = random.DrawChoice<Duration>({500ms, 2s});
  return options;
}

void DisturbStore(Random& random, ObjectStoreOptions& options, uint64_t size_bytes) {
  options = {};
  options.is_available = random.DrawBoolean(0.8);
  options.latency.max = random.DrawChoice<Duration>({5ms, 5ms, 300ms});
  options.failure_probability = random.DrawChoice({0.0, 0.1});
  options.lost_reply_probability = random.DrawChoice({0.0, 0.1});
  options.late_creation_probability = random.DrawChoice({0.0, 0.1});
  if (random.DrawBoolean(0.1)) options.capacity_bytes = size_bytes + (8 << 10);
}

void LoseObjects(Random& random, SimulatedObjectStore& store) {
  const double probability = random.DrawChoice({0.03, 0.3, 1.0});
  const std::string pattern = random.DrawChoice<std::string>({"/", "/log/", "/runs/", "/catalogs/"});
  std::erase_if(store.objects, [&](const auto& object) {
    return object.first.find(pattern) != std::string::npos && random.DrawBoolean(probability);
  });
}

// Wrong clocks, successors that lack acknowledged commits, and lost objects. Returns true if objects were lost.
bool InjectBackupFaults(Random& random, ArchivedCluster& source, SimulatedObjectStore& store) {
  Machines machines = source.GetCluster().GetServers();
  machines.insert(machines.end(), source.GetCluster().GetControllers().begin(),
                  source.GetCluster().GetControllers().end());
  bool has_lost_objects = false;
  for (int64_t count = random.DrawInteger(1, 5); count > 0; --count) {
    Machine* writer = source.GetCluster().FindWriter();
    const int64_t kind = random.DrawInteger(0, 3);
    if (kind == 0) {
      source.FailOverToLaggingReplica();
    } else if (kind == 1) {
      LoseObjects(random, store);
      has_lost_objects = true;
    } else {
      const Duration offset = random.DrawChoice<Duration>({300ms, 3s, 30min, 8 * 24h}) * random.DrawChoice({-1, 1});
      for (Machine* machine : machines) {
        if (machine == writer || random.DrawBoolean(0.7)) source.SetClockOffset(*machine, offset);
      }
    }
    source.GetOperator().RequireCommit();
    source.RunLoad(random.DrawDuration(100ms, 2s));
  }
  for (Machine* machine : machines) source.SetClockOffset(*machine, 0s);
  source.GetOperator().RequireCommit();
  // Until then, a time from a clock that was ahead could pass for a current one.
  Sleep(3s);
  return has_lost_objects;
}

// The archivers find a lost object only in their next collection.
void RequireIntactStore(ArchivedCluster& source) {
  source.GetOperator().RequireCondition([&] {
    backup::Archive archive = source.OpenArchive();
    HEXAD_RETURN_IF_ERROR(archive.Refresh());
    HEXAD_ASSIGN_OR_RETURN(const auto missing_runs, backup::FindMissingRuns(archive.GetStore(), archive.GetCatalog()));
    return missing_runs.empty() ? absl::OkStatus() : missing_runs.begin()->second;
  });
}

ExpectedRestore RunSource(Random& random, SimulatedObjectStore& store, bool has_backup_faults) {
  ArchivedCluster source(random.DrawBits(), DrawConfiguration(random), DrawArchiverOptions(random), store);
  FaultContext context(source.GetCluster(), source.GetOperator());
  FaultSchedule schedule(context);
  bool has_store_faults = false;
  bool has_lost_objects = false;
  ExpectedRestore restore;
  source.Run([&] {
    Spawn([&] {
      for (;; Sleep(random.DrawDuration(100ms, 1s))) {
        context.budget.ReleaseRepairedNodes();
        if (has_store_faults) DisturbStore(random, store.options, store.CountBytes());
      }
    });
    source.GetOperator().RequireCommit();
    for (int round = 0; round < 2; ++round) {
      has_store_faults = random.DrawBoolean(0.6);
      schedule.InjectFaults(random.DrawDuration(1s, 4s));
      context.EndFaults();
      if (has_backup_faults) {
        source.GetOperator().RequireCommit();
        has_lost_objects |= InjectBackupFaults(random, source, store);
      }
      has_store_faults = false;
      store.options = {};
      source.GetOperator().RequireCommit();
      if (has_lost_objects) RequireIntactStore(source);
      source.RequireCurrentBackup();
      source.CheckRandomRestores(4);
    }
    backup::Archive archive = source.OpenArchive();
    const backup::VerificationResult result = backup::VerifyArchive(archive, [](const std::string&) {}).value();
    HEXAD_CHECK(result.problems.empty(), "{}", fmt::join(result.problems, "; "));
    restore = source.CheckRestore({}).value();
    HEXAD_CHECK(has_lost_objects || source.GetProbeCount("backup.object_missing") == 0,
                "a collection has deleted a used object");
  });
  if (std::getenv("HEXAD_BACKUP_SEEDS") != nullptr) {
    for (const auto& [name, count] : source.GetCluster().GetSimulator().GetProbeCounts()) {
      if (name.starts_with("backup.")) fmt::print("probe {} {}\n", name, count);
    }
  }
  return restore;
}

void RunRestore(Random& random, SimulatedObjectStore& store, ExpectedRestore expected) {
  ClusterConfiguration configuration = DrawConfiguration(random);
  for (size_t& node_count : configuration.node_counts) node_count = std::max<size_t>(node_count, 3);
  RestoredCluster restored(random.DrawBits(), configuration, store, std::move(expected));
  restored.Run([&] {
    SimulatedCluster& cluster = restored.GetCluster();
    // One wiped disk is within the fault model, also if the volume exists by then.
    bool may_wipe = true;
    for (int64_t count = random.DrawInteger(0, 8); count > 0; --count) {
      DisturbStore(random, store.options, UINT32_MAX);
      Sleep(random.DrawDuration({}, 300ms));
      Machine& machine = *random.DrawElement(cluster.GetMachines());
      random.DrawBoolean() ? machine.Kill() : machine.CutPower();
      if (random.DrawBoolean(0.2) && std::exchange(may_wipe, false)) machine.GetDisk().Wipe();
      Sleep(random.DrawDuration({}, 300ms));
      machine.Restart();
    }
    store.options = {};
    restored.RequirePages();
  });
}

class BackupUnderFaults : public testing::TestWithParam<uint64_t> {};

TEST_P(BackupUnderFaults, RestoresAPrefixOfTheLog) {
  Random random(GetParam());
  SimulatedObjectStore store(random.DrawBits());
  ExpectedRestore expected = RunSource(random, store, /*has_backup_faults=*/false);
  EXPECT_FALSE(expected.pages.empty());
  RunRestore(random, store, std::move(expected));
}

TEST_P(BackupUnderFaults, SurvivesWrongClocksLaggingSuccessorsAndLostObjects) {
  Random random(GetParam());
  SimulatedObjectStore store(random.DrawBits());
  EXPECT_FALSE(RunSource(random, store, /*has_backup_faults=*/true).pages.empty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, BackupUnderFaults, testing::ValuesIn(ListSeeds("HEXAD_BACKUP_SEEDS", 20)),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace hexad::simulation
