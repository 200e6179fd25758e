#include "runtime/huge_pages.h"

#include <sys/mman.h>

#include <cstdint>

#include "runtime/check.h"

namespace hexad {

std::shared_ptr<char[]> MapMemory(size_t bytes) {
  const bool is_huge = bytes >= kHugePageBytes;
  // One more byte permits a size of 0.
  const size_t mapped_bytes = bytes + (is_huge ? kHugePageBytes : 1);
  void* const mapping =
      mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  HEXAD_CHECK(mapping != MAP_FAILED, "cannot map {} bytes", mapped_bytes);
  char* start = static_cast<char*>(mapping);
  if (is_huge) {
    start += -reinterpret_cast<uintptr_t>(mapping) % kHugePageBytes;
    // Only a hint. It covers the padding too, so that the kernel merges adjacent mappings (vm.max_map_count).
    madvise(mapping, mapped_bytes, MADV_HUGEPAGE);
  }
  return {start, [mapping, mapped_bytes](char*) { munmap(mapping, mapped_bytes); }};
}

}  // namespace hexad
