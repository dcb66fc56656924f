// Real engines on a simulated network, disk and clocks. Equal options and calls give equal runs.
//
//   SimulatedCluster cluster({.node_count = 3});
//   cluster.start_cluster();
//   auto lock = cluster.call_engine(0, [](Engine& engine) { return engine.request_lock(...); });
//   cluster.get_scheduler().run_for(10ms);
//   auto events = cluster.take_events(0);
//
// Methods throw Violation when an engine breaks its contract with the driver. Not thread-safe.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "engine/engine.hpp"
#include "simulator/cluster/simulated_log_area.hpp"
#include "simulator/cluster/simulated_network.hpp"

namespace interlock::simulator {

struct ClusterOptions {
  NodeId node_count = 3;
  std::uint64_t seed = 0;
  // The cluster sets the node, address, cluster ID, seed, wall clock and minimum revision.
  EngineConfig engine;
  // If set, adjusts the configuration of each new incarnation. With kLaterProtocolRange it appends
  // unknown fields to all that it sends and stores.
  std::function<void(EngineConfig&)> customize_engine;
  NetworkOptions network;
  DiskOptions disk;
  std::optional<VoterOptions> voters;  // If set, three voters replace the disk service.
  // Each clock runs fast or slow by a random constant of at most this many parts per million.
  std::int64_t max_clock_drift_ppm = 0;
  // Added to the time before each slice of background work, as by a saturated event loop.
  Duration loop_delay{};
  // As NodeOptions::join_timeout. A process that has not joined by then exits.
  std::optional<Duration> join_timeout;
};

// Called between calls of an engine. To act on the cluster, an observer schedules an action.
class ClusterObserver {
 public:
  virtual ~ClusterObserver() = default;

  // These two enclose each call of an engine, without the handling of its output.
  virtual void handle_step_start(NodeId /*node*/) {}
  virtual void handle_step_end(NodeId /*node*/) {}
  virtual void handle_event(NodeId /*node*/, const EngineEvent& /*event*/) {}
  // Follows the events of each call of the engine, also if there were none.
  virtual void handle_end_of_events(NodeId /*node*/) {}
  // `bytes` holds whole messages.
  virtual void handle_send(MemberId /*sender*/, MemberId /*receiver*/, std::string_view /*bytes*/) {
  }
  // `node` installed a view with a new epoch. Precedes the events of that view.
  virtual void handle_epoch_change(NodeId /*node*/, const View& /*view*/) {}
  virtual void handle_phase_change(NodeId /*node*/, RebuildPhase /*phase*/) {}
  // The disk has accepted a heartbeat of `member`, whose lease starts no later than `time`.
  virtual void handle_renewal(MemberId /*member*/, TrueTime /*time*/) {}
  // The disk refuses `member`, and every earlier incarnation of its node, from now on.
  virtual void handle_fence(MemberId /*member*/) {}
  // Another member's handler takes over the recovery of `failed`.
  virtual void handle_withdrawn_recovery(NodeId /*node*/, MemberId /*failed*/) {}
  // The engine has begun to leave, or has reached a final state. The observer may call it.
  virtual void handle_stop(NodeId /*node*/, Engine& /*engine*/) {}
  // The process crashed, or its engine reached a final state. The engine is destroyed next.
  virtual void handle_process_exit(NodeId /*node*/, const Engine& /*engine*/) {}
};

class SimulatedCluster : private NetworkEndpoints {
 public:
  explicit SimulatedCluster(const ClusterOptions& options);

  // The observer must outlive every later call. With an observer, take_events() returns nothing.
  void add_observer(ClusterObserver& observer) { observers_.push_back(&observer); }

  // Starts the nodes one after another, so node 0 is the oldest member, and runs until
  // is_converged().
  void start_cluster();
  // Starts a new incarnation of a node that is not running.
  void start_node(NodeId node);
  // Messages in flight still arrive, unless the caller truncates their links. With
  // `refuses_connections` the peers learn of the crash at once, else they must time out.
  void crash_node(NodeId node, bool refuses_connections);
  // A paused node's clock keeps running, and its input waits.
  void pause_node(NodeId node);
  void resume_node(NodeId node);
  // Each incarnation starts with a running recovery handler.
  void set_handler_running(NodeId node, bool is_running) {
    nodes_[node].handler_state->is_running = is_running;
  }
  bool is_handler_running(NodeId node) const { return nodes_[node].handler_state->is_running; }

