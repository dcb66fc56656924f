#include "bench/local_services.hpp"

#include <fmt/core.h>

#include <csignal>

#include "bench/clock.hpp"
#include "bench/config_settings.hpp"
#include "bench/failure.hpp"
#include "cluster/local_cluster.hpp"
#include "posix/files.hpp"

namespace interlock::bench {
namespace {

constexpr Duration kVoterExitTimeout = 60s;
constexpr std::size_t kMaxStateSize = 1 << 20;

}  // namespace

LocalStorage::LocalStorage(const Plan& plan, const std::vector<std::string>& default_settings)
    : plan_(plan),
      config_(take_value(prepare_local_cluster(plan.config_file.parent_path(), plan.node_count,
                                               plan.options.voter_count))) {
  apply_config_settings(plan.config_file, default_settings, plan.options.config_settings);
  if (config_.has_voters()) {
    processes_ = take_value(start_voters(plan.config_file, plan.work_directory));
    for (const VoterConfig& voter : config_.voters) {
      initial_voter_states_.push_back(
          take_value(posix::read_file(voter.state_file, kMaxStateSize)));
    }
    return;
  }
  Result<ChildProcess> process = start_disk(plan.config_file, plan.get_log_file("disk"));
  if (!process.is_ok()) {
    throw Failure(fmt::format("{}:\n{}", process.get_status().get_message(),
                              read_log_tail(plan.get_log_file("disk"))));
  }
  processes_.push_back(*std::move(process));
}

void LocalStorage::inject_voter_fault(FaultAction action, std::size_t voter_id) {
  ChildProcess& voter = processes_.at(voter_id);
  if (action == FaultAction::pause_voter || action == FaultAction::resume_voter) {
    voter.send_signal(action == FaultAction::pause_voter ? SIGSTOP : SIGCONT);
    return;
  }
  voter.send_signal(SIGKILL);
  if (action == FaultAction::kill_voter) {
    return;
  }
  voter.wait_for_exit(kVoterExitTimeout);
  const std::filesystem::path& state_file = config_.voters.at(voter_id).state_file;
  if (action != FaultAction::restart_voter) {
    remove(state_file);
    remove(get_companion_file(state_file, ".stamps"));
  }
  if (action == FaultAction::revert_voter) {
    require_ok(posix::create_file(state_file, initial_voter_states_.at(voter_id), 0600));
  }
  voter = take_value(start_voter(plan_.config_file, voter_id,
                                 plan_.get_log_file(fmt::format("voter-{}", voter_id))));
}

void EnvironmentFaults::inject_fault(const Fault& fault, NodeId node, pid_t process) {
  NodeControl& control = state_.controls[node];
  switch (fault.action) {
    case FaultAction::isolate:
      return set_links_blocked(node, get_all_nodes(plan_.node_count) & ~fault.nodes, true);
    case FaultAction::heal:
      control.should_drop_packets = false;
      end_starvation(node);
      return set_links_blocked(node, get_all_nodes(plan_.node_count), false);
    case FaultAction::starve:
      if (process != 0) {
        starvations_.try_emplace(node, process, node);
      }
      return;
    case FaultAction::drop:
      control.should_drop_packets = true;
      return;
    case FaultAction::drain:
    case FaultAction::undrain:
      return start_operator_command(fault.action, node);
    default:
      return;
  }
}

// Waits for the previous command first, so that they take effect in order.
void EnvironmentFaults::start_operator_command(FaultAction action, NodeId node) {
  await_operator_command();
  operator_command_ = take_value(
      ChildProcess::spawn({{posix::get_executable_directory() / "interlock",
                            std::string(kFaultActionNames.at(static_cast<std::size_t>(action))),
                            std::to_string(node), "--no-wait", "--config", plan_.config_file},
                           plan_.get_log_file("operator")}));
}

void EnvironmentFaults::await_operator_command() {
  poll_until_([this] { return !operator_command_ || !operator_command_->is_running(); });
  if (operator_command_ && operator_command_->wait_for_exit(0s) != 0) {
    throw Failure("a drain or undrain failed; its log ends with:\n" +
                  read_log_tail(plan_.get_log_file("operator")));
  }
}

void EnvironmentFaults::set_links_blocked(NodeId node, NodeMask peers, bool is_blocked) {
  const auto update_mask = [&](NodeId owner, NodeMask bits) {
    std::atomic<NodeMask>& mask = state_.controls[owner].blocked_peers;
    mask = is_blocked ? mask | bits : mask & ~bits;
  };
  update_mask(node, peers);
  visit_nodes(peers, [&](NodeId peer) { update_mask(peer, get_node_bit(node)); });
}

}  // namespace interlock::bench
