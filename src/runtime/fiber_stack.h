#pragma once

#include <cstddef>
#include <span>

namespace hexad {

// Returns at least `size` bytes of lazily committed memory above a guard region. Aborts if the kernel has none.
std::span<char> AllocateStack(size_t size);

// Keeps `stack` in the calling thread's bounded pool, or unmaps it.
void ReleaseStack(std::span<char> stack);

// Unmaps at most `max_count` of the stacks that the calling thread's pool need not retain. Returns true if more remain.
// Unmapping interrupts every running thread, so the stacks of thousands of closed connections are released gradually.
bool UnmapSurplusStacks(size_t max_count);

// How many stacks a process can map under `max_map_count`, if each takes two mappings.
size_t ComputeStackCapacity(size_t max_map_count);
// The same for this process. Unlimited from Linux 6.13 on, where adjacent stacks share a mapping.
size_t GetStackCapacity();

}  // namespace hexad
