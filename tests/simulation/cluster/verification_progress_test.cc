// `hexad verify` under load on the log path. See journal/bugs/verification_renews_expired_snapshot.md.
#include <gtest/gtest.h>

#include <deque>

#include "simulation/cluster/page_engine.h"
#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

constexpr PageIndex kPageCount = 250;

class VerificationProgressTest : public testing::TestWithParam<uint64_t> {
 protected:
  static ClusterConfiguration CreateConfiguration() {
    ClusterConfiguration configuration = CreateSmallConfiguration();
    configuration.log_nodes_per_site = 3;
    configuration.server_count = 0;
    configuration.controller.initial_segment_count = 1;
    configuration.storage.redo_memory_bytes = size_t{16} << 10;
    configuration.storage.max_redo_age = 50ms;
    configuration.storage.digest_page_count = 1;
    configuration.volume.max_snapshot_age = 200ms;
    // The size of the unmarked redo causes the marks, about every 50 ms.
    configuration.volume.max_queue_bytes = size_t{8} << 10;
    configuration.volume.silence_timeout = configuration.volume.mark_interval = 1500ms;
    configuration.simulator.machine.disk.access_latency = {4ms, 5ms};
    return configuration;
  }

  // Rewrites a tenth of the pages every 10 ms.
  [[noreturn]] static void RunLoad(PageEngine& writer) {
    for (PageIndex index = 0;; Sleep(10ms)) {
      RedoTransaction transaction;
      for (PageIndex count = 0; count < kPageCount / 10; ++count) {
        PageEngine::AddPage({0, 1 + index++ % kPageCount}, "x", transaction);
      }
      EXPECT_EQ(writer.Commit(transaction, 5s), absl::OkStatus());
    }
  }

  std::deque<PageEngine> engines_;
  Scenario scenario_{GetParam(), CreateConfiguration()};
};

INSTANTIATE_TEST_SUITE_P(Seeds, VerificationProgressTest, testing::Range<uint64_t>(1, 3));

TEST_P(VerificationProgressTest, FinishesWhileSnapshotsExpireAndAReplicaReattaches) {
  scenario_.GetSimulator().RunFiber([&](Environment&) {
    PageEngine& writer = engines_.emplace_back(scenario_, "writer", "a");
    ASSERT_TRUE(WaitUntil([&] { return writer.IsPromoted(); }, 20s));
    scenario_.GetOperator().RequireRedundancy();
    PageEngine& replica = engines_.emplace_back(scenario_, "replica", "b");
    Spawn([&] { RunLoad(writer); });
    Spawn([&] {
      for (;; Sleep(200ms)) scenario_.GetSimulator().GetNetwork().ResetConnections(replica.GetMachine());
    });
    Sleep(1s);
    Simulator& simulator = scenario_.GetSimulator();
    const uint64_t attachment_count = simulator.GetProbeCount("replica.resumed");
    RpcClient client(simulator.GetTestMachine().GetEnvironment().GetNetwork(), *EventLoop::GetCurrent(),
                     Scenario::GetAddress(writer.GetMachine()));
    EXPECT_EQ(client.Call<pb::VerifyReply>(pb::VerifyRequest(), GetTime() + 10s).status(), absl::OkStatus());
    EXPECT_GT(simulator.GetProbeCount("volume.verify_snapshot_renewed"), 0);
    EXPECT_GT(simulator.GetProbeCount("replica.resumed"), attachment_count + 3);
  });
}

TEST_P(VerificationProgressTest, RunWithoutIdEndsOnceItsCallerHasDisconnected) {
  scenario_.GetSimulator().RunFiber([&](Environment&) {
    PageEngine& writer = engines_.emplace_back(scenario_, "writer", "a");
    ASSERT_TRUE(WaitUntil([&] { return writer.IsPromoted(); }, 20s));
    scenario_.GetOperator().RequireRedundancy();
    Spawn([&] { RunLoad(writer); });
    Sleep(1s);
    Simulator& simulator = scenario_.GetSimulator();
    {
      RpcClient client(simulator.GetTestMachine().GetEnvironment().GetNetwork(), *EventLoop::GetCurrent(),
                       Scenario::GetAddress(writer.GetMachine()));
      ASSERT_EQ(client.Call<pb::VerifyReply>(pb::VerifyRequest(), GetTime() + 500ms).status().code(),
                absl::StatusCode::kDeadlineExceeded);
    }
    EXPECT_TRUE(WaitUntil([&] { return simulator.GetProbeCount("volume.verify_cancelled") == 1; }, 1s));
  });
}

}  // namespace
}  // namespace hexad::simulation
