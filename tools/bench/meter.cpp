#include "bench/meter.hpp"

#include "bench/workloads/large_deadlocks.hpp"

namespace interlock::bench {

Meter::Meter(const SourceContext& context, Results& results)
    : plan_(context.plan),
      origin_(context.origin),
      window_(context.window),
      survival_(context.survival),
      interval_(context.plan.get_timeline_interval()),
      results_(results) {}

void Meter::update_cluster_state(const ClusterState& state) {
  recovery_end_time_ = state.is_recovering ? kNever : state.recovery_end_time;
}

void Meter::record_arrival(const Script& script, std::uint64_t session_count) {
  results_.peak_session_count = std::max(results_.peak_session_count, session_count);
  results_.get_category(script.category).started_count += is_measured(script) ? 1 : 0;
}

void Meter::record_start(const Script& script, MonotonicTime now) {
  if (PhaseResults* phase = find_phase_results(script)) {
    phase->start_delay.record_duration(now - script.start_time);
  }
}

bool Meter::record_request(const Script& script, std::uint32_t step_index, MonotonicTime call_time,
                           MonotonicTime now, StatusCode status) {
  const bool is_aborted = does_end_script(status, script.ownership);
  if (!is_aborted || (status != StatusCode::fenced && status != StatusCode::conflict)) {
    ++request_count_;
    record_latency(script, step_index, call_time, now, is_aborted);
  }
  return is_aborted;
}

void Meter::record_latency(const Script& script, std::uint32_t step_index, MonotonicTime call_time,
                           MonotonicTime now, bool is_aborted) {
  // A trace's statistics cover only the transactions that start in its window.
  if (is_load(script.category) && !is_aborted && window_.contains(now) &&
      (is_measured(script) || !plan_.is_trace())) {
    ++results_.achieved_request_count;
    ++get_phase_results(now).achieved_request_count;
    results_.last_completion_offset = now - window_.start;
  }
  if (!is_measured(script)) {
    return;
  }
  const Duration latency = now - call_time;
  Histogram& latencies = results_.get_category(script.category).request_latency;
  is_aborted ? latencies.record_aborts(1) : latencies.record_duration(latency);
  if (script.category == Category::main) {
    results_.max_request_delay = std::max(results_.max_request_delay, latency);
  }
  const bool is_conflict_free = step_index < script.conflict_free_step_count;
  if (IntervalResults* interval = find_interval_results(call_time);
      interval != nullptr && is_conflict_free && now < survival_.end) {
    interval->conflict_free_request_latency.record_duration(latency);
  }
  if (!survival_.contains(now)) {
    return;
  }
  if (script.category == Category::main) {
    results_.survivor_request_latency.record_duration(latency);
  }
  if (is_conflict_free) {
    results_.conflict_free_request_latency.record_duration(latency);
  }
}

void Meter::record_think(const Script& script, Duration overshoot) {
  if (is_measured(script)) {
    results_.think_overshoot.record_duration(overshoot);
  }
}

void Meter::record_end(const Script& script, Duration think_time, MonotonicTime now,
                       StatusCode status) {
  if (status == StatusCode::fenced) {
    return;
  }
  if (is_measured(script)) {
    count_outcome(script, status);
    results_.survivor_retryable_count +=
        status == StatusCode::retryable && survival_.contains(now) ? 1 : 0;
  }
  if (status == StatusCode::conflict) {
    return;
  }
  const Duration lock_time = now - script.start_time - think_time;
  if (is_measured(script)) {
    record_lock_time(script, lock_time, status);
  }
  if (script.category == Category::main) {
    record_timeline(script, lock_time, now, status);
  }
}

void Meter::abandon_overdue_transactions(SourceList& sources, MonotonicTime now) {
  Script script;
  for (const std::unique_ptr<Source>& source : std::exchange(sources, {})) {
    for (; source->get_next_start() <= now; script.clear_steps()) {
      if (source->fill_script(script, now)) {
        record_arrival(script, 1);
        record_end(script, {}, now, StatusCode::timeout);
        source->end_script(script, false);
      }
    }
  }
}

void Meter::count_outcome(const Script& script, StatusCode status) {
  CategoryResults& category = results_.get_category(script.category);
  switch (status) {
    case StatusCode::ok:
      ++category.committed_count;
      break;
    case StatusCode::conflict:
      ++category.refused_count;
      break;
    case StatusCode::deadlock:
      ++category.deadlock_count;
      if (script.category == Category::row_upgrader) {
        ++results_.row_victim_counts.at(script.tag);
      } else if (script.category == Category::table_upgrader ||
                 script.category == Category::cycle) {
        ++results_.victim_counts.at(script.tag);
      }
      break;
    case StatusCode::retryable:
      ++category.retryable_count;
      break;
    default:
      ++(status == StatusCode::timeout ? category.unfinished_count : category.error_count);
  }
}

void Meter::record_lock_time(const Script& script, Duration lock_time, StatusCode status) {
  const auto record_sample = [&](Histogram& histogram) {
    status == StatusCode::ok ? histogram.record_duration(lock_time) : histogram.record_aborts(1);
  };
  record_sample(results_.get_category(script.category).lock_time);
  if (script.category == Category::main && script.start_time >= recovery_end_time_) {
    record_sample(results_.lock_time_after_recovery);
  }
  if (script.category == Category::main && plan_.deadlock_size != 0 &&
      LargeDeadlock(plan_).is_after_closing(script.start_time - window_.start)) {
    record_sample(results_.lock_time_after_closing);
  }
  if (PhaseResults* phase = find_phase_results(script)) {
    phase->committed_count += status == StatusCode::ok ? 1 : 0;
    phase->retryable_count += status == StatusCode::retryable ? 1 : 0;
    record_sample(phase->lock_time);
  }
}

// An aborted transaction counts with the time until its abort.
void Meter::record_timeline(const Script& script, Duration lock_time, MonotonicTime now,
                            StatusCode status) {
  if (IntervalResults* interval = find_interval_results(now)) {
    interval->commit_count += status == StatusCode::ok ? 1 : 0;
  }
  IntervalResults* interval = find_interval_results(script.start_time);
  if (interval != nullptr && now < survival_.end) {
    interval->lock_time.record_duration(lock_time);
    interval->total_lock_time += lock_time;
    if (script.start_time >= survival_.start) {
      results_.survivor_lock_time.record_duration(lock_time);
      results_.stall_time += lock_time;
    }
  }
}

PhaseResults& Meter::get_phase_results(MonotonicTime time) {
  return results_.phases[plan_.get_phase_index(time - origin_)];
}

PhaseResults* Meter::find_phase_results(const Script& script) {
  return !plan_.phases.empty() && script.category == Category::main && is_measured(script)
             ? &get_phase_results(script.start_time)
             : nullptr;
}

IntervalResults* Meter::find_interval_results(MonotonicTime time) {
  return time >= window_.start && time < origin_ + plan_.window_end
             ? &results_.intervals.at((time - window_.start) / interval_)
             : nullptr;
}

}  // namespace interlock::bench
