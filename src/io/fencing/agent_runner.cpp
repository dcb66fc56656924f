#include "fencing/agent_runner.hpp"

#include <fmt/format.h>
#include <spdlog/logger.h>

#include "base/text.hpp"
#include "config/agent_options.hpp"
#include "config/config_schema.hpp"
#include "fencing/agent_process.hpp"
#include "posix/clock.hpp"

namespace interlock::fencing {
namespace {

constexpr std::size_t kMaxNamedProcessCount = 8;

std::string describe_agent(const NodeConfig& node) {
  return fmt::format("{} for node {}", escape_bytes(node.fence_agent.native()), node.id);
}

// `attempt` names the agent and the node. `cause` is empty, or starts with a colon.
AgentResult make_failure(NodeId node, std::string_view attempt, std::uint32_t outcome,
                         std::string_view cause = {}) {
  return {node, outcome,
          fmt::format("{} {}, and is retried{}", attempt, describe_agent_outcome(outcome), cause)};
}

}  // namespace

AgentRunner::AgentRunner(const ClusterConfig& config, NodeId local_node, spdlog::logger& logger,
                         ResultHandler handle_result)
    : config_(config),
      local_node_(local_node),
      logger_(logger),
      handle_result_(std::move(handle_result)),
      selector_(config) {
  if (const NodeConfig& node = *config.find_node(local_node); !node.fence_agent.empty()) {
    host_.emplace(config.cluster_id, node);
    processes_.emplace(get_companion_file(node.pid_file, ".processes"));
    if (std::ranges::count(processes_->find_running_processes(), ::getpid()) != 0) {
      throw std::invalid_argument(
          fmt::format("this process used the previous incarnation of node {}, which has a "
                      "fence_agent, so it must exit before its host is unfenced",
                      local_node));
    }
  }
}

void AgentRunner::start_agent(const AgentRequest& request) {
  std::thread& thread = threads_[request.node];
  if (thread.joinable()) {
    thread.join();
  }
  try {
    thread = posix::start_thread_without_signals(
        [this, request] { report_result(run_request(request)); });
  } catch (const std::system_error& error) {  // As at pids.max. Another member tries next.
    report_result({request.node, kAgentNotStarted,
                   fmt::format("the fence agent of node {} {}, and is retried: {}", request.node,
                               describe_agent_outcome(kAgentNotStarted), error.what())});
  }
}

void AgentRunner::report_result(AgentResult result) {
  if (stop_source_.stop_requested()) {
    return;
  }
  if (std::exchange(logged_errors_[result.node], result.error) != result.error &&
      result.outcome != 0) {
    logger_.warn("{}", result.error);
  }
  handle_result_(std::move(result));
}

void AgentRunner::stop_agents() {
  stop_source_.request_stop();
  for (auto& [node, thread] : threads_) {
    if (thread.joinable()) {
      thread.join();
    }
  }
}

AgentResult AgentRunner::run_request(const AgentRequest& request) try {
  return request.node == local_node_ ? unfence_host(request) : fence_host(request);
} catch (const std::exception& error) {
  return make_failure(request.node, describe_agent(*config_.find_node(request.node)),
                      kAgentNotStarted, fmt::format(": {}", error.what()));
}

AgentResult AgentRunner::fence_host(const AgentRequest& request) {
  const auto invocation =
      selector_.select_agent(request.node, request.address_hash, request.ignores_host_label);
  if (!invocation) {
    return make_failure(request.node, describe_agent(*config_.find_node(request.node)),
                        kAgentHostChanged);
  }
  AgentResult result = run_attempt(
      request, *invocation, kFenceActionNames.at(static_cast<std::size_t>(invocation->action)));
  if (result.outcome == 0) {
    selector_.forget_selection(request.node);
  }
  return result;
}

AgentResult AgentRunner::unfence_host(const AgentRequest& request) {
  if (std::string error = describe_old_processes(); !error.empty()) {
    return {local_node_, kAgentNotStarted, std::move(error)};
  }
  const NodeConfig& node = *config_.find_node(local_node_);
  LocalHost& host = host_.value();
  const bool needs_agent = node.fence_action != FenceAction::reboot;
  std::optional<std::string> label = host.find_stored_label();
  AgentInvocation invocation;
  try {
    invocation = load_invocation(node);
    label = find_host_label(invocation.options);
  } catch (const std::exception&) {
    if (needs_agent || !label) {
      throw;
    }
  }
  AgentResult result = verify_host_label(request, label.value());
  if (result.outcome != 0) {
    return result;
  }
  host.store_label(label.value());
  if (needs_agent) {
    result = run_attempt(request, invocation, "on");
  }
  result.host_label = label.value();
  return result;
}

AgentResult AgentRunner::verify_host_label(const AgentRequest& request,
                                           const std::string& label) const {
  const NodeConfig& node = *config_.find_node(local_node_);
  const LocalHost& host = host_.value();
  if (!node.fence_options_file.empty() &&
      !host.accepts_label(label, request.may_have_joined, request.needs_host_file)) {
    return {local_node_, kAgentHostChanged,
            fmt::format("node {} may have run on another host, which {} may still select. On "
                        "every host, make that file select this host, and in the same edit give "
                        "it the line `{}`",
                        local_node_, escape_bytes(node.fence_options_file.native()),
                        escape_bytes(format_host_label(host.get_id())))};
  }
  if (request.address_hash != 0 &&
      request.address_hash != hash_address(format_address(node.address), label)) {
    return {local_node_, kAgentHostChanged,
            fmt::format("waiting for the fence of the previous incarnation of node {}, whose "
                        "options had another `# interlock_host=` line; see `interlock status`",
                        local_node_)};
  }
  return {local_node_};
}

AgentResult AgentRunner::run_attempt(const AgentRequest& request, const AgentInvocation& invocation,
                                     std::string_view action) {
  const std::string attempt =
      fmt::format("{} with action={} for node {}", escape_bytes(invocation.agent.native()), action,
                  request.node);
  if (const std::uint32_t outcome = run_agent(invocation, action, request.deadline); outcome != 0) {
    return make_failure(request.node, attempt, outcome);
  }
  logger_.info("{} succeeded", attempt);
  return {request.node};
}

std::uint32_t AgentRunner::run_agent(const AgentInvocation& invocation, std::string_view action,
                                     MonotonicTime deadline) {
  // Of several `action` lines, an agent takes the last.
  const std::string input = fmt::format("{}\naction={}\n", invocation.options, action);
  const MonotonicTime start_time = posix::read_boot_clock();
  AgentProcess process(invocation.agent, deadline - start_time, stop_source_.get_token());
  // After a pause of this thread, the agent's timeout would end too long after `deadline`.
  if (posix::read_boot_clock() >= std::min(deadline, start_time + kMaxAgentOverrun / 2)) {
    return kAgentTimeout;
  }
  if (ProcessList* const processes = get_processes()) {
    if (const Status status = processes->add_process(process.get_process_id()); !status.is_ok()) {
      throw std::runtime_error(status.get_message());
    }
  }
  return process.run_agent(input);
}

std::string AgentRunner::describe_old_processes() try {
  const ProcessList& processes = *get_processes();
  std::vector<pid_t> process_ids = processes.find_running_processes();
  if (process_ids.empty()) {
    return {};
  }
  if (std::count(process_ids.begin(), process_ids.end(), 0) != 0) {
    return fmt::format(
        "processes of another PID namespace used the previous incarnation of node {}; "
        "once they have ended, stop the node and delete {}",
        local_node_, escape_bytes(processes.get_file().native()));
  }
  const std::size_t count = process_ids.size();
  process_ids.resize(std::min(count, kMaxNamedProcessCount));
  return fmt::format(
      "this host is unfenced once the processes that used the previous incarnation "
      "of node {} have ended: pid {}{}",
      local_node_, fmt::join(process_ids, ", "),
      count > process_ids.size() ? fmt::format(" of {} in all", count) : "");
} catch (const std::runtime_error& error) {
  return error.what();
}

}  // namespace interlock::fencing
