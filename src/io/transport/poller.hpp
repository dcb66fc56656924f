// Level-triggered readiness dispatch over one epoll instance.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <cstdint>
#include <functional>

#include "base/time.hpp"
#include "posix/file_descriptor.hpp"
#include "transport/read_ahead.hpp"

namespace interlock::transport {

class PollHandler {
 public:
  // `events` is a mask of EPOLL flags. The handler may destroy itself or any other handler.
  virtual void handle_events(MonotonicTime now, std::uint32_t events) = 0;

 protected:
  ~PollHandler() = default;
};

// Not thread-safe, except that any thread may wait for get_descriptor() to become readable.
class Poller {
 public:
  // Throws std::system_error.
  Poller();

  int get_descriptor() const { return epoll_.get(); }
  ReadAhead& get_read_ahead() { return read_ahead_; }

  // Throws std::system_error. Each handler has one descriptor.
  void add(int descriptor, std::uint32_t events, PollHandler& handler);
  void modify(int descriptor, std::uint32_t events, PollHandler& handler);
  // `handler` is not called again, not even by a dispatch() in progress.
  void remove(int descriptor, const PollHandler& handler);
  // `callback` follows the handlers of each dispatch that has an event. It may be empty.
  void set_dispatch_end_callback(std::function<void(MonotonicTime)> callback) {
    dispatch_end_callback_ = std::move(callback);
  }

  // `callback` gets the arrival time of each peer's segment before its delivery, so that the owner
  // can first handle earlier input of its own. It returns false to defer the segment, if it has
  // not finished that. It may be empty.
  void set_arrival_callback(std::function<bool(MonotonicTime)> callback) {
    arrival_callback_ = std::move(callback);
  }
  bool report_arrival(MonotonicTime time) const {
    return !arrival_callback_ || arrival_callback_(time);
  }
  // Deferred input counts as an event, so the next dispatch calls the dispatch end callback.
  void set_deferred_input(bool has_deferred_input) { has_deferred_input_ = has_deferred_input; }
  bool has_deferred_input() const { return has_deferred_input_; }

  // Blocks until a descriptor is ready or `deadline` has come, and sometimes returns earlier.
  void wait_until(MonotonicTime deadline) const;
  // Calls the handler of each ready descriptor once. Returns whether there was one. Never blocks.
  bool dispatch(MonotonicTime now);
  // The two halves of dispatch(). The second must follow if the first returns true.
  bool collect_events();
  // The same, while another thread keeps reading ahead. It polls only once per kPollInterval, and
  // mostly leaves the peers' sockets to that thread. prepare_sleep() must precede a sleep.
  bool collect_read_ahead_events(MonotonicTime now);
  // Returns false if the other thread has input that get_descriptor() would not report.
  bool prepare_sleep() { return read_ahead_.try_set_owner_idle(); }
  void dispatch_events(MonotonicTime now);

 private:
  static constexpr std::size_t kMaxEpollEventCount = 128;
  static constexpr Duration kPollInterval = std::chrono::microseconds(50);
  // Bounds the wait of input that the other thread does not read. It is below
  // kMinInputStallDuration, so that every readable socket has an event after a stall.
  static constexpr Duration kSocketPollInterval = std::chrono::milliseconds(1);

  std::size_t poll_descriptors();
  // Adds the events that epoll does not report to its `count` events.
  bool complete_events(std::size_t count);

  ReadAhead read_ahead_;
  posix::FileDescriptor epoll_;
  std::array<epoll_event, 2 * kMaxEpollEventCount> ready_events_{};
  std::function<void(MonotonicTime)> dispatch_end_callback_;
  std::function<bool(MonotonicTime)> arrival_callback_;
  int ready_count_ = 0;
  // The latest poll in collect_read_ahead_events(), and the latest that included the sockets.
  MonotonicTime poll_time_;
  MonotonicTime socket_poll_time_;
  bool has_deferred_input_ = false;
};

}  // namespace interlock::transport
