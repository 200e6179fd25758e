// Beyond the fault model, on both commit paths: disks return to earlier states, also several times in a row, and also
// to a state with commits that an accepted loss has discarded.
#include <gtest/gtest.h>

#include <array>
#include <cstring>
#include <map>
#include <optional>

#include "protocol/log_segment.h"
#include "simulation/cluster/page_engine.h"
#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

constexpr SegmentId kSegmentCount = 3;
constexpr int kRestoreCount = 4;
constexpr uint64_t kSeedCount = 6;
constexpr size_t kFillerBytes = 4000;

// By node name.
using ClusterSnapshot = std::map<std::string, SimulatedDisk::Snapshot>;

// A cluster with one server, and the history of its commits. Every method but Run suspends.
class RestoreScenario : public Scenario {
 public:
  RestoreScenario(uint64_t seed, bool uses_log_segment)
      : Scenario(seed, CreateConfiguration(uses_log_segment)), random_(seed) {}

  // `script` starts after one commit, and without controllers, whose WAL positions would reveal each rollback.
  void Run(const std::function<void()>& script) {
    GetSimulator().RunFiber([&](Environment&) {
      writer_.emplace(*this, "writer", "a");
      ASSERT_TRUE(WaitForPromotion());
      GetOperator().RequireRedundancy();
      ASSERT_EQ(UsesLogSegment(ReadVolume().volume->volume_epoch()), !GetLogNodes().empty());
      CutPower(GetControllers());
      GetWorkload().AllowLostSuffix();
      ASSERT_TRUE(CommitTransaction());
      Sleep(200ms);
      script();
    });
  }

  PageEngine& GetWriter() { return *writer_; }
  Random& GetRandom() { return random_; }

  bool WaitForPromotion(Duration timeout = 30s) {
    return WaitUntil([&] { return writer_->IsPromoted(); }, timeout);
  }

  void RestartWriter() {
    writer_->GetMachine().Restart();
    // Until the new process has run, IsPromoted describes the previous one.
    Sleep(10ms);
  }

  // The first transaction writes every segment, and each later one all but one. Returns false if writes stay refused.
  // Each written segment also gets `filler_page_count` pages of random bytes.
  bool CommitTransaction(PageIndex filler_page_count = 0) {
    Commit commit = history_.back();
    const uint32_t commit_id = ++commit_count_;
    const size_t skipped_segment = history_.size() == 1 ? kSegmentCount : random_.DrawIndex(kSegmentCount);
    RedoTransaction transaction;
    for (SegmentId segment = 0; segment < kSegmentCount; ++segment) {
      if (segment == skipped_segment) continue;
      PageEngine::AddPage({segment, 1}, {reinterpret_cast<const char*>(&commit_id), sizeof commit_id}, transaction);
      commit.contents[segment] = commit_id;
      for (PageIndex index = 0; index < filler_page_count; ++index) {
        std::string filler(kFillerBytes, 0);
        for (char& byte : filler) byte = static_cast<char>(random_.DrawIndex(256));
        PageEngine::AddPage({segment, 2 + index}, filler, transaction);
      }
    }
    absl::Status status;
    WaitUntil([&] { return !absl::IsUnavailable(status = writer_->Commit(transaction, 5s)); }, 10s);
    if (!status.ok()) return false;
    commit.lsn = writer_->GetOldestSnapshot();
    history_.push_back(commit);
    return true;
  }

  ClusterSnapshot TakeSnapshot() {
    ClusterSnapshot snapshot;
    for (Machine* node : GetNodes()) snapshot[node->name] = node->GetDisk().TakeSnapshot();
    return snapshot;
  }

  // Commits and failovers, with snapshots before some of the commits. Returns false if writes stay refused.
  bool ExtendHistory(std::vector<ClusterSnapshot>& snapshots) {
    for (int step = 0; step < 8; ++step) {
      if (step == 0 || random_.DrawBoolean(0.3)) snapshots.push_back(TakeSnapshot());
      if (!CommitTransaction()) return false;
      Sleep(random_.DrawChoice<Duration>({0ms, 5ms, 100ms}));
      if (!random_.DrawBoolean(0.15)) continue;
      Sleep(2 * GetConfiguration().volume.lease_renewal_period);
      RestartWriter();
      if (!WaitForPromotion()) return false;
    }
    return true;
  }

