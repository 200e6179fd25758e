#include "volume/writer/availability.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <bit>

#include "volume/writer/durability_tracker.h"

namespace hexad::volume {
namespace {

constexpr size_t kMaxListedNodeCount = 10;

// The members of every site in which a log-only voter answers.
MemberSet SelectCoveredMembers(const QuorumRule& rule, MemberSet answering) {
  const std::span<const pb::Copy> members = rule.GetMembers();
  MemberSet covered = 0;
  for (MemberSet rest = answering & rule.GetVoters() & ~rule.GetFullCopies(); rest != 0; rest &= rest - 1) {
    const std::string& site = members[std::countr_zero(rest)].site();
    covered |= rule.SelectMembers([&](size_t index) { return members[index].site() == site; });
  }
  return covered;
}

}  // namespace

std::string Availability::DescribeRefusal() const {
  if (blocked_segments.empty()) {
    return is_stalled ? "writes are refused: storage nodes answer, but no pending commit has completed for over four "
                        "times silence_timeout"
                      : "";
  }
  const std::span listed_nodes(unreachable_nodes.data(), std::min(unreachable_nodes.size(), kMaxListedNodeCount));
  return fmt::format(
      "writes are refused: {} segments (first: {}) have fewer than four reachable copies; "
      "unreachable copies are on {}{}",
      blocked_segments.size(), blocked_segments.front(), fmt::join(listed_nodes, ", "),
      listed_nodes.size() < unreachable_nodes.size() ? " and more nodes" : "");
}

Availability EvaluateAvailability(std::span<const RoutePointer> routes, std::span<const MemberSet> unusable_members,
                                  std::span<const NodeHealth> health, TimePoint extended_silence_start) {
  Availability availability;
  std::vector<const Node*> unreachable_nodes(health.size());
  for (const RoutePointer& route : routes) {
    const QuorumRule& rule = route->rule;
    MemberSet answering = 0;
    MemberSet stalled = 0;
    for (size_t index = 0; index < route->nodes.size(); ++index) {
      const MemberSet member = GetMemberBit(index);
      const pb::Copy& copy = rule.GetMembers()[index];
      const Node* node = route->nodes[index];
      const NodeHealth& node_health = health[node->index];
      const bool exists = (node_health.incarnation == 0 || node_health.incarnation == copy.incarnation()) &&
                          (unusable_members[route->segment] & member) == 0;
      if (exists && node_health.silent_since == kNoDeadline) {
        answering |= member;
      } else if ((rule.GetVoters() & member) != 0) {
        unreachable_nodes[node->index] = node;
        if (exists && node_health.silent_since > extended_silence_start) stalled |= member;
      }
    }
    if (stalled != 0) stalled &= SelectCoveredMembers(rule, answering);
    if (!IsCommitQuorum(rule, answering) || !rule.IsWriteQuorum((answering | stalled) & rule.GetFullCopies())) {
      availability.blocked_segments.push_back(route->segment);
      availability.is_isolated |= !rule.IsReadQuorum(answering);
    }
  }
  for (const Node* node : unreachable_nodes) {
    if (node != nullptr) availability.unreachable_nodes.push_back(node->name);
  }
  std::ranges::sort(availability.unreachable_nodes);
  return availability;
}

}  // namespace hexad::volume
