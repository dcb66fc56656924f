#include "runtime/runtime.hpp"

#include <map>
#include <random>

#include "base/text.hpp"
#include "config/key_file.hpp"
#include "posix/job_thread.hpp"
#include "posix/signals.hpp"
#include "transport/socket.hpp"

namespace interlock::detail {
namespace {

// How long leave() waits for the outstanding disk operations.
constexpr Duration kDrainTimeout = std::chrono::seconds(5);

// Raises the newest record revision that this process has seen for `cluster_id` to at least
// `revision`, and returns it. So a rejoin cannot accept a disk that was restored from a backup.
std::uint64_t raise_seen_revision(const std::string& cluster_id, std::uint64_t revision) {
  static std::mutex mutex;
  // Never destroyed, because a Node may outlive static destruction.
  static auto& revisions = *new std::map<std::string, std::uint64_t>();
  const std::lock_guard lock(mutex);
  return revisions[cluster_id] = std::max(revisions[cluster_id], revision);
}

EngineConfig make_engine_config(const ClusterConfig& config, const NodeConfig& node,
                                const NodeOptions& options) {
  std::random_device random;
  const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
  return {.membership = {.cluster_id = config.cluster_id,
                         .node = node.id,
                         .address = format_address(node.address),
                         .has_recovery_handler = options.has_recovery_handler,
                         .timing = config.timing,
                         .wall_clock_offset = wall_time - read_clock().time_since_epoch(),
                         .random_seed = std::uniform_int_distribution<std::uint64_t>()(random),
                         .minimum_revision = raise_seen_revision(config.cluster_id, 0)},
          .limits = config.limits,
          .policy = config.policy,
          .job_executor = posix::make_thread_executor()};
}

}  // namespace

Result<std::shared_ptr<Runtime>> Runtime::open(const std::filesystem::path& config_path, NodeId id,
                                               const NodeOptions& options) try {
  const Result<ClusterConfig> config = load_config(config_path);
  if (!config.is_ok()) {
    return config.get_status();
  }
  const NodeConfig* node = config->find_node(id);
  if (node == nullptr) {
    return Status(
        StatusCode::invalid_argument,
        fmt::format("{} has no node with id = {}", escape_bytes(config_path.native()), id));
  }
  CurrentKeys current_keys = load_current_keys(config->key_file);
  if (current_keys.keys.empty()) {
    return current_keys.file_status;
  }
  start_resolutions(*config);
  Result<posix::FileDescriptor> listener = transport::open_listener(node->address);
  if (!listener.is_ok()) {
    return listener.get_status();
  }
  auto runtime = std::make_shared<Runtime>(*config, make_engine_config(*config, *node, options),
                                           std::move(current_keys.keys), *std::move(listener));
  if (Status status = runtime->join(options); !status.is_ok()) {
    return status;
  }
  return runtime;
} catch (const std::runtime_error& error) {
  return Status(StatusCode::io_error, error.what());
} catch (const std::invalid_argument& error) {
  return Status(StatusCode::invalid_argument, error.what());
}

Runtime::Runtime(ClusterConfig config, const EngineConfig& engine_config,
                 std::vector<PresharedKey> keys, posix::FileDescriptor listening_socket)
    : config_(std::move(config)),
      log_(engine_config.membership.node),
      disk_positions_(std::make_shared<disk::PositionTracker>(
          disk::StateFile(
              disk::get_state_file(config_.find_node(engine_config.membership.node)->pid_file),
              config_.cluster_id),
          [this](const Status& error) {
            log_.get_logger().warn("a restart of this node will not notice an older disk image: {}",
                                   error.get_message());
          })),
      host_(engine_config, log_, [this] { loop_.request_stop(); }),
      driver_(config_, keys, std::move(listening_socket), host_, log_.get_logger(),
              disk_positions_),
      loop_(host_, driver_),
      disk_(host_, log_),
      inspector_{config_, engine_config.membership.node,
                 std::bind_front(&Runtime::run_on_engine, this)},
      operator_endpoint_(inspector_, std::move(keys), log_.get_logger()),
      metrics_endpoint_(inspector_),
      background_thread_(posix::start_thread_without_signals([this] { run_background(); })) {}

Runtime::~Runtime() { stop("the join was abandoned"); }

Status Runtime::join(const NodeOptions& options) {
  const MonotonicTime deadline = make_steady_deadline(options.join_timeout);
  if (!host_.wait_for_join_or_stop(deadline, options.stop_token)) {
    if (options.stop_token.stop_requested()) {
      return {StatusCode::cancelled, "the join was cancelled"};
    }
    const EngineHost::Guard guard(host_);
    return {StatusCode::timeout,
            fmt::format("not a member after join_timeout={} ms: {}",
                        options.join_timeout / std::chrono::milliseconds(1),
                        host_.get_engine().get_membership().get_state_reason())};
  }
  disk_.open(config_, disk_positions_);
  const NodeStatus status = host_.get_status();
  if (status.state == NodeState::member) {
    return {};
  }
  return {status.state == NodeState::failed ? StatusCode::invalid_argument : StatusCode::fenced,
          status.reason};
}

Status Runtime::leave() {
  const std::lock_guard lock(leave_mutex_);
  const bool is_drained = disk_.drain(make_steady_deadline(kDrainTimeout));
  if (!is_drained) {
    // A graceful departure is not fenced, so none may reach the disk while a write can still land.
    driver_.close();
  }
  static_cast<void>(call_engine([this](Engine& engine) {
    engine.leave();
    host_.refresh_membership();
    return Status();
  }));
  if (is_drained) {
    driver_.flush();
    host_.wait_for_stop();
  }
  stop("disk operations did not drain during leave(); the members will evict this node");
  if (host_.get_status().state != NodeState::left) {
    return host_.make_stopped_error();
  }
  const EngineHost::Guard guard(host_);
  const MembershipRecord& record = host_.get_engine().get_membership().get_record();
  const bool is_confirmed = !record.make_view().contains(host_.get_self());
  return is_confirmed ? Status() : Status(StatusCode::timeout, host_.get_status().reason);
}

void Runtime::run_on_engine(const std::function<void(Engine&)>& function) {
  {
    const EngineHost::Guard guard(host_);
    host_.set_time(read_clock());
    function(host_.get_engine());
  }
  driver_.flush();
}

void Runtime::run_background() {
  pthread_setname_np(pthread_self(), "interlock-loop");
  driver_.set_operator_handler(
      std::bind_front(&admin::OperatorEndpoint::adopt_connection, &operator_endpoint_));
  loop_.run_background();
  metrics_endpoint_.stop();
  operator_endpoint_.stop();
  {
    const EngineHost::Guard guard(host_);
    raise_seen_revision(config_.cluster_id,
                        host_.get_engine().get_membership().get_record_revision());
  }
  driver_.close();
  disk_.close();
}

void Runtime::stop(std::string reason) {
  {
    const EngineHost::Guard guard(host_);
    host_.force_stop(NodeState::left, std::move(reason));
  }
  if (background_thread_.joinable()) {
    background_thread_.join();
  }
}

}  // namespace interlock::detail