  // Returns operation(engine) for a node that runs and is not paused. Then calls
  // handle_result(result), and only then passes on the engine's output.
  template <typename Operation, typename ResultHandler>
  auto call_engine(NodeId node, Operation&& operation, ResultHandler&& handle_result) {
    auto result = operation(prepare_engine(node));
    handle_result(result);
    collect_output(node);
    return result;
  }
  template <typename Operation>
  auto call_engine(NodeId node, Operation&& operation) {
    return call_engine(node, operation, [](const auto&) {});
  }
  void leave_cluster(NodeId node);
  std::vector<EngineEvent> take_events(NodeId node);

  NodeId get_node_count() const { return options_.node_count; }
  // A node runs from start_node() until it crashes or its engine reaches a final state.
  bool is_running(NodeId node) const { return nodes_[node].engine != nullptr; }
  bool is_paused(NodeId node) const { return nodes_[node].is_paused; }
  // Whether the node runs, is not paused, and believes that it is a member.
  bool is_active_member(NodeId node) const;
  // The node must be running.
  bool has_join_timed_out(NodeId node) const;
  // Whether all running nodes are active members of one view that has no other member, with valid
  // leases and no rebuild in progress.
  bool is_converged() const;
  // The node must be running.
  const Engine& get_engine(NodeId node) const { return *nodes_[node].engine; }
  // Unlike call_engine(), an observer may call these two. An unknown lock has an empty description.
  LockDescription describe_lock(NodeId node, LockId lock) const;
  Result<ValueBlock> read_value(NodeId node, LockId lock) {
    return nodes_[node].engine->get_value(lock);
  }
  // MemberId::none unless the node runs and has joined.
  MemberId get_member(NodeId node) const;
  MonotonicTime read_clock(NodeId node) const;

  Scheduler& get_scheduler() { return scheduler_; }
  SimulatedNetwork& get_network() { return network_; }
  SimulatedDisk& get_disk() { return disk_; }
  SimulatedLogArea& get_log_area() { return log_area_; }

 private:
  struct HandlerState : RequesterObserver {
    bool is_recovery_handler_running() const override { return is_running; }
    void withdraw_recovery(Incarnation failed) override { withdrawn_recoveries.push_back(failed); }

    bool is_running = true;
    std::vector<Incarnation> withdrawn_recoveries;
  };

  struct Node {
    std::unique_ptr<HandlerState> handler_state = std::make_unique<HandlerState>();
    std::unique_ptr<Engine> engine;
    MonotonicTime start_time;
    std::uint32_t start_count = 0;
    bool is_paused = false;
    bool is_later_version = false;
    bool refuses_connections = false;
    Duration clock_offset{};
    std::int64_t clock_drift_ppm = 0;
    TrueTime timer_time = kEndOfTime;
    std::uint32_t busy_advance_count = 0;
    std::uint32_t epoch = 0;
    RebuildPhase phase = RebuildPhase::flushing;
    std::uint64_t record_revision = 0;
    std::vector<std::function<void(Engine&)>> paused_inputs;
    std::vector<EngineEvent> events;
  };

  bool can_receive(NodeId node) const override;
  void receive_messages(MemberId sender, MemberId receiver, std::string_view bytes) override;

  Engine& prepare_engine(NodeId node);
  template <typename Input>
  void deliver_input(NodeId node, std::uint32_t start_count, Input&& input);
  void report_refusal(NodeId node, MemberId peer);
  void probe_member(NodeId node, MemberId member);
  void handle_disk_effect(const ControlRequest& request, TrueTime time);

  void collect_output(NodeId node);
  void report_progress(NodeId node);
  void report_events(NodeId node);
  void report_stop(NodeId node);
  void send_messages(NodeId node);
  void send_control_requests(NodeId node);
  void send_log_requests(NodeId node);
  void schedule_timer(NodeId node);
  void run_timer(NodeId node);
  void exit_process(NodeId node, bool refuses_connections);

  ClusterOptions options_;
  Scheduler scheduler_;
  Random random_;
  std::vector<Node> nodes_;
  SimulatedNetwork network_;
  SimulatedDisk disk_;
  // The checks bound a request by round trips of the network, so the log is as fast as one.
  SimulatedLogArea log_area_{scheduler_, disk_, options_.engine.log_layout, options_.seed,
                             2 * options_.network.max_delay};
  std::vector<ClusterObserver*> observers_;
};

}  // namespace interlock::simulator
