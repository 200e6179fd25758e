#include "sql/types/text.h"

#include <unicode/utf8.h>

#include <algorithm>
#include <cstring>

#include "engine/error.h"
#include "engine/sql_state.h"
#include "sql/types/conversion.h"

namespace hexad::sql {
namespace {

bool StartsCharacter(char byte) { return !U8_IS_TRAIL(byte); }

// Returns how many leading bytes are known to be ASCII and not zero, examining eight at a time.
size_t SkipAsciiWords(std::string_view text) {
  const auto is_ascii_word = [text](size_t offset) {
    constexpr uint64_t kLowBits = 0x0101010101010101;
    constexpr uint64_t kHighBits = 0x8080808080808080;
    uint64_t word = 0;
    std::memcpy(&word, text.data() + offset, sizeof(word));
    return ((word | (word - kLowBits)) & kHighBits) == 0;
  };
  if (text.size() < sizeof(uint64_t)) return 0;
  // The last word overlaps the one before it.
  const size_t last_offset = text.size() - sizeof(uint64_t);
  size_t offset = 0;
  while (offset < last_offset && is_ascii_word(offset)) offset += sizeof(uint64_t);
  return offset >= last_offset && is_ascii_word(last_offset) ? text.size() : offset;
}

void AppendHex(std::string_view bytes, std::string& output) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  for (const uint8_t byte : bytes) {
    output.push_back(kDigits[byte >> 4]);
    output.push_back(kDigits[byte & 0xf]);
  }
}

// Moves one byte from two hexadecimal digits at the front of `text` to `bytes`.
bool ConsumeHexByte(std::string_view& text, std::string& bytes) {
  if (text.size() < 2) return false;
  const int high = GetHexDigitValue(text[0]);
  const int low = GetHexDigitValue(text[1]);
  if (high < 0 || low < 0) return false;
  bytes.push_back(static_cast<char>(high << 4 | low));
  text.remove_prefix(2);
  return true;
}

void ParseHexBytea(std::string_view digits, std::string& bytes) {
  while (!digits.empty()) {
    if (std::string_view(" \t\n\r").find(digits.front()) != std::string_view::npos) {
      digits.remove_prefix(1);
    } else if (!ConsumeHexByte(digits, bytes)) {
      throw engine::Error(sql_state::kInvalidParameterValue, "invalid hexadecimal data: {} is not a pair of digits",
                          QuoteInput(GetCharacterPrefix(digits, 2)));
    }
  }
}

void ParseEscapedBytea(std::string_view text, std::string& bytes) {
  for (size_t i = 0; i < text.size(); ++i) {
    const auto is_digit = [&](size_t offset, char max_digit) {
      return i + offset < text.size() && text[i + offset] >= '0' && text[i + offset] <= max_digit;
    };
    if (text[i] != '\\') {
      bytes.push_back(text[i]);
    } else if (is_digit(1, '3') && is_digit(2, '7') && is_digit(3, '7')) {
      bytes.push_back(static_cast<char>((text[i + 1] - '0') << 6 | (text[i + 2] - '0') << 3 | (text[i + 3] - '0')));
      i += 3;
    } else if (text.substr(i + 1).starts_with('\\')) {
      bytes.push_back(text[++i]);
    } else {
      ThrowInvalidSyntax(TypeId::kBytea, text);
    }
  }
}

}  // namespace

void ValidateText(std::string_view text) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(text.data());
  for (size_t offset = SkipAsciiWords(text); offset < text.size();) {
    const size_t start = offset;
    UChar32 code_point = 0;
    U8_NEXT(bytes, offset, text.size(), code_point);  // NOLINT(bugprone-*): findings in ICU's macro.
    if (code_point <= 0) [[unlikely]] {
      throw engine::Error(sql_state::kCharacterNotInRepertoire, "invalid byte sequence for encoding \"UTF8\": {:#04x}",
                          fmt::join(bytes + start, bytes + offset, " "));
    }
  }
}

std::string_view GetCharacterPrefix(std::string_view text, size_t character_count) {
  if (text.size() <= character_count) return text;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    if (StartsCharacter(text[offset]) && character_count-- == 0) return text.substr(0, offset);
  }
  return text;
}

void CheckValueSize(size_t byte_count) {
  if (byte_count > kMaxValueBytes) [[unlikely]] {
    throw engine::Error(sql_state::kProgramLimitExceeded, "value of {} bytes exceeds the limit of {} bytes", byte_count,
                        kMaxValueBytes);
  }
}

void ApplyLengthModifier(Type type, CastContext context, std::string& text) {
  const auto length = static_cast<size_t>(type.modifier - kModifierOffset);
  const size_t prefix_bytes = GetCharacterPrefix(text, length).size();
  if (prefix_bytes < text.size()) {
    if (context != CastContext::kExplicit && TrimPadding(text).size() > prefix_bytes) {
      throw engine::Error(sql_state::kStringDataRightTruncation, "value too long for type {}", FormatTypeName(type));
    }
    text.resize(prefix_bytes);
  } else if (type.id == TypeId::kChar) {
    const size_t ascii_bytes = SkipAsciiWords(text);
    const size_t character_count = ascii_bytes + std::count_if(text.begin() + ascii_bytes, text.end(), StartsCharacter);
    const size_t padded_size = text.size() + length - character_count;
    CheckValueSize(padded_size);
    text.resize(padded_size, ' ');
  }
}

void ParseBytea(std::string_view text, std::string& bytes) {
  if (text.starts_with("\\x")) {
    ParseHexBytea(text.substr(2), bytes);
  } else {
    ParseEscapedBytea(text, bytes);
  }
  CheckValueSize(bytes.size());
}

void AppendByteaText(std::string_view bytes, std::string& output) {
  output += "\\x";
  AppendHex(bytes, output);
}

void ParseUuid(std::string_view text, std::string& bytes) {
  std::string_view rest = text;
  const bool has_braces = ConsumeCharacter(rest, '{');
  for (size_t i = 0; i < kUuidBytes; ++i) {
    if (i > 0 && i % 2 == 0) ConsumeCharacter(rest, '-');
    if (!ConsumeHexByte(rest, bytes)) ThrowInvalidSyntax(TypeId::kUuid, text);
  }
  if (rest != (has_braces ? "}" : "")) ThrowInvalidSyntax(TypeId::kUuid, text);
}

void AppendUuidText(std::string_view bytes, std::string& output) {
  for (const size_t group_bytes : {4, 2, 2, 2}) {
    AppendHex(bytes.substr(0, group_bytes), output);
    output.push_back('-');
    bytes.remove_prefix(group_bytes);
  }
  AppendHex(bytes, output);
}

}  // namespace hexad::sql
