// The expected values are PostgreSQL 15's, except where a comment states a limit of this implementation.

#include "sql/types.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include "absl/strings/escaping.h"
#include "engine/error.h"

namespace hexad::sql {
namespace {

using enum TypeId;
using enum ArithmeticOperator;

Value Parse(TypeId type, std::string_view text, const TimeZone& zone = {}) {
  Value value;
  DecodeValue(type, Format::kText, text, {zone}, value);
  return value;
}

std::string Encode(TypeId type, const Value& value, const TimeZone& zone = {}, Format format = Format::kText) {
  std::string output;
  AppendEncodedValue(type, format, value, {zone}, output);
  return output;
}

// Returns the function's result, or "!" and the SQLSTATE that it throws.
template <typename Function>
std::string CaptureResult(Function function) {
  try {
    return function();
  } catch (const engine::Error& error) {
    return std::string("!") + error.sql_state;
  }
}

// Passes the value through the text input, both binary codecs and the text output.
std::string Normalize(TypeId type, std::string_view text, std::string_view zone_name = "UTC") {
  return CaptureResult([&] {
    const TimeZone zone = TimeZone::Load(zone_name);
    Value value;
    DecodeValue(type, Format::kBinary, Encode(type, Parse(type, text, zone), zone, Format::kBinary), {zone}, value);
    return Encode(type, value, zone);
  });
}

std::string Compute(TypeId type, std::string_view left, ArithmeticOperator operation, std::string_view right) {
  return CaptureResult([&] {
    Value value = Parse(type, left);
    ApplyArithmetic(operation, type, value, Parse(type, right));
    return Encode(type, value);
  });
}

std::string Cast(TypeId source, std::string_view text, Type target, CastContext context = CastContext::kAssignment) {
  return CaptureResult([&] {
    const TimeZone zone = TimeZone::Load("Europe/Berlin");
    Value value = Parse(source, text, zone);
    CastValue(source, target, context, {zone}, value);
    return Encode(target.id, value, zone);
  });
}

Type MakeNumericType(int precision, int scale) { return {kNumeric, (precision << 16 | scale) + kModifierOffset}; }

TEST(Integer, ParsesAndChecksRange) {
  EXPECT_EQ(Normalize(kInt4, " +42\n"), "42");
  EXPECT_EQ(Normalize(kInt2, "-32768"), "-32768");
  EXPECT_EQ(Normalize(kInt2, "32768"), "!22003");
  EXPECT_EQ(Normalize(kInt8, "-9223372036854775808"), "-9223372036854775808");
  EXPECT_EQ(Normalize(kInt8, "9223372036854775808"), "!22003");
  for (const char* text : {"", "+", "+-1", "1.0", "1 2", "0x10"}) EXPECT_EQ(Normalize(kInt4, text), "!22P02") << text;
  EXPECT_EQ(Normalize(kInt4, "1\xff"), "!22021");
}

TEST(Integer, DetectsOverflow) {
  EXPECT_EQ(Compute(kInt4, "2147483647", kAdd, "1"), "!22003");
  EXPECT_EQ(Compute(kInt8, "-9223372036854775808", kDivide, "-1"), "!22003");
  EXPECT_EQ(Compute(kInt8, "-9223372036854775808", kModulo, "-1"), "0");
  EXPECT_EQ(Compute(kInt8, "4294967296", kMultiply, "4294967296"), "!22003");
  EXPECT_EQ(Compute(kInt2, "-7", kDivide, "2"), "-3");
  EXPECT_EQ(Compute(kInt2, "1", kModulo, "0"), "!22012");
}

TEST(Boolean, AcceptsUniquePrefixes) {
  for (const char* text : {"t", "TRUE", " ye ", "on", "1"}) EXPECT_EQ(Normalize(kBoolean, text), "t") << text;
  for (const char* text : {"f", "No", "of", "0"}) EXPECT_EQ(Normalize(kBoolean, text), "f") << text;
  for (const char* text : {"", "o", "truest", "2"}) EXPECT_EQ(Normalize(kBoolean, text), "!22P02") << text;
}

TEST(Numeric, KeepsScale) {
  EXPECT_EQ(Normalize(kNumeric, "-001.500"), "-1.500");
  EXPECT_EQ(Normalize(kNumeric, "-0.00"), "0.00");
  EXPECT_EQ(Normalize(kNumeric, ".5e-5"), "0.000005");
  EXPECT_EQ(Normalize(kNumeric, "1.2E9"), "1200000000");
  EXPECT_EQ(Normalize(kNumeric, std::string(38, '9')), std::string(38, '9'));
  for (const char* text : {"", ".", "1e", "1,5", "--1"}) EXPECT_EQ(Normalize(kNumeric, text), "!22P02") << text;
  EXPECT_EQ(absl::BytesToHexString(Encode(kNumeric, Parse(kNumeric, "-12345.670"), {}, Format::kBinary)),
            "0003000140000003000109291a2c");
  // Limits of this implementation.
  EXPECT_EQ(Normalize(kNumeric, "1e1000"), "!22003");
  EXPECT_EQ(Normalize(kNumeric, "NaN"), "!0A000");
}

TEST(Numeric, ComputesWithPostgresScales) {
  EXPECT_EQ(Compute(kNumeric, "1.5", kAdd, "2.25"), "3.75");
  EXPECT_EQ(Compute(kNumeric, "1.50", kMultiply, "-2.0"), "-3.000");
  EXPECT_EQ(Compute(kNumeric, "1", kDivide, "3"), "0.33333333333333333333");
  EXPECT_EQ(Compute(kNumeric, "-2", kDivide, "3"), "-0.66666666666666666667");
  EXPECT_EQ(Compute(kNumeric, "10", kDivide, "4"), "2.5000000000000000");
  EXPECT_EQ(Compute(kNumeric, "100000", kDivide, "3"), "33333.333333333333");
  EXPECT_EQ(Compute(kNumeric, "-7.5", kModulo, "2"), "-1.5");
  EXPECT_EQ(Compute(kNumeric, "1", kDivide, "0.0"), "!22012");
  EXPECT_EQ(Compute(kNumeric, std::string(38, '9'), kAdd, "1"), "1" + std::string(38, '0'));
  EXPECT_EQ(Compute(kNumeric, std::string(1000, '9'), kAdd, "1"), "!22003");
  EXPECT_TRUE(CompareValues(kNumeric, Parse(kNumeric, "1e37"), Parse(kNumeric, "1e-900")) > 0);
  EXPECT_TRUE(CompareValues(kNumeric, Parse(kNumeric, "1.0"), Parse(kNumeric, "1.000")) == 0);
}

TEST(Numeric, AppliesModifier) {
  EXPECT_EQ(Cast(kNumeric, "-1.005", MakeNumericType(5, 2)), "-1.01");
  EXPECT_EQ(Cast(kInt4, "7", MakeNumericType(5, 2)), "7.00");
  EXPECT_EQ(Cast(kNumeric, "999.995", MakeNumericType(5, 2)), "!22003");
  EXPECT_EQ(Cast(kNumeric, "2.5", {kInt2}), "3");
  EXPECT_EQ(Cast(kNumeric, "32767.5", {kInt2}), "!22003");
}

TEST(Text, ValidatesEncodingAndSize) {
  EXPECT_EQ(Normalize(kText, "eight ch\xc3\xa9\xf0\x9f\x98\x80"), "eight ch\xc3\xa9\xf0\x9f\x98\x80");
  for (const char* text : {"abcdefg\xc3", "\xc0\x80", "\xed\xa0\x80", "\xf4\x90\x80\x80"}) {
    EXPECT_EQ(Normalize(kText, text), "!22021");
  }
  EXPECT_EQ(Normalize(kText, std::string_view("abc\0efghij", 10)), "!22021");
  EXPECT_EQ(Normalize(kText, std::string(kMaxValueBytes, 'x')).size(), kMaxValueBytes);
  EXPECT_EQ(Normalize(kText, std::string(kMaxValueBytes + 1, 'x')), "!54000");
}

TEST(Text, AppliesLengthInCharacters) {
  const Type varchar2 = {kVarchar, 2 + kModifierOffset};
  EXPECT_EQ(Cast(kText, "\xc3\xa9\xc3\xa9  ", varchar2), "\xc3\xa9\xc3\xa9");
  EXPECT_EQ(Cast(kText, "abc", varchar2), "!22001");
  EXPECT_EQ(Cast(kText, "abc", varchar2, CastContext::kExplicit), "ab");
  EXPECT_EQ(Cast(kText, "\xc3\xa9", {kChar, 3 + kModifierOffset}), "\xc3\xa9  ");
  EXPECT_EQ(Cast(kChar, "a  ", {kText}), "a");
  EXPECT_EQ(Cast(kBoolean, "y", {kText}), "true");
  EXPECT_EQ(FormatTypeName(varchar2), "character varying(2)");
}

TEST(Text, ParsesByteaAndUuid) {
  EXPECT_EQ(Normalize(kBytea, "\\x00 Ff"), "\\x00ff");
  EXPECT_EQ(Normalize(kBytea, "a\\\\\\001"), "\\x615c01");
  EXPECT_EQ(Normalize(kBytea, "\\x0"), "!22023");
  EXPECT_EQ(Normalize(kBytea, "\\9"), "!22P02");
  EXPECT_EQ(Normalize(kUuid, "{A0EEBC99-9c0b4ef8-bb6d6bb9-bd380a11}"), "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11");
  EXPECT_EQ(Normalize(kUuid, "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a1"), "!22P02");
}

TEST(Datetime, ParsesAndFormats) {
  EXPECT_EQ(Normalize(kDate, "2024-02-29 +01"), "2024-02-29");
  EXPECT_EQ(Normalize(kDate, "2023-02-29"), "!22008");
  for (const char* text : {"1/8/1999", "19990108", "8 Jan 1999", "08-JAN-1999", "January 8, 1999", "1999-Jan-08"}) {
    EXPECT_EQ(Normalize(kDate, text), "1999-01-08") << text;
  }
  EXPECT_EQ(Normalize(kDate, "25/03/2024"), "!22008");
  EXPECT_EQ(Normalize(kDate, "01/02/03"), "!22007");
  EXPECT_EQ(Normalize(kDate, "0044-03-15 BC"), "0044-03-15 BC");
  EXPECT_EQ(Normalize(kDate, "-infinity"), "-infinity");
  EXPECT_EQ(Normalize(kDate, "soon"), "!22007");
  EXPECT_EQ(Normalize(kTimestamp, "1999-12-31T23:59:59.1200+05"), "1999-12-31 23:59:59.12");
  EXPECT_EQ(Normalize(kTimestamp, "1999-12-31 24:00"), "2000-01-01 00:00:00");
  EXPECT_EQ(Normalize(kTimestamp, "294277-01-01"), "!22008");
  EXPECT_EQ(Normalize(kTimestampTz, "2024-01-01 00:00:00+16"), "!22009");
}

TEST(Datetime, AppliesTimeZones) {
  EXPECT_EQ(Normalize(kTimestampTz, "2024-07-01 12:00Z", "Asia/Kolkata"), "2024-07-01 17:30:00+05:30");
  EXPECT_EQ(Normalize(kTimestampTz, "2018-03-11 02:30", "America/New_York"), "2018-03-11 03:30:00-04");
  EXPECT_EQ(Normalize(kTimestampTz, "2018-11-04 01:30", "America/New_York"), "2018-11-04 01:30:00-05");
  EXPECT_EQ(Normalize(kTimestampTz, "epoch", "GMT-05:00"), "1970-01-01 05:00:00+05");
  EXPECT_EQ(Normalize(kTimestampTz, "epoch", "-7"), "1969-12-31 17:00:00-07");
  for (const char* name : {"Mars/Olympus", "/etc/localtime", "Europe/../UTC", ""}) {
    EXPECT_EQ(Normalize(kTimestampTz, "epoch", name), "!22023") << name;
  }
  EXPECT_EQ(Cast(kTimestampTz, "2024-07-01 23:00Z", {kDate}), "2024-07-02");
  EXPECT_EQ(Cast(kDate, "2024-01-01", {kTimestampTz}), "2024-01-01 00:00:00+01");
  EXPECT_EQ(Cast(kTimestamp, "2024-01-01 00:00:00.555", {kTimestamp, 2}), "2024-01-01 00:00:00.56");
}

TEST(Datetime, RetainsNoMemoryForUnknownOrFixedZones) {
  TimeZone::Load("Europe/Berlin");
  const size_t allocated_bytes = mallinfo2().uordblks;
  for (int index = 1; index <= 10'000; ++index) {
    EXPECT_EQ(Normalize(kTimestampTz, "epoch", fmt::format("Unknown/{:x<50}", index)), "!22023");
    TimeZone::Load(fmt::format("{}", index * 1e-3));
  }
  EXPECT_LT(mallinfo2().uordblks, allocated_bytes + 100'000);
}

TEST(Cast, FollowsPostgresContexts) {
  EXPECT_TRUE(CanCast(kInt4, kNumeric, CastContext::kImplicit));
  EXPECT_FALSE(CanCast(kInt8, kInt4, CastContext::kImplicit));
  EXPECT_TRUE(CanCast(kUuid, kText, CastContext::kAssignment));
  EXPECT_FALSE(CanCast(kText, kInt4, CastContext::kAssignment));
  EXPECT_TRUE(CanCast(kBoolean, kInt4, CastContext::kExplicit));
  EXPECT_FALSE(CanCast(kBoolean, kInt8, CastContext::kExplicit));
}

}  // namespace
}  // namespace hexad::sql
