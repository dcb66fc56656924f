// The injected faults, and what they excuse.
#pragma once

#include <optional>
#include <vector>

#include "simulator/cluster/scheduler.hpp"

namespace interlock::simulator {

// The values count node failures, of which the deadlock bound tolerates one.
enum class FaultSeverity : std::uint8_t { benign = 0, node_failure = 1, severe = 2 };

struct Fault {
  FaultSeverity severity = FaultSeverity::severe;
  // The longest time for which it can keep a running node silent.
  Duration silence{};
  // The running nodes that it can get evicted, and how many of them.
  NodeMask suspect_nodes = 0;
  std::uint32_t max_eviction_count = 0;
  // False if the deadlock bound holds through it, whatever its severity.
  bool can_delay_detection = true;
};

// The cluster is stable while no fault is active and it has converged. An episode is the series of
// faults since it was last stable for long enough to forget every suspicion.
class FaultLog {
 public:
  void begin_fault(const Fault& fault);
  void end_fault() { --active_count_; }
  void record_convergence(TrueTime now, bool is_converged);
  // `node` was evicted while it was running. Throws Violation unless the episode justifies that.
  void check_eviction(NodeId node);

  bool has_active_fault() const { return active_count_ != 0; }
  // Empty while the cluster is not stable.
  std::optional<TrueTime> get_stable_since() const { return stable_since_; }
  Duration get_unstable_duration(TrueTime now) const { return now - last_stable_time_; }
  // Whether the faults whose effects lasted beyond `time` amount to at most one node failure.
  bool has_at_most_one_node_failure_since(TrueTime time) const;

 private:
  struct Entry {
    Fault fault;
    TrueTime stable_time = kEndOfTime;
  };

  std::vector<Entry> entries_;
  std::size_t episode_start_index_ = 0;
  NodeMask episode_evicted_nodes_ = 0;
  std::uint32_t active_count_ = 0;
  std::optional<TrueTime> stable_since_;
  TrueTime last_stable_time_{};
};

}  // namespace interlock::simulator