  // Once a lease shows every commit, cuts the power, and starts the writer and the nodes that `snapshot` has.
  void RestoreSnapshot(const ClusterSnapshot& snapshot) {
    Sleep(2 * GetConfiguration().volume.lease_renewal_period);
    writer_->GetMachine().CutPower();
    CutPower(GetNodes());
    for (const auto& [name, disk_snapshot] : snapshot) {
      GetMachine(name).GetDisk().RestoreSnapshot(disk_snapshot);
      GetMachine(name).Restart();
    }
    RestartWriter();
  }

  // Restores the nodes that `snapshot` has, which all stop first. The writer and the other nodes keep running.
  void RestoreUnderWriter(const ClusterSnapshot& snapshot) {
    for (const auto& [name, disk_snapshot] : snapshot) GetMachine(name).CutPower();
    for (const auto& [name, disk_snapshot] : snapshot) {
      GetMachine(name).GetDisk().RestoreSnapshot(disk_snapshot);
      GetMachine(name).Restart();
      Sleep(random_.DrawChoice<Duration>({0ms, 0ms, 300ms}));
    }
  }

  // Returns nothing if the volume opens, or if no prefix is intact.
  std::optional<pb::DataLoss> WaitForAcceptableLoss() {
    absl::StatusOr<pb::ServerStatus> status;
    const auto has_result = [&] {
      status = GetOperator().FetchServerStatus(writer_->GetMachine());
      return writer_->IsPromoted() || (status.ok() && status->has_data_loss());
    };
    WaitUntil(has_result, 30s);
    return status.ok() && status->data_loss().has_intact_lsn() ? std::optional(status->data_loss()) : std::nullopt;
  }

  // Expects the contents after one of the commits, and every commit up to `required_lsn`. Forgets the later ones.
  void ExpectPrefix(Lsn required_lsn) {
    VolumeContents contents{};
    const auto page = std::make_unique<Page>();
    writer_->UseVolume([&](volume::Volume& volume) {
      for (SegmentId segment = 0; segment < kSegmentCount; ++segment) {
        ASSERT_EQ(volume.ReadPage({segment, 1}, volume.GetDurableLsn(), *page, GetTime() + 10s), absl::OkStatus());
        std::memcpy(&contents[segment], &page->payload[kSlotArrayOffset], sizeof(uint32_t));
      }
    });
    const auto last_kept = std::ranges::find(history_, contents, &Commit::contents);
    ASSERT_NE(last_kept, history_.end()) << "not a prefix: " << testing::PrintToString(contents);
    if (const auto first_lost = std::next(last_kept); first_lost != history_.end()) {
      EXPECT_GT(first_lost->lsn, required_lsn) << "a commit was lost without consent";
      history_.erase(first_lost, history_.end());
    }
  }

  // Whether the volume opens, and commits after the controllers have had time for repairs.
  bool ResumeCommits() {
    if (!WaitForPromotion()) return false;
    StartStoppedMachines(GetControllers());
    Sleep(10s);
    return CommitTransaction();
  }

 private:
  // For page 1 of each segment, the id of the last commit that wrote it.
  using VolumeContents = std::array<uint32_t, kSegmentCount>;

  struct Commit {
    Lsn lsn;
    VolumeContents contents{};
  };

  static ClusterConfiguration CreateConfiguration(bool uses_log_segment) {
    ClusterConfiguration configuration = CreateSmallConfiguration();
    configuration.server_count = 0;
    configuration.node_counts.fill(2);
    configuration.log_nodes_per_site = uses_log_segment ? 3 : 0;
    configuration.controller.initial_segment_count = kSegmentCount;
    return configuration;
  }

  std::optional<PageEngine> writer_;
  Random random_;
  std::vector<Commit> history_{{}};
  uint32_t commit_count_ = 0;
};

