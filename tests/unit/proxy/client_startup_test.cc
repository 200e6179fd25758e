#include "proxy/client_startup.h"

#include <gtest/gtest.h>

#include "server/startup_packet.h"
#include "simulation/simulator.h"
#include "unit/server/test_client.h"

namespace hexad::proxy {
namespace {

using server::EncodeInteger32;
using server::EncodeStartupPacket;

// Reads return one byte each. A TLS handshake records how much input was left for it.
class ScriptedStream final : public Stream {
 public:
  explicit ScriptedStream(std::string bytes) : input(std::move(bytes)) {}

  absl::StatusOr<size_t> Read(std::span<char> buffer, TimePoint /*deadline*/) override {
    if (input.empty()) return absl::UnavailableError("end of input");
    buffer.front() = input.front();
    input.erase(0, 1);
    return 1;
  }
  absl::Status Write(std::string_view data, TimePoint /*deadline*/) override {
    output += data;
    return absl::OkStatus();
  }
  void Close() override {}
  absl::StatusOr<std::string> AcceptTls(TimePoint /*deadline*/) override {
    input_at_handshake = input;
    return "certificate hash";
  }
  [[nodiscard]] bool IsClosedByPeer() const override { return false; }
  [[nodiscard]] std::string GetPeerAddress() const override { return "client:1"; }

  std::string input;
  std::string output;
  std::string input_at_handshake;
};

absl::StatusOr<ClientStartup> ReadStartup(ScriptedStream& stream) {
  absl::StatusOr<ClientStartup> startup;
  simulation::RunSimulated([&](Environment&) {
    server::LoginThrottle throttle(1, 1s);
    startup = ReadClientStartup(stream, throttle, {});
  });
  return startup;
}

TEST(ClientStartup, PassesOnTheAddressAndChannelBinding) {
  const std::string packet = EncodeStartupPacket(3 << 16, "parameters");
  ScriptedStream stream(EncodeStartupPacket(server::kGssEncryptionRequestCode) +
                        EncodeStartupPacket(server::kSslRequestCode) + packet + "next");
  const ClientStartup startup = ReadStartup(stream).value();
  EXPECT_EQ(stream.output, "NS");
  EXPECT_EQ(stream.input_at_handshake, packet + "next");
  EXPECT_EQ(stream.input, "next");
  EXPECT_EQ(startup.packet, packet);
  EXPECT_EQ(startup.client.address(), "client:1");
  EXPECT_TRUE(startup.client.is_encrypted());
  EXPECT_EQ(startup.client.channel_binding(), "certificate hash");
  EXPECT_FALSE(startup.cancel_request.has_value());
}

TEST(ClientStartup, ReportsAClientWithoutTls) {
  ScriptedStream stream(EncodeStartupPacket(3 << 16));
  EXPECT_FALSE(ReadStartup(stream).value().client.is_encrypted());
}

TEST(ClientStartup, RecognizesACancelRequestInsideTls) {
  ScriptedStream stream(EncodeStartupPacket(server::kSslRequestCode) +
                        EncodeStartupPacket(server::kCancelRequestCode, EncodeInteger32(7) + EncodeInteger32(9)));
  const pb::CancelStatementRequest request = ReadStartup(stream).value().cancel_request.value();
  EXPECT_EQ(request.session_id(), 7);
  EXPECT_EQ(request.secret(), 9);
}

TEST(ClientStartup, LeavesAnInvalidPacketToTheServer) {
  for (const uint32_t length : {0U, 3U, 4U, 10'001U, UINT32_MAX}) {
    ScriptedStream stream(EncodeInteger32(length) + "rest");
    EXPECT_EQ(ReadStartup(stream).value().packet, EncodeInteger32(length));
  }
  const std::string ssl_request = EncodeStartupPacket(server::kSslRequestCode);
  ScriptedStream stream(ssl_request + ssl_request);
  EXPECT_EQ(ReadStartup(stream).value().packet, ssl_request);
}

TEST(ClientStartup, FailsOnATruncatedPacket) {
  ScriptedStream stream(EncodeInteger32(100) + "short");
  EXPECT_FALSE(ReadStartup(stream).ok());
}

}  // namespace
}  // namespace hexad::proxy
