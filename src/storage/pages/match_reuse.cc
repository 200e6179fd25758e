// The format is in LZ4's doc/lz4_Block_format.md. A block is a series of sequences:
//
//   token   more literal length   literals   offset (2)   more match length
//
// The token has four bits for each length. The last sequence ends after its literals.
#include "storage/pages/match_reuse.h"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>

namespace hexad::storage {
namespace {

constexpr size_t kMinMatchBytes = 4;
// A length field that has its maximum value continues in the next byte.
constexpr size_t kMaxTokenLength = 15;
constexpr size_t kMaxByteLength = 255;
// No match may end, or start, closer than this to the end of the data.
constexpr size_t kMatchEndMargin = 5;
constexpr size_t kMatchStartMargin = 12;
constexpr size_t kOffsetBytes = 2;

// Advances `index` over the bytes that continue `length`.
size_t ReadLength(size_t length, std::string_view block, size_t& index) {
  for (bool continues = length == kMaxTokenLength; continues && index < block.size();) {
    const auto byte = static_cast<uint8_t>(block[index++]);
    length += byte;
    continues = byte == kMaxByteLength;
  }
  return length;
}

// The first position in [begin, end) whose byte differs from the one `offset` before it, or `end`.
size_t FindMismatch(std::string_view data, size_t begin, size_t end, size_t offset) {
  static_assert(std::endian::native == std::endian::little);
  for (; begin < end && begin + sizeof(uint64_t) <= data.size(); begin += sizeof(uint64_t)) {
    uint64_t word = 0;
    uint64_t earlier_word = 0;
    std::memcpy(&word, data.data() + begin, sizeof word);
    std::memcpy(&earlier_word, data.data() + begin - offset, sizeof word);
    if (word != earlier_word) return std::min(end, begin + std::countr_zero(word ^ earlier_word) / 8);
  }
  while (begin < end && data[begin] == data[begin - offset]) ++begin;
  return std::min(begin, end);
}

class BlockWriter {
 public:
  BlockWriter(std::string_view data, std::span<char> output) : data_(data), output_(output) {}

  // The data since the previous match becomes literals. These return false if the output is full.
  bool AddMatch(size_t begin, size_t end, size_t offset) {
    const size_t length = end - begin - kMinMatchBytes;
    if (!AddLiterals(begin, length)) return false;
    output_[size_++] = static_cast<char>(offset);
    output_[size_++] = static_cast<char>(offset >> 8);
    AddLength(length);
    position_ = end;
    return true;
  }
  bool Finish() { return AddLiterals(data_.size(), 0); }

  [[nodiscard]] size_t GetSize() const { return size_; }

 private:
  // Checks the space for the whole sequence.
  bool AddLiterals(size_t end, size_t match_length) {
    constexpr size_t kFixedBytes = 3 + kOffsetBytes;
    const size_t length = end - position_;
    if (size_ + kFixedBytes + length + (length + match_length) / kMaxByteLength > output_.size()) return false;
    output_[size_++] =
        static_cast<char>(std::min(length, kMaxTokenLength) << 4 | std::min(match_length, kMaxTokenLength));
    AddLength(length);
    std::memcpy(output_.data() + size_, data_.data() + position_, length);
    size_ += length;
    return true;
  }

  void AddLength(size_t length) {
    if (length < kMaxTokenLength) return;
    for (length -= kMaxTokenLength; length >= kMaxByteLength; length -= kMaxByteLength) {
      output_[size_++] = static_cast<char>(kMaxByteLength);
    }
    output_[size_++] = static_cast<char>(length);
  }

  const std::string_view data_;
  const std::span<char> output_;
  // The data up to `position_` takes `size_` bytes of the output.
  size_t position_ = 0;
  size_t size_ = 0;
};

}  // namespace

size_t CompressWithOldMatches(std::string_view data, std::string_view old_block, std::span<char> output) {
  BlockWriter writer(data, output);
  size_t position = 0;
  for (size_t index = 0; index < old_block.size();) {
    const auto token = static_cast<uint8_t>(old_block[index++]);
    const size_t literal_length = ReadLength(token >> 4, old_block, index);
    index += literal_length;
    position += literal_length;
    if (index + kOffsetBytes > old_block.size() || position + kMatchStartMargin > data.size()) break;
    const size_t offset = static_cast<uint8_t>(old_block[index]) | static_cast<uint8_t>(old_block[index + 1]) << 8;
    index += kOffsetBytes;
    if (offset == 0 || offset > position) break;
    const size_t match_end = std::min(position + kMinMatchBytes + ReadLength(token & kMaxTokenLength, old_block, index),
                                      data.size() - kMatchEndMargin);
    while (position + kMinMatchBytes <= match_end && position + kMatchStartMargin <= data.size()) {
      const size_t end = FindMismatch(data, position, match_end, offset);
      if (end - position >= kMinMatchBytes && !writer.AddMatch(position, end, offset)) return 0;
      position = end + 1;
    }
    position = match_end;
  }
  return writer.Finish() ? writer.GetSize() : 0;
}

}  // namespace hexad::storage
