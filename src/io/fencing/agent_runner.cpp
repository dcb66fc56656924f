#include "fencing/agent_runner.hpp"

#include <fmt/format.h>
#include <spdlog/logger.h>

#include "base/text.hpp"
#include "config/config_schema.hpp"
#include "fencing/agent_process.hpp"
#include "fencing/target_options.hpp"
#include "posix/clock.hpp"

namespace interlock::fencing {
namespace {

constexpr std::size_t kMaxNamedProcessCount = 8;

bool selects_former_host(const AgentInvocation& invocation, const AgentRequest& request) {
  return std::ranges::count(request.former_hosts, hash_target_options(invocation.options),
                            &FenceHost::options_digest) != 0 &&
         !has_host_confirmation(invocation.options, invocation.host);
}

// Returns nothing if the unfencing of `node` needs no options, and they are unreadable.
std::optional<AgentInvocation> load_own_invocation(const NodeConfig& node,
                                                   const AgentRequest& request) try {
  return load_invocation(node);
} catch (const std::exception&) {
  if (node.fence_action != FenceAction::reboot ||
      (request.is_new_host && !request.former_hosts.empty())) {
    throw;
  }
  return std::nullopt;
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

AgentResult AgentRunner::run_request(const AgentRequest& request) {
  const NodeConfig& node = *config_.find_node(request.node);
  const bool is_unfencing = node.id == local_node_;
  if (is_unfencing) {
    if (std::string error = describe_old_processes(); !error.empty()) {
      return {node.id, kAgentNotStarted, std::move(error)};
    }
  }
  std::string attempt =
      fmt::format("{} for node {}", escape_bytes(node.fence_agent.native()), node.id);
  std::uint32_t outcome = kAgentHostChanged;
  std::string cause;
  std::uint64_t options_digest = 0;
  try {
    const std::optional<AgentInvocation> invocation =
        is_unfencing ? load_own_invocation(node, request)
                     : selector_.select_agent(node.id, request.address_hash);
    options_digest = invocation ? hash_target_options(invocation->options) : 0;
    if (invocation && selects_former_host(*invocation, request)) {
      outcome = kAgentOptionsStale;
      cause = fmt::format(
          ": point {} at {} on every host. If its options are right for both hosts, add the line "
          "`{}`",
          escape_bytes(node.fence_options_file.native()), escape_bytes(invocation->host),
          escape_bytes(format_host_confirmation(invocation->host)));
    } else if (is_unfencing && node.fence_action == FenceAction::reboot) {
      return {.node = node.id, .options_digest = options_digest};
    } else if (invocation) {
      const std::string_view action =
          is_unfencing ? "on" : kFenceActionNames.at(static_cast<std::size_t>(invocation->action));
      attempt = fmt::format("{} with action={} for node {}",
                            escape_bytes(invocation->agent.native()), action, node.id);
      outcome = run_agent(*invocation, action, request.deadline);
    }
  } catch (const std::exception& error) {
    outcome = kAgentNotStarted;
    cause = fmt::format(": {}", error.what());
  }
  if (outcome == 0) {
    selector_.forget_selection(node.id);
    logger_.info("{} succeeded", attempt);
    return {.node = node.id, .options_digest = options_digest};
  }
  return {node.id, outcome,
          fmt::format("{} {}, and is retried{}", attempt, describe_agent_outcome(outcome), cause)};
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
