#include "runtime/system/timer_queue.h"

#include <algorithm>
#include <utility>

namespace hexad {

EventLoop::TimerId TimerQueue::AddTimer(TimePoint deadline, Task task) {
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  slots_[slot_index].task = std::move(task);
  heap_.emplace_back();
  SiftEntry(heap_.size() - 1, {deadline, slot_index});
  return uint64_t{slots_[slot_index].generation} << 32 | slot_index;
}

void TimerQueue::CancelTimer(EventLoop::TimerId timer) {
  const auto slot_index = static_cast<uint32_t>(timer);
  if (slot_index < slots_.size() && slots_[slot_index].generation == timer >> 32) {
    RemoveEntry(slots_[slot_index].heap_index);
  }
}

Task TimerQueue::RemoveEntry(size_t heap_index) {
  const uint32_t slot_index = heap_[heap_index].slot_index;
  const Entry last = heap_.back();
  heap_.pop_back();
  if (heap_index < heap_.size()) {
    SiftEntry(heap_index, last);
  }
  Slot& slot = slots_[slot_index];
  slot.generation = std::max(slot.generation + 1, 1U);
  free_slot_indexes_.push_back(slot_index);
  return std::exchange(slot.task, nullptr);
}

void TimerQueue::SiftEntry(size_t heap_index, Entry entry) {
  while (heap_index > 0 && entry.deadline < heap_[(heap_index - 1) / 2].deadline) {
    StoreEntry(heap_index, heap_[(heap_index - 1) / 2]);
    heap_index = (heap_index - 1) / 2;
  }
  for (size_t child = 2 * heap_index + 1; child < heap_.size(); child = 2 * heap_index + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1].deadline < heap_[child].deadline) {
      ++child;
    }
    if (entry.deadline <= heap_[child].deadline) {
      break;
    }
    StoreEntry(heap_index, heap_[child]);
    heap_index = child;
  }
  StoreEntry(heap_index, entry);
}

void TimerQueue::StoreEntry(size_t heap_index, Entry entry) {
  heap_[heap_index] = entry;
  slots_[entry.slot_index].heap_index = heap_index;
}

}  // namespace hexad
