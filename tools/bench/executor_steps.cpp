// One session's state machine, from the start of its transaction to its outcome. Each function
// expects now_ to be a reading from just before the call.
#include "bench/clock.hpp"
#include "bench/executor.hpp"
#include "bench/workloads/large_deadlocks.hpp"

namespace interlock::bench {
namespace {

constexpr Duration kLeaseRetryInterval = 1ms;

}  // namespace

void Executor::begin_transaction(Session& session) {
  if (PhaseResults* phase = find_phase_results(session)) {
    phase->start_delay.record_duration(now_ - session.script.start_time);
  }
  session.transaction_id = {};
  if (node_ != nullptr && session.script.ownership == Ownership::transaction) {
    Result<Transaction> transaction = node_->begin_transaction();
    if (!transaction.is_ok()) {
      return end_transaction(session, transaction.get_status().get_code());
    }
    session.transaction = *std::move(transaction);
    session.transaction_id = session.transaction.get_id();
    session.has_transaction = true;
  }
  run_steps(session);
}

// Runs steps until one has to wait.
void Executor::run_steps(Session& session) {
  session.step_start_time = now_;
  for (; session.step_index < session.script.steps.size(); ++session.step_index) {
    const Step& step = session.script.steps[session.step_index];
    if (step.kind == StepKind::think) {
      return start_think(session, now_ + Duration(step.argument));
    }
    if (step.kind == StepKind::think_until) {
      return start_think(session, std::max(now_, MonotonicTime(Duration(step.argument))));
    }
    if (step.kind == StepKind::prefetch) {
      backend_.prefetch_lock(session.script.get_name(step), step.mode);
      continue;
    }
    const bool is_new_lock = step.kind <= StepKind::try_lock;
    if (!is_new_lock && session.locks[step.lock_step_index] == LockId::none) {
      continue;  // Its try-lock was refused.
    }
    if (step.kind == StepKind::release) {
      release_lock(session, step.lock_step_index);
      continue;
    }
    const StatusCode status =
        is_new_lock ? request_lock(session, step) : request_conversion(session, step);
    if (status != StatusCode::ok) {
      complete_request(session, status);
    }
    return;
  }
  commit_transaction(session);
}

StatusCode Executor::request_lock(Session& session, const Step& step) {
  const std::string_view name = session.script.get_name(step);
  const Result<LockId> lock =
      backend_.request_lock(session.has_transaction ? &session.transaction : nullptr, name,
                            step.mode, step.kind == StepKind::try_lock, &session);
  if (lock.is_ok()) {
    session.locks[session.step_index] = *lock;
    if (history_ != nullptr) {
      history_->record_request(now_, *lock, session.transaction_id, name, step.mode);
    }
  }
  return lock.get_status().get_code();
}

StatusCode Executor::request_conversion(Session& session, const Step& step) {
  const LockId lock = session.locks[step.lock_step_index];
  if (history_ != nullptr) {
    history_->record_conversion(now_, lock, step.mode);
  }
  const StatusCode status = backend_.request_conversion(lock, step.mode, &session).get_code();
  if (status != StatusCode::ok && history_ != nullptr) {
    history_->record_failed(now_, lock, status);
  }
  return status;
}

void Executor::release_lock(Session& session, std::uint32_t lock_step_index) {
  const LockId lock = std::exchange(session.locks[lock_step_index], LockId::none);
  if (history_ != nullptr) {
    history_->record_release(now_, lock);
  }
  const std::string_view name = session.script.get_name(session.script.steps[lock_step_index]);
  is_fenced_ |= backend_.release_lock(lock, name).get_code() == StatusCode::fenced;
}

void Executor::start_think(Session& session, MonotonicTime deadline) {
  timers_.push({deadline, &session});
  progress_time_ = std::max(progress_time_, deadline);
}

void Executor::complete_request(Session& session, StatusCode status) {
  progress_time_ = std::max(progress_time_, now_);
  if (status != StatusCode::ok) {
    session.locks[session.step_index] = LockId::none;
  }
  const bool is_refused = status == StatusCode::conflict;
  if (status == StatusCode::fenced ||
      (is_refused && session.script.ownership == Ownership::standalone)) {
    return end_transaction(session, status);
  }
  const bool is_aborted = status != StatusCode::ok && !is_refused;
  measure_request(session, is_aborted);
  if (is_aborted) {
    return end_transaction(session, status);
  }
  ++session.step_index;
  run_steps(session);
}

void Executor::measure_request(const Session& session, bool is_aborted) {
  ++request_count_;
  const Category category = session.script.category;
  // A trace's statistics cover only the transactions that start in its window.
  if (is_load(category) && !is_aborted && window_.contains(now_) &&
      (session.is_measured || !plan_.is_trace())) {
    ++results_.achieved_request_count;
    ++get_phase_results(now_).achieved_request_count;
    results_.last_completion_offset = now_ - window_.start;
  }
  if (!session.is_measured) {
    return;
  }
  const Duration latency = now_ - session.step_start_time;
  Histogram& latencies = results_.get_category(category).request_latency;
  if (is_aborted) {
    latencies.record_aborts(1);
  } else {
    latencies.record_duration(latency);
  }
  if (category == Category::main) {
    results_.max_request_delay = std::max(results_.max_request_delay, latency);
  }
}

// A database commits only under a valid lease. So a node that resumes after its eviction commits
// nothing before it learns of the fence.
void Executor::commit_transaction(Session& session) {
  if (session.has_transaction && !node_->is_lease_valid()) {
    timers_.push({now_ + kLeaseRetryInterval, &session});
  } else {
    end_transaction(session, StatusCode::ok);
  }
}

StatusCode Executor::release_locks(Session& session) {
  if (session.script.ownership == Ownership::resident) {
    return StatusCode::ok;
  }
  for (std::uint32_t index = 0; index < session.locks.size(); ++index) {
    if (session.locks[index] == LockId::none) {
      continue;
    }
    if (!session.has_transaction) {
      release_lock(session, index);
    } else if (history_ != nullptr) {
      history_->record_release(now_, session.locks[index]);
    }
  }
  return std::exchange(session.has_transaction, false)
             ? backend_.end_transaction(session.transaction).get_code()
             : StatusCode::ok;
}

// `status` is ok for a commit, and timeout for a transaction that the run abandons.
void Executor::end_transaction(Session& session, StatusCode status) {
  if (const StatusCode end_status = release_locks(session); end_status != StatusCode::ok) {
    status = end_status;
  }
  is_fenced_ |= status == StatusCode::fenced;
  if (session.is_measured && status != StatusCode::fenced) {
    measure_transaction(session, status);
  }
  free_session(session, status == StatusCode::ok);
}

void Executor::measure_transaction(const Session& session, StatusCode status) {
  const Script& script = session.script;
  CategoryResults& category = results_.get_category(script.category);
  Duration lock_time{};
  switch (status) {
    case StatusCode::ok:
      ++category.committed_count;
      now_ = read_clock();
      lock_time = now_ - script.start_time - session.think_time;
      break;
    case StatusCode::conflict:
      ++category.refused_count;
      return;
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
  const auto record_sample = [&](Histogram& histogram) {
    status == StatusCode::ok ? histogram.record_duration(lock_time) : histogram.record_aborts(1);
  };
  record_sample(category.lock_time);
  if (script.category == Category::main && script.start_time >= recovery_end_time_) {
    record_sample(results_.lock_time_after_recovery);
  }
  if (script.category == Category::main && plan_.deadlock_size != 0 &&
      LargeDeadlock(plan_).is_after_closing(script.start_time - window_.start)) {
    record_sample(results_.lock_time_after_closing);
  }
  if (PhaseResults* phase = find_phase_results(session)) {
    phase->committed_count += status == StatusCode::ok ? 1 : 0;
    phase->retryable_count += status == StatusCode::retryable ? 1 : 0;
    record_sample(phase->lock_time);
  }
}

PhaseResults& Executor::get_phase_results(MonotonicTime time) {
  return results_.phases[plan_.get_phase_index(time - origin_)];
}

PhaseResults* Executor::find_phase_results(const Session& session) {
  return !plan_.phases.empty() && session.is_measured && session.script.category == Category::main
             ? &get_phase_results(session.script.start_time)
             : nullptr;
}

}  // namespace interlock::bench
