// The log lines about the deadlocks that a node has resolved.
#pragma once

#include <tuple>

#include "admin/node_inspector.hpp"
#include "admin/rate_limited_log.hpp"

namespace interlock::admin {

// Not thread-safe.
class DeadlockLog {
 public:
  explicit DeadlockLog(spdlog::logger& logger) : log_(logger) {}

  // Logs the cycles since the previous call, each with its victim and its next 3 requests.
  void log_new_deadlocks(const NodeInspector& inspector);

 private:
  struct CycleExcerpt {
    std::size_t request_count = 0;
    std::vector<DeadlockParticipant> participants;
  };

  std::vector<CycleExcerpt> copy_new_cycles(const std::deque<DeadlockReport>& reports);

  RateLimitedLog log_;
  // Identifies the newest report that was read.
  std::tuple<WallTime, TransactionId, std::string> last_victim_;
};

}  // namespace interlock::admin
