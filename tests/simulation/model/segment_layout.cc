#include "simulation/model/segment_layout.h"

#include <algorithm>
#include <map>

namespace hexad::simulation {
namespace {

// A copy's id is its index in the layout.
void AddCopies(const Layout& layout, Mask copies, google::protobuf::RepeatedPtrField<pb::Copy>& list) {
  for (int index = 0; index < std::ssize(layout.sites); ++index) {
    if ((copies & GetBit(index)) == 0) continue;
    pb::Copy& copy = *list.Add();
    copy.set_id(index);
    copy.set_site(std::string(1, layout.sites[index]));
    copy.set_log_only((layout.log_only_copies & GetBit(index)) != 0);
  }
}

}  // namespace

LayoutQuorums::LayoutQuorums(const Layout& layout) : layout_(layout) {
  for (const int step : {kOld, kJoint, kNew}) {
    pb::Membership membership;
    AddCopies(layout, GetReadVoters(step), *membership.mutable_voters());
    AddCopies(layout, step == kJoint ? layout.new_voters : 0, *membership.mutable_next_voters());
    rules_[step] = QuorumRule(membership);
  }
  for (Mask copies = 0; copies < GetBit(static_cast<int>(layout.sites.size())); ++copies) {
    for (const int step : {kOld, kJoint, kNew}) {
      const QuorumRule& rule = rules_[step];
      member_sets_[step].push_back(
          rule.SelectMembers([&](size_t index) { return (copies >> rule.GetMembers()[index].id() & 1) != 0; }));
    }
    std::map<char, int> site_counts;
    int vote_count = 0;
    for (int index = 0; index < std::ssize(layout.sites); ++index) {
      vote_count += (copies & GetBit(index)) != 0 && ++site_counts[layout.sites[index]] <= 2 ? 1 : 0;
    }
    vote_counts_.push_back(vote_count);
  }
}

bool LayoutQuorums::IsWriteQuorum(Mask copies, int membership) const {
  return rules_[membership].IsWriteQuorum(member_sets_[membership][copies]);
}

bool LayoutQuorums::IsNextWriteQuorum(Mask copies) const {
  return rules_[kJoint].IsNextWriteQuorum(member_sets_[kJoint][copies]);
}

bool LayoutQuorums::IsReadQuorum(Mask copies, int membership) const {
  return rules_[membership].IsReadQuorum(member_sets_[membership][copies]);
}

bool LayoutQuorums::IsTrustedReadQuorum(Mask repliers, Mask unverified, Mask lost, int membership) const {
  const std::vector<MemberSet>& member_sets = member_sets_[membership];
  return rules_[membership].IsTrustedReadQuorum({.verified = member_sets[repliers & ~unverified],
                                                 .unverified = member_sets[repliers & unverified],
                                                 .lost = member_sets[lost]});
}

bool LayoutQuorums::IsReadQuorumWithout(Mask repliers, Mask unverified, int excluded_count, int membership) const {
  if (CountVotes(GetReadVoters(membership) & ~repliers) >= 4) return false;
  for (Mask rest = repliers & unverified; excluded_count > 0 && rest != 0; rest &= rest - 1) {
    if (!IsReadQuorumWithout(repliers & ~GetLowestBit(rest), unverified, excluded_count - 1, membership)) return false;
  }
  return true;
}

}  // namespace hexad::simulation
