// One incarnation's part of the load.
#include "bench/clock.hpp"
#include "bench/failure.hpp"
#include "bench/interruption.hpp"
#include "bench/worker.hpp"
#include "bench/workloads/workloads.hpp"
#include "runtime/fault_injection.hpp"

namespace interlock::bench {
namespace {

// How soon an idle worker notices a fault, or without faults, the end of the run.
constexpr Duration kFaultPollInterval = 1ms;
constexpr Duration kIdlePollInterval = 10ms;
// Twice the longest delay that Interlock permits itself.
constexpr Duration kDrainTimeout = 20s;
// How long a leaving node waits for its running transactions.
constexpr Duration kLeaveTimeout = 5s;

}  // namespace

Worker::LoadEnding Worker::run_load() {
  const MonotonicTime origin = state_.origin;
  SourceContext context = make_context(origin, plan_.load_end);
  if (std::exchange(control_.has_run_load, true)) {
    context.start_time = std::max(origin + 1ns, read_clock());
  }
  const Window window{origin + plan_.window_start,
                      plan_.has_window_end ? origin + plan_.window_end : kNever};
  history::HistoryWriter history = take_value(history::HistoryWriter::create(
      plan_.history_directory, {node_id_, control_.incarnation_number},
      {.sampled_fraction = state_.check_fraction}));
  Executor executor(context, make_load_sources(context), *backend_, results_, window, &history);
  UsageSampler sampler(plan_, window, *backend_, executor, results_);

  const LoadEnding ending = drive_executor(executor, sampler);
  const bool has_all_outcomes = !executor.has_running_transaction() && !has_abandoned_;
  if (ending == LoadEnding::leaving) {
    executor.abandon_transactions();
  } else if (ending == LoadEnding::fenced) {
    history.record_fence(read_clock(), {node_id_, control_.incarnation_number});
  }
  if (ending != LoadEnding::fenced) {
    sampler.take_sample(read_clock());
  }
  require_ok(history.close(read_clock(), has_all_outcomes ? history::Ending::outcomes_received
                                                          : history::Ending::abandoned));
  return ending;
}

Worker::LoadEnding Worker::drive_executor(Executor& executor, UsageSampler& sampler) {
  apply_cluster_state(executor);
  const MonotonicTime end_time = state_.origin.load() + plan_.load_end;
  MonotonicTime leave_deadline = kNever;
  while (!executor.is_fenced()) {
    run_iteration(executor, sampler);
    const MonotonicTime now = executor.get_time();
    if (control_.should_leave.load(std::memory_order_relaxed)) {
      leave_deadline = std::min(leave_deadline, now + kLeaveTimeout);
      if (executor.is_drained() || now > leave_deadline) {
        return LoadEnding::leaving;
      }
    }
    if (now < end_time) {
      continue;
    }
    if (now > drain_deadline_ && !executor.is_drained()) {
      executor.abandon_transactions();
      has_abandoned_ = true;
    }
    control_.is_drained = executor.is_drained();
    if (control_.is_drained && plan_.is_across_hosts()) {
      exchange_->exchange_values(ExchangeStep::drained, {}, [&](Duration timeout) {
        const MonotonicTime deadline = read_clock() + timeout;
        while (executor.get_time() < deadline) {
          run_iteration(executor, sampler);
        }
      });
      return LoadEnding::completed;
    }
    if (state_.should_stop) {
      return LoadEnding::completed;
    }
  }
  return LoadEnding::fenced;
}

void Worker::run_iteration(Executor& executor, UsageSampler& sampler) {
  require_no_interruption();
  const Duration timeout = std::min(plan_.faults.empty() ? kIdlePollInterval : kFaultPollInterval,
                                    sampler.get_next_sample_time() - executor.get_time());
  const std::span<const Event> events = executor.poll_events(timeout);
  const MonotonicTime now = executor.get_time();
  publish_events(events, now);
  if (state_.version.load(std::memory_order_relaxed) != applied_version_) {
    apply_cluster_state(executor);
  }
  if (now >= sampler.get_next_sample_time()) {
    sampler.take_sample(now);
    control_.progress_time = executor.get_progress_time();
    drain_deadline_ = get_drain_deadline();
  }
  executor.run_sessions();
}

// A trace may keep a transaction waiting for as long as another, on any node, thinks.
MonotonicTime Worker::get_drain_deadline() const {
  MonotonicTime time = state_.origin.load() + std::max(plan_.load_end, plan_.min_duration);
  if (plan_.is_trace()) {
    for (NodeId node = 0; node < plan_.node_count; ++node) {
      time = std::max(time, state_.controls[node].progress_time.load());
    }
  }
  return time + kDrainTimeout;
}

void Worker::apply_cluster_state(Executor& executor) {
  applied_version_ = state_.version;
  const MonotonicTime recovery_end_time = state_.recovery_end_time;
  const ClusterState state{state_.get_active_nodes(plan_.node_count), control_.blocked_peers,
                           control_.resume_time, state_.is_recovering,
                           recovery_end_time == MonotonicTime() ? kNever : recovery_end_time};
  if (node_ && !plan_.faults.empty()) {
    set_blocked_peers(*node_, state.blocked_peers);
  }
  executor.update_cluster_state(state);
}

void Worker::publish_events(std::span<const Event> events, MonotonicTime now) {
  for (const Event& event : events) {
    if (event.type == EventType::member_fenced || event.type == EventType::member_left ||
        event.type == EventType::rebuild_completed) {
      control_.events[control_.event_count % control_.events.size()] = {now, event.type,
                                                                        event.incarnation};
      ++control_.event_count;
      mirror_membership();
    }
  }
}

// Across hosts there is no coordinator, so the load follows the cluster's own membership.
void Worker::mirror_membership() {
  if (!plan_.is_across_hosts() || !node_) {
    return;
  }
  std::array<std::uint32_t, kMaxNodeCount> numbers{};
  for (const Incarnation& member : node_->get_membership().members) {
    numbers.at(member.node) = member.number;
  }
  for (NodeId node = 0; node < plan_.node_count; ++node) {
    if (node != node_id_) {
      state_.controls[node].incarnation_number = numbers.at(node);
    }
  }
  ++state_.version;
}

}  // namespace interlock::bench
