#pragma once

#include <future>

#include "bench/sessions/blocking_session.hpp"
#include "bench/shared_memory.hpp"
#include "cluster/child_process.hpp"

namespace interlock::bench {

// A node's share of the sessions, as threads or processes. Not thread-safe. Methods throw.
class SessionPool {
 public:
  SessionPool(const Plan& plan, NodeId node_id);
  // Kills the processes. A thread first completes its current call.
  ~SessionPool();

  // One of these starts the sessions, and returns once all are connected. `node` outlives the pool.
  void start_threads(Node& node);
  void start_processes(const std::filesystem::path& socket_file);

  // Throws if a session process has ended.
  void require_no_failure();
  std::uint32_t get_session_count() const { return session_count_; }
  SessionMemory& get_memory() const { return *memory_; }

 private:
  void wait_for_connections();

  const SessionModel model_;
  const std::uint32_t session_count_;
  const std::filesystem::path log_file_;
  SharedMemory<SessionMemory> memory_;
  std::vector<std::future<void>> threads_;
  std::optional<ChildProcess> parent_process_;  // Of all session processes, which end with it.
};

}  // namespace interlock::bench
