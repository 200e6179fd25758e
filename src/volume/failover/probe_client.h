#pragma once

#include <atomic>
#include <memory>

#include "protocol/storage.pb.h"
#include "rpc/rpc_client.h"
#include "volume/topology.h"

namespace hexad::volume {

// Sends leadership probes to one node. Frequent probes get a connection of their own, so that one loop carries those
// of all nodes, and stays awake. The others use the node's connection for page reads, which is already open at a
// promotion, so no probe waits for a TLS handshake. The caller serializes the calls.
class ProbeClient {
 public:
  ProbeClient(Network& network, EventLoop& loop, const Node& node) : network_(network), loop_(loop), node_(node) {}

  // As RpcClient::StartCall.
  void StartProbe(const pb::LeadershipProbe& request, TimePoint now, TimePoint deadline, RpcClient::Callback callback);

 private:
  void StartOwnCall(const pb::LeadershipProbe& request, TimePoint deadline, RpcClient::Callback callback);

  Network& network_;
  EventLoop& loop_;
  const Node& node_;
  std::unique_ptr<RpcClient> own_client_;
  // Until then, `own_client_` counts as connected. Each of its replies extends that, and a failure ends it.
  std::shared_ptr<std::atomic<TimePoint>> connected_until_ = std::make_shared<std::atomic<TimePoint>>(TimePoint::min());
  // The probes on the shared connection, in the period that ends at `period_end_`.
  size_t shared_probe_count_ = 0;
  TimePoint period_end_ = TimePoint::min();
};

}  // namespace hexad::volume
