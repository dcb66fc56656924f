// Wakes one sleeping thread, or makes a descriptor readable.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>

#include "base/time.hpp"
#include "posix/event_descriptor.hpp"

namespace interlock::detail {

// set() and reset() run under the engine's mutex. The system call of deliver() costs about 10 µs,
// so it runs after the mutex is unlocked, and once for any number of set() calls.
class WakeSignal {
 public:
  // Without a descriptor the signal is a futex, so that any number of threads can block.
  static std::shared_ptr<WakeSignal> create_futex();
  // Throws std::system_error.
  static std::shared_ptr<WakeSignal> create_pollable();

  bool is_pollable() const { return event_descriptor_.has_value(); }
  int get_descriptor() const { return event_descriptor_ ? event_descriptor_->get() : -1; }

  bool is_set() const { return is_set_.load(std::memory_order_relaxed) != 0; }
  // Returns whether the caller must call deliver().
  bool set();
  void deliver();
  void reset();

  // Returns when the signal is set, `other_descriptor` is readable or `timeout` has passed, and
  // sometimes earlier. `other_descriptor` is -1 for none, and needs is_pollable(). Returns whether
  // it is readable.
  bool wait(Duration timeout, int other_descriptor);

 private:
  std::atomic<std::uint32_t> is_set_ = 0;
  std::optional<posix::EventDescriptor> event_descriptor_;
};

}  // namespace interlock::detail
