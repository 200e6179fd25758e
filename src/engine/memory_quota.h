// Bounds the memory that all sessions together hold for one purpose.
#pragma once

#include <atomic>
#include <cstddef>
#include <string_view>
#include <utility>

#include "engine/error.h"
#include "engine/sql_state.h"

namespace hexad::engine {

// Thread-safe.
class MemoryQuota {
 public:
  // `setting_name` is a literal that names the limit in the error.
  MemoryQuota(size_t limit_bytes, std::string_view setting_name)
      : limit_bytes_(limit_bytes), setting_name_(setting_name) {}

 private:
  friend class MemoryCharge;

  const size_t limit_bytes_;
  const std::string_view setting_name_;
  std::atomic<size_t> used_bytes_ = 0;
};

// One holder's share of a quota, rounded down to whole units. So a small holder touches nothing shared, and is never
// refused because of large ones. For one fiber.
class MemoryCharge {
 public:
  static constexpr size_t kUnitBytes = size_t{128} << 10;

  explicit MemoryCharge(MemoryQuota& quota) : quota_(quota) {}
  MemoryCharge(MemoryCharge&& other) noexcept
      : quota_(other.quota_), charged_bytes_(std::exchange(other.charged_bytes_, 0)) {}
  MemoryCharge& operator=(MemoryCharge&&) = delete;
  ~MemoryCharge() { ReduceTo(0); }

  // Throws 53200, with the charge unchanged, if the quota cannot cover an increase.
  void SetBytes(size_t byte_count) {
    if (byte_count - charged_bytes_ < kUnitBytes) [[likely]] {
      return;
    }
    if (byte_count < charged_bytes_) return ReduceTo(byte_count);
    const size_t added_bytes = RoundDown(byte_count) - charged_bytes_;
    size_t used_bytes = quota_.used_bytes_;
    do {
      if (used_bytes + added_bytes > quota_.limit_bytes_) {
        throw Error(sql_state::kOutOfMemory, "out of memory: all sessions together would exceed {} of {} bytes",
                    quota_.setting_name_, quota_.limit_bytes_);
      }
    } while (!quota_.used_bytes_.compare_exchange_weak(used_bytes, used_bytes + added_bytes));
    charged_bytes_ += added_bytes;
  }

 private:
  static size_t RoundDown(size_t byte_count) { return byte_count / kUnitBytes * kUnitBytes; }

  void ReduceTo(size_t byte_count) noexcept {
    if (byte_count >= charged_bytes_) return;
    quota_.used_bytes_ -= charged_bytes_ - RoundDown(byte_count);
    charged_bytes_ = RoundDown(byte_count);
  }

  MemoryQuota& quota_;
  size_t charged_bytes_ = 0;
};

}  // namespace hexad::engine
