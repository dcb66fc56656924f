// The errors that several of the requester's operations return.
#pragma once

#include "protocol/node_context.hpp"
#include "protocol/validation.hpp"

namespace interlock {

inline Status make_lock_error(LockId lock, std::string_view predicate) {
  return make_argument_error("lock {} {}", static_cast<std::uint64_t>(lock), predicate);
}

inline Status make_unknown_transaction_error() {
  return make_argument_error("the transaction has ended, or belongs to another node");
}

// These two also count the refusal.
inline Status make_overload_error(NodeContext& context, std::string message) {
  ++context.statistics.retryable_count;
  return {StatusCode::retryable, std::move(message)};
}

inline Status make_limit_error(NodeContext& context, std::string_view name, std::uint32_t limit) {
  return make_overload_error(context, fmt::format("this node has reached {}={}", name, limit));
}

}  // namespace interlock
