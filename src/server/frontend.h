#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <optional>

#include "absl/status/status.h"
#include "runtime/environment.h"
#include "server/commit_releaser.h"
#include "server/connection.h"
#include "server/loop_balancer.h"

namespace hexad::server {

// Serves the PostgreSQL protocol for a database. Between transactions, direct connections move among the
// `session_thread_count` loops as LoopBalancer directs. Never destroyed after Start.
class Frontend {
 public:
  Frontend(Environment& environment, engine::Engine& engine, sql::Database& database, UserSource user_source,
           FrontendOptions options);

  // Listens on `client_address`, and accepts clients on the calling loop. Call once, from a fiber.
  absl::Status Start();

  // The methods below follow Start, and are thread-safe.

  [[nodiscard]] const FrontendOptions& GetOptions() const { return options_; }
  [[nodiscard]] engine::Role GetRole() const { return context_.engine.GetRole(); }
  [[nodiscard]] bool IsFull() { return context_.registry.GetCount() >= context_.limits.session_count; }
  [[nodiscard]] EventLoop& GetSessionLoop(size_t loop_index) const { return session_loops_[loop_index].loop; }
  // Serves `stream`, which belongs to that loop, and never moves it. Returns false if no connection slot is free.
  bool StartProxiedSession(size_t loop_index, std::unique_ptr<SessionStream> stream, ProxiedOrigin origin);
  // See ConnectionRegistry::CancelStatement.
  bool CancelStatement(CancelKey key, uint64_t input_offset) {
    return context_.registry.CancelStatement(key, input_offset);
  }
  // See pb::EvictUserRequest.
  void EvictUser(const std::string& name) { users_.EvictUser(name); }
  // For a writer that has begun a switchover. From now on direct logins get 57P03, and StartProxiedSession fails.
  void RefuseLogins() { context_.is_switching_over = true; }

 private:
  struct SessionLoop {
    SessionLoop(EventLoop& event_loop, engine::Engine& engine) : loop(event_loop), releaser(event_loop, engine) {}

    EventLoop& loop;
    CommitReleaser releaser;
    // Those that have logged in. Used only on `loop`.
    boost::intrusive::list<Connection> sessions;
  };

  [[noreturn]] void AcceptForever();
  // The caller has acquired a connection slot, which the result releases.
  std::shared_ptr<Connection> CreateConnection(std::unique_ptr<Stream> stream);
  // Connection::ServeSession, while that loop checks the connection for a disconnection.
  bool ServeOnLoop(size_t loop_index, Connection& connection, absl::FunctionRef<bool()> should_move);
  void ServeConnection(std::unique_ptr<Stream> stream, const LoopBalancer::Placement& placement);
  // Continues with ServeSession on the loop that `placement` names.
  void MoveSession(const std::shared_ptr<Connection>& connection, const LoopBalancer::Placement& placement);
  // Runs on the loop that `placement` names, until the session ends or continues on another loop.
  void ServeSession(const std::shared_ptr<Connection>& connection, LoopBalancer::Placement placement);
  [[noreturn]] void CloseDisconnectedSessionsForever(SessionLoop& session_loop) const;
  void CollectMetrics(MetricSink& sink);

  Environment& environment_;
  const FrontendOptions options_;
  UserCache users_;
  ConnectionContext context_;
  // One for each open connection (ConnectionLimits::connection_count).
  Semaphore connection_slots_;
  std::unique_ptr<Listener> listener_;
  // Runs handshakes and no statements, so that a cancel request is ordered against its session's input when it arrives.
  EventLoop* login_loop_ = nullptr;
  std::deque<SessionLoop> session_loops_;
  std::optional<LoopBalancer> balancer_;
  std::atomic<uint64_t> move_count_ = 0;
};

}  // namespace hexad::server
