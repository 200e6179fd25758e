#pragma once

#include <list>
#include <mutex>

#include "engine/cache/frame_pool.h"
#include "runtime/synchronization.h"

namespace hexad::engine {

// Admits transactions that are about to load pages, in order of arrival, while the frames that they reserve and the
// partial frames that await durability fit in a share of the cache. Beyond that, the only frames left to evict would be
// inner nodes and those that have just been loaded, and each eviction would cause another load. Thread-safe.
class LoadThrottle {
 public:
  // Holds frames from construction to destruction.
  class Reservation {
   public:
    // Suspends until the frames are available, or at most until `deadline`.
    Reservation(LoadThrottle& throttle, size_t frame_count, TimePoint deadline);
    ~Reservation();
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;

   private:
    friend class LoadThrottle;

    LoadThrottle& throttle_;
    const size_t frame_count_;
    bool is_admitted_ = false;
    ConditionVariable admitted_;
  };

  explicit LoadThrottle(FramePool& frames);

 private:
  // Both need `mutex_`.
  [[nodiscard]] bool HasCapacity(size_t undurable_count) const;
  void Admit(Reservation& reservation);

  FramePool& frames_;
  const size_t max_frame_count_;
  std::mutex mutex_;
  size_t reserved_count_ = 0;
  std::list<Reservation*> waiters_;
};

}  // namespace hexad::engine
