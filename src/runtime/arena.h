#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <string_view>
#include <utility>
#include <vector>

namespace hexad {

// Bump allocation of bytes with stable addresses. Clearing it keeps the first block, so reuse allocates nothing.
// Not thread-safe: it belongs to its owner's loop.
class Arena {
 public:
  struct Position {
    size_t block_count = 0;
    size_t last_block_used_bytes = 0;
  };

  char* Allocate(size_t size) {
    if (blocks_.empty() || used_bytes_ + size > blocks_.back().size) [[unlikely]] {
      const size_t block_bytes = std::max(size, blocks_.empty() ? kFirstBlockBytes : kBlockBytes);
      blocks_.push_back({std::make_unique_for_overwrite<char[]>(block_bytes), block_bytes});
      used_bytes_ = 0;
    }
    used_bytes_ += size;
    return blocks_.back().data.get() + used_bytes_ - size;
  }

  std::string_view CopyBytes(std::string_view bytes) {
    char* const copy = Allocate(bytes.size());
    std::copy(bytes.begin(), bytes.end(), copy);
    return {copy, bytes.size()};
  }

  [[nodiscard]] Position GetPosition() const { return {blocks_.size(), used_bytes_}; }

  // Frees everything that was allocated after `position`.
  void Truncate(Position position) {
    blocks_.resize(position.block_count);
    used_bytes_ = position.last_block_used_bytes;
  }

  void Clear() { Truncate({!blocks_.empty() && blocks_.front().size == kFirstBlockBytes ? 1U : 0U, 0}); }

  void Swap(Arena& other) {
    blocks_.swap(other.blocks_);
    std::swap(used_bytes_, other.used_bytes_);
  }

 private:
  static constexpr size_t kFirstBlockBytes = size_t{8} << 10;
  static constexpr size_t kBlockBytes = size_t{64} << 10;

  struct Block {
    std::unique_ptr<char[]> data;
    size_t size = 0;
  };

  std::vector<Block> blocks_;
  size_t used_bytes_ = 0;
};

// Empties a reused container, and frees its memory if an unusually large use made it grow.
template <typename Container>
void ClearAndShrink(Container& container, size_t max_retained_bytes) {
  container.clear();
  // NOLINTNEXTLINE(bugprone-sizeof-expression): the elements may be pointers.
  if (container.capacity() * sizeof(typename Container::value_type) > max_retained_bytes) container.shrink_to_fit();
}

}  // namespace hexad
