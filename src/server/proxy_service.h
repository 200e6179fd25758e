#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "protocol/proxy.pb.h"
#include "rpc/rpc_server.h"
#include "rpc/session_link.h"
#include "server/frontend.h"
#include "volume/cluster_volume.h"

namespace hexad::server {

// Serves the front end's requests on the peer address: those of session proxies (protocol/proxy.proto), and the
// operator's (server/users.proto). Each link runs on one of the front end's session loops, with all of its sessions.
// Never destroyed after AddHandlers.
// It belongs to the loop of the RpcServer.
class ProxyService final : public volume::PeerService {
 public:
  explicit ProxyService(Environment& environment) : environment_(environment) {}

  // Precedes AddHandlers. `frontend` has been started.
  void SetFrontend(Frontend& frontend) { frontend_ = &frontend; }

  void AddHandlers(RpcServer& server, volume::ServerViewSource get_view) override;
  void FillStatus(pb::ServerStatus& status) const override;
  void HandleSwitchover() override { frontend_->RefuseLogins(); }

 private:
  struct OpenLink {
    const pb::OpenProxyLink& request;
    std::string proxy_name;
    size_t loop_index;
    const SessionLink& sessions;
  };

  void ReportRole(const pb::ServerRoleRequest& request, pb::ServerRole& reply);
  [[nodiscard]] pb::ServerRole::Role GetRole() const;
  [[nodiscard]] std::pair<pb::ServerRole::Role, uint32_t> GetRoleAndEpoch() const;
  [[noreturn]] void MonitorRoleForever();
  absl::Status ServeLink(const pb::OpenProxyLink& request, Channel& channel);
  [[nodiscard]] size_t ChooseLoopIndex(const pb::OpenProxyLink& request) const;
  SessionLink::Options MakeLinkOptions(const pb::OpenProxyLink& request, const Channel& channel, size_t loop_index);
  void CollectMetrics(MetricSink& sink);

  Environment& environment_;
  Frontend* frontend_ = nullptr;
  volume::ServerViewSource get_view_;
  EventLoop* loop_ = nullptr;
  std::list<OpenLink> links_;
  // By session loop.
  std::vector<SessionLink::Counters> counters_;
  // When each proxy last asked for the role.
  std::map<uint64_t, TimePoint> request_times_;
  bool is_monitoring_role_ = false;
  ConditionVariable role_changed_;
};

}  // namespace hexad::server
