#include "volume/reader/read_targets.h"

#include <algorithm>
#include <bit>
#include <tuple>

#include "absl/container/inlined_vector.h"

namespace hexad::volume {
namespace {

constexpr Duration kEntryLifetime = 500ms;

}  // namespace

ReadTarget GetReadTarget(const Route& route, size_t member) {
  const Node* const node = route.nodes[member];
  return {node, route.rule.GetMembers()[member].id(), static_cast<uint32_t>(node->index),
          static_cast<uint32_t>(member)};
}

void SegmentTargets::AssignMembers(const Route& route, MemberSet members, std::string_view own_site, TimePoint now) {
  expiry_time = now + kEntryLifetime;
  absl::InlinedVector<std::tuple<bool, std::string_view, size_t>, 6> order;
  for (; members != 0; members &= members - 1) {
    const auto member = static_cast<size_t>(std::countr_zero(members));
    order.emplace_back(route.nodes[member]->site != own_site, route.nodes[member]->site, member);
  }
  std::ranges::sort(order);
  targets = {};
  size_t index = 0;
  for (const auto& [is_remote, site, member] : order) {
    if (index % 2 == 1 && targets[index - 1].node->site != site) ++index;
    if (index == targets.size()) break;
    if (index % 2 == 0 && index > 0 && targets[index - 2].node->site == site) continue;
    targets[index++] = GetReadTarget(route, member);
  }
}

const ReadTarget* SegmentTargets::ChooseTarget(PageIndex page, MemberSet asked_members,
                                               std::span<const NodeState> states) const {
  for (size_t rank = 0; rank < targets.size(); ++rank) {
    const ReadTarget& target = targets[rank ^ page % 2];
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
