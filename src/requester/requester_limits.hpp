#pragma once

#include <cstdint>

namespace interlock {

// At a limit, a new request or transaction gets StatusCode::retryable.
struct RequesterLimits {
  std::uint32_t max_lock_count = 16'000'000;
  std::uint32_t max_transaction_count = 4'000'000;
  // New requests sent to one node and not yet answered.
  std::uint32_t max_unanswered_request_count = 32768;
};

}  // namespace interlock
