#include "controller/log_segment_planner.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "metadata/log_nodes.h"
#include "runtime/probe.h"

namespace hexad::controller {
namespace {

using Member = SegmentHealth::Member;

// Like SegmentPlanner, it remembers only the nodes on which learners have stalled. A log copy fills in the time that
// VDL lags, so it needs none of that planner's rules for the space and rate of transfers.
class LogSegmentPlanner {
 public:
  LogSegmentPlanner(const PlanningContext& context, Segment& segment)
      : context_(context), segment_(segment), health_(context.state, segment) {}

  std::optional<pb::Membership> PlanNextMembership() {
    const auto& nodes = context_.state.GetNodes();
    const auto is_unknown = [](const auto& entry) {
      return entry.second.record.is_log_node() && entry.second.liveness == Liveness::kUnknown;
    };
    if (std::ranges::any_of(nodes, is_unknown)) return std::nullopt;
    if (context_.state.IsLogSegmentNeeded()) return segment_.voters == 0 ? std::nullopt : PlanChange();
    const auto is_draining = [&](const std::string& name) { return nodes.at(name).record.is_draining(); };
    if (segment_.voters == 0 || metadata::ShouldUseLogSegment(segment_.membership, is_draining)) return PlanVoters();
    RecordProbe("controller.log_segment_removed");
    return CreateEmptySuccessor();
  }

 private:
  [[nodiscard]] pb::Membership CreateEmptySuccessor() const {
    pb::Membership membership;
    membership.set_segment(kLogSegment);
    membership.set_epoch(segment_.membership.epoch() + 1);
    return membership;
  }

  // The nodes of `site` that can take a copy, beside those of `members` that are not lost. The best come first.
  [[nodiscard]] std::vector<const Node*> ListFreeNodes(const std::string& site, MemberSet members) const {
    const auto select_on_node = [&](const Node* node) {
      return health_.SelectMembers(members, [node](const Member& member) { return member.node == node; });
    };
    const MemberSet intact =
        health_.SelectMembers(members, [](const Member& member) { return member.health != CopyHealth::kLost; });
    std::vector<const Node*> nodes;
    for (const auto& [name, node] : context_.state.GetNodes()) {
      if (node.record.is_log_node() && node.record.site() == site && node.IsServing() && !IsUnsuitable(node) &&
          !node.deliveries.IsInBackoff(context_.now) && (select_on_node(&node) & intact) == 0) {
        nodes.push_back(&node);
      }
    }
    // The new disk of a lost copy's node may be a temporary directory, as under a missing mount.
    std::ranges::stable_sort(nodes, {}, [&](const Node* node) { return select_on_node(node) != 0; });
    return nodes;
  }

  // While every log node drains, commits still use them until the switchover, and so need their redundancy.
  [[nodiscard]] bool IsUnsuitable(const Node& node) const {
    const auto stays = [](const auto& entry) {
      const pb::NodeRecord& record = entry.second.record;
      return record.is_log_node() && !record.is_draining() && !record.is_removed();
    };
    return node.IsImpaired() || (node.record.is_draining() && (!context_.state.IsLogSegmentNeeded() ||
                                                               std::ranges::any_of(context_.state.GetNodes(), stays)));
  }

  // The voters of `site` that should be replaced, the worst first.
  [[nodiscard]] std::vector<MemberSet> ListLeavingVoters(const std::string& site) const {
    // The next failure can end the read quorum, without which no writer can take over.
    const bool is_urgent =
        CountMembers(health_.GetLiveMembers() & segment_.voters) < kLogVoterCount - kLogVotersPerSite;
    const Duration timeout = is_urgent ? 0s : context_.options.repair.replacement_delay;
    std::vector<MemberSet> leaving;
    for (MemberSet voters = health_.SelectSite(site) & segment_.voters; voters != 0; voters &= voters - 1) {
      const size_t index = std::countr_zero(voters);
      const Member& voter = health_.GetMembers()[index];
      if (context_.IsExpired(voter, timeout, timeout) || IsUnsuitable(*voter.node))
        leaving.push_back(GetMemberBit(index));
    }
    std::ranges::stable_sort(leaving, {}, [&](MemberSet bit) {
      const Member& voter = health_.GetMembers()[std::countr_zero(bit)];
      return std::tuple(voter.health > CopyHealth::kUnreachable, !voter.node->IsImpaired(), voter.health);
    });
    return leaving;
  }

  // Removes as many of `leaving` as the site gains voters on `nodes`. No set of voters names a node twice, so those on
  // `nodes` go first.
  [[nodiscard]] MemberSet SelectReplacedVoters(const std::vector<MemberSet>& leaving,
                                               std::span<const Node* const> nodes) const {
    MemberSet replaced = health_.SelectMembers(
        segment_.voters, [&](const Member& member) { return std::ranges::count(nodes, member.node) > 0; });
    for (const MemberSet voter : leaving) {
      if (CountMembers(replaced) < std::ssize(nodes)) replaced |= voter;
    }
    return replaced;
  }

  // For a log segment that holds nothing: replaces voters in one step, without a quorum.
  std::optional<pb::Membership> PlanVoters() {
    pb::Membership membership = CreateEmptySuccessor();
    MemberSet kept = segment_.voters;
    for (const std::string& site : context_.state.GetVolumeSites()) {
      const std::vector<MemberSet> leaving = ListLeavingVoters(site);
      // A failed copy makes way on its own node.
      const MemberSet failed =
          health_.SelectMembers(kept, [](const Member& member) { return member.health == CopyHealth::kFailed; });
      std::vector<const Node*> nodes = ListFreeNodes(site, segment_.voters & ~failed);
      nodes.resize(std::min<size_t>(nodes.size(), segment_.voters == 0 ? kLogVotersPerSite : leaving.size()));
      kept &= ~SelectReplacedVoters(leaving, nodes);
      for (const Node* node : nodes) *membership.add_voters() = context_.placement.CreateLogCopy(*node);
    }
    if (membership.voters().empty() && !segment_.IsChanging()) return std::nullopt;
    for (; kept != 0; kept &= kept - 1) *membership.add_voters() = *health_.GetMembers()[std::countr_zero(kept)].copy;
    return membership.voters_size() == kLogVoterCount ? std::optional(std::move(membership)) : std::nullopt;
  }

