#include "bench/load_run.hpp"

#include "bench/clock.hpp"
#include "bench/failure.hpp"
#include "bench/interruption.hpp"

namespace interlock::bench {
namespace {

// Twice the longest delay that Interlock permits itself.
constexpr Duration kDrainTimeout = 20s;
// How long a leaving node waits for its running transactions.
constexpr Duration kLeaveTimeout = 5s;

}  // namespace

LoadRun::LoadRun(const SourceContext& context, RunState& state, Node* node, Backend& backend,
                 Exchange& exchange, SessionPool* pool)
    : plan_(context.plan),
      node_id_(context.node),
      state_(state),
      control_(state.controls.at(context.node)),
      node_(node),
      exchange_(exchange),
      history_(create_history()),
      runner_(make_runner(context, backend, pool)),
      sampler_(plan_, context.window, backend, *runner_, state.results.at(node_id_).front()) {
  sampler_.skip_samples_before(context.start_time);
  if (plan_.has_network_fault() && !plan_.has_session_processes()) {
    network_faults_.emplace(*node, control_);
  }
}

history::HistoryWriter LoadRun::create_history() const {
  return take_value(history::HistoryWriter::create(
      plan_.history_directory, {node_id_, control_.incarnation_number},
      {.sampled_fraction = state_.check_fraction,
       .has_blocking_calls = plan_.has_blocking_sessions(),
       .has_ordered_calls = plan_.options.acquires_all}));
}

std::unique_ptr<SessionRunner> LoadRun::make_runner(const SourceContext& context, Backend& backend,
                                                    SessionPool* pool) {
  const auto results = std::span(state_.results.at(node_id_)).first(plan_.worker_count);
  if (pool != nullptr) {
    return make_dispatcher(context, *pool, backend, results.front(), history_, create_history());
  }
  return make_worker_group(context, backend, results, history_,
                           [this] { return create_history(); });
}

LoadEnding LoadRun::run_load(MonotonicTime leave_time) {
  const LoadEnding ending = drive_sessions(leave_time);
  runner_->set_sessions_frozen(true);
  control_.is_history_behind = false;
  const bool has_all_outcomes = !runner_->get_status().has_running_transaction && !has_abandoned_;
  if (ending == LoadEnding::leaving) {
    runner_->abandon_transactions();
  } else if (ending == LoadEnding::fenced) {
    history_.record_fence(read_clock(), {node_id_, control_.incarnation_number});
  }
  if (ending != LoadEnding::fenced) {
    sampler_.take_sample(read_clock());
  }
  const history::Ending history_ending = has_all_outcomes && ending != LoadEnding::fenced
                                             ? history::Ending::outcomes_received
                                             : history::Ending::abandoned;
  runner_->close_histories(history_ending);
  require_ok(history_.close(read_clock(), history_ending));
  return ending;
}

LoadEnding LoadRun::drive_sessions(MonotonicTime leave_time) {
  apply_cluster_state();
  const MonotonicTime end_time = state_.origin.load() + plan_.load_end;
  MonotonicTime leave_deadline = kNever;
  while (!runner_->is_fenced()) {
    run_iteration();
    const MonotonicTime now = runner_->get_time();
    if (now >= leave_time && !control_.should_leave.exchange(true)) {
      control_.is_suspended = true;
      ++state_.version;
    }
    if (control_.should_leave.load(std::memory_order_relaxed)) {
      leave_deadline = std::min(leave_deadline, now + kLeaveTimeout);
      if (runner_->get_status().is_drained || now > leave_deadline) {
        return LoadEnding::leaving;
      }
    }
    if (now < end_time) {
      continue;
    }
    if (now > drain_deadline_ && !runner_->get_status().is_drained) {
      runner_->abandon_transactions();
      has_abandoned_ = true;
    }
    control_.is_drained = runner_->get_status().is_drained;
    if (control_.is_drained && plan_.is_across_hosts()) {
      exchange_.exchange_values(ExchangeStep::drained, {}, [&](Duration timeout) {
        const MonotonicTime deadline = read_clock() + timeout;
        while (runner_->get_time() < deadline) {
          run_iteration();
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

void LoadRun::run_iteration() {
  require_no_interruption();
  const Duration timeout =
      std::min(plan_.get_poll_interval(), sampler_.get_next_sample_time() - runner_->get_time());
  const std::span<const Event> events = runner_->poll_events(timeout);
  const MonotonicTime now = runner_->get_time();
  handle_events(events, now);
  if (network_faults_) {
    network_faults_->apply_faults(now);
  }
  if (plan_.has_blocking_sessions()) {
    update_frozen_state();
  }
  if (state_.version.load(std::memory_order_relaxed) != applied_version_) {
    apply_cluster_state();
  }
  if (now >= sampler_.get_next_sample_time()) {
    sampler_.take_sample(now);
    control_.progress_time = runner_->get_status().progress_time;
    drain_deadline_ = get_drain_deadline();
  }
  runner_->run_sessions();
}

// A trace may keep a transaction waiting for as long as another, on any node, thinks.
MonotonicTime LoadRun::get_drain_deadline() const {
  MonotonicTime time = state_.origin.load() + std::max(plan_.load_end, plan_.min_duration);
  if (plan_.is_trace()) {
    for (NodeId node = 0; node < plan_.node_count; ++node) {
      time = std::max(time, state_.controls[node].progress_time.load());
    }
  }
  return time + kDrainTimeout + plan_.get_recovery_handler_time();
}

void LoadRun::apply_cluster_state() {
  applied_version_ = state_.version;
  const MonotonicTime recovery_end_time = state_.recovery_end_time;
  const ClusterState state{state_.get_active_nodes(plan_.node_count), control_.blocked_peers,
                           control_.resume_time, state_.is_recovering,
                           recovery_end_time == MonotonicTime() ? kNever : recovery_end_time};
  runner_->update_cluster_state(state);
  sampler_.skip_samples_before(state.resume_time);
}

// The coordinator sets its flag and then reads this worker's, so one of them sees the other's
// write.
void LoadRun::update_frozen_state() {
  if (!control_.should_freeze_sessions) {
    control_.is_history_behind = true;
  }
  const bool is_frozen = control_.should_freeze_sessions;
  runner_->set_sessions_frozen(is_frozen);
  control_.is_history_behind = !is_frozen;
}

void LoadRun::handle_events(std::span<const Event> events, MonotonicTime now) {
  for (const Event& event : events) {
    if (event.type == EventType::member_fenced || event.type == EventType::member_left ||
        event.type == EventType::rebuild_completed) {
      control_.events[control_.event_count % control_.events.size()] = {now, event.type,
                                                                        event.incarnation};
      ++control_.event_count;
      if (plan_.is_across_hosts()) {
        state_.mirror_membership(*node_, plan_.node_count);
      }
    } else if (event.type == EventType::recovery_requested) {
      pending_recoveries_.push_back({now + plan_.get_recovery_handler_time(), event.incarnation});
    }
  }
  for (; !pending_recoveries_.empty() && pending_recoveries_.front().end_time <= now;
       pending_recoveries_.pop_front()) {
    history_.record_recovery(now, pending_recoveries_.front().incarnation);
    // Fails if this node is fenced, or if another has taken over the recovery.
    std::ignore = node_->complete_recovery(pending_recoveries_.front().incarnation);
  }
}

}  // namespace interlock::bench
