#include "runtime/fiber_stack.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#include <sanitizer/lsan_interface.h>
#endif
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdint>
#include <cstring>
#include <fstream>
#include <map>
#include <utility>
#include <vector>

#include "runtime/check.h"

namespace hexad {
namespace {

// A multiple of every supported page size, and larger than any frame, so that an overflow cannot step over it.
constexpr size_t kGuardBytes = size_t{64} << 10;
// Address space that one thread retains for each stack size. Only the pages that fibers touched are resident.
constexpr size_t kRetainedBytes = size_t{64} << 20;
// For each size too. Those beyond kRetainedBytes are the surplus.
constexpr size_t kMaxPooledStackCount = 4096;
// MADV_GUARD_INSTALL of Linux 6.13, which Debian 12's headers lack.
constexpr int kInstallGuardAdvice = 102;
constexpr size_t kDefaultMaxMapCount = 65530;
// For the heap, threads and libraries.
constexpr size_t kReservedMapCount = 4096;
// All pools together hold at most this fraction of GetStackCapacity.
constexpr size_t kPooledStackDivisor = 8;

std::span<char> MapStack(size_t size) {
  void* mapping = mmap(nullptr, kGuardBytes + size, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
  HEXAD_CHECK(mapping != MAP_FAILED, "cannot map a fiber stack of {} bytes: {}", size, std::strerror(errno));
  // A guard marker, unlike mprotect, lets adjacent stacks share one mapping, so vm.max_map_count does not limit them.
  if (madvise(mapping, kGuardBytes, kInstallGuardAdvice) != 0) {
    HEXAD_CHECK(mprotect(mapping, kGuardBytes, PROT_NONE) == 0, "cannot protect a fiber stack (vm.max_map_count): {}",
                std::strerror(errno));
  }
  const std::span stack(static_cast<char*>(mapping) + kGuardBytes, size);
#ifdef __SANITIZE_ADDRESS__
  __lsan_register_root_region(stack.data(), stack.size());
#endif
  return stack;
}

void UnmapStack(std::span<char> stack) {
#ifdef __SANITIZE_ADDRESS__
  __lsan_unregister_root_region(stack.data(), stack.size());
#endif
  munmap(stack.data() - kGuardBytes, kGuardBytes + stack.size());
}

bool HasGuardMarkers() {
  void* mapping = mmap(nullptr, kGuardBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) {
    return false;
  }
  const bool has_markers = madvise(mapping, kGuardBytes, kInstallGuardAdvice) == 0;
  munmap(mapping, kGuardBytes);
  return has_markers;
}

// The sum of every StackList::capacity.
std::atomic<size_t> total_pool_capacity;

struct StackList {
  // Returns whether the list may take one more stack. Only growth touches shared state.
  bool TryReserveEntry() {
    if (stacks.size() < capacity) {
      return true;
    }
    if (capacity >= kMaxPooledStackCount ||
        (capacity > 0 && total_pool_capacity >= GetStackCapacity() / kPooledStackDivisor)) {
      return false;
    }
    ++total_pool_capacity;
    ++capacity;
    return true;
  }

  std::vector<char*> stacks;
  size_t capacity = 0;
};

struct StackPool {
  ~StackPool() {
    for (const auto& [size, list] : stacks_by_size) {
      total_pool_capacity -= list.capacity;
      for (char* base : list.stacks) {
        UnmapStack({base, size});
      }
    }
  }

  std::map<size_t, StackList> stacks_by_size;
};

thread_local StackPool pool;

}  // namespace

size_t ComputeStackCapacity(size_t max_map_count) {
  return (max_map_count - std::min(kReservedMapCount, max_map_count / 2)) / 2;
}

size_t GetStackCapacity() {
  static const size_t kCapacity = [] {
    size_t max_map_count = 0;
    const bool is_known = static_cast<bool>(std::ifstream("/proc/sys/vm/max_map_count") >> max_map_count);
    return HasGuardMarkers() ? SIZE_MAX : ComputeStackCapacity(is_known ? max_map_count : kDefaultMaxMapCount);
  }();
  return kCapacity;
}

std::span<char> AllocateStack(size_t size) {
  size = (size + kGuardBytes - 1) / kGuardBytes * kGuardBytes;
  std::vector<char*>& stacks = pool.stacks_by_size[size].stacks;
  if (stacks.empty()) {
    return MapStack(size);
  }
  char* base = stacks.back();
  stacks.pop_back();
  return {base, size};
}

void ReleaseStack(std::span<char> stack) {
#ifdef __SANITIZE_ADDRESS__
  __asan_unpoison_memory_region(stack.data(), stack.size());
#endif
  if (StackList& list = pool.stacks_by_size[stack.size()]; list.TryReserveEntry()) {
    list.stacks.push_back(stack.data());
  } else {
    UnmapStack(stack);
  }
}

bool UnmapSurplusStacks(size_t max_count) {
  bool has_surplus = false;
  for (auto& [size, list] : pool.stacks_by_size) {
    const size_t retained_count = std::max<size_t>(kRetainedBytes / size, 1);
    for (; max_count > 0 && list.stacks.size() > retained_count; --max_count) {
      UnmapStack({list.stacks.back(), size});
      list.stacks.pop_back();
    }
    const size_t capacity = std::min(list.capacity, std::max(retained_count, list.stacks.size()));
    if (capacity != list.capacity) total_pool_capacity -= std::exchange(list.capacity, capacity) - capacity;
    has_surplus |= list.stacks.size() > retained_count;
  }
  return has_surplus;
}

}  // namespace hexad
