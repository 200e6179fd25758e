// The text and CSV formats of COPY. Failures throw engine::Error.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace hexad::sql {

struct CopyFormat {
  bool is_csv = false;
  char delimiter = '\t';
  char quote = '"';
  char escape = '"';
  std::string null_text = "\\N";
};

// NULL is std::nullopt.
using CopyField = std::optional<std::string_view>;

// Splits a byte stream into rows of unescaped fields, in memory bounded by one row. Like PostgreSQL, it takes the
// line ending (LF, CRLF or CR) from the first line. By default it also skips a UTF-8 byte order mark, and refuses data
// after the end-of-data marker instead of ignoring it. Its session's fiber owns it.
class CopyReader {
 public:
  static constexpr size_t kDefaultMaxRowBytes = size_t{64} << 20;

  // `read_data` returns the next piece of input, valid until its next call, or std::nullopt at the end.
  CopyReader(CopyFormat format, std::function<std::optional<std::string_view>()> read_data,
             size_t max_row_bytes = kDefaultMaxRowBytes);
  // Returns std::nullopt after the last row, having consumed all input. The fields are valid until the next call.
  // With `may_be_dump`, a leading U+FEFF is data if the line ends with a line feed, as those of COPY TO do.
  std::optional<std::span<const CopyField>> ReadRow(bool is_header = false, bool may_be_dump = false);
  // For error messages: the one-based number of the line on which the last row ended. Quoted line endings count.
  [[nodiscard]] uint64_t GetLineNumber() const { return line_number_; }
  // True if the last row is the first of the input, and started with U+FEFF.
  [[nodiscard]] bool StartsWithByteOrderMark() const { return starts_with_byte_order_mark_; }
  [[nodiscard]] bool HasKeptByteOrderMark() const { return has_kept_byte_order_mark_; }
  // True if the last row's line has no characters.
  [[nodiscard]] bool IsLineEmpty() const { return line_.empty(); }

 private:
  enum class LineEnding { kUnknown, kLineFeed, kCarriageReturn, kBoth };

  bool FillInput();
  void MoveToLine(size_t byte_count);
  bool ReadLine();
  void ReadLineEnding();
  void SkipInputAfterMarker();
  void SplitTextLine();
  void SplitCsvLine();

  const CopyFormat format_;
  const std::function<std::optional<std::string_view>()> read_data_;
  const size_t max_row_bytes_;
  // The bytes that ReadLine must examine: line endings, and whatever can hide one.
  const std::array<char, 4> special_bytes_;

  std::string_view input_;
  bool is_input_exhausted_ = false;
  LineEnding line_ending_ = LineEnding::kUnknown;
  uint64_t line_number_ = 0;
  bool starts_with_byte_order_mark_ = false;
  bool has_kept_byte_order_mark_ = false;
  // Unescaped in place; `fields_` points into it.
  std::string line_;
  std::vector<CopyField> fields_;
};

void AppendCopyRow(const CopyFormat& format, std::span<const CopyField> fields, std::string& output);

}  // namespace hexad::sql
