#include "workload.hpp"

#include "application_faults.hpp"

namespace audit {

Task request_with_random_options(Driver& driver, TrackedLock& lock, interlock::Mode mode) {
  const std::int64_t percentile = driver.draw_below(100);
  const bool has_timeout = percentile >= 2 && percentile < 6;
  const Time timeout = has_timeout ? 1 + driver.draw_below(20 * kMillisecond) : 0;
  lock.request_mode({mode, timeout, percentile < 2});
  if (percentile == 6) {
    co_await driver.sleep_at_most(2 * kMillisecond);
    lock.cancel_request();
  }
  co_await lock.await_outcome();
}

Task retain_value(Driver& driver, std::string name) {
  TrackedLock lock(driver, nullptr, std::move(name), Role::probe);
  while (!lock.is_granted()) {
    co_await driver.sleep_for(0);
    co_await lock.request_mode({interlock::Mode::NL});
  }
  lock.detach_lock();
}

Task inject_stalls(Driver& driver, const Workload& workload) {
  const std::string name = fmt::format("stall-{}", driver.incarnation.node);
  while (true) {
    co_await driver.sleep_for(50 * kMillisecond);
    if (const std::optional<Time> duration = claim_fault(workload.fault_directory, name)) {
      std::this_thread::sleep_for(std::chrono::microseconds(*duration));
    }
  }
}

Task repeat_scenario(Driver& driver, const Workload& workload,
                     Task (*run_scenario)(Driver&, const Workload&)) {
  while (true) {
    co_await driver.sleep_at_most(200 * kMillisecond);
    co_await run_scenario(driver, workload);
  }
}

}  // namespace audit
