#include "bench/failure.hpp"
#include "bench/outcome.hpp"
#include "bench/workloads/workloads.hpp"

namespace interlock::bench {

std::unique_ptr<HistoryFindings> check_run_history(const Plan& plan, MonotonicTime origin) {
  if (plan.options.backend == BackendKind::none) {
    return nullptr;
  }
  auto findings = std::make_unique<HistoryFindings>();
  const Window window = make_measured_window(plan, origin);
  const auto record_handoff = [&](const checker::HandoffSample& sample) {
    if (window.contains(sample.request_time)) {
      findings->handoff.record_duration(sample.delay);
    }
    if (sample.name == kHotTableName && sample.mode == Mode::EX && !sample.is_conversion) {
      findings->ddl_grant_delay.record_duration(sample.delay);
    } else if (sample.name == kHotTableName && sample.mode == Mode::CW) {
      findings->waiter_grant_delay.record_duration(sample.delay);
    }
  };
  const auto record_deadlock = [&](const checker::DeadlockSample& sample) {
    if (window.contains(sample.request_time)) {
      findings->deadlock_resolution.record_duration(sample.resolution);
      if (sample.name.starts_with(kCyclePrefix)) {
        findings->cycle_resolution.record_duration(sample.resolution);
      }
    }
    if (sample.name == kHotTableName || sample.name.starts_with(kHotRowPrefix)) {
      findings->upgrade_resolution.record_duration(sample.resolution);
    }
  };
  // One host's history shows neither every blocker nor whole cycles.
  const checker::CheckOptions options =
      plan.is_across_hosts() ? checker::CheckOptions{.is_partial = true}
                             : checker::CheckOptions{false, record_handoff, record_deadlock};
  const Result<checker::CheckReport> report =
      checker::check_history(plan.history_directory, options);
  if (!report.is_ok()) {
    throw Failure("cannot check the history: " + report.get_status().get_message());
  }
  findings->report = *report;
  return findings;
}

}  // namespace interlock::bench
