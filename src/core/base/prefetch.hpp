#pragma once

namespace interlock {

// Starts to load the cache line of `address`, which need not be valid.
inline void prefetch_cache_line(const void* address) {
  __builtin_prefetch(address);
  // GCC infers that a function which only prefetches has no side effect, and removes its calls.
  asm volatile("");
}

// The same for a line that another core has read, and that this one is about to write.
inline void prefetch_cache_line_for_write(const void* address) {
#if defined(__x86_64__)
  asm volatile("prefetchw (%0)" : : "r"(address));  // The builtin needs -mprfchw for this.
#else
  __builtin_prefetch(address, 1);
  asm volatile("");
#endif
}

}  // namespace interlock
