// The lease that a node's renewals on the disk give it.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace interlock {

// Returns a wait that covers `duration` on another node, if both clock rates are within 1.5% of
// real time.
constexpr Duration add_drift_allowance(Duration duration) { return duration + duration / 32; }

class Lease {
 public:
  explicit Lease(Duration period) : period_(period) {}

  // The disk has confirmed the renewal that was sent at `send_time`.
  void record_renewal(MonotonicTime now, MonotonicTime send_time) {
    if (!is_valid(now)) {
      start_time_ = now;
    }
    expiry_ = std::max(expiry_, send_time + period_);
    renewal_latency_ = now - send_time;
    confirmation_time_ = now;
  }

  // The node was a running member from `start_time` until `now`.
  void record_running_time(MonotonicTime start_time, MonotonicTime now) {
    lapsed_duration_ += std::max(Duration::zero(), now - std::max(start_time, expiry_));
  }

  bool is_valid(MonotonicTime now) const { return now < expiry_; }
  // Whether the lease has lapsed, or no renewal was confirmed for longer than `outage_threshold`.
  // False before the first renewal.
  bool is_renewal_interrupted(MonotonicTime now, Duration outage_threshold) const {
    return expiry_ != MonotonicTime{} &&
           (!is_valid(now) || now - confirmation_time_ > outage_threshold);
  }
  MonotonicTime get_expiry() const { return expiry_; }
  // For how long the lease has been valid without a lapse.
  Duration get_valid_duration(MonotonicTime now) const {
    return is_valid(now) ? now - start_time_ : Duration::zero();
  }
  // The total running time without a lease.
  Duration get_lapsed_duration() const { return lapsed_duration_; }
  Duration get_renewal_latency() const { return renewal_latency_; }

 private:
  Duration period_;
  MonotonicTime start_time_;
  MonotonicTime expiry_;
  MonotonicTime confirmation_time_;
  Duration lapsed_duration_{};
  Duration renewal_latency_{};
};

}  // namespace interlock
