// Everything that happens on a connection before it has a session: TLS, the startup packet and authentication.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "engine/engine.h"
#include "server/frontend_options.h"
#include "server/login_throttle.h"
#include "server/message_reader.h"
#include "server/user_cache.h"

namespace hexad::server {

// Sent to a client in BackendKeyData, and presented on another connection to cancel its statement.
struct CancelKey {
  engine::SessionId session_id = 0;
  uint32_t secret = 0;
};

struct Login {
  std::string user;
  uint64_t user_id = 0;
  uint64_t principal_id = 0;
  std::string database;
  bool is_read_only = false;
  bool is_restricted = false;
  // See ProxiedOrigin.
  bool stays_read_only = false;
  // The other parameters of the startup packet, in order.
  std::vector<std::pair<std::string, std::string>> parameters;
};

// What a session proxy says of a client whose TLS it has ended.
struct ProxiedOrigin {
  bool is_encrypted = false;
  std::string channel_binding;
  // The session is for a replica, and stays read-only if this server is promoted.
  bool stays_read_only = false;
};

// One login. It belongs to the fiber that runs it.
class Handshake {
 public:
  Handshake(Stream& stream, MessageReader& reader, const engine::Engine& engine, UserCache& users,
            LoginThrottle& throttle, const FrontendOptions& options, const std::atomic<bool>& is_switching_over);

  // Returns an authenticated login, for which AuthenticationOk has been sent, or a request to cancel. Throws
  // engine::Error, which the caller sends; 08006 means that the stream has failed. Suspends.
  std::variant<Login, CancelKey> Run(const std::optional<ProxiedOrigin>& origin);

 private:
  std::string_view ReadMessage(Framing framing);
  void SendOutput();
  void WaitForAdmission();
  void StartTls();
  Login ParseStartupPacket(uint32_t version, FieldReader& fields);
  void Authenticate(Login& login, bool is_proxied);

  Stream& stream_;
  MessageReader& reader_;
  const engine::Engine& engine_;
  UserCache& users_;
  const FrontendOptions& options_;
  const std::atomic<bool>& is_switching_over_;
  LoginThrottle& throttle_;
  std::optional<LoginThrottle::Slot> login_slot_;
  TimePoint deadline_;

  std::string output_;
  bool is_encrypted_ = false;
  std::string channel_binding_;
};

}  // namespace hexad::server
