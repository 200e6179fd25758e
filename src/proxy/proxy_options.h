#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "runtime/clock.h"

namespace hexad::proxy {

// Settings of the session proxy.
struct ProxyOptions {
  // Sessions on `client_address` go to the writer. Those on `read_address`, unless it is empty, go to the replicas.
  std::string client_address = "127.0.0.1:6432";
  std::string read_address;
  // The paths of Unix sockets that serve the same two, or empty. Sessions on them need no TLS, which halves the CPU
  // time of client and proxy. Off by default, as only the operator knows a directory that the application can reach and
  // no impostor can write. Set them when the application runs on the proxy's machine
  // (journal/decisions/client_side.md).
  std::string client_socket_file;
  std::string read_socket_file;
  // Replicas in this site are preferred.
  std::string site;
  // The servers' peer addresses. The proxy also follows the addresses that those servers report.
  std::vector<std::string> server_addresses;
  // The loops that carry sessions. Logins and routing run on the loop that calls Proxy::Start.
  size_t thread_count = 4;
  // Bounds the sessions of both ports; further logins get 53300. As many again may be starting up or cancelling.
  size_t max_connections = 10'000;
  // The descriptors that clients may use, and the fiber stacks of the whole process. Either may lower the bound.
  size_t client_descriptor_count = SIZE_MAX;
  size_t max_stack_count = SIZE_MAX;

  // See server::LoginThrottle. Here a slot covers only the TLS handshake.
  size_t max_concurrent_logins = 256;
  Duration login_slot_timeout = 500ms;
  // Bounds the time from accepting a connection to its startup packet, excluding its wait for a login slot.
  Duration startup_timeout = 10s;
  // How long a login waits for a server with the role that it needs, before it gets 57P03.
  Duration server_wait_timeout = 30s;
  // How long a session that its server has closed waits for its client to read the last messages.
  Duration close_timeout = 10s;
  // A link with many active sessions sends at most once in this time. See rpc/send_pacer.h.
  Duration max_batch_interval = 1ms;
};

}  // namespace hexad::proxy
