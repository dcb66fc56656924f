#include "bench/worker.hpp"

#include <sys/prctl.h>

#include <csignal>
#include <sstream>
#include <thread>

#include "bench/clock.hpp"
#include "bench/failure.hpp"
#include "bench/interruption.hpp"
#include "bench/sessions/executor.hpp"
#include "bench/signal_timers.hpp"
#include "bench/workloads/name_encoding.hpp"
#include "bench/workloads/workloads.hpp"
#include "cluster/local_cluster.hpp"
#include "runtime/fault_injection.hpp"

namespace interlock::bench {
namespace {

constexpr Duration kPollInterval = 5ms;
constexpr Duration kAttachTimeout = 40s;  // Longer than `interlock node` tries to join.
constexpr Duration kPhaseTimeout = 10min;
constexpr Duration kCalibrationTime = 300ms;
// The calibration records no history. This margin keeps a run below the limit from being sampled.
constexpr double kRecordedRateFactor = 0.8;
// From the last barrier to the load; each node creates its history file meanwhile.
constexpr Duration kStartDelay = 200ms;

std::string describe_parameters(const Plan& plan) {
  const Options& options = plan.options;
  return fmt::format("{} {} {} {} {} {} {} {} {} {} {} {} {} {} {} {} {} {} {} {} {}",
                     sizeof(Results), options.acquires_all, options.round_trip_us, options.work_us,
                     options.region_count, static_cast<int>(plan.name_encoding),
                     static_cast<int>(options.workload), static_cast<int>(options.backend),
                     plan.node_count, plan.session_count, static_cast<int>(options.session_model),
                     plan.worker_count, plan.offered_rate, plan.resource_count,
                     get_mode_name(options.resident_mode), options.holder_count, plan.deadlock_size,
                     options.seed, plan.window_start / 1ms, plan.window_end / 1ms,
                     fmt::join(options.rate_changes, " "));
}

SourceList make_source_list(const Plan& plan, std::unique_ptr<Source> source) {
  SourceList sources;
  sources.push_back(encode_source_names(plan.name_encoding, std::move(source)));
  return sources;
}

void require_phase_time(const SourceContext& context, MonotonicTime now) {
  if (now > context.origin + kPhaseTimeout) {
    throw Failure(fmt::format("the locks that precede the load were not granted in {} minutes",
                              kPhaseTimeout / 1min));
  }
}

}  // namespace

Worker::Worker(const Plan& plan, NodeId node, const SharedRunState& state)
    : plan_(plan),
      node_id_(node),
      state_(*state),
      state_descriptor_(state.get_descriptor()),
      control_(state->controls.at(node)),
      results_(state->results.at(node).front()) {}

void Worker::run_node() {
  ::prctl(PR_SET_TIMERSLACK, 1);  // By default a sleep overshoots by 50 microseconds.
  std::optional<SignalTimers> signal_timers;
  while (join_cluster()) {
    if (control_.run_count == 0) {
      prepare_load();
      if (plan_.is_across_hosts()) {
        signal_timers.emplace(plan_, node_id_, state_.origin);
      }
    } else {
      start_blocking_sessions();
      if (plan_.has_page_cache()) {
        page_cache_.emplace(plan_, node_.value(), /*is_rejoining=*/true, results_);
      }
    }
    const LoadEnding ending = run_load();
    if (page_cache_ && ending == LoadEnding::leaving && !node_process_) {
      page_cache_->leave_cluster();
    }
    if (page_cache_) {
      page_cache_->close_cache();
    }
    if (ending == LoadEnding::completed) {
      return;
    }
    destroy_node();
    if (ending == LoadEnding::leaving) {
      leave_cluster();
      if (!plan_.is_across_hosts()) {
        return;
      }
      while (read_clock() < find_own_fault(FaultAction::restart, leave_time_)) {
        require_no_interruption();
        std::this_thread::sleep_for(kPollInterval);
      }
    }
  }
}

bool Worker::join_cluster() {
  if (!wait_until_connected(state_, node_id_)) {
    return false;
  }
  control_.send_delay = plan_.get_added_round_trip() / 2;
  if (plan_.has_session_processes()) {
    attach_to_node_process();
  } else if (plan_.options.backend == BackendKind::interlock || plan_.is_across_hosts()) {
    const InterruptionWatcher watcher;
    node_ = take_value(
        Node::open(plan_.config_file, node_id_,
                   {.join_timeout = 2min,
                    .has_recovery_handler = plan_.options.recovery_handler_ms.has_value(),
                    .stop_token = watcher.get_token()}));
    set_send_delay(*node_, control_.send_delay);
  }
  exchange_ = plan_.is_across_hosts() ? make_cluster_exchange(plan_, node_.value())
                                      : make_memory_exchange(plan_, node_id_, state_);
  backend_ = make_backend();
  control_.is_drained = false;
  publish_incarnation(node_ ? node_->get_incarnation().number : 1);
  return true;
}

void Worker::attach_to_node_process() {
  const std::filesystem::path log_file = plan_.get_log_file(fmt::format("server-{}", node_id_));
  const std::filesystem::path socket_file = load_node_config().socket_file;
  if (!node_process_) {  // It rejoins by itself after a fence.
    node_process_ = take_value(
        plan_.has_network_fault() || plan_.options.round_trip_us != 0
            ? ChildProcess::spawn(
                  {{std::filesystem::read_symlink("/proc/self/exe"), "bench-node",
                    plan_.config_file, std::to_string(node_id_), std::to_string(state_descriptor_)},
                   log_file,
                   {state_descriptor_}})
            : start_node(plan_.config_file, node_id_, log_file));
  }
  ChildProcess& process = *node_process_;
  control_.node_process = process.get_pid();
  for (const MonotonicTime deadline = read_clock() + kAttachTimeout; !node_;) {
    require_no_interruption();
    if (process.wait_for_exit(kPollInterval)) {
      throw Failure("`interlock node` has exited; its log ends with:\n" + read_log_tail(log_file));
    }
    if (Result<Node> node = Node::attach(socket_file); node.is_ok() || read_clock() > deadline) {
      node_ = take_value(std::move(node));
    }
  }
}

void Worker::start_blocking_sessions() {
  if (plan_.has_blocking_sessions()) {
    session_pool_.emplace(plan_, node_.value(), load_node_config().socket_file);
  }
}

NodeConfig Worker::load_node_config() const {
  return *take_value(load_config(plan_.config_file)).find_node(node_id_);
}

std::unique_ptr<Backend> Worker::make_backend() {
  if (plan_.options.backend == BackendKind::interlock) {
    return make_interlock_backend(node_.value(), {.node_process = control_.node_process});
  }
  const std::string host = plan_.is_across_hosts() ? load_node_config().address.host : "127.0.0.1";
  return plan_.options.backend == BackendKind::valkey ? make_valkey_backend(plan_, node_id_, host)
                                                      : make_echo_backend(plan_, node_id_, host);
}

void Worker::destroy_node() {
  publish_incarnation(0);
  page_cache_.reset();
  session_pool_.reset();
  backend_.reset();
  exchange_.reset();
  node_.reset();
}

void Worker::leave_cluster() {
  destroy_node();
  control_.node_process = 0;
  if (node_process_) {
    node_process_->send_signal(SIGTERM);
    node_process_->wait_for_exit(kAttachTimeout);
  }
}

void Worker::publish_incarnation(std::uint32_t number) {
  control_.incarnation_number = number;
  ++state_.version;
}

std::vector<std::string> Worker::exchange_values(ExchangeStep step, const std::string& value) {
  return exchange_->exchange_values(step, value, [this](Duration timeout) {
    require_no_interruption();
    // No session is running, but the none backend answers other nodes only while it is polled.
    std::array<Event, 16> events;
    for (const MonotonicTime deadline = read_clock() + timeout; timeout > Duration();
         timeout = deadline - read_clock()) {
      backend_->poll_events(events, timeout);
      backend_->run_batch([] {});
    }
  });
}

void Worker::prepare_load() {
  const std::string parameters = describe_parameters(plan_);
  const std::vector<std::string> all = exchange_values(ExchangeStep::parameters, parameters);
  if (const auto other = std::find_if(all.begin(), all.end(),
                                      [&](const std::string& each) { return each != parameters; });
      other != all.end()) {
    exchange_values(ExchangeStep::endpoints);  // Lets every host read the parameters.
    throw Failure(
        fmt::format("node {} was started with other options or another version than node {}",
                    other - all.begin(), node_id_),
        StatusCode::invalid_argument);
  }
  wait_for_members();
  backend_->connect_endpoints(exchange_values(ExchangeStep::endpoints, backend_->get_endpoint()));

  const SourceContext context = make_context(read_clock(), kPhaseTimeout);
  take_resident_locks(context);
  start_blocking_sessions();
  if (session_pool_) {
    session_pool_->wait_for_connections();
  }
  exchange_values(ExchangeStep::preloaded);
  run_until_drained(context, make_source_list(plan_, make_idle_probe_source(context)));
  if (std::any_of(plan_.faults.begin(), plan_.faults.end(), std::mem_fn(&Fault::is_on_master))) {
    const std::string name = encode_name(plan_.name_encoding, get_hot_name(plan_.options.workload));
    state_.hot_master = take_value(node_.value().locate(name)).directory;
  }
  exchange_values(ExchangeStep::probed);

  const double own_rate = calibrate_closed_loop();
  double request_rate = plan_.get_max_offered_rate();
  MonotonicTime origin;
  for (const std::string& value :
       exchange_values(ExchangeStep::calibrated,
                       fmt::format("{} {}", own_rate, read_clock().time_since_epoch().count()))) {
    double rate = 0;
    Duration::rep time = 0;
    std::istringstream(value) >> rate >> time;
    request_rate += rate;
    origin = std::max(origin, MonotonicTime(Duration(time)));
  }
  state_.check_fraction = select_check_fraction(plan_, request_rate);
  // Another host's clock means nothing here.
  state_.origin = (plan_.is_across_hosts() ? read_clock() : origin) + kStartDelay;
}

void Worker::take_resident_locks(const SourceContext& context) {
  if (plan_.has_page_cache()) {
    page_cache_.emplace(plan_, node_.value(), /*is_rejoining=*/false, results_);
    while (!page_cache_->wait_until_loaded(kPollInterval)) {
      require_no_interruption();
      require_phase_time(context, read_clock());
    }
  } else {
    run_until_drained(
        context, make_source_list(plan_, make_resident_source(context, ResidentRole::preload)));
  }
  results_.preload_time = read_clock() - context.origin;
}

void Worker::wait_for_members() {
  const auto is_ready = [this](const Membership& membership) {
    return !membership.is_rebuilding && membership.members.size() >= plan_.node_count;
  };
  const MonotonicTime deadline = read_clock() + 1min;
  while (node_ && !is_ready(node_->get_membership())) {
    if (const NodeStatus status = node_->get_status(); status.state != NodeState::member) {
      throw Failure("the node stopped before the load started: " + status.reason);
    }
    if (read_clock() > deadline) {
      throw Failure(
          fmt::format("the cluster did not become ready with {} members", plan_.node_count));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  if (plan_.is_across_hosts()) {
    state_.mirror_membership(node_.value(), plan_.node_count);
  }
}

// The rate of `rows` decides which fraction of its names is recorded, and is not known in advance.
double Worker::calibrate_closed_loop() {
  if (plan_.options.workload != WorkloadKind::rows) {
    return 0;
  }
  const SourceContext context = make_context(read_clock(), kCalibrationTime);
  const std::uint64_t request_count = run_until_drained(context, make_load_sources(context));
  return kRecordedRateFactor * static_cast<double>(request_count) /
         get_seconds(read_clock() - context.origin);
}

SourceContext Worker::make_context(MonotonicTime origin, Duration length) {
  return {plan_, node_id_, control_.run_count++, origin, origin, origin + length};
}

MonotonicTime Worker::find_own_fault(FaultAction action, MonotonicTime earliest_time) const {
  for (const Fault& fault : plan_.faults) {
    if (const MonotonicTime time = state_.origin.load() + fault.offset;
        fault.action == action && (fault.nodes & get_node_bit(node_id_)) != 0 &&
        time >= earliest_time) {
      return time;
    }
  }
  return kNever;
}

LoadEnding Worker::run_load() {
  const MonotonicTime origin = state_.origin;
  SourceContext context = make_context(origin, plan_.load_end);
  if (std::exchange(control_.has_run_load, true)) {
    context.start_time = std::max(origin + 1ns, read_clock());
  }
  context.window = make_measured_window(plan_, origin);
  if (plan_.is_across_hosts()) {
    control_.should_leave = control_.is_suspended = false;
    state_.mirror_membership(node_.value(), plan_.node_count);
    context.survival.start = context.window.start;  // Another host may fail at any time.
    leave_time_ = find_own_fault(FaultAction::leave, context.start_time);
  }
  for (const Fault& fault : plan_.faults) {
    context.survival.start = std::min(context.survival.start, origin + fault.offset);
    if ((fault.resolve_nodes(state_.hot_master) & get_node_bit(node_id_)) != 0) {
      context.survival.end = std::min(context.survival.end, origin + fault.offset);
    }
  }
  return LoadRun(context, state_, node_ ? &*node_ : nullptr, *backend_, *exchange_,
                 session_pool_ ? &*session_pool_ : nullptr)
      .run_load(leave_time_);
}

std::uint64_t Worker::run_until_drained(const SourceContext& context, SourceList sources) {
  Executor executor(context, std::move(sources), *backend_, results_, nullptr);
  executor.update_cluster_state({.active_nodes = get_all_nodes(plan_.node_count)});
  while (!executor.get_status().is_drained) {
    require_no_interruption();
    executor.poll_events(kPollInterval);
    executor.run_sessions();
    if (executor.is_fenced()) {
      throw Failure("the node was fenced before the load started");
    }
    require_phase_time(context, executor.get_time());
  }
  return executor.get_status().request_count;
}

}  // namespace interlock::bench
