// The report of `interlock blockers`: a bounded tree over a BlockerGraph.
#pragma once

#include "admin/client/blocker_graph.hpp"
#include "admin/client/report_json.hpp"

namespace interlock::admin {

// Returns an object with `root_blockers` and `resources`, and their counts. A resource has its
// holders and its waiters, and a waiter has the resources on which its transaction blocks others.
// Each resource is expanded once. Each list shows `limit` entries and counts the rest, except that
// up to `limit` more waiters appear because they lead to further resources. At most 10 * `limit`
// resources are expanded.
Json make_blocker_tree(const BlockerGraph& graph, std::size_t limit);

}  // namespace interlock::admin
