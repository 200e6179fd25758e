#include "cli/heap_options.h"

#ifdef HEXAD_HAS_MIMALLOC
#include <mimalloc.h>
#endif

#include "runtime/heap_arena.h"

namespace hexad::cli {

// mimalloc's own option for large pages would never return them to the kernel.
void UseHeapArena() {
#ifdef HEXAD_HAS_MIMALLOC
  // The largest segment of any mimalloc 2.
  constexpr size_t kSegmentBytes = size_t{64} << 20;
  const std::span<char> arena = MapHeapArena(kSegmentBytes);
  if (arena.empty()) return;
  // Declared as uncommitted, because mimalloc releases the free parts only of such an arena.
  mi_manage_os_memory(arena.data(), arena.size(), /*is_committed=*/false, /*is_large=*/false, /*is_zero=*/true,
                      /*numa_node=*/-1);
#endif
}

// By default, mimalloc returns free memory to the kernel sooner than a node's next frame or job needs it again. That
// causes five in six of its page faults (journal/decisions/frame_schedule.md).
void DelayHeapRelease() {
#ifdef HEXAD_HAS_MIMALLOC
  constexpr long kDelayMs = 5000;
#if MI_MALLOC_VERSION < 212
  mi_option_set(mi_option_decommit_delay, kDelayMs);
#else
  mi_option_set(mi_option_purge_delay, kDelayMs);
#endif
#endif
}

}  // namespace hexad::cli
