// How long a transaction waits for the slowest of its reads, in a cluster that uses relays and has slow hosts.
#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/redo_operations.h"
#include "protocol/storage.pb.h"
#include "rpc/read_relay_server.h"
#include "rpc/rpc_server.h"
#include "simulation/simulator.h"
#include "volume/reader/batch_reader.h"

namespace hexad::volume {
namespace {

constexpr Lsn kSnapshot(2, 10);
constexpr size_t kSiteCount = 3;
constexpr size_t kHostsPerSite = 10;
constexpr size_t kNodesPerHost = 5;
constexpr size_t kNodesPerSite = kHostsPerSite * kNodesPerHost;
constexpr size_t kGroupsPerSite = 6;
constexpr SegmentId kSegmentCount = 1000;
constexpr size_t kSessionCount = 100;
constexpr size_t kReadsPerTransaction = 16;

// A host runs and is paused in turn, for random times up to these.
struct PausePattern {
  Duration max_run_duration;
  Duration max_pause_duration;
};

constexpr PausePattern kQuietHost{1h, 1us};
constexpr PausePattern kOvercommittedHost{100ms, 100ms};

struct Result {
  Duration median_latency{};
  Duration p99_latency{};
  // How often a copy was asked, for each read.
  double request_ratio = 0;
};

class SlowNodesTest : public testing::Test {
 protected:
  // `get_pattern` takes a site and a host within it. The server is in site 0.
  Result MeasureTransactions(const std::function<PausePattern(size_t, size_t)>& get_pattern) {
    const metadata::VolumeView view = CreateView();
    for (size_t host = 0; host < kSiteCount * kHostsPerSite; ++host) {
      StartHost(std::span(view.nodes).subspan(host * kNodesPerHost, kNodesPerHost),
                get_pattern(host / kHostsPerSite, host % kHostsPerSite));
    }
    simulation::Machine& server = simulator_.AddMachine("server", "site0");
    server.Start([&](Environment& environment) {
      metadata::ClusterStore store(simulator_.GetKeyValueStore().GetDirectClient());
      EventLoop* const loop = &environment.CreateEventLoop("read");
      VolumeState state{environment, store, VolumeOptions{.site = "site0"},
                        Topology(environment.GetNetwork(), {loop}, {loop}, kGroupsPerSite),
                        MetadataPoller(store, 1s, nullptr)};
      state.topology.ApplyView(view);
      BatchReader reader(state, counters_, [](const Route&, Lsn) { return ~MemberSet{0}; });
      reader_ = &reader;
      reader.Run();
    });
    simulator_.RunFor(10ms);
    std::vector<Duration> latencies;
    simulator_.RunFiber(server, [&](Environment&) {
      const TimePoint measurement_time = GetTime() + 1500ms;
      RunConcurrently(kSessionCount, kSessionCount, [&](size_t) {
        for (TimePoint start_time; (start_time = GetTime()) < measurement_time + 1500ms;) {
          RunTransaction();
          if (start_time >= measurement_time) latencies.push_back(GetTime() - start_time);
          // For its commit and its client.
          Sleep(random_.DrawDuration({}, 20ms));
        }
      });
    });
    std::ranges::sort(latencies);
    const Result result{latencies[latencies.size() / 2], latencies[latencies.size() * 99 / 100],
                        static_cast<double>(counters_.request_count) / static_cast<double>(counters_.read_count)};
    return result;
  }

 private:
  metadata::VolumeView CreateView() {
    metadata::VolumeView view;
    for (size_t index = 0; index < kSiteCount * kNodesPerSite; ++index) {
      pb::NodeRecord& node = view.nodes.emplace_back();
      node.set_name(fmt::format("node{}", index));
      node.set_site(fmt::format("site{}", index / kNodesPerSite));
      node.set_address(node.name() + ":1");
    }
    for (SegmentId segment = 0; segment < kSegmentCount; ++segment) {
      pb::Membership& membership = view.memberships.emplace_back();
      membership.set_segment(segment);
      for (size_t previous_group = 0; std::cmp_less(membership.voters_size(), 2 * kSiteCount);) {
        const auto count = static_cast<size_t>(membership.voters_size());
        const pb::NodeRecord& node = view.nodes[count / 2 * kNodesPerSite + random_.DrawIndex(kNodesPerSite)];
        const size_t group = GetRelayGroup(node.name(), kGroupsPerSite);
        if (count % 2 == 1 && group == previous_group) continue;
        previous_group = group;
        pb::Copy& copy = *membership.add_voters();
        copy.set_id(count + 1);
        copy.set_node(node.name());
        copy.set_site(node.site());
      }
    }
    return view;
  }

