#pragma once

#include "bench/sessions/blocking_client.hpp"
#include "bench/sessions/session_memory.hpp"

namespace interlock::bench {

// The body of a session's thread or process. The references must outlive it.
class BlockingSession {
 public:
  BlockingSession(SessionMemory& memory, std::uint32_t index,
                  std::unique_ptr<BlockingClient> client);

  // Waits for a script, runs it, and logs its progress. Returns false once a stop is requested.
  bool run_next_script();

 private:
  StatusCode run_step(std::size_t step_index);
  void log_progress(ProgressKind kind, StatusCode status);

  Mailbox& mailbox_;
  ProgressLog& log_;
  const std::uint32_t index_;
  std::unique_ptr<BlockingClient> client_;
  Script script_;
  std::vector<LockId> locks_;  // By the index of the requesting step.
  MonotonicTime now_;          // The time of the latest log entry.
};

}  // namespace interlock::bench
