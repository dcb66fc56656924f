#include "bench/report.hpp"

#include "bench/clock.hpp"
#include "bench/usage_sampler.hpp"
#include "bench/workloads/contention.hpp"
#include "bench/workloads/large_deadlocks.hpp"
#include "bench/workloads/workloads.hpp"

namespace interlock::bench {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxTimelineSize = 60;

json divide_or_null(double numerator, double denominator) {
  return denominator > 0 ? json(std::round(numerator / denominator * 1000) / 1000) : json();
}

json express_duration(std::optional<Duration> duration, Duration unit) {
  return duration ? divide_or_null(duration->count(), unit.count()) : json();
}

// Summarizes the `count` lowest samples.
json summarize_samples(const Histogram& histogram, std::uint64_t count, Duration unit) {
  const auto express = [&](double quantile) {
    const double rank = quantile * static_cast<double>(count);
    return count == 0
               ? json()
               : express_duration(histogram.get_quantile(
                                      rank / static_cast<double>(histogram.get_sample_count())),
                                  unit);
  };
  return {{"count", count},
          {"p50", express(0.5)},
          {"p99", express(0.99)},
          {"p999", express(0.999)},
          {"max", express(1)}};
}

void add_parameters(json& report, const Plan& plan) {
  const Options& options = plan.options;
  report["workload"] = kWorkloadNames.at(static_cast<std::size_t>(options.workload));
  report["backend"] = kBackendNames.at(static_cast<std::size_t>(options.backend));
  report["session_model"] = kSessionModelNames.at(static_cast<std::size_t>(options.session_model));
  report["nodes"] = plan.node_count;
  report["sessions"] = plan.is_trace() ? json() : json(plan.session_count);
  report["regions"] = options.region_count;
  report["acquire_all"] = options.acquires_all;
  report["names"] = kNameEncodingNames.at(static_cast<std::size_t>(plan.name_encoding));
  report["added_round_trip_us"] = options.round_trip_us;
  report["seed"] = options.seed;
  report["settings"] = options.config_settings;
  report["offered_requests_per_s"] = plan.offered_rate > 0 ? json(plan.offered_rate) : json();
}

std::uint64_t count_aborts(const CategoryResults& results) {
  return results.deadlock_count + results.retryable_count + results.error_count +
         results.unfinished_count;
}

json list_refusal_counts(const Statistics& statistics) {
  return {{"limit", statistics.limit_refusal_count},
          {"queue_overload", statistics.queue_overload_refusal_count},
          {"master_overload", statistics.master_overload_refusal_count},
          {"thrashing", statistics.thrashing_refusal_count},
          {"recovery", statistics.recovery_refusal_count},
          {"disk_outage", statistics.disk_outage_refusal_count}};
}

void add_load(json& report, const Plan& plan, const Results& results) {
  const auto total = std::make_unique<CategoryResults>();
  for (std::size_t index = 0; index < kLoadCategoryCount; ++index) {
    total->merge_results(results.categories.at(index));
  }
  const double seconds =
      get_seconds(plan.has_window_end ? plan.window_end - plan.window_start
                                      : std::max(plan.load_end, results.last_completion_offset));
  const std::uint64_t aborted_count = count_aborts(*total);
  const std::uint64_t started_count =
      plan.is_trace() ? plan.measured_trace_transaction_count : total->started_count;
  const CategoryResults& main = results.get_category(Category::main);
  report.update({
      {"duration_s", seconds},
      {"requests_per_s", divide_or_null(results.achieved_request_count, seconds)},
      {"request_count", total->request_latency.get_sample_count()},
      {"committed_count", total->committed_count},
      {"aborted_count", aborted_count},
      {"deadlock_count", total->deadlock_count},
      {"retryable_count", total->retryable_count},
      {"error_count", total->error_count},
      {"unfinished_count", total->unfinished_count},
      {"refused_count", total->refused_count},
      {"failed_node_transaction_count",
       started_count - total->committed_count - aborted_count - total->refused_count},
      {"peak_busy_session_count", results.peak_session_count},
      {"transaction_lock_time_us", summarize_histogram(main.lock_time, 1us)},
      {"committed_lock_time_us", summarize_samples(main.lock_time, main.committed_count, 1us)},
      {"request_latency_us", summarize_histogram(main.request_latency, 1us)},
      {"max_request_delay_ms", express_duration(results.max_request_delay, 1ms)},
      {"preload_s", express_duration(results.preload_time, 1s)},
      {"think_overshoot_us", summarize_histogram(results.think_overshoot, 1us)},
      {"idle_round_trip_us",
       summarize_histogram(results.get_category(Category::idle_probe).request_latency, 1us)},
  });
}

bool is_sample_taken(const UsageSample& sample) { return sample.resident_size != 0; }

// A trace need not be steady, so it is represented by its peak, and a workload by its median.
UsageSample select_sample(const Plan& plan, std::vector<UsageSample> samples) {
  std::erase_if(samples, std::not_fn(is_sample_taken));
  std::sort(samples.begin(), samples.end(), [](const UsageSample& left, const UsageSample& right) {
    return std::tie(left.live_resource_count, left.lock_count) <
           std::tie(right.live_resource_count, right.lock_count);
  });
  if (samples.empty()) {
    return {};
  }
  return plan.is_trace() ? samples.back() : samples[samples.size() / 2];
}

void add_usage(json& report, const Plan& plan, const Results& results) {
  const std::vector<UsageSample> samples(results.samples.begin(),
                                         results.samples.begin() + get_sample_count(plan));
  const UsageSample selected = select_sample(plan, samples);
  const auto request_count = static_cast<double>(results.sampled_request_count);
  report["live_resources"] = selected.live_resource_count;
  report["lock_count"] = selected.lock_count;
  report["bytes_per_lock"] =
      divide_or_null(selected.resident_size - selected.generator_size, selected.lock_count);
  const Statistics& counts = results.window_counts;
  report["messages_per_request"] = divide_or_null(counts.sent_message_count, request_count);
  report["packets_per_request"] = divide_or_null(counts.sent_packet_count, request_count);
  report["message_counts"] = {{"total", counts.sent_message_count},
                              {"membership", counts.sent_membership_message_count},
                              {"recall", counts.recall_count},
                              {"deadlock", counts.sent_deadlock_message_count},
                              {"rebuild", counts.sent_rebuild_message_count},
                              {"witness", counts.sent_witness_message_count}};
  report["cpu_us_per_request"] = divide_or_null(get_seconds(results.cpu_time) * 1e6, request_count);
  // An event loop alternates between the two too often to time them.
  for (const auto& [key, time] :
       {std::pair("generator_cpu_us_per_request", results.generator_cpu_time),
        {"product_cpu_us_per_request", results.cpu_time - results.generator_cpu_time}}) {
    report[key] = plan.has_blocking_sessions()
                      ? divide_or_null(get_seconds(time) * 1e6, request_count)
                      : json();
  }
  json& timeline = report["memory_timeline"] = json::array();
  const auto last = std::find_if(samples.rbegin(), samples.rend(), is_sample_taken);
  const auto count = static_cast<std::size_t>(samples.rend() - last);
  const std::size_t stride = (std::max<std::size_t>(count, 2) - 2) / kMaxTimelineSize + 1;
  for (std::size_t index = 0; index < count; index += stride) {
    if (is_sample_taken(samples[index])) {
      timeline.push_back({{"time_s", express_duration(get_sample_offset(plan, index), 1s)},
                          {"rss_bytes", samples[index].resident_size},
                          {"generator_bytes", samples[index].generator_size},
                          {"live_resources", samples[index].live_resource_count}});
    }
  }
}

// Returns the largest sample in `phase` of the nodes' memory, less the load generator's.
json get_max_node_memory(const Plan& plan, const Phase& phase, const Results& results) {
  std::uint64_t size = 0;
  for (std::size_t index = 0; index < get_sample_count(plan); ++index) {
    const Duration offset = plan.window_start + get_sample_offset(plan, index);
    const UsageSample& sample = results.samples.at(index);
    if (offset >= phase.start && offset < phase.end &&
        sample.resident_size > sample.generator_size) {
      size = std::max(size, sample.resident_size - sample.generator_size);
    }
  }
  return size != 0 ? json(size) : json();
}

void add_phases(json& report, const Plan& plan, const Results& results) {
  json& phases = report["phases"] = json::array();
  for (const Phase& phase : plan.phases) {
    const PhaseResults& each = results.phases.at(phases.size());
    phases.push_back({
        {"time_s", express_duration(phase.start - plan.window_start, 1s)},
        {"offered_requests_per_s", phase.request_rate},
        {"requests_per_s",
         divide_or_null(each.achieved_request_count, get_seconds(phase.end - phase.start))},
        {"committed_count", each.committed_count},
        {"retryable_count", each.retryable_count},
        {"transaction_lock_time_us", summarize_histogram(each.lock_time, 1us)},
        {"committed_lock_time_us", summarize_samples(each.lock_time, each.committed_count, 1us)},
        {"start_delay_us", summarize_histogram(each.start_delay, 1us)},
        {"max_memory_bytes", get_max_node_memory(plan, phase, results)},
    });
  }
}

void add_timeline(json& report, const Plan& plan, const Results& results) {
  json& timeline = report["timeline"] = json::array();
  const Duration length = plan.window_end - plan.window_start;
  const Duration interval = plan.get_timeline_interval();
  std::uint64_t commit_count = 0;
  for (Duration start{}; start < length; start += interval) {
    const IntervalResults& each = results.intervals.at(timeline.size());
    commit_count += each.commit_count;
    timeline.push_back({
        {"time_s", express_duration(start, 1s)},
        {"commits_per_s",
         divide_or_null(each.commit_count, get_seconds(std::min(interval, length - start)))},
        {"lock_time_p99_us", express_duration(each.lock_time.get_quantile(0.99), 1us)},
        {"conflict_free_request_latency_us",
         {{"p90", express_duration(each.conflict_free_request_latency.get_quantile(0.9), 1us)},
          {"max", express_duration(each.conflict_free_request_latency.get_quantile(1), 1us)}}},
        {"lock_seconds", express_duration(each.total_lock_time, 1s)},
    });
  }
  report["commits_per_s"] = divide_or_null(commit_count, get_seconds(length));
}

void add_check(json& report, const Plan& plan, const HistoryFindings& findings, bool is_checked) {
  const checker::CheckReport& check = findings.report;
  report["violation_count"] = is_checked ? json(check.violation_count) : json();
  report["checked_fraction"] = is_checked ? check.checked_fraction : 0;
  report["checked_request_count"] = check.request_count;
  report["check_scope"] = !is_checked ? "none" : plan.is_across_hosts() ? "each host" : "cluster";
  report["eviction_count"] = check.eviction_count;
  report["handoff_us"] = summarize_histogram(findings.handoff, 1us);
  report["deadlock_resolution_ms"] = summarize_histogram(findings.deadlock_resolution, 1ms);
  json& violations = report["violations"] = json::array();
  for (const checker::Violation& violation : check.violations) {
    violations.push_back(
        fmt::format("{}: {}", checker::get_promise_name(violation.promise), violation.description));
  }
}

void add_faults(json& report, const Plan& plan, const Outcome& outcome) {
  const Results& results = *outcome.results;
  json& faults = report["faults"] = json::array();
  Duration worst_time{};
  bool is_complete = true;
  for (const FaultOutcome& each : outcome.faults) {
    json nodes = json::array();
    visit_nodes(each.fault.nodes | each.fault.voters, [&](NodeId node) { nodes.push_back(node); });
    faults.push_back({{"action", kFaultActionNames.at(static_cast<std::size_t>(each.fault.action))},
                      {"nodes", nodes},
                      {"time_s", express_duration(each.fault.offset - plan.window_start, 1s)},
                      {"recovery_ms", express_duration(each.recovery_time, 1ms)}});
    worst_time = std::max(worst_time, each.recovery_time.value_or(Duration()));
    is_complete = is_complete && each.is_complete;
  }
  report["recovery_ms"] = is_complete ? express_duration(worst_time, 1ms) : json();
  report["stall_seconds"] = express_duration(results.stall_time, 1s);
  report["survivor_lock_time_us"] = summarize_histogram(results.survivor_lock_time, 1us);
  report["survivor_request_latency_us"] =
      summarize_histogram(results.survivor_request_latency, 1us);
  report["survivor_retryable_count"] = results.survivor_retryable_count;
  report["conflict_free_request_latency_us"] =
      summarize_histogram(results.conflict_free_request_latency, 1us);
  report["rebuilt_resource_count"] = results.load_counts.rebuilt_resource_count;
  report["thrashing_period_count"] = results.load_counts.thrashing_period_count;
  report["refusal_counts"] = list_refusal_counts(results.load_counts);
  report["demotion_count"] = results.load_counts.demotion_count;
  report["unaffected_request_latency_us"] =
      summarize_histogram(results.get_category(Category::rebuild_probe).request_latency, 1us);
  report["lock_time_after_recovery_us"] =
      summarize_histogram(results.lock_time_after_recovery, 1us);
}

// Returns the victim counts of the groups that started in the window.
std::vector<int> get_victim_counts(const Plan& plan, const GroupSchedule& schedule,
                                   std::span<const std::uint8_t> counts) {
  return {counts.begin() + schedule.count_groups_before(plan.window_start),
          counts.begin() + schedule.count_groups_before(plan.window_end)};
}

json describe_hot_table(const Plan& plan, const Results& results, const HistoryFindings& findings) {
  const GroupSchedule schedule = make_hot_table_schedule(plan);
  const CategoryResults& holders = results.get_category(Category::holder);
  const CategoryResults& ddl = results.get_category(Category::ddl);
  return {
      {"holder_count", plan.options.holder_count},
      {"table_victims_per_group", get_victim_counts(plan, schedule, results.victim_counts)},
      {"row_victims_per_group", get_victim_counts(plan, schedule, results.row_victim_counts)},
      {"other_victim_count", holders.deadlock_count + ddl.deadlock_count},
      {"ticketing_victim_count", results.get_category(Category::main).deadlock_count},
      {"upgrade_resolution_ms", summarize_histogram(findings.upgrade_resolution, 1ms)},
      {"ddl_grant_delay_ms", summarize_histogram(findings.ddl_grant_delay, 1ms)},
      {"waiter_grant_delay_ms", summarize_histogram(findings.waiter_grant_delay, 1ms)},
      {"ddl_lock_time_ms", summarize_histogram(ddl.lock_time, 1ms)},
      {"holder_lock_time_ms", summarize_histogram(holders.lock_time, 1ms)},
  };
}

// `victims` has one count per cycle.
json describe_cycles(const std::vector<int>& victims, const Results& results,
                     const HistoryFindings& findings) {
  const auto count_cycles = [&](int victim_count) -> std::size_t {
    return std::count(victims.begin(), victims.end(), victim_count);
  };
  return {
      {"cycle_count", victims.size()},
      {"cycles_with_no_victim", count_cycles(0)},
      {"cycles_with_one_victim", count_cycles(1)},
      {"cycles_with_several_victims", victims.size() - count_cycles(0) - count_cycles(1)},
      {"chain_victim_count", results.get_category(Category::chain).deadlock_count},
      {"ticketing_victim_count", results.get_category(Category::main).deadlock_count},
      {"cycle_resolution_ms", summarize_histogram(findings.cycle_resolution, 1ms)},
  };
}

json describe_deadlocks(const Plan& plan, const Results& results, const HistoryFindings& findings) {
  const GroupSchedule cycles = make_wait_group_schedule(plan, Category::cycle);
  const GroupSchedule chains = make_wait_group_schedule(plan, Category::chain);
  json report =
      describe_cycles(get_victim_counts(plan, cycles, results.victim_counts), results, findings);
  report["chain_count"] =
      chains.count_groups_before(plan.window_end) - chains.count_groups_before(plan.window_start);
  return report;
}

json describe_large_deadlock(const Plan& plan, const Results& results,
                             const HistoryFindings& findings) {
  const LargeDeadlock deadlock(plan);
  const auto victims =
      std::span(results.victim_counts).first(deadlock.count_groups(plan) * deadlock.cycle_count);
  json report = describe_cycles({victims.begin(), victims.end()}, results, findings);
  report["size"] = plan.deadlock_size;
  report["lock_time_after_closing_us"] = summarize_histogram(results.lock_time_after_closing, 1us);
  return report;
}

json describe_category(const CategoryResults& results) {
  return {{"committed_count", results.committed_count},
          {"aborted_count", count_aborts(results)},
          {"retryable_count", results.retryable_count},
          {"transaction_lock_time_us", summarize_histogram(results.lock_time, 1us)}};
}

json describe_local_host(const Plan& plan, const Outcome& outcome) {
  json report = {
      {"window_start_unix_s", express_duration(outcome.window_start_time.time_since_epoch(), 1s)}};
  add_load(report, plan, *outcome.local_results);
  add_timeline(report, plan, *outcome.local_results);
  report.erase("failed_node_transaction_count");  // A trace's is known only for the cluster.
  return report;
}

}  // namespace

