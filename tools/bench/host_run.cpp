// One host's part of a run across hosts. Every host ends with the results of all.
#include <malloc.h>

#include "bench/clock.hpp"
#include "bench/failure.hpp"
#include "bench/outcome.hpp"
#include "bench/worker.hpp"

namespace interlock::bench {

Outcome run_across_hosts(const Plan& plan) {
  ::malloc_trim(0);  // The free memory of an earlier run would count in this one's RSS.
  const SharedRunState state;
  Worker worker(plan, plan.options.local_node, state);
  worker.run_node();

  Outcome outcome;
  outcome.findings = check_run_history(plan, state->origin);
  outcome.window_start_time =
      std::chrono::system_clock::now() + (state->origin.load() + plan.window_start - read_clock());
  outcome.local_results = std::make_unique<Results>();
  Results& own_results = *outcome.local_results;
  state->merge_node_results(plan.options.local_node, plan.worker_count, own_results);
  if (outcome.findings) {
    own_results.violation_count = outcome.findings->report.violation_count;
    own_results.eviction_count = outcome.findings->report.eviction_count;
  }
  const std::vector<std::string> encodings =
      worker.exchange_values(ExchangeStep::results, encode_results(own_results));
  // A node's results are readable only until it leaves.
  worker.exchange_values(ExchangeStep::finished);
  worker.leave_cluster();

  for (NodeId node = 0; node < plan.node_count; ++node) {
    const auto results = std::make_unique<Results>();
    decode_results(encodings[node], *results);
    outcome.results->merge_results(*results);
    if (encodings[node].empty()) {
      outcome.missing_nodes.push_back(node);
    }
  }
  if (outcome.findings) {
    outcome.findings->report.violation_count = outcome.results->violation_count;
    outcome.findings->report.eviction_count = outcome.results->eviction_count;
  }
  return outcome;
}

}  // namespace interlock::bench
