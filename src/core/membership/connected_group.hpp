// The partition rule: the largest fully connected group, then the smallest member list.
#pragma once

#include <array>

#include "base/member_id.hpp"

namespace interlock {

// Element i holds the nodes to which node i has no working link. Symmetric, and never holds i.
using BrokenLinks = std::array<NodeMask, kMaxNodeCount>;

// Returns the largest subset of `candidates` with no broken link inside it. Of several, returns the
// one whose ascending node list is lexicographically smallest. The search is exact.
NodeMask find_largest_connected_group(const BrokenLinks& broken_links, NodeMask candidates);

}  // namespace interlock
