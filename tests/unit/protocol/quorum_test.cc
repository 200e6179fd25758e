#include "protocol/quorum.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <map>
#include <random>

namespace hexad {
namespace {

using Copies = google::protobuf::RepeatedPtrField<pb::Copy>;

pb::Copy MakeCopy(uint64_t id, char site) {
  pb::Copy copy;
  copy.set_id(id);
  copy.set_site(std::string(1, site));
  return copy;
}

bool Contains(const QuorumRule& rule, MemberSet members, const pb::Copy& copy) {
  return (members & GetMemberBit(*rule.FindMember(copy.id()))) != 0;
}

// The definition, by search: some four of the voters are in `members`, with no three in one site.
bool HasNaiveWriteQuorum(const QuorumRule& rule, const Copies& voters, MemberSet members) {
  for (uint32_t subset = 0; subset < (1U << voters.size()); ++subset) {
    if (std::popcount(subset) != 4) continue;
    std::map<std::string, int> site_counts;
    bool is_valid = true;
    for (int index = 0; index < voters.size(); ++index) {
      if ((subset >> index & 1) == 0) continue;
      is_valid &= Contains(rule, members, voters[index]) && ++site_counts[voters[index].site()] <= 2;
    }
    if (is_valid) return true;
  }
  return false;
}

pb::Membership DrawMembership(std::mt19937_64& random) {
  pb::Membership membership;
  const bool is_joint = random() % 2 == 0;
  for (uint64_t id = 1, count = 4 + random() % 7; id <= count; ++id) {
    const pb::Copy copy = MakeCopy(id, static_cast<char>('a' + random() % 3));
    const uint64_t role = random() % 10;
    if (role == 0) *membership.add_learners() = copy;
    if (role > 1) *membership.add_voters() = copy;
    if (is_joint && role != 0 && role != 2) *membership.add_next_voters() = copy;
  }
  return membership;
}

pb::Membership MakeSixCopyMembership() {
  pb::Membership membership;
  for (int index = 0; index < 6; ++index)
    *membership.add_voters() = MakeCopy(index + 1, static_cast<char>('a' + index / 2));
  return membership;
}

TEST(QuorumTest, SixCopiesWriteOnAnyFourAndReadOnAnyThree) {
  const QuorumRule rule(MakeSixCopyMembership());
  for (MemberSet members = 0; members < 64; ++members) {
    EXPECT_EQ(rule.IsWriteQuorum(members), std::popcount(members) >= 4);
    EXPECT_EQ(rule.IsReadQuorum(members), std::popcount(members) >= 3);
  }
}

TEST(QuorumTest, AgreesWithTheNaiveDefinition) {
  std::mt19937_64 random(1);
  int write_quorum_count = 0;
  for (int iteration = 0; iteration < 5000; ++iteration) {
    const pb::Membership membership = DrawMembership(random);
    const QuorumRule rule(membership);
    const auto is_naive_quorum = [&](MemberSet members) {
      return HasNaiveWriteQuorum(rule, membership.voters(), members) &&
             (membership.next_voters().empty() || HasNaiveWriteQuorum(rule, membership.next_voters(), members));
    };
    const uint64_t bits = random();
    const auto members = static_cast<MemberSet>(bits | bits >> 32);
    ASSERT_EQ(rule.IsWriteQuorum(members), is_naive_quorum(members)) << membership.DebugString();
    ASSERT_EQ(rule.IsReadQuorum(~members), !HasNaiveWriteQuorum(rule, membership.voters(), members));
    write_quorum_count += rule.IsWriteQuorum(members) ? 1 : 0;

    std::vector<Lsn> lsns(rule.GetMembers().size());
    std::ranges::generate(lsns, [&] { return Lsn(1, random() % 4); });
    Lsn expected;
    for (uint64_t counter = 0; counter < 4; ++counter) {
      const Lsn lsn(1, counter);
      if (is_naive_quorum(rule.SelectMembers([&](size_t index) { return lsns[index] >= lsn; }))) expected = lsn;
    }
    ASSERT_EQ(rule.GetQuorumLsn(lsns), expected);
  }
  EXPECT_GT(write_quorum_count, 500);
}

TEST(QuorumTest, EveryReadQuorumMeetsEveryWriteQuorum) {
  std::mt19937_64 random(2);
  for (int iteration = 0; iteration < 300; ++iteration) {
    const QuorumRule rule(DrawMembership(random));
    for (MemberSet members = 0; members < GetMemberBit(rule.GetMembers().size()); ++members) {
      ASSERT_FALSE(rule.IsWriteQuorum(members) && rule.IsReadQuorum(~members));
    }
  }
}

// Gives each of the first `member_count` members one of four states, from two bits of `code`.
ReadReplies DecodeReplies(uint64_t code, size_t member_count) {
  ReadReplies replies;
  for (size_t index = 0; index < member_count; ++index, code >>= 2) {
    if (code % 4 == 1) replies.verified |= GetMemberBit(index);
    if (code % 4 == 2) replies.unverified |= GetMemberBit(index);
    if (code % 4 == 3) replies.lost |= GetMemberBit(index);
  }
  return replies;
}

TEST(QuorumTest, SixCopiesAreTrustedWithThreeVerifiedOrAnyFiveOrAllThatAreNotLost) {
  const QuorumRule rule(MakeSixCopyMembership());
  for (uint64_t code = 0; code < 4096; ++code) {
    const ReadReplies replies = DecodeReplies(code, 6);
    const int reply_count = std::popcount(replies.verified | replies.unverified);
    const bool is_expected = std::popcount(replies.verified) >= 3 || reply_count >= 5 ||
                             (reply_count >= 3 && reply_count + std::popcount(replies.lost) == 6);
    ASSERT_EQ(rule.IsTrustedReadQuorum(replies), is_expected) << code;
    ASSERT_EQ(std::popcount(rule.GetAwaitedVoters(replies)),
              is_expected ? 0 : 6 - reply_count - std::popcount(replies.lost));
  }
}

TEST(QuorumTest, DamagedTailsBlockOnlyTogetherWithALoss) {
  const QuorumRule rule(MakeSixCopyMembership());
  EXPECT_TRUE(rule.IsTrustedReadQuorum({.unverified = 0b011111, .damaged = 0b011111}));
  EXPECT_TRUE(rule.IsTrustedReadQuorum({.unverified = 0b011111, .lost = 0b100000, .damaged = 0b000111}));
  EXPECT_FALSE(rule.IsTrustedReadQuorum(
      {.unverified = 0b011111, .lost = 0b100000, .damaged = 0b000111, .declared_lost = 0b100000}));
  EXPECT_TRUE(rule.IsTrustedReadQuorum({.unverified = 0b001111, .lost = 0b110000, .damaged = 0b000001}));
  EXPECT_FALSE(rule.IsTrustedReadQuorum({.unverified = 0b001111, .lost = 0b110000, .damaged = 0b000011}));
  EXPECT_FALSE(rule.IsTrustedReadQuorum({.unverified = 0b000111, .lost = 0b111000, .damaged = 0b000001}));
}

TEST(QuorumTest, ReplyOfALostCopyDoesNotCount) {
  const QuorumRule rule(MakeSixCopyMembership());
  EXPECT_TRUE(rule.IsTrustedReadQuorum({.verified = 0b000111}));
  EXPECT_FALSE(rule.IsTrustedReadQuorum({.verified = 0b000111, .lost = 0b000001}));
}

TEST(QuorumTest, TrustedReadQuorumSurvivesEveryAllowedSetOfOldCopies) {
  std::mt19937_64 random(3);
  int trusted_count = 0;
  for (int iteration = 0; iteration < 20000; ++iteration) {
    const pb::Membership membership = DrawMembership(random);
    const QuorumRule rule(membership);
    const ReadReplies replies = DecodeReplies(random(), rule.GetMembers().size());
    std::map<std::string, int> site_counts;
    int lost_count = 0;
    for (const pb::Copy& copy : membership.voters()) {
      if (Contains(rule, replies.lost, copy) && ++site_counts[copy.site()] <= 2) ++lost_count;
    }
    bool is_expected = true;
    for (MemberSet old = 0; old <= replies.unverified; ++old) {
      if ((old & ~replies.unverified) != 0 || std::popcount(old) > std::clamp(3 - lost_count, 0, 2)) continue;
      is_expected &= rule.IsReadQuorum((replies.verified | replies.unverified) & ~old);
    }
    ASSERT_EQ(rule.IsTrustedReadQuorum(replies), is_expected) << membership.DebugString();
    trusted_count += is_expected ? 1 : 0;
  }
  EXPECT_GT(trusted_count, 2000);
  EXPECT_LT(trusted_count, 18000);
}

}  // namespace
}  // namespace hexad
