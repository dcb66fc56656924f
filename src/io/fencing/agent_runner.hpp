// Runs the fence agents that a node's membership requests.
#pragma once

#include <spdlog/fwd.h>

#include <functional>
#include <map>

#include "config/cluster_config.hpp"
#include "fencing/agent_selector.hpp"
#include "fencing/local_host.hpp"
#include "fencing/process_list.hpp"
#include "membership/host_fence.hpp"
#include "posix/signals.hpp"

namespace interlock::fencing {

// Each request has a thread of its own. The methods are for one thread, except where stated.
class AgentRunner {
 public:
  using ResultHandler = std::function<void(AgentResult)>;

  // `config` and `logger` must outlive the runner. `handle_result` runs on any thread.
  // Throws std::invalid_argument if this process used the previous incarnation. Otherwise it may
  // throw std::runtime_error.
  AgentRunner(const ClusterConfig& config, NodeId local_node, spdlog::logger& logger,
              ResultHandler handle_result);
  AgentRunner(const AgentRunner&) = delete;
  AgentRunner& operator=(const AgentRunner&) = delete;
  ~AgentRunner() { stop_agents(); }

  // Requires that the result of the previous request for that node was reported.
  void start_agent(const AgentRequest& request);
  // Kills the running agents. No result is reported afterwards.
  void stop_agents();

  // The processes that must end before this host is unfenced. Null if the local node has no fence
  // agent. Thread-safe.
  ProcessList* get_processes() { return processes_ ? &*processes_ : nullptr; }

 private:
  void report_result(AgentResult result);
  AgentResult unfence_host(const AgentRequest& request);
  AgentResult fence_host(const AgentRequest& request);
  // Returns a failure if the local node must not join with options that have `label`.
  AgentResult verify_host_label(const AgentRequest& request, const std::string& label) const;
  AgentResult run_attempt(const AgentRequest& request, const AgentInvocation& invocation,
                          std::string_view action);
  AgentResult run_request(const AgentRequest& request);
  // Returns the outcome. Throws if the agent cannot start.
  std::uint32_t run_agent(const AgentInvocation& invocation, std::string_view action,
                          MonotonicTime deadline);
  // Returns an empty string if there are none.
  std::string describe_old_processes();

  const ClusterConfig& config_;
  const NodeId local_node_;
  spdlog::logger& logger_;
  const ResultHandler handle_result_;
  AgentSelector selector_;
  std::optional<LocalHost> host_;
  std::optional<ProcessList> processes_;
  std::array<std::string, kMaxNodeCount> logged_errors_;
  std::stop_source stop_source_;
  std::map<NodeId, std::thread> threads_;
};

}  // namespace interlock::fencing
