#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace hexad::engine {

// Identifies a key in constant space. Unlike with HashKey, nobody can choose two keys that have the same one: it is a
// short key itself, or 184 bits of a longer key's SHA-256.
using KeyFingerprint = std::array<uint8_t, 24>;

KeyFingerprint ComputeKeyFingerprint(std::string_view key);

}  // namespace hexad::engine