json summarize_histogram(const Histogram& histogram, Duration unit) {
  return summarize_samples(histogram, histogram.get_sample_count(), unit);
}

json make_report(const Plan& plan, const Outcome& outcome) {
  const Results& results = *outcome.results;
  const auto no_findings = std::make_unique<HistoryFindings>();
  const HistoryFindings& findings = outcome.findings ? *outcome.findings : *no_findings;
  json report = json::object();
  add_parameters(report, plan);
  add_load(report, plan, results);
  add_usage(report, plan, results);
  add_phases(report, plan, results);
  add_timeline(report, plan, results);
  add_check(report, plan, findings, outcome.findings != nullptr);
  add_faults(report, plan, outcome);
  if (plan.options.workload == WorkloadKind::hot_table) {
    report["hot_table"] = describe_hot_table(plan, results, findings);
  }
  if (plan.options.workload == WorkloadKind::deadlocks) {
    report["deadlocks"] = describe_deadlocks(plan, results, findings);
  }
  if (is_large_deadlock(plan.options.workload)) {
    report["deadlocks"] = describe_large_deadlock(plan, results, findings);
  }
  if (plan.is_trace() || has_unrelated_transactions(plan.options.workload)) {
    report["unrelated"] = describe_category(results.get_category(Category::unrelated));
  }
  if (plan.has_page_cache()) {
    report["page_cache"] = {{"down_conversion_count", results.cache_down_conversion_count},
                            {"up_conversion_count", results.cache_up_conversion_count}};
  }
  if (plan.options.workload == WorkloadKind::flash_sale) {
    report["buyers"] = describe_category(results.get_category(Category::buyer));
  }
  if (plan.options.workload == WorkloadKind::index_build) {
    report["ddl"] = describe_category(results.get_category(Category::ddl));
  }
  if (plan.is_across_hosts()) {
    report["missing_nodes"] = outcome.missing_nodes;
    report["local"] = describe_local_host(plan, outcome);
    report["local_lock_time_us"] = report["local"]["transaction_lock_time_us"];
  }
  return report;
}

}  // namespace interlock::bench
