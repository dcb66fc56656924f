// The data I/O of a node's clients.
#pragma once

#include <functional>
#include <list>

#include "base/job_executor.hpp"
#include "dispatch/client_state.hpp"

namespace interlock::detail {

// The shared disk, as the engine's thread uses it.
class DataDevice {
 public:
  using Callback = std::function<void(const Status&)>;

  // Starts `operation` on `buffer`. Unless it returns an error or the node stops, `callback` runs
  // later on the engine's thread.
  virtual Status submit_operation(const Operation& operation, std::span<std::byte> buffer,
                                  Callback callback) = 0;

 protected:
  ~DataDevice() = default;
};

// Owns the buffers of attached processes, so it outlives the device's connection. Not thread-safe.
//
// No operation completes with `fenced`: it stays outstanding until its client has stopped.
// Otherwise the client could release the lock on data that it has half written.
class DiskOperations {
 public:
  explicit DiskOperations(DataDevice& device) : device_(device) {}

  // Its jobs unmap the large buffers.
  void set_job_executor(JobExecutor executor) { job_executor_ = std::move(executor); }

  // As DataDevice::submit_operation(), but fails with `permission` unless that is `ok`. Throws
  // SessionError.
  Status submit_operation(ClientState& client, const Operation& operation, Status permission,
                          DataDevice::Callback callback);

  // Later operations are accepted, but never start.
  void suspend_new_operations() { is_suspended_ = true; }
  // Whether the device has refused an operation as fenced. The node must then stop.
  bool is_fenced() const { return is_fenced_; }
  // Whether every operation that has started is complete.
  bool is_empty() const { return buffers_.empty(); }

 private:
  // Each has a mapping, of which a process has 65,530 by default.
  static constexpr std::size_t kMaxAttachedOperationCount = 16384;

  DataDevice& device_;
  JobExecutor job_executor_ = run_job_inline;
  std::list<posix::MemoryMapping> buffers_;  // One for each outstanding operation.
  bool is_suspended_ = false;
  bool is_fenced_ = false;
};

}  // namespace interlock::detail
