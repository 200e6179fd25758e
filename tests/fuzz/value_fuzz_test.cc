// The decoders of values and of COPY data. Whatever they accept must survive being encoded and decoded again.

#include <gtest/gtest.h>

#include "engine/error.h"
#include "fuzz/fuzzer.h"
#include "sql/copy_format.h"
#include "sql/row_codec.h"
#include "sql/types.h"
#include "sql/types/array.h"

namespace hexad::sql {
namespace {

constexpr size_t kIterationCount = 5000;

struct TypeSamples {
  TypeId type;
  std::vector<std::string> texts;
};

std::vector<TypeSamples> ListTypeSamples() {
  const std::vector<std::string> datetimes = {
      "2024-02-29 23:59:59.123456+05:30", "4714-12-24 BC", "1/8/1999 4:05 PM", "294276-12-30T00:00Z",
      "19000101 Europe/Amsterdam",        "-infinity",     "Jan 8, 1999"};
  return {
      {TypeId::kBoolean, {"true", "off"}},
      {TypeId::kInt2, {"-32768", " +1 "}},
      {TypeId::kInt4, {"2147483647"}},
      {TypeId::kInt8, {"-9223372036854775808"}},
      {TypeId::kNumeric, {"-123.4500", "1e-30", "9.9e36", std::string(38, '9')}},
      {TypeId::kText, {"plain text, \u00e9\u20ac\U0001f600"}},
      {TypeId::kChar, {"padded  "}},
      {TypeId::kBytea, {"\\x0001 ff", "a\\\\\\377"}},
      {TypeId::kUuid, {"{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11}"}},
      {TypeId::kDate, datetimes},
      {TypeId::kTimestamp, datetimes},
      {TypeId::kTimestampTz, datetimes},
      {TypeId::kTime, {"23:59:59.999999", "2024-01-01 4:05 PM"}},
      {TypeId::kInterval,
       {"1 year 2 mons -3 days +04:05:06.7", "@ 1.5 weeks 2h ago", "1-2 3 4:05", "P1Y2.5M3DT4H5M6S",
        "P0001-02-03T04:05:06"}},
      {TypeId::kJson, {R"( {"b": [1.50, -2e3, true], "a": {"b": null}, "b": "\ud83d\ude00\n"})"}},
      {TypeId::kJsonb, {R"( {"b": [1.50, -2e3, true], "a": {"b": null}, "c": "\ud83d\ude00\n"})", "[[], {}, 0]"}},
      {TypeId::kTextArray, {R"({a b, "c\"d", NULL, \NULL, ""})", "[1:2]={x,y}", "{}"}},
      {GetArrayType(TypeId::kNumeric), {"{1.50,NULL,-1e30}"}},
      {GetArrayType(TypeId::kJsonb), {R"({"[1, {}]",null})"}},
      {TypeId::kInt2Vector, {"1 -2 3"}},
      {TypeId::kOid, {"4294967295", "-1"}},
      {TypeId::kInternalChar, {"r", "\\377"}},
  };
}

template <typename Function>
bool Succeeds(Function function) {
  try {
    function();
    return true;
  } catch (const engine::Error&) {
    return false;
  }
}

class ValueFuzzTest : public testing::TestWithParam<TypeSamples> {
 protected:
  [[nodiscard]] Value Decode(Format format, std::string_view bytes) const {
    Value value;
    DecodeValue(type_, format, bytes, context_, value);
    return value;
  }

  [[nodiscard]] std::string Encode(Format format, const Value& value) const {
    std::string bytes;
    AppendEncodedValue(type_, format, value, context_, bytes);
    return bytes;
  }

  void CheckValue(const Value& value) const {
    const std::string binary = Encode(Format::kBinary, value);
    for (const Format format : {Format::kText, Format::kBinary}) {
      EXPECT_EQ(Encode(Format::kBinary, Decode(format, Encode(format, value))), binary);
    }
    std::string stored;
    AppendKeyColumn(type_, value, stored);
    AppendRowColumn(type_, value, stored);
    std::string_view rest = stored;
    Value decoded;
    ReadKeyColumn(type_, rest, decoded);
    // The key of an interval, a jsonb or an array only orders it.
    EXPECT_TRUE(IsNull(decoded) ? !IsKeyEncodingLossless(type_) : CompareValues(type_, decoded, value) == 0);
    ReadRowColumn(type_, rest, decoded);
    EXPECT_EQ(Encode(Format::kBinary, decoded), binary);

    // These may fail, but must have no undefined behavior.
    for (const TypeId target : {TypeId::kInt4, TypeId::kDate, TypeId::kTimestampTz}) {
      if (!CanCast(type_, target, CastContext::kAssignment)) continue;
      Succeeds([&] { CastValue(type_, {target, 0}, CastContext::kAssignment, context_, decoded = value); });
    }
    ApplyAllOperators(value);
  }

  void ApplyAllOperators(const Value& value) const {
    if (type_ != TypeId::kNumeric && type_ != TypeId::kInt2 && type_ != TypeId::kInt4 && type_ != TypeId::kInt8) return;
    using enum ArithmeticOperator;
    for (const auto operation : {kAdd, kSubtract, kMultiply, kDivide, kModulo}) {
      Value result = value;
      Succeeds([&] { ApplyArithmetic(operation, type_, result, value); });
    }
  }

