#include "volume/reader/read_relays.h"

#include <algorithm>

#include "runtime/probe.h"

namespace hexad::volume {
namespace {

constexpr Duration kAssignmentPeriod = 1s;
// A silent relay is replaced within this fraction of VolumeOptions::silence_timeout.
constexpr int kRelayTimeoutDivisor = 3;
// A site has at most this many times as many hosts with a group of their own as it has relay groups.
constexpr size_t kMaxGroupCountFactor = 3;
// One thread forwards a group's reads, so a host with more nodes is divided, unless the relay groups are no smaller.
constexpr size_t kMaxHostGroupSize = 24;

std::string GetHost(const std::string& address) { return address.substr(0, address.rfind(':')); }

}  // namespace

void ReadRelays::QueueCall(const Node& node, std::string request, RpcClient::Callback callback) {
  RecordProbe("volume.relayed_read");
  const Member& member = GetMember(node);
  member.group->queued_calls.push_back({member.address, std::move(request), std::move(callback)});
}

size_t ReadRelays::SendCalls(Duration max_reply_delay) {
  size_t message_count = 0;
  for (Group& group : groups_) {
    if (group.queued_calls.empty()) continue;
    ++message_count;
    const size_t call_count = group.queued_calls.size();
    group.loop.Post([&group, max_reply_delay, calls = std::exchange(group.queued_calls, {})]() mutable {
      group.client.SendBatch(std::move(calls), max_reply_delay);
    });
    group.queued_calls.reserve(call_count);
  }
  if (message_count > 0 && GetTime() >= assignment_time_ + kAssignmentPeriod) AssignGroups();
  return message_count;
}

bool ReadRelays::IsSameGroup(const Node& first, const Node& second) {
  const Group* const group = GetMember(first).group;
  return group == GetMember(second).group;
}

const ReadRelays::Member& ReadRelays::GetMember(const Node& node) {
  if (node.index >= members_.size()) AssignGroups();
  return members_[node.index];
}

void ReadRelays::AssignGroups() {
  assignment_time_ = GetTime();
  const std::vector<Node*> nodes = topology_.ListNodes();
  bool has_changed = members_.size() != nodes.size();
  members_.resize(nodes.size());
  for (const Node* node : nodes) {
    const std::shared_ptr<RpcClient> client = node->GetClient();
    if (members_[node->index].address == client->GetAddress()) continue;
    members_[node->index].address = client->GetAddress();
    has_changed = true;
  }
  if (!has_changed) return;

  std::map<std::string, size_t> site_node_counts;
  std::map<GroupKey, size_t> host_node_counts;
  const auto get_host_key = [&](const Node& node) {
    return GroupKey(node.site, GetHost(members_[node.index].address), 0);
  };
  for (const Node* node : nodes) {
    if (node->IsLogNode()) continue;
    ++site_node_counts[node->site];
    ++host_node_counts[get_host_key(*node)];
  }
  std::map<GroupKey, std::vector<const Node*>> nodes_by_group;
  for (const Node* node : nodes) {
    const GroupKey host_key = get_host_key(*node);
    const size_t count = host_node_counts[host_key];
    const size_t relay_group_size = site_node_counts[node->site] / options_.relay_groups_per_site;
    const bool is_host_group = !std::get<1>(host_key).empty() && count > 1 &&
                               kMaxGroupCountFactor * count >= relay_group_size &&
                               count <= std::max(kMaxHostGroupSize, relay_group_size);
    nodes_by_group[is_host_group ? host_key : GroupKey(node->site, "", node->relay_group_index)].push_back(node);
  }
  for (auto& [key, group_nodes] : nodes_by_group) {
    // A host's first nodes are the likeliest to relay appends.
    const Node* const preferred_relay =
        std::get<1>(key).empty() ? topology_.FindPreferredRelay(std::get<size_t>(key), kReadRelay) : group_nodes.back();
    std::ranges::stable_sort(group_nodes, {},
                             [&](const Node* node) { return std::pair(node->IsLogNode(), node != preferred_relay); });
    Group& group = GetOrAddGroup(key);
    std::vector<std::string> candidates;
    for (const Node* node : group_nodes) {
      members_[node->index].group = &group;
      if (candidates.empty() || !node->IsLogNode()) candidates.push_back(members_[node->index].address);
    }
    group.loop.Post([&group, candidates = std::move(candidates)] { group.client.SetCandidates(candidates); });
  }
}

ReadRelays::Group& ReadRelays::GetOrAddGroup(const GroupKey& key) {
  Group*& group = groups_by_key_[key];
  if (group == nullptr) {
    const std::vector<EventLoop*>& loops = topology_.GetCallLoops();
    group = &groups_.emplace_back(
        *loops[groups_.size() % loops.size()],
        ReadRelayClient(network_, options_.silence_timeout / kRelayTimeoutDivisor, call_timeout_));
  }
  return *group;
}

}  // namespace hexad::volume
