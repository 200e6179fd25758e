#include "controller/membership_change.h"

#include <algorithm>

#include "runtime/injected_bug.h"
#include "runtime/probe.h"

namespace hexad::controller {
namespace {

using Member = SegmentHealth::Member;

// Returns the successor of the segment's membership, with the given members in each role.
pb::Membership BuildMembership(const Segment& segment, MemberSet voters, MemberSet next_voters, MemberSet learners) {
  pb::Membership membership;
  membership.set_segment(segment.membership.segment());
  membership.set_epoch(segment.membership.epoch() + 1);
  *membership.mutable_vacated_nodes() = segment.membership.vacated_nodes();
  const auto& retiring_ids = segment.membership.retiring_copy_ids();
  const std::span<const pb::Copy> members = segment.rule.GetMembers();
  for (size_t index = 0; index < members.size(); ++index) {
    const MemberSet bit = GetMemberBit(index);
    if ((voters & bit) != 0) {
      *membership.add_voters() = members[index];
      if (std::ranges::find(retiring_ids, members[index].id()) != retiring_ids.end()) {
        membership.add_retiring_copy_ids(members[index].id());
      }
    }
    if ((next_voters & bit) != 0) {
      *membership.add_next_voters() = members[index];
    }
    if ((learners & bit) != 0) {
      *membership.add_learners() = members[index];
    }
  }
  for (const pb::Replacement& replacement : segment.membership.replacements()) {
    if (std::ranges::count(membership.voters(), replacement.copy_id(), &pb::Copy::id) > 0) {
      *membership.add_replacements() = replacement;
    }
  }
  return membership;
}

bool OnlyRemovesLogOnlyVoters(const Segment& segment) {
  return (segment.next_voters & ~segment.voters) == 0 &&
         (segment.voters & ~segment.next_voters & segment.GetRetainingCopies()) == 0;
}

// The copies that step 4 counts. A log-only copy discards what a write quorum of full copies has, so whenever the
// full copies change, or a log-only copy joins, a write quorum of full copies must hold everything.
//
// Removing log-only voters does neither, so the log-only voters that stay may count then. That is needed when three
// full copies are left, or the others lag, and log-only voters occupy every node on which another could be built.
//
// The log segment's copies discard only what VDL covers, so all of them count.
MemberSet SelectCountedCopies(const Segment& segment, const SegmentHealth& health) {
  const MemberSet full_copies = segment.GetRetainingCopies();
  if (OnlyRemovesLogOnlyVoters(segment) &&
      !segment.rule.IsNextWriteQuorum(health.SelectAcknowledging() & full_copies)) {
    return segment.next_voters;
  }
  return segment.next_voters & full_copies;
}

// True if the old set accepts writes (I12) and commits now, and the new set would only once a copy has caught up or has
// disk space again.
bool WouldStopCommits(const Segment& segment, const SegmentHealth& health) {
  const MemberSet acknowledging = health.SelectAcknowledging();
  // Step 2 has judged the lag of the joining copies.
  const MemberSet joining = segment.next_voters & ~segment.voters & ~health.SelectOnExhaustedNodes();
  // A set holds a write quorum of the old voters exactly if its complement is no read quorum.
  const auto is_old_write_quorum = [&](MemberSet members) { return !segment.rule.IsReadQuorum(~members); };
  return is_old_write_quorum(health.GetLiveMembers() & segment.GetRetainingCopies()) &&
         is_old_write_quorum(acknowledging) && !segment.rule.IsNextWriteQuorum(acknowledging | joining);
}

// `members` are live.
Lsn FindHighestScl(const SegmentHealth& health, MemberSet members) {
  Lsn scl;
  for (; members != 0; members &= members - 1) {
    scl = std::max(scl, Lsn::FromValue(health.GetMembers()[std::countr_zero(members)].status->scl()));
  }
  return scl;
}

// At or above the start point of every joining log-only copy. Nothing until they are all current.
std::optional<Lsn> FindJoinLsn(const Segment& segment, const SegmentHealth& health) {
  if (segment.progress.join_lsn) return segment.progress.join_lsn;
  const MemberSet joining_log_only = segment.next_voters & ~segment.voters & ~segment.GetRetainingCopies();
  if ((joining_log_only & ~health.GetCurrentMembers()) != 0) return std::nullopt;
  return FindHighestScl(health, joining_log_only);
}

// The members that are below the lowest target that step 3 could give now, and may never reach it, for lack of disk
// space or because of a delivery fault.
MemberSet SelectUnableToCatchUp(const Segment& segment, const SegmentHealth& health) {
  const MemberSet current = health.GetCurrentMembers();
  const MemberSet blocked = health.SelectMembers(
      current, [](const Member& member) { return member.node->LacksFetchSpace() || member.node->HasDeliveryFault(); });
  if (blocked == 0) return 0;
  const Lsn quorum_lsn = health.FindTrustedReadQuorumLsn(current & segment.voters).value_or(Lsn());
  const Lsn target_lsn = std::min(quorum_lsn, segment.progress.target_lsn.value_or(quorum_lsn));
  return blocked & ~health.SelectReached(std::max(target_lsn, FindJoinLsn(segment, health).value_or(Lsn())));
}

bool CanReachNextQuorum(const Segment& segment, const SegmentHealth& health) {
  const MemberSet live = health.GetLiveMembers();
  const MemberSet joining = segment.next_voters & ~segment.voters;
  const MemberSet counted = live & SelectCountedCopies(segment, health) & ~SelectUnableToCatchUp(segment, health);
  return (joining & ~live) == 0 && segment.rule.IsNextWriteQuorum(counted) && !WouldStopCommits(segment, health);
}

void AwaitReplies(const SegmentHealth& health, MemberSet members, AwaitedNodes& awaited) {
  for (size_t index = 0; index < health.GetMembers().size(); ++index) {
    if ((members & GetMemberBit(index)) != 0) {
      awaited.try_emplace(health.GetMembers()[index].copy->node());
    }
  }
}

MemberSet SelectInstalledVoters(const Segment& segment, const SegmentHealth& health) {
  return health.SelectMembers(health.GetCurrentMembers() & segment.voters, [&](const Member& member) {
    return member.status->membership_epoch() >= segment.membership.epoch();
  });
}

// Step 3. Returns what a write quorum of the new set must reach, once that is known.
std::optional<Lsn> FindTargetLsn(Segment& segment, const SegmentHealth& health, AwaitedNodes& awaited) {
  ChangeProgress& progress = segment.progress;
  // From now on these acknowledge only under the joint membership, so no later record is committed by the old set
  // alone.
  const MemberSet witnesses = SelectInstalledVoters(segment, health);
  // Every trusted read quorum gives a valid target. Keeping the lowest means that a target whose only holder has died
  // is replaced, and that the target does not recede under load.
  std::optional<Lsn> lsn = health.FindTrustedReadQuorumLsn(witnesses);
  // The log segment can commit without a read quorum. Only its writer completes records, so that knows the target too.
  if (!lsn) {
    lsn = health.FindWriterLsn();
    if (lsn) RecordProbe("controller.target_from_writer");
  }
  if (lsn) progress.target_lsn = std::min(*lsn, progress.target_lsn.value_or(*lsn));
  // A record that no leaving voter has acknowledged has a write quorum of the new set already. So log-only voters that
  // cannot catch up can still leave, and free their nodes for the full copy that lets the others catch up.
  const MemberSet leaving = segment.voters & ~segment.next_voters;
  if (progress.target_lsn && OnlyRemovesLogOnlyVoters(segment) &&
      (leaving & ~(witnesses & health.GetReadyMembers())) == 0) {
    progress.target_lsn = std::min(*progress.target_lsn, FindHighestScl(health, leaving));
  }

  // A log-only copy acknowledges its SCL without holding the records below its start point, so full copies must.
  const MemberSet joining_log_only = segment.next_voters & ~segment.voters & ~segment.GetRetainingCopies();
  progress.join_lsn = FindJoinLsn(segment, health);

  if (!progress.target_lsn || !progress.join_lsn) {
    AwaitReplies(health, (segment.voters & ~witnesses) | (joining_log_only & ~health.GetCurrentMembers()), awaited);
    return std::nullopt;
  }
  return std::max(*progress.target_lsn, *progress.join_lsn);
}

}  // namespace

pb::Membership ApplyEdit(const Segment& segment, const MembershipEdit& edit) {
  const MemberSet next_voters =
      edit.ChangesVoters() ? (segment.voters & ~edit.removed_voters) | edit.promoted_learners : 0;
  pb::Membership membership = BuildMembership(segment, segment.voters, next_voters,
                                              segment.learners & ~edit.dropped_learners & ~edit.promoted_learners);
  for (const pb::Copy& learner : edit.new_learners) {
    *membership.add_learners() = learner;
  }
  for (size_t index = 0; index < segment.rule.GetMembers().size(); ++index) {
    if ((edit.retiring_voters & GetMemberBit(index)) != 0) {
      membership.add_retiring_copy_ids(segment.rule.GetMembers()[index].id());
    }
    if ((edit.retained_voters & GetMemberBit(index)) != 0) {
      auto& ids = *membership.mutable_retiring_copy_ids();
      ids.erase(std::remove(ids.begin(), ids.end(), segment.rule.GetMembers()[index].id()), ids.end());
    }
    if ((edit.discarded_voters & GetMemberBit(index)) != 0) {
      for (auto* copies : {membership.mutable_voters(), membership.mutable_next_voters()}) {
        const auto copy = std::ranges::find(*copies, segment.rule.GetMembers()[index].id(), &pb::Copy::id);
        if (copy != copies->end()) {
          copy->set_incarnation(0);
        }
      }
    }
  }
  return membership;
}

bool CanFinishJoint(const ClusterState& state, const pb::Membership& joint) {
  const Segment segment(joint, TimePoint());
  const SegmentHealth health(state, segment);
  return (segment.rule.IsTrustedReadQuorum(health.GetReadReplies()) || health.HasCommittingWriter()) &&
         CanReachNextQuorum(segment, health);
}

// Removing the voter would not do: with a site down, the rest are no quorum. The copy can then never return, so the
// other copies must have shown that they hold every commit.
MemberSet SelectDiscardableVoters(const Segment& segment, const SegmentHealth& health) {
  if (!segment.rule.IsTrustedReadQuorum(health.GetReadReplies())) return 0;
  return health.SelectMembers(segment.voters,
                              [](const Member& member) { return member.health == CopyHealth::kFailed; });
}

MemberSet SelectCaughtUp(Segment& segment, const SegmentHealth& health, const RepairOptions& options, TimePoint now) {
  ChangeProgress& progress = segment.progress;
  // Replies are not simultaneous, so under load a copy can be compared only with an earlier sample of its peers.
  if (!progress.catch_up_lsn || now - progress.catch_up_sample_time > options.max_catch_up_lag) {
    // Older replies would omit records that the writer sent before it knew of the learners.
    progress.catch_up_lsn = health.FindReadQuorumLsn(SelectInstalledVoters(segment, health));
    if (!progress.catch_up_lsn) progress.catch_up_lsn = health.FindWriterLsn();
    progress.catch_up_sample_time = now;
  }
  return progress.catch_up_lsn ? health.SelectReached(*progress.catch_up_lsn) : 0;
}

std::optional<pb::Membership> AdvanceJoint(Segment& segment, const SegmentHealth& health, const RepairOptions& options,
                                           TimePoint now, AwaitedNodes& awaited) {
  if (!CanReachNextQuorum(segment, health) || now - segment.membership_since > options.joint_timeout) {
    // Always safe: every commit under the joint membership had a write quorum of the old set. The joining copies
    // become learners again, so that a brief stall does not discard them.
    RecordProbe("controller.revert_joint");
    return BuildMembership(segment, segment.voters, 0, health.GetAllMembers() & ~segment.voters);
  }
  const std::optional<Lsn> target_lsn = FindTargetLsn(segment, health, awaited);
  if (!target_lsn) {
    return std::nullopt;
  }
  const MemberSet counted = SelectCountedCopies(segment, health);
  const bool skips_catch_up = IsBugInjected("log_change_skips_catch_up") && segment.rule.GetFullCopies() == 0;
  const MemberSet reached = counted & health.SelectReached(skips_catch_up ? Lsn() : *target_lsn);
  if (!segment.rule.IsNextWriteQuorum(reached)) {
    AwaitCatchUp(segment, health, counted & ~reached, *target_lsn, awaited);
    return std::nullopt;
  }
  if ((counted & ~segment.GetRetainingCopies()) != 0) {
    RecordProbe("controller.log_only_completes_removal");
  }
  return BuildMembership(segment, segment.next_voters, 0, segment.learners);
}

void AwaitCatchUp(const Segment& segment, const SegmentHealth& health, MemberSet members, Lsn lsn,
                  AwaitedNodes& awaited) {
  AwaitReplies(health, members, awaited);
  for (size_t index = 0; index < health.GetMembers().size(); ++index) {
    if ((members & health.GetLiveMembers() & GetMemberBit(index)) != 0) {
      awaited[health.GetMembers()[index].copy->node()][segment.membership.segment()] = lsn;
    }
  }
}

}  // namespace hexad::controller
