// The round trips and messages that commits and leadership rounds take, with default options and fixed delays.
#include <gtest/gtest.h>

#include <array>

#include "protocol/redo_operations.h"
#include "simulation/cluster/cluster_operator.h"
#include "simulation/cluster/promotion_listener.h"
#include "volume/cluster_volume.h"

namespace hexad::simulation {
namespace {

constexpr Duration kDiskLatency = 500us;
constexpr SegmentId kSegmentCount = 12;

// A writer without an engine, and twelve storage nodes.
class BareWriter {
 public:
  // Runs `script` on the writer, once that is open.
  static void Run(Duration round_trip, const std::function<void(BareWriter&)>& script) {
    BareWriter writer(round_trip);
    Simulator& simulator = writer.cluster_.GetSimulator();
    writer.machine_.Start();
    simulator.RunFiber(writer.machine_, [&](Environment& environment) {
      metadata::ClusterStore store(simulator.GetKeyValueStore().GetClient(writer.machine_));
      const volume::VolumeOptions options{
          .name = "writer", .site = "a", .peer_address = "writer:1", .is_preferred_writer = true};
      // The simulator ends no process, so the volume must outlive this fiber.
      writer.volume_ = volume::CreateClusterVolume(environment, store, options).release();
      writer.volume_->Start(writer.listener_);
      writer.listener_.promoted.Wait();
      Sleep(1s);
      script(writer);
    });
  }

  // Changes one page in every segment.
  void Commit() {
    std::string operations;
    AppendInitialize(operations);
    RedoTransaction transaction;
    for (SegmentId segment = 0; segment < kSegmentCount; ++segment) transaction.AddRecord({segment, 1}, 0, operations);
    ASSERT_TRUE(volume_->AdmitWrite(kNoDeadline).ok());
    ASSERT_TRUE(volume_->WaitUntilDurable(volume_->Append(transaction) + (kSegmentCount - 1), kNoDeadline).ok());
  }

  void ConfirmLeadership() { ASSERT_TRUE(volume_->ConfirmLeadership(kNoDeadline).ok()); }

  // Each client calls `operation` for a second, with pauses of up to 2 ms. Returns the mean latency in milliseconds.
  double MeasureLatency(size_t client_count, void (BareWriter::*operation)()) {
    const TimePoint deadline = GetTime() + 1s;
    Duration total_latency{};
    size_t operation_count = 0;
    RunConcurrently(client_count, client_count, [&](size_t) {
      for (; GetTime() < deadline; ++operation_count) {
        Sleep(cluster_.GetSimulator().GetRandom().DrawDuration(0ms, 2ms));
        const TimePoint start_time = GetTime();
        (this->*operation)();
        total_latency += GetTime() - start_time;
      }
    });
    return total_latency / 1.0ms / static_cast<double>(operation_count);
  }

  uint64_t FetchAppendMessageCount() { return operator_.FetchServerStatus(machine_)->append_messages_sent(); }
  uint64_t GetQueryCount() { return cluster_.GetSimulator().GetProbeCount("leadership.query"); }

 private:
  explicit BareWriter(Duration round_trip) : cluster_(1, CreateConfiguration(round_trip)) {}

  static ClusterConfiguration CreateConfiguration(Duration round_trip) {
    ClusterConfiguration configuration{.server_count = 0};
    configuration.node_counts.fill(4);
    NetworkOptions& network = configuration.simulator.network;
    network.intra_site_latency = network.inter_site_latency = {round_trip / 2, round_trip / 2};
    configuration.simulator.machine.disk.access_latency = {};
    configuration.simulator.machine.disk.sync_latency = {kDiskLatency, kDiskLatency};
    configuration.storage.min_wal_file_bytes = configuration.storage.max_wal_file_bytes = size_t{4} << 20;
    configuration.controller.servers = {{"writer", "a", "writer:1"}};
    configuration.controller.initial_segment_count = kSegmentCount;
    return configuration;
  }

  SimulatedCluster cluster_;
  ClusterOperator operator_{cluster_};
  Machine& machine_ = cluster_.GetSimulator().AddMachine("writer", "a");
  volume::Volume* volume_ = nullptr;
  PromotionListener listener_;
};

TEST(LatencyTest, LoneCommitTakesOneRoundTripAndOneDiskWrite) {
  BareWriter::Run(2ms,
                  [](BareWriter& writer) { EXPECT_NEAR(writer.MeasureLatency(1, &BareWriter::Commit), 2.5, 0.1); });
}

TEST(LatencyTest, ReadsTakeLittleMoreThanOneRoundTrip) {
  BareWriter::Run(2ms, [](BareWriter& writer) {
    EXPECT_NEAR(writer.MeasureLatency(1, &BareWriter::ConfirmLeadership), 2, 0.1);
    const uint64_t query_count = writer.GetQueryCount();
    EXPECT_LT(writer.MeasureLatency(64, &BareWriter::ConfirmLeadership), 2.5);
    // Three rounds of four in each round trip.
    EXPECT_LT(writer.GetQueryCount() - query_count, 6200);
  });
}

TEST(LatencyTest, ReadsBesideWritesAreFasterThanCommits) {
  BareWriter::Run(200us, [](BareWriter& writer) {
    std::array<double, 2> latencies{};
    RunConcurrently(2, 2, [&](size_t index) {
      latencies[index] = writer.MeasureLatency(16, index == 0 ? &BareWriter::ConfirmLeadership : &BareWriter::Commit);
    });
    EXPECT_LT(latencies[0], 0.75 * latencies[1]);
  });
}

TEST(LatencyTest, BatchIntervalGrowsWithTheRoundTripOnlyUnderLoad) {
  BareWriter::Run(15ms, [](BareWriter& writer) {
    EXPECT_LT(writer.MeasureLatency(2, &BareWriter::Commit), 16.5);
    const uint64_t message_count = writer.FetchAppendMessageCount();
    EXPECT_LT(writer.MeasureLatency(64, &BareWriter::Commit), 21);
    // A batch every 2 ms would take 6,000.
    EXPECT_LT(writer.FetchAppendMessageCount() - message_count, 3000);
  });
}

}  // namespace
}  // namespace hexad::simulation
