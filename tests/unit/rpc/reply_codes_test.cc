#include "rpc/reply_codes.h"

#include <gtest/gtest.h>

namespace hexad {
namespace {

using namespace std::string_literals;

const std::string kBindAndNoData = "2\0\0\0\4n\0\0\0\4"s;
const std::string kTransactionReplies = kBindAndNoData + "C\0\0\0\12BEGIN\0"s + kBindAndNoData +
                                        "C\0\0\0\17INSERT 0 1\0"s + "2\0\0\0\4C\0\0\0\15UPDATE 1\0"s +
                                        "C\0\0\0\13COMMIT\0Z\0\0\0\5I"s;

TEST(ReplyCodes, EncodesEachStatementsRepliesInOneByte) {
  std::string encoded;
  ASSERT_TRUE(TryEncodeReplies(kTransactionReplies, encoded));
  // Proxies and servers of different releases must agree on these.
  EXPECT_EQ(encoded, (std::string{4, 1, 7, 15, 16, 0}));
}

TEST(ReplyCodes, RestoresEveryPartOfAStream) {
  const std::string stream = kTransactionReplies + "D\0\0\0\13\0\1\0\0\0\1x"s + kTransactionReplies;
  size_t encoded_count = 0;
  for (size_t begin = 0; begin < stream.size(); ++begin) {
    for (size_t size = 0; begin + size <= stream.size(); ++size) {
      const std::string data = stream.substr(begin, size);
      std::string encoded;
      std::string decoded = "previous";
      if (!TryEncodeReplies(data, encoded)) {
        ASSERT_EQ(encoded, "");
        continue;
      }
      ++encoded_count;
      ASSERT_LT(encoded.size(), data.size());
      ASSERT_TRUE(TryDecodeReplies(encoded, data.size(), decoded));
      ASSERT_EQ(decoded, data);
      ASSERT_FALSE(TryDecodeReplies(encoded, data.size() - 1, decoded));
    }
  }
  EXPECT_GT(encoded_count, stream.size());
}

TEST(ReplyCodes, RejectsAnUnknownCodeOrAMissingTerminator) {
  std::string decoded;
  EXPECT_FALSE(TryDecodeReplies("\xff\0"s, 1000, decoded));
  EXPECT_FALSE(TryDecodeReplies("\1", 1000, decoded));
  EXPECT_FALSE(TryDecodeReplies("", 1000, decoded));
}

}  // namespace
}  // namespace hexad
