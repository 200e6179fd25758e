#include "volume/writer/durability_tracker.h"

#include <gtest/gtest.h>

#include "unit/volume/test_routes.h"

namespace hexad::volume {
namespace {

class DurabilityTrackerTest : public testing::Test, protected TestRoutes {
 protected:
  DurabilityTrackerTest() {
    tracker_.SetRoute(MakeRoute(0, 1, kSixCopies));
    tracker_.SetRoute(MakeRoute(1, 1, kSixCopies));
  }

  // The chunk's bytes are the digit of `counter`.
  void AddBatch(uint64_t counter, SegmentId segment) {
    tracker_.AddBatch(std::make_shared<Batch>(
        Batch{.end = Lsn(2, counter), .encoded_chunks = std::to_string(counter), .chunks = {{segment, 0, 1}}}));
  }

  void Acknowledge(std::initializer_list<int> nodes, SegmentId segment, uint64_t counter, uint32_t membership_epoch = 1,
                   pb::CopyState state = pb::COPY_READY) {
    for (const int node : nodes) {
      pb::CopyStatus status;
      status.set_segment(segment);
      status.set_copy_id(node + 1);
      status.set_membership_epoch(membership_epoch);
      status.set_scl(Lsn(2, counter).GetValue());
      status.set_state(state);
      tracker_.RecordStatus(GetNode(node), status);
    }
  }

  uint64_t GetCompleteCounter() {
    while (const BatchPointer batch = tracker_.TakeCompleteBatch()) complete_counter_ = batch->end.GetCounter();
    return complete_counter_;
  }

