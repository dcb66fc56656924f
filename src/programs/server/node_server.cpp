#include "server/node_server.hpp"

#include <fmt/core.h>
#include <sys/epoll.h>
#include <sys/signalfd.h>
#include <sys/socket.h>

#include <array>
#include <csignal>
#include <thread>

#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "config/agent_options.hpp"
#include "config/cluster_config.hpp"
#include "config/key_file.hpp"
#include "posix/clock.hpp"
#include "posix/descriptor_limit.hpp"
#include "posix/files.hpp"
#include "posix/scheduling.hpp"
#include "posix/scheduling_group.hpp"
#include "posix/signals.hpp"
#include "posix/system_call.hpp"
#include "runtime/node_log.hpp"
#include "runtime/server_hooks.hpp"
#include "runtime/socket_listener.hpp"
#include "server/connection_set.hpp"
#include "server/node_joiner.hpp"
#include "server/preemption_rate.hpp"
#include "server/socket_path_monitor.hpp"

namespace interlock::server {
namespace {

using namespace std::chrono_literals;

// Every other epoll tag is kLockspaceQueueTag or a ConnectionId.
constexpr std::uint64_t kListenerTag = UINT64_MAX;
constexpr std::uint64_t kStopTag = UINT64_MAX - 1;
constexpr std::uint64_t kTerminationTag = UINT64_MAX - 2;

constexpr std::size_t kMaxAcceptsPerIteration = 64;

// How long lock commands wait for the membership to be confirmed. A node that resumes after a pause
// learns of its fence within one disk round trip, and a rejoin takes about one lease period.
constexpr Duration kLapsedLeaseDelay = 500ms;
constexpr Duration kRejoinDelay = 5s;

// The lease and the join have no descriptor, so they are checked at these intervals.
constexpr Duration kIdleInterval = 100ms;
constexpr Duration kUnconfirmedInterval = 5ms;
// While events keep coming, the sockets are polled this often, to save system calls.
constexpr Duration kBusySocketInterval = 20us;
constexpr Duration kCoreShortagePeriod = 100ms;
// The disk service explains a refusal only in text.
constexpr std::string_view kOtherClusterRefusal = "the disk belongs to another cluster";

struct NodeServerOptions {
  std::filesystem::path config_file;
  NodeId node_id = 0;
  std::filesystem::path socket_file;
  std::filesystem::path pid_file;
  SessionConfig sessions;
  bool has_fence_agent = false;
  // Becomes readable to request a graceful leave.
  int stop_descriptor = -1;
  NodeObserver observe_node;
};

class NodeServer {
 public:
  NodeServer(const NodeServerOptions& options, const ClusterConfig& config)
      : options_(options),
        log_(options.node_id),
        epoll_(::epoll_create1(EPOLL_CLOEXEC)),
        state_{.node_id = options.node_id,
               .has_fence_agent = options.has_fence_agent,
               .logger = &log_.get_logger(),
               .lockspaces = ServerLockspaces(epoll_.get()),
               .start_time = std::chrono::steady_clock::now(),
               .max_connection_count =
                   posix::get_client_descriptor_limit(posix::raise_descriptor_limit())},
        connections_(state_, epoll_.get()) {
    state_.registry->set_config(config);
  }

  Status run() {
    result_ = watch_descriptor(options_.stop_descriptor, kStopTag);
    if (result_.is_ok()) {
      result_ = watch_descriptor(state_.registry->get_descriptor(), kTerminationTag);
    }
    start_join();
    while (result_.is_ok() && !is_ready_to_stop()) {
      wait_for_work();
      if (joiner_ && joiner_->is_finished() && !is_stop_requested_) {
        result_ = complete_join();
      }
      update_membership_flags();
      accept_connections();
      connections_.run_round();
      check_idle_transactions();
      check_core_shortage();
      trim_memory();
      unmapper_.unmap_slice();
      check_fence();
    }
    stop_serving();
    options_.observe_node(nullptr);
    return result_;
  }

 private:
  bool is_ready_to_stop() const {
    return is_stop_requested_ && (!state_.service || connections_.has_fence_event());
  }

  Status watch_descriptor(int descriptor, std::uint64_t tag) {
    epoll_event event{.events = EPOLLET | EPOLLIN, .data = {.u64 = tag}};
    if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
      return posix::make_file_error("set up epoll for", options_.socket_file);
    }
    return {};
  }

  Duration get_wait_timeout() const {
    if (connections_.has_immediate_work() || can_accept() || unmapper_.has_blocks()) {
      return Duration::zero();
    }
    const Duration timeout = connections_.has_deferred_output() ? ConnectionSet::kMaxOutputDelay
                             : state_.is_lease_valid            ? kIdleInterval
                                                                : kUnconfirmedInterval;
    return std::min(timeout, connections_.get_next_round_time() - now_);
  }