  std::optional<pb::Membership> PlanChange() {
    const RepairOptions& options = context_.options.repair;
    if (segment_.IsJoint()) return AdvanceJoint(segment_, health_, options, context_.now, context_.awaited);
    if (!segment_.rule.IsReadQuorum(health_.GetLiveMembers()) && !health_.HasCommittingWriter()) return std::nullopt;
    const MemberSet caught_up = segment_.learners != 0 ? SelectCaughtUp(segment_, health_, options, context_.now) : 0;
    for (const std::string& site : context_.state.GetVolumeSites()) PlanSite(site, caught_up);
    if (const MemberSet lagging = segment_.learners & ~edit_.dropped_learners & ~caught_up; lagging != 0) {
      const MemberSet outdated = health_.GetLiveMembers() & ~health_.GetCurrentMembers();
      AwaitCatchUp(segment_, health_, lagging | outdated, segment_.progress.catch_up_lsn.value_or(Lsn()),
                   context_.awaited);
    }
    if (edit_.ChangesVoters() && !CanFinishJoint(context_.state, ApplyEdit(segment_, edit_))) {
      edit_.promoted_learners = edit_.removed_voters = 0;
    }
    if (edit_.ChangesVoters()) RecordProbe("controller.log_voter_change");
    if (edit_.IsEmpty()) return std::nullopt;
    pb::Membership membership = ApplyEdit(segment_, edit_);
    for (const pb::Replacement& replacement : stalled_replacements_) {
      auto& stored = *membership.mutable_replacements();
      const auto entry = std::ranges::find(stored, replacement.copy_id(), &pb::Replacement::copy_id);
      *(entry == stored.end() ? stored.Add() : &*entry) = replacement;
    }
    return membership;
  }

  // The record of the worst of a site's `leaving` voters.
  [[nodiscard]] pb::Replacement GetReplacement(const std::vector<MemberSet>& leaving) const {
    pb::Replacement replacement;
    if (leaving.empty()) return replacement;
    replacement.set_copy_id(health_.GetMembers()[std::countr_zero(leaving.front())].copy->id());
    const auto& stored = segment_.membership.replacements();
    const auto entry = std::ranges::find(stored, replacement.copy_id(), &pb::Replacement::copy_id);
    return entry == stored.end() ? replacement : *entry;
  }

  void PlanSite(const std::string& site, MemberSet caught_up) {
    std::vector<MemberSet> leaving = ListLeavingVoters(site);
    // A rebuild of etcd also makes voters of a change's learners.
    for (MemberSet voters = health_.SelectSite(site) & segment_.voters; CountMembers(voters) > kLogVotersPerSite;) {
      const MemberSet surplus = leaving.empty() ? std::bit_floor(voters) : leaving.front();
      std::erase(leaving, surplus);
      edit_.removed_voters |= surplus;
      voters &= ~surplus;
    }
    size_t unplaced_count = leaving.size();
    std::vector<const Node*> promoted_nodes;
    pb::Replacement replacement = GetReplacement(leaving);
    std::vector<const Node*> free_nodes = ListFreeNodes(site, health_.GetAllMembers());
    std::ranges::stable_sort(free_nodes, {}, [&](const Node* node) {
      return std::ranges::count(replacement.stalled_nodes(), node->record.name());
    });
    size_t stalled_count = 0;
    for (MemberSet learners = health_.SelectSite(site) & segment_.learners; learners != 0; learners &= learners - 1) {
      const size_t index = std::countr_zero(learners);
      const Member& learner = health_.GetMembers()[index];
      if (unplaced_count == 0 || context_.IsExpired(learner, 0s, 0s) || IsUnsuitable(*learner.node)) {
        edit_.dropped_learners |= GetMemberBit(index);
        continue;
      }
      if (stalled_count < free_nodes.size() && context_.HasMissedDeadline(segment_, learner, replacement)) {
        RecordProbe("controller.relocate_log_learner");
        edit_.dropped_learners |= GetMemberBit(index);
        AddStalledNode(learner.copy->node(), replacement);
        ++stalled_count;
        continue;
      }
      --unplaced_count;
      if ((caught_up & GetMemberBit(index)) == 0) continue;
      edit_.promoted_learners |= GetMemberBit(index);
      promoted_nodes.push_back(learner.node);
    }
    edit_.removed_voters |= SelectReplacedVoters(leaving, promoted_nodes);
    if (stalled_count > 0) stalled_replacements_.push_back(std::move(replacement));
    for (const Node* node : free_nodes) {
      if (unplaced_count == 0) break;
      --unplaced_count;
      edit_.new_learners.push_back(context_.placement.CreateLogCopy(*node));
    }
    if (unplaced_count > 0)
      edit_.discarded_voters |= SelectDiscardableVoters(segment_, health_) & health_.SelectSite(site);
  }

  const PlanningContext& context_;
  Segment& segment_;
  const SegmentHealth health_;
  MembershipEdit edit_;
  std::vector<pb::Replacement> stalled_replacements_;
};

}  // namespace

std::optional<pb::Membership> PlanLogSegment(const PlanningContext& context, Segment& log_segment) {
  return LogSegmentPlanner(context, log_segment).PlanNextMembership();
}

}  // namespace hexad::controller
