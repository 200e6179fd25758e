// A held snapshot gives its exact pages or OutOfRange, through materialization, repair, restarts and failovers.
// HEXAD_PAGE_HISTORY_SEEDS="FIRST COUNT" selects other seeds.
#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "simulation/cluster/scripted_scenario.h"
#include "simulation/page_history/page_history.h"
#include "simulation/seed_range.h"

namespace hexad::simulation {
namespace {

class SnapshotHolder : public PageEngine {
 public:
  using PageEngine::PageEngine;

  SnapshotList ListSnapshots() override {
    SnapshotList list{.bound = PageEngine::GetOldestSnapshot()};
    for (const auto& [lsn, state_index] : snapshots) list.AddSnapshot(lsn);
    return list;
  }
  Lsn GetOldestSnapshot() override {
    return snapshots.empty() ? PageEngine::GetOldestSnapshot() : snapshots.begin()->first;
  }

  // The index of each one's state in the history.
  std::map<Lsn, size_t> snapshots;
};

ClusterConfiguration DrawSnapshotConfiguration(Random& random) {
  ClusterConfiguration configuration = DrawConfiguration(random);
  configuration.server_count = 0;
  configuration.has_shadow_log = false;
  configuration.node_counts.fill(3);
  configuration.controller.initial_segment_count = PageHistory::kSegmentCount;
  configuration.volume.max_snapshot_age = 1h;
  configuration.volume.silent_replica_timeout = 5s;
  configuration.volume.replica_backlog_bytes = 1 << 20;
  configuration.storage.redo_memory_bytes = random.DrawChoice({32 << 10, 128 << 10});
  return configuration;
}

class SnapshotScenario : public Scenario {
 public:
  SnapshotScenario(uint64_t seed, Random& random)
      : Scenario(seed, DrawSnapshotConfiguration(random)), random_(random) {}

  void Run() {
    // The first one holds no snapshot, so that it can be killed.
    for (const char* site : {"a", "b", "c"}) {
      const PageEngine& server = servers_.emplace_back(*this, fmt::format("server-{}", site), site);
      ASSERT_TRUE(WaitUntil([&] { return server.IsPromoted() || server.IsAttached(); }, 20s));
    }
    GetOperator().RequireRedundancy();
    for (int step = 0; step < 30 && !testing::Test::HasFailure(); ++step) {
      CommitTransactions();
      ChangeSnapshots();
      if (random_.DrawBoolean(0.4)) InjectFault();
      ReadSnapshots();
    }
    EXPECT_LT(expired_read_count_, exact_read_count_);
  }

 private:
  SnapshotHolder& WaitForPromotion() {
    const auto find_writer = [&] { return std::ranges::find_if(servers_, &PageEngine::IsPromoted); };
    HEXAD_CHECK(WaitUntil([&] { return find_writer() != servers_.end(); }, 30s));
    return *find_writer();
  }

  void CommitTransactions() {
    for (int64_t count = random_.DrawInteger(1, 12); count > 0; --count) {
      const size_t state_count = history_.GetStates().size();
      const absl::Status status = history_.CommitTransaction(WaitForPromotion(), random_.DrawInteger(1, 12), 1000);
      ASSERT_TRUE(status.ok() || history_.GetStates().size() == state_count) << status;
      Sleep(random_.DrawChoice<Duration>({0ms, 0ms, 100ms, 400ms}));
      if (random_.DrawBoolean(0.05)) ChangeSnapshots();
    }
  }

  void ChangeSnapshots() {
    SnapshotHolder& server = servers_[random_.DrawInteger(1, 2)];
    if (!server.snapshots.empty() && random_.DrawBoolean(0.25)) {
      server.snapshots.erase(std::next(server.snapshots.begin(), random_.DrawIndex(server.snapshots.size())));
    }
    if (!random_.DrawBoolean(0.4)) return;
    const Lsn lsn = server.PageEngine::GetOldestSnapshot();
    const std::vector<PageHistory::State>& states = history_.GetStates();
    server.snapshots[lsn] = std::ranges::upper_bound(states, lsn, {}, &PageHistory::State::lsn) - states.begin() - 1;
  }

  // At most one node is faulty at a time, except in a power loss of all.
  void InjectFault() {
    StartStoppedMachines(GetNodes());
    GetOperator().RequireRedundancy();
    Machine& node = *random_.DrawElement(GetNodes());
    switch (random_.DrawIndex(6)) {
      case 0:
        return node.CutPower();
      case 1:
        node.CutPower();
        node.GetDisk().Wipe();
        node.Restart();
        return;
      case 2:
        CutPower(GetNodes());
        return StartStoppedMachines(GetNodes());
      case 3:
        return ReplaceCopy(GetFirstVoter(node.site));
      case 4:
        servers_[0].GetMachine().Restart();
        return Sleep(1s);
      default:
        node.Restart();
        return;
    }
  }

  void ReadSnapshots() {
    for (SnapshotHolder& server : servers_) {
      for (const auto& [lsn, state_index] : server.snapshots) {
        for (int count = 0; count < 12; ++count) {
          const size_t index = random_.DrawIndex(PageHistory::kPageCount);
          const absl::StatusOr<Page> page = PageHistory::ReadPage(server, index, lsn);
          expired_read_count_ += absl::IsOutOfRange(page.status());
          if (absl::IsOutOfRange(page.status())) continue;
          ASSERT_EQ(page.status(), absl::OkStatus());
          ASSERT_TRUE(page->payload == history_.GetStates()[state_index].pages[index]->payload)
              << fmt::format("page {} at LSN {} is a wrong version, of LSN {}", index, lsn, page->lsn);
          ++exact_read_count_;
        }
      }
    }
  }

  Random& random_;
  PageHistory history_{random_};
  std::deque<SnapshotHolder> servers_;
  size_t exact_read_count_ = 0;
  size_t expired_read_count_ = 0;
};

using PinnedSnapshotsTest = testing::TestWithParam<uint64_t>;
INSTANTIATE_TEST_SUITE_P(Seeds, PinnedSnapshotsTest, testing::ValuesIn(ListSeeds("HEXAD_PAGE_HISTORY_SEEDS", 4)),
                         testing::PrintToStringParamName());

TEST_P(PinnedSnapshotsTest, GiveExactPagesOrExpire) {
  Random random(GetParam());
  SnapshotScenario scenario(GetParam(), random);
  scenario.GetSimulator().RunFiber([&](Environment&) { scenario.Run(); });
}

}  // namespace
}  // namespace hexad::simulation
