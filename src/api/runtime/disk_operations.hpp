// The data I/O of one incarnation, with completions delivered as events.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <condition_variable>
#include <mutex>

#include "disk/disk_client.hpp"
#include "runtime/engine_host.hpp"

namespace interlock::detail {

// Counts the outstanding operations, so that leave() and a queue's destructor can wait for them.
// Thread-safe.
class DiskOperations {
 public:
  // Starts one operation on the client, and returns the client's result.
  using Operation = std::function<Status(DiskDataClient&, DiskDataClient::CompletionCallback)>;

  DiskOperations(EngineHost& host, NodeLog& log) : host_(host), log_(log) {}

  // Connects as this incarnation, unless it has stopped. Throws std::system_error.
  void open(const ClusterConfig& config, const std::shared_ptr<disk::PositionTracker>& positions);
  // Completes what is outstanding with `fenced`. Needs EngineHost::is_stopped().
  void close();

  // Unless it returns an error, `target` gets disk_completed. If `result` is not null, it receives
  // the status with its message before that event.
  Status submit(const Operation& operation, EventTarget target, Status* result = nullptr);

  // Refuses new operations, and waits until `deadline` for the others. Returns whether they ended.
  bool drain(MonotonicTime deadline);
  void wait_for_queue(std::uint32_t queue);

 private:
  void report_completion(EventTarget target, const Status& status);
  Status add_operation(std::uint32_t queue);
  void remove_operation(std::uint32_t queue);

  EngineHost& host_;
  NodeLog& log_;
  std::mutex count_mutex_;
  std::condition_variable queue_drained_;
  boost::unordered_flat_map<std::uint32_t, std::size_t> counts_by_queue_;  // No zero entries.
  bool is_draining_ = false;

  std::mutex client_mutex_;  // Never taken by a callback.
  std::unique_ptr<DiskDataClient> client_;
};

}  // namespace interlock::detail
