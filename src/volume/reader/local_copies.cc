#include "volume/reader/local_copies.h"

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

void LocalCopies::AssignMembers(const Route& route, MemberSet members, TimePoint now) {
  expiry_time = now + kEntryLifetime;
  for (ReadTarget& target : targets) {
    target = members == 0 ? ReadTarget() : GetReadTarget(route, std::countr_zero(members));
    members &= members - 1;
  }
}

const ReadTarget* LocalCopies::ChooseTarget(PageIndex page, const std::vector<bool>& is_avoided) const {
  for (size_t rank = 0; rank < targets.size(); ++rank) {
    const ReadTarget& target = targets[(page + rank) % targets.size()];
    if (target.node != nullptr && (target.node_index >= is_avoided.size() || !is_avoided[target.node_index])) {
      return &target;
    }
  }
  return nullptr;
}

}  // namespace hexad::volume
