// One incarnation of a node: its threads, and the memory that it shares with its clients.
#pragma once

#include <filesystem>
#include <memory>
#include <thread>

#include "admin/connection_registry.hpp"
#include "admin/metrics_endpoint.hpp"
#include "admin/operator_endpoint.hpp"
#include "admin/split_check.hpp"
#include "client/client.hpp"
#include "runtime/attach_listener.hpp"
#include "runtime/engine_loop.hpp"
#include "runtime/server_hooks.hpp"

namespace interlock::detail {

// Owned by the Node that opened it. When the node stops, for any reason, the engine thread closes
// its port and connections, and exits. Thread-safe.
class Runtime {
 public:
  // Implements Node::open(). With `connections`, the caller serves the node's socket.
  static Result<std::unique_ptr<Runtime>> open(
      const std::filesystem::path& config_path, NodeId id, const NodeOptions& options,
      std::shared_ptr<admin::ConnectionRegistry> connections);
  // Needs a current ThreadGroup. Throws std::runtime_error and std::invalid_argument.
  Runtime(ClusterConfig config, const EngineConfig& engine_config, std::vector<PresharedKey> keys,
          posix::FileDescriptor listening_socket,
          std::shared_ptr<admin::ConnectionRegistry> connections);
  Runtime(const Runtime&) = delete;
  Runtime& operator=(const Runtime&) = delete;
  ~Runtime();

  // The client of the embedding process.
  const std::shared_ptr<Client>& get_client() const { return client_; }
  // Runs `function` on the engine thread and waits for it. Returns false if the node has stopped.
  bool run_on_engine_thread(const std::function<void(EngineLoop&)>& function);
  // Implements the run_on_engine_thread() of server_hooks.hpp.
  bool run_client_calls(const std::function<void(const OperationRunner&)>& function);
  // Answers the request to attach that `socket` has sent, and serves that process.
  void attach_process(posix::FileDescriptor socket, std::string_view lockspace);
  // Implements the open_server_lockspace() of server_hooks.hpp.
  Result<std::shared_ptr<Client>> add_embedded_client(LockspaceId lockspace);

  posix::ThreadGroup& get_threads() { return *threads_; }

  void forward_commit_numbers(pid_t process_id) {
    loop_.get_dispatcher().get_context().commit_numbers.forward_process_numbers(process_id);
  }

  void begin_leave() { loop_.request_leave(); }
  // Implements Node::leave(). Returns once the engine thread has exited.
  Status leave();

 private:
  Status join(const NodeOptions& options);
  admin::NodeInspector make_inspector(NodeId node);
  SessionDescription describe_owner(LockId lock);
  void terminate_owner(LockId lock);
  void start_attach_listener(const std::filesystem::path& socket_file);
  Status record_process(pid_t process_id);
  void run_engine_thread();
  void save_seen_disk_state();
  void report_join_or_stop();

  const std::shared_ptr<posix::ThreadGroup> threads_;
  const ClusterConfig config_;
  const std::shared_ptr<admin::ConnectionRegistry> connections_;  // Null in an embedded node.
  NodeLog log_;
  const posix::FileDescriptor page_file_;
  const std::shared_ptr<posix::MemoryMapping> page_;
  const std::shared_ptr<ClientChannel> channel_;
  const std::shared_ptr<Client> client_;
  EngineLoop loop_;
  const admin::NodeInspector inspector_;
  admin::OperatorEndpoint operator_endpoint_;
  admin::MetricsEndpoint metrics_endpoint_;
  admin::SplitCheck split_check_;

  bool is_open_ = false;  // open() has returned it, so it may have had clients.
  std::mutex join_mutex_;
  std::condition_variable_any join_ended_;
  bool has_join_ended_ = false;
  std::mutex leave_mutex_;
  // These two are valid once the engine thread has exited.
  NodeStatus final_status_;  // NodeState::member after an exception.
  bool is_departure_recorded_ = false;
  std::atomic<bool> has_published_socket_ = false;
  std::thread engine_thread_;
  std::optional<AttachListener> attach_listener_;
};

}  // namespace interlock::detail
