// The key ranges of a sort that exceeds the work memory, and therefore reads its input once for each range.
#pragma once

#include <algorithm>
#include <cstdint>
#include <random>
#include <span>
#include <string_view>
#include <vector>

#include "engine/bulk/entry_sorter.h"
#include "sql/executor/query_memory.h"

namespace hexad::sql {

// Divides the keys of an input into ranges whose rows fit into the work memory.
class KeySample {
 public:
  // `limit_bytes` is that of the sort.
  KeySample(QueryMemory& memory, size_t limit_bytes)
      : stride_bytes_(static_cast<int64_t>(limit_bytes / kKeysPerLimit + 1)), keys_(memory) {}

  void Clear() {
    keys_.Clear();
    unsampled_bytes_ = 0;
  }

  void AddRow(std::string_view key, size_t payload_bytes) {
    unsampled_bytes_ += static_cast<int64_t>(kEntryOverheadBytes + key.size() + payload_bytes);
    while (unsampled_bytes_ > stride_bytes_) {
      keys_.Append(key.substr(0, kMaxKeyBytes));
      // An irregular stride cannot follow a period of the input.
      unsampled_bytes_ -= stride_bytes_ / 2 + static_cast<int64_t>(random_() % stride_bytes_) + 1;
    }
  }

  void AddSample(const KeySample& other) {
    for (size_t index = 0; index < other.keys_.GetSize(); ++index) keys_.Append(other.keys_[index]);
  }

  [[nodiscard]] bool ExceedsPassLimit() const { return keys_.GetSize() > kMaxPassCount * kKeysPerPass; }

  // The first key of each range but the first, ascending.
  [[nodiscard]] std::vector<std::string_view> ListBoundaries() const {
    std::vector<std::string_view> keys(keys_.GetSize());
    for (size_t index = 0; index < keys.size(); ++index) keys[index] = keys_[index];
    std::ranges::sort(keys);
    std::vector<std::string_view> boundaries;
    for (size_t index = kKeysPerPass; index < keys.size(); index += kKeysPerPass) {
      if (boundaries.empty() || boundaries.back() != keys[index]) boundaries.push_back(keys[index]);
    }
    return boundaries;
  }

 private:
  static constexpr size_t kEntryOverheadBytes = engine::EntrySorter<uint32_t>::kEntryOverheadBytes;
  // The margin between these two is about nine standard deviations of the sampling error.
  static constexpr size_t kKeysPerLimit = 1024;
  static constexpr size_t kKeysPerPass = 768;
  static constexpr size_t kMaxPassCount = 64;
  // A prefix of a key is a boundary too.
  static constexpr size_t kMaxKeyBytes = 256;

  const int64_t stride_bytes_;
  int64_t unsampled_bytes_ = 0;
  std::minstd_rand random_;
  ByteStringList keys_;
};

// `boundaries` is the result of KeySample::ListBoundaries, and `range` is at most its size.
inline bool IsKeyInRange(std::string_view key, std::span<const std::string_view> boundaries, size_t range) {
  return (range == 0 || key >= boundaries[range - 1]) && (range == boundaries.size() || key < boundaries[range]);
}

}  // namespace hexad::sql
