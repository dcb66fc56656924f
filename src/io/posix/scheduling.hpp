// Scheduling parameters that a thread may set without privileges.
#pragma once

#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

#include "base/time.hpp"

namespace interlock::posix {

// Lowers the calling thread's time slice to `time_slice`. From Linux 6.12 on, such a thread
// preempts threads with longer slices when it wakes; its share of the CPU stays the same. Older
// kernels report no slice, and nothing changes.
inline void limit_time_slice(Duration time_slice) {
  // The kernel's sched_attr, which the C library does not declare.
  struct {
    std::uint32_t size, policy;
    std::uint64_t flags;
    std::int32_t nice;
    std::uint32_t priority;
    std::uint64_t runtime, deadline, period;
  } attributes{};
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) == 0 &&
      attributes.policy == SCHED_OTHER && Duration(attributes.runtime) > time_slice) {
    attributes.runtime = time_slice.count();
    ::syscall(SYS_sched_setattr, 0, &attributes, 0);
  }
}

// Also makes the thread's timers exact.
inline void request_low_latency(Duration time_slice) {
  ::prctl(PR_SET_TIMERSLACK, 1);
  limit_time_slice(time_slice);
}

}  // namespace interlock::posix
