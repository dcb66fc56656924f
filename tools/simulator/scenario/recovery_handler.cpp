#include "simulator/scenario/recovery_handler.hpp"

namespace interlock::simulator {
namespace {

constexpr Duration kMaxStepDelay = 10ms;

}  // namespace

RecoveryHandler::RecoveryHandler(CheckedCluster& cluster, Client& client, FaultInjector& injector,
                                 Workload& workload, Random& random, bool is_extended)
    : cluster_(cluster),
      client_(client),
      injector_(injector),
      workload_(workload),
      random_(random),
      is_extended_(is_extended) {
  cluster.add_observer(*this);
}

void RecoveryHandler::handle_event(NodeId node, const EngineEvent& event) {
  if (event.event.type != EventType::recovery_requested) {
    return;
  }
  const Incarnation incarnation = event.event.incarnation;
  Recovery& recovery = recoveries_.emplace_back(
      Recovery{cluster_.get_member(node), make_member_id(incarnation.node, incarnation.number)});
  if (!random_.draw_chance(15)) {
    schedule_step(recovery, kMaxStepDelay);
    return;
  }
  // The handler's own time counts against no bound but that of deadlocks.
  const Duration duration = random_.draw_chance(10) ? 11s : random_.draw_duration({}, 800ms);
  injector_.record_fault("slow_recovery", {.can_delay_detection = false}, duration,
                         [this, &recovery] { run_step(recovery); });
}

void RecoveryHandler::handle_withdrawn_recovery(NodeId node, MemberId failed) {
  cluster_.increment_counter("operation", "withdraw_recovery");
  for (Recovery& recovery : recoveries_) {
    recovery.is_finished |=
        recovery.handler == cluster_.get_member(node) && recovery.recovered_member == failed;
  }
}

void RecoveryHandler::schedule_step(Recovery& recovery, Duration max_delay) {
  cluster_.get_scheduler().schedule_after(random_.draw_duration({}, max_delay),
                                          [this, &recovery] { run_step(recovery); });
}

void RecoveryHandler::run_step(Recovery& recovery) {
  const NodeId node = get_node(recovery.handler);
  if (cluster_.get_member(node) != recovery.handler || recovery.is_finished) {
    return;
  }
  if (is_extended_ && client_.can_call(recovery.handler) && cluster_.is_handler_running(node) &&
      random_.draw_chance(kill_percent_)) {
    kill_handler(recovery.handler);
  }
  if (!client_.can_call(recovery.handler) || !cluster_.is_handler_running(node) ||
      std::any_of(
          recovery.adopted_locks.begin(), recovery.adopted_locks.end(),
          [](const ClientLock* lock) { return lock->is_pending() && !lock->model->held_mode; })) {
    schedule_step(recovery, kMaxStepDelay);
    return;
  }
  if (!recovery.retained_locks) {
    recovery.retained_locks = client_.list_retained_locks(node, recovery.recovered_member);
    if (!is_extended_) {
      adopt_locks(recovery);
    }
    schedule_step(recovery, kMaxStepDelay);
  } else if (is_extended_ && !recovery.has_adopted &&
             (!recovery.retained_locks->empty() || random_.draw_chance(70))) {
    adopt_listed_locks(recovery);
    schedule_step(recovery, kMaxStepDelay);
  } else if (!recovery.retained_locks->empty() && random_.draw_chance(70)) {
    client_.release_retained_lock(node, recovery.recovered_member,
                                  recovery.retained_locks->back().name);
    recovery.retained_locks->pop_back();
    schedule_step(recovery, kMaxStepDelay);
  } else if (injector_.are_recoveries_delayed()) {
    schedule_step(recovery, kMaxStepDelay);
  } else {
    recovery.is_finished = true;
    client_.complete_recovery(node, recovery.recovered_member);
  }
}

void RecoveryHandler::adopt_listed_locks(Recovery& recovery) {
  recovery.has_adopted = !recovery.retained_locks->empty();
  for (const RetainedLock& lock : *recovery.retained_locks) {
    if (ClientLock* adopted = random_.draw_chance(50)
                                  ? client_.request_lock(get_node(recovery.handler), nullptr,
                                                         lock.name, lock.mode, {}, true, lock.range)
                                  : nullptr) {
      recovery.adopted_locks.push_back(adopted);
      workload_.add_cached_lock(*adopted);
    }
  }
}

// Its locks end as those of a closed connection. Its successor starts each recovery again.
void RecoveryHandler::kill_handler(MemberId handler) {
  const NodeId node = get_node(handler);
  cluster_.set_handler_running(node, false);
  kill_percent_ /= 2;
  injector_.record_fault("handler_kill", {.can_delay_detection = false},
                         random_.draw_duration({}, random_.draw_choice({20ms, 300ms, 2000ms})),
                         [this, node, handler] {
                           if (cluster_.get_member(node) == handler) {
                             cluster_.set_handler_running(node, true);
                           }
                         });
  for (Recovery& recovery : recoveries_) {
    if (recovery.handler != handler || recovery.is_finished) {
      continue;
    }
    for (ClientLock* lock : std::exchange(recovery.adopted_locks, {})) {
      if (lock->exists() && !lock->is_lowering) {
        client_.release_lock(*lock, {.invalidate_value = true, .orphan = true});
      }
    }
    recovery.retained_locks.reset();
    recovery.has_adopted = false;
  }
}

void RecoveryHandler::adopt_locks(Recovery& recovery) {
  for (const Resource& resource : cluster_.get_history().get_model().resources) {
    for (const Lock* lock : std::vector(resource.locks)) {
      if (lock->owner->id != recovery.recovered_member || lock->owner->is_recovered ||
          !lock->held_mode || !client_.can_use_name(get_node(recovery.handler), resource.name) ||
          !random_.draw_chance(50)) {
        continue;
      }
      if (ClientLock* adopted =
              client_.request_lock(get_node(recovery.handler), nullptr, resource.name,
                                   *lock->held_mode, {}, true, lock->range)) {
        recovery.adopted_locks.push_back(adopted);
        workload_.add_cached_lock(*adopted);
      }
    }
  }
}

}  // namespace interlock::simulator
