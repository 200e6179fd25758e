#include <gmock/gmock.h>

#include "protocol/storage.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_format.h"
#include "rpc/rpc_server.h"
#include "simulation/simulator.h"

namespace hexad {
namespace {

using testing::HasSubstr;

constexpr const char* kAddress = "server:1";

class RpcTest : public testing::Test {
 protected:
  RpcTest() {
    server_.Start([](Environment& environment) {
      RpcServer server;
      // Replies with `page_index` bytes, after that many microseconds.
      server.HandleCalls<pb::ReadPageRequest, pb::ReadPageReply>(
          [](const pb::ReadPageRequest& request, pb::ReadPageReply& reply) {
            if (request.page_index() == 0) return absl::OutOfRangeError("page_index is 0");
            Sleep(request.page_index() * 1us);
            reply.mutable_page()->assign(request.page_index(), 'x');
            return absl::OkStatus();
          });
      ASSERT_TRUE(server.Listen(environment.GetNetwork(), kAddress).ok());
      simulation::SleepForever();
    });
    simulator_.RunFor(10ms);
  }

  void RunWithClient(const std::function<void(RpcClient&)>& body) {
    simulator_.RunFiber([&](Environment& environment) {
      RpcClient client(environment.GetNetwork(), *EventLoop::GetCurrent(), kAddress);
      body(client);
    });
  }

  static absl::StatusOr<pb::ReadPageReply> ReadPage(RpcClient& client, size_t page_index) {
    pb::ReadPageRequest request;
    request.set_page_index(static_cast<uint32_t>(page_index));
    return client.Call<pb::ReadPageReply>(request, GetTime() + 5s);
  }

  // Returns the refusal with which the server answers `bytes`.
  std::string SendRawBytes(const std::string& bytes) {
    std::string refusal;
    simulator_.RunFiber([&](Environment& environment) {
      auto stream = environment.GetNetwork().Connect(kAddress, kNoDeadline);
      ASSERT_TRUE(stream.ok() && (*stream)->Write(bytes, kNoDeadline).ok());
      Channel channel(*std::move(stream));
      const absl::StatusOr<RpcReply> reply = ReceiveReply(channel, GetTime() + 1s);
      ASSERT_TRUE(reply.ok()) << reply.status();
      refusal = GetMessage(reply->body.status());
    });
    return refusal;
  }

  simulation::Simulator simulator_;
  simulation::Machine& server_ = simulator_.AddMachine("server");
};

TEST_F(RpcTest, MatchesConcurrentRepliesToTheirCalls) {
  RunWithClient([](RpcClient& client) {
    RunConcurrently(1000, 1000, [&](size_t index) {
      const size_t size = 1 + index * 7919 % 20000;
      const auto reply = ReadPage(client, size);
      ASSERT_TRUE(reply.ok()) << reply.status();
      EXPECT_EQ(reply->page().size(), size);
    });
  });
}

TEST_F(RpcTest, ReturnsErrorsAndStaysUsable) {
  RunWithClient([](RpcClient& client) {
    EXPECT_EQ(ReadPage(client, 0).status(), absl::OutOfRangeError("page_index is 0"));
    EXPECT_TRUE(absl::IsUnimplemented(client.Call<pb::FenceReply>(pb::FenceRequest(), GetTime() + 1s).status()));
    EXPECT_TRUE(ReadPage(client, 1).ok());
  });
}

TEST_F(RpcTest, DistinguishesSilenceFromRefusalAndReconnects) {
  RunWithClient([this](RpcClient& client) {
    ASSERT_TRUE(ReadPage(client, 1).ok());
    server_.Pause();
    EXPECT_TRUE(absl::IsDeadlineExceeded(ReadPage(client, 1).status()));
    server_.Kill();
    EXPECT_TRUE(absl::IsUnavailable(ReadPage(client, 1).status()));
    server_.Restart();
    Sleep(10ms);
    EXPECT_TRUE(ReadPage(client, 1).ok());
  });
}

// Returns how often a client connects while it starts a call every millisecond.
size_t CountConnectionAttempts(simulation::Simulator& simulator, RpcClient& client, Duration duration) {
  size_t attempt_count = 0;
  simulator.GetNetwork().SetConnectObserver(
      [&](const simulation::Host&, const std::string&, bool is_start) { attempt_count += is_start ? 1 : 0; });
  for (const TimePoint end_time = GetTime() + duration; GetTime() < end_time; Sleep(1ms)) {
    client.StartCall(pb::ReadPageRequest(), GetTime() + 100ms, [](const absl::StatusOr<std::string_view>&) {});
  }
  simulator.GetNetwork().SetConnectObserver(nullptr);
  return attempt_count;
}

TEST_F(RpcTest, BacksOffFromSilentServerAndResumesWithIt) {
  RunWithClient([this](RpcClient& client) {
    server_.Pause();
    EXPECT_LE(CountConnectionAttempts(simulator_, client, 30s), 7);
    server_.Resume();
    EXPECT_TRUE(ReadPage(client, 1).ok());
  });
}

TEST_F(RpcTest, BacksOffFromAbsentServerAndFindsItSoonAfterItsStart) {
  RunWithClient([this](RpcClient& client) {
    server_.Kill();
    EXPECT_LE(CountConnectionAttempts(simulator_, client, 10s), 400);
    server_.Restart();
    Sleep(10ms);
    const TimePoint start_time = GetTime();
    EXPECT_TRUE(ReadPage(client, 1).ok());
    EXPECT_LT(GetTime() - start_time, 60ms);
  });
}

TEST_F(RpcTest, BacksOffFromServerThatClosesEveryConnection) {
  server_.Kill();
  server_.Start([](Environment& environment) {
    const std::unique_ptr<Listener> listener = environment.GetNetwork().Listen(kAddress, Security::kMutualTls).value();
    while (listener->Accept().ok()) {
    }
  });
  simulator_.RunFor(10ms);
  RunWithClient([this](RpcClient& client) { EXPECT_LE(CountConnectionAttempts(simulator_, client, 10s), 26); });
}

TEST_F(RpcTest, RefusesNewerVersionsOversizedFramesAndOtherProtocols) {
  EXPECT_THAT(SendRawBytes(std::string("\x06\0\0\0hexad\x63", 10)), HasSubstr("protocol version 99"));
  EXPECT_THAT(SendRawBytes("GET / HTTP/1.1\r\n\r\n"), HasSubstr("exceeds the limit"));
  EXPECT_THAT(SendRawBytes(std::string("\x02\0\0\0hi", 6)), HasSubstr("not a Hexad greeting"));
}

}  // namespace
}  // namespace hexad
