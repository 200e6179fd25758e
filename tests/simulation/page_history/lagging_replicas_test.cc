// Replicas lag by different amounts through failovers and changes of the commit path, while slow data nodes keep the
// log above the readable LSN. At each position, a server's cache and its reads must equal the pages' history.
// HEXAD_PAGE_HISTORY_SEEDS="FIRST COUNT" selects other seeds.
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

#include "simulation/cluster/scripted_scenario.h"
#include "simulation/page_history/page_history.h"
#include "simulation/seed_range.h"

namespace hexad::simulation {
namespace {

constexpr size_t kServerCount = 4;
constexpr int kFailoverCount = 12;

class CachingEngine : public PageEngine {
 public:
  CachingEngine(Scenario& scenario, size_t index, const PageHistory& history)
      : PageEngine(scenario, fmt::format("engine-{}", index), Scenario::GetSiteName(index % kSiteCount)),
        history_(history),
        random_(scenario.GetSimulator().GetRandom()) {}

  void HandleAttachment(Lsn position, bool is_contiguous) override {
    PageEngine::HandleAttachment(position, is_contiguous);
    if (!is_contiguous) cache_.clear();
    CheckPages(position, {});
  }

  void HandleRedo(std::span<const RedoRecord> records, Lsn position) override {
    std::set<size_t> changed_indexes;
    for (const RedoRecord& record : records) {
      if (record.page.index == kReservedPage.index) continue;
      const size_t index = PageHistory::GetIndex(record.page);
      changed_indexes.insert(index);
      if (!cache_.contains(index)) continue;
      EXPECT_EQ(ApplyRedo(record, cache_.at(index)), absl::OkStatus());
    }
    CheckPages(position, changed_indexes);
  }

  void HandlePromotion(Lsn position, bool is_contiguous) override {
    if (!is_contiguous) cache_.clear();
    CheckPages(position, {});
    // A writer gets no redo.
    cache_.clear();
    PageEngine::HandlePromotion(position, is_contiguous);
  }

  void RestartProcess() {
    GetMachine().Restart();
    cache_.clear();
    // IsPromoted is outdated until the process has started.
    Sleep(10ms);
  }

  [[nodiscard]] size_t GetCheckedReadCount() const { return checked_read_count_; }

 private:
  void ExpectPage(size_t index, Lsn position, const Page& page, std::string_view source) {
    const auto& states = history_.GetStates();
    const auto next = std::ranges::upper_bound(states, position, {}, &PageHistory::State::lsn);
    // A replica can have a commit before its client knows the LSN.
    if (next != states.end() && next->lsn == Lsn::GetMax() && page.payload == next->pages[index]->payload) return;
    EXPECT_TRUE(page.payload == std::prev(next)->pages[index]->payload)
        << fmt::format("wrong page {} in {} of {} at LSN {}", index, source, GetMachine().name, position);
  }

  // Also reads `indexes`, and one more page.
  void CheckPages(Lsn position, std::set<size_t> indexes) {
    for (const auto& [index, page] : cache_) ExpectPage(index, position, page, "the cache");
    indexes.insert(random_.DrawIndex(PageHistory::kPageCount));
    for (const size_t index : indexes) {
      const absl::StatusOr<Page> page = PageHistory::ReadPage(*this, index, position);
      // See KnownIssue.PausedReplicaCannotReadDeliveredPosition.
      if (absl::IsOutOfRange(page.status())) continue;
      ASSERT_EQ(page.status(), absl::OkStatus());
      ExpectPage(index, position, *page, "a read");
      ++checked_read_count_;
      cache_[index] = *page;
    }
  }

  const PageHistory& history_;
  Random& random_;
  std::map<size_t, Page> cache_;
  size_t checked_read_count_ = 0;
};

class LaggingReplicasTest : public testing::TestWithParam<uint64_t> {
 protected:
  ClusterConfiguration DrawLogConfiguration() {
    ClusterConfiguration configuration = CreateSmallConfiguration();
    configuration.log_nodes_per_site = 3;
    configuration.server_count = 0;
    configuration.controller.initial_segment_count = PageHistory::kSegmentCount;
    // No slow disk may depose the writer during a commit.
    configuration.volume.silence_timeout = 1500ms;
    configuration.volume.max_snapshot_age = 1h;
    configuration.volume.silent_replica_timeout = 15s;
    configuration.volume.mark_interval = random_.DrawChoice<Duration>({10ms, 50ms, 200ms});
    configuration.volume.replica_backlog_bytes = random_.DrawChoice({16, 1024}) << 10;
    configuration.volume.uses_distributors = random_.DrawBoolean();
    if (random_.DrawBoolean()) configuration.volume.min_forwarded_log_rate = 0;
    return configuration;
  }

