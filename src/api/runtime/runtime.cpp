#include "runtime/runtime.hpp"

#include <map>
#include <random>

#include "admin/history/wait_recorder.hpp"
#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "config/agent_options.hpp"
#include "config/key_file.hpp"
#include "posix/descriptor_limit.hpp"
#include "posix/descriptor_passing.hpp"
#include "posix/job_thread.hpp"
#include "posix/priority_booster.hpp"
#include "posix/scheduling.hpp"
#include "posix/scheduling_group.hpp"
#include "posix/signals.hpp"
#include "runtime/heap_trimmer.hpp"
#include "runtime/idle_process_monitor.hpp"
#include "runtime/revision_file.hpp"
#include "runtime/session_inspection.hpp"
#include "transport/socket.hpp"

namespace interlock::detail {
namespace {

constexpr Duration kTaskSpinTime = std::chrono::milliseconds(1);

// What a node has learnt from the disk. Its state file may be lost or reverted with the image.
struct SeenDiskState {
  disk::ImagePosition position;
  disk::Continuity continuity;
  admin::StoredRecord record;
  std::uint64_t revision = 0;  // A rejoin refuses a disk with a lower one.
  bool has_left = false;       // The latest incarnation that joined has left.
};

// Calls `update`, unless it is empty, on what the earlier incarnations of `node` in this process
// have seen. Returns the result.
SeenDiskState update_seen_disk_state(const ClusterConfig& config, NodeId node,
                                     const std::function<void(SeenDiskState&)>& update) {
  static std::mutex mutex;
  // Never destroyed, because a Node may outlive static destruction.
  static auto& states = *new std::map<std::pair<std::string, std::string>, SeenDiskState>();
  const std::lock_guard lock(mutex);
  SeenDiskState& seen = states[{config.cluster_id, config.find_node(node)->pid_file.native()}];
  if (update) {
    update(seen);
  }
  return seen;
}

// Deleting the state file of a node that has left lets it use another image.
void forget_deleted_disk_state(const ClusterConfig& config, const NodeConfig& node) {
  if (std::error_code error; !exists(disk::get_state_file(node.pid_file), error) && !error) {
    update_seen_disk_state(config, node.id, [](SeenDiskState& seen) {
      if (seen.has_left) {
        seen = {};
      }
    });
  }
}

EngineConfig make_engine_config(const ClusterConfig& config, const NodeConfig& node,
                                const NodeOptions& options) {
  std::random_device random;
  const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
  std::array<Duration, kMaxNodeCount> fence_agent_timeouts{};
  for (const NodeConfig& other : config.nodes) {
    if (!other.fence_agent.empty()) {
      fence_agent_timeouts[other.id] = other.fence_timeout;
    }
  }
  // GCC 12 destroys `membership` twice if a later initializer throws.
  const std::uint64_t minimum_revision =
      std::max(update_seen_disk_state(config, node.id, {}).revision,
               config.has_voters() ? load_seen_revision(config, node.id) : 0);
  JobExecutor job_executor = posix::make_thread_executor();
  return {
      .membership = {.cluster_id = config.cluster_id,
                     .node = node.id,
                     .address = format_address(node.address),
                     .has_recovery_handler =
                         options.has_recovery_handler || config.sessions.has_recovery_handler,
                     .timing = config.timing,
                     .demotes_automatically = config.policy.is_demotion_enabled,
                     .initial_protocol_version = config.initial_protocol_version,
                     .wall_clock_offset = wall_time - posix::read_boot_clock().time_since_epoch(),
                     .random_seed = std::uniform_int_distribution<std::uint64_t>()(random),
                     .minimum_revision = minimum_revision,
                     .fence_agent_timeouts = fence_agent_timeouts,
                     .is_log_fenced_by_agents = config.disk.backend == DiskBackend::san},
      .limits = config.limits,
      .policy = config.policy,
      .first_transaction_sequence = static_cast<std::uint64_t>(wall_time.count()),
      .job_executor = std::move(job_executor)};
}

EngineConfig set_owner_describer(EngineConfig config, OwnerDescriber describe_owner,
                                 std::shared_ptr<admin::ConnectionRegistry> connections) {
  if (connections) {
    config.is_owner_closed = [describe_owner, connections = std::move(connections)](LockId lock) {
      const SessionDescription owner = describe_owner(lock);
      return owner.session_type == SessionType::socket && connections->is_closed(owner.session_id);
    };
  }
  config.describe_owner = std::move(describe_owner);
  return config;
}

// The sessions of an embedded node share its scheduling group.
admin::CpuProtection find_cpu_protection(bool is_embedded) {
  if (posix::may_use_realtime_policy()) {
    return admin::CpuProtection::realtime;
  }
  return !is_embedded && posix::has_own_scheduling_group() ? admin::CpuProtection::scheduling_group
                                                           : admin::CpuProtection::none;
}

NodePage& get_page(const posix::MemoryMapping& mapping) {
  return *reinterpret_cast<NodePage*>(mapping.get_bytes().data());
}

// The first renewal follows the join. A provisional member gets no lease, so the wait is short.
void wait_for_first_lease(const NodePage& page) {
  const MonotonicTime deadline = posix::read_boot_clock() + std::chrono::milliseconds(300);
  while (page.lease_expiry.load() == MonotonicTime() && posix::read_boot_clock() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

// Returns the only writable mapping that `file` will have.
std::shared_ptr<posix::MemoryMapping> create_page(int file) {
  auto mapping = std::make_shared<posix::MemoryMapping>(file, sizeof(NodePage));
  posix::check_result(::fcntl(file, F_ADD_SEALS, F_SEAL_FUTURE_WRITE), "F_ADD_SEALS");
  get_page(*mapping).layout_version = kMinLayoutVersion;
  get_page(*mapping).max_layout_version = kLayoutVersion;
  return mapping;
}

}  // namespace

Result<std::unique_ptr<Runtime>> Runtime::open(
    const std::filesystem::path& config_path, NodeId id, const NodeOptions& options,
    std::shared_ptr<admin::ConnectionRegistry> connections) try {
  const auto threads = std::make_shared<posix::ThreadGroup>();
  const posix::ThreadGroup::Scope scope(threads.get());
  const Result<ClusterConfig> config =
      connections ? connections->get_config() : load_config(config_path);
  if (!config.is_ok()) {
    return config.get_status();
  }
  const NodeConfig* node = config->find_node(id);
  if (node == nullptr) {
    return Status(
        StatusCode::invalid_argument,
        fmt::format("{} has no node with id = {}", escape_bytes(config_path.native()), id));
  }
  // `interlock node` does this only once, since a rejoin may follow the removal of a node.
  if (!connections) {
    verify_agents(*config);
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
  posix::reserve_descriptor_table(listener->get());
  forget_deleted_disk_state(*config, *node);
  auto runtime =
      std::make_unique<Runtime>(*config, make_engine_config(*config, *node, options),
                                current_keys.keys, *std::move(listener), std::move(connections));
  if (Status status = runtime->join(options); !status.is_ok()) {
    disk::PositionTracker* positions = runtime->inspector_.disk_positions;
    Status verdict = positions != nullptr ? positions->get_run_gate()->get_verdict() : Status();
    return verdict.get_code() == StatusCode::io_error ? verdict : status;
  }
  get_page(*runtime->page_).is_admission_enabled = config->limits.is_load_control_enabled;
  get_page(*runtime->page_).disk_size = runtime->loop_.get_driver().get_disk_size();
  wait_for_first_lease(get_page(*runtime->page_));
  const auto record_process = std::bind_front(&Runtime::record_process, runtime.get());
  INTERLOCK_RETURN_IF_ERROR(runtime->connections_
                                ? runtime->connections_->set_process_observer(record_process)
                                : record_process(::getpid()));
  if (!runtime->connections_) {
    runtime->start_attach_listener(node->socket_file);
  } else if (runtime->connections_->is_quiescing()) {
    runtime->run_on_engine_thread([&runtime](EngineLoop& loop) {
      set_quiescing(loop.get_dispatcher().get_context(), runtime->log_,
                    runtime->connections_->is_quiescing());
    });
  }
  runtime->is_open_ = true;
  return runtime;
} catch (const std::runtime_error& error) {
  return Status(StatusCode::io_error, error.what());
} catch (const std::invalid_argument& error) {
  return Status(StatusCode::invalid_argument, error.what());
}

Runtime::Runtime(ClusterConfig config, const EngineConfig& engine_config,
                 std::vector<PresharedKey> keys, posix::FileDescriptor listening_socket,
                 std::shared_ptr<admin::ConnectionRegistry> connections)
    : threads_(posix::ThreadGroup::get_current()->shared_from_this()),
      config_(std::move(config)),
      connections_(std::move(connections)),
      log_(engine_config.membership.node),
      page_file_(posix::create_memory_file("interlock-node", sizeof(NodePage))),
      page_(create_page(page_file_.get())),
      channel_(std::make_shared<ClientChannel>(ClientChannel::create_doorbell())),
      client_(Client::create(page_, channel_)),
      loop_({config_,
             set_owner_describer(engine_config, std::bind_front(&Runtime::describe_owner, this),
                                 connections_),
             keys, std::move(listening_socket), log_,
             [this](posix::FileDescriptor socket) {
               operator_endpoint_.adopt_connection(std::move(socket));
             },
             update_seen_disk_state(config_, engine_config.membership.node, {}).position},
            get_page(*page_), channel_),
      inspector_(make_inspector(engine_config.membership.node)),
      operator_endpoint_(inspector_, std::move(keys), log_.get_logger()),
      metrics_endpoint_(inspector_),
      split_check_(inspector_, log_.get_logger()),
      engine_thread_(posix::start_thread_without_signals([this] { run_engine_thread(); })) {}

Runtime::~Runtime() {
  if (connections_) {
    static_cast<void>(connections_->set_process_observer({}));
  }
  is_open_ ? loop_.request_abort() : loop_.request_join_cancellation();
  if (engine_thread_.joinable()) {
    engine_thread_.join();
  }
}

admin::NodeInspector Runtime::make_inspector(NodeId node) {
  const auto run_on_engine = [this](const std::function<void(Engine&)>& function) {
    if (!run_on_engine_thread([&](EngineLoop& loop) { function(loop.get_engine()); })) {
      throw std::runtime_error("the node has stopped");  // This ends the endpoint's thread.
    }
  };
  SeenDiskState seen = update_seen_disk_state(config_, node, {});
  if (disk::PositionTracker* positions = loop_.get_driver().get_disk_positions()) {
    positions->get_run_gate()->set_continuity(seen.continuity);
  }
  admin::JoinDelay join_delay = connections_ ? connections_->get_join_delay() : admin::JoinDelay();
  return {
      config_,
      node,
      run_on_engine,
      [this] { return loop_.get_dispatcher().get_context().recovery_handlers.has_subscribers(); },
      std::bind_front(&Runtime::describe_owner, this),
      std::bind_front(&Runtime::terminate_owner, this),
      loop_.get_driver().get_disk_positions(),
      [this] { return connections_ || has_published_socket_; },
      std::bind_front(&NodeLog::log_operator_action, &log_),
      find_cpu_protection(!connections_),
      std::move(seen.record),
      std::move(join_delay),
      [this](const admin::StatusQuery& query, admin::NodeReport& report) {
        report_sessions(loop_.get_dispatcher().get_context(), query, report);
        report.unreachable_voters.value = loop_.get_driver().get_unreachable_voters();
      },
      [this](bool is_quiescing) {
        if (connections_) {
          connections_->set_quiescing(is_quiescing);
        }
        return set_quiescing(loop_.get_dispatcher().get_context(), log_, is_quiescing);
      }};
}

SessionDescription Runtime::describe_owner(LockId lock) {
  const auto [client, notice_context] = loop_.get_dispatcher().find_owner(lock);
  if (client != nullptr && client->is_attached()) {
    return {SessionType::attached, client->id, static_cast<std::uint32_t>(client->process_id),
            fmt::format("pid {}", client->process_id)};
  }
  if (!connections_) {
    return {.process_id = static_cast<std::uint32_t>(::getpid())};
  }
  admin::ConnectionRegistry::Entry entry = connections_->get_entry(notice_context);
  return {SessionType::socket, notice_context, entry.process_id, std::move(entry.label)};
}

void Runtime::terminate_owner(LockId lock) {
  // With a fence agent, the process could still write to its own storage.
  if (!config_.find_node(inspector_.node)->fence_agent.empty()) {
    return;
  }
  const SessionDescription owner = describe_owner(lock);
  if (owner.session_type == SessionType::socket) {
    connections_->request_termination(owner.session_id);
  } else if (owner.session_type == SessionType::attached &&
             loop_.get_dispatcher().terminate_client(owner.session_id, admin::kTerminationReason)) {
    log_.log_operator_action(fmt::format("terminated attached process {}: {}", owner.process_id,
                                         admin::kTerminationReason));
  }
}

// An application that attaches no process needs no socket, so a failure does not stop the node.
void Runtime::start_attach_listener(const std::filesystem::path& socket_file) {
  auto listener = std::make_unique<SocketListener>();
  if (const Status status = listener->publish_socket(socket_file, config_.sessions);
      status.is_ok()) {
    has_published_socket_ = true;
    attach_listener_.emplace(std::move(listener), std::bind_front(&Runtime::attach_process, this));
  } else {
    log_.get_logger().warn("no process can attach: {}", status.get_message());
  }
}

Status Runtime::join(const NodeOptions& options) {
  MonotonicTime start_time = std::chrono::steady_clock::now();
  const auto wait_for_end = [&](Duration extension) {
    const auto deadline = posix::add_timeout(start_time, options.join_timeout);
    std::unique_lock lock(join_mutex_);
    return join_ended_.wait_until(lock, options.stop_token, posix::add_timeout(deadline, extension),
                                  [this] { return has_join_ended_; });
  };
  for (Duration extension{}; !wait_for_end(extension);) {
    if (options.stop_token.stop_requested()) {
      return {StatusCode::cancelled, "the join was cancelled"};
    }
    // `interlock node` awaits other nodes without a limit, since they need its answers in turn.
    if (const MonotonicTime await_time = inspector_.image_wait->get_last_await_time();
        connections_ && await_time > start_time) {
      start_time = await_time;
      continue;
    }
    std::string reason;
    const Duration previous_extension = extension;
    run_on_engine_thread([&](EngineLoop& loop) {
      reason = loop.get_driver().describe_storage_wait();
      if (reason.empty()) {
        reason = loop.get_engine().get_membership().get_state_reason();
      }
      extension = loop.get_engine().get_membership().get_required_join_duration();
    });
    if (extension == previous_extension) {
      const std::optional<admin::ImageWait> wait = inspector_.image_wait->get_wait();
      return {StatusCode::timeout, fmt::format("not a member after join_timeout={} ms: {}",
                                               options.join_timeout / std::chrono::milliseconds(1),
                                               wait ? wait->reason : reason)};
    }
  }
  const NodeStatus status = client_->get_status();
  if (status.state == NodeState::member) {
    return {};
  }
  return {status.state == NodeState::failed ? StatusCode::invalid_argument : StatusCode::fenced,
          status.reason};
}

Status Runtime::leave() {
  const std::lock_guard lock(leave_mutex_);
  attach_listener_.reset();
  // The reply follows every operation that was submitted before this call.
  client_->run_cleanup([this] { return client_->get_session()->wait_for_engine(); });
  loop_.request_leave();
  if (engine_thread_.joinable()) {
    engine_thread_.join();
  }
  if (final_status_.state != NodeState::left) {
    return client_->make_stopped_error();
  }
  return is_departure_recorded_ ? Status() : Status(StatusCode::timeout, final_status_.reason);
}

bool Runtime::run_on_engine_thread(const std::function<void(EngineLoop&)>& function) {
  return loop_.get_tasks().run_task([&] { function(loop_); });
}

// An exception may leave the engine and the caller inconsistent, so both threads get it.
bool Runtime::run_client_calls(const std::function<void(const OperationRunner&)>& function) {
  bool has_run = false;
  std::exception_ptr exception;
  const OperationRunner runner = [this] { loop_.get_dispatcher().finish_embedded_operations(); };
  TaskQueue& tasks = loop_.get_tasks();
  const std::uint64_t number = tasks.post_task([&] {
    if (!loop_.prepare_operations()) {
      return;
    }
    has_run = true;
    operation_runner = &runner;
    try {
      function(runner);
      runner();  // Throws if a destructor has reported a failure.
    } catch (...) {
      exception = std::current_exception();
    }
    operation_runner = nullptr;
    if (exception) {
      std::rethrow_exception(exception);
    }
  });
  if (!client_->spin_until(posix::read_boot_clock() + kTaskSpinTime,
                           [&] { return tasks.has_finished(number); })) {
    tasks.wait_for_task(number);
  }
  if (exception) {
    std::rethrow_exception(exception);
  }
  return has_run;
}

// A process that is not on record could outlive an unfencing, so the caller must then refuse it.
Status Runtime::record_process(pid_t process_id) {
  fencing::ProcessList* const processes = loop_.get_driver().get_processes();
  return processes == nullptr || client_->get_status().state != NodeState::member
             ? Status()
             : processes->add_process(process_id);
}

Result<std::shared_ptr<Client>> Runtime::add_embedded_client(LockspaceId lockspace) {
  Result<std::shared_ptr<Client>> client = Status(StatusCode::fenced, "the node has stopped");
  run_on_engine_thread([&](EngineLoop& loop) {
    try {
      if (loop.prepare_operations()) {
        Dispatcher& dispatcher = loop.get_dispatcher();
        const auto channel = std::make_shared<ClientChannel>(ClientChannel::create_doorbell());
        client = Client::create(
            dispatcher.get_context().lockspace_pages.find_or_add_page(lockspace).mapping, channel);
        dispatcher.add_embedded_client(channel, lockspace);
      }
    } catch (const std::system_error& error) {
      client = Status(RetryCause::limit, error.what());
    }
  });
  return client;
}

void Runtime::attach_process(posix::FileDescriptor socket, std::string_view lockspace) {
  // The socket server has recorded the process with its connection.
  if (const Status status =
          connections_ ? Status() : record_process(posix::get_peer_process_id(socket.get()));
      !status.is_ok()) {
    refuse_connection(socket, status.get_message());
    return;
  }
  loop_.get_tasks().post_task([this,
                               owner = std::make_shared<posix::FileDescriptor>(std::move(socket)),
                               name = std::string(lockspace)] {
    loop_.get_dispatcher().attach_process(std::move(*owner), name, page_file_.get());
  });
}

void Runtime::run_engine_thread() {
  pthread_setname_np(pthread_self(), "interlock-loop");
  NodeStatus& status = final_status_;
  const posix::LivenessWord::Owner liveness(get_page(*page_).engine_liveness);
  // These three end after stop_clients(), which fails the tasks that their threads wait for.
  std::optional<admin::WaitRecorder> wait_recorder;
  std::optional<HeapTrimmer> heap_trimmer;
  std::optional<IdleProcessMonitor> idle_process_monitor;
  try {
    const posix::PriorityBooster booster(*threads_);
    wait_recorder.emplace(inspector_, log_.get_logger());
    heap_trimmer.emplace([this] {
      std::uint64_t count = 0;
      inspector_.run_on_engine(
          [&](Engine& engine) { count = engine.get_statistics().rebuild_count; });
      return count;
    });
    if (const Duration timeout = config_.sessions.idle_transaction_timeout;
        timeout != Duration::zero()) {
      idle_process_monitor.emplace(loop_, timeout, log_.get_logger());
    }
    if (connections_) {
      loop_.get_dispatcher().disable_embedded_pauses();
    }
    status = loop_.run(inspector_.join_delay.end_time, [this] { report_join_or_stop(); });
    const MembershipAgent& membership = loop_.get_engine().get_membership();
    is_departure_recorded_ = !membership.get_record().make_view().contains(membership.get_self());
    // After a leave with no write lock, no process has a reason to write.
    if (fencing::ProcessList* const processes = loop_.get_driver().get_processes();
        processes != nullptr && status.state == NodeState::left &&
        membership.get_self() != MemberId::none &&
        is_exempt_from_host_fence(membership.get_record(), get_node(membership.get_self()))) {
      static_cast<void>(processes->clear());
    }
  } catch (...) {
    threads_->record_exception();
  }
  save_seen_disk_state();
  const bool has_status = status.state != NodeState::member;
  const NodeState state = has_status ? status.state : NodeState::fenced;
  const std::string_view reason = has_status ? status.reason.c_str() : threads_->get_failure();
  loop_.stop_clients(state, reason);
  log_.log_stop(state, reason);
  split_check_.stop();
  metrics_endpoint_.stop();
  operator_endpoint_.stop();
  loop_.close();
  report_join_or_stop();
}

// Also runs after an exception. The record is replaced as a whole, so it is then still valid.
void Runtime::save_seen_disk_state() try {
  const MembershipAgent& membership = loop_.get_engine().get_membership();
  update_seen_disk_state(config_, inspector_.node, [&](SeenDiskState& seen) {
    seen.revision = std::max(seen.revision, membership.get_record_revision());
    // An abandoned join changes nothing about the run that this process has seen.
    const bool has_joined = membership.get_self() != MemberId::none;
    const bool has_left = has_joined && final_status_.state == NodeState::left;
    if (has_joined) {
      seen.has_left = has_left;
    }
    if (disk::PositionTracker* positions = inspector_.disk_positions) {
      seen.position = positions->get_position();
      seen.continuity = has_left ? disk::Continuity() : positions->get_run_gate()->get_continuity();
    }
    if (membership.get_record().epoch != 0) {
      seen.record = {membership.get_record_revision(),
                     membership.get_record().copy_without_events()};
    }
  });
} catch (const std::bad_alloc&) {
  threads_->record_exception();
}

void Runtime::report_join_or_stop() {
  const std::lock_guard lock(join_mutex_);
  has_join_ended_ = true;
  join_ended_.notify_all();
}

}  // namespace interlock::detail
