#include "tools/bench/pipeline.h"

#include <gtest/gtest.h>

namespace hexad::bench {
namespace {

TEST(ClassifyFailureTest, NothingCommitsBeforeCommitIsSent) {
  EXPECT_EQ(ClassifyFailure("", true, false, false), Outcome::kRefused);
  EXPECT_EQ(ClassifyFailure("57P01", true, false, false), Outcome::kRefused);
}

TEST(ClassifyFailureTest, LostConnectionAfterCommitIsUnknown) {
  EXPECT_EQ(ClassifyFailure("", false, true, false), Outcome::kUnknown);
  EXPECT_EQ(ClassifyFailure("57P01", true, true, false), Outcome::kUnknown);
}

TEST(ClassifyFailureTest, OnlyAnIndefiniteErrorOfCommitIsUnknown) {
  for (const char* sql_state : {"08007", "40003", "XX000"}) {
    EXPECT_EQ(ClassifyFailure(sql_state, false, true, true), Outcome::kUnknown);
    EXPECT_EQ(ClassifyFailure(sql_state, false, true, false), Outcome::kRefused);
  }
  for (const char* sql_state : {"57P03", "40001", "25006"}) {
    EXPECT_EQ(ClassifyFailure(sql_state, false, true, true), Outcome::kRefused);
  }
}

}  // namespace
}  // namespace hexad::bench
