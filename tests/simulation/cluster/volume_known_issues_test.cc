// Missed requirements on repair time, snapshots and large commits. See journal/bugs/manual_contradictions.md.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <deque>
#include <optional>

#include "simulation/cluster/snapshot_engine.h"
#include "simulation/known_issue.h"

namespace hexad::simulation::snapshot_engine {
namespace {

// The segment of 10 GiB and the links of 287 MB/s in docs/scale.md are both divided by kScaleDivisor.
TEST(KnownIssueTest, DISABLED_WritesWaitForTransferOfWholeSegment) {
  constexpr uint32_t kScaleDivisor = 2048;
  ClusterConfiguration configuration = CreateConfiguration();
  configuration.node_counts.fill(4);
  configuration.storage.max_redo_age = 1s;
  configuration.storage.transfer_page_count = 2;
  ExpectRequirement([&](uint64_t seed, bool is_segment_full) {
    return RunWithEngines(seed, configuration, {"a"}, [&](Scenario& scenario, Engines& engines) {
      const PageIndex full_page_count = controller::ControllerOptions().pages_per_segment / kScaleDivisor;
      const PageIndex page_count = is_segment_full ? full_page_count : full_page_count / 4;
      EXPECT_EQ(engines[0].Commit(CreateTransaction(scenario, page_count), 10s), absl::OkStatus());
      Sleep(5s);
      for (const Machine* node : scenario.GetNodes()) {
        scenario.GetSimulator().GetNetwork().LimitBandwidth({node}, 287'000'000 / kScaleDivisor);
      }
      std::ranges::for_each(scenario.ListMachinesInSite("c"), &Machine::Kill);
      scenario.ListVoterNodes("b").front()->Kill();
      const TimePoint failure_time = GetTime();
      EXPECT_TRUE(WaitUntil([&] { return engines[0].CommitMarker('a', 1s).ok(); }, 120s, 100ms));
      return GetTime() - failure_time <= 30s;
    });
  });
}

// The log of 1 GiB and the 100 MB/s at which successors read it are both divided by kScaleDivisor. See
// journal/bugs/large_log_tail_deposes_successors.md.
Duration MeasureFailoverWithUndistributedLog(uint64_t seed, bool is_successor_restarted) {
  constexpr uint32_t kScaleDivisor = 256;
  ClusterConfiguration configuration = CreateConfiguration();
  configuration.node_counts.fill(2);
  configuration.log_nodes_per_site = 3;
  configuration.volume.replica_backlog_bytes /= kScaleDivisor;
  Duration duration{};
  RunWithEngines(seed, configuration, {"a", "b"}, [&](Scenario& scenario, Engines& engines) {
    Scenario::CutPower(scenario.GetControllers());
    Scenario::CutPower(scenario.ListNodesInSite("c"));
    scenario.GetMachine("a0").Pause();
    for (size_t bytes = 0; bytes < configuration.volume.max_undistributed_bytes / kScaleDivisor;
         bytes += kContentBytes) {
      EXPECT_EQ(engines[0].Commit(CreateTransaction(scenario, 1), 10s), absl::OkStatus());
    }
    if (is_successor_restarted) {
      engines[1].GetMachine().CutPower();
      engines.emplace_back(scenario, "engine-b2", "b");
    }
    Sleep(1s);
    scenario.GetSimulator().GetNetwork().LimitBandwidth({&engines.back().GetMachine()}, 100'000'000 / kScaleDivisor);
    engines[0].GetMachine().CutPower();
    const TimePoint failure_time = GetTime();
    EXPECT_TRUE(WaitUntil([&] { return engines.back().IsPromoted(); }, 120s));
    EXPECT_EQ(engines.back().CommitMarker('b'), absl::OkStatus());
    duration = GetTime() - failure_time;
    return true;
  });
  return duration;
}

TEST(UndistributedLogTest, ReplicaRetainsItAndReadsNoneInItsRecovery) {
  for (uint64_t seed = 1; seed <= 2; ++seed) {
    EXPECT_LT(MeasureFailoverWithUndistributedLog(seed, /*is_successor_restarted=*/false) / 1ms, 2000);
  }
}

TEST(KnownIssueTest, DISABLED_FailoverReadsWholeUndistributedLog) {
  ExpectRequirement([](uint64_t seed, bool is_successor_restarted) {
    return MeasureFailoverWithUndistributedLog(seed, is_successor_restarted) <= 5s;
  });
}

// The backup lacks only lease renewals. See journal/bugs/restored_etcd_loses_commit.md.
TEST(KnownIssueTest, DISABLED_RestoredEtcdDelaysFailover) {
  ExpectRequirement([](uint64_t seed, bool is_restored) {
    return RunWithEngines(seed, CreateConfiguration(), {"a", "b"}, [&](Scenario& scenario, Engines& engines) {
      SimulatedKeyValueStore& etcd = scenario.GetSimulator().GetKeyValueStore();
      Sleep(1s);
      const SimulatedKeyValueStore::Snapshot backup = etcd.TakeSnapshot();
      Sleep(60s);
      if (is_restored) etcd.RestoreSnapshot(backup);
      Scenario::CutPower(scenario.GetControllers());
      Scenario::StartStoppedMachines(scenario.GetControllers());
      Sleep(5s);
      EXPECT_EQ(engines[0].CommitMarker('a'), absl::OkStatus());
      engines[0].GetMachine().CutPower();
      return WaitUntil([&] { return engines[1].IsPromoted(); }, 20s);
    });
  });
}

void WaitForCopyState(Scenario& scenario, const Machine& node, pb::CopyState expected_state) {
  scenario.GetOperator().RequireCondition([&]() -> absl::Status {
    HEXAD_ASSIGN_OR_RETURN(const pb::NodeStatus status, scenario.GetOperator().FetchNodeStatus(node));
    if (status.copies_size() == 1 && status.copies(0).state() == expected_state) return absl::OkStatus();
    return MakeError(absl::StatusCode::kUnavailable, "the copy's state is not {}", pb::CopyState_Name(expected_state));
  });
}

// `node` starts on a restored disk. Only then is its previous run's WAL position saved, as by a paused controller.
void RestoreDiskBeforePositionIsSaved(Scenario& scenario, Machine& node) {
  const SimulatedDisk::Snapshot snapshot = node.GetDisk().TakeSnapshot();
  // Restarts lengthen the WAL without adding a record.
  for (int restart_count = 0; restart_count < 20; ++restart_count) {
    node.Restart();
    WaitForCopyState(scenario, node, pb::COPY_READY);
  }
  const pb::NodeStatus status = scenario.GetOperator().FetchNodeStatus(node).value();
  node.CutPower();
  node.GetDisk().RestoreSnapshot(snapshot);
  node.Restart();
  WaitForCopyState(scenario, node, pb::COPY_UNVERIFIED);
  metadata::ControllerUpdate update;
  update.controller_revision = scenario.GetStore().ReadController(kNoDeadline).value().controller_revision;
  pb::WalPosition& position = update.wal_positions[node.name];
  position.set_incarnation(status.incarnation());
  position.set_run_id(status.run_id());
  position.set_position(status.wal_position());
  HEXAD_CHECK(scenario.GetStore().ApplyControllerUpdate(update, kNoDeadline).ok());
}

// a0's restored disk is verified, so its fault no longer counts. It acknowledges a commit with a1, b0 and b1. Then a1
// loses its disk and site b is restored, which is within the fault model. Returns true if the commit survives.
// See journal/bugs/verified_restored_disk_counts_as_damaged.md.
bool CheckCommitOnRestoredDisk(uint64_t seed, bool is_etcd_blocked, int reboot_count) {
  return RunWithEngines(seed, CreateConfiguration(), {"a"}, [&](Scenario& scenario, Engines& engines) {
    SnapshotEngine& writer = engines[0];
    Machine& restored_node = scenario.GetMachine("a0");
    SimulatedKeyValueStore& etcd = scenario.GetSimulator().GetKeyValueStore();
    EXPECT_EQ(writer.CommitMarker('a'), absl::OkStatus());
    Sleep(1s);
    Scenario::CutPower(scenario.GetControllers());
    scenario.SetLinksBlocked({&writer.GetMachine()}, {&restored_node}, true);
    RestoreDiskBeforePositionIsSaved(scenario, restored_node);
    if (is_etcd_blocked) etcd.BlockHost(restored_node);
    scenario.SetLinksBlocked({&writer.GetMachine()}, {&restored_node}, false);
    WaitForCopyState(scenario, restored_node, pb::COPY_READY);
    Sleep(1s);

    const Machines old_nodes = scenario.ListNodesInSite("b");
    const std::array snapshots = {old_nodes[0]->GetDisk().TakeSnapshot(), old_nodes[1]->GetDisk().TakeSnapshot()};
    Scenario::CutPower(scenario.ListNodesInSite("c"));
    EXPECT_EQ(writer.CommitMarker('b'), absl::OkStatus());
    writer.GetMachine().CutPower();
    Scenario::CutPower(scenario.GetNodes());
    if (is_etcd_blocked) etcd.UnblockHost(restored_node);
    scenario.GetMachine("a1").GetDisk().Wipe();
    for (size_t index = 0; index < snapshots.size(); ++index) {
      old_nodes[index]->GetDisk().RestoreSnapshot(snapshots[index]);
    }
    for (int count = 0; count < reboot_count; ++count) {
      restored_node.CutPower();
      restored_node.Restart();
      Sleep(1s);
    }
    Scenario::StartStoppedMachines(scenario.GetNodes());
    writer.GetMachine().Restart();
    Sleep(1s);
    EXPECT_TRUE(WaitUntil([&] { return writer.IsPromoted(); }, 30s));
    return writer.IsPromoted() && writer.ReadMarker().value() == 'b';
  });
}

TEST(RestoredDiskTest, UnsavedVerificationLosesNoCommit) {
  ExpectRequirement([](uint64_t seed, bool is_etcd_blocked) {
    return CheckCommitOnRestoredDisk(seed, is_etcd_blocked, /*reboot_count=*/1);
  });
}

TEST(RestoredDiskTest, TwoRebootsLoseNoCommit) {
  ExpectRequirement([](uint64_t seed, bool has_second_reboot) {
    return CheckCommitOnRestoredDisk(seed, /*is_etcd_blocked=*/false, has_second_reboot ? 2 : 1);
  });
}

// See journal/bugs/paused_replica_cannot_read_delivered_position.md.
TEST(KnownIssueTest, DISABLED_PausedReplicaCannotReadDeliveredPosition) {
  ClusterConfiguration configuration = CreateConfiguration();
  configuration.storage.max_redo_age = 1s;
  ExpectRequirement([&](uint64_t seed, bool exceeds_grace_period) {
    int read_count = 0;
    int error_count = 0;
    return RunWithEngines(seed, configuration, {"a", "b"}, [&](Scenario& scenario, Engines& engines) {
      SnapshotEngine& replica = engines[1];
      // In HandleRedo, the replica's durable LSN is the delivered position.
      replica.SetRedoHook([&] {
        const absl::Status status = replica.ReadMarker().status();
        EXPECT_TRUE(status.ok() || absl::IsOutOfRange(status)) << status;
        ++read_count;
        error_count += !status.ok();
      });
      replica.GetMachine().Pause();
      for (const TimePoint end_time = GetTime() + (exceeds_grace_period ? 25s : 10s); GetTime() < end_time;) {
        RedoTransaction transaction = CreateTransaction(scenario, 4);
        PageEngine::AddPage(kMarkerPage, "a", transaction);
        EXPECT_EQ(engines[0].Commit(transaction, 10s), absl::OkStatus());
        Sleep(100ms);
      }
      replica.GetMachine().Resume();
      Sleep(5s);
      EXPECT_EQ(engines[0].CommitMarker('a'), absl::OkStatus());
      Sleep(1s);
      EXPECT_GT(read_count, 0);
      EXPECT_TRUE(replica.IsSnapshotReadable('a'));
      return error_count == 0;
    });
  });
}

// See journal/bugs/growth_waits_for_controller.md.
TEST(KnownIssueTest, DISABLED_VolumeGrowthWaitsForController) {
  ExpectRequirement([](uint64_t seed, bool are_controllers_down) {
    return RunWithEngines(seed, CreateConfiguration(), {"a"}, [&](Scenario& scenario, Engines& engines) {
      const auto has_grown = [&] {
        uint32_t segment_count = 0;
        engines[0].UseVolume([&](volume::Volume& volume) { segment_count = volume.GetSegmentCount(); });
        return segment_count == 2;
      };
      if (are_controllers_down) Scenario::CutPower(scenario.GetControllers());
      engines[0].UseVolume([](volume::Volume& volume) { volume.RequestSegments(2); });
      const bool is_satisfied = WaitUntil(has_grown, 30s);
      EXPECT_EQ(engines[0].CommitMarker('a'), absl::OkStatus());
      Scenario::StartStoppedMachines(scenario.GetControllers());
      EXPECT_TRUE(WaitUntil(has_grown, 30s));
      return is_satisfied;
    });
  });
}

// See journal/bugs/replica_needs_etcd_for_new_segment.md.
TEST(KnownIssueTest, DISABLED_ReplicaNeedsEtcdToReadNewSegment) {
  ExpectRequirement([](uint64_t seed, bool does_replica_miss_segment) {
    return RunWithEngines(seed, CreateConfiguration(), {"a", "b"}, [&](Scenario& scenario, Engines& engines) {
      constexpr PageId kNewPage{1, 1};
      SimulatedKeyValueStore& etcd = scenario.GetSimulator().GetKeyValueStore();
      if (does_replica_miss_segment) etcd.BlockHost(engines[1].GetMachine());
      engines[0].UseVolume([](volume::Volume& volume) { volume.RequestSegments(2); });
      Sleep(5s);
      for (SnapshotEngine& engine : engines) etcd.BlockHost(engine.GetMachine());
      RedoTransaction transaction;
      PageEngine::AddPage(kNewPage, "contents", transaction);
      EXPECT_EQ(engines[0].Commit(transaction, 1s), absl::OkStatus());
      const Lsn commit_lsn = engines[0].GetOldestSnapshot();
      const auto page = std::make_unique<Page>();
      absl::Status status;
      engines[1].UseVolume([&](volume::Volume& volume) {
        EXPECT_EQ(volume.WaitUntilDurable(commit_lsn, GetTime() + 1s), absl::OkStatus());
        status = volume.ReadPage(kNewPage, commit_lsn, *page, GetTime() + 5s);
      });
      return status.ok();
    });
  });
}

// See journal/bugs/unannounced_segment_blocks_failover.md.
TEST(VolumeGrowthTest, FailoverSucceedsIfControllersEndBeforeAnnouncingASegment) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    EXPECT_TRUE(RunWithEngines(seed, CreateConfiguration(), {"a", "b"}, [](Scenario& scenario, Engines& engines) {
      engines[0].UseVolume([](volume::Volume& volume) { volume.RequestSegments(2); });
      EXPECT_TRUE(WaitUntil([&] { return scenario.ReadVolume().memberships.size() == 2; }, 30s, 50us));
      Scenario::CutPower(scenario.GetControllers());
      engines[0].GetMachine().CutPower();
      return WaitUntil([&] { return engines[1].IsPromoted(); }, 20s);
    })) << seed;
  }
}

