#pragma once

#include <bit>
#include <optional>

#include "absl/container/inlined_vector.h"
#include "controller/cluster_state.h"

namespace hexad::controller {

// From the worst to the best.
enum class CopyHealth {
  kLost,  // See metadata::IsCopyLost.
  kFailed,
  kUnreachable,
  kFilling,  // Or not reported yet.
  kUnverified,
  kReady,
};

constexpr int CountMembers(MemberSet members) { return std::popcount(members); }

// A segment's copies, matched with their nodes' latest replies. It belongs to the controller's loop, and is
// valid until the state next changes.
class SegmentHealth {
 public:
  struct Member {
    const pb::Copy* copy;
    const Node* node;
    // Null unless the node is up and has reported the copy.
    const pb::CopyStatus* status;
    CopyHealth health;
  };

  SegmentHealth(const ClusterState& state, const Segment& segment);

  // In the order of QuorumRule::GetMembers.
  [[nodiscard]] std::span<const Member> GetMembers() const { return {members_.data(), members_.size()}; }

  // Returns those of `candidates` for which predicate(const Member&) is true.
  template <typename Predicate>
  [[nodiscard]] MemberSet SelectMembers(MemberSet candidates, const Predicate& predicate) const {
    MemberSet selected = 0;
    for (size_t index = 0; index < members_.size(); ++index) {
      if ((candidates & GetMemberBit(index)) != 0 && predicate(members_[index])) {
        selected |= GetMemberBit(index);
      }
    }
    return selected;
  }

  [[nodiscard]] MemberSet SelectSite(const std::string& site) const;
  [[nodiscard]] MemberSet SelectOnExhaustedNodes() const;
  [[nodiscard]] MemberSet SelectWithDeliveryFault() const;
  // Lost, failed or unreachable.
  [[nodiscard]] MemberSet SelectMissing() const;
  // The live members whose nodes take redo.
  [[nodiscard]] MemberSet SelectWritable() const {
    return live_ & ~SelectOnExhaustedNodes() & ~SelectWithDeliveryFault();
  }
  // Includes `members`.
  [[nodiscard]] MemberSet SelectMembersOnSameNodes(MemberSet members) const;

  [[nodiscard]] MemberSet GetAllMembers() const { return segment_.rule.GetVoters() | segment_.learners; }
  // Reachable and complete, so they acknowledge writes.
  [[nodiscard]] MemberSet GetLiveMembers() const { return live_; }
  // Live and verified (I6).
  [[nodiscard]] MemberSet GetReadyMembers() const { return ready_; }
  // Live, and in the current volume epoch, so no published cut voids their SCL.
  [[nodiscard]] MemberSet GetCurrentMembers() const { return current_; }
  // The current members whose SCL is at least `lsn`.
  [[nodiscard]] MemberSet SelectReached(Lsn lsn) const;
  // The live members that would acknowledge a new chunk without delay: they do not lag, their disks are not
  // exhausted, and their nodes have no delivery fault. It guides planning only, and no quorum that safety needs.
  [[nodiscard]] MemberSet SelectAcknowledging() const;
  // The live full voters; under a joint membership, of the old set.
  [[nodiscard]] int CountLiveCopies() const;

  // What those of `members` that are live contribute to a read quorum. Lost and failed copies count regardless.
  [[nodiscard]] ReadReplies GetReadReplies(MemberSet members = ~MemberSet{0}) const;

  // The lowest LSN that is the highest SCL of some read quorum within `members`, which must be live. An estimate of
  // the PGCL, as some of them may be on old disks.
  [[nodiscard]] std::optional<Lsn> FindReadQuorumLsn(MemberSet members) const;
  // The same for a trusted read quorum (I6). Every record that had a write quorum before they replied is at or below
  // it.
  [[nodiscard]] std::optional<Lsn> FindTrustedReadQuorumLsn(MemberSet members) const;
  // True for a log segment whose writer answers, and whose live voters let it commit.
  [[nodiscard]] bool HasCommittingWriter() const;
  // The log segment's PGCL, from a writer that has adopted the membership. No later record completes under an older
  // one.
  [[nodiscard]] std::optional<Lsn> FindWriterLsn() const;
  // As in protocol/log_only_base.h, from the current members. Nothing for a segment without log-only copies.
  [[nodiscard]] std::optional<ChainPoint> FindLogOnlyBase() const;

 private:
  [[nodiscard]] std::optional<Lsn> FindLowestLsn(MemberSet members, absl::FunctionRef<bool(MemberSet)> is_quorum) const;

  const LagTracker& lag_tracker_;
  const Segment& segment_;
  const std::optional<pb::LogSegmentPosition>& log_position_;
  absl::InlinedVector<Member, 12> members_;
  MemberSet live_ = 0;
  MemberSet ready_ = 0;
  // Or failed.
  MemberSet lost_ = 0;
  MemberSet current_ = 0;
};

// True if the copy should move to another node, although it may be intact.
bool IsRetiring(const Segment& segment, const SegmentHealth::Member& member);
MemberSet SelectRetiring(const Segment& segment, const SegmentHealth& health);

}  // namespace hexad::controller
