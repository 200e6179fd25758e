// The memory of a query's hash tables and row buffers. Every byte comes from one counting allocator, so no operator
// estimates its own size.
#pragma once

#include <cstdint>
#include <cstring>
#include <memory_resource>
#include <optional>
#include <string_view>
#include <vector>

#include "engine/memory_quota.h"
#include "sql/session/execution_context.h"

namespace hexad::sql {

// Throws 53200 beyond the work memory limit, or the quota of all sessions. Its session's fiber owns it.
class QueryMemory final : public std::pmr::memory_resource {
 public:
  explicit QueryMemory(const ExecutionContext& context)
      : limit_bytes_(context.database_options.work_memory_bytes), charge_(context.work_memory_quota) {}

  // For memory that another allocator holds, such as that of a Value.
  void AddBytes(size_t byte_count);
  void RemoveBytes(size_t byte_count);

  [[nodiscard]] size_t GetUsedBytes() const { return used_bytes_; }
  [[nodiscard]] size_t GetLimitBytes() const { return limit_bytes_; }
  // What the quota's rounding omits.
  [[nodiscard]] size_t GetUnchargedBytes() const { return used_bytes_ % engine::MemoryCharge::kUnitBytes; }

 private:
  void* do_allocate(size_t byte_count, size_t alignment) override;
  void do_deallocate(void* address, size_t byte_count, size_t alignment) override;
  [[nodiscard]] bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  size_t limit_bytes_;
  size_t used_bytes_ = 0;
  engine::MemoryCharge charge_;
};

// A list of byte strings. They never move.
class ByteStringList {
 public:
  explicit ByteStringList(QueryMemory& memory) : chunks_(&memory), entries_(&memory) {}

  void Append(std::string_view bytes);
  // Keeps the first chunk.
  void Clear();
  [[nodiscard]] size_t GetSize() const { return entries_.size(); }
  std::string_view operator[](size_t index) const {
    uint32_t size = 0;
    std::memcpy(&size, entries_[index], sizeof(size));
    return {entries_[index] + sizeof(size), size};
  }

 private:
  std::pmr::vector<std::pmr::vector<char>> chunks_;
  // Each points to a size, which the bytes follow.
  std::pmr::vector<const char*> entries_;
};

// Numbers distinct byte strings from 0, in the order of their first addition. Abseil's tables do not survive an
// allocator that throws.
class KeyTable {
 public:
  explicit KeyTable(QueryMemory& memory) : keys_(memory), buckets_(&memory) {}

  // Returns the number of `key`, and whether it is new.
  std::pair<uint32_t, bool> AddKey(std::string_view key);
  [[nodiscard]] std::optional<uint32_t> FindKey(std::string_view key) const;
  void Clear();
  [[nodiscard]] size_t GetSize() const { return keys_.GetSize(); }
  [[nodiscard]] std::string_view GetKey(size_t number) const { return keys_[number]; }

 private:
  struct Bucket {
    uint32_t hash = 0;
    // Zero in an empty bucket.
    uint32_t number_plus_one = 0;
  };

  // The index of the bucket that holds `key`, or of the empty one where it belongs.
  [[nodiscard]] size_t FindBucket(std::string_view key, uint32_t hash) const;
  void DoubleBuckets();

  ByteStringList keys_;
  // Open addressing with linear probing. The size is a power of two, and at most half of them are used.
  std::pmr::vector<Bucket> buckets_;
};

}  // namespace hexad::sql
