#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "absl/status/status.h"
#include "runtime/environment.h"
#include "server/connection.h"

namespace hexad::server {

// Serves the PostgreSQL protocol for a database. Each connection stays on one of `session_thread_count` loops: the
// one with the fewest connections when it arrives. Never destroyed after Start.
class Frontend {
 public:
  Frontend(Environment& environment, engine::Engine& engine, sql::Database& database, UserSource user_source,
           FrontendOptions options);

  // Listens on `client_address`, and accepts clients on the calling loop. Call once, from a fiber.
  absl::Status Start();

 private:
  struct SessionLoop {
    EventLoop& loop;
    std::atomic<size_t> connection_count = 0;
    // Those that have logged in. Used only on `loop`.
    boost::intrusive::list<Connection> sessions;
  };

  [[noreturn]] void AcceptForever();
  void ServeConnection(SessionLoop& session_loop, std::unique_ptr<Stream> stream);
  [[noreturn]] void CloseDisconnectedSessionsForever(SessionLoop& session_loop) const;
  void CollectMetrics(MetricSink& sink);

  Environment& environment_;
  const FrontendOptions options_;
  UserCache users_;
  ConnectionContext context_;
  // Bounds the connections that have not yet authenticated. Further ones wait in the kernel's accept queue.
  Semaphore handshake_slots_;
  std::unique_ptr<Listener> listener_;
  std::deque<SessionLoop> session_loops_;
};

}  // namespace hexad::server
