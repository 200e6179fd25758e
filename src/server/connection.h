#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "engine/engine.h"
#include "runtime/event_loop.h"
#include "server/client_channel.h"
#include "server/connection_limits.h"
#include "server/handshake.h"
#include "server/output_queue.h"
#include "server/query_processor.h"
#include "server/user_cache.h"
#include "sql/session.h"

namespace hexad::server {

class Connection;

// The connections that have a session. Thread-safe.
class ConnectionRegistry {
 public:
  explicit ConnectionRegistry(const ConnectionLimits& limits) : limits_(limits) {}

  // Throws 53300 if `limits.session_count` are registered.
  void Add(CancelKey key, const Login& login, const std::shared_ptr<Connection>& connection);
  void Remove(engine::SessionId session_id);
  // Returns false unless both parts of `key` match. See ClientChannel::CancelRequests for `input_offset`.
  bool CancelStatement(CancelKey key, uint64_t input_offset);
  // For pg_cancel_backend.
  void CancelSession(engine::SessionId session_id);
  // As pg_terminate_backend, for each session whose user is not in `users`. Never suspends.
  void TerminateSessionsOfRemovedUsers(UserCache& users);
  size_t GetCount();

 private:
  struct Entry {
    uint32_t secret;
    std::string user;
    uint64_t user_id;
    std::shared_ptr<Connection> connection;
  };

  const ConnectionLimits& limits_;
  std::mutex mutex_;
  std::map<engine::SessionId, Entry> entries_;
};

// What all connections of a front end share.
struct ConnectionContext {
  const FrontendOptions& options;
  engine::Engine& engine;
  sql::Database& database;
  UserCache& users;
  const ConnectionLimits limits = ComputeConnectionLimits(options);
  ConnectionRegistry registry{limits};
  LoginThrottle login_throttle{options.max_concurrent_logins, options.login_slot_timeout};
  engine::MemoryQuota input_quota{options.total_input_bytes, "total_input_memory"};
  // See Frontend::RefuseLogins.
  std::atomic<bool> is_switching_over = false;
  std::atomic<uint64_t> refused_login_count = 0;
  std::atomic<uint64_t> unknown_outcome_count = 0;
};

// One client connection, from the first byte to the last. It belongs to one loop at a time, on which all of its
// fibers run, and can move to another between transactions.
class Connection : public std::enable_shared_from_this<Connection>, public boost::intrusive::list_base_hook<> {
 public:
  Connection(ConnectionContext& context, std::unique_ptr<Stream> stream);

  // See OutputQueue::UseLink.
  void UseLink(SessionStream& stream, CommitReleaser& releaser) { output_.UseLink(stream, releaser); }
  // Runs the handshake. Returns false after serving a cancel request or sending a refusal. Suspends.
  bool Authenticate(const std::optional<ProxiedOrigin>& origin);
  // Serves the session on the current loop. Returns false once the connection has ended, and true if `should_move`
  // returned true between transactions: the caller then calls SetLoop without suspending first, and calls this again
  // on that loop. Needs a stack of sql::kSessionStackBytes. Suspends.
  bool ServeSession(absl::FunctionRef<bool()> should_move);
  [[nodiscard]] bool HasUnsentOutput() const { return output_.GetUnsentBytes() > 0; }
  // From now on, only `loop` may use this connection.
  void SetLoop(EventLoop& loop) { loop_ = &loop; }
  // A session does not read while it runs a statement, so it would keep its locks until the statement ends. This ends
  // a busy session whose client has disconnected, and a session in any state whose client's host has vanished.
  // It also delivers a deferred cancellation to a commit that waits.
  void CloseIfDisconnected();

 private:
  friend class ConnectionRegistry;

  void OpenSession();
  // `has_progressed` is true if a message was received since the previous disconnection check.
  void StopDeferringCancellationIfWaiting(bool has_progressed);
  void CloseSession();
  void StartSender();
  // Returns false if the connection was closed meanwhile. Suspends.
  bool PauseSender();
  // Thread-safe. Runs `action` in a fiber on this connection's loop, and suspends until it returns.
  void RunOnOwningLoop(void (Connection::*action)());
  // The client gets no further reply, so nothing more may commit, and reads must not overtake what has.
  void AbandonSession();
  // Thread-safe. The caller then interrupts the session.
  void RequestTermination();
  void Terminate();
  void CloseStreamAfterSending();

  ConnectionContext& context_;
  std::atomic<EventLoop*> loop_ = EventLoop::GetCurrent();
  const std::unique_ptr<Stream> stream_;
  MessageReader reader_;
  OutputQueue output_;
  ClientChannel channel_;
  // From Authenticate until OpenSession.
  std::optional<Login> login_;
  // These two exist from OpenSession until CloseSession.
  std::unique_ptr<sql::Session> session_;
  std::optional<QueryProcessor> processor_;
  // Empty while the sender runs.
  std::optional<SenderResult> sender_result_ = SenderResult::kPaused;
  uint64_t checked_message_count_ = 0;
  // The calls to CloseIfDisconnected since the session was last idle after a new message.
  uint64_t unchanged_check_count_ = 0;
  // The latest consecutive calls at which the session was busy and its input was backed up.
  uint64_t blocked_check_count_ = 0;
  // Consecutive checks since the last one that found a newly received message.
  size_t same_message_check_count_ = 0;
  ConditionVariable sender_finished_;
};

}  // namespace hexad::server
