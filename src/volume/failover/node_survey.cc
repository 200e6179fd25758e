#include "volume/failover/node_survey.h"

#include <fmt/ranges.h>

#include <bit>

#include "protocol/log_segment.h"

namespace hexad::volume {

absl::Status MakeReadQuorumError(const Route& route, const ReadReplies& replies) {
  const MemberSet awaited = route.rule.GetAwaitedVoters(replies);
  std::vector<std::string_view> names;
  for (size_t index = 0; index < route.nodes.size(); ++index) {
    if ((awaited & GetMemberBit(index)) != 0) names.emplace_back(route.nodes[index]->name);
  }
  const auto count_voters = [&](MemberSet members) { return std::popcount(members & route.rule.GetVoters()); };
  return MakeError(absl::StatusCode::kUnavailable,
                   "segment {} has no read quorum: {} copies are verified, {} unverified and {} lost{}{}{}",
                   route.segment, count_voters(replies.verified), count_voters(replies.unverified),
                   count_voters(replies.lost),
                   route.rule.IsBlockedByDamage(replies) ? "; a damaged last WAL group may have held a commit" : "",
                   names.empty() ? "" : "; waiting for ", fmt::join(names, ", "));
}

absl::StatusOr<std::vector<RoutePointer>> ListRecoveryRoutes(std::vector<RoutePointer> routes, RoutePointer log_route,
                                                             const pb::VolumeEpoch& volume_epoch) {
  if (!UsesLogSegment(volume_epoch)) return routes;
  // Any set of replies would be a read quorum of no voters.
  if (log_route == nullptr || log_route->rule.GetVoters() == 0) {
    return absl::UnavailableError("the volume uses the log segment, but etcd lists no voter of it");
  }
  routes.push_back(std::move(log_route));
  return routes;
}

void RequestGossip(const Topology& topology, std::span<const RoutePointer> routes, std::span<const Lsn> segment_lsns,
                   NodeSurvey<pb::NodeStatus>& survey, size_t padding_bytes) {
  const std::vector<Node*> nodes = topology.ListNodes();
  std::vector<pb::NodeStatusRequest> requests(nodes.size());
  for (size_t index = 0; index < routes.size(); ++index) {
    for (const Node* node : routes[index]->nodes) {
      pb::NodeStatusRequest::CatchUpTarget& target = *requests[node->index].add_catch_up_targets();
      target.set_segment(routes[index]->segment);
      target.set_lsn(segment_lsns[index].GetValue());
    }
  }
  for (const Node* node : nodes) {
    pb::NodeStatusRequest& request = requests[node->index];
    if (request.catch_up_targets().empty()) continue;
    request.mutable_padding()->resize(padding_bytes);
    survey.StartCall(*node, request);
  }
}

}  // namespace hexad::volume
