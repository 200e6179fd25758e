// Settings of the executable's allocator. Call them before any thread starts. They do nothing under a sanitizer.
#pragma once

namespace hexad::cli {

// Makes the allocator use the arena of runtime/heap_arena.h.
void UseHeapArena();
// Makes the allocator keep free memory for some seconds.
void DelayHeapRelease();

}  // namespace hexad::cli
