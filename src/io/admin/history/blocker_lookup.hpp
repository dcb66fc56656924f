// Finds out whom a node's sampled requests wait for. Only the holder's node knows its session.
#pragma once

#include <stop_token>
#include <vector>

#include "admin/node_inspector.hpp"

namespace interlock::admin {

// Sets `first_request`, `holder` and `holder_count` of each sample with a wait of 50 ms or more,
// from one QueueHeadsQuery to the members. Ignores a member that does not answer. Blocks. Throws
// std::runtime_error.
void add_blockers(const NodeInspector& inspector, std::vector<WaitSummary>& samples,
                  const std::stop_token& stop_token);

}  // namespace interlock::admin
