#pragma once

namespace interlock {

// Starts to load the cache line of `address`, which need not be valid.
inline void prefetch_cache_line(const void* address) {
  __builtin_prefetch(address);
  // GCC infers that a function which only prefetches has no side effect, and removes its calls.
  asm volatile("");
}

}  // namespace interlock
