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
    // Throws 53200, with the share unchanged, if a limit forbids an increase.
    void SetBytes(size_t byte_count) {
      if (byte_count == byte_count_) return;
      memory_.SetBytes(memory_.byte_count_ - byte_count_ + byte_count);
      byte_count_ = byte_count;
    }

   private:
    RetainedMemory& memory_;
    size_t byte_count_ = 0;
  };

  // So that the usual statements of many connections neither use up `quota` nor are refused because of others.
  static constexpr size_t kExemptBytes = size_t{4} << 20;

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
  size_t byte_count_ = 0;
};

}  // namespace hexad::sql
