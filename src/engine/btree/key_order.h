#pragma once

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <string_view>

namespace hexad::engine {

// The eight bytes at `bytes`, as a number that sorts as they do.
inline uint64_t LoadOrderedWord(const char* bytes) {
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes));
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
