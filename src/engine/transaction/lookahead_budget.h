#pragma once

#include <array>
#include <cstdint>

#include "engine/cache/buffer_pool.h"
#include "runtime/spin_lock.h"

namespace hexad::engine {

// Bounds the frames that sessions have loaded for transactions which have not begun, to what the LoadThrottle has to
// spare. Running transactions never wait for these, because a session can be blocked by a lock or by its client for any
// time. For the same reason, a share stops counting within two seconds of its last change. Thread-safe.
class LookaheadBudget {
 public:
  // One session's.
  struct Share {
    size_t frame_count = 0;
    int64_t period = 0;
  };

  explicit LookaheadBudget(BufferPool& pool) : pool_(pool) {}

  // How many frames may be added to `share`.
  size_t GetCapacity(const Share& share, TimePoint now);
  void SetFrameCount(Share& share, size_t frame_count, TimePoint now);

 private:
  // Needs `lock_`.
  void AdvancePeriod(TimePoint now);

  BufferPool& pool_;
  SpinLock lock_;
  int64_t period_ = 0;
  // The shares that last changed in that period, and in the one before.
  std::array<size_t, 2> frame_counts_{};
};

}  // namespace hexad::engine
