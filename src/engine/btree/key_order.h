#pragma once

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace hexad::engine {

// The eight bytes at `bytes`, as a number that sorts as they do.
inline uint64_t LoadOrderedWord(const char* bytes) {
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes));
}

// Unlike operator==, it makes no call for a key of up to 16 bytes.
inline bool AreKeysEqual(std::string_view left, std::string_view right) {
  const size_t size = left.size();
  if (size != right.size()) return false;
  const auto are_ends_equal = [&](auto word) {
    return std::memcmp(left.data(), right.data(), sizeof(word)) == 0 &&
           std::memcmp(&left[size - sizeof(word)], &right[size - sizeof(word)], sizeof(word)) == 0;
  };
  if (size >= sizeof(uint64_t)) return size <= 2 * sizeof(uint64_t) ? are_ends_equal(uint64_t{}) : left == right;
  return size >= sizeof(uint32_t) ? are_ends_equal(uint32_t{}) : left == right;
}

// memcmp order. Keys are short, so a call to memcmp costs more than the comparison.
inline int CompareKeys(std::string_view left, std::string_view right) {
  const size_t common_size = std::min(left.size(), right.size());
  size_t offset = 0;
  for (; offset + sizeof(uint64_t) <= common_size; offset += sizeof(uint64_t)) {
    const uint64_t left_word = LoadOrderedWord(left.data() + offset);
    const uint64_t right_word = LoadOrderedWord(right.data() + offset);
    if (left_word != right_word) return left_word < right_word ? -1 : 1;
  }
  for (; offset < common_size; ++offset) {
    if (left[offset] != right[offset]) return static_cast<uint8_t>(left[offset]) - static_cast<uint8_t>(right[offset]);
  }
  return static_cast<int>(left.size()) - static_cast<int>(right.size());
}

}  // namespace hexad::engine