// Even seeds use the log segment.
void RunSeed(uint64_t seed, const std::function<void(RestoreScenario&)>& script) {
  SCOPED_TRACE(testing::Message() << "seed " << seed);
  RestoreScenario scenario(seed, /*uses_log_segment=*/seed % 2 == 0);
  scenario.Run([&] { script(scenario); });
}

TEST(RepeatedRestoreTest, SnapshotOfOneMomentOpensAfterEachNewConsent) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    RunSeed(seed, [](RestoreScenario& scenario) {
      for (int index = 0; index < kRestoreCount && !HasFailure(); ++index) {
        std::vector<ClusterSnapshot> snapshots;
        ASSERT_TRUE(scenario.ExtendHistory(snapshots));
        scenario.RestoreSnapshot(snapshots.front());
        const std::optional<pb::DataLoss> loss = scenario.WaitForAcceptableLoss();
        ASSERT_TRUE(loss.has_value());
        // The previous consent is still in etcd.
        ASSERT_FALSE(scenario.WaitForPromotion(1s));
        scenario.GetOperator().AcceptDataLoss(loss.value_or(pb::DataLoss()));
        ASSERT_TRUE(scenario.WaitForPromotion());
        scenario.ExpectPrefix(Lsn::FromValue(loss.value_or(pb::DataLoss()).intact_lsn()));
      }
    });
  }
}

TEST(RepeatedRestoreTest, DisksOfDifferentMomentsOpenOnlyAPrefix) {
  int opening_count = 0;
  for (uint64_t seed = 1; seed <= 2 * kSeedCount; ++seed) {
    RunSeed(seed, [&](RestoreScenario& scenario) {
      std::vector<ClusterSnapshot> snapshots;
      for (int index = 0; index < kRestoreCount && !HasFailure() && scenario.ExtendHistory(snapshots); ++index) {
        ClusterSnapshot snapshot = scenario.GetRandom().DrawElement(snapshots);
        for (auto& [name, disk_snapshot] : snapshot) {
          if (scenario.GetRandom().DrawBoolean(0.2))
            disk_snapshot = scenario.GetRandom().DrawElement(snapshots).at(name);
        }
        scenario.RestoreSnapshot(snapshot);
        const std::optional<pb::DataLoss> loss = scenario.WaitForAcceptableLoss();
        if (loss) scenario.GetOperator().AcceptDataLoss(*loss);
        if (!scenario.WaitForPromotion(5s)) return;
        ++opening_count;
        scenario.ExpectPrefix(loss ? Lsn::FromValue(loss->intact_lsn()) : Lsn::GetMax());
      }
    });
  }
  EXPECT_GE(opening_count, kSeedCount);
}

// Restores every disk but that of the returned node, which stays down, and which the writer cannot reach.
Machine& RestoreAllButOneNode(RestoreScenario& scenario) {
  Machine& holder = scenario.GetMachine("a0");
  ClusterSnapshot snapshot = scenario.TakeSnapshot();
  snapshot.erase(holder.name);
  // The holder releases the WAL of these, so its peers need a transfer of pages.
  for (int count = 0; count < 200; ++count) EXPECT_TRUE(scenario.CommitTransaction());
  Sleep(5s);
  scenario.RestoreSnapshot(snapshot);
  scenario.SetLinksBlocked({&scenario.GetWriter().GetMachine()}, {&holder}, true);
  return holder;
}

TEST(RepeatedRestoreTest, CommitsResumeIfADiskReturnsBeforeAnAcceptedCut) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    RunSeed(seed, [](RestoreScenario& scenario) {
      // Lengthens that wait in the writer's next process.
      scenario.GetWriter().GetOptions().silence_timeout = 3s;
      Machine& holder = RestoreAllButOneNode(scenario);
      const std::optional<pb::DataLoss> loss = scenario.WaitForAcceptableLoss();
      ASSERT_TRUE(loss.has_value());
      const auto count_attempts = [&] { return scenario.GetSimulator().GetProbeCount("recovery.incomplete_log"); };
      const uint64_t attempt_count = count_attempts();
      ASSERT_TRUE(WaitUntil([&] { return count_attempts() > attempt_count; }, 30s));
      holder.Restart();
      scenario.GetOperator().AcceptDataLoss(loss.value_or(pb::DataLoss()));
      EXPECT_TRUE(scenario.ResumeCommits());
    });
  }
}

