#include "metadata/history.h"

#include <gtest/gtest.h>

namespace hexad::metadata {
namespace {

pb::MetadataPosition AddChange(uint64_t term_id, Revision revision, pb::MetadataHistory& history) {
  EnterTerm(term_id, history);
  SetNewestRevision(revision, history);
  return GetNewestPosition(history);
}

TEST(HistoryTest, RestoredHistoryLacksLaterChangesAtAnyRevision) {
  pb::MetadataHistory history;
  EXPECT_TRUE(ContainsPosition(history, pb::MetadataPosition()));
  const pb::MetadataPosition kept = AddChange(1, 10, history);
  pb::MetadataHistory restored = history;
  const pb::MetadataPosition lost_in_same_term = AddChange(1, 20, history);
  const pb::MetadataPosition lost_in_next_term = AddChange(2, 30, history);

  const pb::MetadataPosition diverged = AddChange(3, 20, restored);
  AddChange(3, 1000, restored);
  EXPECT_TRUE(ContainsPosition(restored, kept));
  EXPECT_FALSE(ContainsPosition(restored, lost_in_same_term));
  EXPECT_FALSE(ContainsPosition(restored, lost_in_next_term));
  EXPECT_TRUE(ContainsPosition(history, lost_in_same_term));
  EXPECT_FALSE(ContainsPosition(history, diverged));
}

TEST(HistoryTest, PrunedTermsAreContained) {
  pb::MetadataHistory history;
  std::vector<pb::MetadataPosition> positions;
  for (int term = 1; term <= 200; ++term) positions.push_back(AddChange(term, term, history));
  EXPECT_EQ(history.term_ends_size(), 64);
  for (const pb::MetadataPosition& position : positions) EXPECT_TRUE(ContainsPosition(history, position));
}

}  // namespace
}  // namespace hexad::metadata
