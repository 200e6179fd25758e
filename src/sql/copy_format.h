// The text and CSV formats of COPY. Failures throw engine::Error.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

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

// Splits a byte stream into rows of unescaped fields, in memory bounded by one row.
class CopyReader {
 public:
  // `read_data` returns the next piece of input, valid until its next call, or std::nullopt at the end.
  CopyReader(CopyFormat format, std::function<std::optional<std::string_view>()> read_data);
  // Returns std::nullopt after the last row, having consumed all input. The fields are valid until the next call.
  std::optional<std::span<const CopyField>> ReadRow();
};

void AppendCopyRow(const CopyFormat& format, std::span<const CopyField> fields, std::string& output);

}  // namespace hexad::sql
