#pragma once

#include <cstdint>

namespace interlock {

// At a limit, a new request or transaction gets StatusCode::retryable.
struct RequesterLimits {
  std::uint32_t max_lock_count = 16'000'000;
  std::uint32_t max_transaction_count = 4'000'000;
  // New requests for one node that it has not yet answered.
  std::uint32_t max_unanswered_request_count = 262144;
  // While this many of them are in flight, new transactions wait on the requester.
  std::uint32_t request_window = 512;
  // The pages that were attached on this node, and are not on the disk yet.
  std::uint32_t max_page_memory_mib = 256;
  // Permits thrashing periods. See Admission.
  bool is_load_control_enabled = true;
};

}  // namespace interlock
