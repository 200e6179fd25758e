#include "volume/topology.h"

#include <algorithm>

#include "metadata/log_nodes.h"
#include "metadata/lost_copies.h"
#include "protocol/log_segment.h"
#include "rpc/relay_format.h"
#include "runtime/spin_lock.h"

namespace hexad::volume {

std::shared_ptr<RpcClient> Node::GetClient() const {
  const std::unique_lock lock = LockWithSpinning(mutex_);
  return client_;
}

void Node::SetAddress(Network& network, const std::string& address) {
  const std::scoped_lock lock(mutex_);
  if (client_ == nullptr || client_->GetAddress() != address) {
    client_ = std::make_shared<RpcClient>(network, call_loop_, address);
  }
}

void Node::SetRecord(const pb::NodeRecord& record) {
  const std::scoped_lock lock(mutex_);
  record_ = record;
}

bool Node::IsCopyLost(const pb::Copy& copy) const {
  const std::scoped_lock lock(mutex_);
  return record_ && metadata::IsCopyLost(copy, *record_);
}

bool Node::IsDeclaredLost() const {
  const std::scoped_lock lock(mutex_);
  return record_ && record_->is_declared_lost();
}

bool Node::IsDraining() const {
  const std::scoped_lock lock(mutex_);
  return record_ && record_->is_draining();
}

bool Node::IsLogNode() const {
  const std::scoped_lock lock(mutex_);
  return record_ && record_->is_log_node();
}

Node& Topology::GetOrAddNode(const std::string& name, const std::string& site) {
  if (const auto entry = nodes_by_name_.find(name); entry != nodes_by_name_.end()) return entry->second;
  const auto least_loaded_index =
      static_cast<size_t>(std::ranges::min_element(loop_node_counts_) - loop_node_counts_.begin());
  const auto [group_index, loop_index] = relay_groups_
                                             .try_emplace({site, GetRelayGroup(name, relay_groups_per_site_)},
                                                          GroupIndexes{relay_groups_.size(), least_loaded_index})
                                             .first->second;
  ++loop_node_counts_[loop_index];
  Node& node = nodes_by_name_
                   .try_emplace(name, nodes_.size(), name, site, group_index, loop_index, *network_loops_[loop_index],
                                *call_loops_[nodes_.size() % call_loops_.size()])
                   .first->second;
  // A membership may name a node whose record was removed. Connections to the empty address fail.
  node.SetAddress(network_, "");
  nodes_.push_back(&node);
  return node;
}

RoutePointer Topology::CreateRoute(const pb::Membership& membership) {
  Route route{membership.segment(), membership.epoch(), QuorumRule(membership), {}};
  for (const pb::Copy& copy : route.rule.GetMembers()) route.nodes.push_back(&GetOrAddNode(copy.node(), copy.site()));
  return std::make_shared<const Route>(std::move(route));
}

std::vector<RoutePointer> Topology::ApplyView(const metadata::VolumeView& view) {
  const std::scoped_lock lock(mutex_);
  for (const pb::NodeRecord& record : view.nodes) {
    Node& node = GetOrAddNode(record.name(), record.site());
    node.SetAddress(network_, record.address());
    node.SetRecord(record);
  }
  std::vector<RoutePointer> changed_routes;
  for (const pb::Membership& membership : view.memberships) {
    const SegmentId segment = membership.segment();
    HEXAD_CHECK(segment <= routes_.size(), "segment {} follows only {} segments", segment, routes_.size());
    if (segment < routes_.size() && routes_[segment]->membership_epoch >= membership.epoch()) continue;
    if (segment == routes_.size()) routes_.emplace_back();
    routes_[segment] = changed_routes.emplace_back(CreateRoute(membership));
  }
  if (view.log_membership && view.log_membership->epoch() > log_membership_.epoch()) {
    log_membership_ = *view.log_membership;
    log_route_ = log_membership_.voters().empty() ? nullptr : changed_routes.emplace_back(CreateRoute(log_membership_));
  }
  segment_count_ = static_cast<uint32_t>(routes_.size());
  return changed_routes;
}

std::vector<Node*> Topology::ListNodes() const {
  const std::scoped_lock lock(mutex_);
  return nodes_;
}

size_t Topology::GetNodeCount() const {
  const std::unique_lock lock = LockWithSpinning(mutex_);
  return nodes_.size();
}

std::vector<RoutePointer> Topology::ListRoutes() const {
  const std::scoped_lock lock(mutex_);
  return routes_;
}

RoutePointer Topology::FindRoute(SegmentId segment) const {
  const std::unique_lock lock = LockWithSpinning(mutex_);
  if (segment == kLogSegment) return log_route_;
  return segment < routes_.size() ? routes_[segment] : nullptr;
}

RoutePointer Topology::GetLogRoute() const {
  const std::scoped_lock lock(mutex_);
  return log_route_;
}

const Node* Topology::FindPreferredRelay(size_t group_index, RelayUse use) const {
  const std::vector<Node*> nodes = ListNodes();
  const auto member = std::ranges::find(nodes, group_index, &Node::relay_group_index);
  if (member == nodes.end()) return nullptr;
  std::map<size_t, std::vector<RelayCandidate>> candidates_by_group;
  for (const Node* node : nodes) {
    if (node->site != (*member)->site || node->IsLogNode() || node->IsDeclaredLost()) continue;
    candidates_by_group[node->relay_group_index].push_back({node->index, node->GetClient()->GetAddress()});
  }
  const auto own_group = candidates_by_group.find(group_index);
  if (own_group == candidates_by_group.end()) return nullptr;
  std::vector<std::vector<RelayCandidate>> groups;
  groups.reserve(candidates_by_group.size());
  for (auto& [index, candidates] : candidates_by_group) groups.push_back(std::move(candidates));
  return nodes[AssignRelays(groups)[std::distance(candidates_by_group.begin(), own_group)][use]];
}

bool Topology::ShouldUseLogSegment() const {
  const std::scoped_lock lock(mutex_);
  return metadata::ShouldUseLogSegment(
      log_membership_, [this](const std::string& name) { return nodes_by_name_.at(name).IsDraining(); });
}

}  // namespace hexad::volume
