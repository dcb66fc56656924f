// A sliced scan of a pool in which most records need no work.
#pragma once

#include "base/pool.hpp"

namespace interlock {

// Runs one slice from `cursor`, and returns the next cursor. visit(index) returns whether the
// record needed work. While few do, the slice covers several times `slice_size` slots.
template <typename Record, typename Visitor>
ScanCursor run_sparse_scan(const Pool<Record>& pool, ScanCursor cursor, std::uint32_t slice_size,
                           Visitor&& visit) {
  constexpr std::uint32_t kMaxFactor = 16;
  std::uint32_t work_count = 0;
  for (std::uint32_t factor = 0;
       factor < kMaxFactor && cursor && work_count * kMaxFactor < slice_size; ++factor) {
    cursor = pool.scan(*cursor, slice_size,
                       [&](PoolIndex index) { work_count += visit(index) ? 1 : 0; });
  }
  return cursor;
}

}  // namespace interlock
