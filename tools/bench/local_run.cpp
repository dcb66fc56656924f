// The coordinator of a run on one host: it starts the processes, injects the faults, and decides
// when the run ends.
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "bench/clock.hpp"
#include "bench/failure.hpp"
#include "bench/interruption.hpp"
#include "bench/local_services.hpp"
#include "bench/outcome.hpp"
#include "history/history_writer.hpp"

namespace interlock::bench {
namespace {

// After the last fault and the load, which slows a recovery. One that takes longer is reported as
// incomplete. A leave hands over each resource of its node.
constexpr Duration kRecoveryTimeout = 20s;
constexpr Duration kRecoveryTimeoutPerResource = 10us;
constexpr Duration kFinishTimeout = 60s;

// The history has no action that slows a node, so it gets the one whose eviction is as legitimate.
std::optional<history::FaultAction> get_recorded_action(FaultAction action) {
  static_assert(static_cast<int>(FaultAction::heal) ==
                static_cast<int>(history::FaultAction::heal));
  if (action == FaultAction::starve) {
    return history::FaultAction::pause;
  }
  if (action == FaultAction::drop) {
    return history::FaultAction::isolate;
  }
  return action <= FaultAction::heal ? std::optional(static_cast<history::FaultAction>(action))
                                     : std::nullopt;
}

class Coordinator {
 public:
  Coordinator(const Plan& plan, std::optional<LocalStorage>& storage)
      : plan_(plan),
        storage_(storage),
        workers_(plan.node_count),
        faults_(plan, *state_, std::bind_front(&Coordinator::poll_until, this)),
        tracker_(plan.node_count, *state_),
        fault_history_(
            take_value(history::HistoryWriter::create_for_faults(plan.history_directory))) {}

  Outcome run_workers() {
    save_plan(plan_);
    for (NodeId node = 0; node < plan_.node_count; ++node) {
      start_worker(node);
    }
    poll_until([this] { return state_->origin.load() != MonotonicTime(); });
    const MonotonicTime origin = state_->origin;
    for (Fault fault : plan_.faults) {
      fault.nodes = fault.resolve_nodes(state_->hot_master);
      poll_until(
          [&] { return read_clock() + 2 * plan_.get_poll_interval() >= origin + fault.offset; });
      std::this_thread::sleep_until(origin + fault.offset);
      inject_fault(fault);
    }
    faults_.await_operator_command();
    const MonotonicTime recovery_deadline =
        std::max(read_clock(), origin + plan_.load_end) + kRecoveryTimeout +
        kRecoveryTimeoutPerResource * (plan_.resource_count / plan_.node_count) +
        plan_.get_recovery_handler_time();
    poll_until(
        [&] { return !tracker_.has_pending_recovery() || read_clock() > recovery_deadline; });
    state_->is_recovering = false;
    ++state_->version;
    poll_until([&] { return read_clock() > origin + plan_.load_end; });
    faults_.end_starvations();
    poll_until([&] { return are_active_nodes(&NodeControl::is_drained); });
    stop_workers();

    Outcome outcome{.faults = tracker_.get_outcomes()};
    for (NodeId node = 0; node < plan_.node_count; ++node) {
      state_->merge_node_results(node, plan_.worker_count, *outcome.results);
    }
    return outcome;
  }

  MonotonicTime get_origin() const { return state_->origin; }

 private:
  std::filesystem::path get_log_file(NodeId node) const {
    return plan_.get_log_file(fmt::format("node-{}", node));
  }

  void start_worker(NodeId node) {
    NodeControl& control = state_->controls[node];
    control.should_leave = false;
    control.should_freeze_sessions = false;
    control.node_process = 0;
    control.is_suspended = false;
    control.has_finished = false;
    const int descriptor = state_.get_descriptor();
    workers_[node] = take_value(ChildProcess::spawn(
        {{std::filesystem::read_symlink("/proc/self/exe"), "bench-worker", plan_.work_directory,
          std::to_string(node), std::to_string(descriptor)},
         get_log_file(node),
         {descriptor}}));
  }

