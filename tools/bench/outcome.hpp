// Everything that a finished run knows, from which the report is made.
#pragma once

#include <memory>

#include "bench/plan.hpp"
#include "bench/recovery_tracker.hpp"
#include "checker/checker.hpp"

namespace interlock::bench {

// The checker's verdict, and the durations that it derives from the history. They cover the
// requests that were made in the measured window.
struct HistoryFindings {
  checker::CheckReport report;
  Histogram handoff;
  Histogram deadlock_resolution;
  Histogram ddl_grant_delay;
  Histogram waiter_grant_delay;  // Of the requests behind DDL.
  Histogram upgrade_resolution;
  Histogram cycle_resolution;
};

struct Outcome {
  std::unique_ptr<Results> results = std::make_unique<Results>();  // Of all nodes.
  // Null for the none backend, which excludes nobody.
  std::unique_ptr<HistoryFindings> findings;
  std::vector<FaultOutcome> faults;

  // Across hosts.
  std::vector<NodeId> missing_nodes;  // Those that delivered no results.
  std::unique_ptr<Results> local_results;
  std::chrono::system_clock::time_point window_start_time;  // By this host's clock.
};

// Checks the plan's history directory. `origin` is the start of the load. Throws Failure.
std::unique_ptr<HistoryFindings> check_run_history(const Plan& plan, MonotonicTime origin);

// Runs the plan on worker processes of this host. Throws.
Outcome run_local_cluster(const Plan& plan);
// Runs this host's node of the plan in this process. Throws.
Outcome run_across_hosts(const Plan& plan);

}  // namespace interlock::bench
