// The address range from which the process's allocator takes its memory. See journal/decisions/cold_sessions.md.
#pragma once

#include <cstddef>
#include <span>

namespace hexad {

// Maps the arena, which the caller hands to the allocator. It is aligned to `alignment_bytes`, and empty if the kernel
// refuses. Call it at most once, before any thread starts.
std::span<char> MapHeapArena(size_t alignment_bytes);

// With many connections, most accesses to one's objects would miss the TLB. So once `connection_count` is large, the
// arena gets transparent huge pages. They cost each thread up to a few MiB, which a small process should not pay.
// Thread-safe. Does nothing without an arena.
void AdaptHeapToConnectionCount(size_t connection_count);

}  // namespace hexad
