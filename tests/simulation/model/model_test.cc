// Each rule of I6 holds in its model, and each model finds the data loss that follows when one rule is weakened.
// The tests named DISABLED_ take minutes and gigabytes. docs/simulation.md says when to run them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "simulation/model/erasure_model.h"
#include "simulation/model/segment_model.h"
#include "simulation/model/start_model.h"
#include "simulation/model/torn_log_model.h"

namespace hexad::simulation {
namespace {

using enum WeakenedRule;

// `min_state_count` keeps a model in which nothing can happen from passing.
void ExpectNoViolation(const SearchResult& result, size_t min_state_count) {
  fmt::print("{} states\n", result.state_count);
  EXPECT_EQ(result.FormatCounterexample(), "");
  EXPECT_GE(result.state_count, min_state_count);
}

void ExpectViolation(const SearchResult& result, const std::string& prefix) {
  fmt::print("{} ({} states)\n", result.FormatCounterexample(), result.state_count);
  EXPECT_THAT(result.violation, testing::StartsWith(prefix));
}

SearchResult SearchSegment(const SegmentModelOptions& options) { return SearchAllStates(SegmentModel(options)); }

TEST(QuorumModelTest, TrustedReadQuorumMatchesItsDefinitionForAllReplies) {
  for (const Layout& layout : {kSixVoters, kTenVoters, kReplaceSite}) {
    const LayoutQuorums quorums(layout);
    const Mask end = GetBit(static_cast<int>(layout.sites.size()));
    for (const int membership : {kJoint, kNew}) {
      for (Mask code = 0; code < end * end; ++code) {
        // Of a copy that has not replied, the second bit means lost. Of one that has, it means unverified.
        const Mask repliers = code % end;
        const Mask unverified = code / end & repliers;
        const Mask lost = code / end & ~repliers;
        const int excluded_count = std::clamp(3 - quorums.CountVotes(lost & quorums.GetReadVoters(membership)), 0, 2);
        ASSERT_EQ(quorums.IsTrustedReadQuorum(repliers, unverified, lost, membership),
                  quorums.IsReadQuorumWithout(repliers, unverified, excluded_count, membership))
            << fmt::format("{}: repliers {:#b}, unverified {:#b}, lost {:#b}", layout.sites, repliers, unverified,
                           lost);
      }
    }
  }
}

TEST(SegmentModelTest, RecoveryKeepsCommits) { ExpectNoViolation(SearchSegment({}), 100'000); }

TEST(SegmentModelTest, TenVotersKeepCommits) {
  ExpectNoViolation(SearchSegment({.layout = kTenVoters, .recovery_count = 0}), 20'000);
}

TEST(SegmentModelTest, ReplacingCopyKeepsCommits) {
  ExpectNoViolation(SearchSegment({.layout = kReplaceCopy, .recovery_count = 0, .max_rollback_count = 2}), 400'000);
}

TEST(SegmentModelTest, WeakenedReadQuorumLosesCommit) {
  for (const WeakenedRule rule : {kMergeAmongPeers, kExcludeOneCopy, kAssumeTwoFaults}) {
    ExpectViolation(SearchSegment({.weakened_rule = rule}), "lost");
  }
}

TEST(SegmentModelTest, WeakenedVerificationLosesCommit) {
  for (const WeakenedRule rule : {kKeepAcknowledgements, kSkipPgcl, kSkipEtcdAtStart}) {
    ExpectViolation(SearchSegment({.weakened_rule = rule}), "lost");
  }
  ExpectViolation(SearchSegment({.layout = kReplaceCopy, .recovery_count = 0, .weakened_rule = kVerifyWithoutI10}),
                  "lost");
}

TEST(SegmentModelTest, LeadershipRoundOfTwoCopiesConfirmsDeposedWriter) {
  ExpectViolation(SearchSegment({.weakened_rule = kTwoCopyLeadershipRound}), "stale");
}

TEST(SegmentModelTest, EtcdRollbackLetsTwoWritersCommit) {
  ExpectViolation(SearchSegment({.property = "diverged", .weakened_rule = kEtcdRollsBack}), "diverged");
}

TEST(SegmentModelTest, FaultMustCountUntilReadQuorumsThatSawItEnd) {
  ExpectViolation(
      SearchSegment(
          {.layout = kReplaceCopy, .recovery_count = 0, .max_lost_count = 0, .weakened_rule = kFaultEndsDuringAttempt}),
      "lost");
}

TEST(SegmentModelTest, EmptyDirectoryMustCountAsFaultEvenIfDiskReturns) {
  ExpectViolation(SearchSegment({.weakened_rule = kTemporaryLossIsFree}), "lost");
}

// The names are those of the tests.
constexpr std::array<std::pair<const char*, Layout>, 6> kLargerLayouts{
    {{"TenVoters", kTenVoters},
     {"ReplaceCopy", kReplaceCopy},
     {"ReplaceSite", kReplaceSite},
     {"AddLogOnlyVoters", kAddLogOnlyVoters},
     {"RemoveLogOnlyVoters", kRemoveLogOnlyVoters},
     {"RemoveOneLogOnlyVoter", kRemoveOneLogOnlyVoter}}};

class LargerLayoutTest : public testing::TestWithParam<size_t> {
 protected:
  static SearchResult Walk(WeakenedRule rule, int walk_count) {
    return WalkRandomly(SegmentModel({.layout = kLargerLayouts[GetParam()].second,
                                      .recovery_count = 2,
                                      .record_count = 2,
                                      .has_power_loss = true,
                                      .weakened_rule = rule}),
                        walk_count);
  }
};

TEST_P(LargerLayoutTest, RandomWalksWithTwoRecoveriesKeepCommits) { ExpectNoViolation(Walk(kNone, 4000), 200'000); }

TEST_P(LargerLayoutTest, RandomWalksFindWeakenedRules) {
  for (const WeakenedRule rule : {kExcludeOneCopy, kSkipPgcl}) {
    ExpectViolation(Walk(rule, 4000), "lost");
  }
}

TEST_P(LargerLayoutTest, DISABLED_LongRandomWalksKeepCommits) { ExpectNoViolation(Walk(kNone, 300'000), 15'000'000); }

INSTANTIATE_TEST_SUITE_P(, LargerLayoutTest, testing::Range<size_t>(0, kLargerLayouts.size()),
                         [](const auto& parameter) { return kLargerLayouts[parameter.param].first; });

TEST(SegmentModelTest, SclOfUnverifiedLeavingVoterLosesCommit) {
  const SegmentModel model({.layout = kRemoveLogOnlyVoters, .weakened_rule = kTrustUnverifiedLeavingVoter});
  ExpectViolation(WalkRandomly(model, 40'000), "lost");
}

TEST(SegmentModelTest, DISABLED_RecoveryDuringReplacementKeepsCommits) {
  ExpectNoViolation(
      SearchSegment(
          {.layout = kReplaceCopy, .appending_writer_count = 1, .max_rollback_count = 2, .has_simple_recovery = true}),
      1'000'000);
}

TEST(SegmentModelTest, RecoveryOfTenVotersKeepsCommits) {
  ExpectNoViolation(
      SearchSegment(
          {.layout = kTenVoters, .appending_writer_count = 1, .max_rollback_count = 2, .has_simple_recovery = true}),
      1'000'000);
}

TEST(StartModelTest, OldDiskIsNeverVerified) {
  ExpectNoViolation(SearchAllStates(StartModel{}), 2'000'000);
  ExpectNoViolation(SearchAllStates(StartModel{.has_second_machine = false, .has_etcd_rollback = true}), 1'000'000);
}

TEST(StartModelTest, InterruptedStartsVerifyNoOldDisk) {
  ExpectNoViolation(SearchAllStates(StartModel{.has_interrupted_starts = true}), 2'000'000);
  ExpectViolation(SearchAllStates(StartModel{.has_interrupted_starts = true, .has_compare_and_swap = false}), "lost");
}

TEST(StartModelTest, WeakerEvidenceVerifiesOldDisk) {
  for (const StartModel& model :
       {StartModel{
            .has_second_machine = false, .has_run_id = false, .checks_registration = false, .has_disk_flag = true},
        StartModel{.has_second_machine = false, .has_run_id = false, .checks_registration = false},
        StartModel{.has_second_machine = false, .has_etcd_rollback = true, .has_stop_record = true},
        StartModel{.checks_registration = false}}) {
    ExpectViolation(SearchAllStates(model), "lost");
  }
}

TEST(TornLogModelTest, RecoveryNeverOpensWithGap) { ExpectNoViolation(SearchAllStates(TornLogModel{}), 100'000); }

TEST(TornLogModelTest, WeakerCheckOpensWithGap) {
  for (const TornLogModel& model : {TornLogModel{.has_check = false}, TornLogModel{.counts_per_epoch = true},
                                    TornLogModel{.counts_at_scl = true}}) {
    ExpectViolation(SearchAllStates(model), "torn");
  }
}

TEST(ErasureModelTest, NoDirectoryOrEtcdErasesMember) { ExpectNoViolation(SearchAllStates(ErasureModel{}), 1'000'000); }

TEST(ErasureModelTest, InvalidatingFormerDiskErasesMember) {
  ExpectViolation(SearchAllStates(ErasureModel{.does_registration_invalidate_other_disks = true}), "erased");
}

TEST(ErasureModelTest, TrustingAnyEtcdErasesMember) {
  ExpectViolation(SearchAllStates(ErasureModel{.etcd_check = ErasureModel::EtcdCheck::kNone}), "erased");
}

TEST(ErasureModelTest, BackupOvertakesStoredRevision) {
  ExpectViolation(SearchAllStates(ErasureModel{.etcd_check = ErasureModel::EtcdCheck::kRevision}), "locked out");
}

}  // namespace
}  // namespace hexad::simulation
