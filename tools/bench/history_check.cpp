#include <boost/unordered/unordered_flat_set.hpp>

#include "base/name.hpp"
#include "bench/failure.hpp"
#include "bench/outcome.hpp"
#include "bench/workloads/large_deadlocks.hpp"
#include "bench/workloads/name_encoding.hpp"
#include "bench/workloads/workloads.hpp"

namespace interlock::bench {
namespace {

// A set of encoded names, whose bytes need not reveal their text.
class NameSet {
 public:
  explicit NameSet(const Plan& plan) : encoding_(plan.name_encoding) {}

  void add_text_name(std::string_view name) {
    hashes_.insert(HashedName(encode_name(encoding_, name)).hash);
  }
  bool contains(std::string_view encoded_name) const {
    return hashes_.contains(HashedName(encoded_name).hash);
  }

 private:
  NameEncoding encoding_;
  boost::unordered_flat_set<std::uint64_t> hashes_;
};

NameSet list_cycle_names(const Plan& plan) {
  NameSet names(plan);
  const auto add_cycle = [&](std::uint64_t cycle, std::uint32_t length) {
    for (std::uint32_t row = 0; row < length; ++row) {
      names.add_text_name(fmt::format("{}{}/{}", kCyclePrefix, cycle, row));
    }
  };
  if (plan.options.workload == WorkloadKind::deadlocks) {
    const GroupSchedule schedule = make_wait_group_schedule(plan, Category::cycle);
    for (std::uint64_t cycle = 0; cycle < schedule.count_groups_before(plan.load_end); ++cycle) {
      add_cycle(cycle, schedule.get_member_count(cycle));
    }
  } else if (is_large_deadlock(plan.options.workload)) {
    const LargeDeadlock deadlock(plan);
    const std::uint64_t cycle_count = deadlock.count_groups(plan) * deadlock.cycle_count;
    for (std::uint64_t cycle = 0; cycle < cycle_count; ++cycle) {
      add_cycle(cycle, deadlock.cycle_length);
    }
  }
  return names;
}

// The names that the upgraders of `hot-table` convert.
NameSet list_upgraded_names(const Plan& plan) {
  NameSet names(plan);
  names.add_text_name(kHotTableName);
  if (plan.options.workload == WorkloadKind::hot_table) {
    const GroupSchedule schedule = make_hot_table_schedule(plan);
    for (std::uint64_t group = 0; group < schedule.count_groups_before(plan.load_end); ++group) {
      names.add_text_name(fmt::format("{}{}", kHotRowPrefix, group));
    }
  }
  return names;
}

}  // namespace

std::unique_ptr<HistoryFindings> check_run_history(const Plan& plan, MonotonicTime origin) {
  if (plan.options.backend == BackendKind::none) {
    return nullptr;
  }
  auto findings = std::make_unique<HistoryFindings>();
  const Window window = make_measured_window(plan, origin);
  const std::string hot_table = encode_name(plan.name_encoding, kHotTableName);
  const NameSet cycle_names = list_cycle_names(plan);
  const NameSet upgraded_names = list_upgraded_names(plan);
  const auto record_handoff = [&](const checker::HandoffSample& sample) {
    if (window.contains(sample.request_time)) {
      findings->handoff.record_duration(sample.delay);
    }
    if (sample.name == hot_table && sample.mode == Mode::EX && !sample.is_conversion) {
      findings->ddl_grant_delay.record_duration(sample.delay);
    } else if (sample.name == hot_table && sample.mode == Mode::CW) {
      findings->waiter_grant_delay.record_duration(sample.delay);
    }
  };
  const auto record_deadlock = [&](const checker::DeadlockSample& sample) {
    if (window.contains(sample.request_time)) {
      findings->deadlock_resolution.record_duration(sample.resolution);
      if (cycle_names.contains(sample.name)) {
        findings->cycle_resolution.record_duration(sample.resolution);
      }
    }
    if (upgraded_names.contains(sample.name)) {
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
