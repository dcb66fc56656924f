// True simulated time, the queue of future actions, and the trace.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <stdexcept>
#include <string>
#include <tuple>
#include <vector>

#include "base/member_id.hpp"
#include "base/time.hpp"

namespace interlock::simulator {

using namespace std::chrono_literals;

// True time since the start of the simulation. No node can read it.
using TrueTime = Duration;

inline constexpr TrueTime kEndOfTime = TrueTime::max();

// A check failed. `check` names it, and what() gives the values.
class Violation : public std::runtime_error {
 public:
  template <typename... Arguments>
  Violation(std::string_view check, fmt::format_string<Arguments...> format,
            Arguments&&... arguments)
      : std::runtime_error(fmt::format(
            "{}: {}", check, fmt::format(format, std::forward<Arguments>(arguments)...))) {}
};

// Returns "NODE.INCARNATION".
inline std::string format_member(MemberId member) {
  return fmt::format("{}.{}", get_node(member), get_incarnation_number(member));
}

inline double get_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// Actions with equal times run in the order in which they were scheduled. Not thread-safe.
class Scheduler {
 public:
  TrueTime get_time() const { return time_; }

  void schedule_after(Duration delay, std::function<void()> action) {
    queue_.push_back({time_ + delay, ++scheduled_count_, std::move(action)});
    std::push_heap(queue_.begin(), queue_.end(), std::greater{});
  }

  // Runs the next action if it is due by `end_time`. Otherwise advances to `end_time` and returns
  // false.
  bool run_next_action(TrueTime end_time) {
    if (queue_.empty() || queue_.front().time > end_time) {
      time_ = end_time;
      return false;
    }
    std::pop_heap(queue_.begin(), queue_.end(), std::greater{});
    const Entry entry = std::move(queue_.back());
    queue_.pop_back();
    time_ = entry.time;
    entry.action();
    return true;
  }

  void run_for(Duration duration) {
    const TrueTime end_time = time_ + duration;
    while (run_next_action(end_time)) {
    }
  }

  // Returns whether `condition` became true within `timeout`. Tests it after each action.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout) {
    const TrueTime end_time = time_ + timeout;
    while (!condition()) {
      if (!run_next_action(end_time)) {
        return condition();
      }
    }
    return true;
  }

  // Trace lines go to standard output.
  void enable_trace() { is_tracing_ = true; }
  bool is_tracing() const { return is_tracing_; }
  void print_trace_line(std::string_view line) const {
    fmt::print("{:10.6f} {}\n", get_seconds(time_), line);
  }

 private:
  struct Entry {
    TrueTime time;
    std::uint64_t sequence;
    std::function<void()> action;

    bool operator>(const Entry& other) const {
      return std::tie(time, sequence) > std::tie(other.time, other.sequence);
    }
  };

  std::vector<Entry> queue_;
  TrueTime time_{};
  std::uint64_t scheduled_count_ = 0;
  bool is_tracing_ = false;
};

}  // namespace interlock::simulator

// Evaluates the format arguments only while `scheduler` traces.
#define INTERLOCK_TRACE(scheduler, ...)                       \
  do {                                                        \
    if ((scheduler).is_tracing()) [[unlikely]] {              \
      (scheduler).print_trace_line(fmt::format(__VA_ARGS__)); \
    }                                                         \
  } while (false)
