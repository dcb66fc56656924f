// A pollable one-shot timer.
#pragma once

#include <sys/timerfd.h>

#include "posix/file_descriptor.hpp"
#include "posix/system_call.hpp"
#include "runtime/clock.hpp"

namespace interlock::detail {

// Readable from its deadline until the next set_deadline(). Unlike the timeout of a system call,
// it is not delayed by the thread's timer slack (50 µs by default). Not thread-safe.
class Timer {
 public:
  // Throws std::system_error.
  Timer()
      : descriptor_(posix::check_result(timerfd_create(CLOCK_BOOTTIME, TFD_NONBLOCK | TFD_CLOEXEC),
                                        "timerfd_create")) {}

  int get_descriptor() const { return descriptor_.get(); }
  MonotonicTime get_deadline() const { return deadline_; }

  // kNever stops the timer. Makes no system call if `deadline` is unchanged.
  void set_deadline(MonotonicTime deadline) {
    if (std::exchange(deadline_, deadline) == deadline) {
      return;
    }
    itimerspec setting{};
    if (deadline != kNever) {
      setting.it_value = make_timespec(std::max(deadline.time_since_epoch(), Duration(1)));
    }
    timerfd_settime(descriptor_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
  }

 private:
  posix::FileDescriptor descriptor_;
  MonotonicTime deadline_ = kNever;
};

}  // namespace interlock::detail
