#include "volume/reader/read_targets.h"

#include <bit>

namespace hexad::volume {
namespace {

// Lifetimes differ by segment, so that no batch renews all entries.
constexpr Duration kMinEntryLifetime = 500ms;
constexpr Duration kLifetimeStep = 4ms;
constexpr SegmentId kLifetimeCount = 128;
// A read keeps to the page's usual copy in a site unless its delay exceeds the other's by this share. A machine that is
// paused a tenth of the time has about that much more, and would delay every transaction that reads from it then.
constexpr int kAffinityMarginDivisor = 8;

}  // namespace

ReadTarget GetReadTarget(const Route& route, size_t member) {
  const Node* const node = route.nodes[member];
  return {node, route.rule.GetMembers()[member].id(), static_cast<uint32_t>(node->index),
          static_cast<uint32_t>(member)};
}

void SegmentTargets::AssignMembers(const Route& route, MemberSet members, SiteSelector& sites, TimePoint now) {
  expiry_time = now + kMinEntryLifetime + route.segment % kLifetimeCount * kLifetimeStep;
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
  // Nothing for a copy that cannot be asked.
  const auto get_delay = [&](const ReadTarget& target) -> std::optional<Duration> {
    if (target.node == nullptr || (asked_members & GetMemberBit(target.member)) != 0) return std::nullopt;
    const NodeState state = target.node_index < states.size() ? states[target.node_index] : NodeState();
    return state.is_avoided ? std::nullopt : std::optional(state.expected_delay);
  };
  for (const size_t site_index : site_order) {
    const ReadTarget& usual_target = targets[2 * site_index + page % 2];
    const ReadTarget& other_target = targets[2 * site_index + 1 - page % 2];
    const std::optional<Duration> usual_delay = get_delay(usual_target);
    const std::optional<Duration> other_delay = get_delay(other_target);
    if (usual_delay && other_delay && *other_delay > Duration::zero() &&
        *usual_delay > *other_delay + *other_delay / kAffinityMarginDivisor) {
      return &other_target;
    }
    if (usual_delay || other_delay) return usual_delay ? &usual_target : &other_target;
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
