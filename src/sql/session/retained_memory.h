#pragma once

#include <algorithm>
#include <cstddef>

#include "engine/memory_quota.h"

namespace hexad::sql {

// Bounds the memory that a session keeps between statements, for its named statements, portals and savepoints. Its
// session's fiber owns it.
class RetainedMemory {
 public:
  // The bytes of one statement or portal, or of all savepoints.
  class Share {
   public:
    explicit Share(RetainedMemory& memory) : memory_(memory) {}
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { SetBytes(0); }

    [[nodiscard]] size_t GetBytes() const { return byte_count_; }
    // Throws 53200, with the share unchanged, if a limit forbids an increase. With `can_use_reserve`, it throws only if
    // the increase does not fit into the rest of kReserveBytes either.
    void SetBytes(size_t byte_count, bool can_use_reserve = false) {
      if (byte_count == byte_count_) return;
      // A decrease comes out of the reserved part first.
      size_t reserved_bytes =
          reserved_bytes_ - std::min(reserved_bytes_, byte_count_ - std::min(byte_count_, byte_count));
      try {
        memory_.SetBytes(memory_.byte_count_ - (byte_count_ - reserved_bytes_) + (byte_count - reserved_bytes));
      } catch (const engine::Error&) {
        const size_t added_bytes = byte_count - byte_count_;
        if (!can_use_reserve || memory_.reserved_bytes_ + added_bytes > kReserveBytes) throw;
        reserved_bytes += added_bytes;
      }
      memory_.reserved_bytes_ = memory_.reserved_bytes_ - reserved_bytes_ + reserved_bytes;
      reserved_bytes_ = reserved_bytes;
      byte_count_ = byte_count;
    }

   private:
    RetainedMemory& memory_;
    size_t byte_count_ = 0;
    // The part of `byte_count_` that is in the reserve.
    size_t reserved_bytes_ = 0;
  };

  // So that the usual statements of many connections neither use up `quota` nor are refused because of others.
  static constexpr size_t kExemptBytes = size_t{4} << 20;
  // Beyond the limits, so that a session that has reached one can still prepare and bind COMMIT or ROLLBACK.
  static constexpr size_t kReserveBytes = size_t{64} << 10;

  // Beyond kExemptBytes, at most `limit_bytes` are allowed, and they count towards `quota`.
  RetainedMemory(size_t limit_bytes, engine::MemoryQuota& quota) : limit_bytes_(limit_bytes), charge_(quota) {}

 private:
  void SetBytes(size_t byte_count) {
    const size_t charged_bytes = byte_count - std::min(byte_count, kExemptBytes);
    if (charged_bytes > limit_bytes_) {
      throw engine::Error(
          sql_state::kOutOfMemory,
          "the session's prepared statements, portals and savepoints exceed the work memory limit of {} bytes",
          limit_bytes_);
    }
    charge_.SetBytes(charged_bytes);
    byte_count_ = byte_count;
  }

  const size_t limit_bytes_;
  engine::MemoryCharge charge_;
  // Excludes `reserved_bytes_`.
  size_t byte_count_ = 0;
  size_t reserved_bytes_ = 0;
};

}  // namespace hexad::sql
