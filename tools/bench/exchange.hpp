// Barriers that also carry one value from each node to every node.
#pragma once

#include <functional>

#include "bench/plan.hpp"
#include "bench/run_state.hpp"

namespace interlock::bench {

// In the order in which every node takes them. The last three happen only across hosts.
enum class ExchangeStep : std::uint8_t {
  parameters,
  endpoints,
  preloaded,
  probed,
  calibrated,
  drained,
  results,
  finished,
};

class Exchange {
 public:
  // Waits for `timeout`, while the node keeps serving the others.
  using Waiter = std::function<void(Duration timeout)>;

  virtual ~Exchange() = default;

  // Returns each node's value for `step`, once all have published theirs. The value of a node that
  // has failed is empty. Throws Failure.
  virtual std::vector<std::string> exchange_values(ExchangeStep step, const std::string& value,
                                                   const Waiter& wait) = 0;
};

// Through the shared memory of a local run. A value is short text.
std::unique_ptr<Exchange> make_memory_exchange(const Plan& plan, NodeId node, RunState& state);

// Through the value blocks of the cluster's own locks. `node` must outlive the exchange.
std::unique_ptr<Exchange> make_cluster_exchange(const Plan& plan, Node& node);

}  // namespace interlock::bench
