// Operations on the characters of valid UTF-8.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace hexad::sql {

inline bool IsCharacterStart(char byte) { return (byte & 0xc0) != 0x80; }
inline int64_t CountCharacters(std::string_view text) { return std::ranges::count_if(text, IsCharacterStart); }

// Removes and returns the first character. `text` is not empty.
inline std::string_view TakeCharacter(std::string_view& text) {
  const std::string_view character(text.begin(), std::find_if(text.begin() + 1, text.end(), IsCharacterStart));
  text.remove_prefix(character.size());
  return character;
}

// As TakeCharacter.
inline char32_t TakeCodePoint(std::string_view& text) {
  const std::string_view character = TakeCharacter(text);
  char32_t code_point =
      static_cast<unsigned char>(character[0]) & (character.size() == 1 ? 0x7f : 0x7f >> character.size());
  for (const char byte : character.substr(1)) code_point = (code_point << 6) | (byte & 0x3f);
  return code_point;
}

// As std::string_view::find, in linear time for any operands.
inline size_t FindBytes(std::string_view text, std::string_view part, size_t start = 0) {
  const void* const match = memmem(text.data() + start, text.size() - start, part.data(), part.size());
  return match == nullptr ? std::string_view::npos : static_cast<const char*>(match) - text.data();
}

}  // namespace hexad::sql
