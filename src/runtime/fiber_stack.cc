#include "runtime/fiber_stack.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#include <sanitizer/lsan_interface.h>
#endif
#include <sys/mman.h>

#include <cerrno>
#include <cstring>
#include <map>
#include <vector>

#include "runtime/check.h"

namespace hexad {
namespace {

// A multiple of every supported page size, and larger than any frame, so that an overflow cannot step over it.
constexpr size_t kGuardBytes = size_t{64} << 10;
// Address space that one thread retains for each stack size. Only the pages that fibers touched are resident.
constexpr size_t kPoolCapacityBytes = size_t{64} << 20;
// MADV_GUARD_INSTALL of Linux 6.13, which Debian 12's headers lack.
constexpr int kInstallGuardAdvice = 102;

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

struct StackPool {
  ~StackPool() {
    for (const auto& [size, stacks] : stacks_by_size) {
      for (char* base : stacks) {
        UnmapStack({base, size});
      }
    }
  }

  std::map<size_t, std::vector<char*>> stacks_by_size;
};

thread_local StackPool pool;

}  // namespace

std::span<char> AllocateStack(size_t size) {
  size = (size + kGuardBytes - 1) / kGuardBytes * kGuardBytes;
  std::vector<char*>& stacks = pool.stacks_by_size[size];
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
  std::vector<char*>& stacks = pool.stacks_by_size[stack.size()];
  if (stacks.size() * stack.size() < kPoolCapacityBytes) {
    stacks.push_back(stack.data());
  } else {
    UnmapStack(stack);
  }
}

}  // namespace hexad