  const TypeId type_ = GetParam().type;
  const ValueContext context_{TimeZone::Load("Europe/Amsterdam")};
};

TEST_P(ValueFuzzTest, DecodesTextAndBinary) {
  // The first byte of an input selects the format.
  std::vector<std::string> samples;
  for (const std::string& text : GetParam().texts) {
    samples.push_back('t' + text);
    samples.push_back('b' + Encode(Format::kBinary, Decode(Format::kText, text)));
  }
  fuzz::RunFuzzer(samples, kIterationCount, [this](std::string_view input) {
    const Format format = input.starts_with('b') ? Format::kBinary : Format::kText;
    Value value;
    if (input.empty() || !Succeeds([&] { value = Decode(format, input.substr(1)); })) return false;
    EXPECT_NO_THROW(CheckValue(value));
    return true;
  });
}

TEST_P(ValueFuzzTest, ReadsStoredColumns) {
  std::vector<std::string> samples;
  for (const std::string& text : GetParam().texts) {
    AppendKeyColumn(type_, Decode(Format::kText, text), samples.emplace_back());
    AppendRowColumn(type_, Decode(Format::kText, text), samples.back());
  }
  fuzz::RunFuzzer(samples, kIterationCount, [this](std::string_view input) {
    Value value;
    if (!Succeeds([&] { ReadKeyColumn(type_, input, value); })) return false;
    std::string_view skipped = input;
    if (!Succeeds([&] { ReadRowColumn(type_, input, value); })) return false;
    SkipRowColumn(type_, skipped);
    EXPECT_EQ(skipped, input);
    return true;
  });
}

// A speculative read may decode a page that another tree has reused, and evaluates expressions on the result.
TEST_P(ValueFuzzTest, ComputesWithTheStoredColumnsOfAnyType) {
  // The first byte of an input selects a key's or a row's encoding.
  const auto compute_with_column = [this](std::string_view input) {
    if (input.empty()) return false;
    const auto read_column = input.starts_with('k') ? ReadKeyColumn : ReadRowColumn;
    input.remove_prefix(1);
    Value value;
    if (!Succeeds([&] { read_column(type_, input, value); }) || IsNull(value)) return false;
    std::string key;
    if (!Succeeds([&] { AppendKeyColumn(type_, value, key); })) return false;
    EXPECT_TRUE(CompareValues(type_, value, value) == 0);
    for (const TypeSamples& target : ListTypeSamples()) {
      if (!CanCast(type_, target.type, CastContext::kExplicit)) continue;
      for (const int32_t modifier : {-1, 6}) {
        Value result = value;
        Succeeds([&] { CastValue(type_, {target.type, modifier}, CastContext::kExplicit, context_, result); });
      }
    }
    ApplyAllOperators(value);
    return true;
  };
  std::vector<std::string> samples;
  for (const int64_t extreme : {INT64_MIN + 1, INT64_MAX - 1})
    AppendRowColumn(type_, extreme, samples.emplace_back("r"));
  AppendRowColumn(type_, Numeric{std::numeric_limits<__int128>::min()}, samples.emplace_back("r"));
  for (const auto& [type, texts] : ListTypeSamples()) {
    for (const std::string& text : texts) {
      Value value;
      DecodeValue(type, Format::kText, text, context_, value);
      AppendKeyColumn(type, value, samples.emplace_back("k"));
      AppendRowColumn(type, value, samples.emplace_back("r"));
    }
  }
  std::erase_if(samples, std::not_fn(compute_with_column));
  fuzz::RunFuzzer(samples, kIterationCount, compute_with_column);
}

INSTANTIATE_TEST_SUITE_P(Types, ValueFuzzTest, testing::ValuesIn(ListTypeSamples()),
                         [](const auto& info) { return fmt::format("Oid{}", static_cast<int>(info.param.type)); });

// Reads `input` in pieces, and returns its rows as AppendCopyRow writes them.
std::optional<std::string> RewriteCopyData(const CopyFormat& format, std::string_view input, size_t piece_bytes) {
  CopyReader reader(format, [&]() -> std::optional<std::string_view> {
    const std::string_view piece = input.substr(0, piece_bytes);
    input.remove_prefix(piece.size());
    return piece.empty() ? std::nullopt : std::optional(piece);
  });
  std::string output;
  const bool is_valid = Succeeds([&] {
    while (const auto row = reader.ReadRow()) AppendCopyRow(format, *row, output);
  });
  return is_valid ? std::optional(output) : std::nullopt;
}

void FuzzCopyReader(const CopyFormat& format, const std::vector<std::string>& samples) {
  fuzz::RunFuzzer(samples, kIterationCount, [&](std::string_view input) {
    const std::optional<std::string> output = RewriteCopyData(format, input, SIZE_MAX);
    EXPECT_EQ(RewriteCopyData(format, input, 1), output);
    if (!output) return false;
    // The empty first row exempts the others from the encoding check of a first line.
    EXPECT_EQ(RewriteCopyData(format, '\n' + *output, 7), '\n' + *output);
    return true;
  });
}

TEST(CopyFuzzTest, ReadsText) {
  FuzzCopyReader({}, {"1\t\\N\ta\\tb\\\\\\x41\\101\n2\t\t\\\n\n\\.\n", "\xef\xbb\xbf-\r\n-\r\n"});
}

void FuzzCsvReader(char escape) {
  FuzzCopyReader({.is_csv = true, .delimiter = ',', .escape = escape, .null_text = ""},
                 {"1,,\"\",\"a\"\"b,\n\\\\\"\r\n2,x\r\n\\.\r\n", "a\rb\r"});
}

TEST(CopyFuzzTest, ReadsCsv) { FuzzCsvReader('"'); }

TEST(CopyFuzzTest, ReadsCsvWithBackslashEscape) { FuzzCsvReader('\\'); }

}  // namespace
}  // namespace hexad::sql
