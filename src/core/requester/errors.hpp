// The errors that several of the requester's operations return.
#pragma once

#include "base/retry_cause.hpp"
#include "protocol/node_context.hpp"
#include "protocol/validation.hpp"

namespace interlock {

inline Status make_unknown_transaction_error() {
  return make_argument_error("the transaction has ended, or belongs to another node");
}

// Also counts the refusal.
inline Status make_limit_error(NodeContext& context, std::string_view name, std::uint32_t limit) {
  count_refusals(context.statistics, RetryCause::limit);
  return {RetryCause::limit, fmt::format("this node has reached {}={}", name, limit)};
}

}  // namespace interlock
