#pragma once

namespace hexad {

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

}  // namespace hexad
