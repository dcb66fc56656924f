#include "simulator/checks/checker.hpp"

namespace interlock::simulator {
namespace {

// Covers the slices of background work that precede a timer.
constexpr Duration kTimerTolerance = 3ms;

// A failure can leave an orphan of a released lock. Its adoption waits for incompatible holders.
bool may_overlap_orphan(const Lock& adopter, Mode mode) {
  const Resource& resource = *adopter.resource;
  return std::ranges::any_of(resource.persistent_holds, [&](const PersistentHold* orphan) {
    return orphan->may_be_orphan() && orphan->possible_modes.contains(mode) &&
           orphan->lock->range == adopter.range &&
           (std::ranges::any_of(
                resource.locks,
                [&](const Lock* lock) { return lock->blocks(mode) && lock->overlaps(adopter); }) ||
            std::ranges::any_of(resource.persistent_holds, [&](const PersistentHold* other) {
              return other != orphan && !other->ended && other->may_block_since(mode, 0) &&
                     have_common_key(other->lock->range, adopter.range);
            }));
  });
}
// A thrashing period begins after deadlocks for this long, and ends kThrashingPeriodLength after
// the last deadlock or refusal. For as long again, one deadlock begins another.
constexpr Duration kThrashingOnsetTime = 1s;
constexpr Duration kThrashingPeriodLength = 10s;

class OutcomeChecker : public Checker {
 public:
  using Checker::Checker;

  // A new lock waits for admission, and each full window of unanswered requests adds one delay.
  void handle_request(const Lock& lock, const Request& request) override {
    std::uint32_t unanswered_count = 0;
    model_.visit_pending_locks([&](const Lock& other, const Request& earlier) {
      if (&other != &lock && other.owner == lock.owner && !earlier.queued) {
        ++unanswered_count;
      }
    });
    const std::uint32_t window_count = request.kind == RequestKind::new_lock
                                           ? unanswered_count / model_.options.min_request_window
                                           : 0;
    get_or_create(admission_delays_, lock.index) = window_count * model_.options.propagation_time;
  }

  void handle_grant(const Lock& lock, const Request& request) override {
    record_adoption_end(lock, request);
    if (request.is_cancelled) {
      throw Violation("outcome", "{} was granted after its cancel", format_lock(lock));
    }
    check_request_deadlines(lock, request);
  }

  void handle_failure(const Lock& lock, const Request& request, StatusCode status) override {
    record_adoption_end(lock, request);
    if (!has_cause(lock, request, status)) {
      throw Violation("outcome", "{} failed with `{}` without a cause", format_lock(lock),
                      get_status_code_name(status));
    }
    if (status == StatusCode::deadlock) {
      first_victim_time_ = has_cancellation_within(2 * kThrashingPeriodLength) ? first_victim_time_
                                                                               : model_.now.time;
    }
    if (status == StatusCode::deadlock || request.retry_cause == RetryCause::thrashing) {
      last_cancellation_time_ = model_.now.time;
    }
    check_request_deadlines(lock, request);
  }

  void check_deadlines() override {
    model_.visit_pending_locks([this](const Lock& lock, const Request& request) {
      if (request.is_cancelled) {
        throw Violation("outcome", "{} is still pending after its cancel", format_lock(lock));
      }
      if (request.options.adopt_orphan && may_overlap_orphan(lock, request.mode)) {
        admission_delays_[lock.index] =
            model_.now.time + kDeadlineCheckInterval - request.submitted.time;
      }
      if (!request.queued && request.predecessor == nullptr &&
          model_.has_propagated(request.get_start_time(),
                                model_.now.time - admission_delays_[lock.index])) {
        throw Violation("liveness", "{} has no answer in a stable cluster", format_lock(lock));
      }
      check_request_deadlines(lock, request);
    });
  }

 private:
  // The adoptions of one orphan take turns, so each may wait until a competitor has its outcome.
  void record_adoption_end(const Lock& lock, const Request& request) {
    for (const Lock* other : lock.resource->locks) {
      if (request.options.adopt_orphan && other->request && other->request->options.adopt_orphan &&
          other->request->mode == request.mode && other->range == lock.range) {
        Duration& delay = admission_delays_[other->index];
        delay = std::max(delay, model_.now.time - other->request->submitted.time);
      }
    }
  }

  bool has_cancellation_within(Duration duration) const {
    return last_cancellation_time_ &&
           model_.now.time - *last_cancellation_time_ <=
               model_.get_max_true_duration(duration) + model_.options.propagation_time;
  }

  bool is_thrashing_period() const {
    return last_cancellation_time_ && has_cancellation_within(kThrashingPeriodLength) &&
           *last_cancellation_time_ - first_victim_time_ + model_.options.propagation_time >=
               model_.get_min_true_duration(kThrashingOnsetTime);
  }

  bool has_cause(const Lock& lock, const Request& request, StatusCode status) const {
    const std::optional<TrueTime> stable_since = model_.faults.get_stable_since();
    switch (status) {
      case StatusCode::conflict:
        return request.kind == RequestKind::adoption ||
               (request.options.no_wait && request.is_subject_to_queue()) ||
               (request.options.fail_if_retained &&
                model_.last_retention_step > request.submitted.step &&
                (request.is_subject_to_queue() || request.kind == RequestKind::new_lock));
      case StatusCode::timeout:
        return request.options.timeout &&
               model_.now.time >= request.submitted.time +
                                      model_.get_min_true_duration(request.get_effective_timeout());
      case StatusCode::cancelled:
        return request.is_cancelled || request.has_failed_predecessor;
      case StatusCode::deadlock:
        return request.can_wait();
      case StatusCode::retryable:
        if (request.retry_cause == RetryCause::thrashing) {
          return !request.queued && is_thrashing_period();
        }
        return request.retry_cause != RetryCause::none &&
               (!stable_since || !model_.has_propagated(*stable_since, model_.now.time));
      case StatusCode::fenced:
        return !lock.owner->is_live();
      default:
        return false;
    }
  }

  void check_request_deadlines(const Lock& lock, const Request& request) const {
    if (request.options.timeout &&
        is_overdue(lock, request.submitted.time, request.get_effective_timeout())) {
      throw Violation("timeout", "{} outlasted timeout={} s", format_lock(lock),
                      get_seconds(*request.options.timeout));
    }
    if (!request.queued && request.predecessor == nullptr &&
        is_overdue(lock, std::max(request.get_start_time(), lock.owner->suspended_time),
                   kMaxRebuildDelay)) {
      throw Violation("delay", "{} had no answer for 10 s", format_lock(lock));
    }
  }

  bool is_overdue(const Lock& lock, TrueTime start_time, Duration limit) const {
    const TrueTime deadline = start_time + model_.get_max_true_duration(limit);
    return !lock.owner->is_paused &&
           model_.now.time > std::max(deadline, lock.owner->resume_time) + kTimerTolerance;
  }

  std::vector<Duration> admission_delays_;  // By lock, for its latest request.
  TrueTime first_victim_time_;
  std::optional<TrueTime> last_cancellation_time_;  // Of a victim, or a refusal for thrashing.
};

}  // namespace

std::unique_ptr<Checker> make_outcome_checker(const Model& model) {
  return std::make_unique<OutcomeChecker>(model);
}

}  // namespace interlock::simulator