  CachingEngine& WaitForWriter(const CachingEngine* previous) {
    const auto is_writer = [&](const CachingEngine& engine) { return &engine != previous && engine.IsPromoted(); };
    HEXAD_CHECK(WaitUntil([&] { return std::ranges::any_of(engines_, is_writer); }, 60s), "no server was promoted");
    return *std::ranges::find_if(engines_, is_writer);
  }

  CachingEngine& DrawReplica() {
    while (true) {
      if (CachingEngine& engine = engines_[random_.DrawIndex(kServerCount)]; &engine != writer_) return engine;
    }
  }

  void CommitTransactions() {
    for (size_t count = random_.DrawIndex(8); count > 0; --count) {
      // Some span several log batches.
      const size_t record_count = random_.DrawBoolean(0.05) ? 150 : 1 + random_.DrawIndex(6);
      const size_t state_count = history_.GetStates().size();
      const absl::Status status = history_.CommitTransaction(*writer_, record_count, 400);
      HEXAD_CHECK(status.ok() || history_.GetStates().size() == state_count, "{}", GetMessage(status));
      Sleep(random_.DrawDuration({}, random_.DrawChoice<Duration>({1ms, 150ms})));
    }
  }

  // One replica after the other stops getting redo.
  void DetachReplicas() {
    for (size_t count = random_.DrawIndex(kServerCount); count > 0; --count) {
      Machine& replica = DrawReplica().GetMachine();
      for (CachingEngine& source : engines_) scenario_.SetLinksBlocked({&source.GetMachine()}, {&replica}, true);
      CommitTransactions();
    }
  }

  void DrawDataSyncLatency() {
    const Duration latency = random_.DrawChoice<Duration>({1ms, 30ms, 150ms});
    for (Machine* node : scenario_.GetNodes()) {
      if (!Scenario::IsLogNode(*node)) node->GetDisk().GetOptions().sync_latency = {latency / 2, latency};
    }
  }

  void ReplaceWriter() {
    if (random_.DrawBoolean(0.25)) {
      are_log_nodes_draining_ = !are_log_nodes_draining_;
      for (const Machine* node : scenario_.GetLogNodes()) {
        ASSERT_EQ(scenario_.GetStore().SetNodeDraining(node->name, are_log_nodes_draining_, kNoDeadline),
                  absl::OkStatus());
      }
      // The log segment's use ends only if it is empty.
      Sleep(1500ms);
    }
    CachingEngine& old_writer = *writer_;
    old_writer.GetMachine().CutPower();
    scenario_.GetSimulator().GetNetwork().UnblockAllLinks();
    writer_ = &WaitForWriter(&old_writer);
    old_writer.RestartProcess();
  }

  Random random_{GetParam()};
  PageHistory history_{random_};
  std::deque<CachingEngine> engines_;
  Scenario scenario_{GetParam(), DrawLogConfiguration()};
  CachingEngine* writer_ = nullptr;
  bool are_log_nodes_draining_ = false;
};

INSTANTIATE_TEST_SUITE_P(Seeds, LaggingReplicasTest, testing::ValuesIn(ListSeeds("HEXAD_PAGE_HISTORY_SEEDS", 4)),
                         testing::PrintToStringParamName());

TEST_P(LaggingReplicasTest, CachesAndReadsEqualTheHistory) {
  scenario_.GetSimulator().RunFiber([&](Environment&) {
    for (size_t index = 0; index < kServerCount; ++index) engines_.emplace_back(scenario_, index, history_);
    writer_ = &WaitForWriter(nullptr);
    scenario_.GetOperator().RequireRedundancy();
    for (int count = 0; count < kFailoverCount; ++count) {
      DrawDataSyncLatency();
      // Without it, the next failover follows before the replicas have caught up.
      if (random_.DrawBoolean(0.7)) Sleep(2s);
      CommitTransactions();
      DetachReplicas();
      ReplaceWriter();
    }
    const absl::StatusOr<size_t> state_index = history_.FindCurrentState(*writer_);
    ASSERT_EQ(state_index.status(), absl::OkStatus());
    EXPECT_EQ(*state_index, history_.GetStates().size() - 1);
  });
  for (const CachingEngine& engine : engines_) EXPECT_GT(engine.GetCheckedReadCount(), 0);
}

}  // namespace
}  // namespace hexad::simulation
