#include "controller/segment_health.h"

#include <algorithm>

#include "protocol/log_only_base.h"

namespace hexad::controller {
namespace {

SegmentHealth::Member AssessCopy(SegmentId segment, const pb::Copy& copy, const Node& node) {
  if (metadata::IsCopyLost(copy, node.record)) {
    return {&copy, &node, nullptr, CopyHealth::kLost};
  }
  if (!node.IsUp()) {
    return {&copy, &node, nullptr, CopyHealth::kUnreachable};
  }
  const pb::CopyStatus* status = node.IsServing() ? node.FindCopy(segment, copy.id()) : nullptr;
  switch (status == nullptr ? pb::COPY_FILLING : status->state()) {
    case pb::COPY_READY:
      return {&copy, &node, status, CopyHealth::kReady};
    case pb::COPY_UNVERIFIED:
      return {&copy, &node, status, CopyHealth::kUnverified};
    case pb::COPY_FAILED:
      return {&copy, &node, status, CopyHealth::kFailed};
    default:
      return {&copy, &node, status, CopyHealth::kFilling};
  }
}

}  // namespace

SegmentHealth::SegmentHealth(const ClusterState& state, const Segment& segment)
    : lag_tracker_(state.GetLagTracker()), segment_(segment), log_position_(state.GetLogPosition()) {
  for (const pb::Copy& copy : segment.rule.GetMembers()) {
    members_.push_back(AssessCopy(segment.membership.segment(), copy, state.GetNodes().at(copy.node())));
  }
  live_ = SelectMembers(GetAllMembers(), [](const Member& member) { return member.health >= CopyHealth::kUnverified; });
  ready_ = SelectMembers(live_, [](const Member& member) { return member.health == CopyHealth::kReady; });
  lost_ = SelectMembers(GetAllMembers(), [](const Member& member) { return member.health <= CopyHealth::kFailed; });
  current_ =
      SelectMembers(live_, [&](const Member& member) { return member.node->status.epoch() == state.GetVolumeEpoch(); });
}

bool SegmentHealth::HasCommittingWriter() const {
  // A set holds a write quorum of the old voters exactly if its complement is no read quorum.
  return segment_.IsLogSegment() && log_position_ && !segment_.rule.IsReadQuorum(~live_);
}

std::optional<Lsn> SegmentHealth::FindWriterLsn() const {
  if (!segment_.IsLogSegment() || !log_position_ || log_position_->membership_epoch() < segment_.membership.epoch())
    return std::nullopt;
  return Lsn::FromValue(log_position_->pgcl());
}

MemberSet SegmentHealth::SelectSite(const std::string& site) const {
  return SelectMembers(GetAllMembers(), [&](const Member& member) { return member.copy->site() == site; });
}

MemberSet SegmentHealth::SelectOnExhaustedNodes() const {
  return SelectMembers(GetAllMembers(), [](const Member& member) {
    return member.node->IsServing() && member.node->status.space_level() == pb::SPACE_EXHAUSTED;
  });
}

MemberSet SegmentHealth::SelectWithDeliveryFault() const {
  return SelectMembers(GetAllMembers(), [](const Member& member) { return member.node->HasDeliveryFault(); });
}

MemberSet SegmentHealth::SelectMissing() const {
  return SelectMembers(GetAllMembers(), [](const Member& member) { return member.health <= CopyHealth::kUnreachable; });
}

MemberSet SegmentHealth::SelectMembersOnSameNodes(MemberSet members) const {
  return SelectMembers(GetAllMembers(), [&](const Member& member) {
    return SelectMembers(members, [&](const Member& other) { return other.node == member.node; }) != 0;
  });
}

MemberSet SegmentHealth::SelectReached(Lsn lsn) const {
  return SelectMembers(current_, [&](const Member& member) { return member.status->scl() >= lsn.GetValue(); });
}

MemberSet SegmentHealth::SelectAcknowledging() const {
  return SelectMembers(SelectWritable(), [this](const Member& member) {
    return !lag_tracker_.IsLagging(*member.status, member.node->status_request_time);
  });
}

int SegmentHealth::CountLiveCopies() const {
  return CountMembers(live_ & segment_.voters & segment_.rule.GetFullCopies());
}

ReadReplies SegmentHealth::GetReadReplies(MemberSet members) const {
  const MemberSet unverified = members & live_ & ~ready_;
  return {.verified = members & ready_,
          .unverified = unverified,
          .lost = lost_,
          .damaged = SelectMembers(unverified, [](const Member& member) { return member.status->has_damaged_tail(); }),
          .declared_lost =
              SelectMembers(lost_, [](const Member& member) { return member.node->record.is_declared_lost(); })};
}

std::optional<Lsn> SegmentHealth::FindReadQuorumLsn(MemberSet members) const {
  return FindLowestLsn(members, [this](MemberSet quorum) { return segment_.rule.IsReadQuorum(quorum); });
}

std::optional<Lsn> SegmentHealth::FindTrustedReadQuorumLsn(MemberSet members) const {
  return FindLowestLsn(members,
                       [this](MemberSet quorum) { return segment_.rule.IsTrustedReadQuorum(GetReadReplies(quorum)); });
}

std::optional<ChainPoint> SegmentHealth::FindLogOnlyBase() const {
  if ((GetAllMembers() & ~segment_.rule.GetFullCopies()) == 0) return std::nullopt;
  absl::InlinedVector<const pb::CopyStatus*, 12> statuses;
  for (size_t index = 0; index < members_.size(); ++index) {
    statuses.push_back((current_ & GetMemberBit(index)) != 0 ? members_[index].status : nullptr);
  }
  return hexad::FindLogOnlyBase(segment_.rule, segment_.membership.epoch(), statuses);
}

std::optional<Lsn> SegmentHealth::FindLowestLsn(MemberSet members, absl::FunctionRef<bool(MemberSet)> is_quorum) const {
  std::optional<Lsn> lowest;
  for (size_t index = 0; index < members_.size(); ++index) {
    if ((members & GetMemberBit(index)) == 0) {
      continue;
    }
    const uint64_t scl = members_[index].status->scl();
    if ((!lowest || scl < lowest->GetValue()) &&
        is_quorum(SelectMembers(members, [&](const Member& member) { return member.status->scl() <= scl; }))) {
      lowest = Lsn::FromValue(scl);
    }
  }
  return lowest;
}

bool IsRetiring(const Segment& segment, const SegmentHealth::Member& member) {
  const auto& ids = segment.membership.retiring_copy_ids();
  return member.node->record.is_draining() || std::ranges::find(ids, member.copy->id()) != ids.end();
}

MemberSet SelectRetiring(const Segment& segment, const SegmentHealth& health) {
  return health.SelectMembers(health.GetAllMembers(),
                              [&](const SegmentHealth::Member& member) { return IsRetiring(segment, member); });
}

}  // namespace hexad::controller
