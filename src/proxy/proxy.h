#pragma once

#include <memory>

#include "absl/status/status.h"
#include "proxy/proxy_options.h"
#include "runtime/environment.h"

namespace hexad::proxy {

// The session proxy: it ends its clients' TLS, and carries their sessions to the servers on a few links. It uses only
// the network of `environment`, and the requests of protocol/proxy.proto. Never destroyed after Start.
// Its memory is at most 1 MiB for each connection, whatever the clients and servers do.
// It belongs to the loop that calls Start, and creates `thread_count` more.
class Proxy {
 public:
  Proxy(Environment& environment, ProxyOptions options);
  ~Proxy();

  // Listens for clients, and adds the metrics hexad_proxy_*. Call once, from a fiber. Does not wait for a server.
  absl::Status Start();

 private:
  class Service;

  Environment& environment_;
  const ProxyOptions options_;
  std::unique_ptr<Service> service_;
};

}  // namespace hexad::proxy
