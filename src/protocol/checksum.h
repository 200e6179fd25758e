#pragma once

#include <cstdint>
#include <string_view>

namespace hexad {

// CRC32C. Pass the checksum of the preceding bytes as `previous` to extend it.
uint32_t ComputeChecksum(std::string_view bytes, uint32_t previous = 0);

}  // namespace hexad
