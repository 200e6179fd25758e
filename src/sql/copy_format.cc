#include "sql/copy_format.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "engine/error.h"
#include "engine/sql_state.h"
#include "sql/types.h"
#include "sql/types/conversion.h"

namespace hexad::sql {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
constexpr std::string_view kEndOfDataMarker = "\\.";
// No table has this many columns. Without a bound, a line of delimiters would take many times its size in memory.
constexpr size_t kMaxFieldCount = 4096;

// The text format writes each of these control characters as a backslash and the letter at the same index.
constexpr std::string_view kControlCharacters = "\b\f\n\r\t\v";
constexpr std::string_view kControlLetters = "bfnrtv";

[[noreturn]] void ThrowFormatError(std::string_view message) {
  throw engine::Error(sql_state::kBadCopyFileFormat, "{}", message);
}

// Other lines are validated field by field. This one may be a header that is skipped, and in another encoding it may
// be the whole file, or fail for a misleading reason.
void ValidateFirstLine(const std::string& line) {
  try {
    ValidateText(line);
  } catch (engine::Error& error) {
    const bool is_wide = line.starts_with("\xff\xfe") || line.starts_with("\xfe\xff") || line.find('\0') < 2;
    error.AppendDetail(is_wide ? "The input appears to be UTF-16 or UTF-32. Convert it to UTF-8."
                               : "Convert the input to UTF-8.");
    throw;
  }
}

// psql cuts each line at its first zero byte. Of little-endian UTF-16 or UTF-32, that leaves the file's first byte.
[[noreturn]] void ThrowTruncatedHeader() {
  engine::Error error(sql_state::kCharacterNotInRepertoire, "the input is one byte, and ends inside its header line");
  error.AppendDetail(
      "psql sends only that much of a UTF-16 or UTF-32 file without a byte order mark. Convert it to UTF-8. If the "
      "file is only a header, add a line ending.");
  throw std::move(error);
}

// The offset of the first byte of `text` that is one of `bytes`, or its size. Skips 16 bytes at a time.
size_t FindFirstOf(std::string_view text, std::array<char, 4> bytes) {
  using Block = char __attribute__((vector_size(16)));
  size_t offset = 0;
  for (Block block; offset + sizeof(block) <= text.size(); offset += sizeof(block)) {
    std::memcpy(&block, text.data() + offset, sizeof(block));
    const auto matches = std::bit_cast<std::array<uint64_t, 2>>((block == bytes[0]) | (block == bytes[1]) |
                                                                (block == bytes[2]) | (block == bytes[3]));
    if ((matches[0] | matches[1]) != 0) break;
  }
  return std::find_first_of(text.begin() + offset, text.end(), bytes.begin(), bytes.end()) - text.begin();
}

// Consumes at most `max_digit_count` digits of `base`.
char ConsumeCharacterCode(std::string_view& text, int base, int max_digit_count) {
  int code = 0;
  for (; max_digit_count > 0 && !text.empty(); --max_digit_count, text.remove_prefix(1)) {
    const int digit = GetHexDigitValue(text.front());
    if (digit < 0 || digit >= base) break;
    code = code * base + digit;
  }
  return static_cast<char>(code);
}

// Decodes what follows a backslash in the text format. `text` is not empty.
char ConsumeEscape(std::string_view& text) {
  const char first = text.front();
  if (first >= '0' && first <= '7') return ConsumeCharacterCode(text, 8, 3);
  text.remove_prefix(1);
  if (first == 'x' && !text.empty() && GetHexDigitValue(text.front()) >= 0) return ConsumeCharacterCode(text, 16, 2);
  const size_t index = kControlLetters.find(first);
  return index == std::string_view::npos ? first : kControlCharacters[index];
}

void AppendTextField(const CopyFormat& format, std::string_view field, std::string& output) {
  for (const char character : field) {
    const size_t index = character > '\r' ? std::string_view::npos : kControlCharacters.find(character);
    if (index != std::string_view::npos || character == '\\' || character == format.delimiter) output.push_back('\\');
    output.push_back(index == std::string_view::npos ? character : kControlLetters[index]);
  }
}

void AppendCsvField(const CopyFormat& format, std::string_view field, bool forces_quotes, std::string& output) {
  const bool needs_quotes =
      forces_quotes || field == format.null_text || std::ranges::any_of(field, [&](char character) {
        return character == format.delimiter || character == format.quote || character == '\n' || character == '\r';
      });
  if (!needs_quotes) {
    output += field;
    return;
  }
  output.push_back(format.quote);
  for (const char character : field) {
    if (character == format.quote || character == format.escape) output.push_back(format.escape);
    output.push_back(character);
  }
  output.push_back(format.quote);
}

}  // namespace

