#include "proxy/proxy.h"

#include <spdlog/spdlog.h>

#include <array>
#include <atomic>

#include "absl/cleanup/cleanup.h"
#include "engine/sql_state.h"
#include "proxy/client_startup.h"
#include "proxy/router.h"
#include "runtime/backoff.h"
#include "runtime/fiber.h"
#include "runtime/heap_arena.h"
#include "runtime/probe.h"
#include "server/connection_limits.h"
#include "server/message_writer.h"

namespace hexad::proxy {
namespace {

constexpr Duration kAcceptRetryDelay = 100ms;
// After a server has refused a session, as it does when its role has just changed.
constexpr BackoffPolicy kOpenBackoff{.initial_delay = 2ms, .max_delay = 100ms};

// A connection takes a descriptor and up to two fiber stacks, as it does on a server.
server::ConnectionLimits ComputeLimits(const ProxyOptions& options) {
  server::ConnectionLimits limits =
      server::ComputeConnectionLimits({.max_connections = options.max_connections,
                                       .client_descriptor_count = options.client_descriptor_count,
                                       .max_stack_count = options.max_stack_count});
  if (limits.session_count < options.max_connections) {
    spdlog::warn("max_connections is {}, but {}", options.max_connections, limits.cause);
  }
  return limits;
}

}  // namespace

class Proxy::Service {
 public:
  Service(Environment& environment, const ProxyOptions& options) : environment_(environment), options_(options) {}

  absl::Status Start() {
    for (Endpoint& endpoint : endpoints_) {
      if (endpoint.address.empty()) continue;
      HEXAD_ASSIGN_OR_RETURN(endpoint.listener, environment_.GetNetwork().Listen(endpoint.address, Security::kNone));
    }
    router_.Start();
    for (const Endpoint& endpoint : endpoints_) {
      if (endpoint.listener == nullptr) continue;
      Spawn([this, &endpoint] { AcceptForever(endpoint); });
      spdlog::info("listening for clients{} on {}", endpoint.role == pb::ServerRole::WRITER ? "" : " of the replicas",
                   endpoint.address);
    }
    environment_.GetMetrics().AddCollector(
        [this](MetricSink& sink) { RunOnLoop(loop_, [&] { CollectMetrics(sink); }); });
    return absl::OkStatus();
  }

 private:
  struct Endpoint {
    const std::string& address;
    pb::ServerRole::Role role;
    bool is_unix_socket = false;
    std::unique_ptr<Listener> listener{};
  };

  // A client's connection and its slots. It belongs to the proxy's loop, and then to that of its link.
  struct Client {
    Client(Service& owner, std::unique_ptr<Stream> accepted) : service(owner), stream(std::move(accepted)) {
      AdaptHeapToConnectionCount(++service.connection_count_);
    }
    ~Client() {
      stream.reset();
      --service.connection_count_;
      if (has_session_slot) service.session_slots_.Release();
      service.connection_slots_.Release();
    }
    Client(const Client&) = delete;
    Client& operator=(const Client&) = delete;

    Service& service;
    std::unique_ptr<Stream> stream;
    ClientStartup startup;
    bool has_session_slot = false;
  };

  [[noreturn]] void AcceptForever(const Endpoint& endpoint) {
    while (true) {
      absl::StatusOr<std::unique_ptr<Stream>> stream = endpoint.listener->Accept();
      if (!stream.ok()) {
        spdlog::warn("cannot accept a client: {}", GetMessage(stream.status()));
        Sleep(kAcceptRetryDelay);
        continue;
      }
      // After accepting, so that an idle port holds no slot.
      connection_slots_.Acquire();
      Spawn([this, &endpoint, client = std::make_unique<Client>(*this, *std::move(stream))]() mutable {
        ServeClient(std::move(client), endpoint);
      });
    }
  }

