#pragma once

#include <cstdint>
#include <cstring>
#include <string_view>

#include "engine/cache/page_table.h"

namespace hexad::engine {

// The same in every process.
inline uint64_t HashKey(TreeId tree, std::string_view key) {
  const auto load = [&]<typename Word>(size_t offset, Word word) -> uint64_t {
    std::memcpy(&word, key.data() + offset, sizeof(word));
    return word;
  };
  const size_t size = key.size();
  uint64_t hash = MixBits(MixBits(tree) + size);
  // The loads overlap unless the size is a multiple of theirs.
  uint64_t last_word = 0;
  if (size >= sizeof(uint64_t)) {
    for (size_t offset = 0; offset + sizeof(uint64_t) < size; offset += sizeof(uint64_t)) {
      hash = MixBits(MixBits(hash ^ load(offset, uint64_t{})));
    }
    last_word = load(size - sizeof(uint64_t), uint64_t{});
  } else if (size >= sizeof(uint32_t)) {
    last_word = load(0, uint32_t{}) << 32 | load(size - sizeof(uint32_t), uint32_t{});
  } else if (size > 0) {
    last_word = load(0, uint8_t{}) << 16 | load(size / 2, uint8_t{}) << 8 | load(size - 1, uint8_t{});
  }
  return MixBits(MixBits(hash ^ last_word));
}

}  // namespace hexad::engine
