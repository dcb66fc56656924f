#include "simulator/checks/checker.hpp"

namespace interlock::simulator {
namespace {

bool has_live_blocker(const Lock& lock, Mode mode) {
  return std::any_of(
      lock.resource->locks.begin(), lock.resource->locks.end(), [&](const Lock* holder) {
        return holder->overlaps(lock) && holder->owner->is_live() && holder->blocks(mode);
      });
}

class OrderChecker : public Checker {
 public:
  using Checker::Checker;

  // Reported positions must agree with the order that the applications can observe.
  void handle_queued(const Lock& lock, const Request& request) override {
    if (request.queued_event) {  // A position may be observed before earlier events.
      check_predecessor(lock, request);
    }
    visit_queued_waiters(lock, [&](const Lock& waiter, const Request& earlier) {
      // Its grant on arrival had passed the compatible waiters already.
      if (request.has_lost_grant && !are_in_conflict(earlier.mode, request.mode)) {
        return;
      }
      if (earlier.kind == request.kind && earlier.queued->step < request.submitted.step &&
          earlier.sequence >= request.sequence && !may_precede_handover(lock, request, earlier)) {
        throw Violation("order", "{} got a position ahead of {}", format_lock(lock),
                        format_lock(waiter));
      }
    });
  }

  // A waiter whose grant may be in flight proves nothing, unless that grant would conflict.
  void handle_grant(const Lock& lock, const Request& request) override {
    check_predecessor(lock, request);
    if (!request.is_subject_to_queue()) {
      return;
    }
    check_reported_waiters(lock, request);
    check_undelivered_grants(lock, request);
    // A new request may pass compatible waiters, but only on arrival.
    const bool has_strict_order = request.queued || request.kind != RequestKind::new_lock;
    visit_queued_waiters(lock, [&](const Lock& waiter, const Request& earlier) {
      if (was_ahead_at_grant(earlier, request) && !may_precede_handover(lock, request, earlier) &&
          (are_in_conflict(earlier.mode, request.mode) ||
           (has_strict_order && has_live_blocker(waiter, earlier.mode)))) {
        throw Violation("order", "{} overtook {}", format_lock(lock), format_lock(waiter));
      }
    });
  }

  void check_deadlines() override {
    model_.visit_pending_locks([this](const Lock& lock, const Request& request) {
      const TrueTime start_time = std::max(request.unblocked.time, lock.owner->suspended_time);
      const bool is_overdue = model_.has_propagated(start_time, model_.now.time) ||
                              (lock.owner->is_live() && !lock.owner->is_paused &&
                               model_.now.time > start_time + kMaxRebuildDelay);
      if (request.queued && is_overdue && !has_live_blocker(lock, request.mode) &&
          !may_have_predecessor(lock, request)) {
        throw Violation("liveness", "{} waits although nothing blocks it", format_lock(lock));
      }
    });
  }

 private:
  // A persistent grant lets its successor proceed while it waits for the log.
  static void check_predecessor(const Lock& lock, const Request& request) {
    const Lock* const predecessor = request.predecessor;
    // A demotion may have voided that grant.
    const bool is_predecessor_blocked =
        predecessor != nullptr && predecessor->request && lock.owner->is_live() &&
        lock.owner->role_epoch <= request.epoch && !lock.owner->is_demoted &&
        has_live_blocker(*predecessor, predecessor->request->mode);
    if (request.options.persistent ? is_predecessor_blocked
                                   : predecessor != nullptr || request.has_failed_predecessor) {
      throw Violation("order", "{} proceeded without the grant of its predecessor",
                      format_lock(lock));
    }
  }

  // Whether `request` may have reached a demoted node while that was still the master. `earlier`
  // had then reached only the successor, which awaits no demoted requester. The owner
  // counts as that node only if no other node has answered the lock.
  bool may_precede_handover(const Lock& lock, const Request& request,
                            const Request& earlier) const {
    const auto may_have_answered = [&](const auto& entry) {
      const Member& master = entry.second;
      const auto demotion = master.demotion_times.upper_bound(request.epoch);
      return ((&master == lock.owner && lock.masters.empty()) ||
              (lock.owner->is_demoted && lock.masters.contains(master.id))) &&
             demotion != master.demotion_times.end() && earlier.queued &&
             earlier.queued->time >= demotion->second &&
             request.submitted.time <=
                 demotion->second + model_.get_max_true_duration(kMaxHandoverTime);
    };
    return !(earlier.queued_event && earlier.queued_event->step < request.submitted.step) &&
           std::ranges::any_of(model_.members, may_have_answered);
  }

  // A `queued` event also binds an evicted node, which delivers grants until its lease expires.
  static void check_reported_waiters(const Lock& lock, const Request& request) {
    for (const Lock* waiter : lock.resource->locks) {
      if (!waiter->overlaps(lock) || !waiter->owner->is_live() || !waiter->request) {
        continue;
      }
      const Request& earlier = *waiter->request;
      if (earlier.queued_event && earlier.queued_event->step < request.submitted.step &&
          request.kind == RequestKind::new_lock && are_in_conflict(earlier.mode, request.mode)) {
        throw Violation("order", "{} overtook {}", format_lock(lock), format_lock(*waiter));
      }
    }
  }

  // An undelivered grant stays first, also through the failure of its master.
  static void check_undelivered_grants(const Lock& lock, const Request& request) {
    for (const Lock* other : lock.resource->locks) {
      if (other->overlaps(lock) && other->owner->is_live() && other->request &&
          other->request->accepted && !other->request->is_cancelled &&
          are_in_conflict(other->request->mode, request.mode)) {
        throw Violation("order", "{} overtook the undelivered grant of {}", format_lock(lock),
                        format_lock(*other));
      }
    }
  }

  template <typename Visitor>
  static void visit_queued_waiters(const Lock& lock, Visitor&& visit) {
    for (const Lock* waiter : lock.resource->locks) {
      if (waiter->overlaps(lock) && waiter->request && waiter->request->queued &&
          waiter->owner->is_live() && lock.owner->is_live()) {
        visit(*waiter, *waiter->request);
      }
    }
  }

  // A conversion is ahead of a new request only if it arrived before the master granted that one.
  static bool was_ahead_at_grant(const Request& earlier, const Request& granted) {
    if (earlier.kind == RequestKind::conversion && granted.kind == RequestKind::new_lock) {
      return earlier.queued && earlier.queued->step < granted.last_blocked_step;
    }
    return is_ahead_of(earlier, granted);
  }

  static bool may_have_predecessor(const Lock& lock, const Request& request) {
    return std::any_of(
        lock.resource->locks.begin(), lock.resource->locks.end(), [&](const Lock* waiter) {
          return waiter->overlaps(lock) && waiter->request &&
                 (!waiter->request->queued || is_ahead_of(*waiter->request, request));
        });
  }
};

}  // namespace

std::unique_ptr<Checker> make_order_checker(const Model& model) {
  return std::make_unique<OrderChecker>(model);
}

}  // namespace interlock::simulator