  void wait_for_work() {
    if (!state_.service) {
      poll_sockets(get_wait_timeout());
      now_ = std::chrono::steady_clock::now();
      return;
    }
    const std::size_t event_count = state_.service->queue.poll(events_, get_wait_timeout());
    now_ = std::chrono::steady_clock::now();
    if (event_count == 0 || now_ >= next_socket_poll_time_) {
      poll_sockets(Duration::zero());
      next_socket_poll_time_ = now_ + kBusySocketInterval;
    }
    connections_.dispatch_events(std::span(events_).first(event_count));
    for (LockService* const service : state_.service->open_services) {
      connections_.dispatch_events(
          std::span(events_).first(service->queue.poll(events_, Duration::zero())));
    }
    state_.lockspaces.update_table(*state_.service);
    check_fence();
  }

  // Returns the number of events.
  std::size_t poll_sockets(Duration timeout) {
    const int count = ::epoll_wait(epoll_.get(), socket_events_.data(), socket_events_.size(),
                                   static_cast<int>(timeout / 1ms));
    for (const epoll_event& event : std::span(socket_events_).first(std::max(count, 0))) {
      if (event.data.u64 == kStopTag) {
        is_stop_requested_ = true;
        if (state_.service) {
          begin_leave(state_.service->node);
        }
      } else if (event.data.u64 == kTerminationTag) {
        for (const ConnectionId id : state_.registry->take_termination_requests()) {
          connections_.terminate_connection(id, admin::kTerminationReason);
        }
      } else if (event.data.u64 == kListenerTag) {
        next_accept_time_ = MonotonicTime::min();
      } else if (event.data.u64 != kLockspaceQueueTag) {
        connections_.record_readiness(event.data.u64, event.events);
      }
    }
    return std::max(count, 0);
  }

  void check_fence() {
    if (!connections_.has_fence_event() || is_stop_requested_) {
      return;
    }
    connections_.fence_all();
    const NodeStatus status = state_.service->node.get_status();
    if (status.state != NodeState::fenced && !is_image_refusal(status.reason)) {
      result_ = {StatusCode::io_error,
                 fmt::format("node {} stopped: {}", options_.node_id, status.reason)};
      return;
    }
    options_.observe_node(nullptr);
    ++state_.rejoin_count;
    confirmation_deadline_ = now_ + kRejoinDelay;
    start_join();
  }

  void start_join() {
    joiner_.emplace(JoinOptions{options_.config_file, options_.node_id, log_.get_logger(),
                                state_.registry, state_.rejoin_count},
                    std::move(state_.service));
  }

  void check_core_shortage() {
    if (preemption_rate_.end_window(now_, posix::read_preemption_count) && state_.service) {
      report_core_shortage(state_.service->node, kCoreShortagePeriod);
    }
  }

  void trim_memory() {
    if (state_.service && now_ >= next_trim_time_) {
      next_trim_time_ = now_ + kTrimInterval;
      TrimBudget budget;
      state_.service->visit_services(
          [&](LockService& service) { service.locks.trim_memory(budget); });
    }
  }

  // While the membership is unconfirmed, a command may wait for the node.
  void check_idle_transactions() {
    const Duration timeout = options_.sessions.idle_transaction_timeout;
    if (timeout != Duration::zero() && now_ >= next_idle_check_time_ &&
        !state_.is_membership_unconfirmed) {
      next_idle_check_time_ = now_ + kIdleInterval;
      while (poll_sockets(Duration::zero()) == socket_events_.size()) {
      }
      connections_.terminate_idle_transactions(timeout);
    }
  }

  Status complete_join() {
    JoinResult service = joiner_->take_result();
    joiner_.reset();
    if (!service.is_ok()) {
      // A node that has been a member has the right cluster_id, and a restart may find its disk.
      const std::string& message = service.get_status().get_message();
      return !listener_ && message.find(kOtherClusterRefusal) != std::string::npos
                 ? Status(StatusCode::invalid_argument, message)
                 : service.get_status();
    }
    state_.service = std::move(*service);
    state_.lockspaces.reset_table(*state_.service);
    options_.observe_node(&state_.service->node);
    confirmation_deadline_ = now_ + kLapsedLeaseDelay;
    connections_.schedule_all();
    // A node that is fenced already fails here, and is handled when its event arrives.
    Status status = state_.service->queue.watch_descriptor(epoll_.get());
    if (!status.is_ok() && status.get_code() != StatusCode::fenced) {
      return status;
    }
    return listener_ ? Status() : start_listening();
  }

  Status start_listening() {
    detail::SocketListener& listener = listener_.emplace();
    // The previous incarnation has departed, so it grants nothing to a process that starts later.
    // One that has waited for the socket must get a start time above this one.
    state_.lock_losses.record_restart(
        socket_path_monitor_.take_unused_since_time().value_or(posix::read_boot_clock()));
    std::this_thread::sleep_for(get_start_time_resolution());
    INTERLOCK_RETURN_IF_ERROR(listener.publish_pid_file(options_.pid_file));
    INTERLOCK_RETURN_IF_ERROR(listener.publish_socket(options_.socket_file, options_.sessions));
    return watch_descriptor(listener.get_descriptor(), kListenerTag);
  }

