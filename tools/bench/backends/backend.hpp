// The lock service under test, as one node's load thread sees it.
#pragma once

#include <sys/types.h>
#include <xxhash.h>

#include <functional>
#include <interlock/interlock.hpp>

#include "bench/failure.hpp"
#include "bench/plan.hpp"

namespace interlock::bench {

// Counters since the backend was created, and current sizes.
struct BackendUsage {
  Statistics statistics;
  // Of a server process that the backend started.
  Duration server_cpu_time{};
  std::uint64_t server_resident_size = 0;
};

// Not thread-safe. Methods throw Failure if the run cannot continue.
class Backend {
 public:
  virtual ~Backend() = default;

  // Each node passes every node's endpoint, indexed by node, to connect_endpoints().
  virtual std::string get_endpoint() const { return {}; }
  virtual void connect_endpoints(const std::vector<std::string>& /*endpoints*/) {}

  // Returns the node if the backend has modes, conversions and transactions. Otherwise every lock
  // is exclusive, and is released by itself.
  virtual Node* get_node() { return nullptr; }

  // As in CompletionQueue.
  virtual Result<bool> request_admission(Transaction& /*transaction*/, void* /*context*/) {
    return true;
  }
  // An accepted request ends in one `granted` or `failed` event.
  virtual Result<LockId> request_lock(Transaction* transaction, std::string_view name, Mode mode,
                                      bool no_wait, void* context) = 0;
  // Accepts all of the requests or none. The default pipelines them.
  virtual Status request_all_locks(Transaction* transaction,
                                   std::span<const LockSpecification> specifications,
                                   std::span<LockId> locks, void* context) {
    for (std::size_t index = 0; index < locks.size(); ++index) {
      const LockSpecification& lock = specifications[index];
      locks[index] = take_value(request_lock(transaction, lock.name, lock.mode, false, context));
    }
    return {};
  }
  virtual Result<LockId> request_range(Transaction* /*transaction*/, std::string_view /*name*/,
                                       const KeyRange& /*range*/, Mode /*mode*/,
                                       void* /*context*/) {
    return Status(StatusCode::invalid_argument, "the backend has no range locks");
  }
  virtual Status request_conversion(LockId /*lock*/, Mode /*mode*/, void* /*context*/) {
    return {StatusCode::invalid_argument, "the backend has no conversions"};
  }
  // A hint, whose failure the next request reports.
  virtual void prefetch_lock(std::string_view /*name*/, Mode /*mode*/) {}
  // Does not wait for an acknowledgement.
  virtual Status release_lock(LockId lock, std::string_view name) = 0;
  virtual Status end_transaction(Transaction& /*transaction*/) { return {}; }
  virtual std::size_t poll_events(std::span<Event> events, Duration timeout) = 0;
  // Calls submit(), and then sends the messages of all its operations together.
  virtual void run_batch(const std::function<void()>& submit) = 0;

  virtual BackendUsage get_usage() = 0;
};

// The node that serves `name` on the valkey and none backends.
inline NodeId get_name_shard(std::string_view name, std::uint32_t node_count) {
  return XXH3_64bits(name.data(), name.size()) % node_count;
}

struct InterlockBackendOptions {
  bool receives_membership = true;  // Only one backend of a node can.
  pid_t node_process = 0;  // The process to which the node is attached, or 0 if it is embedded.
};
// `node` must outlive the backend.
std::unique_ptr<Backend> make_interlock_backend(Node& node, const InterlockBackendOptions& options);
// Starts this node's server on `host`.
std::unique_ptr<Backend> make_valkey_backend(const Plan& plan, NodeId node,
                                             const std::string& host);
// The `none` backend: a TCP mesh in which every request is granted by an echo.
std::unique_ptr<Backend> make_echo_backend(const Plan& plan, NodeId node, const std::string& host);

}  // namespace interlock::bench
