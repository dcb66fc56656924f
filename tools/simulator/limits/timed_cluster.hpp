// A simulated cluster in which each step of an engine lasts as long as its CPU time.
#pragma once

#include <array>
#include <map>

#include "base/page_allocator.hpp"
#include "simulator/cluster/simulated_cluster.hpp"

namespace interlock::simulator {

// A probe keeps each node waiting for each other one. So a long step delays its node's pings and
// heartbeats, as in a process with a core of its own. A run does not replay. Methods throw
// Violation if a node that they need has stopped.
class TimedCluster : private ClusterObserver {
 public:
  static constexpr NodeId kNodeCount = 4;
  // It is not the keeper, which is node 0.
  static constexpr NodeId kFaultyNode = 2;

  enum class Fault : std::uint8_t { none, crash, pause, drain, leave };

  struct Measurements {
    Duration max_step_time{};
    std::string max_step_location;
    Duration total_time{};  // Of all steps.
    // These two leave out kFaultyNode from its fault on.
    std::uint32_t demotion_count = 0;
    std::uint32_t eviction_count = 0;
    std::string demotion_location;    // Of the first.
    std::uint64_t failure_count = 0;  // Events with an error other than `cancelled`.
  };

  TimedCluster();

  // Names the steps that follow in Measurements::max_step_location.
  void begin_stage(std::string_view name) { stage_ = name; }
  // Calls operation(engine, index) for each index below `count`, at most `batch_size` in one step.
  // It waits while the node has too many unanswered requests.
  void run_operations(NodeId node, std::size_t count,
                      const std::function<void(Engine&, std::size_t)>& operation,
                      std::size_t batch_size = 256);
  // Waits until there have been `count` events of `type` or with an error since the previous wait.
  void wait_for_events(EventType type, std::uint64_t count);
  void wait_until(const std::function<bool()>& condition);
  // Returns once the cluster has converged again.
  void inject_fault(Fault fault);
  // Waits until no running node has a transaction.
  void wait_until_empty();

  bool is_running(NodeId node) const { return cluster_.is_running(node); }
  const Measurements& get_measurements() const { return measurements_; }

 private:
  void handle_step_start(NodeId node) override;
  void handle_step_end(NodeId node) override;
  void handle_event(NodeId node, const EngineEvent& event) override;
  void handle_epoch_change(NodeId node, const View& view) override;

  std::string describe_location(NodeId node) const {
    return fmt::format("{} on node {}", stage_, node);
  }
  void pause_node(NodeId node, Duration duration);
  void complete_recovery(NodeId node, MemberId member);
  void hand_over_resources();
  // Repeats itself.
  void send_probes(NodeId node);

  DeferredUnmapper unmapper_;
  SimulatedCluster cluster_;
  Scheduler& scheduler_ = cluster_.get_scheduler();
  Measurements measurements_;
  std::string stage_;
  Duration step_start_time_{};
  std::array<Duration, kNodeCount> uncharged_times_{};
  std::array<TrueTime, kNodeCount> resume_times_{};
  std::map<EventType, std::uint64_t> event_counts_;
  std::uint64_t awaited_failure_count_ = 0;
  NodeMask healthy_nodes_ = (NodeMask{1} << kNodeCount) - 1;
  View last_view_;
};

}  // namespace interlock::simulator
