#pragma once

#include <cstddef>
#include <cstdint>

#include "engine/error.h"
#include "sql/session.h"

namespace hexad::sql {

// Bounds a recursion that the limit on the nesting of a query's text does not, such as one through a chain of CTEs. It
// measures from the frame that constructs it.
class StackGuard {
 public:
  // Throws 54001.
  void CheckDepth() const {
    // The rest is for the operators and expressions below the last check.
    constexpr size_t kMaxBytes = kSessionStackBytes * 3 / 8;
    if (base_ > GetFrameAddress() + kMaxBytes) [[unlikely]] {
      throw engine::Error(sql_state::kStatementTooComplex, "query nesting exceeds the stack limit of {} bytes",
                          kMaxBytes);
    }
  }

 private:
  [[gnu::always_inline]] static uintptr_t GetFrameAddress() {
    return reinterpret_cast<uintptr_t>(__builtin_frame_address(0));
  }

  uintptr_t base_ = GetFrameAddress();
};

}  // namespace hexad::sql
