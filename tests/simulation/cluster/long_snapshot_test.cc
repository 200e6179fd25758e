#include <algorithm>

#include "simulation/cluster/snapshot_engine.h"
#include "simulation/known_issue.h"

namespace hexad::simulation::snapshot_engine {
namespace {

void CommitPagesEachSecond(Scenario& scenario, SnapshotEngine& writer, int commit_count) {
  for (int count = 0; count < commit_count; ++count, Sleep(1s)) {
    EXPECT_EQ(writer.Commit(CreateTransaction(scenario, 12), 10s), absl::OkStatus());
  }
}

TEST(LongSnapshotTest, SurvivesRedoPressure) {
  ExpectRequirement([](uint64_t seed, bool exceeds_redo_memory) {
    ClusterConfiguration configuration = CreateConfiguration();
    configuration.storage.max_redo_age = 1s;
    if (exceeds_redo_memory) configuration.storage.redo_memory_bytes = kMiB;
    return RunWithEngines(seed, configuration, {"a"}, [&](Scenario& scenario, Engines& engines) {
      SnapshotEngine& writer = engines[0];
      EXPECT_EQ(writer.CommitMarker('a'), absl::OkStatus());
      writer.HoldSnapshot();
      EXPECT_EQ(writer.CommitMarker('b'), absl::OkStatus());
      CommitPagesEachSecond(scenario, writer, 20);
      return writer.IsSnapshotReadable('a');
    });
  });
}

TEST(LongSnapshotTest, SurvivesFailoverWithLateReplica) {
  ClusterConfiguration configuration = CreateConfiguration();
  configuration.storage.max_redo_age = 1s;
  ExpectRequirement([&](uint64_t seed, bool is_replica_late) {
    return RunWithEngines(seed, configuration, {"a", "b", "c"}, [&](Scenario& scenario, Engines& engines) {
      SnapshotEngine& successor = engines[1];
      SnapshotEngine& replica = engines[2];
      EXPECT_EQ(engines[0].CommitMarker('a'), absl::OkStatus());
      Sleep(1s);
      replica.HoldSnapshot();
      scenario.GetSimulator().IsolateMachine(replica.GetMachine());
      engines[0].GetMachine().Kill();
      HEXAD_CHECK(WaitUntil([&] { return successor.IsPromoted(); }, 10s));
      EXPECT_EQ(successor.CommitMarker('b'), absl::OkStatus());
      Sleep(is_replica_late ? 10s : 1s);
      scenario.GetSimulator().ReconnectMachine(replica.GetMachine());
      Sleep(10s);
      EXPECT_EQ(replica.GetRecordCount(), 2);
      return replica.IsSnapshotReadable('a');
    });
  });
}

// The redo since the snapshot reaches ten times the nodes' memory.
TEST(LongSnapshotTest, PinnedSnapshotOfReplicaSurvivesItsPauseAndAFailover) {
  ClusterConfiguration configuration = CreateConfiguration();
  configuration.storage.redo_memory_bytes = kMiB;
  ExpectRequirement([&](uint64_t seed, bool has_faults) {
    return RunWithEngines(seed, configuration, {"a", "b", "c"}, [&](Scenario& scenario, Engines& engines) {
      SnapshotEngine& replica = engines[2];
      EXPECT_EQ(engines[0].CommitMarker('a'), absl::OkStatus());
      Sleep(1s);
      replica.HoldSnapshot();
      EXPECT_EQ(engines[0].CommitMarker('b'), absl::OkStatus());
      CommitPagesEachSecond(scenario, engines[0], 30);
      if (has_faults) replica.GetMachine().Pause();
      CommitPagesEachSecond(scenario, engines[0], 10);
      if (has_faults) replica.GetMachine().Resume();
      CommitPagesEachSecond(scenario, engines[0], 30);
      if (has_faults) engines[0].GetMachine().Kill();
      const auto is_writer = [&](const SnapshotEngine& engine) {
        return engine.IsPromoted() && has_faults == (&engine != &engines[0]);
      };
      HEXAD_CHECK(WaitUntil([&] { return std::ranges::any_of(engines, is_writer); }, 10s));
      CommitPagesEachSecond(scenario, *std::ranges::find_if(engines, is_writer), 40);
      EXPECT_GT(scenario.GetSimulator().GetProbeCount("storage.pages_pinned"), 0);
      return replica.IsSnapshotReadable('a');
    });
  });
}

}  // namespace
}  // namespace hexad::simulation::snapshot_engine
