// The text form of a report. It is made from the JSON form, so the two cannot disagree.
#include <fmt/format.h>

#include "bench/benchmark.hpp"

namespace interlock::bench {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxViolationLineCount = 10;
constexpr std::size_t kMaxFaultLineCount = 20;

struct Row {
  const char* pointer;
  const char* label;
};

// A row is left out if the report lacks its key, or has no sample for it.
constexpr std::array kLoadRows{
    Row{"/session_model", "session model"},
    Row{"/sessions", "sessions"},
    Row{"/offered_requests_per_s", "offered requests/s"},
    Row{"/requests_per_s", "achieved requests/s"},
    Row{"/commits_per_s", "commits/s"},
    Row{"/live_resources", "live resources"},
    Row{"/transaction_lock_time_us", "lock time per transaction (us)"},
    Row{"/request_latency_us", "request latency (us)"},
    Row{"/idle_round_trip_us", "idle round trip (us)"},
    Row{"/handoff_us", "handoff (us)"},
    Row{"/deadlock_resolution_ms", "deadlock resolution (ms)"},
    Row{"/think_overshoot_us", "think overshoot (us)"},
    Row{"/messages_per_request", "messages per request"},
    Row{"/packets_per_request", "packets per request"},
    Row{"/cpu_us_per_request", "CPU per request (us)"},
    Row{"/generator_cpu_us_per_request", "  of the load generator"},
    Row{"/bytes_per_lock", "bytes per lock"},
    Row{"/page_cache/down_conversion_count", "cached locks converted down"},
    Row{"/unrelated/transaction_lock_time_us", "unrelated lock time (us)"},
    Row{"/unrelated/aborted_count", "unrelated aborts"},
    Row{"/buyers/transaction_lock_time_us", "lock time of buyers (us)"},
    Row{"/ddl/transaction_lock_time_us", "DDL lock time (us)"},
    Row{"/hot_table/table_victims_per_group", "victims per 8 table upgraders"},
    Row{"/hot_table/row_victims_per_group", "victims per 8 row upgraders"},
    Row{"/hot_table/other_victim_count", "victims among holders and DDL"},
    Row{"/hot_table/upgrade_resolution_ms", "upgrade resolution (ms)"},
    Row{"/hot_table/ddl_grant_delay_ms", "DDL grant after release (ms)"},
    Row{"/hot_table/waiter_grant_delay_ms", "waiter grant after DDL (ms)"},
    Row{"/hot_table/ddl_lock_time_ms", "DDL lock time (ms)"},
    Row{"/deadlocks/cycle_count", "cycles"},
    Row{"/deadlocks/cycles_with_one_victim", "cycles with exactly one victim"},
    Row{"/deadlocks/chain_victim_count", "victims among open chains"},
    Row{"/deadlocks/cycle_resolution_ms", "cycle resolution (ms)"},
    Row{"/deadlocks/lock_time_after_closing_us", "lock time after closing (us)"},
};

constexpr std::array kFaultRows{
    Row{"/rebuilt_resource_count", "rebuilt resources"},
    Row{"/stall_seconds", "stall (transaction-seconds)"},
    Row{"/survivor_lock_time_us", "lock time of survivors (us)"},
    Row{"/survivor_request_latency_us", "requests of survivors (us)"},
    Row{"/survivor_retryable_count", "refusals on survivors"},
    Row{"/conflict_free_request_latency_us", "conflict-free requests (us)"},
    Row{"/unaffected_request_latency_us", "probes among survivors (us)"},
    Row{"/lock_time_after_recovery_us", "lock time after recovery (us)"},
    Row{"/max_request_delay_ms", "worst request delay (ms)"},
};

constexpr std::array kBookingRows{
    Row{"/sessions", "sessions"},
    Row{"/bookings_per_s", "confirmed bookings/s"},
    Row{"/booking_latency_ms", "time to the answer (ms)"},
    Row{"/max_confirmation_gap_ms", "longest gap (ms)"},
    Row{"/sold_out_count", "orders sold out"},
    Row{"/failed_count", "orders failed or unanswered"},
    Row{"/deadlock_count", "deadlocks retried"},
    Row{"/eviction_count", "evictions"},
    Row{"/page_received_count", "pages received with grants"},
    Row{"/page_read_count", "pages read"},
    Row{"/page_write_count", "pages written"},
    Row{"/checkpoint_count", "checkpoints"},
    Row{"/cold_start_ms", "cold start (ms)"},
    Row{"/audit/confirmed_count", "audited confirmations"},
    Row{"/audit/damaged_confirmed_count", "  missing or partial"},
    Row{"/audit/double_sold_seat_count", "seats sold twice"},
    Row{"/audit/partial_unconfirmed_count", "unconfirmed partial bookings"},
};

constexpr std::array kPhaseRows{
    Row{"/requests_per_s", "  achieved requests/s"},
    Row{"/retryable_count", "  retryable errors"},
    Row{"/committed_lock_time_us", "  lock time if committed (us)"},
    Row{"/start_delay_us", "  start delay (us)"},
    Row{"/max_memory_bytes", "  most memory (bytes)"},
};

std::string format_line(std::string_view label, std::string_view text) {
  return fmt::format("  {:<32}{}\n", label, text);
}

std::string format_number(const json& value) {
  if (!value.is_number_float()) {
    return value.is_string() ? value.get<std::string>() : value.dump();
  }
  const double number = value.get<double>();
  return fmt::format("{:.{}f}", number, number >= 100 ? 0 : number >= 10 ? 1 : 2);
}

std::string format_percentiles(const json& summary) {
  std::string text;
  for (const char* key : {"p50", "p99", "p999", "max"}) {
    const json& value = summary.at(key);
    text += fmt::format("{} {:<9}", key, value.is_null() ? "aborted" : format_number(value));
  }
  return text + fmt::format("of {}", summary.at("count").dump());
}

std::string format_rows(const json& report, std::span<const Row> rows) {
  std::string text;
  for (const Row& row : rows) {
    const json value = report.value(json::json_pointer(row.pointer), json());
    if (value.is_object() ? value.at("count") != 0 : !value.is_null()) {
      text += format_line(row.label,
                          value.is_object() ? format_percentiles(value) : format_number(value));
    }
  }
  return text;
}

std::string format_memory(const json& timeline) {
  if (timeline.empty()) {
    return {};
  }
  const auto get_mebibytes = [](const json& sample) {
    return sample.at("rss_bytes").get<std::uint64_t>() >> 20;
  };
  return format_line(
      "total RSS (MiB)",
      fmt::format("{} at the start, {} halfway, {} at the end", get_mebibytes(timeline.front()),
                  get_mebibytes(timeline[timeline.size() / 2]), get_mebibytes(timeline.back())));
}

std::string format_outcomes(const json& report) {
  constexpr std::array kOutcomes{Row{"deadlock_count", "deadlock victims"},
                                 Row{"retryable_count", "retryable errors"},
                                 Row{"error_count", "other errors"},
                                 Row{"unfinished_count", "unfinished"},
                                 Row{"refused_count", "refused"},
                                 Row{"failed_node_transaction_count", "on failed nodes"}};
  std::string text = report.at("committed_count").dump() + " committed";
  for (const Row& outcome : kOutcomes) {
    if (const json& count = report.at(outcome.pointer); count != 0) {
      text += fmt::format(", {} {}", count.dump(), outcome.label);
    }
  }
  return format_line("transactions", text) +
         format_line("evictions", report.at("eviction_count").dump()) +
         format_line("demotions", report.at("demotion_count").dump()) +
         format_line("thrashing periods", report.at("thrashing_period_count").dump());
}

// A single phase without refusals would repeat the totals.
std::string format_phases(const json& report) {
  const json& phases = report.at("phases");
  std::string text;
  for (const json& phase : phases) {
    if (phases.size() > 1 || phase.at("retryable_count") != 0) {
      text +=
          format_line(fmt::format("phase from {} s", format_number(phase.at("time_s"))),
                      format_number(phase.at("offered_requests_per_s")) + " requests/s offered") +
          format_rows(phase, kPhaseRows);
    }
  }
  return text;
}

std::string format_faults(const json& report) {
  std::string text;
  const json& faults = report.at("faults");
  for (std::size_t index = 0; index < std::min(faults.size(), kMaxFaultLineCount); ++index) {
    const json& fault = faults[index];
    const json& recovery = fault.at("recovery_ms");
    text +=
        format_line(fmt::format("{} {} at {} s", fault.at("action").get<std::string>(),
                                fault.at("nodes").dump(), format_number(fault.at("time_s"))),
                    recovery.is_null() ? "-" : "recovered in " + format_number(recovery) + " ms");
  }
  if (faults.size() > kMaxFaultLineCount) {
    text += format_line("later faults", std::to_string(faults.size() - kMaxFaultLineCount));
  }
  if (report.at("recovery_ms").is_null()) {
    text += format_line("recovery", "did not complete");
  }
  return text.empty() ? text : text + format_rows(report, kFaultRows);
}

std::string format_check(const json& report) {
  if (report.at("violation_count").is_null()) {
    return format_line("history", "not checked: this backend takes no locks");
  }
  std::string text =
      format_line("history", fmt::format("{} violations; {:.0f}% of the names checked; scope: {}",
                                         report.at("violation_count").dump(),
                                         100 * report.at("checked_fraction").get<double>(),
                                         report.at("check_scope").get<std::string>()));
  const json& violations = report.at("violations");
  for (std::size_t index = 0; index < std::min(violations.size(), kMaxViolationLineCount);
       ++index) {
    text += fmt::format("    {}\n", violations[index].get<std::string>());
  }
  if (const json missing = report.value("missing_nodes", json::array()); !missing.empty()) {
    text += format_line("nodes with no results", missing.dump());
  }
  return text;
}

}  // namespace

std::string format_report(const json& report) {
  std::string text =
      fmt::format("{} on {}: {} nodes, {} s\n", report.at("workload").get<std::string>(),
                  report.at("backend").get<std::string>(), report.at("nodes").dump(),
                  format_number(report.at("duration_s")));
  if (report.contains("audit")) {
    return text + format_rows(report, kBookingRows);
  }
  text += format_rows(report, kLoadRows) + format_memory(report.at("memory_timeline")) +
          format_outcomes(report) + format_phases(report) + format_faults(report) +
          format_check(report);
  for (const json& comparison : report.value("comparisons", json::array())) {
    text += "\n" + format_report(comparison);
  }
  return text;
}

}  // namespace interlock::bench
