// Quorum arithmetic (I4 and I6).
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "protocol/cluster.pb.h"
#include "protocol/lsn.h"

namespace hexad {

inline constexpr int kWriteQuorumSize = 4;
inline constexpr int kMaxVotesPerSite = 2;
// The fault model (I6): how many of a segment's copies may be lost or silently old, and how many of those silently.
// Both count at most kMaxVotesPerSite in a site.
inline constexpr int kMaxFaultCount = 3;
inline constexpr int kMaxSilentFaultCount = 2;
inline constexpr size_t kMaxMemberCount = 32;

// Bit i stands for QuorumRule::GetMembers()[i].
using MemberSet = uint32_t;

constexpr MemberSet GetMemberBit(size_t index) { return MemberSet{1} << index; }

// What one attempt to read a segment knows about its copies. A copy in none of the sets has not replied.
struct ReadReplies {
  // They replied, and hold everything that they have acknowledged.
  MemberSet verified = 0;
  // They replied, and may be on old disks.
  MemberSet unverified = 0;
  // They are known to have lost data. Each uses up a fault, and a reply from it does not count.
  MemberSet lost = 0;
  // The part of `unverified` whose WAL has ended in a damaged group, which is a torn write or a lost acknowledgement.
  MemberSet damaged = 0;
  // The part of `lost` that an operator has declared lost.
  MemberSet declared_lost = 0;
};

// One membership, arranged so that a quorum test is a few bit operations.
class QuorumRule {
 public:
  QuorumRule() = default;
  explicit QuorumRule(const pb::Membership& membership);

  // Every copy once: the voters, the other next voters, and then the learners.
  [[nodiscard]] std::span<const pb::Copy> GetMembers() const { return members_; }
  [[nodiscard]] std::optional<size_t> FindMember(uint64_t copy_id) const;
  [[nodiscard]] MemberSet SelectMembers(absl::FunctionRef<bool(size_t index)> predicate) const;
  [[nodiscard]] MemberSet GetFullCopies() const { return full_copies_; }
  // The voters of either set.
  [[nodiscard]] MemberSet GetVoters() const { return voters_ | next_voters_; }

  // Four voters, counting at most two from any site; under a joint membership, in both sets.
  [[nodiscard]] bool IsWriteQuorum(MemberSet members) const;
  // The same, in the next voters alone.
  [[nodiscard]] bool IsNextWriteQuorum(MemberSet members) const { return HasFourVotes(members & next_voters_); }
  // The other voters (of the old set, under a joint membership) hold no write quorum.
  [[nodiscard]] bool IsReadQuorum(MemberSet members) const { return !HasFourVotes(~members & voters_); }
  // `replies` include every committed record, in any state that the fault model allows (I6): they are a read quorum
  // even without the worst clamp(3 - lost, 0, 2) unverified copies. Of six copies, that is three verified ones, any
  // five, or all that are not lost if those are at least three. Recovery and membership change need this.
  // IsBlockedByDamage must not hold either.
  [[nodiscard]] bool IsTrustedReadQuorum(const ReadReplies& replies) const;
  // The damaged copies and those without a reply hold a write quorum, and one copy has been declared lost or two are
  // lost. Without such a loss, damaged tails count as torn writes, so that recovery follows a power loss by itself.
  [[nodiscard]] bool IsBlockedByDamage(const ReadReplies& replies) const;
  // The voters (of the old set) that have neither replied nor been lost, or none if `replies` are a trusted read
  // quorum. If this is empty without such a quorum, too many copies are lost or damaged.
  [[nodiscard]] MemberSet GetAwaitedVoters(const ReadReplies& replies) const;

  // The highest LSN that a write quorum has reached, given one LSN for each member; Lsn() if there is none.
  [[nodiscard]] Lsn GetQuorumLsn(std::span<const Lsn> member_lsns) const;

 private:
  [[nodiscard]] MemberSet GetMissingVoters(const ReadReplies& replies) const {
    return voters_ & (~(replies.verified | replies.unverified) | replies.lost);
  }
  [[nodiscard]] int CountVotes(MemberSet voters) const;
  [[nodiscard]] bool HasFourVotes(MemberSet voters) const { return CountVotes(voters) >= kWriteQuorumSize; }
  MemberSet AddMembers(const google::protobuf::RepeatedPtrField<pb::Copy>& copies);

  std::vector<pb::Copy> members_;
  std::vector<MemberSet> sites_;
  MemberSet voters_ = 0;
  MemberSet next_voters_ = 0;
  MemberSet full_copies_ = 0;
};

}  // namespace hexad
