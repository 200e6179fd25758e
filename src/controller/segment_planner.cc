#include "controller/segment_planner.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "runtime/probe.h"

namespace hexad::controller {
namespace {

using pb::Replacement;
using Purpose = Placement::Purpose;

// Once a voter's return has cancelled this many replacements, the next one runs to its end.
constexpr uint32_t kMaxCancellationCount = 2;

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
    caught_up_with_fault_ = caught_up_ & with_fault_;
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
  std::optional<pb::Membership> membership = BuildFeasibleMembership();
  if (membership) membership->mutable_replacements()->Assign(replacements_.begin(), replacements_.end());
  return membership;
}

int SegmentPlanner::CountFreeNodes(const std::string& site) const {
  return context_.placement.CountFreeNodes(site, occupied_);
}

bool SegmentPlanner::IsFailureSpreading(const Node& failed_node) const {
  const Site& site = context_.state.GetSites().at(failed_node.record.site());
  return context_.now - site.last_failure_time < context_.options.node_timeout &&
         context_.now - failed_node.liveness_since < options_.replacement_delay;
}

MemberSet SegmentPlanner::SelectExpiredFullCopies(MemberSet site_members) const {
  const MemberSet acknowledging = health_.SelectAcknowledging();
  const int usable_count = CountMembers(health_.GetLiveMembers() & full_voters_ & ~with_fault_);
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
  const MemberSet urgent = members & urgent_moves_;
  // A change that keeps one of these may be unable to finish.
  const MemberSet exhausted = urgent & health_.SelectOnExhaustedNodes();
  const auto get_rank = [&](size_t index) {
    const Member& member = health_.GetMembers()[index];
    return std::tuple(member.health > CopyHealth::kUnreachable, !member.node->HasDeliveryFault(),
                      (exhausted & GetMemberBit(index)) == 0, (urgent & GetMemberBit(index)) == 0,
                      !IsRetiring(segment_, member), !member.node->IsImpaired(), member.health);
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
  const MemberSet voters = health_.SelectSite(site) & full_voters_;
  const MemberSet missing = health_.SelectMembers(voters & health_.SelectMissing(), [&](const Member& member) {
    return context_.now - member.node->liveness_since >= options_.site_outage_delay;
  });
  if (missing == 0 || (voters & ~missing & ~health_.SelectOnExhaustedNodes()) != 0) return false;
  return !context_.placement.HasNodeWithSpace(site) ||
         context_.placement.LacksSpace(site, Purpose::kRepair, occupied_, EstimateCopyBytes(segment_, health_));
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
        CountMembers(caught_up_ & full_voters_ & health_.SelectSite(name)) < kCopiesPerSite) {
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

Replacement::Priority SegmentPlanner::ClassifyVoter(MemberSet voter, const Replacement& record) const {
  const Member& member = GetMember(voter);
  const bool has_failed = (expired_ & voter) != 0;
  const bool blocks_growth = (voter & urgent_moves_) != 0;
  const bool is_retiring = (voter & retiring_) != 0;
  if ((has_failed || (blocks_growth && (voter & health_.SelectOnExhaustedNodes()) != 0)) &&
      IsRepairUrgent(segment_, health_)) {
    return Replacement::RESTORE_QUORUM;
  }
  if (has_failed) return Replacement::REPLACE_FAILED;
  if (blocks_growth) return Replacement::RESTORE_GROWTH;
  const bool is_vacated = std::ranges::count(segment_.membership.vacated_nodes(), member.copy->node()) > 0;
  if (member.node->record.is_draining() || (is_retiring && is_vacated)) return Replacement::DRAIN;
  if (member.node->IsImpaired() || (is_retiring && record.priority() > Replacement::REBALANCE)) {
    return Replacement::EVACUATE;
  }
  if (is_retiring) return Replacement::REBALANCE;
  return (voter & SelectDownMembers()) != 0 ? Replacement::SUSPECT : Replacement::NONE;
}

std::vector<SegmentPlanner::Operation> SegmentPlanner::ListOperations(MemberSet voters, MemberSet learners) const {
  std::vector<Operation> operations;
  for (MemberSet rest = voters; rest != 0; rest &= ~operations.back().source) {
    Operation& operation = operations.emplace_back(Operation{.source = SelectWorst(rest, 1)});
    const Member& voter = GetMember(operation.source);
    const auto& records = segment_.membership.replacements();
    const auto record = std::ranges::find(records, voter.copy->id(), &Replacement::copy_id);
    if (record != records.end()) operation.record = *record;
    operation.record.set_copy_id(voter.copy->id());
    operation.priority = ClassifyVoter(operation.source, operation.record);
    operation.is_vacancy = voter.health <= CopyHealth::kUnreachable || voter.node->failures.IsCrashLoop();
  }
  const MemberSet moves = voters & urgent_moves_ & retiring_ & ~expired_;
  // A learner that has caught up replaces a voter that is down, even briefly, before one that still counts.
  MemberSet first = 0;
  if (const MemberSet ready = learners & caught_up_; ready != 0) {
    first = ShouldMovePrecedeRepair(moves, ready) ? moves : voters & SelectDownMembers();
  }
  std::ranges::stable_sort(operations, std::greater(), [first](const Operation& operation) {
    return std::pair((operation.source & first) != 0, operation.priority);
  });
  return operations;
}

int SegmentPlanner::PlanFullCopies(const std::string& site) {
  const MemberSet copies = health_.SelectSite(site) & segment_.rule.GetFullCopies();
  const MemberSet voters = copies & segment_.voters;
  expired_ |= SelectExpiredFullCopies(health_.SelectSite(site));
  const MemberSet learners = copies & segment_.learners & ~SelectUnusableLearners(copies & segment_.learners);
  const int staying_count = CountMembers(voters & ~expired_ & ~retiring_);
  int surplus_count = CountMembers(voters) - kCopiesPerSite - GetExtraVoterCount(false, staying_count - kCopiesPerSite);
  std::vector<Operation> operations = ListOperations(voters, learners);
  operations.resize(operations.size() + std::max(-surplus_count, 0), {.priority = Replacement::REPLACE_FAILED});

  MemberSet unassigned = learners;
  int unplaced_count = 0;
  // The first `surplus_count` voters leave without a replacement.
  for (Operation& operation : std::span(operations).subspan(std::max(surplus_count, 0))) {
    const size_t new_learner_count = edit_.new_learners.size();
    const MemberSet target = operation.priority == Replacement::NONE ? 0 : ChooseTarget(operation, unassigned);
    unassigned &= ~target;
    if (target != 0) {
      AdvanceOperation(site, operation, target);
    } else if (operation.priority > Replacement::SUSPECT && !StartOperation(site, operation, unplaced_count == 0)) {
      ++unplaced_count;
      if ((operation.source & ~expired_) == 0 || CountFreeNodes(site) == 0) DiscardFailedVoters(site);
      // An urgent move may have lent its learner to a repair, which keeps it only while the move continues.
      if (operation.source != 0 && (learners == 0 || (operation.source & urgent_moves_) == 0) &&
          ShouldAbandonMove(site, GetMember(operation.source))) {
        edit_.retained_voters |= operation.source;
      }
    }
    if (operation.source == 0) continue;
    Replacement& record = operation.record;
    if (operation.priority == Replacement::NONE && record.priority() != Replacement::NONE) {
      record.set_cancellation_count(record.cancellation_count() + 1);
    }
    const bool is_running = target != 0 || edit_.new_learners.size() > new_learner_count ||
                            (operation.source & retiring_ & ~edit_.retained_voters) != 0;
    record.set_priority(is_running ? operation.priority : Replacement::NONE);
    if (is_running || record.cancellation_count() > 0 || !record.stalled_nodes().empty())
      replacements_.push_back(record);
  }
  edit_.dropped_learners |= copies & segment_.learners & (unassigned | ~learners);

  // No set of voters names a node twice, or the failure of that one node would cost its site both votes.
  const MemberSet promoted = copies & edit_.promoted_learners;
  MemberSet removed = voters & health_.SelectMembersOnSameNodes(promoted);
  surplus_count += CountMembers(promoted);
  for (const Operation& operation : operations) {
    if (CountMembers(removed) < surplus_count) removed |= operation.source;
  }
  edit_.removed_voters |= removed;
  return unplaced_count;
}

MemberSet SegmentPlanner::ChooseTarget(const Operation& operation, MemberSet learners) const {
  MemberSet usable = learners & (~expired_ | (operation.is_vacancy ? with_fault_ & ~health_.SelectMissing() : 0));
  if ((usable & caught_up_) != 0) usable &= caught_up_;
  return usable & ~SelectWorst(usable, CountMembers(usable) - 1);
}

Placement::Constraints SegmentPlanner::GetConstraints(const Operation& operation) const {
  const auto& stalled_nodes = operation.record.stalled_nodes();
  return {EstimateCopyBytes(segment_, health_), operation.is_vacancy, {stalled_nodes.begin(), stalled_nodes.end()}};
}

bool SegmentPlanner::StartOperation(const std::string& site, Operation& operation, bool may_evict) {
  const Purpose purpose = operation.priority >= Replacement::REPLACE_FAILED   ? GetRepairPurpose()
                          : operation.priority == Replacement::RESTORE_GROWTH ? Purpose::kUrgentMove
                                                                              : Purpose::kMove;
  const bool is_retiring = (operation.source & retiring_) != 0;
  // A voter on an impaired node is still useful, so it retires only once a better node is found.
  if ((operation.source & ~expired_) != 0 && !is_retiring) {
    if (RelocateCopy(*GetMember(operation.source).node, purpose, GetConstraints(operation), may_evict)) {
      RecordProbe("controller.relocate_voter");
      edit_.retiring_voters |= operation.source;
    }
    return true;
  }
  if (!CanAddLearner()) return false;
  std::optional<pb::Copy> copy = context_.placement.PlaceCopy(site, purpose, occupied_, GetConstraints(operation));
  if (!copy) return false;
  AddLearner(*std::move(copy));
  if (!is_retiring && operation.record.cancellation_count() >= kMaxCancellationCount) {
    RecordProbe("controller.replacement_made_final");
    edit_.retiring_voters |= operation.source;
  }
  return true;
}

void SegmentPlanner::AdvanceOperation(const std::string& site, Operation& operation, MemberSet target) {
  if (operation.is_vacancy) caught_up_ |= target & caught_up_with_fault_;
  if ((target & caught_up_) != 0) {
    edit_.promoted_learners |= target;
    return;
  }
  const Member& learner = GetMember(target);
  const bool has_defect = learner.node->IsImpaired() || learner.node->record.is_draining() || (target & expired_) != 0;
  const bool is_stalled = HasMissedDeadline(operation, learner);
  if (!has_defect && !is_stalled) return MoveQueuedLearner(operation, target);
  Placement::Constraints constraints = GetConstraints(operation);
  if (is_stalled) constraints.stalled_nodes.push_back(learner.copy->node());
  // The node of a failed voter may be a better one.
  if (!RelocateCopy(*learner.node, GetRepairPurpose(), constraints, /*may_evict=*/true))
    return DiscardFailedVoters(site);
  RecordProbe("controller.relocate_learner");
  edit_.dropped_learners |= target;
  if (is_stalled) AddStalledNode(learner.copy->node(), operation.record);
}

void SegmentPlanner::MoveQueuedLearner(const Operation& operation, MemberSet target) {
  const Member& learner = GetMember(target);
  const TimePoint start_time = segment_.learner_start_times.at(learner.copy->id());
  // Other operations are limited by `max_moves_per_node`. A shorter wait costs less than a new membership.
  if (operation.priority < Replacement::REPLACE_FAILED || learner.health != CopyHealth::kFilling ||
      context_.now - start_time < context_.options.node_timeout || !CanAddLearner()) {
    return;
  }
  const pb::NodeStatus& status = learner.node->status;
  const bool is_running =
      std::ranges::count(status.transfers(), segment_.membership.segment(), &pb::NodeStatus::Transfer::segment) > 0;
  const ptrdiff_t filling_count = std::ranges::count(status.copies(), pb::COPY_FILLING, &pb::CopyStatus::state);
  // A move discards what the learner has fetched, so those that wait go first, and none after a quarter.
  if (status.transfers().empty() || (is_running && filling_count > status.transfers_size())) return;
  const Placement::Constraints constraints = GetConstraints(operation);
  if (EstimateRemainingBytes(segment_, learner, constraints.copy_bytes) <= constraints.copy_bytes / 4 * 3) return;
  if (auto copy = context_.placement.PlaceInShorterQueue(*learner.node, start_time, occupied_, constraints)) {
    RecordProbe("controller.move_queued_learner");
    AddLearner(*std::move(copy));
    edit_.dropped_learners |= target;
  }
}

bool SegmentPlanner::HasMissedDeadline(const Operation& operation, const Member& learner) const {
  // The next rebalancing would choose the stalled node again, and move copies for as long as the stall lasts.
  if (operation.source == 0 || operation.priority <= Replacement::REBALANCE) return false;
  return context_.HasMissedDeadline(segment_, learner, operation.record);
}

bool SegmentPlanner::RelocateCopy(const Node& source, Purpose purpose, const Placement::Constraints& constraints,
                                  bool may_evict) {
  if (!CanAddLearner()) return false;
  if (std::optional<pb::Copy> copy = context_.placement.PlaceForRelocation(source, purpose, occupied_, constraints)) {
    AddLearner(*std::move(copy));
    return true;
  }
  const MemberSet log_only = health_.SelectSite(source.record.site()) & ~segment_.rule.GetFullCopies();
  if (log_only == 0 || !may_evict || (log_only & evicted_) != 0) return false;
  const auto select_log_only_on = [&](const Node* node) {
    return health_.SelectMembers(log_only, [&](const Member& member) { return member.node == node; });
  };
  std::vector<const Node*> other_nodes(occupied_.begin(), occupied_.end());
  std::erase_if(other_nodes, select_log_only_on);
  // The copy is placed in a later step. This one reserves the node, so that it loses only as many log-only copies as
  // it can take full ones.
  if (const auto copy = context_.placement.PlaceForRelocation(source, purpose, other_nodes, constraints)) {
    RecordProbe("controller.evict_log_only");
    evicted_ |= select_log_only_on(&context_.state.GetNodes().at(copy->node()));
  }
  return false;
}

void SegmentPlanner::DiscardFailedVoters(const std::string& site) {
  edit_.discarded_voters |=
      health_.SelectSite(site) & segment_.rule.GetFullCopies() & SelectDiscardableVoters(segment_, health_);
}

Purpose SegmentPlanner::GetRepairPurpose() const {
  return IsRepairUrgent(segment_, health_) ? Purpose::kUrgentRepair : Purpose::kRepair;
}

bool SegmentPlanner::ShouldMovePrecedeRepair(MemberSet moving_voters, MemberSet learners) const {
  const MemberSet with_repair_space = health_.SelectMembers(learners, [&](const Member& member) {
    const std::optional<int64_t> space_bytes = member.node->GetLearnerSpaceBytes();
    return !space_bytes || std::cmp_greater(*space_bytes, member.node->GetLearnerMarginBytes(context_.now));
  });
  const MemberSet with_space = full_voters_ & health_.GetLiveMembers() & ~urgent_moves_;
  const bool ends_refusal = CountMembers(urgent_moves_) == 2 && segment_.rule.IsWriteQuorum(with_space | moving_voters);
  return with_repair_space == 0 && !IsRepairUrgent(segment_, health_) && ends_refusal;
}

MemberSet SegmentPlanner::SelectUnusableLearners(MemberSet learners) const {
  // While writes need it, a learner stays even on a draining node. Once it is a voter, the drain moves it again.
  if (learners == 0 || IsRepairUrgent(segment_, health_)) return 0;
  const bool has_urgent_move = HasUrgentMove(segment_, health_);
  return health_.SelectMembers(learners, [&](const Member& member) {
    const bool needs_margin = member.health == CopyHealth::kFilling && !has_urgent_move;
    return member.node->record.is_draining() ||
           (needs_margin ? member.node->LacksLearnerSpace() : member.node->IsLowOnSpace());
  });
}

bool SegmentPlanner::ShouldAbandonMove(const std::string& site, const Member& voter) const {
  if (!IsRetiring(segment_, voter) || voter.node->record.is_draining()) return false;
  // A drain has taken the destination, and no other can appear until a node is added.
  if (CountFreeNodes(site) == 0 && CountUndrainedNodes(context_.state, site) <= kCopiesPerSite) return true;
  return std::ranges::count(segment_.membership.vacated_nodes(), voter.copy->node()) == 0 &&
         context_.placement.LacksSpace(site, Purpose::kMove, occupied_, EstimateCopyBytes(segment_, health_));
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
  MemberSet voters =
      health_.SelectMembers(copies & segment_.voters & ~evicted_ & ~retiring_, [&](const Member& member) {
        return !context_.IsExpired(member, options_.stall_timeout, 0s) && !member.node->failures.IsCrashLoop();
      });
  MemberSet learners = copies & segment_.learners & ~evicted_ & ~retiring_ & ~SelectDownMembers();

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
  for (int count = CountMembers(voters | learners); count < desired_count && CanAddLearner(); ++count) {
    std::optional<pb::Copy> copy = context_.placement.PlaceCopy(site, Purpose::kLogOnly, occupied_);
    if (copy) AddLearner(*std::move(copy));
  }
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
