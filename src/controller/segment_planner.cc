#include "controller/segment_planner.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "controller/learner_space.h"
#include "runtime/probe.h"

namespace hexad::controller {
namespace {

// With a low `stall_timeout`, a learner still needs the time to connect to its peers.
constexpr Duration kMinFillStallTimeout = 10s;

ptrdiff_t CountUndrainedNodes(const ClusterState& state, const std::string& site) {
  return std::ranges::count_if(state.GetNodes(), [&site](const auto& entry) {
    const pb::NodeRecord& record = entry.second.record;
    return record.site() == site && !record.is_draining() && !record.is_removed() && !record.is_log_node();
  });
}

}  // namespace

SegmentPlanner::SegmentPlanner(const PlanningContext& context, Segment& segment)
    : context_(context), options_(context.options.repair), segment_(segment), health_(context.state, segment) {
  for (const Member& member : health_.GetMembers()) {
    if (member.health != CopyHealth::kLost) {
      occupied_.push_back(member.node);
    }
  }
}

std::optional<pb::Membership> SegmentPlanner::PlanNextMembership() {
  if (std::ranges::any_of(occupied_, [](const Node* node) { return node->liveness == Liveness::kUnknown; })) {
    return std::nullopt;
  }
  segment_.log_only_base = health_.FindLogOnlyBase();
  if (segment_.IsJoint()) {
    return AdvanceJoint(segment_, health_, options_, context_.now, context_.awaited);
  }
  // No change can finish without a read quorum. So a controller that is cut off from the nodes changes nothing.
  if (!segment_.rule.IsReadQuorum(health_.GetLiveMembers())) {
    return std::nullopt;
  }

  if (CountMembers(health_.GetAllMembers()) > kCopiesPerSegment || segment_.learners != 0) {
    caught_up_ = SelectCaughtUp(segment_, health_, options_, context_.now);
    caught_up_with_fault_ = SelectWithDeliveryFault(caught_up_);
    caught_up_ &= ~caught_up_with_fault_;
  }
  // With no verified copy there is no writer yet, as after a power loss, and the joins would only delay its recovery.
  if ((context_.may_start_extra_voter_change && health_.GetReadyMembers() != 0) || segment_.IsChanging()) {
    extra_voter_policy_ = ChooseExtraVoterPolicy();
  }
  for (const std::string& site : context_.state.GetVolumeSites()) {
    if (context_.state.GetSites().at(site).is_up) {
      PlanLogOnlyCopies(site, PlanFullCopies(site));
    } else {
      // Its full copies stay, and catch up when it returns.
      edit_.dropped_learners |= health_.SelectSite(site) & segment_.learners;
      edit_.removed_voters |= health_.SelectSite(site) & segment_.voters & ~segment_.rule.GetFullCopies();
    }
  }
  PlanRebalancing();

  if (const MemberSet lagging = segment_.learners & ~edit_.dropped_learners & ~caught_up_; lagging != 0) {
    const MemberSet outdated = health_.GetLiveMembers() & ~health_.GetCurrentMembers();
    AwaitCatchUp(segment_, health_, lagging | outdated, segment_.progress.catch_up_lsn.value_or(Lsn()),
                 context_.awaited);
    // Log-only learners are ready within moments of each other, so one joint membership can admit them all.
    const MemberSet log_only = ~segment_.rule.GetFullCopies();
    if ((lagging & log_only) != 0 && context_.now - segment_.membership_since < context_.options.node_timeout) {
      edit_.promoted_learners &= ~log_only;
    }
  }
  return BuildFeasibleMembership();
}

int SegmentPlanner::CountFreeNodes(const std::string& site) const {
  return context_.placement.CountFreeNodes(site, occupied_);
}

MemberSet SegmentPlanner::SelectOnImpairedNodes(MemberSet members) const {
  return health_.SelectMembers(members, [](const Member& member) { return member.node->IsImpaired(); });
}

MemberSet SegmentPlanner::SelectOnExhaustedNodes(MemberSet members) const {
  return health_.SelectMembers(members, [](const Member& member) {
    return member.node->IsServing() && member.node->status.space_level() == pb::SPACE_EXHAUSTED;
  });
}

MemberSet SegmentPlanner::SelectWithDeliveryFault(MemberSet members) const {
  return health_.SelectMembers(members, [](const Member& member) { return member.node->HasDeliveryFault(); });
}

MemberSet SegmentPlanner::SelectStalledLearners(MemberSet learners) const {
  return health_.SelectMembers(learners, [&](const Member& member) {
    const Node& node = *member.node;
    const auto entry = node.fill_stall_durations.find(member.copy->id());
    return member.health == CopyHealth::kFilling && entry != node.fill_stall_durations.end() &&
           node.status.transfers().empty() && entry->second >= std::max(options_.stall_timeout, kMinFillStallTimeout);
  });
}

bool SegmentPlanner::IsRetiring(const Member& member) const { return controller::IsRetiring(segment_, member); }

bool SegmentPlanner::IsFailureSpreading(const Node& failed_node) const {
  const Site& site = context_.state.GetSites().at(failed_node.record.site());
  return context_.now - site.last_failure_time < context_.options.node_timeout &&
         context_.now - failed_node.liveness_since < options_.replacement_delay;
}

MemberSet SegmentPlanner::SelectExpiredFullCopies(MemberSet site_members) const {
  const MemberSet acknowledging = health_.SelectAcknowledging();
  const MemberSet live_voters = health_.GetLiveMembers() & segment_.voters & segment_.rule.GetFullCopies();
  const int usable_count = CountMembers(live_voters & ~SelectWithDeliveryFault(live_voters));
  const bool has_spare_copy = usable_count > kWriteQuorumSize && segment_.rule.IsWriteQuorum(acknowledging);
  // Both missing copies are in this site, which may be failing as a whole, and writes continue without them.
  const bool may_be_site_outage =
      CountLiveCopies() == kWriteQuorumSize && (site_members & health_.GetLiveMembers()) == 0;
  // Extra voters give the site its two votes without the silent copy.
  const bool is_covered = CountMembers(site_members & segment_.voters & acknowledging) >= kMaxVotesPerSite;
  // With the log segment, commits continue while a silent copy delays only VDL.
  const Duration min_silent_timeout =
      context_.state.UsesLogSegment() ? std::min(options_.outage_stall_timeout, options_.stall_timeout) : 0s;
  const auto select_expired = [&](MemberSet members, bool tolerates_stall) {
    return health_.SelectMembers(members & site_members & segment_.rule.GetFullCopies(), [&](const Member& member) {
      if (may_be_site_outage && member.health == CopyHealth::kUnreachable && IsFailureSpreading(*member.node)) {
        return false;
      }
      return context_.IsExpired(member, tolerates_stall ? options_.stall_timeout : min_silent_timeout,
                                has_spare_copy ? options_.replacement_delay : 0s);
    });
  };
  return select_expired(segment_.voters, has_spare_copy || is_covered) |
         select_expired(segment_.learners, has_spare_copy);
}

// Among equals it selects the members that joined last.
MemberSet SegmentPlanner::SelectWorst(MemberSet members, int count) const {
  if (count <= 0) return 0;
  const MemberSet urgent = SelectUrgentMoves(members & segment_.voters & segment_.rule.GetFullCopies());
  // A change that keeps one of these may be unable to finish.
  const MemberSet exhausted = SelectOnExhaustedNodes(urgent);
  const auto get_rank = [&](size_t index) {
    const Member& member = health_.GetMembers()[index];
    return std::tuple(member.health > CopyHealth::kUnreachable, !member.node->HasDeliveryFault(),
                      (exhausted & GetMemberBit(index)) == 0, (urgent & GetMemberBit(index)) == 0, !IsRetiring(member),
                      !member.node->IsImpaired(), member.health);
  };
  MemberSet selected = 0;
  for (; count > 0 && selected != members; --count) {
    std::optional<size_t> worst;
    for (size_t index = 0; index < health_.GetMembers().size(); ++index) {
      if ((members & ~selected & GetMemberBit(index)) != 0 && (!worst || get_rank(index) <= get_rank(*worst))) {
        worst = index;
      }
    }
    selected |= GetMemberBit(*worst);
  }
  return selected;
}

bool SegmentPlanner::IsSiteUnusable(const std::string& site) const {
  const MemberSet voters = health_.SelectSite(site) & segment_.voters & segment_.rule.GetFullCopies();
  const MemberSet missing = health_.SelectMembers(voters, [&](const Member& member) {
    return member.health <= CopyHealth::kUnreachable &&
           context_.now - member.node->liveness_since >= options_.site_outage_delay;
  });
  if (missing == 0 || (missing | SelectOnExhaustedNodes(voters)) != voters) return false;
  return !context_.placement.HasNodeWithSpace(site) ||
         context_.placement.LacksSpace(site, Placement::Purpose::kRepair, occupied_,
                                       EstimateCopyBytes(segment_, health_));
}

SegmentPlanner::ExtraVoterPolicy SegmentPlanner::ChooseExtraVoterPolicy() {
  ExtraVoterPolicy policy = ExtraVoterPolicy::kRemove;
  for (const std::string& name : context_.state.GetVolumeSites()) {
    const Site& site = context_.state.GetSites().at(name);
    const Duration elapsed = context_.now - site.liveness_since;
    if (site.is_up ? IsSiteUnusable(name) : elapsed >= options_.site_outage_delay) {
      return ExtraVoterPolicy::kAdd;
    }
    if (!site.is_up || elapsed < options_.site_return_delay ||
        CountMembers(caught_up_ & segment_.voters & segment_.rule.GetFullCopies() & health_.SelectSite(name)) <
            kCopiesPerSite) {
      policy = ExtraVoterPolicy::kKeep;
    }
  }
  return policy;
}

int SegmentPlanner::GetExtraVoterCount(bool is_log_only, int current_count) const {
  // With the log segment, a stalled data node stops no commit.
  if (is_log_only && context_.state.UsesLogSegment()) return 0;
  if (extra_voter_policy_ == ExtraVoterPolicy::kAdd && is_log_only == options_.extra_voters_are_log_only) {
    return static_cast<int>(options_.extra_voters_per_site);
  }
  return extra_voter_policy_ == ExtraVoterPolicy::kRemove ? 0 : std::max(current_count, 0);
}

int SegmentPlanner::PlanFullCopies(const std::string& site) {
  const MemberSet site_members = health_.SelectSite(site);
  const MemberSet copies = site_members & segment_.rule.GetFullCopies();
  const MemberSet voters = copies & segment_.voters;
  const MemberSet expired = SelectExpiredFullCopies(site_members);
  const MemberSet retiring = health_.SelectMembers(copies, [&](const Member& member) { return IsRetiring(member); });
  const MemberSet down = health_.SelectMembers(copies, [](const Member& member) {
    return member.health <= CopyHealth::kUnreachable || member.node->failures.IsCrashLoop() ||
           member.node->HasDeliveryFault();
  });
  const int staying_count = CountMembers(voters & ~expired & ~retiring);
  const int desired_count = kCopiesPerSite + GetExtraVoterCount(false, staying_count - kCopiesPerSite);

  // Creating a learner takes an expired voter, but keeping one takes only a voter that is still down. A learner whose
  // voter has returned is dropped, unless that voter is in a crash loop.
  MemberSet learners = copies & segment_.learners & ~expired;
  // A copy with a delivery fault is better than none, but no better than another such copy.
  const int vacancy_count =
      kCopiesPerSite - CountMembers(voters & (~down | SelectWithDeliveryFault(voters & health_.GetLiveMembers())));
  const MemberSet faulty = health_.SelectMembers(copies & segment_.learners, [](const Member& member) {
    return member.health > CopyHealth::kUnreachable && member.node->HasDeliveryFault();
  });
  if (CountMembers(learners & ~faulty) < vacancy_count) {
    learners |= faulty;
    caught_up_ |= faulty & caught_up_with_fault_;
  }
  // A learner on a draining node stays while writes need it. Once it is a voter, the drain moves it again.
  if ((learners & retiring) != 0 && !IsRepairUrgent(segment_, health_)) learners &= ~retiring;
  learners &= ~SelectLearnersWithoutSpace(learners);
  const int useful_count = desired_count - CountMembers(voters & ~down & ~retiring);
  learners &= ~SelectWorst(learners, CountMembers(learners) - useful_count);
  const MemberSet fallback_copies = (retiring | expired) & ~caught_up_;
  learners &= ~PlanFallbackReplacement(site, learners & fallback_copies);
  edit_.dropped_learners |= copies & segment_.learners & ~learners;

  const int missing_count = desired_count - staying_count - CountMembers(learners);
  const int repair_count = desired_count - CountMembers(voters & ~expired) - CountMembers(learners);
  const int unplaced_repair_count =
      repair_count > 0 ? AddLearners(site, GetRepairPurpose(), repair_count, vacancy_count - CountMembers(learners))
                       : 0;
  const int unplaced_move_count =
      AddLearners(site, GetMovePurpose(voters & retiring), missing_count - std::max(repair_count, 0));
  const int unplaced_count = unplaced_repair_count + unplaced_move_count;
  // The node of a failed voter is a better target than that of a fallback learner.
  if (unplaced_repair_count > 0 || (learners & fallback_copies) != 0) DiscardFailedVoters(voters);
  // `unplaced_move_count` may include these moves although they have a learner, which stays only while they continue.
  const MemberSet urgent = learners != 0 ? SelectUrgentMoves(voters & retiring & ~expired) : 0;
  if (unplaced_move_count > 0) RetainVotersWithoutSpace(site, voters & retiring & ~urgent);

  const MemberSet promoted = learners & caught_up_;
  edit_.promoted_learners |= promoted;
  // No set of voters names a node twice, or the failure of that one node would cost its site both votes.
  const MemberSet superseded = voters & health_.SelectMembersOnSameNodes(promoted);
  const MemberSet others = voters & ~superseded;
  const int excess_count = CountMembers(others | promoted) - desired_count;
  const MemberSet moved =
      urgent != 0 && ShouldMovePrecedeRepair(urgent, promoted) ? SelectWorst(others & urgent, excess_count) : 0;
  edit_.removed_voters |= superseded | moved | SelectWorst(others & ~moved, excess_count - CountMembers(moved));
  if (unplaced_count > 0 && CountFreeNodes(site) == 0) {
    DiscardFailedVoters(voters);
    // A drain has taken the destination of a move, and no other can appear until a node is added.
    if ((voters & retiring) != 0 && CountUndrainedNodes(context_.state, site) <= kCopiesPerSite) {
      edit_.retained_voters |= health_.SelectMembers(
          voters & retiring & ~urgent, [](const Member& member) { return !member.node->record.is_draining(); });
    }
  }
  if (const MemberSet impaired = SelectOnImpairedNodes(learners & ~promoted); impaired != 0) {
    if (!RelocateCopy(site, impaired, /*allows_backoff=*/CountMembers(learners) <= vacancy_count))
      DiscardFailedVoters(voters);
  } else if (unplaced_count == 0) {
    // Learners beyond the missing copies belong to voters that are down, and have not expired.
    const MemberSet with_learner = missing_count < 0 ? down : 0;
    RelocateCopy(site, SelectOnImpairedNodes(voters & ~expired & ~retiring & ~with_learner & ~edit_.removed_voters));
  } else if (unplaced_repair_count > 0 && !HasIncomingFullCopy(site) && !IsRepairUrgent(segment_, health_)) {
    // An urgent move needs less space than the repair that is waiting.
    if (CountFreeNodes(site) > 0) RelocateCopy(site, SelectUrgentMoves(voters & ~expired & ~retiring));
  }
  // Rebalancing is excluded: it would choose the stalled node again, and move copies for as long as the stall lasts.
  const MemberSet leaving_voters = health_.SelectMembers(
      voters, [](const Member& member) { return member.node->record.is_draining() || member.node->IsImpaired(); });
  if (((voters & down) | leaving_voters) != 0) {
    RelocateCopy(site, SelectStalledLearners(learners & ~promoted & ~SelectOnImpairedNodes(learners)));
  }
  return unplaced_count;
}

MemberSet SegmentPlanner::PlanFallbackReplacement(const std::string& site, MemberSet learners) {
  if (learners == 0) return 0;
  const MemberSet learner = SelectWorst(learners, 1);
  const auto has_preferred_node = [&](Placement::NodeList occupied) {
    return context_.placement.HasPreferredNode(*health_.GetMembers()[std::countr_zero(learner)].node,
                                               GetRepairPurpose(), occupied, EstimateCopyBytes(segment_, health_));
  };
  if (has_preferred_node(occupied_)) return learner;
  for (MemberSet log_only = health_.SelectSite(site) & ~segment_.rule.GetFullCopies(); log_only != 0;
       log_only &= log_only - 1) {
    const size_t index = std::countr_zero(log_only);
    std::vector<const Node*> other_nodes(occupied_.begin(), occupied_.end());
    std::erase(other_nodes, health_.GetMembers()[index].node);
    MembershipEdit removal;
    removal.removed_voters = segment_.voters & GetMemberBit(index);
    if (has_preferred_node(other_nodes) &&
        (!removal.ChangesVoters() || CanFinishJoint(context_.state, ApplyEdit(segment_, removal)))) {
      evicted_ |= GetMemberBit(index);
      break;
    }
  }
  return 0;
}

bool SegmentPlanner::RelocateCopy(const std::string& site, MemberSet copies, bool allows_backoff) {
  if (copies == 0 || health_.GetMembers().size() + edit_.new_learners.size() >= kMaxMemberCount) {
    return false;
  }
  const MemberSet log_only = health_.SelectSite(site) & ~segment_.rule.GetFullCopies();
  const auto select_log_only_on = [&](const Node* node) {
    return health_.SelectMembers(log_only, [&](const Member& member) { return member.node == node; });
  };
  const uint64_t copy_bytes = EstimateCopyBytes(segment_, health_);
  for (; copies != 0; copies &= copies - 1) {
    const size_t index = std::countr_zero(copies);
    const Node& source = *health_.GetMembers()[index].node;
    const bool is_voter = (segment_.voters & GetMemberBit(index)) != 0;
    const Placement::Purpose purpose = is_voter ? GetMovePurpose(GetMemberBit(index)) : GetRepairPurpose();
    if (std::optional<pb::Copy> copy =
            context_.placement.PlaceForRelocation(source, purpose, occupied_, copy_bytes, allows_backoff)) {
      RecordProbe(is_voter ? "controller.relocate_voter" : "controller.relocate_learner");
      (is_voter ? edit_.retiring_voters : edit_.dropped_learners) |= GetMemberBit(index);
      AddLearner(*std::move(copy));
      return true;
    }
    if (log_only == 0) continue;
    std::vector<const Node*> other_nodes(occupied_.begin(), occupied_.end());
    std::erase_if(other_nodes, select_log_only_on);
    // The copy is placed in a later step. This one reserves the node, so that it loses only as many log-only copies as
    // it can take full ones.
    if (const auto copy =
            context_.placement.PlaceForRelocation(source, purpose, other_nodes, copy_bytes, allows_backoff)) {
      RecordProbe("controller.evict_log_only");
      evicted_ |= select_log_only_on(&context_.state.GetNodes().at(copy->node()));
      return true;
    }
  }
  return false;
}

void SegmentPlanner::DiscardFailedVoters(MemberSet voters) {
  edit_.discarded_voters |= voters & SelectDiscardableVoters(segment_, health_);
}

Placement::Purpose SegmentPlanner::GetRepairPurpose() const {
  return IsRepairUrgent(segment_, health_) ? Placement::Purpose::kUrgentRepair : Placement::Purpose::kRepair;
}

Placement::Purpose SegmentPlanner::GetMovePurpose(MemberSet voters) const {
  if (health_.SelectMembers(voters, [](const Member& member) { return member.node->IsLowOnSpace(); }) == 0 ||
      !IsGrowthBlocked(segment_, health_)) {
    return Placement::Purpose::kMove;
  }
  return SelectOnExhaustedNodes(voters) != 0 && IsRepairUrgent(segment_, health_) ? Placement::Purpose::kUrgentRepair
                                                                                  : Placement::Purpose::kUrgentMove;
}

MemberSet SegmentPlanner::SelectUrgentMoves(MemberSet voters) const {
  const MemberSet low_voters = health_.SelectMembers(voters & health_.GetLiveMembers(),
                                                     [](const Member& member) { return member.node->IsLowOnSpace(); });
  return low_voters != 0 && IsGrowthBlocked(segment_, health_) ? low_voters : 0;
}

bool SegmentPlanner::ShouldMovePrecedeRepair(MemberSet moving_voters, MemberSet learners) const {
  const MemberSet with_repair_space = health_.SelectMembers(learners, [&](const Member& member) {
    const std::optional<int64_t> space_bytes = member.node->GetLearnerSpaceBytes();
    return !space_bytes || std::cmp_greater(*space_bytes, member.node->GetLearnerMarginBytes(context_.now));
  });
  const MemberSet live_voters = segment_.voters & segment_.rule.GetFullCopies() & health_.GetLiveMembers();
  const MemberSet low_voters = SelectUrgentMoves(live_voters);
  const bool ends_refusal =
      CountMembers(low_voters) == 2 && segment_.rule.IsWriteQuorum((live_voters & ~low_voters) | moving_voters);
  return with_repair_space == 0 && !IsRepairUrgent(segment_, health_) && ends_refusal;
}

MemberSet SegmentPlanner::SelectLearnersWithoutSpace(MemberSet learners) const {
  if (learners == 0 || IsRepairUrgent(segment_, health_)) return 0;
  const bool has_urgent_move = HasUrgentMove(segment_, health_);
  return health_.SelectMembers(learners, [&](const Member& member) {
    return member.health == CopyHealth::kFilling && !has_urgent_move ? member.node->LacksLearnerSpace()
                                                                     : member.node->IsLowOnSpace();
  });
}

void SegmentPlanner::RetainVotersWithoutSpace(const std::string& site, MemberSet retiring_voters) {
  if (!context_.placement.LacksSpace(site, Placement::Purpose::kMove, occupied_,
                                     EstimateCopyBytes(segment_, health_))) {
    return;
  }
  edit_.retained_voters |= health_.SelectMembers(retiring_voters, [&](const Member& member) {
    return !member.node->record.is_draining() &&
           std::ranges::count(segment_.membership.vacated_nodes(), member.copy->node()) == 0;
  });
}

bool SegmentPlanner::HasIncomingFullCopy(const std::string& site) const {
  const MemberSet learners = segment_.learners & segment_.rule.GetFullCopies() & ~edit_.dropped_learners;
  return (health_.SelectSite(site) & (learners | evicted_)) != 0 ||
         std::ranges::any_of(edit_.new_learners,
                             [&](const pb::Copy& copy) { return copy.site() == site && !copy.log_only(); });
}

void SegmentPlanner::PlanLogOnlyCopies(const std::string& site, int unplaced_full_count) {
  const MemberSet copies = health_.SelectSite(site) & ~segment_.rule.GetFullCopies();
  if (copies == 0 && GetExtraVoterCount(true, 0) == 0) {
    return;
  }
  MemberSet voters = health_.SelectMembers(copies & segment_.voters & ~evicted_, [&](const Member& member) {
    return !IsRetiring(member) && !context_.IsExpired(member, options_.stall_timeout, 0s) &&
           !member.node->failures.IsCrashLoop();
  });
  MemberSet learners = health_.SelectMembers(copies & segment_.learners & ~evicted_, [&](const Member& member) {
    return !IsRetiring(member) && member.health > CopyHealth::kUnreachable && !member.node->HasDeliveryFault();
  });

  // Full copies have priority for nodes. The only spare node stays free: with three full copies left, a log-only
  // voter can be removed from it only if another one supplies the site's second vote meanwhile.
  const int spare_node_count = CountMembers(voters | learners) + CountFreeNodes(site) - unplaced_full_count;
  // While the site's next full copy already has a node, an existing voter stays, to cover the copy that is replaced.
  const int usable_count = spare_node_count >= 2       ? spare_node_count
                           : HasIncomingFullCopy(site) ? std::clamp(spare_node_count, 0, CountMembers(voters))
                                                       : 0;
  const int desired_count = std::min(usable_count, GetExtraVoterCount(true, CountMembers(voters)));

  learners &= ~SelectWorst(learners, CountMembers(voters | learners) - desired_count);
  voters &= ~SelectWorst(voters, CountMembers(voters) - desired_count);
  edit_.dropped_learners |= copies & segment_.learners & ~learners;
  edit_.removed_voters |= copies & segment_.voters & ~voters;
  // A learner on the node of a lost full voter waits until that one has been replaced.
  edit_.promoted_learners |=
      learners & caught_up_ & ~health_.SelectMembersOnSameNodes(segment_.voters & ~edit_.removed_voters);
  AddLearners(site, Placement::Purpose::kLogOnly, desired_count - CountMembers(voters | learners));
}

void SegmentPlanner::PlanRebalancing() {
  const MemberSet members = health_.GetAllMembers();
  if (!edit_.IsEmpty() || segment_.IsChanging() || health_.GetReadyMembers() != members ||
      CountMembers(members) != kCopiesPerSegment) {
    return;
  }
  const uint64_t copy_bytes = EstimateCopyBytes(segment_, health_);
  auto excluded_nodes = occupied_;
  for (const std::string& name : segment_.membership.vacated_nodes()) {
    const auto entry = context_.state.GetNodes().find(name);
    if (entry != context_.state.GetNodes().end()) excluded_nodes.push_back(&entry->second);
  }
  for (size_t index = 0; index < health_.GetMembers().size(); ++index) {
    if (std::optional<pb::Copy> copy =
            context_.placement.PlaceForBalance(*health_.GetMembers()[index].node, excluded_nodes, copy_bytes)) {
      RecordProbe("controller.rebalance");
      edit_.retiring_voters = GetMemberBit(index);
      AddLearner(*std::move(copy));
      return;
    }
  }
}

int SegmentPlanner::AddLearners(const std::string& site, Placement::Purpose purpose, int count, int backoff_count) {
  for (; count > 0 && health_.GetMembers().size() + edit_.new_learners.size() < kMaxMemberCount; --count) {
    std::optional<pb::Copy> copy = context_.placement.PlaceCopy(
        site, purpose, occupied_, EstimateCopyBytes(segment_, health_), /*allows_backoff=*/backoff_count > 0);
    --backoff_count;
    if (!copy) {
      break;
    }
    AddLearner(*std::move(copy));
  }
  return std::max(count, 0);
}

void SegmentPlanner::AddLearner(pb::Copy copy) {
  occupied_.push_back(&context_.state.GetNodes().at(copy.node()));
  edit_.new_learners.push_back(std::move(copy));
}

// A joint membership that cannot finish would only delay commits and other changes.
std::optional<pb::Membership> SegmentPlanner::BuildFeasibleJoint() const {
  if (!edit_.ChangesVoters()) return std::nullopt;
  pb::Membership joint = ApplyEdit(segment_, edit_);
  return CanFinishJoint(context_.state, joint) ? std::optional(std::move(joint)) : std::nullopt;
}

std::optional<pb::Membership> SegmentPlanner::BuildFeasibleMembership() {
  if (edit_.ChangesVoters()) {
    if (std::optional<pb::Membership> joint = BuildFeasibleJoint()) return joint;
    // Commits may need the log-only voters until the rest of the change has finished.
    const MemberSet removable = edit_.removed_voters & ~segment_.rule.GetFullCopies();
    edit_.removed_voters &= ~(removable & health_.GetLiveMembers());
    if (std::optional<pb::Membership> joint = BuildFeasibleJoint()) return joint;
    // With three full copies left, only the removal of a single log-only voter may be feasible. Its node should be able
    // to take a full copy. Among such voters, the one with the lowest SCL goes first.
    edit_.promoted_learners = 0;
    std::vector<size_t> indexes(health_.GetMembers().size());
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::sort(indexes, {}, [&](size_t index) {
      const Member& member = health_.GetMembers()[index];
      return std::tuple((evicted_ & GetMemberBit(index)) == 0, member.node->IsLowOnSpace(),
                        member.status == nullptr ? 0 : member.status->scl(), index);
    });
    for (const size_t index : indexes) {
      edit_.removed_voters = removable & GetMemberBit(index);
      if (std::optional<pb::Membership> joint = BuildFeasibleJoint()) return joint;
    }
    edit_.removed_voters = 0;
  }
  return edit_.IsEmpty() ? std::nullopt : std::optional(ApplyEdit(segment_, edit_));
}

}  // namespace hexad::controller
