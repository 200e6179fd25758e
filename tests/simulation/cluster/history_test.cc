#include "simulation/cluster/history.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace hexad::simulation {
namespace {

using testing::HasSubstr;

class HistoryTest : public testing::Test {
 protected:
  // `predecessors` maps each written group to the head that the transaction read.
  TransactionId CommitTransaction(Lsn lsn, const std::map<GroupIndex, TransactionId>& predecessors) {
    const TransactionId id = history.BeginTransaction();
    for (const auto& [group, predecessor] : predecessors) {
      history.RecordWrite(id, group, {predecessor, {}});
    }
    EXPECT_TRUE(history.RecordLsn(id, lsn).ok());
    return id;
  }

  std::string ReadHeads(bool is_writer, const std::map<GroupIndex, TransactionId>& heads, Lsn visible_lsn = {}) {
    History::Read read = history.BeginRead(0, is_writer, visible_lsn);
    read.heads = heads;
    return history.FinishRead(read).ToString();
  }

  History history{2, 0, 1};
};

TEST_F(HistoryTest, AcceptsCutOfUnconfirmedCommit) {
  CommitTransaction({2, 1}, {{0, 0}});
  const TransactionId replacement = CommitTransaction({4, 1}, {{0, 0}});
  EXPECT_EQ(ReadHeads(true, {{0, replacement}, {1, 0}}), "OK");
}

TEST_F(HistoryTest, DetectsLostCommit) {
  ASSERT_TRUE(history.ConfirmTransaction(CommitTransaction({2, 1}, {{0, 0}})).ok());
  EXPECT_THAT(history.ConfirmTransaction(CommitTransaction({4, 1}, {{0, 0}})).ToString(), HasSubstr("lost commit"));
}

TEST_F(HistoryTest, DetectsStaleReadOnWriterOnly) {
  ASSERT_TRUE(history.ConfirmTransaction(CommitTransaction({2, 1}, {{0, 0}})).ok());
  EXPECT_EQ(ReadHeads(false, {{0, 0}}), "OK");
  EXPECT_THAT(ReadHeads(true, {{0, 0}}), HasSubstr("stale read"));
}

TEST_F(HistoryTest, DetectsReplicaMovingBackward) {
  EXPECT_EQ(ReadHeads(false, {{0, CommitTransaction({2, 1}, {{0, 0}})}}), "OK");
  EXPECT_THAT(ReadHeads(false, {{0, 0}}), HasSubstr("stale read"));
}

TEST_F(HistoryTest, DetectsTornTransaction) {
  const TransactionId id = CommitTransaction({2, 1}, {{0, 0}, {1, 0}});
  EXPECT_THAT(ReadHeads(false, {{0, id}, {1, 0}}), HasSubstr("not a prefix"));
}

TEST_F(HistoryTest, DetectsReorderedIndependentCommits) {
  CommitTransaction({2, 1}, {{0, 0}});
  EXPECT_THAT(ReadHeads(false, {{0, 0}, {1, CommitTransaction({2, 2}, {{1, 0}})}}), HasSubstr("not a prefix"));
}

TEST_F(HistoryTest, DetectsUnknownCommitAppearingLater) {
  const TransactionId id = CommitTransaction({2, 1}, {{0, 0}});
  EXPECT_EQ(ReadHeads(true, {{0, 0}}, {4, 0}), "OK");
  EXPECT_THAT(ReadHeads(true, {{0, id}}), HasSubstr("not a prefix"));
}

TEST_F(HistoryTest, DetectsRefusedTransaction) {
  const TransactionId id = CommitTransaction({2, 1}, {{0, 0}});
  ASSERT_TRUE(history.RecordRefusal(id).ok());
  EXPECT_THAT(ReadHeads(true, {{0, id}}), HasSubstr("refused"));
}

TEST_F(HistoryTest, LostSuffixMustStillLeavePrefix) {
  const TransactionId first = CommitTransaction(Lsn(1, 10), {{0, 0}});
  const TransactionId second = CommitTransaction(Lsn(1, 20), {{1, 0}});
  ASSERT_TRUE(history.ConfirmTransaction(second).ok());
  history.AllowLostSuffix();
  EXPECT_EQ(ReadHeads(true, {{0, first}, {1, 0}}, Lsn(3, 0)), "OK");
  EXPECT_THAT(ReadHeads(true, {{0, 0}, {1, second}}), HasSubstr("not a prefix"));
}

}  // namespace
}  // namespace hexad::simulation
