#pragma once

#include <cstddef>
#include <span>

namespace hexad {

// Returns at least `size` bytes of lazily committed memory above a guard region. Aborts if the kernel has none.
std::span<char> AllocateStack(size_t size);

// Keeps `stack` in the calling thread's bounded pool, or unmaps it.
void ReleaseStack(std::span<char> stack);

}  // namespace hexad
