// The log's forwarding at a fixed rate, on overcommitted hosts and with a limited link from the writer. The bytes are a
// hundredth of those of the ledger at 750,000 row changes/s, and the times are the same.
#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/cluster/page_engine.h"
#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

constexpr size_t kCommitBytes = 1000;
constexpr Duration kCommitInterval = 2ms;
constexpr double kLogBytesPerSecond = kCommitBytes * (1s / kCommitInterval);
// 4,096 connections at 71,000 transactions/s.
constexpr size_t kClientCount = 29;
// The writer's link carries this many copies of the log.
constexpr double kLinkCopyCount = 4.5;

// A host runs and is paused in turn, for random times up to these.
struct PausePattern {
  Duration max_run_duration;
  Duration max_pause_duration;
};

// Both withhold a quarter of the time.
constexpr PausePattern kWriterPauses{150ms, 50ms};
constexpr PausePattern kLogNodePauses{120ms, 40ms};

struct Result {
  Duration p99_latency{};
  // How often the writer has sent each byte of redo.
  double copy_count = 0;
};

class LogContentionTest : public testing::TestWithParam<uint64_t> {
 protected:
  LogContentionTest() {
    configuration_.node_counts.fill(2);
    configuration_.log_nodes_per_site = 3;
    configuration_.server_count = 0;
    configuration_.volume = {.max_queue_bytes = size_t{160} << 10, .max_batch_bytes = size_t{5} << 10};
    configuration_.volume.min_forwarded_log_rate = kLogBytesPerSecond / 4;
    // As with 600 data nodes.
    configuration_.volume.data_frame_spacing = 30ms;
    configuration_.storage.redo_memory_bytes = size_t{16} << 20;
    configuration_.simulator.network.intra_site_latency = {800us, 1200us};
    configuration_.simulator.network.inter_site_latency = {800us, 1200us};
  }

  Result RunTest(bool is_site_down, const std::function<void()>& inject_faults) {
    Result result;
    scenario_.emplace(GetParam(), configuration_);
    scenario_->GetSimulator().RunFiber([&](Environment&) {
      writer_.emplace(*scenario_, "writer", "a");
      ASSERT_TRUE(WaitUntil([&] { return writer_->IsPromoted(); }, 20s));
      scenario_->GetOperator().RequireRedundancy();
      segment_count_ = scenario_->ReadVolume().memberships.size();
      MeasureCommits(1s);
      Scenario::CutPower(scenario_->GetControllers());
      if (is_site_down) Scenario::CutPower(scenario_->ListNodesInSite("c"));
      MeasureCommits(2500ms);
      const Machines nodes = scenario_->GetNodes();
      scenario_->GetSimulator().GetNetwork().LimitBandwidth({nodes.begin(), nodes.end()},
                                                            static_cast<uint64_t>(kLinkCopyCount * kLogBytesPerSecond));
      inject_faults();
      result = MeasureCommits(6s);
    });
    return result;
  }

  Result MeasureCommits(Duration duration) {
    const uint64_t sent_bytes = FetchSentBytes();
    const TimePoint end_time = GetTime() + duration;
    TimePoint next_start_time = GetTime();
    std::vector<Duration> latencies;
    RunConcurrently(kClientCount, kClientCount, [&](size_t) {
      while (next_start_time < end_time) {
        const TimePoint start_time = std::exchange(next_start_time, next_start_time + kCommitInterval);
        SleepUntil(start_time);
        EXPECT_EQ(CommitRandomPage(), absl::OkStatus());
        latencies.push_back(GetTime() - start_time);
      }
    });
    std::ranges::sort(latencies);
    return {latencies[latencies.size() * 99 / 100],
            static_cast<double>(FetchSentBytes() - sent_bytes) / static_cast<double>(latencies.size() * kCommitBytes)};
  }

  absl::Status CommitRandomPage() {
    std::string contents(kCommitBytes, '\0');
    for (char& byte : contents) byte = static_cast<char>(random_.DrawIndex(256));
    RedoTransaction transaction;
    PageEngine::AddPage({static_cast<SegmentId>(random_.DrawIndex(segment_count_)), 1}, contents, transaction);
    return writer_->Commit(transaction, 5s);
  }

  uint64_t FetchSentBytes() {
    return scenario_->GetOperator().FetchServerStatus(writer_->GetMachine()).value().redo_bytes_sent();
  }

  void StartPauses(const Machines& machines, PausePattern pattern) {
    for (Machine* machine : machines) {
      Spawn([this, machine, pattern] {
        while (true) {
          Sleep(random_.DrawDuration({}, pattern.max_run_duration));
          machine->Pause();
          Sleep(random_.DrawDuration({}, pattern.max_pause_duration));
          machine->Resume();
        }
      });
    }
  }

  Machines ListRunningLogNodes() {
    Machines nodes = scenario_->GetLogNodes();
    std::erase_if(nodes, [](const Machine* node) { return !node->IsRunning(); });
    return nodes;
  }

  ClusterConfiguration configuration_ = CreateSmallConfiguration();
  Random random_{GetParam()};
  std::optional<PageEngine> writer_;
  std::optional<Scenario> scenario_;
  size_t segment_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, LogContentionTest, testing::Range<uint64_t>(1, 3));

TEST_P(LogContentionTest, PausesOfTheWriterCauseNoFurtherCopies) {
  const Result result = RunTest(/*is_site_down=*/false, [&] { StartPauses({&writer_->GetMachine()}, kWriterPauses); });
  EXPECT_LT(result.copy_count, 3.2);
  EXPECT_LT(result.p99_latency, 100ms);
}

TEST_P(LogContentionTest, PausesOfAllHostsFormNoBacklog) {
  const Result result = RunTest(/*is_site_down=*/false, [&] {
    StartPauses(ListRunningLogNodes(), kLogNodePauses);
    StartPauses({&writer_->GetMachine()}, kWriterPauses);
  });
  EXPECT_LT(result.copy_count, 3.8);
  EXPECT_LT(result.p99_latency, 150ms);
}

TEST_P(LogContentionTest, PausesOfAllHostsFormNoBacklogInASiteOutageWithAStall) {
  const Result result = RunTest(/*is_site_down=*/true, [&] {
    Machines nodes = ListRunningLogNodes();
    nodes.front()->Pause();
    nodes.erase(nodes.begin());
    StartPauses(nodes, kLogNodePauses);
    StartPauses({&writer_->GetMachine()}, kWriterPauses);
  });
  EXPECT_LT(result.copy_count, 3);
  EXPECT_LT(result.p99_latency, 150ms);
}

// Each site's first source is its last node.
TEST_P(LogContentionTest, StalledSourceCostsAFurtherCopyOnlyUntilItIsReplaced) {
  const Result result = RunTest(/*is_site_down=*/true, [&] {
    Spawn([this] {
      for (const char* name : {"log-a2", "log-b2"}) {
        scenario_->GetMachine(name).Pause();
        Sleep(1200ms);
        scenario_->GetMachine(name).Resume();
        Sleep(1s);
      }
    });
  });
  EXPECT_GT(scenario_->GetSimulator().GetProbeCount("volume.log_hedge_started"), 0);
  EXPECT_LT(result.copy_count, 2.3);
  EXPECT_LT(result.p99_latency, 50ms);
}

}  // namespace
}  // namespace hexad::simulation
