// Memory that comes directly from the kernel, and returns to it when it is released.
#pragma once

#include <cstddef>
#include <memory>

namespace hexad {

inline constexpr size_t kHugePageBytes = size_t{2} << 20;

// Returns zeroed memory, which the kernel commits as it is first touched. From kHugePageBytes on, it is aligned to that
// size, and on huge pages if the kernel has any. Aborts if the address space is exhausted. Thread-safe.
std::shared_ptr<char[]> MapMemory(size_t bytes);

}  // namespace hexad
