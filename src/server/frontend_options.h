#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "runtime/clock.h"

namespace hexad::server {

// Settings of the PostgreSQL protocol front end.
struct FrontendOptions {
  std::string client_address = "127.0.0.1:5432";
  // The peer addresses of the cluster's servers, which this one reports to session proxies.
  std::vector<std::string> server_addresses;
  size_t session_thread_count = 4;
  // Bounds authenticated connections. As many again may be starting up or cancelling.
  size_t max_connections = 10'000;
  // The descriptors that clients may use, and the fiber stacks of the whole process. Either may lower the bound.
  size_t client_descriptor_count = SIZE_MAX;
  size_t max_stack_count = SIZE_MAX;
  // Refuses logins on connections without TLS.
  bool require_tls = true;

  // How long output waits for durability before the client gets 08007 (outcome unknown).
  Duration commit_timeout = 30s;
  // See LoginThrottle.
  size_t max_concurrent_logins = 256;
  Duration login_slot_timeout = 2s;
  // Bounds the time from accepting a connection to the end of its login, excluding its wait for a login slot.
  Duration authentication_timeout = 10s;
  // How long a closing connection waits for its client to read the last messages.
  Duration close_timeout = 2s;
  // A busy session notices within this time that its client has disconnected, or twice that if its input is backed up.
  Duration disconnection_check_period = 500ms;
  // A failed accept, as when no file descriptor is free, is retried after this.
  Duration accept_retry_period = 100ms;
  // How long a deposed writer lets its sessions send 08007 before the process restarts.
  Duration deposition_grace_period = 100ms;

  // Users are reloaded with this period, and by a login that finds them older than `max_user_cache_age`. That login
  // waits at most `user_refresh_timeout`, and not at all if the previous reload failed or was that slow.
  // A change must take effect within 2 s, also if the reload first tries two silent members of etcd.
  Duration user_refresh_period = 750ms;
  Duration user_read_timeout = 2s;
  Duration max_user_cache_age = 20ms;
  Duration user_refresh_timeout = 250ms;
  // How long a login waits if no read has found a user yet. Shorter than `authentication_timeout`.
  Duration first_user_timeout = 8s;

  // Bounds one message from an authenticated client, except Query and Parse, which have the limit of query text.
  size_t max_message_bytes = size_t{64} << 20;
  // Bounds the input buffers of all connections together. A buffer is up to twice as large as its message.
  size_t total_input_bytes = size_t{1} << 30;
  // A session starts no transaction while a quarter of this much output is unsent, and stops executing at all of it.
  size_t max_buffered_output_bytes = size_t{512} << 10;
  // Bounds the named portals of one session.
  size_t max_portal_count = 1000;
};

}  // namespace hexad::server
