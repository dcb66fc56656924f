// One incarnation of a node: everything behind the handles of the public API.
#pragma once

#include <filesystem>
#include <memory>
#include <thread>
#include <type_traits>

#include "admin/metrics_endpoint.hpp"
#include "admin/operator_endpoint.hpp"
#include "runtime/disk_operations.hpp"
#include "runtime/event_loop.hpp"

namespace interlock::detail {

// The node whose messages this thread's innermost SubmissionBatch holds back, or null.
inline thread_local const Runtime* batched_runtime = nullptr;

// Shared by a Node and its handles. When the node stops, the background thread closes its port and
// disk connections, and exits; the memory is freed with the last handle. Thread-safe.
class Runtime {
 public:
  // Implements Node::open().
  static Result<std::shared_ptr<Runtime>> open(const std::filesystem::path& config_path, NodeId id,
                                               const NodeOptions& options);
  // Throws std::runtime_error and std::invalid_argument.
  Runtime(ClusterConfig config, const EngineConfig& engine_config, std::vector<PresharedKey> keys,
          posix::FileDescriptor listening_socket);
  Runtime(const Runtime&) = delete;
  Runtime& operator=(const Runtime&) = delete;
  ~Runtime();

  const ClusterConfig& get_config() const { return config_; }
  EngineHost& get_host() { return host_; }
  IoDriver& get_driver() { return driver_; }
  EventLoop& get_loop() { return loop_; }
  DiskOperations& get_disk() { return disk_; }

  // Returns operation(engine), which is a Status or a Result, or `fenced` after the stop. Sends the
  // resulting messages unless this thread has a batch. Inside a batch, only a call whose `options`
  // have a timeout reads the clock.
  template <typename Operation>
  std::invoke_result_t<Operation&, Engine&> call_engine(Operation&& operation,
                                                        const RequestOptions& options = {}) {
    const bool is_batched = batched_runtime == this;
    auto result = [&]() -> std::invoke_result_t<Operation&, Engine&> {
      const MonotonicTime now = !is_batched || options.timeout ? read_clock() : MonotonicTime{};
      const EngineHost::Guard guard(host_);
      if (host_.is_stopped()) [[unlikely]] {
        return host_.make_stopped_error();
      }
      host_.set_time(now);
      return operation(host_.get_engine());
    }();
    if (!is_batched) {
      driver_.flush();
    }
    return result;
  }

  // Implements Node::leave(). Returns once the background thread has exited.
  Status leave();

 private:
  Status join(const NodeOptions& options);
  // The admin::EngineRunner of the endpoints.
  void run_on_engine(const std::function<void(Engine&)>& function);
  void run_background();
  // Stops the node at once unless it has stopped, and waits for the background thread.
  void stop(std::string reason);

  const ClusterConfig config_;
  NodeLog log_;
  const std::shared_ptr<disk::PositionTracker> disk_positions_;
  EngineHost host_;
  IoDriver driver_;
  EventLoop loop_;
  DiskOperations disk_;
  const admin::NodeInspector inspector_;
  admin::OperatorEndpoint operator_endpoint_;
  admin::MetricsEndpoint metrics_endpoint_;
  std::mutex leave_mutex_;
  std::thread background_thread_;
};

}  // namespace interlock::detail
