#include "sql/row_codec.h"

#include <gtest/gtest.h>

#include <random>

#include "engine/error.h"
#include "sql/types.h"

namespace hexad::sql {
namespace {

// Draws values of every magnitude, with many near-duplicates.
Value GenerateValue(TypeId type, std::mt19937_64& random) {
  if (random() % 10 == 0) return {};
  const auto draw_integer = [&] { return static_cast<int64_t>(random()) >> random() % 64; };
  if (type == TypeId::kInt8) return random() % 20 == 0 ? INT64_MIN : draw_integer();
  if (type == TypeId::kNumeric) {
    const __int128 factor = random() % 2 == 0 ? 10 : draw_integer();
    return Numeric{draw_integer() * factor, static_cast<int32_t>(random() % 42)};
  }
  const bool is_binary = type == TypeId::kBytea || type == TypeId::kUuid;
  const std::string_view alphabet = is_binary ? std::string_view("\0\1\2\xfe\xff", 5) : "\1 a~";
  std::string bytes(type == TypeId::kUuid ? 16 : random() % 4, '\0');
  for (char& byte : bytes) byte = alphabet[random() % alphabet.size()];
  return bytes;
}

std::strong_ordering CompareWithNullLast(TypeId type, const Value& left, const Value& right) {
  return IsNull(left) || IsNull(right) ? IsNull(left) <=> IsNull(right) : CompareValues(type, left, right);
}

std::string FormatValue(TypeId type, const Value& value) {
  std::string text = IsNull(value) ? "NULL" : "value ";
  if (!IsNull(value)) AppendEncodedValue(type, Format::kText, value, {}, text);
  return text;
}

std::string EncodeKey(TypeId type, const Value& value) {
  std::string key;
  AppendKeyColumn(type, value, key);
  return key;
}

class RowCodecTest : public testing::TestWithParam<TypeId> {
 protected:
  static constexpr int kIterationCount = 20'000;
  std::mt19937_64 random_{1};
};

TEST_P(RowCodecTest, KeysSortLikeValuesAndRoundTrip) {
  const TypeId type = GetParam();
  for (int i = 0; i < kIterationCount; ++i) {
    const Value left = GenerateValue(type, random_);
    const Value right = GenerateValue(type, random_);
    const std::string left_key = EncodeKey(type, left);
    const std::string right_key = EncodeKey(type, right);
    ASSERT_EQ(left_key <=> right_key, CompareWithNullLast(type, left, right)) << FormatValue(type, left);
    ASSERT_NE(left_key.front(), '\xff');
    ASSERT_TRUE(left_key == right_key || !right_key.starts_with(left_key));

    const std::string both_keys = left_key + right_key;
    std::string_view rest = both_keys;
    Value decoded;
    ReadKeyColumn(type, rest, decoded);
    ASSERT_EQ(rest, right_key);
    ASSERT_TRUE(CompareWithNullLast(type, decoded, left) == 0);
    ASSERT_TRUE(!IsKeyEncodingLossless(type) || FormatValue(type, decoded) == FormatValue(type, left));
  }
}

TEST_P(RowCodecTest, RowsRoundTripAndDetectTruncation) {
  const TypeId type = GetParam();
  for (int i = 0; i < kIterationCount / 4; ++i) {
    const Value value = GenerateValue(type, random_);
    std::string row;
    AppendRowColumn(type, GenerateValue(type, random_), row);
    AppendRowColumn(type, value, row);
    std::string_view rest = row;
    SkipRowColumn(type, rest);
    std::string_view truncated = rest.substr(0, rest.size() - 1);
    Value decoded;
    ASSERT_THROW(ReadRowColumn(type, truncated, decoded), engine::Error);
    ReadRowColumn(type, rest, decoded);
    ASSERT_EQ(rest, "");
    ASSERT_EQ(FormatValue(type, decoded), FormatValue(type, value));
  }
}

INSTANTIATE_TEST_SUITE_P(Types, RowCodecTest,
                         testing::Values(TypeId::kInt8, TypeId::kNumeric, TypeId::kText, TypeId::kChar, TypeId::kBytea,
                                         TypeId::kUuid),
                         [](const auto& info) { return FormatTypeName({info.param}); });

TEST(RowCodec, SmallValuesAreCompact) {
  EXPECT_EQ(EncodeKey(TypeId::kInt8, int64_t{15}).size(), 1);
  EXPECT_EQ(EncodeKey(TypeId::kInt8, int64_t{1'000'000}).size(), 3);
  std::string row;
  AppendRowColumn(TypeId::kInt8, {}, row);
  AppendRowColumn(TypeId::kInt8, int64_t{-64}, row);
  AppendRowColumn(TypeId::kChar, std::string(84, ' '), row);
  EXPECT_EQ(row.size(), 4);
}

}  // namespace
}  // namespace hexad::sql
