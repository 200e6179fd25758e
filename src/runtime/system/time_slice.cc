#include "runtime/system/time_slice.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace hexad {
namespace {

constexpr uint64_t kMinTimeSliceNanoseconds = 100'000;
// The kernel's default is at most 3 ms.
constexpr uint64_t kLongTimeSliceNanoseconds = 4'000'000;

// The kernel's struct sched_attr, which glibc declares only from version 2.41 on.
struct SchedulingAttributes {
  uint32_t size;
  uint32_t policy;
  uint64_t flags;
  int32_t nice;
  uint32_t priority;
  uint64_t runtime_ns;
  uint64_t deadline_ns;
  uint64_t period_ns;
};

void RequestTimeSlice(uint64_t nanoseconds) {
  // Keeps the nice value, and leaves a thread with another policy alone. A failure leaves the default slice.
  SchedulingAttributes attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0 || attributes.policy != SCHED_OTHER) return;
  attributes.runtime_ns = nanoseconds;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

void RequestShortTimeSlice() { RequestTimeSlice(kMinTimeSliceNanoseconds); }

void RequestLongTimeSlice() { RequestTimeSlice(kLongTimeSliceNanoseconds); }

}  // namespace hexad
