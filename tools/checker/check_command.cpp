// `interlock check`: judges recorded client histories against the five promises.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "checker/checker.hpp"
#include "cli/command.hpp"

namespace interlock::cli {
namespace {

struct CheckCommandOptions {
  std::string directory;
  checker::CheckOptions check;
  bool is_json = false;
};

double to_seconds(MonotonicTime time) {
  return std::chrono::duration<double>(time.time_since_epoch()).count();
}

std::string_view get_promise_name(std::size_t index) {
  return checker::get_promise_name(static_cast<checker::Promise>(index));
}

template <typename Period>
nlohmann::json format_summary(const checker::DurationSummary& summary) {
  const auto format_duration = [&](Duration duration) {
    return summary.sample_count == 0
               ? nlohmann::json()
               : nlohmann::json(std::chrono::duration<double, Period>(duration).count());
  };
  return {{"count", summary.sample_count},
          {"p50", format_duration(summary.p50)},
          {"p99", format_duration(summary.p99)},
          {"max", format_duration(summary.max)}};
}

nlohmann::json format_report(const checker::CheckReport& report) {
  nlohmann::json document = {
      {"violation_count", report.violation_count},
      {"violations", nlohmann::json::array()},
      {"checked_fraction", report.checked_fraction},
      {"file_count", report.file_count},
      {"record_count", report.record_count},
      {"request_count", report.request_count},
      {"queued_count", report.queued_count},
      {"deadlock_count", report.deadlock_count},
      {"unverified_deadlock_count", report.unverified_deadlock_count},
      {"eviction_count", report.eviction_count},
      {"handoff_us", format_summary<std::micro>(report.handoff)},
      {"deadlock_resolution_ms", format_summary<std::milli>(report.deadlock_resolution)}};
  for (std::size_t index = 0; index < checker::kPromiseCount; ++index) {
    document["violation_counts"][std::string(get_promise_name(index))] =
        report.violation_counts[index];
  }
  for (const checker::Violation& violation : report.violations) {
    document["violations"].push_back({{"promise", checker::get_promise_name(violation.promise)},
                                      {"time_s", to_seconds(violation.time)},
                                      {"description", violation.description}});
  }
  return document;
}

void print_report(const checker::CheckReport& report) {
  fmt::print("{} records in {} files, covering {:g}% of the resource names\n", report.record_count,
             report.file_count, 100 * report.checked_fraction);
  fmt::print("{} requests, {} queued, {} deadlock victims ({} unverified), {} evictions\n\n",
             report.request_count, report.queued_count, report.deadlock_count,
             report.unverified_deadlock_count, report.eviction_count);
  for (std::size_t index = 0; index < checker::kPromiseCount; ++index) {
    const std::uint64_t count = report.violation_counts[index];
    fmt::print("{:<14} {}\n", get_promise_name(index),
               count == 0 ? "ok" : fmt::format("FAILED, violations: {}", count));
  }
  if (!report.violations.empty()) {
    fmt::print("\nThe first {} of {} violations:\n", report.violations.size(),
               report.violation_count);
  }
  for (const checker::Violation& violation : report.violations) {
    fmt::print("{:.6f} s  {}: {}\n", to_seconds(violation.time),
               checker::get_promise_name(violation.promise), violation.description);
  }
}

int run_check(const CheckCommandOptions& options) {
  const Result<checker::CheckReport> report =
      checker::check_history(options.directory, options.check);
  if (!report.is_ok()) {
    return report_status(report.get_status());
  }
  if (options.is_json) {
    print_json(format_report(*report));
  } else {
    print_report(*report);
  }
  return report->violation_count == 0 ? kExitSuccess : kExitFailure;
}

CommandRunner define_check_command(CLI::App& command) {
  auto options = std::make_shared<CheckCommandOptions>();
  command.add_option("directory", options->directory, "Written by `interlock bench --history`")
      ->type_name("DIR")
      ->required();
  command.add_flag("--partial", options->check.is_partial,
                   "DIR lacks some clients, such as those of other hosts");
  add_json_flag(command, options->is_json);
  return [options] { return run_check(*options); };
}

const CommandRegistration kRegistration("check", kCheckDescription, define_check_command);

}  // namespace
}  // namespace interlock::cli
