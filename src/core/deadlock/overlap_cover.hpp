// Represents the overlapping pairs among n ranges in O(n log n) space, although there can be n^2.
//
// Two ranges overlap if the first begins within the second, or the second begins later within the
// first. Each case is a segment tree over the distinct first keys: a tree node pairs the ranges
// that begin in it with those that span it, but not its parent.
#pragma once

#include <functional>
#include <span>

#include "base/key_range.hpp"

namespace interlock::deadlock {

// Ascending indexes of ranges.
using RangeIndexSpan = std::span<const std::uint32_t>;
// Each of `queries` overlaps each of `matches`. Neither is empty.
using BicliqueVisitor = std::function<void(RangeIndexSpan queries, RangeIndexSpan matches)>;

// Each pair of an element of `queries` and a range that it overlaps, itself included, is in exactly
// one call of `visit`. Each range is in O(log n) calls.
void visit_overlap_bicliques(std::span<const RangeView> ranges, RangeIndexSpan queries,
                             const BicliqueVisitor& visit);

}  // namespace interlock::deadlock
