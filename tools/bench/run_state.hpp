// The memory that a local run's coordinator shares with its workers. It carries the schedule, the
// load balancer's state and the results, and never a lock request.
#pragma once

#include <atomic>
#include <interlock/interlock.hpp>

#include "base/member_id.hpp"
#include "bench/results.hpp"
#include "bench/shared_memory.hpp"

namespace interlock::bench {

struct MembershipEvent {
  MonotonicTime time;
  EventType type = EventType::rebuild_completed;  // Or member_fenced, or member_left.
  Incarnation incarnation;
};

inline constexpr std::size_t kMaxExchangeCount = 8;

struct NodeControl {
  // Written by the worker; the coordinator also clears incarnation_number when it kills one.
  std::atomic<std::uint32_t> incarnation_number;  // 0 while the node is not a member.
  std::atomic<std::uint32_t> run_count;
  bool has_run_load;
  std::atomic<bool> is_drained;
  std::atomic<bool> has_finished;
  std::atomic<bool> is_history_behind;  // Blocking sessions may have made calls that it lacks.
  std::atomic<pid_t> node_process;      // 0 if the node is embedded in the worker.
  std::atomic<MonotonicTime> progress_time;
  std::atomic<Duration> send_delay;  // For the node's own process to apply.
  // A ring that the coordinator reads every millisecond.
  std::atomic<std::uint64_t> event_count;
  std::array<MembershipEvent, 4096> events;
  // The null-terminated value of each exchange step that the node has reached.
  std::atomic<std::uint32_t> exchange_count;
  std::array<std::array<char, 256>, kMaxExchangeCount> exchange_values;

  // Written by the coordinator.
  std::atomic<bool> is_suspended;  // Paused or leaving, so its load goes to the others.
  std::atomic<bool> should_leave;
  std::atomic<bool> should_freeze_sessions;  // Precedes a kill or a pause.
  std::atomic<bool> should_drop_packets;
  std::atomic<NodeMask> blocked_peers;
  std::atomic<MonotonicTime> resume_time;
};

// Valid when all its bytes are zero. A time of zero means "not yet".
struct RunState {
  // Incremented after each change that the workers must act on.
  std::atomic<std::uint32_t> version;
  std::atomic<MonotonicTime> origin;  // The start of the load.
  std::atomic<double> check_fraction;
  std::atomic<NodeId> hot_master;  // Of the workload's hot name.
  std::atomic<bool> is_recovering;
  std::atomic<MonotonicTime> recovery_end_time;
  std::atomic<bool> should_stop;
  std::array<NodeControl, kMaxNodeCount> controls;
  std::array<std::array<Results, kMaxWorkerCount>, kMaxNodeCount> results;

  NodeMask get_member_nodes(std::size_t node_count) const;
  // The members that are not suspended.
  NodeMask get_active_nodes(std::size_t node_count) const;
  void merge_node_results(NodeId node, std::size_t worker_count, Results& total) const;
  // Across hosts there is no coordinator, so the load follows the membership that `local_node`
  // sees.
  void mirror_membership(const Node& local_node, std::size_t node_count);
};

using SharedRunState = SharedMemory<RunState>;

}  // namespace interlock::bench
