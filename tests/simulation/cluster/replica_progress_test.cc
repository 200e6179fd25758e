// A replica behind a slow link keeps advancing, and the writer reports its lag meanwhile. A silent one releases its
// read point.
#include <gtest/gtest.h>

#include <deque>

#include "simulation/cluster/cluster_operator.h"
#include "simulation/cluster/page_engine.h"

namespace hexad::simulation {
namespace {

constexpr size_t kContentBytes = 8000;
constexpr PageIndex kPageCount = 50;
// The transaction is one frame, and takes this long on a limited link.
constexpr std::chrono::seconds kTransferDuration = 8s;
constexpr Duration kMaxSnapshotAge = 10s;

class ReplicaProgressTest : public testing::Test {
 protected:
  // Runs `body` with a writer in site a, and an attached replica in each of `replica_sites`.
  void RunTest(std::initializer_list<const char*> replica_sites, const std::function<void()>& body) {
    ClusterConfiguration configuration = CreateSmallConfiguration();
    configuration.server_count = 0;
    configuration.volume.max_snapshot_age = kMaxSnapshotAge;
    configuration.storage.redo_memory_bytes = configuration.volume.max_undurable_bytes =
        configuration.volume.max_queue_bytes = configuration.volume.replica_backlog_bytes = size_t{4} << 20;
    cluster_.emplace(1, configuration);
    operator_.emplace(*cluster_);
    cluster_->GetSimulator().RunFiber([&](Environment&) {
      PageEngine& writer = engines_.emplace_back(*cluster_, "engine-a", "a");
      ASSERT_TRUE(WaitUntil([&] { return writer.IsPromoted(); }, 20s));
      for (const char* site : replica_sites) {
        PageEngine& replica = engines_.emplace_back(*cluster_, fmt::format("engine-{}", site), site);
        ASSERT_TRUE(WaitUntil([&] { return replica.IsAttached(); }, 20s));
      }
      operator_->RequireRedundancy();
      body();
    });
  }

  void CommitBehindSlowLink(PageEngine& replica) {
    Simulator& simulator = cluster_->GetSimulator();
    simulator.GetNetwork().LimitBandwidth({&replica.GetMachine()},
                                          kPageCount * kContentBytes / kTransferDuration.count());
    RedoTransaction transaction;
    std::string contents(kContentBytes, '\0');
    for (PageIndex index = 1; index <= kPageCount; ++index) {
      for (char& byte : contents) byte = static_cast<char>(simulator.GetRandom().DrawIndex(256));
      PageEngine::AddPage({0, index}, contents, transaction);
    }
    ASSERT_TRUE(engines_.front().Commit(transaction, 5s).ok());
  }

  // Commits once, after the replica's snapshot. Returns the LSN of that snapshot.
  Lsn CommitAfterSnapshot() {
    const Lsn snapshot = Lsn::FromValue(FetchWriterStatus().replicas(0).position());
    RedoTransaction transaction;
    PageEngine::AddPage({0, 1}, "new", transaction);
    EXPECT_TRUE(engines_.front().Commit(transaction, 5s).ok());
    return snapshot;
  }

  pb::ServerStatus FetchWriterStatus() { return operator_->FetchServerStatus(engines_.front().GetMachine()).value(); }
  Lsn FetchMinReadPoint() { return Lsn::FromValue(FetchWriterStatus().min_read_point()); }

  double FetchLagMilliseconds() { return FetchWriterStatus().replicas(0).lag_p99_ms(); }

  std::deque<PageEngine> engines_;
  std::optional<SimulatedCluster> cluster_;
  std::optional<ClusterOperator> operator_;
};

TEST_F(ReplicaProgressTest, FrameThatTakesManySilenceTimeoutsArrives) {
  RunTest({"b"}, [&] {
    CommitBehindSlowLink(engines_.back());
    EXPECT_TRUE(WaitUntil([&] { return engines_.back().GetRecordCount() == kPageCount; }, 2 * kTransferDuration));
  });
}

TEST_F(ReplicaProgressTest, SlowLinkOfAnyOfTwoReplicasStopsNeither) {
  RunTest({"b", "c"}, [&] {
    for (size_t index = 1; index <= 2; ++index) {
      CommitBehindSlowLink(engines_[index]);
      const auto have_all_records = [&] {
        return engines_[1].GetRecordCount() == index * kPageCount && engines_[2].GetRecordCount() == index * kPageCount;
      };
      EXPECT_TRUE(WaitUntil(have_all_records, 3 * kTransferDuration)) << "slow replica " << index;
      cluster_->GetSimulator().GetNetwork().LimitBandwidth({&engines_[index].GetMachine()}, 0);
    }
  });
}

TEST_F(ReplicaProgressTest, PausedReplicaReleasesTheReadPointWithinMaxSnapshotAge) {
  RunTest({"b"}, [&] {
    Sleep(1s);
    engines_.back().GetMachine().Pause();
    const Lsn snapshot = CommitAfterSnapshot();
    Sleep(100ms);
    EXPECT_LE(FetchMinReadPoint(), snapshot);
    Sleep(kMaxSnapshotAge);
    EXPECT_GT(FetchMinReadPoint(), snapshot);
  });
}

TEST_F(ReplicaProgressTest, ExitedReplicaReleasesTheReadPointEarly) {
  RunTest({"b"}, [&] {
    Sleep(1s);
    engines_.back().GetMachine().Kill();
    const Lsn snapshot = CommitAfterSnapshot();
    Sleep(2s);
    EXPECT_GT(FetchMinReadPoint(), snapshot);
  });
}

TEST_F(ReplicaProgressTest, LagOfReplicaThatDoesNotAdvanceGrows) {
  RunTest({"b"}, [&] {
    CommitBehindSlowLink(engines_.back());
    Sleep(3s);
    EXPECT_NEAR(FetchLagMilliseconds(), 3000, 300);
    Sleep(2 * kTransferDuration);
    EXPECT_EQ(FetchLagMilliseconds(), 0);
  });
}

}  // namespace
}  // namespace hexad::simulation
