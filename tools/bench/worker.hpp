#pragma once

#include "bench/load_run.hpp"
#include "bench/page_cache.hpp"
#include "bench/sessions/session_pool.hpp"
#include "config/cluster_config.hpp"

namespace interlock::bench {

// One node of a run, on the calling thread: it joins, prepares the load together with the other
// nodes, runs it, and rejoins whenever it is fenced. Methods throw if the run cannot continue.
class Worker {
 public:
  // `plan` and `state` must outlive the worker. Across hosts, no other process shares `state`.
  Worker(const Plan& plan, NodeId node, const SharedRunState& state);

  // Returns when the run has ended, or when the node has left as the coordinator asked.
  void run_node();
  // Leaves gracefully, also if the node is another process. The last call.
  void leave_cluster();

  // As Exchange::exchange_values().
  std::vector<std::string> exchange_values(ExchangeStep step, const std::string& value = {});

 private:
  // Returns false if the run ended first.
  bool join_cluster();
  void attach_to_node_process();
  void start_blocking_sessions();
  NodeConfig load_node_config() const;
  std::unique_ptr<Backend> make_backend();
  void destroy_node();
  void publish_incarnation(std::uint32_t number);
  void prepare_load();
  void take_resident_locks(const SourceContext& context);
  void wait_for_members();
  double calibrate_closed_loop();
  // Returns the number of requests.
  std::uint64_t run_until_drained(const SourceContext& context, SourceList sources);
  SourceContext make_context(MonotonicTime origin, Duration length);
  // Returns when the plan next has `action` for this node, or kNever.
  MonotonicTime find_own_fault(FaultAction action, MonotonicTime earliest_time) const;
  LoadEnding run_load();

  const Plan& plan_;
  const NodeId node_id_;
  RunState& state_;
  const int state_descriptor_;
  NodeControl& control_;
  Results& results_;
  MonotonicTime leave_time_ = kNever;         // Across hosts.
  std::optional<ChildProcess> node_process_;  // If the node is not embedded.
  std::optional<Node> node_;  // For the interlock backend, and for every run across hosts.
  std::unique_ptr<Exchange> exchange_;
  std::unique_ptr<Backend> backend_;
  std::optional<SessionPool> session_pool_;
  std::optional<PageCache> page_cache_;
};

}  // namespace interlock::bench
