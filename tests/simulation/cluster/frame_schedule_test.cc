// How often the data nodes get frames in an epoch that uses the log segment.
#include "protocol/frame_schedule.h"

#include <gtest/gtest.h>

#include <optional>
#include <set>

#include "simulation/cluster/page_engine.h"
#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

constexpr Duration kInterval = 180ms;
constexpr int kNodeCount = 6;

TEST(FrameScheduleTest, GroupsTakeEvenlySpacedTurns) {
  constexpr int kGroupCount = 36;
  const TimePoint now(1234567us);
  std::set<TimePoint> times;
  for (size_t index = 0; index < kGroupCount; ++index) {
    const FrameSchedule schedule(kInterval, index);
    const TimePoint time = schedule.GetNextTime(now);
    EXPECT_TRUE(now <= time && time < now + kInterval);
    EXPECT_EQ(schedule.GetNextTime(time), time);
    EXPECT_EQ(schedule.GetNextTime(time + 1ns), time + kInterval);
    times.insert(time);
  }
  ASSERT_EQ(times.size(), kGroupCount);
  const auto is_too_close = [&](TimePoint first, TimePoint second) {
    return second - first < kInterval / kGroupCount / 3;
  };
  EXPECT_EQ(std::ranges::adjacent_find(times, is_too_close), times.end());
  EXPECT_EQ(FrameSchedule().GetNextTime(now), now);
}

// One segment on six data nodes, each of which has a turn in every kInterval.
class ScheduledFramesTest : public testing::TestWithParam<bool> {
 protected:
  void RunTest(size_t log_nodes_per_site, const std::function<void()>& script) {
    ClusterConfiguration configuration = CreateSmallConfiguration();
    configuration.node_counts.fill(kNodeCount / 3);
    configuration.log_nodes_per_site = log_nodes_per_site;
    configuration.server_count = 0;
    configuration.volume.data_frame_spacing = kInterval / kNodeCount;
    configuration.volume.uses_distributors = GetParam();
    scenario_.emplace(1, configuration);
    scenario_->GetSimulator().RunFiber([&](Environment&) {
      writer_.emplace(*scenario_, "writer", "a");
      ASSERT_TRUE(WaitUntil([&] { return writer_->IsPromoted(); }, 20s));
      scenario_->GetOperator().RequireRedundancy();
      script();
    });
  }

  // Writes random bytes, which do not compress.
  void CommitPages(PageIndex page_count, size_t page_bytes) {
    RedoTransaction transaction;
    for (PageIndex page = 1; page <= page_count; ++page) {
      std::string contents(page_bytes, 0);
      for (char& byte : contents) byte = static_cast<char>(scenario_->GetSimulator().GetRandom().DrawIndex(256));
      PageEngine::AddPage({0, page}, contents, transaction);
    }
    ASSERT_EQ(writer_->Commit(transaction, kInterval / 4), absl::OkStatus());
  }

  pb::ServerStatus FetchStatus() { return scenario_->GetOperator().FetchServerStatus(writer_->GetMachine()).value(); }
  uint64_t CountDataFrames() {
    Simulator& simulator = scenario_->GetSimulator();
    return simulator.GetProbeCount("volume.scheduled_frame") + simulator.GetProbeCount("storage.scheduled_frame");
  }

  std::optional<Scenario> scenario_;
  std::optional<PageEngine> writer_;
};

INSTANTIATE_TEST_SUITE_P(UsesDistributors, ScheduledFramesTest, testing::Bool());

TEST_P(ScheduledFramesTest, NodeGetsOneFrameInEachInterval) {
  RunTest(3, [&] {
    constexpr int kIntervalCount = 20;
    const auto count_frames_under_load = [&](int interval_count) {
      const uint64_t frame_count = CountDataFrames();
      for (const TimePoint end_time = GetTime() + interval_count * kInterval; GetTime() < end_time; Sleep(5ms)) {
        CommitPages(1, 10);
      }
      return CountDataFrames() - frame_count;
    };
    // Until it has confirmed its subscription, a node gets frames from both senders.
    constexpr int kInitialIntervalCount = 2;
    const int sender_count = GetParam() ? 2 : 1;
    EXPECT_LE(count_frames_under_load(kInitialIntervalCount), (sender_count * kInitialIntervalCount + 1) * kNodeCount);
    EXPECT_NEAR(count_frames_under_load(kIntervalCount), kIntervalCount * kNodeCount, kNodeCount);
    EXPECT_EQ(scenario_->GetSimulator().GetProbeCount("volume.resend"), 0);
    const Lsn commit_lsn = writer_->GetOldestSnapshot();
    Sleep(scenario_->GetConfiguration().volume.mark_interval + kInterval + 20ms);
    EXPECT_GE(FetchStatus().distributed_lsn(), commit_lsn.GetValue());
  });
}

TEST_P(ScheduledFramesTest, FullFramesDoNotWait) {
  RunTest(3, [&] {
    // Together they exceed `max_undurable_bytes` several times, so they wait for the data nodes.
    const TimePoint start_time = GetTime();
    for (int count = 0; count < 20; ++count) CommitPages(12, 4000);
    EXPECT_LT(GetTime() - start_time, 2 * kInterval);
    EXPECT_EQ(scenario_->GetSimulator().GetProbeCount("volume.queue_overflow"), 0);
  });
}

TEST_P(ScheduledFramesTest, CommitsWithoutTheLogSegmentDoNotWait) {
  RunTest(0, [&] {
    for (int count = 0; count < 20; ++count) CommitPages(1, 10);
    EXPECT_EQ(CountDataFrames(), 0);
  });
}

}  // namespace
}  // namespace hexad::simulation
