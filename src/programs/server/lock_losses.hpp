#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

#include "base/time.hpp"
#include "server/client_lock_table.hpp"

namespace interlock::server {

// The resolution of read_process_start_time(), which rounds down.
Duration get_start_time_resolution();
// Returns a time of the boot clock. It is 0, and so precedes every loss, for a process that /proc
// does not show, such as one in another PID namespace.
MonotonicTime read_process_start_time(std::uint32_t process_id);

// The client processes that may rely on a lock of a connection that has ended.
//
// A Redis library replaces a connection without telling its caller, and may repeat any commands,
// including a release whose reply it has read. Nothing identifies the successor but its process.
//
// Invariant: has_loss() is true for each other connection of a process, from before the first
// release of an ended connection's locks until the process exits. Nothing resets it, and it is also
// true for each process that an earlier run of the node can have served.
//
// All times are of the boot clock. Not thread-safe.
class LockLosses {
 public:
  // No earlier run of the node has served a process that started after `time`.
  void record_restart(MonotonicTime time) { restart_time_ = time; }
  // `connection` has ended after a lock or disk command. It may be recorded more than once.
  void record_loss(std::uint32_t process_id, ConnectionId connection, MonotonicTime now);
  // `start_time` tells the process from an earlier one with its ID.
  bool has_loss(std::uint32_t process_id, MonotonicTime start_time, ConnectionId connection) const;

  std::size_t get_process_count() const { return losses_.size(); }

 private:
  static constexpr std::size_t kMinCompactionThreshold = 256;

  struct Loss {
    MonotonicTime latest_time;
    // 0 if there were several. It may still run the commands that precede its close.
    ConnectionId sole_connection = 0;
  };

  void remove_exited_processes();

  MonotonicTime restart_time_ = MonotonicTime::min();
  boost::unordered_flat_map<std::uint32_t, Loss> losses_;  // By process ID.
  std::size_t compaction_threshold_ = kMinCompactionThreshold;
};

}  // namespace interlock::server
