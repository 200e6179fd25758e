#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "backup/format/object_names.h"
#include "backup/restore_pin.h"
#include "simulation/backup/archived_cluster.h"
#include "volume/replica/log_service.pb.h"

namespace hexad::simulation {
namespace {

using testing::HasSubstr;

class ArchiverTest : public testing::Test {
 protected:
  ArchiverTest() {
    configuration.server_count = 3;
    configuration.node_counts = {3, 3, 3};
    configuration.volume.replica_backlog_bytes = 1 << 20;
  }

  // Runs `script` once the backup has a restorable point.
  void RunScript(const std::function<void()>& script, uint64_t seed = 1) {
    source.emplace(seed, configuration, options, store);
    source->Run([&] {
      source->GetOperator().RequireCommit();
      source->RequireCurrentBackup();
      script();
    });
  }

  size_t CountRanges() { return backup::ListRestorableRanges(source->OpenArchive().GetCatalog()).size(); }
  SimulatedCluster& GetCluster() { return source->GetCluster(); }

  ClusterConfiguration configuration = CreateSmallConfiguration();
  backup::ArchiverOptions options = CreateSmallArchiverOptions();
  SimulatedObjectStore store;
  std::optional<ArchivedCluster> source;
};

TEST_F(ArchiverTest, HasNoGapThroughFailoversGrowthAndASiteOutage) {
  configuration.controller.pages_per_segment = 16;
  RunScript([&] {
    const size_t initial_segment_count = configuration.controller.initial_segment_count;
    for (const bool is_archiver : {false, true, false, true}) {
      source->RunLoad(500ms);
      Machine& machine = is_archiver ? *source->FindActiveArchiver() : *GetCluster().FindWriter();
      machine.Kill();
      source->GetOperator().RequireCommit();
      source->RequireCurrentBackup();
      machine.Restart();
    }
    source->RunLoad(500ms);
    for (Machine* machine : GetCluster().ListMachinesInSite(source->FindActiveArchiver()->site)) machine->CutPower();
    source->RunLoad(2s);
    source->RequireCurrentBackup();
    EXPECT_EQ(source->GetProbeCount("backup.gap"), 0);
    EXPECT_GT(source->GetProbeCount("backup.runs_merged"), 0);
    EXPECT_GT(source->OpenArchive().GetCatalog().segments_size(), initial_segment_count);
    source->CheckRandomRestores(50);
  });
}

TEST_F(ArchiverTest, MapsEachTimeToExactlyTheCommitsBeforeIt) {
  RunScript([&] {
    source->RunLoad(1s);
    source->RequireCurrentBackup();
    const int64_t start_us = backup::ListRestorableRanges(source->OpenArchive().GetCatalog()).front().first.time_us();
    const std::map<Lsn, WallTime> append_times = GetCluster().GetShadowLog().GetAppendTimes();
    size_t checked_count = 0;
    for (const auto& [lsn, time] : append_times) {
      const int64_t time_us = time.time_since_epoch().count() - 1;
      if (time_us < start_us || ++checked_count > 30) continue;
      EXPECT_LT(source->CheckRestore({.time_us = time_us}).value().spec.target().lsn(), lsn.GetValue());
    }
    EXPECT_GT(checked_count, 30);
  });
}

TEST_F(ArchiverTest, KeepsTheLatestPointOfAnIdleVolumeRecent) {
  RunScript([&] {
    GetCluster().GetWorkload().SetWritesEnabled(false);
    for (int count = 0; count < 50; ++count, Sleep(130ms)) {
      const int64_t latest_time_us = source->GetStatus(*source->FindActiveArchiver()).latest_time_us;
      EXPECT_LT((ArchivedCluster::GetWallTimeUs() - latest_time_us) * 1us, 3 * options.write_period);
    }
  });
}

TEST_F(ArchiverTest, BeginsOnAVolumeThatHasData) {
  source.emplace(1, configuration, options, store);
  source->SetArchiversEnabled(false);
  source->Run([&] {
    source->GetOperator().RequireCommit();
    source->RunLoad(2s);
    EXPECT_TRUE(store.objects.empty());
    source->SetArchiversEnabled(true);
    for (Machine* controller : GetCluster().GetControllers()) controller->Restart();
    source->RequireCurrentBackup();
    source->CheckRandomRestores(3);
  });
}

TEST_F(ArchiverTest, SpoolsDuringAnOutageOfTheStore) {
  options.spool_memory_bytes = 16 << 10;
  RunScript([&] {
    store.options.is_available = false;
    GetCluster().GetWorkload().GetCounters().max_commit_latency = {};
    source->RunLoad(5s);
    EXPECT_LT(GetCluster().GetWorkload().GetCounters().max_commit_latency, 100ms);
    EXPECT_THAT(source->GetStatus(*GetCluster().GetControllers()[1]).problem, HasSubstr("does not answer"));
    // Its successor must also have spooled.
    source->FindActiveArchiver()->Restart();
    store.options.is_available = true;
    source->RequireCurrentBackup();
    EXPECT_GT(source->GetProbeCount("backup.spooled_to_disk"), 0);
    EXPECT_EQ(CountRanges(), 1);
    source->CheckRandomRestores(5);
  });
}

TEST_F(ArchiverTest, ReportsAndHealsAGapAfterAFullStore) {
  configuration.volume.replica_backlog_bytes = 32 << 10;
  options.spool_memory_bytes = 16 << 10;
  options.spool_disk_bytes = 32 << 10;
  options.max_filled_record_count = 0;
  RunScript([&] {
    store.options.capacity_bytes = 0;
    source->RunLoad(3s);
    const int64_t lost_time_us = ArchivedCluster::GetWallTimeUs();
    source->RunLoad(3s);
    const backup::ArchiverStatus status = source->GetStatus(*source->FindActiveArchiver());
    EXPECT_THAT(status.problem, HasSubstr("is full"));
    EXPECT_LT(status.spool_bytes, 200 << 10);
    store.options = {};
    source->RequireCurrentBackup();
    EXPECT_EQ(CountRanges(), 2);
    EXPECT_EQ(source->GetStatus(*source->FindActiveArchiver()).gap_count, 1);
    EXPECT_TRUE(absl::IsOutOfRange(source->CheckRestore({.time_us = lost_time_us}).status()));
    source->CheckRandomRestores(5);
  });
}

TEST_F(ArchiverTest, WritesEarlyWhenTheSpoolFills) {
  options.spool_memory_bytes = 4 << 10;
  RunScript([&] {
    const int64_t start_time_us = ArchivedCluster::GetWallTimeUs();
    const uint64_t first_number = source->OpenArchive().GetCatalog().log_number();
    source->RunLoad(3s);
    const int64_t period_count = (ArchivedCluster::GetWallTimeUs() - start_time_us) * 1us / options.write_period;
    EXPECT_GT(source->OpenArchive().GetCatalog().log_number() - first_number, period_count + 2);
    source->RequireCurrentBackup();
    EXPECT_EQ(CountRanges(), 1);
  });
}

// The parameter is the seed.
class SeededArchiverTest : public ArchiverTest, public testing::WithParamInterface<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, SeededArchiverTest, testing::Range<uint64_t>(1, 5));

// The spool overflows again while the archiver waits for a standby to fill the gap.
TEST_P(SeededArchiverTest, HealsAGapUnderLoadWithASmallSpool) {
  configuration = CreateSmallConfiguration();
  configuration.volume.replica_backlog_bytes = 32 << 10;
  options.spool_memory_bytes = 16 << 10;
  options.spool_disk_bytes = 32 << 10;
  options.takeover_timeout = 1s;
  options.max_filled_record_count = 0;
  const auto script = [&] {
    store.options.is_available = false;
    source->RunLoad(3s);
    store.options = {};
    source->RunLoad(8s);
    const int64_t time_us = ArchivedCluster::GetWallTimeUs();
    source->RunLoad(1s);
    EXPECT_EQ(source->GetProbeCount("backup.gap"), 1);
    EXPECT_TRUE(source->CheckRestore({.time_us = time_us}).ok());
  };
  RunScript(script, GetParam());
}

TEST_F(ArchiverTest, FillsTheGapOfAPowerLossFromTheNodes) {
  options.min_snapshot_log_bytes = UINT64_MAX;
  configuration.storage.materializes_when_idle = false;
  configuration.storage.redo_memory_bytes = 64 << 20;
  configuration.storage.min_deferred_page_count = 0;
  configuration.storage.max_write_amplification = 0;
  RunScript([&] {
    const auto count_snapshots = [&] { return source->OpenArchive().GetCatalog().segments(0).snapshots_size(); };
    const int snapshot_count = count_snapshots();
    for (Machine* controller : GetCluster().GetControllers()) controller->Kill();
    source->RunLoad(500ms);
    const int64_t untimed_us = ArchivedCluster::GetWallTimeUs();
    // The nodes move the redo to their delta files, and the gap crosses two cuts.
    for (Machine* server : GetCluster().GetServers()) server->Kill();
    Sleep(5s);
    for (Machine* server : GetCluster().GetServers()) server->Restart();
    source->GetOperator().RequireCommit();
    source->RunLoad(300ms);
    for (Machine* machine : GetCluster().GetMachines()) machine->CutPower();
    for (Machine* machine : GetCluster().GetMachines()) machine->Restart();
    source->RequireCurrentBackup();
    EXPECT_GT(source->GetProbeCount("backup.delta_fetched"), 0);
    EXPECT_EQ(source->GetProbeCount("backup.gap"), 0);
    EXPECT_EQ(count_snapshots(), snapshot_count);
    EXPECT_EQ(CountRanges(), 2);
    EXPECT_TRUE(absl::IsOutOfRange(source->CheckRestore({.time_us = untimed_us}).status()));
    source->CheckRandomRestores(10);
  });
}

// A replica names a segment's last record, which can be inside a chunk.
TEST_P(SeededArchiverTest, FillsAGapWithTheSegmentPositionsOfAReplica) {
  configuration.log_nodes_per_site = 3;
  configuration.volume.replica_backlog_bytes = 1 << 10;
  configuration.storage.retained_wal_bytes = 64 << 20;
  configuration.controller.initial_segment_count = 6;
  const auto script = [&] {
    for (Machine* controller : GetCluster().GetControllers()) controller->Kill();
    source->RunLoad(1s);
    GetCluster().GetWorkload().SetWritesEnabled(false);
    Sleep(1s);
    for (Machine* controller : GetCluster().GetControllers()) {
      GetCluster().GetSimulator().GetNetwork().BlockLink(*controller, *GetCluster().FindWriter());
      controller->Restart();
    }
    // The archivers cannot ask the writer for empty commits. Other commits would change every segment again.
    RpcClient client(GetCluster().GetSimulator().GetTestMachine().GetEnvironment().GetNetwork(),
                     *EventLoop::GetCurrent(), SimulatedCluster::GetAddress(*GetCluster().FindWriter()));
    pb::LogPositionRequest request;
    request.set_needs_commit(true);
    for (int count = 0; count < 40; ++count) {
      Sleep(100ms);
      ASSERT_TRUE(client.Call<pb::LogPosition>(request, GetTime() + 1s).ok());
    }
    GetCluster().GetSimulator().GetNetwork().UnblockAllLinks();
    source->RequireCurrentBackup();
    EXPECT_GT(source->GetProbeCount("backup.gap_filled"), 0);
    EXPECT_EQ(source->GetProbeCount("backup.gap"), 0);
    source->CheckRandomRestores(3);
  };
  RunScript(script, GetParam());
}

// A snapshot requires these positions of its copy, and nothing else.
TEST_F(ArchiverTest, SegmentPositionsOfEveryServerCoverTheLsnThatItNames) {
  configuration.log_nodes_per_site = 3;
  RunScript([&] {
    pb::LogPositionRequest request;
    request.set_needs_segment_lsns(true);
    size_t uncovered_count = 0;
    for (size_t index = 0; index < 300; ++index) {
      GetCluster().GetWorkload().StartBurst(5ms);
      RpcClient client(GetCluster().GetSimulator().GetTestMachine().GetEnvironment().GetNetwork(),
                       *EventLoop::GetCurrent(), SimulatedCluster::GetAddress(*GetCluster().GetServers()[index % 3]));
      const pb::LogPosition position = client.Call<pb::LogPosition>(request, GetTime() + 1s).value();
      for (const PageId id : GetCluster().GetShadowLog().ListPages()) {
        const Lsn lsn = GetCluster().GetShadowLog().ComputePage(id, Lsn::FromValue(position.lsn())).page.lsn;
        const int segment = static_cast<int>(id.segment);
        uncovered_count +=
            lsn.GetValue() > (segment < position.segment_lsns_size() ? position.segment_lsns(segment) : 0);
      }
    }
    EXPECT_EQ(uncovered_count, 0);
  });
}

TEST_F(ArchiverTest, FollowsABacklogOfMillisecondsWithoutAGap) {
  configuration.server_count = 1;
  configuration.volume.replica_backlog_bytes = 4 << 10;
  RunScript([&] {
    source->RunLoad(5s);
    source->RequireCurrentBackup();
    EXPECT_EQ(CountRanges(), 1);
  });
}

TEST_F(ArchiverTest, ReplacesTheObjectsThatTheStoreHasLost) {
  options.max_collection_period = 500ms;
  RunScript([&] {
    for (const std::string pattern : {"/runs/", "/log/", "/"}) {
      source->RunLoad(1s);
      std::erase_if(store.objects, [&](const auto& object) { return object.first.find(pattern) != std::string::npos; });
      source->RunLoad(3s);
      source->RequireCurrentBackup();
      source->CheckRandomRestores(5);
    }
    EXPECT_GT(source->GetProbeCount("backup.object_missing"), 0);
  });
}

TEST_F(ArchiverTest, RefusesAStoreThatOverwrites) {
  store.options.overwrites_objects = true;
  source.emplace(1, configuration, options, store);
  source->Run([&] {
    const Machine& controller = *GetCluster().GetControllers().front();
    EXPECT_TRUE(WaitUntil(
        [&] { return source->GetStatus(controller).problem.find("If-None-Match") != std::string::npos; }, 10s));
    EXPECT_EQ(source->OpenArchive().GetCatalog().log_number(), 0);
  });
}

// Its next log object has been deleted meanwhile, so creating that again succeeds.
TEST_F(ArchiverTest, ArchiverThatResumesAfterALongPauseForksAndDeletesNothing) {
  options.max_collection_period = 500ms;
  RunScript([&] {
    for (const Duration delay : {0ms, 70ms, 140ms}) {
      Sleep(delay);
      Machine& paused = *source->FindActiveArchiver();
      const std::string next_name = backup::FormatLogName(source->OpenArchive().GetCatalog().log_number() + 1);
      paused.Suspend();
      source->RunLoad(5s);
      ASSERT_TRUE(absl::IsNotFound(source->OpenArchive().GetStore().OpenObject(next_name).status()));
      paused.Resume();
      source->RunLoad(3s);
      EXPECT_FALSE(source->GetStatus(paused).is_active);
      source->RequireCurrentBackup();
      EXPECT_EQ(CountRanges(), 1);
    }
    source->CheckRandomRestores(10);
  });
}

// Litestream 1084: a restore by time failed after retention had run.
TEST_F(ArchiverTest, RetentionBoundsTheStoreAndKeepsEveryAdvertisedPoint) {
  options.retention = 4s;
  options.min_snapshot_log_bytes = UINT64_MAX;
  RunScript([&] {
    const int64_t start_us = ArchivedCluster::GetWallTimeUs();
    source->RunLoad(8s);
    const uint64_t size_bytes = store.CountBytes();
    const uint64_t written_bytes = store.written_bytes;
    for (int count = 0; count < 6; ++count) {
      source->RunLoad(3s);
      const backup::ArchiverStatus status = source->GetStatus(*source->FindActiveArchiver());
      EXPECT_GE((status.latest_time_us - status.earliest_time_us) * 1us, options.retention);
      EXPECT_TRUE(source->CheckRestore({.time_us = status.earliest_time_us + 3 * options.write_period / 1us}).ok());
      EXPECT_LT(store.CountBytes(), 2 * size_bytes);
    }
    EXPECT_GT(store.written_bytes - written_bytes, 3 * size_bytes);
    EXPECT_GT(source->GetProbeCount("backup.snapshot_incremental"), 0);
    EXPECT_THAT(GetMessage(source->CheckRestore({.time_us = start_us}).status()),
                HasSubstr("out of the backup's range"));
  });
}

TEST_F(ArchiverTest, RetentionPostponesSnapshotsThatAreLargerThanTheLog) {
  configuration.workload.group_count = 40;
  options.retention = 2s;
  options.min_snapshot_log_bytes = UINT64_MAX;
  RunScript([&] {
    const auto count_uploads = [&] {
      return source->GetProbeCount("backup.snapshot_full") + source->GetProbeCount("backup.snapshot_incremental");
    };
    source->RunLoad(6s);
    Sleep(5 * options.retention);
    const uint64_t upload_count = count_uploads();
    const Lsn head_lsn = Lsn::FromValue(backup::GetHead(source->OpenArchive().GetCatalog()).lsn());
    // The writer's empty commits keep changing a page. Without the postponement, each retention has two snapshots.
    Sleep(12 * options.retention);
    EXPECT_THAT(count_uploads() - upload_count, testing::AllOf(testing::Ge(2), testing::Lt(12)));
    EXPECT_GT(backup::GetContiguousStart(source->OpenArchive().GetCatalog()), head_lsn);
    source->CheckRandomRestores(3);
  });
}

TEST_F(ArchiverTest, RetentionKeepsThePinnedTargetUntilThePinExpires) {
  options.retention = 2s;
  RunScript([&] {
    const pb::LogPoint target = source->CheckRestore({}).value().spec.target();
    const backup::RestorePin pin{target.retention_time_us(), target.retention_time_us() + 10'000'000};
    ASSERT_TRUE(source->OpenArchive().GetStore().WriteObject(pin.FormatName(1), {}).ok());
    const auto plan_segment = [&] {
      return backup::PlanSegment(source->OpenArchive().GetCatalog(), 0, Lsn::FromValue(target.lsn())).status();
    };
    source->RunLoad(8s);
    EXPECT_GT(source->OpenArchive().GetCatalog().horizon().time_us(), target.time_us());
    EXPECT_TRUE(plan_segment().ok());
    source->RunLoad(5s);
    EXPECT_TRUE(absl::IsOutOfRange(plan_segment()));
  });
}

// Neon 707: collection removed images that later deltas needed.
TEST_F(ArchiverTest, CollectionKeepsTheOldLayerOfANewSnapshot) {
  options.retention = 2s;
  options.max_collection_period = 250ms;
  options.min_snapshot_log_bytes = UINT64_MAX;
  RunScript([&] {
    source->RunLoad(3s);
    GetCluster().GetWorkload().SetWritesEnabled(false);
    Sleep(2s);
    // The snapshot of the last writes may rightly have a new base, and is due within four retention periods.
    ASSERT_TRUE(WaitUntil([&] { return source->OpenArchive().GetCatalog().segments(1).log_bytes() == 0; },
                          4 * options.retention));
    const auto get_base_layer = [&] {
      return source->OpenArchive().GetCatalog().segments(1).snapshots().rbegin()->layers(0);
    };
    const pb::SortedRun base_layer = get_base_layer();
    const int64_t time_us = ArchivedCluster::GetWallTimeUs();
    Sleep(3 * options.retention);
    ASSERT_GT(source->OpenArchive().GetCatalog().horizon().time_us(), time_us);
    ASSERT_EQ(get_base_layer().id(), base_layer.id());
    source->CheckRandomRestores(3);
  });
}

class IncrementalSnapshotTest : public ArchiverTest {
 protected:
  void CheckRestoresWithLayers(int layer_count) {
    configuration.volume.replica_backlog_bytes = 1 << 10;
    configuration.workload.group_count = 40;
    options.max_filled_record_count = 0;
    options.min_snapshot_log_bytes = UINT64_MAX;
    RunScript([&] {
      source->RunLoad(4s);
      Workload& workload = GetCluster().GetWorkload();
      const auto count_layers = [&] {
        return source->OpenArchive().GetCatalog().segments(0).snapshots().rbegin()->layers_size();
      };
      for (int count = 0; count < 8 && count_layers() < layer_count; ++count) {
        // Each restart of all servers without an archiver leaves a gap.
        for (Machine* controller : GetCluster().GetControllers()) controller->Kill();
        workload.SetWritesEnabled(true);
        source->GetOperator().RequireCommit();
        workload.SetWritesEnabled(false);
        for (Machine* server : GetCluster().GetServers()) server->Restart();
        for (Machine* controller : GetCluster().GetControllers()) controller->Restart();
        source->RequireCurrentBackup();
      }
      EXPECT_GE(count_layers(), layer_count);
      source->CheckRandomRestores(3);
    });
  }
};

// WAL-G 1723: incremental restores left zeroed pages.
TEST_F(IncrementalSnapshotTest, IncrementKeepsThePagesThatItOmits) { CheckRestoresWithLayers(2); }

// WAL-G 177: a chain of two increments failed.
TEST_F(IncrementalSnapshotTest, ChainOfIncrementalSnapshotsRestoresEveryPage) { CheckRestoresWithLayers(3); }

TEST_F(ArchiverTest, RestoresTheUsersOfTheTargetsTime) {
  RunScript([&] {
    pb::User user;
    user.set_name("ada");
    std::vector<int64_t> times_us;
    for (int step = 0; step < 3; ++step) {
      if (step == 1) {
        ASSERT_TRUE(GetCluster().GetStore().CreateUser(user, kNoDeadline).ok());
      } else if (step == 2) {
        ASSERT_TRUE(GetCluster().GetStore().RemoveUser("ada", kNoDeadline).ok());
      }
      source->RunLoad(500ms);
      times_us.push_back(ArchivedCluster::GetWallTimeUs());
      source->RunLoad(500ms);
    }
    source->RequireCurrentBackup();
    for (int step = 0; step < 3; ++step) {
      EXPECT_EQ(source->CheckRestore({.time_us = times_us[step]}).value().spec.users_size(), step % 2);
    }
  });
}

TEST_F(ArchiverTest, DatesEachChangeOfUsersThatNoArchiverSaw) {
  RunScript([&] {
    GetCluster().GetWorkload().SetWritesEnabled(false);
    for (const bool has_commits : {false, true}) {
      for (Machine* controller : GetCluster().GetControllers()) controller->Kill();
      GetCluster().GetWorkload().SetWritesEnabled(has_commits);
      pb::User user;
      user.set_name("ada");
      std::vector<std::pair<int64_t, std::string>> expected_verifiers;
      for (const std::string verifier : {"first", "second", ""}) {
        user.set_scram_verifier(verifier);
        metadata::ClusterStore& etcd = GetCluster().GetStore();
        ASSERT_TRUE((verifier.empty()      ? etcd.RemoveUser("ada", kNoDeadline)
                     : verifier == "first" ? etcd.CreateUser(user, kNoDeadline)
                                           : etcd.SaveUser(user, kNoDeadline))
                        .ok());
        Sleep(1ms);
        expected_verifiers.emplace_back(ArchivedCluster::GetWallTimeUs(), verifier);
        Sleep(1s);
        expected_verifiers.emplace_back(ArchivedCluster::GetWallTimeUs() - 300'000, verifier);
      }
      for (Machine* controller : GetCluster().GetControllers()) controller->Restart();
      source->RequireCurrentBackup();
      for (const auto& [time_us, verifier] : expected_verifiers) {
        const pb::RestoreSpec spec = source->CheckRestore({.time_us = time_us}).value().spec;
        EXPECT_EQ(spec.users().empty() ? "" : spec.users(0).scram_verifier(), verifier) << has_commits;
      }
    }
  });
}

TEST_F(ArchiverTest, RefusesTheTimesOfCommitsThatASuccessorReadFromTheNodes) {
  RunScript([&] {
    const int64_t lag_time_us = ArchivedCluster::GetWallTimeUs() + 50'000;
    source->FailOverToLaggingReplica();
    source->RequireCurrentBackup();
    EXPECT_EQ(source->GetProbeCount("backup.gap"), 0);
    EXPECT_EQ(source->GetStatus(*source->FindActiveArchiver()).gap_count, 1);
    EXPECT_TRUE(absl::IsOutOfRange(source->CheckRestore({.time_us = lag_time_us}).status()));
    source->CheckRandomRestores(20);
  });
}

// The parameter is the error of the clocks, in seconds.
class WrongClockTest : public ArchiverTest, public testing::WithParamInterface<int64_t> {};

INSTANTIATE_TEST_SUITE_P(Offsets, WrongClockTest, testing::Values(-8 * 86'400, -1800, -8, -1, 1, 8, 1800, 8 * 86'400));

TEST_P(WrongClockTest, TimeOfARightClockRestoresExactlyOrIsReportedAsAmbiguous) {
  options.retention = 1min;
  RunScript([&] {
    std::map<int64_t, uint64_t> lsns_by_time;
    const auto record_targets = [&] {
      for (int count = 0; count < 20; ++count) {
        source->RunLoad(400ms);
        GetCluster().GetWorkload().SetWritesEnabled(false);
        Sleep(100ms);
        lsns_by_time[ArchivedCluster::GetWallTimeUs()] =
            GetCluster().GetShadowLog().GetAppendTimes().rbegin()->first.GetValue();
        GetCluster().GetWorkload().SetWritesEnabled(true);
      }
      source->RequireCurrentBackup();
    };
    const auto set_offsets = [&](Duration offset) {
      for (const Machines& machines : {GetCluster().GetControllers(), GetCluster().GetServers()}) {
        for (Machine* machine : machines) {
          source->SetClockOffset(*machine, offset);
          source->GetOperator().RequireCommit();
          Sleep(300ms);
        }
      }
    };
    record_targets();
    set_offsets(GetParam() * 1s);
    source->RunLoad(1s);
    set_offsets(0s);
    record_targets();
    const auto overlaps = backup::ListTimeOverlaps(backup::ListRestorableRanges(source->OpenArchive().GetCatalog()));
    size_t refused_count = 0;
    for (const auto& [time_us, lsn] : lsns_by_time) {
      const absl::StatusOr<ExpectedRestore> restore = source->CheckRestore({.time_us = time_us});
      const auto has_time = [&](const auto& overlap) { return overlap.first <= time_us && time_us <= overlap.second; };
      ASSERT_EQ(restore.ok(), std::ranges::none_of(overlaps, has_time)) << restore.status();
      refused_count += restore.ok() ? 0 : 1;
      if (!restore.ok()) continue;
      EXPECT_EQ(std::prev(GetCluster().GetShadowLog().GetAppendTimes().upper_bound(
                              Lsn::FromValue(restore->spec.target().lsn())))
                    ->first.GetValue(),
                lsn);
    }
    // Only the times that the wrong clocks have shown.
    EXPECT_LE(refused_count, std::abs(GetParam()) > 60 ? 0 : 12);
    source->CheckRandomRestores(10);
  });
}

TEST_F(ArchiverTest, WaitsForAStoreThatHasBeenReplacedAndLosesNothingWhenItReturns) {
  options.max_collection_period = 10s;
  RunScript([&] {
    const auto objects = std::exchange(store.objects, {});
    source->RunLoad(1s);
    for (const Machine* controller : GetCluster().GetControllers()) {
      const backup::ArchiverStatus status = source->GetStatus(*controller);
      EXPECT_TRUE(status.is_store_damaged && status.latest_time_us == 0) << status.problem;
    }
    // etcd tells a new process that the store is behind.
    GetCluster().GetControllers().front()->Restart();
    source->RunLoad(3s);
    EXPECT_TRUE(store.objects.empty());
    store.objects = objects;
    source->RequireCurrentBackup();
    EXPECT_EQ(CountRanges(), 1);
    source->CheckRandomRestores(5);
  });
}

TEST_F(ArchiverTest, ContinuesAfterALogObjectThatIsMissingOrDamagedAtARestart) {
  options.max_collection_period = 3s;
  RunScript([&] {
    for (const auto& [distance, is_damaged] : {std::pair{1, false}, {0, false}, {1, true}, {0, true}}) {
      source->RunLoad(1s);
      const backup::RestoreTarget target{.lsn = Lsn::FromValue(source->CheckRestore({}).value().spec.target().lsn())};
      source->RunLoad(1s);
      for (Machine* controller : GetCluster().GetControllers()) controller->Kill();
      const backup::Archive archive = source->OpenArchive();
      const std::string name =
          archive.GetStore().GetDirectory() + backup::FormatLogName(archive.GetCatalog().log_number() - distance);
      store.objects.at(name).resize(50);
      if (!is_damaged) store.objects.erase(name);
      for (Machine* controller : GetCluster().GetControllers()) controller->Restart();
      source->RunLoad(12s);
      source->RequireCurrentBackup();
      EXPECT_TRUE(source->CheckRestore(target).ok());
      EXPECT_TRUE(source->CheckRestore({}).ok());
    }
    EXPECT_GT(source->GetProbeCount("backup.damage_skipped"), 0);
  });
}

TEST_F(ArchiverTest, StatusOmitsThePointsOfAMissingRunFromItsDiscovery) {
  RunScript([&] {
    const int64_t earliest_time_us = source->GetStatus(*source->FindActiveArchiver()).earliest_time_us;
    const pb::SortedRun layer = source->OpenArchive().GetCatalog().segments(0).snapshots().rbegin()->layers(0);
    auto object =
        store.objects.extract(source->OpenArchive().GetStore().GetDirectory() + backup::FormatObjectName(layer, 0));
    ASSERT_TRUE(WaitUntil([&] { return source->GetProbeCount("backup.object_missing") > 0; }, 10s));
    Sleep(4 * options.write_period);
    for (const Machine* controller : GetCluster().GetControllers()) {
      EXPECT_TRUE(source->GetStatus(*controller).is_store_damaged);
      EXPECT_NE(source->GetStatus(*controller).earliest_time_us, earliest_time_us);
    }
    store.objects.insert(std::move(object));
    source->RequireCurrentBackup();
    EXPECT_EQ(backup::ListRestorableRanges(source->OpenArchive().GetCatalog()).front().first.time_us(),
              earliest_time_us);
  });
}

TEST_F(ArchiverTest, FullStoreFreesWhatALowerRetentionHasExpired) {
  // The log expires only once every segment has a later snapshot, which an idle one gets after half of this.
  options.retention = 24s;
  options.min_snapshot_log_bytes = 64 << 10;
  RunScript([&] {
    source->RunLoad(15s);
    const uint64_t capacity_bytes = store.options.capacity_bytes = store.CountBytes();
    // The objects that merges and snapshots have replaced make space first.
    while (source->GetStatus(*GetCluster().GetControllers().front()).stall_duration < 5s) source->RunLoad(1s);
    for (const Machine* controller : GetCluster().GetControllers()) {
      EXPECT_THAT(source->GetStatus(*controller).problem, HasSubstr("is full"));
    }
    source->SetRetention(2s);
    for (Machine* controller : GetCluster().GetControllers()) controller->Restart();
    source->RequireCurrentBackup();
    // The log of the outage expires once the snapshots that follow it have passed the horizon.
    source->RunLoad(12s);
    EXPECT_LT(store.CountBytes(), capacity_bytes / 3);
    source->CheckRandomRestores(5);
  });
}

}  // namespace
}  // namespace hexad::simulation
