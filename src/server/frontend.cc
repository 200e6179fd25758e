#include "server/frontend.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad::server {
namespace {

constexpr Duration kRolePollPeriod = 500ms;

}  // namespace

Frontend::Frontend(Environment& environment, engine::Engine& engine, sql::Database& database, UserSource user_source,
                   FrontendOptions options)
    : environment_(environment),
      options_(std::move(options)),
      users_(std::move(user_source), options_),
      context_{options_, engine, database, users_},
      handshake_slots_(options_.max_connections) {}

absl::Status Frontend::Start() {
  if (options_.session_thread_count == 0 || options_.max_connections == 0) {
    return MakeError(absl::StatusCode::kInvalidArgument,
                     "session_thread_count ({}) and max_connections ({}) must be at least 1",
                     options_.session_thread_count, options_.max_connections);
  }
  HEXAD_ASSIGN_OR_RETURN(listener_, environment_.GetNetwork().Listen(options_.client_address, Security::kNone));
  std::vector<EventLoop*> loops;
  for (size_t i = 0; i < options_.session_thread_count; ++i) {
    SessionLoop& added = session_loops_.emplace_back(environment_.CreateEventLoop(fmt::format("session-{}", i)));
    loops.push_back(&added.loop);
    Spawn(added.loop, [this, &added] { CloseDisconnectedSessionsForever(added); });
  }
  // Only on the writer: where servers share a machine, a replica's loops must be free to avoid the writer's cores.
  Spawn([this, loops = std::move(loops)] {
    while (context_.engine.GetRole() != engine::Role::kWriter) Sleep(kRolePollPeriod);
    environment_.SeparateLoops(loops);
  });
  environment_.GetMetrics().AddCollector([this](MetricSink& sink) { CollectMetrics(sink); });
  Spawn([this] { users_.RefreshForever(); });
  Spawn([this] { AcceptForever(); });
  spdlog::info("listening for clients on {}", options_.client_address);
  return absl::OkStatus();
}

void Frontend::AcceptForever() {
  while (true) {
    handshake_slots_.Acquire();
    absl::StatusOr<std::unique_ptr<Stream>> stream = listener_->Accept();
    if (!stream.ok()) {
      spdlog::warn("cannot accept a client: {}", GetMessage(stream.status()));
      handshake_slots_.Release();
      Sleep(options_.accept_retry_period);
      continue;
    }
    SessionLoop& target = *std::ranges::min_element(
        session_loops_, {}, [](const SessionLoop& candidate) { return candidate.connection_count.load(); });
    ++target.connection_count;
    Spawn(
        target.loop,
        [this, &target, accepted = *std::move(stream)]() mutable {
          ServeConnection(target, std::move(accepted));
          --target.connection_count;
        },
        sql::kSessionStackBytes);
  }
}

void Frontend::ServeConnection(SessionLoop& session_loop, std::unique_ptr<Stream> stream) {
  const auto connection = std::make_shared<Connection>(context_, std::move(stream));
  const std::optional<Login> login = connection->Authenticate();
  handshake_slots_.Release();
  if (!login) return;
  session_loop.sessions.push_back(*connection);
  connection->ServeSession(*login);
  session_loop.sessions.erase(session_loop.sessions.iterator_to(*connection));
}

void Frontend::CloseDisconnectedSessionsForever(SessionLoop& session_loop) const {
  while (true) {
    Sleep(options_.disconnection_check_period);
    for (Connection& connection : session_loop.sessions) connection.CloseIfDisconnected();
  }
}

void Frontend::CollectMetrics(MetricSink& sink) {
  sink.AddGauge("hexad_server_connections", "Authenticated client connections.", context_.registry.GetCount());
  sink.AddCounter("hexad_server_refused_logins_total", "Client connections refused before authentication finished.",
                  context_.refused_login_count);
  sink.AddCounter("hexad_server_unknown_outcomes_total", "Connections closed with SQLSTATE 08007.",
                  context_.unknown_outcome_count);
}

}  // namespace hexad::server
