#include "simulator/cluster/simulated_cluster.hpp"

#include <utility>

#include "membership/testing/later_version.hpp"
#include "simulator/cluster/message_text.hpp"

namespace interlock::simulator {
namespace {

constexpr std::int64_t kMillion = 1'000'000;
// The true time that passes before a slice of background work that is already due.
constexpr Duration kMaxSliceDuration = 10us;
constexpr std::uint32_t kMaxBusyAdvanceCount = 20'000;
// Keeps the conversion between clocks within 64 bits.
constexpr Duration kMaxTimerDelay = 60s;

bool is_final(MemberState state) {
  return state == MemberState::left || state == MemberState::fenced || state == MemberState::failed;
}

}  // namespace

SimulatedCluster::SimulatedCluster(const ClusterOptions& options)
    : options_(options),
      random_(options.seed),
      nodes_(options.node_count),
      network_(scheduler_, random_, *this, options.node_count, options.network),
      disk_(scheduler_, random_, options.disk, options.voters,
            [this](const ControlRequest& request, TrueTime time) {
              handle_disk_effect(request, time);
            }) {}

void SimulatedCluster::start_cluster() {
  for (NodeId node = 0; node < get_node_count(); ++node) {
    start_node(node);
    if (!scheduler_.run_until([this] { return is_converged(); }, 30s)) {
      throw Violation("liveness", "node {} did not join within 30 s", node);
    }
  }
}

void SimulatedCluster::start_node(NodeId node) {
  INTERLOCK_CHECK(!is_running(node), "node={}", node);
  INTERLOCK_TRACE(scheduler_, "node {} starts", node);
  Node& state = nodes_[node];
  state = {.start_count = state.start_count + 1,
           .clock_offset = random_.draw_duration(0s, 1000s),
           .clock_drift_ppm =
               random_.draw_integer(-options_.max_clock_drift_ppm, options_.max_clock_drift_ppm),
           .record_revision = state.record_revision,
           .events = std::move(state.events)};
  EngineConfig config = options_.engine;
  config.membership.cluster_id = "simulated";
  config.membership.node = node;
  config.membership.address = fmt::format("node-{}:1", node);
  config.membership.wall_clock_offset = 1'000'000s - state.clock_offset;
  config.membership.random_seed = random_.draw_bits();
  config.membership.minimum_revision = state.record_revision;
  config.job_executor = [this](Job job) {
    scheduler_.schedule_after(random_.draw_duration(10us, 1ms),
                              [job = std::make_shared<Job>(std::move(job))] { (*job)(); });
  };
  if (options_.customize_engine) {
    options_.customize_engine(config);
  }
  state.is_later_version = config.membership.protocol_range.maximum > kMaxProtocolVersion;
  state.engine = std::make_unique<Engine>(config, read_clock(node));
  state.engine->set_observer(*state.handler_state);
  state.start_time = read_clock(node);
  collect_output(node);
}

void SimulatedCluster::crash_node(NodeId node, bool refuses_connections) {
  INTERLOCK_CHECK(is_running(node), "node={}", node);
  INTERLOCK_TRACE(scheduler_, "node {} crashes, refuses_connections={}", node, refuses_connections);
  nodes_[node].record_revision = 0;
  exit_process(node, refuses_connections);
}

void SimulatedCluster::pause_node(NodeId node) {
  INTERLOCK_TRACE(scheduler_, "node {} pauses", node);
  nodes_[node].is_paused = is_running(node);
}

void SimulatedCluster::resume_node(NodeId node) {
  Node& state = nodes_[node];
  if (!std::exchange(state.is_paused, false)) {
    return;
  }
  INTERLOCK_TRACE(scheduler_, "node {} resumes", node);
  for (auto& input : std::exchange(state.paused_inputs, {})) {
    scheduler_.schedule_after(random_.draw_duration({}, kMaxSliceDuration),
                              [this, node, count = state.start_count, input = std::move(input)] {
                                deliver_input(node, count, input);
                              });
  }
  network_.resume_delivery(node);
  schedule_timer(node);
}

void SimulatedCluster::leave_cluster(NodeId node) {
  INTERLOCK_TRACE(scheduler_, "node {} leaves", node);
  prepare_engine(node).leave();
  collect_output(node);
  report_stop(node);
}

std::vector<EngineEvent> SimulatedCluster::take_events(NodeId node) {
  return std::exchange(nodes_[node].events, {});
}

bool SimulatedCluster::is_active_member(NodeId node) const {
  return is_running(node) && !is_paused(node) &&
         get_engine(node).get_membership().get_state() == MemberState::member &&
         get_engine(node).is_active();
}

bool SimulatedCluster::is_converged() const {
  bool has_running_node = false;
  for (NodeId node = 0; node < get_node_count(); ++node) {
    if (!is_running(node)) {
      continue;
    }
    has_running_node = true;
    const MembershipAgent& membership = get_engine(node).get_membership();
    if (!is_active_member(node) || nodes_[node].phase != RebuildPhase::complete ||
        !membership.get_view().departures.empty() ||
        membership.get_record_revision() < disk_.get_storage().get_revision() ||
        read_clock(node) >= membership.get_lease_expiry()) {
      return false;
    }
    for (NodeId peer = 0; peer < get_node_count(); ++peer) {
      if (membership.get_view().members[peer] != get_member(peer) ||
          (is_running(peer) && nodes_[peer].epoch != nodes_[node].epoch)) {
        return false;
      }
    }
  }
  return has_running_node;
}

LockDescription SimulatedCluster::describe_lock(NodeId node, LockId lock) const {
  LockDescription description;
  for (std::optional<std::uint32_t> cursor = 0; cursor;) {
    cursor = get_engine(node).scan_locks(*cursor, 64, [&](const LockDescription& other) {
      description = other.lock == lock ? other : description;
    });
  }
  return description;
}

MemberId SimulatedCluster::get_member(NodeId node) const {
  return is_running(node) ? get_engine(node).get_membership().get_self() : MemberId::none;
}

MonotonicTime SimulatedCluster::read_clock(NodeId node) const {
  const Node& state = nodes_[node];
  const TrueTime time = scheduler_.get_time();
  return MonotonicTime(state.clock_offset + time + time * state.clock_drift_ppm / kMillion);
}

// A joining process does not know yet which messages are addressed to it.
bool SimulatedCluster::can_receive(NodeId node) const {
  return !is_running(node) || (!is_paused(node) && get_member(node) != MemberId::none);
}

void SimulatedCluster::receive_messages(MemberId sender, MemberId receiver,
                                        std::string_view bytes) {
  const NodeId node = get_node(receiver);
  if (get_member(node) != receiver) {
    report_refusal(get_node(sender), receiver);
    return;
  }
  const Status status = prepare_engine(node).receive_messages(sender, bytes);
  if (!status.is_ok()) {
    throw Violation("protocol", "{} refused a message from {}: {}", format_member(receiver),
                    format_member(sender), status.get_message());
  }
  collect_output(node);
}

Engine& SimulatedCluster::prepare_engine(NodeId node) {
  INTERLOCK_CHECK(is_running(node) && !is_paused(node), "node={}", node);
  nodes_[node].engine->set_time(read_clock(node));
  for (ClusterObserver* observer : observers_) {
    observer->handle_step_start(node);
  }
  return *nodes_[node].engine;
}

// Drops `input` if the process that `start_count` names has exited.
template <typename Input>
void SimulatedCluster::deliver_input(NodeId node, std::uint32_t start_count, Input&& input) {
  if (!is_running(node) || nodes_[node].start_count != start_count) {
    return;
  }
  if (is_paused(node)) {
    nodes_[node].paused_inputs.emplace_back(std::forward<Input>(input));
    return;
  }
  input(prepare_engine(node));
  collect_output(node);
}

void SimulatedCluster::report_refusal(NodeId node, MemberId peer) {
  const NodeId peer_node = get_node(peer);
  if (!nodes_[peer_node].refuses_connections || network_.is_link_held(node, peer_node) ||
      network_.is_link_held(peer_node, node)) {
    return;
  }
  scheduler_.schedule_after(
      random_.draw_duration(options_.network.min_delay, options_.network.max_delay),
      [this, node, peer, count = nodes_[node].start_count] {
        deliver_input(node, count,
                      [peer](Engine& engine) { engine.record_connection_refused(peer); });
      });
}

// Repeats until the probe succeeds, or the engine that requested it has joined or is replaced.
void SimulatedCluster::probe_member(NodeId node, MemberId member) {
  constexpr Duration kProbeInterval = std::chrono::milliseconds(200);
  scheduler_.schedule_after(kProbeInterval, [this, node, member, count = nodes_[node].start_count] {
    deliver_input(node, count, [this, node, member](Engine& engine) {
      const NodeId peer_node = get_node(member);
      const bool is_reachable =
          nodes_[peer_node].engine && !nodes_[peer_node].refuses_connections &&
          !network_.is_link_held(node, peer_node) && !network_.is_link_held(peer_node, node);
      engine.record_probe_result(member, is_reachable);
      if (!is_reachable && engine.get_membership().get_state() == MemberState::joining) {
        probe_member(node, member);
      }
    });
  });
}

void SimulatedCluster::handle_disk_effect(const ControlRequest& request, TrueTime time) {
  if (request.operation == ControlOperation::swap_record) {
    INTERLOCK_TRACE(scheduler_, "disk: {} writes revision {}", format_member(request.issuer),
                    request.revision + 1);
  } else if (request.operation == ControlOperation::write_heartbeat) {
    for (ClusterObserver* observer : observers_) {
      observer->handle_renewal(request.issuer, time);
    }
  } else if (request.operation == ControlOperation::fence) {
    INTERLOCK_TRACE(scheduler_, "disk: {} fences {}", format_member(request.issuer),
                    format_member(request.target));
    for (ClusterObserver* observer : observers_) {
      observer->handle_fence(request.target);
    }
  }
}

void SimulatedCluster::collect_output(NodeId node) {
  for (ClusterObserver* observer : observers_) {
    observer->handle_step_end(node);
  }
  report_progress(node);
  report_events(node);
  send_messages(node);
  send_control_requests(node);
  send_log_requests(node);
  for (const ProbeRequest& request : nodes_[node].engine->take_probe_requests()) {
    probe_member(node, request.member);
  }
  // An agent unfences its own node, and fails to fence another.
  for (const AgentRequest& request : nodes_[node].engine->take_agent_requests()) {
    const AgentResult result{request.node, request.node == node ? 0U : 1U};
    scheduler_.schedule_after(1ms, [this, node, result, count = nodes_[node].start_count] {
      deliver_input(node, count, [result](Engine& engine) { engine.record_agent_result(result); });
    });
  }
  const MembershipAgent& membership = get_engine(node).get_membership();
  if (!is_final(membership.get_state())) {
    schedule_timer(node);
    return;
  }
  INTERLOCK_TRACE(scheduler_, "node {} stops: {}", node, membership.get_state_reason());
  if (membership.get_state() == MemberState::failed) {
    throw Violation("membership", "node {} failed: {}", node, membership.get_state_reason());
  }
  report_stop(node);
  nodes_[node].record_revision = membership.get_record_revision();
  exit_process(node, random_.draw_chance(50));
}

void SimulatedCluster::report_progress(NodeId node) {
  Node& state = nodes_[node];
  const View& view = state.engine->get_membership().get_view();
  if (view.epoch != state.epoch && view.contains(get_member(node))) {
    state.epoch = view.epoch;
    INTERLOCK_TRACE(scheduler_, "node {} installs {}", node, format_view(view));
    network_.resume_delivery(node);
    for (ClusterObserver* observer : observers_) {
      observer->handle_epoch_change(node, view);
    }
  }
  const RebuildPhase phase = state.engine->get_rebuild_progress().phase;
  if (std::exchange(state.phase, phase) != phase) {
    INTERLOCK_TRACE(scheduler_, "node {} enters phase {}", node, get_phase_name(phase));
    for (ClusterObserver* observer : observers_) {
      observer->handle_phase_change(node, phase);
    }
  }
}

void SimulatedCluster::report_events(NodeId node) {
  for (const Incarnation failed :
       std::exchange(nodes_[node].handler_state->withdrawn_recoveries, {})) {
    for (ClusterObserver* observer : observers_) {
      observer->handle_withdrawn_recovery(node, make_member_id(failed.node, failed.number));
    }
  }
  for (const EngineEvent& event : std::exchange(nodes_[node].engine->get_events(), {})) {
    if (observers_.empty()) {
      nodes_[node].events.push_back(event);
    }
    for (ClusterObserver* observer : observers_) {
      observer->handle_event(node, event);
    }
  }
  for (ClusterObserver* observer : observers_) {
    observer->handle_end_of_events(node);
  }
}

void SimulatedCluster::report_stop(NodeId node) {
  if (get_member(node) != MemberId::none) {
    for (ClusterObserver* observer : observers_) {
      observer->handle_stop(node, *nodes_[node].engine);
    }
  }
}

void SimulatedCluster::send_messages(NodeId node) {
  Engine& engine = *nodes_[node].engine;
  visit_nodes(engine.get_outbox().get_pending_nodes(), [&](NodeId peer) {
    const MemberId receiver = engine.get_membership().get_view().members[peer];
    const std::string_view bytes = engine.get_outbox().take_bytes(peer);
    if (receiver != MemberId::none && peer != node) {
      network_.send_messages(get_member(node), receiver,
                             nodes_[node].is_later_version ? extend_messages(bytes) : bytes);
      for (ClusterObserver* observer : observers_) {
        observer->handle_send(get_member(node), receiver, bytes);
      }
    }
  });
}

void SimulatedCluster::send_control_requests(NodeId node) {
  std::vector<ControlRequest>& requests = nodes_[node].engine->get_control_requests();
  for (ControlRequest& request : requests) {
    if (nodes_[node].is_later_version) {
      extend_control_request(request);
    }
    disk_.submit_request(node, std::move(request),
                         [this, node, count = nodes_[node].start_count](ControlReply reply) {
                           deliver_input(node, count, [moved = std::move(reply)](Engine& engine) {
                             engine.receive_control_reply(moved);
                           });
                         });
  }
  requests.clear();
}

void SimulatedCluster::send_log_requests(NodeId node) {
  for (LogRequest& request : std::exchange(nodes_[node].engine->get_log_requests(), {})) {
    log_area_.submit_request(get_member(node), std::move(request),
                             [this, node, count = nodes_[node].start_count](LogReply reply) {
                               deliver_input(node, count,
                                             [moved = std::move(reply)](Engine& engine) {
                                               engine.receive_log_reply(moved);
                                             });
                             });
  }
}

void SimulatedCluster::schedule_timer(NodeId node) {
  Node& state = nodes_[node];
  const MonotonicTime now = read_clock(node);
  const MonotonicTime deadline = std::min(state.engine->get_next_deadline(), now + kMaxTimerDelay);
  const Duration delay =
      deadline <= now ? options_.loop_delay + random_.draw_duration(1us, kMaxSliceDuration)
                      : (deadline - now) * kMillion / (kMillion + state.clock_drift_ppm) + 2ns;
  if (scheduler_.get_time() + delay < state.timer_time) {
    state.timer_time = scheduler_.get_time() + delay;
    scheduler_.schedule_after(delay, [this, node] { run_timer(node); });
  }
}

void SimulatedCluster::run_timer(NodeId node) {
  Node& state = nodes_[node];
  if (state.timer_time != scheduler_.get_time()) {
    return;
  }
  state.timer_time = kEndOfTime;
  if (!is_running(node) || is_paused(node)) {
    return;
  }
  if (has_join_timed_out(node)) {
    INTERLOCK_TRACE(scheduler_, "node {} reaches its join_timeout", node);
    return exit_process(node, /*refuses_connections=*/true);
  }
  Engine& engine = prepare_engine(node);
  if (engine.get_next_deadline() <= read_clock(node)) {
    engine.run_timers();
  }
  const bool is_busy = engine.get_next_deadline() <= read_clock(node);
  state.busy_advance_count = is_busy ? state.busy_advance_count + 1 : 0;
  if (state.busy_advance_count > kMaxBusyAdvanceCount) {
    throw Violation("liveness", "node {} still has work after {} consecutive calls of run_timers()",
                    node, kMaxBusyAdvanceCount);
  }
  collect_output(node);
}

bool SimulatedCluster::has_join_timed_out(NodeId node) const {
  return options_.join_timeout && get_member(node) == MemberId::none &&
         read_clock(node) - nodes_[node].start_time >=
             *options_.join_timeout +
                 get_engine(node).get_membership().get_required_join_duration();
}

void SimulatedCluster::exit_process(NodeId node, bool refuses_connections) {
  Node& state = nodes_[node];
  const MemberId member = get_member(node);
  for (ClusterObserver* observer : observers_) {
    observer->handle_process_exit(node, *state.engine);
  }
  log_area_.record_exit(member);
  disk_.record_exit(node);
  state.engine.reset();
  state.is_paused = false;
  state.refuses_connections = refuses_connections;
  network_.resume_delivery(node);
  for (NodeId peer = 0; peer < get_node_count() && member != MemberId::none; ++peer) {
    report_refusal(peer, member);
  }
}

}  // namespace interlock::simulator
