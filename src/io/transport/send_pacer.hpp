// Limits the packet rate of one connection on a slow network.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace interlock::transport {

// A network with a long round trip is usually tunnelled, and each packet costs tens of microseconds
// of CPU. There, a busy connection sends once per quarter of the round trip. On a fast network, and
// for the first two sends after an idle period, nothing waits. See journal/batching.md.
class SendPacer {
 public:
  // `round_trip` is the path's minimum, which excludes queueing.
  void set_round_trip(Duration round_trip) {
    interval_ =
        round_trip < kMinPacedRoundTrip ? Duration::zero() : std::min(round_trip / 4, kMaxInterval);
  }

  bool is_network_slow() const { return interval_ != Duration::zero(); }
  MonotonicTime get_next_send_time() const { return next_send_time_; }

  void record_send(MonotonicTime now) {
    next_send_time_ = std::max(next_send_time_ + interval_, now);
  }

 private:
  static constexpr Duration kMinPacedRoundTrip = std::chrono::microseconds(500);
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(1);

  Duration interval_{};
  MonotonicTime next_send_time_;
};

}  // namespace interlock::transport