  void ServeClient(std::unique_ptr<Client> client, const Endpoint& endpoint) {
    absl::StatusOr<ClientStartup> startup = ReadClientStartup(*client->stream, login_throttle_, options_);
    if (!startup.ok()) {
      spdlog::debug("client {} did not start up: {}", client->stream->GetPeerAddress(), GetMessage(startup.status()));
      return;
    }
    // A client takes the end of this connection to mean that the request was delivered.
    if (startup->cancel_request) return router_.CancelStatement(*startup->cancel_request);
    client->startup = *std::move(startup);
    if (endpoint.is_unix_socket) client->startup.client.set_is_encrypted(true);
    client->has_session_slot = session_slots_.TryAcquire();
    if (!client->has_session_slot) {
      return RefuseLogin(*client->stream, engine::Error(sql_state::kTooManyConnections,
                                                        "too many clients already: on the proxy, {}", limits_.cause));
    }

    ++waiting_login_count_;
    const absl::Cleanup end_wait = [this] { --waiting_login_count_; };
    const TimePoint deadline = GetTime() + options_.server_wait_timeout;
    Backoff backoff(environment_, kOpenBackoff);
    do {
      if (GetTime() >= deadline) {
        ++login_timeout_count_;
        return RefuseLogin(*client->stream,
                           engine::Error(sql_state::kCannotConnectNow, "the proxy has found no {} within {} ms",
                                         endpoint.role == pb::ServerRole::WRITER ? "writer" : "replica",
                                         options_.server_wait_timeout / 1ms));
      }
      if (const std::shared_ptr<Link> link = router_.AcquireLink(endpoint.role)) {
        if (TryStartSession(client, link, deadline)) return;
        RecordProbe("proxy.open_retried");
        backoff.SleepBeforeRetry();
      }
    } while (!client->stream->IsClosedByPeer());
  }

  // Takes `client` if the server accepts its session. Until then the server has seen none of the client's bytes.
  static bool TryStartSession(std::unique_ptr<Client>& client, const std::shared_ptr<Link>& link, TimePoint deadline) {
    RunOnLoop(link->loop.GetEventLoop(), [&] {
      absl::StatusOr<std::unique_ptr<SessionStream>> session =
          link->sessions.OpenSession(client->startup.client, deadline);
      if (!session.ok()) {
        --link->session_count;
        return;
      }
      const Client& started_client = *client;
      SessionStream& server = **session;
      link->loop.StartSession(
          *started_client.stream, server, started_client.startup.packet,
          [link, client = std::move(client), session = *std::move(session)] { --link->session_count; });
    });
    return client == nullptr;
  }

  void RefuseLogin(Stream& stream, const engine::Error& error) const {
    std::string message;
    server::AppendDiagnostic(server::BackendMessage::kErrorResponse, "FATAL", error, message);
    stream.Write(message, GetTime() + options_.close_timeout).IgnoreError();
  }

  void CollectMetrics(MetricSink& sink) {
    sink.AddGauge("hexad_proxy_connections", "Open client connections, logins included.", connection_count_);
    sink.AddGauge("hexad_proxy_waiting_logins", "Logins that wait for a server.", waiting_login_count_);
    sink.AddCounter("hexad_proxy_login_timeouts_total", "Logins refused because no server had the needed role.",
                    login_timeout_count_);
    router_.CollectMetrics(sink);
  }

  Environment& environment_;
  const ProxyOptions& options_;
  EventLoop& loop_ = *EventLoop::GetCurrent();
  Router router_{environment_, options_};
  server::LoginThrottle login_throttle_{options_.max_concurrent_logins, options_.login_slot_timeout};
  const server::ConnectionLimits limits_ = ComputeLimits(options_);
  Semaphore connection_slots_{limits_.connection_count};
  Semaphore session_slots_{limits_.session_count};
  std::array<Endpoint, 4> endpoints_{{{options_.client_address, pb::ServerRole::WRITER},
                                      {options_.read_address, pb::ServerRole::REPLICA},
                                      {options_.client_socket_file, pb::ServerRole::WRITER, true},
                                      {options_.read_socket_file, pb::ServerRole::REPLICA, true}}};
  std::atomic<size_t> connection_count_ = 0;
  size_t waiting_login_count_ = 0;
  uint64_t login_timeout_count_ = 0;
};

Proxy::Proxy(Environment& environment, ProxyOptions options)
    : environment_(environment), options_(std::move(options)) {}

Proxy::~Proxy() = default;

absl::Status Proxy::Start() {
  if (options_.thread_count == 0 || options_.max_connections == 0 || options_.server_addresses.empty()) {
    return MakeError(absl::StatusCode::kInvalidArgument,
                     "thread_count ({}), max_connections ({}) and the number of servers ({}) must be at least 1",
                     options_.thread_count, options_.max_connections, options_.server_addresses.size());
  }
  service_ = std::make_unique<Service>(environment_, options_);
  return service_->Start();
}

}  // namespace hexad::proxy
