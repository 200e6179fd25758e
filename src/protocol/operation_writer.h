// Encodes the operations of protocol/redo_operations.h. Unlike the functions there, a reused writer makes no call but
// memcpy.
#pragma once

#include <algorithm>
#include <cstring>
#include <string>
#include <string_view>
#include <utility>

#include "protocol/redo_operations.h"

namespace hexad {

class OperationWriter {
 public:
  OperationWriter() = default;
  explicit OperationWriter(std::string operations) : buffer_(std::move(operations)), size_(buffer_.size()) {}

  [[nodiscard]] std::string_view GetOperations() const { return {buffer_.data(), size_}; }
  std::string TakeOperations() && {
    buffer_.resize(size_);
    return std::move(buffer_);
  }
  void Clear() { size_ = 0; }

  void AddInitialize() { AddOperation(Code::kInitialize, {}); }
  void AddWriteBytes(size_t offset, std::string_view bytes) {
    AddOperation(Code::kWriteBytes, bytes, offset, bytes.size());
  }
  void AddMoveBytes(size_t target_offset, size_t source_offset, size_t size) {
    AddOperation(Code::kMoveBytes, {}, target_offset, source_offset, size);
  }
  void AddInsertCell(size_t index, std::string_view cell) { AddOperation(Code::kInsertCell, cell, index, cell.size()); }
  // `count` calls of AddCell must follow.
  void BeginInsertCells(size_t index, size_t count) { AddOperation(Code::kInsertCells, {}, index, count); }
  void AddCell(std::string_view cell) {
    FinishWith(EncodeNumber(ReserveBytes(kMaxNumberBytes + cell.size()), cell.size()), cell);
  }
  void AddRemoveCells(size_t index, size_t count) { AddOperation(Code::kRemoveCells, {}, index, count); }
  void AddSpliceCell(size_t index, size_t offset, size_t removed_bytes, std::string_view bytes) {
    if (removed_bytes == bytes.size()) {
      AddOperation(Code::kOverwriteCell, bytes, index, offset, bytes.size());
    } else {
      AddOperation(Code::kSpliceCell, bytes, index, offset, removed_bytes, bytes.size());
    }
  }

  // Moves the operations from byte `offset` on before the others.
  void MoveSuffixToFront(size_t offset) {
    const size_t suffix_bytes = size_ - offset;
    ReserveBytes(suffix_bytes);
    std::memmove(buffer_.data() + suffix_bytes, buffer_.data(), size_);
    std::memcpy(buffer_.data(), buffer_.data() + size_, suffix_bytes);
  }

 private:
  using Code = RedoOperationCode;

  static constexpr size_t kMaxNumberBytes = 2;

  static char* EncodeNumber(char* output, size_t number) {
    if (number >= 0x80) {
      // Saturates at a value that no operation accepts, because the encoding would wrap.
      number = std::min(number, kPagePayloadBytes + 1);
      *output++ = static_cast<char>(number | 0x80);
      number >>= 7;
    }
    *output++ = static_cast<char>(number);
    return output;
  }

  // Returns the end of the operations.
  char* ReserveBytes(size_t byte_count) {
    if (size_ + byte_count > buffer_.size()) [[unlikely]] {
      buffer_.resize(size_ + byte_count);
    }
    return buffer_.data() + size_;
  }

  void FinishWith(char* output, std::string_view bytes) {
    size_ = output + bytes.size() - buffer_.data();
    if (!bytes.empty()) std::memcpy(output, bytes.data(), bytes.size());
  }

  // `bytes` follow the numbers.
  template <typename... Numbers>
  void AddOperation(Code code, std::string_view bytes, Numbers... numbers) {
    char* output = ReserveBytes(1 + sizeof...(numbers) * kMaxNumberBytes + bytes.size());
    *output++ = static_cast<char>(code);
    ((output = EncodeNumber(output, numbers)), ...);
    FinishWith(output, bytes);
  }

  // Its first `size_` bytes are in use.
  std::string buffer_;
  size_t size_ = 0;
};

}  // namespace hexad
