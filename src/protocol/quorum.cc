#include "protocol/quorum.h"

#include <algorithm>
#include <bit>

#include "runtime/check.h"
#include "runtime/injected_bug.h"

namespace hexad {

QuorumRule::QuorumRule(const pb::Membership& membership) {
  voters_ = AddMembers(membership.voters());
  next_voters_ = AddMembers(membership.next_voters());
  AddMembers(membership.learners());
  full_copies_ = SelectMembers([this](size_t index) { return !members_[index].log_only(); });
  for (const pb::Copy& member : members_) {
    const MemberSet site = SelectMembers([&](size_t index) { return members_[index].site() == member.site(); });
    if (std::ranges::find(sites_, site) == sites_.end()) sites_.push_back(site);
  }
}

MemberSet QuorumRule::AddMembers(const google::protobuf::RepeatedPtrField<pb::Copy>& copies) {
  MemberSet added = 0;
  for (const pb::Copy& copy : copies) {
    const size_t index = FindMember(copy.id()).value_or(members_.size());
    HEXAD_CHECK(index < kMaxMemberCount);
    if (index == members_.size()) members_.push_back(copy);
    added |= GetMemberBit(index);
  }
  return added;
}

std::optional<size_t> QuorumRule::FindMember(uint64_t copy_id) const {
  for (size_t index = 0; index < members_.size(); ++index) {
    if (members_[index].id() == copy_id) return index;
  }
  return std::nullopt;
}

MemberSet QuorumRule::SelectMembers(absl::FunctionRef<bool(size_t index)> predicate) const {
  MemberSet selected = 0;
  for (size_t index = 0; index < members_.size(); ++index) {
    if (predicate(index)) selected |= GetMemberBit(index);
  }
  return selected;
}

int QuorumRule::CountVotes(MemberSet voters) const {
  if (IsBugInjected("no_site_limit") && full_copies_ == 0) return std::popcount(voters);
  int vote_count = 0;
  for (const MemberSet site : sites_) vote_count += std::min(std::popcount(voters & site), kMaxVotesPerSite);
  return vote_count;
}

bool QuorumRule::IsTrustedReadQuorum(const ReadReplies& replies) const {
  const MemberSet verified = replies.verified & ~replies.unverified & ~replies.lost;
  const MemberSet missing = GetMissingVoters(replies);
  if (IsBugInjected("trust_unverified_log_copies") && full_copies_ == 0) return !HasFourVotes(missing);
  if (IsBugInjected("three_log_replies") && full_copies_ == 0 && std::popcount(verified & voters_) >= 3) return true;
  const int max_old_count = std::clamp(kMaxFaultCount - CountVotes(replies.lost & voters_), 0, kMaxSilentFaultCount);
  // Each old copy adds at most one vote to a write quorum that no reply shows, and only an unverified copy can be old.
  return std::min(CountVotes(missing) + max_old_count, CountVotes(voters_ & ~verified)) < kWriteQuorumSize &&
         !IsBlockedByDamage(replies);
}

bool QuorumRule::IsBlockedByDamage(const ReadReplies& replies) const {
  const MemberSet damaged = replies.damaged & voters_;
  if (damaged == 0) return false;
  // From this many on, lost copies lower the number of old ones that a trusted read quorum tolerates.
  const bool has_loss = (replies.declared_lost & voters_) != 0 ||
                        CountVotes(replies.lost & voters_) > kMaxFaultCount - kMaxSilentFaultCount;
  return has_loss && HasFourVotes(damaged | GetMissingVoters(replies));
}

MemberSet QuorumRule::GetAwaitedVoters(const ReadReplies& replies) const {
  return IsTrustedReadQuorum(replies) ? 0 : voters_ & ~(replies.verified | replies.unverified | replies.lost);
}

bool QuorumRule::IsWriteQuorum(MemberSet members) const {
  return HasFourVotes(members & voters_) && (next_voters_ == 0 || IsNextWriteQuorum(members));
}

Lsn QuorumRule::GetQuorumLsn(std::span<const Lsn> member_lsns) const {
  HEXAD_CHECK(member_lsns.size() == members_.size());
  Lsn quorum_lsn;
  for (const Lsn candidate : member_lsns) {
    if (candidate > quorum_lsn &&
        IsWriteQuorum(SelectMembers([&](size_t index) { return member_lsns[index] >= candidate; }))) {
      quorum_lsn = candidate;
    }
  }
  return quorum_lsn;
}

}  // namespace hexad
