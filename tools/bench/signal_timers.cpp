#include "bench/signal_timers.hpp"

#include <csignal>

#include "bench/clock.hpp"
#include "posix/system_call.hpp"

namespace interlock::bench {

SignalTimers::SignalTimers(const Plan& plan, NodeId node, MonotonicTime origin) {
  for (const Fault& fault : plan.faults) {
    if ((fault.nodes & get_node_bit(node)) == 0) {
      continue;
    }
    if (fault.action == FaultAction::kill) {
      schedule_signal(SIGKILL, origin + fault.offset);
    } else if (fault.action == FaultAction::pause) {
      schedule_signal(SIGSTOP, origin + fault.offset);
    } else if (fault.action == FaultAction::resume) {
      schedule_signal(SIGCONT, origin + fault.offset);
    }
  }
}

void SignalTimers::schedule_signal(int signal_number, MonotonicTime time) {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = signal_number;
  timer_t timer{};
  posix::check_result(::timer_create(CLOCK_MONOTONIC, &event, &timer), "timer_create");
  timers_.emplace_back(timer, &::timer_delete);
  const Duration offset = time.time_since_epoch();
  const itimerspec schedule{.it_interval = {}, .it_value = {offset / 1s, offset % 1s / 1ns}};
  posix::check_result(::timer_settime(timer, TIMER_ABSTIME, &schedule, nullptr), "timer_settime");
}

}  // namespace interlock::bench
