// Known issues of the volume library. CTest runs each of these tests by itself, and expects it to fail.
#include <gtest/gtest.h>

#include "simulation/cluster/cluster_operator.h"
#include "simulation/cluster/page_engine.h"

namespace hexad::simulation {
namespace {

TEST(LibraryMisuseTest, DISABLED_PageBeyondItsSegmentIsRefused) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.server_count = 0;
  std::optional<PageEngine> writer;
  SimulatedCluster cluster(1, configuration);
  cluster.GetSimulator().RunFiber([&](Environment&) {
    writer.emplace(cluster, "engine-a", "a");
    ASSERT_TRUE(WaitUntil([&] { return writer->IsPromoted(); }, 20s));
    RedoTransaction transaction;
    PageEngine::AddPage({0, cluster.ReadVolume().volume->pages_per_segment()}, "contents", transaction);
    const absl::Status status = writer->Commit(transaction, 5s);
    EXPECT_TRUE(absl::IsInvalidArgument(status)) << "Append returned " << status;
  });
}

}  // namespace
}  // namespace hexad::simulation
