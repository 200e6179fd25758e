#pragma once

#include <deque>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "rpc/read_relay_client.h"
#include "volume/topology.h"
#include "volume/volume_options.h"

namespace hexad::volume {

// Carries reads to storage nodes through one relay for each read group, so that a batch costs the server one message
// for each group and not one for each node. The nodes of a host with several form a group, so that the relay's hop does
// not cross the network. The others are in their relay groups. For one fiber, and never destroyed. See
// journal/decisions/read_relays.md.
class ReadRelays {
 public:
  ReadRelays(Network& network, const Topology& topology, const VolumeOptions& options, Duration call_timeout)
      : network_(network), topology_(topology), options_(options), call_timeout_(call_timeout) {}

  // As RpcClient::StartCall, once SendCalls has run. A call fails with Unavailable while the node's group has no relay.
  void QueueCall(const Node& node, std::string request, RpcClient::Callback callback);
  // A node's reply may wait at its relay for `max_reply_delay`. Returns the number of messages.
  size_t SendCalls(Duration max_reply_delay);

  [[nodiscard]] bool IsSameGroup(const Node& first, const Node& second);

 private:
  struct Group {
    EventLoop& loop;
    ReadRelayClient client;
    std::vector<ReadRelayClient::Call> queued_calls = {};
  };
  struct Member {
    Group* group = nullptr;
    std::string address;
  };
  // The site, and either a host or a Node::relay_group_index.
  using GroupKey = std::tuple<std::string, std::string, size_t>;

  const Member& GetMember(const Node& node);
  // Follows the nodes' addresses.
  void AssignGroups();
  Group& GetOrAddGroup(const GroupKey& key);

  Network& network_;
  const Topology& topology_;
  const VolumeOptions& options_;
  const Duration call_timeout_;
  std::deque<Group> groups_;
  std::map<GroupKey, Group*> groups_by_key_;
  // By Node::index.
  std::vector<Member> members_;
  TimePoint assignment_time_;
};

}  // namespace hexad::volume
