#pragma once

#include <list>
#include <mutex>
#include <optional>

#include "engine/cache/frame_pool.h"
#include "runtime/synchronization.h"

namespace hexad::engine {

struct LoadCount {
  size_t page_count = 0;
  // Reads of one cell, which partial frames can hold.
  size_t cell_count = 0;
};

// The frames that some loads are expected to take.
struct FrameDemand {
  double whole_count = 0;
  double partial_count = 0;
};

// Admits transactions that are about to load pages, in order of arrival, while the frames that they reserve fit beside
// the inner nodes, and their partial frames beside those that await durability. Beyond that, the only frames left to
// evict would be inner nodes and those that have just been loaded, and each eviction would cause another load.
// Thread-safe.
class LoadThrottle {
 public:
  enum class Priority {
    kNormal,
    kCommit,  // Goes first, since it holds row locks and its other frames can be evicted while it waits.
  };

  // Holds frames from construction to destruction.
  class Reservation {
   public:
    // Suspends until the frames are available, the earlier reservations stop making progress, or `deadline`.
    Reservation(LoadThrottle& throttle, FrameDemand demand, Priority priority, TimePoint deadline);
    ~Reservation();
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;

   private:
    friend class LoadThrottle;

    LoadThrottle& throttle_;
    const FrameDemand demand_;
    const Priority priority_;
    // Set on admission.
    std::optional<uint64_t> generation_;
    ConditionVariable admitted_;
  };

  // The cache starts at most `max_load_count` batched loads, and a transaction would read any more in turn.
  LoadThrottle(FramePool& frames, size_t max_load_count);

  // Zero while any transaction waits.
  size_t GetSpareFrameCount();

 private:
  // These need `mutex_`. `undurable_count` is of partial frames.
  [[nodiscard]] double CountSpareFrames(size_t undurable_count) const;
  [[nodiscard]] bool HasCapacity(size_t undurable_count) const;
  void Admit(Reservation& reservation);
  void AdmitWaiters(size_t undurable_count, TimePoint now);

  FramePool& frames_;
  const size_t max_load_count_;
  std::mutex mutex_;
  // These two cover only the reservations that were admitted in this generation.
  size_t reservation_count_ = 0;
  FrameDemand reserved_;
  uint64_t generation_ = 0;
  TimePoint progress_time_;
  std::list<Reservation*> waiters_;
};

}  // namespace hexad::engine
