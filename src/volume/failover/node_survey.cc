#include "volume/failover/node_survey.h"

#include <fmt/ranges.h>

#include <bit>

namespace hexad::volume {

absl::Status MakeReadQuorumError(const Route& route, const ReadReplies& replies) {
  const MemberSet awaited = route.rule.GetAwaitedVoters(replies);
  std::vector<std::string_view> names;
  for (size_t index = 0; index < route.nodes.size(); ++index) {
    if ((awaited & GetMemberBit(index)) != 0) names.emplace_back(route.nodes[index]->name);
  }
  const auto count_voters = [&](MemberSet members) { return std::popcount(members & route.rule.GetVoters()); };
  return MakeError(absl::StatusCode::kUnavailable,
                   "segment {} has no read quorum: {} copies are verified, {} unverified and {} lost{}{}",
                   route.segment, count_voters(replies.verified), count_voters(replies.unverified),
                   count_voters(replies.lost), names.empty() ? "" : "; waiting for ", fmt::join(names, ", "));
}

}  // namespace hexad::volume
