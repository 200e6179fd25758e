#include "sql/copy_format.h"

#include <gtest/gtest.h>

#include "engine/error.h"

namespace hexad::sql {
namespace {

const CopyFormat kText;
const CopyFormat kCsv = {.is_csv = true, .delimiter = ',', .null_text = ""};

// Renders each row as "[field][field];", or ends with "!" and the SQLSTATE.
std::string ReadInPieces(const CopyFormat& format, std::string_view input, size_t piece_bytes) {
  constexpr size_t kMaxRowBytes = 64;
  CopyReader reader(
      format,
      [&]() -> std::optional<std::string_view> {
        if (input.empty()) return std::nullopt;
        const std::string_view piece = input.substr(0, piece_bytes);
        input.remove_prefix(piece.size());
        return piece;
      },
      kMaxRowBytes);
  std::string result;
  try {
    while (const auto row = reader.ReadRow()) {
      for (const CopyField& field : *row) result += field ? fmt::format("[{}]", *field) : "NULL";
      result += ';';
    }
    EXPECT_EQ(input, "");
  } catch (const engine::Error& error) {
    result += fmt::format("!{}", error.sql_state);
  }
  return result;
}

std::string ReadAll(const CopyFormat& format, std::string_view input) {
  std::string result = ReadInPieces(format, input, input.size());
  EXPECT_EQ(ReadInPieces(format, input, 1), result);
  return result;
}

TEST(CopyReader, UnescapesText) {
  EXPECT_EQ(ReadAll(kText, "a\\tb\t\\N\t\\\\N\t\n\\101\\x41\\q\\\n\n"), "[a\tb]NULL[\\N][];[AAq\n];");
  EXPECT_EQ(ReadAll(kText, "\n\n"), "[];[];");
  EXPECT_EQ(ReadAll(kText, ""), "");
}

TEST(CopyReader, RefusesAFirstLineThatIsNotUtf8) {
  using std::string_view_literals::operator""sv;
  EXPECT_EQ(ReadAll(kCsv, "\xff\xfek\0\r\0\n\0"sv), "!22021");
  EXPECT_EQ(ReadAll(kCsv, "\0\"\0k\0\n"sv), "!22021");
  EXPECT_EQ(ReadAll(kText, "gr\xf6\xdf\tv\n1\t2\n"), "!22021");
}

TEST(CopyReader, UnquotesCsv) {
  EXPECT_EQ(ReadAll(kCsv, "\"a,\"\"b\r\n\",,\"\",c\\\n"), "[a,\"b\r\n]NULL[][c\\];");
  EXPECT_EQ(ReadAll({.is_csv = true, .delimiter = ';', .escape = '\\'}, "\"a\\\"\\\\\";b\n"), "[a\"\\][b];");
  EXPECT_EQ(ReadAll(kCsv, "a\n\"b\n"), "[a];!22P04");
}

TEST(CopyReader, AcceptsEachLineEndingButNotAMixture) {
  for (const char* input : {"a\nb", "a\r\nb\r\n", "a\rb\r", "\xef\xbb\xbf\"a\"\nb\n"}) {
    EXPECT_EQ(ReadAll(kCsv, input), "[a];[b];");
  }
  EXPECT_EQ(ReadAll(kText, "a\nb\rc\n"), "[a];!22P04");
}

TEST(CopyReader, StopsAtTheEndOfDataMarker) {
  EXPECT_EQ(ReadAll(kText, "a\r\n\\.\n"), "[a];");
  EXPECT_EQ(ReadAll(kText, "a\n\\."), "[a];");
  EXPECT_EQ(ReadAll(kCsv, "\"\\.\"\n\\.\n"), "[\\.];");
  EXPECT_EQ(ReadAll(kCsv, "a\n\\."), "[a];[\\.];");
  EXPECT_EQ(ReadAll(kCsv, "a\n\\.\nb\n"), "[a];!22P04");
  EXPECT_EQ(ReadAll(kText, "a\\.b\n"), "!22P04");
}

TEST(CopyReader, BoundsTheRowSize) { EXPECT_EQ(ReadAll(kCsv, "a\n\"" + std::string(64, '\n')), "[a];!54000"); }

TEST(CopyWriter, OutputReadsBackUnchanged) {
  const std::vector<CopyField> fields = {"", std::nullopt, "\\N", "a,\"\t\r\n\\."};
  for (const CopyFormat& format : {kText, kCsv}) {
    std::string output;
    AppendCopyRow(format, fields, output);
    AppendCopyRow(format, std::vector<CopyField>{"\\."}, output);
    EXPECT_EQ(ReadAll(format, output), "[]NULL[\\N][a,\"\t\r\n\\.];[\\.];");
  }
}

}  // namespace
}  // namespace hexad::sql
