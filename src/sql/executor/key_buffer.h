#pragma once

#include <span>
#include <string>

#include "sql/executor/query_memory.h"
#include "sql/expression/expression.h"
#include "sql/row_codec.h"

namespace hexad::sql {

// The encoded key of one row. A key can repeat a large value many times, so its memory is charged after each column,
// and the appending functions throw 53200.
class KeyBuffer {
 public:
  explicit KeyBuffer(QueryMemory& memory) : memory_(memory) {}
  KeyBuffer(const KeyBuffer&) = delete;
  KeyBuffer& operator=(const KeyBuffer&) = delete;
  ~KeyBuffer() {
    if (charged_bytes_ > 0) memory_.RemoveBytes(charged_bytes_);
  }

  void AppendColumn(TypeId type, const Value& value) {
    AppendKeyColumn(type, value, bytes);
    ChargeGrowth();
  }

  // The memcmp order of the appended bytes is that of `keys`.
  void AppendSortKeys(std::span<const SortKey> keys, std::span<const Value> row, ExecutionContext& context) {
    for (const SortKey& key : keys) {
      AppendSortKey(key, row, context, bytes);
      ChargeGrowth();
    }
  }

  // Both use the same QueryMemory.
  void SwapContents(KeyBuffer& other) {
    bytes.swap(other.bytes);
    std::swap(charged_bytes_, other.charged_bytes_);
  }

  [[nodiscard]] size_t GetUnchargedBytes() const { return bytes.capacity() - charged_bytes_; }

  std::string bytes;

 private:
  static constexpr size_t kMaxUnchargedBytes = size_t{16} << 10;

  void ChargeGrowth() {
    if (GetUnchargedBytes() <= kMaxUnchargedBytes) [[likely]]
      return;
    memory_.AddBytes(GetUnchargedBytes());
    charged_bytes_ = bytes.capacity();
  }

  QueryMemory& memory_;
  size_t charged_bytes_ = 0;
};

}  // namespace hexad::sql
