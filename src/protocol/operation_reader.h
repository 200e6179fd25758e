// Decodes the fields of the operations in protocol/redo_operations.h.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace hexad {

// Past the end of its input, it yields zeros and empty strings, and IsValid becomes false.
class OperationReader {
 public:
  explicit OperationReader(std::string_view input) : position_(input.data()), end_(input.data() + input.size()) {}

  [[nodiscard]] bool IsAtEnd() const { return position_ == end_; }
  [[nodiscard]] bool IsValid() const { return is_valid_; }

  uint8_t ReadByte() {
    if (IsAtEnd()) [[unlikely]] {
      is_valid_ = false;
      return 0;
    }
    return static_cast<uint8_t>(*position_++);
  }

  size_t ReadNumber() {
    const size_t first = ReadByte();
    return first < 0x80 ? first : (first & 0x7f) | size_t{ReadByte()} << 7;
  }

  std::string_view ReadString() {
    const size_t size = ReadNumber();
    if (size > static_cast<size_t>(end_ - position_)) [[unlikely]] {
      is_valid_ = false;
      return {};
    }
    position_ += size;
    return {position_ - size, size};
  }

 private:
  const char* position_;
  const char* end_;
  bool is_valid_ = true;
};

}  // namespace hexad