// Returns once the recovery has chosen the consented cut, with the writer cut off from etcd and the cut unpublished.
void DelayPublication(RestoreScenario& scenario) {
  // A new revision of the volume record fails each compare-and-swap that is in flight.
  const auto rewrite_volume_record = [&] {
    const metadata::VolumeView view = scenario.ReadVolume();
    EXPECT_TRUE(
        scenario.GetStore()
            .UpdateVolume(view.volume.value_or(pb::VolumeRecord()), view.lease, view.volume_revision, {}, kNoDeadline)
            .ok());
    return scenario.GetSimulator().GetProbeCount("recovery.accepted_data_loss") > 0;
  };
  EXPECT_TRUE(WaitUntil(rewrite_volume_record, 10s, /*period=*/100us));
  scenario.GetSimulator().GetKeyValueStore().BlockHost(scenario.GetWriter().GetMachine());
  rewrite_volume_record();
}

// The parameter is whether the other nodes restart before the disk returns.
using DiskReturnDuringPublicationTest = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(RepeatedRestoreTest, DiskReturnDuringPublicationTest, testing::Bool());

TEST_P(DiskReturnDuringPublicationTest, FailsOnlyTheCopiesOnThatDisk) {
  uint64_t discard_count = 0;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    RunSeed(seed, [&](RestoreScenario& scenario) {
      Machine& holder = RestoreAllButOneNode(scenario);
      const pb::DataLoss loss = scenario.WaitForAcceptableLoss().value_or(pb::DataLoss());
      ASSERT_TRUE(loss.has_intact_lsn());
      scenario.GetOperator().AcceptDataLoss(loss);
      DelayPublication(scenario);
      if (GetParam()) Scenario::CutPower(scenario.GetNodes());
      Scenario::StartStoppedMachines(scenario.GetNodes());
      Sleep(30s);
      scenario.SetLinksBlocked({&scenario.GetWriter().GetMachine()}, {&holder}, false);
      scenario.GetSimulator().GetKeyValueStore().UnblockHost(scenario.GetWriter().GetMachine());
      ASSERT_TRUE(scenario.WaitForPromotion());
      scenario.ExpectPrefix(Lsn::FromValue(loss.intact_lsn()));
      EXPECT_TRUE(scenario.ResumeCommits());
      EXPECT_EQ(scenario.GetSimulator().GetProbeCount("storage.copy_diverged"), kSegmentCount);
      discard_count += scenario.GetSimulator().GetProbeCount("storage.fetched_pages_discarded");
    });
  }
  EXPECT_GT(discard_count, 0);
}

// The log nodes have trimmed the commits that the data nodes lose. No page has advanced to those commits.
TEST(RepeatedRestoreTest, AcceptedLossResetsTheLogCopies) {
  for (uint64_t seed = 2; seed <= 2 * kSeedCount; seed += 2) {
    RunSeed(seed, [](RestoreScenario& scenario) {
      // The next term does not advance the minimum read point.
      scenario.GetWriter().GetOptions().replica_grace_period = 1h;
      scenario.RestartWriter();
      ASSERT_TRUE(scenario.WaitForPromotion());
      ASSERT_TRUE(scenario.CommitTransaction());
      Sleep(200ms);
      ClusterSnapshot snapshot = scenario.TakeSnapshot();
      for (int count = 0; count < 200; ++count) ASSERT_TRUE(scenario.CommitTransaction());
      Sleep(5s);
      for (Machine* node : scenario.GetLogNodes()) snapshot[node->name] = node->GetDisk().TakeSnapshot();
      scenario.RestoreSnapshot(snapshot);
      const std::optional<pb::DataLoss> loss = scenario.WaitForAcceptableLoss();
      ASSERT_TRUE(loss.has_value());
      scenario.GetOperator().AcceptDataLoss(loss.value_or(pb::DataLoss()));
      ASSERT_TRUE(scenario.WaitForPromotion());
      scenario.ExpectPrefix(Lsn::FromValue(loss.value_or(pb::DataLoss()).intact_lsn()));

      // This commit is only in the log segment, whose nodes then replay their WALs.
      ASSERT_TRUE(scenario.CommitTransaction());
      scenario.GetWriter().GetMachine().CutPower();
      Scenario::CutPower(scenario.GetNodes());
      Scenario::StartStoppedMachines(scenario.GetNodes());
      scenario.RestartWriter();
      ASSERT_TRUE(scenario.WaitForPromotion());
      scenario.ExpectPrefix(Lsn::GetMax());
      EXPECT_TRUE(scenario.ResumeCommits());
    });
  }
}