  void kill_worker(NodeId node) {
    if (std::optional<ChildProcess>& worker = workers_[node]) {
      // First, because a node that outlived its session processes would release their locks.
      if (const pid_t process = state_->controls[node].node_process.exchange(0); process != 0) {
        ::kill(process, SIGKILL);
      }
      worker->send_signal(SIGKILL);
      killed_nodes_ |= get_node_bit(node);
    }
    state_->controls[node].incarnation_number = 0;
  }

  // Throws if a worker has ended that was not told to.
  void reap_workers() {
    for (NodeId node = 0; node < plan_.node_count; ++node) {
      std::optional<ChildProcess>& worker = workers_[node];
      const std::optional<int> exit_status = worker ? worker->wait_for_exit(0s) : std::nullopt;
      if (exit_status && *exit_status != 0 && (killed_nodes_ & get_node_bit(node)) == 0) {
        throw Failure(fmt::format("node {} exited with status {}; its log ends with:\n{}", node,
                                  *exit_status, read_log_tail(get_log_file(node))));
      }
      if (exit_status) {
        worker.reset();
        faults_.end_starvation(node);
        killed_nodes_ &= ~get_node_bit(node);
        state_->controls[node].incarnation_number = 0;
        ++state_->version;
      }
      if (!worker && (restarting_nodes_ & get_node_bit(node)) != 0) {
        restarting_nodes_ &= ~get_node_bit(node);
        start_worker(node);
      }
    }
  }

  void poll_until(const std::function<bool()>& is_done) {
    for (;;) {
      require_no_interruption();
      reap_workers();
      tracker_.update_recoveries(read_clock());
      if (is_done()) {
        return;
      }
      std::this_thread::sleep_for(plan_.get_poll_interval());
    }
  }

  bool are_active_nodes(std::atomic<bool> NodeControl::*flag) const {
    bool result = true;
    visit_nodes(state_->get_active_nodes(plan_.node_count),
                [&](NodeId node) { result = result && state_->controls[node].*flag; });
    return result;
  }

  // A release that is missing from the history of a stopped node would appear as an overlap.
  void freeze_sessions(NodeMask nodes) {
    visit_nodes(nodes, [&](NodeId node) { state_->controls[node].should_freeze_sessions = true; });
    visit_nodes(nodes, [&](NodeId node) {
      poll_until([&] { return !state_->controls[node].is_history_behind; });
    });
  }

  // Needs a running worker.
  pid_t get_node_process(NodeId node) const {
    const pid_t process = state_->controls[node].node_process;
    return process != 0 ? process : workers_[node].value().get_pid();
  }

  void inject_fault(const Fault& fault) {
    if (fault.action == FaultAction::kill || fault.action == FaultAction::pause) {
      freeze_sessions(fault.nodes);
    } else if (fault.action == FaultAction::restart) {
      freeze_sessions(fault.nodes & state_->get_active_nodes(plan_.node_count));
    }
    const MonotonicTime now = read_clock();
    tracker_.add_fault(fault, now);
    visit_nodes(fault.nodes, [&](NodeId node) { inject_node_fault(fault, node, now); });
    // The history has no record of these, so the checker accepts no eviction or loss that follows.
    visit_nodes(fault.voters,
                [&](NodeId voter) { storage_->inject_voter_fault(fault.action, voter); });
    ++state_->version;
    reap_workers();
  }

