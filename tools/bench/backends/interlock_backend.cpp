#include "bench/backends/backend.hpp"
#include "bench/failure.hpp"
#include "bench/process_usage.hpp"

namespace interlock::bench {
namespace {

class InterlockBackend final : public Backend {
 public:
  InterlockBackend(Node& node, const InterlockBackendOptions& options)
      : node_(node), node_process_(options.node_process), queue_(take_value(node.create_queue())) {
    if (options.receives_membership) {
      require_ok(queue_.subscribe_membership(nullptr));
    }
  }

  Node* get_node() override { return &node_; }

  Result<bool> request_admission(Transaction& transaction, void* context) override {
    return queue_.request_admission(transaction, context);
  }
  Result<LockId> request_lock(Transaction* transaction, std::string_view name, Mode mode,
                              bool no_wait, void* context) override {
    return queue_.request_lock(transaction, name, mode, {.no_wait = no_wait}, context);
  }
  Status request_all_locks(Transaction* transaction,
                           std::span<const LockSpecification> specifications,
                           std::span<LockId> locks, void* context) override {
    return queue_.request_ordered_locks(transaction, specifications, locks, {}, context);
  }
  Result<LockId> request_range(Transaction* transaction, std::string_view name,
                               const KeyRange& range, Mode mode, void* context) override {
    return queue_.request_range(transaction, name, range, mode, {}, context);
  }
  Status request_conversion(LockId lock, Mode mode, void* context) override {
    return queue_.request_conversion(lock, mode, {}, context);
  }
  void prefetch_lock(std::string_view name, Mode mode) override {
    std::ignore = node_.prefetch_lock(name, mode);
  }
  Status release_lock(LockId lock, std::string_view /*name*/) override {
    return queue_.release(lock, {}, nullptr);
  }
  Status end_transaction(Transaction& transaction) override {
    return queue_.end_transaction(transaction, {}, nullptr);
  }
  std::size_t poll_events(std::span<Event> events, Duration timeout) override {
    return queue_.poll(events, timeout);
  }
  void run_batch(const std::function<void()>& submit) override { submit(); }

  BackendUsage get_usage() override {
    return {node_.get_statistics(), node_process_ != 0 ? read_cpu_time(node_process_) : Duration(),
            node_process_ != 0 ? read_resident_size(node_process_) : 0};
  }

 private:
  Node& node_;
  pid_t node_process_;
  CompletionQueue queue_;
};

}  // namespace

std::unique_ptr<Backend> make_interlock_backend(Node& node,
                                                const InterlockBackendOptions& options) {
  return std::make_unique<InterlockBackend>(node, options);
}

}  // namespace interlock::bench
