#include "server/frontend.h"

#include <spdlog/spdlog.h>

#include "rpc/session_stream.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/system/time_slice.h"

namespace hexad::server {

Frontend::Frontend(Environment& environment, engine::Engine& engine, sql::Database& database, UserSource user_source,
                   FrontendOptions options)
    : environment_(environment),
      options_(std::move(options)),
      users_(std::move(user_source), options_, [this] { context_.registry.TerminateSessionsOfRemovedUsers(users_); }),
      context_{options_, engine, database, users_},
      connection_slots_(context_.limits.connection_count) {}

absl::Status Frontend::Start() {
  if (options_.session_thread_count == 0 || options_.max_connections == 0) {
    return MakeError(absl::StatusCode::kInvalidArgument,
                     "session_thread_count ({}) and max_connections ({}) must be at least 1",
                     options_.session_thread_count, options_.max_connections);
  }
  HEXAD_ASSIGN_OR_RETURN(listener_, environment_.GetNetwork().Listen(options_.client_address, Security::kNone));
  std::vector<EventLoop*> loops;
  for (size_t i = 0; i < options_.session_thread_count; ++i) {
    SessionLoop& added =
        session_loops_.emplace_back(environment_.CreateEventLoop(fmt::format("session-{}", i)), context_.engine);
    loops.push_back(&added.loop);
    // Commits and reads wait for threads that run only briefly.
    if (environment_.CanSpin()) added.loop.Post(RequestLongTimeSlice);
    Spawn(added.loop, [this, &added] { CloseDisconnectedSessionsForever(added); });
  }
  login_loop_ = &environment_.CreateEventLoop("login");
  balancer_.emplace(std::move(loops));
  environment_.GetMetrics().AddCollector([this](MetricSink& sink) { CollectMetrics(sink); });
  Spawn([this] { users_.RefreshForever(); });
  Spawn([this] { AcceptForever(); });
  if (context_.limits.session_count < options_.max_connections) {
    spdlog::warn("max_connections is {}, but {}", options_.max_connections, context_.limits.cause);
  }
  spdlog::info("listening for clients on {}", options_.client_address);
  return absl::OkStatus();
}

void Frontend::AcceptForever() {
  while (true) {
    connection_slots_.Acquire();
    absl::StatusOr<std::unique_ptr<Stream>> stream = listener_->Accept();
    if (!stream.ok()) {
      spdlog::warn("cannot accept a client: {}", GetMessage(stream.status()));
      connection_slots_.Release();
      Sleep(options_.accept_retry_period);
      continue;
    }
    const LoopBalancer::Placement placement = balancer_->AddConnection();
    // Without input offsets there is nothing to order a cancel request against.
    EventLoop& loop = FindInputOffsets(**stream) != nullptr ? *login_loop_ : GetSessionLoop(placement.loop_index);
    Spawn(
        loop,
        [this, placement, accepted = *std::move(stream)]() mutable { ServeConnection(std::move(accepted), placement); },
        sql::kSessionStackBytes);
  }
}

std::shared_ptr<Connection> Frontend::CreateConnection(std::unique_ptr<Stream> stream) {
  return {new Connection(context_, std::move(stream)), [this](Connection* closed) {
            delete closed;
            connection_slots_.Release();
          }};
}

bool Frontend::ServeOnLoop(size_t loop_index, Connection& connection, absl::FunctionRef<bool()> should_move) {
  boost::intrusive::list<Connection>& sessions = session_loops_[loop_index].sessions;
  sessions.push_back(connection);
  const bool is_moving = connection.ServeSession(should_move);
  sessions.erase(sessions.iterator_to(connection));
  return is_moving;
}

bool Frontend::StartProxiedSession(size_t loop_index, std::unique_ptr<SessionStream> stream, ProxiedOrigin origin) {
  if (context_.is_switching_over || !connection_slots_.TryAcquire()) return false;
  auto serve = [this, loop_index, stream = std::move(stream), origin = std::move(origin)]() mutable {
    SessionStream& session_stream = *stream;
    const std::shared_ptr<Connection> connection = CreateConnection(std::move(stream));
    connection->UseLink(session_stream, session_loops_[loop_index].releaser);
    if (connection->Authenticate(origin)) ServeOnLoop(loop_index, *connection, [] { return false; });
  };
  Spawn(GetSessionLoop(loop_index), std::move(serve), sql::kSessionStackBytes);
  return true;
}

void Frontend::ServeConnection(std::unique_ptr<Stream> stream, const LoopBalancer::Placement& placement) {
  const std::shared_ptr<Connection> connection = CreateConnection(std::move(stream));
  if (!connection->Authenticate(std::nullopt)) {
    balancer_->RemoveConnection(placement);
  } else if (EventLoop::GetCurrent() == login_loop_) {
    MoveSession(connection, placement);
  } else {
    ServeSession(connection, placement);
  }
}

void Frontend::ServeSession(const std::shared_ptr<Connection>& connection, LoopBalancer::Placement placement) {
  const bool is_moving = ServeOnLoop(placement.loop_index, *connection, [&] {
    return balancer_->UpdatePlacement(placement, connection->HasUnsentOutput());
  });
  if (!is_moving) {
    balancer_->RemoveConnection(placement);
    return;
  }
  ++move_count_;
  MoveSession(connection, placement);
}

void Frontend::MoveSession(const std::shared_ptr<Connection>& connection, const LoopBalancer::Placement& placement) {
  EventLoop& next_loop = session_loops_[placement.loop_index].loop;
  connection->SetLoop(next_loop);
  Spawn(next_loop, [this, connection, placement] { ServeSession(connection, placement); }, sql::kSessionStackBytes);
}

void Frontend::CloseDisconnectedSessionsForever(SessionLoop& session_loop) const {
  while (true) {
    Sleep(options_.disconnection_check_period);
    for (Connection& connection : session_loop.sessions) connection.CloseIfDisconnected();
  }
}

void Frontend::CollectMetrics(MetricSink& sink) {
  sink.AddGauge("hexad_server_connections", "Authenticated client connections.", context_.registry.GetCount());
  sink.AddGauge("hexad_server_active_session_threads", "Session threads that direct connections now share.",
                static_cast<double>(balancer_->GetActiveCount()));
  sink.AddCounter("hexad_server_session_moves_total", "Sessions moved to another thread.", move_count_);
  sink.AddCounter("hexad_server_refused_logins_total", "Client connections refused before authentication finished.",
                  context_.refused_login_count);
  sink.AddCounter("hexad_server_unknown_outcomes_total", "Connections closed with SQLSTATE 08007.",
                  context_.unknown_outcome_count);
}

}  // namespace hexad::server
