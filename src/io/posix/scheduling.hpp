// Scheduling parameters of the library's own threads. Under a seccomp filter that forbids
// sched_setattr(), even by killing the caller, these functions change nothing.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>

namespace interlock::posix {

// The number of CPUs on which the calling thread may run.
std::size_t get_allowed_cpu_count();

// How often the calling thread has lost its core while it was runnable.
std::int64_t read_preemption_count();

// Makes the calling thread's timers exact, and shortens its time slice. From Linux 6.12 on, it then
// preempts threads with longer slices when it wakes; its share of the CPU stays the same.
void request_low_latency();

// Whether a thread has SCHED_OTHER. Any other policy is the application's choice, and stays.
bool has_default_policy(pid_t thread_id);

// Moves a thread of this process to SCHED_RR with the lowest priority, or back to SCHED_OTHER.
// Returns false without CAP_SYS_NICE or an RLIMIT_RTPRIO of at least 1.
bool set_realtime_policy(pid_t thread_id, bool is_enabled);
// Moves the calling thread, and those that it starts later, to SCHED_RR ahead of the threads above.
// With an RLIMIT_RTPRIO of 1 they have the same priority, and without any nothing changes.
void raise_realtime_priority();
// Tries set_realtime_policy() on a temporary thread. Throws std::system_error.
bool may_use_realtime_policy();

}  // namespace interlock::posix
