#include "runtime/engine_loop.hpp"

#include <poll.h>
#include <sched.h>

#include "base/huge_pages.hpp"
#include "posix/clock.hpp"
#include "posix/scheduling.hpp"

namespace interlock::detail {
namespace {

// An attached process waits this much longer for a silent node than the members do.
constexpr Duration kSilenceMargin = std::chrono::seconds(7);
// A yield takes longer than a poll, and input that arrives meanwhile waits for it.
constexpr unsigned kStepsPerYield = 8;
// A session that gets a completion usually submits its next request within this time.
constexpr Duration kNextRequestTime = std::chrono::microseconds(20);

}  // namespace

EngineLoop::EngineLoop(NodeResources resources, NodePage& page,
                       std::shared_ptr<ClientChannel> channel)
    : log_(resources.log),
      page_(page),
      job_executor_(resources.engine_config.job_executor),
      engine_(resources.engine_config, posix::read_boot_clock()),
      send_thread_(send_queue_, poller_.get_read_ahead(),
                   resources.config.policy.send_thread_threshold_percent),
      driver_(resources, engine_, poller_, send_queue_, tasks_),
      dispatcher_(engine_, page, driver_, poller_),
      leave_(dispatcher_, resources.config.sessions.leave_grace_period) {
  context_.disk.set_job_executor(job_executor_);
  page.default_lock_timeout = resources.config.sessions.default_lock_timeout;
  page.max_silence = resources.config.timing.suspicion_timeout + kSilenceMargin;
  page.heartbeat_time = posix::read_boot_clock();
  dispatcher_.add_embedded_client(std::move(channel), kDefaultLockspace);
}

NodeStatus EngineLoop::run(MonotonicTime start_time, const std::function<void()>& report_join) {
  engine_start_time_ = start_time;
  posix::request_low_latency();
  const posix::ThreadGroup& threads = *posix::ThreadGroup::get_current();
  DeferredUnmapper unmapper;
  HugePageReserve huge_pages(job_executor_);
  for (bool has_joined = false; status_.state == NodeState::member;) {
    if (threads.has_failed()) [[unlikely]] {
      return {NodeState::fenced, threads.get_failure()};
    }
    unmapper.unmap_slice();
    huge_pages.trim_memory(context_.now);
    if (!run_iteration()) {
      if (!unmapper.has_blocks()) {
        wait_for_input();
      }
    } else if (!has_joined && engine_.get_membership().get_self() != MemberId::none &&
               driver_.is_admitted_to_storage()) {
      has_joined = true;
      page_.incarnation = get_incarnation(engine_.get_membership().get_self());
      page_.transaction_origin = static_cast<std::uint64_t>(engine_.get_membership().get_self());
      driver_.open_data_device();
      report_join();
    }
  }
  context_.record_final_state();
  return status_;
}

bool EngineLoop::run_iteration() {
  // Waits for leases and fence agents count from the time of a disk reply or an agent's result, so
  // these must have arrived before the clock is read.
  const bool has_tasks = tasks_.collect_tasks();
  context_.update_time();
  const MonotonicTime start_time = context_.now;
  // Operations that were submitted before a packet arrived run before it.
  const bool has_events = !is_idle_ && send_thread_.is_sending(start_time)
                              ? poller_.collect_read_ahead_events(start_time)
                              : poller_.collect_events();
  const MonotonicTime poll_time = posix::read_boot_clock();
  const bool has_stalled = poll_time - std::exchange(iteration_start_time_, start_time) >=
                           transport::kMinInputStallDuration;
  const bool has_operations = has_stalled || is_merging_ || poller_.has_deferred_input()
                                  ? merge_input(start_time, poll_time)
                                  : dispatcher_.run_operations();
  const bool has_input = has_tasks || has_events || has_operations;
  is_idle_ = !has_input && start_time < deadline_;
  if (is_idle_) {
    return false;
  }
  poller_.dispatch_events(context_.now);
  tasks_.run_ready_tasks();
  driver_.run_timers(context_.now);
  if (request_.load(std::memory_order_acquire) != Request::none) [[unlikely]] {
    handle_request();
  }
  if (context_.now >= std::max(deadline_, engine_start_time_) &&
      get_node_state(engine_) == NodeState::member) {
    engine_.run_timers();
  }
  publish_membership();
  context_.publish_heartbeat();
  const bool has_completions = send_output();
  deadline_ = std::min({std::max(engine_.get_next_deadline(), engine_start_time_),
                        driver_.get_next_deadline(), context_.ports.get_next_deadline(),
                        context_.deferral_deadline, leave_.get_next_deadline(),
                        context_.now + kHeartbeatInterval});
  const MonotonicTime end_time = posix::read_boot_clock();
  if (has_input) {
    if (start_time >= session_spin_deadline_) {
      spin_policy_.record_wait(WaitKind::idle, start_time - idle_start_time_);
    }
    idle_start_time_ = end_time;
  }
  if (has_operations || has_completions) {
    record_session_activity(start_time, end_time, has_completions);
  }
  return true;
}

[[gnu::noinline]] bool EngineLoop::merge_input(MonotonicTime start_time, MonotonicTime poll_time) {
  if (!is_merging_) {
    dispatcher_.begin_merge();
    merge_end_time_ = start_time;
  }
  poller_.set_arrival_callback(std::bind_front(&Dispatcher::run_operations_before, &dispatcher_));
  poller_.dispatch_events(context_.now);
  poller_.set_arrival_callback(nullptr);
  const bool is_finished =
      !poller_.has_deferred_input() && dispatcher_.run_operations_before(merge_end_time_);
  const bool has_operations = dispatcher_.end_merge_slice();
  // After a stall within this iteration, the events are incomplete and merge_end_time_ precedes the
  // stall. The next iteration then begins a new merge.
  const bool are_events_current = poll_time - start_time < transport::kMinInputStallDuration;
  is_merging_ = !is_finished && are_events_current;
  if (!is_finished) {
    return true;
  }
  return (are_events_current && prepare_operations() && dispatcher_.run_operations()) ||
         has_operations;
}

void EngineLoop::record_session_activity(MonotonicTime start_time, MonotonicTime end_time,
                                         bool has_completions) {
  if (const std::optional<MonotonicTime> time = std::exchange(reply_wait_start_time_, {})) {
    spin_policy_.record_wait(WaitKind::event_loop_reply, start_time - *time);
  }
  Duration spin_time = has_completions ? kNextRequestTime : Duration();
  if (engine_.get_pending_request_count() != 0 && !driver_.is_network_slow()) {
    reply_wait_start_time_ = end_time;
    spin_time = std::max(spin_time, spin_policy_.get_spin_time(WaitKind::event_loop_reply));
  }
  session_spin_deadline_ = end_time + spin_time;
}

void EngineLoop::handle_request() {
  if (request_ == Request::abort) {
    status_ = {NodeState::left, "the node was destroyed without a leave"};
  } else if (request_ == Request::cancel_join) {
    engine_.leave();  // Its entry may be in the record, and the members would take it for a crash.
  } else if (!leave_.run_steps()) {
    status_ = {NodeState::left,
               "disk operations did not drain during leave(); the members will evict this node"};
  }
}

// Precedes the publication of events, so no grant follows an event that tells of a fence.
void EngineLoop::publish_membership() {
  const MembershipAgent& membership = engine_.get_membership();
  if (const NodeState state = get_node_state(engine_); state != NodeState::member) [[unlikely]] {
    status_ = {state, membership.get_state_reason()};
  } else if (context_.disk.is_fenced()) [[unlikely]] {
    status_ = {NodeState::fenced, fmt::format("node {} (incarnation {}) was evicted, and the disk "
                                              "refuses its I/O; `interlock events` shows the cause",
                                              page_.incarnation.node, page_.incarnation.number)};
  }
  if (driver_.get_disk_size() != page_.disk_size.load(std::memory_order_relaxed)) [[unlikely]] {
    page_.disk_size = driver_.get_disk_size();
  }
  const bool has_lease = status_.state == NodeState::member && !page_.stop.is_stopped();
  const MonotonicTime expiry = has_lease ? membership.get_lease_expiry() : MonotonicTime();
  if (expiry != page_.lease_expiry.load(std::memory_order_relaxed)) {
    page_.lease_expiry = expiry;
  }
  dispatcher_.apply_lockspace_definitions();
  context_.ports.notify_lease_waiters(context_.now, context_.now < expiry);
  if (membership.get_self() != MemberId::none) {
    log_.log_progress(engine_, context_.now);
  }
}

bool EngineLoop::send_output() {
  dispatcher_.route_events();
  context_.publish_completions();
  for (const Event& event : dispatcher_.take_node_events()) {
    log_.log_node_event(event);
  }
  const MonotonicTime start_time = posix::read_boot_clock();
  driver_.send_output(context_.now);
  const bool has_completions = context_.ports.wake_consumers(start_time, wake_futex_);
  send_thread_.record_direct_calls(start_time, posix::read_boot_clock());
  return has_completions;
}

void EngineLoop::wait_for_input() {
  const MonotonicTime now = context_.now;
  if (send_thread_.run_call_while_spinning(now)) {
    return;
  }
  const bool is_host_busy = posix::ThreadGroup::is_thread_boosted() ||
                            preemptions_.is_core_shared(now) ||
                            context_.ports.has_wake_congestion(now);
  const SpinLimit spin_limit = is_host_busy                ? SpinLimit::busy_host
                               : driver_.is_network_slow() ? SpinLimit::slow_network
                                                           : SpinLimit::none;
  if (spin_limit != page_.spin_limit.load(std::memory_order_relaxed)) {
    page_.spin_limit.store(spin_limit, std::memory_order_relaxed);
  }
  const MonotonicTime spin_deadline = std::max(
      session_spin_deadline_, idle_start_time_ + spin_policy_.get_spin_time(WaitKind::idle));
  // A network needs no thread to wake up, so neither may its emulation.
  if ((now < spin_deadline || driver_.has_delayed_messages()) && !is_host_busy) {
    if (++spin_step_count_ % kStepsPerYield == 0) {
      sched_yield();
    }
    preemptions_.record_step(now, posix::read_boot_clock());
  } else if (!send_thread_.run_next_call() && poller_.prepare_sleep() &&
             dispatcher_.prepare_sleep()) {
    pollfd request{poller_.get_descriptor(), POLLIN};
    const timespec timeout =
        posix::make_timespec(std::min(deadline_, dispatcher_.get_resume_time()) - now);
    ::ppoll(&request, 1, &timeout, nullptr);
  }
}

void EngineLoop::stop_clients(NodeState state, std::string_view reason) noexcept {
  page_.lease_expiry = MonotonicTime();
  tasks_.close();
  driver_.close_data_device();
  dispatcher_.stop_clients(state, reason);
  send_thread_.stop();
}

void EngineLoop::close() noexcept { driver_.close_connections(); }

void EngineLoop::request_leave() {
  request_ = Request::leave;
  tasks_.wake_engine();
}

void EngineLoop::request_join_cancellation() {
  request_ = Request::cancel_join;
  tasks_.wake_engine();
}

void EngineLoop::request_abort() {
  request_ = Request::abort;
  tasks_.wake_engine();
}

}  // namespace interlock::detail
