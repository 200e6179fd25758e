#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "protocol/proxy.pb.h"
#include "rpc/rpc_client.h"
#include "runtime/environment.h"

namespace hexad::proxy {

// One server, as the proxy last saw it. It belongs to the directory's loop.
struct KnownServer {
  KnownServer(Network& network, const std::string& address) : client(network, *EventLoop::GetCurrent(), address) {}

  RpcClient client;
  // Its role is UNKNOWN after a request has failed.
  pb::ServerRole report;
  // Any thread may read this.
  std::atomic<TimePoint> last_reply_time;
  // When a report last named the server; kNoDeadline for one of the options. It is forgotten long after both times.
  TimePoint last_named_time;
};

// Keeps a request for its role waiting at every server, so it learns of a promotion at once. Never destroyed after
// Start. It belongs to the loop that calls Start.
class ServerDirectory {
 public:
  // By address.
  using ServerMap = std::map<std::string, std::shared_ptr<KnownServer>>;

  // `handle_change` runs after a server's role, epoch or attachment has changed, and must not suspend.
  ServerDirectory(Environment& environment, uint64_t proxy_id, std::function<void()> handle_change)
      : environment_(environment), proxy_id_(proxy_id), handle_change_(std::move(handle_change)) {}

  void Start(const std::vector<std::string>& addresses);

  [[nodiscard]] const ServerMap& GetServers() const { return servers_; }
  // Among the servers that answer.
  [[nodiscard]] uint32_t GetHighestEpoch() const;

  // Sends `request` to every server, since session ids are per server. Suspends until one has found the session, or
  // all have replied or timed out.
  void CancelStatement(const pb::CancelStatementRequest& request);

 private:
  void AddServer(const std::string& address, TimePoint named_time);
  void PollServer(KnownServer& server);
  void ApplyReport(KnownServer& server, pb::ServerRole report);

  Environment& environment_;
  const uint64_t proxy_id_;
  const std::function<void()> handle_change_;
  ServerMap servers_;
};

}  // namespace hexad::proxy