// A commit of 120 MB, a `redo_memory` of 16 MiB and the size of a page file write are all divided by kScaleDivisor.
// At 2 ms for each write, the disks then stand for ones that write page files at 131 MB/s.
TEST(KnownIssueTest, DISABLED_CommitLargerThanRedoMemoryDelaysOthers) {
  ExpectRequirement([](uint64_t seed, bool exceeds_redo_memory) {
    constexpr uint32_t kScaleDivisor = 16;
    ClusterConfiguration configuration = CreateConfiguration();
    configuration.simulator.machine.disk.access_latency = {2ms, 2ms};
    configuration.storage.background_write_bytes /= kScaleDivisor;
    configuration.storage.redo_memory_bytes = (exceeds_redo_memory ? 16 : 1024) * kMiB / kScaleDivisor;
    return RunWithEngines(seed, configuration, {"a"}, [&](Scenario& scenario, Engines& engines) {
      const PageIndex page_count = 120'000'000 / kScaleDivisor / kContentBytes;
      EXPECT_EQ(engines[0].Commit(CreateTransaction(scenario, page_count), 60s), absl::OkStatus());
      // These start once the large commit is durable, so none waits behind it in the log.
      Duration max_latency{};
      for (int commit_count = 0; commit_count < 100; ++commit_count) {
        const TimePoint start_time = GetTime();
        EXPECT_TRUE(WaitUntil([&] { return engines[0].CommitMarker('a').ok(); }, 60s));
        max_latency = std::max(max_latency, GetTime() - start_time);
        Sleep(20ms);
      }
      return max_latency <= 250ms;
    });
  });
}

