#include "sql/executor/query_memory.h"

#include <algorithm>

#include "absl/hash/hash.h"

namespace hexad::sql {
namespace {

constexpr size_t kMinChunkBytes = 256;
constexpr size_t kMaxChunkBytes = size_t{256} << 10;
constexpr size_t kMinBucketCount = 16;

// Abseil seeds it for each process, so that keys cannot be chosen to collide.
uint32_t HashKey(std::string_view key) { return static_cast<uint32_t>(absl::Hash<std::string_view>()(key)); }

}  // namespace

void QueryMemory::AddBytes(size_t byte_count) {
  if (byte_count > limit_bytes_ - used_bytes_) {
    throw engine::Error(sql_state::kOutOfMemory,
                        "the groups, hash tables and buffered rows of a query exceed the work memory limit of {} bytes",
                        limit_bytes_);
  }
  charge_.SetBytes(used_bytes_ + byte_count);
  used_bytes_ += byte_count;
}

void QueryMemory::RemoveBytes(size_t byte_count) {
  used_bytes_ -= byte_count;
  charge_.SetBytes(used_bytes_);
}

void* QueryMemory::do_allocate(size_t byte_count, size_t alignment) {
  AddBytes(byte_count);
  return std::pmr::new_delete_resource()->allocate(byte_count, alignment);
}

void QueryMemory::do_deallocate(void* address, size_t byte_count, size_t alignment) {
  std::pmr::new_delete_resource()->deallocate(address, byte_count, alignment);
  RemoveBytes(byte_count);
}

void ByteStringList::Append(std::string_view bytes) {
  const auto size = static_cast<uint32_t>(bytes.size());
  const size_t entry_bytes = sizeof(size) + size;
  if (chunks_.empty() || chunks_.back().capacity() - chunks_.back().size() < entry_bytes) {
    const size_t chunk_bytes =
        chunks_.empty() ? kMinChunkBytes : std::min(2 * chunks_.back().capacity(), kMaxChunkBytes);
    chunks_.emplace_back().reserve(std::max(chunk_bytes, entry_bytes));
  }
  std::pmr::vector<char>& chunk = chunks_.back();
  char* const entry = chunk.data() + chunk.size();
  entries_.push_back(entry);
  chunk.resize(chunk.size() + entry_bytes);
  std::memcpy(entry, &size, sizeof(size));
  std::ranges::copy(bytes, entry + sizeof(size));
}

void ByteStringList::Clear() {
  entries_.clear();
  if (chunks_.size() > 1) {
    entries_.shrink_to_fit();
    chunks_.resize(1);
  }
  if (!chunks_.empty()) chunks_.front().clear();
}

size_t KeyTable::FindBucket(std::string_view key, uint32_t hash) const {
  const size_t mask = buckets_.size() - 1;
  for (size_t index = hash & mask;; index = (index + 1) & mask) {
    const Bucket& bucket = buckets_[index];
    if (bucket.number_plus_one == 0 || (bucket.hash == hash && keys_[bucket.number_plus_one - 1] == key)) return index;
  }
}

std::pair<uint32_t, bool> KeyTable::AddKey(std::string_view key) {
  if (2 * keys_.GetSize() >= buckets_.size()) DoubleBuckets();
  const uint32_t hash = HashKey(key);
  Bucket& bucket = buckets_[FindBucket(key, hash)];
  if (bucket.number_plus_one != 0) return {bucket.number_plus_one - 1, false};
  keys_.Append(key);
  bucket = {hash, static_cast<uint32_t>(keys_.GetSize())};
  return {bucket.number_plus_one - 1, true};
}

std::optional<uint32_t> KeyTable::FindKey(std::string_view key) const {
  if (buckets_.empty()) return std::nullopt;
  const Bucket& bucket = buckets_[FindBucket(key, HashKey(key))];
  return bucket.number_plus_one == 0 ? std::nullopt : std::optional(bucket.number_plus_one - 1);
}

void KeyTable::Clear() {
  keys_.Clear();
  buckets_ = std::pmr::vector<Bucket>(buckets_.get_allocator());
}

void KeyTable::DoubleBuckets() {
  std::pmr::vector<Bucket> buckets(std::max(2 * buckets_.size(), kMinBucketCount), buckets_.get_allocator());
  const size_t mask = buckets.size() - 1;
  for (const Bucket& bucket : buckets_) {
    if (bucket.number_plus_one == 0) continue;
    size_t index = bucket.hash & mask;
    while (buckets[index].number_plus_one != 0) index = (index + 1) & mask;
    buckets[index] = bucket;
  }
  buckets_ = std::move(buckets);
}

}  // namespace hexad::sql
