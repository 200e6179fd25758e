// What the proxy handles of a connection before it has a session: TLS, and the first packet.
#pragma once

#include <optional>
#include <string>

#include "protocol/proxy.pb.h"
#include "proxy/proxy_options.h"
#include "runtime/network.h"
#include "server/login_throttle.h"

namespace hexad::proxy {

struct ClientStartup {
  pb::ProxiedClient client;
  // The startup packet, or only its length if that is invalid. The server checks it, and sends any error.
  std::string packet;
  // Set if the packet is a CancelRequest.
  std::optional<pb::CancelStatementRequest> cancel_request;
};

// Answers the requests for encryption, and reads the packet that follows them and no more. Suspends.
absl::StatusOr<ClientStartup> ReadClientStartup(Stream& stream, server::LoginThrottle& throttle,
                                                const ProxyOptions& options);

}  // namespace hexad::proxy
