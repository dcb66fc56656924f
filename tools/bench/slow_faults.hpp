// Faults that slow a node without stopping it. Functions throw.
#pragma once

#include <sched.h>

#include <thread>
#include <vector>

namespace interlock::bench {

// While it exists, the threads of `process` share one core with 15 busy threads of the caller.
class CpuStarvation {
 public:
  // `core_index` selects one of the caller's cores, modulo their number.
  CpuStarvation(pid_t process, std::size_t core_index);
  CpuStarvation(const CpuStarvation&) = delete;
  CpuStarvation& operator=(const CpuStarvation&) = delete;
  ~CpuStarvation();

 private:
  pid_t process_;
  cpu_set_t all_cores_{};
  std::vector<std::jthread> busy_threads_;
};

// Makes the kernel drop 5% of the packets that arrive for the present TCP sockets of this process,
// or none.
void set_packet_loss(bool is_enabled);

}  // namespace interlock::bench
