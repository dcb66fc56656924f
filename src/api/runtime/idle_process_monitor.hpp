// Applies idle_transaction_timeout_ms to attached processes.
#pragma once

#include <vector>

#include "posix/periodic_thread.hpp"
#include "runtime/engine_loop.hpp"

namespace interlock::detail {

// Terminates a process that has a lock in a transaction, waits for nothing, and has made no call
// for `timeout`. The unit is the process, because its threads and handles share their memory. A
// request pays nothing for this: a thread of its own inspects the clients in slices on the engine's
// thread.
class IdleProcessMonitor {
 public:
  // `loop` and `logger` outlive it. Throws std::system_error.
  IdleProcessMonitor(EngineLoop& loop, Duration timeout, spdlog::logger& logger);

 private:
  struct Observation {
    std::weak_ptr<ClientChannel> channel;  // Client IDs are reused.
    std::uint64_t call_count = 0;
    MonotonicTime idle_time = kNever;  // Since when it is known to be idle in a transaction.
  };

  MonotonicTime run_step();
  // Inspects a slice of one client's locks. Returns whether it has finished with that client.
  bool inspect_client(DispatchContext& context, ClientState& client);
  void terminate_client(const ClientState& client);

  EngineLoop& loop_;
  Duration timeout_;
  admin::RateLimitedLog log_;
  std::vector<Observation> observations_;  // By client ID.
  std::size_t client_index_ = 0;
  PoolIndex binding_cursor_ = 0;
  bool has_transaction_lock_ = false;  // Before binding_cursor_.
  posix::PeriodicThread thread_;
};

}  // namespace interlock::detail
