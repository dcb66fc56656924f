// The order in which a node wakes its sleeping sessions. See journal/wake-order.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <queue>
#include <vector>

#include "base/time.hpp"

namespace interlock {

// The rank of one session in a WakeQueue: the time at which its transaction made its first request.
class WakeRank {
 public:
  // The session makes a lock request for `transaction`. 0 means none, and is a new one each time.
  void record_request(MonotonicTime now, std::uint64_t transaction) {
    if (transaction == 0 || transaction != transaction_ || ++request_count_ == kMaxRequestCount) {
      time_ = now;
      transaction_ = transaction;
      request_count_ = 0;
    }
  }
  void record_conversion(MonotonicTime now) { record_request(now, transaction_); }
  MonotonicTime get_time() const { return time_; }

 private:
  // A transaction ranks as a new one after this many requests, so that it cannot starve others.
  static constexpr std::uint32_t kMaxRequestCount = 256;

  MonotonicTime time_;
  std::uint64_t transaction_ = 0;
  std::uint32_t request_count_ = 0;
};

// Waking thousands of sessions in FIFO order advances all their transactions together, so each
// holds its locks until all have ended. Here a wake-up waits, oldest transaction first, while the
// window is full. The window has the sessions that were woken and have not run yet. Not
// thread-safe.
template <typename Session>
class WakeQueue {
 public:
  static constexpr std::size_t kWindowSizePerCpu = 24;
  // A session does not signal that it has run, so wake_sessions() is due this often in a backlog.
  static constexpr Duration kPollInterval = std::chrono::microseconds(200);
  // A stopped session leaves the window after this time. A value near the run queue's delay would
  // wake more sessions, and so increase that delay without bound.
  static constexpr Duration kSessionTimeout = std::chrono::milliseconds(200);
  // If no session of a full window runs for this time, all of them count as stopped.
  static constexpr Duration kWindowTimeout = std::chrono::milliseconds(20);

  explicit WakeQueue(std::size_t cpu_count) : window_size_(kWindowSizePerCpu * cpu_count) {}

  void add_session(const WakeRank& rank, Session session) {
    waiting_sessions_.push({rank.get_time(), session});
  }
  // Calls try_wake(Session&) for as many sessions as the window admits. One for which that returns
  // true stays in the window until has_run(const Session&).
  void wake_sessions(MonotonicTime now, auto&& try_wake, auto&& has_run) {
    std::size_t burst_count =
        window_.size() + waiting_sessions_.size() > window_size_ ? update_window(now, has_run) : 0;
    while (has_backlog() && window_.size() < window_size_) {
      Session session = waiting_sessions_.top().session;
      waiting_sessions_.pop();
      const bool is_in_burst = burst_count != 0;
      burst_count -= is_in_burst ? 1 : 0;
      if (try_wake(session) && !is_in_burst) {
        window_.push_back({now, session});
      }
    }
    if (has_backlog()) {
      congestion_end_time_ = now + kCongestionPeriod;
    }
  }

  bool has_backlog() const { return !waiting_sessions_.empty(); }
  // Whether a wake-up has waited recently, so that sessions need every core.
  bool is_congested(MonotonicTime now) const { return now < congestion_end_time_; }

 private:
  static constexpr Duration kCongestionPeriod = std::chrono::milliseconds(10);

  struct Entry {
    MonotonicTime time;  // The rank of a waiting session, or the time of a wake-up.
    Session session;

    bool operator>(const Entry& other) const { return time > other.time; }
  };

  // Returns the number of sessions to wake beyond the window. It doubles with each further window
  // of stopped sessions, so n of them delay the others by a time that is logarithmic in n.
  std::size_t update_window(MonotonicTime now, auto&& has_run) {
    std::erase_if(window_, [&](const Entry& entry) {
      return now >= entry.time + kSessionTimeout || has_run(entry.session);
    });
    if (window_.size() != window_size_ || now < window_.back().time + kWindowTimeout) {
      return 0;
    }
    // On a host that is only overloaded, sessions of the previous window have run by now.
    const bool is_stop_confirmed =
        now < window_expiry_time_ + kSessionTimeout && !expired_window_.empty() &&
        std::ranges::none_of(expired_window_,
                             [&](const Entry& entry) { return has_run(entry.session); });
    burst_size_ = is_stop_confirmed
                      ? std::min(std::max(2 * burst_size_, window_size_), waiting_sessions_.size())
                      : 0;
    window_expiry_time_ = now;
    expired_window_.swap(window_);
    window_.clear();
    return burst_size_;
  }

  const std::size_t window_size_;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> waiting_sessions_;
  std::vector<Entry> window_;
  std::vector<Entry> expired_window_;  // The latest one in which no session ran.
  MonotonicTime window_expiry_time_;
  std::size_t burst_size_ = 0;
  MonotonicTime congestion_end_time_;
};

}  // namespace interlock
