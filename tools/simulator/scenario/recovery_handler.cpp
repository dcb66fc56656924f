#include "simulator/scenario/recovery_handler.hpp"

namespace interlock::simulator {
namespace {

constexpr Duration kMaxStepDelay = 10ms;

}  // namespace

RecoveryHandler::RecoveryHandler(CheckedCluster& cluster, Client& client, FaultInjector& injector,
                                 Workload& workload, Random& random)
    : cluster_(cluster),
      client_(client),
      injector_(injector),
      workload_(workload),
      random_(random) {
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

void RecoveryHandler::schedule_step(Recovery& recovery, Duration max_delay) {
  cluster_.get_scheduler().schedule_after(random_.draw_duration({}, max_delay),
                                          [this, &recovery] { run_step(recovery); });
}

void RecoveryHandler::run_step(Recovery& recovery) {
  const NodeId node = get_node(recovery.handler);
  if (cluster_.get_member(node) != recovery.handler) {
    return;
  }
  if (!client_.can_call(recovery.handler) ||
      std::any_of(
          recovery.adopted_locks.begin(), recovery.adopted_locks.end(),
          [](const ClientLock* lock) { return lock->is_pending() && !lock->model->held_mode; })) {
    schedule_step(recovery, kMaxStepDelay);
    return;
  }
  if (!recovery.retained_locks) {
    recovery.retained_locks = client_.list_retained_locks(node, recovery.recovered_member);
    adopt_locks(recovery);
    schedule_step(recovery, kMaxStepDelay);
  } else if (!recovery.retained_locks->empty() && random_.draw_chance(70)) {
    client_.release_retained_lock(node, recovery.recovered_member,
                                  recovery.retained_locks->back().name);
    recovery.retained_locks->pop_back();
    schedule_step(recovery, kMaxStepDelay);
  } else if (injector_.are_recoveries_delayed()) {
    schedule_step(recovery, kMaxStepDelay);
  } else {
    client_.complete_recovery(node, recovery.recovered_member);
  }
}

void RecoveryHandler::adopt_locks(Recovery& recovery) {
  for (const Resource& resource : cluster_.get_history().get_model().resources) {
    for (const Lock* lock : std::vector(resource.locks)) {
      if (lock->owner->id != recovery.recovered_member || lock->owner->is_recovered ||
          !lock->held_mode || !random_.draw_chance(50)) {
        continue;
      }
      if (ClientLock* adopted = client_.request_lock(get_node(recovery.handler), nullptr,
                                                     resource.name, *lock->held_mode, {}, true)) {
        recovery.adopted_locks.push_back(adopted);
        workload_.add_cached_lock(*adopted);
      }
    }
  }
}

}  // namespace interlock::simulator
