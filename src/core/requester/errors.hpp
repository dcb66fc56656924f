// The errors that several of the requester's operations return.
#pragma once

#include "base/retry_cause.hpp"
#include "protocol/node_context.hpp"
#include "protocol/validation.hpp"

namespace interlock {

inline Status make_unknown_transaction_error() {
  return make_argument_error("the transaction has ended, or belongs to another node");
}

}  // namespace interlock
