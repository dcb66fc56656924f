// A coroutine of a round, which waits for the members' reports and for jobs. Not thread-safe.
#pragma once

#include <array>
#include <deque>

#include "deadlock/confirmation_cache.hpp"
#include "deadlock/detector_config.hpp"
#include "deadlock/round_pacer.hpp"
#include "deadlock/survivor_table.hpp"
#include "deadlock/victim_registry.hpp"
#include "protocol/lockspace_table.hpp"
#include "protocol/outbox.hpp"

namespace interlock::deadlock {

// What the rounds of one resolver share.
struct RoundContext {
  Outbox& outbox;
  std::deque<DeadlockReport>& recent_deadlocks;
  const DetectorConfig& config;
  const LockspaceTable& lockspaces;
  VictimRegistry victims;
  SurvivorTable survivors;
  std::uint32_t latest_round_number = 0;
  NodeMask nodes_in_term = 0;  // The members that have sent a message in this term.
  NodeMask slow_nodes = 0;     // The members whose latest answer to a WaitQuery was or is late.

  WallTime get_wall_time(MonotonicTime time) const {
    return WallTime(time.time_since_epoch() + config.wall_clock_offset);
  }
  // A member read `time` from its clock between a query at `query_time` and its answer at `now`.
  // Returns the nearest time of the resolver's clock in that interval. So whatever the offset of
  // the clocks, the error is at most one round trip.
  WallTime convert_member_time(WallTime time, MonotonicTime query_time, MonotonicTime now) const {
    return std::clamp(time, get_wall_time(query_time), get_wall_time(now));
  }

  // Freeing a large RoundReports or RoundAnalysis takes milliseconds, so a job does it.
  template <typename Data>
  void release_data(std::shared_ptr<Data> data) const {
    if (data && data->get_entry_count() > config.max_inline_lock_count) {
      config.job_executor(Job([data = std::move(data)]() mutable { data.reset(); }));
    }
  }
};

// What the tasks of one round share.
struct RoundState {
  RoundContext& context;
  NodeMask participants = 0;
  MonotonicTime progress_time;  // When the round last ran or received a report.
  RoundPacer pacer;
  NodeMask early_confirmed_nodes = 0;
  ConfirmationCache early_confirmations;
  // The number of victim lists that had finished when the round began.
  const std::uint64_t first_victim_list = context.victims.get_finished_count();
};

class RoundTask {
 public:
  // When run_slice() is next due. kNever while the task waits for reports.
  MonotonicTime get_run_time() const { return get_awaited_nodes() != 0 ? kNever : run_time_; }
  void run_slice(MonotonicTime now) {
    const MonotonicTime resume_time = round_.pacer.run_slice(now, runner_);
    run_time_ = std::max(run_time_, resume_time);
  }
  bool is_finished() const { return runner_.is_finished(); }
  bool is_running_job() const { return is_running_job_; }
  // 0 unless the task can do nothing but wait.
  NodeMask get_awaited_nodes() const { return is_waiting_ ? awaited_nodes_ : 0; }
  void stop_awaiting(NodeMask nodes) { awaited_nodes_ &= ~nodes; }
  std::uint64_t get_step_count() const { return runner_.get_step_count(); }

 protected:
  RoundTask(RoundState& round, RoundId id) : round_(round), id_(id) {}
  ~RoundTask() = default;

  template <typename Report, typename Query>
  void send_query(NodeMask nodes, const Query& query) {
    nodes &= round_.participants;
    context_.outbox.broadcast(nodes, query);
    awaited_nodes_ |= nodes;
    awaited_type_ = Report::kType;
    visit_nodes(nodes, [this](NodeId node) { ++awaited_report_counts_[node]; });
  }
  // Returns whether the task expects the report.
  bool accept_report(MonotonicTime now, NodeId sender, MessageType type, bool is_last);
  Task wait_for_reports();
  // `job` owns its data, which has `entry_count` locks. No report may be awaited.
  Task run_job(std::size_t entry_count, std::function<void()> job);

  RoundState& round_;
  RoundContext& context_ = round_.context;
  const RoundId id_;
  // The destructor of a suspended coroutine uses no member of a derived class.
  SliceRunner runner_;

 private:
  MonotonicTime run_time_ = MonotonicTime::min();
  bool is_waiting_ = false;
  bool is_running_job_ = false;
  NodeMask awaited_nodes_ = 0;
  MessageType awaited_type_ = 0;
  std::array<std::uint32_t, kMaxNodeCount> awaited_report_counts_{};
};

}  // namespace interlock::deadlock
