#include "daemon/peer_monitor.h"

#include <algorithm>
#include <map>

#include "daemon/etcd/member_records.h"
#include "runtime/fiber.h"
#include "runtime/http.h"

namespace hexad {
namespace {

constexpr Duration kProbePeriod = 2s;
constexpr Duration kProbeTimeout = 3s;

struct Peer {
  std::string name;
  std::string address;
  bool is_etcd_member = false;
};

std::vector<Peer> ListPeers(const ClusterConfig& config, const MemberRecords& records) {
  std::vector<Peer> peers;
  for (const ProcessConfig* controller : config.ListProcesses(ProcessKind::kController)) {
    if (controller->name != config.own_name) peers.push_back({controller->name, controller->GetAddress()});
  }
  const ProcessList members = config.ListProcesses(ProcessKind::kEtcd);
  for (const metadata::EtcdEndpoint& endpoint : ListEtcdEndpoints(config, records)) {
    const auto member = std::ranges::find(members, endpoint.address, &ProcessConfig::GetAddress);
    peers.push_back(
        {member == members.end() ? "etcd at " + endpoint.address : (*member)->name, endpoint.address, true});
  }
  return peers;
}

// A controller may send no request to another, but the TLS handshake shows that it runs.
bool IsHealthy(Network& network, const Peer& peer, std::map<std::string, HttpClient>& etcd_clients) {
  const TimePoint deadline = GetTime() + kProbeTimeout;
  if (!peer.is_etcd_member) return network.Connect(peer.address, deadline).ok();
  // A linearizable read of the key "/" needs a majority.
  const absl::StatusOr<HttpResponse> response =
      etcd_clients.try_emplace(peer.address, network, peer.address)
          .first->second.SendRequest({"POST", "/v3/kv/range", "application/json", R"({"key":"Lw=="})"}, deadline);
  return response.ok() && response->status_code == 200;
}

}  // namespace

void MonitorPeers(Network& network, ClusterClient& client,
                  const std::function<void(std::vector<std::string>)>& report) {
  // By address. They keep their connections, as a handshake costs more than many reads.
  std::map<std::string, HttpClient> etcd_clients;
  for (MemberRecords records;; Sleep(kProbePeriod)) {
    records = LoadMemberRecords(client.GetEtcd(), GetTime() + kProbeTimeout).value_or(records);
    const std::vector<Peer> peers = ListPeers(client.GetConfig(), records);
    std::vector<std::string> unhealthy_names;
    RunConcurrently(peers.size(), peers.size(), [&](size_t index) {
      if (!IsHealthy(network, peers[index], etcd_clients)) unhealthy_names.push_back(peers[index].name);
    });
    std::ranges::sort(unhealthy_names);
    report(std::move(unhealthy_names));
  }
}

}  // namespace hexad
