// What the clients of one process share.
#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "posix/fork.hpp"

namespace interlock::detail {

class CommitNumberIssuer;

// Thread-safe.
struct ProcessState {
  posix::ProcessIdentity identity;
  ProcessState* parent_state = nullptr;             // It stays reachable, and is never used.
  std::uint64_t token = 0;                          // Random, and not 0. See ProcessTable.
  std::atomic<std::size_t> issuer_count = 0;        // Each client has one.
  std::atomic<std::size_t> disk_mapping_count = 0;  // See DiskTransfer.
  std::mutex mutex;
  std::vector<CommitNumberIssuer*> issuers;  // Guarded by `mutex`.
  // See Client::get_write_count(). Each write changes it, so it has a cache line of its own.
  alignas(64) std::atomic<std::uint64_t> write_count = 0;
};

// A forked child gets a new one, since its parent's mutex may be locked. Static handles outlive
// static objects, so none is destroyed.
ProcessState& get_process_state();

}  // namespace interlock::detail
