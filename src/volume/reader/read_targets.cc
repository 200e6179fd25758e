#include "volume/reader/read_targets.h"

#include <bit>

namespace hexad::volume {
namespace {

constexpr Duration kEntryLifetime = 500ms;

}  // namespace

ReadTarget GetReadTarget(const Route& route, size_t member) {
  const Node* const node = route.nodes[member];
  return {node, route.rule.GetMembers()[member].id(), static_cast<uint32_t>(node->index),
          static_cast<uint32_t>(member)};
}

void SegmentTargets::AssignMembers(const Route& route, MemberSet members, SiteSelector& sites, TimePoint now) {
  expiry_time = now + kEntryLifetime;
  targets = {};
  for (; members != 0; members &= members - 1) {
    const auto member = static_cast<size_t>(std::countr_zero(members));
    const std::optional<size_t> site_index = sites.RegisterNode(*route.nodes[member]);
    if (!site_index) continue;
    ReadTarget& target = targets[2 * *site_index + (targets[2 * *site_index].node == nullptr ? 0 : 1)];
    if (target.node == nullptr) target = GetReadTarget(route, member);
  }
}

const ReadTarget* SegmentTargets::ChooseTarget(PageIndex page, MemberSet asked_members, const SiteOrder& site_order,
                                               std::span<const NodeState> states) const {
  for (size_t rank = 0; rank < targets.size(); ++rank) {
    const ReadTarget& target = targets[size_t{2} * site_order[rank / 2] + (rank ^ page) % 2];
    if (target.node != nullptr && (asked_members & GetMemberBit(target.member)) == 0 &&
        (target.node_index >= states.size() || !states[target.node_index].is_avoided)) {
      return &target;
    }
  }
  return nullptr;
}

const ReadTarget* SegmentTargets::TakeProbeTarget(MemberSet asked_members, std::span<NodeState> states) const {
  for (const ReadTarget& target : targets) {
    if (target.node != nullptr && (asked_members & GetMemberBit(target.member)) == 0 &&
        target.node_index < states.size() && std::exchange(states[target.node_index].needs_probe, false)) {
      return &target;
    }
  }
  return nullptr;
}

}  // namespace hexad::volume
