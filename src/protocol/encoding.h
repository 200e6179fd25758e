// Little-endian integers and LEB128 varints, for the layouts that do not use protobuf.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace hexad {

static_assert(std::endian::native == std::endian::little);

inline constexpr size_t kMaxVarintBytes = 10;

// Returns the end of what it wrote.
inline char* WriteVarint(uint64_t value, char* output) {
  for (; value >= 0x80; value >>= 7) *output++ = static_cast<char>(value | 0x80);
  *output++ = static_cast<char>(value);
  return output;
}

inline void AppendVarint(uint64_t value, std::string& output) {
  char buffer[kMaxVarintBytes];
  output.append(buffer, static_cast<size_t>(WriteVarint(value, buffer) - buffer));
}

template <typename Integer>
void AppendFixed(Integer value, std::string& output) {
  output.append(reinterpret_cast<const char*>(&value), sizeof value);
}

// Each Consume function removes what it read from the front of `input`, and returns false if that is truncated.

[[nodiscard]] inline bool ConsumeVarint(std::string_view& input, uint64_t& value) {
  value = 0;
  for (size_t index = 0; index < input.size() && index < kMaxVarintBytes; ++index) {
    const auto byte = static_cast<uint8_t>(input[index]);
    value |= uint64_t{byte & 0x7fU} << (7 * index);
    if (byte < 0x80) {
      input.remove_prefix(index + 1);
      return true;
    }
  }
  return false;
}

[[nodiscard]] inline bool ConsumeBytes(std::string_view& input, uint64_t size, std::string_view& bytes) {
  if (size > input.size()) return false;
  bytes = input.substr(0, size);
  input.remove_prefix(size);
  return true;
}

template <typename Integer>
[[nodiscard]] bool ConsumeFixed(std::string_view& input, Integer& value) {
  if (input.size() < sizeof value) return false;
  input.copy(reinterpret_cast<char*>(&value), sizeof value);
  input.remove_prefix(sizeof value);
  return true;
}

}  // namespace hexad
