// The frames of a session link, through both of its ends. No input may crash an end, outlast the connection, or leave a
// session open.

#include <google/protobuf/stubs/logging.h>
#include <gtest/gtest.h>

#include "fuzz/fuzzer.h"
#include "protocol/encoding.h"
#include "rpc/session_link.h"
#include "simulation/simulator.h"

namespace hexad {
namespace {

using Kind = SessionFrame::Kind;

// Returns `input` a few bytes at a time, so that the sessions run between the frames. Discards the output.
class InputStream final : public Stream {
 public:
  explicit InputStream(std::string_view input) : input_(input) {}

  absl::StatusOr<size_t> Read(std::span<char> buffer, TimePoint /*deadline*/) override {
    Yield();
    if (input_.empty()) return absl::UnavailableError("end of input");
    const size_t size = input_.copy(buffer.data(), std::min<size_t>(buffer.size(), 23));
    input_.remove_prefix(size);
    return size;
  }
  absl::Status Write(std::string_view /*data*/, TimePoint /*deadline*/) override { return absl::OkStatus(); }
  void Close() override { input_ = {}; }
  absl::StatusOr<std::string> AcceptTls(TimePoint /*deadline*/) override { return absl::UnimplementedError("no TLS"); }
  [[nodiscard]] bool IsClosedByPeer() const override { return input_.empty(); }
  [[nodiscard]] std::string GetPeerAddress() const override { return "peer"; }

 private:
  std::string_view input_;
};

std::string EncodeFrame(uint8_t session_id, Kind kind, std::string_view payload = "") {
  std::string frame;
  AppendFixed<uint32_t>(2 + payload.size(), frame);
  return frame + static_cast<char>(session_id) + static_cast<char>(kind) + std::string(payload);
}

// The most data that the complete frames of `input` can carry.
size_t ComputeMaxDataBytes(std::string_view input, bool is_server) {
  // BindComplete, NoData and the tag of an INSERT.
  constexpr size_t kMaxBytesPerReplyCode = 26;
  size_t total_bytes = 0;
  for (uint32_t size = 0; ConsumeFixed(input, size) && size <= input.size(); input.remove_prefix(size)) {
    const absl::StatusOr<SessionFrame> frame = ParseSessionFrame(input.substr(0, size));
    if (!frame.ok()) break;
    if (frame->kind == Kind::kData) total_bytes += frame->payload.size();
    if (frame->kind == Kind::kReplies && !is_server) total_bytes += frame->payload.size() * kMaxBytesPerReplyCode;
  }
  return total_bytes;
}

// Returns the bytes that it has read.
size_t EchoInput(Stream& session) {
  size_t total_bytes = 0;
  char buffer[7];
  for (absl::StatusOr<size_t> size; (size = session.Read(buffer, kNoDeadline)).ok(); total_bytes += *size) {
    session.Write({buffer, *size}, kNoDeadline).IgnoreError();
  }
  return total_bytes;
}

// Returns true if the link ended only because its input did.
bool RunLink(std::string_view input, bool is_server) {
  Channel channel(std::make_unique<InputStream>(input));
  size_t running_count = 0;
  size_t delivered_bytes = 0;
  SessionLink::Options options;
  if (is_server) {
    options.accept_session = [&](std::unique_ptr<SessionStream> session, const pb::ProxiedClient& client) {
      if (!client.is_encrypted()) return false;
      ++running_count;
      Spawn([&, session = std::move(session)] {
        delivered_bytes += EchoInput(*session);
        --running_count;
      });
      return true;
    };
  }
  SessionLink::Counters counters;
  SessionLink link(channel, options, counters);
  for (; !is_server && running_count < 2; ++running_count) {
    Spawn([&] {
      if (const auto session = link.OpenSession({}, kNoDeadline); session.ok()) delivered_bytes += EchoInput(**session);
      --running_count;
    });
  }
  const absl::Status status = link.Run();
  EXPECT_EQ(link.GetSessionCount(), 0);
  EXPECT_TRUE(simulation::WaitUntil([&] { return running_count == 0; }, 1s));
  EXPECT_LE(delivered_bytes, ComputeMaxDataBytes(input, is_server));
  EXPECT_TRUE(absl::IsUnavailable(status) || absl::IsInvalidArgument(status)) << status;
  return absl::IsUnavailable(status);
}

void FuzzLink(const std::string& first_frames, bool is_server) {
  const std::string sample = first_frames + EncodeFrame(1, Kind::kData, "some data") +
                             EncodeFrame(0, Kind::kHeartbeat) + EncodeFrame(2, Kind::kData, "other data") +
                             EncodeFrame(1, Kind::kCredit, {"\0", 1}) + EncodeFrame(2, Kind::kClose) +
                             EncodeFrame(2, Kind::kData, "late data");
  const google::protobuf::LogSilencer log_silencer;
  simulation::Simulator simulator(fuzz::GetSeed(), {.fiber_timeout = std::chrono::years(1)});
  simulator.RunFiber([&](Environment&) {
    fuzz::RunFuzzer({sample}, 5000, [&](std::string_view input) { return RunLink(input, is_server); });
  });
}

TEST(SessionLinkFuzzTest, HandlesTheFramesOfAProxy) {
  pb::ProxiedClient client;
  client.set_address("client:1");
  client.set_is_encrypted(true);
  const std::string payload = client.SerializeAsString();
  FuzzLink(EncodeFrame(1, Kind::kOpen, payload) + EncodeFrame(2, Kind::kOpen, payload) + EncodeFrame(3, Kind::kOpen),
           /*is_server=*/true);
}

TEST(SessionLinkFuzzTest, HandlesTheFramesOfAServer) {
  FuzzLink(EncodeFrame(1, Kind::kAccept) + EncodeFrame(2, Kind::kAccept) +
               EncodeFrame(1, Kind::kReplies, {"\1\20\0rest", 7}),
           /*is_server=*/false);
}

}  // namespace
}  // namespace hexad
