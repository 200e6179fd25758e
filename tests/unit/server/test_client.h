// A minimal protocol client for the simulated network, which renders the server's messages as text.
#pragma once

#include <initializer_list>
#include <memory>
#include <string>
#include <string_view>

#include "runtime/environment.h"
#include "server/handshake.h"
#include "server/message_reader.h"
#include "unit/server/memory_database.h"

namespace hexad::server {

inline constexpr const char* kTestAddress = "test:5432";

std::string EncodeInteger32(uint32_t value);
// Each returns one encoded message. Parameters and results are in the text format.
std::string EncodeMessage(char type, std::string_view payload = "");
std::string EncodeStartupPacket(uint32_t code, std::string_view payload = "");
std::string EncodeQuery(std::string_view text);
std::string EncodeParse(std::string_view name, std::string_view text, std::initializer_list<uint32_t> oids = {});
std::string EncodeBind(std::string_view portal, std::string_view statement,
                       std::initializer_list<std::string_view> parameters = {});
std::string EncodeExecute(std::string_view portal = "", uint32_t row_limit = 0);
// `type` is 'D' or 'C', and `kind` is 'S' or 'P'.
std::string EncodeTargetMessage(char type, char kind, std::string_view name);
// Parse, Bind and Execute with the unnamed statement and portal.
std::string EncodeStatement(std::string_view text);
inline std::string EncodeSync() { return EncodeMessage('S'); }

// Every method suspends.
class TestClient {
 public:
  // Connects to kTestAddress, where a login must not wait for over 10 s.
  explicit TestClient(Environment& environment);
  // These two permit a minute, since a proxy holds a login while it has no server.
  TestClient(Environment& environment, const std::string& address);
  explicit TestClient(std::unique_ptr<Stream> stream) : stream_(std::move(stream)), reader_(*stream_, input_quota_) {}

  // Returns the transcript after the authentication requests: "K Z:I" on success. If there is none, returns "EOF"
  // or "TIMEOUT".
  std::string LogIn(std::string_view password = kTestPassword, std::string_view user = kTestUser,
                    std::string_view database = "hexad");
  [[nodiscard]] CancelKey GetCancelKey() const { return cancel_key_; }

  // Ignores a failure, which the next read reports.
  void Send(std::string_view bytes);

  // Renders messages, separated by spaces, up to a ReadyForQuery, the end of the stream ("EOF"), or `timeout` of
  // silence. A message is its type, followed for some types by a colon and the tag, the values, the SQLSTATE, the
  // parameter OIDs or the status. A FATAL error has the type "FATAL". ParameterStatus is omitted.
  std::string ReadReply(Duration timeout = 1s);
  std::string Exchange(std::string_view bytes);
  std::string RunQuery(std::string_view text) { return Exchange(EncodeQuery(text)); }

 private:
  absl::StatusOr<Message> ReadMessage(Duration timeout);
  std::string RenderMessage(const Message& message);

  const std::unique_ptr<Stream> stream_;
  engine::MemoryQuota input_quota_{SIZE_MAX, "the client's input memory"};
  MessageReader reader_;
  Duration login_timeout_ = 1min;
  CancelKey cancel_key_;
};

// Starts a MemoryDatabase at kTestAddress, without TLS. It lives until the process ends.
MemoryDatabase& StartTestDatabase(Environment& environment, FrontendOptions options = {},
                                  const engine::EngineOptions& engine_options = {});

// Sends a cancel request on a new connection, and waits until the server closes that.
void SendCancelRequest(Environment& environment, CancelKey key, const std::string& address = kTestAddress);

}  // namespace hexad::server