  DurabilityTracker tracker_;
  uint64_t complete_counter_ = 0;
};

TEST_F(DurabilityTrackerTest, CompletesBatchesInOrderOnTheFourthCopy) {
  AddBatch(1, 0);
  AddBatch(2, 1);
  Acknowledge(kSixCopies, 1, 2);
  Acknowledge({0, 1, 4, 4}, 0, 1);
  EXPECT_EQ(GetCompleteCounter(), 0);
  Acknowledge({9}, 0, 1);
  EXPECT_EQ(GetCompleteCounter(), 2);
}

TEST_F(DurabilityTrackerTest, IgnoresNonMembersAndCopiesWithUnknownScl) {
  AddBatch(1, 0);
  Acknowledge({0, 1, 4, 10}, 0, 1);
  Acknowledge({5}, 0, 1, 1, pb::COPY_FILLING);
  Acknowledge({8}, 0, 1, 1, pb::COPY_FAILED);
  EXPECT_EQ(GetCompleteCounter(), 0);
}

TEST_F(DurabilityTrackerTest, CountsANewerMembershipsAcknowledgementOnlyUnderThatMembership) {
  AddBatch(1, 0);
  Acknowledge({0, 1, 4}, 0, 1);
  Acknowledge({9}, 0, 1, 2);
  EXPECT_EQ(GetCompleteCounter(), 0);
  tracker_.SetRoute(MakeRoute(0, 2, kSixCopies, {0, 1, 4, 5, 8, 10}));
  EXPECT_EQ(GetCompleteCounter(), 0) << "only the old set has a quorum";
  Acknowledge({10}, 0, 1, 2);
  EXPECT_EQ(GetCompleteCounter(), 1);
}

TEST_F(DurabilityTrackerTest, TargetIsThePgclAndNeverFalls) {
  const std::array opened_lsns = {Lsn(1, 7), Lsn(1, 9)};
  tracker_ = DurabilityTracker(opened_lsns);
  tracker_.SetRoute(MakeRoute(0, 1, kSixCopies));
  tracker_.SetRoute(MakeRoute(1, 3, kSixCopies));
  AddBatch(1, 1);
  AddBatch(2, 0);
  AddBatch(3, 0);
  // Above VCL, which waits for segment 1.
  Acknowledge({0, 1, 4, 5}, 0, 2);
  Acknowledge({0, 1, 4}, 0, 3);
  tracker_.DiscardAcknowledgements(GetNode(0));
  Acknowledge({0}, 0, 0, 1, pb::COPY_UNVERIFIED);

  const pb::VerificationTargets targets = tracker_.ListVerificationTargets(GetNode(0));
  ASSERT_EQ(targets.targets_size(), 2);
  EXPECT_EQ(targets.targets(0).pgcl(), Lsn(2, 2).GetValue());
  EXPECT_EQ(targets.targets(1).pgcl(), Lsn(1, 9).GetValue());
  EXPECT_EQ(targets.targets(1).membership_epoch(), 3);
  EXPECT_EQ(tracker_.ListVerificationTargets(GetNode(2)).targets_size(), 0);
}

TEST_F(DurabilityTrackerTest, DiscardsCountedAndDeferredAcknowledgementsOfAStream) {
  AddBatch(1, 0);
  Acknowledge({0, 1}, 0, 1);
  Acknowledge({4}, 0, 1, /*membership_epoch=*/2);
  tracker_.DiscardAcknowledgements(GetNode(0));
  tracker_.DiscardAcknowledgements(GetNode(4));
  tracker_.SetRoute(MakeRoute(0, 2, kSixCopies));
  Acknowledge({5, 8}, 0, 1);
  EXPECT_EQ(GetCompleteCounter(), 0);
  Acknowledge({0}, 0, 1, 1, pb::COPY_UNVERIFIED);
  EXPECT_EQ(GetCompleteCounter(), 1);
}

TEST_F(DurabilityTrackerTest, IgnoresAnAcknowledgementOnAnotherNodesStream) {
  AddBatch(1, 0);
  Acknowledge({0, 1, 4}, 0, 1);
  pb::CopyStatus status;
  status.set_copy_id(6);
  status.set_scl(Lsn(2, 1).GetValue());
  status.set_state(pb::COPY_READY);
  tracker_.RecordStatus(GetNode(8), status);
  EXPECT_EQ(GetCompleteCounter(), 0);
  tracker_.RecordStatus(GetNode(5), status);
  EXPECT_EQ(GetCompleteCounter(), 1);
}

std::string JoinChunks(std::span<const ChunkSelection> selections) {
  std::string chunks;
  AppendSelectedChunks(selections, SIZE_MAX, chunks);
  return chunks;
}

TEST_F(DurabilityTrackerTest, ListsOnlyTheChunksThatANodeLacks) {
  for (uint64_t counter = 1; counter <= 4; ++counter) AddBatch(counter, counter % 2);
  Acknowledge({0}, 1, 1);
  EXPECT_EQ(JoinChunks(tracker_.ListMissingChunks(GetNode(0), Lsn())), "234");
  EXPECT_EQ(JoinChunks(tracker_.ListMissingChunks(GetNode(0), Lsn(2, 2), Lsn(2, 3))), "3");
  EXPECT_EQ(JoinChunks(tracker_.ListMissingChunks(GetNode(2), Lsn())), "");
}

TEST_F(DurabilityTrackerTest, CollectsALongBacklogInPieces) {
  for (uint64_t counter = 1; counter <= 3; ++counter) AddBatch(counter, 0);
  std::string first_piece;
  std::string last_piece;
  EXPECT_EQ(AppendSelectedChunks(tracker_.ListMissingChunks(GetNode(0), Lsn()), 2, first_piece), Lsn(2, 2));
  EXPECT_EQ(AppendSelectedChunks(tracker_.ListMissingChunks(GetNode(0), Lsn(2, 2)), 2, last_piece), std::nullopt);
  EXPECT_EQ(first_piece + "," + last_piece, "12,3");
}

TEST_F(DurabilityTrackerTest, NarrowedBatchOmitsItsChunksWithAWriteQuorum) {
  for (uint64_t counter = 1; counter <= 4; ++counter) AddBatch(counter, counter % 2);
  Acknowledge({4, 5, 8, 9}, 0, 2);
  EXPECT_EQ(JoinChunks(tracker_.ListMissingChunks(GetNode(0), Lsn())), "1234");
  EXPECT_EQ(tracker_.NarrowBatch(Lsn(2, 1)).size(), 1);
  EXPECT_EQ(tracker_.NarrowBatch(Lsn(2, 2)).size(), 0);
  EXPECT_EQ(JoinChunks(tracker_.ListMissingChunks(GetNode(0), Lsn())), "134");
}

TEST_F(DurabilityTrackerTest, CopyBehindPgclLagsOnlyOnRequest) {
  for (uint64_t counter = 1; counter <= 2; ++counter) AddBatch(counter, 0);
  Acknowledge({0, 1, 4}, 0, 2);
  Acknowledge({5}, 0, 1);
  EXPECT_EQ(tracker_.ListLaggingNodes(kNoDeadline), std::set<size_t>({5, 8, 9}));
  EXPECT_EQ(tracker_.ListLaggingNodes(kNoDeadline, {}, /*includes_copies_behind=*/false), std::set<size_t>({5}));
}

TEST_F(DurabilityTrackerTest, RecentBatchIsReadableOnlyWithItsQuorum) {
  const TimePoint earlier_time = TimePoint() - 1ms;
  tracker_.SetReadableSiteCount(2);
  for (uint64_t counter = 1; counter <= 2; ++counter) AddBatch(counter, 0);
  Acknowledge({0, 4}, 0, 2);
  EXPECT_EQ(tracker_.TakeReadableBatch(earlier_time), nullptr);
  Acknowledge({1, 5}, 0, 1);
  EXPECT_NE(tracker_.TakeReadableBatch(earlier_time), nullptr);
  EXPECT_EQ(tracker_.TakeReadableBatch(earlier_time), nullptr);
  EXPECT_NE(tracker_.TakeReadableBatch(TimePoint()), nullptr);
}

TEST_F(DurabilityTrackerTest, ReadableBatchIsInTwoSitesUnlessOneSuffices) {
  tracker_.SetReadableSiteCount(2);
  for (uint64_t counter = 1; counter <= 2; ++counter) AddBatch(counter, 0);
  Acknowledge({0, 1}, 0, 2);
  EXPECT_EQ(tracker_.TakeReadableBatch(), nullptr);
  Acknowledge({4}, 0, 1);
  EXPECT_NE(tracker_.TakeReadableBatch(), nullptr);
  EXPECT_EQ(tracker_.TakeReadableBatch(), nullptr);
  tracker_.SetReadableSiteCount(1);
  EXPECT_NE(tracker_.TakeReadableBatch(), nullptr);
  EXPECT_EQ(GetCompleteCounter(), 0);
}

TEST_F(DurabilityTrackerTest, RedistributedChunkCountsEarlierStatusesAndLowersNoTarget) {
  tracker_ = DurabilityTracker(std::vector{Lsn(2, 5)});
  tracker_.SetRoute(MakeRoute(0, 1, kSixCopies));
  Acknowledge({0, 1, 4, 5}, 0, 3);
  AddBatch(3, 0);
  EXPECT_EQ(GetCompleteCounter(), 3);
  EXPECT_EQ(tracker_.ListVerificationTargets(GetNode(8)).targets(0).pgcl(), Lsn(2, 5).GetValue());
}

TEST_F(DurabilityTrackerTest, OnlyNodesThatOweChunkWithoutQuorumAreLagging) {
  AddBatch(1, 0);
  AddBatch(2, 1);
  Acknowledge({0, 1, 4, 5}, 1, 2);
  Acknowledge({0, 8}, 0, 1);
  // Node 9 has the chunk, although its acknowledgement does not count yet.
  Acknowledge({9}, 0, 1, /*membership_epoch=*/2);
  EXPECT_EQ(tracker_.ListLaggingNodes(TimePoint()), (std::set<size_t>{1, 4, 5}));
}

TEST_F(DurabilityTrackerTest, RecentBatchMakesNoNodeLagging) {
  AddBatch(1, 0);
  Acknowledge({0, 1, 4}, 0, 1);
  tracker_.AddBatch(std::make_shared<Batch>(
      Batch{.end = Lsn(2, 2), .append_time = TimePoint(1s), .encoded_chunks = "22", .chunks = {{0, 0, 1}, {1, 1, 1}}}));
  EXPECT_EQ(tracker_.ListLaggingNodes(TimePoint(999ms)), (std::set<size_t>{5, 8, 9}));
  EXPECT_EQ(tracker_.ListLaggingNodes(TimePoint(1s)), (std::set<size_t>{0, 1, 4, 5, 8, 9}));
}

}  // namespace
}  // namespace hexad::volume
