#include "runtime/leave_sequence.hpp"

#include "posix/clock.hpp"

namespace interlock::detail {
namespace {

// The release of a fast lock does not reach the engine, so the locks are counted periodically.
constexpr Duration kLockCountInterval = std::chrono::milliseconds(5);
constexpr Duration kDrainTimeout = std::chrono::seconds(5);
// A handover can stall on a recovery or a silent member. The members then take the rest over.
constexpr Duration kHandoverStallTimeout = std::chrono::seconds(1);

}  // namespace

bool LeaveSequence::run_steps() {
  const MonotonicTime now = context_.now;
  if (phase_ == Phase::not_started) {
    context_.is_leaving = true;
    context_.publish_leaving_flag();
    context_.engine.begin_handover();
    begin_phase(Phase::ending_transactions, posix::read_boot_clock() + grace_period_);
    next_count_time_ = now;
  }
  if (phase_ == Phase::ending_transactions && now >= get_next_deadline()) {
    next_count_time_ = now + kLockCountInterval;
    // A stopped client would answer no blocking notice for the rest of the handover.
    if (should_await_handover()) {
      phase_end_time_ = std::max(phase_end_time_, next_count_time_);
    }
    if (now >= phase_end_time_ || !has_client_work()) {
      context_.disk.suspend_new_operations();
      begin_phase(Phase::draining_disk, now + kDrainTimeout);
      // This round first publishes the outcome of the last release, which a stop would replace.
      next_count_time_ = now;
      return true;
    }
  }
  // The members wait for no lease after a graceful departure, so no write may be in flight.
  if (phase_ == Phase::draining_disk) {
    next_count_time_ = kNever;
    if (!context_.disk.is_empty()) {
      return now < phase_end_time_;
    }
    if (context_.completed_writes.empty()) {
      stop_clients();
    }
  }
  if (phase_ == Phase::awaiting_lease_expiry && now >= phase_end_time_) {
    begin_phase(Phase::handing_over, kNever);
  }
  if (phase_ == Phase::handing_over && should_await_handover()) {
    next_count_time_ = now + kLockCountInterval;
  } else if (phase_ == Phase::handing_over) {
    begin_phase(Phase::departing, kNever);
    context_.engine.leave();
  }
  return true;
}

void LeaveSequence::begin_phase(Phase phase, MonotonicTime end_time) {
  phase_ = phase;
  phase_end_time_ = end_time;
  next_count_time_ = kNever;
}

bool LeaveSequence::has_client_work() const {
  const Statistics statistics = context_.engine.get_statistics();
  return statistics.transaction_count != 0 || context_.count_client_locks(statistics) != 0;
}

// Requests that wait for a lock which its client does not release can proceed only after the leave.
bool LeaveSequence::should_await_handover() {
  const std::optional<std::uint64_t> progress = context_.engine.get_handover_progress();
  if (std::exchange(handover_progress_, progress) != progress) {
    handover_progress_time_ = context_.now;
  }
  bool is_blocking = false;
  context_.engine.scan_blocking_locks({}, 1, [&](const LockDescription&) { is_blocking = true; });
  blocking_start_time_ = is_blocking ? std::min(blocking_start_time_, context_.now) : kNever;
  return progress && context_.now - std::min(handover_progress_time_, blocking_start_time_) <
                         kHandoverStallTimeout;
}

void LeaveSequence::stop_clients() {
  const MonotonicTime published_expiry = context_.page.lease_expiry;
  context_.record_final_state();
  dispatcher_.stop_clients(NodeState::left, "this node left the cluster");
  context_.engine.return_revocable_grants();
  context_.engine.record_client_stop();
  const bool has_locks =
      context_.engine.get_statistics().lock_count != 0 || context_.engine.has_running_recovery();
  begin_phase(Phase::awaiting_lease_expiry, has_locks ? published_expiry : context_.now);
}

}  // namespace interlock::detail