  void StartHost(std::span<const pb::NodeRecord> nodes, PausePattern pattern) {
    std::vector<simulation::Machine*> machines;
    for (const pb::NodeRecord& node : nodes) {
      machines.emplace_back(&simulator_.AddMachine(node.name(), node.site()))->Start([node](Environment& environment) {
        RpcServer server;
        server.HandleCalls<pb::ReadBatchRequest, pb::ReadBatchReply>(&HandleRequest);
        server.HandleStreams<pb::OpenReadRelay>(std::bind_front(&ServeReadRelay, std::ref(environment.GetNetwork())));
        EXPECT_TRUE(server.Listen(environment.GetNetwork(), node.address()).ok());
        simulation::SleepForever();
      });
    }
    simulator_.AddMachine("hypervisor-" + nodes.front().name()).Start([this, machines, pattern](Environment&) {
      while (true) {
        Sleep(random_.DrawDuration({}, pattern.max_run_duration));
        std::ranges::for_each(machines, &simulation::Machine::Pause);
        Sleep(random_.DrawDuration({}, pattern.max_pause_duration));
        std::ranges::for_each(machines, &simulation::Machine::Resume);
      }
    });
  }

  // A page's version is its index.
  static absl::Status HandleRequest(const pb::ReadBatchRequest& request, pb::ReadBatchReply& reply) {
    std::string operations;
    AppendInsertCells(
        operations, 0,
        std::vector<std::string_view>{"\2g a hidden cell that is larger than a known key", "\6key value"});
    Page page{.lsn = kSnapshot};
    EXPECT_TRUE(ApplyOperations(operations, page));
    size_t read_count = 0;
    for (std::string_view input = request.reads(); const std::optional<BatchedRead> read = ConsumeRead(input);) {
      page.version = read->page_index;
      AppendReadResult(read_count++, page, read->query, *reply.mutable_results());
    }
    Sleep(read_count * 50us);
    return absl::OkStatus();
  }

  void RunTransaction() {
    Event finished;
    size_t pending_count = kReadsPerTransaction;
    for (size_t count = 0; count < kReadsPerTransaction; ++count) {
      const PageId page_id{static_cast<SegmentId>(random_.DrawIndex(kSegmentCount)),
                           static_cast<PageIndex>(random_.DrawIndex(1000))};
      reader_->StartRead(page_id, CellQuery{"key"}, kSnapshot, page_, [&, page_id](bool is_valid) {
        EXPECT_TRUE(is_valid && page_.version == page_id.index);
        if (--pending_count == 0) finished.Notify();
      });
    }
    finished.Wait();
  }

  simulation::Random random_{1};
  ReadCounters counters_;
  BatchReader* reader_ = nullptr;
  Page page_{};
  simulation::Simulator simulator_{1, {.network = {.intra_site_latency{500us, 1500us}, .inter_site_latency{1ms, 2ms}}}};
};

TEST_F(SlowNodesTest, QuietClusterSendsFewExtraRequests) {
  EXPECT_LT(MeasureTransactions([](size_t, size_t) { return kQuietHost; }).request_ratio, 1.02);
}

TEST_F(SlowNodesTest, ReadsAvoidOvercommittedHosts) {
  const Result result =
      MeasureTransactions([](size_t, size_t host) { return host % 4 == 0 ? kOvercommittedHost : kQuietHost; });
  EXPECT_LT(result.p99_latency, 40ms);
}

TEST_F(SlowNodesTest, ReadsLeaveOvercommittedSite) {
  const Result result =
      MeasureTransactions([](size_t site, size_t) { return site == 0 ? kOvercommittedHost : kQuietHost; });
  EXPECT_LT(result.p99_latency, 40ms);
}

TEST_F(SlowNodesTest, HedgesHideRarePausesOfEveryHost) {
  const Result result = MeasureTransactions([](size_t, size_t) { return PausePattern{2s, 200ms}; });
  EXPECT_LT(result.p99_latency, 40ms);
}

TEST_F(SlowNodesTest, GeneralSlowdownAddsFewRequests) {
  EXPECT_LT(MeasureTransactions([](size_t, size_t) { return kOvercommittedHost; }).request_ratio, 1.25);
}

}  // namespace
}  // namespace hexad::volume
