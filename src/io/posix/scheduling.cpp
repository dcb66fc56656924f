#include "posix/scheduling.hpp"

#include <linux/sched.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <thread>

#include "base/time.hpp"
#include "posix/seccomp_probe.hpp"

namespace interlock::posix {
namespace {

constexpr Duration kTimeSlice = std::chrono::microseconds(300);

// The kernel's sched_attr, which the C library does not declare.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = SCHED_FLAG_RESET_ON_FORK;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  Duration runtime{}, deadline{}, period{};
};

bool may_call_scheduler() {
  if (::prctl(PR_GET_SECCOMP) == 0) {
    return true;
  }
  static const bool kHasSurvived = probe_system_call(SYS_sched_setattr, 0);
  return kHasSurvived;
}

bool set_attributes(pid_t thread_id, SchedulingAttributes attributes) {
  return may_call_scheduler() && ::syscall(SYS_sched_setattr, thread_id, &attributes, 0) == 0;
}

}  // namespace

std::size_t get_allowed_cpu_count() {
  cpu_set_t cpus;
  return ::sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : CPU_SETSIZE;
}

bool has_default_policy(pid_t thread_id) {
  return (::sched_getscheduler(thread_id) & ~SCHED_RESET_ON_FORK) == SCHED_OTHER;
}

void request_low_latency() {
  ::prctl(PR_SET_TIMERSLACK, 1);
  if (has_default_policy(::gettid())) {
    set_realtime_policy(::gettid(), false);
  }
}

bool set_realtime_policy(pid_t thread_id, bool is_enabled) {
  if (is_enabled) {
    return set_attributes(thread_id, {.policy = SCHED_RR, .priority = 1});
  }
  return set_attributes(thread_id,
                        {.nice = ::getpriority(PRIO_PROCESS, thread_id), .runtime = kTimeSlice});
}

bool may_use_realtime_policy() {
  bool is_permitted = false;
  std::thread([&] { is_permitted = set_realtime_policy(::gettid(), true); }).join();
  return is_permitted;
}

}  // namespace interlock::posix
