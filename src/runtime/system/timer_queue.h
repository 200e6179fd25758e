#pragma once

#include <cstdint>
#include <vector>

#include "runtime/event_loop.h"

namespace hexad {

// A binary heap with removal by identifier. A cancelled timer frees its memory at once, and adding a timer that is
// later than most others, as a timeout is, takes constant time.
class TimerQueue {
 public:
  // Never returns 0.
  EventLoop::TimerId AddTimer(TimePoint deadline, Task task);
  // Ignores a timer that has been popped or cancelled.
  void CancelTimer(EventLoop::TimerId timer);

  [[nodiscard]] TimePoint GetEarliestDeadline() const { return heap_.empty() ? kNoDeadline : heap_.front().deadline; }
  Task PopEarliestTimer() { return RemoveEntry(0); }

 private:
  struct Entry {
    TimePoint deadline;
    uint32_t slot_index;
  };
  struct Slot {
    Task task;
    uint32_t heap_index = 0;
    uint32_t generation = 1;  // Distinguishes the successive timers of one slot.
  };

  Task RemoveEntry(size_t heap_index);
  // Stores `entry`, starting from the vacant `heap_index` and sifting in whichever direction restores heap order.
  void SiftEntry(size_t heap_index, Entry entry);
  void StoreEntry(size_t heap_index, Entry entry);

  std::vector<Entry> heap_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indexes_;
};

}  // namespace hexad
