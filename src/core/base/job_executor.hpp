// How the engine passes a long computation to its driver.
#pragma once

#include <functional>
#include <future>

namespace interlock {

// A job owns its input and shares no mutable data with the engine, so any thread may run it. The
// engine polls the job's future through its own deadline, so the driver need not report the end.
using Job = std::packaged_task<void()>;

// Must not block, and must run each job once for as long as the engine exists.
using JobExecutor = std::function<void(Job)>;

inline void run_job_inline(Job job) { job(); }

}  // namespace interlock
