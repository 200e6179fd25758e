// Functions that the codecs of all types share.
#pragma once

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>
#include <string>
#include <string_view>

#include "sql/types.h"

namespace hexad::sql {

// `bytes` has at least the integer's size.
template <typename Integer>
Integer LoadBigEndian(std::string_view bytes) {
  Integer value;
  std::memcpy(&value, bytes.begin(), sizeof(value));
  return boost::endian::big_to_native(value);
}

template <typename Integer>
void AppendBigEndian(Integer value, std::string& output) {
  boost::endian::native_to_big_inplace(value);
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

// Makes `value` an empty string, keeping its capacity.
inline std::string& ResetToString(Value& value) {
  if (auto* text = std::get_if<std::string>(&value)) {
    text->clear();
    return *text;
  }
  return value.emplace<std::string>();
}

inline bool IsDigit(char character) { return character >= '0' && character <= '9'; }
inline bool IsSpace(char character) { return character == ' ' || (character >= '\t' && character <= '\r'); }
// Returns -1 for a character that is not a hexadecimal digit.
int GetHexDigitValue(char character);

std::string_view TrimSpaces(std::string_view text);
// Removes the blank padding of a char(n) value.
inline std::string_view TrimPadding(std::string_view text) {
  while (text.ends_with(' ')) text.remove_suffix(1);
  return text;
}
bool EqualsIgnoringCase(std::string_view left, std::string_view right);
// Removes `character` from the front of `text`, if it is there.
inline bool ConsumeCharacter(std::string_view& text, char character) {
  if (!text.starts_with(character)) return false;
  text.remove_prefix(1);
  return true;
}

inline bool StartsWithAny(std::string_view text, std::string_view characters) {
  return !text.empty() && characters.find(text.front()) != std::string_view::npos;
}

// Removes and returns the longest prefix whose characters satisfy `predicate`.
template <typename Predicate>
std::string_view ConsumeWhile(std::string_view& text, Predicate predicate) {
  const std::string_view prefix(text.begin(), std::ranges::find_if_not(text, predicate));
  text.remove_prefix(prefix.size());
  return prefix;
}
// Returns INT32_MAX for no digits or a larger number, which then fails its range check.
int64_t ConvertDigits(std::string_view digits);

// Returns `text` in double quotes, shortened for an error message. Throws 22021 if it is not UTF-8.
std::string QuoteInput(std::string_view text);
[[noreturn]] void ThrowInvalidSyntax(TypeId type, std::string_view text);
// Throws XX001. Speculative reads can decode arbitrary bytes, so no decoder relies on a valid encoding.
[[noreturn]] void ThrowCorruptValue(TypeId type);
// Throws XX000 if there is none.
ObjectResolver& GetResolver(const ValueContext& context);
// Throws unless the binary form `bytes` has `expected_size` bytes.
void CheckBinarySize(TypeId type, std::string_view bytes, size_t expected_size);

}  // namespace hexad::sql
