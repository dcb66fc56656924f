// Finds out whether the seccomp filter of this process answers a system call with a signal.
#pragma once

#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>

namespace interlock::posix {

// Returns whether a process survives the system call `number`, whose further arguments are 0. A
// process cannot read its filter, so a child makes the call. It runs no fork handler, holds no
// descriptor of its own, dumps no core and sends no SIGCHLD.
inline bool probe_system_call(int number, int first_argument) {
  const auto child = static_cast<pid_t>(::syscall(SYS_clone, CLONE_FILES, 0, 0, 0, 0));
  if (child == 0) {
    ::syscall(SYS_prctl, PR_SET_DUMPABLE, 0);
    const std::uint64_t all_signals = UINT64_MAX;
    ::syscall(SYS_rt_sigprocmask, SIG_SETMASK, &all_signals, nullptr, sizeof(all_signals));
    ::syscall(number, first_argument, nullptr, 0);
    ::syscall(SYS_exit, 0);
  }
  int status = -1;
  return child > 0 && TEMP_FAILURE_RETRY(::waitpid(child, &status, __WALL)) == child && status == 0;
}

}  // namespace interlock::posix
