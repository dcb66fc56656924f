#include "simulator/scenario/upgrade_schedule.hpp"

namespace interlock::simulator {

UpgradeSchedule::UpgradeSchedule(std::uint64_t seed)
    : random_(~seed * 3),
      initial_version_(random_.draw_chance(33) ? kMinProtocolVersion + seed % (kMaxProtocolVersion -
                                                                               kMinProtocolVersion)
                                               : kMaxProtocolVersion) {}

void UpgradeSchedule::schedule_finalization(CheckedCluster& cluster, FaultInjector& injector,
                                            const FaultSchedule& schedule) {
  if (initial_version_ == kMaxProtocolVersion || random_.draw_chance(20)) {
    return;
  }
  const Duration delay = random_.draw_duration({}, random_.draw_choice({20ms, 200ms, 3000ms}));
  cluster.get_scheduler().schedule_after(delay, [&injector, &schedule] {
    if (!schedule.is_finishing()) {
      injector.finalize_upgrade();
    }
  });
}

}  // namespace interlock::simulator
