// Bounds the time for which the clients' operations delay the peers' messages.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.hpp"

namespace interlock::detail {

// An iteration of the event loop sends its answers only at its end. If it ran the clients' whole
// backlog, a node near its capacity would delay every member's requests by milliseconds, and their
// locks would be held that much longer. With short rounds, the backlog stays in the clients' rings,
// where admission delays new transactions instead. See journal/failover-cost.md. Not thread-safe.
class RoundSizer {
 public:
  // A round's operations per client are at least kMinShare and at most kMaxShare.
  static constexpr std::size_t kMinShare = 16;
  static constexpr std::size_t kMaxShare = 512;
  static constexpr Duration kRoundTime = std::chrono::microseconds(100);
  // A round may also last this fraction of the time since the previous one. So the peers' messages
  // cannot starve the clients.
  static constexpr int kOtherWorkDivisor = 4;

  // The operations that each of `client_count` clients may run in a round that starts at `now`.
  std::size_t compute_share(MonotonicTime now, std::size_t client_count) const {
    const std::size_t max_share = 2 * kMaxShare / (client_count + 1);
    const Duration time = std::max(kRoundTime, (now - end_time_) / kOtherWorkDivisor);
    const std::size_t share = time / operation_time_ / std::max<std::size_t>(client_count, 1);
    return std::max(std::min({share, max_share, kMaxShare}), kMinShare);
  }

  // Needs `operation_count` >= kMinShare. A smaller round has left no backlog.
  void record_round(MonotonicTime start_time, MonotonicTime end_time, std::size_t operation_count) {
    const Duration time = (end_time - start_time) / static_cast<Duration::rep>(operation_count);
    // A preemption then shortens only the next few rounds.
    operation_time_ = std::clamp(time, Duration(1), 2 * operation_time_ + kMaxIncrease);
    end_time_ = end_time;
  }

 private:
  static constexpr Duration kMaxIncrease = std::chrono::microseconds(1);

  Duration operation_time_{1};
  MonotonicTime end_time_;  // Of the latest recorded round.
};

}  // namespace interlock::detail