  void inject_node_fault(const Fault& fault, NodeId node, MonotonicTime now) {
    NodeControl& control = state_->controls[node];
    // A restart of a running node is a crash, unless the node is already leaving.
    if (fault.action == FaultAction::restart && workers_[node] && !control.should_leave) {
      inject_node_fault({FaultAction::kill}, node, now);
    }
    if (const std::optional<history::FaultAction> action = get_recorded_action(fault.action)) {
      fault_history_.record_fault(now, *action, node);
    }
    switch (fault.action) {
      case FaultAction::kill:
        restarting_nodes_ &= ~get_node_bit(node);
        return kill_worker(node);
      case FaultAction::restart:
        restarting_nodes_ |= get_node_bit(node);
        return;
      case FaultAction::leave:
        control.is_suspended = true;
        control.should_leave = true;
        return;
      case FaultAction::pause:
      case FaultAction::resume:
        return set_paused(node, fault.action == FaultAction::pause, now);
      default:
        if (fault.action == FaultAction::heal && faults_.end_starvation(node)) {
          fault_history_.record_fault(now, history::FaultAction::resume, node);
        }
        return faults_.inject_fault(fault, node, workers_[node] ? get_node_process(node) : 0);
    }
  }

  void set_paused(NodeId node, bool is_paused, MonotonicTime now) {
    NodeControl& control = state_->controls[node];
    if (control.is_suspended && !is_paused) {
      control.resume_time = now;
    }
    control.is_suspended = is_paused || control.should_leave;
    if (!is_paused) {
      ++state_->version;  // The worker must see resume_time before it starts a transaction.
      control.should_freeze_sessions = false;
    }
    if (std::optional<ChildProcess>& worker = workers_[node]) {
      worker->send_signal(is_paused ? SIGSTOP : SIGCONT);
      if (const pid_t process = control.node_process; process != 0) {
        ::kill(process, is_paused ? SIGSTOP : SIGCONT);
      }
    }
  }

  // Once their histories are closed, the workers are killed: leaving one by one would take a
  // rebuild each.
  void stop_workers() {
    state_->should_stop = true;
    const MonotonicTime deadline = read_clock() + kFinishTimeout;
    poll_until(
        [&] { return are_active_nodes(&NodeControl::has_finished) || read_clock() > deadline; });
    if (read_clock() > deadline) {
      throw Failure(fmt::format("a node did not stop within {} s", kFinishTimeout / 1s));
    }
    for (NodeId node = 0; node < plan_.node_count; ++node) {
      inject_node_fault({FaultAction::kill}, node, read_clock());
    }
    workers_.clear();
    require_ok(fault_history_.close(read_clock(), history::Ending::abandoned));
  }

  const Plan& plan_;
  std::optional<LocalStorage>& storage_;
  SharedRunState state_;
  std::vector<std::optional<ChildProcess>> workers_;
  NodeMask killed_nodes_ = 0;      // Signalled, and not yet reaped.
  NodeMask restarting_nodes_ = 0;  // To start once their previous process has ended.
  EnvironmentFaults faults_;
  RecoveryTracker tracker_;
  history::HistoryWriter fault_history_;
};

}  // namespace

Outcome run_local_cluster(const Plan& plan) {
  std::optional<LocalStorage> storage;
  if (plan.options.backend == BackendKind::interlock) {
    std::vector<std::string> settings;
    if (plan.has_session_processes() && plan.options.recovery_handler_ms) {
      settings.emplace_back("sessions.has_recovery_handler=true");
    }
    storage.emplace(plan, settings);
  }
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  Coordinator coordinator(plan, storage);
  Outcome outcome = coordinator.run_workers();
  storage.reset();
  // The next run may need the IDs of the session processes, which die with their workers.
  for (const MonotonicTime deadline = read_clock() + kFinishTimeout;
       plan.has_session_processes() && read_clock() < deadline;) {
    const pid_t process = ::waitpid(-1, nullptr, WNOHANG);
    if (process < 0) {
      break;
    }
    if (process == 0) {
      std::this_thread::sleep_for(1ms);
    }
  }
  outcome.findings = check_run_history(plan, coordinator.get_origin());
  return outcome;
}

}  // namespace interlock::bench
