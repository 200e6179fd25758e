#include "runtime/heap_arena.h"

#include <sys/mman.h>

#include <atomic>
#include <cstdint>

namespace hexad {
namespace {

// Only address space. Beyond it, the allocator maps memory by itself.
constexpr size_t kArenaBytes = size_t{4} << 30;
constexpr size_t kMinConnectionCountForHugePages = 128;

// Null once it has been advised.
std::atomic<char*> unadvised_arena;

}  // namespace

std::span<char> MapHeapArena(size_t alignment_bytes) {
  void* const mapping = mmap(nullptr, kArenaBytes + alignment_bytes, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) return {};
  char* const arena = static_cast<char*>(mapping) + (-reinterpret_cast<uintptr_t>(mapping) % alignment_bytes);
  unadvised_arena = arena;
  return {arena, kArenaBytes};
}

void AdaptHeapToConnectionCount(size_t connection_count) {
  if (connection_count < kMinConnectionCountForHugePages) return;
  // Only a hint.
  if (char* const arena = unadvised_arena.exchange(nullptr)) madvise(arena, kArenaBytes, MADV_HUGEPAGE);
}

}  // namespace hexad
