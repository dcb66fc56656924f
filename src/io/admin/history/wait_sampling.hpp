// One sample of a node's queued requests.
#pragma once

#include <random>
#include <vector>

#include "admin/node_inspector.hpp"

namespace interlock::admin {

inline constexpr std::size_t kMaxSampledResourceCount = 16;
inline constexpr std::size_t kMaxSampledLabelCount = 8;

// Returns a summary, without the blocker, for each of the resources with the oldest waits, oldest
// first. One with an empty name follows for all other resources. Each request counts as having
// waited for `period`. Uses the engine thread for one slice if at most 32 requests wait. Beyond
// about 1,000 requests it copies a random subset, so the counts are estimates. Blocks.
std::vector<WaitSummary> sample_waits(const NodeInspector& inspector, Duration period,
                                      std::minstd_rand& random);

}  // namespace interlock::admin