// Returns a snapshot from the middle of a transaction of several batches, and commits more until the nodes store pages.
ClusterSnapshot TakeSnapshotDuringLargeCommit(RestoreScenario& scenario) {
  const auto page_count = static_cast<PageIndex>(2 * scenario.GetConfiguration().volume.max_batch_bytes / kFillerBytes);
  const TimePoint start_time = GetTime();
  EXPECT_TRUE(scenario.CommitTransaction(page_count + 1));
  const Duration commit_duration = GetTime() - start_time;
  Sleep(1s);
  ClusterSnapshot snapshot;
  Spawn([&] {
    Sleep(commit_duration * static_cast<int>(scenario.GetRandom().DrawIndex(12)) / 10);
    snapshot = scenario.TakeSnapshot();
  });
  EXPECT_TRUE(scenario.CommitTransaction(page_count + 1));
  Sleep(1s);
  for (int count = 0; count < 10; ++count) EXPECT_TRUE(scenario.CommitTransaction());
  Sleep(5s);
  return snapshot;
}

// The writer and the log nodes know read points that no restored copy has reached.
void ExpectPrefixAfterRestore(RestoreScenario& scenario, bool keeps_writer, bool keeps_log_nodes) {
  const Lsn saved_lsn = scenario.GetWriter().GetOldestSnapshot();
  ClusterSnapshot snapshot = TakeSnapshotDuringLargeCommit(scenario);
  if (keeps_log_nodes) {
    for (const Machine* node : scenario.GetLogNodes()) snapshot.erase(node->name);
  }
  if (!keeps_writer) scenario.GetWriter().GetMachine().CutPower();
  scenario.RestoreUnderWriter(snapshot);
  Sleep(3s + 3 * scenario.GetConfiguration().storage.max_redo_age);
  scenario.RestartWriter();
  const std::optional<pb::DataLoss> loss = scenario.WaitForAcceptableLoss();
  ASSERT_TRUE(loss.has_value());
  const Lsn intact_lsn = Lsn::FromValue(loss.value_or(pb::DataLoss()).intact_lsn());
  EXPECT_GT(intact_lsn, saved_lsn) << "the commit before the snapshot is missing";
  scenario.GetOperator().AcceptDataLoss(loss.value_or(pb::DataLoss()));
  ASSERT_TRUE(scenario.WaitForPromotion());
  scenario.ExpectPrefix(intact_lsn);
  EXPECT_TRUE(scenario.ResumeCommits());
  scenario.ExpectPrefix(Lsn::GetMax());
  EXPECT_EQ(scenario.GetSimulator().GetProbeCount("storage.copy_diverged"), 0);
}

TEST(RepeatedRestoreTest, RestoreUnderRunningWriterKeepsThePrefix) {
  for (uint64_t seed = 1; seed <= 2 * kSeedCount; ++seed) {
    RunSeed(seed, [&](RestoreScenario& scenario) {
      ExpectPrefixAfterRestore(scenario, /*keeps_writer=*/true, /*keeps_log_nodes=*/seed % 4 == 0);
    });
  }
}

TEST(RepeatedRestoreTest, RestoreBesideRunningLogNodesKeepsThePrefix) {
  for (uint64_t seed = 2; seed <= kSeedCount; seed += 2) {
    RunSeed(seed, [](RestoreScenario& scenario) {
      ExpectPrefixAfterRestore(scenario, /*keeps_writer=*/false, /*keeps_log_nodes=*/true);
    });
  }
}

}  // namespace
}  // namespace hexad::simulation
