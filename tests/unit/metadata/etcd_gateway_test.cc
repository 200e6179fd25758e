// Runs against simulated members, whose latency the test sets.
#include "metadata/etcd_gateway.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>

#include "runtime/check.h"
#include "runtime/fiber.h"
#include "simulation/simulator.h"

namespace hexad::metadata {
namespace {

constexpr size_t kMemberCount = 9;
// As for a storage node's periodic read.
constexpr Duration kReadTimeout = 2s;
constexpr Duration kReadPeriod = 7s;

class EtcdGatewayTest : public testing::Test {
 protected:
  EtcdGatewayTest() {
    for (size_t index = 0; index < kMemberCount; ++index) {
      const std::string name = fmt::format("etcd{}", index);
      options_.endpoints.push_back({name + ":2379", std::to_string(index / 3)});
      members_.emplace_back(&simulator_.AddMachine(name))->Start([this, index](Environment& environment) {
        auto listener = environment.GetNetwork().Listen(options_.endpoints[index].address, Security::kMutualTls);
        HEXAD_CHECK(listener.ok());
        StartHttpServer(*std::move(listener), [this, index](const HttpRequest&) { return ServeRequest(index); },
                        {.request_timeout = 60s});
      });
    }
    simulator_.GetNetwork().SetConnectObserver([this](const simulation::Host&, const std::string&, bool is_start) {
      connection_count_ += is_start ? 1 : 0;
      pending_connect_count_ += is_start ? 1 : -1;
    });
    simulator_.RunFor(1s);
  }

  HttpResponse ServeRequest(size_t member) {
    ++request_count_;
    last_member_ = member;
    Sleep(latencies_[member]);
    return {.body = "{}"};
  }

  static bool ReadAndPause(EtcdGateway& gateway) {
    const bool is_ok = gateway.PostRead("/v3/kv/txn", "{}", GetTime() + kReadTimeout).ok();
    Sleep(kReadPeriod);
    return is_ok;
  }

  simulation::Simulator simulator_;
  std::vector<simulation::Machine*> members_;
  EtcdClientOptions options_{.site = "0"};
  std::array<Duration, kMemberCount> latencies_{};
  size_t last_member_ = 0;
  int request_count_ = 0;
  int connection_count_ = 0;
  int pending_connect_count_ = 0;
};

TEST_F(EtcdGatewayTest, OverloadedEtcdGetsNoHedgesOrHandshakes) {
  constexpr int kReadCount = 20;
  simulator_.RunFiber([&](Environment& environment) {
    for (const Duration latency : {Duration(1s), Duration(3s)}) {
      const auto gateway = std::make_shared<EtcdGateway>(environment, options_);
      latencies_.fill(latency);
      ReadAndPause(*gateway);
      request_count_ = connection_count_ = 0;
      for (int count = 0; count < kReadCount; ++count) EXPECT_EQ(ReadAndPause(*gateway), latency < kReadTimeout);
      EXPECT_EQ(request_count_, kReadCount);
      EXPECT_EQ(connection_count_, 0);
    }
  });
}

TEST_F(EtcdGatewayTest, ReadStopsConnectingAtItsDeadline) {
  for (simulation::Machine* member : members_) simulator_.IsolateMachine(*member);
  simulator_.RunFiber([&](Environment& environment) {
    const auto gateway = std::make_shared<EtcdGateway>(environment, options_);
    EXPECT_FALSE(gateway->PostRead("/v3/kv/txn", "{}", GetTime() + kReadTimeout).ok());
    Sleep(1ms);
    EXPECT_GT(connection_count_, 1);
    EXPECT_EQ(pending_connect_count_, 0);
  });
}

TEST_F(EtcdGatewayTest, SilentMemberFailsAtMostOneReadAfterOverload) {
  simulator_.RunFiber([&](Environment& environment) {
    const auto gateway = std::make_shared<EtcdGateway>(environment, options_);
    latencies_.fill(1500ms);
    for (int count = 0; count < 2; ++count) ASSERT_TRUE(ReadAndPause(*gateway));
    latencies_.fill(0s);
    latencies_[last_member_] = 1h;
    ReadAndPause(*gateway);
    EXPECT_TRUE(ReadAndPause(*gateway));
  });
}

TEST_F(EtcdGatewayTest, OneSlowMemberDelaysOneReadByTheHedgeDelay) {
  simulator_.RunFiber([&](Environment& environment) {
    const auto gateway = std::make_shared<EtcdGateway>(environment, options_);
    for (int count = 0; count < 3; ++count) {
      ASSERT_TRUE(ReadAndPause(*gateway));
      latencies_.fill(0s);
      latencies_[last_member_] = 3s;
      const TimePoint start_time = GetTime();
      ASSERT_TRUE(ReadAndPause(*gateway));
      EXPECT_LT(GetTime() - start_time, kReadPeriod + 2 * options_.hedge_delay);
    }
  });
}

}  // namespace
}  // namespace hexad::metadata
