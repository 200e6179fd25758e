#pragma once

#include <cstdint>

namespace hexad::engine {

// Why a transaction erased an entry. A later entry with the same key is another row.
enum class Erasure : uint8_t {
  kNone,
  kDeletion,
  // The row continues under another key.
  kKeyChange,
};

}  // namespace hexad::engine