// See journal/bugs/overloaded_nodes_stall_commits.md.
TEST(HeldBacklogTest, CommitsCompleteWhileAllNodesMaterializeIt) {
  ClusterConfiguration configuration = CreateConfiguration();
  configuration.storage.redo_memory_bytes = kMiB / 4;
  configuration.storage.background_write_bytes = configuration.storage.max_fetch_bytes = kMiB / 64;
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    EXPECT_TRUE(RunWithEngines(seed, configuration, {"a"}, [&](Scenario& scenario, Engines& engines) {
      SnapshotEngine& writer = engines[0];
      const auto get_backlog_bytes = [&] {
        return scenario.GetOperator().FetchNodeStatus(scenario.GetMachine("a0"))->backlog_bytes();
      };
      writer.HoldSnapshot();
      for (int commit_count = 0; commit_count < 64; ++commit_count) {
        EXPECT_EQ(writer.Commit(CreateTransaction(scenario, 16), 10s), absl::OkStatus());
      }
      Sleep(3 * configuration.storage.maintenance_period);
      EXPECT_GT(get_backlog_bytes(), 24 * configuration.storage.redo_memory_bytes);
      for (Machine* node : scenario.GetNodes()) node->GetDisk().GetOptions().access_latency = {30ms, 30ms};
      writer.ReleaseSnapshot();
      const TimePoint release_time = GetTime();
      while (get_backlog_bytes() > configuration.storage.redo_memory_bytes) {
        if (!writer.Commit(CreateTransaction(scenario, 4), 3s).ok() || GetTime() > release_time + 60s) return false;
      }
      // Without commits for this long, writes would have been refused.
      EXPECT_GT(GetTime() - release_time, 4 * configuration.volume.silence_timeout);
      return true;
    }));
  }
}

}  // namespace
}  // namespace hexad::simulation::snapshot_engine
