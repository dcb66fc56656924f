// What one lockspace uses on one node, and what it may use.
#pragma once

#include <algorithm>
#include <cstdint>
#include <interlock/types.hpp>

namespace interlock {

struct LockspaceLimits {
  std::uint32_t max_lock_count = 0;
  std::uint32_t max_transaction_count = 0;
  std::uint32_t max_pending_request_count = UINT32_MAX;
};

// Current sizes, and counters since the node joined.
struct LockspaceUsage {
  // The keeper cannot refuse an orphan, so guards do not count against max_lock_count. Nor do the
  // locks of pages, which max_page_memory_mib bounds, and which no client can release.
  std::uint64_t get_quota_lock_count() const {
    return lock_count - std::min(lock_count, guard_count + page_lock_count);
  }
  void count_refusal(RetryCause cause) {
    ++retryable_count;
    limit_refusal_count += cause == RetryCause::limit ? 1 : 0;
  }

  std::uint64_t lock_count = 0;  // Held or pending.
  std::uint64_t guard_count = 0;
  std::uint64_t page_lock_count = 0;  // A failed one counts until PageLocks has its event.
  std::uint64_t pending_request_count = 0;
  std::uint64_t transaction_count = 0;
  std::uint64_t request_count = 0;
  std::uint64_t deadlock_count = 0;
  std::uint64_t timeout_count = 0;
  std::uint64_t retryable_count = 0;
  std::uint64_t limit_refusal_count = 0;  // A part of retryable_count.
};

}  // namespace interlock
