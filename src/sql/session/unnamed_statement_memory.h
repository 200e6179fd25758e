#pragma once

#include <algorithm>
#include <cstddef>

#include "engine/memory_quota.h"
#include "sql/session/retained_memory.h"

namespace hexad::sql {

// Charges the trees and plans of a session's unnamed statements, including replaced ones that a portal still holds. Its
// session's fiber owns it.
class UnnamedStatementMemory {
 public:
  // The bytes of one statement beyond RetainedMemory::kExemptBytes.
  class Share {
   public:
    explicit Share(UnnamedStatementMemory& memory) : memory_(memory) {}
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { SetBytes(0); }

    // Throws 53200, with the share unchanged, if the quota cannot cover an increase.
    void SetBytes(size_t byte_count) {
      const size_t excess_bytes = byte_count - std::min(byte_count, RetainedMemory::kExemptBytes);
      if (excess_bytes == excess_bytes_) return;
      const size_t total_bytes = memory_.total_bytes_ - excess_bytes_ + excess_bytes;
      memory_.charge_.SetBytes(std::min(total_bytes, memory_.limit_bytes_));
      memory_.total_bytes_ = total_bytes;
      excess_bytes_ = excess_bytes;
    }

   private:
    UnnamedStatementMemory& memory_;
    size_t excess_bytes_ = 0;
  };

  // The charge is at most `limit_bytes`, the size of `quota`, so a statement of any size can run while no other session
  // is charged.
  UnnamedStatementMemory(size_t limit_bytes, engine::MemoryQuota& quota) : limit_bytes_(limit_bytes), charge_(quota) {}

 private:
  const size_t limit_bytes_;
  engine::MemoryCharge charge_;
  size_t total_bytes_ = 0;
};

}  // namespace hexad::sql
