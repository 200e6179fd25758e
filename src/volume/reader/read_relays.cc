#include "volume/reader/read_relays.h"

#include "runtime/probe.h"

namespace hexad::volume {

// The network as one node's client sees it: every connection leads to that node, through its group's relay.
class ReadRelays::RelayedNode final : public Network {
 public:
  RelayedNode(const Node& node, RelayGroup& group, EventLoop& loop)
      : node_(node), group_(group), client_(*this, loop, node.name) {
    loop.Post([this] { group_.AddNode(node_); });
  }

  RpcClient& GetClient() { return client_; }

  absl::StatusOr<std::unique_ptr<Listener>> Listen(const std::string& /*address*/, Security /*security*/) override {
    return absl::UnimplementedError("a relay does not accept connections for its client");
  }
  absl::StatusOr<std::unique_ptr<Stream>> Connect(const std::string& /*address*/, TimePoint /*deadline*/) override {
    return group_.Connect(node_);
  }

 private:
  const Node& node_;
  RelayGroup& group_;
  RpcClient client_;
};

ReadRelays::ReadRelays(Network& network, const Topology& topology, Duration silence_timeout)
    : network_(network),
      topology_(topology),
      loops_(topology.GetCallLoops()),
      silence_timeout_(silence_timeout),
      queued_calls_(loops_.size()) {}

ReadRelays::~ReadRelays() = default;

void ReadRelays::QueueCall(const Node& node, const google::protobuf::MessageLite& request, TimePoint deadline,
                           RpcClient::Callback callback) {
  RecordProbe("volume.relayed_read");
  const size_t loop_index = node.relay_group_index % loops_.size();
  while (groups_.size() <= node.relay_group_index) {
    groups_.emplace_back(network_, silence_timeout_,
                         std::bind_front(&Topology::FindPreferredRelay, &topology_, groups_.size(), kReadRelay));
  }
  if (nodes_.size() <= node.index) nodes_.resize(node.index + 1);
  std::unique_ptr<RelayedNode>& relayed_node = nodes_[node.index];
  if (relayed_node == nullptr) {
    relayed_node = std::make_unique<RelayedNode>(node, groups_[node.relay_group_index], *loops_[loop_index]);
  }
  queued_calls_[loop_index].push_back({&relayed_node->GetClient(), &request, deadline, std::move(callback)});
}

// A relay's message has what its loop writes in one turn, so one task starts all of a loop's calls.
void ReadRelays::SendCalls() {
  for (size_t index = 0; index < loops_.size(); ++index) {
    if (queued_calls_[index].empty()) continue;
    loops_[index]->Post([calls = std::exchange(queued_calls_[index], {})]() mutable {
      for (Call& call : calls) call.client->StartCall(*call.request, call.deadline, std::move(call.callback));
    });
  }
}

}  // namespace hexad::volume
