// The grants that a master has planned for one resource.
#pragma once

#include <boost/container/static_vector.hpp>

#include "base/pool.hpp"
#include "protocol/direct_grant_messages.hpp"

namespace interlock {

struct PlannedGrant {
  PoolIndex lock = 0;
  FencingToken token = 0;
  // The lock that may send this grant directly. While it is 0, only the master can make the grant.
  PoolIndex predecessor = 0;
  bool is_sent = false;       // The predecessor has sent it, and the master is about to record it.
  bool has_notice = false;    // Its owner knows that it will block the next request.
  bool is_witnessed = false;  // It is this node's, and the witness has it as an upper bound.
};

// Invariants:
//   1. `grants` are the first requests that the queues will serve, in that order, and their tokens
//      rise. All but the last are for EX.
//   2. The predecessor of the first is the only holder above NL. That of any other is the previous.
//   3. No request gets ahead of a planned one. One that might is deferred until the chain has
//   ended.
struct GrantChain {
  // A successor is named this many handoffs ahead, so the master may lag by as many.
  static constexpr std::size_t kMaxSize = 32;

  boost::container::static_vector<PlannedGrant, kMaxSize> grants;
  // Holders may write the value with a direct grant, so the master's copy can be outdated.
  bool takes_writes = false;
  // Not 0 once it is recalled. It then ends as soon as no direct grant can happen any more.
  FencingToken recall_token = 0;
};

}  // namespace interlock
