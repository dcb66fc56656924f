#include "posix/scheduling.hpp"

#include <linux/sched.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <thread>

#include "base/time.hpp"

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

// A process cannot read its seccomp filter, so a child makes the call. It runs no fork handler,
// holds no descriptor of its own, dumps no core and sends no SIGCHLD.
bool probe_scheduling_call() {
  const auto child = static_cast<pid_t>(::syscall(SYS_clone, CLONE_FILES, 0, 0, 0, 0));
  if (child == 0) {
    ::syscall(SYS_prctl, PR_SET_DUMPABLE, 0);
    const std::uint64_t all_signals = UINT64_MAX;
    ::syscall(SYS_rt_sigprocmask, SIG_SETMASK, &all_signals, nullptr, sizeof(all_signals));
    ::syscall(SYS_sched_setattr, 0, nullptr, 0);
    ::syscall(SYS_exit, 0);
  }
  int status = -1;
  return child > 0 && TEMP_FAILURE_RETRY(::waitpid(child, &status, __WALL)) == child && status == 0;
}

bool may_call_scheduler() {
  if (::prctl(PR_GET_SECCOMP) == 0) {
    return true;
  }
  static const bool kHasSurvived = probe_scheduling_call();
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

std::int64_t read_preemption_count() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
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

void raise_realtime_priority() {
  for (const std::uint32_t priority : {2, 1}) {
    if (!has_default_policy(::gettid()) ||
        set_attributes(::gettid(), {.policy = SCHED_RR, .flags = 0, .priority = priority})) {
      return;
    }
  }
}

bool may_use_realtime_policy() {
  bool is_permitted = false;
  std::thread([&] { is_permitted = set_realtime_policy(::gettid(), true); }).join();
  return is_permitted;
}

}  // namespace interlock::posix
