#include "volume/reader/read_relays.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/storage.pb.h"
#include "rpc/read_relay_server.h"
#include "rpc/rpc_server.h"
#include "simulation/simulator.h"

namespace hexad::volume {
namespace {

constexpr size_t kNodesPerHost = 4;
constexpr size_t kNodeCount = 2 * kNodesPerHost;
// Of the first host.
constexpr size_t kRelayIndex = kNodesPerHost - 1;
constexpr Duration kCallTimeout = 5s;
constexpr Duration kMaxReplyDelay = 50ms;

// Two hosts of one site. Each node replies with its name, after as many milliseconds as its index.
class ReadRelaysTest : public testing::Test {
 protected:
  struct Outcome {
    absl::Status status = absl::UnknownError("the call is pending");
    Duration latency{};
  };

  void RunTest(const std::function<void()>& body) {
    for (size_t index = 0; index < kNodeCount; ++index) {
      pb::NodeRecord& node = view.nodes.emplace_back();
      node.set_name(fmt::format("node{}", index));
      node.set_site("a");
      node.set_address(fmt::format("host{}:{}", index / kNodesPerHost, index));
      machines.emplace_back(&simulator_.AddMachine(node.name(), "a"))->Start([node, index](Environment& environment) {
        RpcServer server;
        server.HandleCalls<pb::ReadBatchRequest, pb::ReadBatchReply>([&](const auto&, pb::ReadBatchReply& reply) {
          Sleep(index * 1ms);
          reply.set_results(node.name());
          return absl::OkStatus();
        });
        server.HandleStreams<pb::OpenReadRelay>(std::bind_front(&ServeReadRelay, std::ref(environment.GetNetwork())));
        EXPECT_TRUE(server.Listen(environment.GetNetwork(), node.address()).ok());
        simulation::SleepForever();
      });
    }
    simulation::Machine& server = simulator_.AddMachine("server", "a");
    server.Start([&](Environment& environment) {
      EventLoop* const loop = &environment.CreateEventLoop("read");
      Topology server_topology(environment.GetNetwork(), {loop}, {loop}, options_.relay_groups_per_site);
      server_topology.ApplyView(view);
      ReadRelays relays(environment.GetNetwork(), server_topology, options_, kCallTimeout);
      topology = &server_topology;
      relays_ = &relays;
      simulation::SleepForever();
    });
    simulator_.RunFor(10ms);
    simulator_.RunFiber(server, [&](Environment&) {
      // Opens the connections.
      ExpectFailures({});
      body();
    });
  }

  // Calls every node, and waits until each call must have ended.
  std::vector<Outcome> RunBatch() {
    std::vector<Outcome> outcomes(kNodeCount);
    for (const Node* node : topology->ListNodes()) {
      relays_->QueueCall(*node, "", [&, node, start_time = GetTime()](const absl::StatusOr<std::string_view>& body) {
        EXPECT_TRUE(absl::IsUnknown(outcomes[node->index].status)) << "a callback ran twice";
        EXPECT_TRUE(!body.ok() || body->ends_with(node->name));
        outcomes[node->index] = {body.status(), GetTime() - start_time};
      });
    }
    message_count = relays_->SendCalls(kMaxReplyDelay);
    Sleep(kCallTimeout + 1s);
    EXPECT_EQ(std::ranges::count_if(outcomes, absl::IsUnknown, &Outcome::status), 0);
    return outcomes;
  }

  std::vector<Outcome> ExpectFailures(const std::vector<size_t>& expected_indexes) {
    std::vector<Outcome> outcomes = RunBatch();
    std::vector<size_t> indexes;
    for (size_t index = 0; index < kNodeCount; ++index) {
      if (!outcomes[index].status.ok()) indexes.push_back(index);
    }
    EXPECT_EQ(indexes, expected_indexes);
    return outcomes;
  }

  metadata::VolumeView view;
  std::vector<simulation::Machine*> machines;
  Topology* topology = nullptr;
  size_t message_count = 0;

 private:
  const VolumeOptions options_{.site = "a"};
  ReadRelays* relays_ = nullptr;
  simulation::Simulator simulator_;
};

TEST_F(ReadRelaysTest, HostGetsOneMessageAndAnswersInOne) {
  RunTest([&] {
    const std::vector<Outcome> outcomes = ExpectFailures({});
    EXPECT_EQ(message_count, 2);
    for (size_t index = 0; index < kNodeCount; ++index) {
      const Duration slowest_node_delay = (index | kRelayIndex) * 1ms;
      EXPECT_GE(outcomes[index].latency, slowest_node_delay);
      EXPECT_LT(outcomes[index].latency, kMaxReplyDelay);
    }
  });
}

TEST_F(ReadRelaysTest, StalledNodeDelaysOthersOnlyBriefly) {
  RunTest([&] {
    machines[0]->Pause();
    const std::vector<Outcome> outcomes = ExpectFailures({0});
    for (size_t index = 1; index < kNodeCount; ++index) EXPECT_LT(outcomes[index].latency, 2 * kMaxReplyDelay);
    machines[0]->Resume();
    ExpectFailures({});
  });
}

TEST_F(ReadRelaysTest, StalledRelayFailsItsCallsAndIsReplaced) {
  RunTest([&] {
    machines[kRelayIndex]->Pause();
    EXPECT_LT(ExpectFailures({0, 1, 2, 3})[0].latency, 1s);
    ExpectFailures({kRelayIndex});
    machines[kRelayIndex]->Resume();
    ExpectFailures({});
  });
}

TEST_F(ReadRelaysTest, HostWithoutRelayFailsItsCallsUntilItReturns) {
  RunTest([&] {
    for (size_t index = 0; index < kNodesPerHost; ++index) machines[index]->Kill();
    ExpectFailures({0, 1, 2, 3});
    ExpectFailures({0, 1, 2, 3});
    for (size_t index = 0; index < kNodesPerHost; ++index) machines[index]->Restart();
    Sleep(1s);
    ExpectFailures({});
  });
}

TEST_F(ReadRelaysTest, GroupsFollowAddresses) {
  RunTest([&] {
    view.nodes[0].set_address("host9:1");
    topology->ApplyView(view);
    RunBatch();
    ExpectFailures({0});
    EXPECT_EQ(message_count, 3);
  });
}

}  // namespace
}  // namespace hexad::volume