CopyReader::CopyReader(CopyFormat format, std::function<std::optional<std::string_view>()> read_data,
                       size_t max_row_bytes)
    : format_(std::move(format)),
      read_data_(std::move(read_data)),
      max_row_bytes_(max_row_bytes),
      special_bytes_{'\n', '\r', format_.is_csv ? format_.quote : '\\', format_.is_csv ? format_.escape : '\\'} {}

std::optional<std::span<const CopyField>> CopyReader::ReadRow(bool is_header, bool may_be_dump) {
  if (!FillInput()) return std::nullopt;
  const bool is_first_row = ++line_number_ == 1;
  const bool has_line_ending = ReadLine();
  if (format_.is_csv)
    line_number_ += std::ranges::count(line_, line_ending_ == LineEnding::kCarriageReturn ? '\r' : '\n');
  if (is_header && !has_line_ending && line_.size() == 1) ThrowTruncatedHeader();
  starts_with_byte_order_mark_ = is_first_row && line_.starts_with(kByteOrderMark);
  has_kept_byte_order_mark_ = starts_with_byte_order_mark_ && may_be_dump && has_line_ending && input_.front() == '\n';
  if (starts_with_byte_order_mark_ && !has_kept_byte_order_mark_) line_.erase(0, kByteOrderMark.size());
  if (is_first_row) ValidateFirstLine(line_);
  if (line_.empty() && !has_line_ending) return std::nullopt;
  // As in PostgreSQL, CSV has a value there unless a line ending follows.
  if (line_ == kEndOfDataMarker && (has_line_ending || !format_.is_csv)) {
    SkipInputAfterMarker();
    return std::nullopt;
  }
  // psql ends the marker with a line feed in any file, so the marker's own line ending is not checked.
  if (has_line_ending) ReadLineEnding();
  fields_.clear();
  format_.is_csv ? SplitCsvLine() : SplitTextLine();
  if (fields_.size() > kMaxFieldCount) ThrowFormatError(fmt::format("row has more than {} fields", kMaxFieldCount));
  return fields_;
}

// Returns false if `input_` is empty and no more input follows.
bool CopyReader::FillInput() {
  while (input_.empty() && !is_input_exhausted_) {
    const std::optional<std::string_view> data = read_data_();
    is_input_exhausted_ = !data;
    input_ = data.value_or("");
  }
  return !input_.empty();
}

void CopyReader::MoveToLine(size_t byte_count) {
  if (line_.size() + byte_count > max_row_bytes_) {
    throw engine::Error(sql_state::kProgramLimitExceeded, "row exceeds the limit of {} bytes", max_row_bytes_);
  }
  line_.append(input_, 0, byte_count);
  input_.remove_prefix(byte_count);
}

// Reads up to the next line ending that is neither escaped nor quoted. Returns false if the input ends first.
bool CopyReader::ReadLine() {
  line_.clear();
  bool is_quoted = false;
  while (FillInput()) {
    MoveToLine(FindFirstOf(input_, special_bytes_));
    if (input_.empty()) continue;
    const char character = input_.front();
    if ((character == '\n' || character == '\r') && !is_quoted) return true;
    MoveToLine(1);
    if (format_.is_csv && character == format_.quote) {
      is_quoted = !is_quoted;
    } else if (!format_.is_csv || (is_quoted && character == format_.escape)) {
      if (FillInput()) MoveToLine(1);
    }
  }
  return false;
}

