#pragma once

#include <cstddef>
#include <string_view>

namespace hexad {

inline constexpr size_t kCacheLineBytes = 64;

// Tells the processor that the caller is spinning.
inline void RelaxProcessor() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

// Starts loading the cache line at `address`, which need not be valid.
inline void PrefetchLine(const void* address) {
  __builtin_prefetch(address);
  // GCC finds a function that only prefetches free of side effects, and deletes the calls to it.
  asm volatile("");
}

// The same, and takes the line from the core that wrote it last, so that the next write need not wait for that.
inline void PrefetchLineToWrite(const void* address) {
#if defined(__x86_64__)
  // The builtin needs -mprfchw. A processor without the instruction ignores it.
  asm volatile("prefetchw (%0)" : : "r"(address));
#else
  __builtin_prefetch(address, 1);
  asm volatile("");
#endif
}

template <void (*Prefetch)(const void*) = PrefetchLine>
void PrefetchBytes(std::string_view bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) Prefetch(bytes.data() + offset);
  if (!bytes.empty()) Prefetch(&bytes.back());
}

}  // namespace hexad
