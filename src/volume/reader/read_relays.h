#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "rpc/rpc_client.h"
#include "volume/topology.h"
#include "volume/writer/relay_group.h"

namespace hexad::volume {

// Carries calls to storage nodes through one relay for each relay group, so that a batch of reads costs the server one
// message for each group and not one for each node. These connections are separate from those of the append streams,
// which replies must not delay. For one fiber, and never destroyed.
class ReadRelays {
 public:
  ReadRelays(Network& network, const Topology& topology, Duration silence_timeout);
  ~ReadRelays();

  // As RpcClient::StartCall, once SendCalls has run. `request` must live until `callback` runs. A call fails with
  // Unavailable while the node's group has no relay.
  void QueueCall(const Node& node, const google::protobuf::MessageLite& request, TimePoint deadline,
                 RpcClient::Callback callback);
  void SendCalls();

 private:
  class RelayedNode;
  struct Call {
    RpcClient* client;
    const google::protobuf::MessageLite* request;
    TimePoint deadline;
    RpcClient::Callback callback;
  };

  Network& network_;
  const Topology& topology_;
  const std::vector<EventLoop*> loops_;
  const Duration silence_timeout_;
  // By Node::relay_group_index.
  std::deque<RelayGroup> groups_;
  // By Node::index, with gaps.
  std::vector<std::unique_ptr<RelayedNode>> nodes_;
  // For each of `loops_`.
  std::vector<std::vector<Call>> queued_calls_;
};

}  // namespace hexad::volume