void CopyReader::ReadLineEnding() {
  LineEnding ending = LineEnding::kLineFeed;
  if (!ConsumeCharacter(input_, '\n')) {
    input_.remove_prefix(1);
    ending = FillInput() && ConsumeCharacter(input_, '\n') ? LineEnding::kBoth : LineEnding::kCarriageReturn;
  }
  if (line_ending_ == LineEnding::kUnknown) line_ending_ = ending;
  if (ending != line_ending_) {
    ThrowFormatError(fmt::format("line ending differs from that of line 1; a newline or carriage return in data {}",
                                 format_.is_csv ? "must be quoted" : R"(must be written as \n or \r)"));
  }
}

void CopyReader::SkipInputAfterMarker() {
  for (; FillInput(); input_ = {}) {
    if (!TrimSpaces(input_).empty()) ThrowFormatError(R"(data follows the end-of-data marker "\.")");
  }
}

void CopyReader::SplitTextLine() {
  std::string_view rest = line_;
  do {
    // The NULL text is matched before unescaping, which overwrites it.
    if (rest.starts_with(format_.null_text) &&
        (rest.size() == format_.null_text.size() || rest[format_.null_text.size()] == format_.delimiter)) {
      rest.remove_prefix(format_.null_text.size());
      fields_.emplace_back(std::nullopt);
      continue;
    }
    char* const start = line_.data() + (line_.size() - rest.size());
    // Most fields have no escape, and need no copying.
    const std::string_view raw_field = rest.substr(0, rest.find(format_.delimiter));
    char* end = start + std::min(raw_field.find('\\'), raw_field.size());
    rest.remove_prefix(end - start);
    while (!rest.empty() && rest.front() != format_.delimiter) {
      if (!ConsumeCharacter(rest, '\\')) {
        *end++ = rest.front();
        rest.remove_prefix(1);
      } else if (rest.starts_with('.')) {
        ThrowFormatError(R"(end-of-data marker "\." is not alone on its line)");
      } else if (!rest.empty()) {
        *end++ = ConsumeEscape(rest);
      }
    }
    fields_.emplace_back(std::string_view(start, end));
  } while (fields_.size() <= kMaxFieldCount && ConsumeCharacter(rest, format_.delimiter));
}

void CopyReader::SplitCsvLine() {
  std::string_view rest = line_;
  do {
    char* const start = line_.data() + (line_.size() - rest.size());
    char* end = start;
    bool is_quoted = false;
    bool has_quotes = false;
    for (; !rest.empty() && (is_quoted || rest.front() != format_.delimiter); rest.remove_prefix(1)) {
      if (is_quoted && rest.front() == format_.escape && rest.size() > 1 &&
          (rest[1] == format_.quote || rest[1] == format_.escape)) {
        rest.remove_prefix(1);
        *end++ = rest.front();
      } else if (rest.front() == format_.quote) {
        is_quoted = !is_quoted;
        has_quotes = true;
      } else {
        *end++ = rest.front();
      }
    }
    if (is_quoted) ThrowFormatError("unterminated CSV quoted field");
    const std::string_view field(start, end);
    fields_.push_back(!has_quotes && field == format_.null_text ? std::nullopt : CopyField(field));
  } while (fields_.size() <= kMaxFieldCount && ConsumeCharacter(rest, format_.delimiter));
}

void AppendCopyRow(const CopyFormat& format, std::span<const CopyField> fields, std::string& output) {
  for (const CopyField& field : fields) {
    const bool is_first_field = &field == fields.data();
    if (!is_first_field) output.push_back(format.delimiter);
    // CopyReader would skip a bare U+FEFF at the start of its input.
    const bool has_leading_mark = is_first_field && field && field->starts_with(kByteOrderMark);
    if (!field) {
      output += format.null_text;
    } else if (format.is_csv) {
      AppendCsvField(format, *field, has_leading_mark || (fields.size() == 1 && field == kEndOfDataMarker), output);
    } else {
      if (has_leading_mark) output.push_back('\\');
      AppendTextField(format, *field, output);
    }
  }
  output.push_back('\n');
}

}  // namespace hexad::sql
