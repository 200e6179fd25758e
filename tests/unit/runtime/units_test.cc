#include "runtime/host/units.h"

#include <gtest/gtest.h>

namespace hexad {
namespace {

TEST(UnitsTest, ParsesBinaryAndDecimalSizes) {
  EXPECT_EQ(ParseSize("10GiB"), 10 * kGibibyte);
  EXPECT_EQ(ParseSize(" 1.5 mib "), 3 * kMebibyte / 2);
  EXPECT_EQ(ParseSize("2GB"), 2'000'000'000);
  EXPECT_EQ(ParseSize("4096"), 4096);
}

TEST(UnitsTest, RejectsAmbiguousOrImpossibleSizes) {
  for (const char* text : {"", "GiB", "10G", "1,5GiB", "-1MiB", "1e3", "nan", "inf", "9999999999TiB", "1MiB2"}) {
    EXPECT_EQ(ParseSize(text), std::nullopt) << text;
  }
}

TEST(UnitsTest, DurationNeedsUnit) {
  EXPECT_EQ(ParseDuration("250ms"), 250ms);
  EXPECT_EQ(ParseDuration("1.5m"), 90s);
  EXPECT_EQ(ParseDuration("60"), std::nullopt);
}

TEST(UnitsTest, FormatsWithLargestUnit) {
  EXPECT_EQ(FormatSize(0), "0B");
  EXPECT_EQ(FormatSize(3 * kGibibyte / 2), "1.5GiB");
  EXPECT_EQ(FormatDuration(90s), "1.5m");
}

}  // namespace
}  // namespace hexad