  void update_membership_flags() {
    if (const std::uint64_t count = state_.rejoin_count;
        std::exchange(rejoin_count_, count) != count) {
      state_.fence_time = posix::read_boot_clock();
    }
    const bool is_lease_valid = state_.service && state_.service->node.is_lease_valid();
    if (state_.service && state_.is_lease_valid && !is_lease_valid) {
      now_ = std::chrono::steady_clock::now();  // The old value may precede a pause.
      confirmation_deadline_ = now_ + kLapsedLeaseDelay;
    }
    const bool is_unconfirmed = !is_lease_valid && now_ < confirmation_deadline_;
    if (is_lease_valid != state_.is_lease_valid ||
        is_unconfirmed != state_.is_membership_unconfirmed) {
      state_.is_lease_valid = is_lease_valid;
      state_.is_membership_unconfirmed = is_unconfirmed;
      connections_.schedule_all();
    }
  }

  // A client that connects to a node whose fence is imminent is left to the next incarnation.
  bool can_accept() const {
    return now_ >= next_accept_time_ && !(state_.service && state_.is_membership_unconfirmed);
  }

  void accept_connections() {
    std::vector<posix::FileDescriptor> sockets;
    while (sockets.size() < kMaxAcceptsPerIteration && listener_ && can_accept()) {
      posix::FileDescriptor socket = listener_->accept_connection();
      if (socket.is_open()) {
        sockets.push_back(std::move(socket));
      } else {
        // Without descriptors or memory, the client stays in the backlog until the next attempt.
        next_accept_time_ = errno == EAGAIN ? kNever : now_ + kIdleInterval;
      }
    }
    // A connection that its client has replaced must close before the new one runs a command.
    while (!sockets.empty() && poll_sockets(Duration::zero()) == socket_events_.size()) {
    }
    for (posix::FileDescriptor& socket : sockets) {
      connections_.add_connection(std::move(socket));
    }
  }

  // Clients learn that their locks are gone before another node can get them.
  void stop_serving() {
    if (state_.service) {
      connections_.fence_all();
    }
    connections_.close_all();
    if (state_.service && result_.is_ok()) {
      result_ = state_.service->node.leave();
    }
    listener_.reset();
  }

  const NodeServerOptions& options_;
  detail::NodeLog log_;
  posix::FileDescriptor epoll_;  // Outlives the queue that watches it.
  DeferredUnmapper unmapper_;    // For the buffers of long replies.
  ServerState state_;
  ConnectionSet connections_;
  SocketPathMonitor socket_path_monitor_{options_.socket_file};
  std::optional<NodeJoiner> joiner_;
  std::optional<detail::SocketListener> listener_;
  std::array<Event, 1024> events_;
  std::array<epoll_event, 1024> socket_events_{};
  PreemptionRate preemption_rate_;
  MonotonicTime& now_ = state_.now;
  MonotonicTime confirmation_deadline_;
  MonotonicTime next_accept_time_ = kNever;
  MonotonicTime next_idle_check_time_;
  MonotonicTime next_trim_time_;
  MonotonicTime next_socket_poll_time_;
  std::uint64_t rejoin_count_ = 0;  // At state_.fence_time.
  bool is_stop_requested_ = false;
  Status result_;
};

}  // namespace

Status run_node_server(const std::filesystem::path& config_file, NodeId node_id,
                       const NodeObserver& observe_node) try {
  const posix::TerminationSignals signals;
  const posix::FileDescriptor termination(
      posix::check_result(::signalfd(-1, &signals.get_set(), SFD_CLOEXEC), "signalfd"));
  std::signal(SIGPIPE, SIG_IGN);
  const Result<ClusterConfig> config = load_config(config_file);
  if (!config.is_ok()) {
    return config.get_status();
  }
  const NodeConfig* node = config->find_node(node_id);
  if (node == nullptr) {
    return {StatusCode::invalid_argument,
            fmt::format("{} has no node with id {}", escape_bytes(config_file.native()), node_id)};
  }
  INTERLOCK_RETURN_IF_ERROR(verify_key_file(config->key_file));
  verify_agents(*config);
  if (!posix::may_use_realtime_policy()) {
    posix::start_autogroup();
  }
  const NodeServerOptions options{.config_file = config_file,
                                  .node_id = node_id,
                                  .socket_file = node->socket_file,
                                  .pid_file = node->pid_file,
                                  .sessions = config->sessions,
                                  .has_fence_agent = !node->fence_agent.empty(),
                                  .stop_descriptor = termination.get(),
                                  .observe_node = observe_node};
  return std::make_unique<NodeServer>(options, *config)->run();
} catch (const std::invalid_argument& error) {
  return {StatusCode::invalid_argument, error.what()};
} catch (const std::runtime_error& error) {
  return {StatusCode::io_error, error.what()};
}

}  // namespace interlock::server
